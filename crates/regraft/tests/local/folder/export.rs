use serde_json::Value;

use super::waits::{stall, start, terminate_at};
use super::{desk, names};
use crate::harness::{Desk, HEADER, assert_success};

/// Stops the nodes, however the test ends.
struct Nodes<'a>(&'a Desk);

impl Drop for Nodes<'_> {
    fn drop(&mut self) {
        self.0.run("cluster down --dir c");
    }
}

#[test]
fn a_circuit_of_a_job_is_exported_with_the_library_of_its_group() {
    let desk = desk();
    let _nodes = Nodes(&desk);
    let json = |line: &str| -> Value {
        let output = desk.run(line);
        assert_success(line, &output);
        serde_json::from_slice(&output.stdout).unwrap()
    };
    let (cluster, rules) = ("--cluster c/cluster.toml", "--rules rz-sx-x-cz");
    desk.succeed("cluster up --nodes 3 --threads 1 --dir c");
    desk.succeed(&format!(
        "optimize in --out out --time 1m {rules} {cluster}"
    ));
    let status = json(&format!("status --json {cluster}"));
    let group = status["circuits"][0]["group"].as_str().unwrap();
    let export = |input| format!("store export {group} {input} b.qasm b.proof {cluster}");

    desk.write("other.qasm", HEADER);
    assert_eq!(desk.run(&export("other.qasm")).status.code(), Some(2));
    let exported = json(&export("in/a.qasm"));
    let verdict = json(&format!("verify in/a.qasm b.qasm b.proof --json {rules}"));
    assert_eq!(exported["cost"], verdict["after"]);
    assert_eq!(verdict["after"]["two_qubit"], 0);
}

#[test]
fn an_interrupted_export_leaves_nothing() {
    let desk = desk();
    let _nodes = Nodes(&desk);
    desk.succeed("cluster up --nodes 3 --threads 0 --dir c");
    let created = desk.run("store create in/a.qasm --cluster c/cluster.toml");
    let created: Value = serde_json::from_slice(&created.stdout).unwrap();
    let group = created["group"].as_str().unwrap();
    stall(&desk, "pipe");
    let before = names(&desk, ".");
    let export = format!("store export {group} pipe b.qasm b.proof --cluster c/cluster.toml");
    let stopped = terminate_at(&desk, "pipe", start(&desk, &export));
    assert_eq!(names(&desk, "."), before);
    assert_eq!(stopped.status.code(), Some(130));
}
