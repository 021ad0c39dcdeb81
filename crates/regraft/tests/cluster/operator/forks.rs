//! Folders from another history: one that a restore of the whole cluster has left behind, or one that
//! has run apart. They are refused, untouched, and so delete no job and bring none back.

mod advice;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::thread::sleep;
use std::time::Duration;

use serde_json::Value;

use super::{copy, expect_failure, expect_success, file_of, jobs, wait};
use crate::harness::{Cluster, Group, Node, Probe, eventually, strings, succeed};
use crate::jobs::submitted::{self, Submitted, generate};

/// By then a node has given up waiting for control, or has found a leader.
const GIVING_UP: Duration = Duration::from_secs(7);

/// How the restored nodes meet the others.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    /// The others never stop.
    Last,
    Together,
    First,
    /// So early that they give up waiting for control.
    LongBefore,
}

impl Start {
    /// Waits until each of the `early` nodes has run alone for long enough, or has stopped.
    fn wait(self, cluster: &Cluster, names: &[String], early: &mut [Node]) {
        let alone_s = match self {
            Self::First => 2.0,
            Self::LongBefore => GIVING_UP.as_secs_f64(),
            _ => return,
        };
        let probe = Probe::new(cluster);
        for (name, Node(process)) in names.iter().zip(early) {
            eventually("it has run alone", || {
                process.try_wait().unwrap().is_some()
                    || (probe.status(name)).is_some_and(|it| it.uptime_seconds >= alone_s)
            });
        }
    }
}

/// Each way to start, with the size of the cluster and the number of restored nodes.
const CASES: [(Start, usize, usize); 8] = [
    (Start::LongBefore, 3, 1),
    (Start::LongBefore, 5, 2),
    (Start::Together, 3, 1),
    (Start::First, 3, 1),
    (Start::Together, 5, 2),
    (Start::First, 5, 2),
    (Start::Last, 5, 1),
    (Start::Last, 5, 3),
];

fn nodes(cluster: &Cluster) -> Vec<String> {
    file_of(cluster)
        .members()
        .iter()
        .map(|it| it.name.to_string())
        .collect()
}

fn folder(cluster: &Cluster, node: &str, name: &str) -> PathBuf {
    cluster.path(node).join(name)
}

/// Returns once the job is purged, and every node's folder shows that.
fn delete(cluster: &Cluster, group: &Group) {
    let nodes = nodes(cluster);
    let member = |node: &String| std::fs::read(folder(cluster, node, "data/member")).unwrap();
    let before = Vec::from_iter(nodes.iter().map(member));
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    cluster.purge(group.field("job"));
    eventually("all have noted it", || {
        nodes
            .iter()
            .zip(&before)
            .all(|(node, old)| member(node) != *old)
    });
    eventually("the deleted job's folders are gone", || {
        group
            .replicas()
            .iter()
            .all(|node| !group.folder(node).exists())
    });
}

fn up(cluster: &Cluster) {
    cluster.up(nodes(cluster).len());
    expect_success(wait(cluster, "1m"));
}

fn back_up(cluster: &Cluster, name: &str) {
    expect_success(wait(cluster, "1m"));
    expect_success(cluster.down());
    for node in nodes(cluster) {
        copy(
            &folder(cluster, &node, "data"),
            &folder(cluster, &node, name),
        );
    }
}

/// Gives the stopped `node` a copy of its folder `name` in `source`.
fn restore(cluster: &Cluster, node: &str, (source, name): (&Cluster, &str)) {
    std::fs::remove_dir_all(folder(cluster, node, "data")).unwrap();
    copy(&folder(source, node, name), &folder(cluster, node, "data"));
}

fn contents(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match path.read_dir() {
        Ok(entries) => entries
            .flat_map(|it| contents(&it.unwrap().path()))
            .collect(),
        Err(_) => [(path.into(), std::fs::read(path).unwrap())].into(),
    }
}

