//! A node's log: changed at once in memory, and synced in order and in batches.

pub mod files;
mod log;
mod mark;
mod snapshot;
#[cfg(test)]
mod tests;

use std::io;
use std::time::Duration;

use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use regraft_runtime::time::Instant;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::sync::{Notify, oneshot};
use tokio::time::{timeout, timeout_at};

pub use files::Files;
use files::Finding;
pub use log::{Condition, Entry, Log, Payload, Record};
pub use mark::Mark;
pub use snapshot::{Assembly, CHUNK_BYTES, Chunk, Head, Snapshot};

use crate::protocol::Epoch;

/// How long a record that nobody waits for may wait for another to share its sync.
const LINGER: Duration = Duration::from_millis(200);
/// How much of the file the scrub checks at a time, the pause after that, and the rest after a whole pass.
const SLICE_BYTES: u64 = 64 << 10;
const SLICE_PAUSE: Duration = Duration::from_millis(200);
const SCRUB_REST: Duration = Duration::from_secs(10);
/// How soon a [`Mark`] that has been taken away is back.
const MARK_GAP: Duration = Duration::from_secs(1);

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
    /// Whether the whole log must be written even with no new record: it has a new snapshot,
    is_outdated: bool,
    /// or its file no longer holds what was written.
    is_spoilt: bool,
    waiters: Vec<Waiter>,
    /// Those that wait for a look at the file.
    doubters: Vec<oneshot::Sender<io::Result<()>>>,
    failure: Option<String>,
}

impl Storage {
    pub fn new(log: Log) -> Self {
        let state = State {
            log,
            unwritten: Vec::new(),
            must_rewrite: true,
            is_outdated: false,
            is_spoilt: false,
            waiters: Vec::new(),
            doubters: Vec::new(),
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
            state.is_outdated |= state.log.install(snapshot)?;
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

    /// Returns once the log's file has been seen to be as it was left, or else has been written anew.
    pub async fn inspect(&self) -> io::Result<()> {
        let (done, outcome) = oneshot::channel();
        self.change(|state| {
            state.doubters.retain(|it| !it.is_closed());
            state.doubters.push(done);
            Ok(())
        })?;
        self.has_waiter.notify_one();
        outcome.await.map_err(io::Error::other)?
    }

    /// Writes the changes to `files`, and scrubs those, until something fails.
    pub async fn keep_writing(&self, mut files: Files) -> io::Error {
        let mut scrub_at = Instant::now() + SCRUB_REST;
        let error = loop {
            let wake_at = scrub_at.min(Instant::now() + MARK_GAP);
            let has_work = timeout_at(wake_at, self.has_work.notified()).await.is_ok();
            if !self.state.lock().must_rewrite {
                files.renew_mark();
            }
            if Instant::now() >= scrub_at {
                match self.scrub(files).await {
                    Ok((returned, rest)) => (files, scrub_at) = (returned, Instant::now() + rest),
                    Err(error) => break error,
                }
            }
            if !has_work {
                continue;
            }
            match self.answer_doubters(files).await {
                Ok(returned) => files = returned,
                Err(error) => break error,
            }
            if self.state.lock().is_unhurried() {
                _ = timeout(LINGER, self.has_waiter.notified()).await;
            }
            match self.write_batch(files).await {
                Ok(returned) => files = returned,
                Err(error) => break error,
            }
        };
        let mut state = self.state.lock();
        state.doubters.clear();
        state.failure = Some(error.to_string());
        for done in state.waiters.drain(..) {
            done(Err(io::Error::other(error.to_string())));
        }
        error
    }

    /// Checks a slice of the file, unless this start has yet to write it. Also returns when the next is due.
    async fn scrub(&self, mut files: Files) -> io::Result<(Files, Duration)> {
        if self.state.lock().must_rewrite {
            return Ok((files, SCRUB_REST));
        }
        let scrub = move || files.scrub(SLICE_BYTES).map(|it| (files, it));
        let (files, finding) = spawn_blocking(scrub).await??;
        if finding == Finding::Spoilt {
            self.note_spoilt();
        }
        Ok(match finding {
            Finding::More => (files, SLICE_PAUSE),
            Finding::Sound | Finding::Spoilt => (files, SCRUB_REST),
        })
    }

    /// All of the log is in memory, so its file needs no peer to be made good.
    fn note_spoilt(&self) {
        tracing::warn!("control's log has been damaged or overwritten, and is written anew");
        self.state.lock().is_spoilt = true;
        self.has_work.notify_one();
    }

    /// Answers the doubters if the file is as it was left. If it is spoilt, they wait for the look after the next write.
    async fn answer_doubters(&self, mut files: Files) -> io::Result<Files> {
        let (mut doubters, must_rewrite) = {
            let mut state = self.state.lock();
            (std::mem::take(&mut state.doubters), state.must_rewrite)
        };
        let mut finding = Ok(false);
        if !doubters.is_empty() && !must_rewrite {
            (finding, files) = spawn_blocking(move || (files.is_spoilt(), files)).await?;
        }
        if matches!(finding, Ok(true)) {
            self.note_spoilt();
        }
        let mut state = self.state.lock();
        if state.is_spoilt {
            state.doubters.append(&mut doubters);
            self.has_work.notify_one();
        }
        for done in doubters {
            let outcome = finding.as_ref().map(drop);
            _ = done.send(outcome.map_err(|it| io::Error::new(it.kind(), it.to_string())));
        }
        Ok(files)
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
            let write = move || {
                if files.is_spoilt()? && !is_all {
                    return Ok((files, true));
                }
                write(&mut files, &records)?;
                files.is_overwritten().map(|it| (files, it))
            };
            let is_overwritten;
            (files, is_overwritten) = spawn_blocking(write).await??;
            if is_overwritten {
                self.note_spoilt();
                self.has_waiter.notify_one();
                return Ok(files);
            }
        }
        let served = Vec::from_iter(self.state.lock().waiters.drain(..served));
        served.into_iter().for_each(|done| done(Ok(())));
        Ok(files)
    }
}

impl State {
    fn is_unhurried(&self) -> bool {
        self.waiters.is_empty() && self.doubters.is_empty() && self.failure.is_none()
    }

    /// The records to write, if any, and whether they are the whole log.
    fn take_batch(&mut self) -> Option<(Vec<Record>, bool)> {
        let records = std::mem::take(&mut self.unwritten);
        let is_outdated =
            std::mem::take(&mut self.is_outdated) | std::mem::take(&mut self.is_spoilt);
        if records.is_empty() && !is_outdated {
            return None;
        }
        let is_all = std::mem::take(&mut self.must_rewrite) || is_outdated;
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
