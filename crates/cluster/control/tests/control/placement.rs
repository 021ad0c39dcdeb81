use std::collections::{BTreeMap, BTreeSet};

use regraft_control::*;

use crate::fleet::*;

fn on_machines(nodes: u64, machines: u64) -> impl Iterator<Item = Profile> {
    (0..nodes).map(move |it| Profile {
        machine: format!("m{}", it % machines),
        ..profile(it, 0)
    })
}

fn seats_by_node(fleet: &Fleet, seats: usize) -> Vec<usize> {
    let mut counts = BTreeMap::from_iter(fleet.live().into_iter().map(|it| (it, 0)));
    let nodes = fleet
        .state
        .groups()
        .values()
        .flat_map(|it| it.nodes().take(seats));
    nodes.for_each(|it| *counts.get_mut(&it).unwrap() += 1);
    counts.into_values().collect()
}

#[test]
fn no_zone_has_more_seats_than_it_must() {
    for (nodes, zones, most) in [
        (5, 3, 2),
        (7, 3, 2),
        (100, 3, 2),
        (100, 7, 2),
        (6, 2, 3),
        (101, 2, 3),
    ] {
        let mut fleet = Fleet::new(nodes, zones);
        fleet.night(&[MIB; 200]);
        assert_eq!(
            fleet.most_seats_in_a_zone(),
            most,
            "{nodes} nodes in {zones} zones"
        );
    }
}

#[test]
fn a_group_has_each_machine_once() {
    for (machines, size) in [(3, 3), (4, 4), (6, 5)] {
        let mut fleet = Fleet::of(on_machines(12, machines), true);
        fleet.night(&[MIB; 50]);
        for group in fleet.state.groups().values() {
            let distinct = BTreeSet::from_iter(group.nodes().map(|it| it.0 % machines));
            assert_eq!((group.seats.len(), distinct.len()), (size, size));
        }
    }
}

#[test]
fn fewer_than_three_machines_take_groups_only_if_the_cluster_was_made_so() {
    let mut fleet = Fleet::of(on_machines(4, 2), false);
    let job = fleet.submit(1);
    assert_eq!(fleet.place(job, None, 1), Err(Refusal::TooFewMachines(2)));

    let mut fleet = Fleet::of(on_machines(4, 2), true);
    let job = fleet.submit(1);
    let group = fleet.place(job, None, 1).unwrap();
    assert_eq!(fleet.nodes_of(group).len(), 4);
    fleet.propose((4..7).map(|it| Command::Join(profile(it, 0), 0)).collect());
    fleet.wait(20_000);
    let machines = fleet
        .nodes_of(group)
        .into_iter()
        .map(|it| &fleet.state.nodes()[&it].profile.machine);
    assert_eq!(BTreeSet::from_iter(machines).len(), 5);

    fleet.silent.extend((4..7).map(NodeId));
    fleet.wait(5_000);
    assert_eq!(fleet.place(job, None, 1), Err(Refusal::TooFewMachines(2)));
}

#[test]
fn nodes_fill_by_their_memory_until_nearly_all_of_it_is_used() {
    for nodes in [8, 9, 12, 23] {
        let memory = |node: u64| if node.is_multiple_of(2) { 100 } else { 300 };
        let profiles = (0..nodes).map(|it| Profile {
            memory_bytes: memory(it),
            ..profile(it, 0)
        });
        let mut fleet = Fleet::of(
            profiles.chain([Profile {
                stores: false,
                ..profile(99, 0)
            }]),
            false,
        );
        let job = fleet.submit(1);
        while fleet.place(job, Some(0), 1).is_ok() {}
        assert_eq!(fleet.place(job, Some(0), 1), Err(Refusal::NoRoom(1)));
        let fits =
            |groups: &u64| (0..nodes).map(|it| memory(it).min(*groups)).sum::<u64>() >= 5 * groups;
        let (most, placed) = ((1..).take_while(fits).count(), fleet.state.groups().len());
        assert!(
            placed <= most && 10 * placed >= 9 * most,
            "{placed} of {most} on {nodes} nodes"
        );
        assert_eq!(seats_by_node(&fleet, 5).last(), Some(&0));
    }
}

#[test]
fn groups_share_few_copysets_and_still_spread_seats_and_stewards() {
    let mut fleet = Fleet::new(100, 0);
    fleet.night(&[MIB; 1_000]);
    let sets = BTreeSet::from_iter(
        fleet
            .state
            .groups()
            .values()
            .map(|it| BTreeSet::from_iter(it.nodes())),
    );
    assert!(sets.len() <= 30, "{} copysets", sets.len());
    assert!(
        seats_by_node(&fleet, 5)
            .iter()
            .all(|it| (35..=65).contains(it))
    );
    assert!(
        seats_by_node(&fleet, 1)
            .iter()
            .all(|it| (7..=13).contains(it))
    );
}

#[test]
fn only_nodes_that_store_and_are_up_get_seats_while_there_are_enough() {
    let profiles = (0..8).map(|it| Profile {
        stores: it != 0,
        ..profile(it, 0)
    });
    let mut fleet = Fleet::of(profiles, false);
    fleet.silent.insert(NodeId(1));
    fleet.wait(10_000);
    fleet.night(&[MIB; 100]);
    assert!(fleet.state.groups().len() >= 100);
    for group in fleet.state.groups().values() {
        let nodes = BTreeSet::from_iter(group.nodes());
        assert!(nodes.len() == 5 && nodes.first() > Some(&NodeId(1)));
    }
}

#[test]
fn a_region_is_not_on_the_five_machines_of_its_input_if_there_is_a_sixth() {
    for (nodes, zones) in [(6, 0), (6, 3), (8, 0), (9, 3), (12, 0)] {
        let mut fleet = Fleet::new(nodes, zones);
        let job = fleet.submit(20);
        for place in 0..20 {
            let circuit = fleet.upload(job, place, MIB);
            fleet.step();
            let input = fleet.state.circuit(circuit).unwrap().input.unwrap();
            let region = fleet.place(job, Some(place), MIB).unwrap();
            let [input, region] =
                [input.files.group, region].map(|it| BTreeSet::from_iter(fleet.nodes_of(it)));
            assert!(
                region.len() == 5 && input != region,
                "{nodes} {zones} {place}"
            );
        }
    }
}
