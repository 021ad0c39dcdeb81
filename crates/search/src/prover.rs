//! The shared provers. A planner proposes a cheaper circuit for a region, and they write the steps.
//!
//! | Prover | Takes |
//! |---|---|
//! | [`linear`] | Dense circuits of CNOTs and flips, by way of their matrix |
//! | [`clifford`] | Clifford gates and rotations about Pauli products, so also phase polynomials and swaps |
//!
//! Both take any number of wires. Identities that hold only at a quarter of pi, as between two
//! spellings of a Toffoli, are lemmas of the library.

pub(crate) mod clifford;
pub(crate) mod linear;
#[cfg(test)]
mod tests;

use regraft_circuit::{Circuit, Cost};
use regraft_diff::graph::Node;
use regraft_diff::{MAX_REWRITE_STEPS, ReplayError, RewriteError, Step, fold_steps};

use self::clifford::Outline;
use crate::backlog::Finder;
use crate::first_pass::PassRules;
use crate::reuse::Placer;
use crate::window::cut_out;

/// The steps that are written and replayed in the time of one try.
pub(crate) const STEPS_A_TRY: usize = 2;

/// A cheaper circuit for some gates of a tile.
pub(crate) struct Proposal {
    /// In time order.
    pub region: Vec<Node>,
    /// On the wires that [`cut_out`] gives the region. See [`prove`].
    pub replacement: Circuit,
}

/// Why a plan has no proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Unproved {
    #[error("the library lacks a rule that the prover needs")]
    LacksRules,
    #[error("the prover does not know one of the gates")]
    ForeignGate,
    #[error("the two circuits differ")]
    Differs,
    #[error("the plan joins two wires that no gate leads between")]
    Disjoint,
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
                | Self::Replay(ReplayError::Cycle | ReplayError::Rewrite(RewriteError::TooLarge))
        )
    }
}

/// At most `most_steps` steps that give `old` the CNOTs of `new`.
///
/// Both must have the same rotations, one for one, each about the same Pauli product, and the same
/// Clifford operation up to local Cliffords. The prover keeps the old angles, merges rotations that
/// end side by side, and chooses each CNOT's direction and the local Cliffords itself.
pub(crate) fn prove(
    rules: &PassRules,
    old: &Circuit,
    new: &Circuit,
    most_steps: usize,
) -> Result<Vec<Step>, Unproved> {
    let rules = rules.network.as_ref().ok_or(Unproved::LacksRules)?;
    clifford::prove(rules, old, &Outline::of(rules.cast, new)?, most_steps)
}

impl Placer<'_, '_> {
    /// Proves the proposal, places each part of it that gains, and returns the gates made.
    #[cfg_attr(
        not(test),
        expect(dead_code, reason = "no stage proposes whole circuits yet")
    )]
    pub fn propose(&mut self, rules: &PassRules, proposal: &Proposal) -> Option<Vec<Node>> {
        let old = cut_out(&self.draft.tile, &proposal.region).circuit;
        let steps = prove(rules, &old, &proposal.replacement, MAX_REWRITE_STEPS);
        let (library, steps) = (self.draft.library.clone(), self.meter.proved(steps)?);
        self.meter.tries += (old.gates.len() + steps.len() / STEPS_A_TRY) as u64;
        let wins = self
            .meter
            .proved(fold_steps(&library, &old, &steps))?
            .into_iter();
        let wins = wins.filter(|win| win.rewrite.gain(library.gate_set()) > Cost::ZERO);
        let made = wins.filter_map(|win| {
            let consumed =
                Vec::from_iter(win.consumed.iter().map(|&at| proposal.region[at as usize]));
            (self.draft).place(&win.rewrite.into(), &consumed, Finder::Pass, self.meter)
        });
        made.reduce(|all, more| [all, more].concat())
    }
}
