//! The residual: what the old gates taken so far do beyond the new ones, as a sparse matrix.
//!
//! In it each wire has all its controls first and all its targets after them, so a CNOT adds one
//! wire's first value to another's last. No two CNOTs are alike, which leaves one for each *entry* in
//! which the map differs from the identity. This is no circuit: it has cycles, and the CNOT for an
//! entry on the diagonal has both its ends on one wire. Steps may pass through such graphs.
//!
//! Where a control and a target pass each other, they leave a *copy*: a CNOT between their far ends.

use regraft_circuit::NO_WIRE;
use regraft_tile::recorder::Name;

use super::net::{End, Fate, Mark};
use super::{Prover, Unproved};

impl Prover<'_> {
    /// Takes an old gate through the residual.
    pub(super) fn keep(&mut self, gate: Name) -> Result<(), Unproved> {
        match self.net[gate].fate {
            Fate::Kept(_) => self.fetch(gate)?,
            _ if self.deferred.remove(&gate) => return self.add(self.net[gate].wires),
            _ => return Err(Unproved::Differs),
        }
        if self.is_linear(gate) {
            let mut copies = self.enter(gate)?;
            copies.extend(self.peel(gate)?);
            return self.settle_for_good(copies);
        }
        for end in self.net.ends(gate) {
            for mark in [Mark::Back, Mark::Middle, Mark::Front] {
                self.slide_past(end, mark)?;
            }
        }
        Ok(())
    }

    /// Peels a new CNOT off the residual.
    pub(super) fn add(&mut self, wires: [u32; 2]) -> Result<(), Unproved> {
        if self.entries(wires, None).next().is_none() {
            self.take_twin(wires)?;
        }
        let standing = self.entries(wires, None).next();
        let cnot = match standing {
            Some(target) => target.gate(),
            None => self.idle_pair(wires)?,
        };
        let copies = self.peel(cnot)?;
        self.settle_for_good(copies)
    }

    /// Absorbs an old gate that has been fetched.
    pub(super) fn absorb(&mut self, gate: Name) -> Result<(), Unproved> {
        self.is_linear(gate)
            .then_some(())
            .ok_or(Unproved::Differs)?;
        self.enter(gate)?;
        self.settle(gate, None)
    }

    /// Whether the residual holds no CNOT.
    pub(super) fn is_settled(&self) -> bool {
        let fronts = (0..self.net.wires).map(|wire| self.net.mark(wire, Mark::Front));
        fronts.flat_map(|front| self.net.after(front)).count() == 0
    }

    /// Whether a control on the wire would enter the residual without leaving a copy.
    pub(super) fn has_no_targets(&self, wire: u32) -> bool {
        self.net.next(self.net.mark(wire, Mark::Middle)) == self.net.mark(wire, Mark::Back)
    }

    fn is_linear(&self, gate: Name) -> bool {
        [self.own.kinds.cnot, self.own.flips.flip].contains(&self.net[gate].kind)
    }

    /// The control of a CNOT, and its target or the one end of an X.
    fn sides(&self, gate: Name) -> (Option<End>, End) {
        match self.net[gate].wires {
            [_, NO_WIRE] => (None, End::new(gate, 0)),
            _ => (Some(End::new(gate, 0)), End::new(gate, 1)),
        }
    }

    /// Exchanges two neighbours on a wire.
    pub(super) fn exchange(&mut self, early: End, late: End) -> Result<(), Unproved> {
        let faces = [early, late].map(|end| self.net.face(end));
        if faces == [(self.own.flips.flip, 0); 2] {
            self.net.recorder.exchange_names(early.gate(), late.gate());
            self.net.move_before(late, early);
            return Ok(());
        }
        // An X passes a rotation by negating it.
        let negation = (self.own.kinds.flip)
            .filter(|&(x, _)| faces == [(x, 0), (self.own.kinds.rz, 0)])
            .map(|(_, rule)| rule);
        let rule = self.rules.swap(faces[0], faces[1]).or(negation);
        let made = [late.gate(), early.gate()];
        (self.net.recorder).apply(rule.ok_or(Unproved::Differs)?, early.gate(), &made);
        self.net.move_before(late, early);
        Ok(())
    }

    /// Moves an end back until it follows `goal`, with no mark between them.
    fn slide(&mut self, end: End, goal: End) -> Result<(), Unproved> {
        while self.net.previous(end) != goal {
            self.exchange(self.net.previous(end), end)?;
        }
        Ok(())
    }

    /// Moves an end to just before the nearest mark behind it.
    fn slide_past(&mut self, end: End, mark: Mark) -> Result<(), Unproved> {
        self.net.recorder.check()?;
        let mark = self.net.mark(self.net.wire(end), mark);
        self.slide(end, mark)?;
        self.net.move_before(end, mark);
        Ok(())
    }

    /// Makes an entry of an old gate that has been fetched, and returns the copies that this leaves.
    fn enter(&mut self, gate: Name) -> Result<Vec<Name>, Unproved> {
        let ((control, target), mut copies) = (self.sides(gate), Vec::new());
        self.slide_past(target, Mark::Back)?;
        let Some(control) = control else {
            return Ok(copies);
        };
        self.slide_past(control, Mark::Back)?;
        let onto = self.net.wire(target);
        while let passed = self.net.previous(control)
            && !self.net.is_mark(passed)
        {
            let (entry, kind) = (passed.gate(), self.net[passed.gate()].kind);
            copies.push(if let (Some(source), _) = self.sides(entry) {
                let copy = self.net.add(kind, [self.net.wire(source), onto]);
                (self.net.recorder).apply(self.own.shuttle.copy[0], entry, &[copy, gate, entry]);
                self.net.insert_before(End::new(copy, 0), source);
                self.net.insert_before(End::new(copy, 1), target);
                copy
            } else {
                let copy = self.net.add(kind, [onto, NO_WIRE]);
                (self.net.recorder).apply(self.own.flips.pass[0], entry, &[gate, entry, copy]);
                self.net.insert_after(End::new(copy, 0), target);
                copy
            });
            self.net.move_before(control, passed);
        }
        self.slide_past(control, Mark::Middle)?;
        (copies.iter()).try_for_each(|&copy| self.settle(copy, Some(gate)))?;
        Ok(copies)
    }

    /// Makes a new gate of an entry, and returns the copies that this leaves, yet to be settled.
    fn peel(&mut self, gate: Name) -> Result<Vec<Name>, Unproved> {
        let ((control, target), mut copies) = (self.sides(gate), Vec::new());
        if let Some(control) = control {
            self.slide_past(control, Mark::Front)?;
        }
        self.slide_past(target, Mark::Middle)?;
        while let passed = self.net.previous(target)
            && !self.net.is_mark(passed)
        {
            let (entry, onto) = (passed.gate(), self.net.wire(passed.far()));
            copies.push(if let Some(control) = control {
                let from = self.net.wire(control);
                let copy = self.net.add(self.own.kinds.cnot, [from, onto]);
                (self.net.recorder).apply(self.own.shuttle.copy[1], entry, &[gate, copy, entry]);
                (self.net).insert_after(End::new(copy, 0), self.net.mark(from, Mark::Front));
                self.net.insert_before(End::new(copy, 1), passed.far());
                copy
            } else {
                let copy = self.net.add(self.own.flips.flip, [onto, NO_WIRE]);
                (self.net.recorder).apply(self.own.flips.pass[1], entry, &[gate, entry, copy]);
                self.net.insert_after(End::new(copy, 0), passed.far());
                copy
            });
            self.net.move_before(target, passed);
        }
        self.slide_past(target, Mark::Front)?;
        Ok(copies)
    }

    /// Cancels each copy with its like in the residual, or else among the old gates ahead.
    fn settle_for_good(&mut self, copies: Vec<Name>) -> Result<(), Unproved> {
        (copies.iter()).try_for_each(|&copy| self.settle(copy, None))?;
        for copy in copies {
            let (kind, wires) = (self.net[copy].kind, self.net[copy].wires);
            if kind == self.own.kinds.cnot && self.net[copy].fate != Fate::Cancelled {
                self.take_twin(wires)?;
            }
        }
        Ok(())
    }

    /// The targets of the entries on those wires, other than `spared`, in their order.
    fn entries(&self, wires: [u32; 2], spared: Option<Name>) -> impl Iterator<Item = End> {
        let onto = wires[usize::from(wires[1] != NO_WIRE)];
        let targets = self.net.after(self.net.mark(onto, Mark::Middle));
        targets.filter(move |end| self.net[end.gate()].wires == wires && Some(end.gate()) != spared)
    }

    /// Cancels an entry with its like, if there is one other than `spared`.
    fn settle(&mut self, gate: Name, spared: Option<Name>) -> Result<(), Unproved> {
        let mut alike = self.entries(self.net[gate].wires, spared);
        let Some((early, late)) = alike.next().zip(alike.next()) else {
            return Ok(());
        };
        drop(alike);
        self.slide(late, early)?;
        if let (Some(control), _) = self.sides(early.gate()) {
            if self.follows(late.far(), control) {
                self.slide(late.far(), control)?;
            } else {
                self.slide(control, self.net.previous(late.far()))?;
            }
        }
        self.net
            .recorder
            .apply(self.own.cancel[early.side()], early.gate(), &[]);
        for gate in [early.gate(), late.gate()] {
            self.net[gate].fate = Fate::Cancelled;
            self.net.ends(gate).for_each(|end| self.net.remove(end));
        }
        Ok(())
    }

    /// Whether `one` comes after `other`, where no mark is between them.
    fn follows(&self, one: End, other: End) -> bool {
        let (mut from_one, mut from_other) = (one, other);
        loop {
            (from_one, from_other) = (self.net.next(from_one), self.net.next(from_other));
            if from_other == one || self.net.is_mark(from_one) {
                return true;
            } else if from_one == other || self.net.is_mark(from_other) {
                return false;
            }
        }
    }
}
