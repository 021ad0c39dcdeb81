//! Searches whole files without a store or an extractor, and prints what the search alone achieves.
//!
//!     cargo run --release -p regraft-search --example search_files -- --seconds 10 FILE...

use std::collections::HashSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use regraft_circuit::Cost;
use regraft_diff::{Placed, RewriteId, Snapshot, Tile, root_id};
use regraft_qasm::read_qasm;
use regraft_rules::Library;
use regraft_search::{Budget, Effort, Harvest, Memory, Searcher, StageWork, Stages};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const TRIES_A_SECOND: f64 = 2e6;

#[derive(Parser)]
struct Args {
    /// OpenQASM files, each searched on a thread of its own with a fresh memory.
    files: Vec<PathBuf>,
    /// The processor time for each file.
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
    /// The most diffs in each of the three harvests.
    #[arg(long, default_value_t = u32::MAX)]
    credits: u32,
    /// Also prints the time and gain of each stage.
    #[arg(long)]
    stages: bool,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let library = Library::builtin();
    std::thread::scope(|scope| {
        let (library, args) = (&library, &args);
        let search = |file| scope.spawn(move || search(file, library, args));
        let threads: Vec<_> = args
            .files
            .iter()
            .map(PathBuf::as_path)
            .map(search)
            .collect();
        println!(
            "file                     cost in  at 1/16   at 1/4      out    gates    diffs consumed   reused   folded rewrites steps/gain late steps"
        );
        for thread in threads {
            println!("{}", thread.join().expect("a search does not panic")?);
        }
        Ok(())
    })
}

/// The sums over one file's harvests.
#[derive(Default)]
struct Totals {
    gain: Cost,
    diffs: usize,
    consumed: usize,
    reused: u64,
    folded: u64,
    rewrites: HashSet<RewriteId>,
    steps: usize,
    stages: Stages,
}

impl Totals {
    fn add(&mut self, harvest: &Harvest) {
        self.stages.add(&harvest.stages);
        self.gain += harvest.gain;
        self.diffs += harvest.diffs.len();
        self.reused += harvest.reused;
        self.folded += harvest.folded;
        for Placed { rewrite, .. } in &harvest.diffs {
            self.consumed += rewrite.before().gates.len();
            if self.rewrites.insert(rewrite.id()) {
                self.steps += rewrite.steps().len();
            }
        }
    }
}

/// Returns the file's line of the table.
fn search(file: &Path, library: &Arc<Library>, args: &Args) -> Result<String> {
    let circuit = read_qasm(&std::fs::read(file)?, library.gate_set())?.circuit;
    let cost = library.gate_set().cost_of(&circuit);
    let root = root_id(&circuit, library.id());
    let tile = Tile {
        depth: None,
        gates: Snapshot::of_root(circuit, root),
    };
    let mut searcher = Searcher::new(Arc::new(Memory::new(library.clone())), args.seed);
    let began = thread_seconds();
    let mut search = searcher.open(tile, None, Effort::default());
    search.set_whole(true);
    let name = file.file_stem().unwrap_or_default().to_string_lossy();
    let mut line = format!("{name:23} {:8}", cost.two_qubit);
    let mut totals = Totals::default();
    let mut early_steps = 0;
    for share in [1.0 / 16.0, 0.25, 1.0] {
        early_steps = totals.steps;
        let left = || began + args.seconds * share - thread_seconds();
        while !search.is_exhausted() && left() > 0.01 {
            let until =
                Some((Instant::now() + Duration::from_secs_f64(left().clamp(0.0, 0.5))).into());
            let budget = Budget {
                until,
                tries: None,
                credits: u32::MAX,
                stop: &AtomicBool::new(false),
            };
            // As a worker would that has the file to itself.
            let stay = (began + args.seconds - thread_seconds()) * TRIES_A_SECOND;
            search.allow_stay(stay as u64);
            search.improve(&mut searcher, budget);
        }
        totals.add(&search.harvest(&mut searcher, args.credits));
        line += &format!(" {:8}", (cost - totals.gain).two_qubit);
    }
    let Totals {
        gain,
        diffs,
        consumed,
        reused,
        folded,
        rewrites,
        steps,
        stages,
    } = totals;
    let shown = stages.0.iter().filter(|(_, work)| {
        args.stages && (work.gain != 0 || work.unproved > 0 || work.seconds > 0.05)
    });
    let stages = String::from_iter(shown.map(|(name, work)| {
        let StageWork { seconds, tries, gain, unproved } = work;
        format!("\n    {name:20} {seconds:7.2} s {tries:11} tries {gain:8} removed {unproved:3} unproved")
    }));
    let late_steps = steps - early_steps;
    let (gates, steps) = ((cost - gain).gates, steps as i64 / gain.two_qubit.max(1));
    Ok(format!(
        "{line} {gates:8} {diffs:8} {consumed:8} {reused:8} {folded:8} {:8} {steps:10} {late_steps:10}{stages}",
        rewrites.len()
    ))
}

/// Processor time, which other work on the machine disturbs less than it does the clock.
fn thread_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
