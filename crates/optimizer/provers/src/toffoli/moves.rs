//! Moving atoms along wires, and cancelling them.

use regraft_rules::MAX_GATES;

use super::atom::{Atom, End, Leg, Name, Part, Shape};
use super::net::Net;
use crate::rules::QUARTER;

/// The most atoms on one wire that are looked past for one that cancels.
const MAX_PASSED: usize = 96;

/// The names of one side of a lemma.
fn side(groups: impl IntoIterator<Item = std::ops::Range<Name>>) -> ([Name; MAX_GATES], usize) {
    let (mut names, mut count) = ([0; MAX_GATES], 0);
    for name in groups.into_iter().flatten() {
        names[count] = name;
        count += 1;
    }
    (names, count)
}

impl Net {
    /// Applies a lemma to whole atoms.
    pub fn rewrite(&mut self, lemma: &'static str, left: &[Atom], right: &[Atom]) -> Option<()> {
        let [left, right] = [left, right].map(|atoms| side(atoms.iter().map(|atom| atom.names())));
        self.apply(lemma, &left.0[..left.1], &right.0[..right.1])
    }

    pub fn wire_of(&self, leg: Leg) -> u32 {
        self.wire(leg.end(false))
    }

    /// The leg that starts at `end`, or with `forwards` false, ends there.
    fn leg_from(&self, end: End, forwards: bool) -> Option<Leg> {
        (self.atom(end.0).legs()).find(|leg| leg.end(!forwards) == end)
    }

    pub fn next_leg(&self, leg: Leg, forwards: bool) -> Option<Leg> {
        self.leg_from(self.beside(leg.end(forwards), forwards)?, forwards)
    }

    /// The legs along the wire from `leg`, nearest first.
    pub fn along(&self, leg: Leg, forwards: bool) -> impl Iterator<Item = Leg> {
        let next = move |&leg: &Leg| self.next_leg(leg, forwards);
        std::iter::successors(next(&leg), next)
    }

    pub fn legs_on(&self, wire: u32) -> impl Iterator<Item = Leg> {
        let first = self.start(wire).and_then(|end| self.leg_from(end, true));
        std::iter::successors(first, |&leg| self.next_leg(leg, true))
    }

    /// The legs that `leg` can be brought next to, nearest first.
    pub fn within_reach(&self, leg: Leg, forwards: bool) -> impl Iterator<Item = Leg> {
        let next = move |&last: &Leg| {
            let can_pass = last == leg || leg.commutes_with(last);
            can_pass.then(|| self.next_leg(last, forwards))?
        };
        std::iter::successors(next(&leg), next)
    }

    /// Puts the part `late` before the part `early`, which it follows directly.
    pub fn exchange_parts(&mut self, early: (Part, Name), late: (Part, Name)) -> Option<()> {
        if (early.0, late.0) == (Part::X, Part::X) {
            self.swap_names(early.1, late.1);
            return Some(());
        }
        let [first, second] = [early, late].map(|(part, name)| name..name + part.gates());
        let (left, count) = side([first.clone(), second.clone()]);
        let lemma = early.0.exchange(late.0)?;
        self.apply(lemma, &left[..count], &side([second, first]).0[..count])
    }

    /// The same for legs.
    pub fn exchange(&mut self, early: Leg, late: Leg) -> Option<()> {
        if self.exchange_whole(early, late).is_some() {
            return Some(());
        }
        for early in early.parts().rev() {
            late.parts()
                .try_for_each(|late| self.exchange_parts(early, late))?;
        }
        Some(())
    }

    /// The same in one step, for the controls of CNOTs and of Toffolis.
    fn exchange_whole(&mut self, early: Leg, late: Leg) -> Option<()> {
        const LEMMAS: [[&str; 3]; 3] = [
            [
                "control_past_control",
                "control_past_first_leg",
                "control_past_second_leg",
            ],
            [
                "first_leg_past_control",
                "first_leg_past_first_leg",
                "first_leg_past_second_leg",
            ],
            [
                "second_leg_past_control",
                "second_leg_past_first_leg",
                "second_leg_past_second_leg",
            ],
        ];
        let kind = |leg: Leg| match (leg.atom.shape, leg.index) {
            (Shape::Cx, 0) => Some(0),
            (Shape::Toffoli, index @ 0..2) => Some(1 + index),
            _ => None,
        };
        let (lemma, [early, late]) = (LEMMAS[kind(early)?][kind(late)?], [early.atom, late.atom]);
        (early != late).then(|| self.rewrite(lemma, &[early, late], &[late, early]))?
    }

    /// Moves `leg` along its wire, whichever way that is, to just after `goal` or just before it.
    pub fn bring(&mut self, leg: Leg, goal: Leg, is_after: bool) -> Option<()> {
        let forwards = {
            let mut ways = [false, true].map(|forwards| self.within_reach(leg, forwards).fuse());
            loop {
                match ways.each_mut().map(Iterator::next) {
                    [None, None] => return None,
                    seen if seen.contains(&Some(goal)) => break seen[1] == Some(goal),
                    _ => {}
                }
            }
        };
        while self.next_leg(leg, !is_after) != Some(goal) {
            let next = self.next_leg(leg, forwards)?;
            match forwards {
                true => self.exchange(leg, next)?,
                false => self.exchange(next, leg)?,
            }
        }
        Some(())
    }

