//! Divides a job's time between searching, checking and writing, so that it ends when it should.

use std::time::{Duration, Instant};

use super::inputs::InputFile;

/// Writing one gate of a result, with its share of the proof, on a slow core.
const WRITE_S_PER_GATE: f64 = 0.45e-6;
/// Saving, selecting and checking the last leases' diffs, for each gate of the largest circuit.
const DRAIN_S_PER_GATE: f64 = 0.5e-6;
/// The list of diffs and the leases grow with the time spent, so each stage also gets a share of it.
const WRITE_SHARE: f64 = 0.005;
/// Ranking and reading back rewrites for the next run.
const LEARN_SHARE: f64 = 0.009;
const DRAIN_SHARE: f64 = 0.006;
const LEAST_S: f64 = 0.03;
/// A cluster's last steps also wait for disks and the network.
const CLUSTER_S: f64 = 0.3;

/// The moments at which a job moves on.
#[derive(Clone, Copy, Debug)]
pub(super) struct Timetable {
    search_end: Instant,
    /// What has not been checked by now stays out of the results.
    pub cutoff: Instant,
    /// After this, nothing waits for another machine.
    pub last_word: Instant,
    /// How often to look for a better selection.
    pub poll: Duration,
}

impl Timetable {
    pub fn new(
        started: Instant,
        time: Duration,
        inputs: &[InputFile],
        cores: usize,
        clustered: bool,
        learns: bool,
    ) -> Self {
        let largest = inputs.iter().map(|input| input.gates).max().unwrap_or(0) as f64;
        let rest = inputs.iter().map(|input| input.gates).sum::<u64>() as f64 - largest;
        let (load, seconds) = (largest + rest / cores as f64, time.as_secs_f64());
        let cluster_s = if clustered { CLUSTER_S } else { 0.0 };
        let write_share = WRITE_SHARE + if learns { LEARN_SHARE } else { 0.0 };
        let write_s = LEAST_S + cluster_s / 2.0 + write_share * seconds + WRITE_S_PER_GATE * load;
        let drain_s = LEAST_S + DRAIN_SHARE * seconds + DRAIN_S_PER_GATE * load + cluster_s;
        let at = |seconds: f64| started + Duration::from_secs_f64(seconds.max(0.0));
        Self {
            search_end: at(seconds - write_s - drain_s),
            cutoff: at(seconds - write_s),
            last_word: at(seconds - write_s * 0.6),
            poll: (time / 60).clamp(Duration::from_millis(50), Duration::from_secs(5)),
        }
    }

    /// When the search of a circuit that is ready at `now` ends. However short the time, half of
    /// what is left goes to it.
    pub fn search_end(&self, now: Instant) -> Instant {
        self.search_end
            .max(now + self.cutoff.saturating_duration_since(now) / 2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_stages_stay_in_order_however_short_the_time() {
        let huge = [InputFile {
            path: "a".into(),
            name: "a".into(),
            gates: 2_000_000,
        }];
        let started = Instant::now();
        for millis in [0, 100, 5_000, 1_200_000] {
            let table =
                Timetable::new(started, Duration::from_millis(millis), &huge, 1, true, true);
            assert!(table.search_end(started) <= table.cutoff && table.cutoff <= table.last_word);
            assert_eq!(table.search_end(started) > started, millis >= 5_000);
        }
    }
}
