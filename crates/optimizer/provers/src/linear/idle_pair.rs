//! Making an entry that the residual lacks, as one of an *idle pair*: two equal CNOTs in a row.
//!
//! No step can put a gate on two wires that nothing joins. But any CNOT can spawn an idle pair, and
//! since that does nothing, each of its ends can slide anywhere. Only its control has rules for that, so
//! the pair is reversed halfway. An edge is named here by the end that it leads into.

use regraft_rules::{Library, RuleIx};
use regraft_tile::faces::ByFace;
use regraft_tile::recorder::Name;

use super::net::{End, Mark};
use super::{Prover, Unproved};
use crate::rules::GadgetRules;

pub(super) struct IdlePairRules {
    /// By the side of the CNOT that has the pair's control before it.
    spawn: [RuleIx; 2],
    /// The control goes from before that side of a CNOT to before the other.
    across: [RuleIx; 2],
    /// It passes a gate, forwards and backwards.
    past: ByFace<Option<[RuleIx; 2]>>,
}

impl IdlePairRules {
    pub fn find(library: &Library, kinds: GadgetRules) -> Option<Self> {
        let mut past = ByFace::new(library, None);
        for (face, name) in [
            ((kinds.hadamard?, 0), "h"),
            ((kinds.flip?.0, 0), "x"),
            ((kinds.rz, 0), "rz"),
            ((kinds.cnot, 0), "control"),
            ((kinds.cnot, 1), "target"),
        ] {
            let names = [
                format!("idle_pair_past_{name}"),
                format!("{name}_past_idle_pair"),
            ];
            *past.entry(face) = Some(library.needs([&names[0], &names[1]])?);
        }
        Some(Self {
            spawn: library.needs(["spawn_idle_pair", "spawn_opposed_idle_pair"])?,
            across: library.needs(["idle_pair_slides_control", "idle_pair_slides_target"])?,
            past,
        })
    }
}

/// A breadth-first search among the edges.
#[derive(Default)]
pub(super) struct Paths {
    /// For each edge: the search that last reached it, and from where.
    reached: Vec<(u32, End)>,
    search: u32,
    queue: Vec<End>,
}

impl Prover<'_> {
    /// Adds two equal entries, and returns the first.
    pub(super) fn idle_pair(&mut self, wires: [u32; 2]) -> Result<Name, Unproved> {
        let marks = [(wires[0], Mark::Front), (wires[1], Mark::Middle)];
        let marks = marks.map(|(wire, mark)| self.net.mark(wire, mark));
        let mut path =
            (self.path(marks.map(|mark| self.edge_after(mark)))).ok_or(Unproved::Disjoint)?;
        let crossing = path
            .iter()
            .position(|&edge| self.net.wire(edge) != wires[1]);
        let (to_target, to_control) = path.split_at_mut(crossing.ok_or(Unproved::Differs)?);
        to_target.reverse();
        let (spawn, cnot) = (self.own.idle.spawn, to_target[0].gate());
        let pair @ [first, second] = [(); 2].map(|()| self.net.add(self.own.kinds.cnot, wires));
        if let [_] = to_target {
            (self.net.recorder).apply(spawn[to_control[0].side()], cnot, &[first, second, cnot]);
        } else {
            (self.net.recorder).apply(spawn[to_target[0].side()], cnot, &[first, second, cnot]);
            self.walk(pair, to_target)?;
            let spent = self.net.add(self.own.kinds.cnot, wires);
            (self.net.recorder).apply(spawn[1], first, &[first, second, spent]);
            self.net.recorder.apply(self.own.cancel[1], spent, &[]);
        }
        self.walk(pair, to_control)?;
        for (side, mark) in marks.into_iter().enumerate() {
            for gate in [second, first] {
                self.net.insert_after(End::new(gate, side), mark);
            }
        }
        Ok(first)
    }

    /// Whether `end` is a gate's, or else closes its wire.
    fn is_edge(&self, end: End) -> bool {
        !self.net.is_mark(end) || end == self.net.mark(self.net.wire(end), Mark::Ends)
    }

    fn edge_after(&self, mut end: End) -> End {
        loop {
            end = self.net.next(end);
            if self.is_edge(end) {
                return end;
            }
        }
    }

    /// The edges that a pair's control can slide to: forwards, backwards and across.
    fn slides(&self, edge: End) -> [Option<End>; 3] {
        let can_pass = |end| {
            self.own
                .idle
                .past
                .get(self.net.face(end))
                .is_some_and(Option::is_some)
        };
        let earlier = std::iter::successors(Some(edge), |&end| Some(self.net.previous(end)));
        let earlier = earlier.skip(1).find(|&end| self.is_edge(end));
        [
            can_pass(edge).then(|| self.edge_after(edge)),
            earlier.filter(|&end| can_pass(end)),
            (self.net.face(edge).0 == self.own.kinds.cnot).then(|| edge.far()),
        ]
    }

    /// A shortest way from the second edge to the first.
    fn path(&mut self, [start, goal]: [End; 2]) -> Option<Vec<End>> {
        let mut paths = std::mem::take(&mut self.paths);
        paths.reached.resize(self.net.end_count(), (0, start));
        paths.search += 1;
        paths.reached[start.index()].0 = paths.search;
        paths.queue.clear();
        paths.queue.push(start);
        let mut taken = 0;
        while paths.reached[goal.index()].0 != paths.search {
            let edge = *paths.queue.get(taken)?;
            taken += 1;
            for next in self.slides(edge).into_iter().flatten() {
                if paths.reached[next.index()].0 != paths.search {
                    paths.reached[next.index()] = (paths.search, edge);
                    paths.queue.push(next);
                }
            }
        }
        let back = |&edge: &End| (edge != start).then(|| paths.reached[edge.index()].1);
        let path = std::iter::successors(Some(goal), back).collect();
        self.paths = paths;
        Some(path)
    }

    /// Slides the pair's control along `edges`.
    fn walk(&mut self, [first, second]: [Name; 2], edges: &[End]) -> Result<(), Unproved> {
        let rules = &self.own.idle;
        for (&from, &to) in edges.iter().zip(&edges[1..]) {
            let past = |end| rules.past.get(self.net.face(end)).copied().flatten();
            let past = |end| past(end).ok_or(Unproved::LacksRules);
            let (rule, anchor, made) = match self.slides(from).map(|next| next == Some(to)) {
                [true, ..] => (past(from)?[0], first, [from.gate(), first, second]),
                [_, true, _] => (past(to)?[1], to.gate(), [first, second, to.gate()]),
                _ => (rules.across[from.side()], first, [first, second, to.gate()]),
            };
            self.net.recorder.apply(rule, anchor, &made);
        }
        Ok(())
    }
}