    /// Makes `wire` the first leg of a Toffoli, a gadget or a triad. It must be one of the first two.
    pub fn lead_with(&mut self, atom: Atom, wire: u32) -> Option<()> {
        let lemma = match atom.shape {
            _ if self.wire_of(atom.leg(0)) == wire => return Some(()),
            Shape::Gadget => "reverse_gadget",
            Shape::Triad => "reverse_triad",
            _ => "reverse_toffoli",
        };
        self.rewrite(lemma, &[atom], &[atom])
    }

    /// Whether one undoes the other.
    pub fn are_alike(&self, one: Atom, other: Atom) -> bool {
        let has =
            |ours: usize, theirs| self.wire_of(one.leg(ours)) == self.wire_of(other.leg(theirs));
        let angle = |atom: Atom| atom.rotation().map(|rz| self.angle(rz));
        one.shape.inverse() == other.shape
            && ((0..one.width()).all(|leg| has(leg, leg))
                || one.shape == Shape::Gadget && has(0, 1) && has(1, 0)
                || one.shape == Shape::Toffoli && has(0, 1) && has(1, 0) && has(2, 2))
            && (angle(one).zip(angle(other))).is_none_or(|(one, other)| *one == -other)
    }

    /// The earlier atom that `late` can be brought back to, and cancels.
    pub fn twin(&self, late: Atom) -> Option<Atom> {
        let reach = |leg| (self.within_reach(leg, false).take(MAX_PASSED)).map(|leg| leg.atom);
        let early = reach(late.target()).find(|&early| self.are_alike(early, late))?;
        (late
            .controls()
            .all(|leg| reach(leg).any(|atom| atom == early)))
        .then_some(early)
    }

    /// Brings `late` to just after `early`, which is on the same wires.
    fn bring_after(&mut self, early: Atom, late: Atom) -> Option<()> {
        self.lead_with(late, self.wire_of(early.leg(0)))?;
        (early.legs().zip(late.legs())).try_for_each(|(goal, leg)| self.bring(leg, goal, true))
    }

    /// Brings an atom to its inverse, and cancels them.
    pub fn cancel(&mut self, early: Atom, late: Atom) -> Option<()> {
        if early.shape == Shape::Gadget {
            self.merge(early, late)?;
            return self.clear(early);
        }
        if early.target().axis().is_none() {
            let word = self.shorten(self.beside(early.target().end(true), true))?;
            (word.into_iter()).try_for_each(|x| self.pass_cube_with_x(x, late))?;
        }
        self.bring_after(early, late)?;
        let lemma = match early.shape {
            Shape::X => "cancel_x",
            Shape::Cx => "cancel_cx",
            Shape::Margolus => "cancel_margolus",
            Shape::WideToffoli | Shape::WideMargolus | Shape::Maslov(_) => {
                return self.cancel_wide(early, late);
            }
            _ => "cancel_toffolis",
        };
        self.rewrite(lemma, &[early, late], &[])
    }

    /// Brings a phase to one on the same stretches of wire, and adds it to that.
    pub fn merge(&mut self, own: Atom, other: Atom) -> Option<()> {
        self.bring_after(own, other)?;
        let lemma = match own.shape {
            Shape::Rz => "merge_rz",
            Shape::Gadget => "merge_gadgets",
            _ => "merge_triads",
        };
        self.rewrite(lemma, &[own, other], &[own])
    }

    /// Removes a phase whose angle is 0, and splits a gadget whose angle is pi.
    pub fn clear(&mut self, phase: Atom) -> Option<()> {
        let lemma = match (phase.shape, self.angle(phase.rotation()?).as_turns()) {
            (Shape::Rz, Some(0)) => "drop_zero",
            (Shape::Gadget, Some(0)) => "drop_zero_gadget",
            (Shape::Triad, Some(0)) => "drop_zero_triad",
            (Shape::Gadget, Some(turns)) if turns == 2 * QUARTER => {
                let singles = [(); 2].map(|()| self.fresh(Shape::Rz, 0));
                return self.rewrite("split_pauli_gadget", &[phase], &singles);
            }
            _ => return Some(()),
        };
        self.rewrite(lemma, &[phase], &[])
    }

    /// Splits a Toffoli into a Margolus gate that uses `wire` once, and phases. Those of an early
    /// gate follow it. Those of a late one are their inverses, in the same order, and precede it.
    pub fn relax(&mut self, toffoli: Atom, wire: u32, is_early: bool) -> Option<(Atom, Vec<Atom>)> {
        if toffoli.shape == Shape::WideToffoli {
            return self.relax_wide(toffoli, is_early);
        }
        self.lead_with(toffoli, wire)?;
        let margolus = self.fresh(Shape::Margolus, self.time(toffoli.first));
        let shapes = [
            Shape::Rz,
            Shape::Rz,
            Shape::Rz,
            Shape::Gadget,
            Shape::Gadget,
        ];
        let phases @ [a, b, c, pair, cz] = shapes.map(|shape| self.fresh(shape, 0));
        match is_early {
            true => self.rewrite("relax_early", &[toffoli], &[margolus, a, b, c, pair, cz])?,
            false => self.rewrite("relax_late", &[toffoli], &[cz, pair, a, b, c, margolus])?,
        }
        Some((margolus, phases.into()))
    }

