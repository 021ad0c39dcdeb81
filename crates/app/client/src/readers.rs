//! Turns at reading inputs. A file that stalls gives its turn up, so that later ones are read.

use std::time::Duration;

use futures_util::FutureExt;
use tokio::sync::Semaphore;
use tokio::time::sleep;

/// How long a file may keep its turn while it waits for its bytes.
const STALL: Duration = Duration::from_millis(250);
/// How many may wait without a turn. Each holds a thread, and some must be left for the results.
const MAX_STALLED: usize = 128;

/// See the module.
pub(crate) struct Readers {
    turns: Semaphore,
    stalls: Semaphore,
}

impl Readers {
    pub fn new(turns: usize) -> Self {
        Self {
            turns: Semaphore::new(turns),
            stalls: Semaphore::new(MAX_STALLED),
        }
    }

    pub async fn take_turn(&self) {
        let turn = self.turns.acquire().await;
        turn.expect("it is never closed").forget();
    }

    pub fn end_turn(&self) {
        self.turns.add_permits(1);
    }

    /// Waits for `memory` without a turn, since whoever holds that memory may be waiting for one. The
    /// caller has a turn before and after.
    pub async fn step_aside_for<T>(&self, memory: impl Future<Output = T>) -> T {
        let mut memory = std::pin::pin!(memory);
        if let Some(memory) = memory.as_mut().now_or_never() {
            return memory;
        }
        self.end_turn();
        let memory = memory.await;
        self.take_turn().await;
        memory
    }

    /// Waits for the `bytes` of a file. The caller has a turn before and after.
    pub async fn wait_for<T>(&self, bytes: impl Future<Output = T>) -> T {
        let mut bytes = std::pin::pin!(bytes);
        let stall = async {
            sleep(STALL).await;
            self.stalls.acquire().await
        };
        let _stall = tokio::select! {
            biased;
            bytes = &mut bytes => return bytes,
            stall = stall => stall,
        };
        self.end_turn();
        let bytes = bytes.await;
        self.take_turn().await;
        bytes
    }
}
