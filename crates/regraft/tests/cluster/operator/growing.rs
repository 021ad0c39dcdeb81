//! Adding and moving machines.

use std::path::Path;

use regraft_node::testing::reserved_address;
use regraft_store::{GroupId, Request};
use serde_json::json;

use super::{expect_failure, expect_success, file_of, init, items, wait};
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
    outdated.args(["cluster", "delete", "some-job", "--cluster"]);
    let refused = outdated.arg(cluster.path("old.toml")).output().unwrap();
    expect_failure(refused, 2, "the cluster file is out of date");

    cluster.destroy("node0");
    cluster.destroy("node1");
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

/// Starts the five nodes again on empty folders, with only these seats in the `catalogue`.
fn begin_anew(cluster: &Cluster, catalogue: &str) -> Vec<Node> {
    expect_success(cluster.down());
    let text = std::fs::read_to_string(cluster.path("cluster.toml")).unwrap();
    let seats = text.lines().find(|line| line.starts_with("catalogue"));
    let text = text.replace(seats.unwrap(), &format!("catalogue = {catalogue}"));
    std::fs::write(cluster.path("cluster.toml"), text).unwrap();
    let names = ["node0", "node1", "node2", "node3", "node4"];
    for name in names {
        std::fs::remove_dir_all(cluster.path(name)).unwrap();
    }
    let nodes = Vec::from(names.map(|name| cluster.run(name)));
    await_ready_nodes(cluster);
    nodes
}

/// Unlike `--wait`, it does not ask that they can save.
fn await_ready_nodes(cluster: &Cluster) {
    eventually("all are ready", || {
        let printed = wait(cluster, "0s").stdout;
        let status: serde_json::Value = serde_json::from_slice(&printed).unwrap();
        (items(&status["nodes"]).iter()).all(|it| it["state"] == "ready")
    });
}

#[test]
fn a_catalogue_that_an_earlier_release_left_small_is_widened_onto_running_nodes() {
    let cluster = Cluster::new(5);
    let mut nodes = begin_anew(&cluster, r#"["node0", "node1", "node2"]"#);
    expect_success(wait(&cluster, "1m"));
    cluster.create_pairs(1);
    let advice = cluster.status()["advice"].to_string();
    assert!(advice.contains("run `cluster init` again"), "{advice}");

    expect_success(init(&cluster, |_| ()));
    expect_success(wait(&cluster, "1m"));
    nodes.drain(..2);
    cluster.create_pairs(1);
    assert_eq!(items(&cluster.status()["circuits"]).len(), 2);
}

#[test]
fn running_nodes_that_join_a_catalogue_of_one_do_not_go_on_without_it() {
    let cluster = Cluster::new(5);
    let mut nodes = begin_anew(&cluster, r#"["node0"]"#);
    expect_failure(wait(&cluster, "0s"), 1, "saves wait in the catalogue");

    // It would know nothing of what they saved, and with its old file would answer as fresh.
    nodes.remove(0);
    expect_success(init(&cluster, |_| ()));
    assert!(!wait(&cluster, "8s").status.success());
    let status = cluster.status();
    let has_gone_on = |node: &serde_json::Value| node["state"] == "stale";
    assert!(!items(&status["nodes"]).iter().any(has_gone_on), "{status}");

    nodes.push(cluster.run("node0"));
    expect_success(wait(&cluster, "1m"));
    nodes.pop();
    cluster.create_pairs(1);
    assert_eq!(items(&cluster.status()["circuits"]).len(), 1);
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
    let advice = "move node2 to a machine of its own: saves wait in the catalogue and 1 circuit, \
                  on fewer than 3 machines";
    assert_eq!(cluster.status()["advice"], json!([advice]));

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
fn a_node_that_has_missed_the_new_file_is_named_until_it_has_it() {
    let cluster = Cluster::new(5);
    let (file, own) = (cluster.path("cluster.toml"), cluster.path("own.toml"));
    std::fs::copy(&file, &own).unwrap();
    add_unstarted(&cluster, 1);
    let _new = cluster.run("new0");
    cluster.kill("node0");
    let _outdated = run_with(&cluster, "node0", &own);
    expect_success(wait(&cluster, "1m"));

    eventually("a circuit is placed on both", || {
        let group = cluster.create_pairs(1);
        ["node0", "new0"]
            .iter()
            .all(|it| group.replicas().contains(it))
    });
    eventually("status names the node", || {
        let advice = cluster.status()["advice"].to_string();
        advice.contains("copy this cluster file to node0")
    });
    expect_failure(wait(&cluster, "1s"), 1, "its cluster file lacks new0");
    std::fs::copy(&file, &own).unwrap();
    expect_success(wait(&cluster, "1m"));
}

#[test]
fn a_node_that_seeks_a_peer_at_its_former_address_is_named_until_it_has_the_new_file() {
    let cluster = Cluster::new(3);
    let (file, own) = (cluster.path("cluster.toml"), cluster.path("own.toml"));
    let text = std::fs::read_to_string(&file).unwrap();
    let port = |port| format!("port = {port}\n");
    let (former, current) = (reserved_address(), file_of(&cluster).members()[1].port);
    // Another name for the same host will do.
    std::fs::write(&own, text.replace("127.0.0.1", "localhost")).unwrap();
    cluster.kill("node0");
    let _node = run_with(&cluster, "node0", &own);
    expect_success(wait(&cluster, "1m"));

    let former = port(former.port());
    std::fs::write(&own, text.replace(&port(current), &former)).unwrap();
    eventually("status names the node", || {
        let advice = cluster.status()["advice"].to_string();
        advice.contains("copy this cluster file to node0")
    });
    expect_failure(wait(&cluster, "1s"), 1, "its cluster file has node1 at");
    std::fs::copy(&file, &own).unwrap();
    expect_success(wait(&cluster, "1m"));
}

#[test]
fn a_node_restored_with_the_file_of_a_catalogue_of_one_confirms_nothing_alone() {
    let cluster = Cluster::new(1);
    let (data, backup) = (cluster.path("node0/data"), cluster.path("backup"));
    let own = cluster.path("own.toml");
    cluster.kill("node0");
    super::copy(&data, &backup);
    super::copy(&cluster.path("cluster.toml"), &own);
    cluster.up(5);
    let job = cluster.create_pairs(1).field("job").to_owned();

    cluster.down();
    std::fs::remove_dir_all(&data).unwrap();
    super::copy(&backup, &data);
    let _node = run_with(&cluster, "node0", &own);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _entered = runtime.enter();
    let client = regraft_node::Client::connect(&file_of(&cluster)).unwrap();
    let name = "node0".parse().unwrap();
    eventually("it takes itself for caught up", || {
        (runtime.block_on(client.status(&name))).is_ok_and(|it| it.is_ready())
    });
    let client = client.with_patience(std::time::Duration::from_secs(2));
    assert!(runtime.block_on(client.delete_job(&job)).is_err());
    let read = client.ask(&name, GroupId::CATALOGUE, Request::Notes(None));
    let refusal = runtime.block_on(read).unwrap_err().to_string();
    assert!(refusal.contains("out of date"), "{refusal}");
    let followed = runtime.block_on(client.await_catalogue());
    assert!(followed.is_err(), "a client follows its catalogue");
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
