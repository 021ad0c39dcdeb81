//! A deleted job is set aside for a week, and can be had back until then.

mod restarts;

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::{Duration, SystemTime};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

use super::{copy, expect_success, items, wait};
use crate::harness::{Cluster, Group, eventually, succeed};

const NODES: [&str; 3] = ["node0", "node1", "node2"];
const FIVE: [&str; 5] = ["node0", "node1", "node2", "node3", "node4"];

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
    eventually("it is set aside", || {
        FIVE.iter().all(|it| !wanted.folder(it).exists())
    });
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
            assert_eq!(reads_as_stale(&group), is_stale);
        }
    }
}

#[test]
fn a_node_of_the_catalogue_that_has_hung_meanwhile_does_not_delete_the_job_again() {
    let cluster = Cluster::new(5);
    let (group, [others @ .., hung]) = (cluster.create_pairs(2), FIVE);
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
        has_said(&cluster, hung, "missed a restore")
    });
    eventually("it runs again", || cluster.try_up(5).status.success());
    expect_success(wait(&cluster, "2m"));
    group.expect_contents(&FIVE, &saved);
}

fn has_said(cluster: &Cluster, node: &str, words: &str) -> bool {
    let said = fs::read_to_string(cluster.path(node).join("log")).unwrap();
    said.contains(words)
}

/// Copies every data folder.
fn back_up(cluster: &Cluster) {
    expect_success(cluster.down());
    for folder in FIVE.map(|node| cluster.path(node)) {
        copy(&folder.join("data"), &folder.join("backup"));
    }
    cluster.up(5);
}

/// Stops `node`, and puts its copy back.
fn restore(cluster: &Cluster, node: &str) {
    cluster.kill(node);
    put_back(cluster, node);
}

fn put_back(cluster: &Cluster, node: &str) {
    let folder = cluster.path(node);
    fs::remove_dir_all(folder.join("data")).unwrap();
    copy(&folder.join("backup"), &folder.join("data"));
}

#[test]
fn nor_does_one_that_wakes_before_most_of_its_peers_run() {
    let cluster = Cluster::new(5);
    let (group, [others @ .., hung]) = (cluster.create_pairs(2), FIVE);
    let saved = group.save(&group.cancellations(0..2));
    back_up(&cluster);
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    eventually("it has the deletion", || !group.folder(hung).exists());
    cluster.signal(hung, SIGSTOP);
    others.iter().for_each(|node| restore(&cluster, node));
    cluster.signal(hung, SIGCONT);

    let [first, rest @ ..] = others;
    let _first = cluster.run(first);
    eventually("the first has believed it, and asked for its log", || {
        !group.folder(first).exists() && has_said(&cluster, hung, "a peer lacks deletions")
    });
    let _rest = rest.map(|node| cluster.run(node));
    eventually("it has stopped", || {
        has_said(&cluster, hung, "missed a restore")
    });
    eventually("it runs again", || cluster.try_up(5).status.success());
    expect_success(wait(&cluster, "2m"));
    group.expect_contents(&FIVE, &saved);
}

#[test]
fn a_job_is_stale_if_three_disks_were_restored_while_it_was_deleted() {
    for copies_have_it in [true, false] {
        let cluster = Cluster::new(5);
        let early = copies_have_it.then(|| cluster.create_pairs(2));
        back_up(&cluster);
        let group = early.unwrap_or_else(|| cluster.create_pairs(2));
        expect_success(wait(&cluster, "2m"));
        cluster.kill_all(&FIVE[3..]);
        group.save(&group.cancellations(0..2));
        succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
        cluster.up(5);
        for node in NODES {
            expect_success(wait(&cluster, "2m"));
            restore(&cluster, node);
            cluster.up(5);
        }
        expect_success(wait(&cluster, "2m"));
        expect_back_as_stale(&cluster, &group);
    }
}

fn expect_back_as_stale(cluster: &Cluster, group: &Group) {
    ask_back(5, cluster, group.field("job"));
    let _running = FIVE.map(|node| cluster.run(node));
    assert!(!wait(cluster, "5s").status.success());
    assert!(reads_as_stale(group));
}

/// What the first answer says.
fn reads_as_stale(group: &Group) -> bool {
    let mut is_stale = None;
    eventually("it answers", || {
        is_stale = group.best()["stale"].as_bool();
        is_stale.is_some()
    });
    is_stale.unwrap()
}

