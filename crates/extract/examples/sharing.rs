//! Does sharing pay? Gives a number of workers the same tries on a circuit in four ways.
//!
//!     cargo run --release -p regraft-extract --example sharing -- --workers 64 FILE...
//!
//! - `lines`: the file is cut into equal runs of lines, and each is optimised alone.
//! - `pieces`: the same, but the pieces are tiles, which cut far fewer edges.
//! - `leases`: tiles are leased and their cuts move, but no worker hears of another's rewrites.
//! - `shared`: leases, and one memory of rewrites, as the threads of a node have.
//!
//! Work is counted in tries, so a busy machine and a small one give the same counts. Only `shared`
//! varies from run to run, with the order in which threads fill its memory.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use clap::{Parser, ValueEnum};
use rayon::prelude::*;
use regraft_circuit::{Circuit, read_qasm};
use regraft_diff::{Snapshot, Tile, root_id};
use regraft_extract::{Extractor, LeaseId};
use regraft_rules::Library;
use regraft_search::{Budget, Effort, Harvest, Memory, Searcher};

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
enum Way {
    Lines,
    Pieces,
    Leases,
    Shared,
}

#[derive(Parser)]
struct Args {
    /// OpenQASM files.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    #[arg(long, default_value_t = 64)]
    workers: usize,
    /// All workers' tries together, for each gate of the circuit.
    #[arg(long, default_value_t = 500)]
    tries_per_gate: u64,
    /// The leases that each worker's tries are divided into.
    #[arg(long, default_value_t = 12)]
    leases: u64,
    /// The circuit's size over that of all tiles asked for at one time.
    #[arg(long, default_value_t = 1.4)]
    slack: f64,
    #[arg(
        long,
        value_delimiter = ',',
        default_value = "lines,pieces,leases,shared"
    )]
    ways: Vec<Way>,
    /// Seeds the cuts.
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

fn search(searcher: &mut Searcher, tile: Tile, effort: Effort, tries: u64) -> Harvest {
    let budget = Budget {
        until: None,
        tries: Some(tries),
        credits: u32::MAX,
        stop: &AtomicBool::new(false),
    };
    searcher.open(tile, None, effort).run(searcher, budget)
}

fn runs_of_lines(root: &Snapshot, count: usize) -> Vec<Tile> {
    let length = root.ids.len().div_ceil(count).max(1);
    let runs = root
        .circuit
        .gates
        .chunks(length)
        .zip(root.ids.chunks(length));
    let tiles = runs.map(|(gates, ids)| {
        let circuit = Circuit {
            wires: root.circuit.wires,
            gates: gates.to_vec(),
        };
        Tile {
            gates: Snapshot {
                circuit,
                ids: ids.to_vec(),
            },
            candidates: Vec::new(),
        }
    });
    tiles.collect()
}

/// About `count` tiles that cover the circuit once.
fn one_lap(extractor: &mut Extractor, count: usize) -> Vec<Tile> {
    let (gates, mut tiles) = (extractor.gate_count(), Vec::new());
    while (extractor.stats().tile_gates as usize) < gates {
        let (lease, tile) = extractor.lease(gates * 4 / 3 / count);
        extractor.release(lease);
        tiles.push(tile);
    }
    tiles
}

/// Each piece gets tries in proportion to its size, as if the load were balanced perfectly.
fn alone(args: &Args, library: &Arc<Library>, extractor: &mut Extractor, pieces: Vec<Tile>) {
    let harvests = pieces.into_par_iter().enumerate().map(|(seed, piece)| {
        let mut searcher = Searcher::new(Arc::new(Memory::new(Arc::clone(library))), seed as u64);
        let tries = args.tries_per_gate * piece.gates.ids.len() as u64;
        search(&mut searcher, piece, Effort::default(), tries).diffs
    });
    harvests
        .flatten()
        .collect::<Vec<_>>()
        .into_iter()
        .for_each(|placed| extractor.offer(placed));
}

/// Workers hand in and ask again in four shifts, so that most leases are open when a tile is cut.
fn together(args: &Args, library: &Arc<Library>, extractor: &mut Extractor, share_memory: bool) {
    let tries =
        args.tries_per_gate * extractor.gate_count() as u64 / args.workers as u64 / args.leases;
    let memory = || Arc::new(Memory::new(Arc::clone(library)));
    let common = share_memory.then(memory);
    let searcher = |seed| Searcher::new(common.clone().unwrap_or_else(memory), seed as u64);
    let mut workers: Vec<(Searcher, Option<(LeaseId, Harvest)>)> = (0..args.workers)
        .into_par_iter()
        .map(|seed| (searcher(seed), None))
        .collect();
    let mut effort = Effort::default();
    for round in 0..=args.leases {
        for shift in workers.chunks_mut(args.workers.div_ceil(4)) {
            let mut tiles = Vec::new();
            for (_, held) in shift.iter_mut() {
                if let Some((lease, harvest)) = held.take() {
                    harvest
                        .diffs
                        .into_iter()
                        .for_each(|placed| extractor.offer(placed));
                    effort.merge(&harvest.effort);
                    extractor.release(lease);
                }
                let gates = extractor.gate_count() as f64 / args.workers as f64 / args.slack;
                tiles.extend((round < args.leases).then(|| extractor.lease(gates as usize)));
            }
            extractor.select();
            shift
                .par_iter_mut()
                .zip(tiles)
                .for_each(|((searcher, held), (lease, tile))| {
                    *held = Some((lease, search(searcher, tile, effort.clone(), tries)));
                });
        }
    }
}

fn main() -> anyhow::Result<()> {
    let (args, library) = (Args::parse(), Library::builtin());
    println!(
        "circuit              way       cx before   cx after  gain kept  cut edges/gate  shared tiles  cyclic"
    );
    for file in &args.files {
        let circuit = read_qasm(&std::fs::read(file)?, library.gate_set())?.circuit;
        let id = root_id(&circuit, library.id());
        let root = Snapshot::of_root(circuit, id);
        for &way in &args.ways {
            let mut extractor = Extractor::new(Arc::clone(&library), root.clone(), None, args.seed);
            let before = extractor.cost().two_qubit;
            match way {
                Way::Lines => alone(
                    &args,
                    &library,
                    &mut extractor,
                    runs_of_lines(&root, args.workers),
                ),
                Way::Pieces => {
                    let pieces = one_lap(&mut extractor, args.workers);
                    alone(&args, &library, &mut extractor, pieces);
                }
                Way::Leases | Way::Shared => {
                    together(&args, &library, &mut extractor, way == Way::Shared)
                }
            }
            while extractor.select().is_some() {}
            let stats = extractor.stats();
            println!(
                "{:20} {:8} {before:10} {:10} {:9.1}% {:>15} {:13} {:7}",
                file.file_stem().unwrap_or_default().to_string_lossy(),
                format!("{way:?}").to_lowercase(),
                extractor.cost().two_qubit,
                100.0 * stats.gain_chosen.two_qubit as f64 / stats.gain_offered.two_qubit as f64,
                if way == Way::Lines {
                    "-".into()
                } else {
                    format!("{:.3}", stats.cut_edges as f64 / stats.tile_gates as f64)
                },
                stats.shared_tiles,
                stats.refused,
            );
        }
    }
    Ok(())
}
