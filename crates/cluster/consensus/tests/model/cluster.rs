//! Raft in outline, with the real gate and tally.
//!
//! A call and its answer are one step, but an answer can be held back. A leader sends its whole log.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use regraft_consensus::protocol::*;

/// What a node has synced.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Disk {
    pub vote: Vote,
    pub history: History,
    pub membership: Option<Membership>,
    pub starts: Starts,
}

/// A disk that matches the mark in its machine's memory, and the origin under which it has passed the gate.
pub type Marked = (Disk, Option<Origin>);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    /// With the reports of the survey that is under way.
    Gate(Gate, BTreeMap<NodeId, Report>),
    Follower,
    /// A candidate or a leader. Raft's own count is beside the tally: who has answered, for what length.
    Counting(Tally, BTreeMap<NodeId, u64>),
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Node {
    pub disk: Disk,
    pub phase: Phase,
    pub process: u64,
    pub start: Start,
    pub intact_since: Option<Origin>,
    /// What is on the machine that it has last moved away from.
    pub left_behind: Option<Marked>,
    /// How many entries it has committed as leader.
    pub committed: u64,
    /// Whether its disk has been wiped or rolled back since it last passed the gate. It cannot know.
    pub is_lost: bool,
}

/// A vote or an acknowledgement on its way.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Answer {
    pub from: NodeId,
    vote: Vote,
    start: Start,
    starts: Starts,
    length: u64,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Cluster {
    pub nodes: Vec<Arc<Node>>,
    /// Each entry that a leader has declared committed.
    pub commits: BTreeSet<LogId>,
}

impl Disk {
    pub fn members(&self) -> &Members {
        &self
            .membership
            .as_ref()
            .expect("a running node has a log")
            .members
    }

    /// Adds an entry as the leader.
    pub fn append(&mut self, members: Option<Members>) {
        let since = LogId {
            epoch: self.vote.epoch,
            index: self.history.length(),
        };
        assert!(self.history.push(since));
        if let Some(members) = members.map(Arc::new) {
            self.membership = Some(Membership { since, members });
        }
    }
}

impl Node {
    pub fn is_at_gate(&self) -> bool {
        matches!(self.phase, Phase::Gate(..))
    }

    pub fn leads(&self) -> bool {
        matches!(self.phase, Phase::Counting(..)) && self.disk.vote.is_elected
    }

    pub fn report(&self) -> Report {
        Report {
            process: self.process,
            standing: match self.is_at_gate() {
                true if self.disk.membership.is_none() => Standing::Blank,
                true => Standing::Unsure,
                false => Standing::CaughtUp,
            },
            intact_since: self.intact_since.filter(|_| self.is_at_gate()),
            vote: self.disk.vote,
            history: self.disk.history.clone(),
            membership: self.disk.membership.clone(),
            starts: self.disk.starts.clone(),
            ..Report::default()
        }
    }

    /// Its new process has the worst luck in the draw of its number.
    pub fn restart(&mut self, (disk, intact_since): Marked) {
        self.intact_since = intact_since;
        self.is_lost |= disk != self.disk;
        (self.disk, self.start, self.committed) = (disk, Start::default(), 0);
        self.process -= 1;
        self.phase = Phase::Gate(Gate::default(), BTreeMap::new());
    }

    pub fn count_under(&mut self, vote: Vote) {
        self.disk.vote = vote;
        self.phase = Phase::Counting(Tally::default(), BTreeMap::new());
    }

    fn follow(&mut self) {
        (self.phase, self.committed) = (Phase::Follower, 0);
    }
}

impl Cluster {
    pub fn node(&self, id: NodeId) -> &Node {
        &self.nodes[id.0 as usize]
    }

    pub fn node_mut(&mut self, id: NodeId) -> &mut Node {
        Arc::make_mut(&mut self.nodes[id.0 as usize])
    }

    /// Whether some log could win an election over a committed entry, or has.
    pub fn has_lost_a_commit(&self) -> bool {
        let mut logs = self.nodes.iter().map(|node| &node.disk.history);
        logs.any(|log| {
            self.commits
                .iter()
                .any(|&it| log.last() >= Some(it) && !log.contains(it))
        })
    }

