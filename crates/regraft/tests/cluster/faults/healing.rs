//! Groups that get back to five replicas by themselves.

use std::time::Duration;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::Value;

use crate::harness::{Cluster, Group, eventually, exchange, regraft, succeed};

pub(super) const QUICK_REPAIR: &[&str] = &["--repair-after", "2s"];

fn names(list: &Value) -> Vec<String> {
    serde_json::from_value(list.clone()).unwrap_or_default()
}

/// Waits until `group` and control each have five nodes or more, none of them `gone`, and returns the group's.
pub(super) fn healed(cluster: &Cluster, group: &Group, gone: &[&str]) -> Vec<String> {
    let is_whole =
        |all: &[String]| all.len() >= 5 && all.iter().all(|it| !gone.contains(&it.as_str()));
    let mut seats = Vec::new();
    eventually("the group has five replicas", || {
        let status = cluster.status();
        let mut rows = status["circuits"].as_array().unwrap().iter();
        let row = rows
            .find(|it| it["job"] == group.field("job"))
            .unwrap_or(&Value::Null);
        seats = names(&row["replicas"]);
        is_whole(&seats)
            && row["ready_replicas"] == 5
            && is_whole(&names(&status["control"]["voters"]))
    });
    seats
}

pub(super) fn expect_on(group: &Group, seats: &[String], saved: &[Value]) {
    group.expect_contents(&Vec::from_iter(seats.iter().map(String::as_str)), saved);
}

#[test]
fn a_group_outlives_all_of_its_first_nodes_and_is_found_by_its_first_name() {
    let cluster = Cluster::with_options(10, QUICK_REPAIR);
    let group = cluster.create_pairs(40);
    let (first, mut saved) = (group.replicas(), group.save(&group.cancellations(0..10)));
    for (turn, doomed) in first.chunks(2).enumerate() {
        doomed.iter().for_each(|node| cluster.destroy(node));
        saved.extend(group.save(&group.cancellations(10 * turn + 10..10 * turn + 20)));
        let seats = healed(&cluster, &group, &first[..2 * turn + doomed.len()]);
        expect_on(&group, &seats, &saved);
    }
    let best = group.best();
    assert!(
        best["cost"]["two_qubit"] == 0 && best["stale"] == false,
        "{best}"
    );
    let files = ["circuit.qasm", "best.qasm", "best.proof"].map(|name| cluster.path(name));
    succeed(
        cluster
            .command(&["store", "export", group.field("group")])
            .args(&files),
    );
    succeed(regraft().arg("verify").args(&files));
}

#[test]
fn a_former_holder_that_returns_gives_up_its_log() {
    let cluster = Cluster::with_options(6, QUICK_REPAIR);
    let group = cluster.create_pairs(10);
    let (away, saved) = (group.replicas()[0], group.save(&group.cancellations(0..10)));
    group.expect_contents(&[away], &saved);
    cluster.signal(away, SIGSTOP);
    let seats = healed(&cluster, &group, &[away]);
    assert!(group.folder(away).exists());
    cluster.signal(away, SIGCONT);
    eventually("its log is gone", || !group.folder(away).exists());
    assert_eq!(healed(&cluster, &group, &[]), seats);
    expect_on(&group, &seats, &saved);
}

#[test]
fn a_short_absence_starts_no_copy() {
    let cluster = Cluster::with_options(7, &["--repair-after", "40s"]);
    let group = cluster.create_pairs(1);
    let first = group.replicas();
    first[..2]
        .iter()
        .for_each(|node| cluster.signal(node, SIGSTOP));
    std::thread::sleep(Duration::from_secs(20));
    first[..2]
        .iter()
        .for_each(|node| cluster.signal(node, SIGCONT));
    assert_eq!(healed(&cluster, &group, &[]), first);
    let holds = |number: &usize| group.folder(&format!("node{number}")).exists();
    assert_eq!((0..7).filter(holds).count(), 5);
}

