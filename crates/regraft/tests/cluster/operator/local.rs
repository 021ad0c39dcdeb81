//! `cluster up` and `cluster down` touch only the processes of their own folder.

use std::process::Command;

use super::{expect_failure, expect_success, file_of, init, items};
use crate::harness::{Cluster, Node, succeed};

/// A copy of the folder of `original`, with no node started.
fn copy_of(original: &Cluster) -> Cluster {
    let copy = Cluster::unstarted();
    super::copy(&original.path("."), &copy.path(""));
    copy
}

#[test]
fn a_copy_of_a_running_cluster_becomes_one_of_its_own() {
    let original = Cluster::new(3);
    let group = original.create_pairs(3);
    let saved = group.save(&group.cancellations(0..3));
    let copy = copy_of(&original);
    // An earlier release left no such file.
    std::fs::remove_file(copy.path("home")).unwrap();
    copy.up(3);
    succeed(&mut copy.command(&["cluster", "delete", group.field("job")]));
    assert!(items(&copy.status()["circuits"]).is_empty());
    assert_eq!(copy.down().stdout, b"stopped 3 nodes\n");

    assert_eq!(items(&original.status()["circuits"]).len(), 1);
    group.expect_contents(&group.replicas(), &saved);
}

#[test]
fn a_copy_that_has_been_started_cannot_reach_the_original() {
    let original = Cluster::new(3);
    let group = original.create_pairs(1);
    expect_success(original.down());
    let copy = copy_of(&original);
    copy.up(3);
    expect_success(copy.down());
    original.up(3);

    let delete = || {
        let words = ["cluster", "delete", group.field("job"), "--timeout", "1s"];
        copy.command(&words).output().unwrap().status.code()
    };
    assert_eq!(delete(), Some(2));
    // Not even at the original's ports.
    std::fs::copy(original.path("cluster.toml"), copy.path("cluster.toml")).unwrap();
    assert_eq!(delete(), Some(2));
    assert_eq!(items(&original.status()["circuits"]).len(), 1);
}

#[test]
fn up_does_not_take_a_node_of_another_folder_for_its_own() {
    let cluster = Cluster::new(3);
    cluster.destroy("node1");
    let elsewhere = tempfile::tempdir().unwrap();
    let mut command = cluster.command(&["node", "--threads", "0", "--name", "node1"]);
    let _stranger = Node::spawn(command.arg("--data").arg(elsewhere.path()));
    expect_success(super::wait(&cluster, "1m"));
    expect_failure(cluster.try_up(3), 2, "answers as node1");
}

#[test]
#[cfg(target_os = "linux")]
fn down_stops_the_nodes_whatever_their_pid_files_say() {
    let cluster = Cluster::new(3);
    let mut bystander = Node::spawn(Command::new("sleep").arg("300"));
    std::fs::write(cluster.path("node0/pid"), "").unwrap();
    std::fs::write(cluster.path("node1/pid"), bystander.0.id().to_string()).unwrap();
    assert_eq!(cluster.down().stdout, b"stopped 3 nodes\n");
    assert!(bystander.0.try_wait().unwrap().is_none());
    let status = cluster.command(&["status"]).output().unwrap();
    expect_failure(status, 2, "no node answered");
}

#[test]
fn up_and_down_go_on_after_a_node_in_the_middle_is_retired() {
    let cluster = Cluster::new(5);
    cluster.up(7);
    expect_success(init(&cluster, |nodes| _ = nodes.remove(5)));
    cluster.up(7);
    assert_eq!(file_of(&cluster).members()[6].name.as_str(), "node7");
    assert_eq!(cluster.down().stdout, b"stopped 7 nodes\n");
}

#[test]
fn several_ups_at_once_make_one_cluster() {
    let cluster = Cluster::unstarted();
    std::thread::scope(|scope| {
        for _ in 0..3 {
            scope.spawn(|| cluster.up(3));
        }
    });
    assert_eq!(cluster.down().stdout, b"stopped 3 nodes\n");
}

#[test]
fn up_refuses_at_once_while_a_node_runs_another_release() {
    use std::io::{Read, Write};

    /// The TLS alert `no_application_protocol`.
    const ALERT: [u8; 7] = [21, 3, 3, 0, 2, 2, 120];
    let cluster = Cluster::new(1);
    expect_success(cluster.down());
    let pid = std::fs::File::create(cluster.path("node0/pid")).unwrap();
    pid.lock().unwrap();
    let address = file_of(&cluster).members()[0].listen_address();
    let listener = std::net::TcpListener::bind(address).unwrap();
    std::thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            let _closed = (
                socket.write_all(&ALERT),
                socket.read_to_end(&mut Vec::new()),
            );
        }
    });
    expect_up_to_refuse(&cluster, pid, "node0 runs another release");
}

#[test]
fn up_leaves_an_earlier_releases_file_alone_while_its_nodes_are_silent() {
    let cluster = Cluster::new(1);
    expect_success(cluster.down());
    let pid = std::fs::File::create(cluster.path("node0/pid")).unwrap();
    pid.lock().unwrap();
    let text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    let is_kept = |line: &&str| !line.starts_with("version") && !line.starts_with("allow_few");
    let rest = Vec::from_iter(text.lines().filter(is_kept)).join("\n");
    std::fs::write(cluster.path("cluster.toml"), format!("version = 2\n{rest}")).unwrap();
    expect_up_to_refuse(&cluster, pid, "node0 does not answer");
}

/// It must leave the cluster file as it is. The locked `pid` stands for a running node.
fn expect_up_to_refuse(cluster: &Cluster, pid: std::fs::File, cause: &str) {
    let file = || std::fs::read(cluster.path("cluster.toml")).unwrap();
    let before = file();
    let mut up = crate::harness::regraft();
    up.args(["cluster", "up", "--nodes", "2", "--dir"]);
    let output = up.arg(cluster.path("")).output().unwrap();
    drop(pid);
    let said = String::from_utf8_lossy(&output.stderr);
    assert!(said.contains(cause), "{said}");
    assert!(output.status.code() == Some(2) && file() == before);
}
