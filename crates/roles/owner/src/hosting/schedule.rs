//! When each of a node's owners must stop, so that all results are saved in time. It has no clock.
//!
//! Results are written one after another on each core, so they are lined up backwards from their deadlines.
//! Each circuit is searched until just before its own turn:
//!
//! ```text
//! large   search ─────────────┤ settle ├─ write ─┤
//! medium  search ──────────────────────┤ settle ├ write ┤
//! small   search ──────────────────────────────┤ settle ├w┤ slack │ deadline
//! ```

use std::cmp::Reverse;

use regraft_job::pace::review_lap;

use super::tenure::GRACE_MS;
use crate::pace::slack_ms;

/// For the last diffs to be saved, chosen and checked: this, and one part in so many of the job's time up to a bound.
const SETTLING_MS: (u64, u64, u64) = (300, 70, 4_000);
/// So many saves follow each other after the cutoff, and again before it.
const SAVES: u64 = 5;
/// So many round trips pass from an owner's first step until a worker has its first tile.
const OPENING_TRIPS: u64 = 12;
/// So many pass from the last diff until the regions are halted, weighed and checked, and control has been heard.
const GATHERING_TRIPS: u64 = 12;
/// However far the nodes are apart, one save counts for only one part in so many of the job's time.
const SAVE_PART: u64 = 30;
/// Likewise for a last review. One that takes longer costs only what it would have gained.
const REVIEW_PART: u64 = 50;
/// Likewise for finding the way to peers again.
const RECONNECTING_PART: u64 = 100;

/// A closing takes as long as it must. The end of a job keeps this much for one that takes longer than planned, and so
/// many times the writing, but at most one part in so many of its time.
const OVERRUN: (u64, u64, u64) = (10_000, 3, 60);
/// A closing waits for a core so many times. The search ends earlier by that, but by at most one part in so many of the
/// job's time.
const LAGGING: (u64, u64) = (3, 10);
/// What the end of any circuit takes of a core, on its own node and as a replica of others.
pub(super) const LEAST_WRITING_MS: u64 = 10;
/// On shared cores that takes longer. The ends of a node's circuits are spread over at most one part in so many of
/// their job's time for that.
const STRETCHED_PART: u64 = 4;
/// A copy is stored this long before the end of a job, if that is after its middle.
const COPY_LEAD_MS: u64 = 16_000;

/// What one owner needs. All times are the cluster's.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Load {
    /// When its result is due.
    pub due_ms: u64,
    /// When it began, or last heard of a new deadline.
    pub since_ms: u64,
    /// When it began its first round, if it is the one that does.
    pub opened_ms: u64,
    /// Its cutoff is no earlier, even if the result is then late.
    pub least_cutoff_ms: u64,
    /// The whole time of its job.
    pub job_ms: u64,
    /// When that is over, whatever its own deadline.
    pub job_end_ms: u64,
    /// What it takes of a core and of the network to write and save the result.
    pub writing_ms: u64,
    /// What a small save has taken.
    pub save_ms: u64,
    /// What a ping has taken, if saves are slow enough for that to be measured.
    pub round_trip_ms: u64,
    /// What a first packet may take after a long silence, in a cluster of this size. A result needs two
    /// in a row: to the group of files, and within that.
    pub cold_ms: u64,
    /// The longest that work on its node has waited for a core, as its end drew near.
    pub lag_ms: u64,
    /// The gates of its largest region.
    pub region_gates: usize,
}

impl Load {
    /// When its result should be final.
    fn aim_ms(&self) -> u64 {
        let overrun_ms = (OVERRUN.0 + OVERRUN.1 * self.writing_ms).min(self.job_ms / OVERRUN.2);
        (self.due_ms.saturating_sub(slack_ms(self.job_ms)))
            .min(self.job_end_ms.saturating_sub(overrun_ms))
    }

    /// Takes the node's `lag_ms` at `now_ms`. The rush of a job's start says nothing of its end, and an end that moved to
    /// and fro would have to be told to workers each time.
    pub fn note_lag(&mut self, now_ms: u64, lag_ms: u64) {
        if now_ms + 2 * self.job_ms / LAGGING.1 >= self.aim_ms() {
            self.lag_ms = self.lag_ms.max(lag_ms);
        }
    }

