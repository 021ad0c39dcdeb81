//! A carried circuit meets faults like any other, and keeps what it has carried.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use regraft_node::Client;
use regraft_store::GroupId;
use serde_json::Value;

use crate::harness::{Cluster, Node, eventually, regraft, strings, succeed};
use crate::jobs::submitted::Submitted;
use crate::regions::owners::next_owner;

/// A circuit of so many `blocks`, each of which loses its two `cx`.
pub fn circuit(blocks: usize) -> String {
    let block = "h q[0];\ncx q[0],q[1];\ncx q[0],q[1];\nbarrier q;\n";
    format!(
        "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];\n{}",
        block.repeat(blocks)
    )
}

/// Leaves a result in `out`, and returns its input with one more gate.
pub fn last_night(cluster: &Cluster, blocks: usize) -> String {
    std::fs::write(cluster.path("a.qasm"), circuit(blocks)).unwrap();
    let line = ["optimize", "a.qasm", "--out=out", "--tries=2M"];
    succeed(regraft().args(line).current_dir(cluster.path("")));
    circuit(blocks) + "x q[0];\n"
}

/// Starts a job that goes on from that. Also returns the lines of its log that follow its ID, and that ID.
pub fn tonight(
    cluster: &Cluster,
    options: &[&str],
) -> (Node, impl Iterator<Item = String> + use<>, String) {
    let mut command = cluster.command(&[
        "optimize",
        "a.qasm",
        "--out=out",
        "--from=out",
        "--threads=2",
    ]);
    command.args(options).current_dir(cluster.path(""));
    let mut client = Node::spawn(command.stdout(Stdio::null()).stderr(Stdio::piped()));
    let mut log = BufReader::new(client.0.stderr.take().unwrap())
        .lines()
        .map(Result::unwrap);
    let job = log.find_map(|line| Some(line.strip_prefix("job ")?.to_owned()));
    (client, log, job.unwrap())
}

pub fn result(cluster: &Cluster, out: &str) -> Value {
    let files = ["../a.qasm", "a.qasm", "a.proof"];
    succeed(
        regraft()
            .arg("verify")
            .args(files)
            .current_dir(cluster.path(out)),
    );
    let report = std::fs::read(cluster.path(out).join("report.json")).unwrap();
    serde_json::from_slice::<Value>(&report).unwrap()["circuits"][0].take()
}

#[test]
fn a_circuit_that_cannot_be_saved_has_its_carried_gain_and_a_fault() {
    for regions in ["--regions=1", "--regions=3"] {
        let cluster = Cluster::new(3);
        let (edited, input) = (last_night(&cluster, 20), cluster.path("a.qasm"));
        // A pipe holds the circuit back until the nodes are dead.
        std::fs::remove_file(&input).unwrap();
        nix::unistd::mkfifo(&input, nix::sys::stat::Mode::S_IRWXU).unwrap();
        let (mut client, log, _) = tonight(&cluster, &["--time=8s", regions]);
        cluster.kill("node0");
        cluster.kill("node1");
        std::fs::write(&input, &edited).unwrap();
        let log = Vec::from_iter(log);
        std::fs::remove_file(&input).unwrap();
        std::fs::write(&input, edited).unwrap();
        assert_eq!(client.0.wait().unwrap().code(), Some(1), "{log:?}");
        let result = result(&cluster, "out");
        assert!(
            result["carried"] == 40 && result["after"]["two_qubit"] == 0,
            "{result}"
        );
        assert!(
            result["stale"] == true && result["fault"].is_string(),
            "{result}"
        );
    }
}

#[test]
fn an_input_from_a_pipe_has_a_result_if_its_cluster_dies_after_it_was_saved() {
    let cluster = Cluster::new(3);
    let (edited, input) = (last_night(&cluster, 20), cluster.path("a.qasm"));
    std::fs::remove_file(&input).unwrap();
    nix::unistd::mkfifo(&input, nix::sys::stat::Mode::S_IRWXU).unwrap();
    let (mut client, log, _) = tonight(&cluster, &["--time=10m", "--regions=1"]);
    std::fs::write(&input, &edited).unwrap();
    eventually("the carried gain is saved", || {
        cluster.status()["circuits"][0]["best_cost"]["two_qubit"] == 0
    });
    cluster.kill_all(&["node0", "node1", "node2"]);
    kill(Pid::from_raw(client.0.id() as i32), Signal::SIGINT).unwrap();
    let log = Vec::from_iter(log);
    assert!(!client.0.wait().unwrap().success(), "{log:?}");
    std::fs::remove_file(&input).unwrap();
    std::fs::write(&input, edited).unwrap();
    let result = result(&cluster, "out");
    assert!(
        result["carried"] == 40 && result["stale"] == true,
        "{result}"
    );
}

