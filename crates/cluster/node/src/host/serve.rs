//! A host as a member of a cluster: its listeners and its background tasks.

use std::io;
use std::net::{Ipv4Addr, SocketAddr};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use regraft_runtime::net::TcpListener;
use regraft_runtime::task::Handle;
use regraft_store::Wire;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::time::{sleep, timeout};

use super::Host;
use super::data::DataFolder;
use super::inbox::Input;
use super::membership::{Membership, Startup};
use super::running::Urgency;
use super::slots::Slots;
use crate::client::Connections;
use crate::cluster::Role;
use crate::metrics::Pages;
use crate::network::Network;
use crate::protocol::{Call, Outcome, PeerMessage};
use crate::transport::{self, Caller, Handler, Link};
use crate::{Cluster, ClusterError, Error, GroupSpec, MAX_MESSAGE_BYTES, NodeName, metrics};

/// The longest that a call holds its place on a connection.
const CALL_TIMEOUT: Duration = Duration::from_secs(120);
/// How often a node looks at the cluster file, besides whenever it is about to use it.
const FILE_POLL: Duration = Duration::from_millis(250);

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
        let threads = member.threads.unwrap_or(1) * usize::from(member.search);
        Self::start_with(
            cluster,
            data,
            Startup {
                member: member.clone(),
                threads,
                import: None,
            },
        )
    }

    /// The same for any node, listed or not.
    pub fn start_with(
        cluster: &Cluster,
        data: &Path,
        startup: Startup,
    ) -> Result<Self, StartError> {
        Self::start_with_control_on(None, cluster, data, startup)
    }

    /// The same, with control on a runtime of its own, if one is given. However much the node's other work computes or
    /// blocks, its log, its heartbeats and its answers as the leader then wait for nothing but a core.
    #[allow(clippy::disallowed_types, reason = "a simulation has one runtime")]
    pub fn start_with_control_on(
        control: Option<tokio::runtime::Handle>,
        cluster: &Cluster,
        data: &Path,
        startup: Startup,
    ) -> Result<Self, StartError> {
        let (member, at_data) = (startup.member.clone(), |e| ClusterError::at(data, e));
        let within_control = || control.as_ref().map(|it| it.enter());
        let runtime = within_control().map(|_within| Handle::current());
        let network = Network::with_control_on(runtime, cluster, Role::Node)?;
        let name = &member.name;
        let folder = DataFolder::open(data, cluster, name).map_err(at_data)?;
        let membership = Membership::stored(startup, data, &network.keys).map_err(at_data)?;
        let listener = {
            let _within = within_control();
            listen(member.listen_address())?
        };

        let connections = Connections::new(Some(network.clone()), network.control.clone());
        let host = Self::new(Some(member.clone()), connections, membership, Some(folder));
        let (keys, traffic) = (network.keys.clone(), network.traffic.clone());
        host.spawn_for_control(transport::serve(
            listener,
            network.full_name(name),
            keys,
            traffic,
            host.clone(),
        ));
        host.spawn(Self::follow_cluster_file(network));
        host.take_part();
        Ok(host)
    }

    /// Serves `/metrics` in plain HTTP on a loopback port, besides under TLS on the node's own.
    pub fn serve_metrics(&self, port: u16) -> Result<(), StartError> {
        self.serve_plainly((Ipv4Addr::LOCALHOST, port).into(), Pages::All)
    }

    /// Serves only `/healthz` and `/readyz` in plain HTTP at `address`.
    pub fn serve_probes(&self, address: SocketAddr) -> Result<(), StartError> {
        self.serve_plainly(address, Pages::Probes)
    }

    fn serve_plainly(&self, address: SocketAddr, pages: Pages) -> Result<(), StartError> {
        let (listener, host) = (listen(address)?, self.clone());
        self.spawn(transport::accept_all(listener, move |socket, stranger| {
            let host = host.clone();
            async move {
                let _shows_no_key = stranger;
                metrics::serve_http(&host, socket, pages).await
            }
        }));
        Ok(())
    }

    /// Runs `task` until the node stops.
    pub(super) fn spawn(&self, task: impl Future + Send + 'static) {
        self.spawn_on(&self.0.runtime, task);
    }

    /// The same for a task that control depends on.
    pub(super) fn spawn_for_control(&self, task: impl Future + Send + 'static) {
        self.spawn_on(self.control_runtime().unwrap_or(&self.0.runtime), task);
    }

    fn control_runtime(&self) -> Option<&Handle> {
        self.network()?.control_runtime.as_ref()
    }

    fn spawn_on(&self, runtime: &Handle, task: impl Future + Send + 'static) {
        let host = self.clone();
        let task = async move {
            tokio::select! {
                _ = task => {}
                _ = host.stopped() => {}
            }
        };
        runtime.spawn(task);
    }

    /// The links to a group's replicas, by seat.
    pub(super) fn links_to(&self, spec: &GroupSpec) -> Vec<Option<Arc<Link>>> {
        spec.replicas
            .iter()
            .map(|it| self.link_to_peer(it))
            .collect()
    }

    pub(super) fn watch_peers(&self, slots: &mut Slots, peers: &[NodeName]) {
        for peer in peers {
            if slots.watched.insert(peer.clone()) {
                self.nudge_on_return(peer);
            }
        }
    }

    /// Acts on changes to the cluster file even while the node is idle.
    async fn follow_cluster_file(network: Arc<Network>) {
        let mut known = network.cluster();
        loop {
            sleep(FILE_POLL).await;
            let cluster = network.cluster();
            if !Arc::ptr_eq(&cluster, &known) {
                network.redial_moved(&known, &cluster);
                known = cluster;
            }
        }
    }

    /// The link to `node`, unless it is this one.
    fn link_to_peer(&self, node: &NodeName) -> Option<Arc<Link>> {
        self.network()
            .filter(|_| node != self.name())
            .map(|network| network.link(node))
    }

    /// Messages for a peer that is down are dropped, so its groups speak up when it is back.
    fn nudge_on_return(&self, peer: &NodeName) {
        let Some(link) = self.link_to_peer(peer) else {
            return;
        };
        let (host, peer) = (self.clone(), peer.clone());
        self.spawn(async move {
            loop {
                link.returns().await;
                let slots = &mut *host.0.slots.lock();
                let mut resting = Vec::new();
                for (&id, slot) in &slots.groups {
                    let seat = slot.tenure.spec.seat_of(&peer);
                    match (seat.filter(|&it| slot.has_word_for(it)), slot.handle()) {
                        (Some(seat), Some(group)) => _ = group.inbox().push(Input::Nudge(seat)),
                        (Some(_), None) => resting.push(id),
                        (None, _) => {}
                    }
                }
                for id in resting {
                    host.end_rest_in(slots, id, Urgency::InBackground);
                }
            }
        });
    }
}

