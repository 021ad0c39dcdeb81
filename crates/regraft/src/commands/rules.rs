//! `regraft rules`: makes, imports, completes and checks rule libraries.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use regraft_rules::{Library, LibraryError, StageOff};

use crate::display::note;
use crate::outlet::Stdout;
use crate::whole;

#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Enumerate the rules that a recipe describes
    Generate {
        /// A recipe file, or the name of a built-in library [default: h-x-rz-cx]
        recipe: Option<PathBuf>,
        /// A new file for the library [default: standard output]
        #[arg(long)]
        out: Option<PathBuf>,
    },
    /// Convert a library from Quartz's ECC JSON, and say what was left out
    Import {
        /// The JSON file, in Quartz's present or older form
        file: PathBuf,
        /// A new file for the library [default: standard output]
        #[arg(long)]
        out: Option<PathBuf>,
    },
    /// Write an edition of a library that adds the rules which the whole search needs
    Complete {
        /// A library file, or the name of a built-in library
        library: PathBuf,
        /// A new file for the edition [default: standard output]
        #[arg(long)]
        out: Option<PathBuf>,
    },
    /// Prove every rule of a library, for all angles, and name the stages that it cannot support
    Check {
        /// A library file, or the name of a built-in library [default: h-x-rz-cx]
        library: Option<PathBuf>,
    },
}

/// Runs the command.
pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    match args.action {
        Action::Generate { recipe, out } => {
            let library = regraft_rules::generate_from(recipe.as_deref())?;
            write(&library, out.as_deref())?;
        }
        Action::Import { file, out } => {
            let (library, mut report) =
                regraft_rules::from_file(&file, regraft_rules::import_quartz)?;
            let (library, added) = library.completed()?;
            report.supplied += added;
            note(format_args!("{report}"));
            anyhow::ensure!(
                report.imported > 0,
                "{} has no rule to import",
                file.display()
            );
            write(&library, out.as_deref())?;
        }
        Action::Complete { library, out } => {
            let (library, added) = Library::resolve(Some(&library))?.completed()?;
            for rule in &library.rules()[library.rules().len() - added..] {
                note(format_args!("added {}", rule.display(library.gate_set())));
            }
            write(&library, out.as_deref())?;
            for line in support(&library.with_lemmas()).lines() {
                note(format_args!("{line}"));
            }
        }
        Action::Check { library } => return check(library.as_deref()),
    }
    Ok(ExitCode::SUCCESS)
}

/// Exits with 1 for a library that is refused; one that cannot be read is an error.
fn check(argument: Option<&Path>) -> anyhow::Result<ExitCode> {
    let started = Instant::now();
    match Library::resolve(argument) {
        Ok(library) => {
            writeln!(Stdout, "{}", describe(&library))?;
            writeln!(
                Stdout,
                "all true for every angle; proved in {:.0?}",
                started.elapsed()
            )?;
            write!(Stdout, "{}", support(&library.with_lemmas()))?;
            Ok(ExitCode::SUCCESS)
        }
        Err(error @ LibraryError::Unreadable { .. }) => Err(error.into()),
        Err(error) => {
            note(format_args!("refused: {error}"));
            Ok(ExitCode::FAILURE)
        }
    }
}

/// Which stages of the search a library with its lemmas supports, in lines.
fn support(library: &Library) -> String {
    let lemmas = library.rules().len() - library.listed_rules().len();
    match library.stages_off() {
        stages if stages.is_empty() => {
            format!("every stage of the search is on, with {lemmas} lemmas\n")
        }
        stages => list_stages_off(&stages, usize::MAX),
    }
}

/// The stages and the rules that they lack, in lines. Each rule is spelt out once, in at most so many `bytes`.
pub fn list_stages_off(stages: &[StageOff], bytes: usize) -> String {
    let (mut text, mut rules) = (String::new(), Vec::new());
    for StageOff {
        stage,
        title,
        lacks,
    } in stages
    {
        let number = |rule| {
            let place = rules.iter().position(|&known| known == rule);
            rules.extend(place.is_none().then_some(rule));
            format!(" [{}]", place.map_or(rules.len(), |place| place + 1))
        };
        text += &match String::from_iter(lacks.iter().map(number)) {
            none if none.is_empty() => {
                format!("off: {title} ({stage}), which cannot work in these gates\n")
            }
            numbers => format!("off: {title} ({stage}), for want of{numbers}\n"),
        };
    }
    for (rule, number) in rules.iter().zip(1..) {
        let rest = if rule.len() > bytes { " ..." } else { "" };
        text += &format!(
            "[{number}] {}{rest}\n",
            &rule[..rule.floor_char_boundary(bytes)]
        );
    }
    if !rules.is_empty() {
        text.insert_str(
            0,
            "`regraft rules complete` writes an edition with what is needed\n",
        );
    }
    text
}

fn describe(library: &Library) -> String {
    let gates = library.gate_set();
    let is_declared = |name: &&str| {
        library
            .definitions()
            .iter()
            .all(|gate| gate.name() != *name)
    };
    let names = gates.kinds().map(|kind| gates.name(kind));
    let names: Vec<_> = names.filter(is_declared).collect();
    let (rules, definitions) = (library.rules().len(), library.definitions().len());
    let (id, names) = (library.id(), names.join(", "));
    format!("library {id}: {rules} rules and {definitions} definitions over {names}")
}

/// Never replaces a file, which may be the command's own input.
fn write(library: &Library, out: Option<&Path>) -> anyhow::Result<()> {
    let text = library.text().as_bytes();
    match out {
        Some(path) => whole::create(path, text)?,
        None => Stdout.write_all(text)?,
    }
    note(format_args!("{}", describe(library)));
    Ok(())
}
