//! Tells a folder that has run apart from a cluster which stood still meanwhile.
//!
//! Its log is a plain continuation of the others', so [histories](super::History) show nothing:
//!
//! ```text
//! the cluster   a a b b
//! the copy      a a b b c c c      c deletes a job
//! ```
//!
//! The same logs are left if the cluster ran on, and all other disks were rolled back. So a folder is
//! refused once that story takes more than can have happened. It then counts as silent, so a mistake here
//! costs time, and never a command.

use std::collections::BTreeSet;

use super::{LogId, NodeId, Report, Standing, Survey, survey::LOST_DISKS};

impl Report {
    /// Whether nothing says that the folder was restored or lost.
    fn is_original(&self) -> bool {
        !self.is_copy && !self.is_lost()
    }

    /// Whether this has seen a start of `node` that `other` has neither seen nor outlived.
    fn has_seen_more(&self, other: &Self, node: NodeId) -> bool {
        match (self.starts.of(node), other.starts.of(node)) {
            (Some(seen), Some(theirs)) => {
                seen != theirs && (seen.since, seen.count) >= (theirs.since, theirs.count)
            }
            (seen, _) => seen.is_some(),
        }
    }
}

impl Survey {
    /// Whether the log of `node` has committed an entry that the others cannot have had a part in.
    pub fn has_run_apart(&self, node: NodeId) -> bool {
        let Some(entry) = self.reports[&node].history.committed() else {
            return false;
        };
        let vouches = |it: &Report| it.standing == Standing::CaughtUp && it.history.contains(entry);
        entry.index > 0
            && !self.reports.values().any(vouches)
            && (self.is_among_strangers(node, entry)
                || self.reports[&node].is_copy && self.originals_lack(entry))
    }

    /// A *stranger* lacks `entry`, and knows neither of the last start of `node`, nor of its own start that
    /// `node` has seen. Backups that were made one at a time differ only in the second way.
    fn is_among_strangers(&self, node: NodeId, entry: LogId) -> bool {
        let own = &self.reports[&node];
        let has_announced = (own.starts.of(node)).is_some_and(|it| it.process == own.process);
        let Some(membership) = own.membership.as_ref().filter(|_| !has_announced) else {
            return false;
        };
        let voters = BTreeSet::from_iter(membership.members.voters.iter().flatten());
        let (mut strangers, mut originals_against, mut originals_for) = (0, 0, 0);
        for &&id in &voters {
            let report = self.reports.get(&id);
            let may_be_original = usize::from(report.is_none_or(Report::is_original));
            let is_stranger = |it: &Report| {
                !it.is_lost()
                    && !it.history.contains(entry)
                    && own.has_seen_more(it, id)
                    && own.has_seen_more(it, node)
            };
            if report.is_some_and(is_stranger) {
                // The sides of a fork are strangers to each other, and their numbers decide nothing.
                let is_behind = |it: &Report| !it.history.is_foreign_to(&own.history);
                strangers += usize::from(report.is_some_and(is_behind));
                originals_against += may_be_original;
            } else {
                originals_for += may_be_original;
            }
        }
        originals_against > originals_for
            || (strangers > LOST_DISKS && 2 * strangers >= voters.len())
    }

    /// Whether the originals are a majority of their own voters, and lack `entry`. No backup of this
    /// history has it committed then. This tells a copy that was recovered, and so ran without the others.
    fn originals_lack(&self, entry: LogId) -> bool {
        let originals = || self.reports.values().filter(|it| it.is_original());
        let are_most = |voters: &BTreeSet<NodeId>| {
            let heard = voters.iter().filter_map(|id| self.reports.get(id));
            2 * heard.filter(|it| it.is_original()).count() > voters.len()
        };
        let latest = originals().max_by_key(|it| it.history.last());
        originals().all(|it| !it.history.contains(entry))
            && (latest.and_then(|it| it.membership.as_ref()))
                .is_some_and(|it| it.members.voters.iter().all(are_most))
    }
}

#[cfg(test)]
mod tests {
    use super::super::{Obstacle, Start, history::tests::history, survey::tests::survey_of};
    use super::*;

    /// A letter for each voter after a blackout: its folder is `m`onday's, `t`uesday's, `e`mpty, or `-` silent.
    /// `s` is Monday's, whose node has announced a new start. Capitals are known to be copies.
    fn survey(voters: &str) -> Survey {
        survey_of(voters, |id, letter| {
            let (standing, log, count, process) = match letter.to_ascii_lowercase() {
                'm' => (Standing::Unsure, "aB", 1, 1),
                's' => (Standing::Unsure, "aB", 2, 9),
                't' => (Standing::Unsure, "abC", 2, 2),
                'e' => (Standing::Blank, "", 0, 0),
                _ => return None,
            };
            let start = |of| {
                let (count, process) = if letter == 's' && of != id {
                    (1, 1)
                } else {
                    (count, process)
                };
                (of, Start::new(LogId::default(), count, process))
            };
            Some(Report {
                process: 9,
                standing,
                is_copy: letter.is_ascii_uppercase(),
                history: history(log),
                starts: (0..voters.len() as u64).map(NodeId).map(start).collect(),
                ..Report::default()
            })
        })
    }

    #[test]
    fn a_later_log_is_refused_if_too_many_disks_would_have_gone_back() {
        for voters in [
            "tmm",
            "Tmm",
            "TTm",
            "Tme",
            "tmmm",
            "ttmmm",
            "TTTmm",
            "tMMMM",
            "TTMMM",
            "ttmmm-",
            "tsssss-",
            "ttmmmmm--",
        ] {
            let verdict = survey(voters).sufficient_part();
            assert_eq!(verdict, Err(Obstacle::Foreign), "{voters}");
        }
        for voters in ["mmmmmmt", "emmmmmT", "mmmmmmmtt"] {
            let part = survey(voters).sufficient_part().unwrap();
            assert_eq!(part.latest().1.history, history("aB"), "{voters}");
        }
    }

    #[test]
    fn old_disks_within_the_promise_catch_up() {
        for voters in [
            "mt",
            "mtt",
            "MMt",
            "Mmt",
            "mmtt",
            "mmttt",
            "Mmttt",
            "MMTTT",
            "mettt",
            "mmttt-",
            "mmmtttttt",
        ] {
            let part = survey(voters).sufficient_part().expect(voters);
            assert_eq!(part.latest().1.history, history("abC"), "{voters}");
        }
    }
}
