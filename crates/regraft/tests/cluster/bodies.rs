//! Loops and subroutines, on their way through the store.

use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, regraft, succeed};

#[test]
fn a_job_and_its_fetch_optimise_bodies_whole_in_regions_and_in_pieces() {
    let cluster = Cluster::searching(5);
    let (input, own) = (
        cluster.path("a.qasm"),
        "cx a,b; cx a,b; h b; cx b,a; h a;".repeat(10),
    );
    let turn = "cx q[0],q[1]; cx q[0],q[1]; rz(i) q[1]; f(q[1], q[2]);".repeat(10);
    let head = "OPENQASM 3.0; include \"stdgates.inc\"; qubit[3] q;";
    let text =
        format!("{head} def f(qubit a, qubit b) {{ {own} }} for int i in [1:5] {{ {turn} }}");
    fs::write(&input, text).unwrap();
    for cut in ["--regions=1", "--regions=2", "--max-whole=150"] {
        let run = |arguments: &[&str]| {
            let out = cluster.path(&format!("{}{cut}", arguments[0]));
            let run = succeed(
                cluster
                    .command(arguments)
                    .args(["--json", "--out"])
                    .arg(&out),
            );
            let files = ["a.qasm", "a.proof"].map(|it| out.join(it));
            succeed(regraft().arg("verify").arg(&input).args(files));
            let report: Value = serde_json::from_slice(&run.stdout).unwrap();
            let counts = ["before", "after"].map(|it| &report["circuits"][0][it]);
            let [before, after] = counts.map(|it| it["two_qubit_executed"].as_u64().unwrap());
            assert!(
                before == 5 * (20 + 10 * 30) && after < before / 2,
                "{cut}: {before} {after}"
            );
            report
        };
        let report = run(&["optimize", input.to_str().unwrap(), "--time=20s", cut]);
        run(&["fetch", report["job"].as_str().unwrap()]);
    }
}
