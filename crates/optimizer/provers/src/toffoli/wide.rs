//! Gates with three controls: lifting them, relaxing them, and copying what they write.
//!
//! The exact gate has 14 CNOTs. Eight are on its target, between rotations by a sixteenth of a turn: the
//! *cube*. Without the last of those it is right up to a phase, and its own inverse. No lemma can hold such
//! a gate and a copy, so for that the product of its last two controls goes into a [cell](super::cells).

use super::atom::{Atom, End, Leg, Name, Part, Shape};
use super::cells::Cell;
use super::net::Net;
use crate::rules::EIGHTH;

const SIXTEENTH: u64 = EIGHTH / 2;
/// The most legs that are looked past for another piece of the same gate.
const MAX_PASSED: usize = 12;
/// Where the cube starts in the exact gate, with its Hadamard.
const CUBE: usize = 13;

impl Net {
    fn singles<const N: usize>(&mut self) -> [Name; N] {
        [(); N].map(|()| self.fresh(Shape::Rz, 0).first)
    }

    /// The eight CNOTs from `first` on with the rotations between, and whether they run backwards.
    fn cube(&self, first: Name) -> Option<(Vec<Name>, bool)> {
        let mut gates = vec![first];
        self.is_single(first, Shape::Cx).then_some(())?;
        let mut turns = self.angle(self.hop(first, true)?[0]).as_turns()?;
        let is_inverse = turns == SIXTEENTH;
        (is_inverse || turns == SIXTEENTH.wrapping_neg()).then_some(())?;
        for _ in 0..7 {
            let next = self.hop(*gates.last()?, true)?;
            self.is_rotation_by(next[0], turns).then_some(())?;
            gates.extend(next);
            turns = turns.wrapping_neg();
        }
        let shared = match is_inverse {
            true => [[1, 3], [3, 5], [5, 7], [2, 6], [0, 4]],
            false => [[0, 2], [2, 4], [4, 6], [1, 5], [3, 7]],
        };
        let is_cube = (shared.iter()).all(|&[a, b]| self.share_control(gates[2 * a], gates[2 * b]));
        is_cube.then_some((gates, is_inverse))
    }

    /// The nearest atom of this shape that `leg` can be brought to, if its angle is `turns`.
    fn piece(&self, leg: Leg, forwards: bool, shape: Shape, turns: u64) -> Option<Atom> {
        let mut near = self.within_reach(leg, forwards).take(MAX_PASSED);
        let atom = near.find(|leg| leg.atom.shape == shape)?.atom;
        (self.angle(atom.rotation()?).as_turns() == Some(turns)).then_some(atom)
    }

    /// Whether each leg of `atom` can be brought to the one of `goals` that is on its wire.
    fn can_reach(&self, atom: Atom, goals: &[Leg], forwards: bool) -> bool {
        let near = |leg| self.within_reach(leg, forwards).take(MAX_PASSED);
        (atom.legs()).all(|leg| near(leg).any(|other| goals.contains(&other)))
    }

    fn bring_before(&mut self, atom: Atom, goals: &[Leg]) -> Option<()> {
        atom.legs().try_for_each(|leg| {
            let &goal = (goals.iter()).find(|&&goal| self.wire_of(goal) == self.wire_of(leg))?;
            self.bring(leg, goal, false)
        })
    }

