//! `status` names the loss of a group just if `store create` has confirmed it.

use regraft_node::Client;
use regraft_store::GroupId;

use super::{copy, expect_success, file_of, wait};
use crate::harness::{Cluster, eventually};

#[test]
fn a_created_group_whose_disks_go_back_to_before_it_is_named_as_lost() {
    const NODES: usize = 13;
    let cluster = Cluster::new(NODES);
    let folders = |node: &str| ["data", "backup"].map(|it| cluster.path(node).join(it));
    expect_success(cluster.down());
    for [data, backup] in (0..NODES).map(|it| folders(&format!("node{it}"))) {
        copy(&data, &backup);
    }
    cluster.up(NODES);
    expect_success(wait(&cluster, "1m"));
    // Only two of control's disks go back, so it knows that the group was confirmed.
    let voters = cluster.voters_and_others().0;
    let is_voter = |node: &&str| voters.iter().any(|it| it == node);
    let group = std::iter::repeat_with(|| cluster.create_pairs(1))
        .take(200)
        .find(|it| it.replicas().into_iter().filter(is_voter).count() <= 2)
        .expect("some group is mostly apart from the voters");
    expect_success(wait(&cluster, "1m"));
    group.replicas().iter().for_each(|node| cluster.kill(node));
    for [data, backup] in group.replicas().into_iter().map(folders) {
        std::fs::remove_dir_all(&data).unwrap();
        copy(&backup, &data);
    }
    let _nodes = Vec::from_iter(group.replicas().into_iter().map(|it| cluster.run(it)));
    let loss = format!("the cluster has lost part of job {}", group.field("job"));
    eventually("the wait names the loss", || {
        String::from_utf8_lossy(&wait(&cluster, "0s").stderr).contains(&loss)
    });
}

/// Has a group placed, and sends no input.
#[tokio::main]
async fn fail_to_create(cluster: &Cluster) {
    let client = Client::connect(&file_of(cluster)).unwrap();
    let placed = client.found_bare(("store-1", "a"), GroupId([1; 16]), 1);
    placed.await.unwrap();
}

#[test]
fn a_failed_create_is_no_loss_after_its_nodes_have_been_replaced() {
    let cluster = Cluster::new(3);
    fail_to_create(&cluster);
    assert_eq!(cluster.status()["circuits"][0]["job"], "store-1");
    expect_success(wait(&cluster, "1m"));
    for node in ["node0", "node1", "node2"] {
        cluster.destroy(node);
        cluster.up(3);
        expect_success(wait(&cluster, "1m"));
    }
}
