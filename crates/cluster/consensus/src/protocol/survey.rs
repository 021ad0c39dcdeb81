//! One round of reports on the nodes' disks, and whether it must show every decision.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use super::{Epoch, History, Membership, NodeId, Origin, Starts, Vote};
use crate::Peer;
use crate::planted::Bug;

/// How many disks may be lost at a time, where a majority is larger.
pub(super) const LOST_DISKS: usize = 2;

/// How far a node's disk can be trusted to hold all that the node has promised.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub enum Standing {
    /// It was found empty, and the node has not caught up since.
    #[default]
    Blank,
    /// It was found damaged, and the node has not caught up since.
    Damaged,
    /// It looks whole. So does one that has been rolled back.
    Unsure,
    /// This process has passed the gate.
    CaughtUp,
}

/// What a node says of its disk, also while it is at the gate.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Report {
    /// Drawn at random when the disk is opened. While it stays the same, nothing has been lost.
    pub process: u64,
    /// Whether the rest may be too little.
    pub standing: Standing,
    /// See [`Config::is_copy`](crate::Config::is_copy). It ends once the node has caught up.
    pub is_copy: bool,
    /// That of the start under which an earlier process passed the gate, if the machine's memory shows that the disk
    /// has lost nothing since. It ends once the node has caught up.
    pub intact_since: Option<Origin>,
    /// The epoch of the entry 0 for which the empty disk was enlisted, and the process that was.
    pub founding: Option<(Epoch, u64)>,
    /// Its vote.
    pub vote: Vote,
    /// Its log.
    pub history: History,
    /// The last membership of that log, unless it is empty.
    pub membership: Option<Membership>,
    /// The starts that it has been told of.
    pub starts: Starts,
}

impl Report {
    /// Whether a node could have made it, as need not be so once it has been decoded.
    pub fn is_valid(&self) -> bool {
        let fits = |it: &Membership| it.members.is_valid() && self.history.contains(it.since);
        self.history.is_valid()
            && self
                .membership
                .as_ref()
                .map_or(self.history.length() == 0, fits)
    }

    /// Whether the disk is known to be lost.
    pub fn is_lost(&self) -> bool {
        self.standing < Standing::Unsure
    }

    /// Whether it has a log in which no leader is known to have committed anything.
    fn is_tentative(&self) -> bool {
        self.history.committed().is_some_and(|it| it.index == 0)
    }
}

/// Why a survey is not enough to go on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Obstacle {
    /// Nobody has a log.
    NoCluster,
    /// Too many voters are silent or foreign, or have lost their disks.
    Missing(Vec<Peer>),
    /// The surveyor's own log is from another history than most.
    Foreign,
    /// The surveyor's own log is of a founding that has come to nothing, and never will.
    Stillborn,
}

/// The reports that one node has gathered, with its own.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Survey {
    /// The node that asked.
    pub me: NodeId,
    /// By the node that answered.
    pub reports: BTreeMap<NodeId, Report>,
}

impl Survey {
    /// The surveyor's own report.
    pub fn own(&self) -> &Report {
        &self.reports[&self.me]
    }

    /// The node with the latest log. The surveyor wins a tie.
    pub fn latest(&self) -> (NodeId, &Report) {
        let reports = self.reports.iter().map(|(&id, report)| (id, report));
        let latest = reports.max_by_key(|(id, report)| (report.history.last(), *id == self.me));
        latest.expect("the surveyor has a report")
    }

    /// The membership of the latest log.
    pub fn membership(&self) -> Option<&Membership> {
        let own = (self.own().membership.as_ref()).filter(|_| Bug::TrustOwnVoters.is_planted());
        own.or(self.latest().1.membership.as_ref())
    }

    /// The part without the others that [have run apart](Self::has_run_apart).
    pub fn without_those_apart(&self) -> Self {
        let mut part = self.clone();
        (part.reports).retain(|&id, _| id == self.me || !self.has_run_apart(id));
        part
    }

