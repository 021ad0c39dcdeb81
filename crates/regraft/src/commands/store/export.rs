//! `store export`: a group's best selection, checked here and written out.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::Context;
use regraft_check::{Checker, write_proof};
use regraft_circuit::{Program, write_qasm};
use regraft_job::Follower;
use regraft_node::{Client, GroupSpec};
use regraft_rules::Library;

use super::read::print_best;
use super::rounds;
use crate::arguments::read_program;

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
    library: Arc<Library>,
) -> anyhow::Result<()> {
    if let Some(rounds) = rounds::of(client, group) {
        return rounds::export(client, (group, &rounds), files, library).await;
    }
    let Program { circuit, frame } = read_program(&files.input, &library)?.0;
    let mut follower = Follower::new(
        Arc::new(Checker::new(library.clone())),
        Arc::new(circuit),
        None,
    );
    let best = client.read_best(group, None).await?;
    let mut next = follower.aim(best.rank);
    while let Some(follow) = next {
        let page = client.follow(group, follow).await?;
        next = follower
            .take(page)
            .context("the best selection does not follow from this input and library")?;
    }
    let (ledger, chosen) = (follower.ledger(), follower.chosen());
    let result = chosen.circuit(ledger);
    write_new(&files.output, |file| {
        Ok(write_qasm(&frame, &result, library.gate_set(), file)?)
    })?;
    write_new(&files.proof, |file| {
        Ok(write_proof(ledger, chosen, file).map(drop)?)
    })?;
    print_best(best)
}

pub fn write_new(
    path: &Path,
    write: impl FnOnce(&mut BufWriter<File>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let fill = || {
        let mut file = BufWriter::new(File::create_new(path)?);
        write(&mut file)?;
        anyhow::Ok(file.flush()?)
    };
    fill().with_context(|| path.display().to_string())
}