    /// Lifts the gate whose cube starts with `first`, once its triad and its gadget are atoms.
    pub fn lift_wide(&mut self, first: Name) -> Option<()> {
        let (cube, is_inverse) = self.cube(first)?;
        let (firsts, lasts) = match is_inverse {
            true => ([0, 2, 1], [4, 6, 7]),
            false => ([3, 1, 0], [7, 5, 6]),
        };
        let [firsts, lasts] =
            [firsts, lasts].map(|all| all.map(|at| self.atom(cube[2 * at]).leg(0)));
        let turns = self.angle(cube[1]).as_turns()?;
        let triad = self.piece(firsts[0], is_inverse, Shape::Triad, turns)?;
        let gadget = self.piece(triad.leg(0), is_inverse, Shape::Gadget, turns)?;
        let controls = [triad.leg(0), triad.leg(1)];
        (self.can_reach(triad, &firsts, !is_inverse)
            && self.can_reach(gadget, &controls, !is_inverse))
        .then_some(())?;

        for (first, last) in firsts.into_iter().zip(lasts) {
            self.sort_parts([first.end(false), last.end(true)], |_| 1)?;
        }
        self.bring_before(triad, &firsts)?;
        self.bring_before(gadget, &controls)?;
        let [once, _, often] = firsts.map(|leg| self.wire_of(leg));
        if self.wire_of(triad.target()) != often {
            let other = controls
                .map(|leg| self.wire_of(leg))
                .into_iter()
                .find(|&wire| wire != often)?;
            self.lead_with(triad, other)?;
            self.lead_with(gadget, other)?;
            self.rewrite("rehost_triad", &[gadget, triad], &[gadget, triad])?;
        }
        self.lead_with(triad, once)?;
        self.lead_with(gadget, once)?;
        self.together(|net| net.complete([gadget, triad], &cube, is_inverse))
    }

    /// Makes the whole gate of its CNOTs, and leaves the inverse of its other gates beside it.
    fn complete(&mut self, phases: [Atom; 2], cube: &[Name], is_inverse: bool) -> Option<()> {
        let whole = self.fresh(Shape::WideToffoli, self.time(cube[0]));
        let (names, [a, b, c, spare, open, close]) =
            (Vec::from_iter(whole.names()), self.singles());
        let core = Vec::from_iter(phases.into_iter().flat_map(Atom::names));
        let mut framed = [&[open], &names[CUBE..], &[close]].concat();
        framed.insert(if is_inverse { framed.len() } else { 0 }, spare);
        let lemmas = match is_inverse {
            true => ["lift_inverse_singles", "lift_inverse_cube"],
            false => ["lift_singles", "lift_cube"],
        };
        self.apply(lemmas[0], &core, &[&[a, b, c], &names[..CUBE]].concat())?;
        self.apply(lemmas[1], cube, &framed)?;
        if is_inverse {
            self.apply("revert_wide", &names, &names)?;
        }
        for rz in [a, b, c].map(|name| self.atom(name)) {
            let near = |forwards| self.within_reach(rz.leg(0), forwards).take(2);
            let own = near(false)
                .chain(near(true))
                .find(|leg| leg.atom.shape == Shape::Rz);
            if let Some(own) = own {
                self.merge(own.atom, rz)?;
            }
        }
        self.merge_beside(spare, is_inverse)
    }

    /// The Hadamard, eighth, CNOT, eighth and Hadamard on the target of `triad`, on one side of it.
    fn half_turn(&self, end: End, forwards: bool) -> Option<Vec<Name>> {
        let next = |&end: &End| self.beside(end, forwards);
        let mut ends = Vec::from_iter(std::iter::successors(next(&end), next).take(5));
        if !forwards {
            ends.reverse();
        }
        let [(open, _), (one, _), (cnot, 1), (two, _), (close, _)] = ends[..] else {
            return None;
        };
        let is_half = [open, close].iter().all(|&h| self.is_single(h, Shape::H))
            && self.is_single(cnot, Shape::Cx)
            && self.is_rotation_by(one, EIGHTH)
            && self.is_rotation_by(two, EIGHTH.wrapping_neg());
        is_half.then(|| vec![open, one, cnot, two, close])
    }

    /// The angle of the triad that starts with `first`, if that is an eighth either way.
    fn eighth_triad(&self, first: Name) -> Option<(Atom, u64)> {
        let triad =
            Some(self.atom(first)).filter(|it| it.shape == Shape::Triad && it.first == first)?;
        let turns = self.angle(triad.rotation()?).as_turns()?;
        (turns.min(turns.wrapping_neg()) == EIGHTH).then_some((triad, turns))
    }

