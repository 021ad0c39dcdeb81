//! Where a cluster's voters and groups are, and which nodes reach each other.

use regraft_job::protocol::{Answer, Ask};
use regraft_store::GroupId;
use serde_json::Value;

use super::{Cluster, Probe, eventually, strings};

impl Cluster {
    /// The nodes that vote in control, and the others.
    ///
    /// Up to nine machines all vote, but of eight only seven. So from seven on, control outlives any three.
    pub fn voters_and_others(&self) -> (Vec<String>, Vec<String>) {
        let status = self.status();
        let voters = strings(&status["control"]["voters"]);
        let nodes = status["nodes"].as_array().unwrap().iter();
        let names = nodes.map(|it| it["name"].as_str().unwrap().to_owned());
        names.partition(|it| voters.contains(&it.as_str()))
    }

    /// Waits until the first circuit is in so many `regions`, which all have their gates, and returns its status.
    pub fn await_regions(&self, regions: usize) -> Value {
        let mut circuit = Value::Null;
        eventually("its groups are listed", || {
            circuit = self.status()["circuits"][0].clone();
            let is_sent = |it: &Value| it["input_cost"].is_object();
            let listed = circuit["regions"].as_array();
            is_sent(&circuit)
                && listed.is_some_and(|it| it.len().max(1) == regions && it.iter().all(is_sent))
        });
        circuit
    }

    /// Waits until `node` has found that it cannot reach any of these `peers`. It tries only those that it needs.
    pub fn await_cut(&self, node: &str, peers: &[&str]) {
        let probe = Probe::new(self);
        eventually(&format!("{node} misses {peers:?}"), || {
            let asked = probe.ask(node, GroupId::CATALOGUE, &Ask::Unreached);
            matches!(asked, Some(Answer::Unreached(nodes))
                if peers.iter().all(|peer| nodes.iter().any(|it| it.as_str() == *peer)))
        });
    }
}

#[test]
fn control_on_eight_machines_outlives_most_replicas_of_a_circuit() {
    let cluster = Cluster::new(8);
    let (voters, others) = cluster.voters_and_others();
    assert_eq!((voters.len(), others.len()), (7, 1));
    let mut optimize = cluster.command(&["optimize", "--time=10m"]);
    crate::jobs::submitted::generate(&cluster, "a.qasm", "1000");
    optimize
        .arg("--out")
        .args([cluster.path("out"), cluster.path("in")]);
    optimize.stdout(std::process::Stdio::piped());
    let client = super::Node::spawn(optimize.stderr(std::process::Stdio::piped()));
    let circuit = cluster.await_regions(1);
    cluster.kill_all(&strings(&circuit["replicas"])[..3]);
    let job = circuit["job"].as_str().unwrap();
    super::succeed(&mut cluster.command(&["cluster", "delete", job, "--timeout=1m"]));
    assert_eq!(client.output().status.code(), Some(1));
}
