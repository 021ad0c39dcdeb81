//! More disks are lost than the promises allow. A final result can be fetched while any copy of it survives,
//! and what is left never passes for all that there was.

mod control;
mod regions;

use std::fs::remove_dir_all;

use regraft_control::{Kind, Seating, Stage};
use regraft_job::stored::FileGroup;
use regraft_node::Client;

use super::{copy, expect_success, file_of, wait};
use crate::harness::{Cluster, Node, eventually, succeed};
use crate::jobs::submitted::{Submitted, contents, expect, generate, json};

fn nodes(cluster: &Cluster) -> Vec<String> {
    Vec::from_iter(
        file_of(cluster)
            .members()
            .iter()
            .map(|it| it.name.to_string()),
    )
}

/// The group of the files of `job`, and those of its regions.
fn groups(cluster: &Cluster, job: &Submitted) -> (Seating, Vec<Seating>) {
    let mut all = tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&file_of(cluster)).unwrap();
        let (key, _) = client.control().job(&job.id).await.unwrap();
        client.control().groups(key).await.unwrap()
    });
    let files = all.iter().position(|it| it.kind == Kind::Files).unwrap();
    (all.remove(files), all)
}

/// Stops all nodes, does `work` on each replica's folder of `groups`, and starts them.
fn while_down(cluster: &Cluster, groups: &[Seating], work: fn(&std::path::Path, &std::path::Path)) {
    expect_success(cluster.down());
    for (node, group) in nodes(cluster)
        .iter()
        .flat_map(|node| groups.iter().map(move |it| (node, it)))
    {
        let folder = cluster.path(&format!("{node}/data/groups/{}", group.group));
        if folder.exists() {
            work(&folder, &cluster.path(&format!("{node}/{}", group.group)));
        }
    }
    // With a group gone, the cluster may rightly not be ready.
    cluster.try_up(nodes(cluster).len());
}

/// For [`while_down`], after a [`copy`].
fn roll_back(folder: &std::path::Path, backup: &std::path::Path) {
    remove_dir_all(folder).unwrap();
    copy(backup, folder);
}

fn wipe(cluster: &Cluster, groups: &[Seating]) {
    while_down(cluster, groups, |folder, _| remove_dir_all(folder).unwrap());
}

fn gaining<'a>(cluster: &'a Cluster, options: &[&str]) -> Submitted<'a> {
    generate(cluster, "a.qasm", "50k");
    let job = Submitted::new(cluster, options);
    job.improves_on(i64::MAX);
    job
}

/// Ends `job`, and fetches its final result.
fn finish(job: &Submitted) {
    assert_eq!(json(&job.run("stop"))["details"][0]["state"], "final");
    assert_eq!(json(&job.fetch("final"))["circuits"][0]["stale"], false);
}

#[track_caller]
fn expect_the_same(cluster: &Cluster, job: &Submitted, out: &str) {
    expect(&job.fetch(out), 0, "");
    assert!(contents(&cluster.path(out)) == contents(&cluster.path("final")));
}

/// Loses every disk but one that has the result, and then that one's copy of control too.
fn expect_it_from_one_disk(cluster: &Cluster, job: &Submitted) {
    let (files, _) = groups(cluster, job);
    let survivor = &files.seats[2].name;
    expect_success(wait(cluster, "1m"));
    (nodes(cluster).iter().filter(|it| *it != survivor)).for_each(|it| cluster.destroy(it));
    expect_the_same(cluster, job, "alone");
    cluster.kill(survivor);
    let _it_may_be_no_voter = remove_dir_all(cluster.path(survivor).join("data/control"));
    let _replaced: Vec<Node> = nodes(cluster).iter().map(|it| cluster.run(it)).collect();
    expect_the_same(cluster, job, "restarted");
    expect(&job.run("wait"), 0, "");
}

#[test]
fn a_result_outlives_the_regions_of_all_its_rounds() {
    let cluster = Cluster::searching(6);
    let job = gaining(&cluster, &["--time=45s", "--regions=4"]);
    eventually("a round is superseded", || {
        groups(&cluster, &job)
            .1
            .iter()
            .any(|it| it.stage == Stage::Retired)
    });
    finish(&job);
    wipe(&cluster, &groups(&cluster, &job).1);
    expect_the_same(&cluster, &job, "later");
}

