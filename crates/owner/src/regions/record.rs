//! What the catalogue keeps of each circuit's answers, so that no later one is fresh that contradicts them.
//!
//! A job's client saves its [`FinalResult`] before it calls that final, and a reader saves a cost before it
//! calls that fresh. A group's own word cannot do this: its disks may all go back, or four of them may go on
//! without the one that has its closure.

use std::sync::Arc;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::future::{ready, try_join_all};
use futures_util::stream::FuturesUnordered;
use regraft_circuit::Cost;
use regraft_diff::Rank;
use regraft_job::announcement::{Announcement, FinalResult, WrittenBest};
use regraft_job::{Round, Rounds};
use regraft_node::{Client, Error, GroupSpec};
use regraft_store::{GroupId, Wire, quorum};
use tokio::time::timeout;

use super::sources::Holding;
use super::{CircuitBest, Sources};

/// So many circuits with their costs fit into one note.
const MAX_NOTE_COSTS: usize = 16_384;
/// How long replicas that have just answered have to say whether they have caught up.
const STATUS_PATIENCE: Duration = Duration::from_secs(2);

/// Saves the `costs` of circuits of `job`, by their own groups, in notes of this `kind`.
pub async fn note_costs(
    client: &Client,
    job: &str,
    kind: fn(Vec<(GroupId, Cost)>) -> Announcement,
    costs: &[(GroupId, Cost)],
) -> Result<(), Error> {
    let note = |costs: &[_]| client.announce(job, kind(costs.into()).to_bytes().into());
    let notes = Vec::from_iter(costs.chunks(MAX_NOTE_COSTS).map(note));
    try_join_all(notes).await.map(drop)
}

/// That of one circuit.
#[derive(Clone, Default)]
pub(super) struct Record {
    /// The least cost, as searched, that its client has written or a reader has called fresh.
    pub least: Option<Cost>,
    /// Whether its client has told of its result.
    pub has_result: bool,
    pub final_best: Option<Arc<WrittenBest>>,
    /// The cost of a result that its client has written with gain which no group ever had.
    pub unsaved: Option<Cost>,
}

impl Record {
    pub fn note_read(&mut self, cost: Cost) {
        self.least = Some(self.least.map_or(cost, |least| least.min(cost)));
    }

    pub fn note_result(&mut self, cost: Cost) {
        self.has_result = true;
        self.note_read(cost);
    }

    pub fn note_final(&mut self, FinalResult { best, .. }: FinalResult) {
        // A bare input is always there.
        if best.round.is_some() || !best.selections.is_empty() {
            self.note_result(best.cost);
        }
        self.final_best = Some(best.into());
    }

    /// Whether `best` is worse than an earlier answer.
    pub fn is_undercut(&self, best: &CircuitBest) -> bool {
        is_worse(best, self.least)
    }

    /// Whether `best` is worse than a result that was never saved. That is no loss.
    pub fn is_outdone_unsaved(&self, best: &CircuitBest) -> bool {
        is_worse(best, self.unsaved)
    }

    /// Whether `best` is better than all earlier answers.
    pub fn is_beaten(&self, best: &CircuitBest) -> bool {
        best.cost
            .is_some_and(|cost| self.least.is_none_or(|least| cost < least))
    }

    /// Makes `best` the final one, if there is one and it can be had. Returns whether `best` may be fresh.
    pub async fn impose(
        &self,
        client: &Client,
        (home, rounds, sources): (&GroupSpec, &Rounds, &Sources),
        best: &mut CircuitBest,
    ) -> bool {
        let Some(recorded) = &self.final_best else {
            return true;
        };
        let round = rounds.iter().find(|it| Some(it.id()) == recorded.round);
        if self.is_undercut(best) || round.is_some() != recorded.round.is_some() {
            return false;
        }
        let picks = picks(recorded, home, round);
        let needs = picks.iter().map(|&(group, pick)| {
            let is_shown = best.regions.get(&group.id).copied() == pick;
            (group.clone(), pick, is_shown.then_some(Holding::Held))
        });
        let losses = sources.losses(client, needs.collect()).await;
        if losses.may_be_more || picks.iter().any(|&(it, pick)| losses.has(it.id, pick)) {
            return false;
        }
        for &(group, pick) in &picks {
            best.regions.remove(&group.id);
            best.regions.extend(pick.map(|pick| (group.id, pick)));
        }
        best.round = round.cloned();
        let is_bare = round.is_none() && recorded.selections.is_empty();
        best.cost = (!is_bare).then_some(recorded.cost);
        true
    }

    /// Whether the stale answer of `group` is as good as a fresh one. Replicas that have beaten their closure
    /// vouch for nothing more, but the record says what is best.
    pub async fn excuses(&self, client: &Client, group: &GroupSpec) -> bool {
        let ask = |node| client.group_status(node, group.id);
        let needed = quorum(group.replicas.len());
        let caught_up = async {
            let statuses = FuturesUnordered::from_iter(group.replicas.iter().map(ask));
            let statuses =
                statuses.filter(|it| ready(it.as_ref().is_ok_and(|it| it.is_caught_up())));
            statuses.take(needed).count().await
        };
        let patience = STATUS_PATIENCE.min(client.patience());
        self.final_best.is_some() && timeout(patience, caught_up).await == Ok(needed)
    }
}

fn is_worse(best: &CircuitBest, earlier: Option<Cost>) -> bool {
    earlier.is_some_and(|earlier| best.cost.is_none_or(|cost| cost > earlier))
}

/// The selection that `best` has in each group of its `round`, or else in its `home`.
fn picks<'a>(
    best: &WrittenBest,
    home: &'a GroupSpec,
    round: Option<&'a Arc<Round>>,
) -> Vec<(&'a GroupSpec, Option<Rank>)> {
    let groups = round.map_or(vec![home], |it| it.regions().map(|it| it.0).collect());
    let pick = |id| best.selections.iter().find(|it| it.0 == id).map(|it| it.1);
    groups.into_iter().map(|it| (it, pick(it.id))).collect()
}
