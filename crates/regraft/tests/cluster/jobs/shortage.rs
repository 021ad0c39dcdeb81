//! Jobs on nodes whose memory others have claimed.

use std::fs::File;
use std::time::{Duration, Instant};

use regraft_node::{Client, Purpose};
use regraft_store::GroupId;
use serde_json::Value;
use tokio::runtime::Runtime;

use super::submitted::{Submitted, generate};
use crate::harness::{Cluster, Node, eventually, regraft, succeed};

/// Has control set aside the nodes' memory, but for so many `spare` bytes. Deleting the job `rest` frees it.
pub fn claim_all_but(cluster: &Cluster, spare: u64) {
    claim_all(cluster, spare);
    succeed(&mut cluster.command(&["cluster", "delete", "spare"]));
}

/// Has control set aside so many bytes for the job `spare`, and all others for the job `rest`.
fn claim_all(cluster: &Cluster, spare: u64) {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    Runtime::new().unwrap().block_on(async {
        let client = Client::connect(&file).unwrap();
        let claim = |job, bytes| {
            client.found_unowned(
                (job, "claim"),
                GroupId(rand::random()),
                Purpose::Bare,
                bytes,
            )
        };
        claim("spare", spare).await.unwrap();
        for bytes in (10..44).rev().map(|power| 1 << power) {
            if let Err(cause) = claim("rest", bytes).await {
                assert!(cause.lacks_memory(), "{cause}");
            }
        }
    });
}

#[test]
fn a_circuit_that_waits_for_claimed_memory_until_its_deadline_has_a_fault() {
    let cluster = Cluster::searching(1);
    let (input, out) = (cluster.path("a.qasm"), cluster.path("out"));
    let generate = ["generate", "--gates=40k", "--out"];
    succeed(regraft().args(generate).arg(&input));
    claim_all_but(&cluster, 0);
    for regions in ["--regions=1", "--regions=2"] {
        let mut command = cluster.command(&["optimize", "--time=8s", "--force", regions]);
        let output = command.arg(&input).arg("--out").arg(&out).output().unwrap();
        let said = String::from_utf8_lossy(&output.stderr);
        assert_eq!(output.status.code(), Some(1), "{said}");
        let report = std::fs::read(out.join("report.json")).unwrap();
        let report: Value = serde_json::from_slice(&report).unwrap();
        let fault = report["circuits"][0]["fault"].to_string();
        assert!(fault.contains("lacks the memory"), "{fault}: {said}");
    }
}

#[test]
fn circuits_that_wait_for_claimed_memory_hold_up_none_that_fits() {
    let cluster = Cluster::searching(1);
    let (inputs, out) = (cluster.path("in"), cluster.path("out"));
    std::fs::create_dir(&inputs).unwrap();
    let text = |gates| "OPENQASM 2.0; qreg q[2];".to_owned() + &"cx q[0],q[1];\n".repeat(gates);
    for number in 0..40 {
        std::fs::write(inputs.join(format!("{number}.qasm")), text(20_000)).unwrap();
    }
    std::fs::write(inputs.join("small.qasm"), text(2)).unwrap();
    claim_all_but(&cluster, regraft_node::plain_replica_bytes(5_000));
    let mut command = cluster.command(&["optimize", "--time=15s", "--regions=1", "--threads=2"]);
    let output = command.arg(inputs).arg("--out").arg(&out).output().unwrap();
    let said = String::from_utf8_lossy(&output.stderr);
    let small = std::fs::read_to_string(out.join("small.qasm")).unwrap();
    assert!(!small.contains("cx"), "{said}");
    assert_eq!(output.status.code(), Some(1), "{said}");
}

