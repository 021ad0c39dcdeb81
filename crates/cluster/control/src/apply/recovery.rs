//! Going on after decisions were lost.

use super::adoptions::check_group;
use super::{Checked, require, require_at_most, require_valid};
use crate::adoption::FoundGroup;
use crate::command::{Fence, Refusal};
use crate::group::{Holder, Kind, Stage};
use crate::ids::CircuitId;
use crate::job::Round;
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

    pub(super) fn outnumber(&mut self, least: u32) -> Checked {
        require_at_most(least as usize, u32::MAX as usize / 2, "generations")?;
        let is_lower = |it: &Holder| it.generation < least;
        let lower = self
            .groups()
            .iter()
            .filter(|it| it.1.seats.iter().any(is_lower));
        for id in Vec::from_iter(lower.map(|it| *it.0)) {
            self.edit_group(id, |group| {
                for seat in &mut group.seats {
                    seat.generation = least.max(seat.generation.saturating_add(1));
                    seat.succeeds = false;
                }
            });
        }
        Ok(())
    }

    /// See [`Brief::recoveries`](crate::Brief::recoveries). A piece may have been added again since.
    pub(crate) fn recoveries_of(&self, id: CircuitId) -> u32 {
        let circuits = &self.jobs()[&id.job].circuits;
        let own = &circuits[id.place as usize];
        let parent = own.parent.map_or(own, |it| &circuits[it as usize]);
        own.epoch.max(parent.epoch) / STRIDE
    }

    pub(super) fn reinstate(
        &mut self,
        fence: Fence,
        (number, round): (u32, Round),
        groups: Vec<FoundGroup>,
    ) -> Checked {
        let (circuit, CircuitId { job, place }) = (self.fenced(fence)?, fence.circuit);
        if circuit.rounds.contains(&round) {
            return Ok(());
        }
        let is_next = number as usize == circuit.rounds.len() + 1 && circuit.split.is_none();
        require(is_next, Refusal::Superseded)?;
        self.check_round(fence.circuit, &round)?;
        let are_its = (groups.iter().map(|it| it.id)).eq(round.new.iter().map(|it| it.group));
        require_valid(are_its, "each region of a round has its group")?;
        let kind = Kind::Region(place);
        for found in &groups {
            check_group(found)?;
            let is_taken = (self.group(found.id))
                .is_ok_and(|it| (it.job, it.kind, it.stage) != (job, kind, Stage::Unlisted));
            require(!is_taken, Refusal::Superseded)?;
        }

        let generation = self.version().recoveries * STRIDE;
        for mut found in groups {
            let id = found.id;
            if self.group(id).is_err() {
                found.kind = kind;
                (found.seats.iter_mut()).for_each(|it| it.generation = generation);
                self.add_found_group(job, found);
            }
            self.set_stage(id, Stage::Placed);
        }
        self.commit_round(fence, round)
    }
}
