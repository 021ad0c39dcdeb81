//! Collects what a group's replicas and stewards have counted, for the report.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_job::link::ask_node;
use regraft_job::protocol::{Answer, Ask, Tally};
use regraft_node::{Client, GroupSpec};
use regraft_runtime::time::Instant;
use regraft_store::{Seat, quorum};
use tokio::time::timeout_at;

use crate::account::Counters;

/// How long the others are waited for, once a majority has answered and a steward is among them.
const STRAGGLING: Duration = Duration::from_millis(250);

/// What to do about a replica that this node cannot reach.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Unreached {
    /// It is most likely dead, and a deadline must not wait for it.
    LeaveOut,
    AskItsPeers,
}

/// The tally of the replica in `seat`, from the first of its peers that gets it.
async fn tally_by_peers(client: &Client, spec: &GroupSpec, seat: Seat) -> Option<Tally> {
    let ask = &Ask::Through(seat.0, regraft_store::Wire::to_bytes(&Ask::Tally).into());
    let peers = spec.seats().filter(|it| it.0 != seat);
    let mut answers: FuturesUnordered<_> =
        (peers.map(|(_, node)| ask_node(client, node, spec.id, ask))).collect();
    loop {
        if let Ok(Answer::Tally(tally)) = answers.next().await? {
            return Some(*tally);
        }
    }
}

/// The counters of the replica that has seen most, and of every steward that answers by `until`.
pub(crate) async fn counters(
    client: &Client,
    spec: &GroupSpec,
    mut until: Instant,
    unreached: Unreached,
) -> Counters {
    let (spec, mut counters, mut heard) = (&client.current(spec), Counters::default(), 0);
    let ask = |(seat, node)| async move {
        let tally = async {
            match ask_node(client, node, spec.id, &Ask::Tally).await {
                Ok(Answer::Tally(tally)) => Some(*tally),
                Err(_) if unreached == Unreached::AskItsPeers => {
                    tally_by_peers(client, spec, seat).await
                }
                _ => None,
            }
        };
        tokio::join!(client.group_status(node, spec.id), tally)
    };
    let mut answers: FuturesUnordered<_> = spec.seats().map(ask).collect();
    while Instant::now() < until
        && let Ok(Some((status, tally))) = timeout_at(until, answers.next()).await
    {
        if let Ok(status) = status {
            counters.stats =
                std::cmp::max_by_key(counters.stats, status.stats, |it| (it.saved, it.proposed));
            heard += 1;
        }
        counters.tallies.extend(tally);
        if heard >= quorum(spec.replicas.len())
            && counters.tallies.iter().any(|it| !it.workers.is_empty())
        {
            until = until.min(Instant::now() + STRAGGLING);
        }
    }
    counters
}
