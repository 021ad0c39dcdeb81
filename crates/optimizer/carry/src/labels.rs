//! Hashes of the gates around each gate. They depend on no qubit's number, on no order of independent
//! gates, and on no angle but the multiples of π/4, unless they are exact.

use regraft_circuit::{Circuit, Gate};
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

/// Stands for "no gate" and "no port".
pub(crate) const NONE: u32 = u32::MAX;

/// A hash of `value` after `hash`.
pub(crate) fn mix(hash: u64, value: u64) -> u64 {
    let product =
        u128::from(hash.rotate_left(23) ^ value ^ 0x2545_f491_4f6c_dd1d) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64
}

/// A circuit's edges. No diff crosses a fence, so an edge to one counts as the end of its wire.
pub(crate) struct Wiring {
    /// For each gate, the ports before its two, then those after. A port is twice its gate, plus 0 or 1.
    pub beside: Vec<[u32; 4]>,
    /// The hash of each gate by itself.
    pub own: Vec<u64>,
}

fn own_label(gate: &Gate) -> u64 {
    let eighths = gate.op.angle.as_turns().filter(|turns| turns << 3 == 0);
    mix(gate.op.kind.0.into(), eighths.unwrap_or(1))
}

impl Wiring {
    pub fn of(circuit: &Circuit) -> Self {
        let mut beside = vec![[NONE; 4]; circuit.gates.len()];
        let mut last = vec![NONE; circuit.wires as usize];
        for (at, gate) in circuit.gates.iter().enumerate() {
            for (side, &wire) in gate.wires().iter().enumerate() {
                let is_gate = gate.op.kind.is_gate();
                let port = if is_gate {
                    (2 * at + side) as u32
                } else {
                    NONE
                };
                let earlier = std::mem::replace(&mut last[wire as usize], port);
                if is_gate && earlier != NONE {
                    beside[at][side] = earlier;
                    beside[earlier as usize / 2][2 + earlier as usize % 2] = port;
                }
            }
        }
        let own = circuit.gates.iter().map(own_label).collect();
        Self { beside, own }
    }

    /// Hashes of all that is within `radius` edges.
    pub fn near(&self, radius: usize) -> Vec<u64> {
        (0..radius).fold(self.own.clone(), |labels, _| {
            let gates = labels.iter().zip(&self.beside);
            gates
                .map(|(&own, ports)| joined(own, ports, &labels))
                .collect()
        })
    }

    /// Hashes of each gate's whole future, and of the whole past of that.
    pub fn cones(&self) -> Vec<u64> {
        self.cones_of(self.own.clone())
    }

    /// The same with every angle of its `circuit`.
    pub fn exact_cones(&self, circuit: &Circuit) -> Vec<u64> {
        let own = |gate: &Gate| FxBuildHasher.hash_one(&gate.op);
        self.cones_of(circuit.gates.iter().map(own).collect())
    }

    /// Hashes of each gate's whole past.
    pub fn pasts(&self) -> Vec<u64> {
        self.with_pasts(self.own.clone())
    }

    /// Hashes of each gate's whole future.
    pub fn futures(&self) -> Vec<u64> {
        self.with_futures(self.own.clone())
    }

    fn cones_of(&self, labels: Vec<u64>) -> Vec<u64> {
        self.with_futures(self.with_pasts(labels))
    }

    fn with_pasts(&self, mut labels: Vec<u64>) -> Vec<u64> {
        for (at, ports) in self.beside.iter().enumerate() {
            labels[at] = joined(labels[at], &ports[..2], &labels);
        }
        labels
    }

    fn with_futures(&self, mut labels: Vec<u64>) -> Vec<u64> {
        for (at, ports) in self.beside.iter().enumerate().rev() {
            labels[at] = joined(labels[at], &ports[2..], &labels);
        }
        labels
    }
}

fn joined(own: u64, ports: &[u32], labels: &[u64]) -> u64 {
    ports.iter().fold(own, |hash, &port| {
        let label = labels.get(port as usize / 2);
        mix(hash, label.map_or(0, |label| label ^ u64::from(port % 2)))
    })
}
