//! What the blocks of a circuit compute.
//!
//! Each block takes at least [`MIN_QUBITS`](crate::MIN_QUBITS) qubits and adds at least one gate.

mod arithmetic;
mod fourier;
mod lookup;
mod pauli;

use crate::builder::Builder;

/// A kind of computation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Family {
    /// Blocks of all the kinds below, not routed
    Mixed,
    /// Adders, comparators and multipliers
    Arithmetic,
    /// Table look-ups and reversible logic
    Lookup,
    /// Trotter steps for molecules and lattices, and variational layers
    Pauli,
    /// Fourier transforms and adders built on them
    Fourier,
    /// Mixed blocks, routed with swaps on a grid six qubits wide
    Routed,
}

type Block = fn(&mut Builder, &[u32]);

const ARITHMETIC: &[Block] = &[
    arithmetic::adder,
    arithmetic::constant_comparator,
    arithmetic::multiplier,
    arithmetic::polynomial_multiplier,
];
const LOOKUP: &[Block] = &[lookup::table, lookup::table, lookup::logic];
const PAULI: &[Block] = &[
    pauli::molecule,
    pauli::molecule,
    pauli::lattice,
    pauli::cut_problem,
];
const FOURIER: &[Block] = &[fourier::transform, fourier::adder];

impl Family {
    /// Every family.
    pub const ALL: [Family; 6] = [
        Family::Mixed,
        Family::Arithmetic,
        Family::Lookup,
        Family::Pauli,
        Family::Fourier,
        Family::Routed,
    ];

    pub(crate) fn emit_block(self, builder: &mut Builder, qubits: &[u32]) {
        let blocks = match self {
            Family::Arithmetic => ARITHMETIC,
            Family::Lookup => LOOKUP,
            Family::Pauli => PAULI,
            Family::Fourier => FOURIER,
            Family::Mixed | Family::Routed => {
                [ARITHMETIC, LOOKUP, PAULI, FOURIER][builder.rng.usize(..4)]
            }
        };
        blocks[builder.rng.usize(..blocks.len())](builder, qubits);
    }
}

/// Deals the qubits out in turn to `N` registers of one size, so that bits of one weight are near.
fn registers<const N: usize>(qubits: &[u32]) -> [Vec<u32>; N] {
    std::array::from_fn(|register| qubits.chunks_exact(N).map(|bits| bits[register]).collect())
}