#[test]
fn a_group_of_three_grows_with_its_cluster() {
    let cluster = Cluster::with_options(3, QUICK_REPAIR);
    let group = cluster.create_pairs(10);
    let mut saved = group.save(&group.cancellations(0..5));
    cluster.up(5);
    let seats = healed(&cluster, &group, &[]);
    seats[..2].iter().for_each(|node| cluster.destroy(node));
    saved.extend(group.save(&group.cancellations(5..10)));
    expect_on(&group, &seats[2..], &saved);
    let best = group.store("best", &["--timeout=1m"], &[]).remove(0);
    assert!(
        best["cost"]["two_qubit"] == 0 && best["stale"] == false,
        "{best}"
    );
}

#[test]
fn a_group_goes_on_without_its_majority_and_is_stale_until_that_returns() {
    let cluster = Cluster::with_options(13, &["--repair-after", "8s"]);
    // Control must keep its majority while all five are away.
    let voters = names(&cluster.status()["control"]["voters"]);
    let is_apart = |it: &Group| {
        names(&it.created["replicas"])
            .iter()
            .any(|it| !voters.contains(it))
    };
    let group = std::iter::repeat_with(|| cluster.create_pairs(30))
        .find(is_apart)
        .unwrap();
    let first = group.replicas();
    let (lost, left) = first.split_at(3);
    let mut saved = group.save(&group.cancellations(0..10));
    group.expect_contents(&first, &saved);
    let before = group.best();

    // These are on the three alone.
    left.iter().for_each(|node| cluster.kill(node));
    let unseen = group.save(&group.cancellations(10..20));
    lost.iter().for_each(|node| cluster.kill(node));
    let _left = Vec::from_iter(left.iter().map(|node| cluster.run(node)));

    let seats = healed(&cluster, &group, lost);
    saved.extend(group.save(&group.cancellations(20..30)));
    expect_on(&group, &seats, &saved);
    eventually("the successor gains", || {
        group.best()["cost"]["two_qubit"] == 20
    });
    assert!(before["stale"] == false && group.best()["stale"] == true);
    for read in ["contents", "digest", "merges"] {
        assert_eq!(
            group.store(read, &["--node", &seats[0]], &[])[0]["stale"],
            true
        );
    }
    let status = cluster.status();
    let mut rows = status["nodes"].as_array().unwrap().iter();
    let row = rows.find(|it| it["name"] == seats[0]).unwrap();
    assert_ne!(row["state"], "ready", "its listing is stale");

    let _back = Vec::from_iter(lost.iter().map(|node| cluster.run(node)));
    saved.extend(unseen);
    expect_on(&group, &seats, &saved);
    eventually("a read is fresh", || {
        let best = group.best();
        assert!(
            best["stale"] == true || best["cost"]["two_qubit"] == 0,
            "{best}"
        );
        best["stale"] == false
    });
    eventually("their logs are gone", || {
        lost.iter().all(|node| !group.folder(node).exists())
    });
}

