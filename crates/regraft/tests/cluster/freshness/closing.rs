//! What has been saved by the time that a group's best is called final.

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use regraft_node::{Client, GroupSpec};
use regraft_store::{Closure, Record};

use crate::harness::{Cluster, exchange, strings};
use crate::jobs::Job;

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
    let (id, _) = group.field("group").split_once('@').unwrap();
    let spec = GroupSpec {
        id: id.parse().unwrap(),
        replicas: Vec::from_iter(group.replicas().iter().map(|it| it.parse().unwrap())),
    };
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
