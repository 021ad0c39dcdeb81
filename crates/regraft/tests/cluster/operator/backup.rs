//! Backing up data folders, and starting from the copies.

use super::{copy, expect_failure, expect_success, items, join, states, wait};
use crate::harness::{Cluster, eventually, strings, succeed};
use crate::jobs::submitted::{Submitted, generate};

const NODES: [&str; 5] = ["node0", "node1", "node2", "node3", "node4"];

fn back_up(cluster: &Cluster, node: &str) {
    let backup = cluster.path(&format!("{node}.backup"));
    copy(&cluster.path(node).join("data"), &backup);
}

fn restore(cluster: &Cluster, node: &str) {
    let data = cluster.path(node).join("data");
    std::fs::remove_dir_all(&data).unwrap();
    copy(&cluster.path(&format!("{node}.backup")), &data);
}

#[test]
fn nodes_that_start_from_old_copies_two_at_a_time_lose_nothing() {
    let cluster = Cluster::new(5);
    let (group, doomed) = (cluster.create_pairs(10), cluster.create_pairs(1));
    let mut saved = group.save(&group.cancellations(0..5));
    for node in NODES {
        cluster.kill(node);
        back_up(&cluster, node);
        cluster.up(5);
    }
    saved.extend(group.save(&group.cancellations(5..10)));
    succeed(&mut cluster.command(&["cluster", "delete", doomed.field("job")]));

    for pair in NODES.chunks(2) {
        for node in pair {
            cluster.kill(node);
            restore(&cluster, node);
        }
        cluster.up(5);
        expect_success(wait(&cluster, "1m"));
    }
    group.expect_contents(&NODES, &saved);
    assert_eq!(items(&cluster.status()["circuits"]).len(), 1);
}

#[test]
fn a_whole_cluster_goes_back_to_its_backup_even_without_two_of_the_copies() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(10);
    let mut saved = group.save(&group.cancellations(0..5));
    expect_success(cluster.down());
    NODES.iter().for_each(|node| back_up(&cluster, node));
    cluster.up(5);
    group.save(&group.cancellations(5..7));

    expect_success(cluster.down());
    NODES[2..].iter().for_each(|node| restore(&cluster, node));
    for node in &NODES[..2] {
        std::fs::remove_dir_all(cluster.path(node)).unwrap();
    }
    cluster.up(5);
    saved.extend(group.save(&group.cancellations(7..10)));
    group.expect_contents(&NODES, &saved);
}

#[test]
fn new_keys_keep_every_job_and_shut_out_the_old_ones() {
    let (cluster, fresh) = (Cluster::new(3), Cluster::new(1));
    let group = cluster.create_pairs(2);
    let saved = group.save(&group.cancellations(0..2));
    expect_success(cluster.down());
    std::fs::rename(cluster.path("keys"), cluster.path("old")).unwrap();
    copy(&fresh.path("keys"), &cluster.path("keys"));
    cluster.up(3);
    group.expect_contents(&NODES[..3], &saved);

    std::fs::rename(
        cluster.path("old/client.pem"),
        cluster.path("keys/client.pem"),
    )
    .unwrap();
    assert_eq!(wait(&cluster, "0s").status.code(), Some(2));
}

/// The only log of control that is left is older than the job.
#[test]
fn a_job_that_control_has_lost_is_listed_again_and_can_be_deleted_and_had_back() {
    let cluster = Cluster::new(5);
    expect_success(cluster.down());
    NODES.iter().for_each(|node| back_up(&cluster, node));
    cluster.up(5);
    let group = cluster.create_pairs(1);
    let saved = group.save(&group.cancellations(0..1));
    expect_success(wait(&cluster, "1m"));

    expect_success(cluster.down());
    restore(&cluster, "node0");
    for node in &NODES[1..] {
        std::fs::remove_dir_all(cluster.path(node).join("data/control")).unwrap();
    }
    let _nodes = NODES.map(|node| cluster.run(node));
    succeed(&mut cluster.command(&["cluster", "recover"]));
    let expect_whole = || {
        expect_success(wait(&cluster, "1m"));
        assert_eq!(super::jobs(&cluster), [group.field("job")]);
        group.expect_contents(&NODES, &saved);
        assert_eq!(group.best()["stale"], false);
    };
    expect_whole();
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    expect_success(wait(&cluster, "1m"));
    succeed(&mut cluster.command(&["cluster", "undelete", group.field("job")]));
    expect_whole();
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    cluster.purge(group.field("job"));
    crate::harness::eventually("its folders are gone", || {
        NODES.iter().all(|node| !group.folder(node).exists())
    });
}

