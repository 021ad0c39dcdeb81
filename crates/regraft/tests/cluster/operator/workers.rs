//! Nodes that store nothing come and go.

use nix::sys::signal::Signal::{SIGCONT, SIGKILL, SIGSTOP, SIGTERM};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::{column, expect_success, join, wait};
use crate::harness::{Cluster, Node, eventually, succeed};

fn send(node: &Node, signal: Signal) {
    kill(Pid::from_raw(node.0.id() as i32), signal).unwrap();
}

fn await_workers(cluster: &Cluster, expected: &[&str]) {
    eventually(&format!("the workers are {expected:?}"), || {
        column(cluster, "nodes", "name")[3..] == *expected
    });
}

#[test]
fn a_worker_that_has_gone_is_not_shown_or_waited_for_though_the_file_lists_it() {
    let cluster = Cluster::new(3);
    let mut workers = ["a", "b", "c"].map(|it| join(&cluster, it, &["--no-store"]));
    await_workers(&cluster, &["a", "b", "c"]);
    let file = cluster.path("cluster.toml");
    let port = regraft_node::testing::reserved_address().port();
    let entry = format!("[[node]]\nname = 'a'\nhost = '127.0.0.1'\nport = {port}\nstore = false\n");
    std::fs::write(&file, std::fs::read_to_string(&file).unwrap() + &entry).unwrap();
    for (worker, signal) in workers.iter().zip([SIGKILL, SIGTERM, SIGSTOP]) {
        send(worker, signal);
    }
    assert!(workers[1].0.wait().unwrap().success());
    await_workers(&cluster, &[]);
    expect_success(wait(&cluster, "1m"));
    succeed(&mut cluster.command(&["cluster", "remove", "b"]));

    send(&workers[2], SIGCONT);
    await_workers(&cluster, &["c"]);
    succeed(&mut cluster.command(&["cluster", "remove", "c"]));
    assert!(workers[2].0.wait().unwrap().success());
}
