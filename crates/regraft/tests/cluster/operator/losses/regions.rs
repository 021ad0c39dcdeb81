//! All five disks of a running job's region lose gain that has been shown.

use std::path::Path;

use serde_json::Value;

use super::{copy, expect_success, gaining, groups, roll_back, wait, while_down, wipe};
use crate::harness::{Cluster, eventually, exchange, regraft, succeed};
use crate::jobs::Job;
use crate::jobs::submitted::{Submitted, expect, generate, json};

const LOST: &str = "the cluster has lost part of job";

/// Ends `job`, whose result must be stale if it has more two-qubit gates than were `reported`. Tells whether it has.
#[track_caller]
fn expect_no_hidden_loss(cluster: &Cluster, job: &Submitted, reported: i64) -> bool {
    let state = json(&job.run("stop"))["details"][0]["state"].take();
    let fetched = job.fetch("lost");
    let circuit = json(&fetched)["circuits"][0].take();
    // The search may have found as much again.
    let is_worse = circuit["after"]["two_qubit"].as_i64().unwrap() > reported;
    assert_eq!(circuit["stale"], state == "stale");
    assert!(!is_worse || state == "stale", "{circuit}");
    if state == "stale" {
        assert_eq!(fetched.status.code(), Some(1), "{fetched:?}");
        expect(&job.run("wait"), 1, "was lost");
        expect(&wait(cluster, "3s"), 1, LOST);
    }
    succeed(&mut cluster.command(&["cluster", "delete", &job.id]));
    expect_success(wait(cluster, "1m"));
    is_worse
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
    expect_no_hidden_loss(&cluster, &job, reported);
}

#[test]
fn a_wiped_group_is_noticed_though_its_client_has_left() {
    let cluster = Cluster::searching(8);
    let job = gaining(&cluster, &["--time=10m", "--regions=1"]);
    let reported = job.improves_on(i64::MAX);
    wipe(&cluster, &groups(&cluster, &job).1);
    expect_no_hidden_loss(&cluster, &job, reported);
}

fn best(cluster: &Cluster, circuit: &Value) -> Value {
    let words = ["store", "best", circuit["group"].as_str().unwrap()];
    exchange(&mut cluster.command(&words), &[]).remove(0)
}

/// A group goes back to before a gain that came after its client's death, and after which there was a `read`.
/// Nothing searches, so that gain is not found again. Tells whether the result lacks it.
fn is_lost_after(read: fn(&Cluster, &Submitted, &Value), harm: fn(&Path, &Path)) -> bool {
    let cluster = Cluster::new(8);
    // A circuit with no gate left would be final at once.
    let (mut client, circuit, diff) = Job::on_a_pair_before(&cluster, "h q[0];\n");
    client.client.kill().unwrap();
    std::fs::create_dir(cluster.path("in")).unwrap();
    copy(&cluster.path("a.qasm"), &cluster.path("in"));
    let job = Submitted::named(&cluster, circuit["job"].as_str().unwrap());
    let regions = groups(&cluster, &job).1;
    while_down(&cluster, &regions, copy);
    let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
    assert_eq!(exchange(&mut save, &[diff])[0]["status"], "saved");
    job.improves_on(i64::MAX);
    read(&cluster, &job, &circuit);
    while_down(&cluster, &regions, harm);
    let best = best(&cluster, &circuit);
    assert_ne!(best["stale"], false, "it is called fresh: {best}");
    expect_no_hidden_loss(&cluster, &job, 0)
}

#[test]
fn a_group_that_goes_back_to_before_a_fetch_is_noticed() {
    let fetch = |_: &Cluster, job: &Submitted, _: &Value| {
        eventually("a fetch has the gain", || {
            json(&job.fetch("gained"))["totals"]["two_qubit_after"] == 0
        })
    };
    assert!(!is_lost_after(fetch, roll_back), "a fetch stores a copy");
}

#[test]
fn a_group_that_goes_back_to_before_a_fresh_best_is_noticed() {
    let read = |cluster: &Cluster, _: &Submitted, circuit: &Value| {
        eventually("the best is fresh", || {
            best(cluster, circuit)["stale"] == false
        })
    };
    assert!(is_lost_after(read, roll_back));
}

#[test]
fn a_group_that_goes_back_is_noticed_though_its_client_was_killed() {
    assert!(is_lost_after(|_, _, _| (), roll_back));
}

#[test]
fn a_wiped_group_is_noticed_though_its_client_was_killed() {
    let wipe = |folder: &Path, _: &Path| std::fs::remove_dir_all(folder).unwrap();
    assert!(is_lost_after(|_, _, _| (), wipe));
}

/// All disks of a cut circuit's regions go back to before its search, which has ended since. If `is_read`, there has
/// been a fresh read of each.
fn expect_stale_regions(is_read: bool) {
    let cluster = Cluster::new(5);
    generate(&cluster, "a.qasm", "20k");
    let job = Submitted::new(&cluster, &["--time=1h", "--regions=2"]);
    cluster.await_regions(2);
    let regions = groups(&cluster, &job).1;
    while_down(&cluster, &regions, copy);
    succeed(
        regraft()
            .args(["cluster", "up", "--nodes=6", "--threads=1", "--dir"])
            .arg(cluster.path("")),
    );
    job.improves_on(i64::MAX);
    assert_eq!(json(&job.run("stop"))["details"][0]["state"], "final");
    let read = |id: &str| best(&cluster, &serde_json::json!({ "group": id }));
    let whole = best(&cluster, &cluster.status()["circuits"][0]);
    let mut gained = whole["regions"].as_array().unwrap().clone();
    gained.retain(|it| it["selection"].is_string());
    gained.retain(|it| {
        regions
            .iter()
            .any(|first| it["group"] == first.group.to_string())
    });
    assert!(!gained.is_empty(), "{whole}");
    let ids = Vec::from_iter(gained.iter().map(|it| it["group"].as_str().unwrap()));
    for id in ids.iter().filter(|_| is_read) {
        eventually("it is fresh", || read(id)["stale"] == false);
    }
    while_down(&cluster, &regions, |folder, backup| {
        if backup.exists() {
            roll_back(folder, backup)
        }
    });
    for id in ids {
        let mut last = Value::Null;
        eventually("its replicas have caught up", || {
            last = read(id);
            last["stale"].is_boolean()
        });
        assert!(
            last["selection"].is_null() && last["stale"] == true,
            "{last}"
        );
    }
}

#[test]
fn a_region_that_goes_back_to_before_a_fresh_read_of_its_own_id_is_stale() {
    expect_stale_regions(true);
}

#[test]
fn a_region_that_goes_back_to_before_its_circuits_result_is_stale() {
    expect_stale_regions(false);
}
