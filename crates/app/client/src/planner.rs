//! Plans the end of a command backwards from its `--time`, for a local run and for a cluster's client alike. It has
//! no clock: all times are seconds since the command began.
//!
//! ```text
//! ───── search ─────┤ last diffs ├─ results ─┤ closing ├ slack ┤ --time
//! ```
//!
//! [`Terms`] give the closing and the slack. What comes before those is the work on the results:
//!
//! - A local run [writes](writing) them all at once, at the pace at which it read their inputs. A huge batch ends
//!   its small circuits [early](early).
//! - A cluster's client checks a few at a time, so they [queue](queue), and each has a deadline of its own.
//!
//! See `journal/deadline.md`.

pub(crate) mod early;
pub(crate) mod queue;
pub(crate) mod writing;

/// What is left over when all goes as planned, for a stall of the disk or the machine.
const SLACK_SHARE: f64 = 0.025;
const MOST_SLACK_S: f64 = 1.0;
/// About twice what a small result, the reports and the exit take. A job for which that is over this share of the
/// time keeps less, down to so many seconds.
const LEAST_CLOSING_S: f64 = 0.03;
const SHORT_CLOSING: (f64, f64) = (0.15, 0.014);
/// Making and naming the files of one result on one core. Few cores can do so in one folder at once.
const NAMING_S: f64 = 2e-3;
const MOST_NAMERS: usize = 4;
/// The syncs that one result waits for, and that the reports do.
const SYNCS_PER_RESULT: f64 = 6.0;
const SYNCS_FOR_REPORTS: f64 = 4.0;
/// One circuit's part in the reports.
const REPORT_S_PER_CIRCUIT: f64 = 150e-6;
/// The round trips until a client hears that a result is saved, and those of its download.
const NEWS_TRIPS: f64 = 3.0;
const DOWNLOAD_TRIPS: f64 = 4.0;
/// The most of a job's time that a measurement or a guess can claim: one stall proves little.
const MOST_MEASURED_SHARE: f64 = 0.25;
/// The most that the syncs of a single result can claim. Without them nothing is written.
const MOST_NEEDED_SHARE: f64 = 0.65;

/// The slack of a command that has so much time.
pub(crate) fn slack_s(time_s: f64) -> f64 {
    MOST_SLACK_S.min(SLACK_SHARE * time_s)
}

/// What the closing of a command depends on.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Terms {
    /// Its `--time`.
    pub time_s: f64,
    pub circuits: usize,
    /// How many results get their names in its last moments, and how many of those can wait for the disk at once.
    pub last_results: usize,
    pub syncs_at_once: usize,
    pub cores: usize,
    /// What a sync of the output folder takes, and a question to control.
    pub sync_s: f64,
    pub round_trip_s: f64,
}

impl Terms {
    /// For so many `circuits`, whose results come one by one, with a disk and a network that take no time.
    pub fn new(time_s: f64, circuits: usize, cores: usize) -> Self {
        Self {
            time_s,
            circuits,
            last_results: 1,
            syncs_at_once: 1,
            cores,
            sync_s: 0.0,
            round_trip_s: 0.0,
        }
    }

    fn slack_s(&self) -> f64 {
        slack_s(self.time_s)
    }

    /// What the last results take apart from the work on their gates, and then the reports and the exit.
    fn closing_s(&self) -> f64 {
        let (results, time_s) = (self.last_results as f64, self.time_s);
        let turns = (results / self.syncs_at_once as f64).ceil();
        let all_s = self.sync_s * (SYNCS_PER_RESULT * turns + SYNCS_FOR_REPORTS)
            + NAMING_S * results / self.cores.min(MOST_NAMERS) as f64
            + REPORT_S_PER_CIRCUIT * self.circuits as f64;
        let one_s = (SYNCS_PER_RESULT + 1.0) * self.sync_s;
        (SHORT_CLOSING.0 * time_s).clamp(SHORT_CLOSING.1, LEAST_CLOSING_S)
            + (all_s.min(MOST_MEASURED_SHARE * time_s)).max(one_s.min(MOST_NEEDED_SHARE * time_s))
    }

    /// What so many `trips` take.
    fn trips_s(&self, trips: f64) -> f64 {
        trips * self.round_trip_s
    }

    /// When the work on the last result is planned to end, if that began as soon as the result was final.
    pub fn planned_end_s(&self) -> f64 {
        let way_s = self.trips_s(NEWS_TRIPS + DOWNLOAD_TRIPS);
        (self.latest_end_s() - self.slack_s() / 2.0 - way_s).max(0.0)
    }

    /// When it must end.
    pub fn latest_end_s(&self) -> f64 {
        self.time_s - self.slack_s() / 2.0 - self.closing_s()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_closing_follows_the_disk_and_the_network_and_leaves_time_to_search() {
        // The time, the circuits, a sync and a round trip, and what is then kept back.
        for (time_s, circuits, sync_s, round_trip_s, kept_s) in [
            (0.1, 1, 0.0, 0.0, 0.015..0.021),
            (10.0, 1, 0.001, 0.0, 0.25..0.3),
            (10.0, 1, 0.001, 0.2, 1.6..1.8),
            (10.0, 1, 0.001, 0.5, 3.7..3.9),
            (10.0, 1, 0.1, 0.0, 1.2..1.4),
            (10.0, 1, 60.0, 0.0, 6.5..7.0),
            (1_200.0, 3_000, 0.001, 0.001, 1.4..1.6),
        ] {
            let terms = Terms {
                sync_s,
                round_trip_s,
                ..Terms::new(time_s, circuits, 2)
            };
            let (planned_s, latest_s) = (terms.planned_end_s(), terms.latest_end_s());
            assert!(
                kept_s.contains(&(time_s - planned_s)),
                "{terms:?}: {planned_s}"
            );
            assert!(planned_s < latest_s && latest_s < time_s);
        }
    }
}
