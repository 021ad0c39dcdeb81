//! What the report of a fetched job says.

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
