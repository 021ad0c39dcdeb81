//! More disks are lost than the promises allow. What is left never passes for all that there was.

use std::process::Output;

use serde_json::Value;

use super::{copy, expect_failure, expect_success, file_of, wait};
use crate::harness::{Cluster, Group, eventually, exchange, strings, succeed};
use crate::jobs::{Job, best};

const LOST: &str = "the cluster has lost part of job";

fn catalogue(cluster: &Cluster) -> Vec<String> {
    cluster.catalogue_and_others().0
}

fn replicas(circuit: &Value) -> Vec<String> {
    serde_json::from_value(circuit["replicas"].clone()).unwrap()
}

/// Stops `nodes` together, does `work` on the folders `data` and `backup` of each, and starts them.
fn while_down(cluster: &Cluster, nodes: &[String], work: fn(&std::path::Path, &std::path::Path)) {
    nodes.iter().for_each(|node| cluster.kill(node));
    for folder in nodes.iter().map(|node| cluster.path(node)) {
        work(&folder.join("data"), &folder.join("backup"));
    }
    cluster.up(file_of(cluster).members().len());
}

fn restart(cluster: &Cluster) {
    expect_success(cluster.down());
    cluster.up(file_of(cluster).members().len());
}

fn wipe(cluster: &Cluster, nodes: &[String]) {
    while_down(cluster, nodes, |data, _| {
        std::fs::remove_dir_all(data).unwrap()
    });
}

fn roll_back(cluster: &Cluster, nodes: &[String]) {
    while_down(cluster, nodes, |data, backup| {
        std::fs::remove_dir_all(data).unwrap();
        copy(backup, data);
    });
}

/// Nodes that cannot keep copies of their jobs' entries, as earlier releases did not.
fn without_copies(nodes: usize) -> Cluster {
    let cluster = Cluster::searching(nodes);
    for member in file_of(&cluster).members() {
        std::fs::write(copies(&cluster, member.name.as_str()), "").unwrap();
    }
    cluster
}

fn copies(cluster: &Cluster, node: &str) -> std::path::PathBuf {
    cluster.path(node).join("data/jobs")
}

/// `fetch` gives what `job` has written, as fresh.
#[track_caller]
fn expect_whole(cluster: &Cluster, job: &Job, circuit: &Value) {
    let cost = |result: &Value| result["after"]["two_qubit"].as_i64();
    let written = job.verified();
    expect_success(wait(cluster, "1m"));
    let fetched = job.fetch(circuit, "30s");
    assert!(
        cost(&fetched) <= cost(&written) && fetched["stale"] == false,
        "{written} {fetched}"
    );
}

fn fetch(cluster: &Cluster, circuit: &Value) -> Output {
    let out = tempfile::tempdir().unwrap();
    let job = circuit["job"].as_str().unwrap();
    let mut command = cluster.command(&["fetch", job, "--json", "--timeout=5s"]);
    command.arg("--out").arg(out.path()).output().unwrap()
}

/// No reader takes what is left of `circuit` for its best.
#[track_caller]
fn expect_loss(cluster: &Cluster, circuit: &Value) {
    let fetched = fetch(cluster, circuit);
    let report: Value = serde_json::from_slice(&fetched.stdout).unwrap_or_default();
    assert_ne!(report["circuits"][0]["stale"], false, "it is called fresh");
    expect_failure(fetched, 1, LOST);
    let mut read = cluster.command(&["store", "best", circuit["group"].as_str().unwrap()]);
    assert_eq!(exchange(&mut read, &[])[0]["stale"], true);
    expect_failure(wait(cluster, "3s"), 1, LOST);
}

fn expect_ready_once_deleted(cluster: &Cluster, circuit: &Value) {
    succeed(&mut cluster.command(&["cluster", "delete", circuit["job"].as_str().unwrap()]));
    expect_success(wait(cluster, "1m"));
}

