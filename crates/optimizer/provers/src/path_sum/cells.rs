//! Cells: stretches of wire that a proof borrows to hold values that are on no qubit.
//!
//! A CNOT from a wire onto the same wire, just later, leaves 0 there. That is a cell's *entry*. Then
//! come its *writes*, which add up its value, and then the controls that *read* it, with at most one
//! rotation. The next cell's entry throws the value away. Each wire of a region becomes its variable,
//! a row of cells, and last the cell that holds what the wire does, with the gates to come after it.

use std::ops::{Index, IndexMut};

use rustc_hash::FxHashMap;

use super::cube::Cube;
use crate::toffoli::atom::{Atom, Axis, Leg, Shape};
use crate::toffoli::net::Net;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cell(u32);

/// What a write adds.
#[derive(Clone, Copy, Debug, Eq)]
pub(super) enum Source {
    One,
    Copy(Cell),
    /// In the order of the Toffoli's legs, which equality ignores.
    And(Cell, Cell),
}

impl PartialEq for Source {
    fn eq(&self, other: &Self) -> bool {
        match (*self, *other) {
            (Source::One, Source::One) => true,
            (Source::Copy(a), Source::Copy(b)) => a == b,
            (Source::And(a, b), Source::And(c, d)) => (a, b) == (c, d) || (a, b) == (d, c),
            _ => false,
        }
    }
}

impl Source {
    pub fn reads(self, cell: Cell) -> bool {
        match self {
            Source::One => false,
            Source::Copy(a) => a == cell,
            Source::And(a, b) => a == cell || b == cell,
        }
    }
}

pub(super) type Write = (Atom, Source);

pub(crate) struct Content {
    /// For a path variable, its Hadamard.
    pub(super) entry: Atom,
    pub(super) writes: Vec<Write>,
    pub(super) phase: Option<Atom>,
    pub(super) previous: Cell,
    pub(super) next: Cell,
    /// For an open wire, the cell before its Hadamard.
    pub(super) suspended: Option<Cell>,
    /// The cube that it is the node of.
    pub(super) cube: Cube,
}

pub(crate) struct Cells<'a> {
    pub(super) net: &'a mut Net,
    contents: Vec<Content>,
    /// The one cell that holds each cube in use.
    pub(super) nodes: FxHashMap<Cube, Cell>,
    /// How many nodes there may be before the unread ones are removed.
    pub(super) node_limit: usize,
    most_steps: usize,
}

impl Index<Cell> for Cells<'_> {
    type Output = Content;

    fn index(&self, cell: Cell) -> &Content {
        &self.contents[cell.0 as usize]
    }
}

impl IndexMut<Cell> for Cells<'_> {
    fn index_mut(&mut self, cell: Cell) -> &mut Content {
        &mut self.contents[cell.0 as usize]
    }
}

impl<'a> Cells<'a> {
    pub(super) fn new(net: &'a mut Net, most_steps: usize) -> Self {
        Self {
            net,
            contents: Vec::new(),
            nodes: FxHashMap::default(),
            node_limit: 0,
            most_steps,
        }
    }

    pub(super) fn has_room(&self) -> bool {
        self.net.step_count() < self.most_steps
    }

    pub(super) fn fresh<const N: usize>(&mut self, shape: Shape) -> [Atom; N] {
        [(); N].map(|()| self.net.fresh(shape, 0))
    }

    /// A cell with no writes and no neighbours.
    pub(super) fn variable(&mut self, entry: Atom) -> Cell {
        let cell = Cell(self.contents.len() as u32);
        self.contents.push(Content {
            entry,
            writes: Vec::new(),
            phase: None,
            previous: cell,
            next: cell,
            suspended: None,
            cube: Cube::ONE,
        });
        cell
    }

    /// The cell that an idle pair from `previous` onto its own wire makes.
    pub(super) fn copy_of(&mut self, previous: Cell, [entry, read]: [Atom; 2]) -> Cell {
        let cell = self.variable(entry);
        self[cell].writes.push((read, Source::Copy(previous)));
        self.join(previous, cell);
        cell
    }