    /// From when each best that it reports must be stored. The copies take turns as the results do, and its own has
    /// this `cutoff_ms`.
    pub fn copy_ms(&self, cutoff_ms: u64) -> u64 {
        let lead_ms = COPY_LEAD_MS + self.aim_ms().saturating_sub(cutoff_ms);
        self.job_end_ms.saturating_sub(lead_ms.min(self.job_ms / 2))
    }
}

/// Allows for `cores` on which work takes so many `times` longer than on one of its own. The rest of a result's time
/// is measured by the clock already.
pub(super) fn stretch(loads: &mut [Load], cores: usize, times: u64) {
    let turns = loads.len().div_ceil(cores) as u64;
    for load in loads {
        let each_ms = (LEAST_WRITING_MS * times).min(load.job_ms / STRETCHED_PART / turns);
        load.writing_ms += each_ms.saturating_sub(LEAST_WRITING_MS);
    }
}

/// The [`Moments`](crate::Moments) of each of `loads`, on a node with so many `cores`.
pub(super) fn times(loads: &[Load], cores: usize) -> Vec<[u64; 3]> {
    // The large ones go first, so that there is time left if one takes longer than was thought.
    let mut order = Vec::from_iter(0..loads.len());
    order.sort_by_key(|&it| (Reverse(loads[it].due_ms), loads[it].writing_ms));
    let (mut taken_from, mut times) = (vec![u64::MAX; cores], vec![[0; 3]; loads.len()]);
    for place in order {
        let load = loads[place];
        let saves_ms = SAVES * load.save_ms.min(load.job_ms / SAVE_PART);
        let reconnecting_ms = (2 * load.cold_ms).min(load.job_ms / RECONNECTING_PART);
        let settling_ms = reconnecting_ms / 2
            + SETTLING_MS.0
            + SETTLING_MS.2.min(load.job_ms / SETTLING_MS.1)
            + saves_ms
            + GATHERING_TRIPS * load.round_trip_ms;
        let core = taken_from.iter_mut().max().expect("a node has a core");
        *core = (load
            .aim_ms()
            .saturating_sub(reconnecting_ms + saves_ms)
            .min(*core))
        .saturating_sub(load.writing_ms);
        let cutoff_ms = load.least_cutoff_ms.max(*core);
        let review_ms =
            (review_lap(load.region_gates).as_millis() as u64).min(load.job_ms / REVIEW_PART);
        let searched_from_ms =
            (load.opened_ms + OPENING_TRIPS * load.round_trip_ms).max(load.since_ms);
        let lagging_ms = (LAGGING.0 * load.lag_ms).min(load.job_ms / LAGGING.1);
        let ending_ms = (settling_ms + review_ms + lagging_ms)
            .min(cutoff_ms.saturating_sub(searched_from_ms) / 2);
        let search_end_ms = (cutoff_ms - ending_ms).min(load.due_ms);
        // The further time of a stopped circuit is for its steward, and not for its workers.
        let closing_ms = match search_end_ms <= load.since_ms {
            true => GRACE_MS.min(cutoff_ms - search_end_ms),
            false => cutoff_ms - search_end_ms,
        };
        times[place] = [search_end_ms, search_end_ms + closing_ms * 3 / 5, cutoff_ms];
    }
    times
}

#[cfg(test)]
mod tests {
    use super::*;

    fn load(writing_ms: u64, due_ms: u64) -> Load {
        Load {
            due_ms,
            job_ms: due_ms,
            job_end_ms: due_ms,
            writing_ms,
            save_ms: 10,
            region_gates: 100_000,
            ..Load::default()
        }
    }

    #[test]
    fn a_usual_circuit_of_a_two_minute_night_is_searched_until_115_s() {
        let [search_end_ms, _, cutoff_ms] = times(&[load(400, 120_000)], 1)[0];
        assert!(search_end_ms >= 115_000 && cutoff_ms + 400 < 119_000);
    }

    #[test]
    fn a_lag_near_the_end_brings_that_forward_within_bounds() {
        let end_ms = |now_ms, lag_ms| {
            let mut load = load(400, 120_000);
            load.note_lag(now_ms, lag_ms);
            load.note_lag(now_ms + 1_000, 0);
            times(&[load], 1)[0][0]
        };
        let earlier = [(5_000, 1_000), (100_000, 1_000), (100_000, 60_000)];
        assert_eq!(
            earlier.map(|it| end_ms(0, 0) - end_ms(it.0, it.1)),
            [0, 3_000, 12_000]
        );
    }

