//! The verdict on one input, result and proof: which readings of them count, and what they must keep to.

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use regraft_check::{
    Accepted, LayoutTerms, Lowered, MAX_BRIDGED_PROOFS, ProofError, Verified, compare_regions,
    edition_for, eras_of, judge, library_of, lowering_for, proofs_in,
};
use regraft_circuit::{Cost, Directions, SlicedCircuit};
use regraft_client::{CouplingChoice, LayoutChoice, bytes_of};
use regraft_qasm::{
    Basis, Era, KeptGates, Program, QasmError, SlicedFile, WrittenDirections, ZeroList,
    as_of_0_4_0, early_fault, kept_blocks, read_as_written, read_sliced_as_in, with_blocks_kept,
};
use regraft_rules::{Library, RulesChoice};

/// What `verify` says of a result whose proof holds.
pub struct Valid {
    /// With the costs that a report has.
    pub verified: Verified,
    /// Whether its phase is the one between the files.
    pub has_phase: bool,
    /// Whether it was held to none of a map's directions, since its input goes against one.
    pub drops_directions: bool,
}

/// A `text` in these `gates`, as the releases of an `era` lowered it.
fn read(text: &[u8], gates: &Basis, era: Era) -> Result<SlicedFile, QasmError> {
    read_sliced_as_in(text, gates, SlicedCircuit::MAX_LISTED_GATES, era)
}

/// The same, with an error that names its `path`.
fn lower((path, text): (&Path, &[u8]), gates: &Basis, era: Era) -> anyhow::Result<SlicedFile> {
    read(text, gates, era).map_err(|error| anyhow!("{}: {error}", path.display()))
}

/// The verdict on three files. The outer error is one of reading, and means that there is none.
pub fn verdict(
    rules: &RulesChoice,
    [input, output, proof]: [&Path; 3],
    terms: (&CouplingChoice, LayoutChoice, &ZeroList),
) -> anyhow::Result<Result<Valid, ProofError>> {
    let (file, text) = (bytes_of(proof)?, bytes_of(input)?);
    // The two ends of a bridge may have been found with different built-in libraries.
    let proofs = proofs_in(&file).take(MAX_BRIDGED_PROOFS);
    let mut libraries = Vec::from_iter(proofs.map(|it| rules.for_proof(library_of(it))));
    libraries.dedup_by_key(|it| it.id());
    let result = bytes_of(output)?;
    // Whichever gates both files keep whole, a valid proof shows that they are equal.
    let kept = KeptGates::marked_in(&result).map_err(|it| anyhow!("{}: {it}", output.display()))?;
    let text = kept.imposed_on(&text)?.unwrap_or(text);
    let eras = eras_of(proofs_in(&file).next().unwrap_or_default());
    let by = |library: &Arc<Library>| {
        let by_era = |era, [text, result]: [&[u8]; 2]| {
            verdict_by(
                (library, era),
                [(input, text), (output, result)],
                &file,
                terms,
            )
        };
        let current = by_era(eras[0], [&text, &result]);
        let may_be_earlier = matches!(
            current,
            Err(_) | Ok(Err(ProofError::OtherInput | ProofError::Frame))
        );
        let is_its_era = |it: &_| {
            use ProofError::{Assumes, Early, RoundedAngle};
            matches!(it, Ok(Ok(_) | Err(Assumes(_) | Early(_) | RoundedAngle)))
        };
        let earlier = |texts: [&[u8]; 2]| {
            eras[1..]
                .iter()
                .map(|&it| by_era(it, texts))
                .find(is_its_era)
        };
        // Every release up to 0.4.0 lowered such calls.
        let opened = || {
            let today = read(&text, &Basis::nam(), Era::Current).ok()?;
            today.program.frame.keeps_a_huge_call().then_some(())?;
            let [text, result] = [&text, &result].map(|it| as_of_0_4_0(it));
            earlier([&text, &result])
        };
        let earlier = may_be_earlier.then(|| earlier([&text, &result]).or_else(opened));
        earlier.flatten().unwrap_or(current)
    };
    let latest = by(&libraries[0]);
    if let Ok(Ok(_)) = latest {
        return latest;
    }
    let earlier = libraries[1..]
        .iter()
        .map(by)
        .find(|it| matches!(it, Ok(Ok(_))));
    earlier.unwrap_or(latest)
}

