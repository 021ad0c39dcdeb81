//! A replica that lacks something gets it, or says so. It never takes the lack for absence.

use fastrand::Rng;
use regraft_store::{
    Batch, ClusterTag, Config, GroupId, Limits, Message, Output, Record, Refusal, Request,
    Response, Token, Wire,
};
use regraft_store_sim::simulation::{config, open};

use crate::damage::{frames, log, spoil};
use crate::{Group, five, load};

fn restart(group: &mut Group) {
    (0..group.replicas.len()).for_each(|seat| group.start(seat));
    group.wait(10_000);
}

fn with_eight_diffs() -> Group {
    let load = load();
    let mut group = five(&load);
    group.save(0, load.writer(0).batch(8)).unwrap();
    group
}

#[test]
fn the_only_whole_root_waits_for_its_library() {
    let mut group = with_eight_diffs();
    // After the root's entry come the rewrites and the diffs.
    (1..5).for_each(|seat| spoil(&group, seat, 2, &mut Rng::with_seed(0)));
    group.disks[0].lose_libraries();
    restart(&mut group);
    assert_eq!(group.agreed().diffs, 8);
}

#[test]
fn a_stranded_root_waits_for_its_library() {
    let load = load();
    let (id, mut batches) = load.pack([0; 16]);
    let library = (batches[0].records.iter()).position(|at| matches!(at, Record::Library(_)));
    let records = batches[0].records.split_off(library.unwrap());
    batches.insert(1, Batch { records });
    let mut group = Group::running((id, batches), 5, Limits::default());
    group.save(0, load.writer(0).batch(8)).unwrap();
    spoil(&group, 0, 3, &mut Rng::with_seed(0));
    (1..5).for_each(|seat| spoil(&group, seat, 2, &mut Rng::with_seed(0)));
    group.disks[0].lose_libraries();
    restart(&mut group);
    assert_eq!(group.agreed().diffs, 8);
}

#[test]
fn a_library_that_nobody_has_keeps_the_group_from_answering_until_it_is_back() {
    let mut group = with_eight_diffs();
    let backup = group.disks[2].image();
    group.disks.iter().for_each(|disk| disk.lose_libraries());
    restart(&mut group);
    for seat in 0..5 {
        assert_eq!(group.digest(seat), Err(Refusal::Unknown));
        assert_eq!(group.replica(seat).stats().lacking_blobs, 1);
    }
    group.disks[2] = regraft_store_sim::simulation::SimDisk::with_image(backup);
    group.start(2);
    group.wait(70_000);
    assert_eq!(group.agreed().diffs, 8);
}

#[test]
fn a_group_whose_root_is_lost_everywhere_is_never_fresh() {
    let mut group = with_eight_diffs();
    (0..5).for_each(|seat| spoil(&group, seat, 2, &mut Rng::with_seed(0)));
    restart(&mut group);
    for seat in 0..5 {
        assert!(group.replica(seat).is_stale() && group.replica(seat).stats().lost_records >= 8);
    }
}

#[test]
fn read_errors_at_a_start_cut_nothing_and_pass_for_nothing() {
    let mut group = with_eight_diffs();
    let logs = Vec::from_iter((0..5).map(|seat| log(&group, seat)));
    for (disk, log) in group.disks.iter().zip(&logs) {
        disk.blind(frames(log).last().map(|frame| frame.start));
    }
    restart(&mut group);
    for (seat, intact) in logs.iter().enumerate() {
        assert!(log(&group, seat).starts_with(intact));
        assert!(matches!(
            group.ask(seat, Request::Digest),
            Ok(Response::StaleDigest(_))
        ));
    }
    group.disks[3].blind(None);
    group.replica(3).scrub(100);
    assert!(group.replica(3).sync().unwrap_err().calls_for_a_restart());
    group.disks.iter().for_each(|disk| disk.blind(None));
    restart(&mut group);
    assert_eq!(group.agreed().diffs, 8);
}

#[test]
fn read_errors_on_two_disks_are_made_good_by_the_others() {
    let mut group = with_eight_diffs();
    (0..2).for_each(|seat| group.disks[seat].blind(Some(100)));
    restart(&mut group);
    assert_eq!(group.agreed().diffs, 8);
}

fn catalogue_with(notes: &[Vec<u8>], size: usize) -> Group {
    let notes = notes.iter().map(|note| Record::Note(note.clone()).into());
    Group::running(
        (GroupId::CATALOGUE, notes.collect()),
        size,
        Limits::default(),
    )
}

