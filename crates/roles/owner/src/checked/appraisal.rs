//! What a checked graph would cost as a result.
//!
//! A better selection may be written dearer: spelling adds gates, and a result that is too deep gives way to
//! the input. An owner's result must be no worse than any cost that it has reported. So it reports only
//! appraised costs, keeps the way to the cheapest, and turns back to that if it must.

use std::sync::Arc;

use regraft_circuit::{Circuit, Cost};
use regraft_control::Best;
use regraft_job::Follower;

use super::CheckedCircuit;
use crate::line::Line;

impl CheckedCircuit {
    /// Finds what the best checked graph would be written at. Returns the cheapest that has been found
    /// so far, unless none is better than the input.
    pub fn appraise(&self) -> anyhow::Result<Option<Best>> {
        let (line, original) = (self.best_line(), self.original());
        let guards = Vec::from_iter(line.regions.iter().map(|it| it.follower.read()));
        let followers: Vec<&Follower> = guards.iter().map(|it| &**it).collect();
        let (rounds, picks) = (
            line.rounds,
            Vec::from_iter(followers.iter().map(|it| it.best())),
        );
        let is_known = self
            .cheapest()
            .is_some_and(|it| (it.rounds, &it.picks) == (rounds, &picks));
        if !is_known && rounds > 0 && line.cost() < self.input_cost {
            let circuit = original.released(Self::joined(&followers));
            drop(guards);
            let copy = || circuit.clone();
            let mut draft = original.draft();
            draft.shallow_enough = original.shallow_enough();
            let spelt = original.spell(&mut draft, copy, std::io::sink())?;
            if let Some(cost) = self.cost_as_result(&spelt.unwrap_or(circuit))? {
                let steps = self.proof_writer.steps();
                self.recall(
                    line.clone(),
                    Best {
                        cost,
                        rounds,
                        picks,
                        steps,
                    },
                );
            }
        }
        Ok(self.cheapest())
    }

    /// The cost of a spelt `circuit`, unless it must give way to the input.
    fn cost_as_result(&self, circuit: &Circuit) -> anyhow::Result<Option<Cost>> {
        let input = self.original();
        let will_do = input.directions().first_against(circuit).is_none()
            && input.objection_to(circuit)?.is_none();
        Ok(will_do.then(|| input.checker.library().gate_set().cost_of(circuit)))
    }

    /// Whether the best would be written with fewer two-qubit gates than `cost` has. That is quicker to find,
    /// since it needs no steps.
    fn is_plainly_cheaper_than(&self, cost: Cost) -> anyhow::Result<bool> {
        let (line, library) = (self.best_line(), self.original().checker.library());
        if line.cost().two_qubit >= cost.two_qubit {
            return Ok(false);
        } else if self.original().is_piece {
            return Ok(true);
        }
        let guards = Vec::from_iter(line.regions.iter().map(|it| it.follower.read()));
        let circuit = Self::joined(&Vec::from_iter(guards.iter().map(|it| &**it)));
        let circuit = self.original().released(circuit);
        let written =
            self.cost_as_result(&library.written(&circuit, self.original().directions()))?;
        Ok(written.is_some_and(|it| it.two_qubit < cost.two_qubit))
    }

    fn cheapest(&self) -> Option<Best> {
        self.lines
            .lock()
            .cheapest
            .as_ref()
            .map(|(_, it)| it.clone())
    }

    /// Whether it can be written at the cost of `best`, or at less.
    pub(crate) fn has_passed(&self, best: &Best) -> bool {
        self.cheapest().is_some_and(|it| it.cost <= best.cost)
    }

    /// Notes that the regions of `line` have passed the picks of `best`.
    pub(crate) fn recall(&self, line: Arc<Line>, best: Best) {
        let cheapest = &mut self.lines.lock().cheapest;
        if cheapest.as_ref().is_none_or(|(_, it)| best.cost <= it.cost) {
            *cheapest = Some((line, best));
        }
    }

    /// Makes the graph that is written cheapest the best. Nothing may be followed after this.
    pub fn turn_to_cheapest(&self) -> anyhow::Result<()> {
        let Some(cheapest) = self.cheapest() else {
            return Ok(());
        };
        if self.is_plainly_cheaper_than(cheapest.cost)? {
            return Ok(());
        }
        self.appraise()?;
        let (line, best) = self.lines.lock().cheapest.clone().expect("there is one");
        self.turn_to(line, &best)
    }

    /// Makes a `reported` graph the best, though a cheaper one is checked. It fails unless that lay on the way there.
    pub fn turn_back_to(&self, reported: &Best) -> anyhow::Result<()> {
        let line = self.line();
        let is_of_line =
            (line.rounds, line.regions.len()) == (reported.rounds, reported.picks.len());
        anyhow::ensure!(is_of_line, "it is of another round");
        self.turn_to(line, reported)
    }

    fn turn_to(&self, line: Arc<Line>, best: &Best) -> anyhow::Result<()> {
        for (region, &pick) in line.regions.iter().zip(&best.picks) {
            region.update(|follower| follower.turn_back(pick))?;
        }
        let mut lines = self.lines.lock();
        (lines.followed, lines.cheaper) = (line, None);
        Ok(())
    }
}
