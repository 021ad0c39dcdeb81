//! What to make of the pair of files that a result would replace.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, anyhow, ensure};
use regraft_check::{
    Checker, Layout, LayoutTerms, Lowered, ProofError, Summary, Verified, edition_for, ids_of,
    judge, lowering_for, placed_by, proofs_in, reduced_by, unlisted_qubits,
};
use regraft_circuit::{Angle, Circuit, Cost, Gates, SlicedCircuit};
use regraft_diff::root_id;
use regraft_files::Staged;
use regraft_owner::huge::MAX_WHOLE_GATES;
use regraft_owner::{Baseline, Figures, Original, stage_checked};
use regraft_qasm::{
    Basis, Program, QasmError, as_of_0_4_0, read_qasm_as_in, read_sliced_as_in,
    read_with_vocabulary,
};
use regraft_report::Counts;
use regraft_rules::Library;
use regraft_runtime::collections::HashMap;

use crate::bytes_of;
use crate::in_the_way::head;
use crate::seal::{self, Seal};
use crate::source::Source;

/// What the two names hold.
#[derive(Clone)]
pub(crate) enum Earlier {
    /// No pair, or one that `--force` replaces.
    Nothing,
    /// The untouched result of another input.
    OfAnotherInput,
    /// A result for this input that verifies. If its file is a bridge, also the offset and the length
    /// of the proof that holds.
    Valid(Box<Figures>, Option<(u64, u64)>),
    /// A result that verifies, but that the tool which reads the input may not take.
    InOtherWords(Box<Figures>),
    /// A result that verifies, but may have its measurements in any order, and angles that PyZX misreads.
    OfAnEarlierRelease(Box<Figures>),
    /// A pair that does not verify or will not do, for this reason. Somebody may need it.
    Unproved(String),
    /// A pair on which there is no verdict, for this reason. It may well be valid.
    Unjudged(String),
    /// A pair of regraft's own that may be right for other pairs of qubits, by another library, or by an earlier reading.
    OfUseIfCheaper(String),
}

/// A circuit of any size, with all else that its file holds.
type Sliced = Program<SlicedCircuit>;

/// A `text` of any size in these `gates`, and its phase. It has bodies only if `original` has.
pub(crate) fn read_program(
    text: &[u8],
    gates: &Basis,
    original: &Original,
) -> Result<(Sliced, Angle), QasmError> {
    let marked = (original.given().frame.has_lowered_a_huge_call()).then(|| as_of_0_4_0(text));
    let text = marked.as_deref().unwrap_or(text);
    read_sliced_as_in(text, gates, MAX_WHOLE_GATES, original.frame.era())
        .map(|it| (it.program, it.phase))
}

/// The least that the circuit of an earlier pair may be said to cost, if it can be read.
pub(crate) fn least_cost(original: &Original, [circuit, proof]: [&Path; 2]) -> Option<Cost> {
    Some(least_cost_of(
        &read_result(original, circuit)?,
        original,
        proof,
    ))
}

fn read_result(original: &Original, circuit: &Path) -> Option<Sliced> {
    let gates = original.checker.library().result_gates();
    Some(
        read_program(&bytes_of(circuit).ok()?, gates, original)
            .ok()?
            .0,
    )
}

/// Whether a `result` may have in gates some calls that this run keeps as fences.
fn may_have_lowered_more(result: &Sliced, original: &Original) -> bool {
    !(original.given().frame.kept_calls()).is_subset(&result.frame.kept_calls())
}

/// Another library, or a device, may have one gate for what this run's library lowers to several.
fn least_cost_of(result: &Sliced, original: &Original, proof: &Path) -> Cost {
    // This run's costs leave those calls out, so none of them shows that it is as cheap.
    if may_have_lowered_more(result, original) {
        return Cost::new(i64::MIN, 0);
    }
    let library = original.checker.library();
    let lowered = library.result_gates().cost_of(&result.circuit);
    let lowered = lowered.min(seal::reported_cost(proof).unwrap_or(lowered));
    let ids = head(proof).ok().and_then(|head| ids_of(&head));
    if ids.is_some_and(|(its, _)| [library.id(), library.listed_id()].contains(&its)) {
        return lowered;
    }
    let written = result.frame.written();
    let written = Cost::new(
        (written.two_qubit + written.wider) as i64,
        written.gates as i64,
    );
    lowered.min(written)
}

