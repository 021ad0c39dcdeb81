//! What has been saved by the time that a group's best is called final.

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use regraft_node::{Client, GroupSpec};
use regraft_store::{Closure, Record};

use crate::harness::{Cluster, Group, eventually, exchange, strings, succeed};
use crate::jobs::Job;

fn spec_of(group: &Group) -> GroupSpec {
    let (id, _) = group.field("group").split_once('@').unwrap();
    GroupSpec {
        id: id.parse().unwrap(),
        replicas: Vec::from_iter(group.replicas().iter().map(|it| it.parse().unwrap())),
    }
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

#[test]
fn a_diff_that_comes_after_its_jobs_end_is_not_confirmed() {
    let cluster = Cluster::new(5);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    job.interrupt();
    let result = job.verified();
    let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
    let outcome = exchange(&mut save, &[diff]).remove(0);
    let fetched = job.fetch(&circuit, "1m");
    match outcome["status"].as_str().unwrap() {
        "saved" => assert!(result["stale"] == true && fetched["after"]["gates"] == 0),
        status => assert_eq!(status, "ended"),
    }
}

#[test]
fn a_final_best_is_confirmed_though_its_client_ends_at_once() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    cluster.kill(group.replicas()[0]);
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let spec = spec_of(&group);
    // With one thread, nothing runs once the last call has returned.
    let closer = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build();
    let close = async { Client::connect(&file).unwrap().close(&spec).await };
    let best = closer.unwrap().block_on(close).unwrap();
    let is_confirmed = true;
    let Record::Note(note) = Record::from(Closure { best, is_confirmed }) else {
        panic!("a closure is a note");
    };
    let holds_it = |node: &&str| {
        let log = std::fs::read(group.folder(node).join("log")).unwrap();
        log.windows(note.len()).any(|bytes| bytes == note)
    };
    assert!(group.replicas().into_iter().filter(holds_it).count() >= 3);
}

#[test]
fn a_fresh_best_outlives_two_restores_and_a_closure_while_its_third_holder_is_away() {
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
    // It is from a client that read the best before the diff came.
    let (best, is_confirmed) = (None, false);
    let closure = Record::from(Closure { best, is_confirmed });
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let (runtime, spec) = (tokio::runtime::Runtime::new().unwrap(), spec_of(&group));
    eventually("the four save the closure", || {
        runtime.block_on(async {
            let client = Client::connect(&file).unwrap();
            client.save(&spec, closure.clone().into()).await.is_ok()
        })
    });
    let _fifth = cluster.run("node4");
    assert_eq!(fresh_cost(), shown);
}
