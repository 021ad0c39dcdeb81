//! Finds out which replicas have stayed away. It asks each node once, however many groups that has.

use std::time::Duration;

use futures_util::future::join_all;
use regraft_node::{Client, GroupSpec, Host, NodeName};
use regraft_runtime::collections::{HashMap, HashSet};
use regraft_runtime::task::block_in_place;
use regraft_store::{GroupId, Wire};
use serde::{Deserialize, Serialize};

use crate::regions::ROLL_CALL_GAP;

/// The request for [`Stopped`]. No request to a steward starts so.
const ASK_STOPPED: &[u8] = b"\xffstopped";
/// The request of [`have_room`] begins so.
const ASK_ROOM: &[u8] = b"\xffroom";

/// A node's replicas that have stopped. One that is catching up has not, since it will need no spare.
#[derive(Serialize, Deserialize)]
struct Stopped(Vec<GroupId>);

impl Wire for Stopped {}

/// The answer of `host` to `request`, if that is a roll call.
pub fn answer_roll_call(host: &Host, request: &[u8]) -> Option<Vec<u8>> {
    if let Some(bytes) = request.strip_prefix(ASK_ROOM) {
        let bytes = u64::from_le_bytes(bytes.try_into().ok()?);
        return Some(vec![
            block_in_place(|| host.has_disk_to_spare(bytes)).into(),
        ]);
    }
    (request == ASK_STOPPED).then(|| Stopped(host.stopped_replicas()).to_bytes())
}

/// Whether none of `nodes` says that so many more `bytes` would leave its disk short.
pub(super) async fn have_room(client: &Client, nodes: &[NodeName], bytes: u64) -> bool {
    let (client, request) = (
        client.with_patience(ROLL_CALL_GAP),
        [ASK_ROOM, &bytes.to_le_bytes()].concat(),
    );
    let ask = |node| client.call_service(node, GroupId::CATALOGUE, request.clone().into());
    let answers = join_all(Vec::from_iter(nodes.iter().map(ask))).await;
    answers.iter().flatten().all(|it| it[..] == [1])
}

/// For how long each node that is away has been, and each replica that has stopped on a running one.
///
/// It adds up the pauses between roll calls and reads no clock, so a node that was itself paused blames
/// nobody.
#[derive(Default)]
pub(super) struct Attendance(HashMap<NodeName, HashMap<Option<GroupId>, Duration>>);

impl Attendance {
    /// Calls `nodes`, after a `pause` since the last time.
    pub async fn call(&mut self, client: &Client, nodes: &HashSet<NodeName>, pause: Duration) {
        let client = &client.with_patience(ROLL_CALL_GAP);
        let ask = async |node| {
            let reply = client.call_service(node, GroupId::CATALOGUE, ASK_STOPPED.into());
            Stopped::from_bytes(&reply.await.ok()?).ok()
        };
        let answers = join_all(Vec::from_iter(nodes.iter().map(ask))).await;
        let before = std::mem::take(self);
        for (node, answer) in nodes.iter().zip(answers) {
            let absent = match answer {
                Some(Stopped(groups)) => groups.into_iter().map(Some).collect(),
                None => vec![None],
            };
            for group in absent {
                let time = before.absence(node, group).map(|time| time + pause);
                (self.0.entry(node.clone()).or_default()).insert(group, time.unwrap_or_default());
            }
        }
    }

    fn absence(&self, node: &NodeName, group: Option<GroupId>) -> Option<Duration> {
        let absent = self.0.get(node)?;
        absent.get(&None).max(absent.get(&group)).copied()
    }

    /// Whether `node` has not answered for so long a `time`.
    pub fn is_away(&self, node: &NodeName, time: Duration) -> bool {
        self.absence(node, None) >= Some(time)
    }

    /// The nodes of `group`, by seat, whose replicas have not been away for so long a `time`.
    pub fn present<'a>(&self, group: &'a GroupSpec, time: Duration) -> Vec<&'a NodeName> {
        let is_present = |node: &&NodeName| self.absence(node, Some(group.id)) < Some(time);
        group.replicas.iter().filter(is_present).collect()
    }
}
