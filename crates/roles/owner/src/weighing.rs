//! Finds out whether extraction has weighed the diffs that a group has saved.
//!
//! Until it has, the group's best may lack saved gain.
//! Every saved diff is held by one of any majority. So it is enough that some
//! replica has saved the entries that a majority held when first asked, and that a steward has weighed
//! all the diffs which that replica had by then. At a circuit's end that majority must have [halted](Halt),
//! so that those are all the diffs that will ever be confirmed.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_diff::Rank;
use regraft_job::link::ask_node;
use regraft_job::protocol::{Answer, Ask, Weighing};
use regraft_node::{Client, Error, GroupSpec, Vouched, have_seats_moved};
use regraft_runtime::task::spawn;
use regraft_runtime::time::Instant;
use regraft_store::{Best, Generations, Halt, Record, Seat};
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

/// What the replicas of one group have said, by seat.
struct Poll {
    seats: Vec<Option<Witness>>,
    /// The latest that any has told of.
    generations: Generations,
    /// Whether it is for a circuit's end. Otherwise diffs may still come, and a review has to be asked for.
    is_final: bool,
    /// Whether a steward has answered in the last round.
    hears_steward: bool,
}

impl Poll {
    fn new(seats: usize, is_final: bool) -> Self {
        let seats = vec![None; seats];
        Self {
            seats,
            generations: Generations::default(),
            is_final,
            hears_steward: false,
        }
    }

    fn hear(&mut self, seat: usize, answer: Weighing) {
        self.generations.join(&answer.holdings.generations);
        let latest = self.generations;
        let is_former =
            |seat, it: &Weighing| latest.replaces(Seat(seat as u8), &it.holdings.generations);
        for (seat, witness) in self.seats.iter_mut().enumerate() {
            witness.take_if(|it| is_former(seat, &it.first));
        }
        if is_former(seat, &answer) || self.is_final && !answer.holdings.is_halted {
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
        let majority = self.generations.quorum(self.seats.len());
        for Witness { last, needed, .. } in self.seats.iter_mut().flatten() {
            let covered = asked
                .iter()
                .filter(|held| last.holdings.saved.holds_all(held));
            *needed = needed.or((covered.count() >= majority).then_some(last.holdings.saved_diffs));
        }
    }

    fn is_met(&self) -> bool {
        let mut witnesses = self.seats.iter().flatten();
        witnesses.any(|it| it.needed.is_some_and(|needed| needed <= it.last.reviewed))
    }

    /// Takes one round of answers, and tells whether they end the wait.
    async fn round(&mut self, client: &Client, group: &GroupSpec) -> bool {
        let question = &match self.is_final {
            true => Ask::Weighing,
            false => Ask::Review,
        };
        let ask =
            |(seat, node)| async move { (seat, ask_node(client, node, group.id, question).await) };
        let mut answers: FuturesUnordered<_> = group.replicas.iter().enumerate().map(ask).collect();
        let (mut heard, mut hears_steward) = (0, false);
        while !self.is_met() {
            let next = match heard < self.generations.quorum(self.seats.len()) {
                true => answers.next().await,
                false => timeout(STRAGGLING, answers.next()).await.ok().flatten(),
            };
            match next {
                Some((_, Ok(Answer::Weighing(answer)))) if answer.is_closed => {
                    self.generations.join(&answer.holdings.generations);
                    return true;
                }
                Some((seat, Ok(Answer::Weighing(answer)))) => {
                    hears_steward |= answer.leads;
                    self.hear(seat, answer);
                    heard += 1;
                }
                Some(_) => {}
                None => {
                    self.hears_steward = hears_steward;
                    return false;
                }
            }
        }
        true
    }

    /// At a circuit's end, a steward that is silent for so much `patience` gets a [deputy](appoint_deputy). Returns the
    /// generations of those who have answered.
    async fn run(
        client: &Client,
        group: &GroupSpec,
        mut patience: Option<Duration>,
    ) -> Generations {
        let (is_final, mut heard_at) = (patience.is_some(), Instant::now());
        let (mut group, mut pause) = (client.current(group), PAUSES.0);
        let mut poll = Self::new(group.replicas.len(), is_final);
        while !poll.round(client, &group).await {
            if poll.hears_steward {
                heard_at = Instant::now();
            } else if patience.take_if(|it| heard_at.elapsed() >= *it).is_some() {
                appoint_deputy(client, &group);
            }
            let has_moved = !client.knows_seats(group.id, &poll.generations);
            if has_moved || pause == PAUSES.1 {
                let _a_deletion_ends_the_caller = client.refresh(&group).await;
            }
            let latest = client.current(&group);
            if latest != group {
                (poll, group) = (Self::new(latest.replicas.len(), is_final), latest);
            }
            // The questions of hundreds of circuits would crowd out the work that they wait for.
            sleep(pause.max(client.lag().get())).await;
            pause = PAUSES.1.min(pause + pause / 4);
        }
        poll.generations
    }
}

/// Has the quickest replica of `group` weigh its saved diffs, beside a steward that is silent at the end of the search.
/// A takeover would take seconds, and would end the work of a steward that is only slow.
pub(crate) fn appoint_deputy(client: &Client, group: &GroupSpec) {
    let (client, group) = (client.clone(), client.current(group));
    spawn(async move {
        let ask = async |node, ask| (node, ask_node(&client, node, group.id, &ask).await);
        let mut answers: FuturesUnordered<_> =
            (group.replicas.iter().map(|node| ask(node, Ask::Weighing))).collect();
        while let Some((node, answer)) = answers.next().await {
            if matches!(answer, Ok(Answer::Weighing(it)) if !it.leads)
                && ask(node, Ask::Weigh).await.1.is_ok()
            {
                return;
            }
        }
    });
}

/// Halts `group`, and returns once extraction has done all that it can with its diffs. A steward that is silent
/// for so much `patience` gets a deputy. Tells whose diffs those are, and the generations that have halted.
pub async fn drain(
    client: &Client,
    group: &GroupSpec,
    patience: Duration,
) -> (Vouched, Generations) {
    while client.save(group, Record::from(Halt).into()).await.is_err() {
        sleep(PAUSES.1).await;
    }
    let mut weighed = Poll::run(client, group, Some(patience)).await;
    while have_seats_moved(&weighed) {
        let Some(whole) = client.whole_generations(group).await else {
            return (Vouched::BySurvivors, weighed);
        };
        // The last merge may have come after that poll.
        weighed = Poll::run(client, group, Some(patience)).await;
        if whole.covers(&weighed) && weighed.covers(&whole) {
            break;
        }
    }
    (Vouched::ByAll, weighed)
}

/// Returns once extraction has weighed the diffs that `group` has saved so far, and owes no review of them.
pub async fn weighed(client: &Client, group: &GroupSpec) {
    Poll::run(client, group, None).await;
}

/// The best of `group`, which is never worse than `seen`. It is fresh only if it has the gain of every diff
/// that was saved before now, for which extraction gets so much `patience`. There is no need of that for
/// a group that was [drained](drain).
pub async fn weighed_best(
    client: &Client,
    group: &GroupSpec,
    seen: Option<Rank>,
    patience: Option<Duration>,
) -> Result<Best, Error> {
    let mut best = client.read_best_ever(group, seen).await?;
    best.stale |= best.rank.is_none() && !best.stale && client.root(group).await.is_err();
    if let Some(patience) = patience.filter(|_| !best.stale) {
        best.stale = true;
        let is_weighed = timeout(patience, weighed(client, group)).await.is_ok();
        best = client
            .read_best_ever(group, best.rank)
            .await
            .unwrap_or(best);
        best.stale |= !is_weighed;
    }
    Ok(best)
}

#[cfg(test)]
mod tests {
    use regraft_node::Holdings;
    use regraft_store::StartId;
    use regraft_store::protocol::{EntryId, Stream, Vector};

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
                ..Holdings::default()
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
        assert!(!poll.is_met());
        poll.hear(0, answer([10, 1], 10));
        assert!(!poll.is_met());
        poll.hear(0, answer([20, 1], 11));
        assert!(poll.is_met());
    }

