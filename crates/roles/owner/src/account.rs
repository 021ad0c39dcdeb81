//! What has been counted of each group of one circuit. Which of its gain is in the result is known
//! only at the end, since its owner may turn back to a group that it has left.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use regraft_job::Follower;
use regraft_job::learned::Earnings;
use regraft_job::protocol::Tally;
use regraft_report::{CircuitReport, WorkerReport};
use regraft_search::Stages;
use regraft_store::{GroupId, Stats};

use crate::checked::CheckedCircuit;
use crate::line::{Line, Region};

/// What the replicas and stewards of one group have counted.
#[derive(Clone, Default)]
pub struct Counters {
    /// Those of one replica.
    pub stats: Stats,
    /// Those of each steward.
    pub tallies: Vec<Tally>,
}

/// See the module.
#[derive(Default)]
pub struct Account {
    /// The two-qubit gain that was carried into the first group from an earlier result.
    pub carried: i64,
    /// What to tell the user if the store has refused those diffs.
    pub cold_start: Option<String>,
    /// Whether its layout is an earlier job's too.
    pub has_carried_layout: bool,
    groups: BTreeMap<Option<GroupId>, Counted>,
    earnings: Earnings,
}

/// The latest counts of one group.
#[derive(Default)]
struct Counted {
    stats: Stats,
    /// Without their workers.
    tallies: Vec<Tally>,
    effort: Effort,
    /// The two-qubit gain of the best selection that is known.
    best_gain: i64,
}

/// The sums over the workers of one group.
#[derive(Default)]
struct Effort {
    folded: u64,
    reused: u64,
    search_seconds: f64,
    stages: Stages,
    workers: Vec<WorkerReport>,
}

impl Counted {
    /// Takes what is newer in `counters`: a node that is away, or has restarted, tells less than before.
    /// Without a `follower`, the same workers as before have a part in the result.
    fn update(&mut self, Counters { stats, mut tallies }: Counters, follower: Option<&Follower>) {
        let earlier = self.effort.workers.iter().filter(|it| it.in_result);
        let earlier: BTreeSet<&String> = earlier.map(|it| &it.name).collect();
        let mut effort = Effort::default();
        for (name, work) in (tallies.iter_mut()).flat_map(|it| std::mem::take(&mut it.workers)) {
            effort.stages.add(&work.stages);
            effort.folded += work.folded;
            effort.reused += work.reused;
            effort.search_seconds += work.search_s;
            let in_result = follower.map_or(earlier.contains(&name), |it| {
                let is_chosen = |&id| matches!(it.ledger().find(id), Ok(Some(diff)) if it.chosen().contains(diff));
                work.samples.iter().any(is_chosen)
            });
            effort.workers.push(WorkerReport {
                name,
                first_tile_seconds: work.began_ms as f64 / 1e3,
                search_seconds: work.search_s,
                diffs: work.diffs,
                in_result,
            });
        }
        if effort.search_seconds >= self.effort.search_seconds {
            self.effort = effort;
        }
        let saved = |tallies: &[Tally]| tallies.iter().map(|it| it.saved).max();
        if saved(&tallies) >= saved(&self.tallies) {
            self.tallies = tallies;
        }
        if (stats.saved, stats.proposed) >= (self.stats.saved, self.stats.proposed) {
            self.stats = stats;
        }
    }
}

impl Account {
    /// Takes the latest `counters` of `region`.
    pub fn add(&mut self, region: &Region, counters: Counters) {
        let follower = region.best().map(|_| region.follower.read());
        let counted = self.groups.entry(region.group()).or_default();
        counted.update(counters, follower.as_deref());
        counted.best_gain = counted.best_gain.max(region.gain_at(region.best()));
    }

    /// The processor time that workers have spent in all of its groups.
    pub(crate) fn search_seconds(&self) -> f64 {
        (self.groups.values().map(|it| it.effort.search_seconds)).sum()
    }

    /// Takes what the rewrites have earned in some `regions` of `checked`, whose search is over.
    pub(crate) fn earn(&mut self, regions: &[Arc<Region>], checked: &CheckedCircuit) {
        for region in regions
            .iter()
            .filter(|it| checked.buffers.keeps_steps && it.best().is_some())
        {
            match Earnings::of(&region.follower.read(), checked.buffers.waiting_bytes) {
                Ok(earned) => self.earnings.add(earned),
                Err(cause) => {
                    tracing::warn!("the rewrites of {} are not kept: {cause:#}", checked.name)
                }
            }
        }
    }

    /// Takes out what the rewrites of `checked` have earned, once its search is over.
    pub fn earnings(&mut self, checked: &CheckedCircuit) -> Earnings {
        self.earn(&checked.line().regions, checked);
        std::mem::take(&mut self.earnings)
    }

    /// Puts the sums into the `report` of a result that is the graph of `line`. What was carried
    /// is no gain of the search.
    pub fn settle(&mut self, line: &Line, report: &mut CircuitReport) -> Vec<WorkerReport> {
        let chosen: BTreeMap<_, _> = line.gains().collect();
        for &group in chosen.keys() {
            self.groups.entry(group).or_default();
        }
        let removed = report.before.two_qubit - report.after.two_qubit;
        let layout = report.layout.as_ref().filter(|_| self.has_carried_layout);
        let unplaced = (report.zeros.as_ref()).map_or(report.before.two_qubit, |it| it.two_qubit);
        let by_layout = layout.map_or(0, |it| unplaced - it.two_qubit);
        report.carried = (self.carried + by_layout).min(removed).max(0);
        let first = line.gains().next().map(|(group, _)| group);
        let mut workers = Vec::new();
        for (&group, counted) in &self.groups {
            let (diffs, stats, effort) = (&mut report.diffs, counted.stats, &counted.effort);
            diffs.proposed += stats.proposed;
            diffs.duplicate += stats.duplicate;
            diffs.saved += stats.saved;
            diffs.merged += stats.merged;
            diffs.folded += effort.folded;
            diffs.reused += effort.reused;
            let gain = chosen.get(&group).copied().unwrap_or(0);
            let start = if first == Some(group) {
                self.carried
            } else {
                0
            };
            let behind = (counted.best_gain - gain.max(start)).max(0);
            report.gain += Tally::gain(&counted.tallies, gain.max(start), behind);
            // Stewards count the carried diffs among the saved ones.
            report.gain.saved -= start;
            report.stages.add(&effort.stages);
            if !effort.workers.is_empty() {
                *report.search_seconds.get_or_insert(0.0) += effort.search_seconds;
            }
            workers.extend(effort.workers.iter().cloned().map(|it| WorkerReport {
                in_result: it.in_result && chosen.contains_key(&group),
                ..it
            }));
        }
        workers
    }
}
