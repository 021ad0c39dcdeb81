//! What has been saved by the time that a result is final.

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use regraft_node::{Client, GroupSpec};
use regraft_store::{Halt, Record};
use serde_json::Value;

use crate::harness::{Cluster, Group, eventually, exchange, strings, succeed};
use crate::jobs::Job;
use crate::jobs::submitted::json;

#[test]
fn a_job_whose_extractor_is_paused_at_its_end_is_final_all_the_same() {
    let cluster = Cluster::new(5);
    // A paused owner is another fault.
    let is_owned_elsewhere = |(_, circuit, _): &(Job, Value, Value)| {
        let status = json(&succeed(&mut cluster.command(&[
            "jobs",
            circuit["job"].as_str().unwrap(),
            "--json",
        ])));
        let is_elsewhere = status["details"][0]["owner"] != circuit["replicas"][0];
        if !is_elsewhere {
            succeed(&mut cluster.command(&["cluster", "delete", circuit["job"].as_str().unwrap()]));
        }
        is_elsewhere
    };
    let (mut job, circuit, diff) = (0..20)
        .map(|_| Job::on_one_pair(&cluster))
        .find(is_owned_elsewhere)
        .unwrap();
    let (group, extractor) = (
        circuit["group"].as_str().unwrap(),
        strings(&circuit["replicas"])[0],
    );
    cluster.signal(extractor, SIGSTOP);
    let mut save = cluster.command(&["store", "save", group]);
    let saved = exchange(&mut save, &[diff]).remove(0);
    job.interrupt();
    cluster.signal(extractor, SIGCONT);
    assert_eq!(saved["status"], "saved");
    let result = job.verified();
    let fetched = job.fetch(&circuit, "1m");
    assert!(
        result["stale"] == false
            && fetched["stale"] == false
            && fetched["after"] == result["after"]
    );
    assert_eq!(result["after"]["gates"], 0, "{result}");
    eventually("the node that was paused has the diff", || {
        let mut digest = cluster.command(&["store", "digest", group, "--node", extractor]);
        exchange(&mut digest, &[])[0]["diffs"] == 1
    });
}

#[test]
fn a_diff_that_comes_after_its_jobs_end_is_not_confirmed() {
    let cluster = Cluster::new(5);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    job.interrupt();
    let result = job.verified();
    let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
    let outcome = exchange(&mut save, &[diff]).remove(0);
    let fetched = job.fetch(&circuit, "1m");
    assert_eq!(outcome["status"], "ended");
    assert!(result["stale"] == false && fetched["after"] == result["after"]);
}

#[test]
fn a_diff_that_is_saved_just_before_its_jobs_end_is_in_the_result() {
    let cluster = Cluster::new(5);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
    assert_eq!(exchange(&mut save, &[diff])[0]["status"], "saved");
    job.interrupt();
    let result = job.verified();
    assert!(
        result["stale"] == false && result["after"]["gates"] == 0,
        "{result}"
    );
}

#[test]
fn a_best_that_was_shown_is_in_the_result_though_most_replicas_then_fall_silent() {
    let cluster = Cluster::new(9);
    let (job, circuit, diff) = Job::on_one_pair(&cluster);
    let [id, group] = ["job", "group"].map(|it| circuit[it].as_str().unwrap());
    job.signal(SIGSTOP);
    // By then the owner looks only every few seconds.
    std::thread::sleep(std::time::Duration::from_secs(21));
    assert_eq!(
        exchange(&mut cluster.command(&["store", "save", group]), &[diff])[0]["status"],
        "saved"
    );
    let shown = exchange(&mut cluster.command(&["store", "best", group]), &[]).remove(0);
    assert_eq!(shown["cost"]["gates"], 0);
    let owner =
        json(&succeed(&mut cluster.command(&["jobs", id, "--json"])))["details"][0]["owner"].take();
    let mut silent = strings(&circuit["replicas"]);
    silent.retain(|&node| owner != node);
    silent[..3]
        .iter()
        .for_each(|node| cluster.signal(node, SIGSTOP));
    // It has ended by then, or is postponed for those three.
    cluster.command(&["stop", id]).output().unwrap();
    std::thread::sleep(std::time::Duration::from_secs(3));
    silent[..3]
        .iter()
        .for_each(|node| cluster.signal(node, SIGCONT));
    cluster.command(&["wait", id]).output().unwrap();
    assert_eq!(job.fetch(&circuit, "1m")["after"]["gates"], 0);
}

#[test]
fn a_job_whose_extractor_is_paused_at_its_end_loses_no_saved_gain() {
    let cluster = Cluster::new(5);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    let (group, extractor) = (
        circuit["group"].as_str().unwrap(),
        strings(&circuit["replicas"])[0],
    );
    cluster.signal(extractor, SIGSTOP);
    let mut save = cluster.command(&["store", "save", group]);
    let saved = exchange(&mut save, &[diff]).remove(0);
    job.interrupt();
    cluster.signal(extractor, SIGCONT);
    assert_eq!(saved["status"], "saved");
    let result = job.verified();
    assert!(result["stale"] == true || result["after"]["gates"] == 0);
    succeed(&mut cluster.command(&["wait", circuit["job"].as_str().unwrap()]));
    let fetched = job.fetch(&circuit, "1m");
    assert!(fetched["stale"] == false && fetched["after"]["gates"] == 0);
}

#[test]
fn an_interrupted_job_waits_for_a_takeover_while_a_majority_answers() {
    let cluster = Cluster::new(5);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    let replicas = strings(&circuit["replicas"]);
    let signal = |it| {
        replicas[..2]
            .iter()
            .for_each(|node| cluster.signal(node, it))
    };
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    signal(SIGSTOP);
    let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
    let saved = exchange(save.args(["--node", replicas[2]]), &[diff]).remove(0);
    job.interrupt();
    signal(SIGCONT);
    assert_eq!(saved["status"], "saved");
    let result = job.verified();
    assert_eq!(result["stale"], false, "the job ends stale");
    assert_eq!(result["after"]["gates"], 0);
}

fn spec_of(group: &Group) -> GroupSpec {
    let (id, _) = group.field("group").split_once('@').unwrap();
    GroupSpec {
        id: id.parse().unwrap(),
        replicas: Vec::from_iter(group.replicas().iter().map(|it| it.parse().unwrap())),
    }
}

#[test]
fn a_fresh_best_outlives_two_restores_and_a_halt_while_its_third_holder_is_away() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    let logs = ["node2", "node3"].map(|node| group.folder(node).join("log"));
    let copies = logs.each_ref().map(|log| std::fs::read(log).unwrap());
    for node in ["node0", "node1"] {
        cluster.kill(node);
    }
    group.save(&group.cancellations(0..1));
    let fresh_cost = || {
        let mut best = group.best();
        eventually("the best is fresh", || {
            best = group.best();
            best["stale"] == false
        });
        best["cost"].clone()
    };
    let shown = fresh_cost();
    assert_eq!(shown["gates"], 0);
    assert!(cluster.down().status.success());
    for (log, copy) in logs.iter().zip(copies) {
        std::fs::write(log, copy).unwrap();
    }
    let _four = ["node0", "node1", "node2", "node3"].map(|node| cluster.run(node));
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let (runtime, spec) = (tokio::runtime::Runtime::new().unwrap(), spec_of(&group));
    eventually("the four save a halt", || {
        runtime.block_on(async {
            let client = Client::connect(&file).unwrap();
            client.save(&spec, Record::from(Halt).into()).await.is_ok()
        })
    });
    let _fifth = cluster.run("node4");
    assert_eq!(fresh_cost(), shown);
}
