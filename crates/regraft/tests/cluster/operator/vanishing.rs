//! Files that go from under the nodes. What was saved is never read as missing, and nothing is saved
//! where no start will find it.

use std::fs;
use std::path::{Path, PathBuf};

use super::{copy, expect_failure, expect_success, wait};
use crate::harness::{Cluster, Group, eventually};

const NODES: [&str; 5] = ["node0", "node1", "node2", "node3", "node4"];

/// Removes `path`, though a node may make files in it meanwhile.
fn remove(path: &Path) {
    eventually("it is removed", || {
        (fs::remove_dir_all(path).or_else(|_| fs::remove_file(path))).is_ok()
    });
}

/// Does `change` to the `part` of each node while all are paused, so that none copies from another.
fn on_all(cluster: &Cluster, part: impl Fn(&str) -> PathBuf, change: impl Fn(&Path, &Path)) {
    use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};

    NODES.iter().for_each(|node| cluster.signal(node, SIGSTOP));
    for node in NODES {
        change(&part(node), &cluster.path(&format!("{node}.kept")));
    }
    NODES.iter().for_each(|node| cluster.signal(node, SIGCONT));
}

/// What `mv` does between file systems.
fn move_far(from: &Path, to: &Path) {
    copy(from, to);
    remove(from);
}

fn put_back(path: &Path, kept: &Path) {
    if path.exists() {
        remove(path);
    }
    fs::rename(kept, path).unwrap();
}

fn expect_all_to_say(cluster: &Cluster, words: &str) {
    eventually("every node says what has happened", || {
        let output = cluster.command(&["status", "--json"]).output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&output.stdout).unwrap();
        (0..5).all(|node| (status["nodes"][node]["stopped_replicas"].to_string()).contains(words))
    });
}

fn expect_no_fresh_read(group: &Group) {
    for options in [&["best"][..], &["digest", "--node", "node0"]] {
        let line = group.store(options[0], &options[1..], &[]).remove(0);
        assert!(line["stale"] == true || line["error"].is_string(), "{line}");
    }
    let contents = group.store("contents", &["--node", "node0"], &[]);
    assert!(contents.iter().any(|line| line["error"].is_string()));
}

fn expect_no_save(group: &Group) {
    let refused = group.store("save", &["--timeout", "1s"], &group.cancellations(9..10));
    assert_eq!(refused[0]["status"], "unknown");
}

#[test]
fn a_part_that_goes_from_every_node_is_waited_for() {
    type Part = fn(&Cluster, &Group, &str) -> PathBuf;
    let parts: [(Part, &str); 4] = [
        (|all, _, node| all.path(node).join("data"), "has been moved"),
        (|all, _, node| all.path(node).join("data/groups"), "no peer"),
        (|_, group, node| group.folder(node), "no peer"),
        (|_, group, node| group.folder(node).join("log"), "no peer"),
    ];
    for (part, words) in parts {
        let cluster = Cluster::new(5);
        let group = cluster.create_pairs(10);
        let mut saved = group.save(&group.cancellations(0..5));
        group.expect_contents(&NODES, &saved);
        let part = |node: &str| part(&cluster, &group, node);
        on_all(&cluster, part, move_far);
        expect_all_to_say(&cluster, words);
        expect_no_save(&group);
        expect_no_fresh_read(&group);

        on_all(&cluster, part, put_back);
        expect_success(wait(&cluster, "2m"));
        saved.extend(group.save(&group.cancellations(5..10)));
        group.expect_contents(&NODES, &saved);
    }
}