    /// The part that can be from one history with the log of `node`.
    pub fn agreeing_with(&self, node: NodeId) -> Self {
        let (history, mut part) = (&self.reports[&node].history, self.clone());
        part.reports
            .retain(|_, it| !it.history.is_foreign_to(history));
        part
    }

    /// A part from one history, the surveyor's, that [is enough](Self::is_enough).
    pub fn sufficient_part(&self) -> Result<Self, Obstacle> {
        if self.has_run_apart(self.me) {
            return Err(Obstacle::Foreign);
        }
        let mut rest = self.without_those_apart().agreeing_with(self.me);
        loop {
            let latest = rest.latest().0;
            let mut part = rest.agreeing_with(latest);
            // Voters that a recovery has given up must not go on beside it.
            if part.reports.len() < self.reports.len() {
                (part.reports.values_mut()).for_each(|it| it.intact_since = None);
            }
            if part.is_enough(|_| true) {
                return Ok(part);
            } else if part.reports.len() == rest.reports.len() {
                return Err(self.without_those_apart().obstacle(&part));
            }
            // An empty or old disk agrees with both sides of a fork, and the other side may be enough.
            rest.reports.remove(&latest);
        }
    }

    /// That of `report` in the latest log's cluster. A founder's disk is empty because it has promised nothing.
    pub(super) fn standing(&self, report: &Report) -> Standing {
        let founding = report.founding.filter(|(epoch, _)| {
            report.standing == Standing::Blank
                && (self.latest().1.history.at(0)).is_some_and(|it| it.epoch == *epoch)
        });
        match founding {
            Some((_, process)) if process == report.process => Standing::CaughtUp,
            Some(_) => Standing::Unsure,
            None => report.standing,
        }
    }

    /// Whether the voter `id` is heard, and its disk not known to be lost.
    fn looks_whole(&self, id: NodeId) -> bool {
        (self.reports.get(&id)).is_some_and(|it| self.standing(it) >= Standing::Unsure)
    }

    /// Whether every majority of the voters has one that is heard, `counts`, and has a whole disk.
    ///
    /// Seven voters have a majority of four. After a blackout any two disks may be old, so one voter can
    /// be left out. If one node restarts alone, two can. If the disks are [intact](Self::is_intact), three can.
    pub fn is_enough(&self, counts: impl Fn(NodeId) -> bool) -> bool {
        let is_enough_of = |voters: &BTreeSet<NodeId>| {
            let is_heard = |id: &NodeId| counts(*id) && self.reports.contains_key(id);
            let heard = voters.iter().copied().filter(is_heard);
            let intact = heard.clone().filter(|&id| self.is_intact(id)).count();
            let heard = Vec::from_iter(heard.map(|id| self.standing(&self.reports[&id])));
            let (majority, unheard) = (voters.len() / 2 + 1, voters.len() - heard.len());
            let lost = heard.iter().filter(|&&it| it < Standing::Unsure).count();
            let doubtful = heard.iter().filter(|&&it| it != Standing::CaughtUp).count();
            let may_be_lost =
                |doubtful: usize| doubtful.min(LOST_DISKS).min(majority - 1).max(lost);
            let limit = majority + usize::from(Bug::LeaveOutOneMore.is_planted());
            let meets_all = |doubtful| unheard + may_be_lost(doubtful) < limit;
            // Of an even number, half meet every majority, but need not know that one of them has moved.
            let are_most_whole = match Bug::TrustHalfIfIntact.is_planted() {
                true => meets_all(doubtful - intact),
                false => heard.len() >= majority + may_be_lost(doubtful - intact),
            };
            // Two of three that have both moved and come back would vouch for each other.
            let has_witness = intact < majority || majority > LOST_DISKS;
            (meets_all(doubtful) || are_most_whole && has_witness) && heard.len() >= majority
        };
        match self.membership().map(|it| &it.members.voters[..]) {
            Some([old, _]) if Bug::HearOldVotersOnly.is_planted() => is_enough_of(old),
            Some([_, new]) if Bug::HearNewVotersOnly.is_planted() => is_enough_of(new),
            Some(sets) => sets.iter().all(is_enough_of),
            None => false,
        }
    }