fn force_move(cluster: &Cluster, circuit: &Value) {
    let mut away = strings(&circuit["replicas"]);
    away.retain(|node| catalogue(cluster).iter().all(|it| it != node));
    away[..3].iter().for_each(|node| cluster.kill(node));
    eventually("it moves", || cluster.status()["circuits"][0]["round"] == 1);
    cluster.up(file_of(cluster).members().len());
}

/// Has the circuit of `job` move to a new group and gain there, and ends the job.
fn move_and_finish(cluster: &Cluster, job: &mut Job, circuit: &Value) {
    force_move(cluster, circuit);
    job.improves_on(best(&cluster.status()["circuits"][0]));
    job.interrupt();
    expect_success(wait(cluster, "1m"));
}

#[test]
fn running_nodes_give_a_wiped_catalogue_a_cut_job_back() {
    let cluster = Cluster::searching(8);
    let mut job = cluster.placed_apart(3, || {
        Job::start_with(&cluster, &["--time=10m", "--regions=3"])
    });
    let circuit = job.improves_on(i64::MAX);
    job.interrupt();
    wipe(&cluster, &catalogue(&cluster));
    expect_whole(&cluster, &job, &circuit);
    expect_ready_once_deleted(&cluster, &circuit);
    let has_copy = |node: &String| copies(&cluster, node).read_dir().unwrap().next().is_some();
    eventually("the copies are removed", || {
        !cluster.catalogue_and_others().1.iter().any(has_copy)
    });
}

#[test]
fn so_do_nodes_that_start_though_each_copy_was_torn_and_all_but_one_are_damaged() {
    let cluster = Cluster::searching(8);
    let mut job = cluster.placed_apart(1, || Job::start(&cluster));
    let circuit = job.improves_on(i64::MAX);
    job.interrupt();
    let (catalogue, others) = cluster.catalogue_and_others();
    let harm = |nodes: &[String], harm: fn(&mut Vec<u8>)| {
        expect_success(cluster.down());
        for file in nodes
            .iter()
            .flat_map(|it| copies(&cluster, it).read_dir().unwrap().flatten())
        {
            let mut bytes = std::fs::read(file.path()).unwrap();
            harm(&mut bytes);
            std::fs::write(file.path(), bytes).unwrap();
        }
    };
    harm(&others, |bytes| bytes.truncate(30));
    cluster.up(8);
    eventually("the torn copy is mended", || {
        let mut files = copies(&cluster, &others[0]).read_dir().unwrap().flatten();
        files.any(|file| file.metadata().unwrap().len() > 30)
    });
    harm(&others[1..], |bytes| bytes[30] ^= 1);
    for node in catalogue {
        std::fs::remove_dir_all(cluster.path(&node).join("data")).unwrap();
    }
    cluster.up(8);
    expect_whole(&cluster, &job, &circuit);
    assert!(cluster.status()["circuits"][1].is_null());
}

#[test]
fn a_catalogue_that_has_gone_back_to_before_a_move_gets_the_move_back() {
    let cluster = Cluster::searching(11);
    let mut job = cluster.placed_apart(1, || Job::start(&cluster));
    let circuit = job.improves_on(i64::MAX);
    while_down(&cluster, &catalogue(&cluster), copy);
    move_and_finish(&cluster, &mut job, &circuit);
    roll_back(&cluster, &catalogue(&cluster));
    expect_whole(&cluster, &job, &circuit);
}

#[test]
fn a_wiped_catalogue_is_noticed_before_and_after_its_circuits_are_listed_again() {
    let cluster = without_copies(8);
    let mut job = Job::start(&cluster);
    let circuit = job.improves_on(i64::MAX);
    job.interrupt();
    wipe(&cluster, &catalogue(&cluster));
    expect_loss(&cluster, &circuit);
    restart(&cluster);
    expect_loss(&cluster, &circuit);
    expect_ready_once_deleted(&cluster, &circuit);
}

#[test]
fn a_cut_job_that_the_catalogue_has_lost_can_be_deleted() {
    let cluster = without_copies(8);
    let mut job = Job::start_with(&cluster, &["--time=10m", "--regions=3"]);
    let circuit = job.improves_on(i64::MAX);
    job.interrupt();
    wipe(&cluster, &catalogue(&cluster));
    expect_loss(&cluster, &circuit);
    expect_ready_once_deleted(&cluster, &circuit);
}

