//! Checksummed pieces in scratch files.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use crate::log::{checksum, invalid};
use crate::{Disk, File};

/// What the checksum adds to each piece.
pub const CHECKSUM_BYTES: usize = 4;

const WRITE_BYTES: usize = 128 << 10;

/// Hands out a replica's scratch files, and counts their bytes.
#[derive(Clone)]
pub struct Scratch(Arc<(Mutex<Box<dyn Disk>>, AtomicU64)>);

impl Scratch {
    pub fn new(disk: Box<dyn Disk>) -> Self {
        Self(Arc::new((Mutex::new(disk), AtomicU64::new(0))))
    }

    /// The size of all open scratch files.
    pub fn bytes(&self) -> u64 {
        self.0.1.load(Ordering::Relaxed)
    }
}

/// A run of pieces. Its file is made at the first write, so a small group needs none.
pub struct Spill {
    scratch: Scratch,
    file: Option<Box<dyn File>>,
    written: u64,
    pending: Vec<u8>,
}

impl Spill {
    pub fn new(scratch: Scratch) -> Self {
        Self {
            scratch,
            file: None,
            written: 0,
            pending: Vec::new(),
        }
    }

    /// Where the next piece will begin.
    pub fn size(&self) -> u64 {
        self.written + self.pending.len() as u64
    }

    pub fn push(&mut self, piece: &[u8]) -> io::Result<()> {
        let sum = checksum(self.size(), piece);
        self.pending.extend_from_slice(piece);
        self.pending.extend(sum.to_le_bytes());
        if self.pending.len() >= WRITE_BYTES {
            self.write()
        } else {
            Ok(())
        }
    }

    pub fn write(&mut self) -> io::Result<()> {
        let (disk, total) = &*self.scratch.0;
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(disk.lock().expect("no holder panics").scratch()?),
        };
        let pending = std::mem::take(&mut self.pending);
        file.append(&pending)?;
        self.written += pending.len() as u64;
        total.fetch_add(pending.len() as u64, Ordering::Relaxed);
        Ok(())
    }

    /// The piece that fills `span` together with its checksum.
    pub fn read(&self, span: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (span.end - span.start) as usize];
        match &self.file {
            Some(file) if span.start < self.written => file.read(span.start, &mut bytes)?,
            _ => self.pending.read(span.start - self.written, &mut bytes)?,
        }
        let (piece, sum) = bytes
            .split_last_chunk()
            .expect("a piece ends in its checksum");
        if checksum(span.start, piece) != u32::from_le_bytes(*sum) {
            return Err(invalid("the index is damaged"));
        }
        bytes.truncate(bytes.len() - CHECKSUM_BYTES);
        Ok(bytes)
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        self.scratch.0.1.fetch_sub(self.written, Ordering::Relaxed);
    }
}
