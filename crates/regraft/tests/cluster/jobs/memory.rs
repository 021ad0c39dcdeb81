//! What a job takes of its client's machine, and of the nodes.

use std::process::Command;

use crate::harness::{Cluster, Node, succeed};

/// The memory of a client once it has read so many circuits of 100,000 gates, in KiB.
fn memory_after(circuits: usize) -> u64 {
    let cluster = Cluster::new(1);
    let (inputs, last) = (cluster.path("in"), cluster.path("in/last.qasm"));
    std::fs::create_dir(&inputs).unwrap();
    let text = format!("OPENQASM 2.0; qreg q[1000]; {}", "h q;".repeat(100));
    for number in 0..circuits {
        std::fs::write(inputs.join(format!("{number}.qasm")), &text).unwrap();
    }
    succeed(Command::new("mkfifo").arg(&last));
    let mut command = cluster.command(&["optimize", "--time=1h", "--threads=1"]);
    let client = Node::spawn(command.arg(inputs).arg("--out").arg(cluster.path("out")));
    // A pipe has no size, so it is opened last.
    let _silent = std::fs::File::options().write(true).open(last).unwrap();
    let status = std::fs::read_to_string(format!("/proc/{}/status", client.0.id())).unwrap();
    let peak = status.split_once("VmHWM:").unwrap().1;
    peak.split_whitespace().next().unwrap().parse().unwrap()
}

#[test]
#[should_panic(expected = "the client's memory grows with the batch")]
fn known_issue_the_client_holds_every_circuit_in_memory() {
    let (few, many) = (memory_after(4), memory_after(100));
    assert!(
        2 * many < 3 * few,
        "the client's memory grows with the batch: {few} KiB, then {many}"
    );
}

#[test]
#[should_panic(expected = "a node's memory grows with every circuit in use")]
fn known_issue_a_node_has_no_bound_on_the_memory_of_its_circuits() {
    let cluster = Cluster::new(1);
    let memory_after = |circuits: usize| {
        (0..circuits).for_each(|_| drop(cluster.create_pairs(100_000)));
        let node = &cluster.status()["nodes"][0];
        node["memory_bytes"].as_u64().unwrap()
    };
    let (few, many) = (memory_after(2), memory_after(10));
    assert!(
        2 * many < 3 * few,
        "a node's memory grows with every circuit in use: {few} bytes, then {many}"
    );
}
