//! All five disks of a running job's region lose gain that has been shown.

use serde_json::Value;

use super::{copy, gaining, groups, roll_back, while_down, wipe};
use crate::harness::{Cluster, eventually, exchange};
use crate::jobs::Job;
use crate::jobs::submitted::{Submitted, json};

/// Ends `job`, whose result must be stale if it has more two-qubit gates than were `reported`.
#[track_caller]
fn expect_no_hidden_loss(job: &Submitted, reported: i64) {
    let state = json(&job.run("stop"))["details"][0]["state"].take();
    let circuit = json(&job.fetch("lost"))["circuits"][0].take();
    // The search may have found as much again.
    let is_worse = circuit["after"]["two_qubit"].as_i64().unwrap() > reported;
    assert_eq!(circuit["stale"], state == "stale");
    assert!(!is_worse || state == "stale", "{circuit}");
}

#[test]
fn a_reported_best_that_is_lost_with_no_client_there_makes_the_result_stale() {
    let cluster = Cluster::searching(5);
    let job = gaining(&cluster, &["--time=10m", "--regions=1"]);
    let regions = groups(&cluster, &job).1;
    while_down(&cluster, &regions, copy);
    // The first gain may be of diffs that the copies hold.
    let soon = job.improves_on(job.status()["two_qubit"].as_i64().unwrap());
    let reported = job.improves_on(job.improves_on(soon));
    while_down(&cluster, &regions, roll_back);
    expect_no_hidden_loss(&job, reported);
}

#[test]
fn a_wiped_group_is_noticed_though_its_client_has_left() {
    let cluster = Cluster::searching(8);
    let job = gaining(&cluster, &["--time=10m", "--regions=1"]);
    let reported = job.improves_on(i64::MAX);
    wipe(&cluster, &groups(&cluster, &job).1);
    expect_no_hidden_loss(&job, reported);
}

fn best(cluster: &Cluster, circuit: &Value) -> Value {
    let words = ["store", "best", circuit["group"].as_str().unwrap()];
    exchange(&mut cluster.command(&words), &[]).remove(0)
}

/// A group goes back to before a gain that came after its client's death, and after which there was a `read`.
/// Nothing searches, so that gain is not found again.
fn expect_loss_to_show_after(read: fn(&Cluster, &Submitted, &Value)) {
    let cluster = Cluster::new(8);
    let (mut client, circuit, diff) = Job::on_one_pair(&cluster);
    client.client.kill().unwrap();
    std::fs::create_dir(cluster.path("in")).unwrap();
    copy(&cluster.path("a.qasm"), &cluster.path("in"));
    let job = Submitted::named(&cluster, circuit["job"].as_str().unwrap());
    let regions = groups(&cluster, &job).1;
    while_down(&cluster, &regions, copy);
    let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
    assert_eq!(exchange(&mut save, &[diff])[0]["status"], "saved");
    client.improves_on(i64::MAX);
    read(&cluster, &job, &circuit);
    while_down(&cluster, &regions, roll_back);
    let best = best(&cluster, &circuit);
    assert!(
        best["stale"] != false || best["cost"]["two_qubit"] == 0,
        "it is called fresh: {best}"
    );
    expect_no_hidden_loss(&job, 0);
}

#[test]
fn a_group_that_goes_back_to_before_a_fetch_is_noticed() {
    expect_loss_to_show_after(|_, job, _| {
        eventually("a fetch has the gain", || {
            json(&job.fetch("gained"))["totals"]["two_qubit_after"] == 0
        })
    });
}

#[test]
fn a_group_that_goes_back_to_before_a_fresh_best_is_noticed() {
    expect_loss_to_show_after(|cluster, _, circuit| {
        eventually("the best is fresh", || {
            best(cluster, circuit)["stale"] == false
        })
    });
}

#[test]
fn a_group_that_goes_back_is_noticed_though_its_client_was_killed() {
    expect_loss_to_show_after(|_, _, _| ());
}
