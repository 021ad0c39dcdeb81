//! Real nodes whose clocks jump while they run a job.

use std::fs;
use std::process::Command;
use std::time::SystemTime;

use crate::harness::{Cluster, Node, succeed};
use crate::jobs::{Job, best};

const NODES: [&str; 5] = ["node0", "node1", "node2", "node3", "node4"];
const YEAR: i64 = 365 * 86_400;
const SHIFTER: &str = "shift.so";

fn build_shifter(cluster: &Cluster) {
    let mut rustc = Command::new("rustc");
    rustc.args(["--edition=2024", "--crate-type=cdylib", "-O"]);
    rustc.arg("tests/cluster/clocks/shift.rs");
    succeed(rustc.arg("-o").arg(cluster.path(SHIFTER)));
}

/// Starts a searching node whose clock can be [shifted](shift).
fn run(cluster: &Cluster, node: &str) -> Node {
    let mut command = cluster.command(&["node", "--threads", "1", "--name", node]);
    command.arg("--data").arg(cluster.path(node).join("data"));
    Node::spawn(shiftable(cluster, node, &mut command))
}

fn shiftable<'a>(cluster: &Cluster, node: &str, command: &'a mut Command) -> &'a mut Command {
    command.env("LD_PRELOAD", cluster.path(SHIFTER));
    command.env("CLOCK_SHIFT", cluster.path(node).join("shift"))
}

/// Sets the clock of `node` so many `seconds` from the true time, and checks that a program which is
/// started as the node was sees that.
fn shift(cluster: &Cluster, node: &str, seconds: i64) {
    let (folder, mut date) = (cluster.path(node), Command::new("date"));
    fs::write(folder.join("next"), seconds.to_string()).unwrap();
    fs::rename(folder.join("next"), folder.join("shift")).unwrap();
    let said = succeed(shiftable(cluster, node, date.arg("+%s"))).stdout;
    let seen: i64 = String::from_utf8(said).unwrap().trim().parse().unwrap();
    assert!((seen - now() - seconds).abs() < 3_600);
}

fn now() -> i64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as i64
}

#[test]
fn a_job_goes_on_while_the_nodes_clocks_jump_by_decades() {
    let cluster = Cluster::new(5);
    assert!(cluster.down().status.success());
    build_shifter(&cluster);
    let _nodes = NODES.map(|node| run(&cluster, node));
    let mut job = Job::start(&cluster);
    job.improves_on(i64::MAX);

    let mut shifts = [-now(), 30 * YEAR, -20 * YEAR, 86_400, 100 * YEAR];
    for _ in 0..2 {
        std::iter::zip(NODES, shifts).for_each(|(node, by)| shift(&cluster, node, by));
        // Longer than a node may be silent.
        std::thread::sleep(std::time::Duration::from_secs(5));
        shifts.rotate_left(1);
    }
    let after_the_jumps = best(&job.improves_on(i64::MAX));
    let circuit = job.improves_on(after_the_jumps);
    succeed(&mut cluster.command(&["status", "--wait", "1m"]));
    job.interrupt();
    job.verified();
    job.fetch_at_least(&circuit, false);
}
