//! Decides when a node may write to its data folder, which must stay untouched if it is from another history.
//!
//! Only control's leader can tell for sure. But groups must save while there is none, so the node then goes by
//! its peers: it waits until enough of them answer for some group to save, and the voters among them do not
//! speak against it. Until then its folder is [sealed](crate::host::sealed).

use std::collections::BTreeSet;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use futures_util::future::join_all;
use regraft_consensus::Role;
use regraft_control::Command;
use regraft_controller::{Controller, Error, Position, split_contact};
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;
use regraft_store::quorum;
use tokio::time::sleep;

use super::{Ask, Told};
use crate::protocol::{Answer, Call};
use crate::{Host, NodeName};

/// How long the peers must be there with no leader. An election takes less.
const RECOGNITION_PATIENCE: Duration = Duration::from_secs(4);
const ASKING_GAP: Duration = Duration::from_secs(1);

/// What a node's peers say of its folder.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Opinion {
    Undecided,
    BorneOut,
    /// It has no log, and every other voter lacks what it has followed. So would any leader.
    Foreign,
}

/// Whether `controller` would admit a folder at this position if it led, provided that it is a voter.
pub(super) fn word_on(controller: &Controller, (version, stamp): Position) -> Option<bool> {
    let role = controller.status().borrow().role.clone();
    let is_outbid = controller.glance(|it| it.version().recoveries) > Some(version.recoveries);
    controller
        .holds(stamp)
        .map(|it| it || is_outbid)
        .filter(|_| !matches!(role, Role::Retired | Role::Learner))
}

impl Host {
    /// Fails if control says that the folder is not of its history.
    pub(super) async fn check_history(&self) -> Result<(), Error> {
        let controller = self.started_controller().await;
        let without_control = async {
            let (mut held, mut since) = (Opinion::Undecided, Instant::now());
            sleep(ASKING_GAP).await;
            self.seal();
            while held == Opinion::Undecided || since.elapsed() < RECOGNITION_PATIENCE {
                let (asked, mut opinion) = (Instant::now(), self.ask_peers(&controller).await);
                sleep(ASKING_GAP.saturating_sub(asked.elapsed())).await;
                if controller.status().borrow().role == Role::Foreign {
                    opinion = Opinion::Undecided;
                }
                if opinion != held {
                    (held, since) = (opinion, asked);
                }
            }
            (held == Opinion::BorneOut)
                .then_some(())
                .ok_or(Error::Foreign)
        };
        tokio::select! {
            biased;
            verdict = self.ask_leader(&controller) => verdict?,
            verdict = without_control => verdict?,
        }
        self.0.membership.may_take_log.store(true, Relaxed);
        Ok(())
    }

    /// Copies are made one at a time, so that of a node with no vote may have followed decisions which no restored
    /// log has. It then gives up its history, once control has outnumbered the moves that it knows of.
    async fn ask_leader(&self, controller: &Controller) -> Result<(), Error> {
        let verdict = controller.recognise(self.position()).await;
        if let (Err(Error::Foreign), Some(keeper)) = (&verdict, &self.0.membership.keeper)
            && keeper.is_copy()
            && controller.committed().is_none()
            && self.is_cluster_restored().await
            && let Some(known) = self.highest_generation().await
        {
            // Rounded, so that one raise mostly does for all such copies.
            let raise = Command::Outnumber((known | 0xff).saturating_add(1));
            self.client()
                .control()
                .propose(vec![raise])
                .await?
                .remove(0)?;
            keeper.forget_history();
            return Ok(());
        }
        verdict
    }

    /// Of any seat that the folder knows of.
    async fn highest_generation(&self) -> Option<u32> {
        let host = self.clone();
        let read = move || host.0.data.as_ref()?.stored_groups().ok();
        let groups = spawn_blocking(read).await.ok()??;
        let generations = groups.iter().flat_map(|it| it.tenure.generations.0);
        Some(generations.max().unwrap_or(0))
    }