    fn join(&mut self, previous: Cell, next: Cell) {
        (self[previous].next, self[next].previous) = (next, previous);
    }

    pub(super) fn is_variable(&self, cell: Cell) -> bool {
        self[cell].previous == cell
    }

    /// The next cell's entry.
    pub(super) fn exit(&self, cell: Cell) -> Atom {
        self[self[cell].next].entry
    }

    pub fn find(&self, cell: Cell, source: Source) -> Option<Atom> {
        let mut writes = self[cell].writes.iter();
        Some(writes.find(|write| write.1 == source)?.0)
    }

    pub(super) fn forget(&mut self, cell: Cell, atom: Atom) {
        self[cell].writes.retain(|write| write.0 != atom);
    }

    /// Or else the entry's target.
    pub(super) fn last_write(&self, cell: Cell) -> Option<Leg> {
        let (entry, count) = (self[cell].entry.target(), self[cell].writes.len());
        std::iter::once(entry)
            .chain(self.net.along(entry, true))
            .nth(count)
    }

    pub(super) fn pending(&self, cell: Cell) -> Option<Atom> {
        Some(self.net.next_leg(self.last_write(cell)?, true)?.atom)
    }

    pub(super) fn make_last(&mut self, cell: Cell, write: Atom) -> Option<()> {
        match self.last_write(cell)? {
            last if last.atom == write => Some(()),
            last => self.net.bring(write.target(), last, true),
        }
    }

    /// Makes the control of a cell's entry the last that reads the cell before it.
    fn tighten(&mut self, cell: Cell) -> Option<Atom> {
        let entry = self[cell].entry;
        self.net.bring(entry.leg(0), entry.target(), false)?;
        Some(entry)
    }

    /// An idle pair like the cell's entry, just before that.
    pub(super) fn spawn_entries(&mut self, cell: Cell) -> Option<[Atom; 2]> {
        let ([a, b], entry) = (self.fresh(Shape::Cx), self.tighten(cell)?);
        self.net.rewrite("triple_cx", &[entry], &[a, b, entry])?;
        Some([a, b])
    }

    /// Makes `first` the cell that the first leg of a write reads, and returns the write.
    pub(super) fn orient(&mut self, cell: Cell, source: Source, first: Cell) -> Option<Write> {
        let at = self[cell]
            .writes
            .iter()
            .position(|write| write.1 == source)?;
        if let (atom, Source::And(a, b)) = self[cell].writes[at]
            && a != first
        {
            self.net.rewrite("reverse_toffoli", &[atom], &[atom])?;
            self[cell].writes[at].1 = Source::And(b, a);
        }
        Some(self[cell].writes[at])
    }

    /// Notes writes that stand among the cell's, and cancels equal ones.
    pub(super) fn add(
        &mut self,
        cell: Cell,
        writes: impl IntoIterator<Item = Write>,
    ) -> Option<()> {
        for mut write in writes {
            if let (toffoli, Source::And(a, b)) = write
                && a == b
            {
                write = (self.drop_twin_control(toffoli, a)?, Source::Copy(a));
            }
            let first = match write.1 {
                Source::And(first, _) => first,
                _ => cell,
            };
            if self.find(cell, write.1).is_some() {
                let (twin, _) = self.orient(cell, write.1, first)?;
                self.forget(cell, twin);
                self.net.cancel(twin, write.0)?;
            } else {
                self[cell].writes.push(write);
            }
        }
        Some(())
    }

    /// Makes a CNOT of a Toffoli that reads `cell` twice.
    fn drop_twin_control(&mut self, toffoli: Atom, cell: Cell) -> Option<Atom> {
        if !(self.net.within_reach(toffoli.leg(0), true)).any(|leg| leg == toffoli.leg(1)) {
            self.net
                .rewrite("reverse_toffoli", &[toffoli], &[toffoli])?;
        }
        let (exit, [cnot]) = (self.exit(cell), self.fresh(Shape::Cx));
        self.net.bring(toffoli.leg(1), exit.target(), false)?;
        self.net.bring(exit.leg(0), toffoli.leg(0), true)?;
        self.net.rewrite(
            "toffoli_past_own_cx",
            &[toffoli, exit],
            &[exit, toffoli, cnot],
        )?;
        self.net
            .rewrite("reverse_toffoli", &[toffoli], &[toffoli])?;
        self.drop_zero_read(toffoli, self[cell].next)?;
        Some(cnot)
    }

