//! What a client may ask of a circuit's owner, in calls to its node's service.

use anyhow::anyhow;
use regraft_circuit::Cost;
use regraft_control::{Best, CircuitId, Round};
use regraft_node::{Bytes, Client, Error};
use regraft_store::{GroupId, Wire};
use serde::{Deserialize, Serialize};

use super::notes::{OwnerAddress, SavedResult};

async fn call(client: &Client, owner: &OwnerAddress, parts: [&[u8]; 2]) -> Result<Bytes, Error> {
    client.learn_address(owner.node.as_str(), &owner.address);
    let call = parts.concat().into();
    (client.call_service(&owner.node, GroupId([0; 16]), call)).await
}

/// Asks the owner of a circuit to save its best so far, unless it has saved that already.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultRequest(pub CircuitId);

#[derive(Serialize, Deserialize)]
struct ResultReply(Result<SavedResult, String>);

impl Wire for ResultRequest {}
impl Wire for ResultReply {}

impl ResultRequest {
    /// No other call to a node's service starts so.
    const PREFIX: &[u8] = b"\xffresult";

    /// The request in a `call` to a node's service, if it is one.
    pub fn in_call(call: &[u8]) -> Option<Self> {
        Self::from_bytes(call.strip_prefix(Self::PREFIX)?).ok()
    }

    /// The answer to that call: the result, or why there is none.
    pub fn reply(outcome: Result<SavedResult, String>) -> Bytes {
        ResultReply(outcome).to_bytes().into()
    }

    /// Asks `owner`, once.
    pub async fn send(self, client: &Client, owner: &OwnerAddress) -> anyhow::Result<SavedResult> {
        let reply = call(client, owner, [Self::PREFIX, &self.to_bytes()]).await?;
        (ResultReply::from_bytes(&reply)?.0).map_err(|cause| anyhow!(cause))
    }
}

/// Tells the owner of a circuit that its regions have saved this cost, and that a reader waits for its report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReportRequest(pub CircuitId, pub Cost);

impl Wire for ReportRequest {}

impl ReportRequest {
    /// No other call to a node's service starts so.
    const PREFIX: &[u8] = b"\xffreport";

    /// The request in a `call` to a node's service, if it is one.
    pub fn in_call(call: &[u8]) -> Option<Self> {
        Self::from_bytes(call.strip_prefix(Self::PREFIX)?).ok()
    }

    /// The answer to that call, which comes at once.
    pub fn reply(is_reported: bool) -> Bytes {
        vec![u8::from(is_reported)].into()
    }

    /// Asks `owner`, once. Tells whether control has all of that gain which can be written.
    pub async fn send(self, client: &Client, owner: &OwnerAddress) -> bool {
        let reply = call(client, owner, [Self::PREFIX, &self.to_bytes()]).await;
        reply.is_ok_and(|it| it == Self::reply(true))
    }
}

/// Asks the owner of a circuit for the last best that control has accepted, and the rounds that lead to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AcceptedRequest(pub CircuitId);

#[derive(Serialize, Deserialize)]
struct AcceptedReply(Option<(Best, Vec<Round>)>);

impl Wire for AcceptedRequest {}
impl Wire for AcceptedReply {}

impl AcceptedRequest {
    /// No other call to a node's service starts so.
    const PREFIX: &[u8] = b"\xffaccepted";

    /// The request in a `call` to a node's service, if it is one.
    pub fn in_call(call: &[u8]) -> Option<Self> {
        Self::from_bytes(call.strip_prefix(Self::PREFIX)?).ok()
    }

    /// The answer to that call, which comes at once.
    pub fn reply(best: Option<(Best, Vec<Round>)>) -> Bytes {
        AcceptedReply(best).to_bytes().into()
    }

    /// Asks `owner`, once.
    pub async fn send(self, client: &Client, owner: &OwnerAddress) -> Option<(Best, Vec<Round>)> {
        let reply = call(client, owner, [Self::PREFIX, &self.to_bytes()]).await;
        AcceptedReply::from_bytes(&reply.ok()?).ok()?.0
    }
}
