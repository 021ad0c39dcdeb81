//! Owners whose machines are taken away, one after another, just while they read or place their circuit.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use regraft_job::stored::{FileGroup, Note};
use regraft_node::Client;

use super::owners::next_owner;
use crate::harness::{Cluster, Node, regraft, succeed};
use crate::jobs::submitted::{Submitted, generate, json};

/// Kills each owner of `job` that has begun its step with this `mark`, and starts its node again, until four
/// successors in a row have died so. Returns the new processes.
#[tokio::main]
async fn reclaim(cluster: &Cluster, job: &Submitted, mark: u32) -> BTreeMap<String, Node> {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let client = Client::connect(&file).unwrap();
    let input = client.control().job(&job.id).await.unwrap().1.circuits[0].input;
    let files = FileGroup::locate(&client, input.unwrap().files.group);
    let (files, mut restarted) = (files.await.unwrap(), BTreeMap::<String, Node>::new());
    let mut restart = |name: String| {
        match restarted.remove(&name) {
            Some(node) => drop(node),
            None => cluster.kill(&name),
        }
        restarted.insert(name.clone(), cluster.run(&name));
    };
    restart(next_owner(job, ""));
    let (mut killed, began) = (Vec::new(), Instant::now());
    loop {
        assert!(began.elapsed() < Duration::from_secs(240), "{killed:?}");
        let (mut marks, mut owners) = (BTreeMap::new(), BTreeMap::new());
        for note in files.notes().await.unwrap_or_default() {
            match note {
                Note::Working { epoch, mark, .. } => {
                    marks.insert(epoch, mark.max(marks.get(&epoch).copied().unwrap_or(0)));
                }
                Note::Owner(_, owner) => _ = owners.insert(owner.epoch, owner.node.to_string()),
                _ => {}
            }
        }
        let has_died_in_it = |epoch: &&u32| marks.get(epoch) == Some(&mark);
        if killed.iter().rev().take_while(has_died_in_it).count() >= 4 {
            return restarted;
        } else if let Some((epoch, &last)) = marks.last_key_value()
            && last >= mark
            && killed.last() < Some(epoch)
            && let Some(owner) = owners.remove(epoch)
        {
            killed.push(*epoch);
            restart(owner);
        }
        tokio::time::sleep(Duration::from_millis(5)).await;
    }
}

#[test]
fn owners_that_are_killed_in_turn_while_they_read_cost_no_reported_gain() {
    let cluster = Cluster::searching(7);
    generate(&cluster, "a.qasm", "300k");
    let job = Submitted::new(&cluster, &["--time=20m", "--regions=1"]);
    job.improves_on(i64::MAX);
    let reported = job.status();
    let _nodes = reclaim(&cluster, &job, 1);
    job.run("stop");
    super::owners::expect_final(&job, &reported, "out");
}

#[test]
fn owners_that_are_killed_in_turn_while_they_search_for_a_layout_do_not_fail_their_circuit() {
    let cluster = Cluster::searching(7);
    let (input, map) = (cluster.path("in/a.qasm"), cluster.path("map"));
    std::fs::create_dir(cluster.path("in")).unwrap();
    let mut generate = regraft();
    generate.args([
        "generate",
        "--shape=non-repeating",
        "--gates=3k",
        "--qubits=12",
    ]);
    succeed(generate.arg("--out").arg(input));
    let line = (1..12).map(|it| format!("{} {it}\n", it - 1));
    std::fs::write(&map, String::from_iter(line)).unwrap();
    let terms = [
        "--time=1h",
        "--layout=free",
        "--coupling",
        map.to_str().unwrap(),
    ];
    let job = Submitted::new(&cluster, &terms);
    let _nodes = reclaim(&cluster, &job, 3);
    assert_eq!(json(&job.run("stop"))["details"][0]["state"], "final");
}
