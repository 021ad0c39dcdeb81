//! A node's part in control with nothing else of a node, so that one process can run thousands.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use regraft_controller::{Controller, peer_of};
use regraft_runtime::net::TcpListener;
use regraft_store::{Folder, Wire};
use tokio::io::{AsyncRead, AsyncWrite};

use crate::cluster::Role;
use crate::host::membership::{Ask, Told};
use crate::network::{Channel, Network};
use crate::protocol::{Answer, Call, Outcome};
use crate::transport::{Caller, Handler, serve};
use crate::{Cluster, Error, Member, NodeStatus};

/// The real controller, log and transport of one node.
#[derive(Clone)]
pub struct BareController {
    /// It may be made a voter.
    pub controller: Arc<Controller>,
    network: Arc<Network>,
}

impl BareController {
    /// Listens as `member` until the runtime ends, with its log in `folder`.
    pub async fn start(cluster: &Cluster, member: &Member, folder: &Path) -> io::Result<Self> {
        let network = Network::new(cluster, Role::Node).map_err(io::Error::other)?;
        let me = peer_of(member.name.as_str(), &member.address().to_string());
        let (disk, link) = (Folder::open(folder.to_owned())?, network.control.clone());
        let channel = Channel(network.lines.clone(), Ask::Voter);
        let controller = Arc::new(Controller::start(me.clone(), disk, channel, link).await?);
        *network.lines.own.lock() = (me.address, Arc::downgrade(&controller));
        let bare = Self {
            controller,
            network: network.clone(),
        };
        network.runtime.spawn(serve(
            TcpListener::bind(member.listen_address())?,
            network.full_name(&member.name),
            network.keys.clone(),
            network.traffic.clone(),
            bare.clone(),
        ));
        Ok(bare)
    }

    /// Its connections and traffic.
    pub fn status(&self) -> NodeStatus {
        let read =
            |it: &std::sync::atomic::AtomicU64| it.load(std::sync::atomic::Ordering::Relaxed);
        let traffic = &self.network.traffic;
        NodeStatus {
            connections: read(&traffic.open_connections),
            sent_bytes: read(&traffic.sent_bytes),
            received_bytes: read(&traffic.received_bytes),
            ..NodeStatus::default()
        }
    }
}

impl Handler for BareController {
    async fn answer(&self, body: Bytes, _: Caller) -> Bytes {
        let reply = match Call::from_bytes(&body) {
            Ok(Call::Membership(Ask::Leader(it))) => Ok(self.controller.answer(&it).await),
            Ok(Call::Membership(Ask::Voter(it))) => Ok(self.controller.answer_voter(&it).await),
            _ => Err(Error::wrong_answer()),
        };
        let answer = reply.map(|it| Answer::Membership(Told::Bytes(it.into())));
        Outcome(answer).to_bytes().into()
    }

    fn hear(&self, _: Bytes) {}

    async fn serve_http(&self, _: impl AsyncRead + AsyncWrite + Send) -> io::Result<()> {
        Ok(())
    }
}
