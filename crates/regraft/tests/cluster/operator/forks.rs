//! Copies from another history: one that a restore of the whole cluster has left behind, or one that
//! has run apart. They delete no job, and bring back none that this cluster has deleted.

use std::path::{Path, PathBuf};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::Value;

use super::{copy, expect_success, file_of, items, wait};
use crate::harness::{Cluster, Group, Node, eventually, succeed};

/// How the restored nodes meet the others.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    /// The others never stop.
    Last,
    Together,
    First,
}

/// Each way to start, with the size of the cluster and the number of restored nodes.
const CASES: [(Start, usize, usize); 6] = [
    (Start::Together, 3, 1),
    (Start::Together, 3, 2),
    (Start::Last, 3, 2),
    (Start::First, 3, 2),
    (Start::First, 5, 2),
    (Start::Last, 5, 1),
];

/// The catalogue's nodes first.
fn nodes(cluster: &Cluster) -> Vec<String> {
    let file = file_of(cluster);
    let mut names = Vec::from_iter(file.members().iter().map(|it| &it.name));
    names.sort_by_key(|name| !file.catalogue_replicas().contains(name));
    names.iter().map(ToString::to_string).collect()
}

fn folder(cluster: &Cluster, node: &str, name: &str) -> PathBuf {
    cluster.path(node).join(name)
}

fn delete(cluster: &Cluster, group: &Group) {
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
}

fn up(cluster: &Cluster) {
    cluster.up(nodes(cluster).len());
    expect_success(wait(cluster, "1m"));
}

fn await_a_listener(cluster: &Cluster) {
    eventually("a node listens", || {
        let output = cluster.command(&["status"]).output().unwrap();
        output.status.success()
    });
}

fn back_up(cluster: &Cluster, name: &str) {
    expect_success(cluster.down());
    for node in nodes(cluster) {
        copy(
            &folder(cluster, &node, "data"),
            &folder(cluster, &node, name),
        );
    }
    up(cluster);
}

/// Has `fill` make the data folder of each of the `restored` nodes.
fn restore(cluster: &Cluster, restored: &[String], start: Start, fill: impl Fn(&str, &Path)) {
    match start {
        Start::Last => restored.iter().for_each(|node| cluster.kill(node)),
        _ => expect_success(cluster.down()),
    }
    for node in restored {
        let data = folder(cluster, node, "data");
        std::fs::remove_dir_all(&data).unwrap();
        fill(node, &data);
    }
    if start == Start::First {
        let mut running = Vec::from_iter(restored.iter().map(|node| cluster.run(node)));
        std::thread::sleep(std::time::Duration::from_secs(4));
        let others = nodes(cluster)
            .into_iter()
            .filter(|it| !restored.contains(it));
        running.extend(others.map(|node| cluster.run(&node)));
        expect_success(wait(cluster, "1m"));
    }
    up(cluster);
}

/// Starts a stopped `node` on its copy from Monday.
fn run_on_copy(cluster: &Cluster, node: &str) -> Node {
    let data = folder(cluster, node, "data");
    std::fs::remove_dir_all(&data).unwrap();
    copy(&folder(cluster, node, "monday"), &data);
    cluster.run(node)
}

fn copy_of<'a>(source: &'a Cluster, name: &'a str) -> impl Fn(&str, &Path) + 'a {
    move |node, data| copy(&folder(source, node, name), data)
}

/// Demands that `kept` is whole and the only job, and that no disk holds `deleted`.
fn expect_only(cluster: &Cluster, kept: &Group, saved: &[Value], deleted: &Group) {
    let status = cluster.status();
    let jobs = Vec::from_iter(items(&status["circuits"]).iter().map(|it| &it["job"]));
    assert_eq!(jobs, [kept.field("job")]);
    kept.expect_contents(&kept.replicas(), saved);
    eventually("the deleted job's folders are gone", || {
        (deleted.replicas().iter()).all(|node| !deleted.folder(node).exists())
    });
}

