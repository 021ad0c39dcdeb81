//! Going on after decisions were lost.

use super::{Checked, require_at_most};
use crate::group::Stage;
use crate::state::State;

/// Between two recoveries, no seat's generation and no circuit's epoch rises by so much.
const STRIDE: u32 = 1 << 16;

impl State {
    pub(super) fn recover(&mut self, count: u32) -> Checked {
        require_at_most(count as usize, STRIDE as usize / 2, "recoveries")?;
        if count <= self.version().recoveries {
            return Ok(());
        }
        self.tables.version.recoveries = count;
        self.doubt_deletions();
        let raise = |number: &mut u32| *number = (count * STRIDE).max(number.saturating_add(1));
        for id in Vec::from_iter(self.groups().keys().copied()) {
            self.edit_group(id, |group| {
                group.seats.iter_mut().for_each(|it| {
                    raise(&mut it.generation);
                    it.succeeds = false;
                })
            });
        }
        for id in self.index.running.clone() {
            if self.circuit(id)?.input.is_some() {
                if !self.follows_first_rules() {
                    self.advance_groups(id, Stage::Placed, Stage::Unlisted);
                }
                self.set_owner(id, None);
                self.edit_circuit(id, |circuit| raise(&mut circuit.epoch));
            }
        }
        Ok(())
    }
}
