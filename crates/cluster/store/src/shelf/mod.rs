//! Append-only tables that keep their newest part in memory and the rest on disk.
//!
//! These files are an index of the log and can be built again from it, so they are never synced.
//! They are checksummed all the same: a flipped bit must not change what a check decides.

mod blocks;
mod directory;
mod index;
mod lately;
mod run;
mod seal;
mod spill;

use std::io;
use std::sync::Mutex;

use regraft_check::{Key, Shelf, Table};

use blocks::Blocks;
use blocks::Bytes;
use index::Index;
use seal::Seal;
pub(crate) use spill::Scratch;

/// The file that keeps the diffs from one start to the next.
const DIFFS_FILE: &str = "index";

/// A list of byte strings, each also filed under its content hash.
pub(crate) struct Stack {
    blocks: Blocks,
    index: Index,
}

impl Stack {
    /// A list that keeps about `cache_bytes` of entries in memory, and half as much to find them.
    pub fn new(scratch: &Scratch, cache_bytes: usize) -> Self {
        Self::on(scratch, None, cache_bytes)
    }

    /// The same, in the one file that the next start can [resume](Stack::resume), if it has this `secret`.
    pub fn lasting(scratch: &Scratch, cache_bytes: usize, secret: [u8; 16]) -> Self {
        Self::on(scratch, Some((DIFFS_FILE, Seal::new(secret))), cache_bytes)
    }

    fn on(scratch: &Scratch, lasting: Option<(&'static str, Seal)>, cache_bytes: usize) -> Self {
        Self {
            blocks: Blocks::new(scratch, lasting, cache_bytes),
            index: Index::new(scratch.clone(), cache_bytes / 4),
        }
    }

    /// Fills a new lasting list with what the last start left, as far as `accept` takes its bookmarks.
    pub fn resume(
        &mut self,
        scratch: &Scratch,
        accept: impl FnMut(&[u8]) -> io::Result<bool>,
    ) -> io::Result<()> {
        let file = scratch.file(Some(DIFFS_FILE))?;
        self.blocks
            .resume(file, accept, |key, number| self.index.insert(key, number))
    }

    pub fn count(&self) -> u32 {
        self.blocks.count()
    }

    pub fn push(&mut self, key: Key, bytes: &[u8]) -> io::Result<()> {
        self.index.insert(&key, self.count())?;
        self.blocks.push(key, bytes)
    }

    pub fn find(&self, key: &Key) -> io::Result<Option<u32>> {
        self.find_from(key, 0)
    }

    fn find_from(&self, key: &Key, first: u32) -> io::Result<Option<u32>> {
        self.index
            .find(key, first, |number| Ok(self.entry(number)?.0 == *key))
    }

    /// Loads what finding `keys` will read into the processor's cache.
    fn warm(&self, keys: &[Key]) {
        std::hint::black_box(keys.iter().fold(0, |sum, key| sum ^ self.index.warm(key)));
        let numbers: Vec<_> = keys
            .iter()
            .filter_map(|key| self.index.guess(key))
            .collect();
        self.blocks.warm(&numbers);
    }

    pub fn entry(&self, number: u32) -> io::Result<(Key, Bytes<'_>)> {
        self.blocks.entry(number)
    }
}

/// A ledger's shelf with bounded memory.
pub(crate) struct DiskShelf {
    /// By [`Table`].
    stacks: [Stack; 2],
    /// What to put in front of the next diff. A ledger lends its shelf only for reading.
    bookmark: Mutex<Option<Vec<u8>>>,
}

impl DiskShelf {
    pub fn new(diffs: Stack, rewrites: Stack) -> Self {
        Self {
            stacks: [diffs, rewrites],
            bookmark: Mutex::default(),
        }
    }

    /// Makes it quicker to find some entries, by letting the processor's cache misses overlap.
    pub fn warm(&self, table: Table, keys: &[Key]) {
        self.stacks[table as usize].warm(keys);
    }

