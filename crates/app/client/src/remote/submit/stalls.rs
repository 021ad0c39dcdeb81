//! Keeps inputs that stall from holding up the others.

use std::io::{self, Read};
use std::sync::Arc;
use std::time::Duration;

use regraft_runtime::sync::Mutex;
use regraft_runtime::time::Instant;
use tokio::sync::Semaphore;
use tokio::time::sleep;

/// A file that has given nothing for so long has stalled.
const PATIENCE: Duration = Duration::from_secs(1);
/// So many may go on without their turns. Each has a thread and a few MiB.
pub(super) const MOST_STALLED: usize = 32;

/// Since when one file has been waited for, while it is.
#[derive(Clone, Default)]
pub(super) struct Waiting(Arc<Mutex<Option<Instant>>>);

impl Waiting {
    /// Does `work`, which waits for the file.
    pub fn during<T>(&self, work: impl FnOnce() -> T) -> T {
        *self.0.lock() = Some(Instant::now());
        (work(), *self.0.lock() = None).0
    }

    /// Awaits `reading`. If the file stalls, its `turns` are given up for one of the places of the `stalled`.
    pub async fn with_turns<T>(
        &self,
        turns: &mut Option<impl Sized>,
        stalled: &Semaphore,
        reading: impl Future<Output = T>,
    ) -> T {
        let give_way = async {
            while self.0.lock().is_none_or(|it| it.elapsed() < PATIENCE) {
                sleep(PATIENCE / 2).await;
            }
            let _place = stalled.acquire().await;
            *turns = None;
            std::future::pending().await
        };
        tokio::select! {
            biased;
            outcome = reading => outcome,
            never = give_way => never,
        }
    }
}

/// A file whose reads are timed.
pub(super) struct Timed<R>(pub R, pub Waiting);

impl<R: Read> Read for Timed<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.1.during(|| self.0.read(buffer))
    }
}
