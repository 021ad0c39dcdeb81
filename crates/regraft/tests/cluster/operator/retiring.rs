//! Nodes leave, by being drained or by dying, and nothing is lost.

use std::collections::BTreeSet;

use serde_json::{Value, json};

use super::{expect_failure, expect_success, init, items, join, states, wait};
use crate::harness::{Cluster, Node, eventually, regraft, strings, succeed};

/// The names of the nodes for whose row of `status` the `test` holds.
fn nodes_where(cluster: &Cluster, test: impl Fn(&Value) -> bool) -> BTreeSet<String> {
    let status = cluster.status();
    let rows = items(&status["nodes"]).iter().filter(|row| test(row));
    rows.map(|row| row["name"].as_str().unwrap().into())
        .collect()
}

#[test]
fn a_job_of_several_rounds_outlives_the_replacement_or_removal_of_every_node() {
    renew_every_node(["--time=40s", "--regions=2"], 4, |cluster| {
        eventually("the second round begins", || {
            cluster.status()["circuits"][0]["round"].as_u64() >= Some(2)
        });
    });
}

#[test]
fn a_job_whose_circuit_has_moved_outlives_the_replacement_or_removal_of_every_node() {
    renew_every_node(["--time=10m", "--regions=1"], 2, |cluster| {
        let circuit = cluster.await_regions(1);
        let doomed = &strings(&circuit["replicas"])[..3];
        cluster.kill_all(doomed);
        eventually("it moves", || {
            let circuit = cluster.status()["circuits"][0].take();
            let holders = circuit["replicas"].as_array();
            holders.is_some_and(|it| !doomed.iter().any(|node| it.contains(&json!(node))))
        });
        cluster.up(8);
    });
}

/// Submits a job with these `options`, stops it after its `course`, and then lets no node keep its disk.
fn renew_every_node(options: [&str; 2], least_groups: usize, course: fn(&Cluster)) {
    let cluster = Cluster::searching(8);
    let input = cluster.path("in.qasm");
    succeed(
        regraft()
            .args(["generate", "--gates", "60000", "--out"])
            .arg(&input),
    );
    let job = succeed(cluster.command(&["submit"]).args(options).arg(&input)).stdout;
    let job = str::from_utf8(&job).unwrap().trim();
    course(&cluster);
    let _added = ["a", "b", "c", "d"].map(|name| join(&cluster, name, &[]));
    succeed(&mut cluster.command(&["cluster", "remove", "node0"]));
    succeed(&mut cluster.command(&["stop", job]));
    succeed(&mut cluster.command(&["wait", job]));
    let fetch = |out| {
        succeed(
            cluster
                .command(&["fetch", job])
                .arg("--out")
                .arg(cluster.path(out)),
        );
        let read = |file| std::fs::read(cluster.path(out).join(file)).unwrap();
        let report: Value = serde_json::from_slice(&read("report.json")).unwrap();
        assert_eq!(report["circuits"][0]["stale"], false);
        [read("in.qasm"), read("in.proof")]
    };
    let before = fetch("before");

    expect_success(wait(&cluster, "1m"));
    let circuit = cluster.status()["circuits"][0].take();
    let groups = items(&circuit["groups"]);
    assert!(groups.len() >= least_groups);
    let holders = nodes_where(&cluster, |row| !items(&row["jobs"]).is_empty());
    assert!(
        groups
            .iter()
            .flat_map(|it| strings(&it["replicas"]))
            .all(|it| holders.contains(it))
    );
    assert_eq!(holders, nodes_where(&cluster, |row| row["replicas"] != 0));

    let mut replacements = Vec::new();
    for number in 1..8 {
        let name = &format!("node{number}");
        cluster.destroy(name);
        match number % 2 {
            0 => _ = succeed(&mut cluster.command(&["cluster", "remove", name])),
            _ => replacements.push(cluster.run(name)),
        }
        expect_success(wait(&cluster, "1m"));
    }
    assert!(fetch("after") == before);
}

#[test]
fn a_node_is_drained_only_if_another_can_take_its_replicas_and_exits_once_it_is_removed() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    let mut saved = group.save(&group.cancellations(0..1));
    let file = std::fs::read(cluster.path("cluster.toml")).unwrap();
    let run = |action, node| {
        cluster
            .command(&["cluster", action, node])
            .output()
            .unwrap()
    };
    expect_failure(run("drain", "node1"), 2, "Add machines");
    expect_failure(run("drain", "nobody"), 2, "no member named nobody");
    assert_eq!(states(&cluster), ["ready"; 5]);

    let _new = join(&cluster, "new", &[]);
    eventually("it has joined", || states(&cluster) == ["ready"; 6]);
    expect_success(run("drain", "node1"));
    assert_eq!(states(&cluster)[1], "drained");
    assert_eq!(cluster.status()["short_groups"], 0);
    expect_success(run("remove", "node1"));
    cluster.await_exit("node1");
    expect_success(run("remove", "node1"));
    expect_success(wait(&cluster, "1m"));
    assert_eq!(states(&cluster), ["ready"; 5]);
    assert!(std::fs::read(cluster.path("cluster.toml")).unwrap() == file);

    cluster.destroy("node0");
    cluster.destroy("node2");
    saved.extend(group.save(&group.cancellations(1..2)));
    group.expect_contents(&["new"], &saved);
}

