//! Reads every log again and again, slowly, so that damage is repaired before more can join it.

use std::io;
use std::time::Duration;

use tokio::sync::oneshot;
use tokio::time::sleep;

use super::data::DataFolder;
use super::{GroupHandle, Host};

/// How much is read at a time, and the pause after it: 4 MiB or 500 small logs a second at most.
const SLICE_BYTES: u64 = 64 << 10;
const SLICE_PAUSE: Duration = Duration::from_millis(16);
const LOG_PAUSE: Duration = Duration::from_millis(2);
/// After a pass the scrub rests for this many times its pauses, and at least for so long. What the pass
/// has waited for besides, such as a busy replica or a paused node, earns no rest.
const REST_FACTOR: u32 = 10;
const LEAST_REST: Duration = Duration::from_millis(if cfg!(test) { 100 } else { 10_000 });

impl Host {
    /// Removes the libraries that no job has, once every replica has shown which it needs.
    pub(super) fn prune_libraries(&self) -> io::Result<()> {
        let Some(data) = self.0.data.as_ref().filter(|_| self.has_joined()) else {
            return Ok(());
        };
        let groups = self.0.groups.lock();
        let has_shown = |group: &GroupHandle| {
            let status = group.status();
            status.is_caught_up() && (status.predates_input || !group.may_have_lost_input())
        };
        if !groups.stopped.is_empty() || !groups.open.values().all(has_shown) {
            return Ok(());
        }
        let (deleted, open) = (
            groups.deleted.clone(),
            Vec::from_iter(groups.open.keys().copied()),
        );
        drop(groups);
        data.prune_libraries(&deleted, &open)
    }

    pub(super) async fn scrub(self) {
        let mut rest = LEAST_REST;
        loop {
            sleep(rest).await;
            let mut pauses = Duration::ZERO;
            let host = self.clone();
            self.pool().run_in_background(move || {
                host.0.data.iter().for_each(DataFolder::purge_expired);
                host.note_room();
                if let Err(cause) = host.tend_libraries(|| host.libraries().scrub()) {
                    tracing::warn!(%cause, "cannot scrub the rule libraries");
                }
                if let Err(cause) = host.prune_libraries() {
                    tracing::warn!(%cause, "cannot remove unused rule libraries");
                }
            });
            let groups: Vec<GroupHandle> = self.0.groups.lock().open.values().cloned().collect();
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
