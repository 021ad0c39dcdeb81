//! Control takes in the jobs that only nodes have.

use regraft_circuit::Cost;
use regraft_control::*;
use regraft_store::{GroupId, Wire};

use crate::deletions::{finished, pass};
use crate::fleet::*;

/// The job `night` of a fleet of ten, and those nodes with a control that has never heard of it.
fn forgotten() -> (Fleet, Adoption, GroupId) {
    let (old, job, group) = finished(10, None);
    let mut fleet = Fleet::new(0, 0);
    fleet.state = State::new(fleet.state.settings(), ClusterEpoch(2));
    fleet.propose((0..10).map(|it| Command::Join(profile(it, 0), 0)).collect());
    (fleet, old.state.adoption(job).unwrap(), group)
}

fn adopt(fleet: &mut Fleet, adoption: &Adoption) -> Result<(), Refusal> {
    let outcomes = fleet.propose(adoption.clone().commands());
    assert_eq!(
        State::from_bytes(&fleet.state.to_bytes()).unwrap(),
        fleet.state
    );
    outcomes.into_iter().try_for_each(|it| it.map(drop))
}

#[test]
fn an_adopted_job_is_listed_outlives_all_of_its_holders_and_has_its_week() {
    let (mut fleet, adoption, group) = forgotten();
    adopt(&mut fleet, &adoption).unwrap();
    let job = fleet.state.job_with_id("night").unwrap();
    assert_eq!(
        fleet.state.jobs()[&job].circuits[0].cost(),
        Some(Cost::new(1, 1))
    );
    let again = Submission {
        gates: 9,
        ..submission("night")
    };
    assert_eq!(fleet.submit_as(again, 1), job, "its terms are not known");
    for node in fleet.nodes_of(group) {
        fleet.silent.insert(node);
        fleet.wait(2 * REPAIR_AFTER_MS);
    }
    let seats = fleet.state.seating(group).unwrap().seats;
    assert!(seats.len() == 5 && seats.iter().all(|it| it.is_serving));
    adopt(&mut fleet, &adoption).unwrap();
    assert_eq!(fleet.state.seating(group).unwrap().seats, seats);

    fleet.run(Command::Delete(job.into())).unwrap();
    adopt(&mut fleet, &adoption).unwrap();
    pass(&mut fleet, RETENTION_MS - 10_000);
    assert!(matches!(fleet.state.fate("night"), Fate::Hidden(_)));
    pass(&mut fleet, 20_000);
    assert_eq!(adopt(&mut fleet, &adoption), Err(Refusal::Deleted));
    assert!(fleet.state.job_register().is_purged(job) && fleet.state.groups().is_empty());
}

#[test]
fn an_adopted_seat_of_a_node_that_is_gone_is_repaired() {
    let (mut fleet, mut adoption, group) = forgotten();
    adoption.groups[0].seats[0].name = "gone".into();
    adopt(&mut fleet, &adoption).unwrap();
    let gone = fleet.state.node_named("gone").unwrap();
    fleet.silent.insert(gone);
    fleet.wait(2 * REPAIR_AFTER_MS);
    assert!(!fleet.nodes_of(group).contains(&gone));
    assert_eq!(fleet.state.health(), Health::default());
}

#[test]
fn an_adopted_job_leaves_its_id_to_the_job_that_has_taken_it() {
    let (mut fleet, adoption, _) = forgotten();
    let newer = fleet.submit_as(submission("night"), 1);
    adopt(&mut fleet, &adoption).unwrap();
    adopt(&mut fleet, &adoption).unwrap();
    let keys = ["night", "night.2", "night.3"].map(|it| fleet.state.job_with_id(it));
    assert_eq!(keys, [Some(newer), Some(adoption.job), None]);
}

#[test]
fn a_large_job_is_adopted_in_small_parts_and_never_seems_to_have_fewer_circuits() {
    let (mut fleet, mut adoption, _) = forgotten();
    adoption.circuits = vec![adoption.circuits[0].clone(); 30_000];
    for command in adoption.clone().commands() {
        let (now_ms, commands) = (0, vec![command.clone()]);
        assert!(Proposal::V2 { now_ms, commands }.to_bytes().len() < 300 << 10);
        fleet.run(command).unwrap();
        assert_eq!(
            fleet.state.summary(adoption.job, 0).unwrap().circuits,
            30_000
        );
    }
    assert_eq!(fleet.state.summary(adoption.job, 0).unwrap().stale, 0);
}

#[test]
fn a_purged_job_that_a_node_retains_stays_until_it_is_deleted_and_no_late_command_brings_it_back() {
    let (mut fleet, job, group) = finished(5, None);
    let adoption = fleet.state.adoption(job).unwrap();
    fleet.run(Command::Delete(job.into())).unwrap();
    let mut late = crate::deletions::shortages(&fleet, job);
    fleet.propose(late.clone());
    for _ in 0..3 {
        let retain = Command::Retain(fleet.state.job_register().fence(job), "night".into());
        fleet.run(retain.clone()).unwrap();
        adopt(&mut fleet, &adoption).unwrap();
        late.push(retain);
        fleet.propose(late.clone());
        pass(&mut fleet, 2 * RETENTION_MS);
        assert!(fleet.state.jobs().is_empty() && fleet.state.seats(group).is_some());
        assert_eq!(fleet.state.health().set_aside, ["night"]);

        late.push(Command::Delete(fleet.state.job_fence(job)));
        late.extend(crate::deletions::shortages(&fleet, job));
        fleet.propose(late.clone());
        fleet.propose(late.clone());
        let names = Some("n0, n1, n2".into());
        assert_eq!(fleet.state.fate("night"), Fate::Purged(names));
    }
}

#[test]
fn a_result_that_is_found_replaces_the_failure_of_a_circuit_whose_upload_was_lost() {
    let (mut fleet, found, _) = forgotten();
    let mut unsent = found.clone();
    unsent.circuits[0].input = None;
    unsent.circuits[0].ending = Some(Ending::Failed("it was not uploaded in time".into()));
    let ending = |fleet: &Fleet| fleet.state.jobs()[&found.job].circuits[0].ending.clone();
    adopt(&mut fleet, &unsent).unwrap();

    let (now_ms, commands) = (0, found.clone().commands());
    fleet.state.apply(Proposal::V1 { now_ms, commands });
    assert_eq!(ending(&fleet), unsent.circuits[0].ending);
    for adoption in [&found, &unsent] {
        adopt(&mut fleet, adoption).unwrap();
        assert_eq!(ending(&fleet), found.circuits[0].ending);
    }
}

#[test]
fn an_adopted_job_is_hidden_after_its_keep_and_is_never_purged_for_that() {
    let (mut fleet, mut adoption, _) = forgotten();
    adoption.submission.keep_ms = Some(30_000);
    adopt(&mut fleet, &adoption).unwrap();
    fleet.wait(40_000);
    pass(&mut fleet, 2 * RETENTION_MS);
    assert_eq!(fleet.state.health().set_aside, ["night"]);
}

#[test]
fn so_does_an_input_that_is_found_with_no_result() {
    let (mut fleet, mut found, _) = forgotten();
    let mut unsent = found.clone();
    unsent.circuits[0].input = None;
    unsent.circuits[0].ending = Some(Ending::Failed("it was not uploaded in time".into()));
    adopt(&mut fleet, &unsent).unwrap();
    found.circuits[0].ending = Some(Ending::Forgotten);
    adopt(&mut fleet, &found).unwrap();
    let summary = fleet.state.summary(found.job, 0).unwrap();
    assert_eq!((summary.failed, summary.stale), (0, 1));
}
