//! The target that reads the messages between workers and extractors, and searches a tile.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use regraft_diff::Tile;
use regraft_job::protocol::{Answer, Ask, Call, FeedPage, Grant, Offer, Progress};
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
    let offer = Offer {
        grant: Grant::New {
            lease: Default::default(),
            tile: Tile::from(gates),
            terms: Default::default(),
            effort: Default::default(),
        },
        feed: Some(FeedPage {
            rewrites: Batch::of_diffs(&SAMPLE.diffs[..1], |_| false).remove(0),
            end: Default::default(),
        }),
        is_frugal: false,
        quote: Default::default(),
    };
    let asks = [
        Ask::Call(Call::Lease(Box::default())),
        Ask::Call(Call::Publish(vec![Progress::default()], None)),
    ];
    let answers = [Answer::Offer(offer.into()), Answer::Tally(Box::default())];
    asks.iter()
        .map(Wire::to_bytes)
        .chain(answers.iter().map(Wire::to_bytes))
        .collect()
}

/// Any tile that decodes can be searched, and the rewrites found there are true.
pub fn lease(bytes: &[u8]) -> bool {
    let answer = Answer::from_bytes(bytes);
    let accepted = answer.is_ok() | Ask::from_bytes(bytes).is_ok();
    if let Ok(Answer::Offer(offer)) = answer
        && let Grant::New { tile, effort, .. } = offer.grant
        && tile.gates.circuit.wires <= MAX_SEARCHED_WIRES
    {
        let mut searcher =
            Searcher::new(Arc::new(Memory::new(SAMPLE.checker.library().clone())), 0);
        let budget = Budget {
            until: None,
            tries: Some(100),
            credits: 100,
            stop: &AtomicBool::new(false),
        };
        for placed in searcher
            .open(tile, None, effort)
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
