//! Checks a result that a cluster has made, against the text of its input. Nothing of it is trusted.

use std::path::Path;
use std::sync::OnceLock;

use anyhow::{Context, bail, ensure};
use regraft_check::{LayoutTerms, Lowered, judge, layout_block};
use regraft_circuit::FileBytes;
use regraft_owner::{Figures, JobLibraries, LayoutChoice, Original, Recipe, lower};
use regraft_report::{CircuitReport, Counts};
use regraft_rules::Library;

use crate::earlier::{self, Earlier, bytes_of, read_program};
use crate::seal;

/// The input that has this `text`, in the layout that the `proof` at that path declares if that is free.
pub(super) fn original(
    (path, text): (&Path, &[u8]),
    (recipe, libraries): (&Recipe, &JobLibraries),
    proof: &Path,
) -> anyhow::Result<Original> {
    let lowered = lower(text, recipe, libraries, |text, gates| {
        recipe.read(text, gates)
    });
    let mut lowered = lowered.with_context(|| path.display().to_string())?;
    lowered.input.source = Some(path.into());
    let block = match recipe.layout {
        LayoutChoice::Free => layout_block(&bytes_of(proof)?)?,
        LayoutChoice::Keep => None,
    };
    lowered.place_as(recipe, block)
}

/// A result that has passed.
pub(super) struct Checked {
    pub original: Original,
    /// The counts of its input.
    pub before: Counts,
    pub figures: Figures,
}

/// Checks `pair` as a result of an [`original`]. Of the report that is `claimed` for it, only what describes
/// its proof is taken over.
pub(super) fn check(
    (path, text): (&Path, FileBytes),
    terms: (&Recipe, &JobLibraries),
    pair: [&Path; 2],
    claimed: CircuitReport,
) -> anyhow::Result<Checked> {
    let original = original((path, &text), terms, pair[1])?;
    let text = claimed.unchanged.and(Some(text));
    let mut figures = match (seal::vouched(&original, pair), text) {
        (Some(figures), _) => figures,
        (None, Some(text)) => check_unchanged((&original, &text), pair, &claimed)?,
        (None, None) => check_changed(&original, pair)?,
    };
    (figures.proof, figures.unchanged) = (claimed.proof, claimed.unchanged);
    let before = match figures.unchanged.is_some() && figures.proof.steps == 0 {
        true => figures.after,
        false => original.given().counts()?,
    };
    Ok(Checked {
        original,
        before,
        figures,
    })
}

/// The figures of `pair`, if it would be kept as a result for `original`: it verifies, keeps to the pairs,
/// directions and held gates, and is no worse than the input.
fn check_changed(original: &Original, pair: [&Path; 2]) -> anyhow::Result<Figures> {
    match earlier::examine(original, pair, &OnceLock::new())? {
        Earlier::Valid(figures, _)
        | Earlier::InOtherWords(figures)
        | Earlier::OfAnEarlierRelease(figures) => Ok(*figures),
        Earlier::Unproved(reason) | Earlier::Unjudged(reason) | Earlier::OfUseIfCheaper(reason) => {
            bail!("the cluster's result {reason}, and is not written")
        }
        Earlier::Replaceable => {
            bail!("the cluster's result is of another input, and is not written")
        }
    }
}

/// The same for a `pair` that is `claimed` to be the input, whose file has this `text`. That runs wherever
/// it ran, so it is held to the pairs only if it has been rewritten.
fn check_unchanged(
    (original, text): (&Original, &[u8]),
    [circuit, proof]: [&Path; 2],
    claimed: &CircuitReport,
) -> anyhow::Result<Figures> {
    let (result, proof, steps) = (bytes_of(circuit)?, bytes_of(proof)?, claimed.proof.steps);
    let read_input = |lowering: &Library| {
        let (program, phase) = read_program(text, lowering.gate_set())?;
        anyhow::Ok(Lowered {
            program,
            phase,
            coupling: original.coupling.clone().filter(|_| steps > 0),
            is_on_a_map: false,
            layout: LayoutTerms::Kept,
        })
    };
    let mut after = Counts::default();
    let verdict = judge(
        &earlier::library_of(original),
        &proof,
        read_input,
        |gates| {
            let output = read_program(&result, gates)?;
            after = Counts::of(&output.0.circuit, gates);
            Ok(output)
        },
    );
    let verified = match verdict? {
        Ok(accepted) => accepted.verified,
        Err(it) => bail!(
            "the cluster's result does not verify ({}), and is not written",
            it.error
        ),
    };
    ensure!(
        verified.steps == 0 || steps > 0 && after.two_qubit <= verified.before.two_qubit,
        "the cluster's result is not the input that it is said to be, and is not written"
    );
    Ok(Figures::new(
        after,
        verified.new_pairs,
        claimed.proof.clone(),
    ))
}
