//! A client that is far from its cluster.

use std::io::{Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::process::Command;
use std::sync::mpsc;
use std::thread::{sleep, spawn};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{Cluster, exchange, regraft, succeed};
use crate::jobs::Job;

/// Passes each byte on after `delay`.
fn relay(mut from: TcpStream, mut to: TcpStream, delay: Duration) {
    let (sender, pieces) = mpsc::channel();
    to.set_nodelay(true).unwrap();
    spawn(move || {
        let mut buffer = vec![0; 1 << 20];
        while let Ok(count @ 1..) = from.read(&mut buffer) {
            let _closed = sender.send((Instant::now() + delay, buffer[..count].to_vec()));
        }
    });
    spawn(move || {
        for (due, piece) in pieces {
            sleep(due.saturating_duration_since(Instant::now()));
            let _closed = to.write_all(&piece);
        }
        let _closed = to.shutdown(Shutdown::Both);
    });
}

/// A port that leads to `port`, with this `delay` each way.
fn distant_port(port: u16, delay: Duration) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let own = listener.local_addr().unwrap().port();
    spawn(move || {
        for client in listener.incoming().flatten() {
            if let Ok(node) = TcpStream::connect(("127.0.0.1", port)) {
                let copies = [&client, &node].map(|it| it.try_clone().unwrap());
                let [to_client, from_node] = copies;
                relay(client, node, delay);
                relay(from_node, to_client, delay);
            }
        }
    });
    own
}

/// A folder with the keys and a `cluster.toml` by which each node has this `delay` each way.
pub fn far_from(cluster: &Cluster, delay: Duration) -> tempfile::TempDir {
    let far = tempfile::tempdir().unwrap();
    let file = cluster.path("cluster.toml");
    let mut text = std::fs::read_to_string(&file).unwrap();
    for member in regraft_node::Cluster::load(&file).unwrap().members() {
        let port = distant_port(member.port, delay);
        text = text.replace(
            &format!("port = {}\n", member.port),
            &format!("port = {port}\n"),
        );
    }
    assert_ne!(text, std::fs::read_to_string(&file).unwrap());
    std::fs::write(far.path().join("cluster.toml"), text).unwrap();
    succeed(
        Command::new("cp")
            .arg("-a")
            .arg(cluster.path("keys"))
            .arg(far.path()),
    );
    far
}

#[test]
fn a_short_job_ends_fresh_though_its_client_is_far_away() {
    let cluster = Cluster::searching(5);
    let far = far_from(&cluster, Duration::from_millis(100));
    let run = |args: &str| succeed(regraft().current_dir(&far).args(args.split(' '))).stdout;
    run("generate --gates 5000 --shape non-repeating --out a.qasm");
    let report = run("optimize a.qasm --cluster cluster.toml --time 12s --out out --json");
    let circuit = &serde_json::from_slice::<Value>(&report).unwrap()["circuits"][0];
    assert_eq!(circuit["stale"], false, "{circuit}");
}

#[test]
fn a_final_result_is_fetched_fresh_over_a_slow_link() {
    let cluster = Cluster::new(8);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
    assert_eq!(exchange(&mut save, &[diff])[0]["status"], "saved");
    job.interrupt();
    let (far, mut fetch) = (far_from(&cluster, Duration::from_millis(550)), regraft());
    fetch.args(["fetch", circuit["job"].as_str().unwrap(), "--json"]);
    fetch.args(["--cluster=cluster.toml", "--out=out"]);
    let report: Value = serde_json::from_slice(&succeed(fetch.current_dir(&far)).stdout).unwrap();
    let result = &report["circuits"][0];
    assert!(
        result["after"]["gates"] == 0 && result["stale"] == false,
        "{result}"
    );
}

#[test]
fn a_group_is_exported_over_a_round_trip_of_over_a_second() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    let (far, mut export) = (far_from(&cluster, Duration::from_millis(550)), regraft());
    export.args([
        "store",
        "export",
        "--cluster=cluster.toml",
        group.field("group"),
    ]);
    export
        .arg(cluster.path("circuit.qasm"))
        .args(["b.qasm", "b.proof"])
        .current_dir(&far);
    succeed(&mut export);
}
