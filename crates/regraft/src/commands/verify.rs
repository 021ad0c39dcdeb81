//! `regraft verify`.

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::anyhow;
use regraft_check::{Accepted, Lowered, ProofError, Verified, edition_for, judge, lowering_for};
use regraft_circuit::{Angle, Cost, Directions, Program, read_qasm};
use regraft_client::CouplingChoice;
use regraft_rules::Library;
use serde_json::json;

use crate::arguments::{lower, read_coupling, read_file};
use crate::outlet::Stdout;

/// The exit code for a proof that does not hold.
pub const EXIT_INVALID: u8 = 1;

#[derive(clap::Args)]
pub struct Args {
    /// The circuit that was optimised
    input: PathBuf,
    /// The result
    output: PathBuf,
    /// The proof that they are equal
    proof: PathBuf,
    /// The rule library that the job used: a file, or the name of a built-in one
    #[arg(long, value_name = "FILE")]
    rules: Option<PathBuf>,
    /// Also require two-qubit gates to lie on the pairs that this value allows `optimize`
    #[arg(long, value_name = "FILE|input|all|auto", default_value = "all")]
    coupling: PathBuf,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
    /// The number of threads [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let threads = args.threads.map_or(0, NonZeroUsize::get);
    rayon::ThreadPoolBuilder::new()
        .num_threads(threads)
        .build()?
        .install(|| check(&args))
}

/// The verdict on three files, and whether its phase is the one between them.
pub fn verdict(
    library: &Arc<Library>,
    [input, output, proof]: [&Path; 3],
    coupling: &CouplingChoice,
) -> anyhow::Result<Result<(Verified, bool), ProofError>> {
    let (file, text) = (read_file(proof)?, read_file(input)?);
    let pairs_for = |program: &Program, lowering: &Library| {
        let pairs = coupling.for_input(program, lowering, &text);
        pairs.map_err(|error| anyhow!("{}: {error}", input.display()))
    };
    let read_input = |lowering: &Library| {
        let (program, phase) = lower(input, &text, lowering.gate_set())?;
        Ok(Lowered {
            coupling: pairs_for(&program, lowering)?.map(|it| it.required.into()),
            is_on_a_map: matches!(coupling, CouplingChoice::Fixed(_)),
            program,
            phase,
        })
    };
    let result = read_file(output)?;
    let read_output = |gates: &_| lower(output, &result, gates);
    let mut accepted = match judge(library, &file, read_input, read_output)? {
        Ok(accepted) => accepted,
        Err(refused) => return Ok(Err(refused.error)),
    };
    let edition = edition_for(library.listed(), accepted.proof);
    let lowering = lowering_for(&edition, accepted.proof);
    let program = &accepted.input.program;
    let directions = pairs_for(program, &lowering)?
        .map(|pairs| lowering.directions_on(&pairs.kept, &program.circuit, &program.frame))
        .unwrap_or_default();
    accepted.verified.before = reported_cost([&edition, &lowering], &accepted, &directions, &text);
    Ok(Ok((accepted.verified, accepted.has_phase)))
}

/// What the input, whose file has this `text`, costs as a report counts it: in the declared gates if
/// that is cheaper, and else turned to `directions`.
fn reported_cost(
    [edition, lowering]: [&Library; 2],
    accepted: &Accepted,
    directions: &Directions,
    text: &[u8],
) -> Cost {
    let (input, unturned) = (&accepted.input.program, accepted.verified.before);
    let keeps_to_them = |it: &Program| directions.first_against(&it.circuit).is_none();
    if lowering.may_lower_at_a_loss()
        && let Some(unlowered) = read_qasm(text, lowering.result_gates())
            .ok()
            .filter(keeps_to_them)
        && let cost = lowering.result_gates().cost_of(&unlowered.circuit)
        && cost < unturned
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
    let turned = turner.spell(&input.circuit, directions, |_, _| {});
    turner.gate_set().cost_of(&turned)
}

fn check(args: &Args) -> anyhow::Result<ExitCode> {
    let library = Library::resolve(args.rules.as_deref())?;
    let files = [&args.input, &args.output, &args.proof].map(PathBuf::as_path);
    let verdict = verdict(&library, files, &read_coupling(&args.coupling)?)?;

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
    Ok(if verdict.is_ok() {
        ExitCode::SUCCESS
    } else {
        EXIT_INVALID.into()
    })
}

/// Says on standard error why a proof does not hold.
pub fn complain(error: &ProofError) {
    let advice = match error {
        ProofError::OtherLibrary => "; give the --rules that `optimize` was given",
        _ => "",
    };
    crate::display::note(format_args!("invalid: {error}{advice}"));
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
        "global_phase": phase.map(Angle::to_string),
        "global_phase_radians": phase.filter(|it| it.is_constant()).map(Angle::radians),
    })
}
