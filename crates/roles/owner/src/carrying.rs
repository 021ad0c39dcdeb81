//! Starts a circuit from what still holds of an earlier proof.

use anyhow::{Context, anyhow};
use regraft_carry::{Carried, CarryError, Input, carry, may_take_layout};
use regraft_check::{History, Outline, ids_of, input_of};
use regraft_circuit::Cost;
use regraft_job::CheckedPage;
use regraft_job::protocol::Experience;
use regraft_runtime::collections::HashSet;
use regraft_search::Effort;
use regraft_store::{Batch, Followed, Record};
use serde::{Deserialize, Serialize};

use crate::checked::CheckedCircuit;
use crate::line::Region;
use crate::original::Original;

/// The tries that each carried gate is taken to have had. Every method of search has joined in by then, and
/// more would only put off the first trek. See journal/carrying-effort.md.
const CARRIED_AGE: f32 = 100.0;
/// It is at most this share of the tries to come, since a short job has no time for the slow methods.
const AGE_SHARE: f32 = 1.0 / 3.0;
/// The time that each gate is taken to have had, if half the circuit keeps its gain, and at most.
const SECONDS_A_GATE: [f64; 2] = [20e-6, 160e-6];

/// What sketching or pairing takes for each gate of an input.
pub const BYTES_PER_GATE: u64 = 100;
/// What a proof's rewrites and diffs take for each byte of its file.
const BYTES_PER_PROOF_BYTE: u64 = 30;
/// Why a proof has not been placed, or not all of it.
pub const OUT_OF_TIME: &str = "the time for carrying ran out";

/// What one proof has for one input.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Claim {
    /// There has been no time or no memory to find out.
    Unknown,
    /// This run cannot use it. One with other options may.
    Unusable,
    /// It has been placed.
    Gain {
        /// How much of its gain holds.
        gain: Cost,
        /// Whether that is at least half.
        is_most: bool,
    },
}

impl Claim {
    /// None of its gain holds.
    pub const NOTHING: Self = Self::Gain {
        gain: Cost::ZERO,
        is_most: false,
    };
}

/// What has come of placing one proof on one input.
pub struct Weighed {
    /// What the proof has for that input.
    pub claim: Claim,
    /// That as a start, or why it is none.
    pub start: anyhow::Result<Carried>,
}

impl Weighed {
    /// No start, for this `cause`.
    pub fn none(claim: Claim, cause: anyhow::Error) -> Self {
        Self {
            claim,
            start: Err(cause),
        }
    }

    /// The better start. Of two that are none, one that might have been.
    pub fn or(self, other: Self) -> Self {
        std::cmp::max_by_key(self, other, |it| {
            let worth = it.start.as_ref().ok().map(|it| (it.gain, it.is_complete));
            (worth, it.claim == Claim::Unknown, !it.had_no_gain())
        })
    }

    fn had_no_gain(&self) -> bool {
        self.start.as_ref().is_err_and(|it| it.is::<HadNoGain>())
    }

    /// Its start, or why it is none. There is nothing to say of a proof that was only tried for its name, and so
    /// unless any `is_alike`.
    pub fn outcome(self, is_alike: bool) -> Option<anyhow::Result<Carried>> {
        let is_placed = matches!(self.claim, Claim::Gain { .. });
        (self.start.is_ok() || is_alike || !is_placed || self.had_no_gain()).then_some(self.start)
    }
}

/// About what [`weigh`] takes for a proof of `proof_bytes`, whose input has `earlier_gates`.
pub fn memory_bytes(original: &Original, earlier_gates: u64, proof_bytes: u64) -> u64 {
    (earlier_gates + original.size as u64) * BYTES_PER_GATE + proof_bytes * BYTES_PER_PROOF_BYTE
}

/// Why the proof `source` is no start, if nothing of it holds.
fn no_gain(source: &str) -> anyhow::Error {
    anyhow!("no gain of {source} holds, or what holds adds T gates or rotations")
}

/// Why a proof is no start, if its own search changed nothing.
#[derive(Debug, thiserror::Error)]
#[error("its earlier result had no gain")]
pub struct HadNoGain;

/// The warning for `original`, which is called `stem` and has no start from `source` for this `cause`. There is none if
/// nothing was there to lose.
pub fn cold_start(
    (original, stem): (&Original, &str),
    source: impl std::fmt::Display,
    cause: &anyhow::Error,
) -> Option<String> {
    let what = match original.has_carried_layout() {
        true => "only its layout is",
        false => "nothing is",
    };
    (!cause.is::<HadNoGain>())
        .then(|| format!("{stem}.qasm starts cold: {what} carried from {source} for it: {cause:#}"))
}

/// The warning for the circuit `name`, whose carried diffs the store has refused for this `cause`.
pub fn refused(name: &str, cause: impl std::fmt::Display) -> String {
    format!("{name} starts cold: nothing is carried from its earlier result: {cause}")
}

