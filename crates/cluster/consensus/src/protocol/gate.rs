//! What a node must hear and copy at each start, before Raft may trust its disk.
//!
//! It takes three surveys, each of which must [be enough](Survey::is_enough):
//!
//! 1. **Look**, and choose a start later than any that is known. Nobody writes anything.
//! 2. **Announce** it. Each node syncs it before it answers, and names it in all its later answers to
//!    Raft, which voids what this node said before: see [`Tally`](super::Tally).
//! 3. **Confirm** that the same processes still run. Take the highest vote, the latest log and all starts.
//!
//! Between the last two there was a moment at which all these nodes ran and knew of the start. Take any
//! majority that counts an old answer of this node. One of it was heard, and had a whole disk at that
//! moment. Had that one answered later, the old answer would be void. So it answered earlier, and its last
//! report shows the vote or the entry.

use std::collections::BTreeMap;

use super::{History, NodeId, Obstacle, Report, Start, Starts, Survey, Vote};
use crate::planted::Bug;

/// One node's way through the gate.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Gate {
    /// The start that it announces.
    pub start: Option<Start>,
    /// The processes that knew of it at the last survey.
    pub told: BTreeMap<NodeId, u64>,
}

/// What to do after a survey.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Look again later, and announce nothing.
    Wait(Obstacle),
    /// Announce this start to these processes. A later one may have a foreign folder.
    Announce(Start, BTreeMap<NodeId, u64>),
    /// Sync this, and then run Raft as this start.
    Pass(Start, Pass),
}

/// All that a node may have promised and forgotten.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pass {
    /// The highest vote.
    pub vote: Vote,
    /// The latest starts.
    pub starts: Starts,
    /// The latest log. A later one will do as well.
    pub history: History,
    /// Who has it.
    pub source: NodeId,
}

impl From<&Survey> for Pass {
    fn from(survey: &Survey) -> Self {
        let reports = |bug: Bug| {
            let heeded = move |id: &NodeId| *id == survey.me || !bug.is_planted();
            (survey.reports.iter()).filter_map(move |(id, report)| heeded(id).then_some(report))
        };
        let (source, latest) = match Bug::KeepOwnLog.is_planted() && !survey.own().is_lost() {
            true => (survey.me, survey.own()),
            false => survey.latest(),
        };
        Self {
            vote: reports(Bug::KeepOwnVote)
                .map(|it| it.vote)
                .max()
                .unwrap_or_default(),
            starts: reports(Bug::KeepOwnStarts)
                .flat_map(|it| it.starts.iter())
                .collect(),
            history: latest.history.clone(),
            source,
        }
    }
}

impl Gate {
    /// Takes a survey that was begun after the last one had ended.
    pub fn step(&mut self, survey: &Survey) -> Step {
        if Bug::SkipGate.is_planted() && !survey.own().is_lost() {
            let (start, mut alone) = (self.choose_start(survey), survey.clone());
            alone.reports.retain(|&id, _| id == survey.me);
            if survey.own().starts.of(survey.me) == Some(start) {
                return Step::Pass(start, Pass::from(&alone));
            }
            return Step::Announce(start, [(survey.me, survey.own().process)].into());
        }
        let told_before = std::mem::take(&mut self.told);
        let survey = match survey.sufficient_part() {
            Ok(part) => part,
            Err(obstacle) => return Step::Wait(obstacle),
        };
        let start = self.choose_start(&survey);
        let reports = survey.reports.iter();
        let process_of = |(&id, report): (&NodeId, &Report)| (id, report.process);
        let told = reports.filter(|(_, it)| it.starts.of(survey.me) == Some(start));
        self.told = told.map(process_of).collect();
        let is_confirmed = |id| {
            let process = self.told.get(&id);
            process.is_some() && (process == told_before.get(&id) || Bug::AskOnce.is_planted())
        };
        match survey.is_enough(is_confirmed) {
            true => Step::Pass(start, Pass::from(&survey)),
            false => Step::Announce(start, survey.reports.iter().map(process_of).collect()),
        }
    }

    /// Keeps the start that it has, unless the survey shows that an earlier one may rank above it.
    fn choose_start(&mut self, survey: &Survey) -> Start {
        let known = survey
            .reports
            .values()
            .filter_map(|it| it.starts.of(survey.me));
        let known = known.chain(self.start).max().unwrap_or_default();
        let membership = survey
            .membership()
            .filter(|_| !Bug::OrderStartsByCount.is_planted());
        let since = membership.map_or(known.since, |it| it.since.max(known.since));
        let is_intact = survey.is_intact(survey.me);
        (self.start).take_if(|it| *it < known || it.since < since || it.is_resumed() && !is_intact);
        let new = Start::new(since, known.count.saturating_add(1), survey.own().process);
        let origin = if is_intact { known.origin } else { new.origin };
        *self.start.get_or_insert(Start { origin, ..new })
    }
}
