//! A mixed batch, where its features meet: a device, a free layout, a bound on depth, a library from a file,
//! subfolders, regions and an earlier job.

use std::fs;
use std::process::{Command, Output};

use regraft_rules::Library;

use crate::harness::{AMPLE_TIME, Cluster, regraft, succeed};
use crate::jobs::submitted::json;

const MANIFEST: &str = "input = [
    { path = 'device', rules = 'rz-sx-x-cz-rzz', coupling = 'line', layout = 'free' },
    { path = 'own', rules = 'own.rules', max_depth = 1.2 },
]";

#[test]
fn each_circuit_keeps_its_own_terms_through_regions_a_fetch_and_the_next_job() {
    let cluster = Cluster::searching(3);
    let inputs = cluster.path("in");
    for (folder, shape) in [
        ("device", ["--family=pauli", "--gates=600", "--qubits=12"]),
        ("own", ["--family=fourier", "--gates=8000", "--qubits=24"]),
    ] {
        fs::create_dir_all(inputs.join(folder)).unwrap();
        let file = inputs.join(folder).join("a.qasm");
        succeed(regraft().arg("generate").args(shape).arg("--out").arg(file));
    }
    // The circuit lies on a line in the order of its qubits, and would not be moved on that.
    let line =
        String::from_iter((0..12).map(|it| format!("{} {}\n", 5 * it % 13, 5 * (it + 1) % 13)));
    let rules = format!(
        "{}h 0; h 0; h 0; h 0; h 0; h 0 -> nothing\n",
        Library::builtin().listed().text()
    );
    for (name, text) in [
        ("regraft.toml", MANIFEST),
        ("line", &line),
        ("own.rules", &rules),
    ] {
        fs::write(inputs.join(name), text).unwrap();
    }
    let counts = |arguments: &[&str], run: &dyn Fn(&mut Command) -> Output| {
        let (out, mut command) = (cluster.path(arguments[0]), cluster.command(arguments));
        let report = json(&run(command.args(["--json", "--out"]).arg(&out)));
        succeed(regraft().arg("verify").args([&inputs, &out]));
        let [device, own] = [0, 1].map(|at| &report["circuits"][at]);
        assert!(device["name"] == "device/a.qasm" && own["name"] == "own/a.qasm");
        assert!(device["library"] == "rz-sx-x-cz-rzz" && own["library"] != "h-x-rz-cx");
        assert!(device["layout"].is_object() && own["layout"].is_null());
        [device, own].map(|it| {
            assert!(it["after"]["two_qubit_depth"].as_u64() <= it["max_two_qubit_depth"].as_u64());
            assert_ne!(it["unchanged"], "too_deep");
            it["after"]["two_qubit"].as_u64().unwrap()
        })
    };
    let batch = [inputs.to_str().unwrap(), "--regions=3"];
    succeed(&mut cluster.command(&[&["submit", "--id=first", AMPLE_TIME], &batch[..]].concat()));
    cluster.finish_when("first", |it| it.regions.len() == 3 && it.best.is_some());
    let first = counts(&["fetch", "first"], &succeed);
    let next = counts(
        &[&["optimize", "--from=first"], &batch[..]].concat(),
        &|it| cluster.optimize_until(it, |it| it.regions.len() == 3),
    );
    assert!(
        next[0] <= first[0] && next[1] <= first[1],
        "{first:?} {next:?}"
    );
}
