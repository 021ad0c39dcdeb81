//! `status` names the loss of a group just if `store create` has confirmed it.

use regraft_circuit::Circuit;
use regraft_node::Client;
use regraft_store::GroupId;

use super::{copy, expect_success, file_of, wait};
use crate::harness::{Cluster, eventually};

#[test]
fn a_created_group_whose_disks_go_back_to_before_it_is_named_as_lost() {
    let cluster = Cluster::new(8);
    let folders = |node: &str| ["data", "backup"].map(|it| cluster.path(node).join(it));
    expect_success(cluster.down());
    for [data, backup] in (0..8).map(|it| folders(&format!("node{it}"))) {
        copy(&data, &backup);
    }
    cluster.up(8);
    let file = file_of(&cluster);
    let seats = file.catalogue_replicas();
    // Three of the catalogue's disks stay, so one of them has each note.
    let group = std::iter::repeat_with(|| cluster.create_pairs(1))
        .find(|it| {
            (seats.iter())
                .filter(|seat| it.replicas().contains(&seat.as_str()))
                .count()
                == 2
        })
        .unwrap();
    expect_success(wait(&cluster, "1m"));
    for node in group.replicas() {
        cluster.kill(node);
        let [data, backup] = folders(node);
        std::fs::remove_dir_all(&data).unwrap();
        copy(&backup, &data);
    }
    cluster.up(8);
    let loss = format!("the cluster has lost part of job {}", group.field("job"));
    eventually("the wait names the loss", || {
        String::from_utf8_lossy(&wait(&cluster, "0s").stderr).contains(&loss)
    });
}

/// Lists a group, and then fails to send its input.
#[tokio::main]
async fn fail_to_create(cluster: &Cluster) {
    let client = Client::connect(&file_of(cluster)).unwrap();
    let (root, input) = (Circuit::new(2), (GroupId([1; 16]), Vec::new()));
    let created = client.create("store-1", "a", &root, input).await;
    assert!(created.is_err());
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