/// Whether the release that wrote `proof` is known to have read `original` as this one does. 0.4.0 lowered a call with
/// a huge angle.
fn was_read_alike(original: &Original, proof: &Path) -> bool {
    seal::reported_cost(proof).is_some() && !original.given().frame.keeps_a_huge_call()
}

/// Whether a `circuit` and the `source` beside it show without being verified that they are [`Earlier::OfAnotherInput`].
pub(crate) fn is_of_another_input(original: &Original, circuit: &Path, source: &Source) -> bool {
    let proof = &source.path;
    let is_other = || {
        source.ids.is_some_and(|(library, input)| {
            library == original.checker.library().id() && input != original.given().root_id()
        }) && source
            .outline()
            .is_ok_and(|it| !it.has_layout && !it.has_zeros)
    };
    was_read_alike(original, proof)
        && is_other()
        && seal::check(proof, circuit) == Seal::Intact
        && (original.given().frame.kept_calls().is_empty()
            || read_result(original, circuit)
                .is_some_and(|it| !may_have_lowered_more(&it, original)))
}

/// Gives the verdict of `verify` on a pair, and holds it to all that a new result would keep to. `claimed`
/// gets the circuit's [least cost](least_cost) as soon as it is read.
pub(crate) fn examine(
    original: &Original,
    pair @ [circuit, proof]: [&Path; 2],
    claimed: &OnceLock<Cost>,
) -> anyhow::Result<Earlier> {
    let (text, file, mut result) = (bytes_of(circuit)?, bytes_of(proof)?, None);
    let read_output = |gates: &Basis| {
        let output = read_program(&text, gates, original)?;
        claimed.get_or_init(|| least_cost_of(&output.0, original, proof));
        result = Some(output.0.clone());
        Ok(output)
    };
    let read_input = |lowering: &Library| {
        anyhow::Ok(Lowered {
            program: lowered(original, lowering)?,
            phase: Angle::ZERO,
            coupling: original.coupling.clone(),
            // Unless the input had to be placed, its kept statements have been held to the map.
            is_on_a_map: original.placement.is_some() && original.is_on_a_map != Some(false),
            layout: match original.is_layout_free {
                true => LayoutTerms::Free(original.coupling.clone()),
                false => LayoutTerms::Kept,
            },
            zeros: original.given().known_zeros.clone(),
        })
    };
    let verdict = judge(&library_of(original), &file, read_input, read_output);
    let gates = original.checker.library().result_gates();
    let after = result
        .as_ref()
        .map(|it| Counts::of(&it.circuit, gates, &it.frame));
    let mut route = None;
    if let (Ok(Ok(accepted)), Some((result, counts))) = (&verdict, result.as_ref().zip(after)) {
        if accepted.verified.layout.is_some()
            && accepted.is_written_alike
            && !accepted.is_of_an_earlier_release
        {
            route = own_gates_on_a_route(original, &text);
        }
        let written = route
            .as_ref()
            .map(|it| it.baseline_counts(counts, result.frame.written()))
            .transpose()?;
        let is_own_route = written.is_some();
        if let Some(objection) = objection(
            original,
            (result, written.unwrap_or(counts)),
            (&accepted.verified, is_own_route),
        )? {
            return Ok(objection);
        }
    }
    Ok(match verdict {
        Ok(Ok(it))
            if (original.placement.is_some() || it.verified.layout.is_some())
                && (!it.is_written_alike || it.is_of_an_earlier_release)
                && (it.proof.len() < file.len() || reworded(original, pair).is_err()) =>
        {
            Earlier::OfUseIfCheaper(
                "is cheaper, but is not written as a new result would be".into(),
            )
        }
        Ok(Ok(accepted)) => {
            let (verified, part) = (accepted.verified, accepted.proof);
            let mut figures = Figures {
                after: after.expect("it was read"),
                gain: Cost::default(),
                new_qubit_pairs: verified.new_pairs,
                success: (result.as_ref())
                    .and_then(|it| original.success_of(&it.circuit, &it.frame)),
                layout: verified.layout,
                zeros: verified.zeros,
                unchanged: None,
                is_checkpoint: false,
                proof: Summary {
                    bytes: file.len() as u64,
                    diffs: verified.diffs,
                    rewrites: verified.rewrites,
                    steps: verified.steps,
                    ..Summary::default()
                },
            };
            if let Some((route, result)) = route.zip(result) {
                figures = route.in_own_gates(figures, &result.frame)?;
            }
            let offset = (part.as_ptr().addr() - file.as_ptr().addr()) as u64;
            let part = (offset > 0).then_some((offset, part.len() as u64));
            match accepted.is_written_alike {
                true if accepted.is_of_an_earlier_release => {
                    Earlier::OfAnEarlierRelease(Box::new(figures))
                }
                true => Earlier::Valid(Box::new(figures), part),
                false => Earlier::InOtherWords(Box::new(figures)),
            }
        }
        Ok(Err(refused)) => match refused.error {
            // Such a verdict may come before the circuit is compared with the proof.
            error if seal::check(proof, circuit) != Seal::Intact => {
                Earlier::Unproved(format!("does not verify ({error})"))
            }
            error @ (ProofError::Coupling(..)
            | ProofError::Direction(..)
            | ProofError::UnlistedQubit(_)) => Earlier::OfUseIfCheaper(format!(
                "is cheaper, but does not keep to the pairs that --coupling allows ({error})"
            )),
            ProofError::FreeLayout => {
                Earlier::OfUseIfCheaper("is cheaper, but was made with --layout free".into())
            }
            ProofError::Assumes(zeros) => {
                Earlier::OfUseIfCheaper(format!("is cheaper, but holds only with --zero {zeros}"))
            }
            error
                if refused.is_for_another_input
                    || error == ProofError::Frame && seal::reported_cost(proof).is_some() =>
            {
                match refused.is_of_another_library {
                    _ if result.is_some_and(|it| may_have_lowered_more(&it, original)) => {
                        let reason = "may be cheaper, since it lacks calls that this run keeps";
                        Earlier::OfUseIfCheaper(reason.into())
                    }
                    true => Earlier::OfUseIfCheaper(
                        "is cheaper, but was made with another rule library".into(),
                    ),
                    false if was_read_alike(original, proof) => Earlier::OfAnotherInput,
                    false => Earlier::OfUseIfCheaper(
                        "is cheaper, and may be of this input as an earlier release read it".into(),
                    ),
                }
            }
            error => Earlier::Unproved(format!("does not verify ({error})")),
        },
        Err(cause) => Earlier::Unjudged(format!("cannot be verified ({cause:#})")),
    })
}

