//! `regraft verify`.

mod batch;
mod verdict;

use std::io::Write;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use regraft_check::{ProofError, Verified};
use regraft_circuit::Angle;
use regraft_client::LayoutChoice;
use regraft_qasm::ZeroList;
use regraft_rules::RulesChoice;
use serde_json::json;

use self::verdict::Valid;
pub use self::verdict::verdict;
use crate::arguments::{layout_parser, read_coupling};
use crate::display::note;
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
    /// Also accept a proof that takes some of these qubits to start in 0, listed as for `optimize`
    #[arg(long, value_name = "LIST")]
    zero: Option<ZeroList>,
    /// Print the verdict as JSON
    #[arg(long)]
    json: bool,
    /// The number of threads [default: one for each core]
    #[arg(long, value_name = "N")]
    threads: Option<NonZeroUsize>,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    crate::exhaustion::exit_in_place_of_aborting();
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

fn check(args: &Args, proof: &Path) -> anyhow::Result<ExitCode> {
    let rules = RulesChoice::resolve(&args.rules)?;
    let files = [&*args.input, &args.output, proof];
    let verdict = verdict(
        &rules,
        files,
        (
            &read_coupling(&args.coupling)?,
            args.layout,
            &args.zero.clone().unwrap_or_default(),
        ),
    )?;

    match &verdict {
        Ok(valid) if args.json => writeln!(Stdout, "{:#}", as_json(valid))?,
        Ok(valid) => print(&valid.verified)?,
        Err(error) if args.json => writeln!(
            Stdout,
            "{:#}",
            json!({ "valid": false, "error": error.to_string() })
        )?,
        Err(error) => complain(error),
    }
    for caveat in verdict.iter().flat_map(caveats) {
        note(format_args!("{caveat}"));
    }
    Ok(verdict.map_or(EXIT_INVALID.into(), |_| ExitCode::SUCCESS))
}

fn print(verified: &Verified) -> std::io::Result<()> {
    let Verified {
        before,
        after,
        diffs,
        rewrites,
        steps,
        new_pairs,
        layout,
        zeros,
        ..
    } = verified;
    writeln!(
        Stdout,
        "valid: two-qubit gates {} -> {}, all gates {} -> {}, new qubit pairs {new_pairs} \
         ({diffs} diffs, {rewrites} rewrites, {steps} steps)",
        before.two_qubit, after.two_qubit, before.gates, after.gates,
    )?;
    if let Some(zeros) = zeros {
        writeln!(Stdout, "it assumes --zero {}", zeros.assumed)?;
    }
    if let Some(layout) = layout {
        writeln!(Stdout, "the qubits start on {:?}", layout.initial)?;
        writeln!(Stdout, "and end on {:?}", layout.r#final)?;
    }
    Ok(())
}

/// What a user may expect of a valid result, and this one does not have.
fn caveats(valid: &Valid) -> impl Iterator<Item = &'static str> {
    let order = "warning: the measurements are not in the input's order, which a proof before \
                 version 4 allows";
    let directions = "warning: the map is taken to have no directions, since the input has a gate \
                      against the listed order; the result may have such gates too";
    let all = [
        (valid.verified.reorders_measurements, order),
        (valid.drops_directions, directions),
    ];
    all.into_iter()
        .filter_map(|(applies, text)| applies.then_some(text))
}

/// Says on standard error why a proof does not hold.
pub fn complain(error: &ProofError) {
    note(format_args!("invalid: {}", advised(error)));
}

/// Why a proof does not hold, and what may help.
fn advised(error: &ProofError) -> String {
    let advice = match error {
        ProofError::OtherLibrary => "; give the --rules that `optimize` was given",
        ProofError::FreeLayout => "; give --layout free to accept that",
        ProofError::Assumes(_) => "; give at least that to accept it",
        _ => "",
    };
    format!("{error}{advice}")
}

fn as_json(valid: &Valid) -> serde_json::Value {
    let verified = &valid.verified;
    let phase = valid.has_phase.then_some(&verified.phase);
    let mut json = json!({
        "valid": true,
        "before": verified.before,
        "after": verified.after,
        "diffs": verified.diffs,
        "rewrites": verified.rewrites,
        "steps": verified.steps,
        "new_qubit_pairs": verified.new_pairs,
        "layout": verified.layout,
        "zeros": verified.zeros,
        "global_phase": phase.map(Angle::to_string),
        "global_phase_radians": phase.filter(|it| it.is_constant()).map(Angle::radians),
    });
    if valid.drops_directions {
        json["directions_dropped"] = true.into();
    }
    json
}
