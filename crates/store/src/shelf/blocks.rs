//! A stack's entries, packed into blocks of a few kilobytes.
//!
//! A closed block is its entries (each a key, then its bytes), the start of each in two bytes, and
//! their count in two more. A block with no entries is a bookmark, and holds its owner's bytes.

use std::collections::VecDeque;
use std::io;
use std::ops::{Deref, Range};
use std::sync::{Arc, Mutex};

use regraft_check::Key;

use super::spill::Spill;
use crate::File;
use crate::frame::Frame;

/// A block is closed once it holds this much.
const BLOCK_BYTES: usize = 2048;

/// How many blocks that were read back are kept, for scans and for repeated reads.
const REREAD_BLOCKS: usize = 1024;

const HINT_GAP: u32 = 32;

type Reread = Vec<Option<(usize, Arc<Frame>)>>;

/// An entry's bytes.
pub struct Bytes<'a>(Source<'a>);

enum Source<'a> {
    Recent(&'a [u8]),
    Reread(Arc<Frame>, Range<usize>),
}

impl Deref for Bytes<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Source::Recent(bytes) => bytes,
            Source::Reread(block, range) => &block.payload()[range.clone()],
        }
    }
}

pub struct Blocks {
    /// The number of the first entry of each closed block, and last of the open one.
    firsts: Vec<u32>,
    /// The block of every [`HINT_GAP`]th entry that is in a closed one.
    hints: Vec<u32>,
    /// Where each block on disk begins, and last where the next will.
    offsets: Vec<u64>,
    spill: Spill,
    /// The closed blocks that follow those on disk.
    recent: VecDeque<Box<[u8]>>,
    recent_bytes: usize,
    cache_bytes: usize,
    open: Vec<u8>,
    open_starts: Vec<u16>,
    reread: Mutex<Reread>,
}

impl Blocks {
    pub fn new(spill: Spill, cache_bytes: usize) -> Self {
        Self {
            firsts: vec![0],
            offsets: vec![0],
            spill,
            hints: Vec::new(),
            recent: VecDeque::new(),
            recent_bytes: 0,
            cache_bytes,
            open: Vec::new(),
            open_starts: Vec::new(),
            reread: Mutex::default(),
        }
    }

    pub fn count(&self) -> u32 {
        self.first_open() + self.open_starts.len() as u32
    }

    pub fn push(&mut self, key: Key, bytes: &[u8]) -> io::Result<()> {
        self.open_starts.push(self.open.len() as u16);
        self.open.extend_from_slice(&key);
        self.open.extend_from_slice(bytes);
        if self.open.len() >= BLOCK_BYTES {
            self.close();
        }
        while self.recent_bytes > self.cache_bytes {
            let block = self
                .recent
                .pop_front()
                .expect("the bytes are in some block");
            self.recent_bytes -= block.len();
            self.spill.push(&block)?;
            self.offsets.push(self.spill.size());
        }
        Ok(())
    }

    /// Puts a bookmark after the entries so far.
    pub fn bookmark(&mut self, bytes: &[u8]) {
        if !self.open.is_empty() {
            self.close();
        }
        self.open.extend_from_slice(bytes);
        self.close();
    }

    /// Fills an empty list from `file`, up to the last of the bookmarks that `accept` takes one after
    /// another. Each entry's key and number go to `index`.
    pub fn resume(
        &mut self,
        file: Box<dyn File>,
        mut accept: impl FnMut(&[u8]) -> io::Result<bool>,
        mut index: impl FnMut(&Key, u32) -> io::Result<()>,
    ) -> io::Result<()> {
        // The keys since the last bookmark; and for each block since, its end in those and in the file.
        let (mut keys, mut ends, mut offset) = (Vec::new(), Vec::new(), 0);
        while let Some(frame) = Frame::read(&*file, &mut offset)? {
            let (block, count) = (frame.payload(), count(frame.payload()));
            keys.extend((0..count).map(|place| split(&block[locate(block, place)]).0));
            ends.push((keys.len() as u32, offset));
            if count > 0 {
                continue;
            }
            if !accept(&block[..block.len() - 2])? {
                break;
            }
            let first = self.count();
            keys.drain(..)
                .zip(first..)
                .try_for_each(|(key, number)| index(&key, number))?;
            for (keys, end) in ends.drain(..) {
                self.note_closed(first + keys);
                self.offsets.push(end);
            }
        }
        self.spill
            .resume(file, self.offsets[self.offsets.len() - 1]);
        Ok(())
    }

