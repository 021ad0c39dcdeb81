//! What is called fresh, and what ends a job.

pub mod distance;
mod ending;
mod records;
mod spelling;

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use nix::sys::signal::Signal::SIGINT;
use nix::sys::signal::kill;
use nix::unistd::Pid;
use serde_json::{Value, json};

use crate::harness::{Cluster, Node, eventually, exchange, strings, succeed};
use crate::jobs::Job;

const PAIRS: &str = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];\n\
    cx q[0],q[1];\ncx q[0],q[1];\nh q[0];\ncx q[0],q[1];\n";

fn report(cluster: &Cluster, args: &[&str], out: &str) -> Value {
    let mut command = cluster.command(args);
    command.arg("--json").arg("--out").arg(cluster.path(out));
    serde_json::from_slice(&succeed(&mut command).stdout).unwrap()
}

/// Optimises a circuit that is soon exhausted, and returns the report.
fn exhaust(cluster: &Cluster) -> Value {
    let input = cluster.path("a.qasm");
    std::fs::write(&input, PAIRS).unwrap();
    report(
        cluster,
        &["optimize", input.to_str().unwrap(), "--time=10m"],
        "out",
    )
}

/// The cost that `fetch` reports in `out`, once `optimize` has put an input of cost 10 in the folder "out".
fn cost_fetched_into(out: &str) -> i64 {
    costs_fetched_into(out, "cz q[0],q[1];")[1]
}

/// The costs before and after, on which `optimize`, `fetch` and `verify` agree.
fn costs_fetched_into(out: &str, body: &str) -> [i64; 2] {
    let cluster = Cluster::searching(1);
    let [input, bare, rules] = ["a.qasm", "bare.rules", "own.rules"].map(|it| cluster.path(it));
    let library = "regraft-rules 1\ngate rz cost 0\ngate sx cost 1\ngate x cost 1\ngate cx cost 10\n\
        gate cz cost 10\ndefine h = rz(pi/2) 0; sx 0; rz(pi/2) 0\ncx 0 1; cx 0 1 -> nothing\n";
    std::fs::write(&bare, library).unwrap();
    let mut complete = crate::harness::regraft();
    succeed(
        complete
            .args(["rules", "complete"])
            .arg(bare)
            .arg("--out")
            .arg(&rules),
    );
    std::fs::write(&input, format!("OPENQASM 2.0; qreg q[2]; {body}")).unwrap();
    let [input, rules] = [&input, &rules].map(|it| it.to_str().unwrap());
    let run = report(
        &cluster,
        &["optimize", input, "--time=10m", "--rules", rules],
        "out",
    );
    let fetched = report(&cluster, &["fetch", run["job"].as_str().unwrap()], out);
    let costs = |it: &Value| ["before", "after"].map(|key| it[key]["two_qubit"].as_i64().unwrap());
    let mut verify = crate::harness::regraft();
    verify.args([
        "verify", input, "a.qasm", "a.proof", "--json", "--rules", rules,
    ]);
    let verdict = succeed(verify.current_dir(cluster.path(out))).stdout;
    let verified = costs(&serde_json::from_slice(&verdict).unwrap());
    assert_eq!(costs(&run["circuits"][0]), verified);
    assert_eq!(costs(&fetched["circuits"][0]), verified);
    verified
}

#[test]
fn fetch_keeps_the_unlowered_input_that_its_job_has_written() {
    assert_eq!(cost_fetched_into("out"), 10);
}

#[test]
fn a_fetched_result_is_no_dearer_than_its_input() {
    assert_eq!(cost_fetched_into("other"), 10);
}

#[test]
fn fetch_and_verify_count_an_input_in_the_librarys_own_gates() {
    let body = "cz q[0],q[1]; cx q[0],q[1]; cx q[0],q[1];";
    assert_eq!(costs_fetched_into("other", body)[0], 30);
}

fn best(cluster: &Cluster, group: &str) -> Value {
    exchange(
        &mut cluster.command(&["store", "best", group, "--timeout=3s"]),
        &[],
    )
    .remove(0)
}

