//! `regraft rules`: makes, imports and checks rule libraries.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Instant;

use anyhow::Context;
use regraft_rules::{Library, LibraryError};

/// Make, import and check rule libraries.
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
    /// Prove every rule of a library, for all angles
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
            let (library, report) = regraft_rules::from_file(&file, regraft_rules::import_quartz)?;
            eprintln!("{report}");
            anyhow::ensure!(
                report.imported > 0,
                "{} has no rule to import",
                file.display()
            );
            write(&library, out.as_deref())?;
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
            writeln!(std::io::stdout(), "{}", describe(&library))?;
            writeln!(
                std::io::stdout(),
                "all true for every angle; proved in {:.0?}",
                started.elapsed()
            )?;
            Ok(ExitCode::SUCCESS)
        }
        Err(error @ LibraryError::Unreadable { .. }) => Err(error.into()),
        Err(error) => {
            eprintln!("refused: {error}");
            Ok(ExitCode::FAILURE)
        }
    }
}

fn describe(library: &Library) -> String {
    let gates = library.gate_set();
    let names: Vec<_> = gates.kinds().map(|kind| gates.name(kind)).collect();
    let (rules, definitions) = (library.rules().len(), library.definitions().len());
    let (id, names) = (library.id(), names.join(", "));
    format!("library {id}: {rules} rules and {definitions} definitions over {names}")
}

/// Never replaces a file, which may be the command's own input.
fn write(library: &Library, out: Option<&Path>) -> anyhow::Result<()> {
    let text = library.text().as_bytes();
    match out {
        Some(path) => std::fs::File::create_new(path)
            .and_then(|mut file| file.write_all(text))
            .with_context(|| format!("cannot write {}", path.display()))?,
        None => std::io::stdout().write_all(text)?,
    }
    eprintln!("{}", describe(library));
    Ok(())
}
