//! The store's client: the same code for a cluster and for one process.

mod best;
mod borrowing;
mod census;
mod failover;
mod input;
mod nodes;
mod notes;
mod retries;
mod seats;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use bytes::Bytes;
use futures_util::stream;
use futures_util::{StreamExt, TryStreamExt};
use regraft_diff::{Rewrite, RewriteId};
use regraft_runtime::collections::HashMap;
use regraft_runtime::sync::Mutex;
use regraft_store::{
    Batch, BlobId, Follow, Followed, GroupId, Receipt, Record, Refusal, Request, Response, Root,
    Wire,
};

pub use self::best::{Vouched, VouchedBest, have_seats_moved};
pub use self::borrowing::Borrowed;
use self::seats::KnownSeats;
use crate::cluster::Role;
use crate::network::Network;
use crate::protocol::{Answer, Call, Outcome};
use crate::transport::{Arrivals, Health, LinkError};
use crate::{Cluster, ClusterError, Error, GroupSpec, GroupStatus, Host, NodeName, NodeStatus};

const DEFAULT_PATIENCE: Duration = Duration::from_secs(30);
/// How many blobs of one circuit are sent or fetched at once.
const BLOBS_UNDER_WAY: usize = 4;

/// What the clients of one host, or the clones of one client, share.
pub(crate) struct Connections {
    /// `None` without a cluster.
    pub network: Option<Arc<Network>>,
    control: Arc<regraft_controller::Link>,
    pub seats: KnownSeats,
    /// For each group lately used.
    favourites: Mutex<HashMap<GroupId, failover::Favourite>>,
    /// As that of a favourite, for all groups together.
    save_time: Mutex<Duration>,
    library_holders: Mutex<input::LibraryHolders>,
    /// The bytes of all that is [`Borrowed`].
    borrowed: AtomicU64,
}

impl Connections {
    pub fn new(network: Option<Arc<Network>>, control: Arc<regraft_controller::Link>) -> Arc<Self> {
        Arc::new(Self {
            network,
            control,
            seats: KnownSeats::default(),
            favourites: Mutex::default(),
            save_time: Mutex::default(),
            library_holders: Mutex::default(),
            borrowed: AtomicU64::new(0),
        })
    }
}

/// Reaches the replicas of any group. Clones share their connections.
///
/// A method that takes a [`GroupSpec`] moves from replica to replica, and waits out overload, until
/// it succeeds or the client's [patience](Client::with_patience) ends. A method that takes a node
/// makes one attempt. Dropping a future abandons the request, which may be carried out all the same.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Connections>,
    pub(crate) host: Option<Host>,
    patience: Duration,
    /// Present if it is [apart](Client::apart).
    arrivals: Option<Arrivals>,
}

impl Client {
    /// A client with the cluster's client key. It connects to a node when it first needs to. Must
    /// be called within a runtime.
    pub fn connect(cluster: &Cluster) -> Result<Self, ClusterError> {
        let network = Network::new(cluster, Role::Client)?;
        let control = network.control.clone();
        Ok(Self::new(Connections::new(Some(network), control), None))
    }

    pub(crate) fn new(shared: Arc<Connections>, host: Option<Host>) -> Self {
        // Within one process nothing gets lost, so slow is not a reason to give up.
        let patience = if shared.network.is_some() {
            DEFAULT_PATIENCE
        } else {
            Duration::MAX
        };
        Self {
            shared,
            host,
            patience,
            arrivals: None,
        }
    }

    /// The same client, which gives up on a request after `patience`: by default 30 s on a cluster.
    pub fn with_patience(&self, patience: Duration) -> Self {
        Self {
            patience,
            ..self.clone()
        }
    }

    /// How long it waits for a request.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// The cluster file as it is now, or `None` without a cluster.
    pub fn cluster(&self) -> Option<Arc<Cluster>> {
        self.shared
            .network
            .as_ref()
            .map(|network| network.cluster())
    }

    /// Whether long answers are arriving. Another request may then only share a slow link with them.
    pub fn is_downloading(&self) -> bool {
        (self.shared.network.as_ref()).is_some_and(|network| network.traffic.is_downloading())
    }

    /// How many bytes this process has sent to nodes.
    pub fn sent_bytes(&self) -> u64 {
        let traffic = self.shared.network.as_ref().map(|it| &it.traffic);
        traffic.map_or(0, |it| {
            it.sent_bytes.load(std::sync::atomic::Ordering::Relaxed)
        })
    }

    /// The same client, whose answers [`Client::is_being_answered`] tells from those of this one.
    /// Its patience with a node does not end while one of them is arriving.
    pub fn apart(&self) -> Self {
        Self {
            arrivals: Some(Arrivals::default()),
            ..self.clone()
        }
    }

    /// Whether a part of a long answer has come for this client or a clone, and the rest is on its way.
    pub fn is_being_answered(&self) -> bool {
        self.arrivals.as_ref().is_some_and(Arrivals::any)
    }

    /// Gives `work` so much `patience`, and more for as long as this client [is being answered](Client::is_being_answered).
    pub async fn within<T>(&self, patience: Duration, work: impl Future<Output = T>) -> Option<T> {
        (self.arrivals.clone().unwrap_or_default())
            .within(patience, work)
            .await
    }

    /// Saves every record of `batch`. [`Refusal::Invalid`] comes back at once, and
    /// [`Refusal::Missing`] when a majority has waited for the missing record in vain.
    pub async fn save(&self, group: &GroupSpec, batch: Batch) -> Result<Receipt, Error> {
        let confirm = crate::testing::witness(group.id, &batch);
        match self.ask_any(group, Request::Save(batch)).await? {
            Response::Saved(receipt) => {
                confirm();
                if !self.knows_seats(group.id, &receipt.generations) {
                    // While those that it knows are still there to tell.
                    let (client, group) = (self.clone(), group.clone());
                    regraft_runtime::task::spawn(async move { client.refresh(&group).await });
                }
                Ok(receipt)
            }
            _ => Err(Error::wrong_answer()),
        }
    }

