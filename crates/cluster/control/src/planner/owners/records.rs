//! The memory that circuits keep while they wait, and until they are purged. See `journal/finished-circuits.md`.

use std::collections::BTreeSet;

use regraft_store::MAX_REPLICAS;

use crate::command::{Command, Refusal};
use crate::ids::NodeId;
use crate::job::Job;
use crate::state::State;

/// What a storing node keeps of each circuit that control knows, and of each of its own groups, even at rest.
const RECORD_BYTES: (u64, u64) = (2_560, 1_024);
/// That is with a name of so many bytes, of which it has so many copies.
const NAME: (usize, u64) = (96, 6);
/// A node's base has room for so much of that,
const BASE_RECORDS_BYTES: u64 = 32 << 20;
/// and it always has one part in so many of its memory for new circuits.
const LEFT_PART: u64 = 8;

fn jobs(state: &State) -> impl Iterator<Item = &Job> {
    (state.jobs().values()).chain(state.tables.hidden_jobs.values())
}

/// See the module.
pub(super) struct Records<'a> {
    state: &'a State,
    circuits: u64,
}

impl<'a> Records<'a> {
    pub fn of(state: &'a State) -> Self {
        let circuits = jobs(state).map(|it| it.circuits.len() as u64).sum();
        Self { state, circuits }
    }

    fn all_bytes(&self, node: NodeId) -> u64 {
        let stores = self.state.nodes()[&node].profile.stores;
        let groups = self.state.index.load(node).groups.len() as u64;
        RECORD_BYTES.0 * self.circuits * u64::from(stores) + RECORD_BYTES.1 * groups
    }

    fn most_bytes(&self, node: NodeId) -> u64 {
        let memory_bytes = self.state.nodes()[&node].profile.memory_bytes;
        (memory_bytes - memory_bytes / LEFT_PART).saturating_add(BASE_RECORDS_BYTES)
    }

    /// What they take from the memory that `node` has for circuits.
    pub fn bytes_on(&self, node: NodeId) -> u64 {
        (self.all_bytes(node).min(self.most_bytes(node))).saturating_sub(BASE_RECORDS_BYTES)
    }
}

impl State {
    /// Refuses a `command` that submits a new job, if one of the `voters` would lack the memory to keep its circuits.
    /// Only a leader asks this, so no log depends on it.
    pub fn require_room_to_keep(
        &self,
        command: &Command,
        voters: impl FnOnce() -> BTreeSet<NodeId>,
    ) -> Result<(), Refusal> {
        let (submission, names, count) = match command {
            Command::Submit(submission, names) => (submission, names, names.len() as u64),
            Command::SubmitPart {
                submission,
                names,
                count,
                ..
            } => (submission, names, u64::from(*count)),
            _ => return Ok(()),
        };
        if count == 0 || self.job_with_id(&submission.id).is_some() {
            return Ok(());
        }
        let all_names = jobs(self).flat_map(|it| &it.circuits).map(|it| &it.name);
        let long_bytes = (all_names.chain(names)).map(|it| it.len().saturating_sub(NAME.0) as u64);
        let storing = self.nodes().values().filter(|it| it.keeps_seats()).count();
        let groups = count * MAX_REPLICAS as u64 / storing.max(MAX_REPLICAS) as u64;
        let more_bytes =
            RECORD_BYTES.0 * count + RECORD_BYTES.1 * groups + NAME.1 * long_bytes.sum::<u64>();
        let records = Records::of(self);
        let is_full = |&&it: &&NodeId| records.all_bytes(it) + more_bytes > records.most_bytes(it);
        match voters().iter().find(is_full) {
            None => Ok(()),
            Some(node) => Err(Refusal::Invalid(format!(
                "{} lacks the memory to keep {count} more circuits beside the cluster's {}, with those \
                 deleted in the last week. Give the storing nodes more memory, or delete jobs sooner",
                self.nodes()[node].profile.name,
                records.circuits
            ))),
        }
    }
}
