//! What has been counted of each group of one circuit. Which of its gain is in the result is known
//! only at the end, since the client may turn back to a group that it has left.

use std::collections::{BTreeMap, HashMap, HashSet};

use regraft_circuit::Cost;
use regraft_job::Follower;
use regraft_job::learned::Earnings;
use regraft_job::protocol::Tally;
use regraft_node::GroupSpec;
use regraft_owner::{Line, Region};
use regraft_report::{CircuitReport, WorkerReport};
use regraft_search::Stages;
use regraft_store::{GroupId, Stats};

use crate::resources::Resources;

/// What the replicas and stewards of one group have counted.
#[derive(Clone, Default)]
pub(crate) struct Counters {
    pub stats: Stats,
    pub tallies: Vec<Tally>,
}

/// See the module.
#[derive(Default)]
pub(crate) struct Account {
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
    /// The group, if it has gained since it was counted.
    outdated: Option<GroupSpec>,
    has_earned: bool,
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
        let earlier: HashSet<&String> = earlier.map(|it| &it.name).collect();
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
    pub fn add(
        &mut self,
        region: &Region,
        counters: Counters,
        resources: &Resources,
    ) -> anyhow::Result<()> {
        let (group, follower) = (region.group(), region.follower.read());
        let counted = self.groups.entry(group).or_default();
        counted.update(counters, Some(&follower));
        counted.best_gain = counted.best_gain.max(region.gain_at(follower.best()));
        if resources.buffers.keeps_steps && !std::mem::replace(&mut counted.has_earned, true) {
            (self.earnings).add(Earnings::of(&follower, resources.buffers.waiting_bytes)?);
        }
        Ok(())
    }

    /// Notes that the best selection of `group` has so much `gain`.
    pub fn note_best(&mut self, group: &GroupSpec, gain: Cost) {
        let counted = self.groups.entry(Some(group.id)).or_default();
        if gain.two_qubit > counted.best_gain {
            (counted.best_gain, counted.outdated) = (gain.two_qubit, Some(group.clone()));
        }
    }

    /// The groups outside `line` that have gained since they were counted.
    pub fn outdated(&self, line: &Line) -> Vec<GroupSpec> {
        let followed: HashSet<_> = line.regions.iter().map(|it| it.group()).collect();
        let left = self.groups.iter().filter(|(id, _)| !followed.contains(id));
        left.filter_map(|(_, it)| it.outdated.clone()).collect()
    }

    /// Takes the latest `counters` of a `group` that is not followed.
    pub fn recount(&mut self, group: GroupId, counters: Counters) {
        (self.groups.entry(Some(group)).or_default()).update(counters, None);
    }

    /// Puts the sums into the `report` of a result that is the graph of `line`. What was `carried`
    /// into a group is no gain of the search.
    pub fn settle(
        mut self,
        line: &Line,
        carried: Option<(Option<GroupId>, i64)>,
        report: &mut CircuitReport,
    ) -> (Vec<WorkerReport>, Earnings) {
        let chosen: HashMap<_, _> = line.gains().collect();
        for &group in chosen.keys() {
            self.groups.entry(group).or_default();
        }
        let removed = report.before.two_qubit - report.after.two_qubit;
        report.carried = carried.map_or(0, |(_, gain)| gain.min(removed).max(0));
        let mut workers = Vec::new();
        for (group, mut counted) in self.groups {
            let (diffs, stats, effort) = (&mut report.diffs, counted.stats, counted.effort);
            diffs.proposed += stats.proposed;
            diffs.duplicate += stats.duplicate;
            diffs.saved += stats.saved;
            diffs.merged += stats.merged;
            diffs.folded += effort.folded;
            diffs.reused += effort.reused;
            let gain = chosen.get(&group).copied().unwrap_or(0);
            let start = carried.filter(|it| it.0 == group || group.is_none());
            let start = start.map_or(0, |it| it.1);
            for tally in &mut counted.tallies {
                tally.saved.1 = (tally.saved.1 - start).max(0);
            }
            let behind = (counted.best_gain - gain.max(start)).max(0);
            report.gain += Tally::gain(&counted.tallies, gain.max(start), behind);
            // Stewards count the carried diffs among the saved ones.
            report.gain.saved -= start;
            report.stages.add(&effort.stages);
            if !effort.workers.is_empty() {
                *report.search_seconds.get_or_insert(0.0) += effort.search_seconds;
            }
            workers.extend(effort.workers.into_iter().map(|it| WorkerReport {
                in_result: it.in_result && chosen.contains_key(&group),
                ..it
            }));
        }
        (workers, self.earnings)
    }
}
