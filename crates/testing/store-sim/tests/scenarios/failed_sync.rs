//! A failed sync leaves bytes that can be read and are not on the disk.

use regraft_store::{Batch, Limits, Replica, Request, Seat, Token};
use regraft_store_sim::simulation::{Failure, SimDisk, config, open};

use crate::{Group, five, load};

/// Has seat 0 fail its first sync for `batches`, and start again with no loss of power. Then it and
/// two others save them.
fn save_after_a_failed_sync(group: &mut Group, batches: &[Batch]) {
    group.disks[0].arm(Some((Failure::Sync, 0)));
    for batch in batches {
        let request = Request::Save(batch.clone());
        group.replica(0).request(Token(0), request);
    }
    assert!(group.replica(0).sync().is_err());
    group.start(0);
    group.wait(1_000);
    group.cut_off = vec![3, 4];
    for batch in batches {
        let receipt = group.save(0, batch.clone()).unwrap();
        assert!(receipt.holders.contains(&Seat(0)));
    }
}

/// What seat 0 would have after a power loss, with no peer to copy from.
fn survivor(group: &Group) -> Replica {
    let disk = SimDisk::with_image(group.disks[0].image());
    let mut replica = open(config(group.id, 0, 1, 0, &group.limits), &disk).unwrap();
    replica.trust_disk();
    replica.sync().unwrap();
    replica
}

#[test]
fn a_start_acknowledges_no_entry_that_is_only_in_the_cache() {
    let load = load();
    let mut group = five(&load);
    save_after_a_failed_sync(&mut group, &[load.writer(0).batch(5)]);
    assert_eq!(survivor(&group).saved_diffs(), 5);
}

#[test]
fn a_start_relies_on_no_library_that_is_only_in_the_cache() {
    let (id, input) = load().pack([0; 16]);
    let mut group = Group::running((id, Vec::new()), 5, Limits::default());
    save_after_a_failed_sync(&mut group, &input);
    assert!(survivor(&group).origin().is_some());
}