    #[test]
    fn a_replica_that_has_not_halted_is_no_witness_at_the_end() {
        let (mut poll, mut open) = (Poll::new(5, true), answer([3, 1], 4));
        open.holdings.is_halted = false;
        (0..2).for_each(|seat| poll.hear(seat, answer([3, 1], 4)));
        poll.hear(2, open);
        assert!(!poll.is_met());
        poll.hear(2, answer([3, 1], 4));
        assert!(poll.is_met());
    }

    #[test]
    fn a_former_holder_is_no_witness() {
        let (mut poll, mut moved) = (Poll::new(5, true), answer([3, 1], 4));
        moved.holdings.generations = Generations::default().with_moved(Seat(0));
        (0..2).for_each(|seat| poll.hear(seat, answer([3, 1], 4)));
        poll.hear(2, moved.clone());
        poll.hear(0, answer([3, 1], 4));
        assert!(!poll.is_met());
        poll.hear(3, moved);
        assert!(poll.is_met());
    }

    #[test]
    fn other_diffs_that_arrive_do_not_excuse_a_review() {
        let with = |diffs, reviewed| Weighing {
            reviewed,
            ..answer([diffs, 0], diffs)
        };
        let mut poll = Poll::new(5, false);
        for diffs in 4..8 {
            (0..5).for_each(|seat| poll.hear(seat, with(diffs, 3)));
            assert!(!poll.is_met());
        }
        poll.hear(0, with(9, 4));
        assert!(poll.is_met());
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
            assert!(!poll.is_met());
        }
    }
}
