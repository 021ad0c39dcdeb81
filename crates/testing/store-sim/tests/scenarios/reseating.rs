//! Seats that move to other nodes.

use regraft_store::{
    BestAnswer, BestRead, FormerLog, Generations, Halt, Libraries, Machines, Output, Record,
    Refusal, Replica, Request, Seat, Stop, Token,
};
use regraft_store_sim::simulation::{SimDisk, config, open};

use crate::{Group, five, load};

/// Starts `seat` on an empty disk, and tells no peer. Returns the former holder and its disk.
fn reseat(group: &mut Group, seat: usize) -> (Replica, SimDisk) {
    let former = group.replicas[seat].take().unwrap();
    let disk = std::mem::take(&mut group.disks[seat]);
    group.generations = group.generations.with_moved(Seat(seat as u8));
    group.start(seat);
    (former, disk)
}

/// Offers the log on `disk` to `seat` for a while, and tells whether it may be deleted.
fn merge(group: &mut Group, mut disk: SimDisk, seat: usize) -> bool {
    let mut log = FormerLog::open(&mut disk, group.id, group.generations).unwrap();
    let libraries = Libraries::default().on(Box::new(disk));
    (0..30).any(|_| {
        group.wait(100);
        let request = log.request(1, &libraries).unwrap();
        log.take(group.ask(seat, request).unwrap())
    })
}

fn format(disk: &SimDisk) -> String {
    String::from_utf8_lossy(&disk.image()["log"][8..21]).into()
}

#[test]
fn every_seat_moves_twice_two_at_a_time_and_nothing_is_lost() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    assert_eq!(format(&group.disks[4]), "regraft log 2");
    for round in 0..5 {
        reseat(&mut group, 2 * round % 5);
        reseat(&mut group, (2 * round + 1) % 5);
        group.save((2 * round + 2) % 5, writer.batch(5)).unwrap();
        assert_eq!(group.agreed().diffs, 5 * (round as u64 + 1));
        assert_eq!(format(&group.disks[4]), "regraft log 4");
    }
    assert_eq!(group.replica(0).stats().generations, Generations([2; 5]));
}

#[test]
fn a_replica_remembers_a_move_that_its_node_has_forgotten() {
    let mut group = five(&load());
    reseat(&mut group, 0);
    group.agreed();
    let moved = std::mem::take(&mut group.generations);
    group.cut_power(1);
    group.start(1);
    assert_eq!(group.replica(1).stats().generations, moved);
}

#[test]
fn a_former_holder_helps_to_save_nothing_and_stops_when_it_hears_a_peer() {
    let load = load();
    let mut group = five(&load);
    let (mut former, disk) = reseat(&mut group, 0);
    group.agreed();
    group.cut_off = vec![0, 3, 4];
    former.request(Token(0), Request::Save(load.writer(0).batch(5)));
    former.sync().unwrap();
    for output in former.take_outputs() {
        if let Output::Send(seat @ Seat(1 | 2), message) = output {
            group.replica(seat.index()).receive(message);
        }
    }
    group.wait(1_000);
    let stats = group.replica(1).stats();
    assert_eq!((stats.held, stats.saved), (5, 0));

    group.replica(1).nudge(Seat(0));
    for output in group.replica(1).take_outputs() {
        if let Output::Send(Seat(0), message) = output {
            former.receive(message);
        }
    }
    assert!(matches!(former.sync(), Err(Stop::Replaced)) && former.take_outputs().is_empty());
    let mut again = open(config(group.id, 0, 5, 1_000, &group.limits), &disk).unwrap();
    again.reseat(group.generations, Machines::apart(5));
    assert!(matches!(again.sync(), Err(Stop::Replaced)));
}

#[test]
fn a_late_founder_does_not_spare_a_new_holder_its_catching_up() {
    let mut group = five(&load());
    group.cut_off = vec![0];
    reseat(&mut group, 0);
    let found = Request::Found(group.starts.clone());
    assert_eq!(group.ask(0, found).err(), Some(Refusal::Unknown));
}

#[test]
fn without_control_two_replicas_may_restart_and_three_wait() {
    let mut group = five(&load());
    group.are_seats_confirmed = false;
    (0..2).for_each(|seat| group.start(seat));
    group.agreed();
    (0..3).for_each(|seat| group.start(seat));
    group.wait(10_000);
    assert!((0..3).all(|seat| !group.replica(seat).is_ready()));
    group.replica(0).confirm_seats();
    group.agreed();
}

