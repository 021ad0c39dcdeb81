//! Finds out how the steward on another replica is doing.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use regraft_job::link::ask_node;
use regraft_job::protocol::{Answer, Ask};
use regraft_node::{Client, Error, GroupHandle};
use regraft_runtime::time::Instant;
use regraft_store::quorum;
use tokio::time::timeout;

use crate::steward::{Finding, Probe};

/// A node that gives this much of a core to all but search is doing what it can.
const BUSY_SHARE: f32 = 0.2;
/// How long a node has to say how busy it is.
const VITALS_PATIENCE: Duration = Duration::from_millis(1_200);
/// How long other replicas have to answer one that is fit to take over.
const ECHO_PATIENCE: Duration = Duration::from_millis(300);
/// Likewise for one that can take over at all.
const REACH_PATIENCE: Duration = Duration::from_secs(3);
/// A wait is made in so many parts.
const WAIT_PARTS: u32 = 8;

/// Waits for `answer` with so much `patience`. If this process is stopped or starved meanwhile, that
/// uses up one part of it at most, since it is no sign of how the other is doing.
async fn while_running<T>(patience: Duration, answer: impl Future<Output = T>) -> Option<T> {
    let mut answer = std::pin::pin!(answer);
    for _ in 0..WAIT_PARTS {
        if let Ok(answer) = timeout(patience / WAIT_PARTS, &mut answer).await {
            return Some(answer);
        }
    }
    None
}

pub(super) async fn probe(client: Client, group: GroupHandle, probe: Probe) -> Finding {
    let node = &group.spec().replicas[usize::from(probe.term.seat)].clone();
    let ask = async |ask, patience| {
        let answer = while_running(patience, ask_node(&client, node, group.id(), &ask)).await;
        answer.unwrap_or(Err(Error::TimedOut))
    };
    // They have the diffs that the probe is for, and perhaps more by now.
    let call = Ask::Probe(group.holdings().saved);
    let outcome = ask(call, Duration::from_millis(probe.patience_ms)).await;
    match &outcome {
        Ok(Answer::Ballast(_)) => return Finding::Serving,
        Ok(Answer::Unreviewed(_)) => return Finding::Unreviewed,
        &Ok(Answer::Crowded { bytes, has_weighed }) => {
            return match group.set_aside(bytes) {
                Some(_room) => Finding::Crowded,
                None if has_weighed => Finding::Unreviewed,
                None => Finding::Slow { is_fit: false },
            };
        }
        Err(Error::Unreachable { cause, .. }) if cause.contains("refused") => return Finding::Dead,
        _ => {}
    }
    let peers = (&client, &group, probe);
    let (vitals, is_fit) = tokio::join!(
        ask(Ask::Vitals, VITALS_PATIENCE),
        has_majority(peers, &Ask::Echo, ECHO_PATIENCE)
    );
    // A replica that is still reading its input has no steward yet. One that is catching up after
    // a start has none for too long.
    let is_absent = outcome.is_ok() && probe.diffs > 0;
    match vitals {
        Ok(Answer::Vitals(share)) if share >= BUSY_SHARE && !is_absent => Finding::Busy,
        Ok(_) if outcome.is_err() => Finding::Slow { is_fit },
        _ if !is_fit && !has_majority(peers, &Ask::Who { overdue: None }, REACH_PATIENCE).await => {
            Finding::Isolated
        }
        _ => Finding::Silent { is_fit },
    }
}

/// Whether enough other replicas to save with this one answer `ask` within `patience`.
async fn has_majority(
    (client, group, probe): (&Client, &GroupHandle, Probe),
    ask: &Ask,
    patience: Duration,
) -> bool {
    let (spec, began) = (group.spec(), Instant::now());
    let others =
        (spec.seats()).filter(|(seat, _)| ![group.seat().0, probe.term.seat].contains(&seat.0));
    let echoes: FuturesUnordered<_> = others
        .map(|(_, node)| ask_node(client, node, spec.id, ask))
        .collect();
    let needed = quorum(spec.replicas.len()) - 1;
    let heard = echoes.filter(|echo| std::future::ready(echo.is_ok()));
    let heard = timeout(patience, heard.take(needed).count()).await;
    // A process that was stopped meanwhile finds the echoes before its timer.
    heard == Ok(needed) && began.elapsed() < patience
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
