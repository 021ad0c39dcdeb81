//! Adding and moving machines.

use std::path::Path;

use regraft_node::testing::reserved_address;

use serde_json::json;

use super::{copy, expect_failure, expect_success, file_of, init, items, join, states, wait};
use crate::harness::{Cluster, Node, eventually, regraft, succeed};

/// Adds the nodes `new0` and so on, each on a machine of its own.
fn add_unstarted(cluster: &Cluster, count: usize) {
    expect_success(init(cluster, |nodes| {
        for number in 0..count {
            let address = reserved_address();
            let line = format!("{address} name=new{number} machine=new{number}");
            nodes.extend(regraft_node::parse_hosts(&line).unwrap());
        }
    }));
}

/// Starts `node`, which is down, with a cluster `file` of its own.
pub fn run_with(cluster: &Cluster, node: &str, file: &Path) -> Node {
    let mut command = regraft();
    command.args(["node", "--threads=0", "--name", node, "--cluster"]);
    let data = cluster.path(node).join("data");
    Node::spawn(command.arg(file).arg("--data").arg(data))
}

/// Unlike `--wait`, it does not ask that they can save.
fn await_ready_nodes(cluster: &Cluster) {
    eventually("all are ready", || {
        let status = serde_json::from_slice::<serde_json::Value>(&wait(cluster, "0s").stdout);
        status.is_ok_and(|it| (items(&it["nodes"]).iter()).all(|it| it["state"] == "ready"))
    });
}

#[test]
fn nodes_that_have_not_started_are_passed_over() {
    let cluster = Cluster::new(5);
    add_unstarted(&cluster, 100);
    for _ in 0..4 {
        let group = cluster.create_pairs(1);
        let is_old = |node: &&str| node.starts_with("node");
        assert!(group.replicas().iter().all(is_old), "{}", group.created);
    }
}

#[test]
fn init_keeps_an_address_that_was_edited_in_the_cluster_file() {
    let cluster = Cluster::unstarted();
    let init = |hosts: &str| {
        std::fs::write(cluster.path("hosts"), hosts).unwrap();
        let words = ["cluster", "init", "--hosts", "hosts", "--dir", "."];
        succeed(regraft().current_dir(cluster.path("")).args(words));
        let node = &file_of(&cluster).members()[2].clone();
        (node.host.clone(), node.store)
    };
    init("a.invalid\nb.invalid\nold.invalid name=c\n");
    let text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    std::fs::write(cluster.path("cluster.toml"), text.replace("old.", "new.")).unwrap();

    let kept = init("a.invalid\nb.invalid\nold.invalid name=c store=no\nd.invalid");
    assert_eq!(kept, ("new.invalid".into(), false));
    let moved = init("a.invalid\nb.invalid\nthird.invalid name=c\nd.invalid");
    assert_eq!(moved, ("third.invalid".into(), true));
}

#[test]
fn nodes_that_come_to_a_host_count_as_its_machine_whatever_that_is_called() {
    let cluster = Cluster::unstarted();
    let init = |lines: &str| {
        let hosts = format!("a.invalid\nd.invalid\n{lines}");
        std::fs::write(cluster.path("hosts"), hosts).unwrap();
        let words = ["cluster", "init", "--hosts", "hosts", "--dir", "."];
        succeed(regraft().current_dir(cluster.path("")).args(words));
        Vec::from_iter(
            file_of(&cluster).members()[2..]
                .iter()
                .map(|it| it.machine()),
        )
    };
    init("b.invalid name=b\nc.invalid name=c");
    let mut text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    for node in ["b", "c"] {
        let name = format!("name = \"{node}\"\n");
        text = text.replace(&name, &format!("{name}machine = \"rack-{node}\"\n"));
    }
    std::fs::write(cluster.path("cluster.toml"), text).unwrap();

    let together = "b.invalid name=b\nb.invalid:2 name=c\nb.invalid:3 name=new";
    assert_eq!(init(together), ["rack-b"; 3]);
    assert_eq!(init(together), ["rack-b"; 3]);
    let renamed = together.replace("name=b", "name=b machine=box");
    assert_eq!(init(&renamed), ["box"; 3]);
    let apart = renamed.replace("b.invalid:2", "e.invalid");
    assert_eq!(init(&apart), ["box", "e.invalid", "box"]);
}

#[test]
fn the_record_of_the_hosts_file_is_never_written_in_place() {
    let cluster = Cluster::new(3);
    expect_success(init(&cluster, |_| ()));
    std::fs::hard_link(cluster.path("last-hosts"), cluster.path("earlier")).unwrap();
    expect_success(init(&cluster, |it| it[0].search = true));
    let read = |name| std::fs::read_to_string(cluster.path(name)).unwrap();
    assert_eq!(read("last-hosts"), read("hosts"));
    assert_ne!(read("earlier"), read("hosts"));
}