    pub fn entry(&self, number: u32) -> io::Result<(Key, Bytes<'_>)> {
        let bytes = if let Some(place) = number.checked_sub(self.first_open()) {
            let start = |place: usize| self.open_starts.get(place).map(|&at| usize::from(at));
            let end = start(place as usize + 1).unwrap_or(self.open.len());
            &self.open[usize::from(self.open_starts[place as usize])..end]
        } else {
            let mut block = self.hints[(number / HINT_GAP) as usize] as usize;
            while self.firsts[block + 1] <= number {
                block += 1;
            }
            let place = (number - self.firsts[block]) as usize;
            let Some(recent) = block.checked_sub(self.offsets.len() - 1) else {
                let block = self.read(block)?;
                let span = locate(block.payload(), place);
                let key = split(&block.payload()[span.clone()]).0;
                return Ok((
                    key,
                    Bytes(Source::Reread(block, span.start + key.len()..span.end)),
                ));
            };
            &self.recent[recent][locate(&self.recent[recent], place)]
        };
        let (key, bytes) = split(bytes);
        Ok((key, Bytes(Source::Recent(bytes))))
    }

    fn first_open(&self) -> u32 {
        self.firsts[self.firsts.len() - 1]
    }

    /// Notes that one more block is closed, and that the entry after it has the number `next`.
    fn note_closed(&mut self, next: u32) {
        self.hints.resize(
            next.div_ceil(HINT_GAP) as usize,
            self.firsts.len() as u32 - 1,
        );
        self.firsts.push(next);
    }

    fn close(&mut self) {
        self.note_closed(self.count());
        let count = self.open_starts.len() as u16;
        self.open.extend(
            self.open_starts
                .drain(..)
                .chain([count])
                .flat_map(u16::to_le_bytes),
        );
        self.recent_bytes += self.open.len();
        self.recent.push_back(self.open[..].into());
        self.open.clear();
        self.open.shrink_to(2 * BLOCK_BYTES);
    }

    fn read(&self, block: usize) -> io::Result<Arc<Frame>> {
        let mut reread = self.reread.lock().expect("no holder panics");
        reread.resize(REREAD_BLOCKS, None);
        let slot = &mut reread[block % REREAD_BLOCKS];
        if let Some((_, bytes)) = slot.as_ref().filter(|kept| kept.0 == block) {
            return Ok(bytes.clone());
        }
        let bytes = Arc::new(
            self.spill
                .read(self.offsets[block]..self.offsets[block + 1])?,
        );
        if bytes.payload().len() <= 16 * BLOCK_BYTES {
            *slot = Some((block, bytes.clone()));
        }
        Ok(bytes)
    }
}

fn short(block: &[u8], at: usize) -> usize {
    usize::from(u16::from_le_bytes([block[at], block[at + 1]]))
}

/// How many entries a closed block holds.
fn count(block: &[u8]) -> usize {
    short(block, block.len() - 2)
}

/// Where a closed block holds the entry at `place`.
fn locate(block: &[u8], place: usize) -> Range<usize> {
    let count = count(block);
    let table = block.len() - 2 * (count + 1);
    let start = |place| {
        if place < count {
            short(block, table + 2 * place)
        } else {
            table
        }
    };
    start(place)..start(place + 1)
}

fn split(entry: &[u8]) -> (Key, &[u8]) {
    let (key, bytes) = entry
        .split_first_chunk()
        .expect("an entry starts with its key");
    (*key, bytes)
}
