//! Regions: convex parts of a tile that are narrow enough to become networks.

use std::f64::consts::FRAC_PI_2;

use regraft_circuit::Circuit;
use regraft_diff::graph::Node;
use regraft_provers::clifford::Cast;
use regraft_tile::draft::Draft;

use super::device::{Device, Parts};
use super::pauli::BLOCK;
use super::program::{Program, Sort, Sorted};

/// A rotation that is within this part of a quarter turn of an odd number of them is skewed.
const SKEW: f64 = 0.49;

/// The most wires under a coupling. Every instalment of a proof must close, and on more that alone
/// fills a rewrite.
const MAX_DEVICE_WIRES: usize = 32;

/// The fewest wires of a dense region, and the factors of its Clifford operation for each ordered pair of them.
/// A random one has 1.5, or 1 if it is linear.
const DENSE_WIRES: usize = 12;
const DENSE_FACTORS: f32 = 0.5;

#[derive(Clone, Default)]
pub(super) struct Region {
    pub wires: usize,
    /// In time order.
    pub nodes: Vec<Node>,
    pub gates: Vec<Sorted>,
    /// Under a coupling, the pairs that it allows.
    pub device: Option<Box<Device>>,
}

impl Region {
    /// As many of `nodes` as one region can hold. They must follow each other in a time order.
    pub fn of_first(draft: &Draft, cast: Cast, nodes: impl Iterator<Item = Node>) -> Self {
        Self::within(draft, cast, nodes, Self::most_wires(draft))
    }

    /// The same for a region of at most so many wires.
    pub fn within(
        draft: &Draft,
        cast: Cast,
        nodes: impl Iterator<Item = Node>,
        most_wires: usize,
    ) -> Self {
        let (mut region, mut qubits, tile) = (Self::default(), Vec::new(), &draft.tile);
        for node in nodes {
            let own = tile.graph.wires(node);
            let wires = [own[0], own[own.len() - 1]].map(|qubit| {
                let known = qubits.iter().position(|&other| other == qubit);
                known.unwrap_or_else(|| {
                    qubits.push(qubit);
                    qubits.len() - 1
                }) as u8
            });
            let Some(sort) = cast.sort(tile, node).filter(|_| qubits.len() <= most_wires) else {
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
        region.device = draft
            .is_coupled()
            .then(|| region.device_in(draft))
            .flatten()
            .map(Box::new);
        region
    }

    pub fn most_wires(draft: &Draft) -> usize {
        match draft.is_coupled() {
            true => MAX_DEVICE_WIRES,
            false => BLOCK,
        }
    }

    fn device_in(&self, draft: &Draft) -> Option<Device> {
        let mut gates = draft.tile.graph.circuit_of(&self.nodes).gates;
        for (gate, own) in gates.iter_mut().zip(&self.gates) {
            gate.wires = own.wires.map(u32::from);
        }
        let wires = self.wires as u32;
        let pairs = draft.allowed_pairs(&Circuit { wires, gates }, &self.nodes)?;
        // An input may hold gates that the coupling does not allow. Its own pairs keep it connected.
        let mut device = Device::new(self.wires, |a, b| pairs.allows(a as u32, b as u32));
        self.gates
            .iter()
            .for_each(|gate| device.join(gate.wires.map(usize::from)));
        Some(device)
    }

    /// The pairs that a proof can use as it takes in the first so many `gates`, each time with the
    /// number of rotations before. It can join only wires that those gates lead between.
    pub fn devices(&self, gates: usize) -> Vec<(usize, Device)> {
        let Some(device) = &self.device else {
            return Vec::new();
        };
        let mut parts = Parts::new(self.wires);
        let (mut devices, mut rotations) = (vec![(0, device.within(&parts))], 0);
        for gate in &self.gates[..gates] {
            if parts.join(gate.wires) {
                devices.pop_if(|last| last.0 == rotations);
                devices.push((rotations, device.within(&parts)));
            }
            rotations += usize::from(gate.sort == Sort::Rotation);
        }
        devices
    }

    /// The last of [`Self::devices`].
    pub fn device_after(&self, gates: usize) -> Option<Device> {
        self.devices(gates).pop().map(|last| last.1)
    }

    /// Whether its Clifford gates, or the first half of them, leave most wires depending on most others.
    pub fn is_dense(&self) -> bool {
        let scrambles = |gates: usize| {
            let ends = Program::new(self.wires, &self.gates[..gates], false).ends;
            ends.factors() as f32 >= DENSE_FACTORS * self.wires.pow(2) as f32
        };
        self.device.is_none()
            && self.wires >= DENSE_WIRES
            && (scrambles(self.gates.len()) || scrambles(self.gates.len() / 2))
    }

    /// Whether a swap starts at this place.
    pub fn is_swap(&self, at: usize) -> bool {
        let [a, b] = self.gates[at].wires;
        let wires = self.gates[at..].iter().take(3).map(|gate| gate.wires);
        a != b && wires.eq([[a, b], [b, a], [a, b]])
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
