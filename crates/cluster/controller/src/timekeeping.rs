//! The leader's count of the cluster's time, which no one machine's clock can move, not even its own.
//!
//! The leader counts by its own steady clock, and keeps asking the voters what theirs have counted. It follows the
//! middle one. Its count stands still once it is [too far](LEASH_MS) beyond the last time that they have borne out.
//!
//! Time for which there is no such chain of agreements, as in a blackout, is
//! [skipped](regraft_control::Command::SkipTo). It then counts towards deadlines, but not towards a deletion or a purge.

use std::collections::BTreeMap;
use std::time::Duration;

use regraft_consensus::NodeId;
use regraft_control::{Command, Proposal};
use regraft_runtime::random::random;
use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::blackout::{agreed_ms, ask_voters};
use crate::clock::Clock;
use crate::link::Link;
use crate::log::Log;
use crate::message::{Answer, Request};

/// How far one clock may count on alone. An election takes less, and so do two rounds among distant voters.
pub(crate) const LEASH_MS: u64 = 5_000;
/// Clocks that differ by no more than this agree.
const TOLERANCE_MS: u64 = 250;
const ASKING_GAP: Duration = Duration::from_millis(500);

/// For how long one process has run, by its own steady clock.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Uptime {
    process: u64,
    elapsed_ms: u64,
}

/// Counts an [`Uptime`].
pub(crate) struct Stopwatch(u64, Instant);

impl Stopwatch {
    pub fn start() -> Self {
        Self(random(), Instant::now())
    }

    pub fn read(&self) -> Uptime {
        Uptime {
            process: self.0,
            elapsed_ms: self.1.elapsed().as_millis() as u64,
        }
    }
}

/// An `uptime` that was read between these two of the cluster's times.
#[derive(Clone, Copy)]
struct Reading {
    uptime: Uptime,
    earliest_ms: u64,
    latest_ms: u64,
}

impl Reading {
    /// When a later `uptime` of the same process was read, by that process's clock.
    fn counted_on_to(self, uptime: Uptime) -> Option<Self> {
        let passed_ms = (uptime.elapsed_ms.checked_sub(self.uptime.elapsed_ms))
            .filter(|_| uptime.process == self.uptime.process)?;
        Some(Self {
            uptime,
            earliest_ms: self.earliest_ms.saturating_add(passed_ms),
            latest_ms: self.latest_ms.saturating_add(passed_ms),
        })
    }

    /// By how much this is certainly later than `other`. It is negative if it is certainly earlier.
    fn lead_over(self, other: Self) -> i64 {
        let gap = |from: u64, to: u64| to.saturating_sub(from).min(i64::MAX as u64) as i64;
        gap(other.latest_ms, self.earliest_ms) - gap(self.latest_ms, other.earliest_ms)
    }
}

/// What must follow a round of readings.
#[derive(Debug, PartialEq, Eq)]
enum Verdict {
    GoOn,
    /// Most voters have been paused, or out of reach, until this time.
    Skip(u64),
    /// Most have restarted meanwhile, so their uptimes tell nothing.
    Blackout,
}

/// See the module.
pub(crate) struct Timekeeper {
    own: Clock,
    /// The latest time that it has told. It never tells an earlier one.
    told_ms: u64,
    /// The latest that the voters have borne out.
    agreed_ms: u64,
    /// What each voter's clock counts on from.
    anchors: BTreeMap<NodeId, Reading>,
}

impl Timekeeper {
    /// From a `clock` that is right.
    pub fn new(clock: Clock) -> Self {
        let now_ms = clock.now_ms();
        Self {
            own: clock,
            told_ms: now_ms,
            agreed_ms: now_ms,
            anchors: BTreeMap::new(),
        }
    }

    /// For a run with no cluster, which has only one clock.
    pub fn alone(clock: Clock) -> Self {
        Self {
            agreed_ms: u64::MAX,
            ..Self::new(clock)
        }
    }

    /// The time, unless that stands still until the voters have answered.
    pub fn running_ms(&mut self) -> Option<u64> {
        let count_ms = self.own.now_ms();
        (count_ms <= self.agreed_ms.saturating_add(LEASH_MS)).then(|| {
            self.told_ms = self.told_ms.max(count_ms);
            self.told_ms
        })
    }

    pub fn now_ms(&mut self) -> u64 {
        self.running_ms().unwrap_or(self.told_ms)
    }

