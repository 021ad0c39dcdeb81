//! `regraft compare`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use regraft_client::bytes_of;
use regraft_qasm::WrittenCounts;
use regraft_report::{REPORT_VERSION, grouped};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};

use crate::outlet::Stdout;

#[derive(clap::Args)]
pub struct Args {
    /// The output folder of the earlier job
    #[arg(value_name = "OLD_DIR")]
    old: PathBuf,
    /// That of the later job
    #[arg(value_name = "NEW_DIR")]
    new: PathBuf,
    /// Count a circuit as the same unless its two-qubit gates differ by more than this, such as 1%
    #[arg(long, value_name = "P%", default_value = "0%", value_parser = parse_percent)]
    tolerance: f64,
    /// Print one JSON object instead of a list
    #[arg(long)]
    json: bool,
}

/// A bare number is refused: 0.01 might be meant as 1%.
fn parse_percent(text: &str) -> Result<f64, &'static str> {
    let number = text.strip_suffix('%').and_then(|it| it.trim().parse().ok());
    (number.filter(|it| (0.0..=100.0).contains(it)))
        .ok_or("expected a percentage from 0% to 100%, such as 1% or 0.5%")
}

/// What is read of `report.json`.
#[derive(Deserialize)]
struct Report {
    version: u32,
    circuits: Vec<Circuit>,
    #[serde(default)]
    failures: Vec<Failure>,
}

#[derive(Deserialize)]
struct Failure {
    name: String,
}

#[derive(Deserialize)]
struct Circuit {
    name: String,
    before: Counts,
    after: Counts,
    written: Option<WrittenCounts>,
    unchanged: Option<IgnoredAny>,
}

#[derive(Deserialize)]
struct Counts {
    two_qubit: u64,
    two_qubit_executed: Option<u64>,
}

/// The two-qubit gates of one job's input and result.
#[derive(Clone, Copy, Serialize)]
struct Figures {
    before: u64,
    after: u64,
    /// The same for one run, with loops and kept statements. A report of 0.3.0 or earlier lacks them.
    #[serde(skip)]
    executed: Option<(u64, u64)>,
    #[serde(skip)]
    written: Option<WrittenCounts>,
    /// Such an input is counted in its own gates, and any other as it lowers.
    #[serde(skip)]
    is_unchanged: bool,
}

impl Figures {
    /// These, counted as they are compared with the `other` job's: as they run, unless that does not say.
    fn beside(self, other: Option<Self>) -> Self {
        let executed = (self.executed).filter(|_| other.is_none_or(|it| it.executed.is_some()));
        let (before, after) = executed.unwrap_or((self.before, self.after));
        Self {
            before,
            after,
            ..self
        }
    }

    /// The two-qubit gates of this input and of a `later` one, counted alike.
    fn inputs(self, later: Self) -> [u64; 2] {
        match self.written.zip(later.written) {
            Some((old, new)) if self.is_unchanged || later.is_unchanged => {
                [old.two_qubit, new.two_qubit]
            }
            _ => [self.before, later.before],
        }
    }
}

/// One name in both jobs. At least one has it.
#[derive(Serialize)]
struct Change {
    name: String,
    old: Option<Figures>,
    new: Option<Figures>,
}

/// Each list is in order of name.
#[derive(Default, Serialize)]
struct Comparison {
    better: Vec<Change>,
    worse: Vec<Change>,
    same: Vec<Change>,
    new: Vec<Change>,
    missing: Vec<Change>,
}

/// A job's inputs by name. One that failed has no figures.
type Inputs = BTreeMap<String, Option<Figures>>;

fn read(folder: &Path) -> anyhow::Result<Inputs> {
    let path = folder.join("report.json");
    let report = serde_json::from_slice(&bytes_of(&path)?);
    let path = path.display();
    let Report {
        version,
        circuits,
        failures,
    } = report.with_context(|| format!("{path} is not a report of regraft"))?;
    ensure!(
        version <= REPORT_VERSION,
        "{path} is of version {version}, and this program reads up to {REPORT_VERSION}"
    );
    let entry = |it: Circuit| {
        let figures = Figures {
            before: it.before.two_qubit,
            after: it.after.two_qubit,
            executed: (it.before.two_qubit_executed).zip(it.after.two_qubit_executed),
            written: it.written,
            is_unchanged: it.unchanged.is_some(),
        };
        (it.name, Some(figures))
    };
    let failed = failures.into_iter().map(|it| (it.name, None));
    Ok(failed.chain(circuits.into_iter().map(entry)).collect())
}

impl Comparison {
    fn of(old: &Inputs, new: &Inputs, percent: f64) -> Self {
        let is_near =
            |old: u64, new: u64| 100.0 * old.abs_diff(new) as f64 <= percent * old as f64 + 1e-6;
        let mut lists = Self::default();
        let had_result = old.keys().filter(|&name| old[name].is_some());
        for name in BTreeSet::from_iter(had_result.chain(new.keys()).cloned()) {
            let [old, new] = [old, new].map(|it| it.get(&name).copied().flatten());
            let [old, new] = [old.map(|it| it.beside(new)), new.map(|it| it.beside(old))];
            let list = match (old, new) {
                (_, None) => &mut lists.missing,
                (None, _) => &mut lists.new,
                (Some(old), Some(new)) if is_near(old.after, new.after) => &mut lists.same,
                (Some(old), Some(new)) if new.after < old.after => &mut lists.better,
                _ => &mut lists.worse,
            };
            list.push(Change { name, old, new });
        }
        lists
    }

    fn print(&self) -> std::io::Result<()> {
        let lists = [
            ("better", &self.better),
            ("worse", &self.worse),
            ("new", &self.new),
            ("missing", &self.missing),
        ];
        for (word, list) in lists {
            for Change { name, old, new } in list {
                let sides = || old.iter().chain(new);
                let counts = Vec::from_iter(sides().map(|it| grouped(it.after))).join(" -> ");
                let counts = old.or(*new).map_or("it failed", |_| &counts);
                let input = match old.zip(*new).map(|(old, new)| old.inputs(new)) {
                    Some([old, new]) if old != new => {
                        format!(" (its input: {} -> {})", grouped(old), grouped(new))
                    }
                    _ => String::new(),
                };
                writeln!(Stdout, "{word:<8} {}: {counts}{input}", name.escape_debug())?;
            }
        }
        let both = || self.better.iter().chain(&self.worse).chain(&self.same);
        let total = |side: fn(&Change) -> Option<Figures>| {
            grouped(
                both()
                    .filter_map(side)
                    .map(|it| i128::from(it.after))
                    .sum::<i128>(),
            )
        };
        writeln!(
            Stdout,
            "{}, {} the same; {} -> {} two-qubit gates in the circuits that both have",
            lists
                .map(|(word, list)| format!("{} {word}", list.len()))
                .join(", "),
            self.same.len(),
            total(|it| it.old),
            total(|it| it.new),
        )
    }
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let comparison = Comparison::of(&read(&args.old)?, &read(&args.new)?, args.tolerance);
    match args.json {
        true => writeln!(Stdout, "{}", serde_json::to_string_pretty(&comparison)?)?,
        false => comparison.print()?,
    }
    Ok(
        match comparison.worse.is_empty() && comparison.missing.is_empty() {
            true => ExitCode::SUCCESS,
            false => ExitCode::FAILURE,
        },
    )
}
