//! Qubits that are declared to be 0, on their way through a cluster.

use std::fs;

use crate::harness::{Cluster, regraft, succeed};
use crate::jobs::submitted::{Submitted, generate, json};
use crate::regions::owners::next_owner;

/// Has a successor finish a job with these `options`, which it fetches while it runs and once it is final.
fn outlives_its_owner(options: &[&str]) {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "5k");
    let input = cluster.path("in/a.qasm");
    let more = "qreg anc[2]; h anc[1]; reset anc[1]; ccx anc[0],q[0],q[1]; ccx q[0],q[1],anc[1];";
    fs::write(&input, fs::read_to_string(&input).unwrap() + more).unwrap();
    let job = Submitted::new(
        &cluster,
        &[options, &["--time=1h", "--zero=anc,resets"]].concat(),
    );
    let fetch = |out: &str| {
        let out = cluster.path(out);
        let report = json(&succeed(
            cluster
                .command(&["fetch", &job.id, "--json"])
                .arg("--out")
                .arg(&out),
        ));
        let verdict = |more: &[&str]| {
            let run = regraft()
                .arg("verify")
                .arg(cluster.path("in"))
                .arg(&out)
                .args(more)
                .output();
            run.unwrap().status.code()
        };
        assert_eq!(
            [verdict(&["--zero=anc,resets"]), verdict(&["--zero=anc"])],
            [Some(0), Some(1)]
        );
        let circuit = &report["circuits"][0];
        let count = |when: &str| circuit[when]["two_qubit"].as_i64().unwrap();
        assert_eq!(count("before") - count("zeros"), 9);
        (count("zeros"), count("after"))
    };
    job.improves_on(i64::MAX);
    let (reduced, _) = fetch("early");
    let reported = job.improves_on(reduced);
    let first = next_owner(&job, "");
    cluster.destroy(&first);
    next_owner(&job, &first);
    job.run("stop");
    assert!(fetch("out").1 <= reported);
}

#[test]
fn a_successor_and_a_fetch_prove_the_same_zeros_for_regions() {
    outlives_its_owner(&["--regions=2"]);
}

#[test]
fn a_successor_and_a_fetch_prove_the_same_zeros_for_pieces() {
    outlives_its_owner(&["--max-whole=4k"]);
}
