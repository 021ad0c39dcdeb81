//! What a node is asked as a part of control, and who may ask it.

use std::collections::BTreeMap;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use regraft_consensus::Peer;
use regraft_control::{Command, Fence, JobKey, Profile, State};
use regraft_controller::{Position, Request};
use regraft_store::Wire;
use serde::{Deserialize, Serialize};

use super::founding::{Candidate, Consent, Founders};
use crate::host::adoption::Find;
use crate::{Address, Error, Host, NodeName};

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Ask {
    /// A [`Request`]. Answered by [`Told::Bytes`].
    Leader(Bytes),
    /// A call of the log. Answered likewise.
    Voter(Bytes),
    /// Which nodes does it know of? Answered by [`Told::Nodes`].
    Nodes,
    /// Will it let this node found the cluster? Answered by [`Told::Pledged`], [`Told::Taken`] or
    /// [`Told::Founded`], or by [`Told::Begun`]. The last round names the voters.
    Pledge(Candidate, Consent, Option<Founders>),
    /// Is this position of its history? Answered by [`Told::Holds`].
    Holds(Position),
    /// See [`Import::holdings`](super::Import::holdings). Answered by [`Told::Bytes`].
    Holdings(Option<super::JobIds>),
    /// Has it begin the log with these voters and this state. This and the rest are answered by [`Told::Done`].
    BeginLog(Vec<Peer>, Box<State>),
    /// The cluster exists, and has voters at these contacts.
    Knock(Vec<String>),
    /// Has it found the cluster now.
    Found(Consent),
    /// See [`Client::recover_control`](crate::Client::recover_control).
    Recover,
    /// What does it hold of this job, hidden or not? Answered by [`Told::Found`].
    Find(JobKey),
    /// This node exits, since its folder is from another history. Answered by [`Told::Done`].
    Refused(NodeName),
    /// Has it led control from a restored log, with no node that had run on? Answered by [`Told::Holds`].
    Restored,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Told {
    Bytes(Bytes),
    Nodes(BTreeMap<NodeName, Address>),
    Pledged {
        profile: Profile,
        /// How many it knows of.
        recoveries: u32,
        /// Whether its folder is an earlier release's.
        is_earlier: bool,
        /// Whether its keys have their founding token.
        has_token: bool,
        /// The voters in their mark that the cluster was founded, if they have one.
        mark: Option<Founders>,
        /// The voters that its machine has seen, and that its cluster file does not list.
        unlisted: Founders,
        /// The voters of each founding that it has agreed to.
        foundings: Vec<Founders>,
    },
    /// It has the log of a founding that has yet to get a leader.
    Begun,
    /// `None` unless it is a voter.
    Holds(Option<bool>),
    /// It is pledged to this other one.
    Taken(Candidate),
    /// It knows that the cluster exists, and these contacts for it.
    Founded(Vec<String>),
    Done,
    /// With its [copy](crate::host::imported) of the job's circuits, or with none.
    Found(Vec<Find>, Vec<regraft_control::Circuit>),
}

impl Ask {
    /// Whether the clients' key will do. It runs jobs and the cluster, but speaks for no node.
    pub fn is_for_clients(&self) -> bool {
        match self {
            // A voter passes a request on under the nodes' key, so it must be judged here.
            Self::Leader(request) => match Request::from_bytes(request) {
                Ok(Request::Relay(inner)) => Request::from_bytes(&inner).is_ok_and(may_client_ask),
                request => request.ok().is_none_or(may_client_ask),
            },
            Self::Nodes | Self::Found(_) | Self::Recover => true,
            Self::Voter(_)
            | Self::Pledge(..)
            | Self::Holds(_)
            | Self::Find(_)
            | Self::Refused(_)
            | Self::Restored
            | Self::Holdings(_)
            | Self::BeginLog(..)
            | Self::Knock(_) => false,
        }
    }
}

fn may_client_ask(request: Request) -> bool {
    match request {
        Request::Beat(_) | Request::Link(..) | Request::Relay(_) => false,
        Request::Propose(commands) => commands.iter().all(is_for_clients),
        _ => true,
    }
}

fn is_for_clients(command: &Command) -> bool {
    use Command::*;
    matches!(
        command,
        Submit(..)
            | SubmitPart { .. }
            | UseLibrary(..)
            | Attest(..)
            | Upload(..)
            | Stop(..)
            | Due(..)
            | Delete(..)
            | SetAside(..)
            | Undelete(..)
            | Finish(Fence { epoch: 0, .. }, _)
            | Drain(..)
            | Stay(..)
            | Remove(..)
            | GiveUp(..)
            | Recover(..)
    )
}

pub(super) fn failure(cause: impl ToString) -> Error {
    Error::Protocol(cause.to_string())
}

impl Host {
    pub(in crate::host) fn answer_member(&self, ask: Ask) -> BoxFuture<'_, Result<Told, Error>> {
        Box::pin(async move {
            let controller = self.started_controller().await;
            let done = |()| Told::Done;
            match ask {
                Ask::Leader(request) => Ok(Told::Bytes(controller.answer(&request).await.into())),
                Ask::Voter(_) if self.awaits_recognition(&controller) => Err(Error::TimedOut),
                Ask::Voter(request) => {
                    Ok(Told::Bytes(controller.answer_voter(&request).await.into()))
                }
                Ask::Nodes => {
                    let mut nodes = controller.glance(addresses).unwrap_or_default();
                    nodes.extend(self.network().into_iter().flat_map(|it| it.learnt()));
                    Ok(Told::Nodes(nodes))
                }
                Ask::Pledge(candidate, consent, voters) => {
                    self.pledge(&controller, candidate, consent, voters).await
                }
                Ask::Holds(position) => Ok(Told::Holds(super::recognition::word_on(
                    &controller,
                    position,
                ))),
                Ask::Restored => Ok(Told::Holds(Some(self.has_led_a_restore()))),
                Ask::Find(job) => {
                    let copy = self.copy_of(job).await.unwrap_or_default();
                    Ok(Told::Found(self.find(job).await, copy))
                }
                Ask::Refused(node) => {
                    self.note_refusal(&controller, node);
                    Ok(Told::Done)
                }
                Ask::Holdings(late) => self.earlier_holdings(late).await.map(Told::Bytes),
                Ask::BeginLog(voters, state) => {
                    super::founding::begin_log(&controller, &voters, *state)
                        .await
                        .map(done)
                }
                Ask::Knock(contacts) => {
                    if self.reporter().is_none() {
                        controller.link().learn(contacts);
                    }
                    Ok(Told::Done)
                }
                Ask::Found(consent) => self.found_now(consent).await.map(done),
                Ask::Recover if controller.committed().is_none() => {
                    self.found_now(Consent::Forced).await.map(done)
                }
                Ask::Recover => controller.recover().await.map(done).map_err(failure),
            }
        })
    }
}

fn addresses(state: &State) -> BTreeMap<NodeName, Address> {
    let read = |it: &Profile| it.name.parse().ok().zip(it.address.parse().ok());
    state
        .nodes()
        .values()
        .filter_map(|it| read(&it.profile))
        .collect()
}

#[cfg(test)]
mod tests {
    use regraft_control::NodeId;

    use super::*;

    #[test]
    fn a_client_may_have_relayed_only_what_it_may_ask_itself() {
        let relayed = |request: Request| Request::Relay(request.to_bytes());
        let may_ask = |request: Request| Ask::Leader(request.to_bytes().into()).is_for_clients();
        assert!(may_ask(relayed(Request::Jobs)));
        assert!(!may_ask(relayed(Request::Link(NodeId(0), true))));
        assert!(!may_ask(relayed(relayed(Request::Link(NodeId(0), true)))));
    }
}
