//! A result: a circuit and its proof.

use regraft_check::Summary;
use regraft_files::Staged;
use regraft_report::Counts;

/// What the report says of a pair of files.
#[derive(Clone)]
pub struct Figures {
    /// The counts of the written circuit.
    pub after: Counts,
    /// How many pairs of qubits it uses that the input does not.
    pub new_qubit_pairs: u64,
    /// The size of the proof.
    pub proof: Summary,
}

/// A result that is written, and has no names yet.
pub struct Pair {
    /// The OpenQASM file.
    pub circuit: Staged,
    /// The proof file.
    pub proof: Staged,
    /// What the two hold.
    pub figures: Figures,
}
