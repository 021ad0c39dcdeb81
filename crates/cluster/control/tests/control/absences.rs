//! Holders that are away are awaited, and lost only once three of them have forfeited their logs.

use regraft_control::*;
use regraft_store::GroupId;

use crate::fleet::{Fleet, MIB, round, submission};

/// A circuit that is due after a minute, and its only region.
fn searched(fleet: &mut Fleet, keep_ms: Option<u64>) -> (CircuitId, GroupId) {
    let terms = Submission {
        time_ms: 60_000,
        keep_ms,
        gates: 1_000_000,
        ..submission("night")
    };
    let job = fleet.submit_as(terms, 1);
    let id = fleet.upload(job, 0, MIB);
    fleet.wait(1_000);
    let group = fleet.place(job, Some(0), MIB).unwrap();
    let commit = Command::CommitRound(fleet.fence(id), round(&[], &[group]));
    fleet.run(commit).unwrap();
    (id, group)
}

/// The same once its owner has postponed it for so many `away`, which are returned too.
fn postponed(away: usize, keep_ms: Option<u64>) -> (Fleet, CircuitId, GroupId, Vec<NodeId>) {
    let mut fleet = Fleet::new(15, 0);
    let (id, group) = searched(&mut fleet, keep_ms);
    let away = fleet.nodes_of(group)[..away].to_vec();
    fleet.silent.extend(&away);
    fleet.wait(60_000);
    let postpone = Command::Postpone(fleet.fence(id), vec![group]);
    fleet.run(postpone).unwrap();
    fleet.wait(11_000);
    (fleet, id, group, away)
}

fn summary(fleet: &Fleet, id: CircuitId) -> JobSummary {
    let mut summary = fleet.state.summary(id.job, 0).unwrap();
    (fleet.planner.progress).explain(&fleet.state, &mut summary, fleet.now_ms);
    summary
}

fn absence(fleet: &Fleet, id: CircuitId, group: GroupId) -> Option<Absence> {
    fleet.state.brief(id).unwrap().absences.remove(&group)
}

fn is_owned(fleet: &Fleet, id: CircuitId) -> bool {
    fleet.state.circuit(id).unwrap().owner.is_some()
}

#[test]
fn a_postponed_circuit_takes_nothing_until_its_holders_are_back() {
    let (mut fleet, id, group, _) = postponed(3, None);
    fleet.wait(3_600_000);
    let held = summary(&fleet, id);
    assert!(held.is_postponed && matches!(held.holdups[&0], Holdup::Absent(_)));
    assert!(!is_owned(&fleet, id) && !fleet.state.groups()[&group].is_searched());
    assert_eq!(fleet.state.wanted_cores(), 0);

    // They have yet to merge their logs.
    fleet.stuck = std::mem::take(&mut fleet.silent);
    fleet.wait(2_000);
    assert!(!summary(&fleet, id).is_postponed && !is_owned(&fleet, id));
    fleet.stuck.clear();
    fleet.wait(2_000);
    assert!(is_owned(&fleet, id));
    assert_eq!(absence(&fleet, id, group), Some(Absence::Over));
}

#[test]
fn three_holders_that_are_removed_given_up_or_back_with_no_log_are_a_loss() {
    let (mut fleet, id, group, away) = postponed(3, None);
    let commands = [
        Command::Forfeit(group, away[0]),
        Command::GiveUp(away[1], 1),
        Command::Remove(away[2]),
    ];
    fleet.wait(60_000);
    for command in commands {
        assert!(matches!(
            absence(&fleet, id, group),
            Some(Absence::Awaited(_))
        ));
        assert!(!is_owned(&fleet, id));
        fleet.run(command).unwrap();
        fleet.wait(1_000);
    }
    assert!(matches!(absence(&fleet, id, group), Some(Absence::Lost(it)) if it.len() == 3));
    assert!(is_owned(&fleet, id));
}

#[test]
fn a_group_with_no_replica_left_is_gone_once_all_are_given_up() {
    let (mut fleet, id, group, away) = postponed(5, None);
    for node in away {
        assert!(matches!(
            absence(&fleet, id, group),
            Some(Absence::Awaited(_))
        ));
        fleet.run(Command::GiveUp(node, 1)).unwrap();
    }
    assert!(matches!(absence(&fleet, id, group), Some(Absence::Gone(_))));
}

#[test]
fn a_node_that_was_given_up_and_has_come_back_is_awaited_again() {
    let mut fleet = Fleet::new(15, 0);
    let (id, group) = searched(&mut fleet, None);
    let three = fleet.nodes_of(group)[..3].to_vec();
    fleet.propose(three.iter().map(|&it| Command::GiveUp(it, 1)).collect());
    fleet.wait(2_000);
    fleet.silent.extend(&three);
    fleet.wait(30_000);
    assert!(matches!(absence(&fleet, id, group), Some(Absence::Awaited(it)) if it.len() == 3));
}

#[test]
fn a_postponed_job_is_kept_only_for_as_long_as_a_finished_one() {
    let (mut fleet, id, ..) = postponed(3, Some(100_000));
    fleet.wait(90_000);
    assert!(fleet.state.jobs().contains_key(&id.job));
    fleet.wait(15_000);
    assert!(!fleet.state.jobs().contains_key(&id.job));
}

