//! Few entanglers for a Clifford operation, however many it was written with.
//!
//! It is greedy elimination, the lightest wire first. Where each wire holds the sum of two inputs, as
//! along the edges of a tree, that takes one entangler for each leaf in turn.

use crate::frames::{Axis, Local};
use crate::passage::Passage;
use crate::region::Part;

/// For each input, the factors there of the axes 1 and 2 of one output.
type Row = Vec<[Axis; 2]>;

/// The factor of any axis, from those of the first two.
fn factor([first, second]: [Axis; 2], axis: Axis) -> Axis {
    (first * (axis & 1)) ^ (second * (axis >> 1))
}

fn clash(one: Axis, other: Axis) -> bool {
    one != 0 && other != 0 && one != other
}

/// What is left to do after the `parts`.
struct Elimination {
    /// The outputs that do not lie on one wire yet, each with the number of wires that it lies on.
    rows: Vec<(usize, usize, Row)>,
    parts: Vec<Part>,
}

impl Elimination {
    fn push(&mut self, [a, b]: [usize; 2], [p, q]: [Axis; 2]) {
        (self.parts).push(Part::Entangler([a as u32, b as u32], [p, q]));
        for (_, weight, row) in &mut self.rows {
            let on_pair = |row: &Row| usize::from(row[a] != [0; 2]) + usize::from(row[b] != [0; 2]);
            *weight -= on_pair(row);
            for axis in [0, 1] {
                let [on_a, on_b] = [row[a][axis], row[b][axis]];
                row[a][axis] ^= p * u8::from(clash(on_b, q));
                row[b][axis] ^= q * u8::from(clash(on_a, p));
            }
            *weight += on_pair(row);
        }
    }

    /// Brings a row onto one wire, and returns that with the way from the row's axes to the wire's.
    fn gather(&mut self, mut row: Row, preferred: usize) -> (u32, Local) {
        // The two axes clash, so their factors do on an odd number of wires.
        let mut full = Vec::from_iter((0..row.len()).filter(|&at| clash(row[at][0], row[at][1])));
        full.sort_by_key(|&wire| wire != preferred);
        for pair in full[1..].chunks(2) {
            let axes = [0, 1].map(|side| std::mem::take(&mut row[pair[side]][side]));
            self.push([pair[0], pair[1]], axes);
        }
        let [first, second] = row[full[0]];
        for (wire, [p, q]) in row.into_iter().enumerate() {
            if wire != full[0] && p | q != 0 {
                let axis = (second * u8::from(p != 0)) ^ (first * u8::from(q != 0));
                self.push([wire, full[0]], [p | q, axis]);
            }
        }
        (full[0] as u32, Local::new(first, second))
    }
}

impl Passage {
    /// No more entanglers than it has, which do what its own do.
    pub fn shortened(&self) -> Self {
        let wires = self.exits.len();
        let mut rows = vec![vec![[0; 2]; wires]; wires];
        (0..wires).for_each(|wire| rows[wire][wire] = [1, 2]);
        for part in &self.parts {
            if let Part::Entangler(wires, [p, q]) = *part
                && let Ok([one, other]) = rows.get_disjoint_mut(wires.map(|it| it as usize))
            {
                for (a, b) in one.iter_mut().zip(other) {
                    let [from_a, from_b] = [factor(*a, p), factor(*b, q)];
                    *a = [a[0] ^ (from_b * (p >> 1)), a[1] ^ (from_b * (p & 1))];
                    *b = [b[0] ^ (from_a * (q >> 1)), b[1] ^ (from_a * (q & 1))];
                }
            }
        }
        let weighed =
            |(wire, row): (usize, Row)| (wire, row.iter().filter(|it| **it != [0; 2]).count(), row);
        let mut left = Elimination {
            rows: rows.into_iter().enumerate().map(weighed).collect(),
            parts: Vec::new(),
        };
        let mut short = Self::new(wires, Vec::new());
        while let Some(lightest) = (0..left.rows.len()).min_by_key(|&at| left.rows[at].1) {
            let (wire, _, row) = left.rows.swap_remove(lightest);
            short.exits[wire] = left.gather(row, wire);
        }
        if left.parts.len() >= self.cost() {
            return self.skeleton();
        }
        short.parts = left.parts;
        short.then(&Self {
            parts: Vec::new(),
            exits: self.exits.clone(),
        })
    }

    /// With the swaps after which each wire leads to itself.
    pub fn closed(mut self) -> Self {
        for wire in 0..self.exits.len() {
            let other = self.exits[wire].0;
            if let Some(holder) = self.exits[wire + 1..]
                .iter_mut()
                .find(|it| it.0 == wire as u32)
            {
                holder.0 = other;
                self.exits[wire].0 = wire as u32;
                let swap = [[2, 1], [1, 2], [2, 1]];
                (self.parts).extend(swap.map(|axes| Part::Entangler([wire as u32, other], axes)));
            }
        }
        self
    }
}