/// It reads no file, since the node may be removing those.
fn has_no_group(cluster: &Cluster, node: &str) -> bool {
    let groups = folder(cluster, node, "data/groups").read_dir();
    groups.unwrap().next().is_none()
}

/// Starts the `restored` nodes on the folders of `source`. Each must stop by itself, and leave its folder as it was.
fn expect_refusal(cluster: &Cluster, restored: &[String], start: Start, source: (&Cluster, &str)) {
    match start {
        Start::Last => restored.iter().for_each(|node| cluster.kill(node)),
        _ => expect_success(cluster.down()),
    }
    for node in restored {
        std::fs::rename(folder(cluster, node, "data"), folder(cluster, node, "own")).unwrap();
        copy(
            &folder(source.0, node, source.1),
            &folder(cluster, node, "data"),
        );
    }
    let files = || {
        Vec::from_iter(
            restored
                .iter()
                .map(|it| contents(&folder(cluster, it, "data"))),
        )
    };
    let before = files();
    let spawn = |node: &String| Node::spawn(cluster.node_command(node).stderr(Stdio::piped()));
    let mut refused = Vec::from_iter(restored.iter().map(spawn));
    start.wait(cluster, restored, &mut refused);
    let others = nodes(cluster)
        .into_iter()
        .filter(|it| start != Start::Last && !restored.contains(it));
    let others = Vec::from_iter(others.map(|node| cluster.run(&node)));
    for Node(process) in &mut refused {
        eventually("the node stops", || process.try_wait().unwrap().is_some());
        let said = std::io::read_to_string(process.stderr.take().unwrap()).unwrap();
        assert!(said.contains("from another history"), "{said}");
        assert_eq!(process.wait().unwrap().code(), Some(2));
    }
    for (old, new) in before.iter().zip(files()) {
        let mut paths = old.keys().chain(new.keys());
        let changed = paths.find(|it| old.get(*it) != new.get(*it));
        assert_eq!(changed, None, "a refused folder was changed");
    }
    drop(others);
    for node in restored {
        std::fs::remove_dir_all(folder(cluster, node, "data")).unwrap();
        std::fs::rename(folder(cluster, node, "own"), folder(cluster, node, "data")).unwrap();
    }
    up(cluster);
}

/// Demands that `kept` is whole and the only job, and that no disk holds `deleted` unless a copy has brought it,
/// and `status` says that it is set aside.
fn expect_only(cluster: &Cluster, kept: &Group, saved: &[Value], deleted: &Group) {
    assert_eq!(jobs(cluster), [kept.field("job")]);
    kept.expect_contents(&kept.replicas(), saved);
    eventually("the deleted job's folders are gone", || {
        (deleted.replicas().iter()).all(|node| !deleted.folder(node).exists())
            || is_set_aside(cluster, deleted.field("job"))
    });
}

pub(super) fn is_set_aside(cluster: &Cluster, job: &str) -> bool {
    let names_it = |it: &&str| it.contains("`cluster undelete`") && it.contains(job);
    strings(&cluster.status()["advice"]).iter().any(names_it)
}

/// Goes back from Tuesday, by when a job was deleted, to Monday, and deletes another. Then `act`s.
fn after_a_whole_restore(size: usize, act: impl FnOnce(&Cluster, &[String])) {
    let cluster = Cluster::new(size);
    let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
    back_up(&cluster, "monday");
    up(&cluster);
    delete(&cluster, &kept);
    back_up(&cluster, "tuesday");
    let nodes = nodes(&cluster);
    nodes
        .iter()
        .for_each(|node| restore(&cluster, node, (&cluster, "monday")));
    up(&cluster);
    let saved = kept.save(&kept.cancellations(0..2));
    delete(&cluster, &deleted);
    act(&cluster, &nodes);
    expect_only(&cluster, &kept, &saved, &deleted);
}

#[test]
fn a_copy_from_before_a_whole_restore_is_refused() {
    for (start, size, count) in CASES {
        after_a_whole_restore(size, |cluster, nodes| {
            expect_refusal(cluster, &nodes[..count], start, (cluster, "tuesday"))
        });
    }
}

