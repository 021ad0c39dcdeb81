//! Callers with no key.

use std::net::TcpStream;
use std::process::Command;

use regraft_node::testing::reserved_address;

use super::{expect_success, file_of, wait};
use crate::harness::{Cluster, Node};

#[test]
fn idle_connections_with_no_key_keep_no_save_out() {
    const FILES: usize = 128;
    let cluster = Cluster::new(1);
    let group = cluster.create_pairs(1);
    cluster.kill("node0");
    let (node, metrics) = (cluster.node_command("node0"), reserved_address());
    let mut limited = Command::new("prlimit");
    limited.arg(format!("--nofile={FILES}"));
    limited.arg(node.get_program()).args(node.get_args());
    let _node = Node::spawn(limited.arg(format!("--metrics-port={}", metrics.port())));
    expect_success(wait(&cluster, "1m"));

    let own = file_of(&cluster).members()[0].address().to_string();
    // Each lasts 10 s, so these would outlast the save if they had to time out in turn.
    let _idle = [(); 4 * FILES].map(|()| TcpStream::connect(&own).unwrap());
    let _scrapers = [(); FILES].map(|()| TcpStream::connect(metrics).unwrap());
    let outcome = group.store("save", &["--timeout=20s"], &group.cancellations(0..1));
    assert_eq!(outcome[0]["status"], "saved");
}