/// A placed result with this `text` as an input of its own, if it has gates that count for less than they lower to, such
/// as `rzz`, and this run may write those too.
fn own_gates_on_a_route(original: &Original, text: &[u8]) -> Option<Original> {
    (original.given().surplus() > 0).then_some(())?;
    let (program, gates) =
        read_with_vocabulary(text, original.checker.library().gate_set()).ok()?;
    let mut route = Original::new(program, original.checker.clone(), None);
    route.baseline = Baseline::new(&route, (text, &gates), false).ok()?;
    let is_turned = original
        .coupling
        .as_ref()
        .is_none_or(|it| !route.is_written_against(it.directions()));
    (route.surplus() > 0 && route.frame.written().wider == 0 && is_turned).then_some(route)
}

/// Why a `result` with these `counts` will not do for this run, though it is `verified`. One that
/// [`is_own_route`](own_gates_on_a_route) is held to its baseline only by its cost, when it meets its successor.
fn objection(
    original: &Original,
    (result, counts): (&Sliced, Counts),
    (verified, is_own_route): (&Verified, bool),
) -> anyhow::Result<Option<Earlier>> {
    let layout = verified.layout.as_ref();
    let (input, gates) = (
        original.unplaced(),
        original.checker.library().result_gates(),
    );
    let directions = match (layout, &original.coupling) {
        (Some(_), Some(pairs)) if original.is_on_a_map == Some(true) => pairs.directions(),
        _ => original.directions(),
    };
    // An input that was returned in its own gates is written again if that is still best.
    let is_unlowered = result.frame.written().gates < gates.cost_of(&result.circuit).gates as u64;
    let keeps_held = || match layout {
        Some(layout) => input.has_its_held_gates_in(&unplaced(&result.circuit, layout)),
        None => input.has_its_held_gates_in(&result.circuit),
    };
    let is_shallow = original.allows_depth(|| counts.two_qubit_depth)
        && (layout.is_some() || original.allows_run_of(&result.circuit));
    let reason = if !is_shallow && !original.yields_to(layout) {
        "is deeper than --max-depth allows"
    } else if is_unlowered && layout.is_some() && !is_own_route {
        "is cheaper, but has the input's own gates on another route"
    } else if !is_own_route
        && (is_unlowered || original.how_worse(&result.circuit)?.is_some())
        && !is_baseline_in_pieces(original, verified)
    {
        "is worse than its input as that is written"
    } else if directions.first_against(&result.circuit).is_some() {
        let reason = "has a gate in a direction that the device may lack";
        return Ok(Some(Earlier::Unproved(reason.into())));
    } else if original.is_layout_free && uses_other_qubits(result, original) {
        "is cheaper, but uses qubits that this job does not have"
    } else if layout.is_some_and(|it| !has_a_layout_for(original, result, it)) {
        "is cheaper, but was placed for another --coupling"
    } else if !input.held.is_empty() && !keeps_held() {
        "is cheaper, but has changed the gates that extract syndromes"
    } else {
        return Ok(None);
    };
    Ok(Some(Earlier::OfUseIfCheaper(reason.into())))
}