fn listen(address: SocketAddr) -> Result<TcpListener, StartError> {
    TcpListener::bind(address).map_err(|cause| StartError::Listen(address, cause))
}

impl Handler for Host {
    fn data_runtime(&self) -> Option<&Handle> {
        self.control_runtime().map(|_| &self.0.runtime)
    }

    async fn answer(&self, body: Bytes, caller: Caller) -> Bytes {
        let call = Call::from_bytes(&body);
        drop(body);
        let outcome = match call {
            Ok(call) if caller.role != Role::Node && !call.is_for_clients() => {
                Err(Error::Protocol("only a node's key may ask that".into()))
            }
            Ok(call) => {
                // That is how a leader learns at once that the node of a held heartbeat has died.
                let is_for_leader =
                    matches!(call, Call::Membership(super::membership::Ask::Leader(_)));
                tokio::select! {
                    biased;
                    outcome = timeout(CALL_TIMEOUT, self.carry_out(call)) => outcome.unwrap_or(Err(Error::TimedOut)),
                    () = caller.hangs_up(), if is_for_leader => Err(Error::TimedOut),
                }
            }
            Err(cause) => Err(Error::Protocol(format!(
                "a node could not read the request: {cause}"
            ))),
        };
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
            Ok(message) => {
                _ = self
                    .needed_group(message.group, Urgency::InBackground)
                    .map(|group| group.hear(message))
            }
            Err(cause) => tracing::warn!(%cause, "cannot read a peer's message"),
        }
    }

    async fn serve_http(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> io::Result<()> {
        metrics::serve_http(self, stream, Pages::All).await
    }
}
