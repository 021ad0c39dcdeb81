//! A batch on a cluster whose nodes that search are nearly all dead.

use std::fs::File;

use crate::harness::{Cluster, Node, eventually, regraft, succeed};

#[test]
fn first_turns_do_not_count_on_dead_nodes_to_share_a_batch() {
    let cluster = Cluster::new(1);
    cluster.kill("node0");
    // A port that is bound and does not listen refuses every connection.
    let dead = [(); 110].map(|()| tokio::net::TcpSocket::new_v4().unwrap());
    let mut text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    for socket in &dead {
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let port = socket.local_addr().unwrap().port();
        text += &format!("[[node]]\nname = 'n{port}'\nhost = '127.0.0.1'\nport = {port}\n");
        text += "store = false\n";
    }
    let port = regraft_node::testing::reserved_address().port();
    text += &format!("[[node]]\nname = 'last'\nhost = '127.0.0.1'\nport = {port}\nstore = false\n");
    std::fs::write(cluster.path("cluster.toml"), text).unwrap();
    let _store = cluster.run("node0");
    let mut worker = cluster.command(&["node", "--threads=1", "--name=last"]);
    worker.arg("--data").arg(cluster.path("last"));
    worker
        .env("REGRAFT_LOG", "regraft_worker=debug")
        .env("NO_COLOR", "1");
    let _worker = Node::spawn(worker.stderr(File::create(cluster.path("log")).unwrap()));

    eventually("the worker runs", || {
        let log = std::fs::read_to_string(cluster.path("log")).unwrap();
        log.contains("is running with")
    });

    let input = |number: usize| cluster.path(&format!("{number}.qasm"));
    succeed(
        regraft()
            .args(["generate", "--gates=400", "--out"])
            .arg(input(0)),
    );
    for number in 1..100 {
        std::fs::copy(input(0), input(number)).unwrap();
    }
    let mut optimize = cluster.command(&["optimize", "--time=20s", "--threads=2"]);
    optimize.args((0..100).map(input));
    optimize.arg("--out").arg(cluster.path("out"));
    succeed(&mut optimize);
    let log = std::fs::read_to_string(cluster.path("log")).unwrap();
    let [brief, long] = [true, false].map(|it| log.matches(&format!("is_brief={it}")).count());
    assert!(brief >= long, "first turns are long");
}
