//! `regraft submit`.

use std::io::Write;
use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::{Duration, Instant};

use regraft_client::Standing;
use regraft_client::remote::{self, Batch, JobTerms, Submitted};

use super::batch::{RecipeArgs, TermsArgs, parse_time};
use super::cluster::Target;
use super::optimize::interrupt_on_signal;
use crate::display::{EXIT_SOME_FAILED, note};
use crate::outlet::Stdout;
use crate::signals::EXIT_INTERRUPTED;

#[derive(clap::Args)]
pub struct Args {
    /// OpenQASM files, folders of them with their subfolders, or a .toml manifest that gives each its own options
    #[arg(required = true, value_name = "INPUT")]
    inputs: Vec<PathBuf>,
    #[command(flatten)]
    target: Target,
    /// When every result is to be final in the cluster
    #[arg(long, default_value = "20m", value_parser = parse_time)]
    time: Duration,
    #[command(flatten)]
    terms: TermsArgs,
    /// The job's ID, instead of a new one. The same command again then goes on with the same job
    #[arg(long, value_name = "JOB", value_parser = parse_id)]
    id: Option<String>,
    #[command(flatten)]
    recipe: RecipeArgs,
}

fn parse_id(text: &str) -> Result<String, &'static str> {
    let is_plain = |it: char| it.is_ascii_alphanumeric() || "._-".contains(it);
    let starts_well = text.starts_with(|it: char| it.is_ascii_alphanumeric());
    (starts_well && text.len() <= 100 && text.chars().all(is_plain) && text != "latest")
        .then(|| text.into())
        .ok_or("expected up to 100 letters, digits, `.`, `_` and `-`, that start with a letter or digit and are not `latest`")
}

pub fn run(args: Args) -> anyhow::Result<ExitCode> {
    let standing = Arc::new(Standing::new(Instant::now()).listed_in(args.terms.job_list.clone()));
    let batch = Batch {
        inputs: args.inputs,
        recipe: args.recipe.load(args.recipe.builtin_rules())?,
        time: args.time,
        from: args.recipe.from,
        terms: JobTerms {
            id: args.id,
            ..args.terms.terms()
        },
    };
    let (submitted, is_interrupted) = args.target.run(async |client| {
        let signals = tokio::spawn(interrupt_on_signal(standing.clone())?);
        let submitted = remote::submit(&client, batch, standing.clone()).await;
        signals.abort();
        Ok((submitted, standing.is_interrupted()))
    })?;
    let Submitted { id, failures } = match submitted {
        Err(error) if is_interrupted => {
            note(format_args!("error: {error:#}"));
            return Ok(EXIT_INTERRUPTED.into());
        }
        submitted => submitted?,
    };
    for failure in &failures {
        note(format_args!("error: {}", failure.error));
    }
    writeln!(Stdout, "{id}")?;
    Ok(match failures.is_empty() {
        true => ExitCode::SUCCESS,
        false => EXIT_SOME_FAILED.into(),
    })
}
