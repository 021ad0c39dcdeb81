//! Restores between one deletion of a job and the next step.

use std::process::Command;

use super::*;
use crate::operator::copy;
use crate::operator::forks::is_set_aside;

/// Copies every data folder.
fn back_up(cluster: &Cluster, nodes: &[&str]) {
    expect_success(wait(cluster, "2m"));
    expect_success(cluster.down());
    for folder in nodes.iter().map(|node| cluster.path(node)) {
        copy(&folder.join("data"), &folder.join("backup"));
    }
    cluster.up(nodes.len());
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

/// Demands that `group` is whole, at worst after an undeletion that `status` has advised.
fn expect_listed_or_named(cluster: &Cluster, group: &Group, saved: &[Value]) {
    let job = group.field("job");
    if !jobs(cluster).contains(&job.into()) {
        assert!(is_set_aside(cluster, job), "it would be purged unseen");
        undelete(cluster, job);
    }
    expect_whole(cluster, group, saved);
}

#[test]
fn a_whole_restore_names_and_keeps_a_job_that_was_undeleted_after_the_backup() {
    restore_all_after_an_undeletion(put_back);
}

/// The same, but for the files `spared`, as `rsync -a --delete` does if those are unchanged.
fn put_back_all_but(spared: &[&str], cluster: &Cluster, node: &str) {
    let [data, backup] = ["data", "backup"].map(|it| cluster.path(node).join(it));
    let others = |folder: &std::path::Path| {
        let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
        let others = entries.filter(|it| spared.iter().all(|name| it.file_name() != *name));
        Vec::from_iter(others.map(|it| it.path()))
    };
    succeed(Command::new("rm").arg("-r").args(others(&data)));
    succeed(Command::new("cp").arg("-a").args(others(&backup)).arg(data));
}

#[test]
fn so_does_one_that_leaves_the_unchanged_file_owner_alone() {
    restore_all_after_an_undeletion(|cluster, node| put_back_all_but(&["owner"], cluster, node));
}

/// That file is unchanged if a node has voted for the undeletion, and was stopped before its first orders.
#[test]
fn so_does_one_that_also_leaves_the_file_member_alone() {
    restore_all_after_an_undeletion(|cluster, node| {
        let [member, old] = ["data/member", "backup/member"].map(|it| cluster.path(node).join(it));
        fs::write(&member, fs::read(old).unwrap()).unwrap();
        let file = fs::File::open(member).unwrap();
        let made = file.metadata().unwrap().created().unwrap();
        file.set_modified(made).unwrap();
        put_back_all_but(&["owner", "member"], cluster, node);
    });
}

#[test]
fn so_does_one_with_an_empty_folder_whichever_node_leads() {
    restore_all_after_an_undeletion(|cluster, node| match node {
        "node0" => fs::remove_dir_all(cluster.path(node).join("data")).unwrap(),
        _ => put_back(cluster, node),
    });
}

fn restore_all_after_an_undeletion(put_back: fn(&Cluster, &str)) {
    let (cluster, nodes) = (Cluster::new(3), ["node0", "node1", "node2"]);
    let group = cluster.create_pairs(2);
    let (job, saved) = (group.field("job"), group.save(&group.cancellations(0..2)));
    delete(&cluster, job);
    std::thread::sleep(std::time::Duration::from_secs(2));
    back_up(&cluster, &nodes);
    undelete(&cluster, job);
    expect_success(cluster.down());
    nodes.iter().for_each(|it| put_back(&cluster, it));
    cluster.up(3);
    expect_success(wait(&cluster, "2m"));
    expect_listed_or_named(&cluster, &group, &saved);
}

#[test]
fn another_deletion_stands_that_only_two_disks_still_have() {
    let cluster = Cluster::new(5);
    let [wanted, other] = [2, 3].map(|pairs| cluster.create_pairs(pairs));
    delete(&cluster, wanted.field("job"));
    back_up(&cluster, &FIVE);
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
        back_up(&cluster, &FIVE);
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
    back_up(&cluster, &FIVE);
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
    back_up(&cluster, &FIVE);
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
        back_up(&cluster, nodes);
        delete(&cluster, group.field("job"));
        await_deletion(&group, hung);
        // The others are restored while it cannot be stopped.
        cluster.signal(hung, SIGSTOP);
        cluster.kill_all(others);
        others.iter().for_each(|node| put_back(&cluster, node));
        cluster.signal(hung, SIGCONT);
        let options = ["--node", hung, "--timeout=3s"];
        let outcome = group.store("save", &options, &group.cancellations(0..1));
        assert_eq!(outcome[0]["status"], "unknown", "{outcome:?}");
        assert!(
            outcome[0]["error"]
                .to_string()
                .contains("takes the job for deleted"),
            "{outcome:?}"
        );

        if !cluster.try_up(nodes.len()).status.success() {
            cluster.await_exit(hung);
            put_back(&cluster, hung);
            cluster.up(nodes.len());
        }
        expect_listed_or_named(&cluster, &group, &saved);
    }
}