    /// Drops a gate whose first control directly follows the cell's entry.
    pub(super) fn drop_zero_read(&mut self, read: Atom, cell: Cell) -> Option<()> {
        let (entry, [twin]) = (self.tighten(cell)?, self.fresh(read.shape));
        if read.shape == Shape::Cx {
            self.net
                .rewrite("target_past_control", &[entry, read], &[twin, read, entry])?;
            return self
                .net
                .rewrite("cancel_around", &[twin, entry, read], &[entry]);
        }
        self.net
            .rewrite("write_past_toffoli", &[entry, read], &[read, twin, entry])?;
        self.net.cancel(read, twin)
    }

    /// Takes a CNOT's control back past a write, and returns the write that this adds to its target.
    fn pass(&mut self, write: Atom, read: Atom) -> Option<Atom> {
        let [spawn] = self.fresh(write.shape);
        let lemma = match write.shape {
            Shape::X => "x_past_probe",
            Shape::Cx => "cx_past_probe",
            _ => "toffoli_past_probe",
        };
        self.net
            .rewrite(lemma, &[write, read], &[read, spawn, write])?;
        Some(spawn)
    }

    /// Drops a write that only the cell's exit follows.
    pub(super) fn drop_unread(&mut self, write: Atom, cell: Cell) -> Option<()> {
        let exit = self.exit(cell);
        if write.shape == Shape::Cx {
            let [twin] = self.fresh(Shape::Cx);
            self.net
                .rewrite("probe_before_cx", &[write, exit], &[exit, write, twin])?;
            return self
                .net
                .rewrite("cancel_around_target", &[write, exit, twin], &[exit]);
        }
        let spawn = self.pass(write, exit)?;
        self.net.cancel(spawn, write)
    }

    /// Takes the first control of a write back through the cell that it reads, where it vanishes.
    /// Returns the writes that are left in its place.
    pub(super) fn pull(&mut self, (read, source): Write, cell: Cell) -> Option<Vec<Write>> {
        let mut spawns = Vec::new();
        loop {
            let before = self.net.next_leg(read.leg(0), false)?;
            if before.axis() == Some(Axis::Z) {
                self.net.exchange(before, read.leg(0))?;
                continue;
            }
            if before.atom == self[cell].entry {
                return self.drop_zero_read(read, cell).map(|()| spawns);
            }
            let &(write, added) =
                (self[cell].writes.iter()).find(|write| write.0 == before.atom)?;
            let (lemma, shape, product) = match (source, added) {
                (Source::Copy(_), _) => {
                    spawns.push((self.pass(write, read)?, added));
                    continue;
                }
                (Source::And(_, b), Source::One) => {
                    ("x_past_toffoli_0", Shape::Cx, Source::Copy(b))
                }
                (Source::And(_, b), Source::Copy(a)) => {
                    ("write_past_toffoli", Shape::Toffoli, Source::And(a, b))
                }
                _ => return None,
            };
            let [spawn] = self.fresh(shape);
            self.net
                .rewrite(lemma, &[write, read], &[read, spawn, write])?;
            spawns.push((spawn, product));
        }
    }

    /// Puts the writes of `read` in its place, in one write of `cell`.
    pub(super) fn substitute(&mut self, cell: Cell, source: Source, read: Cell) -> Option<()> {
        let write = self.orient(cell, source, read)?;
        self.forget(cell, write.0);
        let spawns = self.pull(write, read)?;
        self.add(cell, spawns)
    }

