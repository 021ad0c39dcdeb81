//! What the operator's commands say and do while most holders of a group are away.

use serde_json::Value;

use crate::harness::{Cluster, eventually, strings, succeed};
use crate::jobs::submitted::{Submitted, generate, json};

fn advice(cluster: &Cluster) -> String {
    cluster.status()["advice"].to_string()
}

#[test]
fn status_reports_no_loss_while_the_holders_of_a_best_are_only_away() {
    let cluster = Cluster::with_options(9, &["--repair-after", "8s"]);
    let group = cluster.create_pairs(10);
    let first = group.replicas();
    let (away, left) = first.split_at(3);
    group.expect_contents(&first, &group.save(&group.cancellations(0..1)));
    cluster.kill_all(left);
    group.save(&group.cancellations(1..10));
    eventually("its gain is read", || {
        let best = group.best();
        best["stale"] == false && best["cost"]["two_qubit"] == 0
    });
    cluster.kill_all(away);
    let _left = Vec::from_iter(left.iter().map(|node| cluster.run(node)));
    eventually("the group goes on with five replicas", || {
        let status = cluster.status();
        let advice = status["advice"].to_string();
        assert!(!advice.contains("has lost"), "{advice}");
        status["circuits"][0]["ready_replicas"] == 5 && advice.contains("may hold more")
    });
}

#[test]
fn the_group_that_status_gives_for_a_circuit_in_pieces_stands_for_all_of_it() {
    let cluster = Cluster::searching(3);
    generate(&cluster, "a.qasm", "3k");
    let job = Submitted::new(&cluster, &["--time=1h", "--max-whole=2k"]);
    job.improves_on(i64::MAX);
    let group = cluster.status()["circuits"][0]["group"].clone();
    let best = || -> Value {
        let words = ["store", "best", group.as_str().unwrap()];
        serde_json::from_slice(&succeed(&mut cluster.command(&words)).stdout).unwrap()
    };
    assert_eq!(best()["stale"], true);
    job.run("stop");
    let result = json(&job.fetch("out"))["circuits"][0]["after"]["two_qubit"].clone();
    assert_eq!(cluster.status()["circuits"][0]["group"], group);
    assert_eq!(best()["cost"]["two_qubit"], result);
}

/// Begins a job, and kills three replicas of its region once it has gained. Returns those too.
fn without_three(cluster: &Cluster) -> (Submitted<'_>, Vec<String>) {
    generate(cluster, "a.qasm", "3k");
    let job = Submitted::new(cluster, &["--time=1h", "--regions=1"]);
    job.improves_on(i64::MAX);
    let status = cluster.status();
    let replicas = strings(&status["circuits"][0]["replicas"]);
    let three = Vec::from_iter(replicas[..3].iter().map(|&it| it.to_owned()));
    cluster.kill_all(&three);
    (job, three)
}

/// A best that was reported just before the loss may have gone with it.
fn expect_its_end(job: &Submitted) {
    eventually("it ends", || job.status()["circuits"]["finished"] == 1);
    let circuit = &json(&job.fetch("out"))["circuits"][0];
    assert!(circuit["incomplete"] == true || circuit["stale"] == true);
}

#[test]
fn a_postponed_circuit_ends_once_its_holders_are_removed_as_status_advises() {
    let cluster = Cluster::searching(9);
    let (job, three) = without_three(&cluster);
    eventually("its group goes on", || {
        advice(&cluster).contains("may hold more")
    });
    cluster.command(&["stop", &job.id]).output().unwrap();
    assert_eq!(job.status()["details"][0]["state"], "postponed");
    assert!(advice(&cluster).contains("run `cluster remove` for each"));
    for node in &three {
        succeed(&mut cluster.command(&["cluster", "remove", node]));
    }
    expect_its_end(&job);
}

#[test]
fn no_circuit_waits_for_the_nodes_that_a_recovery_has_given_up() {
    let cluster = Cluster::searching(7);
    let (job, three) = without_three(&cluster);
    let others = (0..7).map(|it| format!("node{it}"));
    cluster.kill(&others.rev().find(|it| !three.contains(it)).unwrap());
    succeed(&mut cluster.command(&["cluster", "recover"]));
    cluster.command(&["stop", &job.id]).output().unwrap();
    expect_its_end(&job);
}
