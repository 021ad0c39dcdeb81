//! What is carried from an earlier result is saved like any other gain.

mod faults;
mod folder;

use serde_json::Value;

use crate::harness::{Cluster, regraft, succeed};
use crate::jobs::submitted::{Submitted, generate, json};

#[test]
fn a_job_and_its_fetch_have_the_carried_gain_whether_or_not_the_circuit_is_cut() {
    let cluster = Cluster::searching(5);
    let (input, old) = (cluster.path("a.qasm"), cluster.path("old"));
    succeed(
        regraft()
            .args(["generate", "--gates=6000", "--out"])
            .arg(&input),
    );
    let report = |command: &mut std::process::Command, out: &std::path::Path| {
        let run = succeed(command.args(["--json", "--out"]).arg(out));
        let files = ["a.qasm", "a.proof"].map(|it| out.join(it));
        succeed(regraft().arg("verify").arg(&input).args(files));
        serde_json::from_slice::<Value>(&run.stdout).unwrap()
    };
    let gain = |report: &Value| {
        let total = |name: &str| report["totals"][name].as_i64().unwrap();
        total("two_qubit_before") - total("two_qubit_after")
    };
    let first = report(regraft().args(["optimize", "--tries=3M"]).arg(&input), &old);
    let (mut from, mut earlier) = (old, gain(&first));
    for regions in ["3", "1"] {
        let mut job = cluster.command(&["optimize", "--time=8s", "--regions", regions]);
        let out = cluster.path(&format!("new-{regions}"));
        let job = report(job.arg(&input).arg("--from").arg(&from), &out);
        assert_eq!(job["totals"]["carried"], earlier, "{regions}");
        from = cluster.path(&format!("fetched-{regions}"));
        let fetched = report(
            &mut cluster.command(&["fetch", job["job"].as_str().unwrap()]),
            &from,
        );
        earlier = gain(&fetched);
        assert!(earlier >= gain(&job), "{regions}");
    }
}

#[test]
fn a_job_whose_nodes_all_die_while_it_opens_a_carried_group_has_lost_nothing() {
    let cluster = Cluster::new(5);
    generate(&cluster, "a.qasm", "6000");
    let (inputs, old) = (cluster.path("in"), cluster.path("old"));
    let earlier = json(&succeed(
        regraft()
            .args(["optimize", "--tries=100k", "--json", "--out"])
            .args([&old, &inputs]),
    ));
    let job = Submitted::new(
        &cluster,
        &["--time=1m", "--regions=8", "--from", old.to_str().unwrap()],
    );
    // The files and the opening come first. The next group follows the carried diffs.
    let began = std::time::Instant::now();
    while cluster
        .path("node0/data/groups")
        .read_dir()
        .unwrap()
        .count()
        < 3
    {
        assert!(began.elapsed().as_secs() < 60, "the circuit is never cut");
        std::thread::sleep(std::time::Duration::from_micros(200));
    }
    (0..5).for_each(|node| cluster.kill(&format!("node{node}")));
    cluster.up(5);
    succeed(&mut cluster.command(&["status", "--wait=30s"]));
    assert!(job.run("stop").status.success() && job.run("wait").status.success());
    let fetched = json(&job.fetch("out"));
    assert_eq!(
        fetched["totals"]["two_qubit_after"],
        earlier["totals"]["two_qubit_after"]
    );
}
