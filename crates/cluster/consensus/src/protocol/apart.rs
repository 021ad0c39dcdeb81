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

use std::collections::{BTreeMap, BTreeSet};

use super::{LogId, Membership, NodeId, Report, Standing, Survey, survey::LOST_DISKS};
use crate::Peer;

/// What the other disks say of one log.
#[derive(Default)]
struct Ballot {
    /// How many voters it has.
    voters: usize,
    /// How many of them are strangers, and only behind.
    strangers: usize,
    /// The originals that know nothing of its last run.
    against: usize,
    /// Its other voters that may be originals.
    in_favour: usize,
    /// Those that would count against it, if they were heard and knew nothing either.
    unheard: Vec<Peer>,
}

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

    /// The silent voters whom a recovery in some log has given up, and who may yet show that it has run apart.
    pub fn unheard_witnesses(&self) -> Vec<Peer> {
        if (self.reports.values()).any(|it| it.standing == Standing::CaughtUp) {
            return Vec::new();
        }
        let ballots = self.reports.keys().filter_map(|&node| {
            let entry = self.reports[&node].history.committed()?;
            self.ballot(node, entry)
        });
        let open = ballots.filter(|it| it.against + it.unheard.len() > it.in_favour);
        open.flat_map(|it| it.unheard).collect()
    }

    fn is_among_strangers(&self, node: NodeId, entry: LogId) -> bool {
        self.ballot(node, entry).is_some_and(|it| {
            it.against > it.in_favour
                || (it.strangers > LOST_DISKS && 2 * it.strangers >= it.voters)
        })
    }

    /// A *stranger* lacks `entry`, and knows neither of the last start of `node`, nor of its own start that
    /// `node` has seen. Backups that were made one at a time differ only in the second way.
    fn ballot(&self, node: NodeId, entry: LogId) -> Option<Ballot> {
        let own = &self.reports[&node];
        let has_announced = (own.starts.of(node)).is_some_and(|it| it.process == own.process);
        let membership = own.membership.as_ref().filter(|_| !has_announced)?;
        let voters = BTreeSet::from_iter(membership.members.voters.iter().flatten());
        let is_unaware = |it: &Report| {
            !it.is_lost() && !it.history.contains(entry) && own.has_seen_more(it, node)
        };
        let mut ballot = Ballot {
            voters: voters.len(),
            ..Ballot::default()
        };
        let mut left_out = BTreeMap::new();
        for &&id in &voters {
            let report = self.reports.get(&id);
            let Some(stranger) = report.filter(|it| is_unaware(it) && own.has_seen_more(it, id))
            else {
                ballot.in_favour += usize::from(report.is_none_or(Report::is_original));
                continue;
            };
            // The sides of a fork are strangers to each other, and their numbers decide nothing.
            let is_behind = !stranger.history.is_foreign_to(&own.history);
            ballot.strangers += usize::from(is_behind);
            ballot.against += usize::from(stranger.is_original());
            // A voter that a recovery has given up is behind by rights. So it only speaks beside an original that
            // has taken part in that recovery, and knows nothing of it.
            let theirs = stranger.membership.as_ref();
            if let Some(Membership { members, .. }) =
                theirs.filter(|_| is_behind && stranger.is_original())
            {
                let is_left_out = |it: &Peer| members.is_voter(it.id) && !voters.contains(&it.id);
                left_out.extend(members.peers().filter(is_left_out).map(|it| (it.id, it)));
            }
        }
        for (id, peer) in left_out {
            match self.reports.get(&id) {
                Some(it) => ballot.against += usize::from(it.is_original() && is_unaware(it)),
                None => ballot.unheard.push(peer),
            }
        }
        Some(ballot)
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

    /// The same, where Tuesday's logs have been recovered with only the first `kept` voters.
    fn recovered(voters: &str, kept: usize) -> Survey {
        let (mut all, few) = (survey(voters), survey(&"t".repeat(kept)));
        let later = all.reports.values_mut();
        for report in later.filter(|it| it.history == few.own().history) {
            report.membership.clone_from(&few.own().membership);
        }
        all
    }

    #[test]
    fn voters_that_a_recovery_has_left_out_speak_only_beside_a_stranger() {
        for (voters, kept) in [("ttmmm", 4), ("ttmmm", 3), ("tttmmmm", 6)] {
            assert!(recovered(voters, kept).has_run_apart(NodeId(0)), "{voters}");
        }
        for (voters, kept) in [("ttmmm", 2), ("tttmm", 4), ("ttMMm", 4), ("tttmmmm", 3)] {
            let survey = recovered(voters, kept);
            assert!(!survey.has_run_apart(NodeId(0)), "{voters}");
            assert_eq!(survey.unheard_witnesses(), []);
        }
        assert_eq!(recovered("ttmm-", 4).unheard_witnesses()[0].id, NodeId(4));
        assert_eq!(recovered("tttm-", 4).unheard_witnesses(), []);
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
