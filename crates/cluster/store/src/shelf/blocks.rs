//! A stack's entries, packed into blocks of a few kilobytes.
//!
//! A closed block is its entries (each a key, then its bytes), the start of each in two bytes, and
//! their count in two more. A block with no entries is a bookmark, and holds its owner's bytes. In a
//! lasting file, a [stamp](Seal::stamp) stands before them.

use std::collections::VecDeque;
use std::io;
use std::ops::{Deref, Range};
use std::sync::Arc;

use regraft_check::Key;

use super::directory::Directory;
use super::seal::Seal;
use super::spill::{Reread, Scratch, Spill};
use crate::frame::Frame;
use crate::{Allowance, File};

/// A block is closed once it holds this much.
const BLOCK_BYTES: usize = 2048;

/// How many blocks that were read back are kept, for scans and for repeated reads.
const REREAD_BLOCKS: usize = 1024;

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

/// A closed block in memory.
struct Recent {
    bytes: Box<[u8]>,
    count: u16,
}

/// Where an entry is in memory: its block, counted with wrapping, and its bytes there.
#[derive(Clone, Copy)]
struct Spot {
    block: u32,
    start: u16,
    /// [`TO_THE_END`] for one that is too long to say, and so is the last of a closed block.
    end: u16,
}

const TO_THE_END: u16 = u16::MAX;

pub struct Blocks {
    spill: Spill,
    /// Of the blocks on disk, if their file outlives the process.
    seal: Option<Seal>,
    directory: Directory,
    reread: Reread,
    /// How many entries and, with wrapping, how many blocks are on disk.
    spilled: (u32, u32),
    /// The closed blocks that follow those on disk.
    recent: VecDeque<Recent>,
    recent_bytes: usize,
    /// The most that those take, where memory is ample.
    cache_bytes: usize,
    memory: Allowance,
    open: Vec<u8>,
    open_starts: Vec<u16>,
    /// For each entry that is not on disk.
    spots: VecDeque<Spot>,
}

