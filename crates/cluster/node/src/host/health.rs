//! What a node says of its replicas, which must be true of their files at the moment of asking.

use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::join_all;
use futures_util::stream::FuturesUnordered;
use regraft_control::Kind;
use regraft_controller::split_contact;
use regraft_runtime::collections::HashSet;
use regraft_store::{Seat, Stop};
use tokio::time::timeout;

use super::plan::Goal;
use super::slots::{Slot, Source};
use super::{DataFolder, GroupHandle, Host, holding, stall};
use crate::protocol::Call;
use crate::{Client, GroupStatus, NodeName, NodeStatus, Reading};

/// How long a status waits for the look at control's log, which comes after any write that is under way.
const CONTROL_LOG_PATIENCE: Duration = Duration::from_secs(1);

impl Host {
    /// [`Host::status`], after a look at control's log too.
    pub(crate) async fn inspect(&self) -> NodeStatus {
        let mut fault = None;
        if let Some(controller) = self.controller() {
            fault = match timeout(CONTROL_LOG_PATIENCE, controller.inspect()).await {
                Ok(outcome) => outcome
                    .err()
                    .map(|it| format!("control's log is not on its disk: {it}")),
                Err(_) => Some("its disk has yet to show control's log".into()),
            };
        }
        let mut status = self.status();
        status.control.log_fault = fault;
        status
    }

    /// Whether it is one of several voters, and has neither a leader nor an answer from any of the others.
    pub(crate) async fn is_alone(&self) -> bool {
        let log = self.controller().map(|it| it.status().borrow().clone());
        let voters = log.into_iter().filter(|it| it.leader.is_none());
        let names =
            (voters.flat_map(|it| it.voters)).flat_map(|it| split_contact(&it.address).0.parse());
        let others = Vec::<NodeName>::from_iter(names.filter(|it| it != self.name()));
        let client = self.client().with_patience(Client::LINK_PATIENCE);
        let mut pings = FuturesUnordered::from_iter(others.iter().map(|it| client.ping(it)));
        !others.is_empty() && (&mut pings).all(|it| std::future::ready(it.is_err())).await
    }

    /// The node's figures now. A replica whose log is gone is not ready, and is opened again. One of a hidden job is
    /// listed only while it is not ready.
    pub fn status(&self) -> NodeStatus {
        let mut status = NodeStatus::of_process();
        status.uptime_seconds = self.0.started.elapsed().as_secs_f64();
        status.joined = self.has_joined();
        status.control = self.control_status();
        let slots = self.0.slots.lock();
        status.unmerged.clone_from(&slots.unmerged);
        let shown = || slots.groups.values().filter(|it| !slots.is_hidden(it));
        status.has_strays = shown().any(Slot::is_stray);
        let is_doubtful = |it: &Slot| it.tenure.may_lack_saved && it.source != Source::Inquiry;
        let doubtful = shown().filter(|it| is_doubtful(it));
        status.doubtful = doubtful
            .filter_map(Slot::handle)
            .map(|it| it.spec().id)
            .min();
        let (mut open, mut resting) = (Vec::new(), Vec::new());
        for (&id, slot) in slots.groups.iter().filter(|it| !it.1.is_stray()) {
            let is_hidden = slots.is_hidden(slot);
            if is_hidden && self.is_past_mending(slot) {
                continue;
            }
            if let Some(handle) = slot.handle() {
                let lacks_peer = slot.whole_seats != 0
                    && (slot.whole_seats.count_ones() as usize) < slot.tenure.spec.replicas.len();
                open.push((handle.clone(), is_hidden, lacks_peer));
                continue;
            }
            let stoppage = slot
                .stoppage()
                .filter(|it| !it.lacks_memory || it.since.elapsed() >= holding::GRACE);
            match (slot.goal(self.name()), stoppage) {
                (Goal::Rest, _) => resting.extend(slot.rest.clone().map(|it| (it, is_hidden))),
                (Goal::Serve(_), Some(it)) => _ = status.stopped.insert(id, it.cause.clone()),
                (Goal::Serve(_), None) => status.groups.push(GroupStatus::opening(id)),
                (Goal::Merge | Goal::Remove, _) => {}
            }
        }
        drop(slots);
        let folder = self.0.data.iter().try_for_each(DataFolder::check);
        let libraries = self.tend_libraries(|| self.0.libraries.restore());
        status.groups.reserve_exact(resting.len() + open.len());
        for (rest, is_hidden) in resting {
            let rest = rest.get();
            if let Err(cause) = &folder {
                status.stopped.insert(rest.status.id, cause.to_string());
            } else {
                let group = Some(self.inspect_resting(rest));
                (status.groups).extend(group.filter(|it| !is_hidden || !it.is_caught_up()));
            }
        }
        for (handle, is_hidden, lacks_peer) in open {
            let group = handle.inspect();
            // A peer that has dropped its copy will never vouch for this one.
            let has_all =
                (group.stale || group.stats.awaits_peers) && handle.0.failure.get().is_none();
            if is_hidden && (group.is_caught_up() || lacks_peer && has_all) {
                continue;
            }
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
        status.groups.sort_unstable_by_key(|group| group.id);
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

    /// Whether the replica in `slot` is behind, and has nothing that it could copy now. If its job is hidden, the node is
    /// then ready without it, and it is for control to say whether the group can be helped.
    fn is_past_mending(&self, slot: &Slot) -> bool {
        let can_copy = |group: &GroupHandle| {
            let (spec, stats) = (&slot.tenure.spec, group.status().stats);
            let absent = self.client().absent(spec);
            let is_whole = |seat: Seat| slot.whole_seats & 1 << seat.0 != 0;
            !(stats.awaits_peers || stats.is_held_back)
                && (spec.seats()).any(|(seat, node)| is_whole(seat) && !absent.contains(node))
        };
        slot.tenure.is_behind && !slot.handle().is_some_and(can_copy)
    }

    pub(super) fn disk_fault(&self, holds_any: bool) -> Option<String> {
        let stores = self.stores();
        let data = self.0.data.as_ref().filter(|_| stores || holds_any)?;
        data.check_room().err().map(|cause| cause.to_string())
    }

    /// See [`Client::try_links`].
    pub(super) async fn try_links(&self) {
        let client = self.client().with_patience(Client::LINK_PATIENCE);
        let serves = |it: &&Slot| it.handle().is_some() || it.rest.is_some();
        let replicas = |it: &Slot| it.tenure.spec.replicas.clone();
        let peers = HashSet::from_iter(
            self.0
                .slots
                .lock()
                .groups
                .values()
                .filter(serves)
                .flat_map(replicas),
        );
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
