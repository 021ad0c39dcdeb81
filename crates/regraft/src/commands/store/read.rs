//! The `store` commands that only read.

use std::time::Duration;

use anyhow::bail;
use regraft_circuit::Cost;
use regraft_client::remote::{BestReader, Named, Reading};
use regraft_diff::DiffId;
use regraft_node::{Client, Error, NodeName};
use regraft_store::{Digest, GroupId, Refusal, Request, Response};
use serde_json::{Value, json};

use super::lines::gate_name;
use super::print;

/// How long a line of a watch waits for control, and for extraction.
const WATCH_PATIENCE: Duration = Duration::from_secs(1);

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
/// goes on while no replica answers.
pub async fn best(client: &Client, named: Named, interval: Option<Duration>) -> anyhow::Result<()> {
    let patience = interval.map_or(client.patience(), |_| WATCH_PATIENCE);
    let mut reader = BestReader::new(client, named, patience);
    loop {
        let (best, silence) = reader.read().await;
        let Some(interval) = interval else {
            return silence.map_or_else(|| print_best(&best), |cause| Err(cause.into()));
        };
        print_best(&best)?;
        tokio::time::sleep(interval).await;
    }
}

pub fn print_best(best: &Reading) -> anyhow::Result<()> {
    let Some(round) = &best.round else {
        return print(&json!({
            "selection": best.rank.map(|rank| rank.id.to_string()),
            "number": best.rank.map_or(0, |rank| rank.number.0),
            "cost": best.cost,
            "stale": best.is_stale,
        }));
    };
    let regions = round.regions.iter().map(|(group, rank, cost)| {
        json!({
            "group": group.to_string(),
            "selection": rank.map(|rank| rank.id.to_string()),
            "cost": cost,
        })
    });
    print(&json!({
        "selection": round.id.to_string(),
        "number": round.number,
        "cost": best.cost,
        "stale": best.is_stale,
        "regions": regions.collect::<Value>(),
    }))
}
