//! Checks a result that a cluster has made, against the text of its input. Nothing of it is trusted.

use std::path::Path;

use anyhow::Context;
use regraft_check::Outline;
use regraft_circuit::FileBytes;
use regraft_owner::earlier::Candidate;
use regraft_owner::{
    ChosenLayout, Figures, JobLibraries, LayoutChoice, Original, Precedent, Recipe, lower_after,
};
use regraft_report::CircuitReport;

use crate::bytes_of;
use crate::earlier;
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

/// Does [`Original::examine`] for the files of `pair`.
fn examine(
    original: &Original,
    input: FileBytes,
    [circuit, proof]: [&Path; 2],
    claimed: &CircuitReport,
) -> anyhow::Result<Figures> {
    let (library, pair) = (
        earlier::library_of(original),
        [bytes_of(circuit)?, bytes_of(proof)?],
    );
    original.examine((&library, input), pair, claimed)
}

#[cfg(test)]
mod tests;
