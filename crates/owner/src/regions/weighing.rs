//! Finds out whether extraction has weighed the diffs that a group has saved.
//!
//! Until it has, the group's best may lack saved gain. So no read is fresh before that, and nobody
//! closes the group. Every saved diff is held by one of any majority. So it is enough that some
//! replica has saved the entries that a majority held when first asked, and that a steward has weighed
//! all the diffs which that replica had by then. Before a closure that majority must have [halted](Halt),
//! so that those are all the diffs that will ever be confirmed.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_diff::Rank;
use regraft_job::link::ask_node;
use regraft_job::protocol::{Answer, Ask, Weighing};
use regraft_node::{Client, Error, GroupSpec, GroupStatus};
use regraft_store::{Best, Halt, Record, better, quorum};
use tokio::time::{sleep, timeout};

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

impl Witness {
    fn has(&self, diffs: u64) -> bool {
        self.needed.is_some_and(|needed| needed <= diffs)
    }
}

/// What the replicas of one group have said, by seat.
struct Poll {
    seats: Vec<Option<Witness>>,
    /// Whether it is for a closure. Otherwise a review is not waited for while the search goes on.
    is_final: bool,
}

impl Poll {
    fn new(seats: usize, is_final: bool) -> Self {
        let seats = vec![None; seats];
        Self { seats, is_final }
    }

    fn hear(&mut self, seat: usize, answer: Weighing) {
        if self.is_final && !answer.holdings.is_halted {
            return;
        }
        let witness = self.seats[seat].get_or_insert_with(|| Witness {
            first: answer.clone(),
            last: Weighing::default(),
            needed: None,
        });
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
    }

    /// The seat of the `steward` is given if that has just answered.
    fn is_met(&self, steward: Option<usize>) -> bool {
        let steward = steward.and_then(|seat| self.seats[seat].as_ref());
        let is_searching = steward.is_some_and(|it| it.last.is_searching);
        let mut witnesses = self.seats.iter().flatten();
        // A replica that only catches up with another is no sign of a search.
        let at_first = witnesses.clone().map(|it| it.first.diffs).max();
        witnesses.any(|it| {
            let will_do = !self.is_final && (is_searching || Some(it.last.diffs) > at_first);
            it.has(it.last.reviewed) || (will_do && it.has(it.last.weighed))
        })
    }

    /// Takes one round of answers, and tells whether they end the wait.
    async fn round(&mut self, client: &Client, group: &GroupSpec) -> bool {
        let ask = |(seat, node)| async move {
            (seat, ask_node(client, node, group.id, &Ask::Weighing).await)
        };
        let mut answers: FuturesUnordered<_> = group.replicas.iter().enumerate().map(ask).collect();
        let (mut heard, mut steward) = (0, None);
        while !self.is_met(steward) {
            let next = match heard < quorum(self.seats.len()) {
                true => answers.next().await,
                false => timeout(STRAGGLING, answers.next()).await.ok().flatten(),
            };
            match next {
                Some((_, Ok(Answer::Weighing(Weighing { is_closing, .. })))) if is_closing => {
                    return true;
                }
                Some((seat, Ok(Answer::Weighing(answer)))) => {
                    steward = answer.leads.then_some(seat).or(steward);
                    self.hear(seat, answer);
                    heard += 1;
                }
                Some(_) => {}
                None => return false,
            }
        }
        true
    }

    async fn run(client: &Client, group: &GroupSpec, is_final: bool) {
        let mut poll = Self::new(group.replicas.len(), is_final);
        let mut pause = PAUSES.0;
        while !poll.round(client, group).await {
            sleep(pause).await;
            pause = PAUSES.1.min(pause + pause / 4);
        }
    }
}

/// Halts `group`, and returns once extraction has done all that it can with its diffs.
pub async fn drain(client: &Client, group: &GroupSpec) {
    while client.save(group, Record::from(Halt).into()).await.is_err() {
        sleep(PAUSES.1).await;
    }
    Poll::run(client, group, true).await;
}

/// Asks the replicas of `group` until it is clear what has become of its root.
pub(super) async fn ask_for_root(client: &Client, group: &GroupSpec) -> Vec<GroupStatus> {
    let ask = |node| client.group_status(node, group.id);
    let mut answers: FuturesUnordered<_> = group.replicas.iter().map(ask).collect();
    let mut statuses = Vec::new();
    while let Some(answer) = answers.next().await {
        statuses.extend(answer);
        if statuses.iter().any(GroupStatus::is_serving)
            || Root::by(group, &statuses) == Root::Undone
        {
            break;
        }
    }
    statuses
}

