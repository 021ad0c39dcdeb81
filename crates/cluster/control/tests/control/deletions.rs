//! A deleted job is hidden for a week, and no late command changes what has become of it.

use regraft_circuit::Cost;
use regraft_control::*;
use regraft_store::{GroupId, Wire};

use crate::fleet::*;

/// A fleet with the job `night`, which has finished, and its group.
pub fn finished(nodes: u64, keep_ms: Option<u64>) -> (Fleet, JobKey, GroupId) {
    let mut fleet = Fleet::new(nodes, 0);
    let night = Submission {
        keep_ms,
        ..submission("night")
    };
    let job = fleet.submit_as(night, 1);
    let circuit = fleet.upload(job, 0, MIB);
    let files = fleet.state.circuit(circuit).unwrap().input.unwrap().files;
    let ending = Ending::Final(Cost::new(1, 1), files);
    (fleet.run(Command::Finish(fleet.fence(circuit), ending))).unwrap();
    (fleet, job, files.group)
}

fn delete(fleet: &mut Fleet, job: JobKey) -> Command {
    let command = Command::Delete(fleet.state.job_fence(job));
    fleet.run(command.clone()).unwrap();
    command
}

fn undelete(fleet: &mut Fleet, job: JobKey) -> Command {
    let command = Command::Undelete(fleet.state.job_fence(job));
    fleet.run(command.clone()).unwrap();
    command
}

/// What the first three nodes say if they lack the room for `job`.
pub fn shortages(fleet: &Fleet, job: JobKey) -> Vec<Command> {
    let fence = fleet.state.job_fence(job);
    Vec::from_iter((0..3).map(|it| Command::Short(fence, NodeId(it), MIB)))
}

/// Lets `span_ms` pass, of which the last seconds are planned.
pub fn pass(fleet: &mut Fleet, span_ms: u64) {
    fleet.now_ms += span_ms - 5_000;
    fleet.wait(5_000);
    let stored = State::from_bytes(&fleet.state.to_bytes());
    assert_eq!(stored.as_ref(), Ok(&fleet.state));
}

fn holders(fleet: &Fleet, group: GroupId) -> usize {
    let live = fleet.live().into_iter();
    live.filter(|it| fleet.mirrors[it].groups.contains_key(&group))
        .count()
}

fn is_hidden(fleet: &Fleet) -> bool {
    matches!(fleet.state.fate("night"), Fate::Hidden(_))
}

