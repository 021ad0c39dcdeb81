//! Circuits that are cut into regions, while nodes die.

mod moves;
pub mod owners;
mod reclaimed;

use nix::sys::signal::Signal::SIGSTOP;
use serde_json::Value;

use self::owners::{expect_final, next_owner};
use crate::harness::{Cluster, Node, eventually, exchange, regraft, strings, succeed};
use crate::jobs::best;
use crate::jobs::submitted::{Submitted, generate, json};

fn in_round(cluster: &Cluster, round: u64) -> Value {
    let mut circuit = Value::Null;
    eventually("the next round", || {
        circuit = cluster.status()["circuits"][0].take();
        circuit["round"].as_u64() >= Some(round)
    });
    circuit
}

#[test]
fn rounds_go_on_without_the_client_and_the_first_two_owners() {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "50000");
    let job = Submitted::new(&cluster, &["--time", "45s", "--regions", "3"]);
    job.improves_on(i64::MAX);
    let first = in_round(&cluster, 1);
    assert_eq!(first["regions"].as_array().unwrap().len(), 3);
    let owner = next_owner(&job, "");
    cluster.kill(&owner);
    cluster.signal(&next_owner(&job, &owner), SIGSTOP);

    let second = in_round(&cluster, 2);
    assert!(best(&second) <= best(&first));
    job.improves_on(best(&second));
    let circuit = in_round(&cluster, 2);
    let fetched = json(&job.fetch("out"))["circuits"][0].take();
    assert!(fetched["after"]["two_qubit"].as_i64().unwrap() <= best(&circuit));

    let group = circuit["group"].as_str().unwrap();
    let read = exchange(&mut cluster.command(&["store", "best", group]), &[]).remove(0);
    assert!(read["cost"]["two_qubit"].as_i64().unwrap() <= best(&circuit));
    let files = ["in/a.qasm", "b.qasm", "b.proof"].map(|name| cluster.path(name));
    let region = circuit["regions"][0]["group"].as_str().unwrap();
    let mut refused = cluster.command(&["store", "export", region]);
    let said = String::from_utf8(refused.args(&files).output().unwrap().stderr).unwrap();
    assert!(said.contains("is a region of a.qasm"), "{said}");
    succeed(cluster.command(&["store", "export", group]).args(&files));
    succeed(regraft().arg("verify").args(&files));
}

/// Kills three of a region's five replicas, and its owner if that `dies_too`. Control keeps its majority.
fn a_circuit_goes_on_without_most_of_a_group(cluster: &Cluster, regions: &str, dies_too: bool) {
    generate(cluster, "a.qasm", "50k");
    let job = Submitted::new(cluster, &["--time=10m", regions]);
    job.improves_on(i64::MAX);
    let (circuit, owner) = (cluster.status()["circuits"][0].take(), next_owner(&job, ""));
    let mut doomed = strings(&circuit["regions"].get(0).unwrap_or(&circuit)["replicas"]);
    doomed.retain(|node| *node != owner);
    doomed.truncate(3);
    doomed.extend(dies_too.then_some(&*owner));
    doomed.iter().for_each(|node| cluster.kill(node));

    let has_majority = |group: &Value| {
        strings(&group["replicas"])
            .iter()
            .filter(|it| !doomed.contains(it))
            .count()
            >= 3
    };
    eventually("every group has a majority again", || {
        let circuit = cluster.status()["circuits"][0].take();
        circuit["groups"]
            .as_array()
            .is_some_and(|it| it.iter().all(has_majority))
    });
    job.improves_on(job.improves_on(job.improves_on(i64::MAX)));
    owners::expect_final_on_return(cluster, &job, &job.status(), &doomed);
}

#[test]
fn a_circuit_whose_group_loses_its_majority_goes_on_and_ends_final() {
    a_circuit_goes_on_without_most_of_a_group(&Cluster::searching(9), "--regions=1", false);
}

#[test]
fn so_it_does_after_a_restart_that_one_voter_misses() {
    let cluster = Cluster::new(9);
    eventually("all nine vote", || {
        strings(&cluster.status()["control"]["voters"]).len() == 9
    });
    assert!(cluster.down().status.success());
    cluster.cut_power((0..9).map(|number| format!("node{number}")));
    let start = |number| {
        let (name, threads) = (format!("node{number}"), u8::from(number < 4).to_string());
        let mut command = cluster.command(&["node", "--threads", &threads, "--name", &name]);
        let node = Node::spawn(command.arg("--data").arg(cluster.path(&name).join("data")));
        std::fs::write(cluster.path(&name).join("pid"), node.0.id().to_string()).unwrap();
        node
    };
    let _nodes = Vec::from_iter((0..8).map(start));
    succeed(&mut cluster.command(&["jobs", "--timeout=2m"]));
    a_circuit_goes_on_without_most_of_a_group(&cluster, "--regions=1", false);
}

#[test]
fn a_successor_follows_regions_that_have_lost_their_majority() {
    a_circuit_goes_on_without_most_of_a_group(&Cluster::searching(9), "--regions=6", true);
}

#[test]
fn a_final_result_is_fetched_without_any_group_that_was_searched() {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "20k");
    let job = Submitted::new(&cluster, &["--time=25s", "--regions=2"]);
    job.improves_on(i64::MAX);
    let reported = job.status();
    let earlier = expect_final(&job, &reported, "before");
    assert_eq!(earlier[0]["rounds"], 2);
    let regions = searched_groups(&cluster, &job.id);
    assert_eq!(regions.len(), 4);
    assert!(cluster.down().status.success());
    for (node, region) in (0..5).flat_map(|node| regions.iter().map(move |it| (node, it))) {
        std::fs::remove_dir_all(cluster.path(&format!("node{node}/data/groups/{region}"))).unwrap();
    }
    let _nodes = ["node0", "node1", "node2", "node3", "node4"].map(|it| cluster.run(it));
    assert_eq!(expect_final(&job, &reported, "after"), earlier);
}

#[tokio::main]
async fn searched_groups(cluster: &Cluster, job: &str) -> Vec<regraft_store::GroupId> {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let groups = regraft_node::Client::connect(&file)
        .unwrap()
        .census(Some(job))
        .await;
    groups
        .iter()
        .filter(|it| it.name.starts_with("a.qasm/"))
        .map(|it| it.group)
        .collect()
}
