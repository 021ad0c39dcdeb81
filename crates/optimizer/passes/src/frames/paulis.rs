//! Taking back the Pauli gates that a compiler has moved through CNOTs.
//!
//! A compiler that resynthesises two-qubit gates may leave an X on a control, or a Z on
//! a target, on the other side of a CNOT. *Crossing* a port with that Pauli undoes it, and *kicks* the
//! CNOT's other port with a Pauli about its own axis. That ties the wires together. So crossings are
//! first chosen along each wire as if kicks came at will, and then the twists again, given the true kicks.

use std::cell::Cell;

use super::gaps::{Gap, Gaps, weigh};
use super::plan::{Choice, lightest, weight};
use super::{Frame, FrameRules};

/// What a crossing and a kick weigh themselves, so that none is made for nothing.
const CROSSING: i32 = 1;
const KICK: i32 = 1;

/// Added to a state if its port is crossed.
pub(super) const CROSSED: usize = 8;

struct Table<'a> {
    rules: &'a FrameRules,
    gaps: &'a Gaps,
    /// For each word, its weight between two states, once that has been asked for.
    weights: Vec<[[Cell<Option<u8>>; 2 * CROSSED]; 2 * CROSSED]>,
}

impl Table<'_> {
    fn weight(&self, gap: &Gap, early: usize, late: usize) -> i32 {
        let known = &self.weights[gap.weights as usize][early][late];
        let word = &self.gaps.weights[gap.weights as usize];
        let weigh = || weigh(self.rules, &word.ops, word.sides, [early, late]).min(255) as u8;
        let weight = known.get().unwrap_or_else(weigh);
        known.set(Some(weight));
        weight.into()
    }
}

/// Gives the frames crossings and new twists, if that leaves lighter words.
pub(super) fn cross(rules: &FrameRules, gaps: &Gaps, frames: &mut [Frame]) {
    let weights = vec![Default::default(); gaps.weights.len()];
    let table = Table {
        rules,
        gaps,
        weights,
    };
    let state = |port: usize, twist: usize, is_crossed: bool| {
        twist + 4 * usize::from(frames[port / 2].is_reversed) + CROSSED * usize::from(is_crossed)
    };
    // After a port, a kick is two more quarters of twist.
    let kicked = |state: usize| state ^ 2;

    let choices = lightest::<8>(gaps, |gap, early, late| {
        let of = |(port, choice): Choice| state(port, choice % 4, choice >= 4);
        let (from, to) = (early.map_or(0, of), late.map_or(0, of));
        let own = if to >= CROSSED { CROSSING } else { 0 };
        let with_kick = KICK + table.weight(gap, early.map_or(from, |_| kicked(from)), to);
        own + with_kick.min(table.weight(gap, from, to))
    });
    let is_crossed = |port: usize| choices[port] >= 4;
    let between = |gap: &Gap, early: Option<Choice>, late: Option<Choice>| {
        let of = |(port, twist): Choice| state(port, twist, is_crossed(port));
        let from = early.map(|it| {
            if is_crossed(it.0 ^ 1) {
                kicked(of(it))
            } else {
                of(it)
            }
        });
        table.weight(gap, from.unwrap_or(0), late.map_or(0, of))
    };
    let twists = lightest::<4>(gaps, between);

    let before = weight(
        gaps,
        |port| frames[port / 2].twists[port % 2].into(),
        |gap, early, late| {
            let of = |(port, twist): Choice| state(port, twist, false);
            table.weight(gap, early.map_or(0, of), late.map_or(0, of))
        },
    );
    if weight(gaps, |port| twists[port], between) < before {
        for (frame, port) in frames.iter_mut().zip((0..).step_by(2)) {
            frame.twists = [port, port + 1].map(|port| twists[port] as u8);
            frame.crossings = [port, port + 1].map(is_crossed);
        }
    }
}
