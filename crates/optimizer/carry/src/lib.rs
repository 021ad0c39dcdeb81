//! Carrying: the diffs of an earlier proof, placed on a new input as far as they still hold.
//!
//! ```text
//! earlier input ──its diffs──▶ earlier result
//!      │ align                      (not needed)
//!      ▼
//!  new input ──the same steps, where they match──▶ the start of the search
//! ```
//!
//! A [`Sketch`] finds the earlier input that is most like a new one. [`carry`] pairs their gates, and
//! places each diff on the partners of the gates that it consumed. Where those differ, it replays the
//! diff's steps on them. Nothing of the proof is trusted, and nothing here does I/O.

mod align;
mod labels;
mod layout;
mod place;
mod sketch;

use std::borrow::Cow;

pub use layout::{carry_layout, may_take_layout};
use rayon::prelude::*;
use regraft_check::{Checker, History, Invalid, ProofError, ids_of, input_of};
use regraft_circuit::{Circuit, Cost, Coupling, Held, NonClifford};
use regraft_diff::{DepthBound, Placed, Selection, root_id};
use rustc_hash::FxHashMap;
pub use sketch::Sketch;

/// A new input, and what its diffs must keep to.
#[derive(Clone, Copy)]
pub struct Input<'a> {
    /// Checks by the new job's library.
    pub checker: &'a Checker,
    /// The lowered input.
    pub circuit: &'a Circuit,
    /// Its gates that no diff may consume.
    pub held: &'a Held,
    /// The pairs that new gates may use, and the directions of those that the library cannot turn round.
    pub coupling: Option<&'a Coupling>,
    /// How deep the result may be.
    pub depth: Option<&'a DepthBound>,
}

/// Checked diffs on an input in which the held gates are fences. Together they gain, and close no cycle.
pub struct Carried {
    /// Parents first.
    pub diffs: Vec<Placed>,
    /// A chain from the bare root, whose last holds all the diffs and is the best.
    pub selections: Vec<Selection>,
    /// The graph of that selection.
    pub result: Circuit,
    /// What it removes.
    pub gain: Cost,
    /// What the proof's diffs removed from the earlier input.
    pub earlier_gain: Cost,
    /// The share of the input's gates that have a partner in the earlier one.
    pub paired: f64,
    /// Whether the input has no new gate, and every step held.
    pub is_complete: bool,
}

/// Why nothing is carried.
#[derive(Debug, thiserror::Error)]
pub enum CarryError {
    /// The proof cannot be read.
    #[error(transparent)]
    Proof(#[from] ProofError),
    /// It is for another input, and holds no copy of that.
    #[error("the proof is for another input, and holds no copy of it")]
    NoInput,
    /// Its gain may well hold.
    #[error("there is no memory to replay its steps")]
    NoMemory,
    /// One of its rewrites is false.
    #[error("the proof is damaged: {0}")]
    Rewrite(#[from] Invalid),
}

/// Places what still holds of `proof` on `input`, for as long as that `is_wanted`. `None` if that gains
/// nothing, or adds T gates or rotations.
pub fn carry(
    proof: &[u8],
    input: Input,
    is_wanted: impl Fn() -> bool,
) -> Result<Option<Carried>, CarryError> {
    let carried = place_proof(proof, input, is_wanted)?;
    let mut costs = carried.selections.iter().map(|it| it.cost);
    if carried.gain <= Cost::ZERO || costs.clone().min() != costs.next_back() {
        return Ok(None);
    }
    let rewrites = carried
        .diffs
        .iter()
        .map(|it| (it.diff.rewrite, &it.rewrite));
    (FxHashMap::from_iter(rewrites).into_par_iter())
        .try_for_each(|(_, rewrite)| input.checker.check(rewrite.clone()).map(drop))?;
    let gates = input.checker.library().gate_set();
    let [before, after] = [input.circuit, &carried.result].map(|it| NonClifford::of(it, gates));
    Ok((!after.exceeds(before)).then_some(carried))
}

/// Like [`carry`], but its rewrites are not checked, and it need not gain.
fn place_proof(
    proof: &[u8],
    input: Input,
    is_wanted: impl Fn() -> bool,
) -> Result<Carried, CarryError> {
    let library = input.checker.library();
    let (earlier_library, earlier_id) = ids_of(proof).ok_or(ProofError::NotAProof)?;
    let earlier = match root_id(input.circuit, earlier_library) == earlier_id {
        true => Cow::Borrowed(input.circuit),
        false => Cow::Owned(input_of(proof)?.ok_or(CarryError::NoInput)?),
    };
    let history = History::read(library, &earlier, proof)?;
    let partners = align::partners(&earlier, input.circuit);
    drop(earlier);
    // A proof that ends within the bound may pass it on the way.
    let all = place::place_all(
        &history,
        &partners,
        Input {
            depth: None,
            ..input
        },
        &is_wanted,
    )?;
    if input
        .depth
        .is_none_or(|it| it.holds_for(&all.result, library))
    {
        return Ok(all);
    }
    drop(all);
    place::place_all(&history, &partners, input, is_wanted)
}
