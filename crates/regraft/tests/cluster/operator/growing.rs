//! Adding and moving machines.

use super::{expect_success, file_of, init};
use crate::harness::{Cluster, regraft, succeed};

#[test]
fn nodes_that_have_not_started_are_passed_over() {
    let cluster = Cluster::new(5);
    // Their ports are this test's own, and lead nowhere.
    let sockets = Vec::from_iter((0..100).map(|_| {
        let socket = tokio::net::TcpSocket::new_v4().unwrap();
        socket.bind("127.0.0.1:0".parse().unwrap()).unwrap();
        socket
    }));
    expect_success(init(&cluster, |nodes| {
        for (number, socket) in sockets.iter().enumerate() {
            let address = socket.local_addr().unwrap();
            let line = format!("{address} name=new{number} machine=new{number}");
            nodes.extend(regraft_node::parse_hosts(&line).unwrap());
        }
    }));
    for _ in 0..4 {
        let group = cluster.create_pairs(1);
        let is_old = |node: &&str| node.starts_with("node");
        assert!(group.replicas().iter().all(is_old), "{}", group.created);
    }
}

#[test]
fn init_keeps_an_address_that_was_edited_in_the_cluster_file() {
    let cluster = Cluster::unstarted();
    let init = |hosts: &str| {
        std::fs::write(cluster.path("hosts"), hosts).unwrap();
        let words = ["cluster", "init", "--hosts", "hosts", "--dir", "."];
        succeed(regraft().current_dir(cluster.path("")).args(words));
        let node = &file_of(&cluster).members()[2].clone();
        (node.host.clone(), node.store)
    };
    init("a.invalid\nb.invalid\nold.invalid name=c\n");
    let text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    std::fs::write(cluster.path("cluster.toml"), text.replace("old.", "new.")).unwrap();

    let kept = init("a.invalid\nb.invalid\nold.invalid name=c store=no\nd.invalid");
    assert_eq!(kept, ("new.invalid".into(), false));
    let moved = init("a.invalid\nb.invalid\nthird.invalid name=c\nd.invalid");
    assert_eq!(moved, ("third.invalid".into(), true));
}
