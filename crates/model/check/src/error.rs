//! Why something was refused.

use regraft_circuit::Cost;
use regraft_circuit::codec::DecodeError;
use regraft_diff::{DiffId, RewriteId};

/// Why a ledger or a selection did not take a record.
#[derive(Debug, thiserror::Error)]
pub enum CheckError {
    /// The record names a diff that has not been added yet.
    #[error("diff {0} is not known")]
    MissingDiff(DiffId),
    /// The diff names a rewrite that has not been added yet.
    #[error("rewrite {0} is not known")]
    MissingRewrite(RewriteId),
    /// The record is wrong, whatever else may arrive.
    #[error(transparent)]
    Invalid(#[from] Invalid),
    /// The shelf failed. Nothing that rests on it can be trusted from here on.
    #[error("the history cannot be read or written: {0}")]
    Shelf(#[from] std::io::Error),
}

/// Bytes from a shelf that do not decode mean that the shelf is damaged.
impl From<DecodeError> for CheckError {
    fn from(error: DecodeError) -> Self {
        Self::Shelf(std::io::Error::new(std::io::ErrorKind::InvalidData, error))
    }
}

/// What is wrong with a rewrite, a diff or a selection.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Invalid {
    /// The two sides of a rewrite break the named rule.
    #[error("the rewrite {0}")]
    Sides(&'static str),
    /// A step names a rule that the library does not list.
    #[error("step {step} names rule {rule}, which the library does not list")]
    UnlistedRule {
        /// The step's position, from zero.
        step: usize,
        /// The number that it gives.
        rule: u32,
    },
    /// A step's rule does not match at its anchor.
    #[error("step {step} does not match: {cause}")]
    Step {
        /// The step's position, from zero.
        step: usize,
        /// What differs.
        cause: Mismatch,
    },
    /// The graph on the way outgrows its limit.
    #[error("the steps take more memory than one rewrite may")]
    TooLarge,
    /// The proof that holds the steps has used up its budget.
    #[error(transparent)]
    TooMuchWork(#[from] TooMuchWork),
    /// The steps lead somewhere else than the rewrite says.
    #[error("the steps do not lead to the rewrite's result: {0}")]
    Result(Difference),
    /// The rewrite was checked against another library.
    #[error("the rewrite was checked against another library")]
    OtherLibrary,
    /// The gates that a diff consumes are not its rewrite's `before`.
    #[error("the diff does not match: {0}")]
    Diff(Mismatch),
    /// A diff makes a gate on two qubits that the coupling does not join.
    #[error("qubits {0} and {1} are not coupled")]
    Coupling(u32, u32),
    /// The ledger holds as many entries as it can number.
    #[error("the circuit's history is full")]
    Full,
    /// A selection does not follow the one that is chosen.
    #[error("the selection does not follow the current one")]
    WrongParent,
    /// A selection adds a diff that needs a gate which is consumed, or was never made.
    #[error("diff {0} overlaps a chosen diff, or comes before its parent")]
    Overlap(DiffId),
    /// A selection removes a diff that is not chosen, or that has a chosen child.
    #[error("diff {0} is not chosen, or is removed before its child")]
    NotRemovable(DiffId),
    /// A selection states a cost that its graph does not have.
    #[error("the selection claims a cost of {claimed}, but has {actual}")]
    Cost {
        /// What the selection says.
        claimed: Cost,
        /// What its graph costs.
        actual: Cost,
    },
    /// The chosen diffs close a cycle.
    #[error("the chosen diffs form a cycle")]
    Cycle,
}

/// Checking a proof would take far more time than an honest one of its size needs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("the proof passes the limit on work for one of its size and input")]
pub struct TooMuchWork;

/// Why a rule or a rewrite does not match where it is placed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Mismatch {
    /// It names a gate that was never made.
    #[error("it names a gate that was never made")]
    NoSuchGate,
    /// It names a gate that has been consumed.
    #[error("it consumes a gate that is already consumed")]
    Consumed,
    /// The gates there are joined in another way.
    #[error("the gates there are wired differently")]
    Wiring,
    /// A gate there is of another kind, or has another angle.
    #[error("a gate there has another kind or angle")]
    Op,
    /// It lists too many or too few gates or placeholders.
    #[error("it lists the wrong number of gates")]
    Count,
}

/// How a replayed graph differs from the circuit that it should be.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Difference {
    /// The graph is no circuit at all.
    #[error("the gates form a cycle")]
    Cycle,
    /// The numbers of wires differ.
    #[error("it has another number of wires")]
    Wires,
    /// The circuit's gate at this position, from zero, is not the graph's.
    #[error("its gate {0} differs")]
    Gate(usize),
    /// The graph has gates that the circuit lacks.
    #[error("it lacks some gates")]
    Missing,
}
