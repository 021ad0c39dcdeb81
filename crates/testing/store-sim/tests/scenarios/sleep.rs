//! Replicas that give back their history while nobody uses it.

use regraft_store::{Disk, Limits, Request, Response, Stop};

use crate::{Group, load};

const SLEEP_MS: u64 = 2_000;

/// A group that has saved about 2,000 diffs, which entered everywhere at once, and has fallen asleep.
fn asleep() -> Group {
    let load = load();
    let limits = Limits {
        cache_bytes: 8 << 10,
        page_bytes: 4 << 10,
        sleep_ms: Some(SLEEP_MS),
        ..Limits::default()
    };
    let mut group = Group::running(load.pack([0; 16]), 5, limits);
    let mut writers: Vec<_> = (0..3).map(|number| load.writer(number)).collect();
    for round in 0..40 {
        for (seat, writer) in writers.iter_mut().enumerate() {
            let token = regraft_store::Token(1 << 32 | round << 8 | seat as u64);
            let request = Request::Save(writer.batch(17));
            group.replica(seat).request(token, request);
        }
        group.settle();
    }
    group.wait(2 * SLEEP_MS);
    assert!((0..5).all(|seat| group.replica(seat).is_dormant()));
    group
}

fn sleepers(group: &mut Group) -> Vec<usize> {
    (0..5)
        .filter(|&seat| group.replica(seat).is_asleep())
        .collect()
}

#[test]
fn sleepers_tell_their_best_and_digest_and_wake_for_the_rest() {
    let mut group = asleep();
    let digest = group.agreed();
    assert!(digest.diffs > 1_900);
    assert!(matches!(group.ask(1, Request::Best), Ok(Response::Best(_))));
    assert_eq!(sleepers(&mut group), [0, 1, 2, 3, 4]);

    let merges = [1, 4].map(|seat| format!("{:?}", group.ask(seat, Request::Merges).unwrap()));
    assert_eq!(merges[0], merges[1]);
    assert_eq!(sleepers(&mut group), [0, 2, 3]);
    assert_eq!(group.agreed(), digest);
}

#[test]
fn three_sleepers_save_with_the_other_two_dead_and_then_refill_them() {
    let mut group = asleep();
    let before = group.agreed().diffs;
    (3..5).for_each(|seat| group.destroy(seat));
    let again = group.save(0, load().writer(1).batch(100)).unwrap();
    assert_eq!(again.duplicate_diffs, 100);
    let new = group.save(0, load().writer(3).batch(50)).unwrap().new_diffs;
    assert!(new > 0);

    group.wait(2 * SLEEP_MS);
    assert!(!group.replica(0).is_dormant(), "its peers lack something");
    (3..5).for_each(|seat| group.start(seat));
    assert_eq!(group.agreed().diffs, before + u64::from(new));
    assert_eq!(sleepers(&mut group), [0, 1, 2]);
}

#[test]
fn a_listing_that_spans_a_sleep_begins_again() {
    let mut group = asleep();
    let page = |group: &mut Group, cursor| match group.ask(2, Request::Contents(cursor)) {
        Ok(Response::Contents(page)) => page,
        other => panic!("{other:?}"),
    };
    let first = page(&mut group, None);
    assert_ne!(page(&mut group, Some(first.next)).items, first.items);
    group.wait(2 * SLEEP_MS);
    assert_eq!(page(&mut group, Some(first.next)).items, first.items);
}

#[test]
fn a_log_that_was_cut_during_sleep_stops_its_replica() {
    let mut group = asleep();
    let mut log = group.disks[0].open("log").unwrap();
    log.truncate(log.size() / 2).unwrap();
    assert!(matches!(group.replica(0).wake(), Err(Stop::Disk(_))));
    assert!(!group.replica(0).is_ready());
}

#[test]
fn a_sleeper_that_wakes_on_a_full_disk_stops_alone_and_loses_nothing() {
    let mut group = asleep();
    let (digest, before) = (group.agreed(), group.disks[0].image()["log"].clone());
    group.disks[0].lack_room(true);
    let stop = group.replica(0).wake().unwrap_err();
    // A node that exited would meet the same at its next start.
    assert!(stop.lacks_room() && stop.calls_for_a_restart(), "{stop}");
    assert!(!group.replica(0).is_ready());
    assert_eq!(group.disks[0].image()["log"], before);

    group.disks[0].lack_room(false);
    group.start(0);
    assert_eq!(group.agreed(), digest);
}