    /// The size of the file that outlives the shelf.
    pub fn lasting_bytes(&self) -> u64 {
        self.stacks[Table::Diffs as usize].blocks.file_bytes()
    }

    /// Puts a bookmark after the diffs so far.
    pub fn bookmark(&self, bytes: Vec<u8>) {
        *self.bookmark.lock().expect("no holder panics") = Some(bytes);
    }
}

impl Shelf for DiskShelf {
    type Bytes<'a> = Bytes<'a>;

    fn count(&self, table: Table) -> u32 {
        self.stacks[table as usize].count()
    }

    fn push(&mut self, table: Table, key: Key, entry: &[u8]) -> io::Result<()> {
        let bookmark = self.bookmark.get_mut().expect("no holder panics");
        if let Some(bytes) = bookmark.take_if(|_| table == Table::Diffs) {
            self.stacks[table as usize].blocks.bookmark(&bytes);
        }
        self.stacks[table as usize].push(key, entry)
    }

    fn find(&self, table: Table, key: &Key) -> io::Result<Option<u32>> {
        self.stacks[table as usize].find(key)
    }

    fn find_from(&self, table: Table, key: &Key, first: u32) -> io::Result<Option<u32>> {
        self.stacks[table as usize].find_from(key, first)
    }

    fn entry(&self, table: Table, number: u32) -> io::Result<(Key, Bytes<'_>)> {
        self.stacks[table as usize].entry(number)
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use regraft_diff::content_hash;

    use super::*;
    use crate::{Allowance, Memory, MemoryDisk, Reservation};

    fn key(number: u32) -> Key {
        let mut key = content_hash(0, &number.to_le_bytes());
        // Every eighth key starts alike, so that the index's short hashes collide across pages.
        if number.is_multiple_of(8) && number < 4_000 {
            key[..4].fill(0x80);
        }
        key
    }

    fn bytes(number: u32) -> Vec<u8> {
        vec![
            number as u8;
            if number % 997 == 5 {
                70_000
            } else {
                number as usize % 90
            }
        ]
    }

    #[derive(Debug)]
    pub(super) struct Free(pub u64);

    impl Memory for Free {
        fn reserve(&self, _: u64) -> Option<Reservation> {
            None
        }

        fn cache_bytes(&self) -> u64 {
            self.0 / 32
        }
    }

    #[test]
    fn a_stack_caches_less_on_a_node_that_has_little_memory_free() {
        for (free_mib, disk_mib) in [(4_096, 0..1), (64, 12..16), (0, 13..16)] {
            let memory = Allowance(Some(Arc::new(Free(free_mib << 20))));
            let scratch = Scratch::new(Box::new(MemoryDisk), memory);
            let mut stack = Stack::new(&scratch, 64 << 20);
            (0..16_000).for_each(|number| stack.push(key(number), &[7; 1_000]).unwrap());
            assert!(disk_mib.contains(&(scratch.bytes() >> 20)), "{free_mib}");
            assert_eq!(*stack.entry(0).unwrap().1, [7; 1_000]);
        }
    }

    #[test]
    fn a_stack_far_larger_than_its_cache_finds_everything_and_nothing_else() {
        let scratch = Scratch::new(Box::new(MemoryDisk), Allowance::default());
        let mut stack = Stack::new(&scratch, 16 << 10);
        for number in 0..30_000 {
            assert_eq!(stack.find(&key(number)).unwrap(), None);
            stack.push(key(number), &bytes(number)).unwrap();
            for earlier in [number, number / 2, number / 7] {
                assert_eq!(stack.find(&key(earlier)).unwrap(), Some(earlier));
                let bounded = stack.find_from(&key(earlier), earlier);
                assert_eq!(bounded.unwrap(), Some(earlier));
            }
        }
        for number in 0..30_000 {
            let (found, entry) = stack.entry(number).unwrap();
            assert_eq!((found, &*entry), (key(number), &bytes(number)[..]));
        }
        assert!(scratch.bytes() > 3_000_000, "most of it is on disk");
    }
}
