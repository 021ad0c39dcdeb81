//! Regions: convex parts of a tile that are narrow enough to become networks.

use std::f64::consts::FRAC_PI_2;

use regraft_diff::graph::Node;

use super::pauli::MAX_WIRES;
use super::program::{Sort, Sorted};
use crate::prover::clifford::Cast;
use crate::shape::Tokened;

/// A rotation that is within this part of a quarter turn of an odd number of them is skewed.
const SKEW: f64 = 0.49;

#[derive(Clone, Default)]
pub(super) struct Region {
    pub wires: usize,
    /// In time order.
    pub nodes: Vec<Node>,
    pub gates: Vec<Sorted>,
}

impl Region {
    /// As many of `nodes` as one region can hold. They must follow each other in a time order.
    pub fn of_first(tile: &Tokened, cast: Cast, nodes: impl Iterator<Item = Node>) -> Self {
        let (mut region, mut qubits) = (Self::default(), Vec::new());
        for node in nodes {
            let own = tile.graph.wires(node);
            let wires = [own[0], own[own.len() - 1]].map(|qubit| {
                let known = qubits.iter().position(|&other| other == qubit);
                known.unwrap_or_else(|| {
                    qubits.push(qubit);
                    qubits.len() - 1
                }) as u8
            });
            let Some(sort) = cast.sort(tile, node).filter(|_| qubits.len() <= MAX_WIRES) else {
                break;
            };
            let quarters = || tile.graph.op(node).angle.radians() / FRAC_PI_2;
            let is_skewed =
                sort == Sort::Rotation && (quarters().rem_euclid(2.0) - 1.0).abs() < SKEW;
            region.wires = qubits.len();
            region.nodes.push(node);
            region.gates.push(Sorted {
                sort,
                wires,
                is_skewed,
            });
        }
        region
    }

    pub fn cnots(&self) -> usize {
        self.gates
            .iter()
            .filter(|gate| gate.sort == Sort::Cnot)
            .count()
    }

    /// For each rotation and for the end, how many gates and how many CNOTs come before it.
    pub fn marks(&self) -> Vec<[usize; 2]> {
        let (mut marks, mut cnots) = (Vec::new(), 0);
        for (at, gate) in self.gates.iter().enumerate() {
            cnots += usize::from(gate.sort == Sort::Cnot);
            marks.extend((gate.sort == Sort::Rotation).then_some([at, cnots]));
        }
        marks.push([self.gates.len(), cnots]);
        marks
    }

    pub fn truncate(&mut self, gates: usize) {
        self.nodes.truncate(gates);
        self.gates.truncate(gates);
    }
}
