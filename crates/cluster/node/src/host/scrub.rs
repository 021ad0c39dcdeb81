//! Reads every log again and again, slowly, so that damage is repaired before more can join it.

use std::io;
use std::time::Duration;

use regraft_runtime::time::Instant;
use regraft_store::GroupId;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};

use super::running::Urgency;
use super::{GroupHandle, Host};

/// How much is read at a time, and the pause after it: 4 MiB or 500 small logs a second at most.
const SLICE_BYTES: u64 = 64 << 10;
const SLICE_PAUSE: Duration = Duration::from_millis(16);
const LOG_PAUSE: Duration = Duration::from_millis(2);
/// After a pass the scrub rests for this many times its pauses, and at least for so long. What the pass
/// has waited for besides, such as a busy replica or a paused node, earns no rest.
const REST_FACTOR: u32 = 10;
const LEAST_REST: Duration = Duration::from_millis(if cfg!(test) { 100 } else { 10_000 });
/// Resting logs are read with this many times as long between them. Their peers then read theirs too.
const READING_REST_FACTOR: u32 = 10;
/// No log holds up the next for longer, whatever its peers do.
const READING_PATIENCE: Duration = Duration::from_secs(60);

impl Host {
    /// Removes the libraries that no job has, once every replica has shown which it needs.
    pub(super) fn prune_libraries(&self) -> io::Result<()> {
        let Some(data) = self.0.data.as_ref().filter(|_| self.has_joined()) else {
            return Ok(());
        };
        let slots = self.0.slots.lock();
        let has_shown = |it: &&GroupHandle| it.status().is_caught_up() && !it.may_have_lost_input();
        let shown = Vec::from_iter(slots.open().filter(has_shown).map(GroupHandle::id));
        drop(slots);
        data.prune_libraries(|id| !self.0.slots.lock().groups.contains_key(&id), &shown)
    }

    /// Opens the logs among `groups` that have rested since the start, one by one. Damage that they have come by
    /// is then found, and they are ready before their peers restart too.
    pub(super) async fn read_resting(self, groups: Vec<GroupId>) {
        sleep(3 * LEAST_REST).await;
        for id in groups {
            let began = Instant::now();
            if self.end_rest(id, Urgency::InBackground)
                && let Ok(group) = self.group(id)
            {
                let mut status = group.watch();
                let _or_stopped = timeout(
                    READING_PATIENCE,
                    status.wait_for(|it| it.stats.disk_bytes > 0),
                )
                .await
                .is_ok();
                // A node that was paused meanwhile earns no more rest than a slow log.
                sleep(READING_REST_FACTOR * began.elapsed().min(READING_PATIENCE)).await;
            }
        }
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
            let groups: Vec<GroupHandle> = self.0.slots.lock().open().cloned().collect();
            for group in groups {
                // What is written meanwhile waits for the next pass, or a busy log would hold up all.
                let slices = group.status().stats.disk_bytes / SLICE_BYTES + 1;
                for _ in 0..slices {
                    let (group, (done, more)) = (group.clone(), oneshot::channel());
                    self.pool()
                        .run_in_background(move || _ = done.send(group.scrub(SLICE_BYTES)));
                    if !more.await.unwrap_or(false) {
                        break;
                    }
                    sleep(SLICE_PAUSE).await;
                    pauses += SLICE_PAUSE;
                }
                sleep(LOG_PAUSE).await;
                pauses += LOG_PAUSE;
            }
            rest = LEAST_REST.max(REST_FACTOR * pauses);
        }
    }
}
