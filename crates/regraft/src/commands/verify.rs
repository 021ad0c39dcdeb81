//! `regraft verify`.

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use regraft_check::{Checker, ProofError, Verified, edition_for, lowering_for, proofs_in, verify};
use regraft_rules::Library;
use serde_json::json;

use crate::arguments::{read_coupling, read_file, read_into, read_program};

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

/// The verdict on one proof, with the phase between the two files in place of that between their
/// lowered circuits.
fn judge(
    args: &Args,
    library: &Arc<Library>,
    proof: &[u8],
) -> anyhow::Result<Result<Verified, ProofError>> {
    let library = edition_for(library.clone(), proof);
    let (input, output) = rayon::join(
        || read_program(&args.input, &lowering_for(&library, proof)),
        || read_into(&args.output, library.result_gates()),
    );
    let ((input, input_phase), (output, output_phase)) = (input?, output?);
    let coupling = read_coupling(&args.coupling)?.for_input(&input);
    let checker = Checker::new(library);
    let verdict = verify(&checker, &input, &output, proof, coupling.as_deref());
    Ok(verdict.map(|verified| Verified {
        phase: &(&input_phase + &verified.phase) - &output_phase,
        ..verified
    }))
}

fn check(args: &Args) -> anyhow::Result<ExitCode> {
    let library = Library::resolve(args.rules.as_deref())?;
    let file = read_file(&args.proof)?;
    // Each proof of a bridge may lower the input in its own way. If none holds, the latest says why.
    let mut verdicts = proofs_in(&file).map(|proof| judge(args, &library, proof));
    let latest = verdicts.next().expect("a file is at least one proof")?;
    let verdict =
        latest.or_else(|error| verdicts.find_map(|earlier| earlier.ok()?.ok()).ok_or(error));

    let mut out = std::io::stdout().lock();
    match &verdict {
        Ok(verified) if args.json => writeln!(out, "{:#}", as_json(verified))?,
        Ok(Verified {
            before,
            after,
            diffs,
            rewrites,
            steps,
            new_pairs,
            ..
        }) => writeln!(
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
    eprintln!("invalid: {error}{advice}");
}

fn as_json(verified: &Verified) -> serde_json::Value {
    let phase = &verified.phase;
    json!({
        "valid": true,
        "before": verified.before,
        "after": verified.after,
        "diffs": verified.diffs,
        "rewrites": verified.rewrites,
        "steps": verified.steps,
        "new_qubit_pairs": verified.new_pairs,
        "global_phase": phase.to_string(),
        "global_phase_radians": phase.is_constant().then(|| phase.radians()),
    })
}
