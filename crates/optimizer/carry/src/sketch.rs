//! A MinHash sketch of a circuit, by which to find the one that is most like it.

use regraft_circuit::Circuit;
use serde::{Deserialize, Serialize};

use crate::labels::{Wiring, mix};

const BINS: usize = 256;
const EMPTY: [u8; 2] = [u8::MAX; 2];
/// Far enough to tell circuits apart, and near enough that an edit changes few labels.
const RADIUS: usize = 3;

/// The least hashes among the neighbourhoods of a circuit's gates, each repeat counted as another.
/// Two bytes of each are enough to tell whether it is the same as another's.
///
/// It is stored beside results. One that is made in another way would find no earlier circuit alike.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sketch(Vec<[u8; 2]>);

impl Sketch {
    /// That of `circuit`. New angles, renumbered qubits and another order of independent gates keep it.
    pub fn of(circuit: &Circuit) -> Self {
        let labels = Wiring::of(circuit)
            .near(RADIUS)
            .into_iter()
            .zip(&circuit.gates);
        let mut labels = Vec::from_iter(labels.filter(|it| it.1.op.kind.is_gate()).map(|it| it.0));
        labels.sort_unstable();
        let mut bins = [u64::MAX; BINS];
        for (&label, repeat) in labels.chunk_by(u64::eq).flat_map(|it| it.iter().zip(0..)) {
            let hash = mix(mix(label, repeat), 0);
            let bin = &mut bins[hash as usize % BINS];
            *bin = hash.min(*bin);
        }
        Self(
            bins.map(|hash| [(hash >> 8) as u8, (hash >> 16) as u8])
                .into(),
        )
    }

    /// About the share of all their neighbourhoods that both circuits have, from 0 to 1.
    pub fn likeness(&self, other: &Self) -> f64 {
        let used = (self.0.iter().zip(&other.0)).filter(|&both| both != (&EMPTY, &EMPTY));
        let shared = used.clone().filter(|(one, other)| one == other).count();
        shared as f64 / used.count().max(1) as f64
    }
}