#[test]
fn such_copies_are_refused_on_every_node_two_at_a_time() {
    after_a_whole_restore(7, |cluster, nodes| {
        for pair in nodes.chunks(2) {
            expect_refusal(cluster, pair, Start::Last, (cluster, "tuesday"));
        }
    });
}

#[test]
fn so_is_that_of_a_node_that_has_never_voted_until_it_is_readmitted() {
    after_a_whole_restore(12, |cluster, nodes| {
        let has_no_log = |node: &&String| {
            contents(&folder(cluster, node, "tuesday/control"))
                .values()
                .all(Vec::is_empty)
        };
        let node = nodes.iter().find(has_no_log).unwrap();
        // Until the restored voters start again, it passes for the last copy of a backup that was made in turn.
        expect_success(cluster.down());
        up(cluster);
        expect_refusal(
            cluster,
            std::slice::from_ref(node),
            Start::Last,
            (cluster, "tuesday"),
        );

        cluster.kill(node);
        restore(cluster, node, (cluster, "tuesday"));
        expect_failure(cluster.try_up(12), 2, "cluster recover --readmit");
        succeed(&mut cluster.command(&["cluster", "recover", "--readmit"]));
        up(cluster);
    });
}

/// Five voters elect no leader until the fifth answers, which it must not do by taking their log.
#[test]
fn so_is_one_without_a_log_that_the_other_voters_wait_for() {
    after_a_whole_restore(5, |cluster, nodes| {
        for log in contents(&folder(cluster, "node0", "tuesday/control")).keys() {
            std::fs::write(log, "").unwrap();
        }
        expect_refusal(cluster, &nodes[..1], Start::Together, (cluster, "tuesday"));
    });
}

#[test]
fn so_is_a_copy_that_has_run_apart_even_if_the_cluster_has_stood_still() {
    let most = [(Start::Together, 3, 2), (Start::First, 5, 3)];
    for (start, size, count) in CASES.into_iter().chain(most) {
        let (cluster, other) = (Cluster::new(size), Cluster::unstarted());
        let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
        let saved = kept.save(&kept.cancellations(0..2));
        delete(&cluster, &deleted);
        expect_success(cluster.down());
        copy(&cluster.path("."), &other.path(""));
        up(&other);
        succeed(&mut other.command(&["cluster", "delete", kept.field("job")]));
        expect_success(other.down());
        // As when the kill has cut the job's removal short.
        let rest = folder(&other, "node0", "data/groups/1.removed");
        std::fs::create_dir(&rest).unwrap();
        std::fs::write(rest.join("log"), "").unwrap();
        if start == Start::Last {
            up(&cluster);
        }
        expect_refusal(&cluster, &nodes(&cluster)[..count], start, (&other, "data"));
        expect_only(&cluster, &kept, &saved, &deleted);
    }
}

/// The disks show two histories, and nothing tells which is the cluster's. So neither goes on.
#[test]
fn most_folders_moved_back_after_a_whole_restore_delete_no_job() {
    for (size, count) in [(5, 3), (3, 2)] {
        after_a_whole_restore(size, |cluster, nodes| {
            back_up(cluster, "wednesday");
            nodes[..count]
                .iter()
                .for_each(|node| restore(cluster, node, (cluster, "tuesday")));
            expect_failure(cluster.try_up(size), 2, "from another history");
            expect_success(cluster.down());
            nodes[..count]
                .iter()
                .for_each(|node| restore(cluster, node, (cluster, "wednesday")));
            up(cluster);
        });
    }
}

/// The operator has no copy of this history, so the other history's nodes start empty.
#[test]
fn most_folders_from_another_history_are_emptied_and_the_cluster_is_recovered_whole() {
    for (size, count) in [(5, 3), (3, 2)] {
        after_a_whole_restore(size, |cluster, nodes| {
            expect_success(wait(cluster, "1m"));
            expect_success(cluster.down());
            (nodes[..count].iter()).for_each(|node| restore(cluster, node, (cluster, "tuesday")));
            expect_failure(cluster.try_up(size), 2, "from another history");
            expect_success(cluster.down());
            for node in &nodes[..count] {
                std::fs::remove_dir_all(folder(cluster, node, "data")).unwrap();
            }
            let running = Vec::from_iter(nodes.iter().map(|node| cluster.run(node)));
            succeed(&mut cluster.command(&["cluster", "recover"]));
            expect_success(wait(cluster, "1m"));
            drop(running);
            up(cluster);
        });
    }
}

