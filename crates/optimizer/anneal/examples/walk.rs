//! Measures the annealer alone: walks each circuit whole, and checks and sizes the proofs.
//!
//!     cargo run --release -p regraft-anneal --example walk -- --tries 5000 FILE...

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Instant;

use anyhow::ensure;
use clap::Parser;
use regraft_anneal::{Annealer, MAX_WINDOW_GATES, Matcher};
use regraft_check::Checker;
use regraft_circuit::Cost;
use regraft_qasm::read_qasm;
use regraft_rules::Library;

/// Walks each circuit whole, on one core, and prints what that gains and costs.
#[derive(Parser)]
struct Args {
    /// OpenQASM files of at most 10,000 gates.
    #[arg(required = true)]
    files: Vec<PathBuf>,
    /// Tries for each gate.
    #[arg(long, default_value_t = 1000)]
    tries: u64,
    /// A rule library: a file, or the name of a built-in one.
    #[arg(long)]
    rules: Option<PathBuf>,
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Also print this many of the rules that the proofs use most.
    #[arg(long, default_value_t = 0)]
    uses: usize,
}

/// What some walks gained and cost.
#[derive(Default)]
struct Tally {
    cuts: Vec<f64>,
    removed: i64,
    seconds: f64,
    /// For each rule, its steps in the proofs.
    steps: Vec<u64>,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let library = Library::resolve(args.rules.as_deref())?;
    let start = Instant::now();
    let matcher = Arc::new(Matcher::new(Arc::clone(&library)));
    let moves = matcher.rules_in_use().count();
    println!("{moves} moves compiled in {:.0?}", start.elapsed());
    let mut annealer = Annealer::new(matcher, args.seed);
    let checker = Checker::new(Arc::clone(&library));
    let mut tally = Tally {
        steps: vec![0; library.rules().len()],
        ..Tally::default()
    };
    for file in &args.files {
        walk(file, args.tries, &mut annealer, &checker, &mut tally)?;
    }
    println!(
        "mean cut {:.2}%, {} removed in {:.1} s, {:.1} million tries a second, {:.0} steps for each removed",
        tally.cuts.iter().sum::<f64>() / tally.cuts.len() as f64,
        tally.removed,
        tally.seconds,
        annealer.tries() as f64 / tally.seconds / 1e6,
        tally.steps.iter().sum::<u64>() as f64 / tally.removed as f64,
    );
    let mut uses: Vec<_> = tally.steps.iter().zip(library.rules()).collect();
    uses.sort_by_key(|&(&steps, _)| std::cmp::Reverse(steps));
    for (steps, rule) in uses.into_iter().take(args.uses) {
        println!("{steps:>9} {}", rule.display(library.gate_set()));
    }
    Ok(())
}

fn walk(
    file: &Path,
    tries: u64,
    annealer: &mut Annealer,
    checker: &Checker,
    tally: &mut Tally,
) -> anyhow::Result<()> {
    let gates = checker.library().gate_set();
    let circuit = read_qasm(&std::fs::read(file)?, gates)?.circuit;
    ensure!(
        circuit.gates.len() <= MAX_WINDOW_GATES,
        "{} is too large for one window",
        file.display()
    );
    let start = Instant::now();
    let wins = annealer.walk(&circuit, None, tries * circuit.gates.len() as u64, &|_| {
        false
    });
    let seconds = start.elapsed().as_secs_f64();
    let mut gain = Cost::ZERO;
    for win in wins {
        gain += win.rewrite.gain(gates);
        win.rewrite
            .steps()
            .iter()
            .for_each(|step| tally.steps[step.rule.0 as usize] += 1);
        checker.check(Arc::new(win.rewrite))?;
    }
    let before = gates.cost_of(&circuit).two_qubit;
    let name = file.file_name().unwrap_or_default().display();
    println!(
        "{name:<32} {before:>5} -> {:>5} in {seconds:.2} s",
        before - gain.two_qubit
    );
    tally
        .cuts
        .push(100.0 * gain.two_qubit as f64 / before.max(1) as f64);
    tally.removed += gain.two_qubit;
    tally.seconds += seconds;
    Ok(())
}
