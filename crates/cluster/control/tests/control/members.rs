use std::collections::BTreeSet;

use regraft_control::*;
use regraft_store::Wire;

use crate::fleet::*;

fn voters(fleet: &Fleet, current: &BTreeSet<NodeId>) -> BTreeSet<NodeId> {
    wanted_voters(
        &fleet.state,
        current,
        |machines| (machines.min(9) - 1) | 1,
        fleet.now_ms,
    )
}

#[test]
fn a_replacement_takes_a_dead_nodes_name_and_shuts_its_old_folder_out() {
    let mut fleet = Fleet::new(5, 0);
    fleet.night(&[MIB]);
    let replacement = Command::Join(
        Profile {
            name: "n0".into(),
            ..profile(9, 0)
        },
        1,
    );
    assert_eq!(
        fleet.run(replacement.clone()),
        Err(Refusal::NameInUse("m0:7411".into()))
    );
    fleet.silent.insert(NodeId(0));
    fleet.wait(5_000);
    assert_eq!(fleet.run(replacement), Ok(Applied::Node(NodeId(0), 2)));

    let told = fleet
        .state
        .assignment(NodeId(1), fleet.mirrors[&NodeId(1)].version)
        .unwrap();
    assert_eq!(told.peers[&NodeId(0)].address, "m9:7411");
    let seat = told
        .groups
        .values()
        .flat_map(|it| &it.seats)
        .find(|it| it.node == NodeId(0))
        .unwrap();
    assert_eq!((seat.generation, seat.behind_since_ms), (1, Some(5_000)));
    let old = Heartbeat {
        node: NodeId(0),
        folder: profile(0, 0).folder,
        is_full: false,
    };
    assert_eq!(
        fleet.planner.hear(&fleet.state, old, 5_000),
        Err(Refusal::Superseded)
    );
    assert!(matches!(
        fleet.run(Command::Join(profile(0, 0), 0)),
        Err(Refusal::NameInUse(_))
    ));
}

#[test]
fn a_node_that_has_just_joined_has_time_for_its_first_heartbeat() {
    let mut fleet = Fleet::new(5, 0);
    fleet.wait(2 * REPAIR_AFTER_MS);
    fleet.run(Command::Join(profile(5, 0), 0)).unwrap();
    fleet.silent.insert(NodeId(5));
    assert_eq!(fleet.wait(3_000), []);
}

#[test]
fn a_full_node_keeps_its_seats_and_gets_no_more() {
    let mut fleet = Fleet::new(6, 0);
    let full = Heartbeat {
        node: NodeId(2),
        folder: profile(2, 0).folder,
        is_full: true,
    };
    fleet.night(&[MIB; 12]);
    fleet.planner.hear(&fleet.state, full, 0).unwrap();
    let plan = fleet.planner.plan(&fleet.state, 0);
    assert_eq!(plan, [Command::Mark(NodeId(2), Condition::Full)]);
    fleet.propose(plan);
    let seats = |fleet: &Fleet| {
        fleet
            .state
            .assignment(NodeId(2), None)
            .unwrap()
            .groups
            .len()
    };
    let before = seats(&fleet);
    fleet.night(&[MIB; 12]);
    assert!(before > 0 && seats(&fleet) == before);
}

#[test]
fn a_dead_node_is_forgotten_after_a_day_unless_it_still_has_a_seat() {
    for (nodes, left) in [(6, 5), (5, 5)] {
        let mut fleet = Fleet::new(nodes, 0);
        fleet.night(&[MIB; 12]);
        fleet.silent.insert(NodeId(0));
        fleet.wait(2 * REPAIR_AFTER_MS);
        assert_eq!(fleet.state.nodes().len() as u64, nodes);
        fleet.now_ms += 24 * 3_600_000;
        fleet.wait(5_000);
        assert_eq!(fleet.state.nodes().len(), left);
    }
}

#[test]
fn what_a_node_reads_does_not_grow_with_the_cluster() {
    let bytes = |nodes: u64| {
        let mut fleet = Fleet::new(nodes, 3);
        fleet.night(&vec![MIB; 3 * nodes as usize]);
        let size = |since| {
            fleet
                .live()
                .into_iter()
                .map(|it| fleet.state.assignment(it, since).unwrap().to_bytes().len())
                .max()
                .unwrap()
        };
        (size(None), size(Some(fleet.state.version())))
    };
    let (small, large) = (bytes(30), bytes(600));
    assert!(
        large.0 < 2 * small.0 && large.1 < 64,
        "{small:?}, {large:?}"
    );
}

#[test]
fn voters_are_spread_over_the_zones_and_replaced_as_soon_as_they_are_down() {
    let mut fleet = Fleet::new(24, 3);
    let by_zone = |voters: &BTreeSet<NodeId>| {
        [0, 1, 2].map(|zone| voters.iter().filter(|it| it.0 % 3 == zone).count())
    };
    let first = voters(&fleet, &BTreeSet::new());
    assert_eq!(by_zone(&first), [3, 3, 3]);
    fleet.propose(
        (24..30)
            .map(|it| Command::Join(profile(it, 3), 0))
            .collect(),
    );
    assert_eq!(voters(&fleet, &first), first);

    let (&dead, &leaving) = (first.first().unwrap(), first.last().unwrap());
    fleet.silent.insert(dead);
    fleet.run(Command::Drain(leaving, 1)).unwrap();
    fleet.wait(5_000);
    let second = voters(&fleet, &first);
    assert_eq!(
        (&first - &second, by_zone(&second)),
        ([dead, leaving].into(), [3, 3, 3])
    );

    fleet.silent.extend((0..30).step_by(3).map(NodeId));
    fleet.wait(5_000);
    let third = voters(&fleet, &second);
    assert!(matches!(by_zone(&third), [0, 4, 5] | [0, 5, 4]));
    fleet.silent.clear();
    fleet.wait(1_000);
    assert_eq!(by_zone(&voters(&fleet, &third)), [3, 3, 3]);
}

