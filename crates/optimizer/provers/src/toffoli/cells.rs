//! Cells: clean ancillas that exist only within a proof.
//!
//! Steps may pass through graphs with cycles. A CNOT whose control runs straight into its own target
//! is then a *reset*: it leaves 0 whatever it finds. A cell is a stretch of any wire between two resets,
//! with one more CNOT around them that restores the wire. Its *source* is the gate that writes it.
//! A source that is a CNOT copies a value, and any leg that only reads that value can *board* the cell.

use super::atom::{Atom, End, Leg, Part, Shape};
use super::net::Net;

#[derive(Clone, Copy)]
pub(super) struct Cell {
    restorer: Atom,
    opener: Atom,
    closer: Atom,
    pub source: Atom,
}

/// A leg that is deeper than this in a cell may be worth turning the cell over.
const MAX_DEPTH: usize = 6;

impl Net {
    pub(super) fn cnots<const N: usize>(&mut self) -> [Atom; N] {
        [(); N].map(|()| self.fresh(Shape::Cx, 0))
    }

    /// Two equal CNOTs with their controls just after `end`. A CNOT must lie before it on the wire.
    fn idle_pair_after(&mut self, end: End) -> Option<[Atom; 2]> {
        let (mut word, mut port) = (Vec::new(), end);
        while self.shape(port.0) != Shape::Cx {
            word.push(port.0);
            port = self.beside(port, false)?;
        }
        let [a, b] = self.cnots();
        let lemma = ["triple_cx", "append_opposed_pair"][port.1];
        self.apply(lemma, &[port.0], &[port.0, a.first, b.first])?;
        for gate in word.into_iter().rev() {
            let lemma = match self.shape(gate) {
                Shape::Rz => "idle_pair_past_rz",
                Shape::X => "idle_pair_past_x",
                _ => "idle_pair_past_h",
            };
            self.apply(lemma, &[a.first, b.first, gate], &[gate, a.first, b.first])?;
        }
        Some([a, b])
    }

    /// A cell just after `end`, which copies the value there. No leg can pass it.
    pub(super) fn open_cell(&mut self, end: End) -> Option<Cell> {
        let [a, b] = self.idle_pair_after(end)?;
        let [c, d, restorer, opener, closer, source] = self.cnots();
        self.rewrite("triple_cx", &[b], &[b, c, d])?;
        self.rewrite("fold_pairs", &[a, b, c, d], &[restorer, opener])?;
        self.exchange(restorer.target(), opener.target())?;
        self.rewrite("triple_cx", &[opener], &[a, opener, closer])?;
        self.exchange(a.target(), opener.target())?;
        self.rewrite("chain_cx", &[a, closer, opener], &[opener, closer])?;
        self.rewrite("triple_cx", &[restorer], &[a, source, restorer])?;
        self.exchange(a.target(), source.target())?;
        self.exchange(closer.target(), source.target())?;
        self.exchange(closer.target(), a.target())?;
        self.rewrite("chain_cx", &[a, closer, source], &[source, closer])?;
        Some(Cell {
            restorer,
            opener,
            closer,
            source,
        })
    }

    /// Removes a cell that holds nothing but its source.
    pub(super) fn close_cell(&mut self, cell: Cell) -> Option<()> {
        self.discard(cell, cell.source)?;
        self.vanish(cell, cell.closer)?;
        self.cancel(cell.restorer, cell.opener)
    }

    /// Removes a write that nothing in the cell follows.
    pub(super) fn discard(&mut self, cell: Cell, write: Atom) -> Option<()> {
        let copy = self.pass_write(write, cell.closer)?;
        self.cancel(copy, write)
    }

    /// Removes a CNOT whose control is first in the cell, and so reads 0.
    pub(super) fn vanish(&mut self, Cell { opener, .. }: Cell, cnot: Atom) -> Option<()> {
        let [copy] = self.cnots();
        self.rewrite(
            "target_past_control",
            &[opener, cnot],
            &[copy, cnot, opener],
        )?;
        self.rewrite("cancel_around", &[copy, opener, cnot], &[opener])
    }

    /// Takes the control of `cnot` back past the write that it follows directly. Returns what that
    /// leaves on its target, just after it: the same write, without any phases.
    pub(super) fn pass_write(&mut self, write: Atom, cnot: Atom) -> Option<Atom> {
        let (shape, lemma) = match write.shape {
            Shape::X => (Shape::X, "x_past_probe"),
            Shape::Cx => (Shape::Cx, "cx_past_probe"),
            Shape::Toffoli => (Shape::Toffoli, "toffoli_past_probe"),
            _ => (Shape::Toffoli, "margolus_past_probe"),
        };
        let copy = self.fresh(shape, 0);
        self.rewrite(lemma, &[write, cnot], &[cnot, copy, write])?;
        Some(copy)
    }

