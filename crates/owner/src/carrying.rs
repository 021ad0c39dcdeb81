//! Starts a circuit from what still holds of an earlier proof.

use anyhow::{Context, ensure};
use regraft_carry::{Carried, Input, carry};
use regraft_job::protocol::Experience;
use regraft_runtime::collections::HashSet;
use regraft_search::Effort;
use regraft_store::{Batch, Record};

use crate::original::Original;

/// The tries that each carried gate is taken to have had. Every method of search has joined in by then, and
/// more would only put off the first trek. See journal/carrying-effort.md.
const CARRIED_AGE: f32 = 100.0;
/// It is at most this share of the tries to come, since a short job has no time for the slow methods.
const AGE_SHARE: f32 = 1.0 / 3.0;
/// The time that each gate is taken to have had, if half the circuit keeps its gain, and at most.
const SECONDS_A_GATE: [f64; 2] = [20e-6, 160e-6];

/// Places `proof` on `original`, for as long as that `is_wanted`. An error means that it cannot be read.
pub fn place_proof(
    original: &Original,
    proof: &[u8],
    is_wanted: impl Fn() -> bool,
) -> anyhow::Result<Option<Carried>> {
    let input = Input {
        checker: &original.checker,
        circuit: &original.circuit(),
        held: &original.held,
        coupling: original.coupling.as_deref(),
        depth: original.depth.as_ref(),
    };
    Ok(carry(proof, input, is_wanted)?)
}

/// What has been `placed` of the proof `source`, if that is a better start than the input. A few
/// scattered diffs are not: they break up the gates that a first pass would know.
pub fn worthwhile(placed: Option<Carried>, source: &str) -> anyhow::Result<Carried> {
    let carried = placed.with_context(|| {
        format!("no gain of {source} holds, or what holds adds T gates or rotations")
    })?;
    let (gain, of) = (carried.gain.two_qubit, carried.earlier_gain.two_qubit);
    tracing::debug!(from = source, gain, of, carried.is_complete, "carried");
    ensure!(
        2 * gain >= of,
        "only {gain} of the gain of {of} in {source} holds"
    );
    Ok(carried)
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
