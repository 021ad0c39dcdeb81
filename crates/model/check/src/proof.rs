//! The proof file: rewrites, each stored once, then the diffs that place them, parents first.
//!
//! `docs/proof-format.md` gives the format in full.

mod allowance;
mod assembly;
mod bridge;
mod changes;
mod explain;
mod format;
mod history;
mod input;
mod layout;
mod lemmas;
mod listing;
mod measurements;
mod readers;
mod regions;
mod rewrites;
mod sites;
mod spelling;
mod splice;
mod stages;
mod summary;
mod swaps;
mod verdict;
mod verify;
mod write;
mod zeros;

pub use assembly::{Assembly, as_part};
pub use bridge::{MAX_BRIDGED_PROOFS, bridge_header, is_proof_file, proof_count, proofs_in};
pub use explain::{explain, explain_lemma};
pub use history::{History, Outline, ids_of, input_of};
pub use layout::{Layout, Placed, Proved, layout_block, pack_layout, place, placed_by};
pub use measurements::MeasurementOrder;
pub use regions::compare_regions;
pub use sites::{busy_qubits, check_fences, check_gates, check_placed, unlisted_qubits};
pub use splice::{Numbered, Numbering, Spliced};
pub use stages::{given_input_of, layout_stages, steps_on};
pub use summary::{RuleUse, Summary};
pub use swaps::{Move, Routing, without_swaps};
pub use verdict::{Accepted, LayoutTerms, Lowered, Refused, judge};
pub use verify::{
    Verified, edition_for, eras_of, library_of, lowering_for, verify, verify_circuits,
};
pub use write::{Draft, prove_steps, write_proof, write_proof_with_input};
pub use zeros::{Reduced, Stretch, Zeros, pack_zeros, reduce, reduced_by};

use regraft_circuit::codec::DecodeError;
use regraft_circuit::{Miscut, limits};
use regraft_qasm::{Immovable, Misplaced, OffMap};

use crate::error::{Difference, Invalid, Mismatch, TooMuchWork};

