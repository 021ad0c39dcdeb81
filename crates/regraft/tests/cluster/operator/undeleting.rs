//! A deleted job is hidden for a week, is repaired meanwhile, and can be had back until then.

mod restores;

use std::fs;
use std::process::Output;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::Value;

use super::{expect_failure, expect_success, jobs, wait};
use crate::harness::{Cluster, Group, eventually, succeed};
use crate::jobs::submitted::{Submitted, contents, generate, json};

const NODES: [&str; 3] = ["node0", "node1", "node2"];
const FIVE: [&str; 5] = ["node0", "node1", "node2", "node3", "node4"];

fn delete(cluster: &Cluster, job: &str) {
    succeed(&mut cluster.command(&["cluster", "delete", job, "--timeout=1m"]));
    assert!(!jobs(cluster).contains(&job.into()));
}

fn try_undelete(cluster: &Cluster, job: &str) -> Output {
    let mut command = cluster.command(&["cluster", "undelete", job, "--timeout=1m"]);
    command.output().unwrap()
}

fn undelete(cluster: &Cluster, job: &str) {
    let output = try_undelete(cluster, job);
    assert!(output.stdout.starts_with(b"undeleted job"), "{output:?}");
}

/// The steps that 0.3.0 gave.
fn undelete_by_file(nodes: usize, cluster: &Cluster, job: &str) {
    expect_success(cluster.down());
    let files = Vec::from_iter(
        FIVE[..nodes]
            .iter()
            .map(|it| cluster.path(it).join("data/undelete")),
    );
    (files.iter()).for_each(|it| fs::write(it, format!("{job}\n")).unwrap());
    cluster.up(nodes);
    expect_success(wait(cluster, "2m"));
    assert!(jobs(cluster).contains(&job.into()));
    eventually("the files are gone", || !files.iter().any(|it| it.exists()));
}

/// Demands that `group` is listed, has just what was `saved`, and reads fresh.
fn expect_whole(cluster: &Cluster, group: &Group, saved: &[Value]) {
    expect_success(wait(cluster, "2m"));
    assert!(jobs(cluster).contains(&group.field("job").into()));
    group.expect_contents(&group.replicas(), saved);
    let best = group.best();
    assert_eq!(
        (&best["cost"]["two_qubit"], &best["stale"]),
        (&0.into(), &false.into())
    );
}

#[test]
fn a_deleted_jobs_results_can_be_had_back_and_deleted_again() {
    let cluster = Cluster::searching(NODES.len());
    generate(&cluster, "a.qasm", "1k");
    let job = Submitted::new(&cluster, &["--time=10m"]);
    job.improves_on(i64::MAX);
    expect_success(job.run("stop"));
    expect_success(job.fetch("before"));
    let expect_the_same = |folder: &str| {
        expect_success(job.fetch(folder));
        assert!(contents(&cluster.path(folder)) == contents(&cluster.path("before")));
    };

    delete(&cluster, &job.id);
    expect_failure(job.fetch("none"), 2, "was deleted");
    undelete(&cluster, &job.id);
    expect_the_same("by-command");
    assert!(
        try_undelete(&cluster, &job.id)
            .stdout
            .ends_with(b"is not deleted\n")
    );

    delete(&cluster, &job.id);
    undelete_by_file(NODES.len(), &cluster, &job.id);
    expect_the_same("by-file");

    delete(&cluster, &job.id);
    expect_success(cluster.down());
    cluster.up(NODES.len());
    expect_failure(job.fetch("none"), 2, "was deleted");
    expect_failure(try_undelete(&cluster, "other"), 2, "there is no job other");
}

#[test]
fn a_job_that_is_deleted_while_it_runs_comes_back_and_finishes_with_what_it_had() {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "1k");
    let job = Submitted::new(&cluster, &["--time=10m"]);
    let reported = job.improves_on(i64::MAX);
    delete(&cluster, &job.id);
    expect_success(cluster.down());
    cluster.up(5);
    undelete(&cluster, &job.id);
    expect_success(job.run("wait"));
    let circuit = json(&job.fetch("out"))["circuits"][0].take();
    assert!(circuit["after"]["two_qubit"].as_i64().unwrap() <= reported);
    assert_eq!(circuit["stale"], false);
}

