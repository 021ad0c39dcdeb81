//! The `store` commands that only read.

use std::time::Duration;

use anyhow::bail;
use regraft_circuit::Cost;
use regraft_diff::DiffId;
use regraft_job::regions::{CircuitBest, read_circuit_best};
use regraft_node::{Client, Error, GroupSpec, NodeName};
use regraft_store::{Best, Digest, GroupId, Refusal, Request, Response};
use serde_json::{Value, json};

use super::lines::gate_name;
use super::{print, rounds};

const CATALOGUE_PATIENCE: Duration = Duration::from_secs(1);

/// Lists the diffs that one start of one replica shows.
pub async fn contents(client: &Client, node: &NodeName, group: GroupId) -> anyhow::Result<()> {
    let mut cursor = None;
    loop {
        let Response::Contents(page) = client.ask(node, group, Request::Contents(cursor)).await?
        else {
            bail!(Error::wrong_answer());
        };
        let earlier = cursor.replace(page.next);
        // An empty list has no line to mark as stale.
        if earlier.is_some_and(|earlier| earlier.start != page.next.start)
            || (page.stale && page.next.position == 0)
        {
            bail!(Error::Refused(Refusal::Unknown));
        }
        for diff in page.items {
            let parents: Vec<_> = diff.parents.iter().map(DiffId::to_string).collect();
            let line = json!({"id": diff.id.to_string(), "parents": parents});
            print(&marked(line, page.stale))?;
        }
        if !page.more {
            return Ok(());
        }
    }
}

pub async fn merges(client: &Client, node: &NodeName, group: GroupId) -> anyhow::Result<()> {
    let Response::Merges(merges) = client.ask(node, group, Request::Merges).await? else {
        bail!(Error::wrong_answer());
    };
    let side = |diffs: &[(Cost, DiffId)]| -> Value {
        diffs
            .iter()
            .map(|(gain, id)| json!({"id": id.to_string(), "gain": gain}))
            .collect()
    };
    let edges = merges.edges.iter();
    let edges = edges.map(|merge| json!({"edge": gate_name(merge.edge), "before": side(&merge.before), "after": side(&merge.after)}));
    let line = json!({
        "digest": digest_json(merges.digest),
        "selection": merges.selection.map(|id| id.to_string()),
        "edges": edges.collect::<Value>(),
        "truncated": merges.truncated,
    });
    print(&marked(line, merges.stale))
}

pub async fn digest(client: &Client, node: &NodeName, group: GroupId) -> anyhow::Result<()> {
    match client.ask(node, group, Request::Digest).await? {
        Response::Digest(digest) => print(&digest_json(digest)),
        Response::StaleDigest(digest) => print(&marked(digest_json(digest), true)),
        _ => bail!(Error::wrong_answer()),
    }
}

fn marked(mut line: Value, stale: bool) -> Value {
    if stale {
        line["stale"] = true.into();
    }
    line
}

fn digest_json(digest: Digest) -> Value {
    json!({
        "diffs": digest.diffs,
        "diff_sum": format!("{:032x}", digest.diff_sum),
        "selections": digest.selections,
        "selection_sum": format!("{:032x}", digest.selection_sum),
    })
}

/// Prints the best once, or at each `interval`, and never worse than it printed before. A watch
/// goes on while no replica answers. If the group `is_listed` in the catalogue, that also tells of
/// its circuit's rounds.
pub async fn best(
    client: &Client,
    (group, is_listed): (&GroupSpec, bool),
    interval: Option<Duration>,
) -> anyhow::Result<()> {
    let (mut seen, mut whole) = (None, CircuitBest::default());
    loop {
        if let Some(rounds) = rounds::of(client, group) {
            // A round that this client has not heard of could be better.
            let unheard = client
                .with_patience(CATALOGUE_PATIENCE)
                .read_catalogue()
                .await;
            let rounds = rounds::of(client, group).unwrap_or(rounds);
            whole
                .regions
                .extend(seen.take().map(|rank| (group.id, rank)));
            whole = read_circuit_best(client, &rounds, whole).await;
            whole.stale |= unheard.is_err();
            rounds::print_best(&whole)?;
        } else {
            let best = match client.read_best(group, seen).await {
                Err(_) if interval.is_some() => Best {
                    rank: seen,
                    stale: true,
                },
                read => read?,
            };
            seen = best.rank;
            print_best(best)?;
            if is_listed && best.stale && interval.is_some() {
                let _may_have_moved = client
                    .with_patience(CATALOGUE_PATIENCE)
                    .read_catalogue()
                    .await;
            }
        }
        let Some(interval) = interval else {
            return Ok(());
        };
        tokio::time::sleep(interval).await;
    }
}

pub fn print_best(Best { rank, stale }: Best) -> anyhow::Result<()> {
    print(&json!({
        "selection": rank.map(|rank| rank.id.to_string()),
        "number": rank.map_or(0, |rank| rank.number.0),
        "cost": rank.map(|rank| rank.cost),
        "stale": stale,
    }))
}
