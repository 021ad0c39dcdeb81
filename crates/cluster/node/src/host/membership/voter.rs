//! Runs a node's controller, and shows how that stands.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::BoxFuture;
use regraft_consensus::{Config, Peer, Role, Status, Transport};
use regraft_control::{Command, State};
use regraft_controller::{Controller, Link, peer_of, split_contact};
use regraft_runtime::fs::memory_folder;
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;
use regraft_store::{Disk, File, Folder};
use tokio::time::{sleep, timeout};

use super::Ask;
use super::heartbeats::UPKEEP_GAP;
use crate::host::data::CONTROL_FOLDER;
use crate::network::{Channel, Network};
use crate::{Cluster, ControlStatus, Host, NodeName};

/// With no leader to ask, this node may well be the one that is right.
const OUTNUMBERED: &str = "its data folder is from another history of the cluster than those of most \
    voters that answer. Find out which side is the cluster's before you empty any folder, and give the \
    other side copies that match it, or empty folders";

/// How long the voters that answer may outweigh a node's history before it stops. More may be starting.
const FOREIGN_PATIENCE: Duration = Duration::from_secs(8);
/// A node exits once its log has failed so often with room on its disk, each time in less than [`CALM`].
const MAX_FAILURES: u32 = 3;
/// In this time, voters that it does not know of would have called the empty disks.
const LAST_LOG_WAIT: Duration = Duration::from_secs(2);
const CALM: Duration = Duration::from_secs(120);

/// How a controller reaches the others, and whom its node has heard of.
struct VoterChannel {
    channel: Channel,
    listed: Vec<String>,
    control: Arc<Link>,
}

impl Transport for VoterChannel {
    fn call<'a>(&'a self, to: &'a Peer, request: Vec<u8>) -> BoxFuture<'a, io::Result<Vec<u8>>> {
        Transport::call(&self.channel, to, request)
    }

    fn candidates(&self) -> Vec<Peer> {
        let learnt = self.control.learnt();
        learnt
            .iter()
            .chain(&self.listed)
            .map(|it| peer(it))
            .collect()
    }

    fn voters(&self) -> Vec<Peer> {
        self.control.learnt().iter().map(|it| peer(it)).collect()
    }
}

fn peer(contact: &str) -> Peer {
    let (name, address) = split_contact(contact);
    peer_of(name, address)
}

/// Says so if a voter waits for nodes that have no vote in its log.
fn doubt_of_growth(status: &Status) -> Option<String> {
    let is_outsider = |it: &&Peer| status.voters.iter().all(|voter| voter.id != it.id);
    let outsiders = status.missing.iter().filter(is_outsider);
    let names = Vec::from_iter(outsiders.map(|it| split_contact(&it.address).0)).join(", ");
    (!names.is_empty()).then(|| {
        format!(
            "a restored folder has a log of control with few voters, and the cluster may have grown since. Start \
             {names}, or if they are certainly not running, run `cluster recover`"
        )
    })
}

impl Host {
    /// A log that has stopped is opened again, and passes the gate as after any start. The node goes on
    /// without its vote meanwhile, so that a full disk can be cleared.
    pub(super) async fn vote(self, network: Arc<Network>) {
        let mut failures = 0;
        loop {
            let began = Instant::now();
            let cause = match self.start_controller(&network).await {
                Ok(controller) => tokio::select! {
                    biased;
                    cause = failure_of(&controller) => cause,
                    never = keep_settings(&controller, &network) => match never {},
                },
                Err(cause) => format!("control's log: {cause}"),
            };
            let data = self
                .0
                .data
                .as_ref()
                .expect("a node of a cluster has a folder");
            let (is_in_place, has_room) = (
                data.check().is_ok(),
                data.has_room() && data.check_room().is_ok(),
            );
            failures = if began.elapsed() < CALM {
                failures + 1
            } else {
                1
            };
            let is_hopeless = match has_room {
                true => failures >= MAX_FAILURES,
                false => self.0.has_had_room.load(Relaxed),
            };
            if cause == OUTNUMBERED {
                return self.stop_as_refused(OUTNUMBERED).await;
            } else if is_in_place && is_hopeless {
                return self.stop(cause);
            }
            tracing::debug!(cause, "the node has no vote for now");
            if !(is_in_place && has_room) {
                failures = 0;
                data.release_reserve_if_full();
            }
            sleep(UPKEEP_GAP).await;
        }
    }

    /// Three voters cannot pass the gate with two empty disks, and yet a cluster is to bear the loss of any
    /// two. So the third recovers by itself, once every node that it can learn of has shown that no
    /// other log is left to wait for. Its own has all that control has confirmed, which was on three disks.
    pub(super) async fn outlive_two_of_three(self) {
        let (client, mut alone_since) = (self.client().with_patience(LAST_LOG_WAIT), None);
        loop {
            sleep(2 * UPKEEP_GAP).await;
            let controller = self.started_controller().await;
            let status = controller.status().borrow().clone();
            let mut is_alone = (status.voters.len(), status.missing.len()) == (3, 2)
                && controller.committed().is_some();
            if is_alone {
                for node in client
                    .possible_nodes()
                    .await
                    .keys()
                    .filter(|it| *it != self.name())
                {
                    is_alone = is_alone
                        && client.status(node).await.is_ok_and(|it| {
                            it.control.has_read_log
                                && it.control.committed.is_none()
                                && !it.control.awaits_import
                        });
                }
            }
            alone_since = is_alone.then(|| alone_since.unwrap_or_else(Instant::now));
            if alone_since.is_some_and(|it| it.elapsed() >= LAST_LOG_WAIT)
                && controller.recover().await.is_ok()
            {
                tracing::warn!(
                    "both other voters have lost their disks, so control goes on from this one"
                );
            }
        }
    }

