//! Groups that are halted, and those that an earlier release has closed.

use regraft_diff::{Rank, Selection};
use regraft_store::{BestRead, Closure, Halt, Limits, Record, Refusal, Request, Seat};
use regraft_store_sim::simulation::SimDisk;

use crate::Group;
use crate::saving::{batch, searched, select};

/// A group that has saved one selection, and a better one that it does not hold.
pub fn selected() -> (Group, Option<Rank>, Selection) {
    let (workload, mut group, diffs) = searched(Limits::default());
    group.save(0, batch(&diffs)).unwrap();
    let first = select(&workload, None, &diffs[..10]);
    let later = select(&workload, Some(&first), &diffs[10..]);
    assert!(later.cost < first.cost);
    group.save(0, Record::from(first.clone()).into()).unwrap();
    (group, Some(first.rank()), later)
}

pub fn close(group: &mut Group, seat: usize, best: Option<Rank>, is_confirmed: bool) -> bool {
    let closure = Record::from(Closure { best, is_confirmed });
    group.save(seat, closure.into()).is_ok()
}

/// The best, and whether it is fresh.
pub fn read(group: &mut Group, seats: &[usize]) -> (Option<Rank>, bool) {
    let mut read = BestRead::new(5, None);
    for &seat in seats {
        read.take(Seat(seat as u8), &group.ask(seat, Request::Best).unwrap());
    }
    (read.best().rank, !read.best().stale)
}

pub fn restart(group: &mut Group) {
    (0..5).for_each(|seat| group.cut_power(seat));
    (0..5).for_each(|seat| group.start(seat));
    group.wait(1_000);
}

#[test]
fn a_selection_that_a_cut_off_extractor_holds_never_beats_a_best_that_was_found_final() {
    let (mut group, first, later) = selected();
    group.cut_off = vec![0, 1];
    assert!(group.save(0, Record::from(later).into()).is_err());
    assert!(close(&mut group, 2, first, false) && close(&mut group, 2, first, true));
    group.cut_off.clear();
    // An upgrade stops every node.
    restart(&mut group);
    for _ in 0..1_000 {
        group.wait(10);
        assert_eq!(group.replica(0).best(), first);
    }
    assert_eq!(group.agreed().selections, 2);
    for seat in 1..5 {
        group.destroy(seat);
        group.start(seat);
        group.wait(5_000);
        assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (first, true));
    }
}

#[test]
fn a_closure_that_is_not_confirmed_takes_back_nothing_that_was_shown() {
    let (mut group, first, later) = selected();
    let best = Some(later.rank());
    group.cut_off = vec![0];
    assert!(!close(&mut group, 0, first, false));
    group.save(2, Record::from(later).into()).unwrap();
    group.cut_off.clear();
    restart(&mut group);
    for seat in 1..5 {
        group.destroy(seat);
        group.start(seat);
        group.wait(5_000);
        assert_eq!(read(&mut group, &[0, 1, 2]), (best, true));
    }
}

#[test]
fn a_final_best_is_not_beaten_while_its_last_closed_replica_is_away() {
    let (mut group, first, later) = selected();
    let copies = [0, 1].map(|seat| group.disks[seat].image());
    group.cut_off = vec![3, 4];
    assert!(close(&mut group, 2, first, false) && close(&mut group, 2, first, true));
    assert_eq!(read(&mut group, &[0, 1, 2]), (first, true));

    (0..3).for_each(|seat| group.cut_power(seat));
    for (seat, copy) in copies.into_iter().enumerate() {
        group.disks[seat] = SimDisk::with_image(copy);
        group.start(seat);
    }
    group.cut_off.clear();
    group.wait(10_000);
    let _may_be_refused = group.save(3, Record::from(later).into());
    group.start(2);
    group.wait(10_000);
    assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (first, true));
    restart(&mut group);
    assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (first, true));
}

#[test]
fn a_stored_deferral_is_no_note() {
    let (mut group, ..) = selected();
    group
        .save(0, Record::Note(vec![0xff, b'D', 1, 2, 7, 1]).into())
        .unwrap();
    restart(&mut group);
    assert_eq!(group.replica(0).stats().notes, 0);
}

#[test]
fn a_halted_group_confirms_no_diff_but_still_selects() {
    let (workload, mut group, diffs) = searched(Limits::default());
    group.save(0, batch(&diffs[..10])).unwrap();
    group.save(1, Record::from(Halt).into()).unwrap();
    restart(&mut group);
    for seat in 0..5 {
        assert_eq!(group.save(seat, batch(&diffs)), Err(Refusal::Halted));
    }
    let selection = select(&workload, None, &diffs[..10]);
    let best = Some(selection.rank());
    group.save(0, Record::from(selection).into()).unwrap();
    assert_eq!(read(&mut group, &[0, 1, 2]), (best, true));
    assert_eq!(group.agreed().diffs, 10);
}

#[test]
fn a_replica_that_has_missed_the_halt_confirms_no_diff() {
    let (_, mut group, diffs) = searched(Limits::default());
    group.cut_off = vec![0, 1];
    group.save(2, Record::from(Halt).into()).unwrap();
    group.cut_off.clear();
    assert!(!group.replica(0).stats().is_halting);
    assert_eq!(group.save(0, batch(&diffs)), Err(Refusal::Halted));
}

#[test]
fn a_closed_group_refuses_selections_and_a_closure_needs_its_own() {
    let (mut group, first, later) = selected();
    assert!(!close(&mut group, 0, Some(later.rank()), false));
    assert!(close(&mut group, 0, first, false));
    let refusal = group.save(1, Record::from(later).into());
    assert_eq!(refusal, Err(Refusal::Halted));
}
