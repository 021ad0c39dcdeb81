//! Owners that die, stall or lose control. Every result is final all the same, and no worse than a reported best.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::Value;

use crate::harness::{Cluster, eventually, regraft, strings, succeed};
use crate::jobs::submitted::{Submitted, contents, generate, json};

/// How late a fault in a job's last moments may make it.
const LATENESS: Duration = Duration::from_secs(30);

/// The owner of the circuit at `place`, unless that has none at present.
fn owner_of(job: &Submitted, place: usize) -> Option<String> {
    job.status()["details"][place]["owner"]
        .as_str()
        .map(str::to_owned)
}

/// Waits until the job's first circuit has an owner other than `last`.
pub fn next_owner(job: &Submitted, last: &str) -> String {
    let mut owner = None;
    eventually("the circuit has a new owner", || {
        owner = owner_of(job, 0).filter(|it| it != last);
        owner.is_some()
    });
    owner.unwrap()
}

/// Waits for the job's end, and returns its circuits' reports. None may be worse than it was in `status`.
pub fn expect_final(job: &Submitted, status: &Value, out: &str) -> Vec<Value> {
    eventually("the job finishes", || job.status()["state"] == "finished");
    let (fetched, reported) = (job.fetch(out), status["details"].as_array().unwrap());
    assert!(fetched.status.success(), "{fetched:?}");
    let circuits = json(&fetched)["circuits"].as_array().unwrap().clone();
    assert_eq!(circuits.len(), reported.len());
    for circuit in &circuits {
        let best = reported
            .iter()
            .find(|it| it["name"] == circuit["name"])
            .unwrap();
        assert_eq!(circuit["stale"], false, "{circuit}");
        assert!(
            circuit["after"]["two_qubit"].as_i64().unwrap() <= best["two_qubit"].as_i64().unwrap(),
            "{best}"
        );
    }
    circuits
}

/// Stops a job of one circuit, whose holders are `away`. It must have a checked result at once, and a final one with all
/// gain when those are back. Neither may be worse than it was in `status`.
pub fn expect_final_on_return(
    cluster: &Cluster,
    job: &Submitted,
    status: &Value,
    away: &[impl AsRef<str>],
) {
    job.run("stop");
    eventually("the job finishes", || job.status()["state"] == "finished");
    let count = json(&job.fetch("meanwhile"))["circuits"][0]["after"]["two_qubit"].as_i64();
    assert!(count.unwrap() <= status["two_qubit"].as_i64().unwrap());
    // Otherwise a recovery has given them up.
    let is_postponed = job.status()["details"][0]["state"] == "postponed";
    let back = away.iter().filter(|_| is_postponed);
    let _back = Vec::from_iter(back.map(|node| cluster.run(node.as_ref())));
    eventually("it is final", || {
        job.status()["details"][0]["state"] == "final"
    });
    let circuit = expect_final(job, status, "out").remove(0);
    assert!(!is_postponed || circuit["incomplete"] == false, "{circuit}");
}

fn sleep_until(moment: Instant) {
    sleep(moment.saturating_duration_since(Instant::now()));
}

#[test]
fn owners_that_are_killed_at_random_leave_every_result_final_and_on_time() {
    let cluster = Cluster::searching(5);
    (0..4).for_each(|it| generate(&cluster, &format!("{it}.qasm"), &format!("{}k", 6 + 2 * it)));
    let (began, mut rng) = (Instant::now(), fastrand::Rng::with_seed(1));
    let job = Submitted::new(&cluster, &["--time=60s", "--regions=2"]);
    while began.elapsed() < Duration::from_secs(28) {
        if let Some(owner) = owner_of(&job, rng.usize(..4)) {
            cluster.kill(&owner);
            sleep(Duration::from_millis(rng.u64(..5_000)));
            cluster.up(5);
        }
        sleep(Duration::from_millis(rng.u64(..2_000)));
    }
    sleep_until(began + Duration::from_secs(55));
    let reported = job.status();
    sleep_until(began + Duration::from_secs(60));
    assert_eq!(job.status()["state"], "finished");
    for circuit in expect_final(&job, &reported, "out") {
        assert!(
            circuit["diffs"]["chosen"].as_u64() > Some(0) && circuit["rounds"].as_u64() > Some(1),
            "{circuit}"
        );
    }
}

