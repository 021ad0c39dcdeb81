//! `regraft verify`.

mod batch;

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::{Context, anyhow};
use regraft_check::{
    Accepted, LayoutTerms, Lowered, MAX_BRIDGED_PROOFS, ProofError, Verified, edition_for, judge,
    library_of, lowering_for, proofs_in,
};
use regraft_circuit::{Angle, Cost, Directions, FileBytes, SlicedCircuit};
use regraft_client::{CouplingChoice, LayoutChoice};
use regraft_qasm::{Basis, Program, SlicedFile, read_as_written, read_sliced};
use regraft_rules::{Library, RulesChoice};
use serde_json::json;

use crate::arguments::{layout_parser, read_coupling};
use crate::outlet::Stdout;

/// The exit code for a proof that does not hold.
pub const EXIT_INVALID: u8 = 1;

#[derive(clap::Args)]
pub struct Args {
    /// The circuit that was optimised, or a folder or a manifest of them
    input: PathBuf,
    /// The result, or the folder of results
    output: PathBuf,
    /// The proof that they are equal. Leave it out for a folder of results
    proof: Option<PathBuf>,
    /// The rule library that the job used: a file, or the name of a built-in one. With `auto`, the
    /// built-in one that the proof names
    #[arg(long, value_name = "FILE|NAME|auto", default_value = "auto")]
    rules: PathBuf,
    /// Also require two-qubit gates to lie on the pairs that this value allows `optimize`
    #[arg(long, value_name = "FILE|input|all|auto", default_value = "all")]
    coupling: PathBuf,
    /// With `free`, also accept a proof that declares other places for the qubits to start and end
    #[arg(long, value_name = "keep|free", default_value = "keep", value_parser = layout_parser())]
    layout: LayoutChoice,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
    /// The number of threads [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let threads = args.threads.map_or(0, NonZeroUsize::get);
    let pool = rayon::ThreadPoolBuilder::new().num_threads(threads);
    match &args.proof {
        Some(proof) => pool.build()?.install(|| check(&args, proof)),
        None => {
            pool.build_global()?;
            batch::check(&args)
        }
    }
}

/// A file's bytes, of which few are in memory if they are many. The error names it.
fn read_file(path: &Path) -> anyhow::Result<FileBytes> {
    let bytes = std::fs::File::open(path).and_then(FileBytes::of);
    bytes.with_context(|| format!("cannot read {}", path.display()))
}

/// The `text` of `path`, in these `gates`.
fn lower((path, text): (&Path, &[u8]), gates: &Basis) -> anyhow::Result<SlicedFile> {
    let file = read_sliced(text, gates, SlicedCircuit::MAX_LISTED_GATES);
    file.map_err(|error| anyhow!("{}: {error}", path.display()))
}