/// Places the `proof` that is called `source` on `original`, for as long as that `is_wanted`.
///
/// A few scattered diffs are no better start than the input: they break up the gates that a first pass would know.
pub fn weigh(
    original: &Original,
    (proof, source): (&[u8], &str),
    is_wanted: impl Fn() -> bool,
) -> Weighed {
    let pairs = original.searched_pairs();
    let input = Input {
        checker: &original.checker,
        circuit: &original.circuit(),
        held: &original.held,
        coupling: pairs.as_deref(),
        depth: original.depth.as_ref(),
    };
    let is_most = |it: &Carried| 2 * it.gain.two_qubit >= it.earlier_gain.two_qubit;
    if Outline::of(proof).is_ok_and(|it| !it.has_diffs) {
        let claim = with_what_is_withheld(Claim::NOTHING, original, proof, true);
        return Weighed::none(claim, HadNoGain.into());
    }
    let mut is_whole = false;
    let (claim, start) = match carry(proof, input, &is_wanted) {
        Err(cause @ CarryError::NoInput) => (Claim::NOTHING, Err(cause.into())),
        Err(cause @ CarryError::NoMemory) => (Claim::Unknown, Err(cause.into())),
        Err(cause) => (Claim::Unusable, Err(cause.into())),
        Ok(part) if !is_wanted() => (Claim::Unknown, part.filter(is_most).context(OUT_OF_TIME)),
        Ok(None) => {
            return Weighed::none(
                with_what_is_withheld(Claim::NOTHING, original, proof, false),
                no_gain(source),
            );
        }
        Ok(Some(carried)) => {
            let (gain, is_most) = (carried.gain, is_most(&carried));
            let (held, of) = (gain.two_qubit, carried.earlier_gain.two_qubit);
            is_whole = held >= of;
            tracing::debug!(
                from = source,
                gain = held,
                of,
                carried.is_complete,
                "carried"
            );
            let too_little = || format!("only {held} of the gain of {of} holds");
            (
                Claim::Gain { gain, is_most },
                is_most.then_some(carried).with_context(too_little),
            )
        }
    };
    Weighed {
        claim: with_what_is_withheld(claim, original, proof, is_whole),
        start: start.with_context(|| source.to_owned()),
    }
}

/// Raises the `claim` of a `proof` that has more for the same circuit under other options, or in a layout that this run
/// has not taken, as for lack of time. Its diffs then say little, so it claims what a result must gain to be as cheap as
/// its own. `is_whole` says that all of them hold.
fn with_what_is_withheld(claim: Claim, original: &Original, proof: &[u8], is_whole: bool) -> Claim {
    let (Claim::Gain { gain: held, .. }, Ok(outline)) = (claim, Outline::of(proof)) else {
        return claim;
    };
    let may_take_its_layout = || may_take_layout(proof, &original.unplaced().circuit());
    if outline.has_layout && !original.is_layout_free {
        // The costs of two layouts cannot be compared.
        return match may_take_its_layout() {
            true => Claim::Unusable,
            false => claim,
        };
    }
    let is_withheld = || match outline.has_layout {
        true if !original.has_carried_layout() => may_take_its_layout(),
        _ => !is_whole && outline.has_diffs && is_of_its_circuit(original, proof),
    };
    let owed = || {
        let (library, placed) = (original.checker.library(), input_of(proof).ok()??);
        let (history, gates) = (
            History::read(library, &placed, proof).ok()?,
            library.gate_set(),
        );
        let gain: Cost = history
            .diffs
            .iter()
            .map(|it| history.rewrites[it.0 as usize].gain(gates))
            .sum();
        let dearer = gates.cost_of(&original.sliced()) - (gates.cost_of(&placed) - gain);
        Some(Cost::new(dearer.two_qubit, i64::MIN))
    };
    match is_withheld().then(owed).flatten().filter(|&it| it > held) {
        Some(gain) => Claim::Gain {
            gain,
            is_most: true,
        },
        None => claim,
    }
}

/// Whether `proof` starts from `original` as it is searched, or as it was before its layout or its zeros.
fn is_of_its_circuit(original: &Original, proof: &[u8]) -> bool {
    let forms = [original, original.unplaced(), original.given()];
    ids_of(proof).is_some_and(|ids| forms.iter().any(|it| it.is_input_of(ids)))
}

/// What a search of so many `tries` starts with after `carried`. It skips the methods of a young circuit,
/// and counts as untouched only in the share that is new or has lost its gain. `None` if that is most.
pub fn experience_after(carried: &Carried, tries: u64) -> Option<Experience> {
    let tries_a_gate = tries as f32 / carried.result.gates.len().max(1) as f32;
    let held =
        (1 + carried.gain.two_qubit) as f64 / (1 + carried.earlier_gain.two_qubit.max(0)) as f64;
    let searched = held.clamp(0.0, 1.0) * carried.paired;
    let [even, most] = SECONDS_A_GATE;
    (searched >= 0.5).then(|| Experience {
        effort: Effort::of_age(CARRIED_AGE.min(AGE_SHARE * tries_a_gate)),
        seconds_a_gate: most.min(even * searched / (1.0 - searched)),
    })
}

/// Checks one of the [batches](batches_of) of what is carried to the `whole` input of `checked`, as if a replica had sent it.
pub fn take_batch(checked: &CheckedCircuit, whole: &Region, batch: Batch) -> anyhow::Result<()> {
    let page = CheckedPage::new(
        &checked.original().checker,
        Followed { batch, next: None },
        || true,
    )?;
    checked.take(whole, page).map(drop)
}

/// The records that save `carried`, in their order.
pub fn batches_of(carried: &Carried) -> Vec<Batch> {
    let (mut batches, mut sent, mut rest) = (Vec::new(), HashSet::default(), &carried.diffs[..]);
    for selection in &carried.selections {
        let diffs;
        (diffs, rest) = rest.split_at(selection.added.len());
        batches.extend(Batch::of_diffs(diffs, |id| sent.contains(&id)));
        batches.push(Record::from(selection.clone()).into());
        sent.extend(diffs.iter().map(|it| it.diff.rewrite));
    }
    batches
}
