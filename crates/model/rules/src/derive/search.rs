//! Best-first search from both sides of an equality, for a circuit that both reach.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashMap};

use super::commutation::{MAX_LENGTH, Set, all, descendants, members, with_ancestors};
use super::index::{Index, Matched, instantiate, taken};
use super::{Deriver, Reading};
use crate::Pattern;
use crate::normal::Sides;

/// How many gates more than its parent a circuit may have, unless a definition adds them.
const MAX_GROWTH: usize = 6;
/// A rule that matches so many gates, as those of Toffolis do, fits in few places. So it may double
/// them in a search's first move, and what it makes is looked at next.
const LONG_RULE: usize = 15;

/// A rule's use on a circuit in its canonical order.
#[derive(Clone)]
pub(super) struct Move {
    pub reading: Reading,
    pub matched: Vec<Matched>,
    /// The gates that stay before the right side. All others come after it.
    pub before: Set,
}

struct State {
    gates: Vec<Pattern>,
    side: usize,
    depth: usize,
    parent: Option<(usize, Move)>,
}

struct Search<'a> {
    deriver: &'a Deriver<'a>,
    may_climb: bool,
    states: Vec<State>,
    /// By the hash of its gates. Two that meet are compared in full.
    seen: FxHashMap<u64, usize>,
    /// For each side, the states to go on from, by their promise.
    open: [BinaryHeap<(Reverse<usize>, usize)>; 2],
    /// For each side, its least state so far, which the other side heads for.
    least: [(usize, usize); 2],
    /// The two ends of the shortest path found.
    meeting: Option<[usize; 2]>,
}

/// The moves that lead from each side to one circuit. Where a library has thousands of rules, most
/// of them climb. So the first search takes none that adds weight, and goes much deeper for it.
pub(super) fn meet(
    deriver: &Deriver,
    index: &Index,
    sides: &Sides,
    budget: &mut usize,
) -> Option<[Vec<Move>; 2]> {
    let mut level = budget.div_ceil(2);
    *budget -= level;
    let paths = meet_by(deriver, index, sides, false, &mut level);
    *budget += level;
    paths.or_else(|| meet_by(deriver, index, sides, true, budget))
}

fn meet_by(
    deriver: &Deriver,
    index: &Index,
    sides: &Sides,
    may_climb: bool,
    budget: &mut usize,
) -> Option<[Vec<Move>; 2]> {
    let mut search = Search {
        deriver,
        may_climb,
        states: Vec::new(),
        seen: FxHashMap::default(),
        open: Default::default(),
        least: [(usize::MAX, 0); 2],
        meeting: None,
    };
    for (side, gates) in sides.iter().enumerate() {
        search.reach(State {
            gates: deriver.commutation.canonical(gates.iter().copied()),
            side,
            depth: 0,
            parent: None,
        });
    }
    for side in [0, 1].into_iter().cycle() {
        if search.meeting.is_some() || *budget == 0 || search.open.iter().all(BinaryHeap::is_empty)
        {
            break;
        }
        if let Some((_, state)) = search.open[side].pop() {
            *budget = budget.saturating_sub(1 + search.expand(index, state));
        }
    }
    Some(search.meeting?.map(|end| search.path(end)))
}

