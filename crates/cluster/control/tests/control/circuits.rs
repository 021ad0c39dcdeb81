use std::collections::BTreeSet;

use regraft_circuit::Cost;
use regraft_control::*;

use crate::fleet::*;

fn best(two_qubit: i64) -> Best {
    Best {
        cost: Cost::new(two_qubit, 0),
        rounds: 0,
        steps: 0,
        picks: vec![],
    }
}

fn running() -> (Fleet, Fence) {
    let mut fleet = Fleet::new(8, 0);
    let job = fleet.submit(1);
    let circuit = fleet.upload(job, 0, MIB);
    fleet.step();
    let fence = fleet.fence(circuit);
    (fleet, fence)
}

#[test]
fn a_retry_makes_no_second_job_and_another_job_cannot_take_its_id() {
    let mut fleet = Fleet::new(5, 0);
    let job = fleet.submit_as(submission("night"), 2);
    assert_eq!(fleet.submit_as(submission("night"), 2), job);
    let other = fleet.run(Command::Submit(submission("night"), vec!["b.qasm".into()]));
    assert_eq!(other.unwrap_err().to_string(), "another job has that ID");
    assert_eq!(fleet.state.jobs().len(), 1);
}

#[test]
fn a_dead_owner_is_replaced_within_seconds_and_changes_nothing_afterwards() {
    let (mut fleet, old) = running();
    let (job, id) = (old.circuit.job, old.circuit);
    let (unlisted, files) = (fleet.place(job, Some(0), MIB).unwrap(), fleet.files(job));
    let group = fleet.new_group(job, Some(0), MIB);
    let late_place = Placer::new(&fleet.state).place(group).unwrap();
    let dead = fleet.state.circuit(id).unwrap().owner.unwrap();
    fleet.silent.insert(dead);
    fleet.wait(5_000);
    let owner = fleet.state.circuit(id).unwrap().owner.unwrap();
    assert_ne!(owner, dead);
    assert_eq!(
        fleet.state.assignment(owner, None).unwrap().circuits[0].fence,
        fleet.fence(id)
    );
    for command in [
        Command::Improve(old, best(1)),
        Command::Resign(old),
        Command::Decline(old, "no room".into()),
        Command::EndSearch(old, EarlyEnd::MinGain),
        Command::Abandon(old, unlisted),
        late_place,
        Command::CommitRound(old, round(&[], &[unlisted])),
        Command::CommitRound(fleet.fence(id), round(&[], &[unlisted])),
        Command::Finish(old, Ending::Final(Cost::ZERO, files)),
    ] {
        assert_eq!(fleet.run(command), Err(Refusal::Superseded));
    }
    assert_eq!(fleet.state.groups()[&unlisted].stage, Stage::Abandoned);
}

#[test]
fn the_first_finish_wins_and_is_no_worse_than_the_reported_best() {
    let (mut fleet, fence) = running();
    let files = fleet.files(fence.circuit.job);
    let finish = |two_qubit| Command::Finish(fence, Ending::Final(Cost::new(two_qubit, 0), files));
    fleet.propose(vec![
        Command::Improve(fence, best(5)),
        Command::Improve(fence, best(7)),
    ]);
    assert_eq!(
        fleet.state.circuit(fence.circuit).unwrap().best,
        Some(best(5))
    );
    let outcomes = fleet.propose(vec![
        finish(6),
        finish(5),
        finish(4),
        finish(5),
        Command::Improve(fence, best(3)),
    ]);
    let (done, late) = (Ok(Applied::Done), Err(Refusal::Finished));
    assert_eq!(
        outcomes,
        [
            Err(Refusal::WorseThanBest),
            done.clone(),
            late.clone(),
            done,
            late
        ]
    );
}

#[test]
fn a_round_replaces_just_the_consecutive_regions_that_it_names() {
    let (mut fleet, fence) = running();
    let [a, b, c, d, e, f] = [0; 6].map(|_| fleet.place(fence.circuit.job, Some(0), MIB).unwrap());
    let mut commit = |old: &[_], new: &[_]| {
        fleet
            .run(Command::CommitRound(fence, round(old, new)))
            .is_ok()
    };
    assert!(commit(&[], &[a, b, c]));
    assert!(
        !commit(&[], &[d]) && !commit(&[a, c], &[d]) && !commit(&[b], &[a]) && !commit(&[b], &[])
    );
    assert!(commit(&[b, c], &[d, e]));
    assert!(!commit(&[a, b], &[f]));
    assert_eq!(
        fleet.state.circuit(fence.circuit).unwrap().regions,
        [a, d, e]
    );
    assert_eq!(
        [a, b, f].map(|it| fleet.state.groups()[&it].stage),
        [Stage::InUse, Stage::Retired, Stage::Placed]
    );
}

