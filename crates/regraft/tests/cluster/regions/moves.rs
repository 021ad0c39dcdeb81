//! Jobs whose groups move to other machines, or are lost.

use std::fs;
use std::process::{Command, Output};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use regraft_control::{Seated, Seating};
use serde_json::Value;

use super::in_round;
use super::owners::{expect_final, expect_final_on_return};
use crate::harness::{Cluster, Node, eventually, exchange, regraft, strings, succeed};
use crate::jobs::submitted::{Submitted, contents, expect, generate, json};
use crate::jobs::{Job, best};

fn searching_with_quick_repair(nodes: usize) -> Cluster {
    Cluster::searching_with(nodes, &["--repair-after", "2s"])
}

/// Runs a `command` that must succeed, unless the dead nodes had control's leader or most holders of the job's files.
fn unless_in_doubt(command: &mut Command) -> Output {
    let output = command.output().unwrap();
    let is_in_doubt =
        String::from_utf8_lossy(&output.stderr).contains("a better one may have been");
    assert_eq!(output.status.code(), Some(is_in_doubt.into()), "{output:?}");
    output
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

/// Waits until control has a leader, and has it recovered if `status` advises that. Only for nodes that never return.
fn follow_the_advice(cluster: &Cluster) {
    let said = |words: &[&str]| cluster.command(words).output().unwrap();
    eventually("control has a leader", || {
        let status = said(&["status", "--json"]).stdout;
        let status = serde_json::from_slice::<Value>(&status).unwrap_or_default();
        if status["advice"]
            .to_string()
            .contains("run `cluster recover`")
        {
            // It refuses while a node that it would leave out is starting.
            said(&["cluster", "recover"]);
        }
        status["control"]["leader"].is_string()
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
    fs::remove_dir_all(cluster.path("out")).unwrap();
    let mut fetch = cluster.command(&["fetch", later["job"].as_str().unwrap()]);
    unless_in_doubt(fetch.arg("--out").arg(cluster.path("out")));
    assert_eq!(job.verified()["after"]["two_qubit"], written);
    let files = ["a.qasm", "b.qasm", "b.proof"].map(|name| cluster.path(name));
    let mut export = cluster.command(&["store", "export", circuit["group"].as_str().unwrap()]);
    let exported = json(&unless_in_doubt(export.args(&files)));
    assert_eq!(exported["cost"]["two_qubit"], written);
    succeed(regraft().arg("verify").args(&files));
}

#[test]
fn all_regions_that_three_deaths_have_struck_go_on_though_their_survivors_restart() {
    expect_to_go_on_after_three_deaths(8, |first, _| first[3..].to_vec());
}

#[test]
fn a_cut_circuit_goes_on_though_three_of_eight_machines_die_as_the_others_restart() {
    expect_to_go_on_after_three_deaths(2, |first, all| {
        Vec::from_iter(all.iter().filter(|it| !first[..3].contains(it)).cloned())
    });
}

/// On eight machines, three replicas of the first of so many `regions` die. At that moment others restart, which
/// `restarts` picks given those five and all.
fn expect_to_go_on_after_three_deaths(
    regions: u32,
    restarts: fn(&[String], &[String]) -> Vec<String>,
) {
    let cluster = searching_with_quick_repair(8);
    generate(&cluster, "a.qasm", "50k");
    let job = Submitted::new(&cluster, &["--time=10m", &format!("--regions={regions}")]);
    let (count, circuit) = (job.improves_on(i64::MAX), in_round(&cluster, 1));
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    let first: Vec<String> =
        serde_json::from_value(circuit["regions"][0]["replicas"].clone()).unwrap();
    let (voters, others) = cluster.voters_and_others();
    let restarts = restarts(&first, &[voters, others].concat());
    cluster.kill_all(&[&first[..3], &restarts].concat());
    let start = |node: &String| {
        let mut command = cluster.command(&["node", "--threads=1", "--name", node]);
        Node::spawn(command.arg("--data").arg(cluster.path(node).join("data")))
    };
    let _restarted = Vec::from_iter(restarts.iter().map(start));
    follow_the_advice(&cluster);
    await_repair(
        &cluster,
        &Vec::from_iter(first[..3].iter().map(String::as_str)),
    );

    job.improves_on(job.improves_on(count));
    let reported = job.status();
    let fetched = json(&job.fetch("early"))["circuits"][0]["after"]["two_qubit"].as_i64();
    assert!(fetched.unwrap() <= reported["two_qubit"].as_i64().unwrap());
    expect_final_on_return(&cluster, &job, &reported, &first[..3]);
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
    let report = json(&unless_in_doubt(&mut fetch));
    assert_eq!(report["circuits"][0]["after"]["gates"], 0, "{report}");
}
