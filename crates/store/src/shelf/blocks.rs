//! A stack's entries, packed into blocks of a few kilobytes.
//!
//! A closed block is its entries (each a key, then its bytes), the start of each in two bytes, and
//! their count in two more.

use std::collections::VecDeque;
use std::io;
use std::ops::{Deref, Range};
use std::sync::{Arc, Mutex};

use regraft_check::Key;

use super::spill::{Scratch, Spill};

/// A block is closed once it holds this much.
const BLOCK_BYTES: usize = 2048;

/// How many blocks that were read back are kept, for scans and for repeated reads.
const REREAD_BLOCKS: usize = 1024;

type Reread = Vec<Option<(usize, Arc<Vec<u8>>)>>;

/// An entry's bytes.
pub struct Bytes<'a>(Source<'a>);

enum Source<'a> {
    Recent(&'a [u8]),
    Reread(Arc<Vec<u8>>, Range<usize>),
}

impl Deref for Bytes<'_> {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Source::Recent(bytes) => bytes,
            Source::Reread(block, range) => &block[range.clone()],
        }
    }
}

pub struct Blocks {
    /// The number of the first entry of each closed block, and last of the open one.
    firsts: Vec<u32>,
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
    pub fn new(scratch: Scratch, cache_bytes: usize) -> Self {
        Self {
            firsts: vec![0],
            offsets: vec![0],
            spill: Spill::new(scratch),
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

    pub fn entry(&self, number: u32) -> io::Result<(Key, Bytes<'_>)> {
        let bytes = if let Some(place) = number.checked_sub(self.first_open()) {
            let start = |place: usize| self.open_starts.get(place).map(|&at| usize::from(at));
            let end = start(place as usize + 1).unwrap_or(self.open.len());
            &self.open[usize::from(self.open_starts[place as usize])..end]
        } else {
            let block = self.firsts.partition_point(|&first| first <= number) - 1;
            let place = (number - self.firsts[block]) as usize;
            let Some(recent) = block.checked_sub(self.offsets.len() - 1) else {
                let block = self.read(block)?;
                let span = locate(&block, place);
                let key = split(&block[span.clone()]).0;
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

    fn close(&mut self) {
        self.firsts.push(self.count());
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

    fn read(&self, block: usize) -> io::Result<Arc<Vec<u8>>> {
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
        if bytes.len() <= 16 * BLOCK_BYTES {
            *slot = Some((block, bytes.clone()));
        }
        Ok(bytes)
    }
}

/// Where a closed block holds the entry at `place`.
fn locate(block: &[u8], place: usize) -> Range<usize> {
    let number = |at: usize| usize::from(u16::from_le_bytes([block[at], block[at + 1]]));
    let count = number(block.len() - 2);
    let table = block.len() - 2 * (count + 1);
    let start = |place| {
        if place < count {
            number(table + 2 * place)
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