#[test]
fn voters_become_fewer_only_when_a_machine_has_been_down_for_long() {
    let mut fleet = Fleet::new(7, 0);
    let all = voters(&fleet, &BTreeSet::new());
    fleet.silent.insert(NodeId(3));
    fleet.wait(REPAIR_AFTER_MS / 2);
    assert_eq!(voters(&fleet, &all).len(), 7);
    fleet.wait(REPAIR_AFTER_MS);
    let fewer = voters(&fleet, &all);
    assert!(fewer.len() == 5 && !fewer.contains(&NodeId(3)));
}

#[test]
fn a_late_join_or_report_undoes_no_newer_one() {
    let mut fleet = Fleet::new(5, 0);
    fleet.night(&[MIB]);
    let group = *fleet.state.groups().keys().next().unwrap();
    let node @ NodeId(number) = fleet.nodes_of(group)[0];
    let report = |is_caught_up, order| Command::Report {
        group,
        seat: regraft_store::Seat(0),
        generation: 0,
        is_caught_up,
        order,
    };
    let moved = Profile {
        machine: "other".into(),
        ..profile(number, 0)
    };
    let outcomes = fleet.propose(vec![
        report(false, (1, 8)),
        report(true, (1, 7)),
        Command::Join(moved.clone(), 1),
        report(true, (1, 9)),
        Command::Join(profile(number, 0), 0),
    ]);
    assert_eq!(
        Vec::from_iter(outcomes.iter().map(Result::is_ok)),
        [true, false, true, false, false]
    );
    assert_eq!(fleet.state.health().short_groups, 1);
    assert_eq!(fleet.state.nodes()[&node].profile, moved);
}

#[test]
fn a_new_leader_of_a_large_cluster_gives_its_nodes_time_to_find_it() {
    let mut fleet = Fleet::new(1_000, 3);
    fleet.silent.extend((0..500).map(NodeId));
    assert_eq!(fleet.wait(15_000), []);
    fleet.silent.retain(|it| it.0 == 7);
    let plan = fleet.wait(10_000);
    assert!(
        matches!(plan[..], [Command::Mark(NodeId(7), Condition::Down { .. })]),
        "{plan:?}"
    );
}

#[test]
fn a_new_leader_of_a_large_cluster_judges_soon_once_most_have_found_it() {
    let mut fleet = Fleet::new(1_000, 3);
    fleet.silent.insert(NodeId(7));
    fleet.wait(8_000);
    assert!(!fleet.state.nodes()[&NodeId(7)].is_up());
}

#[test]
fn voters_get_no_seat_or_circuit_if_the_cluster_can_do_without_them() {
    for (nodes, is_spared) in [(30, false), (210, true)] {
        let mut fleet = Fleet::new(nodes, 3);
        let (voters, job) = (voters(&fleet, &BTreeSet::new()), fleet.submit(300));
        let input = Input {
            files: fleet.files(job),
            owner_bytes: MIB,
        };
        let seats = |fleet: &Fleet| {
            voters
                .iter()
                .map(|&it| fleet.state.seats_of(it))
                .sum::<usize>()
        };
        let first_seats = seats(&fleet);
        fleet.planner.spare(&fleet.state, voters.clone());
        let mut placer = fleet.planner.placer(&fleet.state);
        for place in 0..300 {
            let group = fleet.new_group(job, None, MIB);
            fleet.run(placer.place(group).unwrap()).unwrap();
            fleet
                .run(Command::Upload(CircuitId { job, place }, input))
                .unwrap();
        }
        fleet.silent.extend(
            (0..nodes)
                .step_by(3)
                .map(NodeId)
                .filter(|it| !voters.contains(it)),
        );
        fleet.wait(REPAIR_AFTER_MS / 2);
        fleet.planner.spare(&fleet.state, voters.clone());
        fleet.wait(2 * REPAIR_AFTER_MS);
        assert_eq!(fleet.state.health().short_groups, 0);
        let mut owners = fleet.state.jobs()[&job]
            .circuits
            .iter()
            .map(|it| it.owner.unwrap());
        assert_eq!(owners.all(|it| !voters.contains(&it)), is_spared);
        assert_eq!(seats(&fleet) == first_seats, is_spared);
    }
}

#[test]
fn nodes_that_join_on_one_host_are_one_machine_though_only_one_names_it() {
    for machines in [["host", "box"], ["box", "host"]] {
        let mut fleet = Fleet::new(3, 0);
        for (number, machine) in (7..).zip(machines) {
            let profile = Profile {
                address: format!("Host:{number}"),
                machine: machine.into(),
                ..profile(number, 0)
            };
            fleet.run(Command::Join(profile, 0)).unwrap();
        }
        let joined = fleet.state.nodes().values().skip(3);
        let counted = Vec::from_iter(joined.map(|it| it.profile.machine.as_str()));
        assert_eq!(counted, ["box"; 2]);
    }
}