    /// Lifts the `rc3x`, or its inverse, whose middle is the triad that starts with `first`.
    pub fn lift_maslov(&mut self, first: Name) -> Option<()> {
        let ((triad, turns), leg) = (self.eighth_triad(first)?, self.atom(first).target());
        let (rz, is_after) = [true, false].into_iter().find_map(|forwards| {
            let rz = self.beside(leg.end(forwards), forwards)?.0;
            self.is_rotation_by(rz, turns.wrapping_neg())
                .then_some((rz, forwards))
        })?;
        let [before, after] = [false, true].map(|forwards| {
            self.half_turn(
                if forwards == is_after {
                    (rz, 0)
                } else {
                    leg.end(forwards)
                },
                forwards,
            )
        });
        let (before, after) = (before?, after?);
        self.share_control(before[2], after[2]).then_some(())?;
        self.sort_parts([(before[2], 0), (after[2], 0)], |_| 1)?;
        self.bring(self.atom(rz).leg(0), leg, true)?;
        self.lead_with(
            triad,
            self.wire_of(triad.leg(0)).min(self.wire_of(triad.leg(1))),
        )?;
        let gates = [before, triad.names().collect(), vec![rz], after].concat();
        self.group(Shape::Maslov(turns == EIGHTH), &gates, self.time(first));
        Some(())
    }

    /// Lifts two opposite triads that are all that reads a wire between two Hadamards, as Toffolis onto
    /// that wire. A wide gate that borrows a dirty wire is built so.
    pub fn lift_commutator(&mut self, first: Name) -> Option<()> {
        let (early, turns) = self.eighth_triad(first)?;
        let is_h = |leg: Option<Leg>| leg.is_some_and(|leg| leg.atom.shape == Shape::H);
        let (late, other) = (0..2).find_map(|index| {
            let (leg, other) = (early.leg(index), early.leg(1 - index));
            let next = self.next_leg(leg, true).filter(|next| next.index < 2)?;
            let (late, opposite) = self.eighth_triad(next.atom.first)?;
            let mut near = self.within_reach(other, true).take(MAX_PASSED);
            let is_pair = opposite == turns.wrapping_neg()
                && is_h(self.next_leg(leg, false))
                && is_h(self.next_leg(next, true))
                && near.any(|it| it == late.leg(1 - next.index));
            is_pair.then(|| (late, self.wire_of(other)))
        })?;
        self.together(|net| {
            let mut spares = Vec::new();
            for triad in [early, late] {
                let [spare, pair] = [(); 2].map(|()| net.fresh(Shape::Gadget, 0));
                net.lead_with(triad, other)?;
                net.rewrite("pad_triad", &[triad], &[spare, pair, triad])?;
                net.rewrite("rehost_triad", &[pair, triad], &[pair, triad])?;
                spares.push((spare, pair));
            }
            net.merge(spares[0].0, spares[1].0)?;
            net.clear(spares[0].0)?;
            for ((_, pair), triad) in spares.into_iter().zip([early, late]) {
                net.ungroup(pair);
                net.ungroup(triad);
                net.lift_square(triad.first, Some(triad == early))?;
            }
            Some(())
        })
    }

    /// As [`Net::relax`], for the exact gate.
    pub(super) fn relax_wide(&mut self, gate: Atom, is_early: bool) -> Option<(Atom, Vec<Atom>)> {
        let mut names = Vec::from_iter(gate.names());
        let cz @ [a, b, gadget] =
            [Shape::Rz, Shape::Rz, Shape::Gadget].map(|shape| self.fresh(shape, 0));
        if !is_early {
            self.apply("invert_wide", &names, &names)?;
        }
        self.ungroup(gate);
        let at = if is_early { names.len() - 2 } else { CUBE + 1 };
        let cnot = self.atom(names.remove(at));
        let h = self.atom(names[at - usize::from(!is_early)]);
        match is_early {
            true => self.rewrite("peel_late_cz", &[cnot, h], &[h, a, b, gadget])?,
            false => self.rewrite("peel_early_cz", &[h, cnot], &[a, b, gadget, h])?,
        }
        let mut phases = Vec::from_iter(names[..3].iter().map(|&name| self.atom(name)).chain(cz));
        phases.push(self.group(Shape::Gadget, &names[3..6], 0));
        phases.push(self.group(Shape::Triad, &names[6..CUBE], 0));
        let relaxed = self.group(Shape::WideMargolus, &names[CUBE..], self.time(gate.first));
        Some((relaxed, phases))
    }

