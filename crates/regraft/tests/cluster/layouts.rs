//! A free layout, on its way through the store.

use std::collections::BTreeSet;
use std::fs;

use serde_json::Value;

use crate::harness::{Cluster, regraft, succeed};
use crate::jobs::submitted::{Submitted, generate};

#[test]
fn a_job_and_its_fetch_prove_the_same_layout() {
    let cluster = Cluster::searching(5);
    let (input, map) = (cluster.path("a.qasm"), cluster.path("map"));
    let header = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[5]; creg c[5];";
    let round =
        "ccx q[0],q[2],q[4]; h q; ccx q[4],q[1],q[3]; measure q[2] -> c[0]; if(c==1) x q[0];";
    fs::write(
        &input,
        [header, &round.repeat(6), "measure q -> c;"].concat(),
    )
    .unwrap();
    fs::write(&map, "0 1\n1 2\n2 3\n3 4\n4 5\n").unwrap();
    let terms = ["--layout", "free", "--coupling", map.to_str().unwrap()];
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
            succeed(regraft().arg("verify").arg(&input).args(files).args(terms));
            serde_json::from_slice::<Value>(&run.stdout).unwrap()
        };
        let job = [
            "optimize",
            input.to_str().unwrap(),
            "--time",
            "10s",
            "--regions",
            regions,
        ];
        let report = run(&[&job[..], &terms].concat());
        let fetched = run(&["fetch", report["job"].as_str().unwrap()]);
        for field in ["layout", "before", "after", "written"] {
            assert!(report["circuits"][0][field].is_object());
            assert_eq!(report["circuits"][0][field], fetched["circuits"][0][field]);
        }
    }
}

#[test]
fn a_short_job_passes_circuits_that_wait_to_be_placed_and_a_stop_routes_those() {
    let cluster = Cluster::searching(3);
    let [inputs, map, out] = ["in", "map", "out"].map(|it| cluster.path(it));
    let line = (0..30).map(|it| format!("{it} {}\n", it + 1));
    fs::write(&map, String::from_iter(line)).unwrap();
    let terms = ["--layout=free", "--coupling", map.to_str().unwrap()];
    let submit = |time| Submitted::new(&cluster, &[&terms[..], &[time]].concat());
    // Each takes its node several times as long as the short job has.
    (0..9).for_each(|it| generate(&cluster, &format!("{it}.qasm"), "3k"));
    let long = submit("--time=1h");
    fs::rename(&inputs, cluster.path("long")).unwrap();
    generate(&cluster, "a.qasm", "200");
    assert!(submit("--time=3s").run("wait").status.success());
    let details = long.status()["details"].take();
    let circuits = details.as_array().unwrap().iter();
    let owner = |circuit: &Value| circuit["owner"].to_string();
    let waiting = circuits.clone().filter(|it| it["state"] == "waiting");
    assert_eq!(
        BTreeSet::from_iter(waiting.map(owner)),
        circuits.map(owner).collect(),
        "the short job came last on its node"
    );

    long.run("stop");
    succeed(cluster.command(&["fetch", &long.id]).arg("--out").arg(&out));
    succeed(
        regraft()
            .arg("verify")
            .args([cluster.path("long"), out])
            .args(terms),
    );
}
