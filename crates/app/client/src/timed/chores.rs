//! What a timed run does in the background while its circuits are searched.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use tokio::time::sleep;

use super::Job;
use crate::session::Session;

/// How often to look whether circuits must end early.
const CLOSING_GAP: Duration = Duration::from_millis(50);
/// How often a thread is started on trial, and the workers are counted.
const PROBE_GAP: Duration = Duration::from_millis(250);

impl Job {
    /// Carries out the [closing](crate::early_finish).
    pub(super) async fn end_some_early(self: Arc<Self>) {
        let left =
            || (self.timetable.moments().search_end).saturating_duration_since(Instant::now());
        while let Some(due) = self.closing.due(self.turn.began.elapsed(), left()) {
            self.closing.dismiss(&due);
            sleep(CLOSING_GAP).await;
        }
    }

    /// Why a thread could not start, now or at an earlier call. The runtime queues work for which it
    /// cannot start one, and tells nobody.
    pub(super) fn refused_thread(&self) -> Option<String> {
        if self.refusal.get().is_none()
            && let Err(cause) = std::thread::Builder::new().spawn(|| ())
        {
            (self.refusal).get_or_init(|| format!("cannot start a thread: {cause}"));
        }
        self.refusal.get().cloned()
    }

    /// Notes now and then whether threads can start, and how many are searching.
    pub(super) async fn watch_threads(self: Arc<Self>) {
        loop {
            self.refused_thread();
            sleep(PROBE_GAP).await;
            let jobs = self.client.control().jobs().await.unwrap_or_default();
            let threads: u64 = jobs.iter().map(|it| it.threads).sum();
            self.session.standing.workers.store(threads as i64, Relaxed);
        }
    }

    /// Ends the job if memory runs short before the search has ended.
    pub(super) async fn watch_memory(self: Arc<Self>) {
        let is_searching = || Instant::now() < self.timetable.moments().search_end;
        let Session {
            resources,
            standing,
            ..
        } = &*self.session;
        resources.headroom.watch(standing, is_searching).await;
    }
}
