//! A finished circuit's groups take no memory.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};

use regraft_circuit::Cost;
use regraft_control::{
    Applied, CircuitId, Command, Ending, Fence, Input, NewGroup, Region, Round, Stored, Submission,
    Terms,
};
use regraft_store::BlobId;

use super::*;
use crate::{BoxFuture, Bytes, Client, NodeName, Reading};

/// Counts the groups that a node hands to its service, which it does for each that it keeps awake.
#[derive(Default)]
struct Census(AtomicUsize);

impl Service for Census {
    fn group_ready(&self, _: GroupHandle) {
        self.0.fetch_add(1, SeqCst);
    }

    fn group_deleted(&self, _: GroupId) {}

    fn call(self: Arc<Self>, _: GroupId, _: Bytes) -> BoxFuture<'static, Bytes> {
        Box::pin(async { Bytes::new() })
    }

    fn readings(&self) -> Vec<Reading> {
        Vec::new()
    }
}

async fn apply(client: &Client, command: Command) -> Applied {
    let outcomes = client.control().propose(vec![command]).await;
    outcomes.unwrap().remove(0).unwrap()
}

/// Has a circuit end in so many `regions`, which each hold a hundred diffs.
pub(super) async fn finish_circuit(client: &Client, regions: u8) -> Vec<GroupId> {
    let submission = Submission {
        id: "finished".into(),
        name: None,
        priority: 0,
        time_ms: 3_600_000,
        keep_ms: None,
        gates: 0,
    };
    let Applied::Job(job) = apply(client, Command::Submit(submission, vec!["a.qasm".into()])).await
    else {
        panic!("it is submitted");
    };
    let found = async |id, purpose| {
        let group = NewGroup {
            id,
            job,
            name: String::new(),
            purpose,
            bytes: 0,
        };
        client.found(group).await.unwrap()
    };
    let files = Stored {
        group: found(GroupId([7; 16]), Purpose::Files).await.id,
        manifest: BlobId([0; 16]),
    };
    let circuit = CircuitId { job, place: 0 };
    apply(
        client,
        Command::Upload(
            circuit,
            Input {
                files,
                owner_bytes: 0,
            },
        ),
    )
    .await;
    let fence = loop {
        let now = client
            .control()
            .job("finished")
            .await
            .unwrap()
            .1
            .circuits
            .remove(0);
        if now.owner.is_some() {
            break Fence {
                circuit,
                epoch: now.epoch,
            };
        }
        sleep(Duration::from_millis(10)).await;
    };
    let (mut groups, cost) = (Vec::new(), Cost::new(1, 1));
    for salt in 1..=regions {
        let (id, mut batches) = load().pack([salt; 16]);
        let spec = found(id, Purpose::Region(fence)).await;
        batches.push(load().writer(0).batch(100));
        for batch in batches {
            client.save(&spec, batch).await.unwrap();
        }
        groups.push(id);
    }
    let region = |&group| Region {
        group,
        cost,
        has_rewrites: false,
    };
    let round = Round {
        parent: Default::default(),
        old: Vec::new(),
        new: groups.iter().map(region).collect(),
        terms: Terms::default(),
        note: Vec::new(),
    };
    apply(client, Command::CommitRound(fence, round)).await;
    apply(client, Command::Finish(fence, Ending::Final(cost, files))).await;
    groups
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_with_an_empty_disk_keeps_only_its_unfinished_circuits_awake() {
    let dir = tempfile::tempdir().unwrap();
    let cluster = cluster_of(3, dir.path());
    let start =
        |name: &NodeName, folder: &str| Host::start(&cluster, name, &dir.path().join(folder));
    let names = Vec::from_iter(cluster.members().iter().map(|it| &it.name));
    let hosts = Vec::from_iter(names.iter().map(|name| start(name, name.as_str()).unwrap()));
    until(|| hosts.iter().all(|host| host.status().is_ready())).await;
    let mut groups = finish_circuit(&hosts[0].client(), 11).await;
    groups.push(fill(&hosts[0], 0).await.id);
    until(|| {
        let is_dormant = |id| hosts[0].group(id).is_ok_and(|it| it.is_dormant());
        (groups.iter()).all(|&id| is_dormant(id) || hosts[0].has_bookmark(id))
    })
    .await;

    hosts[2].shut_down();
    let wiped = OnceLock::new();
    until(|| start(names[2], "empty").is_ok_and(|host| wiped.set(host).is_ok())).await;
    let (wiped, census) = (wiped.get().unwrap(), Arc::new(Census::default()));
    wiped.set_service(census.clone());
    until(|| wiped.status().is_ready() && wiped.status().groups.len() == 1 + groups.len()).await;
    assert!(census.0.load(SeqCst) <= 1);
    for id in groups {
        assert_eq!(digest(wiped, id).await.diffs, 100);
    }
}