#[test]
fn a_cluster_with_no_job_keeps_five_running_machines_and_lets_a_dead_one_go() {
    let cluster = Cluster::new(5);
    let remove = || {
        cluster
            .command(&["cluster", "remove", "node1"])
            .output()
            .unwrap()
    };
    expect_failure(remove(), 2, "only 4 other storing machines are up");
    assert_eq!(states(&cluster), ["ready"; 5]);

    let group = cluster.create_pairs(1);
    cluster.destroy("node1");
    eventually("control has missed it", || remove().status.success());
    let saved = group.save(&group.cancellations(0..1));
    let _new = join(&cluster, "new", &[]);
    expect_success(wait(&cluster, "1m"));
    group.expect_contents(&["new"], &saved);
}

#[test]
fn a_drain_ends_and_says_why_if_a_log_cannot_be_read() {
    let cluster = Cluster::new(6);
    let groups = [1, 2].map(|pairs| cluster.create_pairs(pairs));
    let mut shared = groups[0].replicas().into_iter();
    let node = shared.find(|it| groups[1].replicas().contains(it)).unwrap();
    expect_success(wait(&cluster, "1m"));
    cluster.kill(node);
    let [own, other] = groups.each_ref().map(|it| it.folder(node).join("log"));
    std::fs::copy(other, own).unwrap();
    let _node = cluster.run(node);
    eventually("its replica stops", || {
        let rows = cluster.status()["nodes"].take();
        (items(&rows).iter()).any(|it| it["stopped_replicas"].to_string().contains("another group"))
    });

    let drain = || {
        cluster
            .command(&["cluster", "drain", node])
            .output()
            .unwrap()
    };
    expect_failure(drain(), 2, "cannot hand over its log");
    std::fs::remove_dir_all(groups[0].folder(node)).unwrap();
    eventually("it is drained", || drain().status.success());
}

#[test]
fn the_replacement_of_a_node_that_hangs_is_reached_at_its_new_address() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    let saved = group.save(&group.cancellations(0..1));
    cluster.signal("node4", nix::sys::signal::Signal::SIGSTOP);
    let address = regraft_node::testing::reserved_address().to_string();
    let mut command = cluster.command(&["node", "--name=node4", "--threads=0", "--machine=new"]);
    command
        .args(["--address", &address, "--data"])
        .arg(cluster.path("new"));
    let _new = Node::spawn(&mut command);
    let waited = wait(&cluster, "1m");
    cluster.kill("node4");
    expect_success(waited);
    group.expect_contents(&["node4"], &saved);
}

#[test]
fn a_wait_fails_while_too_few_machines_store() {
    let cluster = Cluster::new(5);
    let file = cluster.path("cluster.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    std::fs::write(file, text.replacen("store = true", "store = false", 3)).unwrap();
    eventually("the wait fails, and says why", || {
        let waited = wait(&cluster, "1s");
        let said = String::from_utf8_lossy(&waited.stderr);
        waited.status.code() == Some(1) && said.contains("a job needs 3 storing machines")
    });
}

#[test]
fn init_drops_a_node_only_once_it_is_known_to_hold_nothing() {
    let cluster = Cluster::new(6);
    let group = cluster.create_pairs(1);
    let name = group.replicas()[0];
    let remove = || {
        init(&cluster, |nodes| {
            nodes.retain(|it| it.name.as_str() != name)
        })
    };
    expect_failure(remove(), 2, group.field("job"));
    expect_failure(remove(), 2, &format!("name={name}"));

    expect_success(init(&cluster, |nodes| {
        nodes
            .iter_mut()
            .for_each(|it| it.store = it.name.as_str() != name)
    }));
    eventually("it hands its replica over", || {
        !nodes_where(&cluster, |row| row["jobs"] != json!([])).contains(name)
    });
    expect_success(cluster.down());
    expect_failure(
        remove(),
        2,
        &format!("cannot tell whether {name} holds kept jobs"),
    );
    cluster.up(6);
    expect_success(remove());
    expect_success(wait(&cluster, "1m"));
    assert_eq!(states(&cluster), ["ready"; 5]);
}

#[test]
fn the_groups_of_a_lost_zone_become_whole_with_no_operator_and_status_says_that_it_is_lacking() {
    let cluster = Cluster::with_options(9, &["--zones=3", "--repair-after=15s"]);
    let groups = [(); 4].map(|()| cluster.create_pairs(2));
    let saved = groups.each_ref().map(|it| it.save(&it.cancellations(0..1)));
    let doomed = nodes_where(&cluster, |row| row["zone"] == "zone1");
    assert!(doomed.iter().eq(["node1", "node4", "node7"]));
    doomed.iter().for_each(|node| cluster.destroy(node));
    assert_ne!(cluster.status()["short_groups"], 0);
    let later = groups.each_ref().map(|it| it.save(&it.cancellations(1..2)));

    expect_success(wait(&cluster, "50s"));
    let status = cluster.status();
    assert_eq!(
        (&status["short_groups"], &status["lacking_zones"]),
        (&json!(0), &json!(["zone1"]))
    );
    assert!(
        status["advice"]
            .to_string()
            .contains("zone zone1 is lacking")
    );
    for (group, (saved, later)) in groups.iter().zip(saved.into_iter().zip(later)) {
        let row = items(&status["circuits"])
            .iter()
            .find(|it| it["job"] == group.field("job"));
        let replicas = strings(&row.unwrap()["replicas"]);
        assert_eq!(replicas.len(), 5);
        group.expect_contents(&replicas, &[saved, later].concat());
    }
}