    /// Whether some voter [has led a restore](Host::has_led_a_restore).
    async fn is_cluster_restored(&self) -> bool {
        let (client, contacts) = (self.client(), self.client().control().learnt());
        let ask = async |contact: &String| {
            let (name, address) = split_contact(contact);
            client.learn_address(name, address);
            client
                .ask_member(&name.parse().ok()?, Ask::Restored)
                .await
                .ok()
        };
        let answers = join_all(Vec::from_iter(contacts.iter().map(ask))).await;
        (answers.iter()).any(|it| matches!(it, Some(Told::Holds(Some(true)))))
    }

    /// A copy leads before its first orders only if no node has run on, as after a whole restore. An empty folder may
    /// win that election, so it also counts to have been among the first to go on.
    pub(super) fn has_led_a_restore(&self) -> bool {
        let leads = (self.controller()).is_some_and(|it| it.status().borrow().role == Role::Leader);
        let has_begun = self.controller().is_some_and(|it| it.has_begun_a_restore());
        let does_now = leads && self.is_copy() || has_begun;
        (self.0.membership.has_led_a_restore).fetch_or(does_now, Relaxed) || does_now
    }

    /// Whether the log must not be copied into this folder yet. The gate cannot tell that one without a log is
    /// foreign, and there may be no leader to say so until this node votes. So it takes a voter's word, after a
    /// leader has had time to speak.
    pub(super) fn awaits_recognition(&self, controller: &Controller) -> bool {
        (!self.0.membership.may_take_log.load(Relaxed)
            || self.0.started.elapsed() < RECOGNITION_PATIENCE)
            && self.reporter().is_none()
            && self.position().is_some()
            && controller.committed().is_none()
    }

    async fn ask_peers(&self, controller: &Controller) -> Opinion {
        let Some((network, position)) = self.network().zip(self.position()) else {
            return Opinion::BorneOut;
        };
        let mut voters = Vec::<NodeName>::new();
        for contact in network.control.learnt() {
            let (name, address) = split_contact(&contact);
            network.learn_text(name, address);
            voters.extend(name.parse());
        }
        let mut groups = BTreeSet::from([voters.clone()]);
        groups.extend(
            self.0
                .slots
                .lock()
                .groups
                .values()
                .map(|it| it.tenure.spec.replicas.clone()),
        );
        let peers = BTreeSet::from_iter(groups.iter().flatten().cloned());
        let client = self.client().with_patience(2 * ASKING_GAP);
        let calls = Vec::from_iter(
            peers
                .iter()
                .map(|it| client.call(it, Call::Membership(Ask::Holds(position)))),
        );
        let (mut present, mut against, mut in_favour) = (BTreeSet::new(), BTreeSet::new(), 0);
        for (answer, peer) in join_all(calls).await.into_iter().zip(&peers) {
            if let Ok(Answer::Membership(Told::Holds(word))) = answer {
                present.insert(peer);
                against.extend((word == Some(false)).then_some(peer));
                in_favour += usize::from(word == Some(true));
            }
        }
        if in_favour > 0 {
            self.0.membership.may_take_log.store(true, Relaxed);
        }
        // Four of five go on even if two of their disks are old. A copy that is later than those is the likelier stranger.
        let could_save = |nodes: &Vec<NodeName>| {
            let count = |set: &BTreeSet<_>| nodes.iter().filter(|it| set.contains(it)).count();
            let (present, needed) = (count(&present), quorum(nodes.len()));
            (present > needed && !self.is_copy()) || present - count(&against) >= needed
        };
        let is_unanimous = in_favour == 0
            && !against.is_empty()
            && voters
                .iter()
                .all(|it| it == self.name() || against.contains(it));
        if against.len() <= in_favour && groups.iter().any(could_save) {
            Opinion::BorneOut
        } else if is_unanimous && controller.committed().is_none() {
            Opinion::Foreign
        } else {
            Opinion::Undecided
        }
    }

    fn is_copy(&self) -> bool {
        (self.0.membership.keeper.as_ref()).is_some_and(|it| it.is_copy())
    }
}
