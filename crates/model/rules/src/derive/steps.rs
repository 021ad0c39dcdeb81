//! Spells the moves that a search has found as steps, with the swaps and turns that they need.

use super::commutation::{Set, all, members, share_a_wire, turned};
use super::index::{Matched, instantiate, taken};
use super::search::Move;
use super::{Derivation, Deriver, Reading};
use crate::Pattern;
use crate::normal::Sides;

/// One side of an equality, as the steps so far have left it.
struct Side<'a> {
    deriver: &'a Deriver<'a>,
    /// In time order, each with the number by which steps name it.
    gates: Vec<(Pattern, u32)>,
    numbered: u32,
    steps: Vec<(Reading, u32)>,
}

pub(super) fn spell(deriver: &Deriver, sides: &Sides, paths: &[Vec<Move>; 2]) -> Derivation {
    let [mut left, right] = [0, 1].map(|at| {
        let mut side = Side {
            deriver,
            gates: sides[at].iter().copied().zip(0..).collect(),
            numbered: sides[at].len() as u32,
            steps: Vec::new(),
        };
        paths[at].iter().for_each(|next| side.make(next));
        side
    });
    let mut places = vec![0; left.gates.len()];
    for (own, theirs) in left
        .canonical_order()
        .into_iter()
        .zip(right.canonical_order())
    {
        places[own] = theirs;
    }
    left.sort(places);
    (right.gates.iter().enumerate()).for_each(|(at, (gate, _))| left.orient(at, gate));
    Derivation([left.steps, right.steps])
}

impl Side<'_> {
    fn upright(&self) -> Vec<Pattern> {
        let gates = self.gates.iter();
        gates
            .map(|&(gate, _)| self.deriver.commutation.upright(gate))
            .collect()
    }

    fn canonical_order(&self) -> Vec<usize> {
        self.deriver
            .commutation
            .least_order(&self.upright())
            .collect()
    }

    fn make(
        &mut self,
        Move {
            reading,
            matched,
            before,
        }: &Move,
    ) {
        let (order, gates) = (self.canonical_order(), self.upright());
        let matched: Vec<Matched> = matched
            .iter()
            .map(|&(at, gate)| (order[at], gate))
            .collect();
        let ancestors = self.deriver.commutation.ancestors(&gates);
        let made = instantiate(self.deriver.sides(*reading), &matched).expect("it has matched");
        let (taken, earlier): (Set, Set) = (
            taken(&matched),
            members(*before).map(|at| 1 << order[at]).sum(),
        );
        let blocked = self
            .deriver
            .commutation
            .blocked(&gates, all(gates.len()), &made);
        // A gate that may go either way goes where it passes fewer others.
        let (mut later, mut places): (Set, _) = (0, Vec::new());
        for (at, gate) in gates.iter().enumerate() {
            let met = |set: Set| {
                members(set)
                    .filter(|&other| share_a_wire(gate, &gates[other]))
                    .count()
            };
            let before: Set = (1 << at) - 1;
            let is_later = ancestors[at] & (taken | later) != 0
                || blocked >> at & 1 == 1
                || met(taken & !before) + met(earlier & !before) < met((taken | later) & before);
            places.push(match matched.iter().position(|&(other, _)| other == at) {
                Some(place) => 1 + place,
                None if is_later && earlier >> at & 1 == 0 => usize::MAX,
                None => 0,
            });
            later |= Set::from(places[at] == usize::MAX) << at;
        }
        let first = places.iter().filter(|&&place| place == 0).count();
        self.sort(places);
        (first..)
            .zip(&matched)
            .for_each(|(at, (_, gate))| self.orient(at, gate));
        self.replace(*reading, first..first + matched.len(), made);
    }

    /// Brings the gates into the order of their `places`, which no two that are fixed may break.
    fn sort(&mut self, mut places: Vec<usize>) {
        for next in 1..places.len() {
            let mut at = next;
            while at > 0 && places[at - 1] > places[at] {
                self.exchange(at - 1);
                places.swap(at - 1, at);
                at -= 1;
            }
        }
    }

    /// Exchanges the gate at `at` with the next.
    fn exchange(&mut self, at: usize) {
        let commutation = &self.deriver.commutation;
        if !share_a_wire(&self.gates[at].0, &self.gates[at + 1].0) {
            return self.gates.swap(at, at + 1);
        }
        if commutation
            .swap(&self.gates[at].0, &self.gates[at + 1].0)
            .is_none()
        {
            (at..at + 2).for_each(|at| self.orient(at, &commutation.upright(self.gates[at].0)));
        }
        let [a, b] = [self.gates[at].0, self.gates[at + 1].0];
        let swap = commutation.swap(&a, &b).expect("the gates commute");
        self.replace(swap, at..at + 2, vec![b, a]);
    }

    /// Turns the gate at `at` round, unless it is `wanted` already.
    fn orient(&mut self, at: usize, wanted: &Pattern) {
        let gate = self.gates[at].0;
        if gate != *wanted {
            let turn = self
                .deriver
                .commutation
                .turn(&gate)
                .expect("it is symmetric");
            self.replace(turn, at..at + 1, vec![turned(gate)]);
        }
    }

    fn replace(&mut self, reading: Reading, taken: std::ops::Range<usize>, made: Vec<Pattern>) {
        self.steps.push((reading, self.gates[taken.start].1));
        let numbers = self.numbered..;
        self.numbered += made.len() as u32;
        self.gates.splice(taken, made.into_iter().zip(numbers));
    }
}
