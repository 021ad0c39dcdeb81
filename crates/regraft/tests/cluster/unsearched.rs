//! A fault that keeps a circuit from being searched never looks like success.

mod lasting;
mod slow_answers;
mod stewards;
mod wardens;

use std::net::TcpListener;
use std::process::{Command, Output, Stdio};
use std::sync::Arc;

use regraft_control::Condition;
use regraft_node::{BoxFuture, Bytes, GroupHandle, Host, Reading, Service, Startup};
use regraft_store::GroupId;
use serde_json::Value;

use crate::harness::{Cluster, Node, Probe, eventually, regraft, succeed};
use crate::jobs::Job;
use crate::jobs::shortage::claim_all_but;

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

/// A built-in library loads at once, so such a time may run out at any step.
#[test]
fn a_time_that_is_too_short_for_any_search_is_not_blamed_on_the_cluster() {
    let cluster = Cluster::searching(1);
    for time in ["1ms", "5ms", "25ms"] {
        let output = optimize(&cluster, time).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(
            output.status.success() || said.contains("--time ran out"),
            "{time}: {said}"
        );
    }
}

#[test]
fn a_silent_cluster_is_blamed_only_if_it_had_the_time_to_answer() {
    let cluster = Cluster::new(1);
    cluster.signal("node0", nix::sys::signal::SIGSTOP);
    let outputs = ["300ms", "4s"].map(|time| optimize(&cluster, time).output().unwrap());
    cluster.signal("node0", nix::sys::signal::SIGCONT);
    for (output, cause) in outputs
        .iter()
        .zip(["--time ran out", "cannot reach the cluster"])
    {
        let said = String::from_utf8_lossy(&output.stderr);
        assert!(said.contains(cause), "{said}");
    }
}

#[test]
fn a_time_that_loading_has_used_up_is_not_blamed_on_the_cluster() {
    // Only a library that has not been prepared takes that long.
    let rules = concat!(
        env!("CARGO_MANIFEST_DIR"),
        "/../model/rules/libraries/h-x-rz-cx.rules"
    );
    let (cluster, text) = (Cluster::new(1), std::fs::read_to_string(rules).unwrap());
    std::fs::write(cluster.path("own.rules"), text + "# edited\n").unwrap();
    let mut command = optimize(&cluster, "5ms");
    command
        .env("REGRAFT_CACHE", "")
        .arg("--rules")
        .arg(cluster.path("own.rules"));
    let output = command.output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(
        said.contains("time ran out") && !said.contains("cluster"),
        "{said}"
    );
}

/// Writes a cluster file for `node` alone, which seeks the others at ports where nothing ever answers.
fn write_island(cluster: &Cluster, node: &str) -> Vec<TcpListener> {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let mut text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    let mut silent = Vec::new();
    for member in file.members().iter().filter(|it| it.name.as_str() != node) {
        let listener = TcpListener::bind((&*member.host, 0)).unwrap();
        let ports = [member.port, listener.local_addr().unwrap().port()];
        let [own, other] = ports.map(|port| format!("port = {port}\n"));
        text = text.replace(&own, &other);
        silent.push(listener);
    }
    std::fs::write(cluster.path(&format!("{node}.toml")), text).unwrap();
    silent
}

/// Starts `node` with a cluster file of its own, and its `data` in this folder.
fn start_apart(cluster: &Cluster, node: &str, threads: &str, data: &str) -> Node {
    let mut command = regraft();
    command.args(["node", "--threads", threads, "--name", node, "--cluster"]);
    command.arg(cluster.path(&format!("{node}.toml")));
    Node::spawn(command.arg("--data").arg(cluster.path(data)))
}

/// Starts a running `node` anew, so that [`write_island`] can cut it off.
fn restart_apart(cluster: &Cluster, node: &str, threads: &str) -> Node {
    cluster.kill(node);
    let own = cluster.path(&format!("{node}.toml"));
    std::fs::copy(cluster.path("cluster.toml"), own).unwrap();
    start_apart(cluster, node, threads, &format!("{node}/data"))
}

