//! Tells a restarted voter whose disk cannot have lost anything.
//!
//! A rollback leaves no sign on the disk. But each sync leaves a mark in the machine's memory, which outlasts
//! the process. A disk that matches its mark holds all that the node has promised *on this machine*:
//!
//! ```text
//! machine x   start 1 ── killed ───────────────────────── start 1, resumed?
//! machine y                      start 2 ── promises ──
//! ```
//!
//! So the others must also not know of a start elsewhere. A majority of whole disks would: start 2 was
//! announced to one of them. An intact disk keeps the [origin](super::Start::origin) of its start, so its own
//! announcement never hides that one.

use super::{NodeId, Standing, Start, Survey};
use crate::planted::Bug;

impl Survey {
    /// Whether the disk of `node` matches its mark, and nothing says that the node has run elsewhere since.
    pub fn is_intact(&self, node: NodeId) -> bool {
        let report = &self.reports[&node];
        let Some(origin) = report.intact_since else {
            return false;
        };
        let is_from_here = |start: Start| {
            let is_own = Some(start) <= report.starts.of(node) || start.process == report.process;
            is_own && start.origin <= origin
        };
        let mut known = self.reports.values().filter_map(|it| it.starts.of(node));
        // Voters that it does not know of need not have been told of a start.
        let knows_voters = report.membership.as_ref() == self.membership();
        self.standing(report) == Standing::Unsure
            && !report.is_copy
            && (knows_voters || Bug::TrustMarkUnderNewVoters.is_planted())
            && (known.all(is_from_here) || Bug::TrustMarkAfterMove.is_planted())
    }
}

#[cfg(test)]
mod tests {
    use super::super::{
        Gate, LogId, Report, Step, history::tests::history, survey::tests::survey_of,
    };
    use super::*;

    fn start(count: u64) -> Start {
        Start::new(LogId::default(), count, 1)
    }

    /// Each voter is `c`aught up, `i`ntact, `u`nsure, `b`lank, `f`oreign or `-` silent. `m` is intact, but has
    /// moved and come back. `s` has gone back to a snapshot together with its machine's memory.
    fn survey(voters: &str) -> Survey {
        survey_of(voters, |id, letter| {
            let (standing, log) = match letter {
                'c' => (Standing::CaughtUp, "aB"),
                'i' | 'm' | 's' | 'u' => (Standing::Unsure, "aB"),
                'f' => (Standing::Unsure, "aC"),
                'b' => (Standing::Blank, ""),
                _ => return None,
            };
            let known = |(of, letter)| match letter {
                'm' if of != id => (of, start(2)),
                's' if of != id => (
                    of,
                    Start {
                        count: 2,
                        ..start(1)
                    },
                ),
                _ => (of, start(1)),
            };
            Some(Report {
                process: 9,
                standing,
                intact_since: "ims".contains(letter).then_some(start(1).origin),
                history: history(log),
                starts: (0..).map(NodeId).zip(voters.chars()).map(known).collect(),
                ..Report::default()
            })
        })
    }

    #[test]
    fn a_majority_of_intact_and_running_voters_is_enough() {
        for enough in [
            "ic-", "icc--", "iii--", "uiii-", "iiii--", "iccc---", "iicc---", "biiii--", "miii-",
        ] {
            assert!(survey(enough).sufficient_part().is_ok(), "{enough}");
        }
        for short in [
            "ii-", "ii---", "iiu--", "iuuu-", "iii---", "iccb--", "iccu---", "mcc--", "icm--",
            "scc--", "iiif-",
        ] {
            assert!(survey(short).sufficient_part().is_err(), "{short}");
        }
    }

    #[test]
    fn only_an_intact_disk_keeps_the_origin_of_its_start() {
        for (voters, origin) in [("icccc", 1), ("ucccc", 2), ("mcccc", 3), ("scccc", 3)] {
            let Step::Announce(start, _) = Gate::default().step(&survey(voters)) else {
                panic!("{voters}");
            };
            assert_eq!((start.origin.1, start.process), (origin, 9), "{voters}");
        }
    }
}
