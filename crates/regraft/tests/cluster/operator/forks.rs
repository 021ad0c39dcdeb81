//! Copies from the history that a restore of the whole cluster has left behind.

use super::{copy, expect_success, items, wait};
use crate::harness::{Cluster, succeed};

const NODES: [&str; 3] = ["node0", "node1", "node2"];

#[test]
#[should_panic(expected = "the job is gone")]
fn known_issue_a_copy_from_before_a_whole_restore_deletes_a_job_again() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(2);
    let while_down = |nodes: &[&str], from: &str, to: &str| {
        expect_success(cluster.down());
        for node in nodes {
            let [from, to] = [from, to].map(|folder| cluster.path(node).join(folder));
            if to.exists() {
                std::fs::remove_dir_all(&to).unwrap();
            }
            copy(&from, &to);
        }
        cluster.up(3);
        expect_success(wait(&cluster, "1m"));
    };
    while_down(&NODES, "data", "monday");
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    while_down(&NODES, "data", "tuesday");

    while_down(&NODES, "monday", "data");
    let saved = group.save(&group.cancellations(0..2));
    group.expect_contents(&NODES, &saved);

    while_down(&NODES[..1], "tuesday", "data");
    let listed = items(&cluster.status()["circuits"]).len();
    assert_eq!(listed, 1, "the job is gone");
}