#[test]
fn a_job_that_control_has_lost_comes_back_with_its_name_and_keep() {
    let cluster = Cluster::searching(5);
    expect_success(cluster.down());
    back_up(&cluster, "node0");
    cluster.up(5);
    generate(&cluster, "a.qasm", "1k");
    let job = Submitted::new(&cluster, &["--time=10m", "--name=night", "--keep=1d"]);
    expect_success(job.run("stop"));
    expect_success(job.run("wait"));
    expect_success(wait(&cluster, "1m"));

    expect_success(cluster.down());
    restore(&cluster, "node0");
    for node in &NODES[1..] {
        std::fs::remove_dir_all(cluster.path(node).join("data/control")).unwrap();
    }
    let _nodes = NODES.map(|node| cluster.run(node));
    succeed(&mut cluster.command(&["cluster", "recover"]));
    eventually("it is adopted", || job.run("jobs").status.success());
    let status = job.status();
    assert!(
        status["name"] == "night" && status["keep_seconds"] == 86_400.0,
        "the job has lost its terms"
    );
}

#[test]
fn copies_that_were_made_one_at_a_time_restore_a_whole_cluster() {
    let cluster = Cluster::new(11);
    let group = cluster.create_pairs(1);
    let saved = group.save(&group.cancellations(0..1));
    let status = cluster.status();
    let mut nodes = Vec::from_iter((0..11).map(|it| format!("node{it}")));
    nodes.sort_by_key(|it| !strings(&status["control"]["voters"]).contains(&it.as_str()));
    for node in &nodes {
        cluster.kill(node);
        back_up(&cluster, node);
        cluster.up(11);
    }
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));

    expect_success(cluster.down());
    nodes.iter().for_each(|node| restore(&cluster, node));
    cluster.up(11);
    group.expect_contents(&group.replicas(), &saved);
}

#[test]
fn a_whole_restore_takes_the_copy_of_a_node_with_no_vote_that_is_later_than_all_logs() {
    let cluster = Cluster::new(8);
    let group = cluster.create_pairs(1);
    let saved = group.save(&group.cancellations(0..1));
    let other = cluster.create_pairs(2);
    expect_success(wait(&cluster, "2m"));
    let status = cluster.status();
    let nodes = Vec::from_iter((0..8).map(|it| format!("node{it}")));
    let votes = |it: &&String| strings(&status["control"]["voters"]).contains(&it.as_str());
    let last = nodes.iter().find(|it| !votes(it)).unwrap();
    expect_success(cluster.down());
    (nodes.iter().filter(votes)).for_each(|it| back_up(&cluster, it));
    cluster.up(8);
    succeed(&mut cluster.command(&["cluster", "delete", other.field("job")]));
    // So it has followed that.
    cluster.kill(last);
    cluster.up(8);
    expect_success(wait(&cluster, "2m"));
    expect_success(cluster.down());
    back_up(&cluster, last);
    let [data, left] = ["data", "left"].map(|it| cluster.path(last).join(it));
    std::fs::rename(&data, &left).unwrap();
    std::fs::create_dir(&data).unwrap();

    nodes.iter().for_each(|node| restore(&cluster, node));
    cluster.up(8);
    expect_success(wait(&cluster, "2m"));
    group.expect_contents(&group.replicas(), &saved);

    // The very folder that the restore has left behind is refused all the same.
    cluster.kill(last);
    std::fs::remove_dir_all(&data).unwrap();
    std::fs::rename(&left, &data).unwrap();
    expect_failure(cluster.try_up(8), 2, "from another history");
}

#[test]
fn a_blackout_after_a_chown_is_no_restore_and_may_miss_one_of_seven() {
    let cluster = Cluster::new(7);
    let nodes = Vec::from_iter((0..7).map(|it| format!("node{it}")));
    expect_success(wait(&cluster, "2m"));
    cluster.kill_all(&nodes);
    cluster.cut_power(&nodes);
    for owner in nodes.iter().map(|it| cluster.path(it).join("data/owner")) {
        std::os::unix::fs::chown(owner, None, None).unwrap();
    }
    let _running = Vec::from_iter(nodes[1..].iter().map(|it| cluster.run(it)));
    succeed(&mut cluster.command(&["jobs", "--timeout=1m"]));
}

#[test]
fn a_worker_joins_a_restored_cluster_from_the_folder_that_it_has() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(1);
    expect_success(cluster.down());
    NODES[..3].iter().for_each(|it| back_up(&cluster, it));
    cluster.up(3);
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    let work = || {
        let _worker = join(&cluster, "worker", &["--no-store"]);
        eventually("it has joined", || states(&cluster) == ["ready"; 4]);
    };
    work();
    expect_success(cluster.down());
    NODES[..3].iter().for_each(|it| restore(&cluster, it));
    cluster.up(3);
    work();
}

#[test]
fn a_data_folder_that_is_moved_from_under_its_node_is_not_made_anew() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    let saved = group.save(&group.cancellations(0..1));
    let [data, moved] = ["node0/data", "moved"].map(|name| cluster.path(name));
    std::fs::rename(&data, &moved).unwrap();
    eventually("the node says what has happened", || {
        cluster.status().to_string().contains("has been moved")
    });
    assert!(!data.exists());
    std::fs::rename(&moved, &data).unwrap();
    expect_success(wait(&cluster, "2m"));
    group.expect_contents(&NODES, &saved);
}

