//! Damaged logs, and records that could not be read back.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use fastrand::Rng;
use regraft_circuit::{Angle, Circuit, Gate, Op};
use regraft_diff::{Rewrite, Selection};
use regraft_qasm::read_angle;
use regraft_store::{Allowance, Batch, Digest, Limits, Memory, Record, Refusal, Reservation};
use regraft_store_sim::load::{Load, Shape};
use regraft_store_sim::simulation::SimDisk;

use crate::{Group, five, load};

/// Where the frames of an intact log are.
pub fn frames(log: &[u8]) -> Vec<Range<usize>> {
    let mut end = 0;
    let next = || {
        let length = u32::from_le_bytes(*log[end..].first_chunk()?) as usize;
        let start = end;
        end += 8 + length;
        Some(start..end)
    };
    std::iter::from_fn(next).collect()
}

pub fn log(group: &Group, seat: usize) -> Vec<u8> {
    group.disks[seat].image().remove("log").unwrap()
}

/// Spoils some bytes of the frame that has `later` frames after it, beyond correction.
pub fn spoil(group: &Group, seat: usize, later: usize, random: &mut Rng) {
    let frame = frames(&log(group, seat)).into_iter().nth_back(later);
    let frame = frame.unwrap();
    let first = random.usize(frame.start..frame.end - 4);
    group.disks[seat].edit("log", |log| {
        log[first..first + 4].iter_mut().for_each(|at| *at = !*at);
    });
}

/// Thirty entries of ten diffs, which only the first three replicas hold.
fn held_by_three() -> Group {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    group.cut_off = vec![3, 4];
    (0..30).for_each(|round| drop(group.save(round % 3, writer.batch(10)).unwrap()));
    group
}

#[test]
fn any_flipped_bit_is_corrected_in_a_frame_that_follows_a_lost_one() {
    for bit in (0..100).chain((100..600).step_by(7)) {
        let (mut group, mut random) = (held_by_three(), Rng::with_seed(bit as u64));
        let saved = group.digest(0).unwrap();
        let last = frames(&log(&group, 0)).pop().unwrap();
        spoil(&group, 0, 1, &mut random);
        group.disks[0].edit("log", |log| log[last.start + bit / 8] ^= 1 << (bit % 8));
        (1..3).for_each(|seat| spoil(&group, seat, 0, &mut random));
        group.cut_off.clear();
        (0..5).for_each(|seat| group.start(seat));
        group.wait(5_000);
        assert_eq!(group.agreed(), saved, "bit {bit}");
    }
}

#[test]
fn read_errors_on_the_last_holder_leave_a_group_with_two_damaged_logs_stale() {
    let mut group = held_by_three();
    let saved = group.digest(0).unwrap();
    (1..3).for_each(|seat| spoil(&group, seat, 0, &mut Rng::with_seed(0)));
    group.disks[0].blind(Some(100));
    group.cut_off.clear();
    (0..5).for_each(|seat| group.start(seat));
    group.wait(5_000);
    assert!((0..5).all(|seat| group.replica(seat).is_stale()));
    group.disks[0].blind(None);
    group.start(0);
    group.wait(5_000);
    assert_eq!(group.agreed(), saved);
}

#[test]
fn damage_to_a_different_frame_on_each_holder_loses_nothing() {
    for seed in 0..40 {
        let (mut group, mut random) = (held_by_three(), Rng::with_seed(seed));
        let saved = group.digest(0).unwrap();
        let mut places: Vec<usize> = (0..30).collect();
        random.shuffle(&mut places);
        (0..3).for_each(|seat| spoil(&group, seat, places[seat], &mut random));
        group.cut_off.clear();
        (0..random.usize(3..=5)).for_each(|seat| group.start(seat));
        for _ in 0..50 {
            group.wait(10);
            for seat in 0..3 {
                let shown = group.digest(seat);
                assert!(shown == Ok(saved) || shown == Err(Refusal::Unknown));
            }
        }
        group.wait(5_000);
        assert_eq!(group.agreed(), saved);
        (0..5).for_each(|seat| group.start(seat));
        assert_eq!(group.agreed(), saved, "a mended log opens again");
    }
}

