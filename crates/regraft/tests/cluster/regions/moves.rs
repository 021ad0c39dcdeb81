//! Jobs whose groups move to other machines, or are lost.

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use regraft_control::{Seated, Seating};
use serde_json::Value;

use super::owners::{expect_final, next_owner};
use super::{in_round, searched_groups};
use crate::harness::{Cluster, eventually, exchange, regraft, strings, succeed};
use crate::jobs::submitted::{Submitted, contents, expect, generate, json};
use crate::jobs::{Job, best};

fn searching_with_quick_repair(nodes: usize) -> Cluster {
    Cluster::searching_with(nodes, &["--repair-after", "2s"])
}

/// As control has them, if it answers.
#[tokio::main]
async fn groups_of(cluster: &Cluster, job: &str) -> Vec<Seating> {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let client = regraft_node::Client::connect(&file).unwrap();
    let groups = async {
        client
            .control()
            .groups(client.control().job(job).await?.0)
            .await
    };
    groups.await.unwrap_or_default()
}

/// Waits until control and every group are whole without the `dead`.
fn await_repair(cluster: &Cluster, dead: &[&str]) {
    let is_alive = |node: &&str| !dead.contains(node);
    let is_whole = |nodes: &Value| nodes.is_array() && strings(nodes).iter().all(is_alive);
    eventually("all has moved", || {
        let status = cluster.status();
        let groups = status["circuits"][0]["groups"].as_array();
        let has_moved = |it: &Value| is_whole(&it["replicas"]) && it["ready_replicas"] == 5;
        is_whole(&status["control"]["voters"]) && groups.is_some_and(|it| it.iter().all(has_moved))
    });
}

#[test]
fn a_paused_client_writes_what_its_circuit_has_gained_after_all_of_its_first_replicas_have_died() {
    let cluster = searching_with_quick_repair(12);
    let mut job = Job::start(&cluster);
    let circuit = job.improves_on(i64::MAX);
    let first = strings(&circuit["replicas"]);
    job.signal(SIGSTOP);
    for dead in [0..3, 3..5] {
        cluster.kill_all(&first[dead.clone()]);
        await_repair(&cluster, &first[..dead.end]);
    }
    let later = job.improves_on(best(&job.improves_on(i64::MAX)).min(best(&circuit)));
    job.signal(SIGCONT);
    job.interrupt();
    let written = job.verified()["after"]["two_qubit"].as_i64().unwrap();
    assert!(written < best(&circuit), "{written}");
    let fetched = job.fetch(&later, "10s");
    assert_eq!(fetched["after"]["two_qubit"], written);
    let files = ["a.qasm", "b.qasm", "b.proof"].map(|name| cluster.path(name));
    let mut export = cluster.command(&["store", "export", circuit["group"].as_str().unwrap()]);
    assert_eq!(
        exchange(export.args(&files), &[])[0]["cost"]["two_qubit"],
        written
    );
    succeed(regraft().arg("verify").args(&files));
}

#[test]
fn all_regions_that_three_deaths_have_struck_go_on_though_their_survivors_restart() {
    let cluster = searching_with_quick_repair(13);
    generate(&cluster, "a.qasm", "50k");
    let job = Submitted::new(&cluster, &["--time=10m", "--regions=8"]);
    let (count, circuit) = (job.improves_on(i64::MAX), in_round(&cluster, 1));
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    // Control must keep its majority while all five are away.
    let (_, others) = cluster.voters_and_others();
    let regions = circuit["regions"].as_array().unwrap().iter();
    let mut replicas = regions.map(|it| strings(&it["replicas"]));
    let first = replicas
        .find(|all| others.iter().any(|it| all.contains(&&**it)))
        .unwrap();
    cluster.kill_all(&first);
    let start = |node: &&str| cluster.run(node);
    let _restarted = Vec::from_iter(first[3..].iter().map(start));
    await_repair(&cluster, &first[..3]);

    job.improves_on(job.improves_on(count));
    let reported = job.status();
    let fetched = json(&job.fetch("early"))["circuits"][0]["after"]["two_qubit"].as_i64();
    assert!(fetched.unwrap() <= reported["two_qubit"].as_i64().unwrap());
    job.run("stop");
    expect_final(&job, &reported, "out");
}

