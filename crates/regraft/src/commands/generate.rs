//! `regraft generate`: seeded synthetic circuits and batches.

use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use clap::ValueEnum;
use rayon::prelude::*;
use regraft_circuit::Cost;
use regraft_generate::{Batch, Family, Recipe, Shape};
use regraft_qasm::{Basis, Frame, write_qasm};

use crate::arguments::parse_count;
use crate::outlet::Stdout;
use crate::whole;

/// How many gates of a circuit are unpacked at a time.
const LISTED_GATES: usize = 1 << 18;

#[derive(clap::Args)]
pub struct Args {
    /// The file to write; for a batch, the folder
    #[arg(long, value_name = "PATH")]
    out: PathBuf,
    /// Gates in the circuit, or in the whole batch: 5000, 200k, 2M
    #[arg(long, value_name = "N", value_parser = parse_count, required_unless_present_any = ["night", "tenfold"])]
    gates: Option<usize>,
    /// Qubits in the circuit [default: to suit the shape and the size]
    #[arg(long, value_name = "N", conflicts_with_all = ["circuits", "night", "tenfold"])]
    qubits: Option<u32>,
    /// Write a batch of this many circuits, with heavy-tailed sizes
    #[arg(long, value_name = "N")]
    circuits: Option<usize>,
    /// Write one night's batch: the same as --circuits 300 --gates 30M
    #[arg(long, conflicts_with_all = ["gates", "circuits"])]
    night: bool,
    /// Write ten nights in one: 3,000 circuits and 300M gates, one circuit of 60M. It takes 5 GB
    #[arg(long, conflicts_with_all = ["gates", "circuits", "night"])]
    tenfold: bool,
    /// What the circuits compute [default: mixed; in a batch, it varies]
    #[arg(long)]
    family: Option<Family>,
    /// How gates are spread over qubits [default: balanced; in a batch, it varies]
    #[arg(long)]
    shape: Option<Shape>,
    /// The same seed and options give the same bytes
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// Replace files that exist
    #[arg(long)]
    force: bool,
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let files = plan(&args)?;
    for (path, _) in &files {
        ensure!(
            args.force || !path.exists(),
            "{} exists; pass --force to replace it",
            path.display()
        );
    }
    let write_one = |(path, recipe): &(PathBuf, Recipe)| write(path, recipe);
    // Each thread has one circuit at a time. Within `par_iter`, one that waits for help would begin another.
    let cost = (files.iter().par_bridge().map(write_one)).sum::<anyhow::Result<Cost>>()?;
    let widest = files
        .iter()
        .map(|(_, recipe)| recipe.qubits())
        .max()
        .unwrap_or(0);
    let what = match files.len() {
        1 => format!("{widest} qubits"),
        count => format!("{count} circuits of up to {widest} qubits"),
    };
    writeln!(
        Stdout,
        "{}: {what}, {} gates, {} cx",
        args.out.display(),
        cost.gates,
        cost.two_qubit
    )?;
    Ok(ExitCode::SUCCESS)
}

/// Each file to write, with its recipe.
fn plan(args: &Args) -> anyhow::Result<Vec<(PathBuf, Recipe)>> {
    let &Args {
        family,
        shape,
        qubits,
        seed,
        ..
    } = args;
    let gates = args.gates.unwrap_or(Batch::NIGHT_GATES);
    let Some(circuits) = args
        .circuits
        .or((args.night || args.tenfold).then_some(Batch::NIGHT_CIRCUITS))
    else {
        let (family, shape) = (
            family.unwrap_or(Family::Mixed),
            shape.unwrap_or(Shape::Balanced),
        );
        let recipe = Recipe {
            family,
            shape,
            gates,
            qubits,
            seed,
        };
        recipe.check()?;
        return Ok(vec![(args.out.clone(), recipe)]);
    };
    let batch = Batch {
        circuits,
        gates,
        family,
        shape,
        seed,
    };
    let recipes = match args.tenfold {
        true => batch.tenfold_recipes()?,
        false => batch.recipes()?,
    };
    let digits = (circuits - 1).to_string().len();
    let named = recipes.into_iter().enumerate().map(|(rank, recipe)| {
        let name = format!(
            "{rank:0digits$}-{}-{}.qasm",
            spelling(recipe.family),
            spelling(recipe.shape)
        );
        (args.out.join(name), recipe)
    });
    Ok(named.collect())
}

fn spelling(value: impl ValueEnum) -> String {
    value
        .to_possible_value()
        .map(|value| value.get_name().to_owned())
        .unwrap_or_default()
}

fn write(path: &Path, recipe: &Recipe) -> anyhow::Result<Cost> {
    if let Some(folder) = path.parent() {
        fs::create_dir_all(folder).with_context(|| regraft_files::cannot_write(path))?;
    }
    let (circuit, gate_set) = (recipe.build_sliced(LISTED_GATES)?, Basis::nam());
    whole::replace(path, |mut file| {
        let frame = Frame::plain(recipe.qubits());
        Ok(write_qasm(&frame, &circuit, &gate_set, &mut file)?)
    })?;
    Ok(gate_set.cost_of(&circuit))
}
