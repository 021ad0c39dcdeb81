//! Replicas that clients and workers can reach, and that are cut off from their peers.

use std::net::TcpListener;

use regraft_job::protocol::{Answer, Ask};
use regraft_node::Client;
use regraft_store::Wire;
use tokio::runtime::Runtime;

use crate::harness::{Cluster, Node, eventually, exchange, regraft, strings, succeed};
use crate::jobs::Job;

/// The nodes of a cluster, each run on a file of its own.
struct Wiring<'a> {
    cluster: &'a Cluster,
    file: regraft_node::Cluster,
    nodes: Vec<Node>,
    /// Ports at which nobody answers.
    voids: Vec<TcpListener>,
}

fn run_on_own_file(cluster: &Cluster, name: &str, threads: &str) -> Node {
    let mut command = regraft();
    command.args(["node", "--threads", threads, "--name", name, "--data"]);
    command.arg(cluster.path(name).join("data"));
    Node::spawn(
        command
            .arg("--cluster")
            .arg(cluster.path(&format!("{name}.toml"))),
    )
}

impl<'a> Wiring<'a> {
    fn new(cluster: &'a Cluster, threads: &str) -> Self {
        let shared = cluster.path("cluster.toml");
        let file = regraft_node::Cluster::load(&shared).unwrap();
        assert!(cluster.down().status.success());
        let nodes = Vec::from_iter(file.members().iter().map(|member| {
            let name = member.name.as_str();
            std::fs::copy(&shared, cluster.path(&format!("{name}.toml"))).unwrap();
            run_on_own_file(cluster, name, threads)
        }));
        succeed(&mut cluster.command(&["status", "--wait=1m"]));
        Self {
            cluster,
            file,
            nodes,
            voids: Vec::new(),
        }
    }

    /// Keeps `node` from reaching its `peers`.
    fn cut(&mut self, node: &str, peers: &[&str]) {
        let path = self.cluster.path(&format!("{node}.toml"));
        let mut text = std::fs::read_to_string(&path).unwrap();
        for peer in peers {
            let void = TcpListener::bind("127.0.0.1:0").unwrap();
            let port = self.file.member(&peer.parse().unwrap()).unwrap().port;
            let [old, new] =
                [port, void.local_addr().unwrap().port()].map(|it| format!("port = {it}\n"));
            text = text.replace(&old, &new);
            self.voids.push(void);
        }
        std::fs::write(path, text).unwrap();
    }
}

#[test]
fn a_report_does_not_take_its_counts_from_a_replica_that_is_cut_off() {
    let cluster = Cluster::new(5);
    let mut wiring = Wiring::new(&cluster, "0");
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    let replicas = strings(&circuit["replicas"]);
    let (first, others) = replicas.split_first().unwrap();
    wiring.cut(first, others);
    others.iter().for_each(|other| wiring.cut(other, &[first]));
    cluster.await_cut(first, others);
    (others.iter()).for_each(|other| cluster.await_cut(other, &[first]));
    let mut save = cluster.command(&["store", "save", circuit["group"].as_str().unwrap()]);
    let saved = exchange(save.args(["--node", others[0]]), &[diff]).remove(0);
    assert_eq!(saved["status"], "saved");
    job.interrupt();
    assert_eq!(job.fetch(&circuit, "1m")["diffs"]["saved"], 1);
}

#[test]
fn workers_leave_an_extractor_that_is_cut_off_from_its_peers() {
    let cluster = Cluster::new(5);
    let mut wiring = Wiring::new(&cluster, "1");
    let job = Job::start(&cluster);
    let circuit = job.improves_on(i64::MAX);
    let group = circuit["group"].as_str().unwrap().parse().unwrap();

    let runtime = Runtime::new().unwrap();
    let client = runtime
        .block_on(async { Client::connect(&wiring.file) })
        .unwrap();
    let has_workers = |node: &&str| {
        let (node, ask) = (node.parse().unwrap(), Ask::Quote.to_bytes().into());
        let reply = runtime.block_on(client.call_service(&node, group, ask));
        let answer = reply.ok().and_then(|it| Answer::from_bytes(&it).ok());
        matches!(answer, Some(Answer::Quote(Some(quote))) if quote.workers > 0)
    };
    let (mut others, mut first) = (strings(&circuit["replicas"]), None);
    eventually("an extractor has workers", || {
        first = others.iter().position(has_workers);
        first.is_some()
    });
    let first = others.remove(first.unwrap());
    wiring.cut(first, &others);
    eventually("its successor has workers", || {
        others.iter().any(has_workers)
    });
}

