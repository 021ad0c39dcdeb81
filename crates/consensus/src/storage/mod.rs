//! A node's log: changed at once in memory, and synced in order and in batches.

pub mod files;
mod log;
mod snapshot;
#[cfg(test)]
mod tests;

use std::io;
use std::time::Duration;

use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, oneshot};
use tokio::time::timeout;

pub use files::Files;
pub use log::{Condition, Entry, Log, Payload, Record};
pub use snapshot::{Assembly, CHUNK_BYTES, Chunk, Head, Snapshot};

use crate::protocol::Epoch;

/// How long a record that nobody waits for may wait for another to share its sync.
const LINGER: Duration = Duration::from_millis(200);

type Waiter = Box<dyn FnOnce(io::Result<()>) + Send>;

/// The log, and the changes that have not reached the disk.
///
/// After one failure nobody knows what the disk holds, so every later change and sync fails too.
pub struct Storage {
    state: Mutex<State>,
    has_work: Notify,
    has_waiter: Notify,
}

struct State {
    log: Log,
    unwritten: Vec<Record>,
    /// Whether the next write is of the whole log. That of each start is, so nothing is ever appended to
    /// a torn or damaged file.
    must_rewrite: bool,
    has_new_snapshot: bool,
    waiters: Vec<Waiter>,
    failure: Option<String>,
}

impl Storage {
    pub fn new(log: Log) -> Self {
        let state = State {
            log,
            unwritten: Vec::new(),
            must_rewrite: true,
            has_new_snapshot: false,
            waiters: Vec::new(),
            failure: None,
        };
        Self {
            state: state.into(),
            has_work: Notify::new(),
            has_waiter: Notify::new(),
        }
    }

    /// Looks at the log with all changes, synced or not.
    pub fn read<T>(&self, look: impl FnOnce(&Log) -> T) -> T {
        look(&self.state.lock().log)
    }

    pub fn write(&self, records: impl IntoIterator<Item = Record>) -> io::Result<()> {
        self.change(|state| {
            records.into_iter().try_for_each(|record| {
                state.unwritten.push(record.clone());
                state.log.apply(record)
            })
        })
    }

    /// Takes `snapshot`, and has the disk give up the entries that it stands for.
    pub fn install(&self, snapshot: Snapshot) -> io::Result<()> {
        self.change(|state| {
            state.has_new_snapshot |= state.log.install(snapshot)?;
            Ok(())
        })
    }

    /// Empties the log, which is then enlisted for `founding`, or for none.
    pub fn begin_anew(&self, founding: Option<(Epoch, u64)>) -> io::Result<()> {
        self.change(|state| {
            (state.log, state.must_rewrite) = (Log::default(), true);
            state.unwritten = vec![Record::Founding(founding)];
            state.log.apply(Record::Founding(founding))
        })
    }

    /// See [`Log::forget_before`].
    pub fn forget_before(&self, index: u64) {
        self.state.lock().log.forget_before(index);
    }

    /// Ends [`Storage::keep_writing`] after the write that is under way.
    pub fn close(&self, reason: io::Error) {
        _ = self.change(|_| Err(reason));
    }

    fn change(&self, change: impl FnOnce(&mut State) -> io::Result<()>) -> io::Result<()> {
        let mut state = self.state.lock();
        if let Some(failure) = &state.failure {
            return Err(io::Error::other(failure.clone()));
        }
        self.has_work.notify_one();
        change(&mut state).inspect_err(|error| state.failure = Some(error.to_string()))
    }

    /// Calls `done` once all changes so far are synced.
    pub fn after_sync(&self, done: impl FnOnce(io::Result<()>) + Send + 'static) {
        let mut state = self.state.lock();
        match &state.failure {
            Some(failure) => done(Err(io::Error::other(failure.clone()))),
            None => state.waiters.push(Box::new(done)),
        }
        self.has_waiter.notify_one();
        self.has_work.notify_one();
    }

    /// Returns once all changes so far are synced.
    pub async fn sync(&self) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        self.after_sync(|outcome| _ = done.send(outcome));
        outcome.await.map_err(io::Error::other)?
    }

    /// Writes the changes to `files` until something fails.
    pub async fn keep_writing(&self, mut files: Files) -> io::Error {
        let error = loop {
            self.has_work.notified().await;
            if self.state.lock().is_unhurried() {
                _ = timeout(LINGER, self.has_waiter.notified()).await;
            }
            match self.write_batch(files).await {
                Ok(returned) => files = returned,
                Err(error) => break error,
            }
        };
        let mut state = self.state.lock();
        state.failure = Some(error.to_string());
        for done in state.waiters.drain(..) {
            done(Err(io::Error::other(error.to_string())));
        }
        error
    }

    async fn write_batch(&self, mut files: Files) -> io::Result<Files> {
        let (batch, served) = {
            let mut state = self.state.lock();
            if let Some(failure) = &state.failure {
                return Err(io::Error::other(failure.clone()));
            }
            (state.take_batch(), state.waiters.len())
        };
        if let Some((records, is_all)) = batch {
            let write = if is_all {
                Files::rewrite
            } else {
                Files::append
            };
            files = spawn_blocking(move || write(&mut files, &records).map(|()| files)).await??;
        }
        let served = Vec::from_iter(self.state.lock().waiters.drain(..served));
        served.into_iter().for_each(|done| done(Ok(())));
        Ok(files)
    }
}

impl State {
    fn is_unhurried(&self) -> bool {
        self.waiters.is_empty() && self.failure.is_none()
    }

    /// The records to write, if any, and whether they are the whole log.
    fn take_batch(&mut self) -> Option<(Vec<Record>, bool)> {
        let records = std::mem::take(&mut self.unwritten);
        let is_new = std::mem::take(&mut self.has_new_snapshot);
        if records.is_empty() && !is_new {
            return None;
        }
        let is_all = std::mem::take(&mut self.must_rewrite) || is_new;
        Some((if is_all { self.log.records() } else { records }, is_all))
    }
}

pub fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("postcard can encode the value")
}

/// Reads what [`encode`] wrote, with nothing left over.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    let (value, rest) = postcard::take_from_bytes(bytes).map_err(invalid)?;
    ensure(rest.is_empty(), "bytes left over").map(|()| value)
}

fn invalid(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}

fn ensure(holds: bool, otherwise: &str) -> io::Result<()> {
    let error = || invalid(format!("the control log cannot take {otherwise}"));
    holds.then_some(()).ok_or_else(error)
}
