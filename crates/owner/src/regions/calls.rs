//! What a coordinator asks of the replicas of a region.

use std::sync::Arc;

use regraft_diff::{GateId, Rank};
use regraft_node::{Bytes, Client, NodeName};
use regraft_runtime::task::block_in_place;
use regraft_store::{GroupId, Root, Wire};
use serde::{Deserialize, Serialize};

use super::Outcome;

/// The request for a [`Reply`]. No request to a steward starts so.
pub(super) const ASK_OUTCOME: &[u8] = b"\xffoutcome";
/// The request for [late gain](super::late) begins so, and ends with a [`Pick`].
pub(super) const ASK_LATE_GAIN: &[u8] = b"\xfflate";

/// A replica's best saved selection, and its encoded circuit.
#[derive(Serialize, Deserialize)]
pub(super) struct Reply(pub Option<Rank>, pub Bytes);

impl Wire for Reply {}

/// What the replica of `group` on `node` has become, if it answers.
pub(super) async fn ask_outcome(
    client: &Client,
    node: &NodeName,
    group: GroupId,
) -> Option<Outcome> {
    let reply = client.call_service(node, group, ASK_OUTCOME.into()).await;
    let Reply(pick, bytes) = Reply::from_bytes(&reply.ok()?).ok()?;
    let circuit = Arc::new(block_in_place(|| Root::decode_circuit(&bytes)).ok()?);
    Some(Outcome { pick, circuit })
}

/// A selection, and more gates to look for in it.
#[derive(Serialize, Deserialize)]
pub(super) struct Pick(pub Option<Rank>, pub Vec<GateId>);

impl Wire for Pick {}
