//! Going on after decisions were lost.

use std::collections::BTreeMap;

use super::adoptions::check_group;
use super::{Checked, require, require_at_most, require_valid};
use crate::adoption::FoundGroup;
use crate::command::{Fence, Refusal};
use crate::group::{Holder, Kind, Stage};
use crate::ids::{CircuitId, JobKey};
use crate::job::{Ending, NewPiece, Round};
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

        for found in groups {
            let id = found.id;
            self.place_again(job, FoundGroup { kind, ..found });
            self.set_stage(id, Stage::Placed);
        }
        self.commit_round(fence, round)
    }

    /// Takes in a group whose placing a recovery has lost, above any generation that it may have had.
    fn place_again(&mut self, job: JobKey, mut found: FoundGroup) {
        if self.group(found.id).is_err() {
            let generation = self.version().recoveries * STRIDE;
            (found.seats.iter_mut()).for_each(|it| it.generation = generation);
            self.add_found_group(job, found);
        }
    }

    pub(super) fn reinstate_piece(
        &mut self,
        fence: Fence,
        (new, found): (NewPiece, FoundGroup),
        sources: Vec<(u32, Ending)>,
    ) -> Checked {
        if !self.check_piece(fence, &new)? {
            return Ok(());
        }
        check_group(&found)?;
        let (job, kind) = (fence.circuit.job, Kind::Files);
        require_valid(found.id == new.input.files.group, "a piece has its group")?;
        let is_taken = (self.group(found.id))
            .is_ok_and(|it| (it.job, it.kind) != (job, kind) || !it.is_kept_whole());
        require(!is_taken, Refusal::Superseded)?;
        let (mut endings, places) = (BTreeMap::new(), self.fenced(fence)?.pieces());
        for (number, ending) in sources {
            let place = *places.get(number as usize).ok_or(Refusal::Superseded)?;
            let circuit = CircuitId { job, place };
            let (source, Ending::Final(cost, files) | Ending::Stale(cost, files)) =
                (self.circuit(circuit)?, &ending)
            else {
                return Err(Refusal::Invalid("a piece is cut from results".into()));
            };
            let is_short = source.promised().is_some_and(|it| it < *cost);
            let may_end_so = source.input.is_some_and(|it| it.files.group == files.group)
                && !(is_short && matches!(ending, Ending::Final(..)));
            let fits = (source.ending.as_ref()).map_or(may_end_so, |it| *it == ending);
            require(fits, Refusal::Superseded)?;
            endings.insert(circuit, (source.epoch, ending));
        }

        for (circuit, (epoch, ending)) in endings {
            self.finish(Fence { circuit, epoch }, ending)?;
        }
        self.place_again(job, FoundGroup { kind, ..found });
        self.add_piece(fence, new)?;
        // As if it had run through the recovery, it is above any owner that it has had.
        let place = self.fenced(fence)?.pieces()[new.number as usize];
        let least = self.version().recoveries * STRIDE;
        self.edit_circuit(CircuitId { job, place }, |it| {
            it.epoch = it.epoch.max(least)
        });
        Ok(())
    }
}
