//! The checker of proofs and selections. Replicas, clients and `regraft verify` all rest on it.
//!
//! Every rule is an equality of tensors up to a phase, so a step keeps the value of a network of
//! gates whatever its shape, cycles included. A network that ends with no cycle is therefore a
//! circuit equal to the one that it started as. There are three checks:
//!
//! - [`Checker`]: a rewrite's steps are instances of listed rules and lead to its result.
//! - [`Ledger`]: a diff consumes exactly its rewrite's first side, judged from its parents alone.
//! - [`Chosen`]: a selection holds its ancestors, consumes no gate twice, states its true cost and
//!   has no cycle.
//!
//! Of the other crates it uses the data types and their hashes. It has its own matcher and its own
//! graph, and shares no code with search or extraction.

mod checker;
mod chosen;
mod error;
mod ledger;
mod network;
mod order;
mod proof;
mod replay;
mod shape;
mod shelf;
mod slots;

use regraft_circuit::{Circuit, Gates};

pub use checker::{CheckedRewrite, Checker};
pub use chosen::{Chosen, Sketch};
pub use error::{CheckError, Difference, Invalid, Mismatch, TooMuchWork};
pub use ledger::{Added, Boundary, DiffIx, EdgeId, Ledger, PREFETCH_DIFFS, RewriteIx};
pub use proof::{
    Accepted, Assembly, Draft, History, Layout, LayoutTerms, Lowered, MAX_BRIDGED_PROOFS,
    MeasurementOrder, Move, Numbered, Numbering, Outline, Placed, ProofError, Proved, Reduced,
    Refused, Routing, RuleUse, Spliced, Stretch, Summary, Verified, Zeros, as_part, bridge_header,
    busy_qubits, check_fences, check_gates, check_placed, compare_regions, edition_for, eras_of,
    explain, explain_lemma, given_input_of, ids_of, input_of, is_proof_file, judge, layout_block,
    layout_stages, library_of, lowering_for, pack_layout, pack_zeros, place, placed_by,
    proof_count, proofs_in, prove_steps, reduce, reduced_by, steps_on, unlisted_qubits, verify,
    verify_circuits, without_swaps, write_proof, write_proof_with_input,
};
pub use shelf::{Key, MemoryShelf, Shelf, Spill, Table};

/// Checks that two circuits have the same gates, wire by wire. The wires of both must be in range.
pub fn compare(one: &Circuit, other: &impl Gates) -> Result<(), Difference> {
    replay::Replay::new(one, 0).compare(other)
}
