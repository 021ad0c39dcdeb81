//! Regions keep the store's promises when disks and machines are lost.

use regraft_diff::{DiffId, root_id};
use regraft_node::{Client, GroupSpec};
use regraft_rules::LibraryId;
use regraft_store::Root;
use serde_json::{Value, json};

use crate::harness::{Cluster, Node, eventually, exchange, regraft, strings, succeed};

/// The ID that makes the first gates of `group`.
#[tokio::main]
async fn root_of(cluster: &Cluster, group: &str, replicas: &[&str]) -> DiffId {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let client = Client::connect(&file).unwrap();
    let group = GroupSpec {
        id: group.parse().unwrap(),
        replicas: replicas.iter().map(|node| node.parse().unwrap()).collect(),
    };
    let root = client.root(&group).await.unwrap();
    let bytes = client.blobs(&group, &root.circuit).await.unwrap();
    root_id(
        &Root::decode_circuit(&bytes).unwrap(),
        LibraryId(root.library),
    )
}

#[test]
fn a_saved_diff_of_a_region_outlives_two_of_its_three_holders_and_is_fetched() {
    let cluster = Cluster::new(5);
    let (input, out) = (cluster.path("a.qasm"), cluster.path("out"));
    let header = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2];";
    std::fs::write(&input, header.to_owned() + &"cx q[0],q[1];".repeat(40)).unwrap();
    let mut optimize =
        cluster.command(&["optimize", "--time=10h", "--regions=2", "--coupling=all"]);
    let client = Node::spawn(optimize.arg(&input).arg("--out").arg(cluster.path("left")));
    let mut circuit = Value::Null;
    eventually("the circuit is cut", || {
        circuit = cluster.status()["circuits"][0].clone();
        (0..2).all(|region| circuit["regions"][region]["input_cost"].is_object())
    });
    drop(client);
    let region = &circuit["regions"][1];
    let (group, replicas) = (
        region["group"].as_str().unwrap(),
        strings(&region["replicas"]),
    );
    let root = root_of(&cluster, group, &replicas);
    let consumes = [0, 1].map(|gate| format!("{root}:{gate}"));
    let line = json!({"rule": "cx 0 1; cx 0 1 -> nothing", "consumes": consumes});

    replicas[3..].iter().for_each(|node| cluster.kill(node));
    let saved = exchange(&mut cluster.command(&["store", "save", group]), &[line]).remove(0);
    assert_eq!(saved["status"], "saved", "{saved}");
    replicas[..2].iter().for_each(|node| cluster.destroy(node));
    cluster.kill(replicas[2]);
    cluster.up(5);

    for node in replicas {
        let mut contents = cluster.command(&["store", "contents", group, "--node", node]);
        eventually(&format!("{node} shows the diff"), || {
            (exchange(&mut contents, &[]).iter()).any(|line| line["id"] == saved["id"])
        });
    }
    let mut fetch = cluster.command(&["fetch", circuit["job"].as_str().unwrap(), "--json"]);
    fetch.arg("--out").arg(&out);
    eventually("the diff is in the result", || {
        let report: Value = serde_json::from_slice(&succeed(&mut fetch).stdout).unwrap();
        report["circuits"][0]["after"]["two_qubit"] == 38
    });
    let result = ["a.qasm", "a.proof"].map(|name| out.join(name));
    succeed(regraft().arg("verify").arg(input).args(result));
}
