//! Seeded synthetic circuits that look like compiler output.
//!
//! A circuit is a long run of *blocks*: an adder, a table look-up, a step of an evolution. Its
//! [`Family`] says what the blocks are, and its [`Shape`] says which qubits they fall on.

mod batch;
mod builder;
mod families;
mod grid;
mod layers;
mod shape;

use regraft_circuit::{Circuit, Gates, SlicedCircuit, limits};

pub use batch::Batch;
use builder::Builder;
pub use families::Family;
pub use shape::Shape;

/// The fewest qubits that every kind of block fits on.
pub const MIN_QUBITS: u32 = 5;

/// Why a circuit or a batch cannot be generated.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RecipeError {
    /// Too few or too many qubits.
    #[error("a circuit needs from {MIN_QUBITS} to {} qubits", limits::MAX_WIRES)]
    Qubits,
    /// Too many gates.
    #[error("a circuit can have {} gates at most", limits::MAX_SLICED_GATES)]
    Gates,
    /// Too few or too many circuits.
    #[error(
        "a batch needs from 1 to {} circuits, and no more circuits than gates",
        Batch::MAX_CIRCUITS
    )]
    Circuits,
}

/// Everything that decides one circuit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Recipe {
    /// What the blocks are.
    pub family: Family,
    /// Where the blocks fall.
    pub shape: Shape,
    /// The exact number of gates.
    pub gates: usize,
    /// The number of qubits; by default, one that suits the shape and the size.
    pub qubits: Option<u32>,
    /// The seed of every random choice.
    pub seed: u64,
}

impl Recipe {
    /// The number of qubits of the circuit.
    pub fn qubits(&self) -> u32 {
        self.qubits
            .unwrap_or_else(|| self.shape.usual_qubits(self.gates))
    }

    /// Fails if the circuit would be outside the limits.
    pub fn check(&self) -> Result<(), RecipeError> {
        if self.gates > limits::MAX_SLICED_GATES {
            return Err(RecipeError::Gates);
        }
        let fits = (MIN_QUBITS..=limits::MAX_WIRES).contains(&self.qubits());
        if fits {
            Ok(())
        } else {
            Err(RecipeError::Qubits)
        }
    }

    /// The circuit, in the gates of [`GateSet::nam`](regraft_circuit::GateSet::nam). They are
    /// listed layer by layer, as a compiler lists them, and not block by block.
    pub fn build(&self) -> Result<Circuit, RecipeError> {
        Ok(self.build_sliced(usize::MAX)?.whole().into_owned())
    }

    /// The same circuit, with only about `most_listed` gates unpacked at a time.
    pub fn build_sliced(&self, most_listed: usize) -> Result<SlicedCircuit, RecipeError> {
        self.check()?;
        let mut builder = Builder::new(self, most_listed);
        let mut placer = shape::Placer::new(self);
        while builder.gates_left() > 0 {
            let qubits = placer.next_block(&mut builder);
            builder.begin_block(&qubits, placer.block_gates(qubits.len()));
            self.family.emit_block(&mut builder, &qubits);
        }
        Ok(layers::by_layer(builder.finish(), most_listed))
    }
}
