//! Fetching an old gate: bringing it back along each of its wires, until it follows the residual.
//!
//! It passes what it commutes with. A CNOT or a dropped X that stands in its way is absorbed first.

use regraft_tile::recorder::Name;

use super::net::{End, Fate, Mark};
use super::{Prover, Unproved};
use crate::lanes::Atom;

/// The most old gates looked at for one that cancels an entry.
const TWIN_REACH: usize = 128;

/// What an end that is being fetched does about what precedes it.
enum Move {
    Arrived,
    /// It changes places with that one gate.
    Exchange(End),
    /// It changes places with the earlier atom, as the later one. At least one is a gadget.
    Atoms(Atom, Atom),
    /// That gate is in the way.
    Blocked(Name),
}

impl Prover<'_> {
    /// Absorbs an old gate, unless it is kept or has been absorbed.
    pub(super) fn drop_gate(&mut self, gate: Name) -> Result<(), Unproved> {
        match self.net[gate].fate {
            Fate::Dropped => self.fetch(gate).and_then(|()| self.absorb(gate)),
            Fate::Kept(_) => Err(Unproved::Differs),
            Fate::Done | Fate::Cancelled => Ok(()),
        }
    }

    pub(super) fn fetch(&mut self, gate: Name) -> Result<(), Unproved> {
        for end in self.net.ends(gate) {
            self.absorb_ready(end)?;
        }
        let (mut wanted, mut waiting) = (gate, Vec::new());
        loop {
            if let Some(blocker) = self.blocker(wanted) {
                let is_circular = waiting.len() > self.net.end_count();
                if is_circular {
                    return Err(Unproved::Differs);
                } else if self.net[blocker].fate != Fate::Dropped {
                    let is_cnot = self.net[blocker].kind == self.own.kinds.cnot;
                    is_cnot.then_some(()).ok_or(Unproved::Differs)?;
                    self.deferred.insert(blocker);
                }
                waiting.push(std::mem::replace(&mut wanted, blocker));
                continue;
            }
            self.bring(wanted)?;
            let Some(next) = waiting.pop() else {
                return Ok(());
            };
            self.absorb(std::mem::replace(&mut wanted, next))?;
        }
    }

    /// Absorbs a dropped CNOT on these wires, if one is near and that leaves no copy.
    pub(super) fn take_twin(&mut self, wires: [u32; 2]) -> Result<(), Unproved> {
        let (net, target) = (&self.net, (self.own.kinds.cnot, 1));
        let ahead = net.after(net.mark(wires[1], Mark::Back)).take(TWIN_REACH);
        let twin = (ahead.take_while(|&end| self.rules.commutes(net.face(end), target)))
            .find(|end| net[end.gate()].wires == wires && net[end.gate()].fate == Fate::Dropped);
        match twin.map(End::gate) {
            Some(twin) if self.has_no_targets(wires[0]) && self.blocker(twin).is_none() => {
                self.bring(twin).and_then(|()| self.absorb(twin))
            }
            _ => Ok(()),
        }
    }

    pub(super) fn reverse_gadget(&mut self, open: Name) -> Result<(), Unproved> {
        let gadget = self.gadget(End::new(open, 1)).ok_or(Unproved::Differs)?;
        let ([_, rz, close], [control, target]) = (gadget, self.net[open].wires);
        let ends = [open, close].map(|cnot| [0, 1].map(|side| End::new(cnot, side)));
        let later = ends[1].map(|end| self.net.next(end));
        (ends.concat().into_iter().chain([End::new(rz, 0)])).for_each(|end| self.net.remove(end));
        for end in [ends[0][1], End::new(rz, 0), ends[1][1]] {
            self.net.insert_before(end, later[0]);
        }
        for end in [ends[0][0], ends[1][0]] {
            self.net.insert_before(end, later[1]);
        }
        self.net[rz].wires[0] = control;
        for cnot in [open, close] {
            self.net[cnot].wires = [target, control];
        }
        self.net
            .recorder
            .apply(self.own.kinds.mirror, open, &gadget);
        Ok(())
    }

    /// Absorbs the dropped CNOTs ahead of `end` that take no step for it. They meet their copies sooner.
    fn absorb_ready(&mut self, end: End) -> Result<(), Unproved> {
        let back = self.net.mark(self.net.wire(end), Mark::Back);
        while let first = self.net.next(back)
            && let (cnot, node) = (first.gate(), self.net[first.gate()])
            && first != end
            && (node.fate, node.kind) == (Fate::Dropped, self.own.kinds.cnot)
            && self.net.is_mark(self.net.previous(first.far()))
            && self.has_no_targets(node.wires[0])
            && self.gadget(End::new(cnot, 1)).is_none()
        {
            self.net[cnot].fate = Fate::Done;
            self.absorb(cnot)?;
        }
        Ok(())
    }

    /// The gates of the gadget whose first target is `open`.
    fn gadget(&self, open: End) -> Option<[Name; 3]> {
        let (net, kinds) = (&self.net, self.own.kinds);
        (net.face(open) == (kinds.cnot, 1)).then_some(())?;
        let rz = Some(net.next(open)).filter(|&rz| net.face(rz).0 == kinds.rz)?;
        let close = net.next(rz);
        (net.face(close) == (kinds.cnot, 1) && net.next(open.far()) == close.far())
            .then(|| [open, rz, close].map(End::gate))
    }

    /// The rotation or control at `end`.
    fn diagonal(&self, end: End) -> Option<Atom> {
        match self.net.face(end) {
            (kind, _) if kind == self.own.kinds.rz => Some(Atom::Rz(end.gate())),
            (kind, 0) if kind == self.own.kinds.cnot => Some(Atom::Control(end.gate())),
            _ => None,
        }
    }

    /// The ends that an atom has on its lane.
    fn ends_of(atom: &Atom) -> impl Iterator<Item = End> {
        let is_gadget = matches!(atom, Atom::Gadget(_));
        let side = move |at: usize| usize::from(is_gadget && at != 1);
        (atom.names().iter().enumerate()).map(move |(at, &gate)| End::new(gate, side(at)))
    }

    /// The move of `end` once `earlier` precedes it. It is in `atom`, or else it commutes with targets only.
    fn next_move(&self, earlier: End, end: End, atom: Option<Atom>) -> Move {
        let net = &self.net;
        if net.is_mark(earlier) {
            return Move::Arrived;
        }
        let is_gadget = matches!(atom, Some(Atom::Gadget(_)));
        if let Some(late) = atom {
            let gadget = (earlier.side() == 1).then(|| net.previous(net.previous(earlier)));
            let gadget = gadget.and_then(|open| self.gadget(open)).map(Atom::Gadget);
            if let Some(early) = gadget.or(self.diagonal(earlier).filter(|_| is_gadget)) {
                return Move::Atoms(early, late);
            }
        }
        let spares_gadget = is_gadget && net[earlier.gate()].fate == Fate::Dropped;
        match self.rules.swap(net.face(earlier), net.face(end)) {
            Some(_) if !spares_gadget => Move::Exchange(earlier),
            _ => Move::Blocked(earlier.gate()),
        }
    }

    fn atom(&self, end: End) -> Option<Atom> {
        (self.gadget(end).map(Atom::Gadget)).or_else(|| self.diagonal(end))
    }

    /// The nearest old gate that `gate` cannot pass.
    fn blocker(&self, gate: Name) -> Option<Name> {
        self.net.ends(gate).find_map(|end| {
            let (mut at, mut atom) = (end, self.atom(end));
            loop {
                at = match self.next_move(self.net.previous(at), end, atom) {
                    Move::Arrived => return None,
                    Move::Blocked(blocker) => return Some(blocker),
                    Move::Atoms(early, _) => Self::ends_of(&early).next()?,
                    Move::Exchange(earlier) => {
                        atom = self.diagonal(end);
                        earlier
                    }
                };
            }
        })
    }

    /// Fetches a gate that has no blocker. Its target goes first, while a gadget that it opens is whole.
    fn bring(&mut self, gate: Name) -> Result<(), Unproved> {
        for end in self.net.ends(gate).rev() {
            let mut atom = self.atom(end);
            loop {
                self.merge_into(end)?;
                self.merge_into(self.net.previous(end))?;
                match self.next_move(self.net.previous(end), end, atom) {
                    Move::Arrived => break,
                    Move::Blocked(_) => return Err(Unproved::Differs),
                    Move::Atoms(early, late) => self.exchange_atoms(early, late)?,
                    Move::Exchange(earlier) => {
                        self.exchange(earlier, end)?;
                        atom = self.diagonal(end);
                    }
                }
            }
        }
        self.net[gate].fate = Fate::Done;
        Ok(())
    }

    fn exchange_atoms(&mut self, early: Atom, late: Atom) -> Result<(), Unproved> {
        let rule = self.own.lanes.exchange(early, late)?;
        let first = early.names()[0];
        self.net
            .recorder
            .apply(rule, first, late.names().iter().chain(early.names()));
        let front = End::new(first, usize::from(matches!(early, Atom::Gadget(_))));
        Self::ends_of(&late).for_each(|end| self.net.move_before(end, front));
        Ok(())
    }

    /// Merges into the gate at `end` the rotations just before it that become the same gate.
    fn merge_into(&mut self, end: End) -> Result<(), Unproved> {
        let fate = self.net[end.gate()].fate;
        while let earlier = self.net.previous(end)
            && matches!(fate, Fate::Kept(_))
            && self.net[earlier.gate()].fate == fate
        {
            let rule = (self.rules).merge(self.net.face(earlier), self.net.face(end));
            (self.net.recorder).apply(
                rule.ok_or(Unproved::Differs)?,
                earlier.gate(),
                &[end.gate()],
            );
            self.net[earlier.gate()].fate = Fate::Cancelled;
            self.net.remove(earlier);
        }
        Ok(())
    }
}
