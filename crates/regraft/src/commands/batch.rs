//! The options of the commands that begin a job.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use clap::builder::{PossibleValuesParser, TypedValueParser};
use regraft_circuit::limits::MAX_GATES;
use regraft_client::remote::JobTerms;
use regraft_client::{LayoutChoice, MaxDepth, Recipe, Syndromes};
use regraft_qasm::{KeptGates, ZeroList};
use regraft_rules::{Library, RulesChoice};

use crate::arguments::{layout_parser, parse_count, read_coupling};
use crate::{display, images};

pub const MAX_TIME: Duration = Duration::from_secs(30 * 24 * 3_600);

// What becomes of each circuit.
#[derive(Clone, clap::Args)]
pub struct RecipeArgs {
    /// A rule library: a file, or the name of a built-in one. With `auto`, a circuit in a device's gates
    /// comes back in them, and none comes back worse than it was written
    #[arg(long, value_name = "FILE|NAME|auto", default_value = "auto")]
    rules: PathBuf,
    /// Seeds the search
    #[arg(long, value_name = "N", default_value_t = 0)]
    seed: u64,
    /// The qubit pairs that gates may act on: those in a file, those that each `input` uses, or `all`.
    /// With `auto`, an input that may be routed stays on its own pairs
    #[arg(long, value_name = "FILE|input|all|auto", default_value = "auto")]
    coupling: PathBuf,
    /// Whether each qubit starts and ends where it did. With `free` a circuit is placed and routed on
    /// the map, and may end in a permutation; the report has its layout
    #[arg(long, value_name = "keep|free", default_value = "keep", value_parser = layout_parser())]
    layout: LayoutChoice,
    /// Whether syndrome extraction keeps its two-qubit gates in their order. With `free` they are
    /// optimised like any others, and a code may lose its distance
    #[arg(long, value_name = "keep|free", default_value = "keep", value_parser = syndromes_parser())]
    syndromes: Syndromes,
    /// The qubits that start in 0, with commas between numbers, ranges such as 17-83, registers and `all`. Add
    /// `resets` to use the 0 after each reset. The result then equals the input only on such states
    #[arg(long, value_name = "LIST")]
    zero: Option<ZeroList>,
    /// The gates that stay whole, with commas between any of ccx, ccz and cswap. The gates around them are
    /// optimised
    #[arg(long, value_name = "LIST")]
    keep_gates: Option<KeptGates>,
    /// The most two-qubit depth of a result, as a multiple of its input's. With `auto` that is 1.1 for a
    /// routed circuit that has a --coupling, hardware qubits or a device's gates, and `none` for the others
    #[arg(long, value_name = "FACTOR|none|auto", default_value = "auto")]
    max_depth: MaxDepth,
    /// Go on from the results in this earlier output folder, as far as they hold for the new inputs.
    /// Circuits are matched by content. On a cluster also a job, or the `latest` finished one of this --name
    #[arg(long, value_name = "DIR|JOB|latest")]
    pub from: Option<PathBuf>,
    /// Cut each circuit into this many regions; 1 leaves it whole [default: where that pays]
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u32).range(1..=1024))]
    regions: Option<u32>,
    /// A circuit of more gates is never held whole, and is searched in pieces. `--layout free` and `--from`
    /// do not apply to it [default: 4M; in a local run, as many as fit]
    #[arg(long, value_name = "GATES", value_parser = parse_max_whole)]
    max_whole: Option<u32>,
    /// End a circuit's search once a core-hour removes fewer than N two-qubit gates from it, and the job when all
    /// have ended [default: search until --time]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    min_gain: Option<usize>,
}

fn parse_max_whole(text: &str) -> Result<u32, String> {
    match parse_count(text)? {
        gates @ 100..=MAX_GATES => Ok(gates.min(MAX_GATES - 1) as u32),
        _ => Err(format!("expected from 100 to {MAX_GATES} gates")),
    }
}

// What the job is to a cluster.
#[derive(clap::Args)]
pub struct TermsArgs {
    /// What `jobs` lists it as. Several jobs may share a name
    #[arg(long, requires = "cluster")]
    name: Option<String>,
    /// A job with a higher one gets most of the cores, but none starves
    #[arg(
        long,
        value_name = "N",
        default_value_t = 0,
        requires = "cluster",
        allow_negative_numbers = true
    )]
    priority: i32,
    /// Delete the job so long after it has finished [default: never]
    #[arg(long, value_name = "TIME", requires = "cluster", value_parser = humantime::parse_duration)]
    keep: Option<Duration>,
    /// Append the job's ID to this file before the job begins, for a later `fetch` or `cluster delete`
    #[arg(long, value_name = "FILE", requires = "cluster")]
    pub job_list: Option<PathBuf>,
}

impl TermsArgs {
    pub fn terms(&self) -> JobTerms {
        JobTerms {
            id: None,
            name: self.name.clone(),
            priority: self.priority,
            keep: self.keep,
        }
    }
}

fn syndromes_parser() -> impl TypedValueParser<Value = Syndromes> {
    PossibleValuesParser::new(["keep", "free"]).map(|word| match &*word {
        "free" => Syndromes::Free,
        _ => Syndromes::Keep,
    })
}

pub fn parse_time(text: &str) -> Result<Duration, String> {
    let time = humantime::parse_duration(text)
        .map_err(|error| format!("{error}; write a time such as 30s or 20m"))?;
    (time <= MAX_TIME)
        .then_some(time)
        .ok_or_else(|| "the limit is 30 days".into())
}

/// The library in a file. It warns if that cannot support the whole search.
fn load_library(path: &Path) -> anyhow::Result<Arc<Library>> {
    /// `rules check` has the rest of a longer rule.
    const RULE_BYTES: usize = 50;

    let library = images::load(path)?;
    if let stages_off @ [_, ..] = &library.stages_off()[..] {
        let stages = super::rules::list_stages_off(stages_off, RULE_BYTES);
        display::note(format_args!(
            "warning: the library cannot support the whole search\n  {}",
            stages.trim_end().replace('\n', "\n  ")
        ));
    }
    Ok(library)
}

impl RecipeArgs {
    /// The rules, unless they are in a file.
    pub fn builtin_rules(&self) -> Option<RulesChoice> {
        RulesChoice::builtin_with_lemmas(&self.rules)
    }

    /// Reads the files that the options name, given the [`builtin`](Self::builtin_rules) rules.
    pub fn load(&self, builtin: Option<RulesChoice>) -> anyhow::Result<Recipe> {
        let rules = match builtin {
            Some(rules) => rules,
            None => RulesChoice::Named(load_library(&self.rules)?),
        };
        let coupling = read_coupling(&self.coupling)?;
        regraft_client::manifest::load_libraries_with(load_library);
        Ok(Recipe {
            rules,
            seed: self.seed,
            coupling,
            layout: self.layout,
            syndromes: self.syndromes,
            zero: self.zero.clone().unwrap_or_default(),
            kept_gates: self.keep_gates.unwrap_or_default(),
            max_depth: self.max_depth,
            regions: self.regions,
            max_whole: self.max_whole,
            min_gain: self.min_gain.map(|it| it as u64),
            is_piece: false,
            keeps_blocks: false,
            is_of_0_4_0: false,
        })
    }
}
