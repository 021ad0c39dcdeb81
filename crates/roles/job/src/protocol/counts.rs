//! What workers and stewards count.

use std::collections::BTreeMap;

use regraft_circuit::Cost;
use regraft_diff::DiffId;
use regraft_runtime::simulator::unless_simulated;
use regraft_search::{Effort, Harvest, Stages};
use serde::{Deserialize, Serialize};

use super::Progress;

/// Where the two-qubit gain of distinct saved diffs went.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct GainCounts {
    /// All of it.
    pub saved: i64,
    /// The part that was never chosen: it lost to an overlapping diff, or would close a cycle.
    pub redone: i64,
    /// The part that was chosen, and later evicted.
    pub undone: i64,
}

impl std::ops::AddAssign for GainCounts {
    fn add_assign(&mut self, other: Self) {
        self.saved += other.saved;
        self.redone += other.redone;
        self.undone += other.undone;
    }
}

/// The work of one worker on one circuit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Work {
    /// When it began, in milliseconds after the job was submitted.
    pub began_ms: u64,
    /// The processor time spent searching.
    pub search_s: f64,
    /// Diffs published.
    pub diffs: u64,
    /// Diffs folded into their parents before that.
    pub folded: u64,
    /// Diffs that placed a known rewrite.
    pub reused: u64,
    /// What each stage has cost and gained.
    pub stages: Stages,
    /// A few of the diffs, by which a client tells whether the worker has a part in the result.
    pub samples: Vec<DiffId>,
}

impl Progress {
    /// The report on one harvest, which took `search_s`.
    pub fn of(harvest: &Harvest, search_s: f64) -> Self {
        Self {
            last_diff: harvest.diffs.last().map(|placed| placed.id),
            exhausted: harvest.exhausted,
            effort: Some(harvest.effort.clone()),
            work: Work::of(harvest, search_s),
            ..Self::default()
        }
    }
}

impl Work {
    const MAX_SAMPLES: usize = 4;

    fn of(harvest: &Harvest, search_s: f64) -> Self {
        // A search times its stages by the real clock, which is cheaper to read than the processor's. That runs on
        // while the thread waits for a core, alike in all stages.
        let mut stages = harvest.stages.clone();
        let clock_s: f64 = stages.0.values().map(|it| it.seconds).sum();
        let share = unless_simulated(|| Some((search_s / clock_s).min(1.0))).unwrap_or(0.0);
        stages.0.values_mut().for_each(|it| it.seconds *= share);
        Self {
            began_ms: 0,
            search_s,
            diffs: harvest.diffs.len() as u64,
            folded: harvest.folded,
            reused: harvest.reused,
            stages,
            samples: harvest
                .diffs
                .last()
                .map(|placed| placed.id)
                .into_iter()
                .collect(),
        }
    }

    /// Adds later work.
    pub fn add(&mut self, later: &Self) {
        self.search_s += later.search_s;
        self.diffs += later.diffs;
        self.folded += later.folded;
        self.reused += later.reused;
        self.stages.add(&later.stages);
        self.samples.extend(&later.samples);
        self.samples
            .drain(..self.samples.len().saturating_sub(Self::MAX_SAMPLES));
    }
}

/// A gain, and the core-seconds that it took.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Rate {
    /// In two-qubit gates.
    pub gain: f64,
    /// Time that is leased but not yet reported counts too, so each worker that arrives lowers the
    /// rate, and a herd does not form.
    pub seconds: f64,
}

impl Rate {
    /// The gain for each core-second.
    pub fn per_second(self) -> f64 {
        self.gain / (self.seconds + 1e-9)
    }
}

/// How a circuit is doing.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Quote {
    /// The steward that says so.
    pub steward: u64,
    /// What search has lately been worth here.
    pub rate: Rate,
    /// The cost of the extractor's graph, which a saved selection will soon match.
    pub cost: Cost,
    /// How many workers hold a lease.
    pub workers: u32,
    /// How many workers the latest lease was cut for.
    pub crowd: u32,
    /// How many tiles are waiting for their last diffs.
    pub handovers: u32,
    /// How long the store will take over the batches that wait for it. Zero if it takes none at
    /// all, as in a partition, which is no reason to rest.
    pub backlog_ms: u64,
    /// Whether nothing is left to try.
    pub exhausted: bool,
    /// Whether some search has been reported, and its diffs saved.
    pub is_searched: bool,
    /// Whether its node cannot reach a majority of the group. It may then have been deposed unawares.
    pub is_cut_off: bool,
}

