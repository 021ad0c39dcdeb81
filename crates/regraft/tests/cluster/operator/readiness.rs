//! `ready` means that a node has its data, and `status` says what to do when one has not.

use std::net::TcpListener;
use std::thread::{scope, sleep};
use std::time::Duration;

use regraft_circuit::Circuit;
use regraft_node::Client;
use regraft_node::testing::reserved_address;
use regraft_rules::Library;
use regraft_store::Input;
use serde_json::{Value, json};

use super::growing::run_with;
use super::{expect_failure, expect_success, file_of, init, wait};
use crate::harness::{Cluster, eventually, exchange, regraft, succeed};
use crate::jobs::Job;

#[test]
fn a_node_whose_replica_cannot_run_is_not_ready() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    cluster.kill("node2");
    std::fs::remove_dir_all(group.folder("node2")).unwrap();
    std::fs::write(group.folder("node2"), "in the way").unwrap();
    let _node = cluster.run("node2");
    eventually("the replica stops", || {
        let stopped = &cluster.status()["nodes"][2]["stopped_replicas"];
        stopped.as_object().is_some_and(|all| !all.is_empty())
    });
    expect_failure(wait(&cluster, "1s"), 1, "node2 is recovering");
}

#[test]
fn a_node_that_was_cut_from_the_file_by_hand_is_missed() {
    let cluster = Cluster::new(5);
    cluster.up(6);
    cluster.create_pairs(1);
    let text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    let (kept, _node5) = text.rsplit_once("[[node]]").unwrap();
    std::fs::write(cluster.path("cluster.toml"), kept).unwrap();
    expect_failure(wait(&cluster, "1s"), 1, "node5 holds kept jobs");
    let advice = "put node5 back in the cluster file and start it: it holds 1 circuit";
    assert_eq!(cluster.status()["advice"], json!([advice]));
}

#[test]
fn status_names_the_machines_to_start_when_the_ready_replicas_share_one() {
    let cluster = Cluster::new(5);
    cluster.create_pairs(1);
    expect_success(init(&cluster, |it| it[4].machine = it[0].machine.clone()));
    expect_success(wait(&cluster, "1m"));
    cluster.kill("node2");
    cluster.kill("node3");
    let line = |node| {
        format!("start or replace {node}: without it saves wait in the catalogue and 1 circuit")
    };
    let advice = Value::from_iter(["node2", "node3"].map(line));
    assert_eq!(cluster.status()["advice"], advice);
}

#[test]
fn a_wait_names_a_node_that_is_cut_off_though_the_others_can_save() {
    let cluster = Cluster::new(5);
    let own = cluster.path("own.toml");
    let mut text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    std::fs::write(&own, &text).unwrap();
    cluster.kill("node0");
    let _node = run_with(&cluster, "node0", &own);
    expect_success(wait(&cluster, "1m"));
    for peer in &file_of(&cluster).members()[1..] {
        let [old, new] = [peer.port, reserved_address().port()].map(|it| format!("port = {it}\n"));
        text = text.replace(&old, &new);
    }
    std::fs::write(&own, text).unwrap();
    eventually("the wait fails for its links", || {
        let said = String::from_utf8(wait(&cluster, "0s").stderr).unwrap();
        said.contains("error: mend the links between node0 and its peers")
    });
}

#[test]
fn nodes_stay_ready_while_jobs_are_deleted() {
    let cluster = Cluster::new(3);
    let groups = [(); 8].map(|()| cluster.create_pairs(1));
    expect_success(wait(&cluster, "1m"));
    scope(|threads| {
        let survey = threads.spawn(|| wait(&cluster, "0s"));
        for group in &groups {
            succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
            // Spreads them over the survey. Any timing must pass.
            sleep(Duration::from_millis(150));
        }
        expect_success(survey.join().unwrap());
    });
}

#[test]
fn a_job_that_ends_while_status_waits_for_silent_nodes_has_lost_nothing() {
    let cluster = Cluster::new(3);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    let silent = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let mut text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    for port in silent.iter().map(|it| it.local_addr().unwrap().port()) {
        text += &format!("[[node]]\nname = 'n{port}'\nhost = '127.0.0.1'\nport = {port}\n");
        text += "store = false\n";
    }
    std::fs::write(cluster.path("wider.toml"), text).unwrap();
    let mut status = regraft();
    status.args(["status", "--json", "--timeout=5s", "--cluster"]);
    scope(|threads| {
        let survey = threads.spawn(|| succeed(status.arg(cluster.path("wider.toml"))));
        // Aims between the gap's end and that of the wait for the silent. Any timing must pass.
        sleep(Duration::from_millis(1300));
        let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
        assert_eq!(exchange(&mut save, &[diff])[0]["status"], "saved");
        job.interrupt();
        let said = String::from_utf8(survey.join().unwrap().stdout).unwrap();
        assert!(!said.contains("has lost"), "{said}");
    });
}

/// Saves what a client sends of a cut circuit beside its regions: a group with no gates.
#[tokio::main]
async fn begin_a_cut_circuit(cluster: &Cluster) {
    let client = Client::connect(&file_of(cluster)).unwrap();
    let input = Input {
        library: &Library::builtin(),
        circuit: &Circuit::new(2),
        frame: &[],
        coupling: None,
    };
    let (id, batches) = input.pack(rand::random());
    let group = client.found("night", "a.qasm", id).await.unwrap();
    client.save_input(&group, batches).await.unwrap();
}

#[test]
fn a_cut_circuit_has_no_cost_until_its_regions_are_sent() {
    let cluster = Cluster::new(3);
    begin_a_cut_circuit(&cluster);
    cluster.create("");
    let circuits = &cluster.status()["circuits"];
    assert_eq!(circuits[0]["job"], "night");
    for cost in ["input_cost", "best_cost"] {
        assert_eq!(circuits[0][cost], Value::Null);
        assert_eq!(circuits[1][cost]["two_qubit"], 0);
    }
}