/// Waits until control takes `nodes` to be down.
fn await_down(cluster: &Cluster, nodes: &[&str]) {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let client = runtime.block_on(async { regraft_node::Client::connect(&file).unwrap() });
    eventually("control misses them", || {
        runtime.block_on(client.overview()).is_ok_and(|overview| {
            let mut up = overview.nodes.iter().filter(|(_, it)| it.is_up());
            up.all(|(_, it)| !nodes.contains(&it.profile.name.as_str()))
        })
    });
}

fn holders(cluster: &Cluster) -> Vec<String> {
    serde_json::from_value(cluster.status()["circuits"][0]["replicas"].clone()).unwrap_or_default()
}

/// A majority of the circuit's replicas, without the starved one of eight nodes.
fn three_holders(cluster: &Cluster) -> Vec<String> {
    holders(cluster)
        .into_iter()
        .filter(|it| it != "node7")
        .take(3)
        .collect()
}

fn await_move(cluster: &Cluster, from: &[String]) {
    eventually("the group moves", || {
        let holders = holders(cluster);
        holders.len() == 5 && !holders.iter().any(|it| from.contains(it))
    });
}

#[test]
fn workers_that_cannot_reach_the_store_are_a_fault() {
    let cluster = Cluster::new(5);
    // It is the only node that searches.
    let _node = restart_apart(&cluster, "node4", "1");
    succeed(&mut cluster.command(&["status", "--wait=60s"]));
    let _silent = write_island(&cluster, "node4");
    await_down(&cluster, &["node4"]);
    let output = optimize(&cluster, "12s").output().unwrap();
    expect_fault(&output, "node4");
}

