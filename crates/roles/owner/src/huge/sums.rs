//! Adds up the reports of a circuit's pieces.

use std::collections::BTreeMap;

use regraft_check::{RuleUse, Summary};
use regraft_circuit::{Cost, Coupling};
use regraft_report::{CircuitReport, DiffCounts, Part, Sample, StopReason};

use crate::{Figures, Original};

/// See the module.
#[derive(Clone, Default)]
pub(super) struct Sums {
    /// Those of the regions that the input was cut into. They stand for its positions.
    pub first_costs: Vec<Cost>,
    /// Each piece's, after its place in the row.
    parts: Vec<(usize, Part)>,
}

fn gain(report: &CircuitReport) -> i64 {
    report.before.two_qubit - report.after.two_qubit
}

impl Sums {
    pub fn of(first_costs: Vec<Cost>) -> Self {
        let parts = Vec::new();
        Self { first_costs, parts }
    }

    pub fn add(&mut self, place: usize, part: Part) {
        self.parts.push((place, part));
    }

    fn reports(&self) -> impl Iterator<Item = &CircuitReport> + Clone {
        self.parts.iter().map(|(_, it)| &it.circuit)
    }

    /// That of all their proofs together, but for its bytes.
    pub fn summary(&self) -> Summary {
        let (count, mut rules) = (self.first_costs.len(), BTreeMap::new());
        let bins = count.min(Summary::BINS);
        let mut all = Summary {
            gain_by_position: vec![0; bins],
            cost_by_position: vec![0; bins],
            ..Summary::default()
        };
        for (place, cost) in self.first_costs.iter().enumerate() {
            all.cost_by_position[place * bins / count] += cost.two_qubit;
        }
        for (place, Part { circuit, .. }) in &self.parts {
            all.gain_by_position[place * bins / count] += gain(circuit);
            all.diffs += circuit.proof.diffs;
            all.merged += circuit.proof.merged;
            all.rewrites += circuit.proof.rewrites;
            all.steps += circuit.proof.steps;
            for own in &circuit.proof.rules {
                let add = |it: &mut RuleUse| {
                    (it.uses, it.gain) = (it.uses + own.uses, it.gain + own.gain)
                };
                rules
                    .entry(&own.rule)
                    .and_modify(add)
                    .or_insert_with(|| own.clone());
            }
        }
        all.rules = rules.into_values().collect();
        all.rules.sort_by_key(|it| -it.gain);
        all.rules.truncate(Summary::RULES);
        all
    }

    /// How the count fell from `two_qubit`.
    fn timeline(&self, mut two_qubit: i64) -> Vec<Sample> {
        let mut gains = Vec::new();
        for (_, part) in &self.parts {
            let mut count = part.circuit.before.two_qubit;
            let gain = |it: &Sample| {
                (
                    it.seconds,
                    std::mem::replace(&mut count, it.two_qubit) - it.two_qubit,
                )
            };
            gains.extend(part.timeline.iter().map(gain));
        }
        gains.sort_by(|a, b| a.0.total_cmp(&b.0));
        let sample = |(seconds, gain)| {
            two_qubit -= gain;
            let timelines = self.parts.iter().map(|it| &it.1.timeline[..]);
            Sample::of_all(seconds, two_qubit, timelines)
        };
        gains.into_iter().map(sample).collect()
    }

    /// The part of the report for the result `name`, which has these `figures` and so many `regions`.
    pub fn part(
        self,
        (name, figures, regions): (&str, Figures, usize),
        (original, input_pairs): (&Original, &Coupling),
    ) -> anyhow::Result<Part> {
        let sum = |count: fn(&DiffCounts) -> u64| self.reports().map(|it| count(&it.diffs)).sum();
        let has_stopped = |reason| self.reports().any(|it| it.stopped == reason);
        let is_unsearched = sum(|it| it.chosen) == 0;
        let fault = self
            .reports()
            .find_map(|it| it.fault.clone())
            .filter(|_| is_unsearched);
        let reasons = [
            StopReason::Interrupted,
            StopReason::Deadline,
            StopReason::Tries,
            StopReason::MinGain,
            StopReason::Exhausted,
        ];
        let mut circuit = CircuitReport {
            diffs: DiffCounts {
                proposed: sum(|it| it.proposed),
                duplicate: sum(|it| it.duplicate),
                saved: sum(|it| it.saved),
                merged: sum(|it| it.merged),
                folded: sum(|it| it.folded),
                reused: sum(|it| it.reused),
                chosen: figures.proof.diffs,
            },
            search_seconds: self
                .reports()
                .filter_map(|it| it.search_seconds)
                .reduce(|a, b| a + b),
            rounds: 1 + u32::from(self.parts.len() > self.first_costs.len()),
            regions: regions as u32,
            stopped: match fault {
                Some(_) => StopReason::Fault,
                None => reasons
                    .into_iter()
                    .find(|&it| has_stopped(it))
                    .unwrap_or(StopReason::Deadline),
            },
            stale: self.reports().any(|it| it.stale),
            incomplete: self.reports().any(|it| it.incomplete),
            fault,
            ..original.report(name, figures, input_pairs)?
        };
        for report in self.reports() {
            circuit.gain += report.gain;
            circuit.stages.add(&report.stages);
        }
        let timeline = self.timeline(circuit.before.two_qubit);
        let (mut workers, mut warnings) = (Vec::new(), Vec::new());
        for (_, part) in self.parts {
            workers.extend(part.workers);
            warnings.extend(part.warnings);
        }
        Ok(Part {
            circuit,
            workers,
            timeline,
            warnings,
        })
    }
}
