//! A standard error that cannot be written changes nothing else.

use std::io::Write;
use std::process::Stdio;

use nix::sys::signal::{SIGTERM, kill};
use nix::unistd::Pid;

use super::{expect_success, wait};
use crate::harness::{Cluster, Node, eventually, regraft};

fn closed_pipe() -> Stdio {
    std::io::pipe().unwrap().1.into()
}

#[test]
fn a_command_keeps_its_exit_code() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("hosts"), "a\nb\nc\n").unwrap();
    std::fs::write(dir.path().join("rules"), "nonsense").unwrap();
    for (words, code) in [
        ("cluster init --hosts hosts --dir D", 0),
        ("rules check rules", 1),
        ("status --cluster nowhere", 2),
    ] {
        let mut command = regraft();
        let command = command.current_dir(&dir).args(words.split(' '));
        let output = command.stderr(closed_pipe()).output().unwrap();
        assert_eq!(output.status.code(), Some(code), "{words}");
    }
}

#[test]
fn a_node_goes_on_and_copies_a_replica_afresh() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(10);
    let mut saved = group.save(&group.cancellations(0..5));
    cluster.kill("node0");
    let mut command = cluster.node_command("node0");
    let _node = Node::spawn(command.env("REGRAFT_LOG", "debug").stderr(closed_pipe()));
    expect_success(wait(&cluster, "1m"));

    std::fs::remove_dir_all(group.folder("node0")).unwrap();
    saved.extend(group.save(&group.cancellations(5..10)));
    group.expect_contents(&["node0"], &saved);
}

#[test]
fn a_node_whose_log_is_not_read_saves_and_heeds_a_signal() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(10);
    cluster.kill("node0");
    let (_reader, log) = std::io::pipe().unwrap();
    let mut filler = log.try_clone().unwrap();
    std::thread::spawn(move || filler.write_all(&vec![0; 4 << 20]));
    let mut command = cluster.node_command("node0");
    let mut node = Node::spawn(command.env("REGRAFT_LOG", "debug").stderr(log));
    expect_success(wait(&cluster, "1m"));
    group.expect_contents(&["node0"], &group.save(&group.cancellations(0..10)));

    kill(Pid::from_raw(node.0.id() as i32), SIGTERM).unwrap();
    eventually("the node ends", || node.0.try_wait().unwrap().is_some());
    assert!(node.0.wait().unwrap().success());
}
