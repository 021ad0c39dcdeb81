//! `ready` means that a node has its data, and `status` says what to do when one has not.

use serde_json::json;

use super::{expect_failure, expect_success, init, wait};
use crate::harness::{Cluster, eventually, strings};

#[test]
fn a_node_whose_replica_cannot_run_is_not_ready() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    cluster.kill("node2");
    std::fs::remove_dir_all(group.folder("node2")).unwrap();
    std::fs::write(group.folder("node2"), "in the way").unwrap();
    let _node = cluster.run("node2");
    eventually("the replica stops", || {
        let stopped = &cluster.status()["nodes"][2]["stopped_replicas"];
        stopped.as_object().is_some_and(|all| !all.is_empty())
    });
    expect_failure(wait(&cluster, "1s"), 1, "node2 is recovering");
}

#[test]
fn a_node_that_was_cut_from_the_file_by_hand_stays_a_member_and_is_missed() {
    let cluster = Cluster::new(5);
    cluster.create_pairs(1);
    let text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    let (kept, _node4) = text.rsplit_once("[[node]]").unwrap();
    std::fs::write(cluster.path("cluster.toml"), kept).unwrap();
    expect_success(wait(&cluster, "1m"));
    cluster.kill("node4");
    expect_failure(wait(&cluster, "1s"), 1, "node4 is down");
    assert_eq!(cluster.status()["missing_nodes"], json!(["node4"]));
}

#[test]
fn status_names_the_machines_to_start_when_the_ready_replicas_share_one() {
    let cluster = Cluster::new(5);
    cluster.create_pairs(1);
    expect_success(init(&cluster, |it| it[4].machine = it[0].machine.clone()));
    expect_success(wait(&cluster, "1m"));
    cluster.kill("node2");
    cluster.kill("node3");
    let line = |node| format!("start or replace {node}: without it saves wait in 1 group");
    let status = cluster.status();
    let mut advice = strings(&status["advice"]);
    // Those two come once control has missed the nodes.
    advice.retain(|it| !it.contains("control") && !it.starts_with("replicas are lacking"));
    assert_eq!(advice, ["node2", "node3"].map(line));
}