/// Whether a replica has caught up, and shows all that it holds.
pub(super) fn is_settled(status: &GroupStatus) -> bool {
    status.is_caught_up() && status.stats.unsaved_bytes == 0
}

/// What has become of a group's root. Without one it has no steward.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Root {
    /// Neither all replicas nor a majority that has caught up is known to lack it.
    Presumed,
    /// A restore has brought back disks that are older. Any majority that had saved it has one of those.
    Undone,
    /// It is gone, and nothing shows that a restore is why.
    Lost,
}

impl Root {
    pub fn by(group: &GroupSpec, statuses: &[GroupStatus]) -> Self {
        let (size, settled) = (
            group.replicas.len(),
            statuses.iter().filter(|it| is_settled(it)),
        );
        // Replicas that doubt their disks never catch up.
        let are_all_ready = statuses.iter().filter(|it| it.ready).count() == size;
        if (settled.clone().count() < quorum(size) && !are_all_ready)
            || statuses.iter().any(|it| it.input_cost.is_some())
        {
            Self::Presumed
        } else if settled.filter(|it| it.predates_input).count() > size - quorum(size) {
            Self::Undone
        } else {
            Self::Lost
        }
    }
}

/// What a group has shown.
#[derive(Clone, Copy)]
pub(super) struct Shown {
    pub best: Best,
    pub root: Root,
}

impl Shown {
    /// What the `statuses` of some of its replicas show, with no further question.
    pub fn by(group: &GroupSpec, statuses: &[GroupStatus]) -> Self {
        let settled = statuses.iter().filter(|it| is_settled(it)).count();
        let stale = settled < quorum(group.replicas.len());
        let rank = statuses.iter().map(|it| it.best).fold(None, better);
        Self {
            best: Best { rank, stale },
            root: Root::by(group, statuses),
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
    let root = match is_bare {
        true => Root::by(group, &ask_for_root(client, group).await),
        false => Root::Presumed,
    };
    if !best.stale && first.closed() == 0 && root == Root::Presumed {
        let is_late = (timeout(patience, Poll::run(client, group, false)).await).is_err();
        let last = client.read_best(group, best.rank).await;
        best = last.unwrap_or(Best {
            stale: true,
            ..best
        });
        best.stale |= is_late;
    }
    Ok(Shown { best, root })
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
                is_halted: true,
            },
            weighed,
            reviewed: weighed,
            ..Weighing::default()
        }
    }

    #[test]
    fn later_diffs_do_not_stand_in_for_one_that_the_steward_lacks() {
        let mut poll = Poll::new(5, true);
        (1..5).for_each(|seat| poll.hear(seat, answer([3, 1], 0)));
        poll.hear(0, answer([9, 0], 9));
        assert!(!poll.is_met(None));
        poll.hear(0, answer([10, 1], 10));
        assert!(!poll.is_met(None));
        poll.hear(0, answer([20, 1], 11));
        assert!(poll.is_met(None));
    }

    #[test]
    fn a_replica_that_has_not_halted_is_no_witness_for_a_closure() {
        let (mut poll, mut open) = (Poll::new(5, true), answer([3, 1], 4));
        open.holdings.is_halted = false;
        (0..2).for_each(|seat| poll.hear(seat, answer([3, 1], 4)));
        poll.hear(2, open);
        assert!(!poll.is_met(None));
        poll.hear(2, answer([3, 1], 4));
        assert!(poll.is_met(None));
    }

    #[test]
    fn a_read_does_without_a_review_only_on_a_sign_of_search() {
        let unreviewed = |diffs| Weighing {
            diffs,
            reviewed: 0,
            ..answer([diffs, 0], diffs)
        };
        let mut poll = Poll::new(5, false);
        (1..4).for_each(|seat| poll.hear(seat, unreviewed(4)));
        // A steward that has just started, and a replica that was behind.
        poll.hear(0, answer([4, 0], 0));
        assert!(!poll.is_met(Some(0)));
        (3..5).for_each(|diffs| poll.hear(4, unreviewed(diffs)));
        assert!(!poll.is_met(None));
        poll.hear(4, unreviewed(5));
        assert!(poll.is_met(None));
    }

    #[test]
    fn a_quiet_group_whose_silent_steward_owes_a_review_is_waited_for() {
        for is_final in [false, true] {
            let (mut poll, reviewed) = (Poll::new(5, is_final), 0);
            (1..5).for_each(|seat| {
                poll.hear(
                    seat,
                    Weighing {
                        reviewed,
                        ..answer([3, 1], 4)
                    },
                )
            });
            assert!(!poll.is_met(None));
        }
    }
}