#[test]
fn a_catalogue_that_has_gone_back_to_before_a_move_is_noticed() {
    let cluster = without_copies(11);
    let mut job = cluster.placed_apart(1, || Job::start(&cluster));
    let circuit = job.improves_on(i64::MAX);
    while_down(&cluster, &catalogue(&cluster), copy);
    move_and_finish(&cluster, &mut job, &circuit);
    roll_back(&cluster, &catalogue(&cluster));
    expect_loss(&cluster, &circuit);
    restart(&cluster);
    expect_loss(&cluster, &circuit);
}

#[test]
fn a_group_that_has_gone_back_to_before_its_final_result_is_noticed() {
    let cluster = Cluster::searching(8);
    let mut job = Job::start(&cluster);
    let circuit = job.improves_on(i64::MAX);
    while_down(&cluster, &replicas(&circuit), copy);
    // The first gain may be of diffs that the copies hold.
    let soon = job.improves_on(best(&cluster.status()["circuits"][0]));
    job.improves_on(best(&soon));
    job.interrupt();
    expect_success(wait(&cluster, "1m"));
    roll_back(&cluster, &replicas(&circuit));
    expect_loss(&cluster, &circuit);
    expect_ready_once_deleted(&cluster, &circuit);
}

#[test]
fn a_wiped_group_is_noticed_though_its_client_was_killed() {
    let cluster = Cluster::searching(8);
    let mut job = Job::start(&cluster);
    let circuit = job.improves_on(i64::MAX);
    job.client.kill().unwrap();
    wipe(&cluster, &replicas(&circuit));
    expect_failure(fetch(&cluster, &circuit), 1, "no replica has a.qasm");
    expect_failure(wait(&cluster, "3s"), 1, LOST);
    expect_ready_once_deleted(&cluster, &circuit);
}

/// Wipes one region of a finished job.
fn fetch_without_a_region() -> Output {
    let cluster = Cluster::searching(11);
    let mut job = cluster.placed_apart(2, || {
        Job::start_with(&cluster, &["--time=10m", "--regions=2"])
    });
    let circuit = job.improves_on(i64::MAX);
    job.interrupt();
    wipe(&cluster, &replicas(&circuit["regions"][0]));
    fetch(&cluster, &circuit)
}

#[test]
fn a_fetch_names_the_region_that_is_lost() {
    expect_failure(fetch_without_a_region(), 1, "no replica has a.qasm");
}

#[test]
fn a_fetch_fails_if_the_round_of_the_final_result_has_lost_a_region() {
    let cluster = Cluster::new(11);
    let (mut job, circuit, diff) = cluster.placed_apart(1, || Job::on_one_pair(&cluster));
    force_move(&cluster, &circuit);
    let region = cluster.status()["circuits"][0]["regions"][0].take();
    let mut save = cluster.command(&["store", "save", region["group"].as_str().unwrap()]);
    assert_eq!(exchange(&mut save, &[diff])[0]["status"], "saved");
    let mut read = cluster.command(&["store", "best", circuit["group"].as_str().unwrap()]);
    eventually("the gain is recorded", || {
        let best = exchange(&mut read, &[]).remove(0);
        best["stale"] == false && best["cost"]["two_qubit"] == 0
    });
    job.interrupt();
    expect_success(cluster.down());
    for node in replicas(&region) {
        let groups = cluster.path(&node).join("data/groups");
        std::fs::remove_dir_all(groups.join(region["group"].as_str().unwrap())).unwrap();
    }
    cluster.up(11);
    expect_loss(&cluster, &circuit);
}

#[test]
#[should_panic(expected = "the result is lost")]
fn known_issue_a_result_is_lost_with_the_five_disks_of_one_region() {
    assert!(
        fetch_without_a_region().status.success(),
        "the result is lost"
    );
}

