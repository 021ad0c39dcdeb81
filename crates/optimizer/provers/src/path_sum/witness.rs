//! What a path sum tells as it goes, so that each of its changes can be proved.

use super::cells::{Cell, Cells, Source};
use super::cube::{Cube, Esop, Wire};
use crate::toffoli::atom::{Atom, Shape};

/// Follows a [`PathSum`](super::PathSum). Each value and each phase has a *slot*. The gates that are
/// still to be run on a value are *pending* there. `None` means that the proof has failed.
pub trait Witness {
    type Slot: Copy + Default;

    /// Runs a pending CNOT from `control`, or else a flip.
    fn take(&mut self, _slot: Self::Slot, _control: Option<Self::Slot>) -> Option<()> {
        Some(())
    }

    /// Drops a pending rotation by nothing.
    fn drop_rotation(&mut self, _slot: Self::Slot) -> Option<()> {
        Some(())
    }

    /// Makes a phase of a value, with its pending rotation.
    fn keep_rotation(&mut self, _slot: Self::Slot) -> Option<()> {
        Some(())
    }

    /// The reverse of that.
    fn release(&mut self, _slot: Self::Slot) -> Option<()> {
        Some(())
    }

    /// Adds a pending rotation to the phase on the same sum, which is made unless it is `known`.
    fn deposit(&mut self, _slot: Self::Slot, _known: Option<Self::Slot>) -> Option<Self::Slot> {
        Some(Self::Slot::default())
    }

    /// Forgets a value, or a phase of nothing.
    fn discard(&mut self, _slot: Self::Slot) -> Option<()> {
        Some(())
    }

    /// As [`Esop::unfold`].
    fn unfold(&mut self, _slot: Self::Slot, _cube: Cube, _wire: Wire) -> Option<()> {
        Some(())
    }

    /// Takes two parts out of a value with a pending rotation, and returns them and their product.
    /// The right side of the lemma `split_gadget` is then pending, after a CNOT from the product.
    fn split(&mut self, _slot: Self::Slot, _parts: [&Esop; 2]) -> Option<[Self::Slot; 3]> {
        Some(Default::default())
    }

    /// Takes a cube out of a value with a pending half turn, and returns it with one too.
    fn peel(&mut self, _slot: Self::Slot, _cube: Cube) -> Option<Self::Slot> {
        Some(Self::Slot::default())
    }

    /// Runs a Hadamard that opens a wire, and returns the wire's new slot.
    fn open(&mut self, _slot: Self::Slot) -> Option<Self::Slot> {
        Some(Self::Slot::default())
    }

    /// Takes the path variable of the open wire out of a phase of so many quarter turns. The rotation
    /// is then pending on the rest of the sum, if there is any.
    fn lower(&mut self, _phase: Self::Slot, _wire: Self::Slot, _quarters: u64) -> Option<()> {
        Some(())
    }

    /// Runs the Hadamard that closes a wire, whose path variable has a phase of so many quarter
    /// turns. Returns a slot for the cubes that the wire holds, if it holds any but the constant.
    fn close(&mut self, _slot: Self::Slot, _quarters: u64) -> Option<Self::Slot> {
        Some(Self::Slot::default())
    }
}

/// No proof is kept.
impl Witness for () {
    type Slot = ();
}

