//! An extractor that workers can reach, and that cannot reach the other replicas.

use std::net::TcpListener;

use regraft_job::protocol::{Answer, Ask};
use regraft_node::Client;
use regraft_store::Wire;
use tokio::runtime::Runtime;

use crate::harness::{Cluster, Node, eventually, regraft, strings, succeed};
use crate::jobs::Job;

#[test]
fn workers_leave_an_extractor_that_is_cut_off_from_its_peers() {
    let cluster = Cluster::new(5);
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let mut text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    let own_file = |node: &str| cluster.path(&format!("{node}.toml"));
    assert!(cluster.down().status.success());
    let _nodes = Vec::from_iter(file.members().iter().map(|member| {
        let (name, mut command) = (member.name.as_str(), regraft());
        std::fs::write(own_file(name), &text).unwrap();
        command.args(["node", "--threads=1", "--name", name, "--data"]);
        command.arg(cluster.path(name).join("data"));
        Node::spawn(command.arg("--cluster").arg(own_file(name)))
    }));
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    let job = Job::start(&cluster);
    let circuit = job.improves_on(i64::MAX);
    let group = circuit["group"].as_str().unwrap().parse().unwrap();

    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&file) }).unwrap();
    let has_workers = |node: &&str| {
        let (node, ask) = (node.parse().unwrap(), Ask::Quote.to_bytes().into());
        let reply = runtime.block_on(client.call_service(&node, group, ask));
        let answer = reply.ok().and_then(|it| Answer::from_bytes(&it).ok());
        matches!(answer, Some(Answer::Quote(Some(quote))) if quote.workers > 0)
    };
    let (mut others, mut first) = (strings(&circuit["replicas"]), None);
    eventually("an extractor has workers", || {
        first = others.iter().position(has_workers);
        first.is_some()
    });
    let first = others.remove(first.unwrap());
    // Its file now has the others at ports where nobody answers.
    let voids = [(); 5].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
    let peers = file.members().iter().filter(|it| it.name.as_str() != first);
    for (peer, void) in peers.zip(&voids) {
        let [old, new] =
            [peer.port, void.local_addr().unwrap().port()].map(|it| format!("port = {it}\n"));
        text = text.replace(&old, &new);
    }
    std::fs::write(own_file(first), text).unwrap();
    eventually("its successor has workers", || {
        others.iter().any(has_workers)
    });
}
