//! What a client learns of a node before it places a group there: its start, its libraries, and
//! whether its link is too narrow. Short calls pass such a link as quickly as any other.

use std::collections::HashSet;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use regraft_store::{BlobId, StartId};
use tokio::time::Instant;

use super::Client;
use crate::protocol::{Answer, Call};
use crate::{Error, NodeName};

/// A link of 100 kB/s takes longer over this than a new group waits for a straggler.
static BALLAST: [u8; 24 << 10] = [0; _];
/// For how long a link is taken to stay as it was found.
const VERDICT_LIFE: Duration = Duration::from_secs(15);

/// What is known of one node.
#[derive(Default)]
pub(super) struct Acquaintance {
    /// Whether it was late with a greeting, and when that was.
    verdict: Option<(bool, Instant)>,
    /// The libraries' blobs that it was seen to have.
    pub blobs: HashSet<BlobId>,
}

impl Client {
    /// Connects to every storing node, so that the groups of a large job need not wait for that.
    pub async fn connect_to_stores(&self) {
        if let Some(cluster) = self.cluster() {
            let stores = cluster.members().iter().filter(|member| member.store);
            join_all(stores.map(|member| self.call(&member.name, Call::Start))).await;
        }
    }

    pub(super) fn acquaintance<T>(
        &self,
        node: &NodeName,
        look: impl FnOnce(&mut Acquaintance) -> T,
    ) -> T {
        look(self.shared.nodes.lock().entry(node.clone()).or_default())
    }

    /// Whether `node` was late with a greeting, if it has had one lately.
    pub(super) fn is_narrow(&self, node: &NodeName) -> Option<bool> {
        let (is_narrow, at) = self.acquaintance(node, |known| known.verdict)?;
        (at.elapsed() < VERDICT_LIFE).then_some(is_narrow)
    }

    /// Takes the `outcome` of [`Client::start_of`], which has had the time that other nodes needed.
    pub(super) fn judge(&self, node: &NodeName, outcome: &Result<StartId, Error>) {
        if self.is_narrow(node).is_none() && matches!(outcome, Ok(_) | Err(Error::TimedOut)) {
            let verdict = Some((outcome.is_err(), Instant::now()));
            self.acquaintance(node, |known| known.verdict = verdict);
        }
    }

    pub(super) async fn start_of(&self, node: &NodeName) -> Result<StartId, Error> {
        let call = match self.is_narrow(node) {
            Some(_) => Call::Start,
            None => Call::Greet(Bytes::from_static(&BALLAST)),
        };
        match self.call(node, call).await? {
            Answer::Start(start) => Ok(start),
            Answer::Greeting(start, blobs) => {
                self.acquaintance(node, |known| known.blobs = blobs.into_iter().collect());
                Ok(start)
            }
            _ => Err(Error::wrong_answer()),
        }
    }
}
