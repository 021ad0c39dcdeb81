//! One of the catalogue's machines does not survive a blackout.

use std::collections::BTreeMap;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use serde_json::Value;

use super::{expect_success, file_of, items};
use crate::harness::{Cluster, Node, eventually};
use crate::jobs::Job;

/// Starts all nodes but the first of the catalogue, and waits until they serve.
fn start_survivors(cluster: &Cluster) -> BTreeMap<String, Node> {
    let file = file_of(cluster);
    let names = file.members().iter().map(|it| &it.name);
    let survivors = names.filter(|it| **it != file.catalogue_replicas()[0]);
    let nodes = BTreeMap::from_iter(survivors.map(|it| (it.to_string(), cluster.run(it.as_str()))));
    expect_to_serve(cluster, nodes.len());
    nodes
}

fn expect_to_serve(cluster: &Cluster, count: usize) {
    eventually("the survivors serve", || {
        let output = cluster.command(&["status", "--json"]).output().unwrap();
        let status: Value = serde_json::from_slice(&output.stdout).unwrap();
        let serves = |it: &&Value| it["state"] == "ready" || it["state"] == "stale";
        items(&status["nodes"]).iter().filter(serves).count() == count
    });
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

#[test]
fn a_replica_that_was_paused_as_a_job_began_counts_for_it() {
    let cluster = Cluster::new(6);
    expect_success(cluster.down());
    let mut nodes = start_survivors(&cluster);
    let [paused, restarted] =
        [1, 2].map(|at| file_of(&cluster).catalogue_replicas()[at].to_string());
    let paused = Pid::from_raw(nodes[&paused].0.id() as i32);
    kill(paused, SIGSTOP).unwrap();
    let (mut job, circuit, _) = Job::on_one_pair(&cluster);
    kill(paused, SIGCONT).unwrap();
    nodes.remove(&restarted);
    let _restarted = cluster.run(&restarted);
    expect_to_serve(&cluster, 5);
    job.interrupt();
    assert_eq!(job.verified()["stale"], false, "the job ends stale");
    assert_eq!(job.fetch(&circuit, "30s")["stale"], false);
}
