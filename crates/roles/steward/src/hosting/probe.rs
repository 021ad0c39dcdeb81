//! Finds out how the steward on another replica is doing, and whether this one would do better.
//!
//! A node's *delay* is what holds a steward up there: its lag, its disk's, and the time that an answer of about a small
//! tile takes to come from it. A successor needs a majority, so its delay is that of the quickest one that it is part of.

use std::future::ready;
use std::pin::pin;
use std::time::Duration;

use futures_util::stream::FuturesUnordered;
use futures_util::{FutureExt, StreamExt};
use regraft_job::link::{ask_node, ask_through};
use regraft_job::protocol::{Answer, Ask};
use regraft_node::{Client, Error, GroupHandle, GroupSpec, NodeName};
use regraft_runtime::time::Instant;
use regraft_store::quorum;
use tokio::time::timeout;

use super::vitals::SPAN;
use crate::steward::{Finding, Probe};

/// A node that gives this much of a core to all but search is doing what it can.
const BUSY_SHARE: f32 = 0.2;
/// A successor is better off if the steward's delay is over so many times its own, which counts as at least this.
const BETTER_OFF: (u64, u64) = (4, 30);
/// How long a node has to say how it is doing, if none is known to lag.
const VITALS_PATIENCE: Duration = Duration::from_millis(1_200);
/// How long a majority has, without which no takeover could be saved.
const REACH_PATIENCE: Duration = Duration::from_secs(3);
/// A wait is made in so many parts.
const WAIT_PARTS: u32 = 8;

/// Waits for `answer` with so much `patience`. If this process is stopped or starved meanwhile, that
/// uses up one part of it at most, since it is no sign of how the other is doing.
async fn while_running<T>(patience: Duration, answer: impl Future<Output = T>) -> Option<T> {
    let mut answer = pin!(answer);
    for _ in 0..WAIT_PARTS {
        if let Ok(answer) = timeout(patience / WAIT_PARTS, &mut answer).await {
            return Some(answer);
        }
    }
    None
}

/// What the probe has found, and the delay in milliseconds that even a sound steward may have now.
pub(super) async fn probe(client: Client, group: GroupHandle, probe: Probe) -> (Finding, u64) {
    let prober = Prober {
        spec: &group.spec(),
        client,
        group,
        probe,
    };
    // They have the diffs that the probe is for, and perhaps more by now.
    let ask = Ask::Probe(prober.group.holdings().saved);
    let mut call = pin!(prober.ask_steward(&ask));
    let patience = Duration::from_millis(probe.patience_ms);
    if let Some(outcome) = while_running(patience, &mut call).await {
        return match prober.finding_in(&outcome) {
            Some(finding) => (finding, 0),
            None => prober.examine(outcome.is_ok()).await,
        };
    }
    // An answer that is only late still counts, so that a busy steward's work for it is not lost.
    let (mut examination, mut late) = (pin!(prober.examine(false)), None);
    let examined = tokio::select! {
        biased;
        outcome = call => {
            late = prober.finding_in(&outcome);
            if late == Some(Finding::Dead) {
                return (Finding::Dead, 0);
            }
            examination.await
        }
        examined = &mut examination => examined,
    };
    match examined {
        (it @ (Finding::Busy | Finding::Isolated), delay_ms) => (late.unwrap_or(it), delay_ms),
        worse => worse,
    }
}

struct Prober<'a> {
    client: Client,
    group: GroupHandle,
    spec: &'a GroupSpec,
    probe: Probe,
}

