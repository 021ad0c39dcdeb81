//! Taking a control off two Toffolis, where all that stands between them has that control too.
//!
//! Controlling a circuit gate by gate turns each CNOT into a Toffoli. But where the control is 0
//! nothing happens between two equal ones, so they may as well both act there. The first splits into a
//! CNOT and a Toffoli with an *open* control, which commutes with every gate that has the closed one,
//! and joins the second.

use crate::toffoli::atom::{Atom, Leg, Name, Shape};
use crate::toffoli::net::Net;

/// The most legs between the two Toffolis on one wire.
const MAX_BETWEEN: usize = 256;
/// By the leg of the open Toffoli, and by the rotations in the word before the CNOT.
const PAST_CNOT: [[&str; 4]; 2] = [
    [
        "open_control_past_cx_0",
        "open_control_past_cx_1",
        "open_control_past_cx_2",
        "open_control_past_cx_3",
    ],
    [
        "open_target_past_cx_0",
        "open_target_past_cx_1",
        "open_target_past_cx_2",
        "open_target_past_cx_3",
    ],
];
const PAST_TOFFOLI: [&str; 2] = ["open_control_past_toffoli", "open_target_past_toffoli"];

impl Net {
    /// The leg on `wire` of an atom that does nothing while that wire is 0, but for a rotation.
    fn control_on(&self, atom: Atom, wire: u32) -> Option<Leg> {
        let legs = match atom.shape {
            Shape::Gadget => 2,
            Shape::Cx | Shape::Toffoli => atom.width() - 1,
            _ => 0,
        };
        atom.legs()
            .take(legs)
            .find(|&leg| self.wire_of(leg) == wire)
    }

    /// The next Toffoli like `early`, if the control on `leg` may be needless in both.
    pub fn needless_control(&self, leg: Leg) -> Option<Atom> {
        let (early, wire) = (leg.atom, self.wire_of(leg));
        let next_like = |own: Leg| {
            let mut legs = self.along(own, true).take(MAX_BETWEEN);
            let stop = legs.find(|&other| {
                let is_letter = matches!(other.atom.shape, Shape::Rz | Shape::X | Shape::H);
                let is_controlled =
                    own != leg && (is_letter || self.control_on(other.atom, wire).is_some());
                self.are_alike(early, other.atom) || !(is_controlled || own.commutes_with(other))
            })?;
            self.are_alike(early, stop.atom).then_some(stop.atom)
        };
        let late = next_like(early.target())?;
        early
            .controls()
            .all(|leg| next_like(leg) == Some(late))
            .then_some(late)
    }

    /// Makes CNOTs of two Toffolis, without their control on `wire`.
    pub fn take_control_off(&mut self, early: Atom, late: Atom, wire: u32) -> Option<()> {
        self.lead_with(early, wire)?;
        self.lead_with(late, wire)?;
        let [first, last] = [early, late].map(|atom| self.fresh(Shape::Cx, self.time(atom.first)));
        let open = self.fresh(Shape::Toffoli, 0);
        self.rewrite("split_toffoli", &[early], &[first, open])?;
        for index in [1, 2] {
            while self.pass_next(open.leg(index), late)? {}
        }
        self.bring(open.leg(0), late.leg(0), false)?;
        self.rewrite("join_toffoli", &[open, late], &[last])
    }

    /// Takes a leg of the open Toffoli past the next wide atom, unless that is `late`.
    fn pass_next(&mut self, leg: Leg, late: Atom) -> Option<bool> {
        let (open, wire) = (leg.atom, self.wire_of(leg.atom.leg(0)));
        let word = self.shorten(self.beside(leg.end(true), true))?;
        let next = self.along(leg, true).nth(word.len())?;
        let control = self.control_on(next.atom, wire);
        let is_plain = (self.within_reach(leg, true).nth(word.len())).is_some();
        match (control, next.atom.shape) {
            _ if next.atom == late => return self.bring(leg, next, false).map(|()| false),
            (Some(_), Shape::Gadget) if !(is_plain && leg.commutes_with(next)) => {
                if next.index == 0 {
                    self.rewrite("reverse_gadget", &[next.atom], &[next.atom])?;
                }
                self.ungroup(next.atom);
            }
            (Some(_), Shape::Cx) => self.pass_cnot(leg, word, next.atom)?,
            (Some(_), Shape::Toffoli) if !leg.commutes_with(next) => {
                self.bring(leg, next, false)?;
                self.lead_with(next.atom, wire)?;
                self.bring(open.leg(0), next.atom.leg(0), false)?;
                self.rewrite(
                    PAST_TOFFOLI[leg.index - 1],
                    &[open, next.atom],
                    &[next.atom, open],
                )?;
            }
            _ => self.bring(leg, next, true)?,
        }
        Some(true)
    }

    /// The `word` before the CNOT is part of a controlled gate, which a later word completes. So it is
    /// put back after the open Toffoli.
    fn pass_cnot(&mut self, leg: Leg, mut word: Vec<Name>, cnot: Atom) -> Option<()> {
        let (open, wire) = (leg.atom, self.wire_of(leg));
        if let Some(flip) = word.pop_if(|&mut name| self.shape(name) == Shape::X) {
            self.exchange(self.atom(flip).leg(0), cnot.target())?;
        }
        let word = self.padded(&word)?;
        let lemma = PAST_CNOT[leg.index - 1].get(word.len().div_ceil(2))?;
        let mut copy = || Vec::from_iter(word.iter().map(|_| self.fresh(Shape::Rz, 0).first));
        let (before, undone) = (copy(), copy());
        let names = Vec::from_iter(open.names());
        self.bring(open.leg(0), cnot.leg(0), false)?;
        let left = [&names[..], &word, &[cnot.first]].concat();
        self.apply(
            lemma,
            &left,
            &[&before[..], &[cnot.first], &undone, &names, &word].concat(),
        )?;
        self.shorten_after(wire, self.wide_before(cnot.target()))?;
        Some(())
    }

    /// The same word with a rotation on both sides of each Hadamard, and no two in a row.
    fn padded(&mut self, word: &[Name]) -> Option<Vec<Name>> {
        let mut letters = Vec::new();
        for &name in word {
            let mut made = vec![name];
            if self.shape(name) == Shape::H {
                made = vec![
                    self.fresh(Shape::Rz, 0).first,
                    name,
                    self.fresh(Shape::Rz, 0).first,
                ];
                self.apply("pad_h", &[name], &made)?;
            }
            if let Some(&last) = letters.last() {
                self.apply("merge_rz", &[last, made.remove(0)], &[last])?;
            }
            letters.extend(made);
        }
        Some(letters)
    }
}
