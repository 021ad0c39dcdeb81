//! A group is halted or closed while disks are lost: no best that was shown is taken back.

use fastrand::Rng;
use regraft_diff::Rank;
use regraft_store::{Halt, Limits, Record, Replica, better};
use regraft_store_sim::simulation::SimDisk;

use crate::Group;
use crate::closing::{close, read, restart, selected};
use crate::saving::{batch, searched, select};

/// Saves a note through a seat that ends the search, and tells whether that is confirmed.
type End = fn(&mut Group, usize, Option<Rank>) -> bool;

/// A halt, and the closure that the logs of earlier releases may hold.
const ENDS: [End; 2] = [
    |group, seat, _| group.save(seat, Record::from(Halt).into()).is_ok(),
    |group, seat, best| close(group, seat, best, false),
];

#[test]
fn a_closure_from_the_smaller_side_takes_back_nothing_that_the_larger_has_shown() {
    for end in ENDS {
        let (mut group, first, later) = selected();
        let best = Some(later.rank());
        group.cut_off = vec![0];
        assert!(!end(&mut group, 0, first));
        group.save(2, Record::from(later).into()).unwrap();
        group.cut_off.clear();
        group.wait(10_000);
        restart(&mut group);
        assert!((0..5).all(|seat| group.replica(seat).best() == best));
        assert_eq!(read(&mut group, &[0, 1, 2]), (best, true));
    }
}

#[test]
fn what_a_majority_held_before_a_closure_counts_though_no_replica_remembers_showing_it() {
    for end in ENDS {
        let (mut group, first, later) = selected();
        let best = Some(later.rank());
        group.cut_off = vec![0];
        assert!(!end(&mut group, 0, first));
        group.save(2, Record::from(later).into()).unwrap();
        group.cut_off.clear();
        restart(&mut group);
        assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true));
        let (rank, is_fresh) = read(&mut group, &[0, 1, 2]);
        assert!(rank == best || !is_fresh);
    }
}

#[test]
fn a_new_disk_copies_a_selection_that_may_have_counted_before_the_closure() {
    for end in ENDS {
        for wiped in [&[2][..], &[2, 3]] {
            let (mut group, first, later) = selected();
            let best = Some(later.rank());
            group.cut_off = vec![0, 1];
            assert!(!end(&mut group, 0, first));
            group.save(2, Record::from(later).into()).unwrap();
            group.wait(1_000);
            assert_eq!(read(&mut group, &[2, 3, 4]), (best, true));

            (0..5).for_each(|seat| group.cut_power(seat));
            wiped.iter().for_each(|&seat| group.destroy(seat));
            group.cut_off.clear();
            // The replicas that have the closure are back first.
            for seat in 0..5 {
                group.start(seat);
                group.wait(10_000);
            }
            assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true));
        }
    }
}

/// A stopped group, its first best, and a later one that seats 2 to 4 have shown as fresh. Seats 2 and 3
/// have been restored from before that. Each of the `closed` seats has a closure that nobody has heard of.
fn restored(end: End, closed: &[usize]) -> (Group, Option<Rank>, Option<Rank>) {
    let (mut group, first, later) = selected();
    let best = Some(later.rank());
    let copies = [2, 3].map(|seat| (seat, group.disks[seat].image()));
    group.cut_off = vec![0, 1];
    for &seat in closed {
        assert!(!end(&mut group, seat, first));
    }
    group.save(2, Record::from(later).into()).unwrap();
    assert_eq!(read(&mut group, &[2, 3, 4]), (best, true));
    (0..5).for_each(|seat| group.cut_power(seat));
    group.cut_off.clear();
    for (seat, copy) in copies {
        group.disks[seat] = SimDisk::with_image(copy);
    }
    (group, first, best)
}

#[test]
fn four_that_take_a_closure_do_not_outvote_the_best_that_the_fifth_has() {
    for end in ENDS {
        for closed in [&[][..], &[0], &[0, 1]] {
            for starts in 1..3 {
                let (mut group, first, best) = restored(end, closed);
                for _ in 0..starts {
                    (0..4).for_each(|seat| group.cut_power(seat));
                    (0..4).for_each(|seat| group.start(seat));
                    group.wait(3_500);
                    assert!(end(&mut group, 2, first));
                    assert_eq!(read(&mut group, &[0, 1, 2, 3]), (first, false));
                }
                (0..4).for_each(|seat| group.replica(seat).sleep());
                group.start(4);
                group.wait(10_000);
                assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true));
                restart(&mut group);
                assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true));
            }
        }
    }
}

