//! One of control's voters does not survive a blackout.

use std::collections::BTreeMap;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use serde_json::Value;

use super::{expect_success, file_of, items};
use crate::harness::{Cluster, Node, eventually};
use crate::jobs::Job;

/// Six nodes that are down, and those of them that vote.
fn after_a_blackout() -> (Cluster, Vec<String>) {
    let cluster = Cluster::new(6);
    let (voters, _) = cluster.voters_and_others();
    expect_success(cluster.down());
    (cluster, voters)
}

/// Starts all nodes but the `lost` one, and waits until they serve.
fn start_survivors(cluster: &Cluster, lost: &str) -> BTreeMap<String, Node> {
    let file = file_of(cluster);
    let names = file.members().iter().map(|it| it.name.as_str());
    let survivors = names.filter(|it| *it != lost);
    cluster.cut_power(survivors.clone());
    let nodes = BTreeMap::from_iter(survivors.map(|it| (it.into(), cluster.run(it))));
    expect_to_serve(cluster, nodes.len());
    nodes
}

fn expect_to_serve(cluster: &Cluster, count: usize) {
    eventually("the survivors serve", || {
        let output = cluster.command(&["status", "--json"]).output().unwrap();
        let Ok(status) = serde_json::from_slice::<Value>(&output.stdout) else {
            return false;
        };
        let serves = |it: &&Value| it["state"] == "ready" || it["state"] == "stale";
        items(&status["nodes"]).iter().filter(serves).count() == count
    });
}

#[test]
fn a_new_job_is_fresh_even_after_the_next_blackout() {
    let (cluster, voters) = after_a_blackout();
    let nodes = start_survivors(&cluster, &voters[0]);
    let (mut job, circuit, _) = Job::on_one_pair(&cluster);
    job.interrupt();
    assert_eq!(job.verified()["stale"], false, "the job ends stale");
    assert_eq!(job.fetch(&circuit, "30s")["stale"], false);

    drop(nodes);
    let _nodes = start_survivors(&cluster, &voters[0]);
    assert_eq!(job.fetch(&circuit, "5s")["stale"], false);
}

#[test]
fn a_replica_that_was_paused_as_a_job_began_counts_for_it() {
    let (cluster, voters) = after_a_blackout();
    let mut nodes = start_survivors(&cluster, &voters[0]);
    let (paused, restarted) = (Pid::from_raw(nodes[&voters[1]].0.id() as i32), &voters[2]);
    kill(paused, SIGSTOP).unwrap();
    let (mut job, circuit, _) = Job::on_one_pair(&cluster);
    kill(paused, SIGCONT).unwrap();
    nodes.remove(restarted);
    let _restarted = cluster.run(restarted);
    expect_to_serve(&cluster, 5);
    job.interrupt();
    assert_eq!(job.verified()["stale"], false, "the job ends stale");
    assert_eq!(job.fetch(&circuit, "30s")["stale"], false);
}
