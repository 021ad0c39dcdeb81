//! Restores between one deletion of a job and the next step.

use super::*;
use crate::operator::copy;

/// Copies every data folder.
fn back_up(cluster: &Cluster) {
    expect_success(wait(cluster, "2m"));
    expect_success(cluster.down());
    for folder in FIVE.map(|node| cluster.path(node)) {
        copy(&folder.join("data"), &folder.join("backup"));
    }
    cluster.up(5);
}

/// Gives the stopped `node` its copy.
fn put_back(cluster: &Cluster, node: &str) {
    let folder = cluster.path(node);
    fs::remove_dir_all(folder.join("data")).unwrap();
    copy(&folder.join("backup"), &folder.join("data"));
}

/// Restores `nodes` one at a time, as the manual says.
fn restore_in_turn(cluster: &Cluster, nodes: &[&str]) {
    for node in nodes {
        expect_success(wait(cluster, "2m"));
        cluster.kill(node);
        put_back(cluster, node);
        cluster.up(5);
    }
}

#[test]
fn another_deletion_stands_that_only_two_disks_still_have() {
    let cluster = Cluster::new(5);
    let [wanted, other] = [2, 3].map(|pairs| cluster.create_pairs(pairs));
    delete(&cluster, wanted.field("job"));
    back_up(&cluster);
    expect_success(wait(&cluster, "2m"));
    cluster.kill_all(&FIVE[3..]);
    delete(&cluster, other.field("job"));
    expect_success(cluster.down());
    put_back(&cluster, "node0");
    undelete_by_file(5, &cluster, wanted.field("job"));
    assert_eq!(jobs(&cluster), [wanted.field("job")]);
}

/// They are the only three that had saved its diffs.
#[test]
fn a_job_is_whole_though_three_disks_were_restored_while_it_was_deleted() {
    for copies_have_it in [true, false] {
        let cluster = Cluster::new(5);
        let early = copies_have_it.then(|| cluster.create_pairs(2));
        back_up(&cluster);
        let group = early.unwrap_or_else(|| cluster.create_pairs(2));
        expect_success(wait(&cluster, "2m"));
        cluster.kill_all(&FIVE[3..]);
        let saved = group.save(&group.cancellations(0..2));
        delete(&cluster, group.field("job"));
        cluster.up(5);
        restore_in_turn(&cluster, &NODES);
        undelete(&cluster, group.field("job"));
        expect_whole(&cluster, &group, &saved);
    }
}

#[test]
fn copies_from_an_earlier_deletion_do_not_bring_a_job_back_older() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    delete(&cluster, group.field("job"));
    back_up(&cluster);
    undelete(&cluster, group.field("job"));
    let saved = group.save(&group.cancellations(0..2));
    delete(&cluster, group.field("job"));
    restore_in_turn(&cluster, &FIVE);
    undelete(&cluster, group.field("job"));
    expect_whole(&cluster, &group, &saved);
}

#[test]
fn a_job_stays_back_when_an_absent_node_returns_beside_copies_that_have_it_deleted() {
    let cluster = Cluster::new(5);
    let (group, [first, second, .., absent]) = (cluster.create_pairs(2), FIVE);
    delete(&cluster, group.field("job"));
    back_up(&cluster);
    cluster.kill(absent);
    undelete(&cluster, group.field("job"));
    let saved = group.save(&group.cancellations(0..2));
    cluster.kill_all(&[first, second]);
    [first, second].iter().for_each(|it| put_back(&cluster, it));
    cluster.up(5);
    expect_whole(&cluster, &group, &saved);
}

/// Its log is the latest, so it may be taken for the cluster's, beside restored nodes. Or it is refused.
#[test]
fn a_node_that_hangs_through_a_whole_restore_loses_no_job() {
    for nodes in [&NODES[..], &FIVE] {
        let cluster = Cluster::new(nodes.len());
        let (group, (hung, others)) = (cluster.create_pairs(2), nodes.split_last().unwrap());
        let saved = group.save(&group.cancellations(0..2));
        expect_success(cluster.down());
        for folder in nodes.iter().map(|node| cluster.path(node)) {
            copy(&folder.join("data"), &folder.join("backup"));
        }
        cluster.up(nodes.len());
        delete(&cluster, group.field("job"));
        expect_success(wait(&cluster, "2m"));
        // The others are restored while it cannot be stopped.
        cluster.signal(hung, SIGSTOP);
        cluster.kill_all(others);
        others.iter().for_each(|node| put_back(&cluster, node));
        cluster.signal(hung, SIGCONT);
        let options = ["--node", hung, "--timeout=3s"];
        let outcome = group.store("save", &options, &group.cancellations(0..1));
        assert_eq!(outcome[0]["status"], "unknown", "{outcome:?}");

        if !cluster.try_up(nodes.len()).status.success() {
            cluster.await_exit(hung);
            put_back(&cluster, hung);
            cluster.up(nodes.len());
        }
        expect_success(try_undelete(&cluster, group.field("job")));
        expect_whole(&cluster, &group, &saved);
    }
}