#[test]
fn a_log_that_is_cut_within_a_frame_on_every_node_is_waited_for() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(10);
    let saved = group.save(&group.cancellations(0..5));
    group.expect_contents(&NODES, &saved);
    let log = |node: &str| group.folder(node).join("log");
    on_all(&cluster, log, |log, kept| {
        copy(log, kept);
        let bytes = fs::read(log).unwrap();
        let end = bytes.iter().rposition(|&it| it != 0).unwrap();
        fs::write(log, &bytes[..end / 2]).unwrap();
    });
    expect_all_to_say(&cluster, "no peer");
    expect_no_save(&group);
    expect_no_fresh_read(&group);

    on_all(&cluster, log, put_back);
    expect_success(wait(&cluster, "2m"));
    group.expect_contents(&NODES, &saved);
}

/// Such logs are byte for byte what older copies would be, for which the newer ones may come back.
#[test]
#[should_panic(expected = "the group is silent")]
fn known_issue_a_group_waits_for_last_entries_that_are_zeroed_on_every_node() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    expect_success(wait(&cluster, "1m"));
    let log = |node: &str| group.folder(node).join("log");
    on_all(&cluster, log, copy);
    group.expect_contents(&NODES, &group.save(&group.cancellations(0..1)));
    on_all(&cluster, log, |log, earlier| {
        let mut bytes = fs::read(earlier).unwrap();
        bytes.resize(fs::metadata(log).unwrap().len() as usize, 0);
        fs::write(log, bytes).unwrap();
    });
    let said = |node| fs::read_to_string(cluster.path(node).join("log")).unwrap();
    eventually("every node has noticed", || {
        wait(&cluster, "0s");
        NODES.iter().all(|node| said(node).contains("has stopped"))
    });
    let outcome = group.store("save", &["--timeout=5s"], &group.cancellations(1..2));
    assert_eq!(outcome[0]["status"], "saved", "the group is silent");
}

#[test]
fn old_copies_in_the_place_of_all_data_folders_are_not_taken_for_whole() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(10);
    let data = |node: &str| cluster.path(node).join("data");
    on_all(&cluster, data, copy);
    let saved = group.save(&group.cancellations(0..5));
    group.expect_contents(&NODES, &saved);
    on_all(&cluster, data, put_back);
    expect_all_to_say(&cluster, "no peer");
    expect_no_save(&group);
    expect_no_fresh_read(&group);
}

#[test]
fn one_log_that_is_left_brings_back_the_other_four() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(10);
    let saved = group.save(&group.cancellations(0..5));
    group.expect_contents(&NODES, &saved);
    let remove_others = |folder: &Path, _: &Path| {
        if folder != group.folder("node3") {
            remove(folder);
        }
    };
    on_all(&cluster, |node| group.folder(node), remove_others);
    expect_success(wait(&cluster, "2m"));
    group.expect_contents(&NODES, &saved);
}

#[test]
fn a_circuit_whose_logs_went_while_the_nodes_were_down_is_not_read_as_empty() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(10);
    group.save(&group.cancellations(0..5));
    expect_success(cluster.down());
    NODES.iter().for_each(|node| remove(&group.folder(node)));
    cluster.up(5);
    expect_no_fresh_read(&group);
}

#[test]
#[cfg(target_os = "linux")]
fn a_running_cluster_that_is_moved_to_another_file_system_is_stopped_and_started_there() {
    let (old, new) = (Cluster::new(5), Cluster::unstarted());
    let group = old.create_pairs(10);
    let saved = group.save(&group.cancellations(0..5));
    group.expect_contents(&NODES, &saved);
    copy(&old.path("."), &new.path(""));
    NODES.iter().for_each(|node| remove(&old.path(node)));
    expect_all_to_say(&old, "has been moved");
    expect_no_save(&group);
    assert!(NODES.iter().all(|node| !old.path(node).exists()));

    expect_failure(new.try_up(5), 2, "run `cluster down` first");
    assert_eq!(new.down().stdout, b"stopped 5 nodes\n");
    expect_failure(wait(&old, "0s"), 2, "no node answered");
    new.up(5);
    let words = ["store", "digest", group.field("group"), "--node", "node0"];
    let digest = crate::harness::exchange(&mut new.command(&words), &[]);
    assert_eq!(digest[0]["diffs"], 5);
}
