//! Where a cluster's groups are, and which nodes reach each other.

use regraft_job::link::ask_node;
use regraft_job::protocol::{Answer, Ask};
use regraft_store::GroupId;
use serde_json::Value;

use super::{Cluster, eventually, strings, succeed};

impl Cluster {
    /// The nodes that hold the catalogue, and the others.
    pub fn catalogue_and_others(&self) -> (Vec<String>, Vec<String>) {
        let file = regraft_node::Cluster::load(&self.path("cluster.toml")).unwrap();
        let names = file.members().iter().map(|it| it.name.to_string());
        names.partition(|node| (file.catalogue_replicas().iter()).any(|it| it.as_str() == node))
    }

    /// A client whose one circuit, of so many `regions`, has most of each group outside the catalogue.
    ///
    /// On eight machines or more that is the rule, but a client passes over a node that is 150 ms
    /// late. Such a client is dropped, which must kill it, and `start` is called again.
    pub fn placed_apart<T>(&self, regions: usize, mut start: impl FnMut() -> T) -> T {
        let (_, others) = self.catalogue_and_others();
        let is_apart = |group: &Value| {
            let replicas = strings(&group["replicas"]);
            others
                .iter()
                .filter(|it| replicas.contains(&&***it))
                .count()
                >= 3
        };
        let mut placed = None;
        eventually("no node is passed over", || {
            let (client, mut circuit) = (start(), Value::Null);
            eventually("its groups are listed", || {
                circuit = self.status()["circuits"][0].clone();
                (circuit["regions"].as_array()).is_some_and(|it| it.len().max(1) == regions)
            });
            if is_apart(&circuit) && circuit["regions"].as_array().unwrap().iter().all(is_apart) {
                placed = Some(client);
            } else {
                drop(client);
                succeed(&mut self.command(&[
                    "cluster",
                    "delete",
                    circuit["job"].as_str().unwrap(),
                ]));
                eventually("it is deleted", || self.status()["circuits"][0].is_null());
            }
            placed.is_some()
        });
        placed.unwrap()
    }

    /// Waits until `node` has found that it cannot reach any of these `peers`.
    pub fn await_cut(&self, node: &str, peers: &[&str]) {
        let file = regraft_node::Cluster::load(&self.path("cluster.toml")).unwrap();
        let (runtime, name) = (
            tokio::runtime::Runtime::new().unwrap(),
            node.parse().unwrap(),
        );
        let _within = runtime.enter();
        let client = regraft_node::Client::connect(&file).unwrap();
        eventually(&format!("{node} misses {peers:?}"), || {
            let asked = ask_node(&client, &name, GroupId::CATALOGUE, &Ask::Unreached);
            matches!(runtime.block_on(asked), Ok(Answer::Unreached(nodes))
                if peers.iter().all(|peer| nodes.iter().any(|it| it.as_str() == *peer)))
        });
    }
}

#[test]
fn a_client_that_passes_over_a_late_node_is_replaced() {
    use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
    let (cluster, mut starts) = (Cluster::new(8), 0);
    let late = cluster.catalogue_and_others().1.remove(0);
    let _job = cluster.placed_apart(1, || {
        starts += 1;
        cluster.signal(&late, if starts == 1 { SIGSTOP } else { SIGCONT });
        crate::jobs::Job::start(&cluster)
    });
    let circuits = cluster.status()["circuits"].take();
    assert!(starts > 1 && circuits[1].is_null(), "{circuits}");
    assert!(strings(&circuits[0]["replicas"]).contains(&late.as_str()));
}
