//! Finds out whether extraction has weighed the diffs that a group has saved.
//!
//! Until it has, the group's best may lack saved gain. So no read is fresh before that, and nobody
//! closes the group. Every saved diff is held by one of any majority. So it is enough that some
//! replica has saved the entries that a majority held when first asked, and that a steward has weighed
//! all the diffs which that replica had by then.

use std::future::ready;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_diff::Rank;
use regraft_node::{Client, Error, GroupSpec, GroupStatus};
use regraft_store::{Best, better, quorum};
use tokio::time::{sleep, timeout};

use crate::link::ask_node;
use crate::protocol::{Answer, Ask, Weighing};

/// The bounds on the pause between two rounds of questions. It grows by a quarter each time.
const PAUSES: (Duration, Duration) = (Duration::from_millis(4), Duration::from_millis(100));
/// How long the other replicas are waited for, once a majority has answered.
const STRAGGLING: Duration = Duration::from_millis(100);

/// What one replica has said.
#[derive(Clone)]
struct Witness {
    first: Weighing,
    last: Weighing,
    /// How many diffs it had when its saved entries were first seen to have all that are asked about.
    needed: Option<u64>,
}

/// What the replicas of one group have said, by seat.
struct Poll {
    seats: Vec<Option<Witness>>,
    /// Whether a steward must also have done all that it can with those diffs. A job's end has no
    /// time for that.
    is_thorough: bool,
}

impl Poll {
    fn new(seats: usize, is_thorough: bool) -> Self {
        let seats = vec![None; seats];
        Self { seats, is_thorough }
    }

    /// Takes an answer, and tells whether that replica has had no diff since its first.
    fn hear(&mut self, seat: usize, answer: Weighing) -> bool {
        let witness = self.seats[seat].get_or_insert_with(|| Witness {
            first: answer.clone(),
            last: Weighing::default(),
            needed: None,
        });
        let is_quiet = witness.first.diffs == answer.diffs;
        witness.last = answer;
        let witnesses = self.seats.iter().flatten();
        let asked = Vec::from_iter(witnesses.map(|it| it.first.holdings.held.clone()));
        let majority = quorum(self.seats.len());
        for Witness { last, needed, .. } in self.seats.iter_mut().flatten() {
            let covered = asked
                .iter()
                .filter(|held| last.holdings.saved.holds_all(held));
            *needed = needed.or((covered.count() >= majority).then_some(last.holdings.saved_diffs));
        }
        is_quiet
    }

    fn is_met(&self) -> bool {
        let vouches = |it: &Witness| it.needed.is_some_and(|needed| needed <= it.last.weighed);
        self.seats.iter().flatten().any(vouches)
    }

    /// Takes one round of answers, and tells whether they end the wait.
    async fn round(&mut self, client: &Client, group: &GroupSpec) -> bool {
        let ask = |(seat, node)| async move {
            (seat, ask_node(client, node, group.id, &Ask::Weighing).await)
        };
        let mut answers: FuturesUnordered<_> = group.replicas.iter().enumerate().map(ask).collect();
        let (mut heard, mut is_steward_heard, mut is_refining) = (0, false, false);
        while !(self.is_met() && (is_steward_heard || !self.is_thorough)) {
            let next = match heard < quorum(self.seats.len()) {
                true => answers.next().await,
                false => timeout(STRAGGLING, answers.next()).await.ok().flatten(),
            };
            match next {
                Some((_, Ok(Answer::Weighing(Weighing { is_closing, .. })))) if is_closing => {
                    return true;
                }
                Some((seat, Ok(Answer::Weighing(answer)))) => {
                    is_steward_heard |= answer.leads;
                    let may_gain = answer.is_refining;
                    is_refining |= self.hear(seat, answer) && may_gain;
                    heard += 1;
                }
                Some(_) => {}
                None => break,
            }
        }
        self.is_met() && !(self.is_thorough && is_refining)
    }

    async fn run(client: &Client, group: &GroupSpec, is_thorough: bool) {
        let mut poll = Self::new(group.replicas.len(), is_thorough);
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
    let empty = rootless.filter(|status| ready(is_settled(status)));
    let needed = quorum(group.replicas.len());
    empty.take(needed).count().await == needed
}

/// Whether a replica has caught up, and shows all that it holds.
fn is_settled(status: &GroupStatus) -> bool {
    status.is_caught_up() && status.stats.unsaved_bytes == 0
}

/// What a group has shown.
#[derive(Clone, Copy)]
pub(super) struct Shown {
    pub best: Best,
    pub is_rootless: bool,
}

impl Shown {
    /// What the `statuses` of some of its replicas show, with no further question.
    pub fn by(group: &GroupSpec, statuses: &[GroupStatus]) -> Self {
        let settled = statuses.iter().filter(|it| is_settled(it)).count();
        let stale = settled < quorum(group.replicas.len());
        let rank = statuses.iter().map(|it| it.best).fold(None, better);
        Self {
            best: Best { rank, stale },
            is_rootless: !stale && statuses.iter().all(|it| it.input_cost.is_none()),
        }
    }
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

#[cfg(test)]
mod tests {
    use regraft_node::Holdings;
    use regraft_store::protocol::{EntryId, Stream, Vector};
    use regraft_store::{Seat, StartId};

    use super::*;

    /// A replica with so many `entries`, of one diff each, from two streams.
    fn answer(entries: [u64; 2], weighed: u64) -> Weighing {
        let (mut held, start) = (Vector::default(), StartId(0));
        for (seat, number) in (0..).map(Seat).zip(entries) {
            let stream = Stream { seat, start };
            held.raise(EntryId { stream, number });
        }
        let (saved, saved_diffs) = (held.clone(), entries.iter().sum());
        Weighing {
            holdings: Holdings {
                held,
                saved,
                saved_diffs,
            },
            weighed,
            ..Weighing::default()
        }
    }

    #[test]
    fn later_diffs_do_not_stand_in_for_one_that_the_steward_lacks() {
        let mut poll = Poll::new(5, false);
        (1..5).for_each(|seat| _ = poll.hear(seat, answer([3, 1], 0)));
        poll.hear(0, answer([9, 0], 9));
        assert!(!poll.is_met());
        poll.hear(0, answer([10, 1], 10));
        assert!(!poll.is_met());
        poll.hear(0, answer([20, 1], 11));
        assert!(poll.is_met());
    }
}
