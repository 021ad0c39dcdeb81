//! The cluster's trouble fails no circuit, and what an owner leaves for the next.

use std::collections::BTreeSet;

use regraft_control::*;

use crate::fleet::{Fleet, MIB, STEP_MS, profile, round};
use crate::progress::{nothing, owned, owner, pass, spot_fleet, summary};

const CAUSE: &str = "no inode is left";

fn join_large(fleet: &mut Fleet) -> NodeId {
    let large = Profile {
        memory_bytes: 5_600 * MIB,
        ..profile(99, 0)
    };
    match fleet.run(Command::Join(large, 0)).unwrap() {
        Applied::Node(node, _) => node,
        other => panic!("{other:?}"),
    }
}

/// Lets `span_ms` pass, in which each owner declines after a step. Returns those.
fn decline_for(fleet: &mut Fleet, id: CircuitId, span_ms: u64) -> Vec<NodeId> {
    let step = |_| {
        let owner = fleet.state.circuit(id).unwrap().owner;
        if owner.is_some() {
            let decline = Command::Decline(fleet.fence(id), CAUSE.into());
            fleet.run(decline).unwrap();
        }
        pass(fleet, STEP_MS, nothing);
        owner
    };
    (0..span_ms / STEP_MS).filter_map(step).collect()
}

#[test]
fn a_circuit_that_no_node_can_hold_says_so_at_once_and_waits_for_any_time() {
    let mut fleet = Fleet::new(5, 0);
    let job = fleet.submit(1);
    let id = fleet.upload(job, 0, 5_000 * MIB);
    fleet.step();
    let held = summary(&fleet, id);
    assert!(held.holdups[&0] == Holdup::TooLarge(5_000 * MIB) && !held.is_postponed);

    fleet.now_ms += 2 * RETENTION_MS;
    pass(&mut fleet, 15_000, nothing);
    assert!(summary(&fleet, id).is_postponed);
    let large = join_large(&mut fleet);
    pass(&mut fleet, 1_000, nothing);
    assert!(owner(&fleet, id) == large && !summary(&fleet, id).is_postponed);
}

#[test]
fn a_circuit_that_every_owner_declines_is_tried_ever_more_seldom_and_stays_postponed() {
    let mut fleet = spot_fleet(5, 0, 0);
    let id = owned(&mut fleet, MIB);
    let first = decline_for(&mut fleet, id, 5 * STEP_MS);
    assert_eq!(BTreeSet::from_iter(first).len(), 5);

    fleet.run(Command::Stop(id.job)).unwrap();
    decline_for(&mut fleet, id, 300_000);
    let mut tries = 0;
    for _ in 0..600_000 / STEP_MS {
        tries += decline_for(&mut fleet, id, STEP_MS).len();
        let held = summary(&fleet, id);
        assert!(held.is_postponed && held.holdups[&0].to_string().ends_with(CAUSE));
    }
    assert!((9..=11).contains(&tries), "{tries}");

    while decline_for(&mut fleet, id, STEP_MS).is_empty() {}
    let large = join_large(&mut fleet);
    pass(&mut fleet, 1_000, nothing);
    assert!(owner(&fleet, id) == large && !summary(&fleet, id).is_postponed);
}

#[test]
fn a_circuit_that_all_have_declined_is_tried_on_each_again_whatever_its_kind_and_size() {
    let mut fleet = spot_fleet(5, 1, 1);
    fleet
        .run(Command::Join(
            Profile {
                memory_bytes: 64_000 * MIB,
                ..profile(99, 0)
            },
            0,
        ))
        .unwrap();
    let id = owned(&mut fleet, MIB);
    for span_ms in [120_000, 900_000] {
        let tried = BTreeSet::from_iter(decline_for(&mut fleet, id, span_ms));
        assert_eq!(tried.len(), 7);
    }
}

#[test]
fn the_end_of_a_search_outlives_its_owner_but_not_its_round() {
    let mut fleet = spot_fleet(5, 0, 0);
    let id = owned(&mut fleet, MIB);
    let first = fleet.place(id.job, Some(0), MIB).unwrap();
    for command in [
        Command::CommitRound(fleet.fence(id), round(&[], &[first])),
        Command::EndSearch(fleet.fence(id), EarlyEnd::MinGain),
        Command::Resign(fleet.fence(id)),
    ] {
        fleet.run(command).unwrap();
    }
    pass(&mut fleet, 1_000, nothing);
    let end = |fleet: &Fleet| fleet.state.brief(id).unwrap().early_end;
    assert_eq!(end(&fleet), Some(EarlyEnd::MinGain));

    let second = fleet.place(id.job, Some(0), MIB).unwrap();
    let cut = Command::CommitRound(fleet.fence(id), round(&[first], &[second]));
    fleet.run(cut).unwrap();
    assert_eq!(end(&fleet), None);
}
