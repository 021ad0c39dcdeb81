//! What an operator does: growing a cluster, deleting jobs, watching it, and keeping others out.

use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Stdio;

use crate::harness::{Cluster, eventually, regraft, succeed};

/// Whatever comes back for `GET /metrics` in plain HTTP.
fn scrape(address: &str) -> Option<String> {
    let mut socket = TcpStream::connect(address).ok()?;
    socket.write_all(b"GET /metrics HTTP/1.0\r\n\r\n").ok()?;
    let mut reply = Vec::new();
    let _ = socket.read_to_end(&mut reply);
    Some(String::from_utf8_lossy(&reply).into_owned())
}

#[test]
fn status_shows_nodes_and_circuits() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(7);
    let saved = group.save(&group.cancellations(0..3));
    group.expect_contents(&group.replicas(), &saved);
    cluster.kill("node2");

    let status = cluster.status();
    let states: Vec<_> = status["nodes"]
        .as_array()
        .unwrap()
        .iter()
        .map(|node| &node["state"])
        .collect();
    assert_eq!(states, ["ready", "ready", "down", "ready", "ready"]);
    let circuit = &status["circuits"][0];
    assert_eq!(circuit["job"], group.field("job"));
    assert_eq!(circuit["ready_replicas"], 4);
    assert_eq!(circuit["input_cost"]["two_qubit"], 14);
    assert_eq!(circuit["diffs_saved"], 3);
    let table = succeed(&mut cluster.command(&["status"])).stdout;
    assert!(String::from_utf8(table).unwrap().contains("4/5"));
}

#[test]
fn a_purged_job_leaves_every_node_even_one_that_was_down() {
    let cluster = Cluster::new(5);
    let (doomed, kept) = (cluster.create_pairs(1), cluster.create_pairs(1));
    assert!(doomed.folder("node4").exists());
    cluster.kill("node4");
    succeed(&mut cluster.command(&["cluster", "delete", doomed.field("job")]));
    cluster.purge(doomed.field("job"));
    cluster.up(5);
    // That node has never seen the deletion, so the job has another week.
    assert!(doomed.folder("node4").exists());
    cluster.purge(doomed.field("job"));
    for node in doomed.replicas() {
        eventually("the folder is removed", || !doomed.folder(node).exists());
    }
    assert_eq!(
        doomed.store("save", &[], &doomed.cancellations(0..1))[0]["status"],
        "deleted"
    );
    kept.save(&kept.cancellations(0..1));
    assert_eq!(cluster.status()["circuits"].as_array().unwrap().len(), 1);
    let unknown = cluster
        .command(&["cluster", "delete", "no-such-job"])
        .output()
        .unwrap();
    assert_eq!(unknown.status.code(), Some(2));
}

#[test]
fn nodes_can_be_added_while_the_others_run() {
    let cluster = Cluster::new(3);
    let old = cluster.create_pairs(1);
    cluster.up(5);
    let new = cluster.create_pairs(5);
    assert_eq!((old.replicas().len(), new.replicas().len()), (3, 5));
    new.expect_contents(&new.replicas(), &new.save(&new.cancellations(0..5)));
    assert_eq!(
        old.store("save", &[], &old.cancellations(0..1))[0]["status"],
        "saved"
    );
}

#[test]
fn a_client_without_the_key_gets_nothing() {
    let (cluster, other) = (Cluster::new(1), Cluster::new(1));
    let group = cluster.create_pairs(1);
    let address = cluster.status()["nodes"][0]["address"]
        .as_str()
        .unwrap()
        .to_owned();
    assert!(!scrape(&address).unwrap().contains("regraft"));

    std::fs::copy(
        other.path("keys/client.pem"),
        cluster.path("keys/client.pem"),
    )
    .unwrap();
    let status = cluster
        .command(&["status", "--timeout", "1s"])
        .output()
        .unwrap();
    assert_eq!(status.status.code(), Some(2));
    assert!(!String::from_utf8_lossy(&status.stdout).contains(group.field("job")));
    assert_eq!(
        group.store("digest", &["--node", "node0"], &[])[0]["status"],
        "unknown"
    );
}

