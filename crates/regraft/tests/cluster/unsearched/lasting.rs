//! A fault that comes after the first gain, and lasts to the end.

use std::time::{Duration, Instant};

use crate::harness::{Cluster, regraft, succeed};
use crate::jobs::Job;

/// So few gates gain early in a job, even on a busy machine.
const FEW: &str = "3000";

/// Runs a job of so many `gates` on five nodes, of which `node4` searches, and kills these `nodes` at its first gain.
/// They may be `restarted`. Returns its exit code and its fault.
fn lose(gates: &str, nodes: &[&str], restarted: bool) -> (Option<i32>, String) {
    let cluster = Cluster::new(5);
    cluster.kill("node4");
    std::fs::copy(cluster.path("cluster.toml"), cluster.path("node4.toml")).unwrap();
    let mut worker = Some(super::start_apart(&cluster, "node4", "1", "node4/data"));
    succeed(&mut cluster.command(&["status", "--wait=60s"]));
    let generate = [
        "generate",
        "--gates",
        gates,
        "--shape=non-repeating",
        "--out",
    ];
    succeed(regraft().args(generate).arg(cluster.path("a.qasm")));
    let began = Instant::now();
    let mut job = Job::of_input(&cluster, &["--time=30s", "--regions=1"]);
    job.improves_on(i64::MAX);
    for &node in nodes {
        match node {
            "node4" => drop(worker.take()),
            _ => cluster.kill(node),
        }
    }
    assert!(
        restarted || began.elapsed() < Duration::from_secs(12),
        "the fault came after the middle of the search"
    );
    let _back = Vec::from_iter(nodes.iter().filter(|_| restarted).map(|it| cluster.run(it)));
    (
        job.client.wait().unwrap().code(),
        job.verified()["fault"].to_string(),
    )
}

#[test]
fn a_majority_that_is_lost_after_the_first_gain_is_a_fault() {
    let (code, fault) = lose(FEW, &["node0", "node1", "node2"], false);
    assert!(
        code == Some(1) && fault.contains("cannot reach node"),
        "{code:?}: {fault}"
    );
}

#[test]
fn workers_that_all_die_after_the_first_gain_are_a_fault() {
    let (code, fault) = lose(FEW, &["node4"], false);
    assert!(
        code == Some(1) && fault.contains("has a search thread"),
        "{code:?}: {fault}"
    );
}

#[test]
fn a_majority_that_comes_back_is_no_fault() {
    assert_eq!(
        lose("50000", &["node0", "node1", "node2"], true),
        (Some(0), "null".into())
    );
}
