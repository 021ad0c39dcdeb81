//! What others hear of a search while it runs: control its best, and a successor its timeline.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use regraft_circuit::Cost;
use regraft_control::{Best, Command};
use regraft_runtime::time::Instant;
use tokio::time::sleep;

use super::Work;
use crate::Following;
use crate::following::COUNTS_PATIENCE;
use crate::hosting::tenure::Tenure;
use crate::owner::commit;

/// The least time between two reports of one circuit: this, and more for each of its job's circuits.
const REPORT_GAP: (Duration, Duration) = (Duration::from_millis(500), Duration::from_millis(4));
/// The timeline is saved, and the counts are taken, each time that the job has grown older by one part in so many.
const TIMELINE_PART: u64 = 3;
/// Control is asked whether a group is lost once in so many of those.
const REPORTS_A_ROLL_CALL: u32 = 10;
/// While each report needs a copy, one is made only once the job has grown older by one part in so many.
const COPYING_PART: u64 = 12;
/// Appraisals take one part in so many of a core, and up to a half while a reader waits.
const APPRAISAL_PART: u32 = 30;

impl Work {
    pub(super) async fn save_timeline(&self, tenure: &Tenure) -> Result<(), regraft_node::Error> {
        let (place, now_ms) = (tenure.fence.circuit.place, self.staging.job_ms());
        let note = self.staging.timeline.lock().take_note(place, now_ms);
        self.dossier.files.save_note(&note).await
    }

    pub(super) fn report_gap(&self) -> Duration {
        REPORT_GAP.0 + REPORT_GAP.1 * self.dossier.brief.job_circuits
    }

    pub(super) async fn keep_timeline(self: Arc<Self>, tenure: Arc<Tenure>) {
        loop {
            sleep(self.report_gap() + Duration::from_millis(self.staging.job_ms() / TIMELINE_PART))
                .await;
            if self.staging.timeline.lock().has_news() {
                let _costs_some_samples = self.save_timeline(&tenure).await;
            }
        }
    }

    /// Takes the counts for the report now and then, since none may be had at the end.
    pub(super) async fn keep_counts(self: Arc<Self>) {
        loop {
            sleep(self.report_gap() + Duration::from_millis(self.staging.job_ms() / TIMELINE_PART))
                .await;
            let line = self.following.checked.line();
            self.following.count(&line.regions, COUNTS_PATIENCE).await;
            let effort = (self.staging.job_ms(), self.following.search_seconds());
            self.staging.timeline.lock().effort.push(effort);
        }
    }

    /// Saves a copy of the best as soon as no successor could follow the way to it.
    pub(super) async fn guard_best(self: Arc<Self>, tenure: Arc<Tenure>) {
        loop {
            sleep(REPORTS_A_ROLL_CALL * self.report_gap()).await;
            let Some(is_lost) = self.following.is_way_lost().await else {
                continue;
            };
            let is_searched = Instant::now() < tenure.moments.borrow().search_end;
            if !self.is_sole_holder.swap(is_lost, Relaxed) && is_lost && is_searched {
                let is_saved = self.save_copy(&tenure).await.is_ok();
                self.is_sole_holder.store(is_saved, Relaxed);
            }
        }
    }

    /// Tells whether control has had its word on a graph that is searched at `cost` or less. If not, the next
    /// step towards that is taken now.
    pub fn hasten_report(&self, cost: Cost) -> bool {
        let is_reported = self.reported_at.lock().is_some_and(|it| it <= cost);
        if !is_reported {
            match self.following.checked.cost() > cost {
                true => self.following.wanted.notify_waiters(),
                false => self.report_wanted.notify_waiters(),
            }
        }
        is_reported
    }

    /// The last best that control has accepted. No final result is worse.
    pub fn accepted(&self) -> Option<Best> {
        self.accepted.lock().clone()
    }

    async fn unless_hastened<T>(&self, wait: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            outcome = wait => Some(outcome),
            () = self.report_wanted.notified() => None,
        }
    }

    /// Tells control of each better cost that can be written, at a bounded rate, until the search ends. Once the deadline
    /// is near it stores a copy of each first, so that the reported best can be fetched without this owner.
    pub(super) async fn report_gains(self: Arc<Self>, tenure: Arc<Tenure>) -> anyhow::Result<()> {
        let Following {
            client,
            checked,
            capacity,
            ..
        } = &self.following;
        let (mut appraised, mut reported) = (checked.input_cost, self.accepted().map(|it| it.cost));
        let mut has_copied = false;
        loop {
            let gap = match tenure.time_to_copy() {
                left if left.is_zero() => self.report_gap(),
                left => left.min(self.report_gap()),
            };
            self.unless_hastened(sleep(gap)).await;
            let is_near = || tenure.time_to_copy().is_zero() && !checked.original().is_piece;
            let owes_copy = || is_near() && !has_copied && checked.cost() < checked.input_cost;
            // What is carried is checked before the first round, without which it cannot be reported.
            if checked.cost() == appraised && !owes_copy() || checked.line().rounds == 0 {
                continue;
            }
            let turn = tokio::select! {
                biased;
                () = sleep(tenure.time_to_copy()), if !has_copied => None,
                turn = self.unless_hastened(tenure.node.appraiser.lock()) => turn,
            };
            // A later copy would only hold up the final result.
            let writing = Duration::from_millis(self.writing_ms()) * u32::from(is_near());
            if tenure.moments.borrow().search_end <= Instant::now() + writing {
                return Ok(());
            }
            let (is_near, owes_copy) = (is_near(), owes_copy());
            appraised = checked.cost();
            let (began, best) = capacity
                .compute(checked.size(), || (Instant::now(), checked.appraise()))
                .await;
            let took = began.elapsed();
            let best = best?.filter(|best| reported.is_none_or(|it| best.cost < it));
            let needs_copy =
                owes_copy || best.is_some() && (is_near || self.is_sole_holder.load(Relaxed));
            has_copied |= is_near;
            let tell = async {
                let mut best = best;
                if needs_copy {
                    let copy = loop {
                        match self.save_copy(&tenure).await {
                            Ok(copy) => break copy,
                            Err(_) => sleep(self.report_gap()).await,
                        }
                    };
                    // More gain may be spelt in more gates.
                    best.take_if(|it| it.cost < copy.cost);
                }
                reported = best.as_ref().map(|it| it.cost).or(reported);
                if let Some(best) = best {
                    commit(client, Command::Improve(tenure.fence, best.clone())).await?;
                    *self.accepted.lock() = Some(best);
                }
                *self.reported_at.lock() = Some(appraised);
                anyhow::Ok(())
            };
            let rest = async {
                sleep(took).await;
                self.unless_hastened(sleep(took * (APPRAISAL_PART - 1)))
                    .await;
                drop(turn);
            };
            tokio::join!(tell, rest).0?;
            if needs_copy {
                let pause = Duration::from_millis(self.staging.job_ms() / COPYING_PART);
                self.unless_hastened(sleep(pause)).await;
            }
        }
    }
}