#[test]
fn nor_do_they_if_they_start_before_the_others_or_beside_them() {
    for (start, size, count) in [
        (Start::LongBefore, 5, 3),
        (Start::LongBefore, 3, 2),
        (Start::Last, 3, 2),
    ] {
        after_a_whole_restore(size, |cluster, nodes| {
            let (foreign, own) = nodes.split_at(count);
            back_up(cluster, "wednesday");
            if start == Start::Last {
                up(cluster);
                foreign.iter().for_each(|node| cluster.kill(node));
            }
            foreign
                .iter()
                .for_each(|node| restore(cluster, node, (cluster, "tuesday")));
            let mut running = Vec::from_iter(foreign.iter().map(|node| cluster.run(node)));
            start.wait(cluster, foreign, &mut running);
            running.extend(
                own.iter()
                    .filter(|_| start != Start::Last)
                    .map(|node| cluster.run(node)),
            );
            sleep(GIVING_UP);
            assert!(cluster.status()["control"]["leader"].is_null());
            drop(running);
            foreign
                .iter()
                .for_each(|node| restore(cluster, node, (cluster, "wednesday")));
            up(cluster);
        });
    }
}

/// Exchanges the very folders `data` and `apart` of the stopped `nodes`.
fn swap(cluster: &Cluster, nodes: &[String]) {
    for node in nodes {
        for (from, to) in [("data", "aside"), ("apart", "data"), ("aside", "apart")] {
            std::fs::rename(folder(cluster, node, from), folder(cluster, node, to)).unwrap();
        }
    }
}

/// Stops a cluster, has a copy of it `run_apart` with the same keys and addresses, and puts the first `count` of
/// its folders among the cluster's own. Their logs are plain continuations of the others'.
fn expect_refusal_with_own_keys(
    (start, size, count): (Start, usize, usize),
    run_apart: impl FnOnce(&Cluster, &Group),
) {
    let cluster = Cluster::new(size);
    let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
    let saved = kept.save(&kept.cancellations(0..2));
    delete(&cluster, &deleted);
    back_up(&cluster, "apart");
    let nodes = nodes(&cluster);
    swap(&cluster, &nodes);
    run_apart(&cluster, &kept);
    expect_success(cluster.down());
    swap(&cluster, &nodes);
    if start == Start::Last {
        up(&cluster);
    }
    expect_refusal(&cluster, &nodes[..count], start, (&cluster, "apart"));
    expect_only(&cluster, &kept, &saved, &deleted);
}

#[test]
fn a_folder_that_ran_apart_with_the_keys_of_a_stopped_cluster_deletes_no_job() {
    for case in [
        (Start::Together, 3, 1),
        (Start::LongBefore, 5, 2),
        (Start::Together, 3, 2),
        (Start::Together, 7, 1),
    ] {
        expect_refusal_with_own_keys(case, |cluster, kept| {
            up(cluster);
            delete(cluster, kept);
        });
    }
}

#[test]
fn nor_does_one_that_was_recovered_alone_and_so_needs_no_other_voter() {
    expect_refusal_with_own_keys((Start::Last, 5, 1), |cluster, kept| {
        let _alone = cluster.run("node0");
        succeed(&mut cluster.command(&["cluster", "recover"]));
        succeed(&mut cluster.command(&["cluster", "delete", kept.field("job")]));
    });
}

