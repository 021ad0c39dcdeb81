//! The algebra of entanglers, spelt in lemmas: an entangler is a CNOT with whatever local Cliffords
//! stand around it.
//!
//! Two neighbours on a wire commute if they keep the same axis there. Otherwise their exchange
//! *spawns* a third entangler between their far ends. Two entanglers on the same two wires *fuse*.

use super::fabric::{End, Fabric};
use super::lemmas::Lemma;
use super::sort::Axis;
use super::sort::Sort;

/// The first ports of three CNOTs in a row that exchange their wires.
pub(super) type Swap = [End; 3];

/// What is left of two entanglers on the same wires. The swap comes last.
pub(super) struct Fused {
    pub entangler: Option<End>,
    pub swap: Option<Swap>,
}

/// An end and its neighbour in that direction, the earlier first.
#[inline]
fn in_time(end: End, neighbour: End, forwards: bool) -> [End; 2] {
    if forwards {
        [end, neighbour]
    } else {
        [neighbour, end]
    }
}

impl Fabric<'_> {
    /// Takes `end` past its neighbour, which keeps the same axis.
    pub fn commute(&mut self, end: End, forwards: bool) {
        let ends = in_time(end, self.beside(end, forwards), forwards);
        debug_assert!(self.agrees(ends[0], ends[1], true));
        if self.axis(ends[0]) != self.axis(ends[1]) {
            ends.iter().for_each(|&end| self.face(end, Axis::Z));
        }
        self.clear(ends);
        let lemma = match ends.map(|end| self.sort(end) == Sort::Rotation) {
            [true, true] => Lemma::RzPastRz,
            [true, false] => Lemma::RzPastControl,
            [false, true] => Lemma::ControlPastRz,
            _ if self.axis(end) == Axis::Z => Lemma::ControlPastControl,
            _ => Lemma::TargetPastTarget,
        };
        self.apply(lemma, &ends);
    }

    /// Takes `end` past the entangler beside it. A spawn goes just before both far ends, or just after
    /// them, and this returns its end on the far wire of the entangler that was passed.
    pub fn cross(&mut self, end: End, forwards: bool, is_spawn_later: bool) -> Option<End> {
        let other = self.beside(end, forwards);
        if self.agrees(end, other, forwards) {
            self.commute(end, forwards);
            return None;
        }
        let ends = in_time(end, other, forwards);
        match ends.map(|end| self.axis(end)) {
            [Axis::Z, Axis::Z] => {
                self.clear(ends);
                self.face(end, Axis::X);
            }
            [Axis::X, Axis::X] => {
                let is_twisted = self.carried(Axis::X, [end, other], forwards) == Axis::Y;
                self.face(if is_twisted { other } else { end }, Axis::Z);
            }
            _ => {}
        }
        self.clear(ends);
        // The spawn's control is beside the far end of the entangler whose target was in the way.
        let is_target_early = self.axis(ends[0]) == Axis::X;
        let spawn = match is_target_early {
            true => self.apply(Lemma::TargetPastControl, &ends)[0],
            false => self.apply(Lemma::ControlPastTarget, &ends)[1],
        };
        if is_spawn_later == is_target_early {
            self.commute(spawn, is_spawn_later);
        }
        if is_spawn_later {
            self.commute(spawn.far(), true);
        }
        Some(if self.axis(other) == Axis::X {
            spawn
        } else {
            spawn.far()
        })
    }

    /// Whether `end` comes before `other` on their wire.
    pub fn is_before(&self, end: End, other: End) -> bool {
        let mut fronts = [end, other];
        loop {
            for (at, goal) in [other, end].into_iter().enumerate() {
                if self.sort(fronts[at]) == Sort::Edge && fronts[at] != [end, other][at] {
                    return at == 1;
                }
                fronts[at] = self.beside(fronts[at], true);
                if fronts[at] == goal {
                    return at == 0;
                }
            }
        }
    }

    /// Moves whichever end is behind the other in that direction up to it, past ends that agree with
    /// it. Returns both, the earlier first.
    pub fn gather(&mut self, [one, other]: [End; 2], forwards: bool) -> [End; 2] {
        let ends = in_time(one, other, self.is_before(one, other));
        let [behind, ahead] = in_time(ends[0], ends[1], forwards);
        while self.beside(behind, forwards) != ahead {
            self.commute(behind, forwards);
        }
        ends
    }

    /// Makes neighbours of two entanglers on the same wires, in the order of their far ends. They agree on
    /// this wire. Returns the ends, the earlier first.
    pub fn line_up(&mut self, ends: [End; 2], forwards: bool) -> [End; 2] {
        let order = self.gather(ends.map(End::far), forwards).map(End::far);
        if self.gather(ends, forwards) != order {
            self.commute(order[0], false);
        }
        order
    }

    /// Lines two such entanglers up and fuses them. Returns what is left, by its end on this wire.
    pub fn join(&mut self, ends: [End; 2], forwards: bool) -> Option<End> {
        let (wire, ends) = (self.wire(ends[0]), self.line_up(ends, forwards));
        let entangler = self.fuse(ends).entangler?;
        self.end_on(entangler, wire)
    }

    /// Fuses two entanglers that are neighbours on both wires, given by their ends on one, in time order.
    pub(super) fn fuse(&mut self, ends: [End; 2]) -> Fused {
        let mut wires = [ends, ends.map(End::far)];
        let agree = wires.map(|[early, late]| self.agrees(early, late, true));
        if agree == [false, true] {
            wires.reverse();
        }
        let [[early, late], far] = wires;
        if agree[0] != agree[1] {
            self.face(early, Axis::Z);
        }
        let is_opposed = agree == [false; 2];
        let axis = self.axis(if is_opposed { early.far() } else { early });
        self.face(late, axis);
        wires.into_iter().for_each(|ends| self.clear(ends));
        let (entangler, swap) = if is_opposed {
            let [entangler, a, b, c, ..] = self.apply(Lemma::MakeSwap, &[early, late]);
            (Some(entangler), Some([a, b, c]))
        } else if agree == [true; 2] {
            self.apply(Lemma::CancelCnots, &[early, late]);
            (None, None)
        } else {
            let left = [early, self.next(far[0], true), late];
            (Some(self.apply(Lemma::MergeCnots, &left)[1]), None)
        };
        Fused { entangler, swap }
    }

    /// Puts two entanglers that cancel just before an entangler. On the wire of `end` they keep `axis`, as seen
    /// from there, and on the other what the entangler keeps. Returns their ends on this wire.
    pub fn insert_pair(&mut self, end: End, mut axis: Axis) -> [End; 2] {
        if axis == self.axis(end) {
            let [a, b, ..] = self.apply(Lemma::InsertAlike, &[end]);
            return [a, b].map(|first| if axis == Axis::Z { first } else { first.far() });
        }
        if self.axis(end) == Axis::Z {
            self.face(end, Axis::X);
            axis = Sort::Hadamard.carry(axis);
        }
        if axis == Axis::Y {
            self.apply(Lemma::Twist, &[end]);
        }
        let [_, a, b, ..] = self.apply(Lemma::InsertSkew, &[end]);
        [a.far(), b.far()]
    }

    /// Makes two entanglers that cancel keep `axis`, as seen from the first of their ends on one wire.
    pub(super) fn aim(&mut self, pair: [End; 2], axis: Axis) -> [End; 2] {
        if self.axis(pair[0]) == axis {
            return pair;
        }
        let new = self.insert_pair(pair[0], axis);
        self.fuse(pair);
        new
    }

    /// Splits an entangler in two that keep the other two axes at `end`, the earlier of them `axis`.
    pub fn fork(&mut self, end: End, axis: Axis) -> [End; 2] {
        let [early, late] = self.insert_pair(end, axis);
        let late = self.join([late.far(), end.far()], true);
        [early, late.expect("the axes differ").far()]
    }

    /// Takes an entangler past the rotation after it, which keeps another axis. That moves the rotation to
    /// the far wire, between two new entanglers. Returns their ends there.
    pub fn sprout(&mut self, end: End) -> [End; 2] {
        let rotation = self.beside(end, true);
        self.face(end, Axis::X);
        self.clear([end, rotation]);
        let [early, _, late, ..] = self.apply(Lemma::Sprout, &[end, rotation]);
        [early.far(), late.far()]
    }
}
