//! Every copy of control's log goes back, and the replicas do not.

use std::fs;
use std::path::Path;
use std::time::Duration;

use regraft_job::stored::{FileGroup, Notes};
use regraft_node::Client;

use super::{
    copy, expect_success, expect_the_same, finish, gaining, groups, nodes, wait, while_down,
};
use crate::harness::{Cluster, Node, eventually, succeed};
use crate::jobs::submitted::{Submitted, expect, json};
use crate::operator::{file_of, jobs};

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

/// Demands that the finished `job` is listed as final, and gives the same files.
fn expect_listed(cluster: &Cluster, job: &Submitted, out: &str) {
    expect_success(wait(cluster, "2m"));
    assert_eq!(job.status()["details"][0]["state"], "final");
    assert_eq!(jobs(cluster), [job.id.as_str()]);
    expect_the_same(cluster, job, out);
}

#[test]
fn a_cut_job_that_control_has_lost_is_listed_again_and_outlives_its_first_holders() {
    let cluster = Cluster::searching(8);
    back_up(&cluster);
    let job = gaining(&cluster, &["--time=10m", "--regions=3"]);
    finish(&job);
    restore(&cluster);
    cluster.up(8);
    expect_listed(&cluster, &job, "later");
    for seat in groups(&cluster, &job).0.seats {
        cluster.destroy(&seat.name);
        cluster.up(8);
        expect_success(wait(&cluster, "2m"));
    }
    expect_listed(&cluster, &job, "repaired");
    delete(&cluster, &job);
}

/// Has control lose a running job with this `option`, once it has reported gain, and has noted its rounds if it `is_cut`.
fn lose_a_running_job(option: &str, is_cut: bool) {
    let cluster = Cluster::searching(5);
    back_up(&cluster);
    let job = gaining(&cluster, &["--time=10m", option]);
    let reported = job.status()["two_qubit"].as_i64().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&file_of(&cluster)).unwrap();
        let (_, mut decided) = client.control().job(&job.id).await.unwrap();
        let circuit = decided.circuits.remove(0);
        let files = FileGroup::locate(&client, circuit.input.unwrap().files.group);
        let files = files.await.unwrap();
        let rounds = |notes: Notes| notes.circuits[&0].first_rounds().len();
        while is_cut
            && rounds(Notes::from_iter(files.notes().await.unwrap())) < circuit.rounds.len()
        {
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    });
    restore(&cluster);
    cluster.up(5);
    expect_success(wait(&cluster, "2m"));
    assert_eq!(job.status()["details"][0]["state"], "stale");
    expect(&job.run("wait"), 1, "control had lost its job");
    let fetched = job.fetch("after");
    let circuit = json(&fetched)["circuits"][0].take();
    let cost = circuit["after"]["two_qubit"].as_i64().unwrap();
    assert!(cost <= reported, "its gain is lost: {cost}, not {reported}");
    assert_eq!(circuit["stale"], true);
    assert!(!String::from_utf8_lossy(&fetched.stderr).contains("unfinished"));
}

#[test]
fn a_job_that_control_has_lost_while_it_ran_is_listed_as_stale_and_keeps_its_gain() {
    lose_a_running_job("--regions=1", false);
}

#[test]
fn a_cut_job_that_control_has_lost_while_it_ran_keeps_its_gain() {
    lose_a_running_job("--regions=3", true);
}

#[test]
fn a_circuit_in_pieces_that_control_has_lost_while_it_ran_keeps_its_gain() {
    lose_a_running_job("--max-whole=20k", false);
}

#[test]
fn a_job_that_control_has_lost_is_listed_again_though_its_replicas_are_stopped_at_the_start() {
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
    eventually("control lists it", || {
        let listed = cluster.command(&["jobs", group.field("job")]).output();
        listed.unwrap().status.success()
    });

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
    expect_listed(&cluster, &job, "later");
    delete(&cluster, &job);
}

#[test]
fn a_deleted_job_that_control_has_forgotten_keeps_what_one_of_its_holders_had_missed() {
    let cluster = Cluster::new(8);
    back_up(&cluster);
    let [gone, group] = [1, 2].map(|pairs| cluster.create_pairs(pairs));
    succeed(&mut cluster.command(&["cluster", "delete", gone.field("job")]));
    cluster.purge(gone.field("job"));
    let is_gone = || nodes(&cluster).iter().all(|it| !gone.folder(it).exists());
    eventually("its folders are gone", is_gone);
    expect_success(wait(&cluster, "1m"));
    cluster.kill(group.replicas()[0]);
    let saved = group.save(&group.cancellations(0..2));
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    restore(&cluster);
    cluster.up(8);
    expect_success(wait(&cluster, "1m"));
    group.expect_contents(&group.replicas(), &saved);
    assert_eq!(jobs(&cluster), [group.field("job")]);
    assert!(is_gone());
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
    succeed(&mut cluster.command(&["cluster", "recover"]));
    expect_listed(&cluster, &job, "recovered");
}
