//! A save by replicas that have gone on without the fifth after a blackout.

use fastrand::Rng;
use regraft_store_sim::simulation::SimDisk;

use crate::{five, load};

#[test]
fn what_stale_replicas_save_after_a_blackout_outlives_any_two_disks() {
    let pairs = (0..5).flat_map(|a| (0..a).map(move |b| [b, a]));
    for (lost, left_out) in pairs.flat_map(|pair| [0, 1, 2, 3].map(|seat| (pair, seat))) {
        let (load, case) = (load(), format!("{lost:?} lost, {left_out} left out"));
        let (mut group, mut writer) = (five(&load), load.writer(0));
        let backups = lost.map(|seat| group.disks[seat].image());
        // Only the one that stays away is sure to keep this.
        group.cut_off = Vec::from_iter((0..4).filter(|seat| !lost.contains(seat)).take(2));
        let entry = (0..5).find(|seat| !group.cut_off.contains(seat)).unwrap();
        group.save(entry, writer.batch(3)).unwrap();

        (0..5).for_each(|seat| group.cut_power(seat));
        for (seat, backup) in lost.into_iter().zip(backups) {
            group.disks[seat] = SimDisk::with_image(backup);
        }
        group.cut_off.clear();
        (0..4).for_each(|seat| group.start(seat));
        group.wait(5_000);
        assert!((0..4).all(|seat| group.replica(seat).is_stale()), "{case}");
        group.cut_off = vec![left_out];
        let receipt = group.save((left_out + 1) % 4, load.writer(1).batch(4));
        let saved = 3 + u64::from(receipt.expect(&case).new_diffs);

        (0..4).for_each(|seat| group.cut_power(seat));
        lost.into_iter().for_each(|seat| group.destroy(seat));
        group.cut_off.clear();
        let mut order = [0, 1, 2, 3, 4];
        Rng::with_seed(left_out as u64).shuffle(&mut order);
        for (place, seat) in order.into_iter().enumerate() {
            group.start(seat);
            group.wait(5_000);
            let is_fresh = |it: &regraft_store::Replica| it.is_ready() && !it.is_stale();
            let any_is_fresh = group.replicas.iter().flatten().any(is_fresh);
            assert_eq!(any_is_fresh, place == 4, "{case}");
        }
        assert!(saved > 3 && group.agreed().diffs == saved, "{case}");
    }
}