impl Search<'_> {
    /// Reaches all that one move makes of a state, and says how many circuits those are.
    fn expand(&mut self, index: &Index, parent: usize) -> usize {
        let (deriver, commutation) = (self.deriver, &self.deriver.commutation);
        let State { side, depth, .. } = self.states[parent];
        let gates = self.states[parent].gates.clone();
        let (ancestors, mut count) = (commutation.ancestors(&gates), 0);
        index.matches(commutation, (&gates, &ancestors), |reading, matched| {
            let [left, right] = deriver.sides(reading);
            if !self.may_climb && self.weight(right) > self.weight(left) {
                return;
            }
            let growth = right.len().saturating_sub(left.len());
            let is_unfolding = left.len() == 1 && !deriver.header.is_declared(left[0].kind);
            let is_leap = depth == 0 && left.len() >= LONG_RULE.max(growth);
            let is_modest = growth <= MAX_GROWTH || is_unfolding || is_leap;
            let is_short = gates.len() + growth <= MAX_LENGTH && is_modest;
            let Some(made) = is_short
                .then(|| instantiate([left, right], matched))
                .flatten()
            else {
                return;
            };
            let taken = taken(matched);
            let earlier = with_ancestors(taken, &ancestors) & !taken;
            let free = all(gates.len()) & !(taken | earlier | descendants(taken, &ancestors));
            // A gate that could pass the left side may not pass the right. It goes after, or before.
            let blocked = commutation.blocked(&gates, free, &made);
            let other_choice =
                (blocked != 0).then(|| with_ancestors(earlier | blocked, &ancestors));
            for before in [earlier].into_iter().chain(other_choice) {
                let after = all(gates.len()) & !(before | taken);
                let part = |set| members(set).map(|at| gates[at]);
                let matched = matched.to_vec();
                count += 1;
                self.reach(State {
                    gates: commutation
                        .canonical(part(before).chain(made.clone()).chain(part(after))),
                    side,
                    depth: depth + 1,
                    parent: Some((
                        parent,
                        Move {
                            reading,
                            matched,
                            before,
                        },
                    )),
                });
            }
        });
        count
    }

    fn reach(&mut self, state: State) {
        let (number, side) = (self.states.len(), state.side);
        let spread = |gate: &Pattern| (*gate, gate.angle.constant >> 56);
        let hash = FxBuildHasher.hash_one(Vec::from_iter(state.gates.iter().map(spread)));
        let known = *self.seen.entry(hash).or_insert(number);
        if known != number {
            let other = &self.states[known];
            let length = |[a, b]: [usize; 2]| self.states[a].depth + self.states[b].depth;
            let is_shortest =
                (self.meeting).is_none_or(|ends| state.depth + other.depth < length(ends));
            if other.side != side && other.gates == state.gates && is_shortest {
                self.meeting = Some([[number, known], [known, number]][side]);
                self.states.push(state);
            }
            return;
        }
        let weight = self.weight(&state.gates);
        self.least[side] = self.least[side].min((weight, number));
        let goal = self.states.get(self.least[1 - side].1);
        let distance = goal.map_or(0, |goal| self.distance(&state.gates, &goal.gates));
        let is_long = |(_, last): &(usize, Move)| last.matched.len() >= LONG_RULE;
        let promise = match state.depth == 1 && state.parent.as_ref().is_some_and(is_long) {
            true => 0,
            false => weight + 2 * distance + 3 * state.depth,
        };
        self.open[side].push((Reverse(promise), number));
        self.states.push(state);
    }

    /// Two-qubit gates weigh more, and a defined gate more than its body.
    fn weight(&self, gates: &[Pattern]) -> usize {
        let weight = |gate: &Pattern| match self.deriver.header.is_declared(gate.kind) {
            true => 1 + gate.arity(),
            false => 10 * gate.arity(),
        };
        gates.iter().map(weight).sum()
    }

    /// How many gates are left of two circuits without what both start or end with, plus those of
    /// them that only one holds.
    fn distance(&self, one: &[Pattern], other: &[Pattern]) -> usize {
        let sides = [one, other];
        let ancestors = sides.map(|gates| self.deriver.commutation.ancestors(gates));
        let mut left = sides.map(|gates| all(gates.len()));
        loop {
            let firsts = |side: usize, left: Set| {
                let ancestors = &ancestors[side];
                members(left).filter(move |&at| ancestors[at] & left == 0)
            };
            let lasts = |side: usize, left: Set| {
                members(left & !members(left).fold(0, |set, at| set | ancestors[side][at]))
            };
            let shared = (firsts(0, left[0]))
                .find_map(|a| Some([a, firsts(1, left[1]).find(|&b| one[a] == other[b])?]))
                .or_else(|| {
                    let others = Vec::from_iter(lasts(1, left[1]));
                    lasts(0, left[0])
                        .find_map(|a| Some([a, *others.iter().find(|&&b| one[a] == other[b])?]))
                });
            let Some([a, b]) = shared else { break };
            left = [left[0] ^ 1 << a, left[1] ^ 1 << b];
        }
        let unshared = (left[0].count_ones() + left[1].count_ones()) as usize;
        let mut unpaired = unshared;
        for a in members(left[0]) {
            if let Some(b) = members(left[1]).find(|&b| one[a] == other[b]) {
                left[1] ^= 1 << b;
                unpaired -= 2;
            }
        }
        unshared + unpaired
    }

    fn path(&self, mut state: usize) -> Vec<Move> {
        let mut moves = Vec::new();
        while let Some((parent, last)) = &self.states[state].parent {
            moves.push(last.clone());
            state = *parent;
        }
        moves.reverse();
        moves
    }
}
