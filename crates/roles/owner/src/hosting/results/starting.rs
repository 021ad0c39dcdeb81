//! Starts a search: from the input, or from where earlier owners have come.

use std::sync::Arc;
use std::time::Duration;

use regraft_control::{Best, Command};
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::JoinSet;
use regraft_runtime::time::Instant;
use regraft_store::planted::Bug;
use tokio::time::{sleep, timeout};

use super::Work;
use crate::following::{COUNTS_PATIENCE, Lack};
use crate::hosting::intake::Handover;
use crate::hosting::postponing::Absences;
use crate::hosting::tenure::{NodeFault, Tenure};
use crate::hosting::troubles::is_trouble;
use crate::line::{Line, PickedDiffs};
use crate::owner::{RETRY, commit_all, has_gathered_parent, wait_for};
use crate::{Following, Start};

/// How long a successor waits for its node to have memory again, before it gives the circuit up.
const SHORTAGE: Duration = Duration::from_secs(3);

impl Work {
    /// Has the circuit searched and closes it.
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
                let (rounds, ended) = (
                    circuit.rounds.len() as u32,
                    std::mem::take(&mut *ended.lock()),
                );
                // A region that is lost is searched again.
                let is_gone = |it| self.following.gone.lock().contains(it);
                let early_end = self.dossier.brief.early_end;
                Start::Resumed {
                    rounds,
                    terms,
                    ended,
                    early_end: early_end.filter(|_| !circuit.regions.iter().any(is_gone)),
                }
            }
        };
        tenure.begin_search(matches!(start, Start::Resumed { .. }));
        let reporter = JoinSet::from_iter([self.clone().report_gains(tenure.clone())]);
        let _keeper = JoinSet::from_iter([self.clone().keep_timeline(tenure.clone())]);
        let _copier = JoinSet::from_iter([self.clone().keep_rounds(tenure.fence.circuit)]);
        let _counter = JoinSet::from_iter([self.clone().keep_counts()]);
        let guard = JoinSet::from_iter([self.clone().guard_best(tenure.clone())]);
        let _watcher = JoinSet::from_iter([self.clone().watch_workers(tenure.clone())]);
        assert!(!Bug::PanicInOwner.is_planted(), "a planted bug");
        let _hastener = JoinSet::from_iter([self.clone().go_first_at_the_end(tenure.clone())]);
        self.owner.search(start).await?;
        self.following.capacity.begin_closing();
        drop((reporter, guard));
        // Control may be away, and its copy must not wait for that.
        tokio::select! {
            biased;
            committed = self.owner.finish_commit() => committed?,
            never = self.offer_when_due(tenure) => match never {},
        }
        self.close(tenure).await
    }

    async fn go_first_at_the_end(self: Arc<Self>, tenure: Arc<Tenure>) {
        wait_for(tenure.moments.subscribe(), |it| it.search_end).await;
        self.following.capacity.begin_closing();
    }

    async fn offer_when_due(&self, tenure: &Tenure) -> std::convert::Infallible {
        sleep(tenure.time_left().max(RETRY)).await;
        self.offer_copy(tenure).await;
        std::future::pending().await
    }

    pub(super) fn is_at_hand(&self, best: &Best) -> bool {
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
        // Holders that are away may have the way to it, or a copy.
        let absences = timeout(COUNTS_PATIENCE, tenure.absences()).await;
        let is_lost = absences.is_ok_and(|it| it.is_ok_and(|it| it.all_awaited().is_empty()));
        if !is_lost || !self.following.gaps.lock().is_empty() {
            return Ok(());
        }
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
    /// be done, as far as it is not lost. If some of it is out of reach at the cutoff, what is at hand is offered
    /// meanwhile. It notes the `ended` lines that may have late gain.
    async fn catch_up(
        &self,
        tenure: &Tenure,
        ended: &Mutex<Vec<(Arc<Line>, Vec<PickedDiffs>)>>,
    ) -> anyhow::Result<bool> {
        let (circuit, absences) = (&self.dossier.brief.circuit, &self.dossier.brief.absences);
        (self.following.gone.lock()).extend(Absences(absences.clone()).gone());
        let passing = |line: &Arc<Line>, next: &Line| {
            if !has_gathered_parent(&circuit.rounds[next.rounds as usize - 1]) {
                ended.lock().push((line.clone(), next.picked_diffs.clone()));
            }
        };
        let attempt = || async {
            let (rounds, best) = (&circuit.rounds, circuit.best.as_ref());
            let outcome = self.following.resume(rounds, best, &passing).await;
            *self.lack.lock() = outcome
                .as_ref()
                .err()
                .map(|it| format!("a part of its search is out of reach: {it:#}"));
            outcome
        };
        let offer = async {
            loop {
                sleep(2 * RETRY).await;
                if self.lack.lock().is_none() {
                    continue;
                }
                if tenure.moments.borrow().cutoff <= Instant::now() {
                    self.offer_copy(tenure).await;
                }
                let mut awaited = self.absences(tenure).await?.all_awaited();
                awaited.retain(|&it| it != self.dossier.files.id());
                tenure.postpone_if_due(awaited)?;
            }
        };
        let replay = async {
            let mut short_since = None;
            loop {
                let Err(cause) = tenure.insist(attempt).await else {
                    return Ok(true);
                };
                if let Some(Lack::Absent(_)) = cause.downcast_ref() {
                    sleep(COUNTS_PATIENCE).await;
                    continue;
                }
                if Lack::is_loss(&cause) {
                    let (name, line) =
                        (&self.following.checked.name, self.following.checked.line());
                    tenure.warn(format!(
                        "{name} has gone back to what is left of its search: {cause}"
                    ));
                    if line.rounds > 0 {
                        let _the_end_looks_again = self.following.look_at_all().await;
                    }
                    return Ok(true);
                }
                if cause.downcast_ref() == Some(&NodeFault::Memory)
                    && short_since.get_or_insert_with(Instant::now).elapsed() < SHORTAGE
                {
                    sleep(RETRY).await;
                    continue;
                }
                return match (is_trouble(&cause), tenure.time_left().is_zero()) {
                    (true, _) => Err(cause),
                    (false, false) => Err(cause.context(NodeFault::Check)),
                    (false, true) => Ok(false),
                };
            }
        };
        tokio::select! {
            biased;
            outcome = replay => outcome,
            outcome = offer => outcome,
        }
    }
}
