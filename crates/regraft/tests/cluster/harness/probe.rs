//! What a cluster knows and no command shows. Set-ups wait for that, and not for a clock.

use std::fs::File;
use std::io::{Read, Seek};
use std::process::{Command, Output};
use std::time::Duration;

use regraft_control::{Circuit, Condition};
use regraft_controller::split_contact;
use regraft_job::link::ask_node;
use regraft_job::protocol::{Answer, Ask, Quote};
use regraft_node::{Client, NodeStatus};
use regraft_store::GroupId;
use tokio::runtime::Runtime;

use super::{Cluster, Node, succeed};

/// For a job that its test stops. Placing a free layout may take 40% of it.
pub const AMPLE_TIME: &str = "--time=1m";

/// Sees more than `status` does, and more quickly.
pub struct Probe(pub Client, Runtime);

impl Probe {
    pub fn new(cluster: &Cluster) -> Self {
        let (runtime, file) = (Runtime::new().unwrap(), cluster.file());
        let client = runtime.block_on(async { Client::connect(&file).unwrap() });
        Self(client, runtime)
    }

    pub fn within<T>(&self, seconds: u64, work: impl Future<Output = T>) -> Option<T> {
        let limited = async { tokio::time::timeout(Duration::from_secs(seconds), work).await };
        self.1.block_on(limited).ok()
    }

    /// One that a majority has just confirmed.
    pub fn leader(&self) -> String {
        split_contact(&self.within(60, self.0.overview()).unwrap().unwrap().leader)
            .0
            .into()
    }

    pub fn status(&self, node: &str) -> Option<NodeStatus> {
        self.1.block_on(self.0.status(&node.parse().unwrap())).ok()
    }

    pub fn reading(&self, node: &str, name: &str) -> f64 {
        let readings = self.status(node).into_iter().flat_map(|it| it.readings);
        readings
            .filter(|it| it.name == name)
            .map(|it| it.value)
            .sum()
    }

    pub fn ask(&self, node: &str, group: GroupId, ask: &Ask) -> Option<Answer> {
        let node = node.parse().unwrap();
        self.1.block_on(ask_node(&self.0, &node, group, ask)).ok()
    }

    /// What control makes of the heartbeats of `node`.
    pub fn condition(&self, node: &str) -> Option<Condition> {
        let mut nodes = self.within(5, self.0.overview())?.ok()?.nodes.into_iter();
        Some(nodes.find(|it| it.1.profile.name == node)?.1.condition)
    }

    pub fn circuits(&self, job: &str) -> Vec<Circuit> {
        let job = self.within(60, self.0.control().job(job));
        job.unwrap().unwrap().1.circuits
    }

    /// What the steward of `region` says, if it has one.
    pub fn quote(&self, region: GroupId) -> Option<Quote> {
        let replicas = self.1.block_on(self.0.locate(region)).ok()?.replicas;
        replicas
            .iter()
            .find_map(|node| match self.ask(node.as_str(), region, &Ask::Quote) {
                Some(Answer::Quote(quote)) => quote,
                _ => None,
            })
    }

    /// Whether `circuit` is open, and each of its regions has had a search that is saved.
    pub fn is_searched(&self, circuit: &Circuit) -> bool {
        let is_searched = |&it| (self.quote(it)).is_some_and(|it| it.is_searched || it.exhausted);
        !circuit.regions.is_empty() && circuit.regions.iter().all(is_searched)
    }

    /// Whether each circuit of `job` has ended, or has been searched and `is_far_enough`.
    fn has_come_far(&self, job: &str, mut is_far_enough: impl FnMut(&Circuit) -> bool) -> bool {
        (self.circuits(job).iter())
            .all(|it| it.ending.is_some() || is_far_enough(it) && self.is_searched(it))
    }

    fn running_job(&self) -> Option<String> {
        let jobs = self.within(60, self.0.control().jobs()).unwrap().unwrap();
        let mut running = jobs.into_iter().filter(|it| it.finished_ms.is_none());
        running.next().map(|it| it.submission.id)
    }
}

/// Whether the checked best of `circuit` has at most so many two-qubit gates.
pub fn is_down_to(circuit: &Circuit, two_qubit: i64) -> bool {
    circuit.cost().is_some_and(|it| it.two_qubit <= two_qubit)
}

/// Polls until a job `has_come_far`. The job's own deadline is the limit.
fn poll_job(mut has_come_far: impl FnMut() -> bool) {
    while !has_come_far() {
        std::thread::sleep(Duration::from_millis(50));
    }
}

impl Cluster {
    /// Stops `job` once each of its circuits has been searched and `is_far_enough`, and waits for its end.
    pub fn finish_when(&self, job: &str, mut is_far_enough: impl FnMut(&Circuit) -> bool) {
        let probe = Probe::new(self);
        poll_job(|| probe.has_come_far(job, &mut is_far_enough));
        for command in ["stop", "wait"] {
            succeed(&mut self.command(&[command, job]));
        }
    }

    /// The same for the job of `optimize`, which must be the only one that runs, and succeed.
    pub fn optimize_until(
        &self,
        optimize: &mut Command,
        mut is_far_enough: impl FnMut(&Circuit) -> bool,
    ) -> Output {
        let printed = [(); 2].map(|()| tempfile::tempfile().unwrap());
        let [stdout, stderr] = printed.each_ref().map(|it| it.try_clone().unwrap());
        let mut client = Node::spawn(optimize.arg(AMPLE_TIME).stdout(stdout).stderr(stderr));
        let (probe, mut due) = (Probe::new(self), None);
        poll_job(|| {
            due = (probe.running_job()).filter(|job| probe.has_come_far(job, &mut is_far_enough));
            due.is_some() || client.0.try_wait().unwrap().is_some()
        });
        if let Some(job) = due {
            succeed(&mut self.command(&["stop", &job]));
        }
        let status = client.0.wait().unwrap();
        let [stdout, stderr] = printed.map(|mut file: File| {
            let mut bytes = Vec::new();
            file.rewind().unwrap();
            file.read_to_end(&mut bytes).unwrap();
            bytes
        });
        let output = Output {
            status,
            stdout,
            stderr,
        };
        assert!(status.success(), "{optimize:?}: {output:?}");
        output
    }
}