impl Blocks {
    /// An empty list. With a name and a seal, its file outlives the process.
    pub fn new(
        scratch: &Scratch,
        lasting: Option<(&'static str, Seal)>,
        cache_bytes: usize,
    ) -> Self {
        let (name, seal) = lasting.unzip();
        Self {
            spill: Spill::new(scratch.clone(), name),
            seal,
            directory: Directory::new(scratch.clone()),
            reread: Reread::new(REREAD_BLOCKS),
            spilled: (0, 0),
            recent: VecDeque::new(),
            recent_bytes: 0,
            cache_bytes,
            memory: scratch.memory().clone(),
            open: Vec::new(),
            open_starts: Vec::new(),
            spots: VecDeque::new(),
        }
    }

    pub fn count(&self) -> u32 {
        self.spilled.0 + self.spots.len() as u32
    }

    pub fn file_bytes(&self) -> u64 {
        self.spill.size()
    }

    pub fn push(&mut self, key: Key, bytes: &[u8]) -> io::Result<()> {
        let start = self.open.len() as u16;
        self.open_starts.push(start);
        self.open.extend_from_slice(&key);
        self.open.extend_from_slice(bytes);
        self.spots.push_back(Spot {
            block: self.spilled.1.wrapping_add(self.recent.len() as u32),
            start,
            end: self.open.len().try_into().unwrap_or(TO_THE_END),
        });
        let has_grown = self.open.len() >= BLOCK_BYTES;
        if has_grown {
            self.close();
        }
        while self.recent_bytes > self.cache_bytes
            || has_grown && !self.memory.may_cache(self.recent_bytes as u64)
        {
            let Recent { bytes, count } = self
                .recent
                .pop_front()
                .expect("the bytes are in some block");
            self.recent_bytes -= bytes.len();
            self.seal.iter_mut().for_each(|seal| seal.pass(&bytes));
            match self.seal.filter(|_| count == 0) {
                Some(seal) => self.spill.push(&[&seal.stamp(), &bytes[..]].concat())?,
                None => self.spill.push(&bytes)?,
            }
            self.spots.drain(..usize::from(count));
            self.note_spilled(self.spilled.0 + u32::from(count), self.spill.size())?;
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

    /// Fills an empty list from `file`, up to the last of the bookmarks that bear its seal and that
    /// `accept` takes one after another. Each entry's key and number go to `index`.
    pub fn resume(
        &mut self,
        file: Box<dyn File>,
        mut accept: impl FnMut(&[u8]) -> io::Result<bool>,
        mut index: impl FnMut(&Key, u32) -> io::Result<()>,
    ) -> io::Result<()> {
        // The keys since the last bookmark; and for each block since, its end in those and in the file.
        let (mut keys, mut ends, mut offset) = (Vec::new(), Vec::new(), 0);
        let mut accepted = 0;
        let mut seal = self.seal.expect("only a lasting list is resumed");
        while let Some(frame) = Frame::read(&*file, &mut offset)? {
            let block = frame.payload();
            let Some(count) = read_keys(block, &mut keys) else {
                break;
            };
            ends.push((keys.len() as u32, offset));
            if count > 0 {
                seal.pass(block);
                continue;
            }
            let Some((stamp, bookmark)) = block.split_first_chunk() else {
                break;
            };
            seal.pass(bookmark);
            if *stamp != seal.stamp() || !accept(&bookmark[..bookmark.len() - 2])? {
                break;
            }
            let first = self.count();
            keys.drain(..)
                .zip(first..)
                .try_for_each(|(key, number)| index(&key, number))?;
            for (keys, end) in ends.drain(..) {
                self.note_spilled(first + keys, end)?;
            }
            (accepted, self.seal) = (offset, Some(seal));
        }
        self.spill.resume(file, accepted);
        Ok(())
    }

    pub fn entry(&self, number: u32) -> io::Result<(Key, Bytes<'_>)> {
        if let Some(entry) = self.in_memory(number) {
            let (key, bytes) = split(entry);
            return Ok((key, Bytes(Source::Recent(bytes))));
        }
        let found = self.directory.find(number)?;
        let block = self.reread.get(&self.spill, found.block, found.span)?;
        let span = locate(block.payload(), (number - found.first) as usize);
        let key = split(&block.payload()[span.clone()]).0;
        let bytes = Source::Reread(block, span.start + key.len()..span.end);
        Ok((key, Bytes(bytes)))
    }

    /// Loads entries into the processor's cache, a step for all of them at a time, so that their
    /// misses overlap.
    pub fn warm(&self, numbers: &[u32]) {
        let spots = numbers.iter().filter_map(|&number| self.spot(number));
        std::hint::black_box(spots.fold(0, |sum, spot| sum ^ spot.block));
        let entries = numbers.iter().filter_map(|&number| self.in_memory(number));
        let ends = entries.map(|entry| entry[0] ^ entry[entry.len() - 1]);
        std::hint::black_box(ends.fold(0, |sum, ends| sum ^ ends));
    }

    fn spot(&self, number: u32) -> Option<&Spot> {
        self.spots.get(number.checked_sub(self.spilled.0)? as usize)
    }

    /// An entry's key and bytes, unless they are on disk.
    #[inline]
    fn in_memory(&self, number: u32) -> Option<&[u8]> {
        let spot = self.spot(number)?;
        let block = self
            .recent
            .get(spot.block.wrapping_sub(self.spilled.1) as usize);
        Some(match block {
            Some(block) if spot.end == TO_THE_END => {
                &block.bytes[locate(&block.bytes, usize::from(block.count) - 1)]
            }
            Some(block) => &block.bytes[spot.start.into()..spot.end.into()],
            None => &self.open[spot.start.into()..spot.end.into()],
        })
    }

    /// Notes one more block on disk, by the entry and the offset that follow it.
    fn note_spilled(&mut self, next: u32, end: u64) -> io::Result<()> {
        self.spilled = (next, self.spilled.1.wrapping_add(1));
        self.directory.push(next, end)
    }

    fn close(&mut self) {
        let count = self.open_starts.len() as u16;
        self.open.extend(
            self.open_starts
                .drain(..)
                .chain([count])
                .flat_map(u16::to_le_bytes),
        );
        self.recent_bytes += self.open.len();
        let bytes = self.open[..].into();
        self.recent.push_back(Recent { bytes, count });
        self.open.clear();
        self.open.shrink_to(2 * BLOCK_BYTES);
    }
}

fn short(block: &[u8], at: usize) -> usize {
    usize::from(u16::from_le_bytes([block[at], block[at + 1]]))
}

/// How many entries a closed block holds.
fn count(block: &[u8]) -> usize {
    short(block, block.len() - 2)
}

/// Adds the keys of `block` to `keys`, and tells how many they are. It may be any bytes at all.
fn read_keys(block: &[u8], keys: &mut Vec<Key>) -> Option<usize> {
    let (rest, &count) = block.split_last_chunk()?;
    let count = usize::from(u16::from_le_bytes(count));
    let (entries, starts) = rest.split_at(rest.len().checked_sub(2 * count)?);
    for &start in starts.as_chunks().0 {
        let entry = entries.get(u16::from_le_bytes(start).into()..)?;
        keys.push(*entry.first_chunk()?);
    }
    Some(count)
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