    /// Moves `leg` between the two ends of the cell's source. With a CNOT back that reads 0, that is
    /// half a swap, which takes along whatever only reads.
    fn transfer(&mut self, cell: Cell, leg: Leg, is_boarding: bool) -> Option<()> {
        let ([spare, back], source) = (self.cnots(), cell.source);
        self.rewrite("insert_opposed_pair", &[source], &[spare, back, source])?;
        self.vanish(cell, spare)?;
        let swap = [back.first, source.first];
        let mut hop = |(part, first): (Part, _)| {
            let names = first..first + part.gates();
            let before = Vec::from_iter(names.clone().chain(swap));
            let after = Vec::from_iter(swap.into_iter().chain(names));
            let [board, alight] = part.hops()?;
            match is_boarding {
                true => self.apply(board, &before, &after),
                false => self.apply(alight, &after, &before),
            }
        };
        match is_boarding {
            true => leg.parts().rev().try_for_each(&mut hop)?,
            false => leg.parts().try_for_each(&mut hop)?,
        }
        self.vanish(cell, back)
    }

    /// Takes a leg into the cell, from the stretch of wire that its source reads.
    pub(super) fn board(&mut self, cell: Cell, leg: Leg) -> Option<()> {
        self.bring(cell.source.leg(0), leg, true)?;
        self.transfer(cell, leg, true)
    }

    /// Takes a leg out of the cell, to just before the control of its source.
    pub(super) fn alight(&mut self, cell: Cell, leg: Leg) -> Option<()> {
        self.bring(leg, cell.source.target(), true)?;
        self.transfer(cell, leg, false)
    }

    /// Makes `leg` quick to take out of `cell`. Legs leave most quickly in the reverse of the order in
    /// which they came. For the other order they move to an *annex*: a cell within the cell.
    pub(super) fn surface(&mut self, cell: Cell, annexes: &mut Vec<Cell>, leg: Leg) -> Option<()> {
        let (depth, wall) = (self.along(leg, false).enumerate()).find(|(_, leg)| !leg.is_read())?;
        if let Some(&annex) = annexes.iter().find(|annex| annex.source == wall.atom) {
            let source = annex.source.leg(0);
            self.surface(cell, annexes, source)?;
            let wall = self.along(source, false).find(|leg| !leg.is_read())?;
            self.bring(source, wall, true)?;
            self.alight(annex, leg)?;
            if self.next_leg(annex.source.target(), true)?.atom == annex.closer {
                annexes.retain(|other| other.source != annex.source);
                self.close_cell(annex)?;
            }
        } else if depth > MAX_DEPTH {
            let is_end = |leg: &Leg| {
                leg.atom == cell.closer || annexes.iter().any(|annex| annex.restorer == leg.atom)
            };
            let legs = self.along(wall, true).take_while(|leg| !is_end(leg));
            let legs = Vec::from_iter(legs.take(depth + depth / 2));
            if legs.len() < depth + depth / 2 {
                let annex = self.open_cell(legs.last()?.end(true))?;
                (legs.into_iter()).try_for_each(|leg| self.board(annex, leg))?;
                annexes.push(annex);
                self.surface(cell, annexes, leg)?;
            }
        }
        Some(())
    }

    /// Takes a leg back past an `x`. Returns the write that this leaves on its atom's target, if any.
    pub(super) fn pass_x(&mut self, x: Atom, leg: Leg) -> Option<Option<Atom>> {
        let (lemma, shape) = match (leg.atom.shape, leg.index) {
            (Shape::Rz, _) => ("x_past_rz", None),
            (Shape::Gadget, 0) => ("x_past_gadget_0", None),
            (Shape::Gadget, _) => ("x_past_gadget_1", None),
            (Shape::Cx, _) => ("x_past_probe", Some(Shape::X)),
            (Shape::Toffoli, 0) => ("x_past_toffoli_0", Some(Shape::Cx)),
            (Shape::Toffoli, _) => ("x_past_toffoli_1", Some(Shape::Cx)),
            _ => return None,
        };
        self.bring(leg, x.leg(0), true)?;
        let left = shape.map(|shape| self.fresh(shape, 0));
        let right = Vec::from_iter([Some(leg.atom), left, Some(x)].into_iter().flatten());
        self.rewrite(lemma, &[x, leg.atom], &right)?;
        Some(left)
    }
}
