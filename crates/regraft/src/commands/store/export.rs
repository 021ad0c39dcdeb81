//! `store export`: a group's best selection, checked here and written out.

mod pair;

use std::path::{Path, PathBuf};
use std::process::ExitCode;

use regraft_client::remote::{self, Named};
use regraft_node::Client;
use regraft_rules::Library;

use super::read::print_best;
use crate::outlet::note;
use crate::signals::{EXIT_INTERRUPTED, interruption};

#[derive(clap::Args)]
pub struct Files {
    /// The file that was given to `store create`
    pub input: PathBuf,
    /// A new file for the circuit
    pub output: PathBuf,
    /// A new file for the proof
    pub proof: PathBuf,
}

pub async fn export(
    client: &Client,
    named: Named,
    files: &Files,
    rules: Option<&Path>,
) -> anyhow::Result<ExitCode> {
    crate::commands::start_pool()?;
    let (interruption, litter) = (interruption()?, pair::Litter::default());
    let left = litter.clone();
    // A task of its own, since verifying and writing block this one.
    tokio::spawn(async move {
        interruption.await;
        left.clear_and_exit(EXIT_INTERRUPTED)
    });
    let scratch = pair::Scratch::new(files, litter)?;
    let best = remote::export(client, named, &files.input, scratch.path()).await?;
    let library = rules.map(|it| Library::resolve(Some(it))).transpose()?;
    scratch.deliver(&best.circuit, library.or(best.unverified))?;
    print_best(&best.reading)?;
    let Some(shortfall) = best.shortfall else {
        return Ok(ExitCode::SUCCESS);
    };
    note(format_args!(
        "error: {}: {shortfall}",
        files.output.display()
    ));
    Ok(ExitCode::FAILURE)
}
