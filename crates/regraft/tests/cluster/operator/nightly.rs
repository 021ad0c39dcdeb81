//! The nightly unit's own commands, over a chain of nights.

use std::process::{Command, Stdio};
use std::time::Duration;

use nix::sys::signal::Signal::{SIGCONT, SIGINT, SIGKILL, SIGSTOP};
use nix::sys::signal::kill;
use nix::unistd::Pid;
use serde_json::Value;

use super::examples::example;
use super::jobs;
use crate::harness::{Cluster, Node, eventually, succeed};

const UNIT: &str = include_str!("../../../../../examples/systemd/regraft-nightly.service");

/// Each block has two gates that cancel.
fn circuit(blocks: usize) -> String {
    let block = "h q[0];\ncx q[0],q[1];\ncx q[0],q[1];\nbarrier q;\n";
    format!(
        "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];\n{}",
        block.repeat(blocks)
    )
}

/// The unit's command that follows `key`.
fn command(cluster: &Cluster, key: &str) -> Command {
    command_of(env!("CARGO_BIN_EXE_regraft"), cluster, key)
}

fn command_of(program: &str, cluster: &Cluster, key: &str) -> Command {
    let line = UNIT
        .lines()
        .find_map(|line| line.strip_prefix(key))
        .unwrap();
    let line = (line.replace("/usr/local/bin/regraft", program))
        .replace("/etc/regraft/", "../")
        .replace("/srv/", "../");
    std::fs::create_dir_all(cluster.path("state")).unwrap();
    let mut shell = Command::new("sh");
    shell.arg("-c").arg(format!("exec {line}"));
    shell
        .current_dir(cluster.path("state"))
        .stdout(Stdio::null());
    shell
}

fn begin_night(cluster: &Cluster) -> Node {
    succeed(&mut command(cluster, "ExecStartPre=-"));
    Node::spawn(&mut command(cluster, "ExecStart="))
}

fn total(cluster: &Cluster, name: &str) -> i64 {
    let report = std::fs::read(cluster.path("state/report.json")).unwrap();
    serde_json::from_slice::<Value>(&report).unwrap()["totals"][name]
        .as_i64()
        .unwrap()
}

#[test]
fn the_nightly_unit_deletes_the_job_of_a_killed_client_and_no_other() {
    let cluster = Cluster::new(3);
    let other = cluster.create_pairs(1);
    std::fs::create_dir_all(cluster.path("circuits/team")).unwrap();
    std::fs::copy(
        example("adder.qasm"),
        cluster.path("circuits/team/adder.qasm"),
    )
    .unwrap();
    let client = begin_night(&cluster);
    eventually("the night's job is there", || jobs(&cluster).len() == 2);
    drop(client);
    let listed = succeed(&mut cluster.command(&["jobs", "--json"]));
    let listed = crate::jobs::submitted::json(&listed)["jobs"].take();
    assert!(
        super::items(&listed)
            .iter()
            .all(|it| it["keep_seconds"].is_null()),
        "a job may expire unfetched"
    );

    succeed(&mut command(&cluster, "ExecStartPre=-"));
    assert_eq!(jobs(&cluster), [other.field("job")]);
    assert_eq!(
        cluster.path("state/team").read_dir().unwrap().count(),
        2,
        "its result is not here"
    );
}