#[test]
fn the_first_init_of_an_earlier_releases_cluster_undoes_no_edit() {
    let cluster = Cluster::new(3);
    let before = file_of(&cluster).members().to_vec();
    let former = reserved_address();
    let outdated = |nodes: &mut Vec<regraft_node::Member>| {
        nodes[1].port = former.port();
    };
    expect_failure(init(&cluster, outdated), 2, "runs at");
    assert_eq!(file_of(&cluster).members(), before);

    let line = |it: &regraft_node::Member| format!("{}:{} name={}\n", it.host, it.port, it.name);
    let without_machines = String::from_iter(before.iter().map(line));
    std::fs::write(cluster.path("hosts"), without_machines).unwrap();
    let words = ["cluster", "init", "--hosts", "hosts", "--dir", "."];
    succeed(regraft().current_dir(cluster.path("")).args(words));
    let machines =
        |nodes: &[regraft_node::Member]| Vec::from_iter(nodes.iter().map(|it| it.machine.clone()));
    assert_eq!(machines(file_of(&cluster).members()), machines(&before));
}

#[test]
fn an_init_with_no_record_keeps_the_files_settings_and_takes_the_lines_new_ones() {
    let cluster = Cluster::unstarted();
    let init = |hosts: &str| {
        std::fs::write(cluster.path("hosts"), hosts).unwrap();
        let words = ["cluster", "init", "--hosts", "hosts", "--dir", "."];
        succeed(regraft().current_dir(cluster.path("")).args(words));
        let file = file_of(&cluster);
        let settings = |it: &regraft_node::Member| (it.store, it.search, it.threads);
        [0, 1].map(|place| settings(&file.members()[place]))
    };
    let others = "c.invalid\nd.invalid\ne.invalid";
    init(&format!(
        "a.invalid store=no search=no threads=2\nb.invalid\n{others}"
    ));
    std::fs::remove_file(cluster.path("last-hosts")).unwrap();

    let hosts = format!("a.invalid threads=30\nb.invalid store=no search=no threads=4\n{others}");
    let expected = [(false, false, Some(2)), (false, false, Some(4))];
    assert_eq!(init(&hosts), expected);
    assert_eq!(init(&hosts), expected);
    assert_eq!(init(&hosts.replace("=30", "=8"))[0].2, Some(8));
}

#[test]
fn a_cluster_of_three_that_gains_machines_outlives_two_of_the_three() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(5);
    let saved = group.save(&group.cancellations(0..5));
    std::fs::copy(cluster.path("cluster.toml"), cluster.path("old.toml")).unwrap();
    add_unstarted(&cluster, 2);
    cluster.create_pairs(1);

    let _new = ["new0", "new1"].map(|node| cluster.run(node));
    expect_success(wait(&cluster, "1m"));
    let mut outdated = regraft();
    succeed(
        outdated
            .args(["status", "--wait=1m", "--cluster"])
            .arg(cluster.path("old.toml")),
    );

    cluster.destroy("node0");
    cluster.destroy("node1");
    group.expect_contents(&["new0", "new1"], &saved);
    cluster.create_pairs(1);
    let _replacements = ["node0", "node1"].map(|node| cluster.run(node));
    expect_success(wait(&cluster, "1m"));
    assert_eq!(items(&cluster.status()["circuits"]).len(), 3);
    group.expect_contents(&group.replicas(), &saved);
}

#[test]
fn a_cluster_of_one_that_gains_machines_keeps_its_list_of_jobs_on_them() {
    let cluster = Cluster::new(1);
    let group = cluster.create_pairs(2);
    cluster.up(5);
    assert_eq!(
        group.store("save", &[], &group.cancellations(0..1))[0]["status"],
        "saved"
    );
    cluster.kill("node0");
    cluster.create_pairs(1);
    assert_eq!(items(&cluster.status()["circuits"]).len(), 2);
}

#[test]
fn nodes_that_join_a_cluster_of_one_do_not_go_on_without_it() {
    let cluster = Cluster::new(1);
    cluster.create_pairs(1);
    add_unstarted(&cluster, 4);
    cluster.kill("node0");
    let _new = ["new0", "new1", "new2", "new3"].map(|node| cluster.run(node));
    assert!(!wait(&cluster, "8s").status.success());
    let status = cluster.status();
    assert!(status["control"]["leader"].is_null(), "{status}");

    let first = cluster.run("node0");
    expect_success(wait(&cluster, "1m"));
    drop(first);
    cluster.create_pairs(1);
    assert_eq!(items(&cluster.status()["circuits"]).len(), 2);
}

