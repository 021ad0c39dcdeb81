//! Circuits and regions whose first stewards are lost before any worker has come to them.

use nix::sys::signal::Signal;
use serde_json::Value;

use crate::harness::{Cluster, Node, eventually, exchange, regraft, succeed};

/// The groups that workers search: the regions of each circuit that has any, or else its own.
fn searched_groups(cluster: &Cluster) -> Vec<Value> {
    let groups = |circuit: &Value| match circuit["regions"].as_array().unwrap() {
        regions if regions.is_empty() => vec![circuit.clone()],
        regions => regions.clone(),
    };
    let status = cluster.status();
    let circuits = status["circuits"].as_array().unwrap();
    circuits.iter().flat_map(groups).collect()
}

fn has_a_diff(cluster: &Cluster, group: &Value) -> bool {
    let id = group["group"].as_str().unwrap();
    let digest = exchange(
        &mut cluster.command(&["store", "digest", id, "--node=node2"]),
        &[],
    );
    digest[0]["diffs"].as_u64() > Some(0)
}

/// Two of five storing nodes get `signal` once the job is saved. So two groups in five lose their
/// first steward, and one in ten its second as well. Only then does the one worker start. One
/// circuit is large, so that it is never idle: it would then try every group.
fn every_group_is_searched(signal: Signal, circuits: usize, regions: usize) {
    let cluster = Cluster::new(6);
    let worker = "node5";
    cluster.kill(worker);
    super::await_down(&cluster, &[worker]);

    let (batch, groups) = (cluster.path("batch"), circuits * regions);
    std::fs::create_dir(&batch).unwrap();
    let generate = ["generate", "--shape=non-repeating", "--gates=10k", "--out"];
    succeed(regraft().args(generate).arg(batch.join("large.qasm")));
    let small = "OPENQASM 2.0; qreg q[2];".to_owned() + &"CX q[0],q[1];".repeat(40);
    for circuit in 1..circuits {
        std::fs::write(batch.join(format!("{circuit}.qasm")), &small).unwrap();
    }
    let mut optimize = cluster.command(&["optimize", "--time=10m", "--threads=2"]);
    optimize.arg(format!("--regions={regions}")).arg(batch);
    let _client = Node::spawn(optimize.arg("--out").arg(cluster.path("out")));
    let mut saved = Vec::new();
    eventually("the job is saved", || {
        saved = searched_groups(&cluster);
        saved.len() == groups && saved.iter().all(|it| it["input_cost"].is_object())
    });

    for node in ["node0", "node1"] {
        cluster.signal(node, signal);
    }
    let mut node = cluster.command(&["node", "--threads=1", "--name", worker]);
    let _worker = Node::spawn(node.arg("--data").arg(cluster.path(worker).join("data")));
    eventually("every group has a saved diff", || {
        let current = searched_groups(&cluster);
        saved.retain(
            |group| match current.iter().find(|it| it["group"] == group["group"]) {
                Some(now) => now["diffs_saved"] == 0,
                // A round ends early once its regions have nothing left to try.
                None => !has_a_diff(&cluster, group),
            },
        );
        saved.is_empty()
    });
}

#[test]
fn circuits_whose_first_stewards_are_dead_are_searched() {
    every_group_is_searched(Signal::SIGKILL, 100, 1);
}

#[test]
fn circuits_whose_first_stewards_are_paused_are_searched() {
    every_group_is_searched(Signal::SIGSTOP, 100, 1);
}

#[test]
fn regions_whose_first_stewards_are_dead_are_searched() {
    every_group_is_searched(Signal::SIGKILL, 25, 4);
}
