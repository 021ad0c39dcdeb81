//! What the report of a fetched job says.

use serde_json::Value;

use crate::harness::{Cluster, is_down_to, regraft, succeed};
use crate::jobs::submitted::json;

#[test]
fn fetch_reports_what_was_carried() {
    let cluster = Cluster::searching(3);
    let (input, old) = (cluster.path("a.qasm"), cluster.path("old"));
    succeed(
        regraft()
            .args(["generate", "--gates=300", "--out"])
            .arg(&input),
    );
    let earlier = json(&succeed(
        regraft()
            .args(["optimize", "--tries=20k", "--json", "--out"])
            .args([&old, &input]),
    ));
    let count = earlier["totals"]["two_qubit_after"].as_i64().unwrap();
    let command = |arguments: &[&str]| {
        let mut command = cluster.command(arguments);
        command
            .args(["--json", "--out"])
            .arg(cluster.path(arguments[0]));
        command
    };
    let job = json(&cluster.optimize_until(
        command(&["optimize"]).arg("--from").args([&old, &input]),
        |it| is_down_to(it, count),
    ));
    assert_ne!(job["totals"]["carried"], 0);
    let fetched = json(&succeed(&mut command(&[
        "fetch",
        job["job"].as_str().unwrap(),
    ])));
    assert_eq!(
        fetched["totals"]["carried"], job["totals"]["carried"],
        "fetch does not say what was carried"
    );
}

#[test]
fn a_job_ends_once_each_circuit_gains_too_little_whether_whole_cut_or_in_pieces() {
    let cluster = Cluster::searching(3);
    let run = |words: &str| {
        succeed(
            cluster
                .command(&Vec::from_iter(words.split(' ')))
                .current_dir(cluster.path("")),
        )
    };
    let generate = "generate --gates 5000 --shape non-repeating --out a.qasm".split(' ');
    succeed(regraft().args(generate).current_dir(cluster.path("")));
    for (job, option) in [
        ("whole", "--regions=1"),
        ("cut", "--regions=2"),
        ("pieces", "--max-whole=4k"),
    ] {
        run(&format!(
            "submit a.qasm --time=30d --min-gain=1M --id={job} {option}"
        ));
        run(&format!("wait {job}"));
        let report = run(&format!("fetch {job} --out={job} --json")).stdout;
        let report: Value = serde_json::from_slice(&report).unwrap();
        let (circuit, timeline) = (
            &report["circuits"][0],
            report["timeline"].as_array().unwrap(),
        );
        assert!(
            circuit["stopped"] == "min_gain" && circuit["stale"] == false,
            "{circuit}"
        );
        assert!(circuit["after"]["two_qubit"].as_i64() < circuit["before"]["two_qubit"].as_i64());
        let spent = timeline.last().unwrap()["core_seconds"].as_f64();
        assert_eq!(spent, circuit["search_seconds"].as_f64(), "{job}");
    }
}
