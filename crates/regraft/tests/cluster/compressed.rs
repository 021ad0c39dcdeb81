//! A compressed input, on its way through the store.

use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, regraft, succeed};

#[test]
fn a_job_stores_the_text_of_a_compressed_input() {
    let cluster = Cluster::searching(5);
    let [input, out, fetched] = ["a.qasm.xz", "out", "fetched"].map(|it| cluster.path(it));
    fs::write(&input, include_bytes!("../local/compressed/a.qasm.xz")).unwrap();
    let mut optimize = cluster.command(&["optimize", "--time=20s", "--json"]);
    let run = succeed(optimize.arg(&input).arg("--out").arg(&out));
    let report: Value = serde_json::from_slice(&run.stdout).unwrap();
    assert_eq!(report["circuits"][0]["before"]["two_qubit"], 300);
    let mut fetch = cluster.command(&["fetch", report["job"].as_str().unwrap()]);
    succeed(fetch.arg("--out").arg(&fetched));
    for folder in [out, fetched] {
        let files = ["a.qasm", "a.proof"].map(|it| folder.join(it));
        succeed(regraft().arg("verify").arg(&input).args(files));
    }
}