#[test]
fn nodes_that_die_before_any_search_are_named() {
    let cluster = Cluster::new(5);
    let client = optimize(&cluster, "8s").spawn().unwrap();
    eventually("the circuit is saved", || {
        cluster.status()["circuits"][0]["input_cost"].is_object()
    });
    cluster.kill_all(&cluster.voters_and_others().0);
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

/// Does `work` while the last node has such a thread.
fn with_starved_node<T>(cluster: &Cluster, work: impl FnOnce(&regraft_node::Cluster) -> T) -> T {
    with_service(cluster, Arc::new(Starved), work)
}

/// Does `work` while the last node runs in this process, with this `service`.
fn with_service<T>(
    cluster: &Cluster,
    service: Arc<dyn Service>,
    work: impl FnOnce(&regraft_node::Cluster) -> T,
) -> T {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let member = file.members().last().unwrap();
    let (name, startup) = (
        &member.name,
        Startup {
            member: member.clone(),
            threads: 1,
            import: None,
        },
    );
    cluster.kill(name.as_str());
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _within = runtime.enter();
    let host = Host::start_with(&file, &cluster.path(&format!("{name}/data")), startup).unwrap();
    host.set_service(service);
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

/// Its 100 circuits would need 21 s.
#[test]
fn a_short_batch_that_stands_still_is_a_fault() {
    let cluster = Cluster::new(1);
    let mut batch = optimize(&cluster, "20s");
    for copy in (1..100).map(|number| cluster.path(&format!("a{number}.qasm"))) {
        std::fs::copy(cluster.path("a.qasm"), &copy).unwrap();
        batch.arg(copy);
    }
    let output = with_starved_node(&cluster, |_| batch.output().unwrap());
    expect_fault(&output, "though the job had the time");
}

#[test]
fn carried_gain_does_not_hide_that_nothing_searches() {
    let cluster = Cluster::new(3);
    let blocks = "h q[0];\ncx q[0],q[1];\ncx q[0],q[1];\nbarrier q;\n".repeat(20);
    let text = format!("OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];\n{blocks}");
    std::fs::write(cluster.path("a.qasm"), text).unwrap();
    let night = ["optimize", "a.qasm", "--out=out", "--json", "--threads=2"];
    succeed(
        regraft()
            .args(night)
            .arg("--tries=2M")
            .current_dir(cluster.path("")),
    );
    for regions in ["--regions=1", "--regions=3"] {
        let mut command = cluster.command(&night);
        command.args(["--from=out", "--time=6s", regions]);
        let output = command.current_dir(cluster.path("")).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        let result = &serde_json::from_slice::<Value>(&output.stdout).unwrap()["circuits"][0];
        assert_eq!(result["fault"], "no node that answers has a search thread");
        assert!(
            result["carried"] == 40 && result["gain"]["saved"] == 0,
            "{result}"
        );
        let files = ["verify", "a.qasm", "out/a.qasm", "out/a.proof"];
        succeed(regraft().args(files).current_dir(cluster.path("")));
    }
}

#[test]
fn nodes_that_die_before_any_search_are_named_though_the_circuit_has_moved() {
    let cluster = Cluster::new(8);
    let output = with_starved_node(&cluster, |_| {
        let client = optimize(&cluster, "40s").spawn().unwrap();
        eventually("the circuit is saved", || {
            cluster.status()["circuits"][0]["input_cost"].is_object()
        });
        let dead = three_holders(&cluster);
        cluster.kill_all(&dead);
        await_move(&cluster, &dead);
        client.wait_with_output().unwrap()
    });
    expect_fault(&output, "control does not hear node");
}

#[test]
fn a_circuit_that_waits_for_memory_does_not_blame_busy_nodes() {
    let cluster = Cluster::new(1);
    let said = with_starved_node(&cluster, |_| {
        std::thread::scope(|scope| scope.spawn(|| claim_all_but(&cluster, 0)).join().unwrap());
        let mut command = optimize(&cluster, "12s");
        let text = format!("OPENQASM 2.0; qreg q[1000]; {}", "h q;".repeat(5));
        std::fs::write(cluster.path("a.qasm"), text).unwrap();
        String::from_utf8(command.output().unwrap().stderr).unwrap()
    });
    assert!(said.contains("memory") && !said.contains("busy"), "{said}");
}

#[test]
fn a_circuit_that_had_waited_for_memory_does_not_blame_busy_nodes() {
    let cluster = Cluster::new(1);
    let said = with_starved_node(&cluster, |_| {
        std::thread::scope(|scope| scope.spawn(|| claim_all_but(&cluster, 0)).join().unwrap());
        let mut command = optimize(&cluster, "12s");
        let text = format!("OPENQASM 2.0; qreg q[1000]; {}", "h q;".repeat(5));
        std::fs::write(cluster.path("a.qasm"), text).unwrap();
        let client = command.spawn().unwrap();
        eventually("the circuit is sent", || {
            let jobs = cluster.command(&["jobs", "--json"]).output().unwrap();
            String::from_utf8_lossy(&jobs.stdout).contains(r#""uploaded": 1"#)
        });
        // The length of the shortage.
        std::thread::sleep(std::time::Duration::from_secs(4));
        crate::harness::succeed(&mut cluster.command(&["cluster", "delete", "rest"]));
        String::from_utf8(client.wait_with_output().unwrap().stderr).unwrap()
    });
    let error = said.lines().find(|it| it.starts_with("error: "));
    assert!(
        error.is_some_and(|it| it.contains("lacks the memory")),
        "{said}"
    );
}

#[test]
fn one_dead_machine_of_three_is_named() {
    let cluster = Cluster::new(3);
    with_starved_node(&cluster, |file| {
        let client = optimize(&cluster, "20s").spawn().unwrap();
        eventually("the circuit is saved", || {
            let circuit = &cluster.status()["circuits"][0];
            circuit["input_cost"].is_object() && circuit["ready_replicas"] == 3
        });
        let dead = file.members()[0].name.as_str();
        cluster.kill(dead);
        expect_fault(&client.wait_with_output().unwrap(), dead);
    });
}

#[test]
fn a_group_that_answers_and_cannot_save_is_moved_and_its_nodes_are_named() {
    let cluster = Cluster::new(8);
    let _nodes =
        Vec::from_iter((0..7).map(|it| restart_apart(&cluster, &format!("node{it}"), "0")));
    with_starved_node(&cluster, |_| {
        let client = optimize(&cluster, "40s").spawn().unwrap();
        eventually("the circuit is saved", || {
            let circuit = &cluster.status()["circuits"][0];
            circuit["input_cost"].is_object() && circuit["ready_replicas"] == 5
        });
        let mute = three_holders(&cluster);
        let _silent = Vec::from_iter(mute.iter().map(|node| write_island(&cluster, node)));
        await_move(&cluster, &mute);
        expect_fault(&client.wait_with_output().unwrap(), &mute[0]);
    });
}

#[test]
fn a_new_group_is_not_placed_on_nodes_that_answer_and_cannot_call() {
    let (_nodes, cluster) = partable(8, "0");
    let mute = ["node0", "node3", "node6"];
    let _silent = mute.map(|node| write_island(&cluster, node));
    let probe = Probe::new(&cluster);
    eventually("control misses them", || {
        let is_missed = |node| matches!(probe.condition(node), Some(Condition::Down { .. }));
        mute.into_iter().all(is_missed)
    });
    let group = cluster.create_pairs(1);
    let replicas = group.replicas();
    assert!(!replicas.iter().any(|it| mute.contains(it)), "{replicas:?}");
}

/// Nodes with so many search `threads` each, which [`write_island`] can part.
fn partable(count: usize, threads: &str) -> (Vec<Node>, Cluster) {
    let cluster = Cluster::new(count);
    assert!(cluster.down().status.success());
    let nodes = Vec::from_iter((0..count).map(|node| {
        let (node, file) = (format!("node{node}"), cluster.path("cluster.toml"));
        std::fs::copy(file, cluster.path(&format!("{node}.toml"))).unwrap();
        start_apart(&cluster, &node, threads, &format!("{node}/data"))
    }));
    succeed(&mut cluster.command(&["status", "--wait=60s"]));
    (nodes, cluster)
}

/// Leaves each node answering clients, and reaching no other node.
fn isolate(cluster: &Cluster) -> Vec<TcpListener> {
    Vec::from_iter((0..5).flat_map(|node| write_island(cluster, &format!("node{node}"))))
}

#[test]
fn a_group_that_stops_saving_after_its_first_gain_and_cannot_move_is_a_fault() {
    let (_nodes, cluster) = partable(5, "1");
    let mut job = Job::start_with(&cluster, &["--time=40s"]);
    job.improves_on(i64::MAX);
    let _silent = isolate(&cluster);
    assert_eq!(job.client.wait().unwrap().code(), Some(1));
    let fault = job.verified()["fault"].to_string();
    assert!(fault.contains("control has no leader"), "{fault}");
}

#[test]
fn a_wait_fails_while_idle_nodes_cannot_reach_each_other() {
    let (_nodes, cluster) = partable(5, "0");
    let _silent = isolate(&cluster);
    eventually("the wait fails", || {
        let output = cluster.command(&["status", "--wait=0s"]).output().unwrap();
        output.status.code() == Some(1)
            && String::from_utf8_lossy(&output.stderr).contains("error: control has no")
    });
    for node in 0..5 {
        let own = cluster.path(&format!("node{node}.toml"));
        std::fs::copy(cluster.path("cluster.toml"), own).unwrap();
    }
    succeed(&mut cluster.command(&["status", "--wait=60s"]));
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

#[test]
fn a_wait_with_a_short_timeout_does_not_blame_a_silent_node_on_its_peers() {
    let cluster = Cluster::new(5);
    cluster.signal("node3", nix::sys::signal::SIGSTOP);
    let mut wait = cluster.command(&["status", "--wait=0s", "--timeout=1s"]);
    let said = String::from_utf8(wait.output().unwrap().stderr).unwrap();
    assert!(said.contains("node3 is down"), "{said}");
    assert_eq!(said.matches("is down").count(), 1, "{said}");
}
