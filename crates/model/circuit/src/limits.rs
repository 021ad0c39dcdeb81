//! How large a circuit and its angles may be.

/// The most qubits and classical bits, together.
pub const MAX_WIRES: u32 = 1 << 22;

/// The most gates after lowering. A fence on n wires counts as about 2n.
pub const MAX_GATES: usize = 50_000_000;

/// The same for a file that is read in [slices](crate::SlicedCircuit).
pub const MAX_SLICED_GATES: usize = 200_000_000;

/// The most terms in one expression.
pub const MAX_TERMS: usize = 10_000;

/// An angle that takes more memory than this, as some twenty terms do, is long.
pub const LONG_ANGLE_BYTES: usize = 1 << 10;