/// Kills most of the group of a carried circuit of so many `blocks`, once that `is_due` for its job. Its owner lives.
fn lose_the_group(blocks: usize, is_due: impl Fn(&Cluster, &str) -> bool) {
    let cluster = Cluster::new(8);
    last_night(&cluster, blocks);
    let (_client, log, job) = tonight(&cluster, &["--time=2m", "--regions=1"]);
    std::thread::spawn(|| log.for_each(|line| eprintln!("{line}")));
    let owner = next_owner(&Submitted::named(&cluster, &job), "");
    eventually("the group is there", || is_due(&cluster, &job));
    let mut doomed = holders(&cluster);
    doomed.retain(|it| *it != owner);
    cluster.kill_all(&doomed[..3]);
    eventually("it moves", || {
        let circuit = cluster.status()["circuits"][0].clone();
        let has_majority = |it: &Value| {
            strings(&it["replicas"])
                .iter()
                .filter(|it| !doomed[..3].contains(&it.to_string()))
                .count()
                >= 3
        };
        circuit["groups"]
            .as_array()
            .is_some_and(|it| !it.is_empty() && it.iter().all(has_majority))
    });
    eventually("it can be fetched", || is_fetched(&cluster, &job));
    assert_eq!(result(&cluster, "fetched")["after"]["two_qubit"], 0);
}

/// The group of the whole circuit, if `node` has it. Control lists that only once all that is carried is saved.
fn whole_on(cluster: &Cluster, node: &str) -> Option<GroupId> {
    let is_whole = |folder: &std::fs::DirEntry| {
        std::fs::read(folder.path().join("seats"))
            .is_ok_and(|it| String::from_utf8_lossy(&it).contains("a.qasm"))
    };
    let groups = cluster.path(node).join("data/groups").read_dir();
    let folder = groups.ok()?.flatten().find(is_whole)?;
    folder.file_name().to_str()?.parse().ok()
}

fn holders(cluster: &Cluster) -> Vec<String> {
    let nodes = (0..8).map(|it| format!("node{it}"));
    nodes.filter(|it| whole_on(cluster, it).is_some()).collect()
}

/// How many diffs the replica of the whole circuit on `node` has saved.
#[tokio::main]
async fn diffs_saved(cluster: &Cluster, node: &str) -> Option<u64> {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let (client, group) = (Client::connect(&file).unwrap(), whole_on(cluster, node)?);
    let status = client.group_status(&node.parse().unwrap(), group).await;
    Some(status.ok()?.stats.saved)
}

fn is_fetched(cluster: &Cluster, job: &str) -> bool {
    let mut fetch = cluster.command(&["fetch", job, "--out=fetched", "--force", "--timeout=2s"]);
    fetch
        .current_dir(cluster.path(""))
        .output()
        .unwrap()
        .status
        .success()
}

#[test]
fn a_carried_circuit_moves_from_a_lost_group() {
    lose_the_group(20, |cluster, job| {
        holders(cluster).len() == 5
            && cluster.status()["circuits"][0]["diffs_saved"] == 20
            && is_fetched(cluster, job)
    });
}

#[test]
fn a_group_that_is_lost_while_carried_diffs_are_saved_is_replaced() {
    lose_the_group(40_000, |cluster, _| {
        let holders = holders(cluster);
        holders.len() >= 4 && diffs_saved(cluster, &holders[0]) > Some(0)
    });
}