/// Whether a `verified` result is just a huge `original` in the library's gates. That is spelt piece by piece, which
/// leaves a few more one-qubit gates at the seams than one pass would.
fn is_baseline_in_pieces(original: &Original, verified: &Verified) -> bool {
    let is_only_spelt = verified.diffs == 0 && verified.steps > 0;
    original.is_huge() && is_only_spelt && verified.after.two_qubit <= verified.before.two_qubit
}

/// A `result` with each qubit numbered as the one of the input that its `layout` starts there.
fn unplaced(result: &SlicedCircuit, layout: &Layout) -> Circuit {
    let sites = layout.initial.iter().copied().zip(0..);
    let (qubits, mut result) = (
        HashMap::<u32, u32>::from_iter(sites),
        result.whole().into_owned(),
    );
    for wire in result.gates.iter_mut().flat_map(|gate| &mut gate.wires) {
        *wire = *qubits.get(wire).unwrap_or(wire);
    }
    result
}

/// Whether a `result` has registers, and its `layout` a start, that placing `original` could give.
fn has_a_layout_for(original: &Original, result: &Sliced, layout: &Layout) -> bool {
    let has_qubits_of = |other: &Original| {
        let (ours, theirs) = (&result.frame, &other.frame);
        ours.qubits() == theirs.qubits()
            && (0..ours.qubits()).all(|qubit| ours.wire_name(qubit) == theirs.wire_name(qubit))
    };
    match &original.coupling {
        None => has_qubits_of(original.given()) && layout.initial.is_sorted(),
        // This run has kept the input's registers, and need not have.
        Some(map) if original.is_on_a_map == Some(true) && original.placement.is_none() => map
            .pairs()
            .iter()
            .all(|&(_, end)| end < result.frame.qubits()),
        Some(_) => has_qubits_of(original),
    }
}

