//! What may happen in one run of the model, and how often.

use std::collections::BTreeMap;
use std::sync::Arc;

use regraft_consensus::Peer;
use regraft_consensus::planted::{Bug, plant};
use regraft_consensus::protocol::*;
use stateright::{Model, Property};

use crate::cluster::{Answer, Cluster, Disk, Node, Phase};
use crate::symmetry;

pub const SAFETY: &str = "no committed entry is lost";

/// How much of the gate is one step, with nothing else in between.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Grain {
    Probe,
    Survey,
    Gate,
}

/// At first all nodes have the same log, and node 0 leads.
#[derive(Debug, Clone, Copy)]
pub struct Bounds {
    /// The first voters, and those that are wanted after them, in turn.
    pub voters: &'static [&'static [u64]],
    /// The nodes that restart, in this order.
    pub restarts: &'static [u64],
    /// What may become of the disk at each. Past the end of this, it is whole, wiped or rolled back.
    pub fates: &'static [&'static [Fate]],
    /// How many disks may be lost at a time.
    pub lost_disks: usize,
    /// Who takes no step and is not heard, after the opening.
    pub down: &'static [u64],
    /// Who may stand for election.
    pub candidates: &'static [u64],
    pub elections: u64,
    /// Entries besides each leader's first and those that change the members.
    pub writes: u8,
    /// How many answers may be held back, one at a time.
    pub late_answers: u8,
    pub grain: Grain,
    /// Steps that every run begins with.
    pub opening: &'static [Action],
    pub bug: Option<Bug>,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct State {
    pub cluster: Cluster,
    pub held: Option<Answer>,
    restarts: usize,
    elections: u64,
    writes: u8,
    late_answers: u8,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Fate {
    /// Its machine restarts too, and so has no mark.
    Whole,
    Wiped,
    /// To what it was at first.
    RolledBack,
    /// Only the process restarts.
    Marked,
    /// The node starts on another machine, with a copy of its disk or an empty one.
    Copied,
    Replaced,
    /// It starts on the machine that it had left, where disk and mark still match.
    Returned,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Action {
    Write(NodeId),
    ChangeMembers(NodeId),
    /// With a nonce below all earlier ones, or above.
    Stand(NodeId, bool),
    Call(NodeId, NodeId),
    CallAndHoldAnswer(NodeId, NodeId),
    DeliverHeldAnswer,
    Restart(NodeId, Fate),
    Probe(NodeId, NodeId),
    /// Probes the nodes whose bits are set, and ends the survey.
    Survey(NodeId, u16),
}

fn members(ids: &[u64]) -> Members {
    Members::new(ids.iter().map(|&id| Peer {
        id: NodeId(id),
        address: String::new(),
    }))
}

impl Bounds {
    fn ids(&self) -> impl Iterator<Item = NodeId> + use<> {
        (0..=*self.voters.iter().copied().flatten().max().unwrap()).map(NodeId)
    }

    fn is_up(&self, id: NodeId) -> bool {
        !self.down.contains(&id.0)
    }

    fn first_disk(&self) -> Disk {
        let mut disk = Disk::default();
        disk.vote.is_elected = true;
        disk.append(Some(members(self.voters[0])));
        disk.append(None);
        disk
    }

    fn gate_actions(&self, me: NodeId, gate: &Gate, actions: &mut Vec<Action>) {
        // A look changes nobody, so nothing is gained by splitting it.
        if self.grain == Grain::Probe && gate.start.is_some() {
            actions.extend(
                self.ids()
                    .filter(|&id| id != me && self.is_up(id))
                    .map(|id| Action::Probe(me, id)),
            );
            actions.push(Action::Survey(me, 0));
        } else {
            let least = self.voters.iter().map(|it| it.len() / 2).min().unwrap();
            let unheard = self.down.iter().fold(1 << me.0, |set, id| set | 1 << id);
            let may_do = |set: &u16| set & unheard == 0 && set.count_ones() as usize >= least;
            let sets = (0..1 << self.ids().count()).filter(may_do);
            actions.extend(sets.map(|set| Action::Survey(me, set)));
        }
    }

    fn change_members(&self, leader: &mut Node) -> Option<()> {
        let present = leader
            .disk
            .membership
            .as_ref()
            .filter(|it| it.since.index < leader.committed)?;
        let plan = self.voters.iter().map(|ids| members(ids));
        let wanted = plan
            .skip_while(|it| it.voters[0] != present.members.voters[0])
            .nth(1);
        let next = present.members.next_step(wanted.as_ref(), |_| true)?;
        leader.disk.append(Some(next));
        Some(())
    }

    fn act(&self, state: &mut State, action: Action) -> Option<()> {
        let cluster = &mut state.cluster;
        match action {
            Action::Write(id) => {
                state.writes += 1;
                cluster.node_mut(id).disk.append(None);
                cluster.decide(id);
            }
            Action::ChangeMembers(id) => {
                self.change_members(cluster.node_mut(id))?;
                cluster.decide(id);
            }
            Action::Stand(leader, is_lucky) => {
                state.elections += 1;
                let node = cluster.node_mut(leader);
                let term = Term {
                    number: node.disk.vote.epoch.term.number + 1,
                    nonce: if is_lucky {
                        100 + state.elections
                    } else {
                        100 - state.elections
                    },
                };
                node.committed = 0;
                node.count_under(Vote {
                    epoch: Epoch { term, leader },
                    is_elected: false,
                });
                cluster.decide(leader);
            }
            Action::Call(caller, callee) => {
                let answer = cluster.call(caller, callee)?;
                cluster.deliver(answer);
            }
            Action::CallAndHoldAnswer(caller, callee) => {
                state.late_answers += 1;
                state.held = Some(cluster.call(caller, callee)?);
            }
            Action::DeliverHeldAnswer => cluster.deliver(state.held.take()?),
            Action::Restart(id, fate) => {
                state.restarts += 1;
                let node = cluster.node_mut(id);
                let marked = (node.disk.clone(), node.intact_since);
                if matches!(fate, Fate::Copied | Fate::Replaced) {
                    node.left_behind = Some(marked.clone());
                }
                let found = match fate {
                    Fate::Whole | Fate::Copied => (marked.0, None),
                    Fate::Wiped | Fate::Replaced => (Disk::default(), None),
                    Fate::RolledBack => (self.first_disk(), None),
                    Fate::Marked => marked,
                    Fate::Returned => node.left_behind.take()?,
                };
                node.restart(found);
                let lost = cluster.nodes.iter().filter(|node| node.is_lost);
                (lost.count() <= self.lost_disks).then_some(())?;
            }
            Action::Probe(asker, peer) => {
                let is_first =
                    matches!(&cluster.node(asker).phase, Phase::Gate(it, _) if it.told.is_empty());
                let report = cluster.probe(asker, peer)?;
                // Nothing is copied from this survey, so states need not differ in what it shows.
                if is_first && self.bug != Some(Bug::AskOnce) {
                    report.vote = Vote::default();
                    report.starts = report.starts.iter().filter(|it| it.0 == asker).collect();
                    let since = report.membership.as_ref().map(|it| it.since);
                    report.history.truncate(LogId::length(since).max(2));
                }
            }
            Action::Survey(asker, set) => loop {
                for peer in self.ids().filter(|id| set >> id.0 & 1 == 1) {
                    cluster.probe(asker, peer);
                }
                cluster.conclude(asker)?;
                if self.grain != Grain::Gate || !cluster.node(asker).is_at_gate() {
                    break;
                }
            },
        }
        Some(())
    }
}

impl Model for Bounds {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        let node = Arc::new(Node {
            disk: self.first_disk(),
            phase: Phase::Follower,
            process: 100,
            start: Start::default(),
            intact_since: Some(Origin::default()),
            left_behind: None,
            committed: 0,
            is_lost: false,
        });
        let nodes = self.ids().map(|_| node.clone()).collect();
        let mut cluster = Cluster {
            nodes,
            commits: [].into(),
        };
        let leader = cluster.node_mut(NodeId(0));
        leader.count_under(leader.disk.vote);
        leader.committed = leader.disk.history.length();
        let mut state = State {
            cluster,
            held: None,
            restarts: 0,
            elections: 0,
            writes: 0,
            late_answers: 0,
        };
        for &action in self.opening {
            state = self.next_state(&state, action).unwrap_or(state);
        }
        vec![state]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        let nodes = self.ids().zip(&state.cluster.nodes);
        for (me, node) in nodes.filter(|it| self.is_up(it.0)) {
            if let Phase::Gate(gate, _) = &node.phase {
                self.gate_actions(me, gate, actions);
            } else if node.leads() {
                actions.extend((state.writes < self.writes).then_some(Action::Write(me)));
                actions.extend((self.voters.len() > 1).then_some(Action::ChangeMembers(me)));
            } else if state.elections < self.elections && self.candidates.contains(&me.0) {
                actions.push(Action::Stand(me, true));
                actions.extend((state.elections > 0).then_some(Action::Stand(me, false)));
            }
            if let Phase::Counting(..) = node.phase {
                let may_hold = state.held.is_none() && state.late_answers < self.late_answers;
                let peers = node.disk.members().addresses.keys();
                for &id in peers.filter(|&&id| id != me && self.is_up(id)) {
                    actions.push(Action::Call(me, id));
                    actions.extend(may_hold.then_some(Action::CallAndHoldAnswer(me, id)));
                }
            }
        }
        actions.extend(state.held.as_ref().map(|_| Action::DeliverHeldAnswer));
        if let Some(&id) = self.restarts.get(state.restarts) {
            let usual = [Fate::Whole, Fate::Wiped, Fate::RolledBack];
            let fates = self.fates.get(state.restarts).copied().unwrap_or(&usual);
            actions.extend(fates.iter().map(|&it| Action::Restart(NodeId(id), it)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        plant(self.bug);
        let mut next = state.clone();
        self.act(&mut next, action)?;
        let mut classes = BTreeMap::<_, Vec<_>>::new();
        for id in self.ids().filter(|id| {
            !self.restarts.contains(&id.0) && !self.candidates.contains(&id.0) && id.0 != 0
        }) {
            let seats = Vec::from_iter(self.voters.iter().map(|it| it.contains(&id.0)));
            classes.entry((seats, self.is_up(id))).or_default().push(id);
        }
        classes
            .values()
            .for_each(|class| symmetry::sort(&mut next, class));
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(SAFETY, |_, state| !state.cluster.has_lost_a_commit()),
            Property::<Self>::sometimes(
                "all recover, and a new leader commits",
                |bounds, state| {
                    let Cluster { nodes, commits } = &state.cluster;
                    state.restarts == bounds.restarts.len()
                        && (bounds.ids().zip(nodes))
                            .all(|(id, node)| !bounds.is_up(id) || !node.is_at_gate())
                        && commits.iter().any(|entry| entry.epoch.term.number > 0)
                        && nodes
                            .iter()
                            .any(|it| *it.disk.members() == members(bounds.voters.last().unwrap()))
                },
            ),
        ]
    }
}
