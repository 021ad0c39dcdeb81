//! Workers that take turns on the machine's cores. Their work is counted in tries, so a busy machine
//! gives the same counts but for the order in which threads fill their common memory of rewrites.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use rayon::prelude::*;
use regraft_diff::Tile;
use regraft_extract::{Extractor, LeaseId};
use regraft_rules::Library;
use regraft_search::{Budget, Effort, Harvest, Memory, Searcher};

use crate::trace::{Call, Trace};

/// Workers hand in and ask again in this many shifts, so most leases are open when a tile is cut.
const SHIFTS: usize = 8;

#[derive(clap::Args)]
pub struct Args {
    /// OpenQASM files.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// The sizes of crowd to try. One worker holds the whole circuit.
    #[arg(long, value_delimiter = ',', default_value = "64")]
    workers: Vec<usize>,
    /// All workers' tries together, for each gate of the circuit.
    #[arg(long, default_value_t = 500)]
    tries_per_gate: u64,
    /// The leases that each worker's tries are divided into.
    #[arg(long, default_value_t = 12)]
    leases: u64,
    /// The circuit's size over that of all tiles asked for at one time.
    #[arg(long, default_value_t = 1.4)]
    slack: f64,
    /// Begins with one lap of tiles of this size, for `opening_tries` a gate more.
    #[arg(long)]
    opening_gates: Option<usize>,
    #[arg(long, default_value_t = 20)]
    opening_tries: u64,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Where to write the extractor's calls, for `replay`.
    #[arg(long)]
    record: Option<PathBuf>,
}

struct Worker {
    number: usize,
    searcher: Searcher,
    held: Option<(LeaseId, Harvest)>,
}

impl Worker {
    fn search(&mut self, lease: LeaseId, tile: Tile, effort: Effort, tries: u64) {
        let budget = Budget {
            until: None,
            tries: Some(tries),
            credits: u32::MAX,
            stop: &AtomicBool::new(false),
        };
        let mut search = self.searcher.open(tile, None, effort);
        self.held = Some((lease, search.run(&mut self.searcher, budget)));
    }
}

struct Crowd {
    extractor: Extractor,
    effort: Effort,
    trace: Trace,
    cut_edges: usize,
    /// The circuit's size over that of a tile.
    parts: f64,
    tries_a_lease: u64,
}

impl Crowd {
    fn hand_in(&mut self, worker: &mut Worker) {
        if let Some((lease, harvest)) = worker.held.take() {
            self.trace.offer(&harvest.diffs);
            self.extractor.offer_all(harvest.diffs);
            self.effort.merge(&harvest.effort);
            self.extractor.release(lease);
        }
    }

    fn select(&mut self) {
        self.trace.calls.push(Call::Select);
        while self.extractor.select().is_some() {}
    }

    /// Each worker hands in its last harvest and searches a new tile.
    fn work(&mut self, shift: &mut [Worker]) {
        let mut tiles = Vec::new();
        for worker in shift.iter_mut() {
            self.hand_in(worker);
            let gates = (self.extractor.gate_count() as f64 / self.parts) as usize;
            let worker = worker.number;
            self.trace.calls.push(Call::Lease { worker, gates });
            let (lease, tile) = self.extractor.lease(gates);
            self.cut_edges += crate::cut_edges(&tile);
            tiles.push((lease, tile));
        }
        self.select();
        let jobs = shift.par_iter_mut().zip(tiles);
        jobs.for_each(|(worker, (lease, tile))| {
            worker.search(lease, tile, self.effort.clone(), self.tries_a_lease);
        });
    }
}

/// One lap of large tiles, all at once.
fn open(crowd: &mut Crowd, workers: &mut [Worker], gates: usize, tries_a_gate: u64) {
    let (total, mut tiles) = (crowd.extractor.gate_count(), Vec::new());
    while (crowd.extractor.stats().tile_gates as usize) < total {
        let (lease, tile) = crowd.extractor.lease(gates);
        crowd.extractor.release(lease);
        tiles.push((lease, tile));
    }
    while !tiles.is_empty() {
        let some = tiles.split_off(tiles.len().saturating_sub(workers.len()));
        let jobs = workers.par_iter_mut().zip(some);
        jobs.for_each(|(worker, (lease, tile))| {
            let tries = tries_a_gate * tile.gates.ids.len() as u64;
            worker.search(lease, tile, Effort::default(), tries);
        });
        workers.iter_mut().for_each(|worker| crowd.hand_in(worker));
    }
}

/// Returns the two-qubit gates left after each quarter of the leases.
fn search(args: &Args, crowd: &mut Crowd, workers: &mut [Worker]) -> Vec<i64> {
    let (mut counts, shift_size) = (Vec::new(), workers.len().div_ceil(SHIFTS));
    if let Some(gates) = args.opening_gates {
        open(crowd, workers, gates, args.opening_tries);
        counts.push(crowd.extractor.cost().two_qubit);
    }
    for round in 1..=args.leases {
        workers
            .chunks_mut(shift_size)
            .for_each(|shift| crowd.work(shift));
        if round * 4 / args.leases > (round - 1) * 4 / args.leases && round < args.leases {
            let held = workers.iter().filter_map(|worker| worker.held.as_ref());
            let unseen: i64 = held.map(|(_, harvest)| harvest.gain.two_qubit).sum();
            counts.push(crowd.extractor.cost().two_qubit - unseen);
        }
    }
    workers.iter_mut().for_each(|worker| crowd.hand_in(worker));
    crowd.select();
    counts.push(crowd.extractor.cost().two_qubit);
    counts
}

pub fn run(args: &Args) -> anyhow::Result<()> {
    let library = Library::builtin();
    println!("circuit          workers  mean tile  cut edges/gate  shared  gain kept  cx left");
    for file in &args.files {
        let (circuit, id) = crate::read_root(file, &library)?;
        for &count in &args.workers {
            let tries = args.tries_per_gate * circuit.gates.len() as u64;
            let mut crowd = Crowd {
                extractor: Extractor::of_root(Arc::clone(&library), &circuit, id, args.seed),
                effort: Effort::default(),
                trace: Trace::default(),
                cut_edges: 0,
                parts: if count > 1 {
                    count as f64 * args.slack
                } else {
                    1.0
                },
                tries_a_lease: tries / count as u64 / args.leases,
            };
            let memory = Arc::new(Memory::new(Arc::clone(&library)));
            let worker = |number| Worker {
                number,
                searcher: Searcher::new(Arc::clone(&memory), args.seed << 16 ^ number as u64),
                held: None,
            };
            let counts = search(
                args,
                &mut crowd,
                &mut Vec::from_iter((0..count).map(worker)),
            );
            let stats = crowd.extractor.stats();
            println!(
                "{:16} {count:7} {:10} {:15.3} {:7} {:9.1}%  {counts:?}",
                file.file_stem().unwrap_or_default().to_string_lossy(),
                stats.tile_gates / stats.tiles,
                crowd.cut_edges as f64 / stats.tile_gates as f64,
                stats.shared_tiles,
                100.0 * stats.gain_chosen.two_qubit as f64 / stats.gain_offered.two_qubit as f64,
            );
            if let Some(file) = &args.record {
                crowd.trace.write(file)?;
            }
        }
    }
    Ok(())
}
