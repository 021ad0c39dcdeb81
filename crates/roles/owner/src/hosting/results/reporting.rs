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
const COPYING_PART: u64 = 20;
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

    /// Tells control of each better cost that can be written, at a bounded rate, until the search ends.
    pub(super) async fn report_gains(self: Arc<Self>, tenure: Arc<Tenure>) -> anyhow::Result<()> {
        let Following {
            client,
            checked,
            capacity,
            ..
        } = &self.following;
        let (mut appraised, mut reported) = (checked.input_cost, self.accepted().map(|it| it.cost));
        loop {
            self.unless_hastened(sleep(self.report_gap())).await;
            // What is carried is checked before the first round, without which it cannot be reported.
            if checked.cost() == appraised || checked.line().rounds == 0 {
                continue;
            }
            let turn = self.unless_hastened(tenure.node.appraiser.lock()).await;
            if tenure.moments.borrow().search_end <= Instant::now() {
                return Ok(());
            }
            appraised = checked.cost();
            let (began, best) = capacity
                .compute(checked.size(), || (Instant::now(), checked.appraise()))
                .await;
            let took = began.elapsed();
            let best = best?.filter(|best| reported.is_none_or(|it| best.cost < it));
            reported = best.as_ref().map(|it| it.cost).or(reported);
            let needs_copy = best.is_some() && self.is_sole_holder.load(Relaxed);
            let tell = async {
                while needs_copy && self.save_copy(&tenure).await.is_err() {
                    sleep(self.report_gap()).await;
                }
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
                sleep(Duration::from_millis(self.staging.job_ms() / COPYING_PART)).await;
            }
        }
    }
}
