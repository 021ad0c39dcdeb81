//! A fault that keeps a circuit from being searched never looks like success.

use std::net::TcpListener;
use std::process::{Command, Output, Stdio};
use std::sync::Arc;

use regraft_node::{BoxFuture, Bytes, GroupHandle, Host, Reading, Service};
use regraft_store::GroupId;
use serde_json::Value;

use crate::harness::{Cluster, Node, eventually, regraft, succeed};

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
fn a_time_that_loading_has_used_up_is_not_blamed_on_the_cluster() {
    let output = optimize(&Cluster::new(1), "5ms").output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        !output.status.success() && said.contains("--time ran out"),
        "{said}"
    );
}

#[test]
fn workers_that_cannot_reach_the_store_are_a_fault() {
    let cluster = Cluster::new(5);
    cluster.kill("node4");
    // The only node that searches seeks the others at ports where nothing ever answers.
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let mut text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    let mut silent = Vec::new();
    for member in file
        .members()
        .iter()
        .filter(|it| it.name.as_str() != "node4")
    {
        let listener = TcpListener::bind((&*member.host, 0)).unwrap();
        let ports = [member.port, listener.local_addr().unwrap().port()];
        let [own, other] = ports.map(|port| format!("port = {port}\n"));
        text = text.replace(&own, &other);
        silent.push(listener);
    }
    std::fs::write(cluster.path("island.toml"), text).unwrap();
    let mut node = regraft();
    node.args(["node", "--threads=1", "--name=node4", "--cluster"]);
    node.arg(cluster.path("island.toml")).arg("--data");
    let _node = Node::spawn(node.arg(cluster.path("island")));
    eventually("the worker runs", || {
        cluster.status()["nodes"][4]["readings"]["workers"] == 1.0
    });
    let output = optimize(&cluster, "12s").output().unwrap();
    expect_fault(&output, "node4 cannot reach node");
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

/// Stands for a search thread that never gets a core.
struct Starved;

impl Service for Starved {
    fn group_ready(&self, _: GroupHandle) {}

    fn group_deleted(&self, _: GroupId) {}

    fn call(self: Arc<Self>, _: GroupId, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async { Bytes::new() })
    }

    fn readings(&self) -> Vec<Reading> {
        vec![Reading::gauge("workers", "Search threads", 1.0)]
    }
}

/// Does `work` while a node of the catalogue has such a thread.
fn with_starved_node<T>(cluster: &Cluster, work: impl FnOnce(&regraft_node::Cluster) -> T) -> T {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let name = file.catalogue_replicas().last().unwrap();
    cluster.kill(name.as_str());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _within = runtime.enter();
    let host = Host::start(&file, name, &cluster.path(&format!("{name}/data"))).unwrap();
    host.set_service(Arc::new(Starved));
    succeed(&mut cluster.command(&["status", "--wait=60s"]));
    let outcome = work(&file);
    host.shut_down();
    outcome
}

#[test]
fn a_circuit_that_had_ample_time_and_no_search_is_a_fault() {
    let cluster = Cluster::new(5);
    let output = with_starved_node(&cluster, |_| optimize(&cluster, "12s").output().unwrap());
    expect_fault(&output, "though the job had the time");
}

#[test]
fn nodes_that_die_before_any_search_are_named_though_the_circuit_has_moved() {
    let cluster = Cluster::new(8);
    let output = with_starved_node(&cluster, |file| {
        let client = optimize(&cluster, "40s").spawn().unwrap();
        eventually("the circuit is saved", || {
            cluster.status()["circuits"][0]["input_cost"].is_object()
        });
        // On eight machines every group has these three.
        let names = file.members().iter().map(|member| &member.name);
        let others = names.filter(|name| !file.catalogue_replicas().contains(name));
        others.for_each(|name| cluster.kill(name.as_str()));
        client.wait_with_output().unwrap()
    });
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains("it goes on from its checked best"), "{said}");
    expect_fault(&output, "cannot reach node");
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