#[test]
fn an_owner_that_dies_in_the_last_seconds_costs_time_and_no_reported_gain() {
    let mut interrupted = 0;
    for left_ms in [2_500, 1_300, 950] {
        let cluster = Cluster::searching(5);
        generate(&cluster, "a.qasm", "30k");
        let job = Submitted::new(&cluster, &["--time=12s"]);
        let (due, owner) = (
            Instant::now() + Duration::from_secs(12),
            next_owner(&job, ""),
        );
        job.improves_on(i64::MAX);
        sleep_until(due - Duration::from_millis(left_ms));
        cluster.destroy(&owner);
        let reported = job.status();
        interrupted += usize::from(reported["state"] != "finished");
        expect_final(&job, &reported, "out");
        assert!(Instant::now() < due + LATENESS);
    }
    assert!(interrupted > 0, "each owner had finished already");
}

#[test]
fn an_owner_that_is_deposed_and_wakes_changes_nothing() {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "30k");
    let job = Submitted::new(&cluster, &["--time=50s", "--regions=2"]);
    let (first, count) = (next_owner(&job, ""), job.improves_on(i64::MAX));
    // The first wakes with a cut overdue, and the second with the result.
    cluster.signal(&first, SIGSTOP);
    let second = next_owner(&job, &first);
    super::in_round(&cluster, 2);
    cluster.signal(&first, SIGCONT);
    job.improves_on(job.improves_on(count));
    cluster.signal(&second, SIGSTOP);
    expect_final(&job, &job.status(), "before");
    cluster.signal(&second, SIGCONT);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    sleep(Duration::from_secs(3));
    expect_final(&job, &job.status(), "after");
    assert!(contents(&cluster.path("before")) == contents(&cluster.path("after")));
}

#[test]
fn a_job_whose_control_is_away_at_its_deadline_is_finished_afterwards() {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "20k");
    let job = Submitted::new(&cluster, &["--time=15s"]);
    let (due, owner) = (
        Instant::now() + Duration::from_secs(15),
        next_owner(&job, ""),
    );
    job.improves_on(i64::MAX);
    let reported = job.status();
    let others = Vec::from_iter(
        (0..5)
            .map(|it| format!("node{it}"))
            .filter(|it| *it != owner),
    );
    others[..3]
        .iter()
        .for_each(|it| cluster.signal(it, SIGSTOP));
    sleep_until(due + Duration::from_secs(2));
    others[..3]
        .iter()
        .for_each(|it| cluster.signal(it, SIGCONT));
    expect_final(&job, &reported, "out");
}

/// Five of nine nodes without which the owner is left with most of its files and of its region, if there are such.
fn dispensable(cluster: &Cluster, job: &Submitted) -> Option<Vec<String>> {
    let owner = next_owner(job, "");
    let files = job.status()["details"][0]["stored_on"].take();
    let region = cluster.status()["circuits"][0]["replicas"].take();
    let nodes = |set: u32| {
        let numbers = (0..9).filter(|it| set >> it & 1 == 1);
        Vec::from_iter(numbers.map(|it| format!("node{it}")))
    };
    let mut fives = (0..1u32 << 9).filter(|it| it.count_ones() == 5).map(nodes);
    fives.find(|away| {
        let lost = |group| {
            (away
                .iter()
                .filter(|it| strings(group).contains(&it.as_str())))
            .count()
        };
        !away.contains(&owner) && lost(&files) <= 2 && lost(&region) <= 2
    })
}

