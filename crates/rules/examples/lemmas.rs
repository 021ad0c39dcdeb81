//! Writes `libraries/lemmas.rules` again: the derivations, from the basis that it lists, of the
//! search's needs and of the built-in library's rules. Those already there are kept, unless `--afresh`.
//!
//!     cargo run --release -p regraft-rules --example lemmas

use anyhow::Result;
use clap::Parser;
use rayon::prelude::*;
use regraft_rules::{Deriver, Library, Pattern, Rule, RuleIx, needed_rules};

const PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/libraries/lemmas.rules");

/// How many searches run side by side, without each other's lemmas.
const BATCH: usize = 32;

#[derive(Parser)]
struct Args {
    /// Derive every lemma anew, as a changed basis requires.
    #[arg(long)]
    afresh: bool,
    /// The most circuits that the search for a need meets. One for a move meets a tenth.
    #[arg(long, default_value_t = 500_000)]
    budget: usize,
}

fn sides(rule: &Rule) -> [Vec<Pattern>; 2] {
    [rule.left.clone(), rule.right.clone()]
}

fn main() -> Result<()> {
    let args = Args::parse();
    let stored = Library::parse(&std::fs::read_to_string(PATH)?)?;
    let builtin = Library::resolve(None)?;
    let mut deriver = Deriver::new(&stored);
    let mut moves = builtin.rules();
    if !args.afresh {
        deriver.adopt_lemmas();
        moves = &[];
    }
    let needs = needed_rules().iter().map(|rule| (rule, args.budget));
    let mut goals = Vec::from_iter(needs.chain(moves.iter().map(|rule| (rule, args.budget / 10))));
    goals.sort_by_key(|(rule, _)| (rule.gates().count(), rule.wires));
    // The budget grows only while nothing is found, so that easy lemmas shorten the hard ones.
    let mut budget = 500;
    while !goals.is_empty() && budget <= 2 * args.budget {
        let count = goals.len();
        for batch in goals.chunks(BATCH) {
            let search = |&(rule, most): &(&Rule, usize)| {
                let is_due = budget <= 2 * most && deriver.find(&sides(rule)).is_none();
                is_due.then(|| deriver.search(&sides(rule), &mut budget.min(most)))?
            };
            let found: Vec<_> = batch.par_iter().map(search).collect();
            for ((rule, _), derivation) in batch.iter().zip(found) {
                derivation.and_then(|derivation| deriver.add(sides(rule), derivation));
            }
        }
        goals.retain(|(rule, _)| deriver.find(&sides(rule)).is_none());
        eprintln!(
            "{} are left after searches among {budget} circuits",
            goals.len()
        );
        budget *= if 20 * (count - goals.len()) > count {
            1
        } else {
            4
        };
    }
    let find = |rule: &Rule| deriver.find(&sides(rule));
    for need in needed_rules().iter().filter(|need| find(need).is_none()) {
        println!("not derived: {}", need.display(stored.gate_set()));
    }
    let moves: Vec<RuleIx> = builtin.rules().iter().filter_map(find).collect();
    let library = deriver.library_with(needed_rules().iter().filter_map(find), moves);
    let lemmas = (0..library.rules().len() as u32).filter_map(|rule| library.lemma(RuleIx(rule)));
    let steps = Vec::from_iter(lemmas.map(|lemma| lemma.premises().count()));
    println!(
        "{} lemmas of {} steps",
        steps.len(),
        steps.iter().sum::<usize>()
    );
    Ok(std::fs::write(PATH, library.text())?)
}
