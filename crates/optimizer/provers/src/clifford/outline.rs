//! A circuit without its local Cliffords and its angles.

use std::hash::BuildHasher;

use regraft_circuit::{Circuit, Gate};
use rustc_hash::FxBuildHasher;

use super::lemmas::Cast;
use super::sort::{Axis, Sort};
use crate::Unproved;
use crate::rules::QUARTER;

/// A two-qubit gate that keeps one axis of each of its wires: a CNOT, up to local Cliffords.
#[derive(Clone, Copy, Debug)]
pub struct Entangler {
    pub wires: [u32; 2],
    pub axes: [Axis; 2],
}

#[derive(Clone, Copy, Debug)]
pub enum Part {
    Entangler(Entangler),
    /// About an axis of a wire, by anything but whole quarter turns.
    Rotation(u32, Axis),
}

impl Part {
    /// The axis that it keeps on each of its wires.
    pub fn axes(&self) -> &[Axis] {
        match self {
            Part::Entangler(entangler) => &entangler.axes,
            Part::Rotation(_, axis) => std::slice::from_ref(axis),
        }
    }

    pub fn wires(&self) -> &[u32] {
        match self {
            Part::Entangler(entangler) => &entangler.wires,
            Part::Rotation(wire, _) => std::slice::from_ref(wire),
        }
    }
}

/// Axes are named as they are at the start of their wire, as if all local Cliffords came last.
#[derive(Clone, Debug)]
pub struct Outline {
    pub wires: usize,
    /// In time order.
    pub parts: Vec<Part>,
}

pub(super) fn sorts(cast: Cast, circuit: &Circuit) -> Result<Vec<Sort>, Unproved> {
    let sort = |gate: &Gate| {
        let turns = gate
            .op
            .angle
            .as_turns()
            .filter(|turns| turns % QUARTER == 0);
        cast.sort_of(gate.op.kind, turns)
            .ok_or(Unproved::ForeignGate)
    };
    circuit.gates.iter().map(sort).collect()
}

impl Outline {
    pub fn of(cast: Cast, circuit: &Circuit) -> Result<Self, Unproved> {
        let (mut names, mut parts) = (vec![Axis::ALL; circuit.wires as usize], Vec::new());
        for (sort, &Gate { wires, .. }) in sorts(cast, circuit)?.into_iter().zip(&circuit.gates) {
            let name = |side: usize, axis: Axis| names[wires[side] as usize][axis as usize];
            match sort {
                Sort::Cnot => {
                    let axes = [name(0, Axis::Z), name(1, Axis::X)];
                    parts.push(Part::Entangler(Entangler { wires, axes }));
                }
                Sort::Rotation => parts.push(Part::Rotation(wires[0], name(0, Axis::Z))),
                _ => names[wires[0] as usize] = Axis::ALL.map(|axis| name(0, sort.carry(axis))),
            }
        }
        Ok(Self {
            wires: circuit.wires as usize,
            parts,
        })
    }

    /// For each part, hashes of the products that it keeps, as they are at the start. They are the
    /// same wherever the part stands, in any outline.
    pub(super) fn products(&self) -> Vec<[u64; 2]> {
        // The hashes are added without carries, so they must not be linear themselves.
        let hash = |seed: usize| (0..3).fold(seed as u64, |hash, _| FxBuildHasher.hash_one(!hash));
        let start = |wire: usize| [hash(2 * wire), hash(2 * wire + 1)];
        let mut frames = Vec::from_iter((0..self.wires).map(start).map(|[x, z]| [x, x ^ z, z]));
        let products = |part: &Part| match *part {
            Part::Rotation(wire, axis) => [0, frames[wire as usize][axis as usize]],
            Part::Entangler(Entangler { wires, axes }) => {
                let [p, q] = [0, 1].map(|side| frames[wires[side] as usize][axes[side] as usize]);
                for (side, factor) in [q, p].into_iter().enumerate() {
                    let frame = &mut frames[wires[side] as usize];
                    frame.iter_mut().for_each(|product| *product ^= factor);
                    frame[axes[side] as usize] ^= factor;
                }
                [p.min(q), p.max(q)]
            }
        };
        self.parts.iter().map(products).collect()
    }
}
