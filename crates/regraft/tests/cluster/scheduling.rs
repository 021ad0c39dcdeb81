//! Workers reach every circuit, and extraction does not depend on timing.

use std::io::{BufRead, BufReader};
use std::process::Stdio;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal;
use regraft_node::Client;
use serde_json::Value;

use crate::harness::{Cluster, Node, eventually, regraft, succeed};
use crate::jobs::Job;

#[test]
fn a_new_job_is_searched_while_the_only_worker_is_in_a_first_pass() {
    let cluster = Cluster::searching(1);
    cluster.kill("node0");
    let mut node = cluster.command(&["node", "--threads=1", "--name=node0"]);
    node.arg("--data").arg(cluster.path("node0/data"));
    node.env("REGRAFT_LOG", "regraft_worker=debug");
    let mut node = Node::spawn(node.stderr(Stdio::piped()));
    succeed(&mut cluster.command(&["status", "--wait=60s"]));
    let optimize = |name: &str, time| {
        let mut command = cluster.command(&["optimize", "--json", "--threads=1", "--time", time]);
        command.arg(cluster.path(name).with_extension("qasm"));
        command.arg("--out").arg(cluster.path(name));
        command
    };
    let generate = ["generate", "--gates=2M", "--family=lookup", "--out"];
    succeed(regraft().args(generate).arg(cluster.path("old.qasm")));
    let _old = Node::spawn(&mut optimize("old", "20m"));
    let mut log = BufReader::new(node.0.stderr.take().unwrap()).lines();
    assert!(log.any(|line| line.unwrap().contains("a first pass begins")));

    let text = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; cx q[0],q[1]; cx q[0],q[1];";
    std::fs::write(cluster.path("new.qasm"), text).unwrap();
    let report: Value =
        serde_json::from_slice(&succeed(&mut optimize("new", "30s")).stdout).unwrap();
    assert_eq!(report["circuits"][0]["after"]["two_qubit"], 0);
    assert_eq!(
        report["workers"][0]["name"], "node0/1",
        "{}",
        report["workers"]
    );
}

#[test]
fn a_worker_that_is_cut_off_with_an_exhausted_tile_searches_another_circuit() {
    let (cluster, runtime) = (Cluster::new(1), tokio::runtime::Runtime::new().unwrap());
    let (file, port) = (
        cluster.path("cluster.toml"),
        regraft_node::testing::reserved_address().port(),
    );
    let worker =
        format!("[[node]]\nname = 'w'\nhost = '127.0.0.1'\nport = {port}\nstore = false\n");
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap() + &worker).unwrap();
    let mut worker = cluster.command(&["node", "--threads=1", "--name=w"]);
    worker.arg("--data").arg(cluster.path("w"));
    worker.env("REGRAFT_LOG", "regraft_worker=debug");
    let _worker = Node::spawn(worker.stderr(std::fs::File::create(cluster.path("said")).unwrap()));
    succeed(&mut cluster.command(&["status", "--wait=60s"]));

    let inputs = cluster.path("in");
    std::fs::create_dir(&inputs).unwrap();
    let tiny = "OPENQASM 2.0; qreg q[2]; cx q[0],q[1]; cx q[0],q[1];";
    for number in 0..500 {
        std::fs::write(inputs.join(format!("{number}.qasm")), tiny).unwrap();
    }
    succeed(
        regraft()
            .args(["generate", "--gates=1500", "--out"])
            .arg(inputs.join("large.qasm")),
    );
    let mut client = cluster.command(&["optimize", "--time=10m", "--threads=1"]);
    client.arg(inputs).arg("--out").arg(cluster.path("out"));
    let _client = Node::spawn(client.stderr(Stdio::null()));
    // Each tiny circuit has its turn before the large one has another.
    eventually("it has gone on to the tiny circuits", || {
        let said = std::fs::read_to_string(cluster.path("said")).unwrap();
        let since = said.rsplit_once("large.qasm").unwrap_or_default().1;
        since.matches("a first pass begins").count() >= 20
    });
    cluster.signal("node0", Signal::SIGSTOP);

    let _entered = runtime.enter();
    let client = Client::connect(&regraft_node::Cluster::load(&file).unwrap()).unwrap();
    let searched_s = || {
        let status = runtime
            .block_on(client.status(&"w".parse().unwrap()))
            .unwrap();
        let mut readings = status.readings.into_iter();
        readings
            .find(|it| it.name == "search_seconds")
            .unwrap()
            .value
    };
    let before = searched_s();
    let mut last = (before, Instant::now());
    eventually("it has searched on", || {
        let now = searched_s();
        if now > last.0 {
            last = (now, Instant::now());
        }
        assert!(last.1.elapsed() < Duration::from_secs(10), "it idles");
        now > before + 0.2
    });
}

