//! `status` names the loss of a group just if `store create` has confirmed it.

use regraft_node::{Client, Purpose};
use regraft_store::GroupId;

use super::{expect_success, file_of, wait};
use crate::harness::{Cluster, eventually};

#[test]
fn a_created_group_whose_disks_go_back_to_before_it_is_named_as_lost() {
    let cluster = Cluster::new(8);
    let group = cluster.create_pairs(1);
    expect_success(wait(&cluster, "1m"));
    expect_success(cluster.down());
    // Control's logs stay, so it knows that the group was confirmed.
    for node in group.replicas() {
        std::fs::remove_dir_all(group.folder(node)).unwrap();
    }
    let _nodes = Vec::from_iter((0..8).map(|it| cluster.run(&format!("node{it}"))));
    let loss = format!("the cluster has lost part of job {}", group.field("job"));
    eventually("the wait names the loss", || {
        String::from_utf8_lossy(&wait(&cluster, "0s").stderr).contains(&loss)
    });
}

/// Has a group placed, and sends no input.
#[tokio::main]
async fn fail_to_create(cluster: &Cluster) {
    let client = Client::connect(&file_of(cluster)).unwrap();
    let placed = client.found_unowned(("store-1", "a"), GroupId([1; 16]), Purpose::Bare, 1);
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
