//! What the OpenQASM reader refuses, so that a short file cannot take unbounded time or memory.

/// The most gate calls, at any depth, that one use of a gate may expand to.
pub const MAX_CALLS_IN_GATE: u64 = 10_000_000;

/// The most gate calls that are expanded for a whole file.
pub const MAX_CALLS_IN_FILE: u64 = 250_000_000;

/// The same for a file that is read in slices.
pub const MAX_CALLS_IN_SLICED_FILE: u64 = 1_000_000_000;

/// The most kept statements on no wire, such as `pow(0.5) @ gphase(1)`.
pub const MAX_PHASES: usize = 1_000_000;

/// The most text that the loops in the gates of a file come to, when they are written out.
pub const MAX_LOOPED_BYTES: usize = 4 << 20;

/// The most qubits that all subroutines with a body have as parameters. Any further one stays as it is written.
pub const MAX_FORMAL_QUBITS: u32 = 1 << 20;

/// The deepest nesting of brackets, of `if` blocks, and of definitions that call definitions.
pub const MAX_NESTING: u32 = 100;

/// The most memory, past [`LONG_ANGLE_BYTES`](regraft_circuit::limits::LONG_ANGLE_BYTES) each, for the angles of a file that is to get a result.
/// An angle counts for each gate, since every replica and worker has a copy for each.
pub fn max_long_angle_bytes(file_bytes: usize) -> usize {
    (32 << 20) + 16 * file_bytes
}
