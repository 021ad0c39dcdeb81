//! Writes `libraries/lemmas.rules` again: the derivations, from the basis that it lists, of the
//! search's needs and of the built-in library's moves.
//!
//!     cargo run --release -p regraft-rules --example lemmas

use std::fs;
use std::path::Path;

use anyhow::{Result, ensure};
use clap::Parser;
use rayon::prelude::*;
use regraft_rules::{Derivation, Deriver, Library, Pattern, Rule, RuleIx, needed_rules};

/// The built-in library's rules that walks try. Those after them are there only for needs.
const MOVES: usize = 8_107;

/// How many searches run side by side, without each other's lemmas.
const BATCH: usize = 32;

#[derive(Parser)]
struct Args {
    /// Derive every lemma anew, as a changed basis requires. Otherwise those there are kept.
    #[arg(long)]
    afresh: bool,
    /// Add the needs that cannot be derived to the basis, and to the built-in libraries as new editions.
    #[arg(long)]
    list: bool,
    /// The most circuits that the search for a need meets. One for a move meets a tenth.
    #[arg(long, default_value_t = 500_000)]
    budget: usize,
}

fn sides(rule: &Rule) -> [Vec<Pattern>; 2] {
    [rule.left.clone(), rule.right.clone()]
}

/// Derives what it can of `goals`, each within its own budget, and returns the others.
fn derive<'a>(deriver: &mut Deriver, mut goals: Vec<(&'a Rule, usize)>) -> Vec<(&'a Rule, usize)> {
    goals.sort_by_key(|(rule, _)| (rule.gates().count(), rule.wires));
    // The budget grows only while little is found, so that easy lemmas shorten the hard ones.
    let mut budget = 500;
    while goals.iter().any(|&(_, most)| budget <= 2 * most) {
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
        budget *= if 20 * (count - goals.len()) > count {
            1
        } else {
            4
        };
    }
    goals
}

/// The basis of `stored` with lemmas, and needs that it lacks, of which none follows from earlier ones.
fn store(stored: &Library, args: &Args, is_afresh: bool) -> Result<(Library, Vec<String>)> {
    let builtin = Library::resolve(None)?;
    let (mut deriver, moves) = (Deriver::new(stored), &builtin.rules()[..MOVES]);
    let needs = || needed_rules().map(|rule| (rule, args.budget));
    let mut goals = Vec::from_iter(needs());
    match is_afresh {
        true => goals.extend(moves.iter().map(|rule| (rule, args.budget / 10))),
        false => deriver.adopt_lemmas(),
    }
    let mut left = derive(&mut deriver, goals);
    left.retain(|&(_, budget)| budget == args.budget);
    let find = |rule: &Rule| deriver.find(&sides(rule));
    let moves = moves.iter().filter_map(find).collect();
    let library = deriver.library_with(needed_rules().filter_map(find), moves);
    let mut lacking = Vec::new();
    while let Some(&(rule, _)) = left.first() {
        lacking.push(rule.display(stored.gate_set()).to_string());
        deriver.add(sides(rule), Derivation::default());
        left = derive(
            &mut deriver,
            left.iter()
                .map(|&(rule, _)| (rule, args.budget / 10))
                .collect(),
        );
    }
    Ok((library, lacking))
}

fn main() -> Result<()> {
    let args = Args::parse();
    let path = |name: &str| {
        Path::new(env!("CARGO_MANIFEST_DIR"))
            .join("libraries")
            .join(name)
    };
    let stored = Library::parse(&fs::read_to_string(path("lemmas.rules"))?)?;
    let (mut library, mut lacking) = store(&stored, &args, args.afresh)?;
    if args.list && !lacking.is_empty() {
        let lines =
            |start| String::from_iter(lacking.iter().map(|rule| format!("{start}{rule}\n")));
        for library in Library::builtin_names() {
            for (kind, start) in [("recipe", "append "), ("rules", "")] {
                let path = path(&format!("{library}.{kind}"));
                fs::write(&path, fs::read_to_string(&path)? + &lines(start))?;
            }
        }
        print!("{}", lines("listed: "));
        let basis = std::sync::Arc::new(stored).listed().text().to_owned() + &lines("");
        (library, lacking) = store(&Library::parse(&basis)?, &args, true)?;
    }
    let lemmas = (0..library.rules().len() as u32).filter_map(|rule| library.lemma(RuleIx(rule)));
    let steps = Vec::from_iter(lemmas.map(|lemma| lemma.premises().count()));
    println!(
        "{} lemmas of {} steps",
        steps.len(),
        steps.iter().sum::<usize>()
    );
    fs::write(path("lemmas.rules"), library.text())?;
    ensure!(lacking.is_empty(), "not derived:\n{}", lacking.join("\n"));
    Ok(())
}
