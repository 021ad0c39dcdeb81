//! Collects what a group's replicas and stewards have counted, for the report.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_job::link::ask_node;
use regraft_job::protocol::{Answer, Ask};
use regraft_node::{Client, GroupSpec};
use regraft_runtime::time::Instant;
use regraft_store::quorum;
use tokio::time::timeout_at;

use crate::account::Counters;

/// How long the others are waited for, once a majority has answered and a steward is among them.
const STRAGGLING: Duration = Duration::from_millis(250);

/// The counters of the replica that has seen most, and of every steward that answers by `until`.
pub(crate) async fn counters(client: &Client, spec: &GroupSpec, mut until: Instant) -> Counters {
    let (spec, mut counters, mut heard) = (client.current(spec), Counters::default(), 0);
    let ask = |node| async move {
        tokio::join!(
            client.group_status(node, spec.id),
            ask_node(client, node, spec.id, &Ask::Tally)
        )
    };
    let mut answers: FuturesUnordered<_> = spec.replicas.iter().map(ask).collect();
    while Instant::now() < until
        && let Ok(Some((status, tally))) = timeout_at(until, answers.next()).await
    {
        if let Ok(status) = status {
            counters.stats =
                std::cmp::max_by_key(counters.stats, status.stats, |it| (it.saved, it.proposed));
            heard += 1;
        }
        if let Ok(Answer::Tally(tally)) = tally {
            counters.tallies.push(*tally);
        }
        if heard >= quorum(spec.replicas.len())
            && counters.tallies.iter().any(|it| !it.workers.is_empty())
        {
            until = until.min(Instant::now() + STRAGGLING);
        }
    }
    counters
}
