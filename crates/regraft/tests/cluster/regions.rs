//! Circuits that are cut into regions, or must move, while nodes or their client die.

use std::time::{Duration, Instant};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::Value;

use crate::harness::{Cluster, Node, eventually, exchange, regraft, strings, succeed};
use crate::jobs::{Job, best};

fn in_round(cluster: &Cluster, round: u64) -> Value {
    let mut circuit = Value::Null;
    eventually("the next round", || {
        circuit = cluster.status()["circuits"][0].take();
        circuit["round"].as_u64() >= Some(round)
    });
    circuit
}

#[test]
fn rounds_go_on_without_the_client_and_the_first_two_coordinators() {
    let cluster = Cluster::searching(5);
    let mut job = Job::start_with(&cluster, &["--time", "45s", "--regions", "3"]);
    let first = job.improves_on(i64::MAX);
    job.client.kill().unwrap();
    assert_eq!(first["regions"].as_array().unwrap().len(), 3);
    let replicas = strings(&first["replicas"]);
    cluster.kill(replicas[0]);
    cluster.signal(replicas[1], SIGSTOP);

    let second = in_round(&cluster, 2);
    assert!(best(&second) <= best(&first));
    let circuit = job.improves_on(best(&second));
    job.fetch_at_least(&circuit);

    let group = circuit["group"].as_str().unwrap();
    let read = exchange(&mut cluster.command(&["store", "best", group]), &[]).remove(0);
    assert!(read["cost"]["two_qubit"].as_i64().unwrap() <= best(&circuit));
    let files = ["a.qasm", "b.qasm", "b.proof"].map(|name| cluster.path(name));
    let region = circuit["regions"][0]["group"].as_str().unwrap();
    let mut refused = cluster.command(&["store", "export", region]);
    let said = String::from_utf8(refused.args(&files).output().unwrap().stderr).unwrap();
    assert!(said.contains("is a region of a.qasm"), "{said}");
    succeed(cluster.command(&["store", "export", group]).args(&files));
    succeed(regraft().arg("verify").args(&files));
}

/// A job that has begun to gain, its circuit's status, and most of that circuit's replicas.
fn doomed_job<'a>(cluster: &'a Cluster, time: &str) -> (Job<'a>, Value, Vec<String>) {
    let job = cluster.placed_apart(1, || Job::start_with(cluster, &["--time", time]));
    let circuit = job.improves_on(i64::MAX);
    let (catalogue, _) = cluster.catalogue_and_others();
    let mut doomed: Vec<String> = serde_json::from_value(circuit["replicas"].clone()).unwrap();
    // Those that also hold the catalogue go first, which must keep its majority all the same.
    doomed.sort_by_key(|node| !catalogue.contains(node));
    doomed.truncate(3);
    (job, circuit, doomed)
}

#[test]
fn a_circuit_whose_group_is_lost_goes_on_in_another_without_its_client() {
    let cluster = Cluster::searching(12);
    let (mut job, circuit, doomed) = doomed_job(&cluster, "100s");
    job.client.kill().unwrap();
    doomed.iter().for_each(|node| cluster.kill(node));
    let moved = in_round(&cluster, 1);
    let later = job.improves_on(best(&moved).min(best(&circuit)));
    let report = job.fetch(&later, "10s");
    assert!(report["after"]["two_qubit"].as_i64() <= Some(best(&later)));
}

#[test]
fn a_circuit_whose_group_is_lost_goes_on_in_another() {
    let cluster = Cluster::searching(12);
    let (mut job, circuit, doomed) = doomed_job(&cluster, "10m");
    doomed.iter().for_each(|node| cluster.kill(node));
    let moved = in_round(&cluster, 1);
    job.improves_on(best(&moved).min(best(&circuit)));
    job.interrupt();
    let report = job.verified();
    assert_eq!(report["stale"], true);
    assert!(report["rounds"] == 1 && report["after"]["two_qubit"].as_i64() < Some(best(&circuit)));
}

#[test]
fn a_client_that_was_paused_follows_a_circuit_that_nodes_have_moved() {
    let cluster = Cluster::searching(12);
    let (mut job, circuit, doomed) = doomed_job(&cluster, "100s");
    job.signal(SIGSTOP);
    doomed.iter().for_each(|node| cluster.signal(node, SIGSTOP));
    let moved = in_round(&cluster, 1);
    // The old group answers again, so the client has no cause of its own to look further.
    doomed.iter().for_each(|node| cluster.signal(node, SIGCONT));
    job.signal(SIGCONT);
    let later = job.improves_on(best(&moved).min(best(&circuit)));
    job.improves_on(best(&later));
    job.interrupt();
    let report = job.verified();
    assert!(report["rounds"] == 1, "{report}");
}

