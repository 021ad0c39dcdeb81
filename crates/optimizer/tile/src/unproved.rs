//! Why a plan has no proof.

use regraft_diff::{ReplayError, RewriteError};

/// Why a plan has no proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unproved {
    #[error("the library lacks a rule that the prover needs")]
    LacksRules,
    #[error("the prover does not know one of the gates")]
    ForeignGate,
    #[error("the two circuits differ")]
    Differs,
    #[error("the plan joins two wires that no gate leads between")]
    Disjoint,
    #[error("the prover has no step that goes on")]
    Stuck,
    #[error("the proof would take too many steps")]
    TooLong,
    #[error("the steps do not hold: {0}")]
    Replay(#[from] ReplayError),
}

impl Unproved {
    /// Whether it shows a bug, and not just a limit. A plan may close a cycle that its planner did not
    /// look for.
    pub fn is_fault(self) -> bool {
        !matches!(
            self,
            Self::TooLong
                | Self::Disjoint
                | Self::Replay(ReplayError::Cycle | ReplayError::NoMemory)
                | Self::Replay(ReplayError::Rewrite(
                    RewriteError::TooLarge | RewriteError::Angles
                ))
        )
    }
}
