//! Searches whole files without a store or an extractor, and prints what the search alone achieves.
//!
//!     cargo run --release -p regraft-search --example search_files -- --seconds 10 FILE...

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::Parser;
use regraft_circuit::read_qasm;
use regraft_diff::{Snapshot, Tile, root_id};
use regraft_rules::Library;
use regraft_search::{Budget, Effort, Memory, Searcher};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Args {
    /// OpenQASM files, each searched on a thread of its own with a fresh memory.
    files: Vec<PathBuf>,
    /// The time for each file.
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    #[arg(long, default_value_t = 1)]
    seed: u64,
}

fn main() -> Result<()> {
    let args = Args::parse();
    let library = Library::builtin();
    std::thread::scope(|scope| {
        let (library, args) = (&library, &args);
        let search = |file| scope.spawn(move || search(file, library, args));
        let threads: Vec<_> = args.files.iter().map(search).collect();
        println!(
            "file                     cost in  at 1/16   at 1/4      out    gates    diffs   reused rewrites  Mtries B/cost folded"
        );
        for thread in threads {
            println!("{}", thread.join().expect("a search does not panic")?);
        }
        Ok(())
    })
}

fn search(file: &PathBuf, library: &Arc<Library>, args: &Args) -> Result<String> {
    let circuit = read_qasm(&std::fs::read(file)?, library.gate_set())?.circuit;
    let start_cost = library.gate_set().cost_of(&circuit);
    let root = root_id(&circuit, library.id());
    let tile = Tile {
        gates: Snapshot::of_root(circuit, root),
        candidates: Vec::new(),
    };
    let mut searcher = Searcher::new(Arc::new(Memory::new(library.clone())), args.seed);
    let start = thread_seconds();
    let mut search = searcher.open(tile, None, Effort::default());
    let name = file.file_stem().unwrap_or_default().to_string_lossy();
    let mut line = format!("{name:23} {:8}", start_cost.two_qubit);
    let (mut cost, mut diffs, mut reused, mut tries, mut bytes) = (start_cost, 0, 0, 0, 0);
    let mut folded = 0;
    let mut rewrites = HashSet::new();
    for share in [1.0 / 16.0, 0.25, 1.0] {
        while let Ok(left) =
            Duration::try_from_secs_f64(start + args.seconds * share - thread_seconds() - 0.01)
        {
            let until = Some(Instant::now() + left + Duration::from_millis(10));
            let budget = Budget {
                until,
                tries: None,
                credits: u32::MAX,
                stop: &AtomicBool::new(false),
            };
            let harvest = search.run(&mut searcher, budget);
            if share == 1.0 && std::env::var("E").is_ok() {
                eprintln!("{name} {:.1?}", harvest.effort);
            }
            cost = cost - harvest.gain;
            diffs += harvest.diffs.len();
            reused += harvest.reused;
            folded += harvest.folded;
            if std::env::var("E").is_ok() {
                let mut k = std::collections::BTreeMap::new();
                for p in &harvest.diffs {
                    let g = p.rewrite.gain(library.gate_set());
                    let e = k
                        .entry((
                            g.two_qubit.min(1),
                            p.rewrite.before().gates.len().ilog2().min(6),
                        ))
                        .or_insert((0, 0));
                    e.0 += 1;
                    e.1 += p.diff.consumed.len();
                }
                eprintln!("{name} {k:?}");
            }
            tries += harvest.tries;
            for placed in &harvest.diffs {
                let mut encoded = Vec::new();
                if rewrites.insert(placed.rewrite.id()) {
                    placed.rewrite.encode(&mut encoded);
                }
                // A proof names each consumed gate in about two bytes.
                bytes += encoded.len() + 2 * (1 + placed.diff.spent().count());
            }
            if harvest.exhausted {
                break;
            }
        }
        line += &format!(" {:8}", cost.two_qubit);
    }
    let bytes = bytes as i64 / (start_cost - cost).two_qubit.max(1);
    let (rewrites, millions) = (rewrites.len(), tries / 1_000_000);
    Ok(format!(
        "{line} {:8} {diffs:8} {reused:8} {rewrites:8} {millions:7} {bytes:6} {folded:6}",
        cost.gates
    ))
}

/// Processor time, which other work on the machine disturbs less than it does the clock.
fn thread_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}