#[test]
fn a_read_of_the_best_gets_a_steward_for_an_old_group_after_a_start() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    (0..17).for_each(|more| _ = cluster.create_pairs(2 + more));
    let (replicas, saved) = (group.replicas(), group.save(&group.cancellations(0..1)));
    eventually("the diff is chosen", || {
        group.best()["cost"]["two_qubit"] == 0
    });
    group.expect_contents(&replicas, &saved);
    assert!(cluster.down().status.success());
    cluster.up(5);
    // Stewards that are there miss the first, since they cannot tell that it has weighed every diff.
    cluster.kill(replicas[0]);
    eventually("another steward takes over", || {
        group.best();
        let nodes = cluster.status()["nodes"].take();
        (0..5).any(|node| nodes[node]["readings"]["takeovers"] == 1.0)
    });
}

/// All of so many `nodes` are killed, and the last does not come back. Then the `operator` has a turn.
fn rounds_go_on_after_a_restart(nodes: usize, is_blackout: bool, operator: impl FnOnce(&Cluster)) {
    let cluster = Cluster::searching(nodes);
    (0..nodes).for_each(|node| cluster.kill(&format!("node{node}")));
    if is_blackout {
        cluster.cut_power((0..nodes).map(|node| format!("node{node}")));
    }
    let start = |node| {
        let name = format!("node{node}");
        let mut command = cluster.command(&["node", "--threads=1", "--name", &name]);
        Node::spawn(command.arg("--data").arg(cluster.path(&name).join("data")))
    };
    let _nodes = Vec::from_iter((0..nodes - 1).map(start));
    eventually("the others run", || {
        let mut ask = cluster.command(&["status", "--json"]);
        let status: Value =
            serde_json::from_slice(&ask.output().unwrap().stdout).unwrap_or_default();
        (0..nodes - 1).all(|node| status["nodes"][node]["readings"].is_object())
    });
    operator(&cluster);
    let _job = Job::start_with(&cluster, &["--time", "60s", "--regions", "3"]);
    eventually("the second round", || {
        cluster.status()["circuits"][0]["round"] == 2
    });
}

#[test]
fn rounds_go_on_after_a_restart_that_one_of_five_nodes_misses() {
    rounds_go_on_after_a_restart(5, false, |_| ());
}

#[test]
fn rounds_go_on_after_a_blackout_that_one_of_six_nodes_misses() {
    rounds_go_on_after_a_restart(6, true, |_| ());
}

#[test]
#[should_panic(expected = "never happened: the second round")]
fn known_issue_rounds_wait_after_a_blackout_that_one_of_five_nodes_misses() {
    rounds_go_on_after_a_restart(5, true, |_| ());
}

/// Two of the four disks may be old, so four of five voters cannot show that they have every decision.
#[test]
fn rounds_go_on_after_a_blackout_that_one_of_five_nodes_misses_once_control_is_recovered() {
    rounds_go_on_after_a_restart(5, true, |cluster| {
        eventually("status says what control waits for", || {
            let status = cluster.status();
            assert!(status["control"]["leader"].is_null());
            let advice = status["advice"].to_string();
            advice.contains("Start node4 with") && advice.contains("cluster recover")
        });
        succeed(&mut cluster.command(&["cluster", "recover"]));
    });
}
