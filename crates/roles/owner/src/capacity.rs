//! What the owners of one process share: its cores, its memory, and turns at the network.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use regraft_runtime::lag::Lag;
use tokio::sync::{Mutex, OwnedSemaphorePermit, Semaphore, SemaphorePermit, watch};
use tokio::time::timeout;

use crate::blocking::work_on;

/// How many groups are asked something at once, and how long a silent one keeps its turn.
const QUESTIONS: usize = 256;
const QUESTION_TURN: Duration = Duration::from_millis(250);
/// How many roots are sent at once.
const UPLOADS: usize = 32;
/// With this for each running circuit, a process asks for 1,000 quotes a second at most.
const PAUSE_PER_CIRCUIT: Duration = Duration::from_millis(1);

/// A simulated core is charged a byte for each gate. Some work gives no true count.
const MOST_CHARGED_GATES: usize = 10_000;

/// Is held until a page has been taken.
pub(crate) type PageRoom = OwnedSemaphorePermit;

/// A way to what is shared. Those that are [closing](Capacity::begin_closing) get the cores first.
pub struct Capacity {
    cores: Arc<Semaphore>,
    /// Is held while waiting for a core, unless the circuit is closing. So those that are pass all others but one.
    line: Arc<Mutex<()>>,
    is_closing: watch::Sender<bool>,
    /// That of the node, and that of the owners' own line. They may have fewer cores than the machine, so the second
    /// is no reason to hold back saves or to move a steward.
    lag: Lag,
    own_lag: Lag,
    questions: Arc<Semaphore>,
    pages: Arc<Semaphore>,
    pub(crate) uploads: Arc<Semaphore>,
    circuits: Arc<AtomicUsize>,
}

impl Capacity {
    /// For so many `cores`, with so many `pages` on their way to followers. Decoded, one takes several MiB.
    pub fn new(cores: usize, pages: usize) -> Arc<Self> {
        Self::of_node(cores, pages, Lag::default())
    }

    /// The same on a node with this `lag`.
    pub(crate) fn of_node(cores: usize, pages: usize, lag: Lag) -> Arc<Self> {
        Arc::new(Self {
            cores: Arc::new(Semaphore::new(cores)),
            line: Arc::default(),
            is_closing: watch::Sender::new(false),
            lag,
            own_lag: Lag::default(),
            questions: Arc::new(Semaphore::new(QUESTIONS)),
            pages: Arc::new(Semaphore::new(pages)),
            uploads: Arc::new(Semaphore::new(UPLOADS)),
            circuits: Arc::default(),
        })
    }

    /// A way to the same for one circuit, which can begin closing by itself.
    pub fn for_circuit(&self) -> Arc<Self> {
        Arc::new(Self {
            cores: self.cores.clone(),
            line: self.line.clone(),
            is_closing: watch::Sender::new(false),
            lag: self.lag.clone(),
            own_lag: self.own_lag.clone(),
            questions: self.questions.clone(),
            pages: self.pages.clone(),
            uploads: self.uploads.clone(),
            circuits: self.circuits.clone(),
        })
    }

    /// Gives this circuit's work the cores before that of circuits which are still searched, even work that waits already.
    pub fn begin_closing(&self) {
        self.is_closing.send_replace(true);
    }

    /// For how long an owner's work, or any other on its node, waits for a core.
    pub fn lag(&self) -> Duration {
        self.lag.get().max(self.own_lag.get())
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
        let (_wait, mut is_closing) = (self.own_lag.wait(), self.is_closing.subscribe());
        let _first_in_line = tokio::select! {
            biased;
            _ = is_closing.wait_for(|it| *it) => None,
            first = self.line.lock() => Some(first),
        };
        self.cores.acquire().await.expect("it is never closed")
    }

    /// Does `work` on so many `gates` in such a turn. Other tasks go on meanwhile.
    pub(crate) async fn compute<T>(&self, gates: usize, work: impl FnOnce() -> T) -> T {
        let _core = self.core().await;
        regraft_runtime::cpu::charge(gates.min(MOST_CHARGED_GATES) as u64).await;
        work_on(gates, work)
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures_util::FutureExt;

    use super::*;

    #[tokio::test]
    async fn a_circuit_that_begins_closing_passes_those_that_wait_for_a_core() {
        let node = Capacity::new(1, 1);
        let closing = node.for_circuit();
        let held = node.core().await;
        let (mut first, mut second) = (pin!(node.core()), pin!(node.core()));
        let mut last = pin!(closing.core());
        for turn in [&mut first, &mut second, &mut last] {
            assert!(turn.now_or_never().is_none());
        }
        closing.begin_closing();
        assert!((&mut last).now_or_never().is_none());
        drop(held);
        drop(first.now_or_never().unwrap());
        assert!((&mut second).now_or_never().is_none());
        drop(last.now_or_never().unwrap());
        assert!(second.now_or_never().is_some());
    }
}