#[test]
fn nor_do_two_very_folders_of_four_that_were_recovered_together() {
    let cluster = Cluster::new(5);
    let (kept, nodes) = (cluster.create_pairs(2), nodes(&cluster));
    back_up(&cluster, "apart");
    swap(&cluster, &nodes[..4]);
    let copies = Vec::from_iter(nodes[..4].iter().map(|it| cluster.run(it)));
    succeed(&mut cluster.command(&["cluster", "recover"]));
    let voters = || Some(cluster.status()["control"]["voters"].as_array()?.len());
    eventually("all four vote", || voters() == Some(4));
    delete_in(&cluster, kept.field("job"), false);
    drop(copies);
    swap(&cluster, &nodes[2..4]);

    // The voter that was given up comes last, and its word decides.
    let mut running = Vec::from_iter(nodes[..4].iter().map(|it| cluster.run(it)));
    Start::First.wait(&cluster, &nodes, &mut running);
    running.push(cluster.run(&nodes[4]));
    for Node(process) in &mut running[..2] {
        eventually("the node stops", || process.try_wait().unwrap().is_some());
        assert_eq!(process.wait().unwrap().code(), Some(2));
    }
    drop(running);
    swap(&cluster, &nodes[..2]);
    up(&cluster);
    assert_eq!(jobs(&cluster), [kept.field("job")]);
}

#[test]
fn nor_does_one_that_a_whole_restore_has_passed_over_and_that_starts_with_the_rest() {
    let cluster = Cluster::new(5);
    let kept = cluster.create_pairs(1);
    back_up(&cluster, "monday");
    up(&cluster);
    delete(&cluster, &kept);
    expect_success(cluster.down());
    (nodes(&cluster)[1..].iter()).for_each(|node| restore(&cluster, node, (&cluster, "monday")));
    expect_failure(cluster.try_up(5), 2, "from another history");
    restore(&cluster, "node0", (&cluster, "monday"));
    up(&cluster);
    assert_eq!(jobs(&cluster), [kept.field("job")]);
}

/// The disks go back in place, as with a snapshot of the file system.
#[test]
fn a_deletion_outlives_old_disks_on_one_or_two_of_three_nodes() {
    for count in [1, 2] {
        let cluster = Cluster::new(3);
        let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
        back_up(&cluster, "monday");
        up(&cluster);
        let saved = kept.save(&kept.cancellations(0..2));
        delete(&cluster, &deleted);
        expect_success(cluster.down());
        for node in &nodes(&cluster)[..count] {
            copy(
                &folder(&cluster, node, "monday/."),
                &folder(&cluster, node, "data"),
            );
        }
        up(&cluster);
        expect_only(&cluster, &kept, &saved, &deleted);
    }
}

#[test]
fn a_node_that_has_missed_a_whole_restore_deletes_no_job_again() {
    miss_a_whole_restore(back_up);
}

