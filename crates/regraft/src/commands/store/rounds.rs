//! `store best` and `store export` for a circuit that has been cut into regions, or has moved.

use std::fs::File;
use std::sync::Arc;

use anyhow::{Context, ensure};
use regraft_check::{is_proof_for, lowering_for};
use regraft_job::fetch_circuit;
use regraft_job::regions::{CircuitBest, Rounds, read_circuit_best};
use regraft_node::{Client, GroupSpec};
use regraft_rules::Library;
use serde_json::{Value, json};

use super::export::{Files, write_new};
use super::print;
use crate::arguments::{read_file, read_program};

/// The rounds of the circuit whose own group is `group`, if the client has read of any.
pub fn of(client: &Client, group: &GroupSpec) -> Option<Rounds> {
    Rounds::of_all(&client.catalogue().borrow()).remove(&group.id)
}

pub fn print_best(best: &CircuitBest) -> anyhow::Result<()> {
    let regions = best.round.iter().flat_map(|round| round.regions());
    let regions = regions.map(|(spec, root_cost)| {
        let rank = best.regions.get(&spec.id);
        json!({
            "group": spec.id.to_string(),
            "selection": rank.map(|rank| rank.id.to_string()),
            "cost": rank.map_or(root_cost, |rank| rank.cost),
        })
    });
    print(&json!({
        "selection": best.round.as_ref().map(|round| format!("{:032x}", u128::from_be_bytes(round.id().0))),
        "number": best.round.as_ref().map_or(0, |round| round.number()),
        "cost": best.cost,
        "stale": best.stale,
        "regions": regions.collect::<Value>(),
    }))
}

pub async fn export(
    client: &Client,
    (group, rounds): (&GroupSpec, &Rounds),
    files: &Files,
    library: Arc<Library>,
) -> anyhow::Result<()> {
    let home = (client.catalogue().borrow().circuits())
        .find(|it| it.spec.id == group.id)
        .cloned();
    let home = home.context("it is not in the catalogue")?;
    let beside = std::path::absolute(&files.output)?.with_file_name("");
    let folder = tempfile::tempdir_in(beside)?;
    let mut best = read_circuit_best(client, rounds, CircuitBest::default()).await;
    let report = fetch_circuit(client, &home, rounds, folder.path()).await?;
    let circuit = folder.path().join(&report.name);
    let proof = circuit.with_extension("proof");
    let bytes = read_file(&proof)?;
    let (input, _) = read_program(&files.input, &lowering_for(&library, &bytes))?;
    ensure!(
        is_proof_for(&library, &input.circuit, &bytes),
        "the best selection does not follow from this input and library"
    );
    for (from, to) in [(circuit, &files.output), (proof, &files.proof)] {
        write_new(to, |file| {
            Ok(std::io::copy(&mut File::open(from)?, file).map(drop)?)
        })?;
    }
    // The search may have gone on between the two reads.
    (best.cost.two_qubit, best.cost.gates) = (report.after.two_qubit, report.after.gates);
    best.stale = report.stale;
    print_best(&best)
}