#[test]
fn without_control_the_last_result_is_saved_and_is_stale_until_that_is_back() {
    let cluster = Cluster::searching(9);
    eventually("all nine vote", || {
        cluster.status()["control"]["voters"]
            .as_array()
            .is_some_and(|it| it.len() == 9)
    });
    generate(&cluster, "a.qasm", "20k");
    // An owner that has lost its region too may be the one that is cut off, and saves no last result.
    let placed = (0..10).find_map(|_| {
        let job = Submitted::new(&cluster, &["--time=25s"]);
        let due = Instant::now() + Duration::from_secs(25);
        job.improves_on(i64::MAX);
        let away = dispensable(&cluster, &job);
        if away.is_none() {
            succeed(&mut cluster.command(&["cluster", "delete", &job.id]));
        }
        Some((job, due, away?))
    });
    let (job, due, away) = placed.expect("a placement that can lose control alone");
    let reported = job.status();
    away.iter().for_each(|it| cluster.signal(it, SIGSTOP));
    sleep_until(due + Duration::from_secs(2));
    assert_eq!(json(&job.fetch("early"))["circuits"][0]["stale"], true);
    away.iter().for_each(|it| cluster.signal(it, SIGCONT));
    expect_final(&job, &reported, "late");
    let [early, late] =
        ["early/a.proof", "late/a.proof"].map(|it| fs::read(cluster.path(it)).unwrap());
    assert!(early == late);
}

#[test]
fn a_successor_keeps_the_layout_of_the_first_owner() {
    let cluster = Cluster::searching(5);
    let (input, map) = (cluster.path("in/a.qasm"), cluster.path("map"));
    fs::create_dir(cluster.path("in")).unwrap();
    succeed(
        regraft()
            .args([
                "generate",
                "--shape=non-repeating",
                "--gates=3k",
                "--qubits=12",
                "--out",
            ])
            .arg(&input),
    );
    fs::write(
        &map,
        String::from_iter((1..14).map(|it| format!("{} {it}\n{it} {}\n", it - 1, it - 1))),
    )
    .unwrap();
    let terms = ["--layout=free", "--coupling", map.to_str().unwrap()];
    let job = Submitted::new(&cluster, &[&["--time=60s"], &terms[..]].concat());
    let fetch = |out: &str| {
        let mut fetch = cluster.command(&[
            "fetch",
            &job.id,
            "--json",
            "--out",
            cluster.path(out).to_str().unwrap(),
        ]);
        let report = json(&succeed(&mut fetch))["circuits"][0].take();
        let files = ["a.qasm", "a.proof"].map(|it| cluster.path(out).join(it));
        succeed(regraft().arg("verify").arg(&input).args(files).args(terms));
        report
    };
    // On a line it may never get below the count of its unrouted input, so gain counts from its placing.
    let (mut placed, mut count) = (None, None);
    eventually("the placed circuit gains", || {
        let detail = job.status()["details"][0].take();
        count = detail["two_qubit"].as_i64();
        placed = placed.or(count.filter(|&it| detail["two_qubit_before"] != it));
        count.zip(placed).is_some_and(|(now, first)| now < first)
    });
    let early = fetch("early");
    cluster.destroy(&next_owner(&job, ""));
    assert!(job.run("stop").status.success() && job.run("wait").status.success());
    let late = fetch("late");
    assert!(late["layout"].is_object() && late["layout"] == early["layout"]);
    assert!(late["stale"] == false && late["after"]["two_qubit"].as_i64() <= count);
}

#[test]
fn an_owner_that_cannot_write_hands_its_circuit_on() {
    let cluster = Cluster::searching(5);
    for node in 0..4 {
        fs::write(
            cluster.path(&format!("node{node}/data/staging")),
            "no folder",
        )
        .unwrap();
    }
    generate(&cluster, "a.qasm", "5k");
    let job = Submitted::new(&cluster, &["--time=10m"]);
    job.improves_on(i64::MAX);
    assert_eq!(next_owner(&job, ""), "node4");
    let reported = job.status();
    job.run("stop");
    expect_final(&job, &reported, "out");
}
