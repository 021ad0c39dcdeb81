//! `regraft verify`.

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::sync::Arc;

use regraft_check::{
    Accepted, Lowered, ProofError, Verified, edition_for, judge, lowering_for, proof_count,
};
use regraft_circuit::{Angle, Cost, Directions, GateSet, Program};
use regraft_client::CouplingChoice;
use regraft_rules::{Library, Turning};
use serde_json::json;

use crate::arguments::{READINGS, lower, read_coupling, read_file};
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
    let read_input = |read, lowering: &Library| {
        let (program, phase) = lower(read, input, &text, lowering.gate_set())?;
        let is_on_a_map = matches!(coupling, CouplingChoice::Fixed(_));
        let again = |gates: &_| lower(read, input, &text, gates).map(|it| it.0);
        Ok(Lowered {
            coupling: coupling.for_input(&program, lowering, again)?,
            is_on_a_map,
            program,
            phase,
        })
    };
    let result = read_file(output)?;
    let [own, released] = READINGS;
    let read_output = |read, gates: &_| lower(read, output, &result, gates);
    let verdict = judge(
        library,
        &file,
        |it| read_input(own, it),
        |it| read_output(own, it),
    );
    // A result in which Braket resolves a name in its own way gets no verdict by any reading.
    let as_released = || {
        let read_output = |it: &_| read_output(own, it).and_then(|_| read_output(released, it));
        judge(library, &file, |it| read_input(released, it), read_output)
    };
    let may_be_released = match &verdict {
        Ok(Ok(_)) => false,
        Ok(Err(refused)) => {
            refused.is_for_another_input
                || matches!(refused.error, ProofError::Frame)
                || proof_count(&file) > 1
        }
        Err(_) => true,
    };
    let verdict = match (may_be_released.then(as_released), verdict) {
        (Some(Ok(Ok(accepted))), _) => Ok(accepted),
        (Some(Ok(Err(second))), Ok(Err(first)))
            if first.is_for_another_input && !second.is_for_another_input =>
        {
            Err(second)
        }
        (_, verdict) => verdict?,
    };
    Ok(verdict.map_err(|it| it.error).map(|mut it| {
        it.verified.before = reported_cost(library, &it, |gates| Some(own(&text, gates).ok()?.0));
        (it.verified, it.has_phase)
    }))
}

/// What the input costs as a report counts it: in the declared gates if that is cheaper, and else turned
/// to the directions of its pairs. Its file can be `read` into other gates.
fn reported_cost(
    library: &Arc<Library>,
    accepted: &Accepted,
    read: impl Fn(&GateSet) -> Option<Program>,
) -> Cost {
    let edition = edition_for(library.listed(), accepted.proof);
    let lowering = lowering_for(&edition, accepted.proof);
    let (input, unturned) = (&accepted.input.program, accepted.verified.before);
    let directions = accepted.input.coupling.as_ref().map(|map| {
        let as_written = lowering.gates_for_directions().as_ref().and_then(&read);
        let shown = as_written.as_ref().unwrap_or(input);
        Directions::on_map(&shown.circuit, &shown.frame, map)
    });
    let directions = directions.unwrap_or_default();
    let keeps_to_them = |it: &Program| directions.first_against(&it.circuit).is_none();
    if lowering.may_lower_at_a_loss()
        && let Some(unlowered) = read(lowering.result_gates()).filter(keeps_to_them)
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
    let turner = if is_alike { &whole } else { &*lowering };
    let turned = turner.spell(&input.circuit, (&directions, Turning::Clifford), |_, _| {});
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