    /// The silent voters, if most others are copies and none has gone on yet.
    ///
    /// Copies that were made one at a time are all old but the last. If the others elect a leader before they
    /// have heard that one, it is foreign.
    pub fn unheard_after_restore(&self) -> Vec<Peer> {
        let has_gone_on = (self.reports.values()).any(|it| it.standing == Standing::CaughtUp);
        let Some(Membership { members, .. }) = self.membership().filter(|_| !has_gone_on) else {
            return Vec::new();
        };
        let voters = members.peers().filter(|it| members.is_voter(it.id));
        let (heard, unheard): (Vec<_>, _) =
            voters.partition(|it| self.reports.contains_key(&it.id));
        let copies = heard.iter().filter(|it| self.reports[&it.id].is_copy);
        match 2 * copies.count() > heard.len() {
            true => unheard,
            false => Vec::new(),
        }
    }

    /// Whether nobody has gone on, and copies may have undone decisions: only they have the latest log, or a majority
    /// needs no original. No rule of the gate rests on it.
    pub fn is_after_restore(&self) -> bool {
        let whole = || self.reports.values().filter(|it| !it.is_lost());
        let last = whole().map(|it| it.history.last()).max();
        // A folder that has not run since its copy is as long as the others, and a restore may leave it as it is.
        let is_original =
            |id: &&NodeId| (self.reports.get(id)).is_some_and(|it| !it.is_lost() && !it.is_copy);
        let has_few = |voters: &BTreeSet<NodeId>| {
            2 * voters.iter().filter(is_original).count() < voters.len()
        };
        whole().any(|it| it.is_copy)
            && whole().all(|it| it.standing != Standing::CaughtUp)
            && (whole().all(|it| it.is_copy || Some(it.history.last()) < last)
                || (self.membership()).is_some_and(|it| it.members.voters.iter().any(has_few)))
    }

    /// Whether nobody has gone on, and the latest log has so few voters that it can be [enough](Self::is_enough)
    /// though every disk that shows it is old.
    pub fn may_be_outgrown(&self) -> bool {
        let are_few = |voters: &BTreeSet<NodeId>| voters.len() <= 2 * LOST_DISKS;
        (self.reports.values()).all(|it| it.standing != Standing::CaughtUp)
            && (self.membership()).is_some_and(|it| it.members.voters.iter().all(are_few))
    }

    /// The voters that are silent, or whose disks are known to be lost.
    pub fn lacking_voters(&self) -> Vec<Peer> {
        let lacking = |Membership { members, .. }: &Membership| {
            let voters = members.peers().filter(|it| members.is_voter(it.id));
            voters.filter(|it| !self.looks_whole(it.id)).collect()
        };
        self.membership().map(lacking).unwrap_or_default()
    }

    /// Whether another founding has won over the surveyor's, or has taken most of its voters.
    fn is_stillborn(&self) -> bool {
        let kin = self.agreeing_with(self.me);
        let has_no_past = |it: &Report| it.membership.is_none() || it.is_tentative();
        let has_won = |it: &Report| it.standing == Standing::CaughtUp && !it.is_tentative();
        let have_left = |voters: &BTreeSet<NodeId>| {
            let has_left = |id: &&NodeId| self.reports.contains_key(id) && !kin.looks_whole(**id);
            2 * voters.iter().filter(has_left).count() > voters.len()
        };
        self.own().standing != Standing::Damaged
            && kin.reports.values().all(has_no_past)
            && (self.reports.values().any(has_won)
                || (kin.membership()).is_some_and(|it| it.members.voters.iter().any(have_left)))
    }

    /// Only names the trouble, so no safety rests on it.
    fn obstacle(&self, part: &Self) -> Obstacle {
        let weight = |is_foreign: bool| {
            // Copies do not outweigh an original.
            let counts =
                |it: &&Report| it.membership.is_some() && (!it.is_copy || self.own().is_copy);
            let logs = self.reports.values().filter(counts);
            let side =
                logs.filter(|it| it.history.is_foreign_to(&self.own().history) == is_foreign);
            side.map(|it| 1 + usize::from(it.standing == Standing::CaughtUp))
                .sum::<usize>()
        };
        let is_tentative = self.own().is_tentative();
        match part.membership() {
            _ if is_tentative && self.is_stillborn() => Obstacle::Stillborn,
            _ if !is_tentative && weight(true) > weight(false) => Obstacle::Foreign,
            Some(_) => Obstacle::Missing(part.lacking_voters()),
            None => Obstacle::NoCluster,
        }
    }
}

