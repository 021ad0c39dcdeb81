//! Nodes give a dying group a spare, with no client and no operator.

use std::ops::Range;
use std::time::Duration;

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use serde_json::{Value, json};

use crate::freshness::distance::far_from;
use crate::harness::{Cluster, Group, eventually, exchange, regraft, strings, succeed};
use crate::jobs::Job;

/// The status of each spare of the only circuit.
fn spares(cluster: &Cluster) -> Vec<Value> {
    let groups = cluster.status()["circuits"][0]["groups"].take();
    groups.as_array().unwrap()[1..].to_vec()
}

fn read(cluster: &Cluster, action: &str, group: &Value, options: &[&str]) -> Vec<Value> {
    let mut command = cluster.command(&["store", action, group["group"].as_str().unwrap()]);
    exchange(command.arg("--timeout=5s").args(options), &[])
}

/// Waits for a spare that has the diffs and the best selection of `group` on five nodes.
fn await_spare(cluster: &Cluster, group: &Value) -> Value {
    let shown = |group: &Value| {
        let merges = |node| read(cluster, "merges", group, &["--node", node]).remove(0);
        let answers = strings(&group["replicas"]).into_iter().map(merges);
        let answers = answers.filter(|it| it["selection"].is_string());
        Vec::from_iter(
            answers.map(|it| [it["digest"]["diff_sum"].clone(), it["selection"].clone()]),
        )
    };
    let mut spare = None;
    eventually("a spare holds all", || {
        let own = shown(group).pop();
        let holds_all =
            |spare: &Value| shown(spare) == Vec::from_iter(own.iter().cycle().take(5).cloned());
        spare = spares(cluster)
            .into_iter()
            .find(holds_all)
            .filter(|_| own.is_some());
        spare.is_some()
    });
    spare.unwrap()
}

/// The replicas of `group`, with those that hold the catalogue last.
fn replicas<'a>(cluster: &Cluster, group: &'a Value) -> Vec<&'a str> {
    let file = regraft_node::Cluster::load(&cluster.path("cluster.toml")).unwrap();
    let mut replicas = strings(&group["replicas"]);
    replicas.sort_by_key(|node| (file.catalogue_replicas().iter()).any(|it| it.as_str() == *node));
    replicas
}

#[test]
fn deaths_in_turn_lose_no_diff_that_was_saved_before_or_between_them() {
    let cluster = Cluster::new(8);
    let group = cluster.create_pairs(4);
    let mut saved = group.save(&group.cancellations(0..1));
    let replicas = group.replicas();
    replicas[..2].iter().for_each(|node| cluster.destroy(node));
    await_spare(&cluster, &group.created);
    saved.extend(group.save(&group.cancellations(1..3)));
    assert_eq!(group.best()["cost"]["two_qubit"], 2);
    let spare = await_spare(&cluster, &group.created);
    assert_eq!(spares(&cluster).len(), 1);
    replicas[2..].iter().for_each(|node| cluster.destroy(node));

    let best = read(&cluster, "best", &group.created, &[]).remove(0);
    assert!(
        best["cost"]["two_qubit"] == 2 && best["stale"] == true,
        "{best}"
    );
    let circuit = cluster.status()["circuits"][0].take();
    assert!(
        circuit["best_cost"] == best["cost"] && circuit["diffs_saved"] == 3,
        "{circuit}"
    );
    assert_eq!(spare["spare_of"], circuit["group"]);
    let files = ["circuit.qasm", "b.qasm", "b.proof"].map(|name| cluster.path(name));
    let mut export = cluster.command(&["store", "export", group.field("group"), "--timeout=5s"]);
    assert_eq!(exchange(export.args(files), &[])[0]["cost"], best["cost"]);

    let mut holders = strings(&spare["replicas"]);
    holders.retain(|node| !replicas.contains(node));
    let contents = read(&cluster, "contents", &spare, &["--node", holders[0]]);
    assert!(
        saved
            .iter()
            .all(|diff| contents.iter().any(|it| it["id"] == diff["id"]))
    );
    succeed(&mut cluster.command(&["cluster", "delete", group.field("job")]));
    let folder =
        |node| (cluster.path(node).join("data/groups")).join(spare["group"].as_str().unwrap());
    eventually("the spare is deleted", || {
        holders.iter().all(|node| !folder(node).exists())
    });
}

#[test]
fn replicas_that_can_never_catch_up_still_hand_on_what_they_hold() {
    let cluster = Cluster::new(8);
    let group = cluster.create_pairs(2);
    group.save(&group.cancellations(0..1));
    assert_eq!(group.best()["cost"]["two_qubit"], 2);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    let replicas = replicas(&cluster, &group.created);
    replicas.iter().for_each(|node| cluster.kill(node));
    let _restarted = Vec::from_iter(replicas[3..].iter().map(|node| cluster.run(node)));
    eventually("the saved best is read again", || {
        let best = read(&cluster, "best", &group.created, &[]).remove(0);
        assert_ne!(best["stale"], false);
        best["cost"]["two_qubit"] == 2
    });
}

