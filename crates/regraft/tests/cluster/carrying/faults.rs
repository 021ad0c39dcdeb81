//! A carried circuit meets faults like any other, and keeps what it has carried.

use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;

use crate::harness::{Cluster, Node, eventually, regraft, succeed};

/// A circuit of so many `blocks`, each of which loses its two `cx`.
pub fn circuit(blocks: usize) -> String {
    let block = "h q[0];\ncx q[0],q[1];\ncx q[0],q[1];\nbarrier q;\n";
    format!(
        "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];\n{}",
        block.repeat(blocks)
    )
}

/// Leaves a result in `out`, and returns its input with one more gate.
fn last_night(cluster: &Cluster, blocks: usize) -> String {
    std::fs::write(cluster.path("a.qasm"), circuit(blocks)).unwrap();
    let line = ["optimize", "a.qasm", "--out=out", "--tries=2M"];
    succeed(regraft().args(line).current_dir(cluster.path("")));
    circuit(blocks) + "x q[0];\n"
}

/// Starts a job that goes on from that. Also returns the lines of its log that follow its ID, and that ID.
fn tonight(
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

fn result(cluster: &Cluster, out: &str) -> Value {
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
fn carried_gain_does_not_hide_that_nothing_searches() {
    let cluster = Cluster::new(3);
    last_night(&cluster, 20);
    for regions in ["--regions=1", "--regions=3"] {
        let (mut client, log, _) = tonight(&cluster, &["--time=6s", regions]);
        let log = Vec::from_iter(log);
        assert_eq!(client.0.wait().unwrap().code(), Some(1), "{log:?}");
        let result = result(&cluster, "out");
        assert_eq!(result["fault"], "no node that answers has a search thread");
        assert!(
            result["carried"] == 40 && result["gain"]["saved"] == 0,
            "{result}"
        );
    }
}

/// Kills most of the group of a carried circuit of so many `blocks`, once that `is_due` for its job.
fn lose_the_group(blocks: usize, is_due: impl Fn(&Cluster, &str) -> bool) {
    let cluster = Cluster::new(8);
    last_night(&cluster, blocks);
    let (_client, mut log, job) =
        cluster.placed_apart(1, || tonight(&cluster, &["--time=2m", "--regions=1"]));
    eventually("the group is there", || is_due(&cluster, &job));
    cluster.kill_all(&cluster.catalogue_and_others().1);
    assert!(
        log.any(|line| line.contains("a group of a.qasm is out of reach")),
        "it never moves"
    );
    eventually("it can be fetched", || is_fetched(&cluster, &job));
    assert_eq!(result(&cluster, "fetched")["after"]["two_qubit"], 0);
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
    lose_the_group(20, is_fetched);
}

#[test]
fn a_group_that_is_lost_while_carried_diffs_are_saved_is_replaced() {
    lose_the_group(40_000, |cluster, _| {
        cluster.status()["circuits"][0]["diffs_saved"].as_u64() > Some(0)
    });
}

#[test]
fn a_cut_circuit_outlives_an_opening_that_dies_before_it_is_read() {
    use nix::sys::signal::{Signal, kill};

    let cluster = Cluster::new(8);
    last_night(&cluster, 10_000);
    let (client, log, job) = tonight(&cluster, &["--time=10m", "--regions=2"]);
    std::thread::spawn(|| log.for_each(|line| eprintln!("{line}")));
    let signal = |it| kill(nix::unistd::Pid::from_raw(client.0.id() as i32), it).unwrap();
    let folder_of = |node: &String, name: &str| {
        let groups = cluster.path(node).join("data/groups").read_dir().unwrap();
        groups.flatten().map(|it| it.path()).find(|folder| {
            std::fs::read(folder.join("listing"))
                .is_ok_and(|it| String::from_utf8_lossy(&it).contains(name))
        })
    };
    let (catalogue, others) = cluster.catalogue_and_others();
    // It runs for a moment at a time, so that it cannot get much further.
    eventually("a region is listed", || {
        signal(Signal::SIGCONT);
        let is_listed = (0..500).any(|_| {
            catalogue
                .iter()
                .chain(&others)
                .any(|it| folder_of(it, "a.qasm/2.").is_some())
        });
        signal(Signal::SIGSTOP);
        is_listed
    });
    cluster.kill_all(&others);
    let mut restarted = Vec::new();
    for node in &catalogue {
        if let Some(opening) = folder_of(node, "a.qasm/1.0") {
            cluster.kill(node);
            std::fs::remove_dir_all(opening).unwrap();
            restarted.push(node);
        }
    }
    let _running = Vec::from_iter(restarted.into_iter().map(|node| cluster.run(node)));
    signal(Signal::SIGCONT);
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
#[should_panic(expected = "the cluster lacks the carried gain")]
fn known_issue_a_circuit_that_no_node_can_hold_whole_is_searched_cold() {
    let cluster = Cluster::new(3);
    last_night(&cluster, 8_000);
    let _small = with_a_small_node(&cluster, "");
    let (_client, log, job) = tonight(&cluster, &["--time=10m", "--regions=4"]);
    std::thread::spawn(|| log.for_each(|line| eprintln!("{line}")));
    eventually("it can be fetched", || is_fetched(&cluster, &job));
    let left = result(&cluster, "fetched")["after"]["two_qubit"].take();
    assert_eq!(left, 0, "the cluster lacks the carried gain");
}
