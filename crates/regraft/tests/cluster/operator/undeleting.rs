//! A deleted job is set aside for a week, and can be had back until then.

use std::fs;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use super::{expect_success, items, wait};
use crate::harness::{Cluster, eventually, succeed};

const NODES: [&str; 3] = ["node0", "node1", "node2"];

/// What every node has in one folder of its data.
fn entries(cluster: &Cluster, folder: &str) -> Vec<PathBuf> {
    let folders = NODES.map(|node| fs::read_dir(cluster.path(node).join("data").join(folder)));
    let entries = folders.into_iter().flatten().flatten();
    entries.map(|entry| entry.unwrap().path()).collect()
}

fn delete(cluster: &Cluster, job: &str) {
    succeed(&mut cluster.command(&["cluster", "delete", job]));
    assert!(items(&cluster.status()["circuits"]).is_empty());
    eventually("only the catalogue is left", || {
        entries(cluster, "groups").len() == NODES.len()
    });
}

/// The manual's steps.
fn undelete(cluster: &Cluster, job: &str) {
    expect_success(cluster.down());
    for node in NODES {
        fs::write(cluster.path(node).join("data/undelete"), format!("{job}\n")).unwrap();
    }
    cluster.up(NODES.len());
    expect_success(wait(cluster, "2m"));
}

#[test]
fn a_deleted_jobs_results_can_be_had_back_and_deleted_again() {
    let cluster = Cluster::searching(NODES.len());
    let input = cluster.path("in.qasm");
    let gates = "h q[0]; cx q[0],q[1]; cx q[0],q[1]; cx q[1],q[0];";
    let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; {gates}");
    fs::write(&input, text).unwrap();
    let mut optimize = cluster.command(&["optimize", "--time", "8s"]);
    succeed(optimize.arg("--out").arg(cluster.path("out")).arg(input));
    let status = cluster.status();
    let job = status["circuits"][0]["job"].as_str().unwrap();
    let fetch = || {
        let out = tempfile::tempdir().unwrap();
        let mut command = cluster.command(&["fetch", job]);
        let output = command.arg("--out").arg(out.path()).output().unwrap();
        (output.status.success()).then(|| fs::read_to_string(out.path().join("in.qasm")).unwrap())
    };
    let result = fetch().unwrap();
    assert_eq!(result.matches("cx ").count(), 1);

    delete(&cluster, job);
    assert_eq!(fetch(), None);
    undelete(&cluster, job);
    assert_eq!(fetch(), Some(result));

    delete(&cluster, job);
    expect_success(cluster.down());
    cluster.up(NODES.len());
    assert_eq!(fetch(), None);
}

#[test]
fn a_group_comes_back_with_its_library_and_is_purged_after_a_week() {
    let cluster = Cluster::new(NODES.len());
    let group = cluster.create_pairs(2);
    let saved = group.save(&group.cancellations(0..2));
    delete(&cluster, group.field("job"));
    eventually("the library has gone", || {
        entries(&cluster, "libraries").is_empty()
    });
    undelete(&cluster, group.field("job"));
    group.expect_contents(&NODES, &saved);

    delete(&cluster, group.field("job"));
    let mut folders = entries(&cluster, "deleted");
    folders.retain(|path| path.is_dir());
    let age = |folder: &PathBuf, days: u64| {
        let since = SystemTime::now() - Duration::from_secs(days * 24 * 60 * 60);
        fs::File::open(folder).unwrap().set_modified(since).unwrap();
    };
    // What a kill leaves of a purge.
    let rest = folders[0].with_file_name("f".repeat(32));
    fs::create_dir(&rest).unwrap();
    age(&folders[0], 6);
    age(&folders[1], 8);
    age(&rest, 8);
    eventually("the old ones are purged", || {
        !folders[1].exists() && !rest.exists()
    });
    assert!(folders[0].join("log").exists());
}