#[test]
fn a_client_that_was_paused_follows_a_move_through_its_spare() {
    let cluster = Cluster::searching(12);
    let (mut job, circuit, doomed) = doomed_job(&cluster, "100s");
    job.signal(SIGSTOP);
    // The client lacks this part of the way.
    job.improves_on(best(&cluster.status()["circuits"][0]));
    doomed.iter().for_each(|node| cluster.kill(node));
    in_round(&cluster, 1);
    let others = strings(&circuit["replicas"]).into_iter();
    (others.filter(|node| doomed.iter().all(|it| it != node))).for_each(|node| cluster.kill(node));
    job.signal(SIGCONT);
    assert!(job.client.wait().unwrap().success());
    assert_eq!(job.verified()["rounds"], 1);
}

#[test]
fn what_a_circuit_gains_after_a_move_is_fetched_without_any_of_its_old_replicas() {
    let cluster = Cluster::searching(12);
    let (mut job, circuit, _) = doomed_job(&cluster, "10m");
    job.improves_on(best(&circuit));
    strings(&circuit["replicas"])
        .iter()
        .for_each(|node| cluster.kill(node));
    let moved = in_round(&cluster, 1);
    let later = best(&job.improves_on(best(&moved).min(best(&circuit))));
    job.interrupt();
    let written = job.verified()["after"]["two_qubit"].as_i64();
    let fetched = job.fetch(&circuit, "10s");
    assert_eq!(fetched["stale"], true);
    let files = ["a.qasm", "b.qasm", "b.proof"].map(|name| cluster.path(name));
    let group = circuit["group"].as_str().unwrap();
    succeed(cluster.command(&["store", "export", group]).args(&files));
    assert!(fetched["after"]["two_qubit"].as_i64() <= written.min(Some(later)));
}

#[test]
fn a_move_is_fetched_though_its_client_dies_as_soon_as_it_is_saved() {
    let cluster = Cluster::searching(12);
    let (mut job, circuit, _) = doomed_job(&cluster, "10m");
    job.improves_on(best(&circuit));
    let replicas = strings(&circuit["replicas"]);
    replicas.iter().for_each(|node| cluster.kill(node));
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let id = circuit["job"].as_str().unwrap();
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = regraft_node::Client::connect(&file).unwrap();
        let deadline = Instant::now() + Duration::from_secs(120);
        while regraft_job::Rounds::of_all(&client.catalogue().borrow()).is_empty() {
            assert!(Instant::now() < deadline, "{id} is never moved");
            let _tried_again = client.read_catalogue().await;
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    });
    job.client.kill().unwrap();
    let moved = in_round(&cluster, 1);
    let fetched = job.fetch(&circuit, "10s");
    assert!(fetched["after"]["two_qubit"].as_i64() <= Some(best(&moved)));
}

/// Kills the three of eight nodes that hold no catalogue, and so most of each group of a cut circuit.
fn regions_move_together_and_are_fetched_without_their_own_group(has_client: bool) {
    let cluster = Cluster::searching(8);
    let mut job = cluster.placed_apart(6, || {
        Job::start_with(&cluster, &["--time=150s", "--regions=6"])
    });
    let circuit = job.improves_on(i64::MAX);
    if !has_client {
        job.client.kill().unwrap();
    }
    let (_, doomed) = cluster.catalogue_and_others();
    let is_doomed = |node: &&str| doomed.iter().any(|it| it == node);
    cluster.kill_all(&doomed);
    let count_lost = |circuit: &Value| {
        let replicas = |region: &Value| {
            strings(&region["replicas"])
                .into_iter()
                .filter(is_doomed)
                .count()
        };
        let regions = circuit["regions"].as_array().unwrap();
        regions.iter().filter(|it| replicas(it) == 3).count()
    };
    let mut moved = cluster.status()["circuits"][0].take();
    let lost = count_lost(&moved);
    assert!(lost > 1, "{moved}");
    eventually("a region moves", || {
        moved = cluster.status()["circuits"][0].take();
        count_lost(&moved) < lost
    });
    assert_eq!(count_lost(&moved), 0, "some regions stay behind");

    job.client.kill().unwrap();
    let others = strings(&circuit["replicas"]).into_iter();
    (others.filter(|it| !is_doomed(it)).take(2)).for_each(|node| cluster.kill(node));
    let fetched = job.fetch(&circuit, "10s");
    assert!(fetched["after"]["two_qubit"].as_i64() < circuit["input_cost"]["two_qubit"].as_i64());
}

