//! A cluster is founded once, without the machines that never start, and never a second time.

use std::thread::sleep;
use std::time::Duration;

use super::{expect_failure, expect_success, init, items, jobs, join, states, wait};
use crate::harness::{Cluster, Group, Node, eventually, regraft, succeed};

/// Longer than the nodes that run take to found a cluster without the others.
const FOUNDING_TIME: Duration = Duration::from_secs(12);

/// The files of a cluster of `node0` and so on, with no node started.
fn listed(count: usize) -> Cluster {
    let cluster = Cluster::unstarted();
    let line = |it| {
        format!(
            "{} name=node{it} machine=m{it}\n",
            regraft_node::testing::reserved_address()
        )
    };
    std::fs::write(
        cluster.path("hosts"),
        String::from_iter((0..count).map(line)),
    )
    .unwrap();
    let words = ["cluster", "init", "--hosts", "hosts", "--dir", "."];
    succeed(regraft().current_dir(cluster.path("")).args(words));
    cluster
}

fn run(cluster: &Cluster, numbers: impl IntoIterator<Item = usize>) -> Vec<Node> {
    numbers
        .into_iter()
        .map(|it| cluster.run(&format!("node{it}")))
        .collect()
}

fn await_leader(cluster: &Cluster) {
    eventually("control has a leader", || {
        String::from_utf8(wait(cluster, "0s").stdout)
            .unwrap()
            .contains("\"leader\": \"")
    });
}

#[test]
fn the_first_two_of_seven_machines_need_not_start_and_may_join_later() {
    let cluster = listed(7);
    let _early = run(&cluster, 2..7);
    await_leader(&cluster);
    let group = cluster.create_pairs(1);
    group.save(&group.cancellations(0..1));
    expect_failure(wait(&cluster, "0s"), 1, "node0 is down");

    let _late = run(&cluster, 0..2);
    expect_success(wait(&cluster, "1m"));
    assert_eq!(jobs(&cluster), [group.field("job")]);
    assert_eq!(items(&cluster.status()["control"]["voters"]).len(), 7);
}

#[test]
fn nodes_without_the_token_begin_without_one_machine_once_a_client_that_has_it_waits() {
    let cluster = listed(5);
    std::fs::create_dir(cluster.path("client")).unwrap();
    let mut copy = std::process::Command::new("cp");
    copy.args(["-a", "cluster.toml", "keys", "client"]);
    succeed(copy.current_dir(cluster.path("")));
    std::fs::remove_file(cluster.path("keys/founding-token")).unwrap();
    let _nodes = run(&cluster, 1..5);
    sleep(FOUNDING_TIME);
    expect_failure(wait(&cluster, "0s"), 1, "not founded yet");

    let mut status = regraft();
    status.args(["status", "--wait=10m", "--cluster"]);
    let _client = Node::spawn(status.arg(cluster.path("client/cluster.toml")));
    await_leader(&cluster);
    eventually("its token is spent", || {
        !cluster.path("client/keys/founding-token").exists()
    });
}

#[test]
fn a_copy_of_the_keys_that_never_saw_the_cluster_has_no_wiped_nodes_found_another() {
    let cluster = listed(5);
    std::fs::create_dir(cluster.path("client")).unwrap();
    let mut copy = std::process::Command::new("cp");
    copy.args(["-a", "cluster.toml", "keys", "client"]);
    succeed(copy.current_dir(cluster.path("")));
    let first = run(&cluster, 0..5);
    expect_success(wait(&cluster, "1m"));
    eventually("a node has marked its keys", || {
        cluster.path("keys/founded").exists()
    });
    drop(first);
    (0..4).for_each(|it| std::fs::remove_dir_all(cluster.path(&format!("node{it}"))).unwrap());

    let _wiped = run(&cluster, 0..4);
    let mut status = regraft();
    status.args(["status", "--wait=25s", "--cluster"]);
    let output = status.arg(cluster.path("client/cluster.toml")).output();
    expect_failure(output.unwrap(), 1, "only its wiped nodes run");
}

#[test]
fn half_of_the_machines_found_nothing_until_the_operator_gives_the_rest_up() {
    for edits_hosts in [false, true] {
        let cluster = listed(6);
        let _nodes = run(&cluster, 0..3);
        sleep(FOUNDING_TIME);
        expect_failure(wait(&cluster, "0s"), 1, "not founded yet");
        match edits_hosts {
            true => expect_success(init(&cluster, |nodes| nodes.truncate(3))),
            false => _ = succeed(&mut cluster.command(&["cluster", "recover"])),
        }
        await_leader(&cluster);
        cluster.create_pairs(1);
    }
}

#[test]
fn wiped_nodes_found_nothing_whether_a_member_answers_or_is_silent() {
    for (wiped, is_rest_up) in [(4, true), (3, false), (4, false)] {
        let cluster = Cluster::new(5);
        let group = cluster.create_pairs(1);
        let saved = group.save(&group.cancellations(0..1));
        group.expect_contents(&group.replicas(), &saved);
        (0..wiped).for_each(|it| cluster.destroy(&format!("node{it}")));
        expect_success(cluster.down());
        let mut nodes = run(&cluster, 0..if is_rest_up { 5 } else { wiped });
        sleep(FOUNDING_TIME);
        assert!(cluster.status()["control"]["leader"].is_null());

        nodes.extend(run(&cluster, nodes.len()..5));
        expect_failure(wait(&cluster, "0s"), 1, "cluster recover");
        succeed(&mut cluster.command(&["cluster", "recover"]));
        expect_success(wait(&cluster, "1m"));
        assert_eq!(jobs(&cluster), [group.field("job")]);
        group.expect_contents(&group.replicas(), &saved);
    }
}