/// They look like originals. Either some nodes are refused, and those folders go again, or the job is only hidden.
#[test]
fn the_very_folders_that_a_whole_restore_replaced_lose_no_job() {
    for (nodes, count) in [(&NODES[..], 2), (&FIVE, 2), (&FIVE, 3)] {
        let cluster = Cluster::new(nodes.len());
        let (group, moved) = (cluster.create_pairs(2), &nodes[..count]);
        let rename = |node: &str, from, to| {
            fs::rename(cluster.path(node).join(from), cluster.path(node).join(to)).unwrap()
        };
        back_up(&cluster, nodes);
        delete(&cluster, group.field("job"));
        expect_success(cluster.down());
        for node in nodes {
            rename(node, "data", "replaced");
            copy(
                &cluster.path(node).join("backup"),
                &cluster.path(node).join("data"),
            );
        }
        cluster.up(nodes.len());
        let saved = group.save(&group.cancellations(0..2));
        group.expect_contents(nodes, &saved);
        expect_success(cluster.down());

        for node in moved {
            rename(node, "data", "own");
            rename(node, "replaced", "data");
        }
        let started = cluster.try_up(nodes.len());
        if !started.status.success() {
            expect_failure(started, 2, "from another history");
            expect_success(cluster.down());
            for node in moved {
                rename(node, "data", "replaced");
                rename(node, "own", "data");
            }
            cluster.up(nodes.len());
        }
        expect_listed_or_named(&cluster, &group, &saved);
    }
}

fn miss_a_whole_restore(nodes: &[&str]) {
    let cluster = Cluster::new(nodes.len());
    let (group, (hung, others)) = (cluster.create_pairs(1), nodes.split_last().unwrap());
    back_up(&cluster, nodes);
    delete(&cluster, group.field("job"));
    await_deletion(&group, hung);
    cluster.signal(hung, SIGSTOP);
    cluster.kill_all(others);
    others.iter().for_each(|node| put_back(&cluster, node));
    let _running = Vec::from_iter(others.iter().map(|node| cluster.run(node)));
    cluster.signal(hung, SIGCONT);
    expect_success(wait(&cluster, "1m"));
    assert_eq!(
        jobs(&cluster),
        [group.field("job")],
        "the job stays deleted"
    );
}

fn await_deletion(group: &Group, node: &str) {
    eventually("it has the deletion", || {
        let digest = group.store("digest", &["--node", node, "--timeout=1s"], &[]);
        digest[0]["error"].to_string().contains("deleted")
    });
}

/// The same disks are left by a restore of two nodes, after which deleted jobs must stay deleted.
#[test]
#[should_panic(expected = "the job stays deleted")]
fn known_issue_a_whole_restore_of_three_nodes_that_misses_one_keeps_its_deletions() {
    miss_a_whole_restore(&NODES);
}

/// Control goes on from the latest log, which is that of the node that was missed.
#[test]
#[should_panic(expected = "the job stays deleted")]
fn known_issue_a_whole_restore_of_five_nodes_that_misses_one_keeps_its_deletions() {
    miss_a_whole_restore(&FIVE);
}
