//! Every fresh read keeps to the catalogue's record of a final result.

use std::process::Command;

use regraft_circuit::read_qasm;
use regraft_job::announcement::Announcement;
use regraft_node::Client;
use regraft_rules::Library;
use regraft_store::{Input, Wire};
use tokio::runtime::Runtime;

use super::PAIRS;
use crate::harness::{Cluster, eventually, exchange, succeed};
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

#[test]
fn a_circuit_that_was_never_opened_does_not_read_as_fresh() {
    let (cluster, library) = (Cluster::new(3), Library::builtin());
    let input = read_qasm(PAIRS.as_bytes(), library.gate_set())
        .unwrap()
        .circuit;
    let packed = Input {
        library: &library,
        circuit: &input,
        frame: &[],
        coupling: None,
    };
    let (group, batches) = packed.pack([1; 16]);
    // As a client does that is stopped before it has saved what it carries.
    Runtime::new().unwrap().block_on(async {
        let (client, note) = (
            connect(&cluster),
            Announcement::Inputs(vec!["a.qasm".into()]),
        );
        client
            .announce("job", note.to_bytes().into())
            .await
            .unwrap();
        let spec = client
            .found_for("job", "a.qasm", group, &input)
            .await
            .unwrap();
        client.save_input(&spec, batches).await.unwrap();
    });
    let best = exchange(
        &mut cluster.command(&["store", "best", &group.to_string()]),
        &[],
    );
    assert_eq!(best[0]["stale"], true);
}
