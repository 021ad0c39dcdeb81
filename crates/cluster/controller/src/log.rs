//! The log that control runs on.

use std::time::{Duration, UNIX_EPOCH};

use regraft_consensus::{Consensus, Role, Stamp, Status, View};
use regraft_control::{Outcome, Proposal, State};
use regraft_runtime::time::wall_clock;
use tokio::sync::watch;
use tokio::time::sleep;

use crate::machine::Machine;
use crate::message::Error;
use crate::pace::Pace;

/// See the module.
pub(crate) enum Log {
    Replicated(Consensus<Machine>),
    /// For a run in one process, which needs neither a disk nor an election.
    InMemory(watch::Sender<Option<View<Machine>>>, watch::Sender<Status>),
}

impl Log {
    pub fn in_memory(state: State) -> Self {
        let view = View {
            state: Machine(state),
            stamp: Stamp::default(),
        };
        let status = Status {
            role: Role::Leader,
            ..Status::default()
        };
        Self::InMemory(watch::Sender::new(Some(view)), watch::Sender::new(status))
    }

    pub fn consensus(&self) -> Option<&Consensus<Machine>> {
        match self {
            Self::Replicated(log) => Some(log),
            Self::InMemory(..) => None,
        }
    }

    pub fn status(&self) -> watch::Receiver<Status> {
        match self {
            Self::Replicated(log) => log.status(),
            Self::InMemory(_, status) => status.subscribe(),
        }
    }

    pub fn local(&self) -> watch::Receiver<Option<View<Machine>>> {
        match self {
            Self::Replicated(log) => log.local(),
            Self::InMemory(view, _) => view.subscribe(),
        }
    }

    /// `None` if it may not have been applied.
    pub async fn propose(&self, proposal: Proposal) -> Option<Vec<Outcome>> {
        match self {
            Self::Replicated(log) => Some(log.propose(&proposal).await.ok()?.0),
            Self::InMemory(view, _) => {
                let mut outcomes = None;
                view.send_modify(|view| {
                    outcomes = view.as_mut().map(|it| it.state.0.apply(proposal))
                });
                outcomes
            }
        }
    }

    /// Looks at this node's state, which is old if it has been deposed.
    pub fn glance<T>(&self, look: impl FnOnce(&State, Stamp) -> T) -> Result<T, Error> {
        let view = self.local();
        let seen = view.borrow().as_ref().map(|it| look(&it.state.0, it.stamp));
        seen.ok_or(Error::NoLeader)
    }

    /// Waits for the next multiple of the [gap](Pace::round_gap). Reads that begin together share one round.
    async fn next_round(&self) -> Result<(), Error> {
        let gap_us = self
            .glance(|state, _| Pace::of(state))?
            .round_gap()
            .as_micros();
        let now = wall_clock().duration_since(UNIX_EPOCH).unwrap_or_default();
        if let Some(past_us) = now.as_micros().checked_rem(gap_us) {
            sleep(Duration::from_micros((gap_us - past_us) as u64)).await;
        }
        Ok(())
    }

    /// Looks at a state that has all that was confirmed before.
    pub async fn read<T>(&self, look: impl FnOnce(&State) -> T) -> Result<T, Error> {
        self.next_round().await?;
        match self.consensus() {
            Some(log) => (log.read(|view| look(&view.state.0)).await).map_err(|_| Error::NoLeader),
            None => self.glance(|state, _| look(state)),
        }
    }

    /// Fails unless `stamp` is a moment of this history.
    pub async fn recognise(&self, stamp: Stamp) -> Result<(), Error> {
        self.next_round().await?;
        let is_ours = match self.consensus() {
            Some(log) => log.recognises(stamp).await.map_err(|_| Error::NoLeader)?,
            None => true,
        };
        is_ours.then_some(()).ok_or(Error::Foreign)
    }
}