#[test]
fn a_lone_replica_corrects_any_one_bit() {
    let load = load();
    let mut group = Group::running(load.pack([0; 16]), 1, Limits::default());
    group.save(0, load.writer(0).batch(5)).unwrap();
    let (digest, image) = (group.agreed(), group.disks[0].image());
    let (intact, mut random) = (log(&group, 0), Rng::with_seed(0));
    for frame in frames(&intact) {
        let header = 8 * frame.start..8 * (frame.start + 8);
        let others = (0..8).map(|_| random.usize(8 * frame.start..8 * frame.end));
        for bit in header.step_by(3).chain(others).chain([8 * frame.end - 1]) {
            group.disks[0] = SimDisk::with_image(image.clone());
            group.disks[0].edit("log", |log| log[bit / 8] ^= 1 << (bit % 8));
            group.start(0);
            assert_eq!(group.agreed(), digest);
            assert!(log(&group, 0).starts_with(&intact), "bit {bit}");
        }
    }
}

#[test]
fn a_frame_that_nobody_has_costs_only_its_records_and_their_descendants() {
    let load = load();
    for size in [1, 5] {
        let mut group = Group::running(load.pack([0; 16]), size, Limits::default());
        for note in 0..10 {
            group.save(0, Record::Note(vec![note]).into()).unwrap();
        }
        for seat in 0..size {
            spoil(&group, seat, 6, &mut Rng::with_seed(0));
        }
        for _ in 0..2 {
            (0..size).for_each(|seat| group.start(seat));
            group.agreed();
            let kept = group.replica(0).notes(0).unwrap().concat();
            assert_eq!(kept, [0, 1, 2, 4, 5, 6, 7, 8, 9]);
        }
    }
}

#[test]
fn a_scrub_corrects_a_bit_and_stops_at_worse() {
    let mut group = held_by_three();
    let (intact, digest) = (log(&group, 1), group.digest(1).unwrap());
    let scrub = |group: &mut Group| while group.replica(1).scrub(100) {};
    group.disks[1].edit("log", |log| log[intact.len() - 500] ^= 4);
    scrub(&mut group);
    assert!(log(&group, 1) == intact && group.replica(1).is_ready());

    spoil(&group, 1, 20, &mut Rng::with_seed(0));
    scrub(&mut group);
    assert!(group.replica(1).sync().unwrap_err().calls_for_a_restart());
    group.cut_off.clear();
    group.start(1);
    group.wait(5_000);
    assert_eq!(group.agreed(), digest);
    scrub(&mut group);
    assert!(group.replica(1).is_ready());
}

#[test]
fn a_record_that_could_not_be_read_back_is_refused() {
    let load = load();
    let mut group = five(&load);
    let library = group.replica(0).origin().unwrap().library.clone();
    let kind = library.gate_set().kind("rz").unwrap();
    let angles: [Angle; 2] = ["pi/3^12000", "pi/5^8000"].map(|text| read_angle(text).unwrap());
    let gates = vec![Gate::one(Op::new(kind, &angles[0] + &angles[1]), 0)];
    let side = Circuit { wires: 1, gates };
    // Valid but for its size. Past the limit, it may be that it cannot even be made.
    if let Ok(rewrite) = Rewrite::new(side.clone(), side, Vec::new()) {
        let batch = Batch::from(Record::Rewrite(Arc::new(rewrite)));
        assert!(matches!(group.save(0, batch), Err(Refusal::Invalid(_))));
    }
    group.save(0, load.writer(0).batch(5)).unwrap();
    group.start(0);
    assert_eq!(group.agreed().diffs, 5);
}

