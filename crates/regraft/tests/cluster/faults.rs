//! Nodes that die, pause, lose their disks and come back.

mod deaths;
mod healing;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::json;

use crate::harness::{Cluster, eventually, strings};

#[test]
fn saved_diffs_survive_the_loss_of_two_of_their_three_holders() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(200);
    let replicas = group.replicas();
    replicas[3..].iter().for_each(|node| cluster.kill(node));
    let saved = group.save(&group.cancellations(0..200));
    assert!(
        saved
            .iter()
            .all(|answer| strings(&answer["holders"]) == replicas[..3])
    );

    replicas[..2].iter().for_each(|node| cluster.destroy(node));
    cluster.up(5);
    group.expect_contents(&replicas, &saved);
}

#[test]
fn restarting_every_node_loses_nothing() {
    let cluster = Cluster::new(6);
    let group = cluster.create_pairs(100);
    let mut saved = group.save(&group.cancellations(0..50));
    assert!(cluster.down().status.success());
    cluster.up(6);
    saved.extend(group.save(&group.cancellations(50..100)));
    group.expect_contents(&group.replicas(), &saved);
}

#[test]
fn a_damaged_log_and_its_seats_are_repaired_from_peers_and_control() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(100);
    let saved = group.save(&group.cancellations(0..100));
    group.expect_contents(&["node0"], &saved);
    cluster.kill("node0");
    for name in ["log", "seats"] {
        let path = group.folder("node0").join(name);
        let mut bytes = std::fs::read(&path).unwrap();
        let middle = bytes.len() / 2;
        bytes[middle] ^= 1;
        std::fs::write(path, bytes).unwrap();
    }
    cluster.up(5);
    group.expect_contents(&["node0"], &saved);
}

#[test]
fn saving_goes_on_with_two_replicas_paused_and_waits_with_three() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(30);
    let replicas = group.replicas();
    replicas[..2]
        .iter()
        .for_each(|node| cluster.signal(node, SIGSTOP));
    let mut saved: Vec<_> = (0..10)
        .flat_map(|pair| group.save(&group.cancellations(pair..pair + 1)))
        .collect();
    assert_eq!(group.best()["stale"], false);

    cluster.signal(replicas[2], SIGSTOP);
    let unsaved = group.store("save", &["--timeout", "1s"], &group.cancellations(10..11));
    assert_eq!(unsaved[0]["status"], "unknown");
    assert_eq!(group.best()["stale"], true);
    group.expect_contents(&replicas[3..], &saved);

    replicas[..3]
        .iter()
        .for_each(|node| cluster.signal(node, SIGCONT));
    saved.extend(group.save(&group.cancellations(10..30)));
    group.expect_contents(&replicas, &saved);
}

#[test]
fn the_best_is_unknown_while_no_replica_answers() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    assert!(cluster.down().status.success());
    assert_eq!(group.best()["status"], "unknown");
}

#[test]
fn a_group_can_be_founded_while_two_of_five_nodes_are_dead() {
    let cluster = Cluster::new(5);
    cluster.kill("node1");
    cluster.kill("node3");
    let group = cluster.create_pairs(10);
    let saved = group.save(&group.cancellations(0..10));
    cluster.up(5);
    group.expect_contents(&["node1", "node3"], &saved);
}

#[test]
fn a_new_group_avoids_dead_nodes_when_there_are_others() {
    let cluster = Cluster::new(7);
    cluster.kill("node0");
    cluster.kill("node1");
    let group = cluster.create_pairs(1);
    let mut replicas = group.replicas();
    replicas.sort_unstable();
    assert_eq!(replicas, ["node2", "node3", "node4", "node5", "node6"]);
}

