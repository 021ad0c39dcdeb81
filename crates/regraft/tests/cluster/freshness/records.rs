//! Every fresh read keeps to the catalogue's record of a final result.

use std::process::Command;

use regraft_circuit::{Cost, read_qasm};
use regraft_job::announcement::{Announcement, Entry, Part};
use regraft_node::{Client, GroupSpec};
use regraft_rules::Library;
use regraft_store::{Input, Wire};
use tokio::runtime::Runtime;

use super::PAIRS;
use crate::harness::{Cluster, Group, eventually, exchange, succeed};
use crate::jobs::Job;

pub fn connect(cluster: &Cluster) -> Client {
    Client::connect(&regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap()).unwrap()
}

#[test]
fn a_final_result_is_given_again_once_its_last_holder_is_back() {
    let cluster = Cluster::new(5);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    let store = |action| cluster.command(&["store", action, circuit["group"].as_str().unwrap()]);
    let (restored, away) = (["node0", "node1"], ["node2", "node3"]);
    let folders = restored.map(|node| ["data", "backup"].map(|it| cluster.path(node).join(it)));
    restored.iter().for_each(|node| cluster.kill(node));
    for folders in &folders {
        succeed(Command::new("cp").arg("-a").args(folders));
    }
    cluster.up(5);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    away.iter().for_each(|node| cluster.kill(node));
    job.interrupt();
    let last = job.verified();
    assert_eq!(last["stale"], false);

    (restored.iter().chain(&["node4"])).for_each(|node| cluster.kill(node));
    for [data, backup] in folders {
        std::fs::remove_dir_all(&data).unwrap();
        std::fs::rename(backup, data).unwrap();
    }
    let _four = Vec::from_iter(restored.iter().chain(&away).map(|node| cluster.run(node)));
    let saved = exchange(store("save").arg("--timeout=1m"), &[diff]);
    assert_eq!(saved[0]["status"], "saved");
    let best = || exchange(store("best").arg("--timeout=1m"), &[]).remove(0);
    eventually("the four beat the final result", || {
        let best = best();
        assert_eq!(best["stale"], true);
        best["cost"]["gates"] == 0
    });

    let _fifth = cluster.run("node4");
    eventually("the best is fresh again", || best()["stale"] == false);
    assert!(best()["selection"].is_null());
    let fetched = job.fetch(&circuit, "1m");
    assert!(
        fetched["stale"] == false && fetched["after"] == last["after"],
        "{fetched}"
    );
}

/// Saves the input of a job in a new group, as its client does at each attempt before it opens that.
async fn attempt(client: &Client, salt: u8) -> GroupSpec {
    let library = Library::builtin();
    let input = read_qasm(PAIRS.as_bytes(), library.gate_set()).unwrap();
    let packed = Input {
        library: &library,
        circuit: &input.circuit,
        frame: &[],
        coupling: None,
    };
    let (group, batches) = packed.pack([salt; 16]);
    let note = Announcement::Inputs(vec!["a.qasm".into()]).to_bytes();
    client.announce("job", note.into()).await.unwrap();
    let spec = client.found("job", "a.qasm", group).await.unwrap();
    client.save_input(&spec, batches).await.unwrap();
    spec
}

#[test]
fn a_circuit_that_was_never_opened_does_not_read_as_fresh() {
    let cluster = Cluster::new(3);
    let group = Runtime::new()
        .unwrap()
        .block_on(async { attempt(&connect(&cluster), 1).await });
    let mut read = cluster.command(&["store", "best", &group.id.to_string()]);
    assert_eq!(exchange(&mut read, &[])[0]["stale"], true);
}

#[test]
fn a_circuit_whose_saving_was_tried_again_has_one_group() {
    let (cluster, runtime) = (Cluster::new(3), Runtime::new().unwrap());
    let _within = runtime.enter();
    let client = connect(&cluster);
    let [_, second] = [1, 2].map(|salt| runtime.block_on(attempt(&client, salt)));
    let shown_group = || {
        let status = cluster.status();
        assert_eq!(status["circuits"].as_array().unwrap().len(), 1, "{status}");
        status["circuits"][0]["group"].clone()
    };
    shown_group();
    let entry = Entry {
        spec: second.clone(),
        ..Entry::unsaved("a.qasm".into(), Cost::ZERO)
    };
    let open = Announcement::Open(Part {
        submitted_ms: 0,
        until_ms: 0,
        seed: 0,
        job_circuits: 1,
        job_gates: 0,
        circuits: vec![entry],
    });
    runtime
        .block_on(client.announce("job", open.to_bytes().into()))
        .unwrap();
    // The listing of an attempt that was given up may be saved late.
    runtime.block_on(attempt(&client, 3));
    assert_eq!(shown_group(), second.id.to_string());
}

#[test]
fn a_stored_group_that_goes_back_to_before_a_fresh_read_is_stale_until_it_has_that_gain_again() {
    go_back_to_before(|_, group| group.best());
}

#[test]
fn so_is_one_that_goes_back_to_before_a_fresh_export() {
    go_back_to_before(|cluster, group| {
        let files = ["circuit.qasm", "b.qasm", "b.proof"].map(|name| cluster.path(name));
        let mut export = cluster.command(&["store", "export", group.field("group")]);
        exchange(export.args(files), &[]).remove(0)
    });
}

fn go_back_to_before(read: fn(&Cluster, &Group) -> serde_json::Value) {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(1);
    let while_down = |work: fn(&std::path::Path, &std::path::Path)| {
        assert!(cluster.down().status.success());
        for node in group.replicas() {
            work(&group.folder(node), &cluster.path(node).join("backup"));
        }
        let nodes = Vec::from_iter(group.replicas().iter().map(|node| cluster.run(node)));
        eventually("the nodes are ready", || {
            let output = cluster.command(&["status", "--json"]).output().unwrap();
            let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
            (0..nodes.len()).all(|at| status["nodes"][at]["state"] == "ready")
        });
        nodes
    };
    let nodes = while_down(|data, backup| {
        succeed(Command::new("cp").arg("-a").args([data, backup]));
    });
    group.save(&group.cancellations(0..1));
    assert_eq!(read(&cluster, &group)["stale"], false);
    drop(nodes);
    let _nodes = while_down(|data, backup| {
        std::fs::remove_dir_all(data).unwrap();
        std::fs::rename(backup, data).unwrap();
    });
    assert_eq!(group.best()["stale"], true, "an older best is fresh");
    group.save(&group.cancellations(0..1));
    assert_eq!(group.best()["stale"], false);
}
