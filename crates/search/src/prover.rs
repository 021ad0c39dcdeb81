//! The shared provers. A planner proposes a cheaper circuit for a region, and they write the steps.

use regraft_diff::{ReplayError, RewriteError};

/// Why a plan has no proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unproved {
    #[error("the steps do not hold: {0}")]
    Replay(#[from] ReplayError),
}

impl Unproved {
    /// Whether it shows a bug, and not just a limit. A plan may close a cycle that its planner did not
    /// look for.
    pub fn is_fault(self) -> bool {
        !matches!(
            self,
            Self::Replay(ReplayError::Cycle | ReplayError::Rewrite(RewriteError::TooLarge))
        )
    }
}