/// A group goes back to before a gain that came after its client's death, and after which there was a `read`.
fn expect_loss_after(read: fn(&Cluster, &Value)) {
    let cluster = Cluster::new(8);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    job.client.kill().unwrap();
    while_down(&cluster, &replicas(&circuit), copy);
    let store = |action| cluster.command(&["store", action, circuit["group"].as_str().unwrap()]);
    assert_eq!(exchange(&mut store("save"), &[diff])[0]["status"], "saved");
    job.improves_on(i64::MAX);
    read(&cluster, &circuit);
    roll_back(&cluster, &replicas(&circuit));
    expect_loss(&cluster, &circuit);
}

#[test]
fn a_group_that_goes_back_to_before_a_fresh_fetch_is_noticed() {
    expect_loss_after(|cluster, circuit| {
        eventually("a fetch is fresh", || {
            let report = serde_json::from_slice::<Value>(&fetch(cluster, circuit).stdout);
            report.is_ok_and(|it| it["circuits"][0]["stale"] == false)
        })
    });
}

#[test]
fn a_group_that_goes_back_to_before_a_fresh_best_is_noticed() {
    expect_loss_after(|cluster, circuit| {
        let mut read = cluster.command(&["store", "best", circuit["group"].as_str().unwrap()]);
        eventually("the best is fresh", || {
            exchange(&mut read, &[])[0]["stale"] == false
        })
    });
}

#[test]
#[should_panic(expected = "it is called fresh")]
fn known_issue_a_group_that_goes_back_is_not_noticed_if_its_client_was_killed() {
    expect_loss_after(|_, _| ());
}

#[test]
fn running_nodes_forget_a_deletion_that_the_catalogue_has_lost() {
    let cluster = Cluster::searching(8);
    let (catalogue, others) = cluster.catalogue_and_others();
    let mut job = cluster.placed_apart(1, || Job::start(&cluster));
    let circuit = job.improves_on(i64::MAX);
    job.interrupt();
    while_down(&cluster, &catalogue, copy);
    expect_ready_once_deleted(&cluster, &circuit);
    let group = format!("data/groups/{}", circuit["group"].as_str().unwrap());
    eventually("the other nodes have set it aside", || {
        (others.iter()).all(|node| !cluster.path(node).join(&group).exists())
    });
    cluster.kill_all(&catalogue);
    for folder in catalogue.iter().map(|node| cluster.path(node)) {
        std::fs::remove_dir_all(folder.join("data")).unwrap();
        copy(&folder.join("backup"), &folder.join("data"));
    }
    let _running = Vec::from_iter(catalogue.iter().map(|node| cluster.run(node)));
    let is_ready = wait(&cluster, "15s").status.success();
    assert!(is_ready, "the nodes still take the job for deleted");
    expect_whole(&cluster, &job, &circuit);
    expect_ready_once_deleted(&cluster, &circuit);
}

#[test]
fn a_wiped_catalogue_gets_back_only_the_deleted_job_that_a_node_still_holds_and_all_of_it() {
    let cluster = Cluster::new(8);
    let (catalogue, others) = cluster.catalogue_and_others();
    let mut groups = std::iter::repeat_with(|| cluster.create_pairs(2)).filter(|it| {
        others[..2]
            .iter()
            .all(|node| it.replicas().contains(&node.as_str()))
    });
    let [gone, missed] = [(); 2].map(|()| groups.next().unwrap());
    let delete = |group: &Group, nodes: &[String]| {
        succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
        eventually("it is set aside", || {
            nodes.iter().all(|it| !group.folder(it).exists())
        });
    };
    expect_success(wait(&cluster, "1m"));
    delete(&gone, &others);
    cluster.kill(&others[0]);
    let saved = missed.save(&missed.cancellations(0..2));
    missed.expect_contents(&[&others[1]], &saved);
    delete(&missed, &others[1..]);
    wipe(&cluster, &catalogue);
    missed.expect_contents(&missed.replicas(), &saved);
    assert!(!cluster.status().to_string().contains(gone.field("job")));
    assert!(others.iter().all(|node| !gone.folder(node).exists()));
}