#[test]
fn a_node_that_has_missed_a_restore_from_copies_made_in_turn_deletes_no_job_again() {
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

fn miss_a_whole_restore(back_up_as: fn(&Cluster, &str)) {
    let cluster = Cluster::new(6);
    let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
    delete(&cluster, &deleted);
    back_up_as(&cluster, "monday");
    up(&cluster);
    delete(&cluster, &kept);
    back_up(&cluster, "tuesday");
    let running = Vec::from_iter(nodes(&cluster)[..5].iter().map(|node| {
        restore(&cluster, node, (&cluster, "monday"));
        cluster.run(node)
    }));
    eventually("they wait for the sixth", || {
        let status = cluster.command(&["status", "--json"]).output().unwrap();
        let status: serde_json::Value = serde_json::from_slice(&status.stdout).unwrap_or_default();
        status["control"]["missing_voters"] == serde_json::json!(["node5"])
    });
    succeed(&mut cluster.command(&["cluster", "recover"]));
    succeed(&mut cluster.command(&["jobs", "--timeout=1m"]));
    assert!(strings(&cluster.status()["control"]["voters"]).len() >= 5);
    let saved = kept.save(&kept.cancellations(0..2));
    drop(running);
    expect_failure(cluster.try_up(6), 2, "from another history");
    std::fs::remove_dir_all(folder(&cluster, "node5", "data")).unwrap();
    up(&cluster);
    expect_only(&cluster, &kept, &saved, &deleted);
}

#[test]
fn a_deletion_outlives_the_move_of_its_holders_folders() {
    let cluster = Cluster::new(5);
    let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
    let (saved, nodes) = (kept.save(&kept.cancellations(0..2)), nodes(&cluster));
    cluster.kill(&nodes[0]);
    delete_in(&cluster, deleted.field("job"), true);
    expect_success(cluster.down());
    for node in &nodes[1..] {
        let [data, moved] = ["data", "moved"].map(|name| folder(&cluster, node, name));
        std::fs::rename(&data, &moved).unwrap();
        std::os::unix::fs::symlink(moved, data).unwrap();
    }
    let mut running = vec![cluster.run(&nodes[0])];
    eventually("it listens", || {
        wait(&cluster, "0s").status.code() == Some(1)
    });
    running.extend(nodes[1..].iter().map(|node| cluster.run(node)));
    expect_success(wait(&cluster, "1m"));
    // The node that was down has had it hidden again.
    cluster.purge(deleted.field("job"));
    expect_only(&cluster, &kept, &saved, &deleted);
}

/// Deletes a job, and has `damage` done to each file of control's log on `count` of the stopped nodes.
fn expect_deletion_to_outlive((size, count): (usize, usize), damage: fn(&mut Vec<u8>)) {
    let cluster = Cluster::new(size);
    let (kept, deleted) = (cluster.create_pairs(2), cluster.create_pairs(1));
    let saved = kept.save(&kept.cancellations(0..2));
    delete(&cluster, &deleted);
    expect_success(cluster.down());
    up(&cluster);
    expect_success(cluster.down());
    let nodes = nodes(&cluster);
    for node in &nodes[..count] {
        for (path, mut bytes) in contents(&folder(&cluster, node, "data/control")) {
            damage(&mut bytes);
            std::fs::write(path, bytes).unwrap();
        }
    }
    let _running = Vec::from_iter(nodes.iter().map(|node| cluster.run(node)));
    // It does nothing if control has found a leader by itself.
    succeed(&mut cluster.command(&["cluster", "recover"]));
    expect_success(wait(&cluster, "1m"));
    expect_only(&cluster, &kept, &saved, &deleted);
}

#[test]
fn a_deletion_outlives_damage_to_three_logs() {
    expect_deletion_to_outlive((5, 3), |bytes| {
        bytes.iter_mut().skip(100).for_each(|it| *it = 0x5a)
    });
}

#[test]
fn a_deletion_outlives_two_logs_of_four_that_are_cut_to_nothing() {
    expect_deletion_to_outlive((4, 2), Vec::clear);
}

fn delete_in(cluster: &Cluster, job: &str, purges: bool) {
    succeed(&mut cluster.command(&["cluster", "delete", job, "--timeout=1m"]));
    if purges {
        cluster.purge(job);
    }
}

/// Finishes a job, and stops the cluster with a copy of each folder in `apart`. `pass_for_it` has that copy delete
/// the job, and purge it or not, and starts the cluster so that no disk shows it. The result must still be had back.
fn expect_job_to_be_set_aside(size: usize, pass_for_it: impl Fn(&Cluster, &str, bool)) {
    for purges in [false, true] {
        let cluster = Cluster::searching(size);
        generate(&cluster, "a.qasm", "1k");
        let job = Submitted::new(&cluster, &["--time=10m"]);
        job.improves_on(i64::MAX);
        expect_success(job.run("stop"));
        expect_success(job.fetch("before"));
        back_up(&cluster, "apart");

        pass_for_it(&cluster, &job.id, purges);
        let expect_no_job = || {
            assert_eq!(jobs(&cluster), [""; 0]);
            expect_failure(job.fetch("none"), 2, "deleted");
        };
        expect_no_job();
        assert!(is_set_aside(&cluster, &job.id));

        succeed(&mut cluster.command(&["cluster", "undelete", &job.id]));
        eventually("the job is fetched", || job.fetch("after").status.success());
        let [before, after] = ["before", "after"].map(|it| submitted::contents(&cluster.path(it)));
        assert!(before == after);
        expect_success(wait(&cluster, "1m"));
        assert_eq!(jobs(&cluster), [job.id.as_str()]);
        delete_in(&cluster, &job.id, true);
        expect_success(wait(&cluster, "1m"));
        expect_no_job();
        let is_empty = |it: &String| has_no_group(&cluster, it);
        eventually("the job's folders are gone", || {
            nodes(&cluster).iter().all(is_empty)
        });
    }
}

/// The same disks are left if the cluster itself was recovered from one node's backup.
#[test]
fn a_recovered_copy_that_starts_first_loses_no_job() {
    expect_job_to_be_set_aside(5, |cluster, job, purges| {
        swap(cluster, &nodes(cluster)[..1]);
        let mut running = vec![cluster.run("node0")];
        succeed(&mut cluster.command(&["cluster", "recover"]));
        delete_in(cluster, job, purges);
        running.extend(nodes(cluster)[1..].iter().map(|it| cluster.run(it)));
        expect_success(wait(cluster, "1m"));
        drop(running);
        up(cluster);
    });
}

/// The same disks are left if two of the cluster's three nodes are restored.
#[test]
fn nor_does_the_very_folder_of_a_copy_among_two_restored_backups() {
    expect_job_to_be_set_aside(3, |cluster, job, purges| {
        let nodes = nodes(cluster);
        swap(cluster, &nodes);
        up(cluster);
        delete_in(cluster, job, purges);
        expect_success(cluster.down());
        (nodes[1..].iter()).for_each(|node| restore(cluster, node, (cluster, "apart")));
        up(cluster);
    });
}

/// No file shows that the last is not the one that has run meanwhile, as with a snapshot of a volume.
#[test]
fn a_node_sets_jobs_aside_whose_purge_it_has_missed_or_has_followed_on_another_folder() {
    let cluster = Cluster::new(4);
    let (missed, doubtful) = (cluster.create_pairs(1), cluster.create_pairs(2));
    let nodes = nodes(&cluster);
    cluster.kill("node3");
    delete_in(&cluster, missed.field("job"), true);
    up(&cluster);
    assert!(is_set_aside(&cluster, missed.field("job")));
    cluster.purge(missed.field("job"));
    eventually("it is removed", || !missed.folder("node3").exists());

    back_up(&cluster, "apart");
    swap(&cluster, &nodes);
    up(&cluster);
    delete(&cluster, &doubtful);
    expect_success(cluster.down());
    swap(&cluster, &nodes[3..]);
    up(&cluster);
    assert!(is_set_aside(&cluster, doubtful.field("job")));
    assert!(doubtful.folder("node3").join("log").exists());
}

/// Nothing tells it whether the others are the cluster, or a copy with its keys. It has all that is left of the job.
#[test]
fn a_node_that_was_only_down_keeps_a_job_that_was_purged_meanwhile() {
    let cluster = Cluster::searching(5);
    generate(&cluster, "a.qasm", "1k");
    let job = Submitted::new(&cluster, &["--time=10m"]);
    expect_success(job.run("stop"));
    expect_success(job.fetch("before"));
    expect_success(wait(&cluster, "1m"));
    cluster.kill("node4");
    delete_in(&cluster, &job.id, true);
    let is_empty = |it: &String| has_no_group(&cluster, it);
    eventually("the others have removed it", || {
        nodes(&cluster)[..4].iter().all(is_empty)
    });

    up(&cluster);
    assert_eq!(jobs(&cluster), [""; 0]);
    eventually("it is repaired", || !nodes(&cluster).iter().any(is_empty));
    succeed(&mut cluster.command(&["cluster", "undelete", &job.id]));
    expect_success(job.fetch("after"));
    let [before, after] = ["before", "after"].map(|it| submitted::contents(&cluster.path(it)));
    assert!(before == after);
}