#[test]
fn a_finished_jobs_result_outlives_its_group() {
    let cluster = Cluster::searching(8);
    let mut job = Job::start(&cluster);
    let circuit = job.improves_on(i64::MAX);
    job.interrupt();
    let replicas = replicas(&cluster, &circuit);
    replicas[..2].iter().for_each(|node| cluster.destroy(node));
    let result = job.fetch(&circuit, "30s");
    await_spare(&cluster, &circuit);
    replicas[2..].iter().for_each(|node| cluster.destroy(node));
    let fetched = job.fetch(&circuit, "5s");
    assert!(fetched["after"]["two_qubit"].as_i64() <= result["after"]["two_qubit"].as_i64());
}

#[test]
fn a_spare_that_is_dying_gets_a_spare_in_turn() {
    let cluster = Cluster::new(14);
    let group = cluster.create_pairs(1);
    group.save(&group.cancellations(0..1));
    let own = replicas(&cluster, &group.created);
    own[..2].iter().for_each(|node| cluster.destroy(node));
    let first = await_spare(&cluster, &group.created);
    own[2..].iter().for_each(|node| cluster.destroy(node));
    let mut left = replicas(&cluster, &first);
    left.retain(|node| !own.contains(node));
    (left.iter().rev().skip(3)).for_each(|node| cluster.destroy(node));
    let second = await_spare(&cluster, &first);
    assert_ne!(second["group"], first["group"]);
}

#[test]
fn a_short_partition_starts_no_copy() {
    let cluster = Cluster::new(8);
    let group = cluster.create_pairs(1);
    let away = &group.replicas()[..2];
    away.iter().for_each(|node| cluster.signal(node, SIGSTOP));
    group.save(&group.cancellations(0..1));
    std::thread::sleep(Duration::from_secs(8));
    away.iter().for_each(|node| cluster.signal(node, SIGCONT));
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    assert_eq!(spares(&cluster), [] as [Value; 0]);
}

#[test]
#[should_panic(expected = "its spare takes no save")]
fn known_issue_a_group_of_no_running_job_takes_no_saves_after_a_third_death() {
    let cluster = Cluster::new(8);
    let group = cluster.create_pairs(2);
    group.save(&group.cancellations(0..1));
    let replicas = replicas(&cluster, &group.created);
    replicas[..2].iter().for_each(|node| cluster.destroy(node));
    await_spare(&cluster, &group.created);
    cluster.destroy(replicas[2]);
    let outcomes = group.store("save", &["--timeout=5s"], &group.cancellations(1..2));
    assert_eq!(outcomes[0]["status"], "saved", "its spare takes no save");
}

#[test]
#[should_panic(expected = "the catalogue has stopped")]
fn known_issue_deaths_in_turn_among_the_catalogues_machines_add_up() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(1);
    group.save(&group.cancellations(0..1));
    cluster.up(8);
    let (catalogue, _) = cluster.catalogue_and_others();
    catalogue[..2].iter().for_each(|node| cluster.destroy(node));
    // A group on the same machines has had the time.
    await_spare(&cluster, &group.created);
    cluster.destroy(&catalogue[2]);
    let mut create = cluster.command(&["store", "create", "--timeout=5s"]);
    let created = create.arg(cluster.path("circuit.qasm")).output().unwrap();
    assert!(created.status.success(), "the catalogue has stopped");
}

/// Two replicas of `group` miss a `gain`, which its spare gets. Then they return, and the other three are replaced.
fn go_back(cluster: &Cluster, group: &Value, gain: impl FnOnce()) {
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    let replicas = replicas(cluster, group);
    replicas[..2].iter().for_each(|node| cluster.kill(node));
    gain();
    await_spare(cluster, group);
    for node in &replicas[2..] {
        cluster.kill(node);
        remove_replica(cluster, node, group);
    }
    cluster.up(8);
}

fn remove_replica(cluster: &Cluster, node: &str, group: &Value) {
    let groups = cluster.path(node).join("data/groups");
    std::fs::remove_dir_all(groups.join(group["group"].as_str().unwrap())).unwrap();
}

