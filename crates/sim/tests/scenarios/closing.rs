//! Closing a group: its best becomes final, and nothing that was shown is taken back.

use fastrand::Rng;
use regraft_diff::{Rank, Selection};
use regraft_sim::simulation::SimDisk;
use regraft_store::{
    BestRead, Closure, Halt, Limits, Output, Record, Refusal, Replica, Request, Response, Seat,
    Token, better,
};

use crate::Group;
use crate::saving::{batch, searched, select};

/// A group that has saved one selection, and a better one that it does not hold.
fn selected() -> (Group, Option<Rank>, Selection) {
    let (workload, mut group, diffs) = searched(Limits::default());
    group.save(0, batch(&diffs)).unwrap();
    let first = select(&workload, None, &diffs[..10]);
    let later = select(&workload, Some(&first), &diffs[10..]);
    assert!(later.cost < first.cost);
    group.save(0, Record::from(first.clone()).into()).unwrap();
    (group, Some(first.rank()), later)
}

fn close(group: &mut Group, seat: usize, best: Option<Rank>, is_confirmed: bool) -> bool {
    let closure = Record::from(Closure { best, is_confirmed });
    group.save(seat, closure.into()).is_ok()
}

/// The best, whether it is fresh, and whether it is final.
fn read(group: &mut Group, seats: &[usize]) -> (Option<Rank>, bool, bool) {
    let mut read = BestRead::new(5, None);
    for &seat in seats {
        read.take(Seat(seat as u8), &group.ask(seat, Request::Best).unwrap());
    }
    (read.best().rank, !read.best().stale, read.is_final())
}

fn restart(group: &mut Group) {
    (0..5).for_each(|seat| group.cut_power(seat));
    (0..5).for_each(|seat| group.start(seat));
    group.wait(1_000);
}

#[test]
fn a_selection_that_a_cut_off_extractor_holds_never_beats_a_final_best() {
    let (mut group, first, later) = selected();
    group.cut_off = vec![0, 1];
    assert!(group.save(0, Record::from(later).into()).is_err());
    assert_eq!(read(&mut group, &[2, 3, 4]), (first, true, false));
    assert!(close(&mut group, 2, first, false));
    assert_eq!(read(&mut group, &[2, 3, 4]), (first, true, true));

    group.cut_off.clear();
    for _ in 0..1_000 {
        group.wait(10);
        assert_eq!(group.replica(0).best(), first);
    }
    assert_eq!(group.agreed().selections, 2);
    restart(&mut group);
    assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (first, true, true));

    assert!(close(&mut group, 2, first, true));
    for seat in 1..5 {
        group.destroy(seat);
        group.start(seat);
        group.wait(5_000);
    }
    assert_eq!(read(&mut group, &[0, 1, 2]), (first, true, true));
}

#[test]
fn a_closure_from_the_smaller_side_takes_back_nothing_that_the_larger_has_shown() {
    let (mut group, first, later) = selected();
    let best = Some(later.rank());
    group.cut_off = vec![0];
    assert!(!close(&mut group, 0, first, false));
    group.save(2, Record::from(later).into()).unwrap();
    group.cut_off.clear();
    group.wait(10_000);
    restart(&mut group);
    assert!((0..5).all(|seat| group.replica(seat).best() == best));
    assert_eq!(read(&mut group, &[0, 1, 2]), (best, true, true));
}

#[test]
fn what_a_majority_held_before_a_closure_counts_though_no_replica_remembers_showing_it() {
    let (mut group, first, later) = selected();
    let best = Some(later.rank());
    group.cut_off = vec![0];
    assert!(!close(&mut group, 0, first, false));
    group.save(2, Record::from(later).into()).unwrap();
    group.cut_off.clear();
    restart(&mut group);
    assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true, true));
    let (rank, is_fresh, _) = read(&mut group, &[0, 1, 2]);
    assert!(rank == best || !is_fresh);
}