#[test]
fn a_wiped_node_says_unknown_until_it_has_caught_up() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(10);
    let saved = group.save(&group.cancellations(0..10));
    cluster.destroy("node0");
    ["node1", "node2"]
        .iter()
        .for_each(|node| cluster.signal(node, SIGSTOP));
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.up(5));
        let ask = || group.store("digest", &["--node", "node0"], &[]).remove(0);
        eventually("node0 answers", || {
            !ask()["error"].to_string().contains("cannot reach")
        });
        let answer = ask();
        ["node1", "node2"]
            .iter()
            .for_each(|node| cluster.signal(node, SIGCONT));
        assert_eq!(
            answer,
            json!({"status": "unknown", "error": "the replica does not know yet"})
        );
    });
    group.expect_contents(&["node0"], &saved);
}

#[test]
fn the_scrub_repairs_a_running_nodes_log_from_peers() {
    use std::os::unix::fs::FileExt;

    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(100);
    let saved = group.save(&group.cancellations(0..100));
    group.expect_contents(&["node0"], &saved);
    let path = group.folder("node0").join("log");
    let bytes = std::fs::read(&path).unwrap();
    let middle = bytes.iter().rposition(|&byte| byte != 0).unwrap() / 2;
    let log = std::fs::File::options().write(true).open(&path).unwrap();
    log.write_all_at(&[0x55; 64], middle as u64).unwrap();
    eventually("the replica is opened again without what is lost", || {
        let said = std::fs::read_to_string(cluster.path("node0/log")).unwrap();
        said.contains("a log has been damaged")
    });
    group.expect_contents(&["node0"], &saved);
}

#[test]
fn four_go_on_after_a_power_cut_that_the_fifth_does_not_survive() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(20);
    let mut saved = group.save(&group.cancellations(0..10));
    assert!(cluster.down().status.success());
    let four = ["node0", "node1", "node2", "node3"];
    cluster.cut_power(four);
    let _nodes = four.map(|node| cluster.run(node));
    eventually("the four go on", || {
        let status = cluster.command(&["status", "--json"]).output().unwrap();
        let status = String::from_utf8(status.stdout).unwrap();
        status.matches(r#""state": "stale""#).count() == 4
    });
    saved.extend(group.save(&group.cancellations(10..20)));
    assert_eq!(group.best()["stale"], true);
    let digest = group.store("digest", &["--node", "node1"], &[]);
    assert_eq!(digest[0]["stale"], true);
    let advice = "start or replace node4: without it reads are stale in 1 group";
    assert!(crate::harness::strings(&cluster.status()["advice"]).contains(&advice));
    crate::harness::succeed(&mut cluster.command(&["cluster", "recover"]));
    assert_eq!(cluster.create_pairs(2).best()["stale"], false);

    std::fs::remove_dir_all(cluster.path("node4/data")).unwrap();
    let _fifth = cluster.run("node4");
    eventually("reads are fresh", || group.best()["stale"] == false);
    group.expect_contents(&group.replicas(), &saved);
}

#[test]
fn an_error_names_the_machines_to_start() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    let dead = ["node1", "node2", "node4"];
    dead.iter().for_each(|node| cluster.kill(node));
    let refused = group.store("save", &["--timeout", "3s"], &group.cancellations(0..1));
    let error = refused[0]["error"].as_str().unwrap();
    let (_, named) = error.split_once("start or replace").expect(error);
    assert!(dead.iter().all(|node| named.contains(node)));
    assert!(!named.contains("node0"));
}

#[test]
fn a_parent_that_dead_machines_may_hold_is_not_called_missing() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    let dead = ["node1", "node2", "node4"];
    dead.iter().for_each(|node| cluster.kill(node));
    let consumes = [0, 1].map(|index| format!("{}:{index}", "7".repeat(32)));
    let child = json!({"rule": "cx 0 1; cx 0 1 -> nothing", "consumes": consumes});
    let refused = group
        .store("save", &["--timeout", "6s"], &[child])
        .remove(0);
    assert_eq!(refused["status"], "unknown", "{refused}");
    let error = refused["error"].as_str().unwrap();
    assert!(dead.iter().all(|node| error.contains(node)), "{error}");
}