    /// Takes the CNOT that first reads a Margolus gate's target back past that. Returns the Toffoli that
    /// this leaves on the CNOT's target.
    pub(super) fn inline(&mut self, margolus: Atom) -> Option<Atom> {
        let read = self.next_leg(margolus.target(), true)?;
        self.ungroup(read.atom);
        self.pass_write(margolus, self.atom(read.end(false).0))
    }

    /// As [`Self::relax`], but into a square and the phases on its controls, which all precede it.
    pub(super) fn split(
        &mut self,
        toffoli: Atom,
        wire: u32,
        is_early: bool,
    ) -> Option<(Atom, Vec<Atom>)> {
        self.lead_with(toffoli, wire)?;
        if !is_early {
            self.rewrite("negate_square", &[toffoli], &[toffoli])?;
        }
        self.ungroup(toffoli);
        let names = Vec::from_iter(toffoli.names());
        let square = self.group(Shape::Square, &names[..10], self.time(toffoli.first));
        let gadget = self.group(Shape::Gadget, &names[11..14], 0);
        let [first, second] = [14, 10].map(|at| self.atom(names[at]));
        for (own, legs) in square.legs().zip([
            [gadget.leg(0), first.leg(0)],
            [second.leg(0), gadget.leg(1)],
        ]) {
            legs.into_iter()
                .try_for_each(|leg| self.exchange(own, leg))?;
        }
        Some((square, vec![first, second, gadget]))
    }

    /// The one-qubit gates in a row that start at `first`.
    pub fn word(&self, first: Option<End>) -> Vec<Name> {
        let ends = std::iter::successors(first, |&end| self.beside(end, true));
        let is_letter =
            |&name: &Name| matches!(self.atom(name).shape, Shape::Rz | Shape::X | Shape::H);
        ends.map(|(name, _)| name).take_while(is_letter).collect()
    }

    /// Shortens the word that starts at `first`, and returns what is left. Any `x` ends up last, and
    /// every rotation between two Hadamards is a non-Clifford one.
    pub fn shorten(&mut self, first: Option<End>) -> Option<Vec<Name>> {
        let (mut done, mut ahead) = (Vec::new(), self.word(first));
        ahead.reverse();
        while let Some(name) = ahead.pop() {
            done.push(name);
            let Some((lemma, taken, made)) = self.shortening(&done) else {
                continue;
            };
            let left = done.split_off(done.len() - taken);
            self.apply(lemma, &left, &left[..made])?;
            ahead.extend(left[..made].iter().rev());
        }
        Some(done)
    }

    /// The lemma that fits the end of `word`, and the gates on its two sides.
    fn shortening(&self, word: &[Name]) -> Option<(&'static str, usize, usize)> {
        use Shape::{H, Rz, X};
        let letter = |back: usize| {
            let name = word.len().checked_sub(back).map(|at| word[at]);
            let turns = name.and_then(|name| self.angle(name).as_turns());
            let quarters = turns.filter(|turns| turns % QUARTER == 0);
            (
                name.map(|name| self.shape(name)),
                quarters.map(|turns| turns / QUARTER),
            )
        };
        Some(match [3, 2, 1].map(letter) {
            [_, _, (Some(Rz), Some(0))] => ("drop_zero", 1, 0),
            [_, (Some(Rz), _), (Some(Rz), _)] => ("merge_rz", 2, 1),
            [_, (Some(H), _), (Some(H), _)] => ("cancel_h", 2, 0),
            [_, (Some(X), _), (Some(X), _)] => ("cancel_x", 2, 0),
            [_, (Some(X), _), (Some(Rz), _)] => ("x_past_rz", 2, 2),
            [_, (Some(X), _), (Some(H), _)] => ("x_past_h", 2, 2),
            [(Some(H), _), (Some(Rz), Some(1)), (Some(H), _)] => ("h_s_h", 3, 3),
            [(Some(H), _), (Some(Rz), Some(2)), (Some(H), _)] => ("h_z_h", 3, 1),
            [(Some(H), _), (Some(Rz), Some(3)), (Some(H), _)] => ("h_sdg_h", 3, 3),
            _ => return None,
        })
    }

    /// The nearest port before `leg` of an atom that has several legs.
    pub fn wide_before(&self, leg: Leg) -> Option<End> {
        let mut legs = self.along(leg, false);
        (legs.find(|leg| leg.atom.width() > 1 || matches!(leg.atom.shape, Shape::Opaque(_))))
            .map(|leg| leg.end(true))
    }

    /// Shortens the word after a port, or else at the start of the wire.
    pub fn shorten_after(&mut self, wire: u32, end: Option<End>) -> Option<Vec<Name>> {
        self.shorten(end.map_or_else(|| self.start(wire), |end| self.beside(end, true)))
    }
}