#[test]
fn a_job_with_no_fault_ends_fresh_and_no_later_selection_changes_its_result() {
    let cluster = Cluster::searching(5);
    let run = exhaust(&cluster);
    let result = &run["circuits"][0];
    assert_eq!(
        (&result["after"]["two_qubit"], &result["stale"]),
        (&json!(1), &json!(false))
    );
    let status = cluster.status();
    let group = status["circuits"][0]["group"].as_str().unwrap();
    let last = best(&cluster, group);
    let late = json!({"added": [], "parent": last["selection"], "number": last["number"].as_u64().unwrap() + 1, "cost": last["cost"]});
    let answer = exchange(&mut cluster.command(&["store", "save", group]), &[late]).remove(0);
    assert_eq!(answer["status"], "saved", "{answer}");
    assert_eq!(best(&cluster, group), last);
    report(&cluster, &["fetch", run["job"].as_str().unwrap()], "late");
    for name in ["a.qasm", "a.proof"] {
        let [first, later] =
            ["out", "late"].map(|it| std::fs::read(cluster.path(it).join(name)).unwrap());
        assert_eq!(first, later);
    }
}

/// Kills most voters of eight nodes, but at most two of the `spared`.
fn kill_control(cluster: &Cluster, spared: &[&str]) {
    let (mut voters, _) = cluster.voters_and_others();
    voters.sort_by_key(|it| spared.contains(&it.as_str()));
    cluster.kill_all(&voters[..4]);
}

#[test]
fn without_control_a_final_result_is_fetched_and_its_reads_are_stale_until_that_is_back() {
    let cluster = Cluster::searching(8);
    let run = exhaust(&cluster);
    let circuit = cluster.status()["circuits"][0].take();
    let (id, replicas) = (
        circuit["group"].as_str().unwrap(),
        strings(&circuit["replicas"]),
    );
    let named = format!("{id}@{}", replicas.join(","));
    let marks = |turn: usize, timeout: &str| {
        let fetch = ["fetch", run["job"].as_str().unwrap(), timeout];
        let fetched = report(&cluster, &fetch, &format!("fetched{turn}"))["circuits"][0].take();
        assert_eq!(fetched["after"], run["circuits"][0]["after"]);
        let files = [
            "a.qasm".into(),
            format!("{turn}.qasm"),
            format!("{turn}.proof"),
        ];
        let mut export = cluster.command(&["store", "export", id, timeout]);
        let exported = exchange(export.args(files.map(|it| cluster.path(&it))), &[]).remove(0);
        let lines = [exported, best(&cluster, id), best(&cluster, &named)];
        assert!(
            lines.iter().all(|it| it["cost"]["two_qubit"] == 1),
            "{lines:?}"
        );
        let [exported, best, named] = lines;
        [fetched, exported, best, named].map(|it| it["stale"] == true)
    };
    kill_control(&cluster, &replicas);
    assert_eq!(marks(0, "--timeout=4s"), [false, false, true, true]);
    cluster.up(8);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    assert_eq!(marks(1, "--timeout=30s"), [false; 4]);
}

/// Only control knows whether its seats have moved, and what has been read before.
#[test]
fn a_stored_group_is_stale_without_control() {
    let cluster = Cluster::new(8);
    let group = cluster.create_pairs(1);
    group.save(&group.cancellations(0..1));
    assert_eq!(group.best()["stale"], false);
    kill_control(&cluster, &group.replicas());
    let best = group.best();
    assert!(
        best["stale"] == true && best["cost"]["gates"] == 0,
        "{best}"
    );
}