/// Goes back from Tuesday, by when a job was deleted, to Monday, and deletes another. Then `act`s.
fn after_a_whole_restore(size: usize, act: impl FnOnce(&Cluster, &[String])) {
    let cluster = Cluster::new(size);
    let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
    let nodes = nodes(&cluster);
    back_up(&cluster, "monday");
    delete(&cluster, &kept);
    expect_success(cluster.down());
    for node in &nodes {
        let [monday, tuesday, data] =
            ["monday", "tuesday", "data"].map(|it| folder(&cluster, node, it));
        std::fs::rename(&data, tuesday).unwrap();
        copy(&monday, &data);
    }
    up(&cluster);
    let saved = kept.save(&kept.cancellations(0..2));
    delete(&cluster, &deleted);
    act(&cluster, &nodes);
    expect_only(&cluster, &kept, &saved, &deleted);
}

#[test]
fn a_copy_from_before_a_whole_restore_deletes_no_job_again() {
    for (start, size, count) in CASES {
        after_a_whole_restore(size, |cluster, nodes| {
            restore(cluster, &nodes[..count], start, copy_of(cluster, "tuesday"));
        });
    }
}

#[test]
fn nor_do_such_copies_on_every_node_two_at_a_time() {
    after_a_whole_restore(7, |cluster, nodes| {
        for pair in nodes.chunks(2) {
            restore(cluster, pair, Start::Last, copy_of(cluster, "tuesday"));
        }
    });
}

#[test]
fn nor_do_the_very_folders_that_the_whole_restore_replaced() {
    for (start, size) in [(Start::Last, 3), (Start::Together, 5)] {
        after_a_whole_restore(size, |cluster, nodes| {
            restore(cluster, &nodes[..2], start, |node, data| {
                std::fs::rename(folder(cluster, node, "tuesday"), data).unwrap();
            });
        });
    }
}

/// Makes the folders of a stopped cluster as 0.2.0 left them.
fn unmark(cluster: &Cluster) {
    for node in nodes(cluster) {
        let file = format!("data/groups/{}/identity", "0".repeat(32));
        std::fs::remove_file(folder(cluster, &node, &file)).unwrap();
    }
}

fn restore_from_a_copy_that_has_run_apart(
    (start, size, count): (Start, usize, usize),
    age: fn(&Cluster),
) {
    let (cluster, other) = (Cluster::new(size), Cluster::unstarted());
    let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
    let saved = kept.save(&kept.cancellations(0..2));
    delete(&cluster, &deleted);
    expect_success(cluster.down());
    copy(&cluster.path("."), &other.path(""));
    up(&other);
    delete(&other, &kept);
    expect_success(other.down());
    [&cluster, &other].into_iter().for_each(age);
    if start == Start::Last {
        up(&cluster);
    }
    restore(
        &cluster,
        &nodes(&cluster)[..count],
        start,
        copy_of(&other, "data"),
    );
    expect_only(&cluster, &kept, &saved, &deleted);
}

#[test]
fn a_copy_that_has_run_apart_brings_no_deletion_back() {
    for case in CASES {
        restore_from_a_copy_that_has_run_apart(case, |_| ());
    }
}

#[test]
fn nor_does_one_that_an_earlier_release_has_run() {
    for case in CASES {
        restore_from_a_copy_that_has_run_apart(case, unmark);
    }
}

#[test]
fn a_deletion_outlives_old_copies_of_two_of_its_three_holders() {
    for (start, age) in [
        (Start::Together, unmark as fn(&Cluster)),
        (Start::Together, |_| ()),
        (Start::First, |_| ()),
    ] {
        let cluster = Cluster::new(3);
        let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
        back_up(&cluster, "monday");
        let saved = kept.save(&kept.cancellations(0..2));
        delete(&cluster, &deleted);
        expect_success(cluster.down());
        age(&cluster);
        restore(
            &cluster,
            &nodes(&cluster)[..2],
            start,
            copy_of(&cluster, "monday"),
        );
        expect_only(&cluster, &kept, &saved, &deleted);
    }
}

