//! Control's faults, while a job is searched and diffs are saved.

use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{SIGCONT, SIGSTOP};
use regraft_control::{Command, NodeId};

use super::{expect_failure, expect_success, file_of, jobs, join, wait};
use crate::harness::{Cluster, Group, Node, Probe, eventually, regraft, strings, succeed};

/// A job of one circuit that keeps all nodes busy, and its ID.
fn submit(cluster: &Cluster, time: &str) -> String {
    let input = cluster.path("in.qasm");
    if !input.exists() {
        succeed(
            regraft()
                .args([
                    "generate",
                    "--gates",
                    "60000",
                    "--shape",
                    "non-repeating",
                    "--out",
                ])
                .arg(&input),
        );
    }
    let output = succeed(cluster.command(&["submit", "--time", time]).arg(input));
    String::from_utf8(output.stdout).unwrap().trim().into()
}

/// One that has finished.
fn finish(cluster: &Cluster) -> String {
    let job = submit(cluster, "6s");
    succeed(&mut cluster.command(&["wait", &job]));
    job
}

fn expect_final_result(cluster: &Cluster, job: &str) {
    let out = tempfile::tempdir().unwrap();
    succeed(
        cluster
            .command(&["fetch", job])
            .arg("--out")
            .arg(out.path()),
    );
    let report: serde_json::Value =
        serde_json::from_slice(&std::fs::read(out.path().join("report.json")).unwrap()).unwrap();
    assert_eq!(report["circuits"][0]["stale"], false);
    succeed(
        regraft()
            .arg("verify")
            .arg(cluster.path("in.qasm"))
            .args(["in.qasm", "in.proof"].map(|it| out.path().join(it))),
    );
}

/// Does `fault` while diffs are saved one by one. Returns the longest that one has taken.
fn slowest_save(group: &Group, fault: impl FnOnce()) -> Duration {
    let is_over = AtomicBool::new(false);
    std::thread::scope(|scope| {
        let saver = scope.spawn(|| {
            let time = |pair| {
                let began = Instant::now();
                group.save(&group.cancellations(pair..pair + 1));
                began.elapsed()
            };
            (0..PAIRS)
                .take_while(|&it| it == 0 || !is_over.load(Relaxed))
                .map(time)
                .max()
        });
        let outcome = catch_unwind(AssertUnwindSafe(fault));
        is_over.store(true, Relaxed);
        outcome.unwrap_or_else(|panic| resume_unwind(panic));
        saver.join().unwrap().unwrap()
    })
}

const PAIRS: usize = 2_000;
/// No election ends sooner.
const ELECTION: Duration = Duration::from_millis(2_200);

/// Has `fault` take the leader of a cluster that searches.
fn expect_a_new_leader(cluster: &Cluster, fault: impl FnOnce(&str)) {
    let (probe, group) = (Probe::new(cluster), cluster.create_pairs(PAIRS));
    submit(cluster, "10m");
    let witnesses = ["node0", "node1"];
    eventually("the job is searched", || {
        witnesses.iter().all(|it| probe.reading(it, "tries") > 0.0)
    });
    let old = probe.leader();
    let witness = witnesses[usize::from(old == witnesses[0])];
    let slowest = slowest_save(&group, || {
        let others = Vec::from_iter((0..7).map(|it| format!("node{it}")).filter(|it| *it != old));
        let tries = || {
            others
                .iter()
                .map(|it| probe.reading(it, "tries"))
                .sum::<f64>()
        };
        fault(&old);
        let (began, tried) = (Instant::now(), tries());
        let is_busy = |_: &u32| {
            sleep(ELECTION / 20);
            probe.reading(witness, "busy_workers") > 0.0
        };
        // A worker has no tile for a moment between two.
        assert!((0..16).filter(is_busy).count() >= 12, "search has paused");
        assert!(tries() > tried, "nothing was tried");
        eventually("another node leads", || probe.leader() != old);
        println!("a new leader after {:?}", began.elapsed());
        assert!(began.elapsed() < Duration::from_secs(5));
    });
    println!("the slowest save took {slowest:?}");
    assert!(slowest < ELECTION);
}

#[test]
fn a_leader_that_is_killed_is_replaced_within_5_s_and_nothing_pauses() {
    let cluster = Cluster::searching(7);
    expect_a_new_leader(&cluster, |leader| cluster.kill(leader));
}

#[test]
fn so_is_one_that_is_paused() {
    let cluster = Cluster::searching(7);
    expect_a_new_leader(&cluster, |leader| cluster.signal(leader, SIGSTOP));
}

