//! Circuits that are searched in pieces. `--max-whole` makes small ones take that way.

use serde_json::Value;

use crate::harness::{Cluster, eventually, succeed};
use crate::jobs::submitted::{Submitted, expect, generate, json};
use crate::regions::owners::{expect_final, next_owner};

fn count(circuit: &Value, when: &str) -> i64 {
    circuit[when]["two_qubit"].as_i64().unwrap()
}

/// Stops `job`, and returns the report of its only circuit.
fn stop(job: &Submitted) -> Value {
    let reported = job.status();
    assert_eq!(reported["circuits"]["all"], 1);
    assert_eq!(reported["details"][0]["state"], "running");
    job.run("stop");
    let circuit = expect_final(job, &reported, "out").remove(0);
    assert!(count(&circuit, "after") < count(&circuit, "before"));
    circuit
}

#[test]
fn a_successor_joins_the_pieces_that_a_lost_owner_has_cut() {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "5k");
    let job = Submitted::new(&cluster, &["--time=1h", "--max-whole=4k"]);
    job.improves_on(i64::MAX);
    let rows = cluster.status()["circuits"].as_array().unwrap().clone();
    assert!(rows.len() == 1 && rows[0]["name"] == "a.qasm", "{rows:?}");
    let first = next_owner(&job, "");
    cluster.destroy(&first);
    next_owner(&job, &first);
    assert_eq!(stop(&job)["regions"], 5);
}

#[test]
fn options_that_need_the_whole_circuit_are_named_and_its_result_is_still_spelt() {
    let cluster = Cluster::searching(3);
    generate(&cluster, "a.qasm", "3k");
    let options = [
        "--time=1h",
        "--max-whole=2k",
        "--layout=free",
        "--regions=2",
        "--rules=rz-sx-x-cz",
    ];
    let job = Submitted::new(&cluster, &options);
    job.improves_on(i64::MAX);
    assert_eq!(stop(&job)["library"], "rz-sx-x-cz");
    let fetched = job.fetch("again");
    expect(&fetched, 0, "--layout free does not apply");
    expect(&fetched, 0, "--regions does not apply");
}

#[test]
fn an_input_that_gains_nothing_but_must_be_folded_is_fetched() {
    let cluster = Cluster::new(3);
    let round =
        "rzz(2.5) q[0],q[1]; rx(0.3) q[1]; rzz(-0.4) q[1],q[2]; rx(0.2) q[2]; rz(0.1) q[1];\n";
    let text = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[3];\n".to_owned() + &round.repeat(80);
    std::fs::create_dir(cluster.path("in")).unwrap();
    std::fs::write(cluster.path("in/a.qasm"), text).unwrap();
    let job = Submitted::new(&cluster, &["--time=1h", "--max-whole=300"]);
    job.run("stop");
    let circuit = &json(&job.fetch("out"))["circuits"][0];
    assert!(count(circuit, "after") == 160 && circuit["regions"].as_u64() > Some(4));
}

#[test]
fn a_circuit_in_pieces_has_a_best_so_far_to_fetch() {
    let cluster = Cluster::searching(3);
    generate(&cluster, "a.qasm", "3k");
    let job = Submitted::new(&cluster, &["--time=1h", "--max-whole=2k"]);
    job.improves_on(i64::MAX);
    let circuit = &json(&job.fetch("out"))["circuits"][0];
    assert!(
        count(circuit, "after") < count(circuit, "before"),
        "it has no gain"
    );
}

#[test]
fn a_purged_job_leaves_no_folder_of_its_pieces_or_regions_whenever_it_was_deleted() {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "5k");
    for split in ["--max-whole=4k", "--regions=2"] {
        for (has_gained, has_ended) in [(false, false), (true, false), (true, true)] {
            let job = Submitted::new(&cluster, &["--time=1h", split]);
            if has_gained {
                job.improves_on(i64::MAX);
            }
            if has_ended {
                assert!(job.run("stop").status.success());
            }
            succeed(&mut cluster.command(&["cluster", "delete", &job.id]));
            cluster.purge(&job.id);
        }
    }
    for node in 0..5 {
        let groups = cluster.path(&format!("node{node}/data/groups"));
        eventually("every folder is removed", || {
            groups.read_dir().unwrap().next().is_none()
        });
    }
}