#[test]
fn a_node_restored_with_the_file_of_a_cluster_of_one_confirms_nothing_alone() {
    let cluster = Cluster::new(1);
    let [data, backup, own] = ["node0/data", "backup", "own.toml"].map(|it| cluster.path(it));
    cluster.kill("node0");
    copy(&data, &backup);
    copy(&cluster.path("cluster.toml"), &own);
    cluster.up(5);
    let group = cluster.create_pairs(1);
    let job = group.field("job").to_owned();

    expect_success(cluster.down());
    std::fs::remove_dir_all(&data).unwrap();
    copy(&backup, &data);
    let _node = run_with(&cluster, "node0", &own);
    let mut outdated = regraft();
    succeed(outdated.args(["status", "--wait=1m", "--cluster"]).arg(own));
    let circuit = cluster.path("circuit.qasm");
    for words in [
        ["cluster", "delete", &job],
        ["store", "create", circuit.to_str().unwrap()],
    ] {
        let output = cluster.command(&words).arg("--timeout=2s").output();
        assert!(!output.unwrap().status.success(), "it confirms {words:?}");
    }
    let best = group.store("best", &["--timeout=2s"], &[]);
    assert_eq!(best[0]["status"], "unknown", "{best:?}");
}

#[test]
fn groups_on_two_machines_save_again_once_the_node_that_status_names_has_moved() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(4);
    let mut saved = group.save(&group.cancellations(0..2));
    expect_success(cluster.down());
    let text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    let text = text.replace(r#"machine = "node2""#, r#"machine = "node0""#);
    std::fs::write(cluster.path("cluster.toml"), text).unwrap();
    let mut nodes = ["node0", "node1", "node2"].map(|node| Some(cluster.run(node)));
    await_ready_nodes(&cluster);
    expect_failure(wait(&cluster, "0s"), 1, "move node2");
    group.expect_contents(&group.replicas(), &saved);
    let refused = group.store("save", &["--timeout", "1s"], &group.cancellations(2..3));
    assert_eq!(refused[0]["status"], "unknown");
    let advice =
        "move node2 to a machine of its own: saves wait in 1 group, on fewer than 3 machines";
    let for_jobs = "a job needs 3 storing machines, and the cluster has 2: add some, or let more of them store";
    // Two machines have fewer voters than three, and `status` also tells of that change while it lasts.
    eventually("that is all its advice", || {
        cluster.status()["advice"] == json!([advice, for_jobs])
    });

    nodes[2] = None;
    std::fs::remove_dir_all(cluster.path("node2")).unwrap();
    expect_success(init(&cluster, |nodes| {
        nodes[2].machine = Some("third".into());
        nodes[2].port = reserved_address().port();
    }));
    nodes[2] = Some(cluster.run("node2"));
    expect_success(wait(&cluster, "1m"));
    saved.extend(group.save(&group.cancellations(2..4)));
    group.expect_contents(&group.replicas(), &saved);
    cluster.create_pairs(1);
}

#[test]
fn a_node_that_has_missed_the_new_file_saves_with_a_peer_that_it_lacks() {
    let cluster = Cluster::new(4);
    let own = cluster.path("own.toml");
    std::fs::copy(cluster.path("cluster.toml"), &own).unwrap();
    cluster.kill("node0");
    let _outdated = run_with(&cluster, "node0", &own);
    add_unstarted(&cluster, 1);
    let _new = cluster.run("new0");
    expect_success(wait(&cluster, "1m"));

    let group = cluster.create_pairs(1);
    expect_success(wait(&cluster, "1m"));
    cluster.kill("node1");
    cluster.kill("node2");
    assert_eq!(
        group.store("save", &["--node=node0"], &group.cancellations(0..1))[0]["status"],
        "saved"
    );
}

#[test]
fn a_node_whose_file_has_a_peer_at_its_former_address_saves_with_it() {
    let cluster = Cluster::new(3);
    let group = cluster.create_pairs(1);
    let text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    let ports = [
        file_of(&cluster).members()[1].port,
        reserved_address().port(),
    ];
    let [current, former] = ports.map(|port| format!("port = {port}\n"));
    std::fs::write(cluster.path("own.toml"), text.replace(&current, &former)).unwrap();
    cluster.kill("node0");
    let _outdated = run_with(&cluster, "node0", &cluster.path("own.toml"));
    expect_success(wait(&cluster, "1m"));
    let outcome = group.store("save", &["--node=node0"], &group.cancellations(0..1));
    assert_eq!(outcome[0]["status"], "saved");
}

