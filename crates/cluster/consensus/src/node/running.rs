//! A node that has passed the gate, and its chores beside Raft.

use std::collections::BTreeMap;
use std::io;
use std::time::Duration;

use openraft::alias::SerdeInstantOf;
use openraft::async_runtime::WatchReceiver;
use openraft::{BasicNode, ChangeMembers, EntryPayload, Instant, Precondition, RaftMetrics};
use regraft_runtime::sync::Mutex;
use tokio::sync::Notify;
use tokio::time::{sleep, timeout};

use super::Node;
use super::startup::Contacts;
use crate::protocol::{Epoch, LogId, Members, NodeId, Obstacle, Start, Vote};
use crate::raft::{HEARTBEAT, LEASE, Raft, Types};
use crate::storage::Assembly;
use crate::{Follower, Peer, Role};

/// How often a member without a leader asks the others what has happened.
const INQUIRY_INTERVAL: Duration = Duration::from_secs(3);
/// How long a new leader waits for a majority. Their first answers each wait for a sync.
const FIRST_ANSWER_HEARTBEATS: u32 = 20;

pub struct Running {
    pub raft: Raft,
    pub(super) start: Start,
    pub(super) arriving: Mutex<Assembly>,
    /// The last leader whose history has been compared with this node's.
    admitted: Mutex<Option<Vote>>,
    /// The voters that are wanted. A wish ends with the epoch that it was made in.
    wanted: Mutex<Option<(Epoch, Members)>>,
    missing: Mutex<Vec<Peer>>,
    /// See [`Follower::copied`].
    copied: Mutex<BTreeMap<NodeId, u64>>,
    must_end: Notify,
}

impl Running {
    pub(super) fn new(raft: Raft, start: Start) -> Self {
        Self {
            raft,
            start,
            arriving: Mutex::default(),
            admitted: Mutex::default(),
            wanted: Mutex::default(),
            missing: Mutex::default(),
            copied: Mutex::default(),
            must_end: Notify::new(),
        }
    }

    pub(super) fn end(&self) {
        self.must_end.notify_one();
    }

    pub(super) fn admit(&self, vote: Vote) {
        if vote.is_elected {
            *self.admitted.lock() = Some(vote);
        }
    }

    pub(super) fn has_admitted(&self, vote: Vote) -> bool {
        *self.admitted.lock() == Some(vote)
    }

    pub(super) fn metrics(&self) -> RaftMetrics<Types> {
        self.raft.metrics().borrow_watched().clone()
    }

    /// Who leads, if that has lately been confirmed.
    pub fn leader(&self) -> Option<NodeId> {
        let metrics = self.metrics();
        let confirmed = match metrics.state.is_leader() {
            true => metrics.last_quorum_acked,
            false => metrics.last_leader_contact,
        };
        let is_alone = metrics.membership_config.voter_ids().eq([metrics.id]);
        metrics
            .current_leader
            .filter(|_| is_alone || is_recent(confirmed))
    }

    pub fn note_copied(&self, member: NodeId, progress: u64) {
        self.copied.lock().insert(member, progress);
    }

    /// How far each member's log has got, if this node leads. It is one itself.
    pub fn progress(&self) -> Vec<Follower> {
        let (metrics, mut copied) = (self.metrics(), self.copied.lock());
        let members = Members::from(metrics.membership_config.membership());
        copied.retain(|&id, _| members.contains(id));
        let length = metrics.last_log_index.map_or(0, |index| index + 1);
        let follower = |peer: Peer| {
            let matched = *metrics.replication.as_ref()?.get(&peer.id)?;
            let acknowledged = LogId::length(matched.map(Into::into));
            Some(Follower {
                acknowledged,
                copied: copied.get(&peer.id).copied().unwrap_or(0),
                silent_for: (metrics.heartbeat.as_ref()?.get(&peer.id))
                    .and_then(|it| Some(it.as_ref()?.elapsed())),
                lag: length.saturating_sub(acknowledged),
                peer,
            })
        };
        members.peers().filter_map(follower).collect()
    }

    /// How many voters have synced the entry `index`, as far as this leader knows.
    pub fn voters_holding(&self, index: u64) -> usize {
        let metrics = self.metrics();
        let has = |id: &NodeId| {
            let matched = metrics.replication.as_ref().and_then(|it| *it.get(id)?);
            matched.is_some_and(|it| it.index() >= index)
        };
        metrics.membership_config.voter_ids().filter(has).count()
    }

    /// How many voters have answered a call that this leader made within the last `time`. It is one itself.
    pub fn voters_heard(&self, time: Duration) -> usize {
        let metrics = self.metrics();
        let is_heard = |id: &NodeId| {
            let called = metrics.heartbeat.as_ref().and_then(|it| *it.get(id)?);
            *id == metrics.id || called.is_some_and(|it| it.elapsed() <= time)
        };
        let voters = metrics.membership_config.voter_ids();
        voters.filter(is_heard).count()
    }

    pub fn want(&self, voters: Members) {
        *self.wanted.lock() = Some((self.metrics().vote.leader_id.into(), voters));
    }

