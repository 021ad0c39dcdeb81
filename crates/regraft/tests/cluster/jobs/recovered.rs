//! A job that the log from which control is recovered has seen only in part.

use std::fs;
use std::process::{Command, Stdio};

use super::submitted::{generate, json};
use crate::harness::{Cluster, Node, eventually, succeed};

#[test]
fn a_circuit_whose_upload_control_has_lost_keeps_its_result() {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "300");
    let (first, late) = (cluster.path("in/a.qasm"), cluster.path("in/b.qasm"));
    succeed(Command::new("mkfifo").arg(&late));
    let mut submit = cluster.command(&["submit", "--time=10m", "--id=night"]);
    let mut client = Node::spawn(submit.arg(cluster.path("in")).stdout(Stdio::null()));
    let run = |line: &[&str]| succeed(&mut cluster.command(line));
    let listed = || json(&run(&["jobs", "--json"]))["jobs"][0]["circuits"].clone();
    eventually("one is sent", || listed()["uploaded"] == 1);
    // The leader is sure to have the job.
    let leader = cluster.status()["control"]["leader"].clone();
    let leader = leader.as_str().unwrap();
    cluster.kill(leader);
    fs::write(late, fs::read(first).unwrap()).unwrap();
    assert!(client.0.wait().unwrap().success());
    eventually("both are searched", || {
        let job = json(&run(&["jobs", "night", "--json"]));
        (job["details"].as_array().unwrap().iter()).all(|it| it["two_qubit"].is_number())
    });
    run(&["stop", "night"]);
    let before = json(&run(&["wait", "night", "--json"]));

    assert!(cluster.down().status.success());
    let nodes = Vec::from_iter((0..5).map(|it| format!("node{it}")));
    for node in nodes.iter().filter(|it| *it != leader) {
        fs::remove_dir_all(cluster.path(node).join("data/control")).unwrap();
    }
    let _running = Vec::from_iter(nodes.iter().map(|it| cluster.run(it)));
    eventually("all nodes answer", || {
        let output = cluster.command(&["status", "--json"]).output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap_or_default();
        let nodes = status["nodes"].as_array().into_iter().flatten();
        nodes.filter(|it| it["state"] != "down").count() == 5
    });
    run(&["cluster", "recover"]);
    run(&["stop", "night"]);
    let job = json(&run(&["wait", "night", "--json"]));
    assert_eq!(job["details"][1]["state"], "final", "{job}");
    assert_eq!(job["two_qubit"], before["two_qubit"], "{job}");
    eventually("control has the result", || listed()["failed"] == 0);
}
