//! The search of one tile, and what has yet to be published from it.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use regraft_circuit::Cost;
use regraft_diff::spare;
use regraft_job::cpu::timed;
use regraft_job::pace::TRIES_PER_MS;
use regraft_job::protocol::Progress;
use regraft_runtime::cpu;
use regraft_runtime::time::Instant;
use regraft_search::{Budget, Deadline, Searcher, TileSearch};

use crate::circuit::CircuitHandle;
use crate::cycle::Facts;
use crate::holding::Holding;
use crate::outbox::Parcel;
use crate::pool::{BYTES_A_TILE_GATE, SURE_TILE_GATES};
use crate::search_counts::SearchCounts;

/// A search pauses after this many wins, so that a flood of them can be published as it comes.
const MAX_RUN_WINS: u32 = 16_384;
/// For how many times its lease a worker may stay on to finish a walk, and the limit of that.
const GRACE_LEASES: u32 = 2;
const MAX_GRACE: Duration = Duration::from_secs(3);

/// What a tile and its lease keep for each gate that a win has made,
const BYTES_A_MADE_GATE: u64 = 10;
/// and the growth for which it is worth giving back.
const OVERGROWN_BYTES: u64 = 4 * spare::SURE_BYTES;

/// A search pauses after this part of its circuit's time that is left, so that its wins are published.
/// Folding, saving and checking them take about as long as finding them did.
const STRETCH_PART: u32 = 3;
/// No stretch is cut to less than this part of the job's age, which a long job keeps back at its end.
const LEAST_STRETCH_PART: u32 = 25;
const LEAST_STRETCH: Duration = Duration::from_millis(5);

/// The longest search without a harvest, with so much `left` of a job of this `age`.
fn stretch(left: Duration, age: Duration) -> Duration {
    let least = LEAST_STRETCH.max(age / LEAST_STRETCH_PART);
    (left / STRETCH_PART).max(least).min(left)
}

pub(crate) struct TileRun {
    pub circuit: Arc<CircuitHandle>,
    pub search: TileSearch,
    /// `None` for a standby, and once the tile has been given back.
    pub holding: Option<Arc<Holding>>,
    /// What the tile costs with the diffs that have been harvested.
    pub cost: Cost,
    /// The length of the latest lease.
    pub lease: Duration,
    /// Until when work that needs the tile as it is may go on, whatever the lease.
    pub stay_end: Instant,
    /// The share of a core that the worker can count on until then.
    pub core_share: f64,
    /// When the tile came, in the job's time.
    pub began_ms: u64,
    /// The processor time since the last harvest, if there has been any search.
    pub unreported_s: Option<f64>,
}

impl TileRun {
    /// For a tile of this `cost` that has just come, under no lease.
    pub fn unleased(circuit: Arc<CircuitHandle>, search: TileSearch, cost: Cost) -> Self {
        Self {
            began_ms: circuit.job.now_ms(),
            circuit,
            search,
            holding: None,
            cost,
            lease: Duration::ZERO,
            stay_end: Instant::now(),
            core_share: 1.0,
            unreported_s: None,
        }
    }

    /// Whether more search of it would be in vain.
    pub fn is_spent(&self) -> bool {
        self.search.is_exhausted() || !self.circuit.is_live()
    }

    pub fn facts(&mut self, worker: u64) -> Facts {
        Facts {
            is_open: self.circuit.is_open(),
            awaits_round: self.circuit.is_live(),
            is_exhausted: self.search.is_exhausted(),
            has_had_first_pass: self.search.has_had_first_pass(),
            has_given_way: self.search.has_given_way(),
            is_engaged: self.search.is_engaged(),
            offers_lap: self.search.offers_lap(),
            has_raced: self.search.take_has_raced(),
            two_qubit: (self.cost - self.search.withheld()).two_qubit,
            is_clear: self.circuit.is_clear(worker),
            is_full: false,
        }
    }

    /// Whether the process is short of memory, and a new tile would take much less than this one. Its size
    /// counts only while a harvest of `worker` waits, which a node that is short does not save.
    pub fn is_overgrown(&self, worker: u64) -> bool {
        let mut bytes = self.search.withheld_bytes();
        bytes += self.search.gates_made() as u64 * BYTES_A_MADE_GATE;
        if !self.circuit.is_clear(worker) {
            let excess = (self.cost.gates as usize).saturating_sub(SURE_TILE_GATES);
            bytes += excess as u64 * BYTES_A_TILE_GATE;
        }
        bytes > OVERGROWN_BYTES && spare::bytes() == 0
    }

    /// Searches for at most `time`, adding to `counts` as it goes, and returns the processor time taken.
    pub fn search(
        &mut self,
        searcher: &mut Searcher,
        time: Duration,
        stop: &AtomicBool,
        counts: &SearchCounts,
    ) -> f64 {
        let (now, left) = match self.holding {
            Some(_) => (Instant::now(), self.circuit.time_left()),
            None => (Instant::now(), self.circuit.life_left()),
        };
        let stay = self.stay_end.saturating_duration_since(now);
        let stay_ms = (stay.as_millis() as f64 * self.core_share).ceil();
        let known = cpu::tries_in(Duration::from_millis(stay_ms as u64));
        (self.search).allow_stay(known.unwrap_or((stay_ms as u64).saturating_mul(TRIES_PER_MS)));
        let grace = MAX_GRACE.min(GRACE_LEASES * self.lease);
        let age = Duration::from_millis(self.circuit.job.now_ms());
        let stretch = stretch(left, age).min(time);
        let tries = cpu::tries_in(stretch);
        let budget = Budget {
            until: tries.is_none().then_some(Deadline {
                due: (now + stretch).into(),
                latest: (now + left.min(time + grace)).into(),
            }),
            tries,
            credits: MAX_RUN_WINS,
            stop,
        };
        let search_s = counts.count(|progress| {
            let tries = (self.search).improve_with_progress(searcher, budget, progress);
            cpu::spend(tries, stop);
            tries
        });
        *self.unreported_s.get_or_insert(0.0) += search_s;
        if let Some(holding) = self
            .holding
            .as_ref()
            .filter(|_| self.search.has_had_first_pass())
        {
            holding.end_first_pass();
        }
        search_s
    }

    /// The diffs to save and their report, unless the tile is under no lease.
    pub fn harvest(&mut self, searcher: &mut Searcher) -> Option<Parcel> {
        let holding = self.holding.clone()?;
        let (mut diffs, mut gain, mut progress) = (Vec::new(), 0, Progress::default());
        if let Some(search_s) = self.unreported_s.take() {
            let (harvest, folding_s) = timed(|| self.search.harvest(searcher, u32::MAX));
            self.cost -= harvest.gain;
            holding.note_harvest(&harvest.diffs);
            progress = Progress::of(&harvest, search_s + folding_s);
            (diffs, gain) = (harvest.diffs, harvest.gain.two_qubit);
        }
        (progress.lease, progress.work.began_ms) = (holding.name, self.began_ms);
        Some(Parcel {
            diffs,
            gain,
            progress,
            holding,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_harvest_holds_little_of_a_search_and_there_are_few_before_it() {
        for time in [200, 3_000, 1_200_000].map(Duration::from_millis) {
            let (mut age, mut stretches) = (Duration::ZERO, Vec::new());
            while age < time {
                stretches.push(stretch(time - age, age));
                age = stretches.iter().sum();
            }
            assert!(stretches.len() < 12 && stretches[stretches.len() - 1] < time / 20);
        }
    }
}
