//! Finds out whether extraction has weighed the diffs that a group has saved.
//!
//! Until it has, the group's best may lack saved gain. So no read is fresh before that, and nobody
//! closes the group. Every saved diff is held by one of any majority. So it is enough that a majority
//! held no more diffs, when first asked, than a steward has since weighed.

use std::future::ready;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_diff::Rank;
use regraft_node::{Client, Error, GroupSpec};
use regraft_store::{Best, quorum};
use tokio::time::{sleep, timeout};

use crate::link::ask_node;
use crate::protocol::{Answer, Ask, Weighing};

/// The bounds on the pause between two rounds of questions. It grows by a quarter each time.
const PAUSES: (Duration, Duration) = (Duration::from_millis(4), Duration::from_millis(100));
/// How long the other replicas are waited for, once a majority has answered.
const STRAGGLING: Duration = Duration::from_millis(100);

/// What the replicas of one group have said, by seat.
struct Poll {
    /// How many diffs each held at its first answer.
    held: Vec<Option<u64>>,
    weighed: u64,
    /// Whether a steward must also have done all that it can with those diffs. A job's end has no
    /// time for that.
    is_thorough: bool,
}

impl Poll {
    fn is_met(&self) -> bool {
        let covered = self.held.iter().flatten().filter(|&&it| it <= self.weighed);
        covered.count() >= quorum(self.held.len())
    }

    /// Takes one round of answers, and tells whether they end the wait.
    async fn round(&mut self, client: &Client, group: &GroupSpec) -> bool {
        let ask = |(seat, node)| async move {
            (seat, ask_node(client, node, group.id, &Ask::Weighing).await)
        };
        let mut answers: FuturesUnordered<_> = group.replicas.iter().enumerate().map(ask).collect();
        let (mut heard, mut is_steward_heard, mut is_refining) = (0, false, false);
        while !(self.is_met() && (is_steward_heard || !self.is_thorough)) {
            let next = match heard < quorum(self.held.len()) {
                true => answers.next().await,
                false => timeout(STRAGGLING, answers.next()).await.ok().flatten(),
            };
            match next {
                Some((_, Ok(Answer::Weighing(Weighing { is_closing, .. })))) if is_closing => {
                    return true;
                }
                Some((seat, Ok(Answer::Weighing(answer)))) => {
                    let is_quiet = *self.held[seat].get_or_insert(answer.held) == answer.held;
                    self.weighed = self.weighed.max(answer.weighed);
                    is_steward_heard |= answer.leads;
                    is_refining |= answer.is_refining && is_quiet;
                    heard += 1;
                }
                Some(_) => {}
                None => break,
            }
        }
        self.is_met() && !(self.is_thorough && is_refining)
    }

    async fn run(client: &Client, group: &GroupSpec, is_thorough: bool) {
        let mut poll = Self {
            held: vec![None; group.replicas.len()],
            weighed: 0,
            is_thorough,
        };
        let mut pause = PAUSES.0;
        while !poll.round(client, group).await {
            sleep(pause).await;
            pause = PAUSES.1.min(pause + pause / 4);
        }
    }
}

/// Returns once the diffs that `group` has saved by now are weighed, and what came of them is saved.
pub(crate) async fn weighed(client: &Client, group: &GroupSpec) {
    Poll::run(client, group, false).await;
}

/// Whether a majority that has caught up lacks the group's root, as after a restore from copies that
/// are older than the group. It has no steward then.
async fn lacks_root(client: &Client, group: &GroupSpec) -> bool {
    let ask = |node| client.group_status(node, group.id);
    let statuses: FuturesUnordered<_> = group.replicas.iter().map(ask).collect();
    let answers = statuses.filter_map(|status| ready(status.ok()));
    let rootless = answers.take_while(|status| ready(status.input_cost.is_none()));
    let empty =
        rootless.filter(|status| ready(status.is_caught_up() && status.stats.unsaved_bytes == 0));
    let needed = quorum(group.replicas.len());
    empty.take(needed).count().await == needed
}

/// What a group has shown.
#[derive(Clone, Copy)]
pub(super) struct Shown {
    pub best: Best,
    pub is_rootless: bool,
}

/// Does [`Client::read_best`], but the result is fresh only if it reflects the saved diffs. Extraction
/// is waited for with so much `patience`.
pub(super) async fn read_weighed_best(
    client: &Client,
    group: &GroupSpec,
    (seen, patience): (Option<Rank>, Duration),
) -> Result<Shown, Error> {
    let first = client.read_best_in_full(group, seen).await?;
    let mut best = first.best();
    let is_bare = best.rank.is_none() && first.closed() == 0;
    let is_rootless = is_bare && lacks_root(client, group).await;
    if !best.stale && first.closed() == 0 && !is_rootless {
        let is_late = (timeout(patience, Poll::run(client, group, true)).await).is_err();
        let last = client.read_best(group, best.rank).await;
        best = last.unwrap_or(Best {
            stale: true,
            ..best
        });
        best.stale |= is_late;
    }
    Ok(Shown { best, is_rootless })
}
