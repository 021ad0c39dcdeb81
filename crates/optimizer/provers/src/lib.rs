//! The shared provers. A planner proposes a cheaper circuit for a region, and they write the steps.
//!
//! | Prover | Takes |
//! |---|---|
//! | [`linear`] | CNOTs, X and Rz: linear maps, and phase polynomials whose gadgets are reordered |
//! | [`clifford`] | Clifford gates and rotations about Pauli products, so also phase polynomials and swaps |
//! | [`toffoli`] | Networks of flips with up to three controls, and phases: moves, and goals about equal values |
//! | [`path_sum`] | Any two circuits on up to 64 wires that permute basis states and give them phases |
//!
//! The others take any number of wires. Identities that hold only at a quarter of pi, as between two
//! spellings of a Toffoli, are lemmas of the library.

#![allow(missing_docs, reason = "only the search uses it")]

pub mod clifford;
pub mod lanes;
pub mod linear;
pub mod path_sum;
pub mod rules;
pub mod sets;
#[cfg(test)]
mod tests;
pub mod toffoli;

use std::cmp::Reverse;

use regraft_diff::graph::{Graph, Node};
use regraft_diff::{MAX_REWRITE_STEPS, fold_steps, fold_whole};
use regraft_tile::backlog::Finder;
use regraft_tile::instances::Instance;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Shape;
pub use regraft_tile::unproved::Unproved;
use regraft_tile::window::cut_out;
use rustc_hash::FxHashSet;

use self::clifford::Outline;
use crate::rules::ProverRules;

/// The steps that are written and replayed in the time of one try.
pub const STEPS_A_TRY: usize = 2;
/// A larger region is one rewrite, since most of its wins would be too large to fit elsewhere.
const MAX_SPLIT_GATES: usize = 2 * Shape::MAX_GATES;

/// A cheaper circuit for some gates of a tile.
pub struct Proposal<'a> {
    /// Connected, and in time order.
    pub region: &'a [Node],
    /// On the wires that [`cut_out`] gives the region. [`Outline::of`] makes one of any circuit.
    ///
    /// It must have the region's rotations, one for one, each about the same Pauli product, and the
    /// same Clifford operation up to local Cliffords. The prover keeps the old angles, merges rotations
    /// that end side by side, and chooses each CNOT's direction and the local Cliffords itself.
    pub replacement: Outline,
    /// The longest proof that it is worth.
    pub most_steps: usize,
    /// Whether the next proposal builds on it. It is then placed whole even if it gains nothing, and its
    /// gates have exactly this outline, since no rotation takes in a neighbour.
    pub is_instalment: bool,
}

/// What has come of a proposal.
#[derive(Default)]
pub struct Placed {
    /// The wins that have been placed, each with the places in the region of the gates that it consumed.
    pub wins: Vec<Instance>,
    pub made: Vec<Node>,
    /// The length of the proof, or the limit at which it was given up.
    pub steps: usize,
}

impl Placed {
    /// The gates that now stand for the proposal's `region`, in time order.
    pub fn standing(&self, region: &[Node], graph: &Graph) -> Vec<Node> {
        let consumed = self.wins.iter().filter_map(|win| win.consumed(region));
        let consumed = FxHashSet::from_iter(consumed.flatten());
        let kept = region.iter().filter(|node| !consumed.contains(node));
        let mut standing = Vec::from_iter(kept.chain(&self.made).copied());
        standing.retain(|&node| graph.is_live(node) && !graph.is_placeholder(node));
        graph.sort(&mut standing);
        standing
    }
}

/// What a [`Placer`] does with a proposal.
pub trait Propose {
    /// Proves the proposal, and places each part of it that removes a two-qubit gate.
    fn propose(&mut self, rules: &ProverRules, proposal: &Proposal<'_>) -> Placed;
}

impl Propose for Placer<'_, '_> {
    fn propose(&mut self, rules: &ProverRules, proposal: &Proposal<'_>) -> Placed {
        let (region, library) = (proposal.region, self.draft.library.clone());
        let (old, most_steps) = (
            cut_out(&self.draft.tile, region).circuit,
            proposal.most_steps.min(MAX_REWRITE_STEPS),
        );
        let rules = rules.network.as_ref().ok_or(Unproved::LacksRules);
        let steps = rules.and_then(|rules| {
            clifford::prove(
                rules,
                &old,
                &proposal.replacement,
                most_steps,
                !proposal.is_instalment,
            )
        });
        let mut placed = Placed {
            steps: steps.as_ref().map_or(most_steps, Vec::len),
            ..Placed::default()
        };
        self.meter.tries += (region.len() + placed.steps / STEPS_A_TRY) as u64;
        let Some(steps) = self.meter.proved(steps) else {
            return placed;
        };
        // The best part is refused if it needs others that gain nothing. All then become one.
        let is_whole = proposal.is_instalment || region.len() > MAX_SPLIT_GATES;
        for fold in &[fold_steps, fold_whole][usize::from(is_whole)..] {
            let wins = self
                .meter
                .proved(fold(&library, &old, &steps))
                .unwrap_or_default();
            let gain = |win: &Instance| win.rewrite.gain(library.gate_set()).two_qubit;
            let mut wins = Vec::from_iter(
                wins.into_iter()
                    .map(Instance::from)
                    .filter(|win| proposal.is_instalment || gain(win) > 0),
            );
            wins.sort_by_key(|win| Reverse(gain(win)));
            for win in wins {
                let consumed = win.consumed(region).expect("it was folded on the region");
                match (self.draft).place(&win.rewrite, &consumed, Finder::Walk, self.meter) {
                    Some(made) => placed.made.extend(made),
                    None if placed.wins.is_empty() => break,
                    None => continue,
                }
                placed.wins.push(win);
            }
            if !placed.wins.is_empty() {
                break;
            }
        }
        placed
    }
}
