//! Which qubits each block falls on.

use crate::builder::Builder;
use crate::{MIN_QUBITS, Recipe};

/// How the blocks of a circuit are spread over its qubits.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    /// Overlapping blocks on all qubits, 400 gates a qubit, and a few very busy qubits
    Balanced,
    /// Few qubits and great depth
    Deep,
    /// Many qubits, 40 gates each, and little depth
    Wide,
    /// Half of the gates on one small group of qubits
    HotSpot,
    /// Balanced, with enough random variation that neighbourhoods do not recur
    NonRepeating,
}

impl Shape {
    /// Every shape, the balanced one first.
    pub const ALL: [Shape; 5] = [
        Shape::Balanced,
        Shape::Deep,
        Shape::Wide,
        Shape::HotSpot,
        Shape::NonRepeating,
    ];

    pub(crate) fn usual_qubits(self, gates: usize) -> u32 {
        let qubits = match self {
            Shape::Deep => (gates / 2000).min(32),
            Shape::Wide => gates / 40,
            _ => gates / 400,
        };
        qubits.clamp(12, regraft_circuit::limits::MAX_WIRES as usize) as u32
    }
}

const WIDEST_BLOCK: u32 = 96;
const HOT_QUBITS: u32 = 24;
const BUSY_QUBITS: u32 = 8;
/// The share of blocks that one of the busy qubits controls.
const BUSY_SHARE: f64 = 0.3;

/// Sweeps over the qubits again and again, so that all of them are used. The blocks of one sweep
/// can run side by side, and straddle those of the sweep before.
pub(crate) struct Placer {
    shape: Shape,
    qubits: u32,
    gates: usize,
    next: u32,
    /// The number of gates at the start of the last block, if that was on the hot spot.
    hot_since: Option<usize>,
    hot_gates: usize,
}

impl Placer {
    pub fn new(recipe: &Recipe) -> Placer {
        let (shape, qubits, gates) = (recipe.shape, recipe.qubits(), recipe.gates);
        Placer {
            shape,
            qubits,
            gates,
            next: 0,
            hot_since: None,
            hot_gates: 0,
        }
    }

    /// The qubits of the next block. The first is the one that controls it.
    pub fn next_block(&mut self, builder: &mut Builder) -> Vec<u32> {
        let made = self.gates - builder.gates_left();
        self.hot_gates += self.hot_since.take().map_or(0, |since| made - since);
        let is_hot = self.shape == Shape::HotSpot && 2 * self.hot_gates < made;
        let widest = self
            .qubits
            .min(if is_hot { HOT_QUBITS } else { WIDEST_BLOCK });
        let width = builder.rng.u32((widest / 6).max(MIN_QUBITS)..=widest);
        let first = if is_hot {
            self.hot_since = Some(made);
            (self.qubits - widest) / 2 + builder.rng.u32(..=widest - width)
        } else {
            let first = self.next.min(self.qubits - width);
            self.next = (first + width) % self.qubits;
            first
        };
        let mut qubits: Vec<u32> = (first..first + width)
            .map(|site| builder.qubit_at(site))
            .collect();
        // Each busy qubit is half as busy as the one before.
        let rank = builder.rng.u32(..).trailing_zeros().min(BUSY_QUBITS - 1);
        let busy = (2 * rank + 1) * self.qubits / (2 * BUSY_QUBITS);
        let has_busy_qubits = self.shape != Shape::Wide && !builder.is_routed();
        if has_busy_qubits && builder.rng.f64() < BUSY_SHARE && !qubits.contains(&busy) {
            qubits[0] = busy;
        }
        qubits
    }

    /// The most gates for a block on `width` qubits: few enough for a sweep to reach every qubit.
    pub fn block_gates(&self, width: usize) -> usize {
        const MOST_FOR_EACH_QUBIT: usize = 200;
        width * (self.gates / self.qubits as usize / 3).clamp(2, MOST_FOR_EACH_QUBIT)
    }
}
