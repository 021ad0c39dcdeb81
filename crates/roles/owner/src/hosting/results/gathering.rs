//! Carries out a [closing](super::closing). No result is final, and none is called lost, while any holder may have
//! saved diffs that it lacks.

use std::time::Duration;

use anyhow::bail;
use regraft_control::Refusal;
use regraft_runtime::time::Instant;
use tokio::time::{sleep, timeout};

use super::Work;
use super::closing::{Closing, Findings, Step};
use crate::following::COUNTS_PATIENCE;
use crate::hosting::postponing::{Absences, Postponed};
use crate::hosting::tenure::{NodeFault, Tenure};
use crate::hosting::troubles::is_trouble;
use crate::owner::RETRY;

/// The round trips that control may take to answer with no fault.
const CONTROL_TRIPS: u32 = 3;
/// The watch asks later by so many times the lag.
const LAGGING: u32 = 4;
/// A clock that is off by more has jumped, and control has so long to say so.
const CLOCK_DOUBT: Duration = Duration::from_secs(5);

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

    /// Returns once the last result may be written.
    pub(super) async fn close(&self, tenure: &Tenure) -> anyhow::Result<()> {
        self.confirm_time(tenure).await?;
        let mut closing = Closing::default();
        loop {
            let mut is_unvouched = false;
            let gathered = tokio::select! {
                biased;
                gathered = self.owner.gather() => gathered,
                watched = self.watch(tenure, &mut closing) => {
                    is_unvouched = watched?;
                    Ok(())
                }
            };
            *self.lack.lock() = None;
            match gathered {
                Ok(()) => self.confirm(tenure).await?,
                Err(cause) if is_trouble(&cause) || !tenure.time_left().is_zero() => {
                    self.offer_copy(tenure).await;
                    return Err(match is_trouble(&cause) {
                        true => cause,
                        false => cause.context(NodeFault::Check),
                    });
                }
                // No owner would fare better.
                Err(cause) => {
                    let name = &self.following.checked.name;
                    tenure.warn(format!(
                        "{name}: a part of its search is refused: {cause:#}"
                    ));
                    is_unvouched = true;
                }
            }
            if is_unvouched || self.owner.ungathered_groups().is_empty() {
                return Ok(());
            }
        }
    }

    /// A halt is for good. So a search that has ended all at once asks control for the time, and is left to the next
    /// owner if this machine's clock has only jumped.
    async fn confirm_time(&self, tenure: &Tenure) -> Result<(), Refusal> {
        let is_early =
            || self.owner.searched().early_end.is_none() && tenure.time_to_search() > CLOCK_DOUBT;
        // A plan that is made after the jump has its cutoff at once, so that alone would not show it.
        let is_overdue = tenure.moments.borrow().cutoff + CLOCK_DOUBT <= Instant::now();
        if is_overdue || tenure.time_since_search() >= CLOCK_DOUBT {
            // A leader whose own clock has jumped answers without the time, until its voters bear that out.
            let hear_time = async {
                while tenure.absences().await.is_ok() && tenure.time_since_told() >= CLOCK_DOUBT {
                    sleep(RETRY).await;
                }
            };
            let _goes_by_its_own_clock = timeout(CLOCK_DOUBT, hear_time).await;
        }
        if is_early() {
            Err(Refusal::Superseded)
        } else {
            Ok(())
        }
    }

    /// Takes the steps of `closing` while the regions are gathered. It returns if that must begin anew, since one is
    /// gone, or tells that it cannot be done.
    async fn watch(&self, tenure: &Tenure, closing: &mut Closing) -> anyhow::Result<bool> {
        let (gone, mut has_told) = (self.following.gone.lock().len(), false);
        loop {
            // Hundreds of closings that all asked would keep each other from ending.
            sleep(2 * RETRY + LAGGING * self.following.capacity.lag()).await;
            let found = self.find(tenure).await?;
            if self.following.gone.lock().len() > gone {
                return Ok(false);
            }
            match closing.step(tenure.now_ms(), tenure.due_ms(), found) {
                Step::Gather => {}
                Step::Store { are_away: false } => self.offer_copy(tenure).await,
                Step::Store { are_away: true } => self.tell_of_absence(tenure, &mut has_told).await,
                Step::Postpone(groups) => {
                    self.tell_of_absence(tenure, &mut has_told).await;
                    bail!(Postponed(groups));
                }
                Step::GiveBack => {
                    self.offer_copy(tenure).await;
                    bail!(NodeFault::Weighing);
                }
                Step::WriteUnvouched => return Ok(true),
            }
        }
    }

    async fn find(&self, tenure: &Tenure) -> Result<Findings, Refusal> {
        let patience = COUNTS_PATIENCE + CONTROL_TRIPS * tenure.distance();
        let absences = timeout(patience, self.absences(tenure)).await.ok();
        let groups = self.owner.ungathered_groups();
        let awaited = (absences.transpose()?).map_or_else(Vec::new, |it| it.awaited(groups));
        let is_late = tenure.moments.borrow().cutoff <= Instant::now();
        let attendance = match is_late && awaited.is_empty() {
            true => self.owner.attendance().await,
            false => None,
        };
        let checked = &self.following.checked;
        Ok(Findings {
            awaited,
            attendance,
            checked: (checked.cost(), checked.proof_writer.steps()),
            is_level: self.owner.is_level(),
            has_copy: !self.saved.try_lock().is_ok_and(|it| it.is_none()),
            lag: self.following.capacity.lag(),
        })
    }

    /// Stores a copy, which says why it has no gain or is worse than the reported best, if so.
    async fn tell_of_absence(&self, tenure: &Tenure, has_told: &mut bool) {
        let is_worse = self.accepted().is_some_and(|it| !self.is_at_hand(&it));
        if is_worse || !self.following.has_found_gain() {
            *self.lack.lock() = Some("a part of its search is on nodes that are away".into());
            if !std::mem::replace(has_told, true) {
                // A copy from during the search does not tell of that.
                *self.saved.lock().await = None;
            }
        }
        self.offer_copy(tenure).await;
        *self.lack.lock() = None;
    }

    /// Hears from control what is lost, and whether a gathered group has gone on elsewhere. If none has moved, a
    /// silent control is not waited for: it would replace an owner that it does not hear.
    async fn confirm(&self, tenure: &Tenure) -> Result<(), Refusal> {
        let is_needed = self.following.has_moved_seats() || !self.dossier.brief.absences.is_empty();
        let silence = sleep(RETRY + CONTROL_TRIPS * tenure.distance());
        let absences = tokio::select! {
            biased;
            absences = self.absences(tenure) => absences?,
            () = silence, if !is_needed => return Ok(()),
        };
        for &group in absences.0.keys() {
            self.owner.confirm_seats(group).await;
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
