//! `regraft cluster recover`.

pub mod choice;

use std::collections::BTreeSet;
use std::time::Duration;

use anyhow::{Context, anyhow};
use futures_util::future::join_all;
use regraft_control::Command;
use regraft_node::{Client, ControlStatus};

use self::choice::{Hazard, choose, missing_voters};
use super::leaving::{overview, propose};

/// Longer than an election.
const LEADER_PATIENCE: Duration = Duration::from_secs(5);
/// A node has so long to survey the others twice, and they then to elect a leader.
const RECOVERY_PATIENCE: Duration = Duration::from_secs(30);
const ELECTED: &str = "control has found a leader by itself, and nothing was changed";

/// Has control go on without its majority. Returns what to tell the user.
pub async fn recover(client: &Client, readmits: bool, is_dry: bool) -> anyhow::Result<String> {
    let Ok(standing) = overview(&client.with_patience(LEADER_PATIENCE)).await else {
        return force(client, is_dry).await;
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

async fn force(client: &Client, is_dry: bool) -> anyhow::Result<String> {
    let nodes = client.possible_nodes().await;
    let asking = join_all(nodes.keys().map(|node| client.status(node)));
    let (statuses, groups) = tokio::join!(asking, client.census(None));
    let answers = nodes.keys().zip(&statuses);
    let answers = answers.filter_map(|(node, it)| Some((node, &it.as_ref().ok()?.control)));
    let held = BTreeSet::from_iter(groups.into_iter().map(|it| it.job_id));
    let chosen = choose(&Vec::from_iter(answers));
    // Voters that are just starting can still miss one that has since fetched the log.
    if matches!(chosen, Err(Hazard::Apart { .. })) && overview(client).await.is_ok() {
        return Ok(ELECTED.into());
    }
    let (node, latest) = chosen.map_err(|hazard| anyhow!("nothing was changed: {hazard}"))?;
    let silent = nodes.keys().zip(&statuses).filter(|it| it.1.is_err());
    let silent = BTreeSet::from_iter(silent.map(|it| it.0.as_str()));
    let left_out = match latest.committed {
        Some(_) => missing_voters(latest),
        None => silent.clone(),
    };
    let losses = losses(latest, left_out, held);
    if is_dry {
        return Ok(match latest.committed {
            Some(_) => format!("control would go on from the log of {node}{losses}"),
            None => format!("control would begin anew with the nodes that answer{losses}"),
        });
    }
    let patient = client.with_patience(RECOVERY_PATIENCE.max(client.patience()));
    if let Err(refusal) = patient.recover_control(node).await {
        let elected = overview(client).await.map_err(|_| refusal);
        elected.with_context(|| format!("cannot recover on {node}"))?;
        return Ok(ELECTED.into());
    }
    // Running circuits would wait for what only these have.
    for (id, member) in overview(&patient).await?.nodes {
        if member.profile.stores && silent.contains(member.profile.name.as_str()) {
            let _or_it_is_back = propose(&patient, Command::GiveUp(id, member.starts)).await?;
        }
    }
    Ok(match latest.committed {
        Some(_) => format!("control goes on from the log of {node}{losses}"),
        None => format!(
            "control has begun anew with the nodes that answer, since none of them had its log{losses}"
        ),
    })
}

/// Lines on what control drops if it goes on from `latest` without some nodes, while nodes hold parts of the jobs `held`.
fn losses(latest: &ControlStatus, left_out: BTreeSet<&str>, mut held: BTreeSet<String>) -> String {
    let mut lines = String::new();
    let voters = Vec::from_iter(left_out).join(", ");
    if !voters.is_empty() {
        lines += &format!("\nit drops what only these nodes had decided: {voters}");
    }
    // Those of an earlier release are imported.
    held.retain(|id| !latest.jobs.contains(id) && !latest.awaits_import);
    if !held.is_empty() {
        let ids = Vec::from_iter(held.iter().map(|it| it.escape_debug().to_string())).join(", ");
        lines += &format!("\nit does not list these jobs, whose files stay on the nodes: {ids}");
    }
    lines
}
