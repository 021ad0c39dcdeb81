//! Ending a search that no longer pays for its cores.

use std::collections::VecDeque;
use std::time::Duration;

use regraft_job::protocol::Tally;
use regraft_node::Vouched;
use regraft_runtime::time::Instant;
use tokio::time::sleep;

use super::Owner;
use crate::counters::Unreached;
use crate::following::COUNTS_PATIENCE;

/// A look asks every region's replicas, so it comes after this part of the job's time so far, within these bounds.
const LOOK_PART: u32 = 20;
const LOOK_GAP: (Duration, Duration) = (Duration::from_millis(200), Duration::from_secs(10));
/// Some stages show their gain only at their end. So no search is judged on less time than this for each gate.
const LEAST_SECONDS_A_GATE: f64 = 50e-6;

/// How one circuit's count has fallen with the processor time of its search.
#[derive(Default)]
pub(super) struct Returns {
    /// Core-seconds, which rise, each with the two-qubit count by then.
    samples: VecDeque<(f64, i64)>,
}

impl Returns {
    /// Takes the `count` after so many core-`seconds`, and tells whether the later half of the search has removed
    /// under `min_gain` gates a core-hour. Gain comes in bursts that lie further apart as the search goes on,
    /// so no fixed period would do.
    fn has_fallen(&mut self, (seconds, count): (f64, i64), gates: usize, min_gain: u64) -> bool {
        let samples = &mut self.samples;
        if samples.back().is_none_or(|it| it.0 < seconds) {
            samples.push_back((seconds, count));
        }
        while samples.get(1).is_some_and(|it| it.0 <= seconds / 2.0) {
            samples.pop_front();
        }
        let (period, gain) = (seconds - samples[0].0, samples[0].1 - count);
        // The next gate may be about to go.
        let hourly = (gain + 1) as f64 * 3_600.0 / period;
        period >= (seconds / 2.0).max(LEAST_SECONDS_A_GATE * gates as f64)
            && hourly < min_gain as f64
    }
}

impl Owner {
    /// Returns once the search has ceased to pay, if the job says what does.
    pub(super) async fn await_low_gain(&self, returns: &mut Returns) {
        let Some(min_gain) = self.mandate.min_gain else {
            return std::future::pending().await;
        };
        let (following, checked) = (&self.following, &self.following.checked);
        loop {
            let gap = Duration::from_millis(self.job_ms(Instant::now())) / LOOK_PART;
            sleep(gap.clamp(LOOK_GAP.0, LOOK_GAP.1)).await;
            let line = checked.line();
            let tallies =
                following.count_with(&line.regions, COUNTS_PATIENCE, Unreached::AskItsPeers);
            let tallies = tallies.await;
            // Gain that is only yet to be saved or checked must not pass for none.
            let is_searched = |it: &Vec<Tally>| it.iter().any(|it| it.experience.is_some());
            if tallies.iter().all(is_searched)
                && following.look_at_all().await > Vouched::ByMinority
            {
                let (cost, seconds) = (checked.cost(), following.search_seconds());
                if returns.has_fallen((seconds, cost.two_qubit), cost.gates as usize, min_gain) {
                    return;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first whole core-second at which a search ends whose count is `count` of its time.
    fn end(min_gain: u64, gates: usize, count: impl Fn(f64) -> i64) -> Option<u32> {
        let mut returns = Returns::default();
        (1..100_000).find(|&it| {
            let seconds = f64::from(it);
            returns.has_fallen((seconds, count(seconds)), gates, min_gain)
        })
    }

    #[test]
    fn a_search_ends_soon_after_its_gain_has_fallen_below_the_bar() {
        // Its gain is 3,600 a core-hour after 1,000 s.
        let end = end(3_600, 0, |it| (-1_000.0 * it.ln()) as i64).unwrap();
        assert!((1_000..1_500).contains(&end), "{end}");
    }

    #[test]
    fn bursts_and_a_steady_gain_keep_it_going() {
        let bursts = |it: f64| -100 * (1 << it.log2() as u32);
        assert_eq!(end(3_600, 0, bursts), None);
        assert_eq!(end(3_600, 0, |it| -2 * it as i64), None);
        assert_eq!(end(0, 0, |_| 0), None);
    }

    #[test]
    fn no_gain_ends_it_only_once_a_gate_was_due_and_slow_stages_have_had_their_time() {
        assert_eq!(end(36, 0, |_| 0), Some(201));
        assert_eq!(end(1 << 40, 1_000_000, |_| 0), Some(99));
    }
}
