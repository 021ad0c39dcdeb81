use std::collections::BTreeSet;

use regraft_control::*;
use regraft_store::Seat;

use crate::fleet::*;

const SETTLED_MS: u64 = REPAIR_AFTER_MS + 30_000;

fn busy(nodes: u64, zones: u64, groups: usize) -> Fleet {
    let mut fleet = Fleet::new(nodes, zones);
    fleet.night(&vec![10 * MIB; groups]);
    assert_eq!(fleet.wait(5_000), []);
    fleet
}

#[test]
fn sixteen_of_24_nodes_die_two_at_a_time_and_every_group_is_whole_again() {
    let mut fleet = busy(24, 0, 60);
    for pair in fleet.live().chunks(2).take(8) {
        fleet.silent.extend(pair);
        fleet.wait(5_000);
        assert!(fleet.state.health().short_groups > 0);
        assert_eq!(fleet.state.health().groups_without_majority, 0);
        fleet.night(&[MIB; 3]);
        fleet.wait(SETTLED_MS);
        assert_eq!(fleet.state.health(), Health::default());
    }
}

#[test]
fn a_group_keeps_its_majority_though_its_holders_die_in_turn_within_the_time_for_repair() {
    for gap_ms in [20_000, 30_000, 45_000] {
        let mut fleet = busy(12, 0, 1);
        let group = *fleet.state.groups().keys().next().unwrap();
        for node in fleet.nodes_of(group) {
            fleet.silent.insert(node);
            for _ in 0..gap_ms / STEP_MS {
                fleet.wait(STEP_MS);
                let seats = fleet.nodes_of(group).into_iter();
                let dead = seats.filter(|it| fleet.silent.contains(it)).count();
                assert!(dead <= 2, "{gap_ms} ms apart");
            }
        }
        fleet.wait(SETTLED_MS);
        assert_eq!(fleet.state.health(), Health::default());
    }
}

