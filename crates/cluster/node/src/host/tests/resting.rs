//! The logs of finished groups have no replica, and are ready only while they are on disk.

use std::cell::OnceCell;
use std::path::PathBuf;

use regraft_store::Wire;

use super::finished::finish_circuit;
use super::*;

struct Nodes {
    dir: tempfile::TempDir,
    cluster: Cluster,
    hosts: Vec<Host>,
    /// The regions of a finished circuit, each with a hundred diffs.
    groups: Vec<GroupId>,
}

impl Nodes {
    /// So many, once all have closed every region.
    async fn at_rest(count: usize) -> Self {
        let dir = tempfile::tempdir().unwrap();
        let mut nodes = Self {
            cluster: cluster_of(count, dir.path()),
            dir,
            hosts: Vec::new(),
            groups: Vec::new(),
        };
        for at in 0..count {
            nodes.hosts.push(nodes.start(at).await);
        }
        until(|| nodes.hosts.iter().all(|it| it.status().is_ready())).await;
        nodes.groups = finish_circuit(&nodes.hosts[0].client(), 2).await;
        nodes.await_rest(0..count).await;
        nodes
    }

    async fn start(&self, at: usize) -> Host {
        let (name, host) = (&self.cluster.members()[at].name, OnceCell::new());
        let start = || Host::start(&self.cluster, name, &self.dir.path().join(name.as_str()));
        until(|| start().is_ok_and(|it| host.set(it).is_ok())).await;
        host.into_inner().unwrap()
    }

    async fn restart(&mut self, at: usize, meanwhile: impl FnOnce(&Self)) {
        self.hosts.remove(at).shut_down();
        meanwhile(self);
        self.hosts.insert(at, self.start(at).await);
    }

    async fn await_rest(&self, places: std::ops::Range<usize>) {
        let rests = |host: &Host| {
            (self.groups.iter()).all(|&id| host.has_bookmark(id) && host.group(id).is_err())
        };
        until(|| self.hosts[places.clone()].iter().all(rests)).await;
    }

    fn log(&self, at: usize) -> PathBuf {
        (self.dir.path()).join(format!("n{at}/groups/{}/log", self.groups[0]))
    }

    /// Whether the log of the node `at` has about as many bytes that are not zeros as its peer's.
    fn has_log(&self, at: usize) -> bool {
        let bytes = |at| {
            fs::read(self.log(at))
                .unwrap_or_default()
                .into_iter()
                .filter(|&it| it != 0)
                .count()
        };
        bytes(at) + 500 > bytes(at + 1) && bytes(at) > 1_000
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_finished_group_closes_and_goes_on_in_the_same_start_with_two_peers_gone() {
    let nodes = Nodes::at_rest(5).await;
    let (id, host) = (nodes.groups[0], &nodes.hosts[0]);
    let (log, status) = (
        fs::read(nodes.log(0)).unwrap(),
        host.group_status(id).unwrap(),
    );
    assert!(status.is_caught_up() && status.stats.proposed == 100);
    nodes.hosts[3..].iter().for_each(Host::shut_down);
    for _ in 0..2 {
        assert_eq!(digest(host, id).await.diffs, 100);
        nodes.await_rest(0..3).await;
    }
    assert!(
        log.starts_with(&fs::read(nodes.log(0)).unwrap()),
        "it has logged no new start"
    );

    let spec = host.0.slots.lock().groups[&id].tenure.spec.clone();
    let receipt = host.client().save(&spec, load().writer(0).batch(150)).await;
    assert_eq!(receipt.unwrap().new_diffs, 50);
    nodes.await_rest(0..3).await;
    assert_eq!(digest(&nodes.hosts[2], id).await.diffs, 150);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_closed_log_that_goes_back_is_not_resumed_but_copied_again() {
    let nodes = Nodes::at_rest(3).await;
    let (id, host) = (nodes.groups[0], &nodes.hosts[0]);
    let old = fs::read(nodes.log(0)).unwrap();
    let spec = host.0.slots.lock().groups[&id].tenure.spec.clone();
    let receipt = host.client().save(&spec, load().writer(0).batch(150)).await;
    assert_eq!(receipt.unwrap().new_diffs, 50);
    nodes.await_rest(0..3).await;
    fs::write(nodes.log(0), old).unwrap();
    until(|| host.status().is_ready()).await;
    assert_eq!(digest(host, id).await.diffs, 150);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_is_ready_only_with_the_logs_of_its_finished_and_its_hidden_jobs() {
    let mut nodes = Nodes::at_rest(3).await;
    // In one step, since a peer may have the replica opened at any time.
    let remove = |nodes: &Nodes| {
        let bin = tempfile::tempdir_in(nodes.dir.path()).unwrap();
        fs::rename(nodes.log(0).parent().unwrap(), bin.path().join("group")).unwrap();
    };
    // As rot does, and a restore that keeps times.
    let zero = |nodes: &Nodes| {
        let (log, found) = (nodes.log(0), nodes.log(0).metadata().unwrap());
        fs::write(&log, vec![0; found.len() as usize]).unwrap();
        let written = regraft_runtime::fs::modified(&log.with_file_name("seats")).unwrap();
        fs::File::open(log).unwrap().set_modified(written).unwrap();
    };
    for is_hidden in [false, true] {
        if is_hidden {
            let client = nodes.hosts[0].client();
            let job = client.control().job("finished").await.unwrap().0;
            let fence = regraft_control::JobFence {
                job,
                undeletions: 0,
            };
            let deletion = vec![regraft_control::Command::Delete(fence)];
            assert!(client.control().propose(deletion).await.unwrap()[0].is_ok());
            until(|| nodes.hosts[0].status().groups.is_empty()).await;
        }
        for step in 0..3 {
            nodes.await_rest(0..3).await;
            match step {
                0 => remove(&nodes),
                1 => nodes.restart(0, zero).await,
                _ => {
                    nodes.restart(0, |_| ()).await;
                    until(|| nodes.hosts[0].status().is_ready()).await;
                    remove(&nodes);
                }
            }
            until(|| nodes.hosts[0].status().is_ready()).await;
            assert!(nodes.has_log(0), "step {step}, hidden: {is_hidden}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_resting_group_keeps_few_bytes_and_shares_its_sites() {
    let nodes = Nodes::at_rest(3).await;
    let slots = nodes.hosts[0].0.slots.lock();
    let [first, second] = [0, 1].map(|it| &slots.groups[&nodes.groups[it]]);
    let is_shared = |site| (second.tenure.sites.iter()).any(|it| Arc::ptr_eq(it, site));
    assert!(first.tenure.sites.iter().all(is_shared));
    let (rest, bookmark) = (first.rest().unwrap(), first.bookmark().unwrap());
    assert_eq!(rest.status.stats.saved, 100);
    let packed = [rest.to_bytes(), bookmark.to_bytes()].concat();
    let bytes = size_of_val(first) + packed.len();
    assert!(bytes < 560, "{bytes}");
}