#[test]
fn a_deletion_that_only_one_node_can_pass_on_does_not_stop_that_node() {
    let cluster = Cluster::new(5);
    let mut wiring = Wiring::new(&cluster, "0");
    let (group, spokes) = (
        cluster.create_pairs(1),
        ["node1", "node2", "node3", "node4"],
    );
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    for spoke in spokes {
        let others = Vec::from_iter(spokes.into_iter().filter(|it| *it != spoke));
        wiring.cut(spoke, &others);
        cluster.await_cut(spoke, &others);
    }
    drop(wiring.nodes.pop());
    let runtime = Runtime::new().unwrap();
    let client = runtime.block_on(async { Client::connect(&wiring.file).unwrap() });
    runtime.block_on(regraft_node::testing::delete_job(
        &client,
        group.field("job"),
    ));
    let _last = run_on_own_file(&cluster, "node4", "0");
    let mut beside_the_hub = |what, condition: &dyn Fn() -> bool| {
        eventually(what, || {
            let hub = wiring.nodes[0].0.try_wait().unwrap();
            assert_eq!(hub, None, "the hub has stopped");
            condition()
        })
    };
    // That node has never seen the deletion, so the job has another week.
    beside_the_hub("the last node has heard of the deletion", &|| {
        let fate = runtime.block_on(client.control().fate(group.field("job")));
        matches!(fate, Ok(regraft_control::Fate::Hidden(_)))
    });
    // Until its next orders, it would take a purge for one that it has missed too.
    let (id, _) = group.field("group").split_once('@').unwrap();
    let (last, id) = ("node4".parse().unwrap(), id.parse().unwrap());
    beside_the_hub("the last node hides the group", &|| {
        let status = runtime.block_on(client.group_status(&last, id));
        matches!(status, Err(regraft_node::Error::Hidden))
    });
    assert!(group.folder("node4").exists());
    runtime.block_on(regraft_node::testing::purge_job(
        &client,
        group.field("job"),
    ));
    beside_the_hub("the last node has heard of the purge", &|| {
        !group.folder("node4").exists()
    });
}

#[test]
fn a_replica_that_lacks_a_saved_diff_is_not_ready_though_its_group_is_in_use() {
    let cluster = Cluster::new(5);
    let mut wiring = Wiring::new(&cluster, "0");
    let (_job, circuit, diff) = Job::on_one_pair(&cluster);
    let (group, replicas) = (
        circuit["group"].as_str().unwrap(),
        strings(&circuit["replicas"]),
    );
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    let status = cluster.status();
    let is_idle = |it: &&str| status["control"]["leader"] != *it && circuit["owner"] != *it;
    let deaf = replicas.iter().copied().rfind(is_idle).unwrap();
    let others = Vec::from_iter(replicas.iter().copied().filter(|&it| it != deaf));
    others.iter().for_each(|other| wiring.cut(other, &[deaf]));
    (others.iter()).for_each(|other| cluster.await_cut(other, &[deaf]));
    let mut save = cluster.command(&["store", "save", group, "--node", others[0]]);
    assert_eq!(exchange(&mut save, &[diff])[0]["status"], "saved");
    let mut digest = cluster.command(&["store", "digest", group, "--node", deaf]);
    assert_eq!(exchange(&mut digest, &[])[0]["diffs"], 0);
    assert_eq!(cluster.status()["circuits"][0]["ready_replicas"], 4);
}

#[test]
fn a_finished_group_is_whole_only_once_a_replica_that_was_cut_off_has_its_last_diffs() {
    let cluster = Cluster::new(5);
    let mut wiring = Wiring::new(&cluster, "0");
    let (mut job, circuit, diff) = Job::on_one_pair(&cluster);
    let (group, replicas) = (
        circuit["group"].as_str().unwrap(),
        strings(&circuit["replicas"]),
    );
    let status = cluster.status();
    let is_idle = |it: &&str| status["control"]["leader"] != *it && circuit["owner"] != *it;
    let deaf = replicas.iter().copied().rfind(is_idle).unwrap();
    let others = Vec::from_iter(replicas.iter().copied().filter(|&it| it != deaf));
    others.iter().for_each(|other| wiring.cut(other, &[deaf]));
    (others.iter()).for_each(|other| cluster.await_cut(other, &[deaf]));
    let mut save = cluster.command(&["store", "save", group, "--node", others[0]]);
    assert_eq!(exchange(&mut save, &[diff])[0]["status"], "saved");
    job.interrupt();
    // Its peers give it up once they sleep.
    std::thread::sleep(std::time::Duration::from_secs(12));

    for other in others {
        let own = cluster.path(&format!("{other}.toml"));
        std::fs::copy(cluster.path("cluster.toml"), own).unwrap();
    }
    succeed(&mut cluster.command(&["status", "--wait=1m"]));
    let mut digest = cluster.command(&["store", "digest", group, "--node", deaf]);
    assert_eq!(exchange(&mut digest, &[])[0]["diffs"], 1);
}