#[test]
fn a_large_note_with_one_flipped_bit_on_every_disk_is_kept() {
    let notes = [vec![1], vec![2; 900 << 10], vec![3]];
    for size in [1, 5] {
        let mut group = catalogue_with(&notes, size);
        for (seat, disk) in group.disks.iter().enumerate() {
            disk.edit("log", |log| log[5_000 + seat] ^= 4);
        }
        for _ in 0..2 {
            restart(&mut group);
            (0..size).for_each(|seat| assert!(group.replica(seat).notes(0).unwrap() == notes));
        }
    }
}

#[test]
fn a_damaged_title_is_written_again() {
    let mut group = with_eight_diffs();
    let intact = log(&group, 0);
    group.disks[0].edit("log", |log| log[3..20].fill(7));
    restart(&mut group);
    assert!(log(&group, 0).starts_with(&intact));
    group.disks[0].edit("log", |log| log[3..20].fill(7));
    while group.replica(0).scrub(100) {}
    assert!(log(&group, 0).starts_with(&intact));
}

#[test]
fn another_clusters_catalogue_is_refused_and_left_alone() {
    let group = catalogue_with(&[vec![1]], 5);
    for flipped in [0, 1] {
        group.disks[0].edit("log", |log| log[30] ^= flipped);
        let image = group.disks[0].image();
        let config = Config {
            cluster: ClusterTag::of("another"),
            ..config(GroupId::CATALOGUE, 0, 5, 99, &group.limits)
        };
        assert!(open(config, &group.disks[0]).is_err());
        assert_eq!(group.disks[0].image(), image);
    }
}

#[test]
fn a_founder_cannot_spare_an_old_disk_its_catching_up() {
    let mut group = with_eight_diffs();
    group.cut_off = vec![0];
    group.start(0);
    let found = Request::Found(group.starts.clone());
    assert_eq!(group.ask(0, found).err(), Some(Refusal::Unknown));
}

/// The message in which `seat` passes on two diffs, with an unknown rewrite in place of the last one's.
fn lie(group: &mut Group, seat: usize, writer: u32) -> Message {
    let load = load();
    let batch = load.writer(writer).batch(2);
    let Record::Diff(last) = &batch.records[1] else {
        unreachable!()
    };
    let rewrite = last.rewrite.0;
    group
        .replica(seat)
        .request(Token(0), Request::Save(batch.clone()));
    let outputs = group.replica(seat).take_outputs();
    let mut messages = outputs.into_iter().filter_map(|output| match output {
        Output::Send(_, message) if !message.is_status() => Some(message.to_bytes()),
        _ => None,
    });
    let mut bytes = messages.next().unwrap();
    let place = bytes.windows(16).rposition(|at| at == rewrite).unwrap();
    bytes[place] ^= 1;
    group.replicas[seat] = None;
    Message::from_bytes(&bytes).unwrap()
}

#[test]
fn peers_go_on_without_a_replica_that_sends_an_invalid_record_but_not_without_two() {
    let mut group = with_eight_diffs();
    let message = lie(&mut group, 4, 1);
    (0..4).for_each(|seat| group.replica(seat).receive(message.clone()));
    group.save(0, load().writer(2).batch(4)).unwrap();
    let digest = group.digest(0).unwrap();
    assert_eq!(group.replica(0).stats().faulty_peers, 1);
    group.start(0);
    group.wait(1_000);
    assert_eq!(
        group.digest(0),
        Ok(digest),
        "its log has all that it showed"
    );

    let second = lie(&mut group, 3, 3);
    group.replica(1).receive(second);
    assert!(group.replica(1).sync().is_err());
}

#[test]
fn a_client_that_sends_the_input_again_supplies_the_library() {
    let mut group = with_eight_diffs();
    group.disks.iter().for_each(|disk| disk.lose_libraries());
    restart(&mut group);
    let input = load().pack([0; 16]).1.remove(0);
    assert_eq!(group.save(0, input), Err(Refusal::Unknown));
    group.wait(70_000);
    assert_eq!(group.agreed().diffs, 8);
}

#[test]
fn read_errors_on_the_last_holder_leave_a_group_with_two_new_disks_stale() {
    let mut group = with_eight_diffs();
    (1..3).for_each(|seat| group.destroy(seat));
    group.disks[0].blind(Some(100));
    restart(&mut group);
    // No replica can know that the two others hold all that those three did.
    for seat in 0..5 {
        assert!(!group.replica(seat).is_ready() || group.replica(seat).is_stale());
    }
    group.disks[0].blind(None);
    restart(&mut group);
    assert_eq!(group.agreed().diffs, 8);
}
