//! A job that no worker searches, of one gate again and again, so that a script decides each of its diffs.

use std::time::Duration;

use anyhow::{Context, Result};
use regraft_circuit::Circuit;
use regraft_client::remote;
use regraft_diff::{GateId, Placed, fold_steps, root_id};
use regraft_job::builtin::checker;
use regraft_owner::Recipe;
use regraft_qasm::read_qasm;
use regraft_rules::{RuleIx, Step};
use regraft_runtime::time::Instant;
use regraft_store::{Batch, GroupId, Root};
use tokio::time::sleep;

use crate::script::{JOB, Script, seconds};

/// The first round cuts them in halves, and the second after seven tenths.
pub const GATES: usize = 40;

/// So many `cx` on one pair.
pub fn circuit(gates: usize) -> Circuit {
    let header = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2];";
    let text = header.to_owned() + &"cx q[0],q[1];".repeat(gates);
    let program = read_qasm(text.as_bytes(), checker().library().gate_set());
    program.unwrap().circuit
}

/// Submits it, and returns the groups of its first round.
pub async fn begin(script: Script, regions: u32, time_s: f64) -> Result<(Script, Vec<GroupId>)> {
    let script = script.with_circuit(circuit(GATES));
    script.set_paused(&[script.nodes], true);
    let searches =
        async || (script.client.overview().await).map_or(true, |it| it.nodes.len() > script.nodes);
    while searches().await {
        sleep(seconds(0.5)).await;
    }
    let recipe = Recipe {
        regions: Some(regions),
        ..Recipe::default()
    };
    script.submit_by(recipe, time_s).await?;
    let first = in_round(&script, 1).await;
    Ok((script, first))
}

/// The groups of the round with this `number`, once there is one.
pub async fn in_round(script: &Script, number: usize) -> Vec<GroupId> {
    let circuit = script.until(|it| it.rounds.len() >= number).await;
    Vec::from_iter(circuit.rounds[number - 1].new.iter().map(|it| it.group))
}

/// The diff that cancels the gate `at` some place in the root of `group` with the next.
pub async fn cancellation(script: &Script, group: GroupId, at: u32) -> Result<Placed> {
    let (client, library) = (&script.client, checker().library());
    let group = client.locate(group).await?;
    let blobs = client.root(&group).await?.circuit;
    let root = Root::decode_circuit(&client.blobs(&group, &blobs).await?)?;
    let mut wins = (0..library.rules().len() as u32).filter_map(|rule| {
        let (rule, anchor) = (RuleIx(rule), at);
        fold_steps(library, &root, &[Step { rule, anchor }])
            .ok()?
            .pop()
    });
    let win = wins.find(|it| it.rewrite.after().gates.is_empty());
    let (win, diff) = (
        win.context("no rule cancels them")?,
        root_id(&root, library.id()),
    );
    let consumed = win.consumed.iter().map(|&index| GateId { diff, index });
    Ok(Placed::new(
        win.rewrite.into(),
        consumed.collect(),
        Vec::new(),
    ))
}

pub async fn save(script: &Script, group: GroupId, diffs: &[Placed]) -> Result<()> {
    let group = script.client.locate(group).await?;
    for batch in Batch::of_diffs(diffs, |_| false) {
        script.client.save(&group, batch).await?;
    }
    Ok(())
}

/// Saves a [`cancellation`] at each of these `places`.
pub async fn cancel(script: &Script, group: GroupId, places: &[u32]) -> Result<()> {
    for &at in places {
        save(script, group, &[cancellation(script, group, at).await?]).await?;
    }
    Ok(())
}

/// Waits with so much `patience` until `status` gives the job so many `gates`.
pub async fn expect_reported(script: &Script, gates: i64, patience: Duration) {
    let began = Instant::now();
    loop {
        let told = remote::job(&script.client, JOB)
            .await
            .map(|it| it.two_qubit);
        if told.as_ref().is_ok_and(|&it| it == gates) {
            return;
        }
        assert!(
            began.elapsed() < patience,
            "{told:?} are reported, not {gates}"
        );
        sleep(seconds(0.2)).await;
    }
}

/// Stops the job, and returns the gates of its checked result, and whether that is stale.
pub async fn end(script: &Script) -> Result<(i64, bool)> {
    remote::stop(&script.client, JOB).await?;
    let report = script.fetch().await?;
    let result = report.circuits.first().context("it has failed")?;
    Ok((result.after.two_qubit, result.stale))
}
