//! Groups that die for good, and the spares that hold their data afterwards.

mod repair;

use std::process::Output;

use serde_json::Value;

use crate::harness::{Cluster, eventually, regraft, strings, succeed};
use crate::jobs::Job;

fn fetch(cluster: &Cluster, circuit: &Value) -> Output {
    let out = tempfile::tempdir().unwrap();
    let job = circuit["job"].as_str().unwrap();
    let mut command = cluster.command(&["fetch", job, "--json", "--timeout=3s"]);
    command.arg("--out").arg(out.path()).output().unwrap()
}

/// A running job whose circuit is cut in two, and that circuit's status.
fn cut_job(cluster: &Cluster) -> (Job<'_>, Value) {
    let job = Job::start_with(cluster, &["--time=10m", "--regions=2"]);
    let mut circuit = Value::Null;
    eventually("it is cut", || {
        circuit = cluster.status()["circuits"][0].clone();
        circuit["regions"][1].is_object()
    });
    (job, circuit)
}

/// How many replicas of `group` are not among those of `other`.
fn replicas_apart(group: &Value, other: &Value) -> usize {
    let shared = strings(&other["replicas"]);
    let replicas = strings(&group["replicas"]).into_iter();
    replicas.filter(|it| !shared.contains(it)).count()
}

#[test]
fn a_cut_circuits_own_group_gets_a_spare_though_no_region_moves() {
    let cluster = Cluster::new(18);
    let (_job, circuit) = loop {
        let (job, circuit) = cut_job(&cluster);
        let mut regions = circuit["regions"].as_array().unwrap().iter();
        if regions.all(|region| replicas_apart(region, &circuit) >= 3) {
            break (job, circuit);
        }
        drop(job);
        succeed(&mut cluster.command(&["cluster", "delete", circuit["job"].as_str().unwrap()]));
    };
    (strings(&circuit["replicas"]).iter()).for_each(|node| cluster.destroy(node));
    eventually("the circuit is fetched", || {
        fetch(&cluster, &circuit).status.success()
    });
}

#[test]
fn a_client_saves_a_group_that_dies_too_late_for_a_move() {
    let cluster = Cluster::searching(8);
    let mut generate = regraft();
    generate.args(["generate", "--gates=10k", "--shape=non-repeating", "--out"]);
    succeed(generate.arg(cluster.path("a.qasm")));
    let mut job = Job::of_input(&cluster, &["--time=10m"]);
    let circuit = job.improves_on(i64::MAX);
    (strings(&circuit["replicas"]).iter()).for_each(|node| cluster.destroy(node));
    job.interrupt();
    let written = job.verified();
    let fetched = job.fetch(&circuit, "3s");
    assert_eq!(fetched["after"], written["after"]);
    assert_eq!(fetched["stale"], true);
}
