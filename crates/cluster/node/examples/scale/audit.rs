//! Checks after the run: nothing lost, nothing stored twice, nothing shown before its parents.

use std::time::Duration;

use anyhow::{bail, ensure};
use regraft_node::{Client, Error, NodeName};
use regraft_runtime::collections::HashSet;
use regraft_runtime::time::Instant;
use regraft_store::{Request, Response, quorum};
use tokio::time::sleep;

use crate::Scenario;
use crate::writers::Run;

/// How long a replica that fell behind is given to catch up.
const PATIENCE: Duration = Duration::from_secs(300);

pub async fn check(client: &Client, run: &Run) -> anyhow::Result<()> {
    let mut agreeing = 0;
    for node in &run.spec.replicas {
        let outcome = match run.args.scenario {
            Scenario::Orphans => check_order(client, run, node).await,
            Scenario::Gaps => check_digest(client, run, node)
                .await
                .and(check_order(client, run, node).await),
            _ => check_digest(client, run, node).await,
        };
        match outcome {
            Ok(()) => agreeing += 1,
            Err(error) if matches!(error.downcast_ref(), Some(Error::Unreachable { .. })) => {
                println!("{error}")
            }
            Err(error) => return Err(error),
        }
    }
    ensure!(
        agreeing >= quorum(run.spec.replicas.len()),
        "only {agreeing} replicas answer"
    );
    println!(
        "{agreeing} replicas pass the audit of {} distinct diffs sent",
        run.tally.lock().distinct
    );
    Ok(())
}

async fn check_digest(client: &Client, run: &Run, node: &NodeName) -> anyhow::Result<()> {
    let sent = {
        let tally = run.tally.lock();
        (tally.distinct, tally.id_sum)
    };
    let deadline = Instant::now() + PATIENCE;
    loop {
        match client.ask(node, run.spec.id, Request::Digest).await {
            Ok(Response::Digest(digest)) if (digest.diffs, digest.diff_sum) == sent => {
                return Ok(());
            }
            Err(error @ Error::Unreachable { .. }) => bail!(error),
            answer => ensure!(
                Instant::now() < deadline,
                "{} diffs were sent, and {node} says {answer:?}",
                sent.0
            ),
        }
        sleep(Duration::from_millis(200)).await;
    }
}

/// A replica lists its diffs in the order in which it began to show them.
async fn check_order(client: &Client, run: &Run, node: &NodeName) -> anyhow::Result<()> {
    let (mut shown, mut cursor) = (HashSet::default(), None);
    loop {
        let Response::Contents(page) = client
            .ask(node, run.spec.id, Request::Contents(cursor))
            .await?
        else {
            bail!(Error::wrong_answer());
        };
        for diff in page.items {
            ensure!(
                diff.parents.iter().all(|parent| shown.contains(parent)),
                "{node} shows {} early",
                diff.id
            );
            shown.insert(diff.id);
        }
        cursor = Some(page.next);
        if !page.more {
            return Ok(());
        }
    }
}