    /// Takes the `uptimes` of most of so many `voters`, which were asked when its own clock showed `asked_ms`.
    fn hear(&mut self, asked_ms: u64, uptimes: Vec<(NodeId, Uptime)>, voters: usize) -> Verdict {
        let (is_running, heard_ms) = (self.running_ms().is_some(), self.own.now_ms());
        let by_own_clock = |uptime| Reading {
            uptime,
            earliest_ms: asked_ms,
            latest_ms: heard_ms,
        };
        let counted = BTreeMap::from_iter(uptimes.iter().filter_map(|&(voter, uptime)| {
            Some((voter, self.anchors.get(&voter)?.counted_on_to(uptime)?))
        }));
        let mut sorted = Vec::from_iter(counted.values().copied());
        sorted.sort_by_key(|it| it.latest_ms);
        let agreed = match 2 * sorted.len() > voters {
            true => sorted[(sorted.len() - 1) / 2],
            false if is_running => by_own_clock(uptimes[0].1),
            false => return Verdict::Blackout,
        };
        if agreed.earliest_ms > self.agreed_ms.saturating_add(2 * LEASH_MS) {
            return Verdict::Skip(agreed.earliest_ms);
        }
        let lead_ms = agreed.lead_over(by_own_clock(agreed.uptime));
        if lead_ms.unsigned_abs() > TOLERANCE_MS {
            self.own = Clock::at(agreed.latest_ms);
        }
        self.agreed_ms = agreed.latest_ms;
        // A clock that has jumped counts on from the others, so that jumps on different days never add up to most.
        for (voter, uptime) in uptimes {
            let agrees = |it: &Reading| it.lead_over(agreed).unsigned_abs() <= LEASH_MS / 2;
            if !counted.get(&voter).is_some_and(agrees) {
                self.anchors.insert(voter, Reading { uptime, ..agreed });
            }
        }
        Verdict::GoOn
    }
}

/// Keeps the `time` of the leader of `log`. Returns if a skip cannot be logged.
pub(crate) async fn keep(time: &Mutex<Timekeeper>, log: &Log, link: &Link) -> Option<()> {
    loop {
        let (voters, asked_ms) = (
            log.status().borrow().voters.clone(),
            time.lock().own.now_ms(),
        );
        let answers = ask_voters(link, &voters, &Request::Uptime).await;
        let uptimes = answers.into_iter().flatten().filter_map(|it| match it {
            (voter, Answer::Uptime(uptime), _) => Some((voter, uptime)),
            _ => None,
        });
        let verdict = match Vec::from_iter(uptimes) {
            none if none.is_empty() => Verdict::GoOn,
            uptimes => time.lock().hear(asked_ms, uptimes, voters.len()),
        };
        let skip_ms = match verdict {
            Verdict::GoOn => None,
            Verdict::Skip(at_ms) => Some(at_ms),
            Verdict::Blackout => agreed_ms(link, &voters).await,
        };
        if let Some(at_ms) = skip_ms {
            let (now_ms, commands) = (time.lock().now_ms(), vec![Command::SkipTo(at_ms)]);
            log.propose(Proposal::V2 { now_ms, commands }).await?;
            let logged_ms = log.glance(|state, _| state.now_ms()).ok()?;
            let mut time = time.lock();
            *time = Timekeeper::new(Clock::at(logged_ms.max(time.now_ms())));
        }
        sleep(ASKING_GAP).await;
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const WEEK_MS: u64 = 7 * 86_400_000;

    /// A leader, whose clock is tokio's, and the uptimes of five voters, of which it is the first.
    struct Voters(Timekeeper, [u64; 5]);

    impl Voters {
        async fn new() -> Self {
            let mut voters = Self(Timekeeper::new(Clock::at(0)), [0; 5]);
            voters.pass([0; 5]).await;
            voters
        }

        /// Has each clock count so much, and then asks them.
        async fn pass(&mut self, spans_ms: [u64; 5]) -> Verdict {
            advance(Duration::from_millis(spans_ms[0])).await;
            self.0.now_ms();
            let uptimes = (0..5).map(|it| {
                self.1[it] += spans_ms[it];
                let (process, elapsed_ms) = (0, self.1[it]);
                let uptime = Uptime {
                    process,
                    elapsed_ms,
                };
                (NodeId(it as u64), uptime)
            });
            let uptimes = uptimes.collect();
            self.0.hear(self.0.own.now_ms(), uptimes, 5)
        }
    }

    #[tokio::test(start_paused = true)]
    async fn no_clock_that_jumps_moves_the_time_even_if_each_does_in_turn() {
        let mut voters = Voters::new().await;
        for turn in 0..10 {
            let mut spans_ms = [500; 5];
            spans_ms[turn % 5] = WEEK_MS;
            assert_eq!(voters.pass(spans_ms).await, Verdict::GoOn);
            assert_eq!(voters.0.running_ms(), Some(500 * (turn as u64 + 1)));
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_leader_whose_clock_is_fast_or_slow_keeps_the_others_time() {
        for own_ms in [0, 400, 510, 2_000] {
            let mut voters = Voters::new().await;
            for _ in 0..1_000 {
                let verdict = voters.pass([own_ms, 500, 500, 500, 500]).await;
                assert_eq!(verdict, Verdict::GoOn);
            }
            assert!(voters.0.now_ms().abs_diff(500_000) <= 2_000, "{own_ms}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_pause_of_all_is_skipped_and_the_time_stands_still_until_then() {
        let mut voters = Voters::new().await;
        assert_eq!(voters.pass([WEEK_MS; 5]).await, Verdict::Skip(WEEK_MS));
        assert_eq!((voters.0.running_ms(), voters.0.now_ms()), (None, 0));
    }
}