#[test]
fn a_spare_outdoes_a_group_that_has_gone_back_and_the_loss_of_both_is_seen() {
    let cluster = Cluster::new(8);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    go_back(&cluster, &circuit, || {
        let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
        exchange(&mut save, &[diff]);
        job.improves_on(i64::MAX);
        job.client.kill().unwrap();
    });
    let best = read(&cluster, "best", &circuit, &[]).remove(0);
    assert_eq!(best["cost"]["two_qubit"], 0, "{best}");
    let groups = cluster.status()["circuits"][0]["groups"].take();
    assert!(cluster.down().status.success());
    for group in groups.as_array().unwrap() {
        strings(&group["replicas"])
            .iter()
            .for_each(|node| remove_replica(&cluster, node, group));
    }
    cluster.up(8);
    let advice = cluster.status()["advice"].to_string();
    assert!(advice.contains("no replica has a.qasm"), "{advice}");
    let error = String::from_utf8(super::fetch(&cluster, &circuit).stderr).unwrap();
    assert!(error.contains("no replica has a.qasm"), "{error}");
}

#[test]
fn a_spare_gets_new_diffs_though_it_has_more_than_its_group() {
    let cluster = Cluster::new(8);
    let group = cluster.create_pairs(4);
    go_back(&cluster, &cluster.status()["circuits"][0], || {
        drop(group.save(&group.cancellations(0..3)))
    });
    let (saved, spare) = (
        group.save(&group.cancellations(3..4)),
        spares(&cluster).remove(0),
    );
    eventually("the spare has the new diff", || {
        let contents = read(
            &cluster,
            "contents",
            &spare,
            &["--node", strings(&spare["replicas"])[0]],
        );
        contents.iter().any(|it| it["id"] == saved[0]["id"])
    });
}

/// Stops the replicas of the only spare that have these `seats`, and no node. No earlier one may be running.
fn stop_spare(cluster: &Cluster, seats: Range<usize>) {
    let spare = spares(cluster).remove(0);
    for node in &strings(&spare["replicas"])[seats.clone()] {
        let groups = cluster.path(node).join("data/groups");
        let log = groups.join(spare["group"].as_str().unwrap()).join("log");
        std::fs::remove_file(&log).unwrap();
        // The node may be quick to make it anew.
        while std::fs::create_dir(&log).is_err() {
            std::fs::remove_file(&log).unwrap();
        }
    }
    eventually("the spare has stopped", || {
        spares(cluster)[0]["ready_replicas"] == 5 - seats.end
    });
}

/// A group of one pair, which only its spare has cancelled. Nobody has read that.
fn behind_its_spare(cluster: &Cluster) -> Group<'_> {
    let group = cluster.create_pairs(1);
    go_back(cluster, &cluster.status()["circuits"][0], || {
        drop(group.save(&group.cancellations(0..1)))
    });
    group
}

#[test]
fn a_read_is_stale_without_most_of_a_spare_that_may_be_ahead() {
    let cluster = Cluster::new(8);
    let group = behind_its_spare(&cluster);
    for seats in [0..3, 3..5] {
        stop_spare(&cluster, seats);
        let best = read(&cluster, "best", &group.created, &[]).remove(0);
        assert_eq!(best["stale"], true, "{best}");
    }
}

#[test]
fn a_spare_that_is_ahead_is_waited_for_on_a_slow_link() {
    let cluster = Cluster::new(8);
    let group = behind_its_spare(&cluster);
    let far = far_from(&cluster, Duration::from_millis(550));
    let mut fetch = regraft();
    fetch.current_dir(&far).args(["fetch", group.field("job")]);
    fetch.args(["--cluster=cluster.toml", "--out=out", "--json"]);
    let report: Value = serde_json::from_slice(&succeed(&mut fetch).stdout).unwrap();
    let result = &report["circuits"][0];
    assert!(
        result["after"]["gates"] == 0 && result["stale"] == false,
        "{result}"
    );
}

#[test]
fn a_stored_group_that_has_gone_back_is_read_from_its_spare() {
    let cluster = Cluster::new(8);
    let group = behind_its_spare(&cluster);
    let best = read(&cluster, "best", &group.created, &[]).remove(0);
    assert_eq!(best["cost"]["two_qubit"], 0, "its spare is passed over");
    // That read has left its mark, which only the spare lives up to.
    assert_eq!(best["stale"], false);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    stop_spare(&cluster, 0..5);
    let mut fetch = cluster.command(&["fetch", group.field("job"), "--timeout=5s", "--json"]);
    let output = succeed(fetch.arg("--out").arg(cluster.path("fetched")));
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["circuits"][0]["stale"], true);
}

#[test]
fn a_job_ends_with_the_best_of_a_spare_that_is_ahead_of_its_group() {
    let cluster = Cluster::new(8);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    cluster.kill_all(&replicas(&cluster, &circuit)[..2]);
    let mut spare = None;
    eventually("it has a spare", || {
        spare = spares(&cluster)
            .into_iter()
            .find(|it| it["spare_of"].is_string());
        spare.is_some()
    });
    // As a restarted replica does with a diff that was never confirmed.
    let spare = spare.unwrap();
    let mut save = cluster.command(&["store", "save", spare["group"].as_str().unwrap()]);
    exchange(&mut save, &[diff]);
    for group in [&spare, &circuit] {
        eventually("a read has that gain", || {
            read(&cluster, "best", group, &[])[0]["cost"]["gates"] == 0
        });
    }
    await_spare(&cluster, &spare);
    job.interrupt();
    for result in [job.verified(), job.fetch(&circuit, "30s")] {
        assert!(
            result["after"]["gates"] == 0 && result["stale"] == false,
            "{result}"
        );
    }
}