/// Such a folder has run at the path where it is found, as on a machine that is taken over with its disk.
#[test]
fn a_folder_that_ran_apart_while_the_cluster_stood_still_deletes_no_job() {
    for (size, count) in [(3, 1), (3, 2), (5, 1), (5, 2)] {
        let cluster = Cluster::new(size);
        let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
        let saved = kept.save(&kept.cancellations(0..2));
        delete(&cluster, &deleted);
        let nodes = nodes(&cluster);
        let at = |node: &str, name| folder(&cluster, node, name);
        expect_success(cluster.down());
        for node in &nodes {
            std::fs::rename(at(node, "data"), at(node, "own")).unwrap();
            copy(&at(node, "own"), &at(node, "data"));
        }
        up(&cluster);
        delete(&cluster, &kept);
        restore(&cluster, &nodes[count..], Start::Together, |node, data| {
            std::fs::rename(at(node, "own"), data).unwrap();
        });
        expect_only(&cluster, &kept, &saved, &deleted);
    }
}

#[test]
fn a_node_that_has_missed_a_whole_restore_deletes_no_job_again() {
    miss_a_whole_restore(back_up);
}

#[test]
fn nor_does_it_if_the_copies_were_made_one_node_at_a_time() {
    miss_a_whole_restore(|cluster, name| {
        for node in nodes(cluster) {
            cluster.kill(&node);
            copy(
                &folder(cluster, &node, "data"),
                &folder(cluster, &node, name),
            );
            up(cluster);
        }
    });
}

fn miss_a_whole_restore(back_up: fn(&Cluster, &str)) {
    let cluster = Cluster::new(5);
    let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
    delete(&cluster, &deleted);
    back_up(&cluster, "monday");
    delete(&cluster, &kept);
    expect_success(cluster.down());
    let running = Vec::from_iter(
        nodes(&cluster)[..4]
            .iter()
            .map(|node| run_on_copy(&cluster, node)),
    );
    await_a_listener(&cluster);
    eventually("four nodes go on without the fifth", || {
        let is_stale = |node: &&Value| node["state"] == "stale";
        (items(&cluster.status()["nodes"]).iter().filter(is_stale)).count() == 4
    });
    let saved = kept.save(&kept.cancellations(0..2));
    drop(running);
    up(&cluster);
    expect_only(&cluster, &kept, &saved, &deleted);
}

#[test]
fn three_copies_from_another_history_delete_no_job_while_an_original_is_left() {
    for start in [Start::Last, Start::Together, Start::First] {
        after_a_whole_restore(5, |cluster, nodes| {
            restore(cluster, &nodes[..3], start, copy_of(cluster, "tuesday"));
        });
        restore_from_a_copy_that_has_run_apart((start, 5, 3), |_| ());
    }
}

#[test]
fn a_deletion_outlives_the_move_of_its_holders_folders() {
    let cluster = Cluster::new(5);
    let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
    let (saved, nodes) = (kept.save(&kept.cancellations(0..2)), nodes(&cluster));
    cluster.kill(&nodes[0]);
    delete(&cluster, &deleted);
    expect_success(cluster.down());
    for node in &nodes[1..] {
        let [data, moved] = ["data", "moved"].map(|name| folder(&cluster, node, name));
        std::fs::rename(&data, &moved).unwrap();
        std::os::unix::fs::symlink(moved, data).unwrap();
    }
    // The others must hear it before they decide.
    let mut running = vec![cluster.run(&nodes[0])];
    await_a_listener(&cluster);
    running.extend(nodes[1..].iter().map(|node| cluster.run(node)));
    expect_success(wait(&cluster, "1m"));
    expect_only(&cluster, &kept, &saved, &deleted);
}

#[test]
fn a_deletion_outlives_damage_to_three_logs() {
    let cluster = Cluster::new(5);
    let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
    let saved = kept.save(&kept.cancellations(0..2));
    delete(&cluster, &deleted);
    expect_success(cluster.down());
    up(&cluster);
    expect_success(cluster.down());
    for node in &nodes(&cluster)[..3] {
        let log = folder(
            &cluster,
            node,
            &format!("data/groups/{}/log", "0".repeat(32)),
        );
        let mut bytes = std::fs::read(&log).unwrap();
        bytes[100..].fill(0x5a);
        std::fs::write(log, bytes).unwrap();
    }
    cluster.up(5);
    expect_only(&cluster, &kept, &saved, &deleted);
}

