//! What a worker does with one tile.

use std::sync::atomic::AtomicBool;

use regraft_check::Checker;
use regraft_diff::{DiffId, Snapshot, Tile};
use regraft_job::protocol::{Ask, Call};
use regraft_node::Host;
use regraft_qasm::read_qasm;
use regraft_rules::Library;
use regraft_search::Budget;

use super::*;
use crate::circuit::Setting;
use crate::fixture::Fixture;

/// A worker of a `crowd`, at the start of the first pass over these `gates`.
fn begin(fixture: &Fixture, gates: &str, crowd: u32) -> (Worker, TileRun) {
    let (pool, library) = (fixture.pool.clone(), Library::builtin());
    let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[12]; {gates}");
    let input = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
    let mut worker = Worker {
        name: "worker".into(),
        id: 1,
        post: Arc::default(),
        epoch: Instant::now(),
        searcher: None,
        outbox: Outbox::new(pool.clone(), 1),
        core_share: CoreShare::default(),
        extra_worker: None,
        asks: Arc::default(),
        pool,
    };
    let leased = Leased {
        circuit: fixture.circuit("a"),
        setting: Setting {
            checker: Checker::new(library.clone()).into(),
            memory: Memory::new(library).into(),
            coupling: None,
        },
        grant: Grant::New {
            lease: Default::default(),
            tile: Tile::from(Snapshot::of_root(input.circuit, DiffId::default())),
            terms: LeaseTerms {
                is_fresh: true,
                is_whole: true,
                beat_ms: 3_600_000,
                ..LeaseTerms::default()
            },
            effort: Effort::default(),
        },
        quote: Quote {
            crowd,
            ..Quote::default()
        },
        is_frugal: false,
        race_tries: 0,
        stay: Duration::from_secs(3_600),
        is_brief: false,
    };
    let (run, _) = worker.begin(leased).unwrap();
    (worker, run)
}

#[tokio::test]
async fn a_tile_is_not_called_exhausted_while_an_earlier_harvest_is_on_its_way() {
    for is_clear in [true, false] {
        let mut fixture = Fixture::new(&Host::in_process(), 0);
        let (mut worker, mut run) = begin(&fixture, "cx q[0],q[1];", 1);
        while !run.search.is_exhausted() {
            let searcher = &mut worker.searcher.as_mut().unwrap().1;
            let (time, stop) = (Duration::from_secs(1), AtomicBool::new(false));
            run.search(searcher, time, &stop, &fixture.pool.searched);
        }
        if !is_clear {
            run.circuit.note_unsaved(worker.id);
        }
        let _delivery = worker.publish(&mut run, false);
        let exhausted = |ask| match ask {
            Ask::Call(Call::Publish(reports, _)) => Some(reports[0].exhausted),
            _ => None,
        };
        assert_eq!(fixture.hear(exhausted).await, is_clear);
    }
}

#[tokio::test]
async fn no_trek_begins_on_the_tile_of_a_first_pass_while_others_wait() {
    let phase = |at: usize| {
        let (round, [a, b]) = (
            at / 36 + 1,
            [at, at + [1, 2, 5][at / 12 % 3]].map(|it| it % 12),
        );
        let mixing = if at % 36 == 35 { "rx(0.7) q;" } else { "" };
        format!("cx q[{a}],q[{b}]; rz(0.{round}) q[{b}]; cx q[{a}],q[{b}]; {mixing}")
    };
    let (fixture, gates) = (Fixture::new(&Host::in_process(), 0), (0..108).map(phase));
    for crowd in [1, 2] {
        let (mut worker, mut run) = begin(&fixture, &String::from_iter(gates.clone()), crowd);
        let budget = Budget {
            until: None,
            tries: Some(3_000_000),
            credits: u32::MAX,
            stop: &AtomicBool::new(false),
        };
        run.search.allow_stay(750_000);
        let harvest = (run.search).run(&mut worker.searcher.as_mut().unwrap().1, budget);
        let stages = harvest.stages.0;
        let has_trekked = stages.keys().any(|name| name.ends_with("scout"));
        assert_eq!(has_trekked, crowd == 1, "{stages:?}");
    }
}

#[tokio::test]
async fn the_first_pass_of_a_small_circuit_can_be_published_before_any_other_search() {
    let fixture = Fixture::new(&Host::in_process(), 0);
    let (mut worker, mut run) = begin(&fixture, "ccx q[0],q[1],q[2]; ccx q[3],q[1],q[2];", 1);
    let searcher = &mut worker.searcher.as_mut().unwrap().1;
    while !run.search.has_had_first_pass() {
        let (time, stop) = (Duration::from_secs(1), AtomicBool::new(false));
        run.search(searcher, time, &stop, &fixture.pool.searched);
    }
    let stages = run.search.harvest(searcher, u32::MAX).stages.0;
    assert!(!stages.contains_key("walks"), "{stages:?}");
}