#[test]
fn every_reader_calls_a_final_result_fresh_that_only_a_spare_has() {
    let cluster = Cluster::new(8);
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
    exchange(&mut save, &[diff]);
    job.interrupt();
    assert_eq!(job.verified()["stale"], false);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    let replicas = replicas(&cluster, &circuit);
    replicas[..2].iter().for_each(|node| cluster.destroy(node));
    await_spare(&cluster, &circuit);
    cluster.kill_all(&replicas[2..]);
    (replicas[2..].iter()).for_each(|node| remove_replica(&cluster, node, &circuit));
    cluster.up(8);
    let best = read(&cluster, "best", &circuit, &[]).remove(0);
    assert!(
        best["cost"]["gates"] == 0 && best["stale"] == false,
        "{best}"
    );
    assert_eq!(job.fetch(&circuit, "30s")["stale"], false);
}

#[test]
#[should_panic(expected = "it cannot be fetched yet")]
fn known_issue_without_a_client_a_silent_group_is_not_fetched_until_it_has_its_spare() {
    let cluster = Cluster::new(8);
    let (mut job, circuit, _) = Job::on_one_pair(&cluster);
    job.client.kill().unwrap();
    let replicas = replicas(&cluster, &circuit);
    replicas.iter().for_each(|node| cluster.kill(node));
    let _restarted = Vec::from_iter(replicas[3..].iter().map(|node| cluster.run(node)));
    let mut fetch = cluster.command(&["fetch", circuit["job"].as_str().unwrap(), "--timeout=2s"]);
    let fetched = fetch.arg("--out").arg(cluster.path("fetched")).output();
    assert!(
        fetched.unwrap().status.success(),
        "it cannot be fetched yet"
    );
}

#[test]
#[should_panic(expected = "the final result is beaten")]
fn known_issue_a_spare_that_is_made_after_a_final_result_beats_it_in_stale_reads() {
    let cluster = Cluster::new(8);
    let (mut job, circuit, diff) = cluster.placed_apart(1, || Job::on_one_pair(&cluster));
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    let (id, replicas) = (
        circuit["group"].as_str().unwrap(),
        replicas(&cluster, &circuit),
    );
    let (three, two) = replicas.split_at(3);
    let folders =
        |node| [format!("data/groups/{id}"), "aside".into()].map(|it| cluster.path(node).join(it));
    // Two logs get a diff that is never confirmed, and miss the job's end.
    job.signal(SIGSTOP);
    cluster.kill_all(three);
    let mut save = cluster.command(&["store", "save", id, "--timeout=3s", "--node", two[0]]);
    eventually("the diff is held", || {
        let outcome = exchange(&mut save, std::slice::from_ref(&diff)).remove(0);
        outcome["error"].to_string().contains("too few replicas")
    });
    cluster.kill_all(two);
    for [own, aside] in two.iter().copied().map(folders) {
        std::fs::rename(own, aside).unwrap();
    }
    cluster.up(8);
    job.signal(SIGCONT);
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    // So the final best is one that the two lack.
    let empty = json!({"added": [], "number": 1, "cost": {"two_qubit": 2, "gates": 2}});
    let saved = exchange(&mut cluster.command(&["store", "save", id]), &[empty]);
    assert_eq!(saved[0]["status"], "saved", "{saved:?}");
    job.interrupt();
    let last = job.verified();
    assert!(
        last["stale"] == false && last["after"]["gates"] == 2,
        "{last}"
    );

    cluster.kill_all(&replicas);
    for [own, aside] in two.iter().copied().map(folders) {
        std::fs::remove_dir_all(&own).unwrap();
        std::fs::rename(aside, own).unwrap();
    }
    let _restarted = Vec::from_iter(two.iter().map(|node| cluster.run(node)));
    eventually("a spare has the diff", || {
        cluster.status()["circuits"][0]["diffs_saved"] == 1
    });
    let spare = spares(&cluster).remove(0);
    eventually("it is weighed", || {
        read(&cluster, "best", &spare, &[])[0]["stale"] == false
    });
    let best = read(&cluster, "best", &circuit, &[]).remove(0);
    assert_eq!(best["stale"], true, "{best}");
    assert_ne!(best["cost"]["gates"], 0, "the final result is beaten");
}
