//! Circuits that do not all fit the cluster's memory.

use regraft_control::*;
use regraft_store::GroupId;

use crate::fleet::{Fleet, MIB, profile, round, submission};

/// Storing nodes that each have 400 MiB for circuits.
fn fleet(nodes: u64) -> Fleet {
    let small = |number| Profile {
        memory_bytes: 400 * MIB,
        ..profile(number, 3)
    };
    Fleet::of((0..nodes).map(small), false)
}

fn job(fleet: &mut Fleet, priority: i32, owners_mib: &[u64]) -> Vec<CircuitId> {
    let terms = Submission {
        priority,
        ..submission(&fleet.log.len().to_string())
    };
    let job = fleet.submit_as(terms, owners_mib.len() as u32);
    let circuits = (0..).zip(owners_mib);
    Vec::from_iter(circuits.map(|(place, mib)| fleet.upload(job, place, mib * MIB)))
}

fn owned(fleet: &Fleet, circuits: &[CircuitId]) -> Vec<CircuitId> {
    let has_owner = |it: &CircuitId| fleet.state.circuit(*it).unwrap().owner.is_some();
    circuits.iter().copied().filter(has_owner).collect()
}

/// Has its owner commit a first round.
fn open(fleet: &mut Fleet, id: CircuitId, mib: u64) -> GroupId {
    let group = fleet.place(id.job, Some(id.place), mib * MIB).unwrap();
    (fleet.run(Command::CommitRound(fleet.fence(id), round(&[], &[group])))).unwrap();
    group
}

fn finish(fleet: &mut Fleet, id: CircuitId) {
    (fleet.run(Command::Finish(
        fleet.fence(id),
        Ending::Failed(String::new()),
    )))
    .unwrap();
}

fn summary(fleet: &Fleet, job: JobKey) -> JobSummary {
    let mut summary = fleet.state.summary(job, 0).unwrap();
    (fleet.planner.progress).explain(&fleet.state, &mut summary, fleet.now_ms);
    summary
}

#[test]
fn owners_are_given_only_as_many_circuits_as_leave_room_for_their_replicas() {
    let mut fleet = fleet(7);
    let circuits = job(&mut fleet, 0, &[320; 3]);
    for _ in 0..3 {
        fleet.wait(3_000);
        let [id] = owned(&fleet, &circuits)[..] else {
            panic!("{:?}", owned(&fleet, &circuits));
        };
        let holdups = summary(&fleet, id.job).holdups;
        assert!((holdups.values()).all(|it| matches!(it, Holdup::NoRoomForReplicas(_))));
        open(&mut fleet, id, 290);
        fleet.wait(3_000);
        assert_eq!(owned(&fleet, &circuits), [id]);
        finish(&mut fleet, id);
    }
}

#[test]
fn a_circuit_whose_replicas_never_fit_holds_nothing_and_is_postponed_for_that() {
    let mut fleet = fleet(5);
    let circuits = job(&mut fleet, 0, &[10]);
    fleet.step();
    let size = UnplacedRound {
        largest_bytes: 395 * MIB,
        all_bytes: 395 * MIB,
    };
    (fleet.run(Command::AwaitRoom(fleet.fence(circuits[0]), size))).unwrap();
    fleet.wait(1_230_000);
    let summary = summary(&fleet, circuits[0].job);
    assert!(summary.is_postponed && owned(&fleet, &circuits).is_empty());
    assert_eq!(summary.holdups[&0], Holdup::NoRoomForReplicas(395 * MIB));

    fleet.run(Command::Join(profile(5, 3), 0)).unwrap();
    fleet.wait(1_000);
    assert_eq!(owned(&fleet, &circuits), circuits);
}

#[test]
fn an_urgent_job_has_just_enough_others_suspended_and_they_go_on_after_it() {
    let mut fleet = fleet(5);
    let night = job(&mut fleet, 0, &[40; 20]);
    fleet.step();
    let searched = owned(&fleet, &night);
    let groups = Vec::from_iter(searched.iter().map(|&it| open(&mut fleet, it, 32)));
    assert!((5..20).contains(&searched.len()));

    let equal = job(&mut fleet, 0, &[60]);
    fleet.wait(3_000);
    assert!(owned(&fleet, &equal).is_empty() && owned(&fleet, &night) == searched);
    finish(&mut fleet, equal[0]);
    let hopeless = job(&mut fleet, 9, &[500]);
    fleet.wait(3_000);
    assert_eq!(owned(&fleet, &night), searched);
    finish(&mut fleet, hopeless[0]);

    let urgent = job(&mut fleet, 9, &[60]);
    fleet.wait(1_000);
    assert_eq!(owned(&fleet, &urgent), urgent);
    fleet.wait(3_000);
    open(&mut fleet, urgent[0], 48);
    let is_searched = |fleet: &Fleet, it: GroupId| fleet.state.group(it).unwrap().is_searched();
    let suspended = groups
        .iter()
        .filter(|&&it| !is_searched(&fleet, it))
        .count();
    assert!((1..=3).contains(&suspended), "{suspended}");
    let closed = groups
        .iter()
        .filter(|&&it| fleet.state.opening(it).is_none());
    assert_eq!(closed.count(), suspended);
    assert_eq!(owned(&fleet, &night).len(), searched.len() - suspended);

    finish(&mut fleet, urgent[0]);
    fleet.wait(1_000);
    assert_eq!(owned(&fleet, &night), searched);
    assert!(groups.iter().all(|&it| is_searched(&fleet, it)));
}