    /// As [`Net::relax`], but to `rc3x` or its inverse. That has a CNOT less, and eight T gates.
    pub(super) fn relax_to_maslov(
        &mut self,
        gate: Atom,
        is_early: bool,
    ) -> Option<(Atom, Vec<Atom>)> {
        let (relaxed, mut phases) = self.relax_wide(gate, is_early)?;
        let maslov = self.fresh(Shape::Maslov(is_early), self.time(gate.first));
        let shapes = [Shape::Rz, Shape::Triad, Shape::Rz, Shape::Rz, Shape::Gadget];
        let made @ [rz, triad, a, b, gadget] = shapes.map(|shape| self.fresh(shape, 0));
        let [open, cnot, close] = [Shape::H, Shape::Cx, Shape::H].map(|shape| self.fresh(shape, 0));
        match is_early {
            true => self.rewrite(
                "expose_inverse_product",
                &[relaxed],
                &[maslov, rz, triad, open, cnot, close],
            )?,
            false => self.rewrite(
                "expose_product",
                &[relaxed],
                &[open, cnot, close, triad, rz, maslov],
            )?,
        }
        if is_early {
            self.rewrite("peel_late_cz", &[cnot, close], &[close, a, b, gadget])?;
        } else {
            self.rewrite("peel_early_cz", &[open, cnot], &[a, b, gadget, open])?;
        }
        self.rewrite("cancel_h", &[open, close], &[])?;
        phases.extend(made);
        Some((maslov, phases))
    }

    /// Takes an `x` past the target of the exact gate that it precedes.
    pub(super) fn pass_cube_with_x(&mut self, x: Name, gate: Atom) -> Option<()> {
        let cube = Vec::from_iter(gate.names().skip(CUBE));
        (gate.shape == Shape::WideToffoli).then_some(())?;
        self.apply(
            "x_past_cube",
            &[&[x], &cube[..]].concat(),
            &[&cube[..], &[x]].concat(),
        )
    }

    /// Cancels two gates that follow each other directly.
    pub(super) fn cancel_wide(&mut self, early: Atom, late: Atom) -> Option<()> {
        if early.shape == Shape::WideToffoli {
            let (early, ours) = self.relax_wide(early, true)?;
            let (late, theirs) = self.relax_wide(late, false)?;
            for (own, other) in ours.into_iter().zip(theirs) {
                self.merge(own, other)?;
                self.clear(own)?;
            }
            return self.cancel(early, late);
        }
        let [early, late] = [early, late].map(|atom| Vec::from_iter(atom.names()));
        if early.len() == Shape::Maslov(true).gates() as usize {
            self.apply(
                "cancel_inner_maslov",
                &[&early[4..], &late[..14]].concat(),
                &[],
            )?;
            return self.apply(
                "cancel_outer_maslov",
                &[&early[..4], &late[14..]].concat(),
                &[],
            );
        }
        self.apply(
            "cancel_inner_zigzags",
            &[&early[9..], &late[..8]].concat(),
            &[],
        )?;
        self.apply("cancel_cx", &[early[8], late[8]], &[])?;
        self.apply(
            "cancel_outer_zigzags",
            &[&early[..8], &late[9..]].concat(),
            &[],
        )
    }