#[test]
fn a_library_is_kept_once_outside_the_log_and_copied_where_it_is_missing() {
    let load = load();
    let mut group = five(&load);
    group.save(0, load.writer(0).batch(5)).unwrap();
    let (digest, image) = (group.agreed(), group.disks[4].image());
    let (name, library) = image.iter().find(|(name, _)| name.len() == 32).unwrap();
    let middle = library.len() / 2;
    let sample = &library[middle..middle + 16];
    assert!(!image["log"].windows(16).any(|bytes| bytes == sample));

    group.disks[3].edit(name, |file| file[middle] ^= 8);
    group.disks[4].edit(name, |file| file[middle..].fill(0));
    (0..5).for_each(|seat| group.start(seat));
    assert_eq!(group.replica(3).stats().damaged_bytes, 0);
    assert_eq!(group.agreed(), digest);
    assert!(
        group
            .disks
            .iter()
            .all(|disk| disk.image()[name] == *library)
    );
}

/// Thirty entries on five replicas, of which the third has had the first repaired. Also the size
/// that its log had before.
fn repaired() -> (Group, usize) {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    (0..30).for_each(|_| drop(group.save(0, writer.batch(10)).unwrap()));
    let (saved, before) = (group.agreed(), log(&group, 2).len());
    spoil(&group, 2, 29, &mut Rng::with_seed(0));
    group.start(2);
    group.wait(5_000);
    assert_eq!(group.agreed(), saved);
    (group, before)
}

#[test]
fn a_repair_does_not_double_the_log() {
    let (group, before) = repaired();
    assert!(
        2 * log(&group, 2).len() < 3 * before,
        "one damaged frame makes the log much longer"
    );
}

#[test]
fn a_repaired_log_alone_restores_its_group() {
    let (mut group, _) = repaired();
    let saved = group.agreed();
    group.replica(2).sleep();
    group.replica(2).wake().unwrap();
    for seat in [0, 1, 3, 4] {
        group.destroy(seat);
    }
    (0..5).for_each(|seat| group.start(seat));
    group.wait(5_000);
    assert_eq!(group.agreed(), saved);
}

#[test]
fn damage_anywhere_in_a_repaired_log_is_found_and_repaired() {
    let (group, before) = repaired();
    let after = log(&group, 2).len();
    // The entries that were stranded, and then all that the repair has added.
    let stranded = (1..20).map(|step| before - 211 * step);
    for place in stranded.chain((before..after).step_by(23)) {
        let (mut group, _) = repaired();
        let saved = group.agreed();
        group.disks[2].edit("log", |log| log[place] = !log[place]);
        while group.replica(2).scrub(100) {}
        assert!(group.replica(2).sync().is_err(), "at {place}");
        for _ in 0..2 {
            group.start(2);
            group.wait(5_000);
            assert_eq!(group.agreed(), saved, "at {place}");
        }
    }
}

#[test]
fn a_repaired_log_is_not_checked_anew_at_every_start() {
    let load = load();
    let limits = Limits {
        cache_bytes: 64 << 10,
        ..Limits::default()
    };
    let mut group = Group::running(load.pack([0; 16]), 3, limits);
    let mut writer = load.writer(0);
    (0..100).for_each(|_| drop(group.save(0, writer.batch(100)).unwrap()));
    let saved = group.agreed();
    spoil(&group, 2, 99, &mut Rng::with_seed(0));
    for _ in 0..3 {
        group.start(2);
        group.wait(5_000);
        assert_eq!(group.agreed(), saved);
    }
    let resumed = group.replica(2).stats().resumed;
    assert!(2 * resumed > saved.diffs, "{resumed}");
}

#[test]
fn salvage_takes_the_entries_of_a_repaired_log_parents_first() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    group.save(0, Record::Note(vec![1]).into()).unwrap();
    group.wait(100);
    let note = frames(&log(&group, 2)).pop().unwrap();
    (0..30).for_each(|_| drop(group.save(0, writer.batch(10)).unwrap()));
    let saved = group.agreed();
    spoil(&group, 2, 29, &mut Rng::with_seed(0));
    group.start(2);
    group.wait(5_000);

    // No diff needs the note, but every entry stands after it.
    group.disks[2].edit("log", |log| log[note.clone()].fill(0xff));
    for seat in [0, 1, 3, 4] {
        group.destroy(seat);
    }
    (0..5).for_each(|seat| group.start(seat));
    group.wait(5_000);
    assert_eq!(group.agreed(), saved);
}

