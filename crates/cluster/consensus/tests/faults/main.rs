//! The whole crate on simulated machines, under faults.
//!
//! `SEEDS=0..2000 cargo test -p regraft-consensus --test faults random -- --nocapture` runs other seeds,
//! and `TRACE=1` lists their faults.

#![allow(clippy::disallowed_methods, reason = "each world has a real thread")]

mod ambush;
mod cluster;
mod growth;
mod program;
mod scenarios;
mod slowness;
mod storm;
mod tcp;

use std::collections::BTreeMap;
use std::ops::Range;

use anyhow::Result;
use rayon::prelude::*;

fn seeds(usual: u64) -> Range<u64> {
    std::env::var("SEEDS").map_or(0..usual, |range| {
        let (first, end) = range.split_once("..").expect("SEEDS is FIRST..END");
        first.parse().unwrap()..end.parse().unwrap()
    })
}

/// Fails with each seed that does.
fn for_seeds<T: Send>(usual: u64, run: impl Fn(u64) -> Result<T> + Sync) -> Vec<T> {
    let run = |seed| {
        run(seed)
            .inspect_err(|error| eprintln!("seed {seed}: {error:#}"))
            .ok()
    };
    let outcomes: Vec<_> = seeds(usual).into_par_iter().map(run).collect();
    outcomes
        .into_iter()
        .collect::<Option<_>>()
        .expect("every seed passes")
}

#[test]
fn random_faults_lose_nothing_and_end() {
    let mut sums = BTreeMap::<_, u64>::new();
    for (name, count) in for_seeds(14, storm::run)
        .into_iter()
        .flat_map(|it| it.counts)
    {
        *sums.entry(name).or_default() += count;
    }
    println!("{sums:?}");
}

#[test]
fn a_seed_replays_exactly() {
    for_seeds(7, |seed| {
        assert_eq!(storm::run(seed)?, storm::run(seed)?);
        Ok(())
    });
}

#[test]
fn an_ambush_loses_nothing() {
    for_seeds(8, ambush::run);
}

#[cfg(debug_assertions)]
#[test]
fn planted_bugs_are_caught() {
    use regraft_consensus::planted::{Bug, plant};

    let storm: fn(u64) -> Result<()> = |seed| storm::run(seed).map(drop);
    for (bug, run) in [
        (Bug::AcknowledgeBeforeSync, storm),
        (Bug::AdmitAnyHistory, storm),
        (Bug::LeaveOutOneMore, ambush::run),
        (Bug::KeepOwnLog, ambush::run),
        (Bug::KeepOldAcknowledgements, ambush::run),
    ] {
        plant(Some(bug));
        let caught = seeds(100).find_map(|seed| Some((seed, run(seed).err()?)));
        let (seed, error) = caught.unwrap_or_else(|| panic!("{bug:?} was not caught"));
        println!("{bug:?}, seed {seed}: {error:#}");
    }
    plant(None);
}