#[test]
fn a_cut_circuit_outlives_every_replica_of_its_opening() {
    let (cluster, mut apart) = (Cluster::new(8), None);
    last_night(&cluster, 10_000);
    eventually("an owner holds no replica of its opening", || {
        let mut submit = cluster.command(&[
            "submit",
            "a.qasm",
            "--from=out",
            "--time=10m",
            "--regions=2",
        ]);
        let printed = succeed(submit.current_dir(cluster.path(""))).stdout;
        let job = String::from_utf8(printed).unwrap().trim_end().to_owned();
        let (circuit, owner) = (
            cluster.await_regions(2),
            next_owner(&Submitted::named(&cluster, &job), ""),
        );
        match strings(&circuit["replicas"]).contains(&&*owner) {
            true => drop(succeed(&mut cluster.command(&["cluster", "delete", &job]))),
            false => apart = Some((job, circuit)),
        }
        apart.is_some()
    });
    let (job, opening) = apart.unwrap();
    let (replicas, group) = (
        strings(&opening["replicas"]),
        opening["group"].as_str().unwrap(),
    );
    cluster.kill_all(&replicas);
    for node in replicas {
        let _it_may_have_been_too_slow =
            std::fs::remove_dir_all(cluster.path(node).join("data/groups").join(group));
    }
    cluster.up(8);
    eventually("it can be fetched", || is_fetched(&cluster, &job));
    assert_eq!(result(&cluster, "fetched")["after"]["two_qubit"], 0);
}

/// Starts `node2` anew behind a `wrapper`, with room for 52,000 gates. The largest group counts twice.
#[cfg(target_os = "linux")]
fn with_a_small_node(cluster: &Cluster, wrapper: &str) -> Node {
    cluster.kill("node2");
    let (node, mut command) = (cluster.node_command("node2"), Command::new("prlimit"));
    command
        .arg("--data=536870912")
        .args(wrapper.split_whitespace());
    command.envs([("RAYON_NUM_THREADS", "2"), ("TOKIO_WORKER_THREADS", "2")]);
    let node = Node::spawn(command.arg(node.get_program()).args(node.get_args()));
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    node
}

#[test]
#[cfg(target_os = "linux")]
fn a_circuit_that_no_group_can_hold_whole_is_fetched_with_its_carried_gain() {
    let cluster = Cluster::new(3);
    last_night(&cluster, 8_000);
    let _small = with_a_small_node(&cluster, "");
    let (_client, log, job) = tonight(&cluster, &["--time=10m", "--regions=4"]);
    std::thread::spawn(|| log.for_each(|line| eprintln!("{line}")));
    // Until its owner has begun, its best so far is the input.
    let left = || result(&cluster, "fetched")["after"]["two_qubit"].take();
    eventually("the cluster has the carried gain", || {
        is_fetched(&cluster, &job) && left() == 0
    });
    let ended = Submitted::named(&cluster, &job);
    ended.run("stop");
    eventually("the job finishes", || ended.status()["state"] == "finished");
    is_fetched(&cluster, &job);
    let last = result(&cluster, "fetched");
    assert!(
        last["after"]["two_qubit"] == 0 && last["stale"] == false,
        "{last}"
    );
}

#[test]
fn a_fetch_that_stands_in_for_a_dead_owner_tells_carried_gain_from_new() {
    let cluster = Cluster::new(5);
    last_night(&cluster, 20);
    let (_client, _log, job) = tonight(&cluster, &["--time=10m", "--regions=1"]);
    eventually("the carried gain is saved", || {
        cluster.status()["circuits"][0]["best_cost"]["two_qubit"] == 0
    });
    cluster.kill(&next_owner(&Submitted::named(&cluster, &job), ""));
    assert!(is_fetched(&cluster, &job));
    assert_eq!(result(&cluster, "fetched")["carried"], 40);
}

#[test]
fn a_fetch_after_an_owners_death_keeps_to_the_library_that_was_carried() {
    let cluster = Cluster::new(5);
    super::night_in_rzz(&cluster);
    let (_client, _log, job) = tonight(&cluster, &["--time=10m", "--regions=1"]);
    eventually("the carried gain is saved", || {
        cluster.status()["circuits"][0]["best_cost"]["two_qubit"]
            .as_i64()
            .is_some_and(|it| it <= 10)
    });
    cluster.kill(&next_owner(&Submitted::named(&cluster, &job), ""));
    assert!(is_fetched(&cluster, &job));
    assert_eq!(result(&cluster, "fetched")["carried"], 26);
}
