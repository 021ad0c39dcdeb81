//! What is carried from an earlier result is saved like any other gain.

mod faults;
mod folder;

use std::path::Path;
use std::process::{Command, Output};

use serde_json::Value;

use crate::harness::{Cluster, is_down_to, regraft, succeed};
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
    let verified = |run: Output, out: &Path| {
        let files = ["a.qasm", "a.proof"].map(|it| out.join(it));
        succeed(regraft().arg("verify").arg(&input).args(files));
        json(&run)
    };
    let report = |command: &mut Command, out: &Path| {
        verified(succeed(command.args(["--json", "--out"]).arg(out)), out)
    };
    let gain = |report: &Value| {
        let total = |name: &str| report["totals"][name].as_i64().unwrap();
        total("two_qubit_before") - total("two_qubit_after")
    };
    let first = report(regraft().args(["optimize", "--tries=3M"]).arg(&input), &old);
    let before = first["totals"]["two_qubit_before"].as_i64().unwrap();
    let (mut from, mut earlier) = (old, gain(&first));
    for regions in ["3", "1"] {
        let mut job = cluster.command(&["optimize", "--json", "--regions", regions]);
        let out = cluster.path(&format!("new-{regions}"));
        job.arg(&input)
            .arg("--from")
            .arg(&from)
            .arg("--out")
            .arg(&out);
        let run = cluster.optimize_until(&mut job, |it| {
            it.regions.len().to_string() == regions && is_down_to(it, before - earlier)
        });
        let job = verified(run, &out);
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

/// Last night's proofs of 0.3.0, which had no library with `rzz`, and tonight's input. 26 gates of its 36 were gained.
pub fn night_in_rzz(cluster: &Cluster) {
    let released = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/local/released/rzz");
    std::fs::create_dir(cluster.path("out")).unwrap();
    for (old, new) in [("rzz.proof", "out/old.proof"), ("rzz.qasm", "a.qasm")] {
        std::fs::copy(format!("{released}/{old}"), cluster.path(new)).unwrap();
    }
}

#[test]
fn a_night_of_0_3_0_in_rzz_is_carried_and_so_is_the_job_that_went_on_from_it() {
    let cluster = Cluster::searching(5);
    night_in_rzz(&cluster);
    let mut gain = 26;
    for (from, out) in [("out", "new"), ("latest", "next")] {
        let run = |line: &[&str]| succeed(cluster.command(line).current_dir(cluster.path("")));
        let printed = run(&["submit", "a.qasm", "--time=10m", "--from", from]).stdout;
        let job = Submitted::named(&cluster, str::from_utf8(&printed).unwrap().trim_end());
        job.improves_on(36 - gain + 1);
        job.run("stop");
        job.run("wait");
        run(&["fetch", &job.id, "--out", out]);
        let report = faults::result(&cluster, out);
        assert_eq!(report["library"], "h-x-rz-cx");
        assert_eq!(
            (&report["carried"], &report["stale"]),
            (&gain.into(), &false.into())
        );
        gain = 36 - report["after"]["two_qubit"].as_i64().unwrap();
    }
}
