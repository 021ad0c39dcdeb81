//! Learns rules from circuits, and rewrites the learned part of a recipe with the most used ones.
//!
//! Each round anneals the circuits, mines small windows of what it meets for new rules, anneals
//! again with those, and keeps the rules that the proofs used most.

mod frame;
mod mine;
mod runs;
mod translate;
mod walk;

use std::cmp::Reverse;
use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Context;
use clap::Parser;
use itertools::Itertools;
use regraft_anneal::Matcher;
use regraft_circuit::Circuit;
use regraft_qasm::read_qasm;
use regraft_rules::{Library, Normaliser, Rule, generate};
use rustc_hash::{FxHashMap, FxHashSet};

/// The line of a recipe after which everything is this program's to replace.
const MARKER: &str = "# Learned by the `train` example, most used first.\n";

/// The most gates on a side of a rule: the search matches no more.
const SIDE_GATES: usize = 16;

/// Learn rules from circuits. The same arguments give the same recipe.
#[derive(Parser)]
struct Args {
    /// The recipe to start from and to rewrite
    recipe: PathBuf,
    /// OpenQASM files of about a thousand gates each
    #[arg(required = true)]
    circuits: Vec<PathBuf>,
    /// More candidates for the first round: the text of an `enumerate` line
    #[arg(long)]
    enumerate: Vec<String>,
    /// More candidates for a library of rz, sx, x and cz: the default library's rules, translated
    #[arg(long)]
    translate: bool,
    /// Rounds of mining and choosing
    #[arg(long, default_value_t = 3)]
    rounds: u64,
    /// Windows to mine in each round
    #[arg(long, default_value_t = 200_000)]
    windows: u64,
    /// Learned rules to keep
    #[arg(long, default_value_t = 6_000)]
    keep: usize,
}

fn main() -> anyhow::Result<()> {
    let args = Args::parse();
    let recipe =
        fs::read_to_string(&args.recipe).with_context(|| args.recipe.display().to_string())?;
    let fixed = recipe.split(MARKER).next().unwrap_or_default();
    let mut library = Arc::new(first_pool(&args, &recipe, fixed)?);
    let read =
        |path: &PathBuf| anyhow::Ok(read_qasm(&fs::read(path)?, library.gate_set())?.circuit);
    let circuits = args
        .circuits
        .iter()
        .map(|path| read(path).with_context(|| path.display().to_string()));
    let circuits: Vec<Circuit> = circuits.try_collect()?;
    let normaliser = Normaliser::new(&library);
    let listed = Library::parse(
        &fixed
            .lines()
            .filter(|line| !line.starts_with("enumerate") && !line.starts_with("append"))
            .join("\n"),
    )?;
    let mut learned = String::new();
    for round in 0..args.rounds {
        let matcher = Arc::new(Matcher::new(Arc::clone(&library)));
        let met = walk::anneal(&matcher, &circuits, 2 * round);
        let mined = mine::rules(&matcher, &normaliser, &met.states, args.windows, round);
        let pool = Arc::new(with_rules(&library, &frame::worthwhile(&library, mined))?);
        let tried = walk::anneal(
            &Arc::new(Matcher::new(Arc::clone(&pool))),
            &circuits,
            2 * round + 1,
        );
        let (sizes, cuts) = (
            [&library, &pool].map(|it| it.rules().len()),
            [met.cut, tried.cut],
        );
        eprintln!("round {round}: {sizes:?} rules cut {cuts:.2?} percent");
        let chosen = most_used(&pool, &normaliser, &tried.uses, args.keep);
        learned = lines(
            &pool,
            chosen
                .into_iter()
                .filter(|rule| !listed.rules().contains(rule)),
        );
        library = Arc::new(generate(&format!("{fixed}{learned}"))?);
    }
    Ok(fs::write(
        &args.recipe,
        format!("{fixed}{MARKER}{learned}"),
    )?)
}

/// The recipe's library and the candidates that `args` ask for. `fixed` is the recipe's own part.
fn first_pool(args: &Args, recipe: &str, fixed: &str) -> anyhow::Result<Library> {
    let start = generate(recipe)?;
    let families = args
        .enumerate
        .iter()
        .map(|family| format!("enumerate {family}\n"))
        .join("");
    let mut more = frame::worthwhile(
        &start,
        generate(&format!("{fixed}\n{families}"))?.rules().to_vec(),
    );
    if args.translate {
        more.extend(translate::rules(&start)?);
    }
    with_rules(&start, &more)
}

fn lines<'a>(library: &Library, rules: impl Iterator<Item = &'a Rule>) -> String {
    rules
        .map(|rule| format!("{}\n", rule.display(library.gate_set())))
        .collect()
}

/// `library`, and those of `more` that it lacks.
fn with_rules(library: &Library, more: &[Rule]) -> anyhow::Result<Library> {
    let mut known: FxHashSet<&Rule> = library.rules().iter().collect();
    let fresh = lines(library, more.iter().filter(|rule| known.insert(rule)));
    Ok(Library::parse(&format!("{}{fresh}", library.text()))?)
}

/// Up to `count` rules, most used first. A rule and its reverse stay or go together: a walk that
/// can climb where it cannot come down again does far worse than one that can do neither.
fn most_used<'a>(
    pool: &'a Library,
    normaliser: &Normaliser,
    uses: &[u64],
    count: usize,
) -> Vec<&'a Rule> {
    let uses: FxHashMap<&Rule, u64> = pool.rules().iter().zip(uses.iter().copied()).collect();
    let with_reverse = |rule: &Rule| {
        let reverse = normaliser.rule(&rule.right, &rule.left).ok();
        uses[rule] + reverse.and_then(|reverse| uses.get(&reverse)).unwrap_or(&0)
    };
    let scored = pool.rules().iter().map(|rule| (with_reverse(rule), rule));
    let scored = scored
        .sorted_by_key(|&(score, _)| Reverse(score))
        .collect_vec();
    let bar = scored.get(count).map_or(0, |&(score, _)| score);
    let chosen = scored
        .into_iter()
        .filter(|&(score, _)| score > bar)
        .map(|(_, rule)| rule);
    chosen.sorted_by_key(|rule| Reverse(uses[rule])).collect()
}