fn delete_and_purge(cluster: &Cluster, group: &Group, nodes: &[&str]) {
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    for node in nodes {
        eventually("it is purged", || {
            !group.folder(node).exists()
                && fs::remove_dir_all(cluster.path(node).join("data/deleted")).is_ok()
        });
    }
}

#[test]
fn a_job_is_stale_if_three_disks_have_purged_it() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    expect_success(wait(&cluster, "2m"));
    FIVE[3..].iter().for_each(|it| cluster.signal(it, SIGSTOP));
    group.save(&group.cancellations(0..2));
    delete_and_purge(&cluster, &group, &NODES);
    FIVE[3..].iter().for_each(|it| cluster.signal(it, SIGCONT));
    eventually("it is set aside", || {
        FIVE.iter().all(|it| !group.folder(it).exists())
    });
    expect_back_as_stale(&cluster, &group);
}

#[test]
fn a_job_is_called_lost_if_all_disks_have_purged_it() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    expect_success(wait(&cluster, "2m"));
    delete_and_purge(&cluster, &group, &FIVE);
    ask_back(5, &cluster, group.field("job"));
    let _running = FIVE.map(|node| cluster.run(node));
    eventually("the loss is named", || {
        let outcome = wait(&cluster, "1s");
        assert!(!outcome.status.success());
        String::from_utf8_lossy(&outcome.stderr).contains("no replica has")
    });
}

#[test]
fn a_job_stays_back_when_an_absent_node_returns_beside_copies_that_have_it_deleted() {
    let cluster = Cluster::new(5);
    let (group, [others @ .., absent]) = (cluster.create_pairs(2), FIVE);
    expect_success(wait(&cluster, "2m"));
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    eventually("it is set aside", || {
        FIVE.iter().all(|it| !group.folder(it).exists())
    });
    back_up(&cluster);
    ask_back(others.len(), &cluster, group.field("job"));
    let [first, second, _third, _fourth] = others.map(|node| cluster.run(node));
    let saved = group.save(&group.cancellations(0..2));
    drop((first, second));
    others[..2].iter().for_each(|node| put_back(&cluster, node));
    let _running = [others[0], others[1], absent].map(|node| cluster.run(node));
    expect_success(wait(&cluster, "2m"));
    assert_eq!(cluster.status()["circuits"][0]["job"], group.field("job"));
    group.expect_contents(&FIVE, &saved);
}

#[test]
fn the_third_of_three_nodes_does_not_delete_a_job_that_was_had_back_while_it_hung() {
    let cluster = Cluster::new(NODES.len());
    let (group, [others @ .., hung]) = (cluster.create_pairs(2), NODES);
    let saved = group.save(&group.cancellations(0..2));
    delete(&cluster, group.field("job"));
    expect_success(wait(&cluster, "2m"));
    cluster.signal(hung, SIGSTOP);
    for node in others {
        cluster.kill(node);
        fs::write(cluster.path(node).join("data/undelete"), group.field("job")).unwrap();
    }
    let _running = others.map(|node| cluster.run(node));
    cluster.signal(hung, SIGCONT);
    eventually("it has stopped", || {
        has_said(&cluster, hung, "missed a restore")
    });
    eventually("it runs again", || cluster.try_up(3).status.success());
    expect_success(wait(&cluster, "2m"));
    group.expect_contents(&NODES, &saved);
}

#[test]
fn a_second_deletion_stands_beside_disks_that_only_know_the_job_to_be_back() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    let delete = |nodes: &[&str]| {
        succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
        eventually("it is set aside", || {
            nodes.iter().all(|it| !group.folder(it).exists())
        });
    };
    expect_success(wait(&cluster, "2m"));
    delete(&FIVE);
    undelete_on(5, &cluster, group.field("job"));
    cluster.kill_all(&FIVE[3..]);
    delete(&NODES);
    expect_success(cluster.down());
    cluster.up(5);
    assert!(items(&cluster.status()["circuits"]).is_empty());
}

#[test]
#[should_panic(expected = "no disk has the job")]
fn known_issue_a_deleted_job_is_not_copied_to_replaced_disks() {
    let cluster = Cluster::new(NODES.len());
    let group = cluster.create_pairs(2);
    delete(&cluster, group.field("job"));
    for node in NODES {
        cluster.destroy(node);
        cluster.up(NODES.len());
        expect_success(wait(&cluster, "2m"));
    }
    ask_back(NODES.len(), &cluster, group.field("job"));
    let _running = NODES.map(|node| cluster.run(node));
    assert!(
        wait(&cluster, "10s").status.success(),
        "no disk has the job"
    );
}
