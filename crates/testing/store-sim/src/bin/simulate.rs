//! Runs many seeds of the simulation on all cores, or replays one.

use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use regraft_store_sim::simulation::{Tally, simulate};

/// Simulates a group of five replicas under faults, and checks the promises.
#[derive(Parser)]
struct Args {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run. With 1, each fault is printed.
    #[arg(long, default_value_t = 1_000)]
    seeds: u64,
}

fn main() -> ExitCode {
    let Args { first, seeds } = Args::parse();
    let run = |seed| {
        simulate(seed, seeds == 1)
            .inspect_err(|error| eprintln!("{error:#}"))
            .ok()
    };
    let passed: Vec<Tally> = (first..first.saturating_add(seeds))
        .into_par_iter()
        .filter_map(run)
        .collect();
    let total = |name: &str, count: fn(&Tally) -> u64| {
        println!("{:>12}  {name}", passed.iter().map(count).sum::<u64>());
    };
    total("seeds passed", |_| 1);
    total("faults", |tally| tally.faults);
    total("disks lost", |tally| tally.lost_disks);
    total("seats moved", |tally| tally.moves);
    total("starts", |tally| tally.starts);
    total("diffs resumed from an index", |tally| tally.resumed);
    total("diffs saved", |tally| tally.diffs);
    total("selections saved", |tally| tally.selections);
    total("reads of the best", |tally| tally.reads);
    total("of them stale", |tally| tally.stale_reads);
    total("stale listings", |tally| tally.stale_listings);
    total("invalid batches refused", |tally| tally.forgeries_refused);
    total("counts of the copies on disk", |tally| tally.copy_counts);
    let slowest = passed
        .iter()
        .map(|tally| tally.convergence_ms)
        .max()
        .unwrap_or(0);
    println!("{slowest:>12}  ms from healing to convergence, at the most");
    if passed.len() as u64 == seeds {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    }
}
