//! A circuit's way from its upload to its result.

use std::collections::BTreeSet;
use std::ops::Range;

use regraft_store::planted::Bug;
use regraft_store::{Generations, GroupId};

use super::{Checked, require, require_at_most, require_short, require_valid};
use crate::command::{Conclusion, Fence, Refusal};
use crate::group::{Kind, Stage};
use crate::ids::{CircuitId, NodeId};
use crate::job::{Best, Circuit, Ending, Input, Round, Stored, Timing};
use crate::state::State;
use crate::tables::MAX_BYTES;

/// The most that a round may hold for others to read.
const MAX_NOTE_BYTES: usize = 64 << 10;

/// The current regions of `circuit` that `round` takes the place of.
fn span(round: &Round, circuit: &Circuit) -> Option<Range<usize>> {
    let regions = &circuit.regions;
    if let Some(parent) = round.parent {
        let ended = Round::regions_after(circuit.rounds.get(..parent as usize)?);
        let old = round.old.iter().map(|it| it.0);
        return (old.eq(ended.iter().map(|it| it.group))).then_some(0..regions.len());
    }
    let Some((first, _)) = round.old.first() else {
        return regions.is_empty().then_some(0..0);
    };
    let start = regions.iter().position(|it| it == first)?;
    let span = start..start + round.old.len();
    let old = round.old.iter().map(|(group, _)| group);
    regions.get(span.clone())?.iter().eq(old).then_some(span)
}

impl State {
    pub(super) fn fenced(&self, fence: Fence) -> Checked<&Circuit> {
        let circuit = self.circuit(fence.circuit)?;
        require(circuit.ending.is_none(), Refusal::Finished)?;
        let is_current = circuit.epoch == fence.epoch || Bug::AcceptOldEpoch.is_planted();
        require(is_current, Refusal::Superseded)?;
        Ok(circuit)
    }

    /// Checks that `files` are in a group of this job's files, which is in use from now on.
    pub(super) fn use_files(&mut self, id: CircuitId, files: Stored) -> Checked {
        let group = self.group(files.group)?;
        require(
            (group.job, group.kind) == (id.job, Kind::Files),
            Refusal::NoSuchGroup,
        )?;
        self.set_stage(files.group, Stage::InUse);
        Ok(())
    }

    pub(super) fn set_stage(&mut self, group: GroupId, stage: Stage) {
        let proposals = self.version().proposals;
        if self.groups()[&group].stage != stage {
            self.edit_group(group, |group| {
                group.stage = stage;
                if stage == Stage::Abandoned {
                    group.vacate(proposals);
                }
            });
        }
    }

    /// Moves each group of a circuit that is in the stage `from` on `to` another.
    pub(super) fn advance_groups(&mut self, id: CircuitId, from: Stage, to: Stage) {
        for id in self.index.groups_of_circuit(id) {
            let group = &self.groups()[&id];
            if group.stage == from {
                self.set_stage(id, to);
            }
        }
    }

    /// Fences out the last owner, and gives back the room that it had taken for a round.
    pub(super) fn set_owner(&mut self, id: CircuitId, owner: Option<NodeId>) {
        self.advance_groups(id, Stage::Placed, Stage::Abandoned);
        self.touch_owner(id);
        owner.into_iter().for_each(|node| self.touch(node));
        self.edit_circuit(id, |circuit| {
            circuit.owner = owner;
            circuit.epoch = circuit.epoch.saturating_add(1);
        });
    }

    pub(super) fn touch_owner(&mut self, id: CircuitId) {
        let owner = self.circuit(id).ok().and_then(|it| it.owner);
        owner.into_iter().for_each(|node| self.touch(node));
    }

    pub(super) fn bring_forward(&mut self, id: CircuitId, at_ms: u64) -> Checked {
        let circuit = self.circuit(id)?;
        if circuit.ending.is_none() && circuit.due_ms.is_none_or(|it| at_ms < it) {
            self.edit_circuit(id, |circuit| circuit.due_ms = Some(at_ms));
            self.touch_owner(id);
            self.touch_search();
        }
        Ok(())
    }

