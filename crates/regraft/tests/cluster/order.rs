//! The order of measurements and of syndrome extraction, on its way through the store.

use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, regraft, succeed};

#[test]
fn a_job_and_its_fetch_keep_syndrome_extraction_and_final_measurements() {
    let cluster = Cluster::searching(5);
    let header = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[4];\ncreg c[3];\n";
    let round = "reset q[2];\ncx q[0],q[2];\ncx q[1],q[2];\ncx q[0],q[2];\nmeasure q[2] -> c[2];\n";
    let ending = "measure q[1] -> c[0];\nmeasure q[3] -> c[1];\n";
    let padded = format!("cx q[0],q[1];\ncx q[0],q[1];\n{round}");
    let input = cluster.path("a.qasm");
    fs::write(&input, [header, &padded.repeat(4), ending].concat()).unwrap();
    let expected = [header, &round.repeat(4), ending].concat();
    for regions in ["1", "2"] {
        let run = |arguments: &[&str]| {
            let out = cluster.path(&format!("{}-{regions}", arguments[0]));
            let run = succeed(
                cluster
                    .command(arguments)
                    .args(["--json", "--out"])
                    .arg(&out),
            );
            let files = ["a.qasm", "a.proof"].map(|it| out.join(it));
            assert_eq!(fs::read_to_string(&files[0]).unwrap(), expected);
            succeed(regraft().arg("verify").arg(&input).args(files));
            let report: Value = serde_json::from_slice(&run.stdout).unwrap();
            assert_eq!(report["circuits"][0]["syndrome_gates"], 12);
            assert_eq!(report["totals"]["two_qubit_after"], 12);
            report
        };
        let path = input.to_str().unwrap();
        let report = run(&["optimize", path, "--time", "30s", "--regions", regions]);
        let timeline = report["timeline"].as_array().unwrap();
        assert_eq!(timeline.last().unwrap()["two_qubit"], 12);
        run(&["fetch", report["job"].as_str().unwrap()]);
    }
}

#[test]
fn fetch_warns_of_a_job_that_did_not_keep_syndrome_extraction() {
    let cluster = Cluster::searching(5);
    let (input, out) = (cluster.path("a.qasm"), cluster.path("out"));
    let text =
        "OPENQASM 2.0; qreg q[3]; creg c[1]; cx q[0],q[2]; cx q[1],q[2]; measure q[2] -> c[0];";
    fs::write(&input, text).unwrap();
    for (choice, warns) in [("keep", false), ("free", true)] {
        let mut job = cluster.command(&["optimize", "--time=30s", "--json", "--syndromes", choice]);
        let run = succeed(job.arg(&input).arg("--out").arg(&out));
        let report: Value = serde_json::from_slice(&run.stdout).unwrap();
        let mut fetch = cluster.command(&["fetch", report["job"].as_str().unwrap()]);
        let said = String::from_utf8(succeed(fetch.arg("--out").arg(&out)).stderr).unwrap();
        assert_eq!(said.contains("may have lost its distance"), warns, "{said}");
    }
}
