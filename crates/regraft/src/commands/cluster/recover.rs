//! `regraft cluster recover`.

use std::time::Duration;

use anyhow::Context;
use futures_util::future::join_all;
use regraft_consensus::Role;
use regraft_control::Command;
use regraft_node::Client;

use super::leaving::{overview, propose};

/// Longer than an election.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);
/// A node has so long to survey the others twice, and they then to elect a leader.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(30);

/// Has control go on without its majority. Returns what to tell the user.
pub async fn recover(client: &Client, readmits: bool) -> anyhow::Result<String> {
    let Ok(standing) = overview(&client.with_patience(LEADER_PATIENCE)).await else {
        return force(client).await;
    };
    if !readmits {
        return Ok(
            "control has a leader, so there is nothing to recover, and nothing was changed".into(),
        );
    }
    propose(client, Command::Recover(standing.version.recoveries + 1)).await??;
    Ok(
        "data folders from another history may now join, once their folder `control` is removed"
            .into(),
    )
}

async fn force(client: &Client) -> anyhow::Result<String> {
    let nodes = client.possible_nodes().await;
    let statuses = join_all(nodes.keys().map(|node| client.status(node))).await;
    let answers = nodes
        .keys()
        .zip(statuses)
        .filter_map(|(node, it)| Some((node, it.ok()?.control)));
    let sound = answers.filter(|(_, it)| it.log.role != Role::Foreign);
    let (node, latest) = sound
        .max_by_key(|(_, it)| it.committed)
        .context("no node answered")?;
    let patient = client.with_patience(RECOVERY_PATIENCE.max(client.patience()));
    if let Err(refusal) = patient.recover_control(node).await {
        let elected = overview(client).await.map_err(|_| refusal);
        elected.with_context(|| format!("cannot recover on {node}"))?;
        return Ok("control has found a leader by itself, and nothing was changed".into());
    }
    overview(&patient).await?;
    Ok(match latest.committed {
        Some(_) => format!(
            "control goes on from the log of {node}. What only the missing voters had decided is lost"
        ),
        None => "control has begun anew with the nodes that answer, since none of them had its log"
            .into(),
    })
}
