//! Checks a result that a cluster has made, against the text of its input. Nothing of it is trusted.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use regraft_check::{LayoutTerms, Lowered, Outline, ProofError, Verified, judge, layout_block};
use regraft_circuit::{Angle, FileBytes, SlicedCircuit};
use regraft_owner::earlier::Candidate;
use regraft_owner::huge::MAX_WHOLE_GATES;
use regraft_owner::{
    ChosenLayout, Figures, Form, JobLibraries, LayoutChoice, Original, Precedent, Recipe,
    lower_after,
};
use regraft_qasm::{Era, Program, read_sliced_as_in};
use regraft_report::{CircuitReport, Counts};
use regraft_rules::Library;

use crate::bytes_of;
use crate::earlier::{self, read_program};
use crate::seal;

/// The input that has this `text`. If its layout is free, it has the one that its owner has `chosen`, or else
/// the one that the `proof` at that path declares.
pub(super) fn original(
    (path, text): (&Path, &[u8]),
    (recipe, libraries): (&Recipe, &JobLibraries),
    (proof, chosen): (&Path, Option<ChosenLayout>),
    precedent: &Precedent<impl Candidate>,
) -> anyhow::Result<Original> {
    let lowered = lower_after(precedent, text, (recipe, libraries), |text, gates| {
        recipe.read(text, gates)
    });
    let mut lowered = lowered.with_context(|| path.display().to_string())?;
    lowered.input.source = Some(path.into());
    let chosen = match (recipe.layout, chosen) {
        (LayoutChoice::Free, None) => ChosenLayout::of_proof(&bytes_of(proof)?)?,
        (_, chosen) => chosen,
    };
    (lowered.place_as(recipe, chosen))
        .context("the cluster's result has no layout that will do, and is not written")
}

/// Checks `pair` as a result of an [`original`], and returns both that and its figures. Of the report that is
/// `claimed` for it, only what describes its proof is taken over, and why it is unchanged if it is.
pub(super) fn check(
    (path, text): (&Path, FileBytes),
    terms: (&Recipe, &JobLibraries),
    (pair, chosen): ([&Path; 2], Option<ChosenLayout>),
    claimed: &CircuitReport,
) -> anyhow::Result<(Original, Figures)> {
    let outline = Outline::of(&bytes_of(pair[1])?);
    let precedent = outline.map_or(Precedent::NONE, |it| Precedent::Library(it.listed));
    let original = original((path, &text), terms, (pair[1], chosen), &precedent)?;
    let figures = match seal::vouched(&original, pair) {
        Some(figures) => Figures {
            proof: claimed.proof.clone(),
            unchanged: claimed.unchanged,
            ..figures
        },
        None => examine(&original, text, pair, claimed)?,
    };
    Ok((original, figures))
}

/// The figures of `pair`, if it is what an owner of `original` may write: it verifies, passes the last check, keeps
/// the held gates, and is either no worse than the baseline or that itself.
fn examine(
    original: &Original,
    input: FileBytes,
    [circuit, proof]: [&Path; 2],
    claimed: &CircuitReport,
) -> anyhow::Result<Figures> {
    let proof = bytes_of(proof)?;
    let text = bytes_of(circuit)?;
    let (verified, result) = verify(original, input, [&text, &proof])?;
    original.check_sealed(&text)?;
    drop(text);
    let after = Counts::of(
        &result.circuit,
        original.checker.library().result_gates(),
        &result.frame,
    );
    let objection = original.objection_to(&result.circuit)?;
    let stands_in = objection.is_some() || claimed.unchanged.is_some();
    if stands_in && !is_baseline(original, (&verified, &proof), (&result, after))? {
        return Err(match claimed.unchanged {
            Some(_) => refusal("is not the input that it is said to be"),
            None if !original.allows_depth(|| after.two_qubit_depth)
                || !original.allows_run_of(&result.circuit) =>
            {
                refusal("is deeper than --max-depth allows")
            }
            None => refusal("is worse than its input as that is written"),
        });
    }
    let form = match stands_in {
        true => original.baseline.form(),
        false => Form::Lowered,
    };
    (original.check_device(&result, form)).context("the cluster has made a mistake")?;
    let held = &original.held;
    ensure!(
        held.is_empty() || held.are_kept_in(&result.circuit, &original.sliced()),
        refusal("has changed the gates that extract syndromes")
    );
    let reason = claimed.unchanged.or(objection);
    let figures = Figures {
        success: original.success_of(&result.circuit, &result.frame),
        layout: verified.layout,
        zeros: verified.zeros,
        unchanged: reason.and_then(|it| original.as_unchanged(it)),
        ..Figures::new(after, verified.new_pairs, claimed.proof.clone())
    };
    match stands_in && original.baseline.is_routed() {
        true => original.in_own_gates(figures, &result.frame),
        false => Ok(figures),
    }
}

