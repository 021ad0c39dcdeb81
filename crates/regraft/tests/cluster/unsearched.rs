//! A fault that keeps a circuit from being searched never looks like success.

use std::process::{Command, Output, Stdio};

use serde_json::Value;

use crate::harness::{Cluster, eventually};

fn optimize(cluster: &Cluster, time: &str) -> Command {
    let input = cluster.path("a.qasm");
    let text = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];\ncx q[0],q[1];\ncx q[0],q[1];\n";
    std::fs::write(&input, text).unwrap();
    let mut command = cluster.command(&["optimize", "--json", "--time", time]);
    command.arg(input).arg("--out").arg(cluster.path("out"));
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    command
}

#[track_caller]
fn expect_fault(output: &Output, cause: &str) {
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    let circuit = &report["circuits"][0];
    assert_eq!(circuit["stopped"], "fault");
    assert_eq!(circuit["after"]["two_qubit"], 2, "the input is written");
    let fault = circuit["fault"].as_str().unwrap();
    assert!(fault.contains(cause), "{fault}");
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        said.contains("error: a.qasm") && said.contains(fault),
        "{said}"
    );
}

#[test]
fn a_cluster_with_no_search_thread_is_a_fault() {
    let cluster = Cluster::new(5);
    let output = optimize(&cluster, "4s").output().unwrap();
    expect_fault(&output, "no node that answers has a search thread");
}

#[test]
fn nodes_that_die_before_any_search_are_named() {
    let cluster = Cluster::new(5);
    let client = optimize(&cluster, "8s").spawn().unwrap();
    eventually("the circuit is saved", || {
        cluster.status()["circuits"][0]["input_cost"].is_object()
    });
    (0..5).for_each(|node| cluster.kill(&format!("node{node}")));
    expect_fault(&client.wait_with_output().unwrap(), "cannot reach node");
}

#[test]
fn a_wait_that_runs_out_names_the_nodes_that_are_not_ready() {
    let cluster = Cluster::new(5);
    let wait = |time| {
        cluster
            .command(&["status", "--wait", time])
            .output()
            .unwrap()
    };
    assert_eq!(wait("1m").status.code(), Some(0));
    cluster.kill("node3");
    let output = wait("1s");
    assert_eq!(output.status.code(), Some(1), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("node3 is down"));
    assert!(String::from_utf8_lossy(&output.stdout).contains("node4"));
}