#[test]
fn a_round_may_be_cut_from_all_the_regions_of_an_earlier_one() {
    let (mut fleet, fence) = running();
    let [a, b, c, d, e] = [0; 5].map(|_| fleet.place(fence.circuit.job, Some(0), MIB).unwrap());
    let mut commit = |parent, old: &[_], new: &[_]| {
        let round = Round {
            parent,
            ..round(old, new)
        };
        fleet.run(Command::CommitRound(fence, round)).is_ok()
    };
    assert!(commit(None, &[], &[a, b]) && commit(None, &[a, b], &[c]));
    assert!(!commit(None, &[a, b], &[d]) && !commit(Some(1), &[a], &[d]));
    assert!(!commit(Some(1), &[c], &[d]) && !commit(Some(3), &[c], &[d]));
    assert!(commit(Some(1), &[a, b], &[d]) && commit(Some(0), &[], &[e]));
    let Circuit {
        rounds, regions, ..
    } = fleet.state.circuit(fence.circuit).unwrap();
    assert_eq!(regions, &[e]);
    assert_eq!(
        [3, 4].map(|it| Round::way_through(&rounds[..it])),
        [vec![1, 3], vec![4]]
    );
    assert_eq!(
        [c, d].map(|it| fleet.state.groups()[&it].stage),
        [Stage::Retired; 2]
    );
}

#[test]
fn a_retracted_best_gives_way_to_a_dearer_one_and_still_binds_a_final_result() {
    let (mut fleet, fence) = running();
    let files = fleet.files(fence.circuit.job);
    let retract = Command::Retract(fence, best(5));
    let improve = |cost| Command::Improve(fence, best(cost));
    // The second is a late copy of the first.
    fleet.propose(vec![improve(5), retract.clone(), improve(8), retract]);
    assert_eq!(
        fleet.state.circuit(fence.circuit).unwrap().best,
        Some(best(8))
    );
    let finish = Command::Finish(fence, Ending::Final(Cost::new(6, 0), files));
    assert_eq!(fleet.run(finish), Err(Refusal::WorseThanBest));
}

#[test]
fn a_circuits_owner_is_the_last_in_line_to_extract_its_regions() {
    let mut fleet = Fleet::new(5, 0);
    let job = fleet.submit(1);
    let circuit = fleet.upload(job, 0, MIB);
    fleet.step();
    let owner = fleet.state.circuit(circuit).unwrap().owner.unwrap();
    let groups = [0; 4].map(|_| fleet.place(job, Some(0), MIB).unwrap());
    let seats =
        |seat: usize| BTreeSet::from(groups.map(|it| fleet.state.groups()[&it].seats[seat].node));
    assert_eq!((seats(0).len(), seats(4)), (4, BTreeSet::from([owner])));
}

#[test]
fn a_finished_circuit_gives_its_memory_back_and_keeps_its_groups() {
    let (mut fleet, fence) = running();
    let group = fleet
        .place(fence.circuit.job, Some(0), 2_000 * MIB)
        .unwrap();
    fleet
        .run(Command::CommitRound(fence, round(&[], &[group])))
        .unwrap();
    let next = fleet.submit(1);
    assert_eq!(
        fleet.place(next, Some(0), 2_000 * MIB),
        Err(Refusal::NoRoom(2_000 * MIB))
    );
    let files = fleet.files(fence.circuit.job);
    fleet
        .run(Command::Finish(fence, Ending::Final(Cost::ZERO, files)))
        .unwrap();
    assert!(fleet.place(next, Some(0), 2_000 * MIB).is_ok());
    assert_eq!(fleet.nodes_of(group).len(), 5);
}

