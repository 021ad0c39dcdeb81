//! What a node says of its replicas, which must be true of their files at the moment of asking.

use std::collections::BTreeMap;
use std::io;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use regraft_runtime::collections::HashSet;
use regraft_store::{GroupId, Stop};

use super::{DataFolder, GroupHandle, Host, holding, stall};
use crate::{Client, Cluster, Diffs, GroupStatus, HeldGroup, NodeName, NodeStatus};

impl Host {
    /// The node's figures now. A replica whose log is gone is not ready, and is opened again.
    pub fn status(&self) -> NodeStatus {
        let mut status = NodeStatus::of_process();
        status.uptime_seconds = self.0.started.elapsed().as_secs_f64();
        status.joined = self.has_joined();
        let groups = self.0.groups.lock();
        let open = Vec::from_iter(groups.open.values().cloned());
        status.stopped = groups.stopped.clone().into_iter().collect();
        for (&id, since) in &groups.held_back {
            if since.elapsed() < holding::GRACE {
                status.stopped.remove(&id);
                status.groups.push(GroupStatus::opening(id));
            }
        }
        drop(groups);
        let catalogue = open.iter().find(|group| group.id() == GroupId::CATALOGUE);
        status.catalogue_seats = catalogue.map_or(0, |group| group.spec().replicas.len());
        let folder = self.0.data.iter().try_for_each(DataFolder::check);
        let libraries = self.tend_libraries(|| self.0.libraries.restore());
        for handle in &open {
            let group = handle.inspect();
            let cause = match (&folder, &libraries) {
                _ if handle.has_stalled() => stall::CAUSE.into(),
                (Err(cause), _) => cause.to_string(),
                _ if group.stats.is_held_back => holding::CAUSE.into(),
                _ if group.stats.has_lost_saved => {
                    "saved records are gone from its folder, and no peer has them. Put the folders \
                     back, or restart the nodes to go on without those records"
                        .into()
                }
                _ if group.stats.lacking_blobs > 0 && !group.ready => {
                    "its rule library is missing, and no peer has sent it yet".into()
                }
                (_, Err(cause)) if group.id != GroupId::CATALOGUE => {
                    format!("its rule library cannot be kept on disk: {cause}")
                }
                _ => {
                    status.groups.push(group);
                    continue;
                }
            };
            status.stopped.insert(group.id, cause);
        }
        status.groups.sort_by_key(|group| group.id);
        self.end_copying_if_done();
        self.note_room();
        let holds_any = !(status.groups.is_empty() && status.stopped.is_empty());
        status.disk_fault = self.disk_fault(holds_any);
        status.readings = self
            .service()
            .map(|service| service.readings())
            .unwrap_or_default();
        if let Some(network) = self.network() {
            status.strangers = strangers(&network.cluster(), &open);
            status.addresses_digest = network.cluster().addresses_digest();
            status.connections = network.traffic.open_connections.load(Relaxed);
            status.sent_bytes = network.traffic.sent_bytes.load(Relaxed);
            status.received_bytes = network.traffic.received_bytes.load(Relaxed);
        }
        status
    }

    fn disk_fault(&self, holds_any: bool) -> Option<String> {
        let stores = self.network()?.cluster().member(self.name())?.store;
        let data = self.0.data.as_ref().filter(|_| stores || holds_any)?;
        data.check_room().err().map(|cause| cause.to_string())
    }

    /// Its replicas of the circuits of `job`, or of any job.
    pub(super) fn census(&self, job: Option<&str>) -> Vec<HeldGroup> {
        let is_asked = |it: &&GroupHandle| {
            it.id() != GroupId::CATALOGUE && job.is_none_or(|job| it.listing().job == job)
        };
        let held = |group: &GroupHandle| HeldGroup {
            listing: group.listing().clone(),
            diffs: match group.status() {
                status if status.stats.held > 0 => Diffs::Held,
                // A log that has stalled is a witness that is down.
                status
                    if status == GroupStatus::opening(status.id)
                        && !group.may_be_founded()
                        && !group.has_stalled() =>
                {
                    Diffs::Unread
                }
                _ => Diffs::Absent,
            },
        };
        let groups = self.0.groups.lock();
        groups.open.values().filter(is_asked).map(held).collect()
    }

    /// See [`Client::try_links`].
    pub(super) async fn try_links(&self) {
        let client = self.client().with_patience(Client::LINK_PATIENCE);
        let replicas = |group: &GroupHandle| group.spec().replicas.clone();
        let peers: HashSet<_> = self
            .0
            .groups
            .lock()
            .open
            .values()
            .flat_map(replicas)
            .collect();
        join_all(
            peers
                .iter()
                .map(|peer| client.group_status(peer, GroupId::CATALOGUE)),
        )
        .await;
    }

    /// Does `work` on the libraries' files, and stops the node if a write fails.
    pub(super) fn tend_libraries(&self, work: impl FnOnce() -> io::Result<()>) -> Result<(), Stop> {
        let Some(data) = &self.0.data else {
            return Ok(());
        };
        let outcome = data.check().and_then(|()| work());
        outcome.map_err(Stop::from).inspect_err(|stop| {
            if self.is_fatal(stop) {
                self.stop(format!("the rule libraries: {stop}"));
            }
        })
    }

    /// Lets a folder that began empty count as the node's own, once it holds all that it should.
    pub(super) fn end_copying_if_done(&self) {
        if let Some(data) = self.0.data.as_ref().filter(|data| data.is_copying()) {
            let has_joined = self.has_joined();
            let groups = self.0.groups.lock();
            let is_copied = |&id: &GroupId| !data.is_new_to(id);
            let mut all = groups.open.keys().chain(groups.stopped.keys());
            if has_joined && !self.is_stopped() && all.all(is_copied) {
                data.end_copying();
            }
        }
    }
}

/// See [`NodeStatus::strangers`].
fn strangers(cluster: &Cluster, groups: &[GroupHandle]) -> BTreeMap<GroupId, Vec<NodeName>> {
    let listed: HashSet<_> = cluster.members().iter().map(|it| &it.name).collect();
    let of_group = |group: &GroupHandle| {
        let peers = group.spec().replicas.iter();
        let unlisted = Vec::from_iter(peers.filter(|peer| !listed.contains(peer)).cloned());
        (!unlisted.is_empty()).then(|| (group.id(), unlisted))
    };
    groups.iter().filter_map(of_group).collect()
}
