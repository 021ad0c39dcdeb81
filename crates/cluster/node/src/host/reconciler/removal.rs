//! The one rule by which a node removes a log, and the blobs in it: only a user's request destroys data.

use regraft_control::Stage;
use regraft_store::GroupId;

use crate::Host;
use crate::host::plan::Goal;
use crate::host::slots::{Slot, Source, State};
use crate::host::tenure::Tenure;

/// Why a log may go.
#[derive(Clone, Copy)]
pub(super) enum Warrant {
    /// Its job is [purged](regraft_control::JobRegister::is_purged), which only follows a user's deletion.
    Purged,
    /// Three other holders have all of it on disk.
    Merged,
    /// Control takes it to hold no diff. A restore or another history can make that wrong, so the log itself must
    /// bear it out.
    Unused,
}

impl Warrant {
    /// For a `slot` whose next step towards its `goal` is the removal.
    pub fn of(slot: &Slot, goal: Goal) -> Self {
        match goal {
            _ if slot.is_purged => Self::Purged,
            Goal::Merge => Self::Merged,
            _ => Self::Unused,
        }
    }
}

impl Host {
    /// Removes the closed log of `id`, if its `warrant` holds. It blocks.
    pub(super) fn remove_log(&self, id: GroupId, warrant: Warrant) {
        if let Some(data) = &self.0.data {
            let may_hold_diffs = || match data.former_log(id, Default::default()) {
                Ok(log) => log.is_some_and(|mut it| it.has_diffs().unwrap_or(true)),
                Err(_) => true,
            };
            if !matches!(warrant, Warrant::Unused) || !may_hold_diffs() {
                data.remove(id);
            } else if let Some(stored) = data.stored_tenure(id) {
                return self.keep_as_stray(Tenure::clone(&stored));
            }
        }
        self.edit_slot(id, |slot| (slot.state, slot.saved) = (State::Removed, None));
    }

    /// Has a replica run on under its `stored` seats, as a [stray](Slot::is_stray), until its job is purged.
    fn keep_as_stray(&self, stored: Tenure) {
        let (id, slots) = (stored.spec.id, &mut *self.0.slots.lock());
        let Some(slot) = slots.groups.get_mut(&id) else {
            return;
        };
        tracing::info!(group = %id, job = %stored.job_id, "a log that control has given up holds diffs, and is kept with its job");
        if let Source::Orders(left) = slot.source {
            slots.releases.push((id, left));
            self.0.has_reports.notify_one();
        }
        let stage = Stage::Retired;
        *slot = Slot {
            is_purged: slot.is_purged,
            ..Slot::new(Tenure { stage, ..stored }.into(), Source::Disk)
        };
        slots.deleted.remove(&id);
        self.reconcile(slots, id);
        self.0.has_inquiries.notify_one();
    }
}