#[test]
fn nothing_takes_the_room_that_measured_replicas_were_waiting_for() {
    for priority in [0, 9] {
        let mut fleet = fleet(5);
        let (large, old) = (job(&mut fleet, priority, &[190]), job(&mut fleet, 0, &[1]));
        fleet.step();
        open(&mut fleet, old[0], 50);
        let size = UnplacedRound {
            largest_bytes: 200 * MIB,
            all_bytes: 200 * MIB,
        };
        (fleet.run(Command::AwaitRoom(fleet.fence(large[0]), size))).unwrap();
        (fleet.run(Command::Suspend(fleet.fence(old[0])))).unwrap();
        (fleet.run(Command::Assign(fleet.fence(large[0]), NodeId(0)))).unwrap();
        let new = job(&mut fleet, 0, &[20]);
        fleet.wait(2_000);
        assert!(priority == 0 || owned(&fleet, &new).is_empty());
        open(&mut fleet, large[0], 200);
        fleet.step();
        assert_eq!(owned(&fleet, &new), new);
    }
}

#[test]
fn the_records_of_many_circuits_leave_less_room_but_never_none() {
    let admitted = |others: u32| {
        let mut fleet = fleet(5);
        (0..others).for_each(|_| _ = fleet.submit(100_000));
        let circuits = job(&mut fleet, 0, &[10; 60]);
        fleet.step();
        owned(&fleet, &circuits).len()
    };
    let [idle, full, overfull] = [0, 1, 3].map(admitted);
    assert!(
        idle > 2 * full && full > overfull && overfull > 0,
        "{idle} {full} {overfull}"
    );
}

#[test]
fn libraries_take_turns_and_each_counts_once() {
    let mut fleet = fleet(5);
    let with_library = |fleet: &mut Fleet, priority, (number, mib): (u8, u64)| {
        let circuits = job(fleet, priority, &[1; 3]);
        let (id, bytes) = ([number; 16], mib * MIB);
        for &it in &circuits {
            (fleet.run(Command::UseLibrary(it, OwnLibrary { id, bytes }))).unwrap();
        }
        fleet.wait(3_000);
        circuits
    };
    let jobs = [(0, 40), (1, 40), (0, 40), (2, 40)].map(|it| with_library(&mut fleet, 0, it));
    assert_eq!(
        jobs.each_ref().map(|it| owned(&fleet, it).len()),
        [3, 3, 3, 0]
    );
    let holdups = summary(&fleet, jobs[3][0].job).holdups;
    assert_eq!(holdups[&0], Holdup::NoRoomForLibrary(40 * MIB));
    jobs[1].iter().for_each(|&it| finish(&mut fleet, it));
    fleet.step();
    assert_eq!(owned(&fleet, &jobs[3]).len(), 3);

    let urgent = with_library(&mut fleet, 9, (3, 200));
    assert_eq!(owned(&fleet, &urgent).len(), 3);
    assert!(jobs.iter().all(|it| owned(&fleet, it).is_empty()));
}

#[test]
fn a_job_that_comes_in_parts_is_the_same_job_each_time() {
    let mut fleet = fleet(5);
    let part = |places: std::ops::Range<u32>, count| Command::SubmitPart {
        submission: submission("a"),
        first: places.start,
        names: places.map(|it| format!("{it}.qasm")).collect(),
        count,
    };
    assert!(fleet.run(part(0..2, 100_001)).is_err() && fleet.run(part(2..4, 6)).is_err());
    assert!(fleet.state.jobs().is_empty());
    let Ok(Applied::Job(key)) = fleet.run(part(0..2, 6)) else {
        panic!();
    };
    assert!(fleet.run(part(4..6, 6)).is_err());
    for round in 0..2 {
        for places in [0..2, 2..4, 2..4, 4..6] {
            assert_eq!(fleet.run(part(places, 6)), Ok(Applied::Job(key)));
        }
        fleet.upload(key, round, MIB);
    }
    assert!(fleet.run(part(0..2, 4)).is_err() && fleet.run(part(6..8, 8)).is_err());
    assert_eq!(fleet.submit_as(submission("a"), 6), key);
    fleet.step();
    assert_eq!(fleet.state.summary(key, 0).unwrap().circuits, 6);
}

#[test]
fn voters_keep_100_000_circuits_and_a_job_that_they_cannot_keep_is_refused() {
    let mut fleet = fleet(5);
    let admits = |fleet: &Fleet, id: &str, name_bytes, count| {
        let submit = Command::Submit(submission(id), vec!["x".repeat(name_bytes); count]);
        let voters = || fleet.live().into_iter().collect();
        fleet.state.require_room_to_keep(&submit, voters)
    };
    assert_eq!(admits(&fleet, "a", 90, 100_000), Ok(()));
    assert!(admits(&fleet, "a", 300, 100_000).is_err());
    let job = fleet.submit_as(submission("a"), 100_000);
    fleet
        .run(Command::Delete(fleet.state.job_fence(job)))
        .unwrap();
    assert_eq!(admits(&fleet, "b", 90, 1_000), Ok(()));
    let refusal = admits(&fleet, "b", 90, 50_000).unwrap_err().to_string();
    assert!(
        refusal.contains("50000 more circuits beside the cluster's 100000"),
        "{refusal}"
    );
    fleet.submit_as(submission("b"), 100_000);
    assert_eq!(admits(&fleet, "b", 90, 100_000), Ok(()), "a retry");
}