#[test]
fn moved_seats_are_served_after_a_restart_without_control() {
    let cluster = Cluster::with_options(10, QUICK_REPAIR);
    let group = cluster.create_pairs(10);
    let gone = group.replicas()[0];
    let mut saved = group.save(&group.cancellations(0..5));
    cluster.destroy(gone);
    let seats = healed(&cluster, &group, &[gone]);
    let others = (0..10).map(|number| format!("node{number}"));
    (others.clone())
        .filter(|it| it != gone && !seats[2..].contains(it))
        .for_each(|node| cluster.kill(&node));

    cluster.cut_power(&seats[..2]);
    let _running = Vec::from_iter(seats[..2].iter().map(|node| cluster.run(node)));
    expect_on(&group, &seats, &saved);
    saved.extend(group.save(&group.cancellations(5..10)));
    expect_on(&group, &seats, &saved);
    assert!(cluster.status()["control"]["leader"].is_null());
    let id = group.field("group").split('@').next().unwrap();
    let expect_best = |is_stale: bool| {
        let mut read = cluster.command(&["store", "best", id, "--timeout=30s"]);
        let best = exchange(&mut read, &[]).remove(0);
        assert!(
            best["cost"]["two_qubit"] == 0 && best["stale"] == is_stale,
            "{best}"
        );
    };
    // Every replica vouches for what it has, but only control can rule out a successor.
    for node in &seats {
        eventually("the replica is fresh", || {
            let digest = group.store("digest", &["--node", node], &[]).remove(0);
            digest["diffs"] == saved.len() && digest["stale"].is_null()
        });
    }
    expect_best(true);
    let _voters = Vec::from_iter(
        (others.filter(|it| it != gone && !seats.contains(it))).map(|node| cluster.run(&node)),
    );
    expect_best(false);
}

#[test]
fn a_seat_on_a_node_that_cannot_store_it_is_given_to_another() {
    let cluster = Cluster::with_options(6, QUICK_REPAIR);
    let group = cluster.create_pairs(1);
    let broken = group.replicas()[0];
    healed(&cluster, &group, &[]);
    let groups = cluster.path(broken).join("data/groups");
    std::fs::rename(&groups, cluster.path("moved")).unwrap();
    std::fs::write(groups, "").unwrap();
    eventually("its seat has moved", || {
        let row = cluster.status()["circuits"][0].take();
        row["ready_replicas"] == 5 && names(&row["replicas"]).iter().all(|it| it != broken)
    });
}

#[test]
fn a_start_finds_rot_in_a_finished_jobs_log_before_its_node_is_ready() {
    let cluster = Cluster::searching(5);
    let (input, out) = (cluster.path("a.qasm"), cluster.path("out"));
    succeed(
        regraft()
            .args(["generate", "--gates=2k", "--out"])
            .arg(&input),
    );
    let mut optimize = cluster.command(&["optimize"]);
    cluster.optimize_until(optimize.arg(input).arg("--out").arg(out), |it| {
        it.best.is_some()
    });
    let group = cluster.status()["circuits"][0]["group"].take();
    let group = group.as_str().unwrap();
    let digest = || {
        exchange(
            &mut cluster.command(&["store", "digest", group, "--node=node0"]),
            &[],
        )
    };
    let await_rest = |node: &str| {
        let (file, folder) = (
            cluster.file(),
            cluster.path(node).join("data/groups").join(group),
        );
        eventually("the log is at rest", || {
            regraft_node::testing::is_at_rest(&folder, &file)
        });
    };
    await_rest("node0");
    let before = digest();
    cluster.kill("node0");

    let log = cluster.path(&format!("node0/data/groups/{group}/log"));
    let mut bytes = std::fs::read(&log).unwrap();
    bytes[1_000..1_064].fill(0x55);
    // Rot leaves the time as it is.
    let written = log.metadata().unwrap().modified().unwrap();
    std::fs::write(&log, bytes).unwrap();
    std::fs::File::open(log)
        .unwrap()
        .set_modified(written)
        .unwrap();
    cluster.up(5);
    let is_read = || {
        std::fs::read_to_string(cluster.path("node0/log"))
            .unwrap()
            .contains("has been damaged")
    };
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    assert!(is_read());
    assert_eq!(digest(), before);

    // Without its library, a log does not count unread.
    await_rest("node1");
    cluster.kill("node1");
    let libraries = cluster.path("node1/data/libraries");
    let count = || {
        std::fs::read_dir(&libraries)
            .unwrap()
            .flatten()
            .filter(|it| it.metadata().is_ok_and(|it| it.len() > 0))
            .count()
    };
    std::fs::remove_dir_all(&libraries).unwrap();
    let _node = cluster.run("node1");
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    assert!(count() > 0);
}