/// The verdict on three files, and whether its phase is the one between them.
pub fn verdict(
    rules: &RulesChoice,
    [input, output, proof]: [&Path; 3],
    terms: (&CouplingChoice, LayoutChoice),
) -> anyhow::Result<Result<(Verified, bool), ProofError>> {
    let (file, text) = (read_file(proof)?, read_file(input)?);
    // The two ends of a bridge may have been found with different built-in libraries.
    let proofs = proofs_in(&file).take(MAX_BRIDGED_PROOFS);
    let mut libraries = Vec::from_iter(proofs.map(|it| rules.for_proof(library_of(it))));
    libraries.dedup_by_key(|it| it.id());
    let result = read_file(output)?;
    let by = |library| verdict_by(library, [(input, &text), (output, &result)], &file, terms);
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

/// The same by one `library`, for the paths and texts of the circuits and the bytes of the proof.
fn verdict_by(
    library: &Arc<Library>,
    [(input, text), (output, result)]: [(&Path, &[u8]); 2],
    file: &[u8],
    (coupling, layout): (&CouplingChoice, LayoutChoice),
) -> anyhow::Result<Result<(Verified, bool), ProofError>> {
    let pairs_for = |program: &Program<SlicedCircuit>, lowering: &Library| {
        let pairs = coupling.for_input(program, lowering, text);
        pairs.map_err(|error| anyhow!("{}: {error}", input.display()))
    };
    let read_input = |lowering: &Library, is_directed| {
        let SlicedFile { program, phase, .. } = lower((input, text), lowering.gate_set())?;
        Ok(Lowered {
            coupling: pairs_for(&program, lowering)?.map(|it| match is_directed {
                true => it.required.into(),
                false => it.required.undirected().into(),
            }),
            layout: match (layout, coupling) {
                (LayoutChoice::Keep, _) => LayoutTerms::Kept,
                (_, CouplingChoice::Fixed(map)) => LayoutTerms::Free(Some(map.clone())),
                _ => LayoutTerms::Free(pairs_for(&program, lowering)?.map(|it| it.required.into())),
            },
            is_on_a_map: matches!(coupling, CouplingChoice::Fixed(_)),
            program,
            phase,
        })
    };
    let read_output = |gates: &_| lower((output, result), gates).map(|it| (it.program, it.phase));
    let judged = |is_directed| judge(library, file, |it| read_input(it, is_directed), read_output);
    let is_the_input = || {
        let [ours, theirs] =
            [text, result].map(|it| read_as_written(it, library.result_gates()).ok());
        ours.zip(theirs)
            .is_some_and(|(a, b)| a.circuit == b.circuit && a.frame.is_written_like(&b.frame))
    };
    let verdict = match judged(true)? {
        // The input in its own gates runs wherever it ran, though a `swap` in it lowers to both directions.
        Err(it) if matches!(it.error, ProofError::Direction(..)) && is_the_input() => {
            judged(false)?
        }
        verdict => verdict,
    };
    let mut accepted = match verdict {
        Ok(accepted) => accepted,
        Err(refused) => return Ok(Err(refused.error)),
    };
    let edition = edition_for(library.listed(), accepted.proof);
    let lowering = lowering_for(&edition, accepted.proof);
    let program = &accepted.input.program;
    let directions = pairs_for(program, &lowering)?
        .map(|pairs| lowering.directions_on(&pairs.kept, &program.circuit, &program.frame))
        .unwrap_or_default();
    accepted.verified.before =
        reported_cost([&edition, &lowering], &accepted, &directions, (input, text));
    Ok(Ok((accepted.verified, accepted.has_phase)))
}

/// What the input, with the path and text of this `source`, costs as a report counts it: in the declared gates if
/// it is written for those or is cheaper in them, and else turned to `directions`.
fn reported_cost(
    [edition, lowering]: [&Library; 2],
    accepted: &Accepted<SlicedCircuit>,
    directions: &Directions,
    source: (&Path, &[u8]),
) -> Cost {
    let (input, unturned) = (&accepted.input.program, accepted.verified.before);
    if accepted.verified.steps == 0 {
        return unturned;
    }
    let keeps_to_them =
        |it: &Program<SlicedCircuit>| directions.first_against(&it.circuit).is_none();
    if lowering.is_lowered_for_search()
        && let Ok(SlicedFile {
            program: declared,
            vocabulary: gates,
            ..
        }) = lower(source, lowering.result_gates())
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

fn check(args: &Args, proof: &Path) -> anyhow::Result<ExitCode> {
    let rules = RulesChoice::resolve(&args.rules)?;
    let files = [&*args.input, &args.output, proof];
    let verdict = verdict(
        &rules,
        files,
        (&read_coupling(&args.coupling)?, args.layout),
    )?;

    let mut out = Stdout;
    match &verdict {
        Ok((verified, has_phase)) if args.json => {
            writeln!(out, "{:#}", as_json(verified, *has_phase))?
        }
        Ok((
            Verified {
                before,
                after,
                diffs,
                rewrites,
                steps,
                new_pairs,
                ..
            },
            _,
        )) => writeln!(
            out,
            "valid: two-qubit gates {} -> {}, all gates {} -> {}, new qubit pairs {new_pairs} \
             ({diffs} diffs, {rewrites} rewrites, {steps} steps)",
            before.two_qubit, after.two_qubit, before.gates, after.gates,
        )?,
        Err(error) if args.json => writeln!(
            out,
            "{:#}",
            json!({ "valid": false, "error": error.to_string() })
        )?,
        Err(error) => complain(error),
    }
    if let (
        Ok((
            Verified {
                layout: Some(it), ..
            },
            _,
        )),
        false,
    ) = (&verdict, args.json)
    {
        writeln!(
            out,
            "the qubits start on {:?}
and end on {:?}",
            it.initial, it.r#final
        )?;
    }
    Ok(if verdict.is_ok() {
        ExitCode::SUCCESS
    } else {
        EXIT_INVALID.into()
    })
}

/// Says on standard error why a proof does not hold.
pub fn complain(error: &ProofError) {
    crate::display::note(format_args!("invalid: {}", advised(error)));
}

/// Why a proof does not hold, and what may help.
fn advised(error: &ProofError) -> String {
    let advice = match error {
        ProofError::OtherLibrary => "; give the --rules that `optimize` was given",
        ProofError::FreeLayout => "; give --layout free to accept that",
        _ => "",
    };
    format!("{error}{advice}")
}

fn as_json(verified: &Verified, has_phase: bool) -> serde_json::Value {
    let phase = has_phase.then_some(&verified.phase);
    json!({
        "valid": true,
        "before": verified.before,
        "after": verified.after,
        "diffs": verified.diffs,
        "rewrites": verified.rewrites,
        "steps": verified.steps,
        "new_qubit_pairs": verified.new_pairs,
        "layout": verified.layout,
        "global_phase": phase.map(Angle::to_string),
        "global_phase_radians": phase.filter(|it| it.is_constant()).map(Angle::radians),
    })
}