    /// `caller` asks `callee` for its vote, or sends it the log.
    pub fn call(&mut self, caller: NodeId, callee: NodeId) -> Option<Answer> {
        let caller = self.nodes[caller.0 as usize].clone();
        let (
            Disk {
                vote,
                history,
                membership,
                ..
            },
            node,
        ) = (&caller.disk, self.node(callee));
        let is_behind = !vote.is_elected && history.last() < node.disk.history.last();
        if node.is_at_gate() || *vote < node.disk.vote || is_behind {
            return None;
        }
        let node = self.node_mut(callee);
        node.follow();
        node.disk.vote = *vote;
        if vote.is_elected && !node.disk.history.contains(history.last()?) {
            (node.disk.history, node.disk.membership) = (history.clone(), membership.clone());
        }
        Some(Answer {
            from: callee,
            vote: *vote,
            start: node.start,
            starts: node.disk.starts.for_answer(*vote, node.disk.members()),
            length: if vote.is_elected { history.length() } else { 0 },
        })
    }

    pub fn deliver(
        &mut self,
        Answer {
            from,
            vote,
            start,
            starts,
            length,
        }: Answer,
    ) {
        let node = self.node_mut(vote.epoch.leader);
        if let (Phase::Counting(tally, counted), true) = (&mut node.phase, node.disk.vote == vote) {
            match tally.judge(vote, (from, start), &starts, length, node.committed) {
                Verdict::Count => {
                    let counted = counted.entry(from).or_default();
                    *counted = length.max(*counted);
                    self.decide(vote.epoch.leader);
                }
                Verdict::Ignore => {}
                Verdict::StandAgain => node.follow(),
            }
        }
    }

    /// Elects or commits, as far as the answers that `id` has counted allow.
    pub fn decide(&mut self, id: NodeId) {
        let node = self.node(id);
        let (Phase::Counting(_, counted), disk) = (&node.phase, &node.disk) else {
            return;
        };
        let has_majority = |length: &u64| {
            let holds = |voter: &&NodeId| **voter == id || counted.get(voter) >= Some(length);
            (disk.members().voters.iter())
                .all(|set| 2 * set.iter().filter(holds).count() > set.len())
        };
        let epoch = disk.vote.epoch;
        if !disk.vote.is_elected && has_majority(&0) {
            let node = self.node_mut(id);
            node.count_under(Vote {
                epoch,
                is_elected: true,
            });
            node.disk.append(None);
            self.decide(id);
        } else if let Some(length) =
            (node.committed + 1..=disk.history.length()).rfind(has_majority)
            && let Some(entry) = disk.history.at(length - 1).filter(|it| it.epoch == epoch)
        {
            self.commits.insert(entry);
            self.node_mut(id).committed = length;
        }
    }

    /// `asker`, at the gate, announces its start to `peer`, if it has one, and takes its report.
    pub fn probe(&mut self, asker: NodeId, peer: NodeId) -> Option<&mut Report> {
        if let Phase::Gate(
            Gate {
                start: Some(start), ..
            },
            _,
        ) = self.node(asker).phase
        {
            self.node_mut(peer).disk.starts.extend([(asker, start)]);
        }
        let report = self.node(peer).report();
        match &mut self.node_mut(asker).phase {
            Phase::Gate(_, reports) => Some(reports.entry(peer).or_insert(report)),
            _ => None,
        }
    }

    /// Ends the survey of `me`. One that is not enough may as well go on, so that gives `None`.
    pub fn conclude(&mut self, me: NodeId) -> Option<()> {
        self.probe(me, me);
        let node = self.node_mut(me);
        let Phase::Gate(gate, reports) = &mut node.phase else {
            return None;
        };
        let survey = Survey {
            me,
            reports: std::mem::take(reports),
        };
        match gate.step(&survey) {
            Step::Wait(_) => return None,
            Step::Announce(..) => {}
            Step::Pass(
                start,
                Pass {
                    vote,
                    starts,
                    history,
                    source,
                },
            ) => {
                let membership = survey.reports[&source].membership.clone();
                node.disk = Disk {
                    vote,
                    history,
                    membership,
                    starts,
                };
                (node.start, node.intact_since, node.is_lost) = (start, Some(start.origin), false);
                node.follow();
            }
        }
        Some(())
    }
}