impl Prober<'_> {
    /// The nodes of the replicas that are neither this one nor the steward.
    fn others(&self) -> impl Iterator<Item = &NodeName> {
        let own = [self.group.seat().0, self.probe.term.seat];
        let others = self.spec.seats().filter(move |it| !own.contains(&it.0.0));
        others.map(|(_, node)| node)
    }

    /// How many of those make a majority with this one.
    fn needed(&self) -> usize {
        quorum(self.spec.replicas.len()) - 1
    }

    /// A steward is out of reach only if it is for a majority. A firewall may stand between it and this node alone.
    async fn ask_steward(&self, ask: &Ask) -> Result<Answer, Error> {
        let (client, id, seat) = (&self.client, self.spec.id, self.probe.term.seat);
        let failure = match ask_node(client, &self.spec.replicas[usize::from(seat)], id, ask).await
        {
            Err(failure @ Error::Unreachable { .. }) => failure,
            outcome => return outcome,
        };
        let relayed = (self.others()).map(|node| ask_through(client, node, (id, seat), ask));
        let (mut relayed, mut missing) = (FuturesUnordered::from_iter(relayed), self.needed());
        while missing > 0
            && let Some(outcome) = relayed.next().await
        {
            match outcome {
                Ok(Answer::Elsewhere(_)) => missing -= 1,
                Ok(answer) => return Ok(answer),
                Err(_) => {}
            }
        }
        Err(failure)
    }

    /// What the `outcome` of the call shows by itself.
    fn finding_in(&self, outcome: &Result<Answer, Error>) -> Option<Finding> {
        Some(match outcome {
            Ok(Answer::Ballast(_)) => Finding::Serving,
            Ok(Answer::Unreviewed(_)) => Finding::Unreviewed,
            &Ok(Answer::Crowded { bytes, has_weighed }) => match self.group.set_aside(bytes) {
                Some(_room) => Finding::Crowded,
                None if has_weighed => Finding::Unreviewed,
                None => Finding::Isolated,
            },
            Err(Error::Unreachable { cause, .. }) if cause.contains("refused") => Finding::Dead,
            _ => return None,
        })
    }

    /// Compares the steward's node with this one. It `has_no_steward` if it has said so.
    async fn examine(&self, has_no_steward: bool) -> (Finding, u64) {
        let patience = VITALS_PATIENCE + Duration::from_millis(self.probe.allowance_ms);
        let vitals = while_running(patience, with_delay(self.ask_steward(&Ask::Vitals)));
        let vitals = vitals.map(Option::flatten).shared();
        // A replica that is still reading its input has no steward yet. One that is catching up after
        // a start has none for too long.
        let is_absent = has_no_steward && self.probe.diffs > 0;
        let is_busy = |share| share >= Some(BUSY_SHARE) && !is_absent;
        // That is the usual cause, and the others are spared their answers then.
        if let Ok(Some((share, delay_ms))) = timeout(2 * SPAN, vitals.clone()).await
            && is_busy(share)
        {
            return (Finding::Busy, delay_ms);
        }
        let (vitals, own_ms) = tokio::join!(vitals, self.own_delay_ms());
        let Some(own_ms) = own_ms else {
            return (Finding::Isolated, 0);
        };
        let is_better_off = |delay_ms| delay_ms > BETTER_OFF.0 * own_ms.max(BETTER_OFF.1);
        match vitals {
            Some((share, delay_ms)) if is_busy(share) => (Finding::Busy, delay_ms),
            Some((Some(_), delay_ms)) if !has_no_steward && !is_better_off(delay_ms) => {
                (Finding::Busy, delay_ms.max(own_ms))
            }
            Some(_) if !has_no_steward => (Finding::Slow, own_ms),
            _ => (Finding::Silent, own_ms),
        }
    }

    /// The delay that a steward would have here, unless no majority answers.
    async fn own_delay_ms(&self) -> Option<u64> {
        let delay_ms = async |node| {
            let answer = ask_node(&self.client, node, self.spec.id, &Ask::Vitals);
            Some(with_delay(answer).await?.1)
        };
        let majority = async {
            let mut answers = FuturesUnordered::from_iter(self.others().map(delay_ms));
            let quickest = (&mut answers).filter_map(ready).take(self.needed());
            let mut all: Vec<_> = quickest.collect().await;
            // One that lags may answer as soon as one that does not.
            let _the_rest_are_slower = timeout(SPAN / 4, async {
                while let Some(delay_ms) = answers.next().await {
                    all.extend(delay_ms);
                }
            })
            .await;
            all.push(0);
            all.sort_unstable();
            all.get(self.needed()).copied()
        };
        let own = delay_ms(&self.spec.replicas[self.group.seat().index()]);
        let patience = REACH_PATIENCE + Duration::from_millis(self.probe.allowance_ms);
        let (own, majority) = timeout(patience, async { tokio::join!(own, majority) })
            .await
            .ok()?;
        Some(own?.max(majority?))
    }
}

/// The share of a core that a node's `vitals` show, unless its replica can save nothing, and its delay.
async fn with_delay(
    vitals: impl Future<Output = Result<Answer, Error>>,
) -> Option<(Option<f32>, u64)> {
    let due = Instant::now() + SPAN;
    let (answer, late_ms) = (vitals.await.ok()?, due.elapsed().as_millis() as u64);
    Some(match answer {
        Answer::Vitals(it, _) => (Some(it.share), late_ms.saturating_add(it.lag_ms)),
        _ => (None, late_ms),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_prober_that_is_stopped_does_not_find_the_steward_late() {
        let patience = Duration::from_millis(400);
        // The answer takes a tenth of the patience, from when this process runs again.
        let answer = async {
            tokio::task::yield_now().await;
            std::thread::sleep(2 * patience);
            tokio::time::sleep(patience / 10).await;
        };
        assert_eq!(while_running(patience, answer).await, Some(()));
        let silence = std::future::pending::<()>();
        assert_eq!(while_running(patience, silence).await, None);
    }
}
