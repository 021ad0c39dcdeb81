//! Writes a baseline in place of a result.

use std::path::Path;

use anyhow::Context;
use regraft_check::{Draft, Spliced};
use regraft_circuit::{Circuit, Coupling, FileBytes, Gates};
use regraft_diff::root_id;
use regraft_files::Staged;
use regraft_qasm::{Program, before_shallow_seals, read_as_written, read_qasm};
use regraft_report::{Counts, Unchanged};

use super::{Source, placed};
use crate::original::Original;
use crate::pace::may_well_stay;
use crate::pair::{Figures, Pair};
use crate::readback::{stage_checked, stage_unlowered};
use crate::target::Target;

/// Writing an input anew in its own gates takes several times as long as writing a result. So one with more gates is
/// copied, unless that time has been kept back. See `journal/bugs/unchanged-result-overran.md`.
const MOST_REWRITTEN_GATES: usize = 50_000;

/// Stages the baseline of the input of `target` as its result, for this `reason`, with a proof of no diffs.
pub(crate) fn stage_baseline(target: &dyn Target, reason: Unchanged) -> anyhow::Result<Pair> {
    let original = target.original();
    let source = original.baseline.source.as_ref();
    if let Some((source, block)) = source.zip(original.baseline.route()) {
        return placed::stage_routed(target, source, block);
    }
    let unlowered = (source.filter(|_| !original.is_folded())).map(|it| stage_source(target, it));
    let mut pair = match unlowered.transpose()?.flatten() {
        Some(pair) => pair,
        None => stage_lowered(target)?,
    };
    pair.figures.unchanged = original.as_unchanged(reason);
    (pair.figures.layout, pair.figures.zeros) = (original.layout(), original.zeros());
    pair.figures.success = original.success_of(&original.sliced(), &original.frame);
    if original.placement.is_some() {
        pair.figures.new_qubit_pairs = original.new_pairs_in(&original.circuit());
    }
    Ok(pair)
}

impl Original {
    /// How many pairs of qubits share a gate in `placed`, and none in the user's file.
    pub(super) fn new_pairs_in(&self, placed: &Circuit) -> u64 {
        let given = Coupling::of_circuit(&self.given().sliced());
        Coupling::of_circuit(placed).pairs_beyond(&given) as u64
    }
}

/// Gives `None` if the input in the declared gates cannot be written, or has some that must be turned round.
fn stage_source(target: &dyn Target, source: &Source) -> anyhow::Result<Option<Pair>> {
    let original = target.original();
    let library = original.checker.library().listed();
    let (text, gates) = (source.text()?, library.gate_set());
    let measure = || source.is_as_written.then(|| original.extent());
    let is_copied =
        source.is_as_written && original.size > MOST_REWRITTEN_GATES && !may_well_stay(original);
    let read = || match is_copied && !original.checker.library().is_lowered_for_search() {
        true => Ok(original.program()),
        false => read_qasm(&text, gates),
    };
    let (declared, extent) = rayon::join(read, measure);
    let (declared, _the_report_needs_it) = (declared?, extent.transpose()?);
    let input = &declared.circuit;
    if !source.is_as_written && original.directions().first_against(input).is_some() {
        return Ok(None);
    }
    let anew = match is_copied {
        true => None,
        false => write_anew(target, text, &declared)?,
    };
    let file = match anew {
        Some(file) => file,
        None if source.is_as_written => stage_copy(original, &declared, target.circuit_path())?,
        None => return Ok(None),
    };
    let draft = original.with_prelude(Draft::new(library.clone(), root_id(input, library.id())));
    let mut proof = Staged::new(target.proof_path());
    let summary = proof.append(|out| Ok(draft.end(Spliced::new(input, gates), out)?))?;
    Ok(Some(Pair {
        circuit: file,
        proof,
        figures: Figures::new(Counts::of(input, gates, &declared.frame), 0, summary),
    }))
}

/// Writes the baseline that has this `text` and these `declared` gates, with the definitions that a strict reader
/// needs. Gives `None` if two of its gates have one name, or stand for standard ones only in the file's own words.
fn write_anew(
    target: &dyn Target,
    text: FileBytes,
    declared: &Program,
) -> anyhow::Result<Option<Staged>> {
    let (original, path) = (target.original(), target.circuit_path());
    let gates = original.checker.library().result_gates();
    let written = (original.baseline.is_as_written()).then(|| read_as_written(&text, gates));
    drop(text);
    let mut file = Staged::new(path);
    let staged = match written.transpose() {
        Ok(written) => stage_unlowered(&mut file, original, written, declared, gates)?,
        Err(cause) => Err(cause.into()),
    };
    let note = |cause: &_| tracing::debug!("{} cannot be written anew: {cause:#}", path.display());
    Ok(staged.inspect_err(note).ok().map(|()| file))
}

/// Stages for `path` the very text of the baseline of `original`, which reads as these `declared` gates.
pub(crate) fn stage_copy(
    original: &Original,
    declared: &Program<impl Gates>,
    path: &Path,
) -> anyhow::Result<Staged> {
    original.check_device(declared, original.baseline.form())?;
    let (text, mut file) = (
        original.text().context("its file was not kept")??,
        Staged::new(path),
    );
    let text = before_shallow_seals(&text).unwrap_or(&text);
    file.append(|out| Ok(FileBytes::windows(text).try_for_each(|it| out.write_all(it))?))?;
    Ok(file)
}

fn stage_lowered(target: &dyn Target) -> anyhow::Result<Pair> {
    let original = target.original();
    let (checker, input) = (&original.checker, original.circuit());
    let (gates, directions) = (checker.library().gate_set(), original.directions());
    let mut draft = original.draft();
    let mut proof = Staged::new(target.proof_path());
    let copy = || Circuit::clone(&input);
    let spelt = proof.append(|out| Ok(draft.spell(checker, copy, directions, out)?))?;
    let circuit = spelt.as_ref().unwrap_or(&input);
    refuse_direction(original, circuit)?;
    let mut file = Staged::new(target.circuit_path());
    stage_checked(&mut file, original, circuit)?;
    let summary = proof.append(|out| Ok(draft.end(Spliced::new(&input, gates), out)?))?;
    Ok(Pair {
        circuit: file,
        proof,
        figures: Figures::new(Counts::of(circuit, gates, &original.frame), 0, summary),
    })
}

/// Fails if a `result` for `original` has a gate that could not be turned to its directions.
pub(crate) fn refuse_direction(original: &Original, result: &impl Gates) -> anyhow::Result<()> {
    if let Some([a, b]) = original.directions().first_against(result) {
        anyhow::bail!(
            "the result has a gate from qubit {a} to {b}, a direction that the device may lack, \
             and the library has no rule that turns it round with Clifford gates; add one, or give \
             --coupling all"
        );
    }
    Ok(())
}