#[test]
fn a_cluster_that_has_outlived_all_listed_nodes_is_found_by_their_empty_disks_and_by_clients() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(1);
    let saved = group.save(&group.cancellations(0..1));
    let heirs = ["a", "b", "c", "d", "e"];
    let _heirs = heirs.map(|name| join(&cluster, name, &[]));
    eventually("all have joined", || states(&cluster) == ["ready"; 8]);
    for node in ["node0", "node1", "node2"] {
        succeed(&mut cluster.command(&["cluster", "remove", node]));
        cluster.await_exit(node);
        std::fs::remove_dir_all(cluster.path(node)).unwrap();
    }
    group.expect_contents(&heirs, &saved);

    std::fs::remove_file(cluster.path("last-voters")).unwrap();
    let _founders = run(&cluster, 0..3);
    await_leader(&cluster);
    assert_eq!(jobs(&cluster), [group.field("job")]);
    eventually("all are one cluster", || states(&cluster) == ["ready"; 8]);
}

#[test]
fn one_of_three_nodes_goes_on_with_no_operator_when_both_others_have_empty_disks() {
    for is_blackout in [false, true] {
        let cluster = Cluster::new(3);
        let group = cluster.create_pairs(2);
        let mut saved = group.save(&group.cancellations(0..1));
        cluster.destroy("node0");
        cluster.destroy("node2");
        if is_blackout {
            expect_success(cluster.down());
        }
        let _nodes = run(&cluster, [0, 2].into_iter().chain(is_blackout.then_some(1)));
        expect_success(wait(&cluster, "40s"));
        assert_eq!(jobs(&cluster), [group.field("job")]);
        saved.extend(group.save(&group.cancellations(1..2)));
        group.expect_contents(&group.replicas(), &saved);
    }
}

/// The operator wrongly gives the fifth machine up.
#[test]
fn a_second_cluster_that_wiped_nodes_have_founded_takes_nothing_from_the_first() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    let saved = group.save(&group.cancellations(0..1));
    group.expect_contents(&group.replicas(), &saved);
    expect_success(wait(&cluster, "1m"));
    expect_success(cluster.down());
    // So that the fifth has all of control's log.
    cluster.up(5);
    expect_success(cluster.down());
    let wipe = |it| std::fs::remove_dir_all(cluster.path(&format!("node{it}"))).unwrap();
    (0..4).for_each(wipe);
    let second = run(&cluster, 0..4);
    succeed(&mut cluster.command(&["cluster", "recover"]));
    await_leader(&cluster);
    let refusal = cluster.node_command("node4").output().unwrap();
    expect_failure(refusal, 2, "from another history");

    drop(second);
    (0..4).for_each(wipe);
    let _survivor = run(&cluster, [4]);
    succeed(&mut cluster.command(&["cluster", "recover"]));
    let _rest = run(&cluster, 0..4);
    expect_success(wait(&cluster, "1m"));
    assert_eq!(jobs(&cluster), [group.field("job")]);
    group.expect_contents(&group.replicas(), &saved);
}

#[test]
fn wiped_nodes_found_nothing_while_the_unlisted_voters_are_silent() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(1);
    let heirs =
        ["a", "b"].map(|name| (name, regraft_node::testing::reserved_address().to_string()));
    let start = |(name, address): &(&str, String)| {
        Node::spawn(cluster.node_command(name).args(["--address", address]))
    };
    let running = heirs.each_ref().map(start);
    eventually("all vote", || {
        items(&cluster.status()["control"]["voters"]).len() == 5
    });
    // Only a client writes that file, so a node's machine may well lack it.
    let hints = std::fs::read(cluster.path("last-voters")).unwrap();
    eventually("the nodes have noted the voters", || {
        let mark = std::fs::read_to_string(cluster.path("keys/founded")).unwrap();
        heirs.iter().all(|heir| mark.lines().any(|it| it == heir.0))
    });
    drop(running);
    (0..3).for_each(|it| cluster.destroy(&format!("node{it}")));
    std::fs::remove_file(cluster.path("last-voters")).unwrap();
    let _wiped = run(&cluster, 0..3);
    sleep(FOUNDING_TIME);
    assert!(cluster.status()["control"]["leader"].is_null());

    std::fs::write(cluster.path("last-voters"), hints).unwrap();
    let _heirs = heirs.each_ref().map(start);
    eventually("a recovery would go on from their log", || {
        let mut dry = cluster.command(&["cluster", "recover", "--dry-run"]);
        (dry.output().unwrap().stdout).starts_with(b"control would go on")
    });
    assert!(cluster.status()["control"]["leader"].is_null());
    succeed(&mut cluster.command(&["cluster", "recover"]));
    assert_eq!(jobs(&cluster), [group.field("job")]);
}

#[test]
fn two_of_three_nodes_confirm_nothing_that_the_third_would_undo() {
    let cluster = Cluster::new(3);
    let [kept, doomed] = [1, 2].map(|pairs| cluster.create_pairs(pairs));
    let delete = |group: &Group| {
        let words = ["cluster", "delete", group.field("job"), "--timeout=10s"];
        cluster.command(&words).output().unwrap()
    };
    expect_success(delete(&doomed));
    cluster.kill("node1");
    await_leader(&cluster);
    expect_failure(delete(&kept), 2, "too few voters");
    expect_failure(wait(&cluster, "0s"), 1, "fewer than 3 of control's voters");
    assert_eq!(jobs(&cluster), [kept.field("job")]);

    cluster.destroy("node0");
    cluster.destroy("node2");
    let _nodes = run(&cluster, 0..3);
    expect_success(wait(&cluster, "1m"));
    assert_eq!(jobs(&cluster), [kept.field("job")]);
}