/// Whether a `result` has qubits that neither `original` nor its pairs have, as one for another map may.
fn uses_other_qubits(result: &Program<impl Gates>, original: &Original) -> bool {
    let Some(map) = &original.coupling else {
        return result.frame.qubits() > original.frame.qubits();
    };
    let ends = map.pairs().into_iter().map(|(_, it)| it.saturating_add(1));
    result.frame.qubits() > ends.fold(original.frame.qubits(), u32::max)
        || !unlisted_qubits(result, map)
            .is_subset(&unlisted_qubits(&original.sliced_program(), map))
}

/// The gates of the result at `path`, written as a new result would be. Its `proof` serves both files.
pub(crate) fn reworded(original: &Original, [path, proof]: [&Path; 2]) -> anyhow::Result<Staged> {
    ensure!(!original.is_huge(), "it is too large");
    let (library, text) = (original.checker.library(), bytes_of(path)?);
    let (result, _) = read_qasm_as_in(&text, library.result_gates(), original.frame.era())?;
    let placed = (original.is_layout_free).then(|| as_placed_by(original, proof));
    let placed = placed.transpose()?.flatten();
    let mut file = Staged::new(path);
    stage_checked(
        &mut file,
        placed.as_ref().unwrap_or(original.given()),
        &result.circuit,
    )?;
    Ok(file)
}

/// The input of `original` in the layout of the proof at `path`, if that has one and is no bridge.
fn as_placed_by(original: &Original, path: &Path) -> anyhow::Result<Option<Original>> {
    let proof = bytes_of(path)?;
    if proofs_in(&proof).nth(1).is_some() {
        return Ok(None);
    }
    let edition = edition_for(library_of(original).listed(), &proof);
    let lowering = lowering_for(&edition, &proof);
    let input = lowered(original, &lowering)?;
    let input = reduced_by((&lowering, &input), (&proof, None))?.map_or(input, |it| it.program);
    let Some(placed) = placed_by(&Checker::new(edition), &input, &proof)? else {
        return Ok(None);
    };
    ensure!(
        !uses_other_qubits(&placed.program, original),
        "it would act on a qubit that is in no pair"
    );
    Ok(Some(Original::new(
        placed.program,
        original.checker.clone(),
        None,
    )))
}

/// The library that `verify` would be given. A fetched job may have had an earlier edition of a
/// built-in one.
pub(crate) fn library_of(original: &Original) -> Arc<Library> {
    let own = original.checker.library();
    let names = Library::builtin_names().filter(|_| original.source.is_none());
    let mut builtins = names.filter_map(Library::named);
    let later = builtins.find(|builtin| builtin.edition(own.listed_id()).is_some());
    later.unwrap_or_else(|| own.clone())
}

/// What the user gave, in the gates of `lowering`. Unless those are the job's, its file is read again.
fn lowered(original: &Original, lowering: &Library) -> anyhow::Result<Sliced> {
    let (path, original) = (original.source.as_deref(), original.given());
    let own = original.checker.library();
    let program = original.sliced_program();
    if own.is_lowered_for_search() == lowering.is_lowered_for_search() {
        return Ok(program);
    }
    if let Some(text) = original.text() {
        return Ok(read_program(&text?, lowering.gate_set(), original)?.0);
    }
    let path = path.filter(|path| path.is_file());
    let path = path.context("its proof starts from other gates, and the input is not at hand")?;
    let text = bytes_of(path)?;
    let text = (program.frame.kept_gates().imposed_on(&text)?).unwrap_or(text);
    let read = |gates| read_program(&text, gates, original).map(|it| it.0);
    let is_same = read(own.gate_set()).is_ok_and(|it| {
        program.frame.matches(&it.frame) && root_id(&it.circuit, own.id()) == original.root_id()
    });
    ensure!(is_same, "{} has changed", path.display());
    read(lowering.gate_set()).map_err(|error| anyhow!("{}: {error}", path.display()))
}
