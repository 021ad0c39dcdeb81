//! Files of frames that are never synced.

use std::io;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Mutex};

use crate::frame::{self, Frame, invalid};
use crate::{Allowance, Disk, File};

const WRITE_BYTES: usize = 128 << 10;

/// Hands out a replica's files other than its log, and counts their bytes.
#[derive(Clone)]
pub struct Scratch(Arc<(Mutex<Box<dyn Disk>>, AtomicU64)>, Allowance);

impl Scratch {
    /// For what a replica does not keep in its `memory`.
    pub fn new(disk: Box<dyn Disk>, memory: Allowance) -> Self {
        Self(Arc::new((Mutex::new(disk), AtomicU64::new(0))), memory)
    }

    pub fn memory(&self) -> &Allowance {
        &self.1
    }

    /// The size of all that is in use.
    pub fn bytes(&self) -> u64 {
        self.0.1.load(Ordering::Relaxed)
    }

    /// The file of that name, or a nameless one.
    pub fn file(&self, name: Option<&str>) -> io::Result<Box<dyn File>> {
        let mut disk = self.0.0.lock().expect("no holder panics");
        match name {
            Some(name) => disk.open(name),
            None => disk.scratch(),
        }
    }
}

/// A run of frames. Its file is opened at the first write, so a small group needs none.
pub struct Spill {
    scratch: Scratch,
    name: Option<&'static str>,
    file: Option<Box<dyn File>>,
    written: u64,
    pending: Vec<u8>,
}

impl Spill {
    /// An empty run. With a `name` it outlives the process, and replaces any earlier one.
    pub fn new(scratch: Scratch, name: Option<&'static str>) -> Self {
        Self {
            scratch,
            name,
            file: None,
            written: 0,
            pending: Vec::new(),
        }
    }

    /// Makes an empty run go on from the first `size` bytes of `file`.
    pub fn resume(&mut self, file: Box<dyn File>, size: u64) {
        self.file = Some(file);
        self.count(size);
    }

    /// Where the next frame will begin.
    pub fn size(&self) -> u64 {
        self.written + self.pending.len() as u64
    }

    pub fn push(&mut self, payload: &[u8]) -> io::Result<()> {
        let offset = self.size();
        frame::put(&mut self.pending, offset, payload);
        // Writes grow with the file, so a short one holds little back.
        if self.pending.len() >= WRITE_BYTES.min(self.written as usize / 16) {
            self.write()
        } else {
            Ok(())
        }
    }

    pub fn write(&mut self) -> io::Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(self.scratch.file(self.name)?),
        };
        let pending = std::mem::take(&mut self.pending);
        frame::cut(&mut **file, self.written)?;
        file.append(&pending)?;
        file.write_back();
        self.count(pending.len() as u64);
        Ok(())
    }

    /// The frame that fills `span`.
    pub fn read(&self, span: Range<u64>) -> io::Result<Frame> {
        Frame::check(span.start, self.bytes(span)?).ok_or_else(damaged)
    }

    /// Passes on the payloads of the frames that fill `span`. They must be written, and all but the
    /// last be `frame_bytes` long.
    pub fn read_even(
        &self,
        span: Range<u64>,
        frame_bytes: usize,
        mut take: impl FnMut(&[u8]),
    ) -> io::Result<()> {
        let offsets = span.clone().step_by(frame_bytes);
        for (offset, bytes) in offsets.zip(self.bytes(span)?.chunks(frame_bytes)) {
            take(frame::payload(offset, bytes).ok_or_else(damaged)?);
        }
        Ok(())
    }

    fn bytes(&self, span: Range<u64>) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; (span.end - span.start) as usize];
        match &self.file {
            Some(file) if span.start < self.written => file.read(span.start, &mut bytes)?,
            _ => self.pending.read(span.start - self.written, &mut bytes)?,
        }
        Ok(bytes)
    }

    fn count(&mut self, bytes: u64) {
        self.written += bytes;
        self.scratch.0.1.fetch_add(bytes, Ordering::Relaxed);
    }
}

fn damaged() -> io::Error {
    invalid("the index is damaged")
}

/// Keeps some of the frames that were read back from one [`Spill`].
pub struct Reread {
    /// Empty until the first read. With the bytes of all that are kept.
    slots: Mutex<(Vec<Option<Kept>>, usize)>,
    capacity: usize,
}

type Kept = (usize, Arc<Frame>);

impl Reread {
    /// Larger frames are not kept.
    const MAX_FRAME_BYTES: usize = 32 << 10;

    pub fn new(capacity: usize) -> Self {
        Self {
            slots: Mutex::default(),
            capacity,
        }
    }

    /// The frame that fills `span`, and has `place` frames before it.
    pub fn get(&self, spill: &Spill, place: usize, span: Range<u64>) -> io::Result<Arc<Frame>> {
        let (slots, bytes) = &mut *self.slots.lock().expect("no holder panics");
        slots.resize(self.capacity, None);
        let at = place % self.capacity;
        if let Some((_, frame)) = slots[at].as_ref().filter(|kept| kept.0 == place) {
            return Ok(frame.clone());
        }
        let frame = Arc::new(spill.read(span)?);
        if frame.payload().len() <= Self::MAX_FRAME_BYTES {
            // A scan would else bring back all that was spilled for want of memory.
            if !spill.scratch.memory().may_cache(*bytes as u64) {
                slots.fill(None);
                *bytes = 0;
            }
            let old = slots[at].replace((place, frame.clone()));
            *bytes += frame.payload().len();
            *bytes -= old.map_or(0, |(_, old)| old.payload().len());
        }
        Ok(frame)
    }
}

impl Drop for Spill {
    fn drop(&mut self) {
        self.scratch.0.1.fetch_sub(self.written, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryDisk;
    use crate::shelf::tests::Free;

    #[test]
    fn a_scan_keeps_little_of_what_it_reads_on_a_node_that_has_little_memory_free() {
        for (free_mib, kept_counts) in [(4_096, 500..501), (0, 1..54)] {
            let memory = Allowance(Some(Arc::new(Free(free_mib << 20))));
            let mut spill = Spill::new(Scratch::new(Box::new(MemoryDisk), memory), None);
            let reread = Reread::new(1_024);
            let mut pass = |place| {
                let start = spill.size();
                spill.push(&[7; 20_000]).unwrap();
                reread.get(&spill, place, start..spill.size()).unwrap()
            };
            let frames = Vec::from_iter((0..500).map(&mut pass));
            let kept = frames.iter().filter(|it| Arc::strong_count(it) > 1);
            assert!(kept_counts.contains(&kept.count()), "{free_mib}");
        }
    }
}