    pub(super) fn retime(&mut self, fence: Fence, timing: Timing) -> Checked {
        let circuit = self.fenced(fence)?;
        let is_latest =
            |(epoch, last): (u32, Timing)| (epoch, last.number) < (fence.epoch, timing.number);
        if timing.rounds as usize == circuit.rounds.len() && circuit.timing.is_none_or(is_latest) {
            self.edit_circuit(fence.circuit, |circuit| {
                circuit.timing = Some((fence.epoch, timing))
            });
            self.touch_search();
        }
        Ok(())
    }

    pub(super) fn abandon(&mut self, fence: Fence, id: GroupId) -> Checked {
        self.fenced(fence)?;
        let (group, CircuitId { job, place }) = (self.group(id)?, fence.circuit);
        require(
            (group.job, group.kind) == (job, Kind::Region(place)),
            Refusal::NoSuchGroup,
        )?;
        require_valid(
            matches!(group.stage, Stage::Placed | Stage::Abandoned),
            "a round lists the group",
        )?;
        self.set_stage(id, Stage::Abandoned);
        Ok(())
    }

    pub(super) fn resign(&mut self, fence: Fence) -> Checked {
        self.fenced(fence)?;
        self.set_owner(fence.circuit, None);
        Ok(())
    }

    pub(super) fn upload(&mut self, id: CircuitId, input: Input) -> Checked {
        let circuit = self.circuit(id)?;
        if let Some(first) = circuit.input {
            return require(first == input, Refusal::Superseded);
        }
        require(circuit.ending.is_none(), Refusal::Finished)?;
        require(
            input.owner_bytes <= MAX_BYTES,
            Refusal::NoRoom(input.owner_bytes),
        )?;
        self.use_files(id, input.files)?;
        self.edit_circuit(id, |circuit| {
            circuit.input = Some(input);
            // The leader may be about to fail it for the lack of an input.
            circuit.epoch = circuit.epoch.saturating_add(1);
        });
        Ok(())
    }

    pub(super) fn assign(&mut self, fence: Fence, node: NodeId) -> Checked {
        let Some(Input { owner_bytes, .. }) = self.fenced(fence)?.input else {
            return Err(Refusal::Invalid("the input is not uploaded".into()));
        };
        require(self.node(node)?.takes_circuits(), Refusal::Unfit)?;
        require(
            owner_bytes <= self.free_bytes(node),
            Refusal::NoRoom(owner_bytes),
        )?;
        self.set_owner(fence.circuit, Some(node));
        self.resume(fence.circuit);
        Ok(())
    }

    /// The current regions that `round` would end, if it fits the circuit `id`.
    pub(super) fn check_round(&self, id: CircuitId, round: &Round) -> Checked<Range<usize>> {
        let span = span(round, self.circuit(id)?).ok_or(Refusal::Superseded)?;
        let note_bytes = round.note.len() + round.terms.experience.len();
        require_at_most(note_bytes, MAX_NOTE_BYTES, "bytes of notes")?;
        let distinct = BTreeSet::from_iter(round.new.iter().map(|it| it.group));
        let is_valid = !distinct.is_empty() && distinct.len() == round.new.len();
        require_valid(is_valid, "a round has one or more regions, each once")?;
        Ok(span)
    }

