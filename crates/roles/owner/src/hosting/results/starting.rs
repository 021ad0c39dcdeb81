//! Starts a search: from the input, or from where earlier owners have come.

use std::sync::Arc;
use std::time::Duration;

use regraft_control::{Best, Command};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::JoinSet;
use regraft_runtime::time::Instant;
use regraft_store::planted::Bug;
use tokio::time::{sleep, timeout};

use super::{Work, blame_disk};
use crate::following::{COUNTS_PATIENCE, Lost};
use crate::hosting::intake::Handover;
use crate::hosting::tenure::{NodeFault, Tenure};
use crate::line::Line;
use crate::owner::{RETRY, commit_all, wait_for};
use crate::{Following, Start};

/// How long a successor waits for its node to have memory again, before it gives the circuit up.
const SHORTAGE: Duration = Duration::from_secs(3);

impl Work {
    /// Has the circuit searched until its cutoff.
    pub(super) async fn search(self: &Arc<Self>, tenure: &Arc<Tenure>) -> anyhow::Result<()> {
        let (circuit, Following { checked, .. }) = (&self.dossier.brief.circuit, &self.following);
        let start = match circuit.rounds.last().zip(self.dossier.handover()?) {
            None => {
                let began = Instant::now();
                let start = tenure.first_start(&self.dossier, &self.recipe, checked.original());
                let start = start.await?;
                *self.carrying.lock() = began.elapsed();
                start
            }
            Some((last, Handover::V1 { warnings, .. })) => {
                self.following.note_handover(&circuit.rounds);
                warnings.into_iter().for_each(|it| tenure.warn(it));
                let notes = timeout(COUNTS_PATIENCE, self.dossier.files.notes());
                let ended = Mutex::default();
                let (has_caught_up, notes) = tokio::join!(self.catch_up(tenure, &ended), notes);
                if let Ok(Ok(notes)) = notes {
                    (self.staging.timeline.lock()).inherit(notes, tenure.fence.circuit.place);
                }
                if !has_caught_up? {
                    return Ok(());
                }
                self.retract_lost_best(tenure).await?;
                let mut terms = last.terms.clone();
                if let Some((_, timing)) = circuit.timing {
                    (terms.until_ms, terms.end_ms) = (timing.until_ms, timing.end_ms);
                }
                let (rounds, ended) = (circuit.rounds.len() as u32, ended.lock().take());
                Start::Resumed {
                    rounds,
                    terms,
                    ended,
                }
            }
        };
        tenure.begin_search(matches!(start, Start::Resumed { .. }));
        let _reporter = JoinSet::from_iter([self.clone().report_gains(tenure.clone())]);
        let _keeper = JoinSet::from_iter([self.clone().keep_timeline(tenure.clone())]);
        let _copier = JoinSet::from_iter([self.clone().keep_rounds(tenure.fence.circuit)]);
        let _counter = JoinSet::from_iter([self.clone().keep_counts()]);
        let _guard = JoinSet::from_iter([self.clone().guard_best(tenure.clone())]);
        let _watcher = JoinSet::from_iter([self.clone().watch_workers(tenure.clone())]);
        assert!(!Bug::PanicInOwner.is_planted(), "a planted bug");
        self.owner.search(start).await
    }

    fn is_at_hand(&self, best: &Best) -> bool {
        self.following.checked.has_passed(best)
            || (self.dossier.inherited).is_some_and(|it| it.cost <= best.cost)
    }

    /// Reports what is left in the place of a reported best that no copy is left of.
    async fn retract_lost_best(&self, tenure: &Tenure) -> anyhow::Result<()> {
        let Following {
            client,
            checked,
            capacity,
            ..
        } = &self.following;
        let Some(lost) = self.accepted().filter(|it| !self.is_at_hand(it)) else {
            return Ok(());
        };
        let left = capacity
            .compute(checked.size(), || checked.appraise())
            .await?;
        let report = left.clone().map(|it| Command::Improve(tenure.fence, it));
        let commands = [Command::Retract(tenure.fence, lost)]
            .into_iter()
            .chain(report);
        tokio::select! {
            biased;
            committed = commit_all(client, commands.collect()) => committed?,
            // Control may be away, and the result must not wait for it.
            () = async { tokio::join!(wait_for(tenure.moments.subscribe(), |it| it.cutoff), sleep(COUNTS_PATIENCE)).0 } => {}
        }
        *self.accepted.lock() = left;
        Ok(())
    }

    /// Checks the way to where earlier owners have come, even past the deadline, and tells whether that could
    /// be done, as far as it is not lost. If some of it is out of reach at the cutoff, what survives is offered
    /// meanwhile. It notes the line that the last round has `ended`.
    async fn catch_up(
        &self,
        tenure: &Tenure,
        ended: &Mutex<Option<Arc<Line>>>,
    ) -> anyhow::Result<bool> {
        let circuit = &self.dossier.brief.circuit;
        let attempt = || async {
            let outcome = self
                .following
                .resume(&circuit.rounds, circuit.best.as_ref())
                .await
                .map(|line| *ended.lock() = line);
            *self.lack.lock() = outcome
                .as_ref()
                .err()
                .map(|it| format!("a part of its search is out of reach: {it:#}"));
            outcome
        };
        let offer = async {
            wait_for(tenure.moments.subscribe(), |it| it.cutoff).await;
            while self.lack.lock().is_none() {
                sleep(RETRY).await;
            }
            // What is lacking then is only gain that nobody has been promised.
            if !circuit.best.as_ref().is_none_or(|it| self.is_at_hand(it)) {
                let _may_be_asked_for_again = self.save_copy(tenure).await;
                std::future::pending().await
            }
        };
        let replay = async {
            let mut short_since = None;
            loop {
                let Err(mut cause) = tenure.insist(attempt).await else {
                    return Ok(true);
                };
                if cause.is::<Lost>() {
                    let (name, line) =
                        (&self.following.checked.name, self.following.checked.line());
                    tenure.warn(format!(
                        "{name} has gone back to what is left of its search: {cause}"
                    ));
                    if line.rounds > 0 {
                        self.following.look_at_all().await;
                    }
                    return Ok(true);
                }
                if cause.downcast_ref() == Some(&NodeFault::Memory)
                    && short_since.get_or_insert_with(Instant::now).elapsed() < SHORTAGE
                {
                    sleep(RETRY).await;
                    continue;
                }
                cause = blame_disk(cause);
                if !cause.is::<NodeFault>() && !tenure.time_left().is_zero() {
                    cause = cause.context(NodeFault::Check);
                }
                return if tenure.may_another_succeed(&cause) {
                    Err(cause)
                } else {
                    Ok(false)
                };
            }
        };
        tokio::select! {
            biased;
            outcome = replay => outcome,
            () = offer => Ok(false),
        }
    }
}