#[test]
fn a_deleted_job_is_hidden_for_seven_days_and_then_purged() {
    let (mut fleet, job, group) = finished(5, None);
    delete(&mut fleet, job);
    pass(&mut fleet, RETENTION_MS - 10_000);
    assert!(is_hidden(&fleet) && fleet.state.jobs().is_empty());
    assert_eq!(fleet.state.summary(job, 0), Err(Refusal::Deleted));
    assert_eq!(fleet.state.seating(group), None);
    assert_eq!(holders(&fleet, group), 5);
    let early = Command::Purge(job.into(), None);
    assert_eq!(fleet.run(early), Err(Refusal::Superseded));

    pass(&mut fleet, 20_000);
    assert_eq!(fleet.state.fate("night"), Fate::Purged(None));
    assert_eq!((holders(&fleet, group), fleet.state.groups().len()), (0, 0));
    let undeleted = fleet.run(Command::Undelete(job.into()));
    assert_eq!(undeleted, Err(Refusal::Deleted));
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn a_hidden_job_outlives_all_of_its_first_holders_and_comes_back_as_it_was() {
    let (mut fleet, job, group) = finished(10, None);
    let before = fleet.state.jobs().clone();
    delete(&mut fleet, job);
    for node in fleet.nodes_of(group) {
        fleet.silent.insert(node);
        fleet.wait(10_000);
        assert_eq!(fleet.state.health().short_groups, 1);
        fleet.wait(2 * REPAIR_AFTER_MS);
    }
    undelete(&mut fleet, job);
    assert_eq!(fleet.state.jobs(), &before);
    let seats = fleet.state.seating(group).unwrap().seats;
    assert!(seats.len() == 5 && seats.iter().all(|it| it.is_serving));
}

#[test]
fn a_job_that_has_expired_can_be_had_back_and_does_not_expire_again() {
    let (mut fleet, job, _) = finished(5, Some(10_000));
    pass(&mut fleet, 20_000);
    assert!(is_hidden(&fleet));
    undelete(&mut fleet, job);
    pass(&mut fleet, 2 * RETENTION_MS);
    assert_eq!(fleet.state.job_with_id("night"), Some(job));
    let mut night = fleet.state.summary(job, 0).unwrap().submission;
    assert_eq!(night.keep_ms.replace(10_000), None);
    assert_eq!(
        fleet.submit_as(night, 1),
        job,
        "its command can be repeated"
    );
}

#[test]
fn a_running_job_loses_its_owners_while_it_is_hidden_and_finishes_when_it_is_back() {
    let mut fleet = Fleet::new(5, 0);
    let job = fleet.submit(1);
    let circuit = fleet.upload(job, 0, MIB);
    fleet.step();
    let (old, region) = (
        fleet.fence(circuit),
        fleet.place(job, Some(0), MIB).unwrap(),
    );
    (fleet.run(Command::CommitRound(old, round(&[], &[region])))).unwrap();

    delete(&mut fleet, job);
    assert_eq!(fleet.wait(10_000), []);
    assert!(!fleet.state.has_running_circuit() && !fleet.state.groups()[&region].is_searched());
    assert_eq!(fleet.state.opening(region), None);

    undelete(&mut fleet, job);
    fleet.step();
    let brief = fleet.state.brief(circuit).unwrap();
    assert!(brief.circuit.owner.is_some() && brief.deadline_ms < fleet.now_ms);
    assert_eq!(brief.circuit.regions, [region]);
    assert_eq!(fleet.run(Command::Resign(old)), Err(Refusal::Superseded));
}

fn duty(fleet: &Fleet, node: u64, group: GroupId) -> Duty {
    let node = fleet.live()[node as usize];
    fleet.state.assignment(node, None).unwrap().groups[&group].duty
}

#[test]
fn a_deleted_job_is_purged_early_only_once_most_holders_are_short_and_they_are_named() {
    let (mut fleet, job, group) = finished(5, None);
    let short = shortages(&fleet, job);
    assert!(fleet.propose(short.clone()).iter().all(Result::is_err));
    delete(&mut fleet, job);
    let purge = Command::Purge(job.into(), Some(NodeId(3)));
    assert_eq!(fleet.run(purge), Err(Refusal::Superseded));
    fleet.propose([&short[..2], &short[..2]].concat());
    pass(&mut fleet, RETENTION_MS / 2);
    assert!(is_hidden(&fleet) && duty(&fleet, 1, group) == Duty::Merge);
    let health = fleet.state.health();
    assert_eq!((health.short_groups, health.dropped_copies.len()), (0, 2));

    fleet.run(short[2].clone()).unwrap();
    let names = Some("n0, n1, n2".into());
    assert_eq!(fleet.state.fate("night"), Fate::Purged(names));
    assert_eq!(fleet.state.health().early_purges[0].id, "night");
    pass(&mut fleet, RETENTION_MS);
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn disks_that_are_short_in_turn_get_the_job_back_and_purge_nothing() {
    let (mut fleet, job, group) = finished(5, None);
    delete(&mut fleet, job);
    for (node, short) in (0..).zip(shortages(&fleet, job)) {
        fleet.run(short).unwrap();
        fleet.wait(2_000);
        assert_eq!(holders(&fleet, group), 4);
        fleet.run(Command::Room(job, NodeId(node))).unwrap();
        fleet.wait(2_000);
        assert_eq!(holders(&fleet, group), 5);
    }
    assert!(is_hidden(&fleet));
}

#[test]
fn a_short_disk_keeps_its_copy_unless_three_others_are_whole_and_the_job_is_unwanted() {
    let (mut fleet, job, group) = finished(5, None);
    delete(&mut fleet, job);
    let short = shortages(&fleet, job).remove(0);
    fleet.silent.extend([NodeId(3), NodeId(4)]);
    fleet.wait(10_000);
    fleet.run(short.clone()).unwrap();
    assert!(matches!(duty(&fleet, 0, group), Duty::Serve(_)));
    fleet.silent.clear();
    fleet.wait(2_000);
    fleet.run(short).unwrap();
    assert_eq!(duty(&fleet, 0, group), Duty::Merge);
    undelete(&mut fleet, job);
    assert!(matches!(duty(&fleet, 0, group), Duty::Serve(_)));
}

#[test]
fn a_restarted_holder_that_waits_beside_two_dropped_copies_counts_as_behind() {
    let (mut fleet, job, group) = finished(5, None);
    delete(&mut fleet, job);
    let nodes = fleet.nodes_of(group);
    for (short, succeeds) in [(nodes[3], false), (nodes[4], true)] {
        (fleet.run(Command::Short(job.into(), short, MIB))).unwrap();
        fleet.wait(10_000);
        let wait = Command::Wait {
            group,
            seat: regraft_store::Seat(0),
            generation: 0,
            order: (1, 1 << 40),
            is_stale: false,
        };
        fleet.run(wait).unwrap();
        let is_behind = fleet.state.groups()[&group].seats[0]
            .behind_since_ms
            .is_some();
        assert_eq!(is_behind, succeeds);
    }
}

#[test]
fn a_dropped_copy_goes_to_a_machine_with_room_and_not_back() {
    let (mut fleet, job, group) = finished(6, None);
    delete(&mut fleet, job);
    for copies in [5, 4] {
        let node = fleet.nodes_of(group)[0];
        (fleet.run(Command::Short(job.into(), node, MIB))).unwrap();
        fleet.wait(10_000);
        assert_eq!(holders(&fleet, group), copies);
    }
    assert_eq!(moves(&fleet.wait(20 * REPAIR_AFTER_MS)), []);
    assert_eq!(fleet.state.health().short_groups, 0);
}

#[test]
fn a_job_that_a_recovery_may_have_hidden_stays_until_a_user_deletes_it() {
    let (mut fleet, job, _) = finished(5, None);
    delete(&mut fleet, job);
    fleet.run(Command::Recover(1)).unwrap();
    pass(&mut fleet, 3 * RETENTION_MS);
    let mut purges = shortages(&fleet, job);
    purges.push(Command::Purge(fleet.state.job_fence(job), None));
    assert!(fleet.propose(purges).iter().all(Result::is_err));
    assert_eq!(fleet.state.health().set_aside, ["night"]);

    delete(&mut fleet, job);
    pass(&mut fleet, RETENTION_MS - 10_000);
    assert!(is_hidden(&fleet));
    pass(&mut fleet, 20_000);
    assert_eq!(fleet.state.fate("night"), Fate::Purged(None));
}

#[test]
fn a_recovery_keeps_the_groups_whose_round_it_may_have_lost() {
    let mut fleet = Fleet::new(5, 0);
    let job = fleet.submit(1);
    fleet.upload(job, 0, MIB);
    fleet.step();
    let region = fleet.place(job, Some(0), MIB).unwrap();
    fleet.run(Command::Recover(1)).unwrap();
    fleet.wait(10_000);
    assert_eq!(holders(&fleet, region), 5);
    assert!(fleet.state.seating(region).is_some());
    assert!(!fleet.state.groups()[&region].is_searched());
}

#[test]
fn a_round_that_a_recovery_has_lost_is_reinstated_with_the_groups_that_it_has_lost_too() {
    let mut fleet = Fleet::new(5, 0);
    let job = fleet.submit(1);
    let circuit = fleet.upload(job, 0, MIB);
    fleet.step();
    let known = fleet.place(job, Some(0), MIB).unwrap();
    let groups = [known, regraft_store::GroupId([0xee; 16])];
    let found = groups.map(|id| FoundGroup {
        id,
        name: "a".into(),
        kind: Kind::Region(0),
        stage: Stage::Placed,
        bytes: MIB,
        seats: fleet.state.seating(known).unwrap().seats,
        is_partial: false,
        attested: None,
    });
    let reinstate = |fleet: &mut Fleet, number| {
        let (fence, round) = (fleet.fence(circuit), round(&[], &groups));
        fleet.run(Command::Reinstate(fence, number, round, found.to_vec()))
    };
    assert_eq!(reinstate(&mut fleet, 1), Err(Refusal::Superseded));
    fleet.run(Command::Recover(1)).unwrap();
    fleet.wait(10_000);
    assert_eq!(reinstate(&mut fleet, 2), Err(Refusal::Superseded));
    assert!(fleet.state.seating(groups[1]).is_none());
    reinstate(&mut fleet, 1).unwrap();
    reinstate(&mut fleet, 1).unwrap();
    let brief = fleet.state.brief(circuit).unwrap();
    assert_eq!((brief.recoveries, brief.circuit.rounds.len()), (1, 1));
    assert_eq!(brief.circuit.regions, groups);
    let [first, second] = groups.map(|it| fleet.state.seating(it).unwrap());
    assert_eq!((first.stage, second.stage), (Stage::InUse, Stage::InUse));
    assert_eq!(first.seats, second.seats);
}

#[test]
fn a_purge_that_a_node_doubts_is_undone() {
    let (mut fleet, job, _) = finished(5, None);
    let doubt = Command::SetAside(job.into(), "night".into());
    assert_eq!(fleet.run(doubt.clone()), Err(Refusal::Superseded));
    delete(&mut fleet, job);
    pass(&mut fleet, RETENTION_MS + 10_000);
    fleet.run(doubt.clone()).unwrap();
    pass(&mut fleet, 2 * RETENTION_MS);
    assert!(is_hidden(&fleet) && !fleet.state.job_register().is_purged(job));

    undelete(&mut fleet, job);
    assert_eq!(fleet.run(doubt), Err(Refusal::Superseded));
    pass(&mut fleet, 2 * RETENTION_MS);
    assert!(matches!(fleet.state.fate("night"), Fate::Forgotten(_)));
    assert!(!fleet.state.job_register().is_deleted(job));
}

#[test]
fn a_job_that_control_has_forgotten_has_its_week_too() {
    let (mut fleet, job, _) = finished(5, None);
    fleet.state = Fleet::new(5, 0).state;
    fleet.mirrors.clear();
    fleet.run(Command::BeginEpoch(ClusterEpoch(2))).unwrap();
    (fleet.run(Command::SetAside(job.into(), "night".into()))).unwrap();
    pass(&mut fleet, RETENTION_MS - 10_000);
    assert!(is_hidden(&fleet) && !fleet.state.job_register().is_purged(job));
    pass(&mut fleet, 20_000);
    assert!(fleet.state.job_register().is_purged(job));
}

#[test]
fn a_late_submit_brings_back_no_deleted_or_purged_job() {
    let (mut fleet, job, _) = finished(5, None);
    let submit = Command::Submit(submission("night"), vec!["0.qasm".into()]);
    assert_eq!(fleet.run(submit.clone()), Ok(Applied::Job(job)));
    delete(&mut fleet, job);
    for span_ms in [10_000, RETENTION_MS] {
        pass(&mut fleet, span_ms);
        assert_eq!(fleet.run(submit.clone()), Err(Refusal::Deleted));
        assert!(fleet.state.jobs().is_empty());
    }
}

#[test]
fn no_late_deletion_undeletion_or_purge_undoes_a_newer_one() {
    let (mut fleet, job, _) = finished(5, None);
    let mut late = Vec::new();
    for _ in 0..3 {
        let purges = shortages(&fleet, job);
        let deletion = delete(&mut fleet, job);
        fleet.propose(late.clone());
        assert!(is_hidden(&fleet));
        late.push(deletion);
        late.extend(purges);
        late.push(undelete(&mut fleet, job));
        fleet.propose(late.clone());
        assert_eq!(fleet.state.job_with_id("night"), Some(job));
    }
}

#[test]
fn getting_a_job_back_again_and_again_leaves_control_small() {
    let (mut fleet, job, _) = finished(5, None);
    let sizes = Vec::from_iter((0..1_000).map(|_| {
        delete(&mut fleet, job);
        undelete(&mut fleet, job);
        fleet.state.to_bytes().len()
    }));
    assert!(sizes[999] < sizes[0] + 16, "{} to {}", sizes[0], sizes[999]);
}

#[test]
fn a_node_leaves_with_a_hidden_job_only_if_no_other_can_take_it() {
    for nodes in [5, 6] {
        let (mut fleet, job, group) = finished(nodes, None);
        let leaving = fleet.nodes_of(group)[0];
        delete(&mut fleet, job);
        if nodes == 5 {
            // Only a dead one may leave fewer.
            fleet.silent.insert(leaving);
            fleet.wait(10_000);
        }
        fleet.run(Command::Drain(leaving, 1)).unwrap();
        assert_eq!(fleet.run(Command::Remove(leaving)).is_ok(), nodes == 5);
        fleet.wait(10_000);
        fleet.run(Command::Remove(leaving)).unwrap();
        assert_eq!(fleet.nodes_of(group).contains(&leaving), nodes == 5);
        assert_eq!(fleet.state.node(leaving), Err(Refusal::NoSuchNode));
        assert_eq!(fleet.state.departed().len(), 1);
        assert_eq!(fleet.state.health(), Health::default());

        pass(&mut fleet, RETENTION_MS);
        fleet.wait(10_000);
        assert_eq!(fleet.state.nodes().len() as u64, nodes - 1);
        assert_eq!(fleet.state.departed().len(), 1);
    }
}

#[test]
fn no_late_command_for_a_node_meets_its_replacement_or_brings_it_back() {
    let mut fleet = Fleet::new(6, 0);
    let (node, drain) = (NodeId(5), Command::Drain(NodeId(5), 1));
    fleet.run(drain.clone()).unwrap();
    let replacement = Profile {
        folder: FolderId(99),
        ..profile(5, 0)
    };
    let joins = vec![
        Command::Join(profile(5, 0), 0),
        Command::Join(replacement.clone(), 1),
    ];
    fleet.propose(joins.clone());
    fleet.propose(vec![drain, Command::Remove(node)]);
    assert!(!fleet.state.node(node).unwrap().is_draining);

    fleet.propose(vec![Command::Drain(node, 2), Command::Remove(node)]);
    assert_eq!(fleet.propose(joins), vec![Err(Refusal::Restarted(2)); 2]);
    assert_eq!(fleet.state.node_named("n5"), None);
    let again = fleet.run(Command::Join(replacement, 2));
    assert_eq!(again, Ok(Applied::Node(NodeId(6), 3)));
}

#[test]
fn a_doubted_deletion_is_named_and_stays_until_a_user_repeats_it() {
    let (mut fleet, job, _) = finished(5, None);
    let (first, doubt) = (delete(&mut fleet, job), Command::Doubt(job.into()));
    pass(&mut fleet, RETENTION_MS / 2);
    fleet.run(doubt.clone()).unwrap();
    assert_eq!(fleet.run(first), Err(Refusal::Superseded));
    pass(&mut fleet, 2 * RETENTION_MS);
    assert_eq!(fleet.state.health().set_aside, ["night"]);
    let purges = shortages(&fleet, job);
    assert!(fleet.propose(purges.clone()).iter().all(Result::is_err));

    delete(&mut fleet, job);
    assert_eq!(fleet.run(doubt), Err(Refusal::Superseded));
    assert_eq!(fleet.state.health(), Health::default());
    fleet.propose(purges);
    assert!(fleet.state.job_register().is_purged(job));
}
