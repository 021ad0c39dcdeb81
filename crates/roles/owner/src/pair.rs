//! A result: a circuit and its proof.

use regraft_check::{Layout, Summary, Zeros};
use regraft_circuit::Cost;
use regraft_files::Staged;
use regraft_report::{Counts, Unchanged};

/// What the report says of a pair of files.
#[derive(Clone)]
pub struct Figures {
    /// The counts of the written circuit.
    pub after: Counts,
    /// What its diffs remove, in the search's gates. It is known only of a pair that has just been staged.
    pub gain: Cost,
    /// How many pairs of qubits it uses that the input does not.
    pub new_qubit_pairs: u64,
    /// Its [chance of success](crate::Original::success_of).
    pub success: Option<f64>,
    /// Where it has the input's qubits, if they may have moved.
    pub layout: Option<Layout>,
    /// The zeros that it rests on, if any.
    pub zeros: Option<Zeros>,
    /// The size of the proof.
    pub proof: Summary,
    /// Why the circuit is the input, if it stands in for a worse one.
    pub unchanged: Option<Unchanged>,
    /// Whether this run has written the pair before.
    pub is_checkpoint: bool,
}

impl Figures {
    /// Those of a result that stands for itself.
    pub fn new(after: Counts, new_qubit_pairs: u64, proof: Summary) -> Self {
        Self {
            after,
            gain: Cost::default(),
            new_qubit_pairs,
            proof,
            success: None,
            layout: None,
            zeros: None,
            unchanged: None,
            is_checkpoint: false,
        }
    }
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
