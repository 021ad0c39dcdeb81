//! Control has one history, and no voter takes part with less than it has promised.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};
use regraft_consensus::{Role, Status};
use regraft_control::{ClusterEpoch, State};
use regraft_simulator::elapsed;

#[derive(Default)]
pub(crate) struct Voters {
    /// Since when a majority has been known to have each term.
    terms: BTreeMap<u64, Duration>,
    /// The epoch and the time after each count of proposals. Two leaders hardly ever propose the same time.
    states: BTreeMap<u64, (ClusterEpoch, u64)>,
}

impl Voters {
    /// Takes the `status` of a process that has `started` then.
    pub fn check_status(&mut self, status: &Status, started: Duration) -> Result<()> {
        let (term, votes) = (
            status.term,
            matches!(status.role, Role::Leader | Role::Follower),
        );
        let later = self.terms.range(term + 1..).find(|(_, at)| **at < started);
        ensure!(
            !votes || later.is_none(),
            "it votes with an old disk: its term is {term}, after {later:?}"
        );
        if status.role == Role::Leader {
            self.terms.entry(term).or_insert_with(elapsed);
        }
        Ok(())
    }

    /// Takes any node's copy, however old. A founding that comes to nothing has a first state of its own.
    pub fn check_state(&mut self, state: &State) -> Result<()> {
        let (proposals, own) = (
            state.version().proposals,
            (state.version().epoch, state.now_ms()),
        );
        let first = *self.states.entry(proposals).or_insert(own);
        ensure!(
            proposals <= 1 || first == own,
            "control has forked: its proposal {proposals} leads to {first:?} and to {own:?}"
        );
        Ok(())
    }
}
