//! Other names for the axes of three wires. They leave few frames that differ, and so few tables.

use std::array::from_fn;
use std::sync::LazyLock;

use rustc_hash::FxHashMap;

use crate::frames::{ATLAS, Local, Planes, Product, ends, entangler};

/// A local Clifford on each wire.
pub(crate) struct Renaming {
    pub products: [Product; 64],
    pub entanglers: [u8; 32],
    /// From each entangler's new name to its old one.
    pub back: [u8; 32],
}

pub(crate) struct Renamings {
    all: Vec<Renaming>,
    /// Without and with leave to permute wires, for each frame: the first that it can be renamed to, and how.
    firsts: [Vec<(u16, u8)>; 2],
}

pub(crate) static RENAMINGS: LazyLock<Renamings> = LazyLock::new(Renamings::new);

impl Renaming {
    /// The digits of `number` in base 6 are the wires' Cliffords. A 1 exchanges the axes 1 and 2.
    fn new(number: usize) -> Self {
        let images = [(1, 2), (2, 1), (1, 3), (3, 1), (2, 3), (3, 2)];
        let locals = [1, 6, 36].map(|digit| images[number / digit % 6]);
        let locals = locals.map(|(first, second)| Local::new(first, second));
        let factor = |product: usize, wire: usize| {
            locals[wire].of((product >> (2 * wire) & 3) as u8) << (2 * wire)
        };
        let (mut entanglers, mut back) = ([0; 32], [0; 32]);
        for (old, name) in entanglers[..27].iter_mut().enumerate() {
            let new = entangler(
                old / 9,
                ends(old as u8).map(|(wire, axis)| locals[wire].of(axis)),
            );
            (*name, back[usize::from(new)]) = (new, old as u8);
        }
        Self {
            products: from_fn(|product| (0..3).map(|wire| factor(product, wire)).sum()),
            entanglers,
            back,
        }
    }

    fn of(&self, frame: Planes) -> Planes {
        frame.map(|plane| {
            let [a, b] = plane.map(|product| self.products[usize::from(product)]);
            let mut all = [a, b, a ^ b];
            all.sort_unstable();
            [all[0], all[1]]
        })
    }
}

impl Renamings {
    fn new() -> Self {
        let all = Vec::from_iter((0..216).map(Renaming::new));
        let inverses = Vec::from_iter(all.iter().map(|renaming| {
            let inverse = all.iter().position(|it| it.entanglers == renaming.back);
            inverse.expect("they are a group") as u8
        }));
        let firsts = [false, true].map(|may_permute| {
            let key = |mut frame: Planes| {
                frame[..3 * usize::from(may_permute)].sort_unstable();
                frame
            };
            let mut known = FxHashMap::default();
            let first = |(&frame, number): (&Planes, u16)| {
                if !known.contains_key(&key(frame)) {
                    let renamed = all.iter().zip(&inverses);
                    known.extend(renamed.map(|(it, &back)| (key(it.of(frame)), (number, back))));
                }
                known[&key(frame)]
            };
            ATLAS.frames.iter().zip(0..).map(first).collect()
        });
        Self { all, firsts }
    }

    /// The first frame that `frame` can be renamed to, and how.
    #[inline]
    pub fn first(&self, frame: u16, may_permute: bool) -> (u16, &Renaming) {
        let (first, number) = self.firsts[usize::from(may_permute)][usize::from(frame)];
        (first, &self.all[usize::from(number)])
    }

    /// What makes the CNOTs of one of the [styles](crate::frames::CNOT_STYLES) those of the first.
    #[inline]
    pub fn of_style(&self, style: usize) -> &Renaming {
        &self.all[[0, 1, 6, 36][style]]
    }
}
