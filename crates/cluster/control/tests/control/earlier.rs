//! Folders of an earlier release that come after the import, and groups that only a spare is left of.

use std::collections::BTreeSet;

use regraft_control::*;
use regraft_store::protocol::Stream;
use regraft_store::{Seat, StartId};

use crate::fleet::*;

/// The start with this `number` of each of five seats.
fn starts(number: u8) -> BTreeSet<Stream> {
    let start = StartId(number.into());
    (0..5)
        .map(Seat)
        .map(|seat| Stream { seat, start })
        .collect()
}

fn hear(fleet: &mut Fleet, earlier: Earlier) {
    fleet.run(Command::Earlier(earlier)).unwrap();
}

fn delete(fleet: &mut Fleet, job: JobKey) {
    (fleet.run(Command::Delete(fleet.state.job_fence(job)))).unwrap();
}

/// A fleet whose import has seen each seat's first start, with a job that was deleted before that or else after.
fn imported(is_before: bool) -> (Fleet, JobKey) {
    let mut fleet = Fleet::new(5, 0);
    let job = fleet.submit(0);
    if is_before {
        delete(&mut fleet, job);
    }
    hear(&mut fleet, Earlier::Imported(starts(1)));
    delete(&mut fleet, job);
    (fleet, job)
}

/// The folder in `seat` has `job`, and all starts up to the `last`.
fn folder(fleet: &Fleet, job: JobKey, seat: u8, last: u8) -> Earlier {
    let log = CatalogueSeat {
        seat: Seat(seat),
        seats: 5,
        starts: (1..=last).flat_map(starts).collect(),
    };
    Earlier::Folder(vec![fleet.state.job_fence(job)], Some(log))
}

fn come(fleet: &mut Fleet, job: JobKey, seat: u8, last: u8) -> Earlier {
    let folder = folder(fleet, job, seat, last);
    hear(fleet, folder.clone());
    folder
}

#[test]
fn old_folders_that_have_not_run_undo_no_deletion_but_have_a_later_one_named() {
    for is_before in [false, true] {
        let (mut fleet, job) = imported(is_before);
        (0..5).for_each(|seat| _ = come(&mut fleet, job, seat, 1));
        assert!(fleet.state.jobs().is_empty());
        assert_eq!(fleet.state.health().set_aside.is_empty(), is_before);
    }
}

#[test]
fn a_majority_that_has_gone_back_has_its_jobs_listed_again_once() {
    for is_before in [false, true] {
        let (mut fleet, job) = imported(is_before);
        let mut heard = Vec::new();
        for seat in [0, 1, 1, 2] {
            assert!(fleet.state.jobs().is_empty());
            heard.push(come(&mut fleet, job, seat, 2));
        }
        assert!(fleet.state.jobs().contains_key(&job));

        delete(&mut fleet, job);
        heard.into_iter().for_each(|it| hear(&mut fleet, it));
        assert_eq!(fleet.state.health(), Health::default());
        (0..5).for_each(|seat| _ = come(&mut fleet, job, seat, 2));
        assert!(fleet.state.jobs().is_empty());
    }
}

#[test]
fn nothing_waits_for_the_dead_nodes_of_a_group_that_has_a_spare() {
    for has_spare in [false, true] {
        let mut fleet = Fleet::new(10, 0);
        let job = fleet.submit(0);
        let nodes = fleet.live();
        let [group, spare] = [&nodes[..5], &nodes[5..]].map(|nodes| {
            let group = fleet.new_group(job, None, MIB);
            (fleet.run(Command::Place(group.clone(), nodes.into()))).unwrap();
            group.id
        });
        if has_spare {
            hear(&mut fleet, Earlier::Spares(vec![(group, spare)]));
        }
        fleet.silent.extend(&nodes[..5]);
        fleet.wait(2 * REPAIR_AFTER_MS);
        assert_eq!(fleet.state.health().short_groups, usize::from(!has_spare));
        assert_eq!(fleet.run(Command::Remove(nodes[0])).is_ok(), has_spare);
        assert_eq!(fleet.nodes_of(group), nodes[..5]);
    }
}
