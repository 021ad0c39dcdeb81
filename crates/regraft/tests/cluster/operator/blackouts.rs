//! One of the catalogue's machines does not survive a blackout.

use serde_json::Value;

use super::{expect_success, file_of, items};
use crate::harness::{Cluster, Node, eventually};
use crate::jobs::Job;

/// Starts all nodes but the first of the catalogue, and waits until they serve.
fn start_survivors(cluster: &Cluster) -> Vec<Node> {
    let file = file_of(cluster);
    let names = file.members().iter().map(|it| &it.name);
    let survivors = names.filter(|it| **it != file.catalogue_replicas()[0]);
    let nodes = Vec::from_iter(survivors.map(|it| cluster.run(it.as_str())));
    eventually("the survivors serve", || {
        let output = cluster.command(&["status", "--json"]).output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let serves = |it: &&Value| it["state"] == "ready" || it["state"] == "stale";
        items(&status["nodes"]).iter().filter(serves).count() == nodes.len()
    });
    nodes
}

#[test]
fn a_new_job_is_fresh_until_the_next_blackout() {
    let cluster = Cluster::new(6);
    expect_success(cluster.down());
    let nodes = start_survivors(&cluster);
    let (mut job, circuit, _) = Job::on_one_pair(&cluster);
    job.interrupt();
    assert_eq!(job.verified()["stale"], false, "the job ends stale");
    assert_eq!(job.fetch(&circuit, "30s")["stale"], false);

    // Its own group is whole, but the disks may have lost a later round.
    drop(nodes);
    let _nodes = start_survivors(&cluster);
    assert_eq!(job.fetch(&circuit, "5s")["stale"], true);
}