#[test]
fn a_best_that_only_ceilings_show_outlives_new_disks_once_it_is_named() {
    let (mut group, first, later) = selected();
    let best = Some(later.rank());
    let is_lasting = |group: &mut Group| {
        let mut read = BestRead::new(5, None);
        (0..5).for_each(|seat| {
            read.take(Seat(seat), &group.ask(seat.into(), Request::Best).unwrap())
        });
        assert_eq!(read.best().rank, best);
        read.is_lasting()
    };
    group.cut_off = vec![0];
    assert!(!close(&mut group, 0, first, false));
    group.save(2, Record::from(later).into()).unwrap();
    group.cut_off.clear();
    restart(&mut group);
    assert!(!is_lasting(&mut group));
    assert!(close(&mut group, 1, best, false));
    for seat in 1..5 {
        group.destroy(seat);
        group.start(seat);
        group.wait(5_000);
    }
    assert!(is_lasting(&mut group));
}

#[test]
fn a_new_disk_copies_a_selection_that_may_have_counted_before_the_closure() {
    for wiped in [&[2][..], &[2, 3]] {
        let (mut group, first, later) = selected();
        let best = Some(later.rank());
        group.cut_off = vec![0, 1];
        assert!(!close(&mut group, 0, first, false));
        group.save(2, Record::from(later).into()).unwrap();
        group.wait(1_000);
        assert_eq!(read(&mut group, &[2, 3, 4]), (best, true, false));

        (0..5).for_each(|seat| group.cut_power(seat));
        wiped.iter().for_each(|&seat| group.destroy(seat));
        group.cut_off.clear();
        // The replicas that have the closure are back first.
        for seat in 0..5 {
            group.start(seat);
            group.wait(10_000);
        }
        assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true, true));
    }
}

/// A stopped group, its first best, and a later one that seats 2 to 4 have shown as fresh. Seats 2 and 3
/// have been restored from before that. Each of the `closed` seats has a closure that nobody has heard of.
fn restored(closed: &[usize]) -> (Group, Option<Rank>, Option<Rank>) {
    let (mut group, first, later) = selected();
    let best = Some(later.rank());
    let copies = [2, 3].map(|seat| (seat, group.disks[seat].image()));
    group.cut_off = vec![0, 1];
    for &seat in closed {
        assert!(!close(&mut group, seat, first, false));
    }
    group.save(2, Record::from(later).into()).unwrap();
    assert_eq!(read(&mut group, &[2, 3, 4]), (best, true, false));
    (0..5).for_each(|seat| group.cut_power(seat));
    group.cut_off.clear();
    for (seat, copy) in copies {
        group.disks[seat] = SimDisk::with_image(copy);
    }
    (group, first, best)
}

#[test]
fn four_that_take_a_closure_do_not_outvote_the_best_that_the_fifth_has() {
    for closed in [&[][..], &[0], &[0, 1]] {
        for starts in 1..3 {
            let (mut group, first, best) = restored(closed);
            for _ in 0..starts {
                (0..4).for_each(|seat| group.cut_power(seat));
                (0..4).for_each(|seat| group.start(seat));
                group.wait(3_500);
                assert!(close(&mut group, 2, first, false));
                assert_eq!(read(&mut group, &[0, 1, 2, 3]), (first, false, false));
            }
            (0..4).for_each(|seat| group.replica(seat).sleep());
            group.start(4);
            group.wait(10_000);
            assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true, true));
            restart(&mut group);
            assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true, true));
        }
    }
}

#[test]
fn a_best_outlives_its_last_holder_telling_of_it_and_then_staying_away() {
    let (mut group, _, best) = restored(&[0, 1]);
    [2, 3].into_iter().for_each(|seat| group.destroy(seat));
    group.loses_pages = Some(4);
    (0..5).for_each(|seat| group.start(seat));
    group.wait(600_000);
    assert!(group.replica(2).is_halted() && !group.replica(2).is_ready());
    group.loses_pages = None;
    group.wait(60_000);
    assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true, true));
}

