//! Machines that die in turn, or come back with old disks. Their deaths do not add up.

use regraft_control::Condition;
use serde_json::Value;

use super::healing::{QUICK_REPAIR, expect_on, healed};
use crate::harness::{Cluster, Group, Probe, eventually, regraft, succeed};

fn two_qubit(best: &Value) -> Option<i64> {
    best["cost"]["two_qubit"].as_i64()
}

/// A group of so many `pairs`, without all five of whose nodes control still has a majority.
fn apart_from_control(cluster: &Cluster, pairs: usize) -> Group<'_> {
    let (_, others) = cluster.voters_and_others();
    let is_apart = |group: &Group| others.iter().any(|it| group.replicas().contains(&&**it));
    let mut groups = std::iter::repeat_with(|| cluster.create_pairs(pairs));
    groups.find(is_apart).unwrap()
}

/// Exports the best of `group`, verifies it, and returns its count. It exits with 1 just if it has a `doubt`.
fn export(cluster: &Cluster, group: &Group, doubt: &str) -> Option<i64> {
    let files = ["circuit.qasm", "best.qasm", "best.proof"].map(|name| cluster.path(name));
    let mut export = cluster.command(&["store", "export", group.field("group")]);
    let output = export.args(&files).output().unwrap();
    let (code, said) = (
        output.status.code(),
        String::from_utf8_lossy(&output.stderr),
    );
    assert!(
        code == Some((!doubt.is_empty()).into()) && said.contains(doubt),
        "{output:?}"
    );
    let exported = serde_json::from_slice(&output.stdout).unwrap();
    succeed(regraft().arg("verify").args(&files));
    two_qubit(&exported)
}

fn recover_as_advised(cluster: &Cluster) {
    eventually("status advises a recovery", || {
        let status = cluster.status();
        assert!(status["control"]["leader"].is_null());
        status["advice"].to_string().contains("cluster recover")
    });
    succeed(&mut cluster.command(&["cluster", "recover"]));
}

#[test]
fn deaths_in_turn_lose_no_diff_that_was_saved_before_or_between_them() {
    let cluster = Cluster::new(8);
    let group = cluster.create_pairs(4);
    let (first, mut saved) = (group.replicas(), group.save(&group.cancellations(0..1)));
    first[..2].iter().for_each(|node| cluster.destroy(node));
    // The repair begins after a minute.
    succeed(&mut cluster.command(&["status", "--wait=2m"]));
    saved.extend(group.save(&group.cancellations(1..3)));
    assert_eq!(two_qubit(&group.best()), Some(2));
    let mut holders = healed(&cluster, &group, &first[..2]);
    expect_on(&group, &holders, &saved);

    first[2..].iter().for_each(|node| cluster.destroy(node));
    eventually("control has stopped", || {
        cluster.status()["control"]["leader"].is_null()
    });
    let best = group.store("best", &["--timeout=5s"], &[]).remove(0);
    assert!(
        two_qubit(&best) == Some(2) && best["stale"] == true,
        "{best}"
    );
    let circuit = cluster.status()["circuits"][0].take();
    assert!(
        circuit["best_cost"] == best["cost"] && circuit["diffs_saved"] == 3,
        "{circuit}"
    );
    assert_eq!(export(&cluster, &group, "control does not answer"), Some(2));
    holders.retain(|node| !first.contains(&node.as_str()));
    expect_on(&group, &holders, &saved);

    recover_as_advised(&cluster);
    // A node takes a deletion in its first orders for another history's, and those are not purged early.
    let probe = Probe::new(&cluster);
    eventually("control has listened to all nodes", || {
        (first.iter()).all(|it| matches!(probe.condition(it), Some(Condition::Down { .. })))
    });
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    cluster.purge(group.field("job"));
    eventually("the copies are deleted", || {
        holders.iter().all(|node| !group.folder(node).exists())
    });
}

#[test]
fn a_group_of_ten_machines_heals_itself_after_deaths_in_turn_of_all_its_first_five() {
    let cluster = Cluster::with_options(10, QUICK_REPAIR);
    let group = cluster.create_pairs(4);
    let (first, mut saved) = (group.replicas(), group.save(&group.cancellations(0..1)));
    first[..2].iter().for_each(|node| cluster.destroy(node));
    healed(&cluster, &group, &first[..2]);
    saved.extend(group.save(&group.cancellations(1..3)));
    assert_eq!(two_qubit(&group.best()), Some(2));
    expect_on(&group, &healed(&cluster, &group, &first[..2]), &saved);

    cluster.kill_all(&first[2..]);
    let seats = healed(&cluster, &group, &first);
    let best = group.best();
    assert!(
        two_qubit(&best) == Some(2) && best["stale"] == true,
        "{best}"
    );
    let circuit = cluster.status()["circuits"][0].take();
    assert!(
        circuit["best_cost"] == best["cost"] && circuit["diffs_saved"] == 3,
        "{circuit}"
    );
    assert_eq!(export(&cluster, &group, ""), Some(2));
    saved.extend(group.save(&group.cancellations(3..4)));
    expect_on(&group, &seats, &saved);
}

