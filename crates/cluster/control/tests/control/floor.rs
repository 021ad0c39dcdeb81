//! Drains leave five storing machines.

use regraft_control::*;

use crate::fleet::*;

fn draining(fleet: &Fleet) -> usize {
    let nodes = fleet.state.nodes().values();
    nodes.filter(|it| it.is_draining).count()
}

#[test]
fn drains_at_once_stop_at_five_machines_with_or_without_a_job() {
    for sizes in [&[][..], &[MIB; 4]] {
        let mut fleet = Fleet::new(7, 0);
        if !sizes.is_empty() {
            fleet.night(sizes);
        }
        let outcomes = fleet.propose((3..7).map(|it| Command::Drain(NodeId(it), 1)).collect());
        let (done, refused) = (Ok(Applied::Done), Err(Refusal::TooFewLeft(4)));
        assert_eq!(outcomes, [done.clone(), done, refused.clone(), refused]);
        fleet.wait(30_000);
        assert_eq!(draining(&fleet), 2);
    }
}

#[test]
fn a_cluster_that_0_4_0_has_left_draining_gets_five_machines_back() {
    let mut fleet = Fleet::new(7, 0);
    fleet.night(&[MIB; 4]);
    let commands = (1..7).map(|it| Command::Drain(NodeId(it), 1)).collect();
    let outcomes = fleet.state.apply(Proposal::V1 {
        now_ms: 0,
        commands,
    });
    assert!(outcomes.iter().all(Result::is_ok));
    fleet.wait(60_000);
    assert_eq!(draining(&fleet), 2);
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn a_drain_is_taken_back_when_an_heir_dies_and_not_for_a_short_absence() {
    let mut fleet = Fleet::new(6, 0);
    fleet.night(&[MIB; 4]);
    fleet.run(Command::Drain(NodeId(5), 1)).unwrap();
    fleet.silent.insert(NodeId(0));
    fleet.wait(REPAIR_AFTER_MS / 2);
    assert_eq!(draining(&fleet), 1);
    fleet.wait(2 * REPAIR_AFTER_MS);
    assert_eq!(
        (draining(&fleet), fleet.state.health().short_groups),
        (0, 0)
    );
}

#[test]
fn a_dead_node_of_five_is_removed_and_its_seats_go_to_the_next_machine() {
    let (mut fleet, dead) = (Fleet::new(5, 0), NodeId(4));
    fleet.night(&[MIB; 4]);
    fleet.silent.insert(dead);
    fleet.wait(10_000);
    fleet.run(Command::Drain(dead, 1)).unwrap();
    fleet.run(Command::Remove(dead)).unwrap();
    fleet.wait(10_000);
    assert_eq!(fleet.state.departed(), ["n4"]);
    assert!(fleet.state.health().short_groups > 0);

    fleet.run(Command::Join(profile(5, 0), 0)).unwrap();
    fleet.wait(30_000);
    assert_eq!(fleet.state.health(), Health::default());
    assert!(!fleet.state.nodes().contains_key(&dead));
}

#[test]
fn a_leaving_node_gives_up_a_seat_in_which_it_is_stuck() {
    let mut fleet = Fleet::new(6, 0);
    fleet.night(&[MIB]);
    let (&group, seats) = fleet.state.groups().first_key_value().unwrap();
    let holder = seats.seats[0];
    fleet.stuck.insert(holder.node);
    let report = Command::Report {
        group,
        seat: regraft_store::Seat(0),
        generation: holder.generation,
        is_caught_up: false,
        order: (1, 1_000),
    };
    fleet.run(report).unwrap();
    fleet.run(Command::Drain(holder.node, 1)).unwrap();
    fleet.wait(10_000);
    assert_eq!(fleet.state.seats_of(holder.node), 0);
}