#[test]
fn a_list_that_leaves_nodes_out_makes_no_majority_of_the_rest() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    let (replicas, id) = (
        group.replicas(),
        group.field("group").split('@').next().unwrap(),
    );
    group.expect_contents(&replicas, &group.save(&group.cancellations(0..1)));
    let named = format!("{id}@{}", replicas[3..].join(","));
    assert_eq!(best(&cluster, &named)["stale"], false);
    let mut save = cluster.command(&["store", "save", &named]);
    let saved = exchange(&mut save, &group.cancellations(0..1)).remove(0);
    assert!(strings(&saved["holders"]).len() >= 3, "{saved}");
    replicas[..3].iter().for_each(|node| cluster.kill(node));
    assert_eq!(best(&cluster, &named)["stale"], true);
}

#[test]
fn a_job_that_is_deleted_ends_its_client_with_a_checked_result() {
    let cluster = Cluster::searching(5);
    let mut job = Job::start(&cluster);
    let id = job.improves_on(i64::MAX)["job"].take();
    succeed(&mut cluster.command(&["cluster", "delete", id.as_str().unwrap()]));
    eventually("the client ends", || {
        job.client.try_wait().unwrap().is_some()
    });
    assert_eq!(job.client.wait().unwrap().code(), Some(1));
    assert_eq!(job.verified()["fault"], "the job has been deleted");
}

#[test]
fn ctrl_c_ends_the_wait_for_a_cluster_that_is_down() {
    let cluster = Cluster::new(5);
    assert!(cluster.down().status.success());
    let input = cluster.path("a.qasm");
    std::fs::write(&input, PAIRS).unwrap();
    let mut command = cluster.command(&["optimize", "--time=10m"]);
    let mut client = Node::spawn(command.arg(&input).arg("--out").arg(cluster.path("out")));
    // The client makes this folder only once it hears signals.
    eventually("it has begun", || cluster.path("out").exists());
    kill(Pid::from_raw(client.0.id() as i32), SIGINT).unwrap();
    assert_eq!(client.0.wait().unwrap().code(), Some(130));
}

#[test]
fn a_circuit_that_ctrl_c_keeps_from_being_sent_is_not_stale() {
    let cluster = Cluster::new(3);
    cluster.block_groups("node0");
    let input = cluster.path("a.qasm");
    std::fs::write(&input, PAIRS).unwrap();
    let mut command = cluster.command(&["optimize", "--time=10m"]);
    command.arg(&input).arg("--out").arg(cluster.path("out"));
    let mut client = Node::spawn(command.stderr(Stdio::piped()));
    let mut said = BufReader::new(client.0.stderr.take().unwrap()).lines();
    assert!(said.any(|line| line.unwrap().starts_with("job ")));
    kill(Pid::from_raw(client.0.id() as i32), SIGINT).unwrap();
    assert_eq!(client.0.wait().unwrap().code(), Some(130));
    let report = std::fs::read(cluster.path("out/report.json")).unwrap();
    let report: Value = serde_json::from_slice(&report).unwrap();
    assert_eq!(report["circuits"][0]["stale"], false, "{report}");
}

#[test]
fn a_watch_on_a_cut_circuit_keeps_its_best_when_the_job_is_deleted() {
    let cluster = Cluster::searching(5);
    let job = Job::start_with(&cluster, &["--time=10m", "--regions=2"]);
    let circuit = job.improves_on(i64::MAX);
    let mut command = cluster.command(&["store", "best", "--every=50ms"]);
    command.arg(circuit["group"].as_str().unwrap());
    let mut watch = Node::spawn(command.stdout(Stdio::piped()));
    let lines = BufReader::new(watch.0.stdout.take().unwrap()).lines();
    let mut lines = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
    let mut least = lines.next().unwrap()["cost"]["two_qubit"].as_i64().unwrap();
    succeed(&mut cluster.command(&["cluster", "delete", circuit["job"].as_str().unwrap()]));
    let mut stale_lines = 0;
    while stale_lines < 10 {
        let line = lines.next().unwrap();
        let cost = line["cost"]["two_qubit"].as_i64().expect("it has a cost");
        assert!(cost <= std::mem::replace(&mut least, cost), "{line}");
        stale_lines += usize::from(line["stale"] == true);
    }
}
