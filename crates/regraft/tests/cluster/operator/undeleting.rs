//! A deleted job is set aside for a week, and can be had back until then.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, SystemTime};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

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

fn undelete(cluster: &Cluster, job: &str) {
    undelete_on(NODES.len(), cluster, job);
}

/// The manual's steps.
fn undelete_on(nodes: usize, cluster: &Cluster, job: &str) {
    ask_back(nodes, cluster, job);
    cluster.up(nodes);
    expect_success(wait(cluster, "2m"));
}

fn ask_back(nodes: usize, cluster: &Cluster, job: &str) {
    expect_success(cluster.down());
    for node in 0..nodes {
        let file = cluster.path(&format!("node{node}/data/undelete"));
        fs::write(file, format!("{job}\n")).unwrap();
    }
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

#[test]
fn a_job_comes_back_beside_an_empty_data_folder() {
    let cluster = Cluster::new(NODES.len());
    let group = cluster.create_pairs(2);
    let saved = group.save(&group.cancellations(0..2));
    delete(&cluster, group.field("job"));
    expect_success(cluster.down());
    fs::remove_dir_all(cluster.path("node2/data")).unwrap();
    fs::create_dir(cluster.path("node2/data")).unwrap();
    undelete(&cluster, group.field("job"));
    group.expect_contents(&NODES, &saved);
}

#[test]
fn getting_a_job_back_again_and_again_does_not_multiply_the_catalogue() {
    let cluster = Cluster::new(NODES.len());
    let group = cluster.create_pairs(2);
    let job = group.field("job");
    let [first, _, third] = [(); 3].map(|()| {
        delete(&cluster, job);
        undelete(&cluster, job);
        let log = cluster.path(&format!("node0/data/groups/{:032}/log", 0));
        let log = fs::read(log).unwrap();
        String::from_utf8_lossy(&log).matches(job).count()
    });
    assert!(third < 2 * first, "from {first} mentions to {third}");
}

#[test]
fn another_deletion_stands_that_only_two_disks_still_have() {
    let cluster = Cluster::new(5);
    let [wanted, other] = [2, 3].map(|pairs| cluster.create_pairs(pairs));
    let [data, kept] = ["node0/data", "kept"].map(|path| cluster.path(path));
    succeed(&mut cluster.command(&["cluster", "delete", wanted.field("job")]));
    expect_success(cluster.down());
    succeed(Command::new("cp").arg("-a").args([&data, &kept]));
    cluster.up(5);
    expect_success(wait(&cluster, "2m"));
    cluster.kill("node3");
    cluster.kill("node4");
    succeed(&mut cluster.command(&["cluster", "delete", other.field("job")]));
    expect_success(cluster.down());
    fs::remove_dir_all(&data).unwrap();
    fs::rename(kept, data).unwrap();
    undelete_on(5, &cluster, wanted.field("job"));
    let status = cluster.status();
    let jobs = Vec::from_iter(items(&status["circuits"]).iter().map(|it| &it["job"]));
    assert_eq!(jobs, [wanted.field("job")]);
}

#[test]
fn a_job_is_stale_if_three_disks_were_replaced_while_it_was_deleted() {
    for (replaced, is_stale) in [(2, false), (3, true)] {
        let cluster = Cluster::new(5);
        let group = cluster.create_pairs(2);
        expect_success(wait(&cluster, "2m"));
        cluster.kill("node3");
        cluster.kill("node4");
        group.save(&group.cancellations(0..2));
        succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
        cluster.up(5);
        for node in &NODES[..replaced] {
            expect_success(wait(&cluster, "2m"));
            cluster.destroy(node);
            cluster.up(5);
        }
        expect_success(wait(&cluster, "2m"));
        ask_back(5, &cluster, group.field("job"));
        for _ in 0..2 {
            let _running = [0, 1, 2, 3, 4].map(|at| cluster.run(&format!("node{at}")));
            let outcome = wait(&cluster, if is_stale { "5s" } else { "2m" });
            assert_eq!(outcome.status.success(), !is_stale);
            assert_eq!(group.best()["stale"], is_stale);
        }
    }
}

#[test]
fn a_node_of_the_catalogue_that_has_hung_meanwhile_does_not_delete_the_job_again() {
    let cluster = Cluster::new(5);
    let (group, nodes) = (
        cluster.create_pairs(2),
        ["node0", "node1", "node2", "node3", "node4"],
    );
    let [others @ .., hung] = nodes;
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    eventually("it has the deletion", || !group.folder(hung).exists());
    cluster.signal(hung, SIGSTOP);
    for node in others {
        cluster.kill(node);
        fs::write(cluster.path(node).join("data/undelete"), group.field("job")).unwrap();
    }
    let _running = others.map(|node| cluster.run(node));
    eventually("the job is back", || {
        others.iter().all(|node| group.folder(node).exists())
    });
    let saved = group.save(&group.cancellations(0..2));

    cluster.signal(hung, SIGCONT);
    eventually("it has stopped", || {
        assert!(group.folder(others[0]).exists(), "the job is deleted");
        let said = fs::read_to_string(cluster.path(hung).join("log")).unwrap();
        said.contains("missed a restore")
    });
    eventually("it runs again", || cluster.try_up(5).status.success());
    expect_success(wait(&cluster, "2m"));
    group.expect_contents(&nodes, &saved);
}