#[test]
fn the_result_of_a_cut_circuit_outlives_every_voter() {
    let cluster = Cluster::searching(6);
    let job = gaining(&cluster, &["--time=10m", "--regions=3"]);
    finish(&job);
    expect_it_from_one_disk(&cluster, &job);
}

#[test]
fn a_node_that_starts_alone_serves_a_result_and_writes_nothing() {
    let cluster = Cluster::searching(3);
    let job = gaining(&cluster, &["--time=10m"]);
    finish(&job);
    expect_success(wait(&cluster, "1m"));
    expect_success(cluster.down());
    let folders = ["node0/data", "before"].map(|it| cluster.path(it));
    copy(&folders[0], &folders[1]);
    let _alone = cluster.run("node0");
    expect_the_same(&cluster, &job, "alone");
    succeed(std::process::Command::new("diff").arg("-r").args(folders));
}

#[test]
fn so_does_that_of_a_circuit_whose_group_lost_its_majority() {
    let cluster = Cluster::searching(9);
    let job = gaining(&cluster, &["--time=10m", "--regions=1"]);
    let region = groups(&cluster, &job).1.remove(0);
    region.seats[..3]
        .iter()
        .for_each(|it| cluster.kill(&it.name));
    eventually("it moves", || {
        let is_elsewhere = |it: &Seating| it.seats.iter().all(|it| it.name != region.seats[0].name);
        groups(&cluster, &job).1.iter().any(is_elsewhere)
    });
    cluster.up(9);
    job.improves_on(job.status()["two_qubit"].as_i64().unwrap());
    finish(&job);
    expect_it_from_one_disk(&cluster, &job);
}

#[track_caller]
fn expect_loss(cluster: &Cluster, job: &Submitted) {
    let fetched = job.fetch("lost");
    expect(&fetched, 1, "a.qasm: no copy of its files is in reach");
    assert!(json(&fetched)["circuits"][0].is_null());
    succeed(&mut cluster.command(&["cluster", "delete", &job.id]));
    expect_success(wait(cluster, "1m"));
}

#[test]
fn a_result_with_no_copy_left_is_an_error() {
    let cluster = Cluster::searching(5);
    let job = gaining(&cluster, &["--time=10m"]);
    finish(&job);
    wipe(&cluster, &[groups(&cluster, &job).0]);
    expect(&wait(&cluster, "3s"), 1, "the cluster has lost part of job");
    expect_loss(&cluster, &job);
}

/// A finished job, whose files have all gone back to when it ran and had been fetched once.
fn gone_back(cluster: &Cluster) -> Submitted<'_> {
    let job = gaining(cluster, &["--time=10m"]);
    let early = json(&job.fetch("early"))["totals"]["two_qubit_after"]
        .as_i64()
        .unwrap();
    let files = [groups(cluster, &job).0];
    while_down(cluster, &files, copy);
    job.improves_on(early);
    finish(&job);
    while_down(cluster, &files, roll_back);
    job
}

#[test]
fn an_earlier_result_does_not_pass_for_the_final_one_if_all_copies_go_back() {
    let cluster = Cluster::searching(5);
    let job = gone_back(&cluster);
    eventually("status names the loss", || {
        cluster.status()["advice"]
            .to_string()
            .contains("no replica has the result of a.qasm")
    });
    expect(&wait(&cluster, "3s"), 1, "the cluster has lost part of job");
    expect_loss(&cluster, &job);
}

#[test]
fn a_group_whose_founder_died_before_it_saved_anything_is_no_loss() {
    let cluster = Cluster::searching(3);
    generate(&cluster, "a.qasm", "3k");
    let job = Submitted::new(&cluster, &["--time=1h"]);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&file_of(&cluster)).unwrap();
        let client = client.with_patience(std::time::Duration::from_secs(120));
        let (key, _) = client.control().job(&job.id).await.unwrap();
        for name in ["piece 0.2.2", "files 1.0"] {
            FileGroup::found(&client, key, name.into(), 1)
                .await
                .unwrap();
        }
    });
    job.run("stop");
    job.run("wait");
    expect_success(wait(&cluster, "1m"));
}