/// The disks show two histories, and nothing but their number tells which is the cluster's.
#[test]
#[should_panic(expected = "the job is gone")]
fn known_issue_three_folders_that_are_moved_back_after_a_whole_restore_delete_a_job() {
    after_a_whole_restore(5, |cluster, nodes| {
        restore(cluster, &nodes[..3], Start::Together, |node, data| {
            std::fs::rename(folder(cluster, node, "tuesday"), data).unwrap();
        });
        let has_diffs = |circuit: &Value| circuit["diffs_saved"] == 2;
        let status = cluster.status();
        assert!(
            items(&status["circuits"]).iter().any(has_diffs),
            "the job is gone"
        );
    });
}

#[test]
#[should_panic(expected = "the deleted job is back")]
fn known_issue_three_nodes_forget_a_deletion_if_an_old_disk_looks_like_an_original() {
    let cluster = Cluster::new(3);
    let deleted = cluster.create_pairs(1);
    expect_success(cluster.down());
    let log = folder(
        &cluster,
        "node0",
        &format!("data/groups/{}/log", "0".repeat(32)),
    );
    let snapshot = std::fs::read(&log).unwrap();
    up(&cluster);
    delete(&cluster, &deleted);
    expect_success(cluster.down());
    std::fs::write(log, snapshot).unwrap();
    cluster.up(3);
    let status = cluster.status();
    assert!(
        items(&status["circuits"]).is_empty(),
        "the deleted job is back"
    );
}

#[test]
fn a_node_that_has_hung_through_a_whole_restore_calls_no_live_job_deleted() {
    let cluster = Cluster::new(6);
    let nodes = nodes(&cluster);
    let (hung, others) = nodes.split_last().unwrap();
    let group = std::iter::repeat_with(|| cluster.create_pairs(2))
        .find(|it| it.replicas().contains(&hung.as_str()))
        .unwrap();
    back_up(&cluster, "monday");
    delete(&cluster, &group);
    eventually("it has the deletion", || !group.folder(hung).exists());
    // The others are restored while it cannot be stopped.
    cluster.signal(hung, SIGSTOP);
    others.iter().for_each(|node| cluster.kill(node));
    cluster.signal(hung, SIGCONT);
    let options = ["--node", hung, "--timeout=10s"];
    let save = || {
        group
            .store("save", &options, &group.cancellations(1..2))
            .remove(0)
    };
    let outcome = save();
    assert_eq!(outcome["status"], "unknown", "{outcome}");
    assert!(
        outcome["error"]
            .to_string()
            .contains("takes the job for deleted")
    );

    cluster.signal(hung, SIGSTOP);
    let _running = Vec::from_iter(others.iter().map(|node| run_on_copy(&cluster, node)));
    cluster.signal(hung, SIGCONT);
    group.save(&group.cancellations(0..1));
    eventually("it saves again", || {
        let outcome = save();
        assert_ne!(outcome["status"], "deleted");
        outcome["status"] == "saved"
    });
}

/// The same disks are left by a restore of two nodes, after which deleted jobs must stay deleted.
#[test]
#[should_panic(expected = "the job stays deleted")]
fn known_issue_a_whole_restore_of_three_nodes_that_misses_one_keeps_its_deletions() {
    let cluster = Cluster::new(3);
    let (group, nodes) = (cluster.create_pairs(1), nodes(&cluster));
    let (hung, others) = nodes.split_last().unwrap();
    back_up(&cluster, "monday");
    delete(&cluster, &group);
    eventually("it has the deletion", || !group.folder(hung).exists());
    cluster.signal(hung, SIGSTOP);
    cluster.kill_all(others);
    let _running = Vec::from_iter(others.iter().map(|node| run_on_copy(&cluster, node)));
    cluster.signal(hung, SIGCONT);
    expect_success(wait(&cluster, "1m"));
    let job = cluster.status()["circuits"][0]["job"].clone();
    assert_eq!(job, group.field("job"), "the job stays deleted");
}