/// Each node runs on a cluster file of its own, in which its peers beyond the cut get silent ports.
#[test]
fn so_is_one_that_is_cut_off() {
    let cluster = Cluster::searching(7);
    expect_success(cluster.down());
    let (file, text) = (
        file_of(&cluster),
        std::fs::read_to_string(cluster.path("cluster.toml")).unwrap(),
    );
    let own = |name: &str| cluster.path(&format!("{name}.toml"));
    let _nodes = Vec::from_iter(
        file.members()
            .iter()
            .map(|it| it.name.as_str())
            .map(|name| {
                std::fs::write(own(name), &text).unwrap();
                let mut command = regraft();
                command
                    .args(["node", "--name", name, "--cluster"])
                    .arg(own(name));
                Node::spawn(command.arg("--data").arg(cluster.path(name).join("data")))
            }),
    );
    expect_success(wait(&cluster, "1m"));
    let voids = [(); 7].map(|()| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    expect_a_new_leader(&cluster, |leader| {
        let leads = |it: &regraft_node::Member| it.name.as_str() == leader;
        for node in file.members() {
            let beyond = file
                .members()
                .iter()
                .zip(&voids)
                .filter(|it| leads(it.0) != leads(node));
            let cut = beyond.fold(text.clone(), |text, (peer, void)| {
                let [old, new] = [peer.port, void.local_addr().unwrap().port()]
                    .map(|it| format!("port = {it}\n"));
                text.replace(&old, &new)
            });
            std::fs::write(own(node.name.as_str()), cut).unwrap();
        }
    });
}

#[test]
fn search_saves_takeovers_and_fetch_go_on_while_control_has_no_majority() {
    let cluster = Cluster::searching(14);
    let (probe, finished) = (Probe::new(&cluster), finish(&cluster));
    let (group, running) = (cluster.create_pairs(PAIRS), submit(&cluster, "10m"));
    let row = |job: &str| {
        let status = cluster.status();
        super::items(&status["circuits"])
            .iter()
            .find(|it| it["job"] == job)
            .cloned()
    };
    eventually("the job gains", || {
        row(&running).is_some_and(|it| it["diffs_saved"] != 0)
    });
    let (searched, stored, status) = (
        row(&running).unwrap(),
        row(&finished).unwrap(),
        cluster.status(),
    );
    let (replicas, voters) = (
        strings(&searched["replicas"]),
        strings(&status["control"]["voters"]),
    );
    let files = strings(&super::items(&stored["groups"]).last().unwrap()["replicas"]);

    // Five of nine voters and the steward, such that each of the three groups keeps three replicas.
    let choice = |bits: u32| {
        let chosen = voters.iter().enumerate().filter(|it| bits >> it.0 & 1 == 1);
        std::collections::BTreeSet::from_iter(chosen.map(|it| *it.1).chain([replicas[0]]))
    };
    let mut choices = (0..1u32 << 9).filter(|it| it.count_ones() == 5).map(choice);
    let groups = [&replicas, &files, &group.replicas()];
    let away = choices.find(|away| {
        groups
            .iter()
            .all(|it| it.iter().filter(|it| away.contains(*it)).count() <= 2)
    });
    let away = away.expect("some majority of the voters spares the groups");
    away.iter().for_each(|node| cluster.signal(node, SIGSTOP));
    let began = Instant::now();
    expect_failure(
        cluster
            .command(&["status", "--wait=0s", "--timeout=2s"])
            .output()
            .unwrap(),
        1,
        "control has no majority",
    );

    let left = Vec::from_iter(replicas.iter().copied().filter(|it| !away.contains(it)));
    let sum = |name| left.iter().map(|it| probe.reading(it, name)).sum::<f64>();
    eventually("another steward takes over", || sum("takeovers") > 0.0);
    let saved = || {
        probe
            .status(left[0])
            .unwrap()
            .groups
            .iter()
            .map(|it| it.stats.saved)
            .sum::<u64>()
    };
    let before = saved();
    eventually("workers save", || saved() > before);
    group.save(&group.cancellations(0..10));
    expect_final_result(&cluster, &finished);
    sleep(Duration::from_secs(60).saturating_sub(began.elapsed()));
    let tries = sum("tries");
    eventually("workers search", || sum("tries") > tries);

    away.iter().for_each(|node| cluster.signal(node, SIGCONT));
    succeed(&mut cluster.command(&["stop", &running, "--timeout=1m"]));
    succeed(&mut cluster.command(&["wait", &running]));
    expect_final_result(&cluster, &running);
}

#[test]
fn a_node_that_restarts_without_control_finds_peers_that_no_file_lists() {
    let cluster = Cluster::new(3);
    let _joined = ["a", "b"].map(|name| join(&cluster, name, &[]));
    eventually("both have joined", || {
        super::states(&cluster) == ["ready"; 5]
    });
    expect_success(wait(&cluster, "1m"));
    let group = cluster.create_pairs(2);
    let mut saved = group.save(&group.cancellations(0..1));
    group.expect_contents(&group.replicas(), &saved);
    let voters = ["c", "d", "e", "f"].map(|name| join(&cluster, name, &[]));
    eventually("those have joined", || {
        super::states(&cluster) == ["ready"; 9]
    });
    expect_success(wait(&cluster, "1m"));

    drop(voters);
    cluster.kill("node0");
    std::fs::remove_file(cluster.path("last-voters")).unwrap();
    let _restarted = cluster.run("node0");
    group.expect_contents(&["node0"], &saved);
    cluster.kill("node1");
    cluster.kill("node2");
    saved.extend(group.save(&group.cancellations(1..2)));
    group.expect_contents(&["node0", "a", "b"], &saved);
    let status = cluster.status();
    assert!(status["control"]["leader"].is_null());
    assert_eq!(status["circuits"][0]["diffs_saved"], 2);
}

#[test]
fn after_a_blackout_that_the_leader_does_not_survive_jobs_are_fetched_and_submitted() {
    let cluster = Cluster::searching(8);
    let (job, leader) = (finish(&cluster), Probe::new(&cluster).leader());
    expect_success(cluster.down());
    let names = (0..8)
        .map(|it| format!("node{it}"))
        .filter(|it| *it != leader);
    cluster.cut_power(names.clone());
    let _nodes = Vec::from_iter(names.map(|name| {
        Node::spawn(
            cluster
                .command(&["node", "--name", &name])
                .arg("--data")
                .arg(cluster.path(&name).join("data")),
        )
    }));
    let next = finish(&cluster);
    expect_final_result(&cluster, &job);
    expect_final_result(&cluster, &next);
}

#[test]
#[should_panic(expected = "control has stopped")]
fn known_issue_three_deaths_stop_control_on_six_machines() {
    let cluster = Cluster::new(6);
    eventually("all vote", || cluster.voters_and_others().0.len() == 6);
    cluster.kill_all(&["node3", "node4", "node5"]);
    let listed = cluster.command(&["jobs", "--timeout=15s"]).output();
    assert!(listed.unwrap().status.success(), "control has stopped");
}

#[test]
fn a_new_worker_searches_within_2_s() {
    let cluster = Cluster::searching(5);
    let probe = Probe::new(&cluster);
    let job = submit(&cluster, "10m");
    eventually("the first pass is over", || {
        probe.is_searched(&probe.circuits(&job)[0])
    });
    let address = regraft_node::testing::reserved_address().to_string();
    probe.0.learn_address("new", &address);
    let mut command = cluster.command(&[
        "node",
        "--name=new",
        "--no-store",
        "--threads=1",
        "--address",
        &address,
    ]);
    let _worker = Node::spawn(command.arg("--data").arg(cluster.path("new")));
    let began = Instant::now();
    eventually("it searches", || probe.reading("new", "busy_workers") > 0.0);
    println!("it searches after {:?}", began.elapsed());
    assert!(began.elapsed() < Duration::from_secs(2));
    eventually("that is counted", || {
        probe.reading("new", "search_seconds") > 0.0
    });
}

#[test]
fn two_of_five_nodes_go_on_after_a_recovery_and_the_others_may_return() {
    let cluster = Cluster::new(5);
    let (kept, doomed) = (cluster.create_pairs(2), cluster.create_pairs(1));
    let mut saved = kept.save(&kept.cancellations(0..1));
    let recover = || succeed(&mut cluster.command(&["cluster", "recover"])).stdout;
    assert!(recover().starts_with(b"control has a leader"));
    ["node0", "node1", "node2"]
        .iter()
        .for_each(|node| cluster.kill(node));
    expect_failure(wait(&cluster, "0s"), 1, "Start node0, node1, node2");
    assert!(recover().starts_with(b"control goes on"));
    succeed(&mut cluster.command(&["cluster", "delete", doomed.field("job")]));

    cluster.up(5);
    expect_success(wait(&cluster, "1m"));
    assert_eq!(jobs(&cluster), [kept.field("job")]);
    saved.extend(kept.save(&kept.cancellations(1..2)));
    kept.expect_contents(&kept.replicas(), &saved);
}

#[test]
fn the_clients_key_speaks_for_no_node() {
    let cluster = Cluster::new(1);
    let probe = Probe::new(&cluster);
    let members = || probe.within(60, probe.0.overview()).unwrap().unwrap().nodes;
    let before = members();
    let profile = regraft_control::Profile {
        name: "other".into(),
        ..before[0].1.profile.clone()
    };
    for command in [
        Command::Join(profile, 0),
        Command::Mark(NodeId(0), regraft_control::Condition::Full),
        Command::Purge(
            regraft_control::JobKey::imported("job").into(),
            Some(NodeId(0)),
        ),
    ] {
        let outcome = probe.within(1, probe.0.control().propose(vec![command]));
        assert!(!matches!(outcome, Some(Ok(_))));
    }
    assert_eq!(members(), before);
}
