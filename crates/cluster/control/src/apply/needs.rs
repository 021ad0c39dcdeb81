//! Circuits that [need memory](crate::need) which they cannot have now, and hold none meanwhile.

use super::{Checked, require};
use crate::command::{Fence, Refusal};
use crate::group::Stage;
use crate::ids::CircuitId;
use crate::need::{JobNeeds, OwnLibrary, UnplacedRound};
use crate::state::State;
use crate::tables::MAX_BYTES;

impl State {
    fn needs_of(&mut self, id: CircuitId) -> &mut JobNeeds {
        self.tables.additions.needs.entry(id.job).or_default()
    }

    pub(super) fn await_room(&mut self, fence: Fence, size: UnplacedRound) -> Checked {
        let (id, bytes) = (fence.circuit, size.all_bytes.max(size.largest_bytes));
        require(bytes <= MAX_BYTES, Refusal::NoRoom(bytes))?;
        self.resign(fence)?;
        self.needs_of(id).first_rounds.insert(id.place, size);
        Ok(())
    }

    pub(super) fn use_library(&mut self, id: CircuitId, library: OwnLibrary) -> Checked {
        require(self.circuit(id)?.ending.is_none(), Refusal::Finished)?;
        require(library.bytes <= MAX_BYTES, Refusal::NoRoom(library.bytes))?;
        self.needs_of(id)
            .libraries
            .entry(id.place)
            .or_insert(library);
        Ok(())
    }

    pub(super) fn suspend(&mut self, fence: Fence) -> Checked {
        self.resign(fence)?;
        self.advance_groups(fence.circuit, Stage::InUse, Stage::Retired);
        self.touch_search();
        Ok(())
    }

    /// Has the regions of a [suspended](crate::Command::Suspend) circuit searched again, if it has time left.
    pub(super) fn resume(&mut self, id: CircuitId) {
        let job = &self.jobs()[&id.job];
        let circuit = &job.circuits[id.place as usize];
        if !self.follows_first_rules()
            && self.now_ms() < job.deadline_of(circuit)
            && self.regions_in(id, Stage::Retired).next().is_some()
        {
            (circuit.regions.clone().into_iter()).for_each(|it| self.set_stage(it, Stage::InUse));
            self.touch_search();
        }
    }

    /// Forgets those of jobs that have finished, or are purged. A hidden job may be had back.
    pub(super) fn tidy_needs(&mut self) {
        let mut needs = std::mem::take(&mut self.tables.additions.needs);
        needs.retain(|&job, _| self.index.has_running_circuit(job) || self.is_hidden(job));
        self.tables.additions.needs = needs;
    }
}
