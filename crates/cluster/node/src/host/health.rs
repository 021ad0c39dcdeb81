//! What a node says of its replicas, which must be true of their files at the moment of asking.

use std::io;
use std::sync::atomic::Ordering::Relaxed;

use futures_util::future::join_all;
use regraft_control::Kind;
use regraft_runtime::collections::HashSet;
use regraft_store::Stop;

use super::plan::Goal;
use super::slots::{Slot, Source};
use super::{DataFolder, GroupHandle, Host, holding, stall};
use crate::protocol::Call;
use crate::{Client, GroupStatus, NodeStatus, Reading};

impl Host {
    /// The node's figures now. A replica whose log is gone is not ready, and is opened again.
    pub fn status(&self) -> NodeStatus {
        let mut status = NodeStatus::of_process();
        status.uptime_seconds = self.0.started.elapsed().as_secs_f64();
        status.joined = self.has_joined();
        status.control = self.control_status();
        let slots = self.0.slots.lock();
        let shown = || slots.groups.values().filter(|it| !slots.is_hidden(it));
        status.has_strays = shown().any(Slot::is_stray);
        let is_doubtful = |it: &Slot| it.tenure.may_lack_saved && it.source != Source::Inquiry;
        let doubtful = shown().filter(|it| is_doubtful(it));
        status.doubtful = doubtful
            .filter_map(Slot::handle)
            .map(|it| it.spec().id)
            .min();
        // Control counts a hidden replica that it knows to be behind.
        let is_starting = |it: &Slot| {
            !it.tenure.is_behind && it.handle().is_some_and(|it| !it.status().is_caught_up())
        };
        let is_counted = |it: &Slot| !it.is_stray() && (!slots.is_hidden(it) || is_starting(it));
        let counted = slots.groups.values().filter(|it| is_counted(it));
        let open = Vec::from_iter(counted.filter_map(|it| it.handle()).cloned());
        for (&id, slot) in slots
            .groups
            .iter()
            .filter(|it| it.1.handle().is_none() && is_counted(it.1))
        {
            let stoppage = slot
                .stoppage()
                .filter(|it| !it.lacks_memory || it.since.elapsed() >= holding::GRACE);
            match (slot.goal(self.name()), stoppage) {
                (Goal::Rest, _) => status
                    .groups
                    .extend(slot.summary.as_ref().map(|it| it.status(&slot.tenure))),
                (Goal::Serve(_), Some(it)) => _ = status.stopped.insert(id, it.cause.clone()),
                (Goal::Serve(_), None) => status.groups.push(GroupStatus::opening(id)),
                (Goal::Merge | Goal::Remove, _) => {}
            }
        }
        drop(slots);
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
                (_, Err(cause)) if handle.tenure().kind != Kind::Files => {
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
        self.note_room();
        let holds_any = !(status.groups.is_empty() && status.stopped.is_empty());
        status.disk_fault = self.disk_fault(holds_any);
        if let Some(service) = self.service() {
            let activity = service.activity();
            let busy: u32 = activity.threads.iter().map(|it| it.1).sum();
            status.hindrances = activity.hindrances;
            status.readings = service.readings();
            status.readings.push(Reading::gauge(
                "busy_workers",
                "Search threads that have a tile",
                busy.into(),
            ));
        }
        if let Some(network) = self.network() {
            status.connections = network.traffic.open_connections.load(Relaxed);
            status.sent_bytes = network.traffic.sent_bytes.load(Relaxed);
            status.received_bytes = network.traffic.received_bytes.load(Relaxed);
        }
        status
    }

    pub(super) fn disk_fault(&self, holds_any: bool) -> Option<String> {
        let stores = self.stores();
        let data = self.0.data.as_ref().filter(|_| stores || holds_any)?;
        data.check_room().err().map(|cause| cause.to_string())
    }

    /// See [`Client::try_links`].
    pub(super) async fn try_links(&self) {
        let client = self.client().with_patience(Client::LINK_PATIENCE);
        let replicas = |group: &GroupHandle| group.spec().replicas.clone();
        let peers: HashSet<_> = self.0.slots.lock().open().flat_map(replicas).collect();
        join_all(peers.iter().map(|peer| client.call(peer, Call::Ping))).await;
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
}