#[test]
fn a_node_serves_metrics_on_loopback_and_stops_on_request() {
    let cluster = Cluster::new(1);
    let group = cluster.create_pairs(2);
    group.store("save", &[], &group.cancellations(0..2));
    cluster.kill("node0");
    let address = regraft_node::testing::reserved_address();
    let mut command = cluster.command(&[
        "node",
        "--name",
        "node0",
        "--metrics-port",
        &address.port().to_string(),
    ]);
    // With the locked pid file as its input, it is stopped with the cluster if the test fails.
    let pid_file = std::fs::File::open(cluster.path("node0/pid")).unwrap();
    pid_file.lock().unwrap();
    let mut node = command
        .arg("--data")
        .arg(cluster.path("node0/data"))
        .stdin(pid_file)
        .stderr(Stdio::null())
        .spawn()
        .unwrap();
    drop(command);
    std::fs::write(cluster.path("node0/pid"), node.id().to_string()).unwrap();

    let line = format!(
        "regraft_diffs_saved_total{{group=\"{}\"}} 2",
        &group.field("group")[..32]
    );
    eventually("the metrics show the diffs", || {
        scrape(&address.to_string())
            .is_some_and(|page| page.contains(&line) && page.contains("regraft_short_groups 0"))
    });
    cluster.signal("node0", nix::sys::signal::Signal::SIGTERM);
    assert!(node.wait().unwrap().success());
}

#[test]
fn a_node_refuses_a_data_folder_that_is_not_its_own() {
    let cluster = Cluster::new(2);
    let expect_refusal = |cause: &str| {
        let mut command = cluster.command(&["node", "--name", "node1"]);
        command.arg("--data");
        let output = command.arg(cluster.path("node0/data")).output().unwrap();
        assert_eq!(output.status.code(), Some(2));
        let message = String::from_utf8(output.stderr).unwrap();
        assert!(message.contains(cause), "{message}");
    };
    expect_refusal("another node is running in it");
    assert!(cluster.down().status.success());
    expect_refusal("it belongs to node node0");
}

#[test]
fn init_writes_a_cluster_that_up_leaves_alone() {
    let dir = tempfile::tempdir().unwrap();
    let run = |args: &[&str]| regraft().current_dir(&dir).args(args).output().unwrap();
    std::fs::write(
        dir.path().join("hosts"),
        "a.invalid\nb.invalid:7000 store=no\n",
    )
    .unwrap();
    let init = ["cluster", "init", "--hosts", "hosts", "--dir", "c"];
    let refused = run(&init);
    assert_eq!(refused.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&refused.stderr).contains("loses saved work"));
    assert!(!dir.path().join("c").exists());
    let allowed = run(&[&init[..], &["--allow-few-hosts"]].concat());
    assert!(allowed.status.success());
    let written = std::fs::read_to_string(dir.path().join("c/cluster.toml")).unwrap();
    assert!(written.contains("allow_few_hosts = true"), "{written}");

    let refused = run(&["cluster", "up", "--nodes", "2", "--dir", "c"]);
    assert!(String::from_utf8_lossy(&refused.stderr).contains("names other machines"));
    assert_eq!(
        std::fs::read_to_string(dir.path().join("c/cluster.toml")).unwrap(),
        written
    );
}

#[test]
fn up_moves_a_node_whose_port_was_taken() {
    let cluster = Cluster::new(5);
    let address = || {
        cluster.status()["nodes"][0]["address"]
            .as_str()
            .unwrap()
            .to_owned()
    };
    let old = address();
    cluster.kill("node0");
    let mut squatter = None;
    eventually("the port is free", || {
        squatter = TcpListener::bind(&old).ok();
        squatter.is_some()
    });
    cluster.up(5);
    assert_ne!(address(), old);
}
