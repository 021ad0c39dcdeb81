//! Going on after decisions were lost.

use super::{Checked, require, require_at_most};
use crate::command::Refusal;
use crate::ids::JobKey;
use crate::state::State;

/// Between two recoveries, no seat's generation and no circuit's epoch rises by so much.
const STRIDE: u32 = 1 << 16;
/// Every node is sent them all.
const MAX_PURGED: usize = 10_000;

impl State {
    pub(super) fn purge(&mut self, job: JobKey) -> Checked {
        if self.delete(job).is_err() {
            require(job.epoch != self.version().epoch, Refusal::NoSuchJob)?;
            require_at_most(self.tables.purged.len() + 1, MAX_PURGED, "purged jobs")?;
            self.tables.purged.insert(job);
            self.tables.jobs_changed = self.version().proposals;
        }
        Ok(())
    }

    pub(super) fn recover(&mut self, count: u32) -> Checked {
        require_at_most(count as usize, STRIDE as usize / 2, "recoveries")?;
        if count <= self.version().recoveries {
            return Ok(());
        }
        self.tables.version.recoveries = count;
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
                self.set_owner(id, None);
                self.edit_circuit(id, |circuit| raise(&mut circuit.epoch));
            }
        }
        Ok(())
    }
}
