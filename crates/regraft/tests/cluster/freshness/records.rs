//! Every read keeps to control's record of a final result, and of the best that has been read.

use std::process::Command;

use crate::harness::{Cluster, Group, eventually, exchange, succeed};
use crate::jobs::Job;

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
        let digest = exchange(store("digest").args(["--node", "node0"]), &[]);
        digest[0]["selections"].as_u64() > Some(0)
    });
    let shown = best();
    assert!(
        shown["stale"] == true && shown["selection"].is_null(),
        "{shown}"
    );

    let _fifth = cluster.run("node4");
    eventually("the best is fresh again", || best()["stale"] == false);
    assert!(best()["selection"].is_null());
    let fetched = job.fetch(&circuit, "1m");
    assert!(
        fetched["stale"] == false && fetched["after"] == last["after"],
        "{fetched}"
    );
}

#[test]
fn a_stored_group_that_goes_back_to_before_a_fresh_read_is_stale_until_it_has_that_gain_again() {
    go_back_to_before(|_, group| group.best());
}

#[test]
fn a_stored_group_that_goes_back_to_before_a_fresh_export_is_stale() {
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
    let said = cluster.command(&["status", "--wait=0s"]).output().unwrap();
    assert!(
        String::from_utf8_lossy(&said.stderr).contains("has lost part of job"),
        "{said:?}"
    );
    group.save(&group.cancellations(0..1));
    assert_eq!(group.best()["stale"], false);
}
