//! Every node is replaced or retired in turn, and nothing is lost.

use std::collections::BTreeSet;

use serde_json::Value;

use super::{expect_failure, expect_success, file_of, init, items, wait};
use crate::harness::{Cluster, eventually, strings, succeed};
use crate::jobs::Job;

/// The names of the nodes for whose row of `status` the `test` holds.
fn nodes_where(cluster: &Cluster, test: impl Fn(&Value) -> bool) -> BTreeSet<String> {
    let status = cluster.status();
    let rows = items(&status["nodes"]).iter().filter(|row| test(row));
    rows.map(|row| row["name"].as_str().unwrap().into())
        .collect()
}

#[test]
fn a_job_of_several_rounds_outlives_the_replacement_or_retirement_of_every_node() {
    let cluster = Cluster::searching(12);
    let mut job = Job::start_with(&cluster, &["--time", "40s", "--regions", "2"]);
    eventually("a second round begins", || {
        cluster.status()["circuits"][0]["round"].as_u64() >= Some(2)
    });
    job.interrupt();
    cluster.up(14);
    expect_success(wait(&cluster, "1m"));
    let circuit = cluster.status()["circuits"][0].take();
    let before = job.fetch(&circuit, "10s");

    let groups = items(&circuit["groups"]);
    assert!(groups.len() > 1 + items(&circuit["regions"]).len());
    let holders = nodes_where(&cluster, |row| !items(&row["jobs"]).is_empty());
    let mut listed = groups.iter().flat_map(|group| strings(&group["replicas"]));
    assert!(listed.all(|node| holders.contains(node)));
    assert_eq!(holders, nodes_where(&cluster, |row| row["replicas"] != 0));

    let seats = file_of(&cluster).catalogue_replicas().to_vec();
    let mut replacements = Vec::new();
    for member in file_of(&cluster).members() {
        let name = member.name.as_str();
        let must_stay = holders.contains(name) || seats.contains(&member.name);
        if !must_stay {
            expect_success(init(&cluster, |nodes| {
                let mut own = nodes.iter_mut().filter(|it| it.name == member.name);
                own.next().unwrap().store = false;
            }));
        }
        let removal = init(&cluster, |nodes| nodes.retain(|it| it.name != member.name));
        assert_eq!(removal.status.success(), !must_stay, "{removal:?}");
        cluster.destroy(name);
        replacements.extend(must_stay.then(|| cluster.run(name)));
        expect_success(wait(&cluster, "1m"));
    }
    let after = job.fetch(&circuit, "10s");
    assert_eq!(after["stale"], false);
    assert!(after["after"]["two_qubit"].as_i64() <= before["after"]["two_qubit"].as_i64());
}

#[test]
fn a_node_is_removed_only_once_it_is_known_to_hold_nothing() {
    let cluster = Cluster::new(5);
    cluster.up(6);
    let group = cluster.create_pairs(1);
    let remove = || init(&cluster, |nodes| nodes.truncate(5));
    expect_failure(remove(), 2, group.field("job"));
    let rename = init(&cluster, |nodes| nodes[5].name = "other".parse().unwrap());
    expect_failure(rename, 2, "name=node5");

    expect_success(init(&cluster, |nodes| nodes[5].store = false));
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    expect_success(cluster.down());
    expect_failure(remove(), 2, "cannot tell whether node5 holds kept jobs");
    cluster.up(6);
    expect_success(remove());
}
