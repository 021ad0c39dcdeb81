//! What is called saved is on three machines, and a disk counts only when it should.

use std::fs;

use regraft_control::Condition;
use serde_json::json;

use crate::harness::{Cluster, Group, Probe, eventually};

/// Has the cluster file say that `node` is on `machine`.
fn place(cluster: &Cluster, node: &str, machine: &str) {
    let path = cluster.path("cluster.toml");
    let text = fs::read_to_string(&path).unwrap();
    let mut entries = Vec::from_iter(text.split("[[node]]").map(str::to_owned));
    let entry = entries
        .iter_mut()
        .find(|at| at.contains(&format!("name = {node:?}")));
    let entry = entry.unwrap();
    let old = entry.lines().find(|line| line.starts_with("machine"));
    *entry = entry.replace(old.unwrap(), &format!("machine = {machine:?}"));
    fs::write(cluster.path("next.toml"), entries.join("[[node]]")).unwrap();
    fs::rename(cluster.path("next.toml"), path).unwrap();
}

/// Tries to save the diff for `pair`, which must fail, and returns the error.
fn fail_to_save(group: &Group, pair: usize, timeout: &str) -> String {
    let lines = group.cancellations(pair..pair + 1);
    let answer = group
        .store("save", &["--timeout", timeout], &lines)
        .remove(0);
    assert_eq!(answer["status"], "unknown", "{answer}");
    answer["error"].to_string()
}

#[test]
fn running_nodes_count_machines_as_the_cluster_file_has_them() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    let mut saved = group.save(&group.cancellations(0..1));
    ["node1", "node2"]
        .iter()
        .for_each(|node| cluster.kill(node));
    ["node3", "node4"]
        .iter()
        .for_each(|node| place(&cluster, node, "shared"));
    for node in ["node0", "node3", "node4"] {
        eventually("the replica has heard of both moves", || {
            let seats = fs::read(group.folder(node).join("seats")).unwrap_or_default();
            String::from_utf8_lossy(&seats).matches("shared").count() == 2
        });
    }
    fail_to_save(&group, 1, "3s");
    place(&cluster, "node4", "apart");
    saved.extend(group.save(&group.cancellations(1..2)));
    group.expect_contents(&["node0", "node3", "node4"], &saved);
}

#[test]
fn a_group_on_two_machines_is_read_and_says_why_it_does_not_save() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(2);
    let saved = group.save(&group.cancellations(0..1));
    let nodes = ["node0", "node1", "node2"];
    nodes.iter().for_each(|node| cluster.kill(node));
    nodes[1..]
        .iter()
        .for_each(|node| place(&cluster, node, "shared"));
    let _running = nodes.map(|node| cluster.run(node));
    group.expect_contents(&nodes, &saved);
    eventually("the cause is named", || {
        fail_to_save(&group, 1, "1s").contains("needs 3 machines")
    });
    place(&cluster, "node2", "apart");
    group.save(&group.cancellations(1..2));
}

#[test]
fn four_intact_disks_save_though_two_have_never_seen_the_group() {
    let cluster = Cluster::new(5);
    ["node3", "node4"]
        .iter()
        .for_each(|node| cluster.kill(node));
    let group = cluster.create_pairs(1);
    assert_eq!(group.replicas().len(), 5);
    cluster.kill("node0");
    let _running = ["node3", "node4"].map(|node| cluster.run(node));
    group.save(&group.cancellations(0..1));
}

#[test]
fn a_wiped_disk_waits_for_the_fifth_however_often_it_is_started() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    ["node3", "node4"]
        .iter()
        .for_each(|node| cluster.destroy(node));
    cluster.kill("node0");
    for _ in 0..2 {
        let _running = ["node3", "node4"].map(|node| cluster.run(node));
        fail_to_save(&group, 0, "6s");
    }
    let _running = ["node0", "node3", "node4"].map(|node| cluster.run(node));
    group.save(&group.cancellations(0..1));
}

#[test]
fn a_node_that_cannot_store_a_circuit_is_given_none() {
    let cluster = Cluster::new(8);
    let groups = cluster.path("node7/data/groups");
    fs::remove_dir_all(&groups).unwrap();
    fs::write(groups, "").unwrap();
    eventually("it has noticed", || {
        cluster.status()["nodes"][7]["state"] == "full"
    });
    let probe = Probe::new(&cluster);
    eventually("control knows", || {
        probe.condition("node7") == Some(Condition::Full)
    });
    for pairs in 1..12 {
        let group = cluster.create_pairs(pairs);
        assert!(!group.replicas().contains(&"node7"));
    }
}

/// Tries to save a diff whose parent no replica that runs has. The outcome must be `unknown`.
fn fail_to_save_an_orphan(group: &Group) {
    let consumes = [0, 1].map(|index| format!("{}:{index}", "7".repeat(32)));
    let child = [json!({"rule": "cx 0 1; cx 0 1 -> nothing", "consumes": consumes})];
    // Which replica answers last differs from one try to the next.
    std::thread::scope(|scope| {
        for timeout in ["5s", "6s", "7s", "7s", "8s", "9s"] {
            let child = &child;
            scope.spawn(move || {
                let answer = group
                    .store("save", &["--timeout", timeout], child)
                    .remove(0);
                assert_eq!(answer["status"], "unknown", "{answer}");
            });
        }
    });
}

#[test]
fn a_parent_is_not_called_missing_while_most_replicas_are_down_or_stopped() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    let id = group.field("group").split('@').next().unwrap();
    let log = cluster.path("node2").join(format!("data/groups/{id}/log"));
    eventually("the replica has a log", || log.exists());
    ["node0", "node1", "node2"]
        .iter()
        .for_each(|node| cluster.kill(node));
    fs::remove_file(&log).unwrap();
    fs::create_dir(&log).unwrap();
    let _running = cluster.run("node2");
    fail_to_save_an_orphan(&group);
}

#[test]
fn a_parent_is_not_called_missing_while_most_replicas_are_down_or_catching_up() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    let wiped = ["node3", "node4"];
    wiped.iter().for_each(|node| cluster.destroy(node));
    cluster.kill("node0");
    let _running = wiped.map(|node| cluster.run(node));
    fail_to_save_an_orphan(&group);
}