    /// As [`Net::pass_write`]. The copy is a Toffoli whose first control is in a new cell, which stands
    /// just after `write` on its last control. The copy's other legs, and the cell's, stand just before it.
    pub(super) fn pass_wide(&mut self, write: Atom, probe: Atom) -> Option<(Atom, Cell)> {
        let cell = self.open_cell(write.leg(2).end(true))?;
        let names = Vec::from_iter(write.names());
        let (copy, cell) = match write.shape {
            Shape::Maslov(false) => self.pass_exposed(&names, cell, probe)?,
            Shape::Maslov(true) => {
                let inverted: [Name; 21] = self.singles();
                self.apply("invert_maslov", &names, &inverted)?;
                let passed = self.pass_exposed(&inverted[3..], cell, probe)?;
                self.apply("revert_maslov", &inverted, &names)
                    .map(|()| passed)?
            }
            _ => self.pass_cube(write, cell, probe)?,
        };
        let legs = [copy.leg(1), cell.source.leg(1), cell.source.leg(0)];
        (legs.into_iter().zip(write.legs())).try_for_each(|(leg, own)| self.exchange(own, leg))?;
        Some((copy, cell))
    }

    fn pass_cube(&mut self, write: Atom, cell: Cell, probe: Atom) -> Option<(Atom, Cell)> {
        let (mut cube, mut tail) = (Vec::from_iter(write.names()), None);
        if write.shape == Shape::WideToffoli {
            cube.drain(..CUBE);
            let ([cnot, last], [one, two]) = ([cube[16], cube[17]], self.singles());
            let right = [one, probe.first, two, cnot, last];
            self.apply("tail_past_probe", &[cnot, last, probe.first], &right)?;
            cube.splice(16.., [one]);
            tail = Some([one, two, cnot]);
        }
        let exposed: [Name; 29] = self.singles();
        self.apply("expose_product", &cube, &exposed)?;
        let (residue, rest) = exposed.split_at(11);
        let (copy, cell) = self.pass_exposed(rest, cell, probe)?;
        let [left, right] =
            [[residue, &[probe.first]], [&[probe.first], residue]].map(|it| it.concat());
        self.apply("residue_past_probe", &left, &right)?;
        self.apply("hide_product", &exposed, &cube)?;
        if let Some([one, two, cnot]) = tail {
            self.apply("cancel_h", &[one, two], &[])?;
            (copy.leg(1).parts().rev())
                .try_for_each(|part| self.exchange_parts(part, (Part::Control, cnot)))?;
        }
        Some((copy, cell))
    }

    fn pass_exposed(
        &mut self,
        gates: &[Name],
        mut cell: Cell,
        probe: Atom,
    ) -> Option<(Atom, Cell)> {
        let (square, [spare, middle]) = (&gates[4..14], self.cnots());
        let [copy, product] = [(); 2].map(|()| self.fresh(Shape::Toffoli, 0));
        let [copied, made] = [copy, product].map(|atom| Vec::from_iter(atom.names()));
        let [source, mid, probe] = [cell.source, middle, probe].map(|atom| [atom.first]);
        let left = [square, &source].concat();
        self.apply(
            "reach_cell",
            &left,
            &[&[spare.first, middle.first], &left[..]].concat(),
        )?;
        self.vanish(cell, spare)?;
        self.discard(cell, cell.source)?;
        let shared = [square, &mid].concat();
        self.apply(
            "share_product",
            &[&mid, square].concat(),
            &[&shared[..], &made].concat(),
        )?;
        self.discard(cell, product)?;
        let margolus = [&gates[..4], &mid, &gates[14..]].concat();
        let right = [&probe, &margolus[..], &copied].concat();
        self.apply(
            "margolus_before_probe",
            &[&margolus[..], &probe].concat(),
            &right,
        )?;
        self.apply("unshare_product", &shared, &[&mid, square, &made].concat())?;
        self.vanish(cell, middle)?;
        cell.source = product;
        Some((copy, cell))
    }

    /// Closes the cell of a later copy, whose product stands just after the earlier one's. Its
    /// Toffoli then reads the earlier cell.
    pub(super) fn join_products(&mut self, early: Cell, mut late: Cell, copy: Atom) -> Option<()> {
        let [spare, source] = self.cnots();
        let left = [early.source, late.source];
        self.rewrite("copy_product", &left, &[spare, early.source, source])?;
        self.vanish(early, spare)?;
        late.source = source;
        self.alight(late, copy.leg(0))?;
        self.close_cell(late)
    }
}