#[test]
fn a_client_moves_all_lost_regions_at_once_with_all_that_their_proof_needs() {
    regions_move_together_and_are_fetched_without_their_own_group(true);
}

#[test]
fn a_node_moves_all_lost_regions_at_once_with_all_that_their_proof_needs() {
    regions_move_together_and_are_fetched_without_their_own_group(false);
}

/// Restarts `nodes`, whose replicas then say nothing until they have heard from most of their peers.
fn restart(cluster: &Cluster, nodes: &[String]) -> Vec<Node> {
    nodes.iter().for_each(|node| cluster.kill(node));
    nodes.iter().map(|node| cluster.run(node)).collect()
}

/// Waits until none of the circuit's regions has most of its replicas on the `dead` nodes.
fn moved_off(cluster: &Cluster, dead: &[String]) -> Value {
    let is_alive = |node: &&str| dead.iter().all(|it| it != node);
    let is_moved = |it: &Value| {
        strings(&it["replicas"])
            .into_iter()
            .filter(is_alive)
            .count()
            >= 3
    };
    let mut circuit = Value::Null;
    eventually("the circuit moves", || {
        let status = cluster.command(&["status", "--json"]).output().unwrap();
        let status = serde_json::from_slice::<Value>(&status.stdout).unwrap_or_default();
        circuit = status["circuits"][0].clone();
        (circuit["regions"].as_array()).is_some_and(|it| !it.is_empty() && it.iter().all(is_moved))
    });
    circuit
}

#[test]
fn a_second_move_saves_anew_the_spare_that_is_out_of_reach_by_then() {
    let cluster = Cluster::searching(11);
    let mut job = cluster.placed_apart(1, || Job::start(&cluster));
    let circuit = job.improves_on(i64::MAX);
    let (catalogue, mut others) = cluster.catalogue_and_others();
    others.sort_by_key(|node| !strings(&circuit["replicas"]).contains(&node.as_str()));
    // The first spare and the new group then have the last three.
    others[..3].iter().for_each(|node| cluster.kill(node));
    let moved = moved_off(&cluster, &others[..3]);
    let groups = moved["groups"].as_array().unwrap();
    assert!(groups.len() >= 3, "the spare is not listed: {groups:?}");
    job.improves_on(best(&moved).min(best(&circuit)));
    others[3..].iter().for_each(|node| cluster.kill(node));
    moved_off(&cluster, &others);
    job.interrupt();
    let _running = restart(&cluster, &catalogue);
    let fetched = job.fetch(&circuit, "10s");
    assert!(fetched["after"]["two_qubit"].as_i64() <= Some(best(&moved)));
}

#[test]
fn a_cut_circuit_that_moves_gets_a_spare_of_its_own_group_though_that_is_silent() {
    let cluster = Cluster::searching(8);
    let mut job = cluster.placed_apart(2, || {
        Job::start_with(&cluster, &["--time=10m", "--regions=2"])
    });
    let circuit = job.improves_on(i64::MAX);
    let (catalogue, others) = cluster.catalogue_and_others();
    others.iter().for_each(|node| cluster.kill(node));
    let _running = restart(&cluster, &catalogue);
    moved_off(&cluster, &others);
    job.interrupt();
    let written = job.verified()["after"]["two_qubit"].as_i64();
    assert!(job.fetch(&circuit, "10s")["after"]["two_qubit"].as_i64() <= written);
}

#[test]
fn without_a_client_a_silent_earlier_group_gets_a_spare() {
    let cluster = Cluster::searching(8);
    let mut job = cluster.placed_apart(8, || {
        Job::start_with(&cluster, &["--time=150s", "--regions=8"])
    });
    let circuit = job.improves_on(i64::MAX);
    job.client.kill().unwrap();
    let (mut silent, others) = cluster.catalogue_and_others();
    silent.retain(|node| strings(&circuit["replicas"]).contains(&node.as_str()));
    others.iter().for_each(|node| cluster.kill(node));
    let _running = restart(&cluster, &silent);
    let holds_none = |region: &Value| {
        let replicas = strings(&region["replicas"]);
        others.iter().all(|node| !replicas.contains(&node.as_str()))
    };
    eventually("a region moves", || {
        let moved = cluster.status()["circuits"][0].take();
        (moved["regions"].as_array()).is_some_and(|it| it.iter().any(holds_none))
    });
    let mut fetch = cluster.command(&["fetch", circuit["job"].as_str().unwrap(), "--timeout=5s"]);
    fetch.arg("--out").arg(cluster.path("fetched"));
    eventually("the moved circuit is fetched", || {
        fetch.output().unwrap().status.success()
    });
}
