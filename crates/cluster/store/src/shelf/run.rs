//! A sorted run of index items on disk. Memory holds a bounded list of fences, between which a page
//! is found by interpolation, and for a small run a Bloom filter.

use std::io;
use std::ops::Range;

use super::spill::{Scratch, Spill};
use crate::frame::HEADER_BYTES;

/// The first four bytes of an entry's key in the high half, and the entry's number in the low.
pub type Item = u64;

const PAGE_ITEMS: usize = 128;
const PAGE_BYTES: usize = PAGE_ITEMS * size_of::<Item>() + HEADER_BYTES;

/// With five bits set for each item, about one absent key in sixty passes the filter.
const ITEMS_PER_FILTER_WORD: usize = 6;

/// Keys are hashes, so in a run of a hundred million this many put most guesses on the right page.
const MAX_FENCES: usize = if cfg!(test) { 16 } else { 32 << 10 };

pub fn prefix_of(item: Item) -> u32 {
    (item >> 32) as u32
}

pub fn number_of(item: Item) -> u32 {
    item as u32
}

pub struct Run {
    /// It has one item for each of these.
    pub numbers: Range<u32>,
    spill: Spill,
    /// The prefix of the first item of every `stride`th page.
    fences: Vec<u32>,
    stride: usize,
    /// Empty if it has none.
    filter: Vec<u64>,
    /// Items that do not fill a page yet.
    open: Vec<[u8; 8]>,
    pages: usize,
}

impl Run {
    /// An empty run, to be given an item for each of `numbers`.
    pub fn new(scratch: Scratch, numbers: Range<u32>, filtered: bool) -> Self {
        let words = usize::from(filtered) * (numbers.len() / ITEMS_PER_FILTER_WORD + 1);
        Self {
            spill: Spill::new(scratch, None),
            fences: Vec::new(),
            stride: numbers.len() / (PAGE_ITEMS * MAX_FENCES) + 1,
            filter: vec![0; words],
            open: Vec::new(),
            pages: 0,
            numbers,
        }
    }

    pub fn pages(&self) -> usize {
        self.pages
    }

    /// Adds an item that is greater than all before it.
    pub fn push(&mut self, item: Item) -> io::Result<()> {
        if !self.filter.is_empty() {
            let (word, bits) = self.filter_bits(prefix_of(item));
            self.filter[word] |= bits;
        }
        self.open.push(item.to_le_bytes());
        if self.open.len() == PAGE_ITEMS {
            self.close_page()
        } else {
            Ok(())
        }
    }

    /// Makes the run ready for reading.
    pub fn finish(mut self) -> io::Result<Self> {
        self.close_page()?;
        self.spill.write()?;
        Ok(self)
    }

    /// The items of some pages.
    pub fn read(&self, pages: Range<usize>) -> io::Result<Vec<Item>> {
        let offset = |page| self.spill.size().min((page * PAGE_BYTES) as u64);
        let mut items = Vec::with_capacity(pages.len() * PAGE_ITEMS);
        let span = offset(pages.start)..offset(pages.end);
        self.spill.read_even(span, PAGE_BYTES, |page| {
            items.extend(page.as_chunks().0.iter().copied().map(Item::from_le_bytes))
        })?;
        Ok(items)
    }

    /// The numbers of the items with `prefix`.
    pub fn matches(&self, prefix: u32) -> io::Result<Vec<u32>> {
        let mut found = Vec::new();
        let (word, bits) = self.filter_bits(prefix);
        if self
            .filter
            .get(word)
            .is_some_and(|word| word & bits != bits)
        {
            return Ok(found);
        }
        // Tells whether the pages before and after this one may have the prefix.
        let mut search = |page: usize| -> io::Result<(bool, bool)> {
            let items = self.read(page..page + 1)?;
            let alike = items.iter().filter(|&&item| prefix_of(item) == prefix);
            found.extend(alike.copied().map(number_of));
            Ok((
                page > 0 && prefix_of(items[0]) >= prefix,
                page + 1 < self.pages && prefix_of(items[items.len() - 1]) <= prefix,
            ))
        };
        let guess = self.guess_page(prefix);
        let (mut before, mut after) = search(guess)?;
        let (mut low, mut high) = (guess, guess);
        while before {
            low -= 1;
            before = search(low)?.0;
        }
        while after {
            high += 1;
            after = search(high)?.1;
        }
        Ok(found)
    }

    fn guess_page(&self, prefix: u32) -> usize {
        let Some(fence) = self
            .fences
            .partition_point(|&at| at <= prefix)
            .checked_sub(1)
        else {
            return 0;
        };
        let (first, low) = (fence * self.stride, u64::from(self.fences[fence]));
        let high = self.fences.get(fence + 1).map_or(1 << 32, |&at| at.into());
        let pages = self.stride.min(self.pages - first) as u64;
        first + ((u64::from(prefix) - low) * pages / (high - low)) as usize
    }

    fn close_page(&mut self) -> io::Result<()> {
        let Some(&first) = self.open.first() else {
            return Ok(());
        };
        if self.pages.is_multiple_of(self.stride) {
            self.fences.push(prefix_of(Item::from_le_bytes(first)));
        }
        self.pages += 1;
        self.spill.push(self.open.as_flattened())?;
        self.open.clear();
        Ok(())
    }

    /// The word rises with the prefix, so a run is built in one sweep through its filter.
    fn filter_bits(&self, prefix: u32) -> (usize, u64) {
        let word = (u64::from(prefix) * self.filter.len() as u64) >> 32;
        let mixed = u64::from(prefix).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (
            word as usize,
            (1..=5).fold(0, |bits, part| {
                bits | 1 << ((mixed >> (64 - 6 * part)) & 63)
            }),
        )
    }
}
