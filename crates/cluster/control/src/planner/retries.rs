//! When a circuit that owners have [declined](crate::Command::Decline) is tried again. That never ends, since only a
//! try shows that the trouble is gone.

use crate::ids::NodeId;
use crate::legacy::Trouble;
use crate::progress::Holdup;
use crate::state::State;

/// So many nodes are tried with no pause.
const PROMPT_NODES: usize = 8;
/// A pause is one part in so many of the time that the trouble has lasted.
const PAUSE_PART: u64 = 4;
/// Before the deadline it is no greater a part of the time that is left. It is always within these bounds.
const PAUSE_MS: (u64, u64) = (1_000, 60_000);
/// Until the deadline, a node that has declined before is believed to cope once it has had so long.
const PROBATION_MS: u64 = 10_000;

impl Trouble {
    fn retry_ms(&self, due_ms: u64) -> u64 {
        let left_ms = due_ms.checked_sub(self.last_ms).unwrap_or(u64::MAX);
        let span_ms = left_ms.min(self.last_ms - self.first_ms);
        self.last_ms + (span_ms / PAUSE_PART).clamp(PAUSE_MS.0, PAUSE_MS.1)
    }

    /// Tells of a node, by its ID and its memory, whether it may try now. One that is larger than all which have
    /// declined need not wait.
    pub(super) fn admission(
        &self,
        state: &State,
        due_ms: u64,
        now_ms: u64,
    ) -> impl Fn(NodeId, u64) -> bool {
        let tried = self.nodes.iter().flat_map(|&it| state.node(it));
        let most_bytes = tried.map(|it| it.profile.memory_bytes).max();
        move |node, bytes| {
            let is_prompt = self.nodes.len() < PROMPT_NODES || Some(bytes) > most_bytes;
            is_prompt && !self.nodes.contains(&node) || now_ms >= self.retry_ms(due_ms)
        }
    }

    /// Whether the circuit is still held up though it has this `owner`. A postponed job stays so through each try.
    pub(super) fn outlasts(&self, owner: NodeId, due_ms: u64, now_ms: u64) -> bool {
        self.nodes.contains(&owner)
            && (due_ms <= self.retry_ms(due_ms) || now_ms < self.retry_ms(due_ms) + PROBATION_MS)
    }

    pub(super) fn holdup(&self) -> Holdup {
        let (name, cause) = self.word.clone();
        Holdup::Declined(name, cause)
    }
}
