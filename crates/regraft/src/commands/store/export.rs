//! `store export`: a group's best selection, checked here and written out.

mod pair;

use std::path::{Path, PathBuf};

use anyhow::bail;
use regraft_client::{fetch_circuit, needs_its_files};
use regraft_job::is_region;
use regraft_node::{Client, GroupSpec};
use regraft_owner::regions::BestReader;
use regraft_rules::Library;

use super::read::{CATALOGUE_PATIENCE, print_best};
use crate::signals::{EXIT_INTERRUPTED, interruption};

/// What the result is called until it has been verified.
const FETCHED: &str = "best.qasm";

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
    group: &GroupSpec,
    files: &Files,
    rules: Option<&Path>,
) -> anyhow::Result<()> {
    crate::commands::start_pool()?;
    let (interruption, litter) = (interruption()?, pair::Litter::default());
    let left = litter.clone();
    // A task of its own, since verifying and writing block this one.
    tokio::spawn(async move {
        interruption.await;
        left.clear_and_exit(EXIT_INTERRUPTED)
    });
    let mut reader = BestReader::new(client, group, CATALOGUE_PATIENCE);
    reader.survey().await;
    let (_, listing) = reader.surveyed();
    // Any other result is verified against the input all the same, once it is written.
    let is_current = listing.as_ref().is_some_and(|it| !needs_its_files(&it.job));
    let input = (!is_current).then_some(files.input.as_path());
    if let Some(region) = listing.as_ref().filter(|it| is_region(it)) {
        let circuit = region.name.split('/').next().unwrap_or_default();
        bail!("that group is a region of {circuit}, and no file: give the circuit's own group");
    }
    let scratch = pair::Scratch::new(files, litter)?;
    let (best, own) = fetch_circuit(client, &reader, input, (scratch.path(), FETCHED)).await?;
    let library = rules.map_or(Ok(own), |rules| Library::resolve(Some(rules)))?;
    scratch.deliver(FETCHED, &library)?;
    print_best(group.id, &best)
}
