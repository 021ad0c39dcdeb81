//! What the owners of one process share: its cores, its memory, and turns at the network.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{OwnedSemaphorePermit, Semaphore, SemaphorePermit};
use tokio::time::timeout;

use crate::blocking::work_on;

/// How many groups are asked something at once, and how long a silent one keeps its turn.
const QUESTIONS: usize = 256;
const QUESTION_TURN: Duration = Duration::from_millis(250);
/// How many roots are sent at once.
const UPLOADS: usize = 32;
/// With this for each running circuit, a process asks for 1,000 quotes a second at most.
const PAUSE_PER_CIRCUIT: Duration = Duration::from_millis(1);

/// Is held until a page has been taken.
pub(crate) type PageRoom = OwnedSemaphorePermit;

/// See the module.
pub struct Capacity {
    cores: Semaphore,
    questions: Semaphore,
    pages: Arc<Semaphore>,
    pub(crate) uploads: Semaphore,
    circuits: AtomicUsize,
}

impl Capacity {
    /// For so many `cores`, with so many `pages` on their way to followers. Decoded, one takes several MiB.
    pub fn new(cores: usize, pages: usize) -> Arc<Self> {
        Arc::new(Self {
            cores: Semaphore::new(cores),
            questions: Semaphore::new(QUESTIONS),
            pages: Arc::new(Semaphore::new(pages)),
            uploads: Semaphore::new(UPLOADS),
            circuits: AtomicUsize::new(0),
        })
    }

    /// Says how many circuits have yet to finish.
    pub fn set_running(&self, circuits: usize) {
        self.circuits.store(circuits, Relaxed);
    }

    /// The least pause between two looks at one group, so that many circuits do not keep the nodes busy.
    pub(crate) fn least_pause(&self) -> Duration {
        PAUSE_PER_CIRCUIT * self.circuits.load(Relaxed) as u32
    }

    /// Asks a group in its turn. Thousands at once, as at a deadline, would be refused as too many.
    pub async fn ask<T>(&self, question: impl Future<Output = T>) -> T {
        let turn = self.questions.acquire().await;
        let mut question = std::pin::pin!(question);
        let answer = timeout(QUESTION_TURN, &mut question).await;
        drop(turn);
        match answer {
            Ok(answer) => answer,
            Err(_) => question.await,
        }
    }

    /// Fetches a page once there is room for it, and returns that room too. A silent group gives
    /// its room up, and waits for it again when the page comes.
    pub(crate) async fn fetch_page<T>(
        &self,
        fetch: impl Future<Output = T>,
    ) -> (T, Option<PageRoom>) {
        let room = self.pages.clone().acquire_owned().await.ok();
        let mut fetch = std::pin::pin!(fetch);
        if let Ok(page) = timeout(QUESTION_TURN, &mut fetch).await {
            return (page, room);
        }
        drop(room);
        (fetch.await, self.pages.clone().acquire_owned().await.ok())
    }

    /// A turn that leaves another core free, if there is one now.
    pub(crate) fn spare_core(&self) -> Option<SemaphorePermit<'_>> {
        (self.cores.try_acquire().ok()).filter(|_| self.cores.available_permits() > 0)
    }

    /// Waits for a turn at checking or writing. More threads than cores would only take memory.
    pub async fn core(&self) -> SemaphorePermit<'_> {
        self.cores.acquire().await.expect("it is never closed")
    }

    /// Does `work` on so many `gates` in such a turn. Other tasks go on meanwhile.
    pub(crate) async fn compute<T>(&self, gates: usize, work: impl FnOnce() -> T) -> T {
        let _core = self.core().await;
        work_on(gates, work)
    }
}
