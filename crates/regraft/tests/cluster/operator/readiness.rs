//! `ready` means that a node has its data, and `status` says what to do when one has not.

use std::net::TcpListener;
use std::thread::{scope, sleep};
use std::time::Duration;

use regraft_node::testing::reserved_address;
use serde_json::json;

use super::{expect_failure, expect_success, file_of, init, items, wait};
use crate::harness::{Cluster, Node, eventually, exchange, regraft, strings, succeed};
use crate::jobs::Job;
use crate::jobs::shortage::claim_all_but;
use crate::jobs::submitted::{Submitted, generate};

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
fn a_node_that_was_cut_from_the_file_by_hand_stays_a_member_and_is_missed() {
    let cluster = Cluster::new(5);
    cluster.create_pairs(1);
    let text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    let (kept, _node4) = text.rsplit_once("[[node]]").unwrap();
    std::fs::write(cluster.path("cluster.toml"), kept).unwrap();
    expect_success(wait(&cluster, "1m"));
    cluster.kill("node4");
    expect_failure(wait(&cluster, "1s"), 1, "node4 is down");
    assert_eq!(cluster.status()["missing_nodes"], json!(["node4"]));
}

#[test]
fn status_names_the_machines_to_start_when_the_ready_replicas_share_one() {
    let cluster = Cluster::new(5);
    cluster.create_pairs(1);
    expect_success(init(&cluster, |it| it[4].machine = it[0].machine.clone()));
    expect_success(wait(&cluster, "1m"));
    cluster.kill("node2");
    cluster.kill("node3");
    let line = |node| format!("start or replace {node}: without it saves wait in 1 group");
    let status = cluster.status();
    let mut advice = strings(&status["advice"]);
    // Those two come once control has missed the nodes.
    advice.retain(|it| !it.contains("control") && !it.starts_with("replicas are lacking"));
    assert_eq!(advice, ["node2", "node3"].map(line));
}

#[test]
fn a_wait_names_a_node_that_is_cut_off_though_the_others_can_save() {
    expect_cut_off_node_named(&Cluster::new(5), "between control and node0");
}

#[test]
fn a_wait_names_a_replica_that_is_cut_off_though_the_others_can_save() {
    let cluster = Cluster::new(5);
    cluster.create_pairs(1);
    expect_cut_off_node_named(&cluster, "between node0 and its peers");
}

/// Leaves `node0` able to call no other node. A wait must then fail, and ask for these `links`.
fn expect_cut_off_node_named(cluster: &Cluster, links: &str) {
    let own = cluster.path("own.toml");
    let mut text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    std::fs::write(&own, &text).unwrap();
    cluster.kill("node0");
    let mut node = regraft();
    node.args(["node", "--threads=0", "--name=node0", "--cluster"]);
    let _node = Node::spawn(node.arg(&own).arg("--data").arg(cluster.path("node0/data")));
    expect_success(wait(cluster, "1m"));
    for peer in &file_of(cluster).members()[1..] {
        let [old, new] = [peer.port, reserved_address().port()].map(|it| format!("port = {it}\n"));
        text = text.replace(&old, &new);
    }
    std::fs::write(&own, text).unwrap();
    eventually("the wait fails for its links", || {
        let said = String::from_utf8(wait(cluster, "0s").stderr).unwrap();
        said.contains(&format!("error: mend the links {links}"))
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

#[test]
fn a_cut_circuit_has_no_cost_until_its_regions_are_sent() {
    let cluster = Cluster::new(3);
    let empty = cluster.create("");
    claim_all_but(&cluster, 0);
    generate(&cluster, "a.qasm", "20000");
    let job = Submitted::new(&cluster, &["--regions=2"]);
    let costs = |job: &str| {
        let status = cluster.status();
        let row = items(&status["circuits"])
            .iter()
            .find(|it| it["job"] == job);
        ["input_cost", "best_cost"].map(|cost| row.and_then(|it| it[cost]["two_qubit"].as_i64()))
    };
    assert_eq!(costs(empty.field("job")), [Some(0); 2]);
    assert_eq!(costs(&job.id), [None; 2]);
    succeed(&mut cluster.command(&["cluster", "delete", "rest"]));
    let mut first = [None; 2];
    eventually("it has a cost", || {
        first = costs(&job.id);
        first != [None; 2]
    });
    assert_eq!(first, [job.status()["two_qubit_before"].as_i64(); 2]);
}
