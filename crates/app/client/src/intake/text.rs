//! Reads a file's text so that its memory can be taken back if the file stalls.

use std::io::{self, Write};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::Context;
use regraft_job::BYTES_PER_GATE;
use regraft_runtime::sync::Mutex;
use regraft_runtime::task::spawn_blocking;
use tokio::time::timeout;

use crate::inputs::{InputFile, compressed};
use crate::memory::Turn;

/// Appends to a text for as long as that is wanted.
struct Appender(Weak<Mutex<Vec<u8>>>);

impl Appender {
    fn with_text<T>(&self, change: impl FnOnce(&mut Vec<u8>) -> io::Result<T>) -> io::Result<T> {
        change(&mut self.0.upgrade().ok_or(io::ErrorKind::BrokenPipe)?.lock())
    }

    fn copy(mut self, input: &InputFile) -> io::Result<()> {
        let (reader, bytes) = (input.open()?, (input.bytes() + BYTES_PER_GATE) as usize);
        self.with_text(|text| Ok(text.try_reserve_exact(bytes)?))?;
        compressed::copy(reader, &mut self).map(drop)
    }
}

impl Write for Appender {
    fn write(&mut self, piece: &[u8]) -> io::Result<usize> {
        self.with_text(|text| text.write(piece))
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The text of `input`, which is read in this `turn`. If the file gives nothing with so much `patience`, both
/// are dropped, and `None` is returned once it gives more.
pub(super) async fn read_unless_stalled(
    input: &InputFile,
    turn: Turn,
    patience: Duration,
    on_stall: impl FnOnce(),
) -> anyhow::Result<Option<(Vec<u8>, Turn)>> {
    let (text, file) = (Arc::default(), input.clone());
    let appender = Appender(Arc::downgrade(&text));
    let (mut reading, mut seen) = (spawn_blocking(move || appender.copy(&file)), 0);
    loop {
        if let Ok(read) = timeout(patience, &mut reading).await {
            read?.with_context(|| format!("cannot read {}", input.path.display()))?;
            return Ok(Some((std::mem::take(&mut text.lock()), turn)));
        }
        let length = text.lock().len();
        if std::mem::replace(&mut seen, length) == length {
            drop((text, turn));
            on_stall();
            return Ok(reading.await.map(|_| None)?);
        }
    }
}