/// What the search of some gates has learnt, for a new group that goes on with them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Experience {
    /// How hard it has to try.
    pub effort: Effort,
    /// The processor time that each gate has had.
    pub seconds_a_gate: f64,
}

impl Experience {
    /// Takes in that of other gates of the same circuit. Begin with one of them, not the default.
    pub fn merge(&mut self, other: &Self) {
        self.effort.merge(&other.effort);
        self.seconds_a_gate = self.seconds_a_gate.midpoint(other.seconds_a_gate);
    }
}

/// What one replica's steward has counted since its node started.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tally {
    /// The work of each worker.
    pub workers: BTreeMap<String, Work>,
    /// How many saved diffs it has read, and their two-qubit gain. Earlier stewards' are among them.
    pub saved: (u32, i64),
    /// The gain that it has itself chosen and then evicted.
    pub undone: i64,
    /// What the search has learnt, once there is some: see [`Quote::is_searched`].
    pub experience: Option<Experience>,
    /// The last failure of the steward, or of a worker on its circuit.
    pub fault: Option<String>,
    /// Whether a worker that was given a first pass has died with it, or got no core.
    pub has_lost_first_pass: bool,
}

impl Tally {
    /// Where a group's gain went, by the `tallies` of its stewards, if the result holds so much
    /// `chosen` gain and a round has left so much `behind`.
    pub fn gain(tallies: &[Self], chosen: i64, behind: i64) -> GainCounts {
        let latest = tallies.iter().map(|tally| tally.saved).max();
        let saved = latest.map_or(0, |(_, gain)| gain).max(chosen + behind);
        // A diff can raise the cost, and one can be evicted under several stewards.
        let evicted = tallies.iter().map(|tally| tally.undone).sum::<i64>();
        let undone = (evicted.max(0) + behind).min(saved - chosen);
        GainCounts {
            saved,
            redone: saved - chosen - undone,
            undone,
        }
    }

    /// Adds a worker's report.
    pub fn count(&mut self, progress: &Progress) {
        let first = || Work {
            began_ms: progress.work.began_ms,
            ..Work::default()
        };
        let work = self.workers.entry(progress.worker.clone());
        work.or_insert_with(first).add(&progress.work);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gain_is_counted_once_and_no_part_of_it_is_negative() {
        let gain = |tallies: &[((u32, i64), i64)], chosen, behind| {
            let tallies = Vec::from_iter(tallies.iter().map(|&(saved, undone)| Tally {
                saved,
                undone,
                ..Tally::default()
            }));
            let gain = Tally::gain(&tallies, chosen, behind);
            [gain.saved, gain.redone, gain.undone]
        };
        let two_stewards = [((30, 100), 2), ((10, 60), 5)];
        assert_eq!(gain(&two_stewards, 80, 0), [100, 13, 7]);
        assert_eq!(gain(&two_stewards, 70, 10), [100, 13, 17]);
        assert_eq!(gain(&two_stewards, 97, 0), [100, 0, 3]);
        // The diffs that were left out raise the cost.
        assert_eq!(gain(&[((30, 78), -1)], 80, 0), [80, 0, 0]);
        assert_eq!(gain(&[], 80, 0), [80, 0, 0]);
    }

    #[test]
    fn the_stages_of_a_thread_that_has_waited_for_its_core_add_up_to_its_processor_time() {
        let mut harvest = Harvest::default();
        for (name, seconds) in [("first", 2.0), ("second", 6.0)] {
            let work = regraft_search::StageWork {
                seconds,
                ..regraft_search::StageWork::default()
            };
            harvest.stages.0.insert(name.into(), work);
        }
        let seconds = |search_s| {
            Vec::from_iter(
                Work::of(&harvest, search_s)
                    .stages
                    .0
                    .values()
                    .map(|it| it.seconds),
            )
        };
        assert_eq!(seconds(2.0), [0.5, 1.5]);
        assert_eq!(seconds(9.0), [2.0, 6.0]);
    }
}