#[test]
fn a_ceiling_rises_no_further_once_its_replica_has_caught_up() {
    let (mut group, first, later) = selected();
    group.cut_off = vec![0];
    (1..4).for_each(|seat| group.cut_power(seat));
    (1..4).for_each(|seat| group.start(seat));
    group.wait(3_500);
    assert!(close(&mut group, 1, first, false) && group.replica(1).is_stale());
    group.cut_off.clear();
    (1..5).for_each(|seat| group.replica(seat).nudge(Seat(0)));
    group.settle();
    group.cut_off = vec![0];
    assert_eq!(read(&mut group, &[1, 2, 3]), (first, true, true));
    assert!(group.save(0, Record::from(later).into()).is_err());
    group.cut_off.clear();
    group.wait(10_000);
    assert_eq!(group.agreed().selections, 2);
    restart(&mut group);
    assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (first, true, true));
}

#[test]
fn a_new_disk_catches_up_at_once_though_a_ceiling_came_in_one_round_with_the_closure() {
    for is_own_closure in [false, true] {
        let (mut group, best, later) = selected();
        let (rank, is_confirmed) = (Some(later.rank()), false);
        let save = |record: Record| Request::Save(record.into());
        let closure = save(Closure { best, is_confirmed }.into());
        group.replica(0).request(Token(0), save(later.into()));
        if is_own_closure {
            group.replica(0).request(Token(u64::MAX), closure);
        } else {
            group.replica(1).request(Token(u64::MAX), closure);
            for output in group.replica(1).take_outputs() {
                if let Output::Send(Seat(0), message) = output {
                    group.replica(0).receive(message);
                }
            }
        }
        group.wait(1_000);
        group.cut_power(3);
        group.destroy(4);
        group.start(4);
        group.wait(1_000);
        let Ok(Response::ClosingBest { ceiling, .. }) = group.ask(4, Request::Best) else {
            panic!("it has not caught up");
        };
        assert_eq!(ceiling, rank);
    }
}

#[test]
fn what_any_replica_has_shown_outlives_closures_partitions_and_new_disks() {
    for seed in 0..300 {
        let (workload, mut group, diffs) = searched(Limits::default());
        group.save(0, batch(&diffs)).unwrap();
        let (mut rng, mut parts) = (Rng::with_seed(seed), diffs.chunks(5));
        let (mut last, mut shown, mut wiped) = (None, None, Vec::new());
        for _ in 0..20 {
            let (seat, is_confirmed) = (rng.usize(..5), false);
            match (rng.u8(..8), group.replicas[seat].is_some()) {
                (0, _) => group.cut_off = vec![seat, rng.usize(..5)],
                (1, _) if wiped.len() < 2 => {
                    group.destroy(seat);
                    wiped.push(seat);
                }
                (_, false) => group.start(seat),
                (2, _) => {
                    (0..5).for_each(|seat| group.cut_power(seat));
                    group.cut_off.clear();
                }
                (3 | 4, _) if group.cut_off.contains(&seat) => {
                    let best = group.replica(seat).best();
                    close(&mut group, seat, best, is_confirmed);
                }
                _ => {
                    if let Some(part) = parts.next() {
                        let next = select(&workload, last.as_ref(), part);
                        let _may_be_refused = group.save(seat, Record::from(next.clone()).into());
                        last = Some(next);
                    }
                }
            }
            group.wait(rng.u64(..500));
            let running = group.replicas.iter().flatten();
            shown = running.map(Replica::best).fold(shown, better);
        }
        group.cut_off.clear();
        for seat in 0..5 {
            if group.replicas[seat].is_none() {
                group.start(seat);
                group.wait(rng.u64(..500));
            }
        }
        group.wait(10_000);
        let (best, is_fresh, _) = read(&mut group, &[0, 1, 2, 3, 4]);
        assert!(is_fresh && better(best, shown) == best, "seed {seed}");
    }
}

#[test]
fn a_fresh_best_outlives_two_restores_however_the_replicas_come_back() {
    for seed in 0..200 {
        let mut rng = Rng::with_seed(seed);
        let (mut group, first, best) = restored(&[0, 1][..rng.usize(..3)]);
        let late = [4, rng.usize(..5)][rng.usize(..2)];
        for step in 0..30 {
            let seat = rng.usize(..5);
            match (rng.u8(..8), group.replicas[seat].is_some()) {
                _ if seat == late && step < 20 => {}
                (_, false) => group.start(seat),
                (0, _) => group.cut_power(seat),
                (1, _) => group.cut_off = vec![seat],
                (2, _) => drop(close(&mut group, seat, first, false)),
                (3, _) => group.replica(seat).sleep(),
                _ => group.cut_off.clear(),
            }
            group.wait(rng.u64(..3_000));
        }
        group.cut_off.clear();
        restart(&mut group);
        group.wait(10_000);
        let (rank, is_fresh, _) = read(&mut group, &[0, 1, 2, 3, 4]);
        assert!(is_fresh && rank == best, "seed {seed}");
    }
}

