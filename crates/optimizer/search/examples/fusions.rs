//! Writes `rules/libraries/fusions.txt` again: the pairs of steps that the search's proofs repeat most.
//!
//!     cargo run --release -p regraft-search --example fusions -- FILE...
//!
//! It searches the files, and then fuses their proofs in rounds. Each round adds the pairs that were
//! missed most, so later ones fuse fusions. Every file counts alike, however long its proof is.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use anyhow::Result;
use clap::Parser;
use rayon::prelude::*;
use regraft_circuit::{Circuit, Coupling};
use regraft_diff::{Fuser, Snapshot, Step, Tile, root_id};
use regraft_qasm::read_qasm;
use regraft_rules::{Fusion, Library, RuleIx};
use regraft_search::{Budget, Effort, Memory, Searcher};

const PATH: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../model/rules/libraries/fusions.txt"
);
const HEADING: &str =
    "# Written by the `fusions` example of regraft-search. src/fusion.rs gives the format.\n";

/// Once a file's sample has so many steps, no more rewrites are added.
const SAMPLE_STEPS: usize = 300_000;

#[derive(Parser)]
struct Args {
    /// OpenQASM files. One whose pairs could be a device's keeps to them.
    files: Vec<PathBuf>,
    /// Files that are not learned from, but show what the fusions are worth.
    #[arg(long, num_args = 1..)]
    check: Vec<PathBuf>,
    /// The tries for each file.
    #[arg(long, default_value_t = 5_000_000)]
    tries: u64,
    #[arg(long, default_value_t = 20)]
    rounds: usize,
    /// The fusions that each round adds.
    #[arg(long, default_value_t = 150)]
    each: usize,
}

/// Some rewrites of one file: where each starts, and its steps.
type Sample = Vec<(Circuit, Vec<Step>)>;

fn search(file: &Path, library: &Arc<Library>, tries: u64) -> Result<Sample> {
    let circuit = read_qasm(&std::fs::read(file)?, library.gate_set())?.circuit;
    let coupling = Some(Coupling::of_circuit(&circuit)).filter(Coupling::could_be_a_device);
    let root = root_id(&circuit, library.id());
    let tile = Tile {
        depth: None,
        gates: Snapshot::of_root(circuit, root),
    };
    let mut searcher = Searcher::new(Arc::new(Memory::new(library.clone())), 1);
    let mut search = searcher.open(tile, coupling.map(Arc::new), Effort::default());
    search.set_whole(true);
    search.allow_stay(tries);
    let budget = Budget {
        until: None,
        tries: Some(tries),
        credits: u32::MAX,
        stop: &AtomicBool::new(false),
    };
    let mut diffs = search.run(&mut searcher, budget).diffs;
    // In the order of their hashes, any first few are a fair sample.
    diffs.sort_by_key(|placed| placed.rewrite.id());
    diffs.dedup_by_key(|placed| placed.rewrite.id());
    let mut steps = 0;
    let sample = diffs.iter().map_while(|placed| {
        let rewrite = (steps < SAMPLE_STEPS).then_some(&placed.rewrite)?;
        steps += rewrite.steps().len();
        Some((rewrite.before().clone(), rewrite.steps().to_vec()))
    });
    Ok(sample.collect())
}

/// The share of a sample's steps that are left, and what share each missing fusion would save.
fn weigh(fuser: &Fuser, sample: &Sample) -> (f64, HashMap<Fusion, f64>) {
    let all = sample
        .iter()
        .map(|(_, steps)| steps.len())
        .sum::<usize>()
        .max(1) as f64;
    let (mut left, mut savings) = (0, HashMap::new());
    for (circuit, steps) in sample {
        let fused = fuser
            .fuse_steps(circuit, steps, |_| {})
            .expect("the steps hold");
        left += fused.len();
        let mut met = HashSet::new();
        // A pair that one rewrite alone has may be a quirk of its file.
        let count = |missed: &dyn Fn() -> Fusion| {
            let weight = if met.insert(missed()) { 1.0 } else { 0.7 };
            *savings.entry(missed()).or_default() += weight / all;
        };
        fuser
            .fuse_steps(circuit, &fused, count)
            .expect("fused steps hold");
    }
    (left as f64 / all, savings)
}

fn main() -> Result<()> {
    let args = Args::parse();
    let listed = Library::resolve(None)?;
    let mut library = Arc::new(listed.with_lemmas_and_fusions(""));
    let sampled = |files: &[PathBuf]| -> Result<Vec<Sample>> {
        (files
            .par_iter()
            .map(|file| search(file, &library, args.tries)))
        .collect()
    };
    let (samples, checks) = (sampled(&args.files)?, sampled(&args.check)?);
    let check = |fuser: &Fuser| {
        let shares = checks.par_iter().map(|sample| weigh(fuser, sample).0);
        shares.sum::<f64>() / checks.len().max(1) as f64
    };
    let stored = Fuser::new(Arc::new(listed.with_lemmas()));
    println!(
        "the stored fusions leave {:.3} of the checks' steps",
        check(&stored)
    );
    let (mut text, mut lines) = (HEADING.to_owned(), HashMap::<RuleIx, usize>::new());
    for _ in 0..args.rounds {
        let fuser = Fuser::new(library.clone());
        let weighed: Vec<_> = samples
            .par_iter()
            .map(|sample| weigh(&fuser, sample))
            .collect();
        let left = weighed.iter().map(|(left, _)| left).sum::<f64>() / weighed.len() as f64;
        println!(
            "{} fusions leave {left:.3} of the steps, and {:.3} of the checks'",
            library.fusions().count(),
            check(&fuser)
        );
        let mut savings = HashMap::<Fusion, f64>::new();
        for (fusion, saving) in weighed.into_iter().flat_map(|(_, savings)| savings) {
            *savings.entry(fusion).or_default() += saving;
        }
        let mut ranked = Vec::from_iter(savings);
        ranked.sort_by(|a, b| b.1.total_cmp(&a.1).then_with(|| a.0.cmp(&b.0)));
        let possible = ranked
            .iter()
            .filter(|(fusion, _)| fusion.is_possible(&library));
        for ((fusion, _), number) in possible.take(args.each).zip(library.rules().len() as u32..) {
            let parts = fusion.rules.map(|rule| {
                let next = lines.len();
                *lines.entry(rule).or_insert_with(|| {
                    let rule = library.rule(rule).expect("a step has used it");
                    text += &format!("{}\n", rule.display(library.gate_set()));
                    next
                })
            });
            text += &format!("{}\n", fusion.line(parts));
            lines.insert(RuleIx(number), lines.len());
        }
        library = Arc::new(listed.with_lemmas_and_fusions(&text));
    }
    Ok(std::fs::write(PATH, text)?)
}