#[test]
fn a_former_holders_log_is_merged_into_a_halted_group_before_it_may_go() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    let offset = group.disks[0].image()["log"].len();
    group.save(0, writer.batch(5)).unwrap();
    group.cut_off = vec![0];
    for _ in 0..3 {
        assert!(group.save(0, writer.batch(5)).is_err());
    }
    group.save(1, Record::from(Halt).into()).unwrap();
    let (_, disk) = reseat(&mut group, 0);
    // That strands the three entries which no other disk has.
    disk.edit("log", |log| log[offset..offset + 16].fill(0xaa));

    group.cut_off = vec![0, 3, 4];
    assert!(!merge(&mut group, disk.clone(), 1));
    group.cut_off.clear();
    group.wait(5_000);
    assert!(merge(&mut group, disk, 1));
    assert_eq!(group.agreed().diffs, 20);
}

#[test]
fn three_new_holders_never_catch_up_and_the_last_copy_is_merged_but_kept() {
    let load = load();
    let mut group = five(&load);
    group.cut_off = vec![3, 4];
    group.save(0, load.writer(0).batch(5)).unwrap();
    let [(_, disk), ..] = [0, 1, 2].map(|seat| reseat(&mut group, seat));
    group.cut_off.clear();
    group.wait(20_000);
    assert!((0..3).all(|seat| !group.replica(seat).is_ready()));
    assert!(!merge(&mut group, disk, 3));
    assert!((0..5).all(|seat| group.replica(seat).stats().held == 5));
}

#[test]
fn a_new_holder_goes_on_stale_only_if_it_has_once_caught_up() {
    for has_caught_up in [false, true] {
        let mut group = five(&load());
        group.cut_off = Vec::from_iter((!has_caught_up).then_some(4));
        let _former = [0, 1].map(|seat| reseat(&mut group, seat));
        group.wait(1_000);
        group.cut_off = vec![4];
        // Their logs are no longer empty, so their nodes do not call the disks new.
        (0..2).for_each(|seat| group.start(seat));
        group.wait(10_000);
        assert!((0..2).all(|seat| group.replica(seat).is_ready() == has_caught_up));
    }
}

/// Raises every generation. The `survivors` keep their disks, the `new` seats get empty ones, and the
/// rest stay down. Returns the disks that the new ones replace.
fn succeed(group: &mut Group, survivors: &[u8], new: &[u8]) -> Vec<SimDisk> {
    group.replicas.fill_with(|| None);
    group.generations.0 = group.generations.0.map(|generation| generation + 1);
    let take = |&seat| std::mem::take(&mut group.disks[usize::from(seat)]);
    let disks = new.iter().map(take).collect();
    for &seat in survivors.iter().chain(new) {
        group.start(seat.into());
        (group.replica(seat.into())).succeed(&Vec::from_iter(survivors.iter().copied().map(Seat)));
    }
    disks
}

#[test]
fn a_successor_has_what_either_survivor_held_and_what_a_returning_holder_brings() {
    let load = load();
    let mut group = five(&load);
    let mut writer = load.writer(0);
    for cut_off in [vec![0], vec![0, 1]] {
        group.cut_off = cut_off;
        group.save(2, writer.batch(5)).unwrap();
    }
    let all = group.digest(2).unwrap();
    let disks = succeed(&mut group, &[0, 1], &[2, 3, 4]);
    group.cut_off = vec![1];
    group.wait(10_000);
    assert!((0..5).all(|seat| !group.replica(seat).is_ready()));

    group.cut_off.clear();
    group.wait(5_000);
    assert_eq!((group.agreed().diffs, all.diffs), (5, 10));
    assert!(merge(&mut group, disks[0].clone(), 4));
    assert_eq!(group.agreed(), all);
}

#[test]
fn a_successor_on_three_machines_saves_and_a_holder_that_kept_its_seat_catches_up() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    succeed(&mut group, &[0], &[1, 2]);
    group.wait(1_000);
    group.save(1, writer.batch(5)).unwrap();
    (3..5).for_each(|seat| group.start(seat));
    assert_eq!(group.agreed().diffs, 5);
}

#[test]
fn a_former_holder_brings_the_library_that_no_survivor_has() {
    let load = load();
    let mut group = five(&load);
    group.save(0, load.writer(0).batch(5)).unwrap();
    group.destroy(0);
    let disks = succeed(&mut group, &[0], &[1, 2, 3, 4]);
    assert!(merge(&mut group, disks[0].clone(), 0));
    group.wait(5_000);
    assert_eq!(group.agreed().diffs, 5);
}

#[test]
fn a_reader_that_knows_three_of_five_seats_takes_two_for_no_majority() {
    for (generations, is_stale) in [([0; 5], false), ([0, 0, 0, 1, 1], true)] {
        let mut read = BestRead::new(3, None);
        let answer = BestAnswer {
            best: None,
            settled: true,
            generations: Generations(generations),
        };
        (0..2).for_each(|seat| read.answer(Seat(seat), answer));
        assert_eq!(read.best().stale, is_stale);
    }
}