    /// One page of the records that lead from one saved selection to another.
    pub async fn follow(&self, group: &GroupSpec, follow: Follow) -> Result<Followed, Error> {
        match self.ask_any(group, Request::Follow(follow)).await? {
            Response::Followed(page) => Ok(page),
            _ => Err(Error::wrong_answer()),
        }
    }

    /// A saved rewrite, checked against its ID.
    pub async fn rewrite(&self, group: &GroupSpec, id: RewriteId) -> Result<Arc<Rewrite>, Error> {
        if let Response::Rewrite(batch) = self.ask_any(group, Request::Rewrite(id)).await?
            && let [Record::Rewrite(rewrite)] = &batch.records[..]
            && rewrite.id() == id
        {
            return Ok(rewrite.clone());
        }
        Err(Error::wrong_answer())
    }

    /// The group's root, checked against the group's ID.
    pub async fn root(&self, group: &GroupSpec) -> Result<Root, Error> {
        match self.ask_any(group, Request::Root).await? {
            Response::Root(root) if root.group() == group.id => Ok(*root),
            _ => Err(Error::wrong_answer()),
        }
    }

    /// The blobs `ids`, each checked against its ID, and joined.
    pub async fn blobs(&self, group: &GroupSpec, ids: &[BlobId]) -> Result<Vec<u8>, Error> {
        let fetch = |id| async move {
            match self.ask_any(group, Request::Blob(id)).await? {
                Response::Blob(bytes) if BlobId::of(&bytes) == id => Ok(bytes.into_vec()),
                _ => Err(Error::wrong_answer()),
            }
        };
        stream::iter(ids.to_vec())
            .map(fetch)
            .buffered(BLOBS_UNDER_WAY)
            .try_concat()
            .await
    }

    /// Saves one note.
    pub async fn save_note(&self, group: &GroupSpec, note: Vec<u8>) -> Result<(), Error> {
        self.save(group, Record::Note(note).into()).await.map(drop)
    }

    /// Makes one request of one replica. It never returns [`Response::Refused`].
    pub async fn ask(
        &self,
        node: &NodeName,
        group: GroupId,
        request: Request,
    ) -> Result<Response, Error> {
        self.call(node, Call::Store(group, request))
            .await
            .and_then(store_response)
    }

    /// Passes `request` to the [`Service`](crate::Service) of `node`.
    pub async fn call_service(
        &self,
        node: &NodeName,
        group: GroupId,
        request: Bytes,
    ) -> Result<Bytes, Error> {
        match self.call(node, Call::Service(group, request)).await? {
            Answer::Service(reply) => Ok(reply),
            _ => Err(Error::wrong_answer()),
        }
    }

    /// Calls `node`, so that it is [unreached](Client::unreached) if it does not answer.
    pub async fn ping(&self, node: &NodeName) -> Result<(), Error> {
        self.call(node, Call::Ping).await.map(drop)
    }

    /// What `node` says about itself.
    pub async fn status(&self, node: &NodeName) -> Result<NodeStatus, Error> {
        match self.call(node, Call::Status).await? {
            Answer::Status(status) => Ok(*status),
            _ => Err(Error::wrong_answer()),
        }
    }

    /// What `node` says about its replica of `group`.
    pub async fn group_status(
        &self,
        node: &NodeName,
        group: GroupId,
    ) -> Result<GroupStatus, Error> {
        match self.call(node, Call::GroupStatus(group)).await? {
            Answer::GroupStatus(status) => Ok(status),
            _ => Err(Error::wrong_answer()),
        }
    }

    pub(crate) async fn call(&self, node: &NodeName, call: Call) -> Result<Answer, Error> {
        let answer = async {
            match self.local(node) {
                Some(host) => host.carry_out(call).await,
                None => self.call_remote(node, call.to_bytes().into()).await,
            }
        };
        (self.within(self.patience, answer).await).unwrap_or(Err(Error::TimedOut))
    }

    async fn call_remote(&self, node: &NodeName, body: Bytes) -> Result<Answer, Error> {
        let unreachable = |cause| Error::Unreachable {
            node: node.clone(),
            cause,
        };
        let network = self
            .shared
            .network
            .as_ref()
            .ok_or_else(|| unreachable("there is no cluster".into()))?;
        let reply = network
            .find(node)
            .await
            .call(body, &self.arrivals.clone().unwrap_or_default())
            .await
            .map_err(|error| match error {
                LinkError::Down(cause) => unreachable(cause),
                LinkError::Busy => Refusal::Busy.into(),
                LinkError::TooLarge => Error::Protocol(error.to_string()),
            })?;
        let unreadable =
            |cause| Error::Protocol(format!("cannot read the answer of {node}: {cause}"));
        Outcome::from_bytes(&reply).map_err(unreadable)?.0
    }

    /// This process's host, if it is `node`.
    fn local(&self, node: &NodeName) -> Option<&Host> {
        self.host.as_ref().filter(|host| host.name() == node)
    }

    fn health(&self, node: &NodeName) -> Health {
        self.shared
            .network
            .as_ref()
            .map_or(Health::Up, |network| network.health(node))
    }
}

fn store_response(answer: Answer) -> Result<Response, Error> {
    match answer {
        Answer::Store(response) => Ok(response),
        Answer::Overloaded(_) => Err(regraft_store::Refusal::Busy.into()),
        _ => Err(Error::wrong_answer()),
    }
}