impl Witness for Cells<'_> {
    type Slot = Cell;

    fn take(&mut self, cell: Cell, control: Option<Cell>) -> Option<()> {
        self.has_room().then_some(())?;
        let atom = self.pending(cell)?;
        let Some(control) = control else {
            return self.add(cell, [(atom, Source::One)]);
        };
        self[cell].writes.push((atom, Source::Copy(control)));
        self.substitute(cell, Source::Copy(control), control)
    }

    fn drop_rotation(&mut self, cell: Cell) -> Option<()> {
        let rz = self.pending(cell)?;
        self.net.rewrite("drop_zero", &[rz], &[])
    }

    fn keep_rotation(&mut self, cell: Cell) -> Option<()> {
        self[cell].phase = Some(self.pending(cell)?);
        Some(())
    }

    fn release(&mut self, cell: Cell) -> Option<()> {
        let (rz, last) = (self[cell].phase.take()?, self.last_write(cell)?);
        self.net.bring(rz.leg(0), last, true)
    }

    fn deposit(&mut self, cell: Cell, known: Option<Cell>) -> Option<Cell> {
        let rz = self.pending(cell)?;
        let flip = self.find(cell, Source::One);
        if let Some(flip) = flip {
            self.make_last(cell, flip)?;
            self.net.rewrite("x_past_rz", &[flip, rz], &[rz, flip])?;
            self.forget(cell, flip);
        }
        // A variable's own phase needs no cell.
        let variable = match self[cell].writes[..] {
            [(_, Source::Copy(source))] => Some(source).filter(|&source| self.is_variable(source)),
            _ => None,
        };
        let phase = match known.or(variable) {
            Some(phase) if Some(phase) == variable => phase,
            None => self.extract(cell, &self[cell].writes.clone())?,
            Some(zero) if self[cell].writes.is_empty() => {
                self.read_zero(cell, zero).map(|()| zero)?
            }
            Some(phase) => self.contract(cell, phase).map(|()| phase)?,
        };
        self.hand_back(cell, rz)?;
        if Some(phase) != variable {
            self.substitute(cell, Source::Copy(phase), phase)?;
        }
        self[cell]
            .writes
            .extend(flip.map(|flip| (flip, Source::One)));
        Some(phase)
    }

    fn discard(&mut self, cell: Cell) -> Option<()> {
        self.remove(cell)
    }

    fn unfold(&mut self, cell: Cell, cube: Cube, wire: Wire) -> Option<()> {
        self.unfold_cube(cell, cube, wire)
    }

    fn split(&mut self, cell: Cell, parts: [&Esop; 2]) -> Option<[Cell; 3]> {
        self.has_room().then(|| self.collect_garbage(false))??;
        let rz = self.pending(cell)?;
        let [a, b] = parts.map(|part| {
            let write = |cube| {
                let source = Source::Copy(*self.nodes.get(cube)?);
                Some((self.find(cell, source)?, source))
            };
            let writes: Vec<_> = part.iter().map(write).collect::<Option<_>>()?;
            let part = self.extract(cell, &writes)?;
            Some((part, self.find(cell, Source::Copy(part))?))
        });
        let [(a, read_a), (b, read_b)] = [a?, b?];
        for read in [read_a, read_b] {
            self.make_last(cell, read)?;
        }
        let [first, second] = self.fresh(Shape::Toffoli);
        let [r1, r2, r3, again, last, zero, read] = self.fresh(Shape::Cx);
        let made = [first, second, read_a, read_b];
        self.net
            .rewrite("spawn_toffolis", &[read_a, read_b], &made)?;
        let made = [rz, second, r1, read_a, r2, again, read_b, r3, last];
        self.net
            .rewrite("split_gadget", &[second, read_a, read_b, rz], &made)?;
        (self[cell].writes).retain(|&(atom, _)| atom != read_a && atom != read_b);

        let write = (first, Source::And(a, b));
        self[cell].writes.push(write);
        let product = self.extract(cell, &[write])?;
        let copy = self.find(cell, Source::Copy(product))?;
        self.make_last(cell, copy)?;
        self.forget(cell, copy);
        self.net
            .rewrite("copy_product", &[first, second], &[zero, first, read])?;
        self.drop_zero_read(zero, product)?;
        self.substitute(product, Source::And(a, b), a)?;
        while let Some(&(_, source)) = (self[product].writes.iter()).find(|write| write.1.reads(b))
        {
            self.substitute(product, source, b)?;
        }
        self.name_products(product)?;
        Some([a, b, product])
    }

    fn peel(&mut self, cell: Cell, cube: Cube) -> Option<Cell> {
        let (rz, source) = (self.pending(cell)?, Source::Copy(*self.nodes.get(&cube)?));
        let part = self.extract(cell, &[(self.find(cell, source)?, source)])?;
        let (read, [own]) = (self.find(cell, Source::Copy(part))?, self.fresh(Shape::Rz));
        self.make_last(cell, read)?;
        self.net.rewrite("lower_z", &[read, rz], &[rz, own, read])?;
        self.forget(cell, read);
        self.drop_unread(read, cell).map(|()| part)
    }

    fn open(&mut self, cell: Cell) -> Option<Cell> {
        let h = self.pending(cell)?;
        let pair = self.spawn_entries(cell)?;
        for side in [1, 0] {
            self.slide_past(pair, side, (h.first, 0))?;
        }
        let path = self.variable(h);
        let opened = self.copy_of(path, pair);
        self[opened].suspended = Some(cell);
        Some(opened)
    }

    fn lower(&mut self, phase: Cell, wire: Cell, quarters: u64) -> Option<()> {
        let (path, closed) = (self[wire].previous, self[wire].suspended?);
        if phase == path {
            return Some(());
        }
        self.release(phase)?;
        let (rz, read) = (self.pending(phase)?, self.find(phase, Source::Copy(path))?);
        if self[phase].writes.len() == 1 {
            self.hand_back(phase, rz)?;
            return self.remove(phase);
        }
        self.make_last(phase, read)?;
        let ([own, flip], h) = (self.fresh(Shape::Cx), self[path].entry);
        if quarters == 2 {
            self.net.rewrite("lower_z", &[read, rz], &[rz, own, read])?;
        } else {
            let lemma = if quarters == 1 {
                "lower_s"
            } else {
                "lower_sdg"
            };
            self.net.bring(read.leg(0), h.leg(0), true)?;
            self.net
                .rewrite(lemma, &[h, read, rz], &[flip, rz, h, own, read])?;
        }
        self.forget(phase, read);
        self.drop_unread(read, phase)?;
        self.add_phase(path, self.net.atom(own.first))?;
        if quarters != 2 {
            self[closed].writes.push((flip, Source::Copy(phase)));
            self.substitute(closed, Source::Copy(phase), phase)?;
        }
        Some(())
    }

    fn close(&mut self, cell: Cell, quarters: u64) -> Option<Cell> {
        let (path, h) = (self[cell].previous, self.pending(cell)?);
        if let Some(flip) = self.find(cell, Source::One) {
            self.make_last(cell, flip)?;
            self.forget(cell, flip);
            self.net.rewrite("x_past_h", &[flip, h], &[h, flip])?;
        }
        let mut others = self[cell].writes.clone();
        others.retain(|write| write.1 != Source::Copy(path));
        let mut offset = cell;
        if !others.is_empty() {
            offset = self.extract(cell, &others)?;
            let read = self.find(cell, Source::Copy(offset))?;
            self.make_last(cell, read)?;
            let [a, b, c, again] = self.fresh(Shape::Cx);
            self.net
                .rewrite("peel_late_cz", &[read, h], &[h, a, b, read, c, again])?;
        }
        let read = self.find(cell, Source::Copy(path))?;
        self.net.cancel(self[cell].entry, read)?;
        let word: Vec<Atom> = [Some(self[path].entry), self[path].phase, Some(h)]
            .into_iter()
            .flatten()
            .collect();
        match quarters {
            0 => {
                (word[1..word.len() - 1].iter())
                    .try_for_each(|&rz| self.net.rewrite("drop_zero", &[rz], &[]))?;
                self.net.rewrite("cancel_h", &[word[0], h], &[])?;
            }
            1 => self.net.rewrite("h_s_h", &word, &word)?,
            2 => self.net.rewrite("h_z_h", &word, &[h])?,
            _ => self.net.rewrite("h_sdg_h", &word, &word)?,
        }
        Some(offset)
    }
}
