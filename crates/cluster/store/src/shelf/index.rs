//! Finds an entry's number from its key: a hash table of the newest, and sorted runs of the rest,
//! with a cache of the latest of those in front.
//!
//! Runs of like size are merged two at a time, a slice with each insertion, so that no insertion
//! waits long and a look-up meets only a few runs. Memory is bounded: old runs have no filter, and
//! few look-ups reach them.

use std::io;

use hashbrown::HashTable;
use regraft_check::Key;

use super::lately::Lately;
use super::run::{Item, Run, number_of, prefix_of};
use super::spill::Scratch;

/// How many items a merge moves for each one inserted.
const MERGE_PACE: usize = 32;
/// A merge goes on at every so many insertions.
const MERGE_STRIDE: u32 = 16;

pub struct Index {
    scratch: Scratch,
    newest: HashTable<Item>,
    newest_limit: usize,
    /// Every item that is in a run has been through here.
    lately: Lately,
    /// Oldest first.
    runs: Vec<Run>,
    merge: Option<Merge>,
}

/// The merging of the runs at `first` and after it, which serve look-ups until it ends.
struct Merge {
    first: usize,
    readers: [RunReader; 2],
    merged: Run,
}

#[derive(Default)]
struct RunReader {
    next_page: usize,
    /// What is left of the last pages, greatest first.
    items: Vec<Item>,
}

impl RunReader {
    const PAGES_AT_ONCE: usize = 32;

    fn peek(&mut self, run: &Run) -> io::Result<Option<Item>> {
        if self.items.is_empty() && self.next_page < run.pages() {
            let end = run.pages().min(self.next_page + Self::PAGES_AT_ONCE);
            self.items = run.read(self.next_page..end)?;
            self.items.reverse();
            self.next_page = end;
        }
        Ok(self.items.last().copied())
    }
}

fn key_prefix(key: &Key) -> u32 {
    u32::from_le_bytes([key[0], key[1], key[2], key[3]])
}

fn spread(prefix: u32) -> u64 {
    u64::from(prefix) << 32 | u64::from(prefix)
}

impl Index {
    /// An index that keeps about `cache_bytes` in memory.
    pub fn new(scratch: Scratch, cache_bytes: usize) -> Self {
        let items = cache_bytes / size_of::<Item>();
        Self {
            scratch,
            newest: HashTable::new(),
            // A hash table is full at seven eighths of a power of two.
            newest_limit: (items / 16 / 8 * 7).max(2),
            lately: Lately::new(items),
            runs: Vec::new(),
            merge: None,
        }
    }

    /// Files `number`, which is one more than the last.
    pub fn insert(&mut self, key: &Key, number: u32) -> io::Result<()> {
        let prefix = key_prefix(key);
        let item = u64::from(prefix) << 32 | u64::from(number);
        self.newest
            .insert_unique(spread(prefix), item, |&item| spread(prefix_of(item)));
        if self.newest.len() >= self.newest_limit {
            self.spill(number + 1)?;
        }
        if number.is_multiple_of(MERGE_STRIDE) {
            self.merge_a_slice()?;
        }
        Ok(())
    }

    /// The number that may be filed under `key` and that `confirm` accepts. Numbers before `first`
    /// need not be found.
    pub fn find(
        &self,
        key: &Key,
        first: u32,
        confirm: impl Fn(u32) -> io::Result<bool>,
    ) -> io::Result<Option<u32>> {
        let prefix = key_prefix(key);
        for &item in self.newest.iter_hash(spread(prefix)) {
            if prefix_of(item) == prefix && confirm(number_of(item))? {
                return Ok(Some(number_of(item)));
            }
        }
        if self.runs.last().is_none_or(|run| run.numbers.end <= first) {
            return Ok(None);
        }
        for number in self.lately.matches(prefix) {
            if confirm(number)? {
                return Ok(Some(number));
            }
        }
        let unseen = first..self.lately.complete_from(prefix);
        let meets =
            |run: &&Run| unseen.start.max(run.numbers.start) < unseen.end.min(run.numbers.end);
        for run in self.runs.iter().rev().filter(meets) {
            for number in run.matches(prefix)? {
                if confirm(number)? {
                    return Ok(Some(number));
                }
            }
        }
        Ok(None)
    }

    /// Loads what a look-up of `key` reads first into the processor's cache.
    pub fn warm(&self, key: &Key) -> u32 {
        self.lately.warm(key_prefix(key))
    }

    /// A number that is probably filed under `key`, found without the disk.
    pub fn guess(&self, key: &Key) -> Option<u32> {
        let prefix = key_prefix(key);
        let newest = self
            .newest
            .find(spread(prefix), |&item| prefix_of(item) == prefix);
        let newest = newest.copied().map(number_of);
        newest.or_else(|| self.lately.matches(prefix).next())
    }

    /// Makes a run of the newest items, the last of which has the number before `end`.
    fn spill(&mut self, end: u32) -> io::Result<()> {
        let mut items: Vec<Item> = self.newest.drain().collect();
        items.sort_unstable();
        self.lately.extend(&items);
        let mut run = self.new_run(end - items.len() as u32..end);
        items.into_iter().try_for_each(|item| run.push(item))?;
        self.runs.push(run.finish()?);
        self.plan_merge();
        Ok(())
    }

    /// Each run is at least twice the next, so those with a filter have a bounded size in all.
    fn new_run(&self, numbers: std::ops::Range<u32>) -> Run {
        let filtered = numbers.len() <= self.lately.capacity();
        Run::new(self.scratch.clone(), numbers, filtered)
    }

    fn plan_merge(&mut self) {
        let alike = |pair: &[Run]| pair[0].numbers.len() < 2 * pair[1].numbers.len();
        if self.merge.is_none()
            && let Some(first) = self.runs.windows(2).position(alike)
        {
            let numbers = self.runs[first].numbers.start..self.runs[first + 1].numbers.end;
            self.merge = Some(Merge {
                first,
                readers: Default::default(),
                merged: self.new_run(numbers),
            });
        }
    }

    fn merge_a_slice(&mut self) -> io::Result<()> {
        let Some(Merge {
            first,
            readers: [old, new],
            merged,
        }) = &mut self.merge
        else {
            return Ok(());
        };
        for _ in 0..MERGE_PACE * MERGE_STRIDE as usize {
            let least = match (
                old.peek(&self.runs[*first])?,
                new.peek(&self.runs[*first + 1])?,
            ) {
                (Some(a), Some(b)) if a > b => new.items.pop(),
                _ => old.items.pop().or_else(|| new.items.pop()),
            };
            match least {
                Some(item) => merged.push(item)?,
                None => return self.finish_merge(),
            }
        }
        Ok(())
    }

    fn finish_merge(&mut self) -> io::Result<()> {
        if let Some(Merge { first, merged, .. }) = self.merge.take() {
            self.runs.splice(first..first + 2, [merged.finish()?]);
            self.plan_merge();
        }
        Ok(())
    }
}
