//! Writes the best so far while a search with a deadline runs.

use std::sync::Arc;
use std::time::Instant;

use tokio::task::block_in_place;

use crate::checkpoints::{Checkpoints, LEAST_GAP};
use crate::resources::Resources;
use crate::subject::Subject;

/// No checkpoint starts unless so many syncs would fit before the end: its own, and those of the result.
const SYNCS_TO_SPARE: u32 = 12;

/// Writes the checkpoints of a search with a deadline, until it is dropped.
pub(super) async fn keep_writing(
    subject: Arc<Subject>,
    resources: Arc<Resources>,
    search_end: Instant,
) {
    let mut checkpoints = Checkpoints::new(&resources.checkpoints, subject.cost(), Instant::now());
    loop {
        tokio::time::sleep((resources.checkpoints.gap().max(LEAST_GAP)) / 4).await;
        let is_due = || {
            let (now, syncs) = (Instant::now(), SYNCS_TO_SPARE * resources.disk.sync_time());
            let end = search_end.checked_sub(syncs).unwrap_or(now);
            checkpoints.is_due(subject.cost(), now, Some(end))
        };
        if is_due()
            && let _core = resources.core().await
            && is_due()
        {
            block_in_place(|| checkpoints.take(subject.cost(), || subject.checkpoint()));
        }
    }
}
