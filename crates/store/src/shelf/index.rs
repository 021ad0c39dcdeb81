//! Finds an entry's number from its key: a hash table of the newest, and sorted runs of the rest.
//!
//! Runs of like size are merged two at a time, a slice with each insertion, so that no insertion
//! waits long and a look-up meets only a few runs.

use std::io;

use hashbrown::HashTable;
use regraft_check::Key;

use super::run::{Item, Run, prefix_of};
use super::spill::Scratch;

/// How many items a merge moves for each one inserted.
const MERGE_PACE: usize = 48;

pub struct Index {
    scratch: Scratch,
    newest: HashTable<Item>,
    newest_limit: usize,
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
    /// What is left of the last page, greatest first.
    items: Vec<Item>,
}

impl RunReader {
    fn peek(&mut self, run: &Run) -> io::Result<Option<Item>> {
        if self.items.is_empty() && self.next_page < run.pages() {
            self.items = run.page(self.next_page)?;
            self.items.reverse();
            self.next_page += 1;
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
    pub fn new(scratch: Scratch, newest_limit: usize) -> Self {
        Self {
            scratch,
            newest: HashTable::new(),
            newest_limit,
            runs: Vec::new(),
            merge: None,
        }
    }

    pub fn insert(&mut self, key: &Key, number: u32) -> io::Result<()> {
        let prefix = key_prefix(key);
        let item = u64::from(prefix) << 32 | u64::from(number);
        self.newest
            .insert_unique(spread(prefix), item, |&item| spread(prefix_of(item)));
        if self.newest.len() >= self.newest_limit {
            self.spill()?;
        }
        self.merge_a_slice()
    }

    /// The number that may be filed under `key` and that `confirm` accepts.
    pub fn find(
        &self,
        key: &Key,
        confirm: impl Fn(u32) -> io::Result<bool>,
    ) -> io::Result<Option<u32>> {
        let prefix = key_prefix(key);
        for &item in self.newest.iter_hash(spread(prefix)) {
            if prefix_of(item) == prefix && confirm(item as u32)? {
                return Ok(Some(item as u32));
            }
        }
        for run in self.runs.iter().rev().filter(|run| run.may_hold(prefix)) {
            for item in run.matches(prefix)? {
                if confirm(item as u32)? {
                    return Ok(Some(item as u32));
                }
            }
        }
        Ok(None)
    }

    fn spill(&mut self) -> io::Result<()> {
        let mut items: Vec<Item> = self.newest.drain().collect();
        items.sort_unstable();
        let mut run = Run::new(self.scratch.clone(), items.len());
        items.into_iter().try_for_each(|item| run.push(item))?;
        self.runs.push(run.finish()?);
        self.plan_merge();
        Ok(())
    }

    fn plan_merge(&mut self) {
        let alike = |pair: &[Run]| pair[0].len() < 2 * pair[1].len();
        if self.merge.is_none()
            && let Some(first) = self.runs.windows(2).position(alike)
        {
            let capacity = self.runs[first].len() + self.runs[first + 1].len();
            let merged = Run::new(self.scratch.clone(), capacity);
            self.merge = Some(Merge {
                first,
                readers: Default::default(),
                merged,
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
        for _ in 0..MERGE_PACE {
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