/// Why a proof does not show that an output equals an input.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The file does not start as a proof does.
    #[error("the file is not a regraft proof")]
    NotAProof,
    /// The file is of a format that this build cannot read.
    #[error("the proof is of format version {0}, and this program reads versions 2 to 6")]
    Version(u64),
    /// The file cannot be decoded.
    #[error("the proof is damaged: {0}")]
    Damaged(#[from] DecodeError),
    /// Checking would take far more memory than an honest proof of this size needs.
    #[error(
        "the proof unpacks past its limit of 512 MiB, plus 1 KiB for each of its bytes and each input gate"
    )]
    TooLarge,
    /// The same for time. A step that passes the limit is named by its own error.
    #[error(transparent)]
    TooMuchWork(#[from] TooMuchWork),
    /// A bridge holds too many proofs.
    #[error("the bridge holds more than {MAX_BRIDGED_PROOFS} proofs")]
    LongBridge,
    /// The proof names another library.
    #[error("the proof was made with another rule library")]
    OtherLibrary,
    /// The output has an angle that its readers take for another.
    #[error(
        "the output adds to an angle so large that its readers round the sum; optimise it again"
    )]
    RoundedAngle,
    /// An earlier release has misread the input.
    #[error(transparent)]
    Early(regraft_qasm::EarlyFault),
    /// The proof names another input.
    #[error("the proof was made for another input")]
    OtherInput,
    /// The lemmas are malformed, or one is false.
    #[error("the proof is damaged: {0}")]
    Lemmas(String),
    /// A lemma is not proved by its steps.
    #[error("lemma {number}: {cause}")]
    Lemma {
        /// Its number, which follows those of the listed rules.
        number: usize,
        /// What is wrong with it.
        cause: Invalid,
    },
    /// A rewrite is not proved by its steps.
    #[error("rewrite {number}: {cause}")]
    Rewrite {
        /// The rewrite's position in the proof, from zero.
        number: usize,
        /// What is wrong with it.
        cause: Invalid,
    },
    /// A diff does not match where it is placed.
    #[error("diff {number} does not match: {cause}")]
    Diff {
        /// The diff's position in the proof, from zero.
        number: usize,
        /// What differs.
        cause: Mismatch,
    },
    /// A cut or a part does not hold.
    #[error("change {number}: {cause}")]
    Change {
        /// Its position among the proof's cuts and parts, from zero.
        number: usize,
        /// What is wrong with it. Its own rewrites and diffs count from zero.
        cause: Box<ProofError>,
    },
    /// A cut does not fit its regions.
    #[error("{0}")]
    Cut(#[from] Miscut),
    /// The proof works on more gates at once than a list may have.
    #[error("the proof has a region over the limit of {} gates", limits::MAX_GATES)]
    LargeRegion,
    /// A step that spells the result in the library's gates does not hold.
    #[error("in the spelling, {0}")]
    Spelling(Invalid),
    /// The diffs lead somewhere else than the output.
    #[error("the proof does not lead to the output: {0}")]
    Output(Difference),
    /// The two files differ in something that no rule may touch.
    #[error("the output's registers, declarations or fences are not the input's")]
    Frame,
    /// The two files are of editions in which a kept statement means different things.
    #[error(
        "the output is of another edition of OpenQASM 3, which changes a control or a power of `U`"
    )]
    Edition,
    /// Only one of the files defines a kept gate that is misread without a definition.
    #[error(
        "only one of the two files defines `{0}`, and pytket takes it for another gate in the other"
    )]
    Misread(String),
    /// The output calls a gate that the input's readers may not know.
    #[error(
        "the output calls `{0}` with no include or definition for it, which the input does not"
    )]
    Undefined(&'static str),
    /// Only one of the files acts on a qubit, and their readers leave out an idle one.
    #[error(
        "only one of the two files acts on qubit {0}, and Braket and PennyLane leave it out of the other"
    )]
    IdleQubit(u32),
    /// The output does not end as the input does from its first final measurement on.
    #[error("the measurements that end the input do not end the output, in their order")]
    FinalMeasurements,
    /// Two measurements have changed places, and no gate makes them. They count from 1.
    #[error(
        "the output's measurements {0} and {1} are not in the input's order, though its gates allow that"
    )]
    MeasurementOrder(usize, usize),
    /// The output has a gate on two qubits that the coupling does not join.
    #[error("the output has a gate on qubits {0} and {1}, which are not coupled")]
    Coupling(u32, u32),
    /// The output has a gate against a direction of the map, and the input has none.
    #[error(
        "the output has a gate from qubit {0} to {1}, and the map lists only `{1} {0}`, or the \
         input runs only that; if the device runs both directions, give a map that lists both"
    )]
    Direction(u32, u32),
    /// A kept statement is not known to keep to the map.
    #[error("{0}")]
    OffMap(#[from] OffMap),
    /// A layout puts a gate or a measurement on a qubit that the device lacks.
    #[error("the output acts on qubit {0}, which is in no pair of the map")]
    UnlistedQubit(u32),
    /// The proof assumes these zeros, and the caller does not allow them all.
    #[error("the proof holds only with --zero {0}")]
    Assumes(String),
    /// A step on known values, counted from 0, is no instance of a listed rule.
    #[error("step {0} for --zero does not match its rule")]
    ZeroStep(u64),
    /// The proof declares a layout, and the caller allows none.
    #[error("the proof moves the input's qubits to another layout")]
    FreeLayout,
    /// The proof declares a layout, and the input cannot have one.
    #[error("the input cannot have another layout: {0}")]
    Immovable(#[from] Immovable),
    /// Moving a kept statement has changed what it does.
    #[error("the input cannot have another layout: {0}")]
    Misplaced(#[from] Misplaced),
    /// An explanation was asked of a diff past the last.
    #[error("the proof has {0} diffs, numbered from 0")]
    NoSuchDiff(usize),
    /// An explanation was asked of a lemma that the proof lacks.
    #[error("the proof has {count} lemmas, numbered from {first}")]
    NoSuchLemma {
        /// How many rules the library lists.
        first: usize,
        /// How many lemmas follow them.
        count: usize,
    },
}
