//! Workers reach every circuit, and extraction does not depend on timing.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use nix::sys::signal::Signal::SIGSTOP;
use serde_json::Value;

use crate::harness::{Cluster, Node, eventually, regraft, succeed};

#[test]
fn a_new_job_is_searched_while_the_only_worker_is_in_a_first_pass() {
    let cluster = Cluster::searching(1);
    cluster.kill("node0");
    let mut node = cluster.command(&["node", "--threads=1", "--name=node0"]);
    node.arg("--data").arg(cluster.path("node0/data"));
    node.env("REGRAFT_LOG", "regraft_job::worker=debug");
    let mut node = Node::spawn(node.stderr(Stdio::piped()));
    succeed(&mut cluster.command(&["status", "--wait=60s"]));
    let optimize = |name: &str, time| {
        let mut command = cluster.command(&["optimize", "--json", "--threads=1", "--time", time]);
        command.arg(cluster.path(name).with_extension("qasm"));
        command.arg("--out").arg(cluster.path(name));
        command
    };
    let generate = ["generate", "--gates=2M", "--family=lookup", "--out"];
    succeed(regraft().args(generate).arg(cluster.path("old.qasm")));
    let _old = Node::spawn(&mut optimize("old", "20m"));
    let mut log = BufReader::new(node.0.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("a first pass begins")));

    let text = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; cx q[0],q[1]; cx q[0],q[1];";
    std::fs::write(cluster.path("new.qasm"), text).unwrap();
    let report: Value =
        serde_json::from_slice(&succeed(&mut optimize("new", "30s")).stdout).unwrap();
    assert_eq!(report["circuits"][0]["after"]["two_qubit"], 0);
    assert_eq!(
        report["workers"][0]["name"], "node0/1",
        "{}",
        report["workers"]
    );
}

#[test]
fn a_read_of_the_best_gets_diffs_extracted_in_a_group_that_began_asleep() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    // A node starts with its 16 newest groups awake.
    std::thread::sleep(std::time::Duration::from_millis(1_100));
    (0..17).for_each(|more| _ = cluster.create_pairs(2 + more));
    let replicas = group.replicas();
    cluster.signal(replicas[0], SIGSTOP);
    let saved = group.store("save", &[], &group.cancellations(0..1));
    assert_eq!(saved[0]["status"], "saved");
    replicas.iter().rev().for_each(|node| cluster.kill(node));
    cluster.up(5);
    eventually("the diff is chosen", || {
        group.best()["cost"]["two_qubit"] == 0
    });
}
