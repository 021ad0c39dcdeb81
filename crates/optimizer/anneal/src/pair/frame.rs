//! Frames: what the axes of two wires stand for, once signs are left out.

use std::sync::LazyLock;

use crate::trace::bits;

/// An axis of one wire. The xor of two axes is the third.
pub(super) type Axis = u8;

/// The axis of rotations and of an entangler's first port.
pub(super) const Z: Axis = 1;
/// The axis of flips and of an entangler's second port.
pub(super) const X: Axis = 2;
pub(super) const Y: Axis = 3;

/// A product of Pauli operators on two wires: an [`Axis`], or 0, in two bits for each.
type Product = u8;

/// The number of a frame up to one-qubit gates.
pub(super) type Class = usize;

/// A set of classes, one bit each.
pub(super) type Classes = u32;

const CLASSES: usize = 20;

/// For each wire and axis, the product that it stands for.
#[derive(Clone, Copy)]
pub(super) struct Frame([[Product; 4]; 2]);

impl Frame {
    pub const START: Self = Self([[0, 1, 2, 3], [0, 4, 8, 12]]);

    /// Passes a one-qubit gate that keeps `axis` and exchanges the other two.
    #[inline]
    pub fn turn(&mut self, wire: usize, axis: Axis) {
        self.multiply(wire, axis, self.product(wire, axis));
    }

    /// Passes an entangler that keeps these axes of the two wires.
    #[inline]
    pub fn entangler(&mut self, axes: [Axis; 2]) {
        let kept = [0, 1].map(|wire| self.product(wire, axes[wire]));
        self.multiply(0, axes[0], kept[1]);
        self.multiply(1, axes[1], kept[0]);
    }

    /// The axes of the entangler that leads to a neighbouring class.
    pub fn axes_to(&self, atlas: &Atlas, class: Class) -> Option<[Axis; 2]> {
        all_axes().find(|&axes| atlas.class(&self.after(axes)) == class)
    }

    fn after(mut self, axes: [Axis; 2]) -> Self {
        self.entangler(axes);
        self
    }

    #[inline]
    fn product(&self, wire: usize, axis: Axis) -> Product {
        self.0[wire & 1][usize::from(axis & 3)]
    }

    #[inline]
    fn multiply(&mut self, wire: usize, kept: Axis, factor: Product) {
        const OTHERS: [u32; 4] = [0, 0x0101_0000, 0x0100_0100, 0x0001_0100];
        let products = &mut self.0[wire & 1];
        let factors = u32::from(factor) * OTHERS[usize::from(kept & 3)];
        *products = (u32::from_le_bytes(*products) ^ factors).to_le_bytes();
    }

    /// The first wire's products settle the second's.
    #[inline]
    fn key(&self) -> usize {
        usize::from(self.product(0, Z) << 4 | self.product(0, X))
    }
}

fn all_axes() -> impl Iterator<Item = [Axis; 2]> {
    (0..9).map(|pair| [1 + pair / 3, 1 + pair % 3])
}

/// The twenty classes. An entangler leads from each to nine others; nine more are two entanglers
/// away, and the last is the same with its wires exchanged.
pub(super) struct Atlas {
    by_key: [u8; 256],
    /// For each product, the classes that have it on the first wire, and on the second.
    hosts: [[Classes; 2]; 16],
    /// For each half of a set of classes, their neighbours.
    neighbours: [[Classes; 1 << (CLASSES / 2)]; 2],
    /// For each class, the one that is three entanglers away.
    opposites: [Classes; CLASSES],
}

pub(super) static ATLAS: LazyLock<Atlas> = LazyLock::new(Atlas::new);

impl Atlas {
    fn new() -> Self {
        let mut atlas = Self {
            by_key: [u8::MAX; 256],
            hosts: [[0; 2]; 16],
            neighbours: [[0; 1 << (CLASSES / 2)]; 2],
            opposites: [0; CLASSES],
        };
        let (mut frames, mut stack) = (Vec::new(), vec![Frame::START]);
        while let Some(frame) = stack.pop() {
            if atlas.by_key[frame.key()] == u8::MAX {
                atlas.add(frame, frames.len());
                frames.push(frame);
                stack.extend(all_axes().map(|axes| frame.after(axes)));
            }
        }
        for (class, frame) in frames.iter().enumerate() {
            let near = all_axes().fold(0, |all, axes| all | 1 << atlas.class(&frame.after(axes)));
            let sets = atlas.neighbours[class / (CLASSES / 2)]
                .iter_mut()
                .enumerate();
            sets.filter(|(set, _)| set >> (class % (CLASSES / 2)) & 1 == 1)
                .for_each(|(_, neighbours)| *neighbours |= near);
            atlas.opposites[class] = 1 << atlas.class(&Frame([frame.0[1], frame.0[0]]));
        }
        atlas
    }

    fn add(&mut self, mut frame: Frame, class: Class) {
        for axis in [Z, X, Z, X, Z, X] {
            self.by_key[frame.key()] = class as u8;
            for wire in 0..2 {
                self.hosts[usize::from(frame.product(wire, Z))][wire] |= 1 << class;
            }
            frame.turn(0, axis);
            frame.turn(1, axis);
        }
    }

    #[inline]
    pub fn class(&self, frame: &Frame) -> Class {
        self.by_key[frame.key()].into()
    }

    /// The classes in which an axis of `frame` lies on the first wire, and on the second.
    #[inline]
    pub fn hosts(&self, frame: &Frame, wire: usize, axis: Axis) -> [Classes; 2] {
        self.hosts[usize::from(frame.product(wire, axis) & 15)]
    }

    /// The classes that are one entangler from any of `classes`.
    #[inline]
    pub fn neighbours(&self, classes: Classes) -> Classes {
        let half = |at: usize| (classes as usize >> (at * CLASSES / 2)) % (1 << (CLASSES / 2));
        self.neighbours[0][half(0)] | self.neighbours[1][half(1)]
    }

    #[inline]
    pub fn opposite(&self, class: Class) -> Classes {
        self.opposites[class]
    }

    /// The fewest entanglers from one class to another.
    pub fn distance(&self, from: Class, to: Class) -> usize {
        let rings = [1 << from, self.neighbours(1 << from), !self.opposite(from)];
        rings
            .iter()
            .position(|ring| ring >> to & 1 == 1)
            .unwrap_or(3)
    }

    /// A neighbour of all of `around` that is nearest to `goal`.
    pub fn towards(&self, around: &[Class], goal: Class) -> Option<Class> {
        let common = around
            .iter()
            .fold(!0, |all, class| all & self.neighbours(1 << class));
        bits(common).min_by_key(|&class| self.distance(class, goal))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_class_has_nine_neighbours_and_one_opposite() {
        for class in 0..CLASSES {
            let mut rings = [0; 4];
            (0..CLASSES).for_each(|other| rings[ATLAS.distance(class, other)] += 1);
            assert_eq!(rings, [1, 9, 9, 1]);
            let near = ATLAS.neighbours(1 << class);
            assert_eq!((near | ATLAS.neighbours(near)) & ATLAS.opposite(class), 0);
        }
    }
}