/// The same by one `library` and `era`, for the paths and texts of the circuits and the bytes of the proof.
fn verdict_by(
    (library, era): (&Arc<Library>, Era),
    [(input, text), (output, result)]: [(&Path, &[u8]); 2],
    file: &[u8],
    (coupling, layout, zero): (&CouplingChoice, LayoutChoice, &ZeroList),
) -> anyhow::Result<Result<Valid, ProofError>> {
    // The eras before the third differ in nothing else that is asked of a file here.
    let late = era.max(Era::Third);
    let pairs_for = |program: &Program<SlicedCircuit>, lowering: &Library| {
        let pairs = coupling.for_input(program, lowering, text);
        pairs.map_err(|error| anyhow!("{}: {error}", input.display()))
    };
    let read_input = |lowering: &Library, is_directed| {
        let SlicedFile { program, phase, .. } = lower((input, text), lowering.gate_set(), era)?;
        Ok(Lowered {
            coupling: pairs_for(&program, lowering)?.map(|it| match is_directed {
                true => it.required.into(),
                false => it.required.undirected().into(),
            }),
            layout: match (layout, coupling) {
                (LayoutChoice::Keep, _) => LayoutTerms::Kept,
                (_, CouplingChoice::Fixed(map)) if !is_directed => {
                    LayoutTerms::Free(Some(program.pairs_on(map).undirected().into()))
                }
                (_, CouplingChoice::Fixed(map)) => LayoutTerms::Free(Some(program.pairs_on(map))),
                _ => LayoutTerms::Free(pairs_for(&program, lowering)?.map(|it| it.required.into())),
            },
            is_on_a_map: matches!(coupling, CouplingChoice::Fixed(_)),
            zeros: (zero.for_frame(&program.frame)).with_context(|| input.display().to_string())?,
            program,
            phase,
        })
    };
    let read_output = |gates: &_| {
        let SlicedFile { program, phase, .. } = lower((output, result), gates, era)?;
        ensure!(
            match era {
                Era::Current | Era::Third => true,
                Era::Fourth =>
                    kept_blocks(text, Era::Current)? == kept_blocks(result, Era::Current)?,
                Era::Second | Era::First => is_beyond_doubt([text, result, file], gates)?,
            },
            "{}: earlier releases read it otherwise",
            output.display()
        );
        Ok((program, phase))
    };
    let judged = |is_directed| judge(library, file, |it| read_input(it, is_directed), read_output);
    let is_the_input = || {
        let as_written = |text: &[u8]| match era <= Era::Third {
            true => read_as_written(&with_blocks_kept(text), library.result_gates()),
            false => read_as_written(text, library.result_gates()),
        };
        let [ours, theirs] = [text, result].map(|it| as_written(it).ok());
        ours.zip(theirs)
            .is_some_and(|(a, b)| a.circuit == b.circuit && a.frame.is_written_like(&b.frame))
    };
    // It may be in other words, or have gates that do nothing.
    let has_the_inputs_pairs = || {
        let read = |text| WrittenDirections::read(text, library.result_gates(), late).ok();
        read(text).is_some_and(|it| Some(it) == read(result))
    };
    let verdict = match judged(true)? {
        // The input in its own gates runs wherever it ran, though a `swap` in it lowers to both directions.
        Err(it)
            if matches!(it.error, ProofError::Direction(..))
                && (is_the_input() || has_the_inputs_pairs()) =>
        {
            judged(false)?
        }
        verdict => verdict,
    };
    let mut accepted = match verdict {
        Ok(Accepted {
            read_alike: Err(error),
            ..
        }) => return Ok(Err(error)),
        Ok(accepted) => accepted,
        Err(refused) => return Ok(Err(refused.error)),
    };
    if era <= Era::Second
        && let Some(fault) = early_fault(text, result)?
    {
        return Ok(Err(ProofError::Early(fault)));
    }
    let edition = edition_for(library.listed(), accepted.proof);
    let lowering = lowering_for(&edition, accepted.proof);
    let program = &accepted.input.program;
    let pairs = pairs_for(program, &lowering)?;
    let map = coupling.map().map(|it| program.pairs_on(it));
    let required = match (coupling, layout) {
        (CouplingChoice::Fixed(_), LayoutChoice::Free) => map.as_deref(),
        (CouplingChoice::Auto | CouplingChoice::Input, _) if accepted.is_of_an_earlier_release => {
            None
        }
        _ => pairs.as_ref().map(|it| &it.required),
    };
    if let Some(required) = required
        && let Some([a, b]) = first_run_against(required.directions(), (result, late), library)?
    {
        return Ok(Err(ProofError::Direction(a, b)));
    }
    let drops_directions = matches!((&map, required), (Some(map), Some(it)) if it.directions().is_empty() && !map.directions().is_empty());
    let on = |pairs: &_| lowering.directions_on(pairs, &program.circuit, &program.frame);
    let own = pairs.map(|it| on(&it.kept)).unwrap_or_default();
    let (directions, text) = match (&map, layout, &accepted.verified.layout) {
        // It is turned to the map where it lies, and so does not stand as it is written.
        (Some(map), LayoutChoice::Free, None) if map.directions().clone().and(&own) != own => {
            (on(map), None)
        }
        _ => (own, Some(text)),
    };
    let is_no_dearer = accepted.verified.before == accepted.verified.after;
    accepted.verified.before = reported_cost([&edition, &lowering], &accepted, &directions, text);
    if accepted.verified.steps == 0
        || accepted.verified.diffs == 0 && accepted.verified.layout.is_some()
    {
        // Such an output may have its input's own gates.
        let SlicedFile {
            program: output,
            vocabulary: gates,
            ..
        } = read(result, edition.result_gates(), late)?;
        let verified = &mut accepted.verified;
        let cost = output.frame.written().cost(verified.after, gates.surplus);
        if verified.before == verified.after || is_no_dearer && cost != verified.after {
            verified.before = cost;
        }
        verified.after = cost;
        (verified.layout.iter_mut()).for_each(|it| it.two_qubit -= gates.surplus as i64);
    }
    let Program { circuit, frame } = &accepted.input.program;
    let kept = frame.cost_of_misread_calls(circuit, edition.result_gates());
    accepted.verified.before += kept;
    accepted.verified.after += kept;
    (accepted.verified.layout.iter_mut()).for_each(|it| it.two_qubit += kept.two_qubit);
    (accepted.verified.zeros.iter_mut()).for_each(|it| it.two_qubit += kept.two_qubit);
    Ok(Ok(Valid {
        verified: accepted.verified,
        has_phase: accepted.has_phase,
        drops_directions,
    }))
}