#[test]
fn a_best_outlives_its_last_holder_telling_of_it_and_then_staying_away() {
    for end in ENDS {
        let (mut group, _, best) = restored(end, &[0, 1]);
        [2, 3].into_iter().for_each(|seat| group.destroy(seat));
        group.loses_pages = Some(4);
        (0..5).for_each(|seat| group.start(seat));
        group.wait(600_000);
        assert!(group.replica(2).is_halted() && !group.replica(2).is_ready());
        group.loses_pages = None;
        group.wait(60_000);
        assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true));
    }
}

#[test]
fn what_any_replica_has_shown_outlives_closures_partitions_and_new_disks() {
    for end in ENDS {
        for seed in 0..300 {
            let (workload, mut group, diffs) = searched(Limits::default());
            group.save(0, batch(&diffs)).unwrap();
            let (mut rng, mut parts) = (Rng::with_seed(seed), diffs.chunks(5));
            let (mut last, mut shown, mut wiped) = (None, None, Vec::new());
            for _ in 0..20 {
                let seat = rng.usize(..5);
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
                        end(&mut group, seat, best);
                    }
                    _ => {
                        if let Some(part) = parts.next() {
                            let next = select(&workload, last.as_ref(), part);
                            let _may_be_refused =
                                group.save(seat, Record::from(next.clone()).into());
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
            let (best, is_fresh) = read(&mut group, &[0, 1, 2, 3, 4]);
            assert!(is_fresh && better(best, shown) == best, "seed {seed}");
        }
    }
}

#[test]
fn a_fresh_best_outlives_two_restores_however_the_replicas_come_back() {
    for end in ENDS {
        for seed in 0..200 {
            let mut rng = Rng::with_seed(seed);
            let (mut group, first, best) = restored(end, &[0, 1][..rng.usize(..3)]);
            let late = [4, rng.usize(..5)][rng.usize(..2)];
            for step in 0..30 {
                let seat = rng.usize(..5);
                match (rng.u8(..8), group.replicas[seat].is_some()) {
                    _ if seat == late && step < 20 => {}
                    (_, false) => group.start(seat),
                    (0, _) => group.cut_power(seat),
                    (1, _) => group.cut_off = vec![seat],
                    (2, _) => drop(end(&mut group, seat, first)),
                    (3, _) => group.replica(seat).sleep(),
                    _ => group.cut_off.clear(),
                }
                group.wait(rng.u64(..3_000));
            }
            group.cut_off.clear();
            restart(&mut group);
            group.wait(10_000);
            let (rank, is_fresh) = read(&mut group, &[0, 1, 2, 3, 4]);
            assert!(is_fresh && rank == best, "seed {seed}");
        }
    }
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
        let (rank, is_fresh) = read(&mut group, &[0, 1, 2]);
        assert!(rank == best || !is_fresh, "a fresh best has gone back");
        (0..5).for_each(|seat| group.replica(seat).sleep());
        (0..5).for_each(|seat| group.replica(seat).wake().unwrap());
        assert_eq!(read(&mut group, &[0, 1, 2, 3, 4]), (best, true));
    }
}

#[test]
fn a_fresh_best_outlives_the_return_of_a_closed_disk_that_was_replaced() {
    for end in ENDS {
        for early_starts in 0..3 {
            let (mut group, first, later) = selected();
            let best = Some(later.rank());
            group.cut_off = vec![2];
            assert!(!end(&mut group, 2, first));
            let copy = group.disks[2].image();
            group.destroy(2);
            group.cut_off.clear();
            group.start(2);
            group.wait(1_000);

            group.cut_off = vec![0, 1];
            assert!((0..2).all(|seat| !end(&mut group, seat, first)));
            group.save(2, Record::from(later).into()).unwrap();
            assert_eq!(read(&mut group, &[2, 3, 4]), (best, true));
            (0..5).for_each(|seat| group.cut_power(seat));
            group.disks[2] = SimDisk::with_image(copy);
            expect_best_to_outlive_closed_logs(group, best, early_starts);
        }
    }
}

#[test]
fn a_fresh_best_outlives_damage_to_its_selection_in_a_closed_log() {
    for end in ENDS {
        for early_starts in 0..3 {
            let (mut group, first, later) = selected();
            let best = Some(later.rank());
            group.cut_off = vec![0, 1];
            assert!((0..2).all(|seat| !end(&mut group, seat, first)));
            let offset = group.disks[2].image()["log"].len();
            group.save(3, Record::from(later).into()).unwrap();
            assert_eq!(read(&mut group, &[2, 3, 4]), (best, true));

            // A start forgets what was shown, so no closure comes to name it.
            group.cut_off.clear();
            restart(&mut group);
            (0..5).for_each(|seat| group.cut_power(seat));
            group.disks[2].edit("log", |log| log[offset..offset + 16].fill(0xaa));
            expect_best_to_outlive_closed_logs(group, best, early_starts);
        }
    }
}