#[test]
fn an_urgent_job_gets_the_room_for_its_owners_first() {
    let mut fleet = Fleet::new(5, 0);
    let (plain, urgent) = (
        fleet.submit(5),
        fleet.submit_as(
            Submission {
                priority: 1,
                ..submission("urgent")
            },
            3,
        ),
    );
    let circuits = [(plain, 5), (urgent, 3)]
        .map(|(job, count)| Vec::from_iter((0..count).map(|it| fleet.upload(job, it, 500 * MIB))));
    fleet.step();
    let owned = |ids: Vec<CircuitId>| {
        ids.into_iter()
            .filter(|&it| fleet.state.circuit(it).unwrap().owner.is_some())
            .count()
    };
    assert_eq!(circuits.map(owned), [2, 3]);
}

#[test]
fn a_circuit_that_is_never_uploaded_fails_alone_and_one_that_fits_no_node_does_not() {
    let mut fleet = Fleet::new(5, 0);
    let job = fleet.submit(3);
    fleet.upload(job, 0, MIB);
    fleet.upload(job, 1, 5_000 * MIB);
    let endings = |fleet: &Fleet| {
        Vec::from_iter(
            fleet.state.jobs()[&job]
                .circuits
                .iter()
                .map(|it| it.ending.clone()),
        )
    };
    let failed = |reason: &str| Some(Ending::Failed(reason.into()));
    fleet.step();
    assert_eq!(endings(&fleet), [None, None, None]);
    fleet.run(Command::Stop(job)).unwrap();
    fleet.step();
    assert_eq!(
        endings(&fleet),
        [None, None, failed("it was not uploaded in time")]
    );
}

#[test]
fn a_job_is_deleted_by_age_only_if_that_was_asked_for() {
    let mut fleet = Fleet::new(5, 0);
    let [kept, brief] = [None, Some(10_000)].map(|keep_ms| {
        fleet.submit_as(
            Submission {
                keep_ms,
                time_ms: 20_000,
                ..submission(&format!("{keep_ms:?}"))
            },
            1,
        )
    });
    let files = [kept, brief].map(|job| fleet.files(job).group);
    fleet.wait(29_000);
    assert_eq!(fleet.state.jobs().len(), 2);
    fleet.wait(2_000);
    assert!(fleet.state.jobs().keys().eq([&kept]));
    fleet.now_ms += RETENTION_MS;
    fleet.wait(2_000);
    assert!(
        fleet
            .mirrors
            .values()
            .all(|it| it.groups.keys().eq([&files[0]]))
    );
}

#[test]
fn a_job_that_a_restore_has_made_control_forget_is_not_deleted() {
    let mut fleet = Fleet::new(5, 0);
    let old = fleet.submit(1);
    let backup = fleet.state.clone();
    let forgotten = fleet.submit(1);
    fleet.step();
    let read = fleet.mirrors[&NodeId(0)].version;

    fleet.state = backup;
    assert_eq!(
        fleet.state.assignment(NodeId(0), read),
        Err(Refusal::Superseded)
    );
    fleet.run(Command::BeginEpoch(ClusterEpoch(2))).unwrap();
    let new = fleet.submit(1);
    fleet.propose(vec![
        Command::Delete(old.into()),
        Command::Delete(new.into()),
    ]);
    assert_eq!(
        fleet.run(Command::Delete(forgotten.into())),
        Err(Refusal::NoSuchJob)
    );
    let told = fleet.state.assignment(NodeId(0), read).unwrap();
    assert_eq!(
        [old, forgotten, new].map(|it| told.jobs.as_ref().unwrap().is_deleted(it)),
        [true, false, true]
    );
}

#[test]
fn an_owner_whose_folder_is_replaced_is_fenced_out_with_its_unlisted_groups() {
    let (mut fleet, old) = running();
    let group = fleet.new_group(old.circuit.job, Some(0), MIB);
    let place = Placer::new(&fleet.state).place(group).unwrap();
    fleet.run(place.clone()).unwrap();
    let NodeId(owner) = fleet.state.circuit(old.circuit).unwrap().owner.unwrap();
    fleet
        .run(Command::Join(
            Profile {
                folder: FolderId(99),
                ..profile(owner, 0)
            },
            1,
        ))
        .unwrap();
    assert_eq!(
        fleet.run(Command::Improve(old, best(1))),
        Err(Refusal::Superseded)
    );
    assert_eq!(fleet.run(place), Err(Refusal::Superseded));
}