    async fn start_controller(&self, network: &Network) -> io::Result<Arc<Controller>> {
        let (host, profile) = (self.clone(), self.profile());
        let open = move || {
            let data = host
                .0
                .data
                .as_ref()
                .expect("a node of a cluster has a folder");
            data.hold_on()?;
            Folder::open(data.path().join(CONTROL_FOLDER)).map(|it| OwnFolder(host.clone(), it))
        };
        let me = peer_of(&profile.name, &profile.address);
        let (disk, channel) = (
            spawn_blocking(open).await??,
            VoterChannel {
                channel: Channel(network.lines.clone(), Ask::Voter),
                listed: network.cluster().candidates(),
                control: network.control.clone(),
            },
        );
        let config = Config {
            is_copy: (self.0.membership.keeper.as_ref()).is_some_and(|it| it.is_copy()),
            is_in_place: (self.0.membership.keeper.as_ref()).is_some_and(|it| it.is_in_place()),
            listening: super::founding::LISTENING,
            acquaintances: network.control.learnt().iter().map(|it| peer(it)).collect(),
            mark: mark_of(&network.cluster(), self.name()),
            ..Config::new(me.clone())
        };
        let controller =
            Arc::new(Controller::start(config, disk, channel, network.control.clone()).await?);
        *network.lines.own.lock() = (me.address, Arc::downgrade(&controller));
        self.0
            .membership
            .controller
            .send_replace(Some(controller.clone()));
        Ok(controller)
    }

    pub(in crate::host) fn control_status(&self) -> ControlStatus {
        let obstacle = self.0.membership.obstacle.lock().clone();
        let mut status = ControlStatus {
            obstacle: obstacle.or_else(|| self.0.membership.importing.obstacle()),
            awaits_import: self.awaits_import(),
            ..ControlStatus::default()
        };
        if let Some(controller) = self.controller() {
            status.log = controller.status().borrow().clone();
            (status.committed, status.has_read_log) = (controller.committed(), true);
            status.refused = self.refused_nodes(&controller);
            if status.log.leader.is_none() {
                let ids = |it: &State| {
                    it.jobs()
                        .values()
                        .map(|it| it.submission.id.clone())
                        .collect()
                };
                status.jobs = controller.glance(ids).unwrap_or_default();
            }
            match status.log.role {
                Role::Leader => {
                    status.health = controller.glance(State::health);
                    status.wanted_cores = controller.glance(State::wanted_cores).unwrap_or(0);
                }
                Role::Foreign => status.obstacle = Some(OUTNUMBERED.into()),
                Role::Waiting if let Some(doubt) = doubt_of_growth(&status.log) => {
                    status.obstacle = Some(doubt);
                }
                _ => {}
            }
        }
        status
    }
}

/// Control's folder, in which no file is opened unless the data folder is still the node's.
struct OwnFolder(Host, Folder);

impl Disk for OwnFolder {
    fn open(&mut self, name: &str) -> io::Result<Box<dyn File>> {
        self.0.0.data.iter().try_for_each(|it| it.hold_on())?;
        self.1.open(name)
    }

    fn scratch(&mut self) -> io::Result<Box<dyn File>> {
        self.1.scratch()
    }
}

/// See [`Config::mark`]. Every folder that `node` runs on here has the same, so only the last one matches it.
pub(crate) fn mark_of(cluster: &Cluster, node: &NodeName) -> Option<PathBuf> {
    let id = String::from_iter(cluster.id().chars().filter(char::is_ascii_alphanumeric));
    Some(memory_folder()?.join(format!("{id}.{node}.mark")))
}

async fn failure_of(controller: &Controller) -> String {
    let mut status = controller.status();
    loop {
        let is_grave = |it: &Status| matches!(it.role, Role::Stopped(_) | Role::Foreign);
        let role = status.wait_for(is_grave).await.map(|it| it.role.clone());
        if let Ok(Role::Stopped(cause)) = role {
            return format!("control's log: {cause}");
        }
        if timeout(
            FOREIGN_PATIENCE,
            status.wait_for(|it| it.role != Role::Foreign),
        )
        .await
        .is_err()
        {
            return OUTNUMBERED.into();
        }
    }
}

/// The cluster has the settings of its leader's cluster file.
async fn keep_settings(controller: &Controller, network: &Network) -> std::convert::Infallible {
    let mut status = controller.status();
    loop {
        let leads = status.wait_for(|it| it.role == Role::Leader).await.is_ok();
        let settings = network.cluster().settings();
        if leads && controller.glance(State::settings) != Some(settings) {
            let change = network.control.propose(vec![Command::Configure(settings)]);
            let _tried_again = timeout(UPKEEP_GAP, change).await;
        }
        sleep(UPKEEP_GAP).await;
    }
}