#[test]
fn a_seat_that_moves_before_three_others_have_caught_up_again_leaves_its_holder_unheard() {
    for (restarts, have_caught_up, may_lack) in
        [(1, false, false), (2, false, true), (2, true, false)]
    {
        let mut fleet = Fleet::new(15, 0);
        let (_, group) = searched(&mut fleet, None);
        let holders = fleet.nodes_of(group);
        fleet.silent.insert(holders[4]);
        for (seat, node) in (0..restarts).zip(&holders) {
            let profile = fleet.state.nodes()[node].profile.clone();
            fleet.run(Command::Join(profile, 1)).unwrap();
            let report = Command::Report {
                group,
                seat: regraft_store::Seat(seat),
                generation: 0,
                is_caught_up: true,
                order: (2, 0),
            };
            fleet.propose(Vec::from_iter(have_caught_up.then_some(report)));
        }
        fleet.wait(70_000);
        assert!(!fleet.nodes_of(group).contains(&holders[4]));
        assert_eq!(fleet.state.seating(group).unwrap().may_lack_saved, may_lack);
        fleet.silent.clear();
        fleet.wait(2_000);
        assert!(!fleet.state.seating(group).unwrap().may_lack_saved);
    }
}

#[test]
fn the_repair_of_a_postponed_region_awaits_the_holder_that_may_alone_have_a_diff() {
    for restart_first in [true, false] {
        let mut fleet = Fleet::new(15, 0);
        let (id, group) = searched(&mut fleet, None);
        let (holders, owner) = (
            fleet.nodes_of(group),
            fleet.state.circuit(id).unwrap().owner,
        );
        let others = Vec::from_iter(holders.into_iter().filter(|&it| Some(it) != owner));
        let restart = |fleet: &mut Fleet| {
            for node in &others[1..3] {
                let profile = fleet.state.nodes()[node].profile.clone();
                fleet.run(Command::Join(profile, 1)).unwrap();
            }
        };
        fleet.wait(40_000);
        fleet.silent.insert(others[0]);
        if restart_first {
            restart(&mut fleet);
        }
        fleet.wait(20_000);
        let postpone = Command::Postpone(fleet.fence(id), vec![group]);
        fleet.run(postpone).unwrap();
        if !restart_first {
            restart(&mut fleet);
        }
        fleet.wait(70_000);
        assert!(!fleet.nodes_of(group).contains(&others[0]));
        let found = absence(&fleet, id, group);
        assert!(matches!(found, Some(Absence::Awaited(_))), "{found:?}");
        assert!(!is_owned(&fleet, id));

        fleet.silent.clear();
        fleet.wait(4_000);
        assert_eq!(absence(&fleet, id, group), Some(Absence::Over));
        assert!(is_owned(&fleet, id));
    }
}

/// Two of the four disks may have gone back.
#[test]
fn a_region_awaits_a_holder_that_has_missed_a_blackout() {
    let mut fleet = Fleet::new(15, 0);
    let (_, group) = searched(&mut fleet, None);
    let holders = fleet.nodes_of(group);
    fleet.silent.insert(holders[4]);
    for node in &holders[..4] {
        let profile = fleet.state.nodes()[node].profile.clone();
        fleet.run(Command::Join(profile, 1)).unwrap();
    }
    fleet.wait(70_000);
    let may_lack = fleet.state.seating(group).unwrap().may_lack_saved;
    assert!(may_lack, "its reads are fresh");
}

#[test]
fn five_holders_that_are_removed_with_their_seats_are_not_awaited() {
    let (mut fleet, id, group, away) = postponed(5, None);
    for node in away {
        let removal = [
            Command::GiveUp(node, 1),
            Command::Drain(node, 1),
            Command::Remove(node),
        ];
        assert!(fleet.propose(removal.into()).iter().all(Result::is_ok));
    }
    fleet.wait(2_000);
    assert!(matches!(absence(&fleet, id, group), Some(Absence::Gone(_))));
    assert!(is_owned(&fleet, id));
}

#[test]
fn an_ended_region_goes_on_at_once_without_holders_that_are_given_up() {
    let mut fleet = Fleet::new(15, 0);
    let (id, ended) = searched(&mut fleet, None);
    let next = fleet.place(id.job, Some(0), MIB).unwrap();
    let commit = Command::CommitRound(fleet.fence(id), round(&[ended], &[next]));
    fleet.run(commit).unwrap();
    let away = fleet.nodes_of(ended)[..3].to_vec();
    fleet.silent.extend(&away);
    fleet.wait(25_000);
    let awaited = absence(&fleet, id, ended);
    assert!(matches!(awaited, Some(Absence::Awaited(_))), "{awaited:?}");
    fleet.propose(away.iter().map(|&it| Command::GiveUp(it, 1)).collect());
    fleet.wait(10_000);
    let absence = absence(&fleet, id, ended);
    assert!(matches!(absence, Some(Absence::Lost(_))), "{absence:?}");
}

#[test]
#[should_panic(expected = "no loss is noted")]
fn known_issue_the_removal_of_a_holder_beside_two_restarted_ones_leaves_no_mark() {
    let mut fleet = Fleet::new(15, 0);
    let (id, group) = searched(&mut fleet, None);
    let holders = fleet.nodes_of(group);
    fleet.silent.insert(holders[0]);
    for node in &holders[1..3] {
        let profile = fleet.state.nodes()[node].profile.clone();
        fleet.run(Command::Join(profile, 1)).unwrap();
    }
    fleet.wait(70_000);
    let found = absence(&fleet, id, group);
    assert!(matches!(found, Some(Absence::Awaited(_))), "{found:?}");
    fleet.run(Command::Remove(holders[0])).unwrap();
    fleet.wait(1_000);
    let found = absence(&fleet, id, group);
    assert!(matches!(found, Some(Absence::Lost(_))), "no loss is noted");
}