#[test]
fn after_any_bad_nights_a_good_one_has_all_the_gain_and_leaves_no_copies() {
    let cluster = Cluster::searching(3);
    std::fs::create_dir(cluster.path("circuits")).unwrap();
    let mut blocks = 20..;
    let mut edit_and_begin = || {
        std::fs::write(
            cluster.path("circuits/a.qasm"),
            circuit(blocks.next().unwrap()),
        )
        .unwrap();
        begin_night(&cluster)
    };
    let mut gain = 0;
    for bad_nights in [
        &[][..],
        &[(true, SIGINT)],
        &[(false, SIGKILL), (false, SIGINT), (true, SIGKILL)],
    ] {
        for &(has_outage, signal) in bad_nights {
            let mut client = edit_and_begin();
            let nodes = &["node0", "node1"][..2 * usize::from(has_outage)];
            nodes.iter().for_each(|node| cluster.signal(node, SIGSTOP));
            // Any moment will do, and the ID of the process varies it.
            let moment_ms = u64::from(client.0.id()) * 37 % 300 + 500 * u64::from(has_outage);
            println!("{signal} after {moment_ms} ms");
            std::thread::sleep(Duration::from_millis(moment_ms));
            kill(Pid::from_raw(client.0.id() as i32), signal).unwrap();
            client.0.wait().unwrap();
            nodes.iter().for_each(|node| cluster.signal(node, SIGCONT));
        }
        assert!(edit_and_begin().0.wait().unwrap().success());
        assert!(total(&cluster, "carried") >= gain, "{bad_nights:?}");
        gain = total(&cluster, "two_qubit_before") - total(&cluster, "two_qubit_after");
        let mut files = cluster.path("state").read_dir().unwrap();
        assert!(
            gain > 0 && !files.any(|it| it.unwrap().path().to_str().unwrap().contains("uncarried"))
        );
    }
    succeed(&mut command(&cluster, "ExecStartPre=-"));
    assert_eq!(
        std::fs::read_to_string(cluster.path("state/jobs")).unwrap(),
        ""
    );
    assert_eq!(cluster.status()["circuits"], serde_json::json!([]));
}

#[test]
fn the_gain_of_a_night_whose_client_was_killed_is_carried_before_its_job_is_deleted() {
    let cluster = Cluster::searching(1);
    std::fs::create_dir(cluster.path("circuits")).unwrap();
    let generate = ["generate", "--gates=3000", "--out=circuits/a.qasm"];
    succeed(
        crate::harness::regraft()
            .args(generate)
            .current_dir(cluster.path("")),
    );
    let (client, mut gain) = (begin_night(&cluster), 0);
    eventually("the job gains", || {
        let circuit = cluster.status()["circuits"][0].clone();
        let [input, best] = ["input_cost", "best_cost"].map(|it| circuit[it]["two_qubit"].as_i64());
        gain = input.zip(best).map_or(0, |(input, best)| input - best);
        gain > 0
    });
    drop(client);
    succeed(&mut command(&cluster, "ExecStartPre=-"));
    let next = [
        "optimize",
        "circuits",
        "--out=state",
        "--from=state",
        "--tries=0",
    ];
    succeed(
        crate::harness::regraft()
            .args(next)
            .current_dir(cluster.path("")),
    );
    assert!(total(&cluster, "carried") >= gain);
}

/// The program is a script that fetches nothing, as from nodes whose disks have filled.
#[test]
fn a_job_that_cannot_be_fetched_goes_only_if_disks_are_full_and_its_results_are_here() {
    let lost = r#"{"name": "b.qasm", "error": "it is lost"}"#;
    let typo = r#"{"name": "b.qasm", "error": "b.qasm:4: expected `]`"}"#;
    let stopped = r#"recovering", "error": "its replica has stopped: no space is left on it"#;
    for (state, others, failures, is_deleted) in [
        ("full", &[][..], "", true),
        (stopped, &[], "", true),
        ("down", &[], "", false),
        ("full", &[("b.qasm", "running")], lost, false),
        ("full", &[("b.qasm", "stale")], lost, false),
        ("full", &[("b.qasm", "failed")], typo, true),
        ("down", &[("b.qasm", "failed")], typo, false),
    ] {
        let cluster = Cluster::unstarted();
        let mut clean_up = command_of("sh ../program", &cluster, "ExecStartPre=-");
        let row = |(name, state): &(&str, &str)| serde_json::json!({"name": name, "state": state});
        let details = Value::from_iter([("a.qasm", "final")].iter().chain(others).map(row));
        let job = serde_json::json!({"details": details});
        let status = format!(r#"{{"nodes": [{{"state": "ready"}}, {{"state": "{state}"}}]}}"#);
        let program = format!(
            "case $1 in status) echo '{status}';; jobs) echo '{job}';; cluster) touch deleted;; *) exit 1;; esac"
        );
        let report = format!(
            r#"{{"job": "J", "circuits": [{{"name": "a.qasm", "stale": true}}], "failures": [{failures}]}}"#
        );
        for (name, text) in [
            ("program", &*program),
            ("state/report.json", &report),
            ("state/jobs", "J\n"),
        ] {
            std::fs::write(cluster.path(name), text).unwrap();
        }
        succeed(&mut clean_up);
        assert_eq!(
            cluster.path("state/deleted").exists(),
            is_deleted,
            "{state}, {job}, {failures}"
        );
    }
}
