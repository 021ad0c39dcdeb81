use std::collections::HashSet;
use std::sync::Arc;

use regraft_generate::{Family, Recipe, Shape};
use regraft_job::protocol::{Beat, Call, Grant, LeaseAsk};
use regraft_rules::Library;
use regraft_store::{Input, Replica, Request, Token};

use super::*;

fn replica(gates: usize) -> Replica {
    let recipe = Recipe {
        family: Family::Mixed,
        shape: Shape::NonRepeating,
        gates,
        qubits: None,
        seed: 1,
    };
    let input = Input {
        library: &Library::builtin(),
        circuit: &recipe.build().unwrap(),
        frame: &[],
        coupling: None,
    };
    let (id, batches) = input.pack([0; 16]);
    let mut replica = Replica::in_memory(id, Arc::default());
    for batch in batches {
        replica.request(Token(0), Request::Save(batch));
        replica.sync().unwrap();
    }
    replica
}

fn ready(name: u64, replica: &mut Replica) -> Steward {
    let mut steward = Steward::new(name);
    let news = steward.reading(true).news(replica).unwrap();
    steward.absorb(news.unwrap(), 0);
    steward
}

/// The request of one of eight workers, in a long job.
fn ask_of(worker: u64) -> LeaseAsk {
    LeaseAsk {
        worker,
        expected_workers: 8,
        left_ms: 600_000,
        job_ms: 600_000,
        ..LeaseAsk::default()
    }
}

fn claim_of(steward: &mut Steward, ask: &LeaseAsk, now_ms: u64) -> Option<Claim> {
    match steward.lease(ask, now_ms).unwrap().grant {
        Grant::New {
            lease, tile, terms, ..
        } => Some(Claim {
            lease,
            worker: ask.worker,
            terms,
            gates: Claim::pack(tile.gates.ids),
        }),
        _ => None,
    }
}

#[test]
fn a_first_pass_that_is_lost_after_a_takeover_is_begun_again_whole() {
    for is_starved in [false, true] {
        let mut replica = replica(20_000);
        let claim = claim_of(&mut ready(1, &mut replica), &ask_of(0), 0).unwrap();
        let (mut successor, lease) = (ready(2, &mut replica), claim.lease);
        let core_share = is_starved.then_some(0.01);
        let beat = Call::Beat(Beat { lease, core_share });
        for call in [beat.clone(), Call::Claim(claim), beat] {
            successor.hear(0, call, 0);
        }
        let until_ms = if is_starved { 0 } else { 10_000 };
        for now_ms in (0..=until_ms).step_by(100) {
            successor.propose(now_ms);
        }
        assert!(!successor.take_first_pass_note());
        let mut asks = [until_ms, 20_000].into_iter();
        let again = asks.find_map(|now_ms| claim_of(&mut successor, &ask_of(1), now_ms));
        let terms = again.unwrap().terms;
        assert!(terms.is_whole && terms.is_fresh, "{terms:?}");
    }
}

#[test]
fn a_successor_gives_the_gates_that_nobody_claims_their_first_pass() {
    let mut replica = replica(20_000);
    let ask = |worker| LeaseAsk {
        left_ms: 400,
        job_ms: 400,
        ..ask_of(worker)
    };
    let claim = claim_of(&mut ready(1, &mut replica), &ask(0), 0).unwrap();
    let (mut successor, mut gates) = (ready(2, &mut replica), Vec::from_iter(claim.gates()));
    assert!(claim.terms.is_fresh && !claim.terms.is_whole);
    successor.hear(0, Call::Claim(claim), 0);
    for claim in (1..8).filter_map(|worker| claim_of(&mut successor, &ask(worker), 0)) {
        assert!(claim.terms.is_fresh);
        gates.extend(claim.gates());
    }
    gates.retain(|&id| id != Default::default());
    assert_eq!(gates.len(), 20_000);
    assert_eq!(HashSet::<_>::from_iter(&gates).len(), 20_000);
}

#[test]
fn after_it_a_worker_with_a_part_of_a_core_keeps_its_tile_longer_but_not_for_long() {
    let mut steward = ready(1, &mut replica(20_000));
    steward.read_first_pass_note();
    let mut worker = 0;
    let [unknown, whole, tenth, starved] = [None, Some(1.0), Some(0.1), Some(1e-4)].map(|share| {
        worker += 1;
        let ask = LeaseAsk {
            core_share: share,
            ..ask_of(worker)
        };
        claim_of(&mut steward, &ask, 0).unwrap().terms.search_ms
    });
    assert!(unknown == whole && tenth > 3 * whole, "{whole}, {tenth}");
    assert_eq!(starved, 2_000);
}
