//! The statements that reading takes apart, and that a result has whole again.
//!
//! ```text
//! written                   read as                                 since
//! c = measure q;            c[0] = measure q[0]; c[1] = ...         PennyLane takes no index there
//! reset q;                  reset q[0]; reset q[1];                 nor there
//! bit[2] c = "01";          bit[2] c; c = "01";                     PennyLane cannot index that `c`
//! gate g a { barrier a; }   barrier q; for each `g q;`              Braket ignores it only in a gate
//! ```

use std::collections::BTreeSet;

/// Those of one file.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Split {
    /// The names of each register of qubits that is measured whole, and of the bits.
    pub measurements: BTreeSet<[String; 2]>,
    /// The names of those that are measured as in `measure q -> c;`, the only form that PyZX takes.
    pub arrows: BTreeSet<String>,
    /// The names of those that are reset whole.
    pub resets: BTreeSet<String>,
    /// The names of the bits that are declared with a value.
    pub initialised: BTreeSet<String>,
    /// The barriers that the file has only inside gates.
    pub inner_barriers: BTreeSet<String>,
}