    pub(super) fn commit_round(&mut self, fence: Fence, round: Round) -> Checked {
        let (circuit, CircuitId { job, place }) = (self.fenced(fence)?, fence.circuit);
        if circuit.rounds.contains(&round) {
            return Ok(());
        }
        let span = self.check_round(fence.circuit, &round)?;
        let ended = circuit.regions[span.clone()].to_vec();
        let new = Vec::from_iter(round.new.iter().map(|it| it.group));
        for &group in BTreeSet::from_iter(&new) {
            let group = self.group(group)?;
            require(
                (group.job, group.kind) == (job, Kind::Region(place)),
                Refusal::NoSuchGroup,
            )?;
            require(group.stage == Stage::Placed, Refusal::Superseded)?;
        }

        (ended.into_iter()).for_each(|it| self.set_stage(it, Stage::Retired));
        new.iter().for_each(|&it| self.set_stage(it, Stage::InUse));
        self.edit_circuit(fence.circuit, |circuit| {
            circuit.regions.splice(span, new);
            circuit.rounds.push(round);
            circuit.timing = None;
        });
        Ok(())
    }

    pub(super) fn conclude(
        &mut self,
        fence: Fence,
        halts: &[(GroupId, Generations)],
        next: Conclusion,
    ) -> Checked {
        // A successor raises every generation. That of a retired region confirms no diff.
        let has_gone_on = |(id, halted): &(GroupId, Generations)| {
            self.group(*id).is_ok_and(|group| {
                group.stage == Stage::InUse
                    && !group.survivors.is_empty()
                    && (group.seats.iter().zip(halted.0)).all(|(it, old)| it.generation > old)
            })
        };
        require(!halts.iter().any(has_gone_on), Refusal::Superseded)?;
        match next {
            Conclusion::Round(round) => self.commit_round(fence, round),
            Conclusion::Ending(ending) => self.finish(fence, ending),
        }
    }

    pub(super) fn improve(&mut self, fence: Fence, best: Best) -> Checked {
        let circuit = self.fenced(fence)?;
        let fits = circuit
            .rounds
            .get(..best.rounds as usize)
            .is_some_and(|rounds| best.picks.len() == Round::regions_after(rounds).len());
        require_valid(
            fits,
            "a best has one pick for each region of a committed round",
        )?;
        if circuit.best.as_ref().is_none_or(|it| best.cost < it.cost) {
            self.edit_circuit(fence.circuit, |circuit| circuit.best = Some(best));
        }
        Ok(())
    }

    pub(super) fn retract(&mut self, fence: Fence, best: &Best) -> Checked {
        if self.fenced(fence)?.best.as_ref() == Some(best) {
            self.edit_circuit(fence.circuit, |circuit| {
                (circuit.lost, circuit.best) = (circuit.promised(), None);
            });
        }
        Ok(())
    }

    pub(super) fn finish(&mut self, fence: Fence, ending: Ending) -> Checked {
        let id = fence.circuit;
        if self.circuit(id)?.ending.as_ref() == Some(&ending) {
            return Ok(());
        }
        if Bug::FinishAgain.is_planted() && self.circuit(id)?.ending.is_some() {
            self.edit_circuit(id, |circuit| circuit.ending = Some(ending));
            return Ok(());
        }
        let reported = self.fenced(fence)?.promised();
        match &ending {
            Ending::Final(cost, _) if reported.is_some_and(|it| it < *cost) => {
                return Err(Refusal::WorseThanBest);
            }
            Ending::Final(_, files) | Ending::Stale(_, files) => self.use_files(id, *files)?,
            Ending::Failed(reason) => require_short([reason])?,
            Ending::Imported(_) | Ending::Forgotten => {
                return Err(Refusal::Invalid("no owner ends a circuit so".into()));
            }
        }

        self.end_pieces(id)?;
        self.advance_groups(id, Stage::InUse, Stage::Retired);
        self.set_owner(id, None);
        self.edit_circuit(id, |circuit| circuit.ending = Some(ending));
        if !self.index.has_running_circuit(id.job) {
            for group in self.index.groups_of_job(id.job) {
                if self.groups()[&group].kind == Kind::Files {
                    self.set_stage(group, Stage::Retired);
                }
            }
            let now_ms = self.now_ms();
            self.tables
                .jobs
                .entry(id.job)
                .and_modify(|job| job.finished_ms = Some(now_ms));
        }
        Ok(())
    }
}