/// Whether an earlier era may vouch for a `result`. Today it must read as it did in the second, or else
/// be its `input`.
fn is_beyond_doubt([input, result, file]: [&[u8]; 3], gates: &Basis) -> anyhow::Result<bool> {
    let today = read(result, gates, Era::Third)?.program;
    // The first era wrote a library's own `cp` under that name, even for Quantinuum.
    if gates.kind("cp").is_some() && eras_of(file).contains(&Era::First) {
        return Ok(true);
    }
    let is_it = |SlicedFile { program, .. }| {
        program.frame.matches(&today.frame)
            && compare_regions([program.circuit], today.circuit.clone()).is_ok()
    };
    Ok(is_it(read(result, gates, Era::Second)?) || is_it(read(input, gates, Era::Third)?))
}

/// A pair that a `result` runs against `directions`, if each gate that it defines counts as its body.
fn first_run_against(
    directions: &Directions,
    (result, era): (&[u8], Era),
    library: &Library,
) -> anyhow::Result<Option<[u32; 2]>> {
    let gates = library.result_gates();
    if directions.is_empty() {
        return Ok(None);
    }
    let against =
        WrittenDirections::read(result, gates, era)?.first_directed_gate_against(directions);
    let is_symmetric = |kind| gates.arity(kind) == 2 && !gates.is_asymmetric(kind);
    if against.is_none() || gates.keeps_cx() || !gates.kinds().any(is_symmetric) {
        return Ok(against);
    }
    // The usual definition of a symmetric gate has directions that the device's own gate has not. So only
    // a result that calls other gates than the library's is held to its definitions.
    let Program { circuit, frame } = read(result, gates, era)?.program;
    Ok(against.filter(|_| frame.written().gates < gates.cost_of(&circuit).gates as u64))
}

/// What the input, whose file has this `text`, costs as a report counts it: in the declared gates if
/// it is written for those or is cheaper in them, and else turned to `directions`.
fn reported_cost(
    [edition, lowering]: [&Library; 2],
    accepted: &Accepted<SlicedCircuit>,
    directions: &Directions,
    text: Option<&[u8]>,
) -> Cost {
    let (input, unturned) = (&accepted.input.program, accepted.verified.before);
    if accepted.verified.steps == 0 && accepted.verified.layout.is_none() {
        return unturned;
    }
    let keeps_to_them =
        |it: &Program<SlicedCircuit>| directions.first_against(&it.circuit).is_none();
    if lowering.is_lowered_for_search()
        && let Some(text) = text
        && let Ok(SlicedFile {
            program: declared,
            vocabulary: gates,
            ..
        }) = read(text, lowering.result_gates(), input.frame.era())
        && let cost = lowering.result_gates().cost_of(&declared.circuit)
        && (lowering.respells(&gates)
            || lowering.may_lower_at_a_loss() && cost < unturned && keeps_to_them(&declared))
    {
        return cost;
    }
    if keeps_to_them(input) {
        return unturned;
    }
    // A proof has no lemma that turns a gate, unless its result needed one.
    let whole = edition.with_lemmas();
    let is_alike = whole.is_lowered_for_search() == lowering.is_lowered_for_search();
    let turner = if is_alike { &whole } else { lowering };
    turner.cost_once_spelt(&input.circuit, directions)
}
