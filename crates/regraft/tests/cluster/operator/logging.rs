//! A standard error that cannot be written changes nothing else.

use std::process::Stdio;

use super::{expect_success, wait};
use crate::harness::{Cluster, Node, regraft};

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
