//! Saved means three machines, as they are at the moment.

use regraft_store::{Machines, Refusal};

use crate::{Group, five, load};

fn relocate(group: &mut Group, seats: &[usize], machines: &str) {
    for &seat in seats {
        let machines = Machines::named(machines.as_bytes());
        group.replica(seat).relocate(machines);
    }
    group.wait(100);
}

#[test]
fn two_seats_count_once_as_soon_as_any_holders_node_has_them_on_one_machine() {
    for informed in [0, 3, 4] {
        let load = load();
        let (mut group, mut writer) = (five(&load), load.writer(0));
        group.cut_off = vec![1, 2];
        let before = writer.batch(1);
        group.save(0, before.clone()).unwrap();
        relocate(&mut group, &[informed], "abcdd");
        assert_eq!(group.save(0, before), Err(Refusal::NoQuorum), "a duplicate");
        let after = writer.batch(1);
        assert_eq!(group.save(0, after.clone()), Err(Refusal::NoQuorum));
        group.cut_off = vec![1];
        group.save(0, after).unwrap();
    }
}

#[test]
fn an_acknowledgement_from_the_old_machine_does_not_count_for_the_new_one() {
    let load = load();
    let mut group = five(&load);
    relocate(&mut group, &[0, 1, 2, 3, 4], "abcda");
    group.cut_off = vec![1, 2];
    let batch = load.writer(0).batch(1);
    assert_eq!(group.save(0, batch.clone()), Err(Refusal::NoQuorum));
    group.destroy(4);
    relocate(&mut group, &[0, 3], "abcde");
    assert_eq!(group.save(0, batch.clone()), Err(Refusal::NoQuorum));
    group.cut_off.clear();
    group.save(0, batch).unwrap();
}

#[test]
fn a_group_on_two_machines_is_read_but_saves_nothing_until_a_seat_moves() {
    let load = load();
    let (mut group, mut writer) = (five(&load), load.writer(0));
    group.save(0, writer.batch(3)).unwrap();
    (0..5).for_each(|seat| group.start(seat));
    relocate(&mut group, &[0, 1, 2, 3, 4], "aaabb");
    let batch = writer.batch(1);
    assert_eq!(group.save(0, batch.clone()), Err(Refusal::NoQuorum));
    assert_eq!(group.agreed().diffs, 3);
    relocate(&mut group, &[0, 1, 2, 3, 4], "aaabc");
    group.save(0, batch).unwrap();
}