#[test]
fn a_short_partition_moves_nothing() {
    let mut fleet = busy(24, 3, 60);
    for _ in 0..3 {
        fleet.silent.extend((0..24).step_by(3).map(NodeId));
        assert_eq!(moves(&fleet.wait(REPAIR_AFTER_MS - 2_000)), []);
        fleet.silent.clear();
        assert_eq!(moves(&fleet.wait(3_000)), []);
    }
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn a_new_or_paused_leader_listens_before_it_judges() {
    for is_new in [true, false] {
        let mut fleet = busy(12, 0, 20);
        fleet.silent.insert(NodeId(0));
        fleet.wait(5_000);
        fleet.now_ms += 2 * REPAIR_AFTER_MS;
        if is_new {
            fleet.planner = Planner::new(fleet.now_ms);
        }
        fleet.silent.extend(fleet.live());
        assert_eq!(fleet.wait(3_000), []);
        fleet.silent.clear();
        assert_eq!(
            fleet.wait(SETTLED_MS),
            [Command::Mark(NodeId(0), Condition::Up)]
        );
    }
}

#[test]
fn a_change_of_leaders_does_not_put_repair_off() {
    let mut fleet = busy(12, 0, 20);
    fleet.silent.insert(NodeId(0));
    for _ in 0..7 {
        fleet.planner = Planner::new(fleet.now_ms);
        fleet.wait(REPAIR_AFTER_MS / 6);
    }
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn a_lost_zone_leaves_every_majority_and_its_successor_takes_its_part() {
    let mut fleet = busy(24, 3, 60);
    fleet.silent.extend((0..24).step_by(3).map(NodeId));
    fleet.wait(5_000);
    assert_eq!(fleet.state.health().groups_without_majority, 0);
    fleet.wait(SETTLED_MS);
    let lacking = Health {
        groups_in_one_zone: 60,
        lacking_zones: vec!["z0".into()],
        ..Health::default()
    };
    assert_eq!(fleet.state.health(), lacking);
    assert_eq!(fleet.most_seats_in_a_zone(), 3);

    fleet.propose(
        (24..48)
            .step_by(3)
            .map(|it| Command::Join(profile(it, 3), 0))
            .collect(),
    );
    assert_eq!(moves(&fleet.wait(SETTLED_MS)).len(), 60);
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn copies_are_bounded_for_each_node_and_groups_at_risk_go_first() {
    let mut fleet = Fleet::new(8, 0);
    fleet.stuck.extend(fleet.live());
    let job = fleet.submit(1);
    for number in 0..200 {
        let (group, first) = (fleet.new_group(job, Some(0), MIB), u64::from(number >= 10));
        fleet
            .run(Command::Place(
                group,
                (first..first + 5).map(NodeId).collect(),
            ))
            .unwrap();
    }
    let dead = [NodeId(0), NodeId(1)];
    fleet.silent.extend(dead);
    let lost = |group: &Group| group.nodes().filter(|it| dead.contains(it)).count();
    let before = fleet.state.clone();
    let moved = moves(&fleet.wait(SETTLED_MS));
    assert!(moved[..10].iter().all(|it| lost(&before.groups()[it]) == 2));
    for node in fleet.live() {
        let seats = fleet.state.groups().values().flat_map(|it| &it.seats);
        assert!(
            seats
                .filter(|it| it.node == node && it.behind_since_ms.is_some())
                .count()
                <= 8
        );
    }
    assert_eq!(fleet.state.health().repairs, moved.len());
    fleet.stuck.clear();
    fleet.wait(SETTLED_MS);
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn kept_groups_are_repaired_by_their_bytes_and_not_by_their_number() {
    let plans = |count: usize, bytes: u64| {
        let mut fleet = Fleet::new(6, 0);
        let job = fleet.submit(1);
        for _ in 0..count {
            let group = fleet.new_group(job, None, bytes);
            (fleet.run(Command::Place(group, (0..5).map(NodeId).collect()))).unwrap();
        }
        fleet.silent.insert(NodeId(0));
        let plans = (0..SETTLED_MS / STEP_MS).map(|_| moves(&fleet.step()).len());
        let plans = Vec::from_iter(plans.filter(|&it| it > 0));
        assert_eq!(fleet.state.health(), Health::default());
        plans
    };
    assert!(plans(500, 1_000).len() <= 4);
    assert_eq!(plans(8, 128 * MIB), [2; 4]);
}

/// After a blackout a replica may have to hear from all four peers.
#[test]
fn copies_that_wait_for_a_dead_peer_do_not_keep_its_seat_from_moving() {
    let mut fleet = busy(5, 0, 40);
    let newcomers = [5, 6].map(NodeId);
    fleet.propose((5..7).map(|it| Command::Join(profile(it, 0), 0)).collect());
    fleet.stuck.extend(newcomers);
    fleet.silent.extend([0, 1].map(NodeId));
    fleet.wait(REPAIR_AFTER_MS + 10_000);
    let groups_with = |fleet: &Fleet, count| {
        let held = |group: &Group| group.nodes().filter(|it| newcomers.contains(it)).count();
        let groups = fleet.state.groups().iter();
        BTreeSet::from_iter(groups.filter(|it| held(it.1) == count).map(|it| *it.0))
    };
    let waiting = groups_with(&fleet, 1);
    assert_eq!(groups_with(&fleet, 2).len(), 0);
    fleet.wait(30_000);
    // One for each newcomer.
    assert_eq!((&groups_with(&fleet, 2) & &waiting).len(), 2);
}

#[test]
fn a_node_that_never_catches_up_gives_its_seat_to_another() {
    let mut fleet = busy(7, 0, 1);
    let group = *fleet.state.groups().keys().next().unwrap();
    fleet.silent.insert(fleet.nodes_of(group)[0]);
    fleet.stuck.extend(fleet.live());
    fleet.wait(SETTLED_MS);
    fleet.stuck = [fleet.nodes_of(group)[0]].into();
    fleet.wait(14 * 60_000);
    assert_eq!(fleet.state.health().short_groups, 1);
    fleet.wait(60_000);
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn a_group_without_a_majority_keeps_its_seats_and_gets_a_successor_that_all_merge_into() {
    let mut fleet = busy(10, 0, 1);
    let group = *fleet.state.groups().keys().next().unwrap();
    let holders = fleet.nodes_of(group);
    let to = fleet
        .live()
        .into_iter()
        .find(|it| !holders.contains(it))
        .unwrap();
    fleet.silent.extend(&holders[..3]);
    fleet.wait(10_000);
    let reseat = Command::Reseat {
        group,
        seat: Seat(0),
        generation: 0,
        to,
    };
    assert_eq!(fleet.run(reseat), Err(Refusal::TooFewPeers));
    assert_eq!(fleet.nodes_of(group), holders);

    fleet.wait(10_000);
    let successor = &fleet.state.groups()[&group];
    assert!(successor.seats.iter().all(|it| it.generation == 1));
    assert_eq!(successor.survivors, [Seat(3), Seat(4)]);
    assert_eq!(fleet.state.health(), Health::default());
    assert_eq!(
        BTreeSet::from_iter(fleet.state.groups()[&group].former.keys()),
        BTreeSet::from_iter(&holders[..3])
    );
    let told = fleet
        .state
        .assignment(holders[0], fleet.mirrors[&holders[0]].version)
        .unwrap();
    assert_eq!(told.groups[&group].duty, Duty::Merge);
    assert!(told.groups[&group].may_lack_saved);
    fleet.silent.remove(&holders[0]);
    fleet.wait(2_000);
    assert!(fleet.state.seating(group).unwrap().may_lack_saved);
    fleet.silent.clear();
    fleet.wait(2_000);
    assert!(!fleet.state.seating(group).unwrap().may_lack_saved);
    assert!(fleet.state.groups()[&group].former.is_empty());
}

#[test]
fn founders_that_lose_their_peers_before_they_have_caught_up_go_on_as_a_successor() {
    let mut fleet = busy(10, 0, 1);
    let group = *fleet.state.groups().keys().next().unwrap();
    let holders = fleet.nodes_of(group);
    fleet.stuck.extend(&holders);
    let behind = |seat| Command::Report {
        group,
        seat: Seat(seat),
        generation: 0,
        is_caught_up: false,
        order: (1, 1),
    };
    fleet.propose((0..5).map(behind).collect());
    // While all run, they catch up from each other.
    assert!(moves(&fleet.wait(30_000)).is_empty());
    assert!(fleet.state.groups()[&group].survivors.is_empty());

    fleet.silent.extend(&holders[..2]);
    fleet.wait(20_000);
    let successor = &fleet.state.groups()[&group];
    assert_eq!(successor.survivors, [2, 3, 4].map(Seat));
    assert_eq!(successor.unheard, holders[..2]);
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn groups_grow_to_five_as_machines_join() {
    let mut fleet = busy(3, 0, 20);
    assert_eq!(fleet.state.health(), Health::default());
    fleet.propose((3..6).map(|it| Command::Join(profile(it, 0), 0)).collect());
    assert_eq!(fleet.state.health().short_groups, 20);
    fleet.wait(20_000);
    assert!(fleet.state.groups().values().all(|it| it.seats.len() == 5));
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn drained_nodes_hand_over_one_seat_of_a_group_at_a_time() {
    let mut fleet = busy(8, 0, 40);
    let leaving = [0, 1, 2].map(NodeId);
    fleet.propose(leaving.map(|it| Command::Drain(it, 1)).into());
    assert!(matches!(
        fleet.run(Command::Remove(NodeId(0))),
        Err(Refusal::StillHolds(_))
    ));
    for _ in 0..60 {
        fleet.step();
        for group in fleet.state.groups().values() {
            assert!(
                group
                    .seats
                    .iter()
                    .filter(|it| it.behind_since_ms.is_some())
                    .count()
                    <= 1
            );
        }
    }
    for node in leaving {
        assert!(fleet.state.is_drained(node));
        fleet.run(Command::Remove(node)).unwrap();
    }
    assert_eq!(
        (fleet.state.nodes().len(), fleet.state.health()),
        (5, Health::default())
    );
}

#[test]
fn a_group_with_two_dead_holders_and_an_empty_one_gets_a_successor() {
    let mut fleet = busy(10, 0, 1);
    let group = *fleet.state.groups().keys().next().unwrap();
    let holders = fleet.nodes_of(group);
    fleet.silent.extend(&holders[..2]);
    fleet.stuck.insert(holders[2]);
    fleet
        .run(Command::Join(
            Profile {
                folder: FolderId(99),
                ..profile(holders[2].0, 0)
            },
            1,
        ))
        .unwrap();
    fleet.wait(SETTLED_MS);
    assert_eq!(fleet.state.health().groups_without_majority, 0);
    // It has peers to catch up from now.
    fleet.stuck.clear();
    fleet.wait(1_000);
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn a_group_that_has_its_majority_back_is_not_succeeded() {
    let mut fleet = busy(10, 0, 1);
    let (&group, _) = fleet.state.groups().first_key_value().unwrap();
    let (generation, nodes) = (0, fleet.nodes_of(group));
    assert_eq!(
        fleet.run(Command::Succeed {
            group,
            generation,
            nodes
        }),
        Err(Refusal::Superseded)
    );
}

#[test]
fn a_node_that_may_hold_a_last_copy_is_never_forgotten() {
    let mut fleet = busy(10, 0, 1);
    let group = *fleet.state.groups().keys().next().unwrap();
    let holders = fleet.nodes_of(group);
    fleet.silent.extend(&holders[..3]);
    fleet.wait(SETTLED_MS);
    fleet.now_ms += 48 * 3_600_000;
    fleet.wait(10_000);
    assert_eq!(
        BTreeSet::from_iter(fleet.state.groups()[&group].former.keys()),
        BTreeSet::from_iter(&holders[..3])
    );
}

#[test]
fn a_release_is_of_one_loss_of_a_seat() {
    let mut fleet = Fleet::new(6, 0);
    fleet.night(&[MIB]);
    let group = *fleet.state.groups().keys().next().unwrap();
    let node = fleet.nodes_of(group)[0];
    fleet.silent.insert(node);
    fleet.wait(2 * REPAIR_AFTER_MS);
    let left = fleet.state.groups()[&group].former[&node];
    let outcomes = fleet.propose(
        [left - 1, left]
            .map(|it| Command::Release(group, node, it))
            .into(),
    );
    assert_eq!(outcomes, [Err(Refusal::Superseded), Ok(Applied::Done)]);
}

#[test]
fn a_successor_needs_three_machines_and_no_more() {
    for (nodes, without_majority) in [(5, 1), (6, 0)] {
        let mut fleet = busy(nodes, 0, 1);
        let group = *fleet.state.groups().keys().next().unwrap();
        fleet.silent.extend(&fleet.nodes_of(group)[..3]);
        assert_eq!(moves(&fleet.wait(SETTLED_MS)).len(), 1 - without_majority);
        assert_eq!(
            fleet.state.health().groups_without_majority,
            without_majority
        );
    }
}

#[test]
fn a_former_holder_with_the_last_copy_is_the_survivor() {
    let mut fleet = busy(12, 0, 1);
    let group = *fleet.state.groups().keys().next().unwrap();
    let former = fleet.nodes_of(group)[0];
    fleet.silent.insert(former);
    fleet.wait(SETTLED_MS);
    fleet.silent.extend(fleet.nodes_of(group));
    assert_eq!(moves(&fleet.wait(SETTLED_MS)), []);
    // It has nobody to merge its log into.
    fleet.stuck.insert(former);
    fleet.silent.remove(&former);
    fleet.wait(5_000);
    assert!(fleet.nodes_of(group).contains(&former));
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn a_replica_on_a_full_disk_is_not_being_copied() {
    let mut fleet = Fleet::new(5, 0);
    let job = fleet.submit(1);
    let group = fleet.files(job).group;
    let node = fleet.nodes_of(group)[0];
    let behind = Command::Report {
        group,
        seat: regraft_store::Seat(0),
        generation: 0,
        is_caught_up: false,
        order: (1, 1),
    };
    fleet.run(behind).unwrap();
    assert_eq!(fleet.state.health().repairs, 1);
    fleet.run(Command::Mark(node, Condition::Full)).unwrap();
    let health = fleet.state.health();
    assert_eq!((health.short_groups, health.repairs), (1, 0));
}
