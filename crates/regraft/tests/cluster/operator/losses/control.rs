//! Every copy of control's log goes back, and the replicas do not.

use std::fs;
use std::path::Path;

use super::{
    copy, expect_success, expect_the_same, finish, gaining, groups, nodes, wait, while_down,
};
use crate::harness::{Cluster, Node, eventually, succeed};
use crate::jobs::submitted::{Submitted, expect, json};

const LOST: &str = "the cluster has lost part of job";

/// Stops all nodes, and does `work` on each one's part of control and the place of its backup.
fn on_control(cluster: &Cluster, work: fn(&Path, &Path)) {
    expect_success(cluster.down());
    for node in nodes(cluster).iter().map(|it| cluster.path(it)) {
        for name in ["control", "member"] {
            work(&node.join("data").join(name), &node.join(name));
        }
    }
}

fn back_up(cluster: &Cluster) {
    on_control(cluster, copy);
    cluster.up(nodes(cluster).len());
}

/// Leaves the nodes down.
fn restore(cluster: &Cluster) {
    on_control(cluster, |path, backup| {
        let removed = fs::remove_dir_all(path).or_else(|_| fs::remove_file(path));
        removed.unwrap();
        copy(backup, path);
    });
}

fn delete(cluster: &Cluster, job: &Submitted) {
    succeed(&mut cluster.command(&["cluster", "delete", &job.id]));
    expect_success(wait(cluster, "1m"));
}

#[test]
fn a_cut_job_that_control_has_lost_is_named_and_fetched_whole_and_can_be_deleted() {
    let cluster = Cluster::searching(8);
    back_up(&cluster);
    let job = gaining(&cluster, &["--time=10m", "--regions=3"]);
    finish(&job);
    restore(&cluster);
    cluster.try_up(8);
    expect(&wait(&cluster, "3s"), 1, LOST);
    expect_the_same(&cluster, &job, "later");
    delete(&cluster, &job);
}

#[test]
fn a_job_that_control_has_lost_is_named_though_its_replicas_are_stopped_at_the_start() {
    let cluster = Cluster::new(10);
    back_up(&cluster);
    let group = cluster.create_pairs(1);
    let saved = group.save(&group.cancellations(0..1));
    group.expect_contents(&group.replicas(), &saved);
    restore(&cluster);
    let logs = Vec::from_iter((group.replicas().iter()).map(|it| group.folder(it).join("log")));
    for log in &logs {
        fs::rename(log, log.with_extension("aside")).unwrap();
        fs::create_dir(log).unwrap();
    }
    cluster.try_up(10);
    let lost = format!("{LOST} {}", group.field("job"));
    expect(&wait(&cluster, "3s"), 1, &lost);

    expect_success(cluster.down());
    for log in &logs {
        fs::remove_dir(log).unwrap();
        fs::rename(log.with_extension("aside"), log).unwrap();
    }
    cluster.up(10);
    group.expect_contents(&group.replicas(), &saved);
}

#[test]
fn control_that_has_gone_back_to_before_a_move_and_the_end_gives_no_worse_result() {
    let cluster = Cluster::searching(11);
    let job = gaining(&cluster, &["--time=10m", "--regions=1"]);
    back_up(&cluster);
    let region = groups(&cluster, &job).1.remove(0);
    let away = Vec::from_iter(region.seats[..3].iter().map(|it| &it.name));
    cluster.kill_all(&away);
    eventually("it moves", || {
        let regions = groups(&cluster, &job).1;
        (regions.iter()).any(|it| it.seats.iter().all(|it| !away.contains(&&it.name)))
    });
    cluster.up(11);
    job.improves_on(job.status()["two_qubit"].as_i64().unwrap());
    finish(&job);
    let written = job.status()["two_qubit"].as_i64().unwrap();
    restore(&cluster);
    cluster.try_up(11);
    job.run("stop");
    let circuit = json(&job.fetch("later"))["circuits"][0].take();
    let cost = circuit["after"]["two_qubit"].as_i64().unwrap();
    assert!(
        cost <= written && circuit["stale"] == false,
        "{written} {circuit}"
    );
    delete(&cluster, &job);
}

#[test]
fn a_deletion_that_control_has_lost_leaves_its_job_whole() {
    let cluster = Cluster::searching(8);
    let job = gaining(&cluster, &["--time=10m"]);
    finish(&job);
    back_up(&cluster);
    delete(&cluster, &job);
    restore(&cluster);
    cluster.try_up(8);
    let is_ready = wait(&cluster, "15s").status.success();
    assert!(is_ready, "the nodes still take the job for deleted");
    expect_the_same(&cluster, &job, "later");
    delete(&cluster, &job);
}

#[test]
fn a_deleted_job_that_control_has_forgotten_keeps_what_one_of_its_holders_had_missed() {
    let cluster = Cluster::new(8);
    back_up(&cluster);
    let group = cluster.create_pairs(2);
    expect_success(wait(&cluster, "1m"));
    cluster.kill(group.replicas()[0]);
    let saved = group.save(&group.cancellations(0..2));
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    restore(&cluster);
    cluster.try_up(8);
    group.expect_contents(&group.replicas(), &saved);
}

#[test]
fn a_result_outlives_all_of_control_and_damage_to_each_of_its_copies_but_one() {
    let cluster = Cluster::searching(8);
    let job = gaining(&cluster, &["--time=10m"]);
    finish(&job);
    expect_success(wait(&cluster, "1m"));
    let (files, regions) = groups(&cluster, &job);
    while_down(&cluster, &regions, |it, _| fs::remove_dir_all(it).unwrap());
    expect_success(cluster.down());
    for seat in &files.seats[1..] {
        let log = cluster.path(&format!("{}/data/groups/{}/log", seat.name, files.group));
        fs::write(&log, &fs::read(&log).unwrap()[..30]).unwrap();
    }
    for node in nodes(&cluster) {
        fs::remove_dir_all(cluster.path(&node).join("data/control")).unwrap();
    }
    let _nodes: Vec<Node> = nodes(&cluster).iter().map(|it| cluster.run(it)).collect();
    expect_the_same(&cluster, &job, "later");
}