#[test]
fn a_finished_jobs_result_outlives_its_group() {
    let cluster = searching_with_quick_repair(8);
    generate(&cluster, "a.qasm", "20k");
    let job = Submitted::new(&cluster, &["--time=10m"]);
    job.improves_on(i64::MAX);
    let holders = || job.status()["details"][0]["stored_on"].take();
    let (reported, first) = (job.status(), holders());
    job.run("stop");
    expect_final(&job, &reported, "before");
    let first = strings(&first);
    first[..2].iter().for_each(|node| cluster.destroy(node));
    eventually("its files are whole again", || {
        let all = groups_of(&cluster, &job.id);
        let is_sound = |it: &Seated| it.is_serving && !first[..2].contains(&&*it.name);
        !all.is_empty() && all.iter().all(|it| it.seats.iter().all(is_sound))
    });
    first[2..].iter().for_each(|node| cluster.destroy(node));
    expect(&job.fetch("after"), 0, "");
    assert!(contents(&cluster.path("before")) == contents(&cluster.path("after")));
}

#[test]
fn without_a_client_a_group_whose_replicas_cannot_catch_up_is_fetched() {
    let cluster = Cluster::new(8);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    job.client.kill().unwrap();
    let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
    exchange(&mut save, &[diff]);
    let mut fetch = cluster.command(&["fetch", circuit["job"].as_str().unwrap(), "--json"]);
    fetch
        .args(["--timeout=2s", "--out"])
        .arg(cluster.path("fetched"));
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    let replicas = strings(&circuit["replicas"]);
    cluster.kill_all(&replicas);
    let _restarted = Vec::from_iter(replicas[3..].iter().map(|node| cluster.run(node)));
    eventually("its gain is fetched", || {
        let report = serde_json::from_slice::<Value>(&fetch.output().unwrap().stdout);
        report.is_ok_and(|it| it["circuits"][0]["after"]["gates"] == 0)
    });
}

/// Removes every log of the groups of one `round`, once the second has gained. Returns the circuit's report,
/// and a count that the first round had reached.
fn without_the_logs_of(round: usize) -> (Value, i64) {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "50k");
    let job = Submitted::new(&cluster, &["--time=60s", "--regions=2"]);
    job.improves_on(i64::MAX);
    let first = in_round(&cluster, 1);
    let (reached, second) = (best(&first), in_round(&cluster, 2));
    job.improves_on(best(&second));
    next_owner(&job, "");
    assert_eq!(searched_groups(&cluster, &job.id).len(), 4);
    assert!(cluster.down().status.success());
    for region in [first, second][round - 1]["regions"].as_array().unwrap() {
        for node in strings(&region["replicas"]) {
            let group = region["group"].as_str().unwrap();
            std::fs::remove_dir_all(cluster.path(&format!("{node}/data/groups/{group}"))).unwrap();
        }
    }
    // With groups gone, the cluster may rightly not be ready.
    cluster.try_up(5);
    assert_eq!(json(&job.run("stop"))["details"][0]["state"], "stale");
    let circuit = json(&job.fetch("out"))["circuits"][0].take();
    assert!(
        circuit["stale"] == true && circuit["fault"].is_string(),
        "{circuit}"
    );
    (circuit, reached)
}

#[test]
fn a_round_whose_roots_are_lost_gives_way_to_the_one_before_and_the_result_is_stale() {
    let (circuit, reached) = without_the_logs_of(2);
    let [before, after] = ["before", "after"].map(|it| circuit[it]["two_qubit"].as_i64().unwrap());
    assert!(after < before && after <= reached, "{circuit}");
}

#[test]
fn a_round_whose_parent_is_lost_does_not_count_and_the_result_is_stale() {
    let (circuit, _) = without_the_logs_of(1);
    assert_eq!(
        circuit["after"]["two_qubit"],
        circuit["before"]["two_qubit"]
    );
}
