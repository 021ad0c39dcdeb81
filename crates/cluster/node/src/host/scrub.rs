//! Reads every log again and again, slowly, so that damage is repaired before more can join it.

use std::io;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::sleep;

use super::slots::Slot;
use super::{GroupHandle, Host};

/// How much is read at a time, and the pause after it: 4 MiB or 500 small logs a second at most.
const SLICE_BYTES: u64 = 64 << 10;
const SLICE_PAUSE: Duration = Duration::from_millis(16);
const LOG_PAUSE: Duration = Duration::from_millis(2);
/// After a pass the scrub rests for this many times its pauses, and at least for so long. What the pass
/// has waited for besides, such as a busy replica or a paused node, earns no rest.
const REST_FACTOR: u32 = 10;
pub(super) const LEAST_REST: Duration =
    Duration::from_millis(if cfg!(test) { 100 } else { 10_000 });

impl Host {
    /// Removes the libraries that no job has, once every replica has shown which it needs.
    pub(super) fn prune_libraries(&self) -> io::Result<()> {
        let Some(data) = self.0.data.as_ref().filter(|_| self.has_joined()) else {
            return Ok(());
        };
        let slots = self.0.slots.lock();
        let has_shown = |slot: &Slot| match slot.handle() {
            Some(it) => it.status().is_caught_up() && !it.may_have_lost_input(),
            None => slot.bookmark.is_some(),
        };
        let shown = slots.groups.iter().filter(|it| has_shown(it.1));
        let shown = Vec::from_iter(shown.map(|it| *it.0));
        drop(slots);
        data.prune_libraries(|id| !self.0.slots.lock().groups.contains_key(&id), &shown)
    }

    pub(super) async fn scrub(self) {
        let mut rest = LEAST_REST;
        loop {
            sleep(rest).await;
            let mut pauses = Duration::ZERO;
            let host = self.clone();
            self.pool().run_in_background(move || {
                host.note_room();
                if let Err(cause) = host.tend_libraries(|| host.libraries().scrub()) {
                    tracing::warn!(%cause, "cannot scrub the rule libraries");
                }
                if let Err(cause) = host.prune_libraries() {
                    tracing::warn!(%cause, "cannot remove unused rule libraries");
                }
            });
            let groups = Vec::from_iter(self.0.slots.lock().groups.keys().copied());
            for id in groups {
                let slices = match self.group(id) {
                    Ok(group) => self.scrub_open(group).await,
                    Err(_) => self.check_resting(id, SLICE_BYTES, SLICE_PAUSE).await,
                };
                self.prompt_lagging(id);
                sleep(LOG_PAUSE).await;
                pauses += SLICE_PAUSE * slices + LOG_PAUSE;
            }
            rest = LEAST_REST.max(REST_FACTOR * pauses);
        }
    }

    /// Returns how many pauses it has made.
    async fn scrub_open(&self, group: GroupHandle) -> u32 {
        // What is written meanwhile waits for the next pass, or a busy log would hold up all.
        let (slices, mut pauses) = (group.status().stats.disk_bytes / SLICE_BYTES + 1, 0);
        for _ in 0..slices {
            let (group, (done, more)) = (group.clone(), oneshot::channel());
            self.pool()
                .run_in_background(move || _ = done.send(group.scrub(SLICE_BYTES)));
            if !more.await.unwrap_or(false) {
                break;
            }
            sleep(SLICE_PAUSE).await;
            pauses += 1;
        }
        pauses
    }
}
