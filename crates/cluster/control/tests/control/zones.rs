//! The loss of one of three zones leaves most of control's voters.

use std::collections::BTreeSet;

use regraft_control::*;

use crate::fleet::*;

fn fleet_in(sizes: &[u64]) -> Fleet {
    let zones = (0..)
        .zip(sizes)
        .flat_map(|(zone, &size)| (0..size).map(move |_| zone));
    let member = |(number, zone): (u64, u64)| Profile {
        zone: Some(format!("z{zone}")),
        ..profile(number, 0)
    };
    Fleet::of((0..).zip(zones).map(member), false)
}

/// The voters that follow the `current` ones, and whether a zone has half of them.
fn voters(fleet: &Fleet, current: &BTreeSet<NodeId>) -> (BTreeSet<NodeId>, bool) {
    let count = |machines: usize| if machines == 8 { 7 } else { machines.min(9) };
    let (nodes, ids) = (
        fleet.state.nodes(),
        wanted_voters(&fleet.state, current, count, fleet.now_ms),
    );
    let chosen = Vec::from_iter(ids.iter().map(|it| &nodes[it]));
    let has_half = |one: &&Node| {
        let own = chosen
            .iter()
            .filter(|it| it.profile.zone == one.profile.zone);
        2 * own.count() >= chosen.len()
    };
    let is_lopsided = chosen.iter().any(has_half);
    (ids, is_lopsided)
}

#[test]
fn no_zone_has_half_of_the_voters_if_five_can_be_chosen_so() {
    for (sizes, count, is_lopsided) in [
        (&[3, 3, 3][..], 9, false),
        (&[5, 2, 2], 7, false),
        (&[4, 2, 1], 5, false),
        (&[3, 2, 1], 5, false),
        (&[9, 1, 1, 1], 5, false),
        (&[20, 20, 1], 9, false),
        (&[4, 1, 1], 6, true),
        (&[5, 4], 9, true),
    ] {
        let fleet = fleet_in(sizes);
        let (chosen, has_half) = voters(&fleet, &BTreeSet::new());
        assert_eq!((chosen.len(), has_half), (count, is_lopsided), "{sizes:?}");
        assert_eq!(voters(&fleet, &chosen).0, chosen, "{sizes:?}");

        let nodes = fleet.state.nodes();
        let chosen = Vec::from_iter(chosen.iter().map(|it| &nodes[it]));
        let named = (is_lopsided && sizes.len() > 2).then_some("z0");
        assert_eq!(zone_with_most_voters(nodes.values(), &chosen), named);
    }
}

#[test]
fn uneven_voters_are_mended_and_a_repair_makes_none() {
    let fleet = fleet_in(&[5, 2, 2]);
    let all = BTreeSet::from_iter(fleet.state.nodes().keys().copied());
    assert!(!voters(&fleet, &all).1);

    let mut fleet = fleet_in(&[6, 3, 3]);
    let (first, _) = voters(&fleet, &BTreeSet::new());
    fleet.silent.extend([NodeId(6), NodeId(7)]);
    for span_ms in [5_000, 2 * REPAIR_AFTER_MS] {
        fleet.wait(span_ms);
        let (next, is_lopsided) = voters(&fleet, &first);
        assert_eq!((next.len(), is_lopsided), (7, false));
    }
}