fn refusal(reason: &str) -> anyhow::Error {
    anyhow!("the cluster's result {reason}, and is not written")
}

/// The verdict of `verify` on a `result` and its `proof`, and that result as it reads. Its directions are left to
/// the last check, which knows when an input's own gates run both ways.
fn verify(
    original: &Original,
    input: FileBytes,
    [result, proof]: [&[u8]; 2],
) -> anyhow::Result<(Verified, Program<SlicedCircuit>)> {
    let pairs = (original.coupling.as_ref()).map(|it| Arc::new(it.undirected()));
    let read_input = |lowering: &Library| {
        anyhow::Ok(Lowered {
            program: lowered(original.given(), &input, lowering)?,
            phase: Angle::ZERO,
            coupling: pairs.clone(),
            is_on_a_map: original.is_on_a_map == Some(true),
            layout: match original.is_layout_free && !original.is_huge() {
                true => LayoutTerms::Free(pairs.clone()),
                false => LayoutTerms::Kept,
            },
            zeros: original.given().known_zeros.clone(),
        })
    };
    let mut read = None;
    let verdict = judge(&earlier::library_of(original), proof, read_input, |gates| {
        Ok(read_program(result, gates, original).inspect(|it| read = Some(it.0.clone()))?)
    });
    let verified = match verdict.context("the cluster's result cannot be verified")? {
        Ok(accepted) => accepted.read_alike.map(|()| accepted.verified),
        Err(refused) if refused.is_for_another_input => return Err(refusal("is of another input")),
        Err(refused) => Err(refused.error),
    };
    let verified = verified.map_err(|error| {
        let what = match error {
            ProofError::Coupling(..) | ProofError::UnlistedQubit(_) => {
                ", since it does not keep to the pairs that --coupling allows"
            }
            _ => "",
        };
        refusal(&format!("does not verify{what} ({error})"))
    })?;
    Ok((verified, read.expect("it was read")))
}

/// The `given` input, whose file has this `text`, in the gates of `lowering`.
fn lowered(
    given: &Original,
    text: &[u8],
    lowering: &Library,
) -> anyhow::Result<Program<SlicedCircuit>> {
    if given.checker.library().is_lowered_for_search() == lowering.is_lowered_for_search() {
        return Ok(given.sliced_program());
    }
    let marked = given.frame.kept_gates().imposed_on(text)?;
    let text = marked.as_deref().unwrap_or(text);
    let read = |era| read_sliced_as_in(text, lowering.gate_set(), MAX_WHOLE_GATES, era);
    let program = read(given.frame.era())?.program;
    // Its kept calls may have been lowered, so that it could be placed.
    match program.frame.has_misread_calls() == given.frame.has_misread_calls() {
        true => Ok(program),
        false => Ok(read(Era::Second)?.program),
    }
}

/// Whether a `verified` `result`, which has the counts `after`, is the baseline of `original`.
fn is_baseline(
    original: &Original,
    (verified, proof): (&Verified, &[u8]),
    (result, after): (&Program<SlicedCircuit>, Counts),
) -> anyhow::Result<bool> {
    let has_own_gates =
        original.surplus() == 0 || result.frame.written().gates < after.gates as u64;
    let is_it = match original.baseline.route() {
        Some(block) => {
            layout_block(proof)?.as_deref() == Some(block)
                && after.two_qubit == original.counts()?.two_qubit
        }
        None if original.baseline.is_as_written() => verified.steps == 0,
        None => after.two_qubit <= original.counts()?.two_qubit.max(verified.before.two_qubit),
    };
    Ok(verified.diffs == 0 && has_own_gates && is_it)
}

#[cfg(test)]
mod tests;
