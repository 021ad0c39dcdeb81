//! A group that holds blobs and notes, and no root.

use regraft_store::{Batch, BlobId, GroupId, Limits, Record, Refusal, Request, Response};

use crate::Group;

fn blob(number: u8) -> Vec<u8> {
    vec![
        number;
        if number.is_multiple_of(3) {
            1 << 20
        } else {
            100
        }
    ]
}

/// Five replicas that have saved so many blobs, three to a batch, and a note.
fn holding(blobs: u8) -> Group {
    let mut group = Group::new(GroupId([1; 16]), 5, Limits::default());
    group.holds_files = true;
    (0..5).for_each(|seat| group.start(seat));
    group.wait(100);
    for (seat, numbers) in Vec::from_iter(0..blobs).chunks(3).enumerate() {
        let records = numbers.iter().map(|&it| Record::Blob(blob(it))).collect();
        group.save(seat % 5, Batch { records }).unwrap();
    }
    group.save(0, Record::Note(vec![7]).into()).unwrap();
    group
}

fn read(group: &mut Group, seat: usize, number: u8) -> Result<bool, Refusal> {
    let response = group.ask(seat, Request::Blob(BlobId::of(&blob(number))))?;
    Ok(matches!(response, Response::Blob(bytes) if *bytes == blob(number)))
}

#[test]
fn blobs_are_on_disk_once_and_an_idle_group_needs_no_tick() {
    let mut group = holding(36);
    group.wait(500);
    for seat in 0..5 {
        assert!((0..36).all(|number| read(&mut group, seat, number) == Ok(true)));
        assert!(group.replica(seat).stats().disk_bytes < 13 << 20);
        assert!(group.replica(seat).is_dormant());
    }
}

#[test]
fn a_lone_survivor_that_has_restarted_serves_what_it_holds() {
    let mut group = holding(6);
    (1..5).for_each(|seat| group.destroy(seat));
    group.cut_power(0);
    group.start(0);
    assert!((0..6).all(|number| read(&mut group, 0, number) == Ok(true)));
    assert_eq!(read(&mut group, 0, 6), Err(Refusal::Unknown));
    let notes = group.ask(0, Request::SavedNotes(None));
    assert!(matches!(notes, Ok(Response::Notes(page)) if page.stale && page.items.len() == 1));
    assert!(!group.replica(0).is_ready());
}