    /// Returns when the node must pass the gate again.
    pub(super) async fn supervise(&self, node: &Node) -> io::Result<()> {
        tokio::select! {
            biased;
            () = self.must_end.notified() => Ok(()),
            failure = self.keep_house(node) => failure,
            outcome = self.inquire_while_leaderless(node) => outcome,
            () = self.lose_majority(node) => Ok(()),
            never = self.replace_gone_leader(node) => match never {},
            never = self.keep_voters() => match never {},
        }
    }

    /// Publishes the status and compacts the log, until Raft fails.
    async fn keep_house(&self, node: &Node) -> io::Result<()> {
        let (me, mut changes) = (node.id(), self.raft.server_metrics());
        loop {
            let (metrics, leader) = (self.metrics(), self.leader());
            metrics.running_state.map_err(io::Error::other)?;
            let role = match Members::from(metrics.membership_config.membership()) {
                _ if leader == Some(me) => Role::Leader,
                members if members.is_voter(me) => Role::Follower,
                members if members.contains(me) => Role::Learner,
                _ => Role::Retired,
            };
            if leader.is_some() {
                self.missing.lock().clear();
                node.truce.end();
            }
            node.publish(role, leader, self.missing.lock().clone());
            if node
                .storage
                .read(|log| log.is_worth_compacting(node.config.compact_after_bytes))
            {
                self.raft
                    .trigger()
                    .snapshot()
                    .await
                    .map_err(io::Error::other)?;
            }
            if let Ok(Err(_)) = timeout(HEARTBEAT, changes.changed()).await {
                self.raft.is_initialized().await.map_err(io::Error::other)?;
            }
        }
    }

    /// Returns once this node leads and no majority answers. Its heartbeats may still arrive, and would
    /// keep the others from electing another.
    ///
    /// It counts its own turns and not the time, so a leader that has stalled gets one more try.
    async fn lose_majority(&self, node: &Node) {
        let (mut misses, mut confirmed) = (0, None);
        loop {
            sleep(HEARTBEAT).await;
            let metrics = self.metrics();
            if metrics.state.is_leader() && self.leader().is_none() {
                misses += 1;
            } else {
                (misses, confirmed) = (0, Some(metrics.vote));
            }
            let is_over = match confirmed == Some(metrics.vote) {
                true => misses > 1,
                false => misses > FIRST_ANSWER_HEARTBEATS && !node.truce.holds(),
            };
            if is_over {
                return;
            }
        }
    }

    /// Nobody calls a node that has been removed or has become foreign. Returns on finding it so.
    async fn inquire_while_leaderless(&self, node: &Node) -> io::Result<()> {
        loop {
            sleep(INQUIRY_INTERVAL).await;
            if self.leader().is_some() || node.status.borrow().role == Role::Retired {
                continue;
            }
            let survey = node.look(&mut Contacts::new()).await?;
            let is_removed = survey
                .membership()
                .is_some_and(|it| !it.members.contains(node.id()));
            *self.missing.lock() = match survey.sufficient_part() {
                Ok(_) if !is_removed => Vec::new(),
                Err(Obstacle::Missing(missing)) => missing,
                _ => return Ok(()),
            };
        }
    }

    async fn keep_voters(&self) -> std::convert::Infallible {
        loop {
            if timeout(LEASE, self.change_members()).await != Ok(Some(())) {
                sleep(HEARTBEAT).await;
            }
        }
    }

    /// Takes one step towards the wanted voters, if this node leads and one can be taken.
    async fn change_members(&self) -> Option<()> {
        let metrics = self.metrics();
        let (matched, heard) = (metrics.replication?, metrics.heartbeat?);
        let since = *metrics.membership_config.log_id();
        let is_ready = |id| {
            let has_caught_up = matched.get(&id).is_some_and(|&last| last >= since);
            id == metrics.id || (has_caught_up && is_recent(heard.get(&id).copied().flatten()))
        };
        let wish = self.wanted.lock().clone();
        let wanted = wish.filter(|(epoch, _)| *epoch == metrics.vote.leader_id.into());
        let members = Members::from(metrics.membership_config.membership());
        let next = members.next_step(wanted.as_ref().map(|it| &it.1), is_ready)?;
        let unchanged = [Precondition::LastMembershipLogId {
            last_membership_log_id: since,
        }];
        // openraft takes a new address only by itself.
        let moved = next
            .peers()
            .find(|new| members.peer(new.id).is_some_and(|old| old != *new));
        let outcome = match moved {
            Some(Peer { id, address }) => {
                let change = ChangeMembers::SetNodes([(id, BasicNode::new(address))].into());
                self.raft
                    .change_membership_if(change, true, unchanged)
                    .await
            }
            None => {
                self.raft
                    .append_membership((&next).into(), EntryPayload::Blank, unchanged)
                    .await
            }
        };
        outcome.ok().map(drop)
    }
}

fn is_recent(moment: Option<SerdeInstantOf<Types>>) -> bool {
    moment.is_some_and(|moment| moment.elapsed() < LEASE)
}