#[test]
fn a_small_circuit_that_was_refused_does_not_wait_for_large_ones_that_were_too() {
    let (cluster, large) = (Cluster::searching(1), 200);
    let inputs = cluster.path("in");
    std::fs::create_dir(&inputs).unwrap();
    let text = |gates| "OPENQASM 2.0; qreg q[2];".to_owned() + &"cx q[0],q[1];\n".repeat(gates);
    for number in 0..large {
        std::fs::write(inputs.join(format!("{number}.qasm")), text(20_000)).unwrap();
    }
    std::fs::write(inputs.join("small.qasm"), text(2)).unwrap();
    claim_all(&cluster, regraft_node::plain_replica_bytes(5_000));
    let job = Submitted::new(&cluster, &["--time=1h", "--regions=1"]);
    assert_eq!(job.status()["details"][large]["state"], "waiting");
    succeed(&mut cluster.command(&["cluster", "delete", "spare"]));
    let freed = Instant::now();
    eventually("the small one gains", || {
        job.status()["details"][large]["two_qubit"] == 0
    });
    assert!(freed.elapsed() < Duration::from_secs(20));
    let status = job.status();
    let others = &status["details"].as_array().unwrap()[..large];
    assert!(others.iter().all(|it| it["state"] == "waiting"), "{status}");
}

#[test]
fn a_cut_circuit_that_lacks_room_for_some_regions_gives_back_that_of_the_others() {
    let cluster = Cluster::new(1);
    generate(&cluster, "a.qasm", "200k");
    let text_bytes = cluster.path("in/a.qasm").metadata().unwrap().len();
    let owner = regraft_owner::huge::owner_bytes(text_bytes, 200_000, &Default::default());
    claim_all_but(&cluster, owner + regraft_node::plain_replica_bytes(100_000));
    let job = Submitted::new(&cluster, &["--time=10m", "--regions=8"]);
    let (file, runtime) = (cluster.path("cluster.toml"), Runtime::new().unwrap());
    let _within = runtime.enter();
    let client = Client::connect(&regraft_node::Cluster::load(&file).unwrap()).unwrap();
    let (key, _) = runtime.block_on(client.control().job(&job.id)).unwrap();
    let holds_room = || {
        let groups = runtime.block_on(client.control().groups(key)).unwrap();
        groups
            .iter()
            .any(|it| it.kind != regraft_control::Kind::Files)
    };
    eventually("some regions have room", holds_room);
    eventually("they give it back", || !holds_room());
    succeed(&mut cluster.command(&["cluster", "delete", "rest"]));
    cluster.await_regions(8);
}

#[test]
fn many_circuits_that_wait_for_memory_cause_little_traffic() {
    const CIRCUITS: usize = 1_000;
    let (cluster, runtime) = (Cluster::new(1), Runtime::new().unwrap());
    let inputs = cluster.path("in");
    std::fs::create_dir(&inputs).unwrap();
    for number in 0..CIRCUITS {
        let text = "OPENQASM 2.0; qreg q[1000]; h q; h q; h q;";
        std::fs::write(inputs.join(format!("{number}.qasm")), text).unwrap();
    }
    claim_all_but(&cluster, 0);
    let mut command = cluster.command(&["optimize", "--time=5m", "--threads=2"]);
    command.arg(inputs).arg("--out").arg(cluster.path("out"));
    let _client = Node::spawn(command.stderr(File::create(cluster.path("said")).unwrap()));
    eventually("all have been sent", || {
        let jobs = succeed(&mut cluster.command(&["jobs", "--json"])).stdout;
        let jobs: Value = serde_json::from_slice(&jobs).unwrap();
        (0..2).any(|place| jobs["jobs"][place]["circuits"]["uploaded"] == CIRCUITS)
    });
    let rate = runtime.block_on(async {
        let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
        let (client, node) = (Client::connect(&file).unwrap(), &file.members()[0].name);
        let received = async || client.status(node).await.unwrap().received_bytes;
        let (began, before) = (Instant::now(), received().await);
        tokio::time::sleep(Duration::from_secs(4)).await;
        (received().await - before) as f64 / began.elapsed().as_secs_f64()
    });
    assert!(rate < 1e6, "{rate} bytes a second");
}