#[test]
fn a_job_whose_keep_has_passed_can_be_had_back_and_its_id_is_not_given_again() {
    let cluster = Cluster::searching(NODES.len());
    generate(&cluster, "a.qasm", "100");
    let options = ["--time=10m", "--keep=1s", "--id=night"];
    let job = Submitted::new(&cluster, &options);
    job.improves_on(i64::MAX);
    job.run("stop");
    eventually("it goes", || jobs(&cluster).is_empty());
    let mut again = cluster.command(&["submit"]);
    again.args(options).arg(cluster.path("in"));
    expect_failure(again.output().unwrap(), 2, "job night was deleted");
    undelete(&cluster, &job.id);
    expect_success(job.fetch("out"));
    assert_eq!(job.status()["keep_seconds"], Value::Null);
}

#[test]
fn a_group_comes_back_with_its_library_and_both_go_when_it_is_purged() {
    let cluster = Cluster::new(NODES.len());
    let group = cluster.create_pairs(2);
    let (job, saved) = (group.field("job"), group.save(&group.cancellations(0..2)));
    delete(&cluster, job);
    assert_eq!(
        group.store("save", &[], &group.cancellations(0..1))[0]["status"],
        "deleted"
    );
    undelete(&cluster, job);
    expect_whole(&cluster, &group, &saved);

    delete(&cluster, job);
    cluster.purge(job);
    let is_empty =
        |node: &str, folder| cluster.path(node).join(folder).read_dir().unwrap().count() == 0;
    eventually("its folders and its library have gone", || {
        (NODES.iter()).all(|it| is_empty(it, "data/groups") && is_empty(it, "data/libraries"))
    });
    expect_failure(try_undelete(&cluster, job), 2, "was purged early");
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
    undelete_by_file(NODES.len(), &cluster, group.field("job"));
    expect_whole(&cluster, &group, &saved);
}

/// On five nodes, the two that are replaced last have missed its diffs.
#[test]
fn a_deleted_job_is_copied_to_replaced_disks() {
    for nodes in [&NODES[..], &FIVE] {
        let cluster = Cluster::new(nodes.len());
        let group = cluster.create_pairs(2);
        expect_success(wait(&cluster, "2m"));
        cluster.kill_all(&nodes[3..]);
        let saved = group.save(&group.cancellations(0..2));
        delete(&cluster, group.field("job"));
        cluster.up(nodes.len());
        for node in nodes {
            expect_success(wait(&cluster, "2m"));
            cluster.destroy(node);
            cluster.up(nodes.len());
        }
        undelete(&cluster, group.field("job"));
        expect_whole(&cluster, &group, &saved);
    }
}

#[test]
fn a_node_that_has_hung_meanwhile_does_not_delete_the_job_again() {
    for nodes in [&NODES[..], &FIVE] {
        let cluster = Cluster::new(nodes.len());
        let (group, hung) = (cluster.create_pairs(2), nodes[nodes.len() - 1]);
        let saved = group.save(&group.cancellations(0..2));
        delete(&cluster, group.field("job"));
        expect_success(wait(&cluster, "2m"));
        cluster.signal(hung, SIGSTOP);
        std::thread::scope(|scope| {
            let undeletion = scope.spawn(|| undelete(&cluster, group.field("job")));
            // Of three nodes, all must have it before it is confirmed.
            if nodes.len() > 3 {
                undeletion.join().unwrap();
            }
            cluster.signal(hung, SIGCONT);
        });
        let outcome = group.store("save", &["--node", hung], &group.cancellations(0..1));
        assert_eq!(outcome[0]["status"], "saved", "{outcome:?}");
        expect_whole(&cluster, &group, &saved);
    }
}

#[test]
fn a_second_deletion_stands_beside_disks_that_only_know_the_job_to_be_back() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    expect_success(wait(&cluster, "2m"));
    delete(&cluster, group.field("job"));
    undelete_by_file(5, &cluster, group.field("job"));
    cluster.kill_all(&FIVE[3..]);
    delete(&cluster, group.field("job"));
    expect_success(cluster.down());
    cluster.up(5);
    assert_eq!(jobs(&cluster), [""; 0]);
}

#[test]
fn a_node_that_starts_without_control_shows_no_deleted_job() {
    let cluster = Cluster::searching(NODES.len());
    generate(&cluster, "a.qasm", "100");
    let [kept, deleted] = [(); 2].map(|()| {
        let job = Submitted::new(&cluster, &["--time=10m"]);
        expect_success(job.run("stop"));
        job
    });
    delete(&cluster, &deleted.id);
    // Its next start has noted the deletion by the time that it is ready.
    cluster.kill("node0");
    cluster.up(NODES.len());
    expect_success(cluster.down());
    let _alone = cluster.run("node0");
    eventually("it serves results", || kept.fetch("kept").status.success());
    assert!(!deleted.fetch("deleted").status.success());
}
