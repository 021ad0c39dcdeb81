//! What the report of a fetched job says.

use serde_json::Value;

use crate::harness::{Cluster, regraft, succeed};

#[test]
fn fetch_reports_what_was_carried() {
    let cluster = Cluster::searching(3);
    let (input, old) = (cluster.path("a.qasm"), cluster.path("old"));
    succeed(
        regraft()
            .args(["generate", "--gates=300", "--out"])
            .arg(&input),
    );
    succeed(
        regraft()
            .args(["optimize", "--tries=20k", "--out"])
            .args([&old, &input]),
    );
    let report = |command: &mut std::process::Command, out: &str| {
        let run = succeed(command.args(["--json", "--out"]).arg(cluster.path(out)));
        serde_json::from_slice::<Value>(&run.stdout).unwrap()
    };
    // A cluster's job is limited by time, so a slow machine gets more.
    let mut jobs = ["--time=3s", "--time=12s", "--time=48s"]
        .into_iter()
        .map(|time| {
            report(
                cluster
                    .command(&["optimize", time])
                    .arg("--from")
                    .args([&old, &input]),
                time,
            )
        });
    let job = jobs.find(|it| it["totals"]["carried"] != 0).unwrap();
    let fetched = report(
        &mut cluster.command(&["fetch", job["job"].as_str().unwrap()]),
        "fetched",
    );
    assert_eq!(
        fetched["totals"]["carried"], job["totals"]["carried"],
        "fetch does not say what was carried"
    );
}