    /// The reverse of that: `cell` comes to read `other`, with which it has a write in common.
    pub fn contract(&mut self, cell: Cell, other: Cell) -> Option<()> {
        let is_common =
            |write: &&Write| write.1 != Source::One && self.find(cell, write.1).is_some();
        let &(theirs, source) = self[other].writes.iter().find(is_common)?;
        let (lemma, first) = match source {
            Source::And(first, _) => ("copy_product", first),
            _ => ("join_controls", cell),
        };
        let (ours, _) = self.orient(cell, source, first)?;
        self.make_last(other, theirs)?;
        for (leg, goal) in ours.controls().zip(theirs.controls()) {
            self.net.bring(leg, goal, true)?;
        }
        let [early, late] = self.fresh(Shape::Cx);
        self.net
            .rewrite(lemma, &[theirs, ours], &[early, theirs, late])?;
        self.forget(cell, ours);
        let spawns = self.pull((early, Source::Copy(other)), other)?;
        self.add(
            cell,
            spawns.into_iter().chain([(late, Source::Copy(other))]),
        )
    }

    /// Moves some writes to a new cell, which `cell` reads instead. It stands before any Hadamard.
    pub(super) fn extract(&mut self, cell: Cell, writes: &[Write]) -> Option<Cell> {
        let host = std::iter::successors(Some(cell), |&cell| self[cell].suspended).last()?;
        let ([entry, copy], exit) = (self.spawn_entries(host)?, self[host].entry);
        self.net.rewrite(
            "control_past_idle_targets",
            &[exit, entry, copy],
            &[entry, copy, exit],
        )?;
        let part = self.variable(entry);
        self.join(self[host].previous, part);
        self.join(part, host);
        self.drop_unread(copy, part)?;
        let [spare, read] = self.spawn_entries(host)?;
        self.slide_past([spare, read], 1, (self[cell].entry.first, 1))?;
        self.drop_zero_read(spare, part)?;
        for &(write, source) in writes {
            let lemma = match source {
                Source::One => "join_flip",
                Source::Copy(_) => "join_targets",
                Source::And(..) => "join_toffoli_targets",
            };
            let [unread] = self.fresh(write.shape);
            self.net.bring(write.target(), read.target(), false)?;
            self.net
                .rewrite(lemma, &[write, read], &[write, read, unread])?;
            self.drop_unread(unread, part)?;
            self.forget(cell, write);
        }
        self[part].writes = writes.to_vec();
        self[cell].writes.push((read, Source::Copy(part)));
        Some(part)
    }

    /// Moves a pending rotation to the cell that the only write reads.
    pub(super) fn hand_back(&mut self, cell: Cell, rz: Atom) -> Option<()> {
        let [(read, Source::Copy(source))] = self[cell].writes[..] else {
            return None;
        };
        let [open, close] = self.fresh(Shape::Cx);
        self.tighten(cell)?;
        self.net
            .rewrite("sprout", &[read, rz], &[open, rz, close, read])?;
        self.drop_zero_read(open, cell)?;
        self.drop_zero_read(close, cell)?;
        self.add_phase(source, rz)
    }

    pub(super) fn add_phase(&mut self, cell: Cell, rz: Atom) -> Option<()> {
        let Some(phase) = self[cell].phase else {
            self[cell].phase = Some(rz);
            return Some(());
        };
        self.net.bring(rz.leg(0), phase.leg(0), false)?;
        self.net.rewrite("merge_rz", &[rz, phase], &[phase])
    }

    /// Removes a cell that nothing reads, and whose phase is nothing. A variable stays.
    pub(super) fn remove(&mut self, cell: Cell) -> Option<()> {
        if let Some(rz) = self[cell].phase.take() {
            self.net.rewrite("drop_zero", &[rz], &[])?;
        }
        if self.is_variable(cell) {
            return Some(());
        }
        let (entry, exit) = (self[cell].entry, self.exit(cell));
        for _ in std::mem::take(&mut self[cell].writes) {
            self.drop_unread(self.net.next_leg(exit.leg(0), false)?.atom, cell)?;
        }
        let [twin] = self.fresh(Shape::Cx);
        self.net
            .rewrite("target_past_control", &[entry, exit], &[twin, exit, entry])?;
        self.join(self[cell].previous, self[cell].next);
        self.net.cancel(twin, entry)
    }
}
