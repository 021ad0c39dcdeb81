//! A host as a member of a cluster: its listeners and its background tasks.

mod following;
mod relisting;

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use regraft_runtime::net::TcpListener;
use regraft_store::{GroupId, Wire};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::timeout;

use super::Host;
use super::claimant::Claimant;
use super::data::DataFolder;
use super::inbox::Input;
use super::running::{AWAKE_AT_START, Opening};
use crate::cluster::Role;
use crate::network::Network;
use crate::protocol::{Call, Outcome, PeerMessage};
use crate::transport::{self, Handler, Link};
use crate::{Cluster, ClusterError, Error, MAX_MESSAGE_BYTES, NodeName, metrics};

/// The longest that a call holds its place on a connection.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);

/// Why a node could not start.
#[derive(Debug, thiserror::Error)]
pub enum StartError {
    /// Its cluster file, keys or data folder cannot be used.
    #[error(transparent)]
    Files(#[from] ClusterError),
    /// Its port cannot be used.
    #[error("cannot listen on {0}: {1}")]
    Listen(SocketAddr, io::Error),
}

impl Host {
    /// Starts the node `name` of `cluster`, with its replicas in the folder `data`. It returns at
    /// once; each replica answers when it has caught up. Must be called within a runtime.
    pub fn start(cluster: &Cluster, name: &NodeName, data: &Path) -> Result<Self, StartError> {
        let unknown = || ClusterError::at(cluster.path(), format!("no node is named {name}"));
        let member = cluster.member(name).ok_or_else(unknown)?;
        let network = Network::new(cluster, Role::Node)?;
        let folder =
            DataFolder::open(data, cluster, name).map_err(|e| ClusterError::at(data, e))?;
        let listings = folder.listings().map_err(|e| ClusterError::at(data, e))?;
        let listener = listen(member.listen_address())?;

        let host = Self::new(name.clone(), Some(network.clone()), Some(folder));
        let circuits = listings
            .iter()
            .filter(|listing| listing.spec.id != GroupId::CATALOGUE);
        for (place, listing) in circuits.enumerate() {
            let is_recent = place < AWAKE_AT_START;
            host.open(
                listing,
                if is_recent {
                    Opening::Awake
                } else {
                    Opening::Asleep
                },
            );
        }
        let (keys, traffic) = (network.keys.clone(), network.traffic.clone());
        host.spawn(transport::serve(
            listener,
            network.full_name(name),
            keys,
            traffic,
            host.clone(),
        ));
        host.spawn(host.clone().follow_cluster_file(network.clone()));
        host.spawn(host.clone().poll_catalogue(network));
        host.spawn(host.clone().join());
        host.spawn(host.clone().copy_jobs());
        host.spawn(host.clone().scrub());
        Ok(host)
    }

    /// Serves `/metrics` in plain HTTP on a loopback port, besides under TLS on the node's own.
    pub fn serve_metrics(&self, port: u16) -> Result<(), StartError> {
        let listener = listen((Ipv4Addr::LOCALHOST, port).into())?;
        let host = self.clone();
        self.spawn(transport::accept_all(listener, move |socket, stranger| {
            let host = host.clone();
            async move {
                let _shows_no_key = stranger;
                metrics::serve_http(&host, socket).await
            }
        }));
        Ok(())
    }

    /// Runs `task` until the node stops.
    pub(super) fn spawn(&self, task: impl Future + Send + 'static) {
        let host = self.clone();
        let task = async move {
            tokio::select! {
                _ = task => {}
                _ = host.stopped() => {}
            }
        };
        if let Some(network) = self.network() {
            network.runtime.spawn(task);
        }
    }

    /// The link to `node`, unless it is this one.
    pub(super) fn link_to_peer(&self, node: &NodeName) -> Option<Arc<Link>> {
        self.network()
            .filter(|_| node != self.name())
            .map(|network| network.link(node))
    }

    /// Messages for a peer that is down are dropped, so its groups speak up when it is back.
    pub(super) fn nudge_on_return(&self, peer: &NodeName) {
        let Some(link) = self.link_to_peer(peer) else {
            return;
        };
        let (host, peer) = (self.clone(), peer.clone());
        self.spawn(async move {
            loop {
                link.returns().await;
                for group in host.0.groups.lock().open.values() {
                    if let Some(seat) = group.spec().seat_of(&peer) {
                        let _ = group.inbox().push(Input::Nudge(seat));
                    }
                }
            }
        });
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener, StartError> {
    TcpListener::bind(address).map_err(|cause| StartError::Listen(address, cause))
}

impl Handler for Host {
    type Caller = Claimant;

    async fn answer(&self, body: Bytes, caller: Arc<Claimant>) -> Bytes {
        let call = Call::from_bytes(&body);
        drop(body);
        // Other calls let go of the caller here, since they may be held for long after it has gone.
        let claim = call.as_ref().ok().and_then(Call::claimed).zip(Some(caller));
        let outcome = match call {
            Ok(call) => timeout(CALL_TIMEOUT, self.carry_out(call))
                .await
                .unwrap_or(Err(Error::TimedOut)),
            Err(cause) => Err(Error::Protocol(format!(
                "a node could not read the request: {cause}"
            ))),
        };
        if let Some((group, caller)) = claim {
            caller.own(self, group);
        }
        let bytes = Outcome(outcome).to_bytes();
        if bytes.len() > MAX_MESSAGE_BYTES {
            return Outcome(Err(Error::Protocol(
                "the answer is too large to send".into(),
            )))
            .to_bytes()
            .into();
        }
        bytes.into()
    }

    fn hear(&self, body: Bytes) {
        match PeerMessage::from_bytes(&body) {
            Ok(message) => _ = self.group(message.group).map(|group| group.hear(message)),
            Err(cause) => tracing::warn!(%cause, "cannot read a peer's message"),
        }
    }

    async fn serve_http(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> io::Result<()> {
        metrics::serve_http(self, stream).await
    }
}
