//! What a proof's block of layout states, for a later job to go on from. No verdict rests on this file.

use regraft_circuit::Circuit;
use regraft_rules::Step;

use super::allowance::{Allowance, allowed_bytes};
use super::format::ProofFile;
use super::history::input_of;
use super::layout::{Proved, read_circuit, read_routing};
use super::rewrites::Rewrites;
use super::swaps::Routing;
use super::{ProofError, spelling};
use crate::checker::Checker;
use crate::error::Difference;
use crate::replay::Replay;

/// What [`pack_layout`](super::pack_layout) was given, if `proof` has a layout with circuits. One that
/// [routes its input alone](Routing::pack_alone) has none. Nothing is checked.
pub fn layout_stages(proof: &[u8]) -> Result<Option<([Proved; 2], Routing)>, ProofError> {
    let Some(block) = ProofFile::read(proof)?.layout else {
        return Ok(None);
    };
    let most = block.most_items(proof.len());
    let [first_proof, first, second_proof, second, routing] = block.columns()?;
    if first.is_empty() {
        return Ok(None);
    }
    let room = allowed_bytes(proof.len(), 0);
    let read =
        |proof, column| read_circuit(column, most, room).map(|circuit| Proved { proof, circuit });
    let circuits = [read(first_proof, &first)?, read(second_proof, &second)?];
    let (routing, _) = read_routing(&routing, block.count, most)?;
    Ok(Some((circuits, routing)))
}

/// The lowered input of `proof` as it was after any zeros and before any layout, if it holds a copy.
pub fn given_input_of(proof: &[u8]) -> Result<Option<Circuit>, ProofError> {
    match layout_stages(proof)? {
        // Its copy is of the routed circuit.
        None if ProofFile::read(proof)?.layout.is_some() => Ok(None),
        None => input_of(proof),
        Some(([first, _], _)) if first.proof.is_empty() => Ok(Some(first.circuit)),
        Some(([first, _], _)) => input_of(&first.proof),
    }
}

/// The steps that [`prove_steps`](super::prove_steps) made `proof` of, and what they make of `circuit`.
/// That may have other angles than the proof's own.
pub fn steps_on(
    checker: &Checker,
    circuit: &Circuit,
    proof: &[u8],
) -> Result<(Vec<Step>, Circuit), ProofError> {
    let mut file = ProofFile::read(proof)?;
    if file.library != checker.library().id() {
        return Err(ProofError::OtherLibrary);
    }
    // Its steps already name the lemmas as this library does.
    file.lemmas = None;
    let allowance = Allowance::new(file.bytes, circuit);
    let rewrites = Rewrites::new(checker, &file, &allowance);
    let (mut graph, mut steps) = (Replay::new(circuit, 0), Vec::new());
    let order = graph.order();
    spelling::replay(&file.spelling, &rewrites, &mut graph, |step| {
        let anchor = *order.get(step.anchor as usize).unwrap_or(&step.anchor);
        steps.push(Step { anchor, ..step });
    })?;
    let result = graph.circuit();
    Ok((steps, result.ok_or(ProofError::Output(Difference::Cycle))?))
}
