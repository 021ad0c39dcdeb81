//! Taking what an owner [leaves for the next](crate::legacy).

use super::{Checked, require_short};
use crate::command::{Fence, Refusal};
use crate::legacy::{EarlyEnd, Trouble};
use crate::state::State;

/// Two owners that decline a circuit are not in a row if this lies between them.
const CALM_MS: u64 = 600_000;

impl State {
    pub(super) fn decline(&mut self, fence: Fence, cause: String) -> Checked {
        let node = self.fenced(fence)?.owner.ok_or(Refusal::Superseded)?;
        require_short([&cause])?;
        let (name, now_ms) = (self.name_of(node).clone(), self.now_ms());
        let troubles = &mut self.tables.additions.legacies.troubles;
        let earlier = (troubles.remove(&fence.circuit)).filter(|it| now_ms - it.last_ms < CALM_MS);
        let (mut nodes, first_ms) =
            earlier.map_or((Default::default(), now_ms), |it| (it.nodes, it.first_ms));
        nodes.retain(|it| self.tables.nodes.contains_key(it));
        nodes.insert(node);
        let trouble = Trouble {
            nodes,
            first_ms,
            last_ms: now_ms,
            word: (name, cause),
        };
        troubles.insert(fence.circuit, trouble);
        self.set_owner(fence.circuit, None);
        Ok(())
    }

    pub(super) fn end_search(&mut self, fence: Fence, end: EarlyEnd) -> Checked {
        let rounds = self.fenced(fence)?.rounds.len();
        (self.tables.additions.legacies.early_ends).insert(fence.circuit, (rounds, end));
        Ok(())
    }

    /// Forgets those of circuits that have ended, or are purged. A hidden job may be had back.
    pub(super) fn tidy_legacies(&mut self) {
        let mut legacies = std::mem::take(&mut self.tables.additions.legacies);
        (legacies.troubles).retain(|id, _| self.index.running.contains(id));
        (legacies.early_ends)
            .retain(|id, _| self.index.running.contains(id) || self.is_hidden(id.job));
        self.tables.additions.legacies = legacies;
    }
}