#[test]
fn salvage_keeps_diffs_whose_parents_only_other_replicas_salvage() {
    let load = load();
    for seed in 0..10 {
        let (mut group, mut writer) = (five(&load), load.writer(0));
        let mut random = Rng::with_seed(seed);
        // No diff needs the note, but every entry stands after it.
        group.save(0, Record::Note(vec![1]).into()).unwrap();
        (0..30).for_each(|_| drop(group.save(0, writer.batch(10)).unwrap()));
        let saved = group.agreed();
        // Each later entry is left on one replica alone.
        let keepers = Vec::from_iter((0..30).map(|_| random.usize(..5)));
        for seat in 0..5 {
            let frames = frames(&log(&group, seat));
            let (note, entries) = frames[frames.len() - 31..].split_first().unwrap();
            let others = std::iter::zip(entries, &keepers).filter(|it| *it.1 != seat);
            for frame in others.map(|it| it.0).chain([note]) {
                group.disks[seat].edit("log", |log| log[frame.start + 8..frame.end].fill(0xff));
            }
        }
        (0..5).for_each(|seat| group.start(seat));
        group.wait(5_000);
        assert_eq!(group.agreed(), saved);
        assert!((0..5).all(|seat| group.replica(seat).stats().lost_records == 0));
    }
}

/// A node's memory, and whether it is used up.
#[derive(Debug, Default)]
struct Scarce(AtomicBool);

impl Memory for Scarce {
    fn reserve(&self, _bytes: u64) -> Option<Reservation> {
        (!self.0.load(Relaxed)).then(|| Box::new(()) as Reservation)
    }
}

/// Replicas that have opened, and then have no memory to check a selection that they must salvage.
fn salvaging_without_memory() -> (Group, Arc<Scarce>, Digest) {
    let (memory, shape) = (Arc::new(Scarce::default()), Shape::default());
    let load = Load::new(Shape {
        writers: 1,
        gain_every: 1,
        ..shape
    });
    let limits = Limits {
        memory: Allowance(Some(memory.clone())),
        ..Limits::default()
    };
    let mut group = Group::running(load.pack([0; 16]), 5, limits);
    group.save(0, Record::Note(vec![1]).into()).unwrap();
    let (placed, gates) = (load.writer(0).diff(), load.library.gate_set());
    let cost = gates.cost_of(&load.circuit) - placed.rewrite.gain(gates);
    let selection = Selection::adding(None, vec![placed.id], cost);
    group.save(0, Record::Diff(placed.diff).into()).unwrap();
    group.save(0, Record::from(selection).into()).unwrap();
    let saved = group.agreed();
    for seat in 0..5 {
        spoil(&group, seat, 2, &mut Rng::with_seed(0));
        group.start(seat);
    }
    memory.0.store(true, Relaxed);
    (group, memory, saved)
}

#[test]
fn a_replica_that_lacks_the_memory_to_salvage_is_stale_until_it_has_room() {
    let (mut group, memory, saved) = salvaging_without_memory();
    group.wait(5_000);
    assert!((0..5).all(|seat| group.replica(seat).is_stale()));
    memory.0.store(false, Relaxed);
    group.wait(5_000);
    assert_eq!(group.agreed(), saved);
    assert!((0..5).all(|seat| !group.replica(seat).is_stale()));
}

#[test]
fn a_salvage_that_lacked_the_memory_loses_nothing() {
    let (mut group, memory, saved) = salvaging_without_memory();
    group.wait(5_000);
    memory.0.store(false, Relaxed);
    (0..5).for_each(|seat| group.start(seat));
    group.wait(5_000);
    assert_eq!(group.agreed(), saved);
    assert!((0..5).all(|seat| group.replica(seat).best().is_some()));
}