/// A group whose final best was on three replicas, of which two were restored while the third was away.
/// All five are back. Also returns that best.
fn restored_beside_an_absent_holder() -> (Group, Option<Rank>) {
    let (mut group, first, later) = selected();
    let copies = [0, 1].map(|seat| group.disks[seat].image());
    group.cut_off = vec![3, 4];
    assert!(close(&mut group, 2, first, false) && close(&mut group, 2, first, true));
    assert_eq!(read(&mut group, &[0, 1, 2]), (first, true, true));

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
    (group, first)
}

/// The catalogue's record then gives readers the final best again.
#[test]
fn a_final_best_that_is_beaten_while_its_last_closed_replica_is_away_reads_stale() {
    let (mut group, first) = restored_beside_an_absent_holder();
    let (best, is_fresh, _) = read(&mut group, &[0, 1, 2, 3, 4]);
    assert!(best == first || !is_fresh, "the final best is beaten");
    restart(&mut group);
    assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, false, false));
}

/// Brings back a stopped group, the last holder of `best` last, and demands that no fresh read is worse.
fn expect_best_to_outlive_closed_logs(mut group: Group, best: Option<Rank>, early_starts: usize) {
    group.cut_off.clear();
    for _ in 0..early_starts {
        (0..4).for_each(|seat| group.start(seat));
        group.wait(3_500);
    }
    for _ in 0..2 {
        restart(&mut group);
        let (rank, is_fresh, _) = read(&mut group, &[0, 1, 2]);
        assert!(rank == best || !is_fresh, "a fresh best has gone back");
        (0..5).for_each(|seat| group.replica(seat).sleep());
        (0..5).for_each(|seat| group.replica(seat).wake().unwrap());
        assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true, true));
    }
}

#[test]
fn a_fresh_best_outlives_the_return_of_a_closed_disk_that_was_replaced() {
    for early_starts in 0..3 {
        let (mut group, first, later) = selected();
        let best = Some(later.rank());
        group.cut_off = vec![2];
        assert!(!close(&mut group, 2, first, false));
        let copy = group.disks[2].image();
        group.destroy(2);
        group.cut_off.clear();
        group.start(2);
        group.wait(1_000);

        group.cut_off = vec![0, 1];
        assert!((0..2).all(|seat| !close(&mut group, seat, first, false)));
        group.save(2, Record::from(later).into()).unwrap();
        assert_eq!(read(&mut group, &[2, 3, 4]), (best, true, false));
        (0..5).for_each(|seat| group.cut_power(seat));
        group.disks[2] = SimDisk::with_image(copy);
        expect_best_to_outlive_closed_logs(group, best, early_starts);
    }
}

#[test]
fn a_fresh_best_outlives_damage_to_its_selection_in_a_closed_log() {
    for early_starts in 0..3 {
        let (mut group, first, later) = selected();
        let best = Some(later.rank());
        group.cut_off = vec![0, 1];
        assert!((0..2).all(|seat| !close(&mut group, seat, first, false)));
        let offset = group.disks[2].image()["log"].len();
        group.save(3, Record::from(later).into()).unwrap();
        assert_eq!(read(&mut group, &[2, 3, 4]), (best, true, false));

        // A start forgets what was shown, so no closure comes to name it.
        group.cut_off.clear();
        restart(&mut group);
        (0..5).for_each(|seat| group.cut_power(seat));
        group.disks[2].edit("log", |log| log[offset..offset + 16].fill(0xaa));
        expect_best_to_outlive_closed_logs(group, best, early_starts);
    }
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
    assert_eq!(read(&mut group, &[0, 1, 2]), (best, true, false));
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
