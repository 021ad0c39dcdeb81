//! Every way by which a result leaves a cluster keeps to its device. The terms are a manifest's: a library with
//! `rzz`, a one-way map and a bound on depth.

use std::fs;
use std::path::Path;

use regraft_circuit::Gates;
use regraft_qasm::read_qasm;
use regraft_rules::Library;

use crate::harness::{Cluster, regraft, succeed};
use crate::jobs::submitted::{Submitted, expect, json};

const LIBRARY: &str = "rz-sx-x-cz-rzz";
const QUBITS: u32 = 12;
const ROUNDS: u32 = 40;
/// Each round has two layers, and a third and a fourth in which two gates cancel.
const DEPTH: u64 = 4 * ROUNDS as u64;

fn line(pair: impl Fn(u32) -> String) -> String {
    String::from_iter((1..QUBITS).map(pair))
}

/// Writes a batch of one circuit, which has the `gate` on each pair of its line, and lies as its `layout` says.
fn write_batch(cluster: &Cluster, gate: &str, layout: &str) {
    let mut text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[{QUBITS}];\n");
    for round in 0..ROUNDS {
        for first in [0, 1] {
            for at in (first..QUBITS - 1).step_by(2) {
                let call = gate.replace("_", &format!("0.{}", 1 + (7 * round + at) % 97));
                text += &format!("{call} q[{at}],q[{}]; sx q[{at}];\n", at + 1);
            }
        }
        text += "sx q[1]; cz q[0],q[1]; cz q[0],q[1]; sx q[1];\n";
    }
    let terms =
        format!("rules = '{LIBRARY}', coupling = 'line', layout = '{layout}', max_depth = 1");
    let write = |name: &str, text: &str| fs::write(cluster.path("in").join(name), text).unwrap();
    fs::create_dir_all(cluster.path("in")).unwrap();
    write("a.qasm", &text);
    write("line", &line(|it| format!("{} {it}\n", it - 1)));
    write(
        "regraft.toml",
        &format!("input = [{{ path = 'a.qasm', {terms} }}]"),
    );
}

#[track_caller]
fn assert_runs_on_the_line(result: &Path) {
    let library = Library::named(LIBRARY).unwrap();
    let read = read_qasm(&fs::read(result).unwrap(), library.result_gates());
    let circuit = read.unwrap().circuit;
    let pairs = Vec::from_iter(circuit.gates.iter().filter(|it| it.arity() == 2));
    assert!(!pairs.is_empty() && pairs.iter().all(|it| it.wires[0] + 1 == it.wires[1]));
    assert!(circuit.depths()[1] <= DEPTH);
}

/// Fetches `job`, and returns whether its result is stale.
#[track_caller]
fn fetch(cluster: &Cluster, job: &Submitted, out: &str) -> bool {
    let circuit = json(&job.fetch(out))["circuits"][0].take();
    assert!(circuit["max_two_qubit_depth"].as_u64() <= Some(DEPTH));
    assert!(
        circuit["max_two_qubit_depth"].as_u64() >= circuit["after"]["two_qubit_depth"].as_u64()
    );
    assert_runs_on_the_line(&cluster.path(out).join("a.qasm"));
    circuit["stale"] == true
}

fn finish(job: &Submitted) {
    job.improves_on(i64::MAX);
    assert!(job.run("stop").status.success() && job.run("wait").status.success());
}

#[test]
fn an_owners_result_and_its_export_run_on_the_device() {
    let cluster = Cluster::searching(3);
    write_batch(&cluster, "rzz(_)", "keep");
    let job = Submitted::new(&cluster, &["--time=1h"]);
    job.improves_on(i64::MAX);
    let group = cluster.status()["circuits"][0]["group"].take();
    let files = ["in/a.qasm", "b.qasm", "b.proof"].map(|name| cluster.path(name));
    succeed(
        cluster
            .command(&["store", "export", group.as_str().unwrap()])
            .args(&files),
    );
    succeed(
        regraft()
            .arg("verify")
            .args(&files)
            .arg("--coupling")
            .arg(cluster.path("in/line")),
    );
    assert_runs_on_the_line(&files[1]);
    finish(&job);
    assert!(!fetch(&cluster, &job, "out"));
}

#[test]
fn a_result_in_pieces_is_turned_to_the_device() {
    let cluster = Cluster::searching(3);
    write_batch(&cluster, "rzz(_)", "free");
    let input = cluster.path("in/a.qasm");
    let text = fs::read_to_string(&input).unwrap();
    fs::write(input, text.replace("q[4],q[5]", "q[5],q[4]")).unwrap();
    let job = Submitted::new(&cluster, &["--time=1h", "--max-whole=1k"]);
    finish(&job);
    fetch(&cluster, &job, "out");
    expect(&job.fetch("again"), 0, "is searched in pieces");
}

#[test]
fn the_result_of_a_client_that_stands_in_runs_on_the_device() {
    let cluster = Cluster::searching(3);
    write_batch(&cluster, "rzz(_)", "keep");
    let job = Submitted::new(&cluster, &["--time=1h"]);
    job.improves_on(i64::MAX);
    let owner = job.status()["details"][0]["owner"].take();
    let owner = owner.as_str().unwrap();
    let nodes = cluster.status()["nodes"].take();
    let mut names = nodes
        .as_array()
        .unwrap()
        .iter()
        .filter_map(|it| it["name"].as_str());
    // With control away, no other node takes the circuit over.
    cluster.kill_all(&[owner, names.find(|it| *it != owner).unwrap()]);
    assert!(fetch(&cluster, &job, "out"));
}

#[test]
fn a_map_whose_directions_are_dropped_on_a_node_is_named_to_the_user() {
    let cluster = Cluster::searching(3);
    write_batch(&cluster, "cx", "keep");
    fs::write(
        cluster.path("in/line"),
        line(|it| format!("{it} {}\n", it - 1)),
    )
    .unwrap();
    for (size, out) in [("--max-whole=4M", "whole"), ("--max-whole=1k", "pieces")] {
        let job = Submitted::new(&cluster, &["--time=1h", size]);
        finish(&job);
        expect(&job.fetch(out), 0, "the map is taken to have no directions");
    }
}
