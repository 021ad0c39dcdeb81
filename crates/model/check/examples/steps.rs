//! Times the replay of steps on one core, on rewrites that the annealer finds.
//!
//! `cargo run --release -p regraft-check --example steps [TRIES_PER_GATE]`

use std::sync::Arc;
use std::time::{Duration, Instant};

use regraft_anneal::{Annealer, Matcher};
use regraft_check::Checker;
use regraft_generate::{Family, Recipe, Shape};
use regraft_rules::Library;

const WINDOWS: u64 = 40;
const WINDOW_GATES: usize = 500;
const PASSES: usize = 20;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let tries: u64 = std::env::args()
        .nth(1)
        .map_or(Ok(1_000), |text| text.parse())?;
    let checker = Checker::new(Library::builtin());
    let mut annealer = Annealer::new(Arc::new(Matcher::new(Library::builtin())), 1);
    let mut rewrites = Vec::new();
    for seed in 0..WINDOWS {
        let recipe = Recipe {
            family: Family::Mixed,
            shape: Shape::Balanced,
            gates: WINDOW_GATES,
            qubits: Some(12),
            seed,
        };
        let wins = annealer.walk(&recipe.build()?, None, tries * WINDOW_GATES as u64, &|_| {
            false
        });
        rewrites.extend(wins.into_iter().map(|win| Arc::new(win.rewrite)));
    }
    let mut best = Duration::MAX;
    for _ in 0..PASSES {
        let start = Instant::now();
        for rewrite in &rewrites {
            checker.check(rewrite.clone())?;
        }
        best = best.min(start.elapsed());
    }
    let steps: usize = rewrites.iter().map(|rewrite| rewrite.steps().len()).sum();
    let rate = steps as f64 / best.as_secs_f64() / 1e6;
    println!(
        "{} rewrites, {steps} steps: {rate:.1} million steps a second (best of {PASSES})",
        rewrites.len()
    );
    Ok(())
}