#[test]
fn a_dead_node_is_replaced_at_another_address_with_no_file_edited_and_a_running_one_is_not() {
    let cluster = Cluster::new(5);
    let group = cluster.create_pairs(2);
    let mut saved = group.save(&group.cancellations(0..1));
    let mut second = cluster.command(&[
        "node",
        "--name=node1",
        "--address",
        &reserved_address().to_string(),
    ]);
    expect_failure(
        second
            .arg("--data")
            .arg(cluster.path("second"))
            .output()
            .unwrap(),
        2,
        "has that name",
    );
    assert_eq!(states(&cluster), ["ready"; 5]);

    cluster.destroy("node1");
    let _replacement = join(&cluster, "node1", &[]);
    expect_success(wait(&cluster, "1m"));
    cluster.kill("node0");
    cluster.kill("node2");
    saved.extend(group.save(&group.cancellations(1..2)));
    group.expect_contents(&["node1"], &saved);
    cluster.create_pairs(1);
}

#[test]
fn an_init_with_no_record_that_swaps_the_storing_nodes_says_which_file_to_edit() {
    let cluster = Cluster::unstarted();
    let init = |first: &str, second: &str| {
        let line = |at| {
            format!(
                "{at}.invalid store={}\n",
                if at < 3 { first } else { second }
            )
        };
        std::fs::write(cluster.path("hosts"), String::from_iter((0..6).map(line))).unwrap();
        let words = ["cluster", "init", "--hosts", "hosts", "--dir", "."];
        let output = regraft().current_dir(cluster.path("")).args(words).output();
        output.unwrap()
    };
    expect_success(init("yes", "no"));
    std::fs::remove_file(cluster.path("last-hosts")).unwrap();
    let refused = init("no", "yes");
    assert!(!String::from_utf8_lossy(&refused.stderr).contains("--allow-few-hosts"));
    expect_failure(refused, 2, "cluster.toml keeps settings");

    let file = cluster.path("cluster.toml");
    let text = std::fs::read_to_string(&file).unwrap();
    std::fs::write(&file, text.replace("store = false", "store = true")).unwrap();
    expect_success(init("no", "yes"));
    let stores = Vec::from_iter(file_of(&cluster).members().iter().map(|it| it.store));
    assert_eq!(stores, [false, false, false, true, true, true]);
}

#[test]
fn the_restored_founder_of_a_cluster_that_has_grown_catches_up() {
    let cluster = Cluster::new(1);
    let (data, backup) = (cluster.path("node0/data"), cluster.path("backup"));
    let group = cluster.create_pairs(3);
    let mut saved = group.store("save", &[], &group.cancellations(0..1));
    expect_success(cluster.down());
    copy(&data, &backup);
    cluster.up(5);
    expect_success(wait(&cluster, "1m"));
    saved.extend(group.save(&group.cancellations(1..2)));

    expect_success(cluster.down());
    std::fs::remove_dir_all(&data).unwrap();
    copy(&backup, &data);
    let alone = cluster.run("node0");
    eventually("it names those that it waits for", || {
        let said = wait(&cluster, "0s");
        let said = [said.stdout, said.stderr].concat();
        String::from_utf8_lossy(&said).contains("the cluster may have grown since")
    });
    drop(alone);
    cluster.up(5);
    expect_success(wait(&cluster, "1m"));
    saved.extend(group.save(&group.cancellations(2..3)));
    group.expect_contents(&["node0", "node1", "node2", "node3", "node4"], &saved);
}

#[test]
fn a_restored_founder_that_knows_of_no_later_node_hears_them_knock() {
    let cluster = Cluster::new(1);
    let (data, backup) = (cluster.path("node0/data"), cluster.path("backup"));
    expect_success(cluster.down());
    copy(&data, &backup);
    let founder = cluster.run("node0");
    let _later = ["a", "b", "c", "d", "e"].map(|it| join(&cluster, it, &["--machine", it]));
    eventually("all have joined", || states(&cluster) == ["ready"; 6]);
    succeed(&mut cluster.command(&["cluster", "drain", "node0"]));

    drop(founder);
    std::fs::remove_dir_all(&data).unwrap();
    copy(&backup, &data);
    std::fs::remove_file(cluster.path("last-voters")).unwrap();
    let _restored = cluster.run("node0");
    eventually("it is in the cluster that has grown", || {
        let states = states(&cluster);
        states.len() == 6 && states.iter().all(|it| it != "down")
    });
}
