//! `regraft compare`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;

use anyhow::{Context, ensure};
use regraft_report::{REPORT_VERSION, grouped};
use serde::{Deserialize, Serialize};

use crate::arguments::read_file;
use crate::outlet::Stdout;

#[derive(clap::Args)]
pub struct Args {
    /// The output folder of the earlier job
    #[arg(value_name = "OLD_DIR")]
    old: PathBuf,
    /// That of the later job
    #[arg(value_name = "NEW_DIR")]
    new: PathBuf,
    /// Print one JSON object instead of a list
    #[arg(long)]
    json: bool,
}

/// What is read of `report.json`.
#[derive(Deserialize)]
struct Report {
    version: u32,
    circuits: Vec<Circuit>,
}

#[derive(Deserialize)]
struct Circuit {
    name: String,
    before: Counts,
    after: Counts,
}

#[derive(Deserialize)]
struct Counts {
    two_qubit: u64,
}

/// The two-qubit gates of one job's input and result.
#[derive(Clone, Copy, Serialize)]
struct Figures {
    before: u64,
    after: u64,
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

fn read(folder: &Path) -> anyhow::Result<BTreeMap<String, Figures>> {
    let path = folder.join("report.json");
    let report = serde_json::from_slice(&read_file(&path)?);
    let path = path.display();
    let Report { version, circuits } =
        report.with_context(|| format!("{path} is not a report of regraft"))?;
    ensure!(
        version <= REPORT_VERSION,
        "{path} is of version {version}, and this program reads up to {REPORT_VERSION}"
    );
    let entry = |it: Circuit| {
        let (before, after) = (it.before.two_qubit, it.after.two_qubit);
        (it.name, Figures { before, after })
    };
    Ok(circuits.into_iter().map(entry).collect())
}

impl Comparison {
    fn of(old: &BTreeMap<String, Figures>, new: &BTreeMap<String, Figures>) -> Self {
        let mut lists = Self::default();
        for name in BTreeSet::from_iter(old.keys().chain(new.keys()).cloned()) {
            let (old, new) = (old.get(&name).copied(), new.get(&name).copied());
            let list = match (old, new) {
                (None, _) => &mut lists.new,
                (_, None) => &mut lists.missing,
                (Some(old), Some(new)) if new.after < old.after => &mut lists.better,
                (Some(old), Some(new)) if new.after > old.after => &mut lists.worse,
                _ => &mut lists.same,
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
                let input = match old.zip(*new).filter(|(old, new)| old.before != new.before) {
                    Some((old, new)) => format!(
                        " (its input: {} -> {})",
                        grouped(old.before),
                        grouped(new.before)
                    ),
                    None => String::new(),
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
    let comparison = Comparison::of(&read(&args.old)?, &read(&args.new)?);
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
