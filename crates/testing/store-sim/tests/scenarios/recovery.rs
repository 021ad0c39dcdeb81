//! Founding, catching up, and disks that fail.

use fastrand::Rng;
use regraft_store::{
    Disk, GroupId, Limits, Record, Refusal, Replica, Request, Response, Stop, Token,
};
use regraft_store_sim::simulation::{Failure, SimDisk, config};

use crate::{Group, five, load};

#[test]
fn a_new_group_starts_at_once_with_two_machines_dead() {
    let load = load();
    let (id, input) = load.pack([0; 16]);
    let mut group = Group::new(id, 5, Limits::default());
    (0..3).for_each(|seat| group.start(seat));
    assert_eq!(group.save(0, input[0].clone()), Err(Refusal::Unknown));
    let found = Request::Found(group.starts[..3].to_vec());
    (0..3).for_each(|seat| drop(group.ask(seat, found.clone()).unwrap()));
    input
        .into_iter()
        .for_each(|batch| drop(group.save(0, batch).unwrap()));
    group.save(1, load.writer(0).batch(8)).unwrap();

    group.destroy(2);
    group.start(2);
    assert_eq!(
        group.ask(2, found).err(),
        Some(Refusal::Unknown),
        "a wiped node is not a new one"
    );
    (3..5).for_each(|seat| group.start(seat));
    assert_eq!(group.agreed().diffs, 8);
}

#[test]
fn a_saved_diff_outlives_two_of_its_three_holders() {
    let load = load();
    let mut group = five(&load);
    group.cut_off = vec![3, 4];
    group.save(0, load.writer(0).batch(8)).unwrap();
    for seat in [0, 1] {
        group.destroy(seat);
        group.start(seat);
    }
    group.cut_off = vec![2];
    group.wait(5_000);
    assert_eq!(
        group.digest(0),
        Err(Refusal::Unknown),
        "three peers that lack it are not enough"
    );
    group.cut_off.clear();
    group.wait(10_000);
    assert_eq!(group.agreed().diffs, 8);
}

#[test]
fn all_five_restart_with_one_disk_wiped_and_one_rolled_back() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    let backup = group.disks[1].image();
    group.cut_off = vec![3, 4];
    group.save(0, writer.batch(8)).unwrap();
    (0..5).for_each(|seat| group.cut_power(seat));
    group.destroy(0);
    group.disks[1] = SimDisk::with_image(backup);
    group.cut_off.clear();
    [0, 1, 3, 4].into_iter().for_each(|seat| group.start(seat));
    group.wait(1_000);
    assert_eq!(group.digest(3), Err(Refusal::Unknown));
    group.start(2);
    assert_eq!(group.agreed().diffs, 8);
    group.save(1, writer.batch(8)).unwrap();
}

#[test]
fn four_go_on_without_the_fifth_and_mark_their_reads_until_it_is_back() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    let backups = [0, 1].map(|seat| group.disks[seat].image());
    group.cut_off = vec![2, 3];
    group.save(0, writer.batch(8)).unwrap();
    group.cut_power(4);
    for (seat, backup) in backups.into_iter().enumerate() {
        group.disks[seat] = SimDisk::with_image(backup);
        group.start(seat);
    }
    group.cut_off.clear();
    group.wait(group.limits.absence_ms + 500);
    let other = group.save(0, load.writer(1).batch(5)).unwrap().new_diffs;
    let is_settled = |group: &mut Group, seat| matches!(group.ask(seat, Request::Best), Ok(Response::Best(answer)) if answer.settled);
    let settled = [0, 1, 2, 3].map(|seat| is_settled(&mut group, seat));
    assert_eq!(settled, [false, false, true, true]);
    let digest = group.ask(1, Request::Digest);
    assert!(
        matches!(digest, Ok(Response::StaleDigest(digest)) if digest.diffs == u64::from(other))
    );

    group.start(4);
    assert_eq!(group.agreed().diffs, 8 + u64::from(other));
    assert!((0..5).all(|seat| is_settled(&mut group, seat)));
}

#[test]
fn a_flipped_bit_anywhere_in_a_log_is_repaired_from_peers() {
    let load = load();
    let mut group = five(&load);
    group.save(0, load.writer(0).batch(50)).unwrap();
    let (digest, mut random) = (group.agreed(), Rng::with_seed(0));
    for _ in 0..100 {
        group.cut_power(2);
        group.disks[2].edit("log", |log| {
            log[random.usize(..log.len())] ^= 1 << random.u8(..8)
        });
        group.start(2);
        assert_eq!(group.replica(2).stats().corrected_bits, 1);
        assert_eq!(group.agreed(), digest);
    }
}

#[test]
fn a_failed_sync_stops_the_replica_for_good() {
    let mut group = Group::running((GroupId::CATALOGUE, Vec::new()), 1, Limits::default());
    group.disks[0].arm(Some((Failure::Sync, 0)));
    let replica = group.replica(0);
    replica.request(Token(0), Request::Save(Record::Note(vec![1]).into()));
    assert!(matches!(replica.sync(), Err(Stop::Disk(_))));
    assert!(
        replica.sync().is_err(),
        "a second sync would succeed, and prove nothing"
    );
    assert!(replica.take_outputs().is_empty() && !replica.is_ready());
}

#[test]
fn another_groups_log_is_refused_and_left_alone() {
    let group = five(&load());
    let (disk, image) = (group.disks[0].clone(), group.disks[0].image());
    assert!(
        Replica::open(
            config(GroupId::CATALOGUE, 0, 5, 99, &group.limits),
            Box::new(disk)
        )
        .is_err()
    );
    assert_eq!(group.disks[0].image(), image);
}

#[test]
fn a_start_resumes_its_index_only_as_far_as_the_log_agrees() {
    let load = load();
    let limits = Limits {
        cache_bytes: 8 << 10,
        ..Limits::default()
    };
    let (mut group, mut writer) = (
        Group::running(load.pack([0; 16]), 5, limits),
        load.writer(0),
    );
    let mut write = |group: &mut Group| {
        (0..100).for_each(|round| drop(group.save(round % 5, writer.batch(20)).unwrap()))
    };
    write(&mut group);
    let old_log = group.disks[2].image()["log"].clone();
    write(&mut group);
    let (digest, merges) = (
        group.agreed(),
        format!("{:?}", group.ask(0, Request::Merges)),
    );
    let peers_log = group.disks[3].image()["log"].clone();
    for (log, expected) in [
        (None, 3_000..4_000),
        (Some(old_log), 1_500..2_001),
        (Some(peers_log), 0..1),
    ] {
        group.replicas[2] = None;
        if let Some(bytes) = log {
            let mut file = group.disks[2].open("log").unwrap();
            file.truncate(0).and_then(|()| file.append(&bytes)).unwrap();
        }
        group.start(2);
        let resumed = group.replica(2).stats().resumed;
        assert!(expected.contains(&resumed), "{resumed}");
        assert_eq!(group.agreed(), digest);
        assert_eq!(format!("{:?}", group.ask(2, Request::Merges)), merges);
    }
}

#[test]
fn many_restarts_do_not_make_later_saves_larger() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    let mut bytes_of_a_save = |group: &mut Group| {
        let before = group.message_bytes;
        group.save(0, writer.batch(1)).unwrap();
        group.message_bytes - before
    };
    let first = bytes_of_a_save(&mut group);
    for _ in 0..100 {
        group.start(4);
        group.wait(100);
    }
    let last = bytes_of_a_save(&mut group);
    assert!(last < 2 * first, "every start is in every acknowledgement");
}
