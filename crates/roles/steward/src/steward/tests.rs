use std::collections::HashSet;
use std::sync::Arc;

use regraft_circuit::Coupling;
use regraft_extract::Extractor;
use regraft_generate::{Family, Recipe, Shape};
use regraft_job::protocol::{Call, Claim, Grant, LeaseAsk, LeaseName};
use regraft_rules::Library;
use regraft_store::{Input, Replica, Request, Token};

use super::leases::{Decision, Leases};
use super::sizing::{MIN_TILE_GATES, Sizing, Wants};
use super::*;

fn replica(gates: usize) -> Replica {
    replica_of(Family::Mixed, gates)
}

fn replica_of(family: Family, gates: usize) -> Replica {
    let recipe = Recipe {
        family,
        shape: Shape::NonRepeating,
        gates,
        qubits: None,
        seed: 1,
    };
    let circuit = recipe.build().unwrap();
    let coupling = matches!(family, Family::Routed).then(|| Coupling::of_circuit(&circuit));
    let input = Input {
        library: &Library::builtin(),
        circuit: &circuit,
        frame: &[],
        coupling: coupling.as_ref(),
    };
    let (id, batches) = input.pack([0; 16]);
    let mut replica = Replica::in_memory(id, Arc::default());
    for batch in batches {
        replica.request(Token(0), Request::Save(batch));
        replica.sync().unwrap();
    }
    replica
}

#[test]
fn a_large_routed_circuit_has_its_first_lap_whole_if_there_is_time() {
    let mut replica = replica_of(Family::Routed, 530_000);
    for (job_ms, is_whole) in [(1_200_000, true), (120_000, false)] {
        let mut steward = Steward::new(1);
        let news = steward.reading(true).news(&mut replica).unwrap();
        steward.absorb(news.unwrap(), 0);
        let ask = LeaseAsk {
            expected_workers: 10,
            left_ms: job_ms,
            job_ms,
            ..LeaseAsk::default()
        };
        let Grant::New { terms, .. } = steward.lease(&ask, 0).unwrap().grant else {
            panic!("the first to ask gets a tile");
        };
        assert_eq!(terms.is_whole, is_whole, "{job_ms} ms");
    }
}

#[test]
fn a_successor_with_nothing_to_select_hands_out_one_small_tile_at_once() {
    for is_claimed in [false, true] {
        let mut replica = replica(20_000);
        let [mut first, mut successor] = [1, 2].map(|name| {
            let mut steward = Steward::new(name);
            let news = steward.reading(true).news(&mut replica).unwrap();
            steward.absorb(news.unwrap(), 0);
            steward
        });
        let ask = |steward: &mut Steward, worker| {
            let ask = LeaseAsk {
                worker,
                last_steward: Some(1),
                expected_workers: 100,
                left_ms: 60_000,
                job_ms: 60_000,
                ..LeaseAsk::default()
            };
            match steward.lease(&ask, 0).unwrap().grant {
                Grant::New {
                    lease, tile, terms, ..
                } => Some((lease, tile.gates.ids, terms)),
                _ => None,
            }
        };
        let (lease, gates, terms) = ask(&mut first, 0).unwrap();
        assert!(terms.is_whole && terms.is_fresh && ask(&mut first, 1).is_none());
        if is_claimed {
            let (worker, gates) = (0, Claim::pack(gates));
            successor.hear(
                0,
                Call::Claim(Claim {
                    lease,
                    worker,
                    terms,
                    gates,
                }),
                0,
            );
        }
        let (_, gates, _) = ask(&mut successor, 1).unwrap();
        assert!(
            (MIN_TILE_GATES / 4..=MIN_TILE_GATES).contains(&gates.len()),
            "{}",
            gates.len()
        );
        assert!(ask(&mut successor, 2).is_none());
    }
}

#[test]
fn a_circuit_is_not_exhausted_while_a_reported_diff_is_on_its_way() {
    for last_diff in [None, Some(regraft_diff::DiffId([1; 16]))] {
        let mut steward = Steward::new(1);
        let news = steward.reading(true).news(&mut replica(200)).unwrap();
        steward.absorb(news.unwrap(), 0);
        let ask = LeaseAsk {
            left_ms: 60_000,
            job_ms: 60_000,
            ..LeaseAsk::default()
        };
        let Grant::New { lease, .. } = steward.lease(&ask, 0).unwrap().grant else {
            panic!("the first worker gets no tile");
        };
        // A harvest, and then the word that there is nothing more.
        for (last_diff, exhausted) in [(last_diff, false), (None, true)] {
            let progress = Progress {
                lease,
                last_diff,
                exhausted,
                ..Progress::default()
            };
            steward.progress(progress, 0);
        }
        assert_eq!(steward.quote(0).unwrap().exhausted, last_diff.is_none());
    }
}

#[test]
fn the_tiles_of_a_lap_cover_the_circuit_and_nobody_shares_them() {
    const GATES: usize = 150_000;
    let recipe = Recipe {
        family: Family::Routed,
        shape: Shape::Balanced,
        gates: GATES,
        qubits: None,
        seed: 1,
    };
    let circuit = recipe.build().unwrap();
    for workers in [2, 5] {
        let root = regraft_diff::DiffId([1; 16]);
        let mut extractor = Extractor::of_root(Library::builtin(), &circuit, root, 1);
        let (first_pass, _) = extractor.lease(GATES);
        extractor.release(first_pass);
        let mut leases = Leases::default();
        let mut ask = |worker: u64, routing| {
            let ask = LeaseAsk {
                worker,
                ..LeaseAsk::default()
            };
            let wants = Wants {
                routing,
                ..Wants::default()
            };
            let terms = Sizing::new(GATES, workers as usize, 1_000.0, 60_000, wants);
            let demand = leases.demand(worker, workers as usize, false, 0);
            (leases.decide(&ask, (terms, demand), &extractor) == Decision::Cut).then(|| {
                let name = LeaseName {
                    steward: 1,
                    number: worker,
                };
                leases
                    .cut(name, (&ask, terms), &mut extractor, 0)
                    .0
                    .gates
                    .ids
            })
        };
        let mut gates = Vec::from_iter((0..workers).filter_map(|it| ask(it, true)).flatten());
        gates.retain(|&id| id != Default::default());
        assert!(gates.len() > GATES * 9 / 10, "{}", gates.len());
        assert_eq!(HashSet::<_>::from_iter(&gates).len(), gates.len());
        // One that hears that the lap is over, while others are still at it.
        assert!(ask(workers, false).is_none());
    }
}
