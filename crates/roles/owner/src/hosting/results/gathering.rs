//! No result is final, and none is called lost, while an absent holder may have saved diffs that it lacks.
//!
//! ```text
//! a group is not weighed ─▶ control ─┬─ awaits holders ─▶ save a copy ─▶ postponed, after the deadline
//!                                    ├─ has awaited some ─▶ weigh and check all, with no cutoff ─▶ the result
//!                                    └─ knows of none ─▶ most replicas answer ─▶ the result
//! ```

use regraft_control::Refusal;
use regraft_store::GroupId;
use tokio::time::{sleep, timeout};

use super::{LAST_LOOK, Work};
use crate::hosting::postponing::{Absences, Postponed};
use crate::hosting::tenure::Tenure;
use crate::owner::RETRY;

impl Work {
    /// Asks control, and takes note of what is lost.
    pub(super) async fn absences(&self, tenure: &Tenure) -> Result<Absences, Refusal> {
        let absences = tenure.absences().await?;
        self.following.gone.lock().extend(absences.gone());
        let regions = absences.0.keys().copied();
        *self.loss.lock() = absences.loss(regions.filter(|&it| it != self.dossier.files.id()));
        Ok(absences)
    }

    /// Saves what is checked, so that it can be fetched without this owner.
    pub(super) async fn offer_copy(&self, tenure: &Tenure) {
        if let Err(cause) = self.save_copy(tenure).await {
            tracing::debug!(self.following.checked.name, "no copy is saved: {cause:#}");
        }
    }

    /// Returns once no absent holder can have more of the groups that are not weighed.
    async fn hear_holders(&self, tenure: &Tenure) -> anyhow::Result<()> {
        let mut has_waited = false;
        loop {
            let absences = self.absences(tenure).await?;
            let mut groups = Vec::from_iter(self.owner.unweighed_groups());
            let awaited = absences.awaited(groups.iter().copied());
            groups.retain(|it| !self.following.gone.lock().contains(it));
            if !awaited.is_empty() || !self.owner.hears_majorities(&groups).await {
                self.note_lack();
                if !has_waited && self.lack.lock().is_some() {
                    // A copy from during the search does not tell of that.
                    *self.saved.lock().await = None;
                }
                self.offer_copy(tenure).await;
                *self.lack.lock() = None;
                tenure.postpone_if_due(awaited)?;
                has_waited = true;
                sleep(2 * RETRY).await;
                continue;
            }
            if !has_waited && !groups.iter().any(|it| absences.0.contains_key(it)) {
                return Ok(());
            }
            tokio::select! {
                biased;
                () = self.owner.gather(&groups) => return Ok(()),
                () = self.await_staleness(&groups) => return Ok(()),
                changed = self.await_change(tenure, &absences) => changed?,
            }
        }
    }

    /// Has a copy say why it has no gain or is worse than the reported best, if so.
    fn note_lack(&self) {
        let is_worse = self.accepted().is_some_and(|it| !self.is_at_hand(&it));
        if is_worse || !self.following.has_found_gain() {
            *self.lack.lock() = Some("a part of its search is on nodes that are away".into());
        }
    }

    /// Control awaits nobody for a stale group, so nothing else would end the wait. The result is `incomplete`.
    async fn await_staleness(&self, groups: &[GroupId]) {
        loop {
            sleep(4 * RETRY).await;
            if self.owner.hears_stale_majority(groups).await {
                return;
            }
        }
    }

    async fn await_change(&self, tenure: &Tenure, known: &Absences) -> Result<(), Refusal> {
        loop {
            sleep(4 * RETRY).await;
            if tenure.absences().await?.0 != known.0 {
                return Ok(());
            }
        }
    }

    /// Does [`Work::hear_holders`]. While control is silent, it is enough that all replicas vouch for the regions.
    pub(super) async fn await_holders(&self, tenure: &Tenure) -> anyhow::Result<()> {
        let without_control = async {
            loop {
                sleep(RETRY).await;
                let is_silent = timeout(RETRY, tenure.absences()).await.is_err();
                if is_silent && self.owner.complete(LAST_LOOK.1).await {
                    return;
                }
            }
        };
        let may_do = self.owner.searched().is_open() && self.owner.unsettled_groups().is_empty();
        tokio::select! {
            biased;
            outcome = self.hear_holders(tenure) => outcome,
            () = without_control, if may_do => Ok(()),
        }
    }

    /// Finds out whether the result must tell of a loss.
    pub(super) async fn note_losses(&self, tenure: &Tenure) -> Result<(), Refusal> {
        if self.owner.has_moved_seats() || !self.dossier.brief.absences.is_empty() {
            self.absences(tenure).await?;
        }
        Ok(())
    }

    /// Before a result that is worse than the reported best ends the circuit for good. An absent holder may have
    /// the way to that or a copy, or may have brought it back since this owner has looked.
    pub(super) async fn confirm_loss(&self, tenure: &Tenure) -> anyhow::Result<()> {
        let awaited = self.absences(tenure).await?.all_awaited();
        let had_absent = !self.following.gaps.lock().is_empty()
            || !Absences(self.dossier.brief.absences.clone())
                .all_awaited()
                .is_empty();
        anyhow::ensure!(awaited.is_empty() && !had_absent, Postponed(awaited));
        Ok(())
    }
}
