//! A node that lacks the library of many groups.

use std::sync::Arc;

use regraft_store::{Config, Libraries, Limits, Replica};
use regraft_store_sim::simulation::config;

use crate::{Group, load};

/// Twenty groups whose last replicas have started again on one node, which has lost its libraries.
fn groups_without_a_library() -> Vec<Group> {
    let (load, libraries) = (load(), Arc::new(Libraries::default()));
    let group = |number| {
        let mut group = Group::running(load.pack([number; 16]), 5, Limits::default());
        group.wait(100);
        let config = Config {
            libraries: libraries.clone(),
            is_disk_new: false,
            ..config(group.id, 4, 5, 1_000, &group.limits)
        };
        group.replicas[4] = None;
        group.replicas[4] = Some(Replica::open(config, Box::new(group.disks[4].clone())).unwrap());
        group
    };
    (0..20).map(group).collect()
}

/// How many of them ask for it in ten seconds without an answer.
fn askers(groups: &mut [Group]) -> usize {
    let asks = |group: &mut Group| {
        let replica = group.replica(4);
        (0..1_000).for_each(|step| replica.tick(10 * step));
        replica.sync().unwrap();
        !replica.take_outputs().is_empty()
    };
    groups.iter_mut().map(asks).filter(|&asks| asks).count()
}

#[test]
fn few_groups_of_a_node_ask_for_one_library_and_all_get_it() {
    let mut groups = groups_without_a_library();
    assert_eq!(askers(&mut groups), 3);
    for group in &mut groups {
        group.wait(8_000);
        group.agreed();
    }
}

#[test]
fn groups_whose_peers_are_away_do_not_keep_the_library_from_the_others() {
    let mut groups = groups_without_a_library();
    askers(&mut groups[..3]);
    groups[3].wait(17_000);
    groups[3].agreed();
}
