//! The tableau of the residual Clifford, sparse and without signs. It only guides the schedule.

use super::outline::Entangler;
use super::sort::Axis;

/// The factors that the `X` and the `Z` of a far wire have on a near one. Each has an `X` in its low
/// bit and a `Z` in its high bit.
type Block = [u8; 2];

/// For each wire at either side of the operation, its blocks that are not zero, by far wire.
pub(super) struct Tableau([Vec<Vec<(u32, Block)>>; 2]);

impl Tableau {
    pub fn identity(wires: usize) -> Self {
        let rows = || (0..wires as u32).map(|wire| vec![(wire, [1, 2])]).collect();
        Self([rows(), rows()])
    }

    /// The wires at the other side that a wire has to do with.
    pub fn reach(&self, side: usize, wire: u32) -> impl Iterator<Item = u32> {
        self.0[side][wire as usize].iter().map(|entry| entry.0)
    }

    /// How many more blocks there would be after an entangler at one side.
    pub fn rise(&self, side: usize, entangler: Entangler) -> isize {
        let rows = entangler.wires.map(|wire| &self.0[side][wire as usize][..]);
        let blocks = passed(rows, entangler).flat_map(|(_, blocks)| blocks);
        blocks.filter(|&block| block != [0; 2]).count() as isize
            - (rows[0].len() + rows[1].len()) as isize
    }

    pub fn pass(&mut self, side: usize, entangler: Entangler) {
        let old = (entangler.wires).map(|wire| std::mem::take(&mut self.0[side][wire as usize]));
        for (far, blocks) in passed([&old[0], &old[1]], entangler) {
            self.0[1 - side][far as usize].retain(|entry| !entangler.wires.contains(&entry.0));
            for (wire, [x, z]) in entangler.wires.into_iter().zip(blocks) {
                if [x, z] != [0; 2] {
                    self.0[side][wire as usize].push((far, [x, z]));
                    // The inverse of a symplectic matrix is its transpose, with `X` and `Z` exchanged.
                    let inverse = [z >> 1 | x & 2, z & 1 | (x & 1) << 1];
                    let row = &mut self.0[1 - side][far as usize];
                    row.insert(row.partition_point(|entry| entry.0 < wire), (wire, inverse));
                }
            }
        }
    }
}

/// Each far wire of two rows, and its blocks on the other side of an entangler between them.
fn passed(
    mut rows: [&[(u32, Block)]; 2],
    entangler: Entangler,
) -> impl Iterator<Item = (u32, [Block; 2])> {
    let [p, q] = entangler.axes.map(|axis| match axis {
        Axis::X => 1,
        Axis::Z => 2,
        Axis::Y => 3,
    });
    std::iter::from_fn(move || {
        let far = rows.iter().filter_map(|row| Some(row.first()?.0)).min()?;
        let [a, b] = rows.each_mut().map(|row| match row.first() {
            Some(&(wire, block)) if wire == far => {
                *row = &row[1..];
                block
            }
            _ => [0; 2],
        });
        let gained =
            |factor: u8, kept: u8, other: u8| u8::from(factor != 0 && factor != kept) * other;
        let one = [0, 1].map(|at| a[at] ^ gained(b[at], q, p));
        Some((far, [one, [0, 1].map(|at| b[at] ^ gained(a[at], p, q))]))
    })
}