    #[test]
    fn far_workers_get_their_tiles_before_the_search_ends() {
        let load = Load {
            since_ms: 2_000,
            opened_ms: 2_000,
            save_ms: 400,
            round_trip_ms: 200,
            ..load(10, 7_400)
        };
        let [search_end_ms, _, cutoff_ms] = times(&[load], 1)[0];
        assert!(4_800 < search_end_ms && search_end_ms + 600 < cutoff_ms);
    }

    #[test]
    fn a_long_job_leaves_time_for_a_slow_closing_and_stores_its_copy_before_the_last_15_s() {
        for (job_ms, spare_ms) in [(1_200_000, 16_000), (120_000, 2_000)] {
            let load = load(2_000, job_ms);
            let [.., cutoff_ms] = times(&[load], 1)[0];
            assert_eq!(job_ms - cutoff_ms - 2_050, spare_ms, "{load:?}");
            assert!((15_000..17_000).contains(&(job_ms - load.copy_ms(cutoff_ms) - 2_050)));
        }
    }

    #[test]
    fn a_stopped_circuit_has_time_for_the_review_of_a_large_group() {
        for region_gates in [2_000_000, 50_000_000] {
            let stopped = Load {
                due_ms: 60_000,
                since_ms: 60_000,
                least_cutoff_ms: 60_000 + super::super::tenure::STOPPING_MS,
                region_gates,
                ..load(400, 1_200_000)
            };
            let [search_end_ms, settled_ms, cutoff_ms] = times(&[stopped], 1)[0];
            assert_eq!(search_end_ms, 60_000);
            assert!(cutoff_ms - settled_ms >= 5_000 && cutoff_ms <= 69_500);
        }
    }

    #[test]
    fn results_take_turns_on_each_core_and_only_if_they_are_due_together() {
        let cutoffs =
            |loads: &[Load], cores| Vec::from_iter(times(loads, cores).iter().map(|it| it[2]));
        let last_ms = cutoffs(&[load(0, 120_000)], 1)[0];
        let loads = [
            load(5_000, 120_000),
            load(1_000, 120_000),
            load(9_000, 600_000),
        ];
        assert_eq!(cutoffs(&loads, 1)[..2], [last_ms - 6_000, last_ms - 1_000]);
        assert_eq!(cutoffs(&loads, 2)[..2], [last_ms - 5_000, last_ms - 1_000]);
    }

    #[test]
    fn many_circuits_on_shared_cores_begin_to_end_sooner_within_bounds() {
        let first_ms = |count, slowness| {
            let mut loads = vec![load(LEAST_WRITING_MS, 40_000); count];
            stretch(&mut loads, 1, slowness);
            times(&loads, 1).iter().map(|it| it[2]).min().unwrap()
        };
        let sooner = [(200, 3), (200, 50), (2_000, 50)];
        assert_eq!(
            sooner.map(|(count, slowness)| first_ms(count, 1) - first_ms(count, slowness)),
            [4_000, 8_000, 0]
        );
    }

    #[test]
    fn far_nodes_and_a_large_review_bring_the_end_forward() {
        let (near, gap) = (load(0, 600_000), |it: Load| {
            times(&[it], 1)[0].map(|at| it.due_ms - at)
        });
        assert!(
            gap(Load {
                save_ms: 400,
                ..near
            })[2]
                >= gap(near)[2] + 1_500
        );
        assert!(
            gap(Load {
                region_gates: 2_000_000,
                ..near
            })[0]
                >= gap(near)[0] + 4_000
        );
    }

    #[test]
    fn the_moments_stay_in_order_however_short_the_time() {
        for due_ms in [0, 100, 5_000] {
            for least_cutoff_ms in [0, due_ms / 2, due_ms + 1_500] {
                let times = times(
                    &[Load {
                        least_cutoff_ms,
                        ..load(8_000, due_ms)
                    }],
                    1,
                )[0];
                assert!(times.is_sorted() && times[0] <= due_ms && times[2] == least_cutoff_ms);
            }
        }
    }
}