#[test]
fn deaths_in_turn_among_the_first_five_machines_stop_neither_control_nor_a_group() {
    let cluster = Cluster::with_options(5, QUICK_REPAIR);
    let group = cluster.create_pairs(2);
    let (first, mut saved) = (group.replicas(), group.save(&group.cancellations(0..1)));
    cluster.up(8);
    first[..2].iter().for_each(|node| cluster.destroy(node));
    healed(&cluster, &group, &first[..2]);
    cluster.destroy(first[2]);

    saved.extend(group.save(&group.cancellations(1..2)));
    let later = cluster.create_pairs(1);
    later.save(&later.cancellations(0..1));
    expect_on(&group, &healed(&cluster, &group, &first[..3]), &saved);
}

/// Kills all five replicas of `group`, which has two pairs, and expects its best once two have started again.
/// If those have rebooted, control needs an operator.
fn read_from_two_that_restart(cluster: &Cluster, group: &Group, have_rebooted: bool) {
    let (first, saved) = (group.replicas(), group.save(&group.cancellations(0..1)));
    assert_eq!(two_qubit(&group.best()), Some(2));
    group.expect_contents(&first, &saved);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    cluster.kill_all(&first);
    if have_rebooted {
        cluster.cut_power(&first);
    }
    let _restarted = Vec::from_iter(first[3..].iter().map(|node| cluster.run(node)));
    if have_rebooted {
        eventually("both answer", || {
            let status = cluster.status();
            let nodes = status["nodes"].as_array().unwrap().iter();
            nodes.filter(|it| it["readings"].is_object()).count() == 4
        });
        recover_as_advised(cluster);
    }
    eventually("the saved best is read again", || {
        let best = group.store("best", &["--timeout=5s"], &[]).remove(0);
        assert_ne!(best["stale"], false);
        two_qubit(&best) == Some(2)
    });
}

#[test]
fn replicas_that_can_never_catch_up_still_hand_on_what_they_hold() {
    let cluster = Cluster::with_options(8, QUICK_REPAIR);
    read_from_two_that_restart(&cluster, &cluster.create_pairs(2), false);
}

#[test]
fn gain_that_repair_has_copied_outlives_the_going_back_of_all_five_first_replicas() {
    let cluster = Cluster::with_options(8, QUICK_REPAIR);
    let group = cluster.create_pairs(4);
    let first = group.replicas();
    healed(&cluster, &group, &[]);
    cluster.kill_all(&first[..2]);
    let mut saved = group.save(&group.cancellations(0..3));
    expect_on(&group, &healed(&cluster, &group, &first[..2]), &saved);
    cluster.kill_all(&first[2..]);
    for node in &first[2..] {
        std::fs::remove_dir_all(group.folder(node)).unwrap();
    }
    cluster.up(8);

    eventually("a read is fresh", || {
        let best = group.best();
        assert!(
            best["stale"] == true || two_qubit(&best) == Some(2),
            "{best}"
        );
        best["stale"] == false
    });
    saved.extend(group.save(&group.cancellations(3..4)));
    expect_on(&group, &healed(&cluster, &group, &[]), &saved);
}

#[test]
fn diffs_of_a_lost_majority_that_returns_evict_what_its_successor_has_chosen() {
    let cluster = Cluster::with_options(13, &["--repair-after", "8s"]);
    let group = apart_from_control(&cluster, 2);
    let first = group.replicas();
    let (lost, left) = first.split_at(3);
    healed(&cluster, &group, &[]);
    cluster.kill_all(left);
    group.save(&group.cancellations(0..2));
    cluster.kill_all(lost);
    let _left = Vec::from_iter(left.iter().map(|node| cluster.run(node)));
    healed(&cluster, &group, lost);

    let mut middle = group.cancellations(0..1);
    middle[0]["consumes"] = [1, 2].map(|it| group.gate(it)).into();
    group.save(&middle);
    eventually("the successor gains", || {
        two_qubit(&group.best()) == Some(2)
    });
    let _back = Vec::from_iter(lost.iter().map(|node| cluster.run(node)));
    eventually("the outer pairs are chosen", || {
        two_qubit(&group.best()) == Some(0)
    });
}

#[test]
fn three_deaths_and_two_restarts_among_seven_voters_leave_no_group_unread() {
    let cluster = Cluster::with_options(7, QUICK_REPAIR);
    eventually("all vote", || cluster.voters_and_others().1.is_empty());
    read_from_two_that_restart(&cluster, &cluster.create_pairs(2), false);
}

/// The two disks may be old, and the three dead ones may have had the other copies of a decision.
#[test]
fn three_deaths_and_two_reboots_among_seven_voters_leave_no_group_unread_after_a_recovery() {
    let cluster = Cluster::with_options(7, QUICK_REPAIR);
    eventually("all vote", || cluster.voters_and_others().1.is_empty());
    read_from_two_that_restart(&cluster, &cluster.create_pairs(2), true);
}
