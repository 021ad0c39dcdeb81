//! The target that reads the messages between workers and extractors, and searches a tile.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use regraft_circuit::Cost;
use regraft_diff::{Candidate, Tile};
use regraft_job::Rate;
use regraft_job::protocol::{Answer, Ask, Grant, LeaseAsk, Progress, Quote, Tally};
use regraft_search::{Budget, Memory, Searcher};
use regraft_store::{Batch, Wire};

use crate::sample::SAMPLE;

/// Searching a tile takes time for each of its wires, and a few bytes can declare millions.
const MAX_SEARCHED_WIRES: u32 = 1_000;

pub fn lease_seeds() -> Vec<Vec<u8>> {
    let gates = SAMPLE
        .chosen
        .snapshot(&SAMPLE.ledger)
        .expect("memory does not fail");
    let candidate = Candidate {
        replaces: vec![0, 2],
        gates: gates.clone(),
        gain: Cost::new(-1, 3),
    };
    let grant = Grant {
        lease: Default::default(),
        tile: Some(Tile {
            gates,
            candidates: vec![candidate],
        }),
        whole: true,
        is_behind: false,
        lease_ms: 1_000,
        credits: 100,
        effort: Default::default(),
        feed: Batch::of_diffs(&SAMPLE.diffs[..1], |_| false).remove(0),
        feed_end: Default::default(),
        quote: Quote {
            crowd: 1,
            handovers: 0,
            rate: Rate::untouched(SAMPLE.chosen.cost()),
            cost: SAMPLE.chosen.cost(),
            workers: 1,
            exhausted: false,
            is_searched: false,
        },
    };
    let asks = [
        Ask::Lease(LeaseAsk::default()),
        Ask::Progress(vec![Progress::default()]),
    ];
    let answers = [Answer::Grant(grant.into()), Answer::Tally(Tally::default())];
    asks.iter()
        .map(Wire::to_bytes)
        .chain(answers.iter().map(Wire::to_bytes))
        .collect()
}

/// Any tile that decodes can be searched, and the rewrites found there are true.
pub fn lease(bytes: &[u8]) -> bool {
    let answer = Answer::from_bytes(bytes);
    let accepted = answer.is_ok() | Ask::from_bytes(bytes).is_ok();
    if let Ok(Answer::Grant(grant)) = answer
        && let Some(tile) = grant
            .tile
            .filter(|tile| tile.gates.circuit.wires <= MAX_SEARCHED_WIRES)
    {
        let mut searcher =
            Searcher::new(Arc::new(Memory::new(SAMPLE.checker.library().clone())), 0);
        let budget = Budget {
            until: None,
            tries: Some(100),
            credits: grant.credits,
            stop: &AtomicBool::new(false),
        };
        for placed in searcher
            .open(tile, None, grant.effort)
            .run(&mut searcher, budget)
            .diffs
        {
            SAMPLE
                .checker
                .check(placed.rewrite)
                .expect("a worker proves its rewrites");
        }
    }
    accepted
}
