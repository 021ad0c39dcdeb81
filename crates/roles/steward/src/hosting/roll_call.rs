//! Shows a steward whether it still reaches its group.
//!
//! Its own replica is no witness: cut off from the others, it hears of no diff and no takeover, though
//! workers may still reach it. So a steward with workers asks the other replicas now and then.

use std::future::ready;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_job::link::ask_node;
use regraft_job::protocol::{Answer, Ask, Term};
use regraft_node::{Client, GroupHandle};
use regraft_store::quorum;

/// Whether this node has tried to reach a majority of `group`, and cannot.
pub(super) fn is_cut_off(client: &Client, group: &GroupHandle) -> bool {
    let spec = group.spec();
    let seats = spec.replicas.len();
    seats - client.absent(&spec).len() < quorum(seats)
}

/// The latest term that a majority knows of, or those of it that answer.
pub(super) async fn roll_call(client: Client, group: GroupHandle) -> Term {
    let (spec, ask) = (group.spec(), Ask::Who { overdue: None });
    let others = spec.seats().filter(|&(seat, _)| seat != group.seat());
    let answers: FuturesUnordered<_> = others
        .map(|(_, node)| ask_node(&client, node, spec.id, &ask))
        .collect();
    let terms = answers.filter_map(|answer| match answer {
        Ok(Answer::Elsewhere(term)) if usize::from(term.seat) < spec.replicas.len() => {
            ready(Some(term))
        }
        _ => ready(None),
    });
    let terms = terms.take(quorum(spec.replicas.len()) - 1);
    terms
        .fold(Term::default(), |latest, term| ready(latest.max(term)))
        .await
}