#[cfg(test)]
pub(super) mod tests {
    use super::super::{LogId, history::tests::history, members::tests::members};
    use super::*;

    /// A letter for each voter, the surveyor first. `report_of` gives all but the membership, or `None` for silence.
    pub fn survey_of(voters: &str, report_of: impl Fn(NodeId, char) -> Option<Report>) -> Survey {
        let membership = Membership {
            since: LogId::default(),
            members: members(0..voters.len() as u64).into(),
        };
        let report = |(id, letter)| {
            let mut report = report_of(id, letter)?;
            report.membership = report.history.last().map(|_| membership.clone());
            Some((id, report))
        };
        Survey {
            me: NodeId(0),
            reports: (0..)
                .map(NodeId)
                .zip(voters.chars())
                .filter_map(report)
                .collect(),
        }
    }

    /// Each voter is `c`aught up, `u`nsure, `b`lank, `f`oreign or `-` silent.
    fn survey(voters: &str) -> Survey {
        survey_of(voters, |_, letter| {
            let (standing, log) = match letter {
                'c' => (Standing::CaughtUp, "aB"),
                'u' => (Standing::Unsure, "aB"),
                'f' => (Standing::Unsure, "aC"),
                'b' => (Standing::Blank, ""),
                _ => return None,
            };
            Some(Report {
                standing,
                history: history(log),
                ..Report::default()
            })
        })
    }

    /// Capitals are copies, and `o` is an original with an older log.
    #[test]
    fn any_disk_sees_a_restore_if_copies_may_have_undone_decisions() {
        let is_restore = |voters| {
            let report = |_, letter| {
                let (standing, log) = match letter {
                    'c' => (Standing::CaughtUp, "aB"),
                    'u' | 'U' => (Standing::Unsure, "aB"),
                    'o' => (Standing::Unsure, "a"),
                    _ => (Standing::Blank, ""),
                };
                Some(Report {
                    standing,
                    is_copy: letter == 'U',
                    history: history(log),
                    ..Report::default()
                })
            };
            survey_of(voters, report).is_after_restore()
        };
        assert!(["bbUUU", "UUU", "oUUUb"].into_iter().all(is_restore));
        assert!(
            ["uUUUU", "uuUUU", "bUUuu", "Uoooo"]
                .into_iter()
                .all(is_restore)
        );
        assert!(
            !["bbb", "uUUuu", "bUuuu", "UUc", "uuu"]
                .into_iter()
                .any(is_restore)
        );
    }

    #[test]
    fn the_voters_that_can_be_left_out() {
        for enough in [
            "u",
            "ub",
            "uub",
            "ucc-",
            "uubb",
            "uccc-",
            "uuubb",
            "uuuuu-",
            "uuuubb-",
            "ucccc--",
            "uuuuuuu--",
            "uccccc---",
            "uuuuuuf",
            "buuuuuf",
        ] {
            assert!(survey(enough).sufficient_part().is_ok(), "{enough}");
        }
        for short in [
            "u-",
            "uc-",
            "ubb",
            "uucc-",
            "uubbb",
            "uuuuu--",
            "uuubbb-",
            "uccc---",
            "uuuuuu---",
            "uuuuuf-",
        ] {
            let Err(Obstacle::Missing(missing)) = survey(short).sufficient_part() else {
                panic!("{short}");
            };
            assert_eq!(missing.len(), short.matches(['-', 'b', 'f']).count());
        }
        assert_eq!(survey("bbb").sufficient_part(), Err(Obstacle::NoCluster));
        assert_eq!(survey("ffccc").sufficient_part(), Err(Obstacle::Foreign));
    }
}