/// Two clusters whose nodes have the same names, each with a circuit. `node0` is down in both.
fn own_and_foreign() -> (Cluster, Cluster) {
    let (own, foreign) = (Cluster::new(3), Cluster::new(3));
    own.create_pairs(1);
    let group = foreign.create_pairs(2);
    group.expect_contents(&NODES[..3], &group.save(&group.cancellations(0..1)));
    expect_success(foreign.down());
    own.kill("node0");
    (own, foreign)
}

#[test]
fn another_clusters_folder_is_refused_whatever_has_become_of_its_owner_file() {
    let (own, foreign) = own_and_foreign();
    let (data, owner) = (own.path("node0/data"), own.path("node0/data/owner"));
    let own_owner = std::fs::read(&owner).unwrap();
    std::fs::remove_dir_all(&data).unwrap();
    copy(&foreign.path("node0/data"), &data);
    for contents in [&b""[..], b"damaged", &own_owner] {
        std::fs::write(&owner, contents).unwrap();
        expect_failure(own.try_up(3), 2, "belongs to another cluster");
        assert_eq!(std::fs::read(&owner).unwrap(), contents);
    }
    std::fs::remove_file(&owner).unwrap();
    expect_failure(own.try_up(3), 2, "belongs to another cluster");
    std::fs::remove_file(data.join("member")).unwrap();
    expect_failure(own.try_up(3), 2, "may be another cluster's");
    assert!(!owner.exists());
}

#[test]
fn another_clusters_circuit_is_not_listed_and_a_nodes_own_needs_no_owner_file() {
    let (own, foreign) = own_and_foreign();
    let [data, others] = [&own, &foreign].map(|cluster| cluster.path("node0/data"));
    std::fs::remove_file(data.join("member")).unwrap();
    std::fs::remove_file(data.join("owner")).unwrap();
    own.up(3);

    own.kill("node0");
    copy(&others.join("groups"), &data);
    own.up(3);
    expect_success(wait(&own, "1m"));
    assert_eq!(items(&own.status()["circuits"]).len(), 1);
}

/// Starts a copy of the whole folder of a cluster of three nodes, which are down.
fn start_a_copy(original: &Cluster) -> Cluster {
    let other = Cluster::unstarted();
    copy(&original.path("."), &other.path(""));
    other.up(3);
    other
}

#[test]
fn a_copy_of_an_earlier_releases_folder_cannot_reach_the_original() {
    let original = Cluster::new(3);
    let group = original.create_pairs(1);
    let saved = group.save(&group.cancellations(0..1));
    expect_success(original.down());
    // An earlier release left no such file.
    std::fs::remove_file(original.path("home")).unwrap();
    let other = start_a_copy(&original);
    expect_success(other.down());
    original.up(3);

    let words = ["cluster", "delete", group.field("job"), "--timeout", "1s"];
    assert_eq!(
        other.command(&words).output().unwrap().status.code(),
        Some(2)
    );
    group.expect_contents(&NODES[..3], &saved);
}

#[test]
fn a_refused_start_leaves_an_earlier_releases_keys_and_ports() {
    let cluster = Cluster::new(2);
    expect_success(cluster.down());
    std::fs::remove_file(cluster.path("home")).unwrap();
    let read = |name| std::fs::read(cluster.path(name)).unwrap();
    let files = || ["cluster.toml", "keys/ca.pem"].map(read);
    let before = files();
    expect_failure(cluster.try_up(1), 2, "cannot shrink");
    assert!(files() == before);
}

#[test]
fn an_upgrade_from_format_5_is_no_restore() {
    let cluster = Cluster::new(5);
    cluster.create_pairs(1);
    let nodes = ["node0", "node1", "node2", "node3", "node4"];
    let owner = |node: &str| cluster.path(node).join("data/owner");
    let set_format = |node: &str| {
        let text = std::fs::read_to_string(owner(node)).unwrap();
        std::fs::write(owner(node), text.replace("format 6", "format 5")).unwrap();
    };
    cluster.kill_all(&nodes);
    for node in nodes {
        let data = cluster.path(node).join("data");
        regraft_node::testing::edit_owner_file(&data, || set_format(node));
    }
    // Copies would need all five.
    let _nodes = Vec::from_iter(nodes[1..].iter().map(|node| cluster.run(node)));
    eventually("control has a leader", || {
        let status = cluster.command(&["status", "--json"]).output().unwrap();
        let status = serde_json::from_slice::<serde_json::Value>(&status.stdout);
        status.is_ok_and(|it| it["control"]["leader"].is_string())
    });
    assert!(
        std::fs::read_to_string(owner("node1"))
            .unwrap()
            .ends_with("format 6\n")
    );
}
