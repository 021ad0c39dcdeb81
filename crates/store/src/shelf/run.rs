//! A sorted run of index items on disk, with a Bloom filter in memory.

use std::io;

use super::spill::{Scratch, Spill};
use crate::frame::HEADER_BYTES;

/// The first four bytes of an entry's key in the high half, and the entry's number in the low.
pub type Item = u64;

const PAGE_ITEMS: usize = 128;
const PAGE_BYTES: u64 = (PAGE_ITEMS * size_of::<Item>() + HEADER_BYTES) as u64;

/// With five bits set for each item, about one absent key in sixty passes the filter.
const ITEMS_PER_FILTER_WORD: usize = 6;

pub fn prefix_of(item: Item) -> u32 {
    (item >> 32) as u32
}

pub struct Run {
    spill: Spill,
    /// The prefix of the last item of each page.
    lasts: Vec<u32>,
    filter: Vec<u64>,
    /// Items that do not fill a page yet.
    open: Vec<Item>,
    len: usize,
}

impl Run {
    /// An empty run with a filter for `capacity` items.
    pub fn new(scratch: Scratch, capacity: usize) -> Self {
        Self {
            spill: Spill::new(scratch, None),
            lasts: Vec::with_capacity(capacity.div_ceil(PAGE_ITEMS)),
            filter: vec![0; capacity / ITEMS_PER_FILTER_WORD + 1],
            open: Vec::new(),
            len: 0,
        }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn pages(&self) -> usize {
        self.lasts.len()
    }

    /// Adds an item that is greater than all before it.
    pub fn push(&mut self, item: Item) -> io::Result<()> {
        let (word, bits) = self.filter_bits(prefix_of(item));
        self.filter[word] |= bits;
        self.open.push(item);
        self.len += 1;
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

    pub fn page(&self, page: usize) -> io::Result<Vec<Item>> {
        let start = page as u64 * PAGE_BYTES;
        let frame = self
            .spill
            .read(start..self.spill.size().min(start + PAGE_BYTES))?;
        Ok(frame
            .payload()
            .as_chunks()
            .0
            .iter()
            .copied()
            .map(Item::from_le_bytes)
            .collect())
    }

    /// Whether some item may have `prefix`.
    pub fn may_hold(&self, prefix: u32) -> bool {
        let (word, bits) = self.filter_bits(prefix);
        self.filter[word] & bits == bits
    }

    /// The items with `prefix`.
    pub fn matches(&self, prefix: u32) -> io::Result<Vec<Item>> {
        let mut found = Vec::new();
        for page in self.lasts.partition_point(|&last| last < prefix)..self.pages() {
            found.extend(
                self.page(page)?
                    .into_iter()
                    .filter(|&item| prefix_of(item) == prefix),
            );
            if self.lasts[page] > prefix {
                break;
            }
        }
        Ok(found)
    }

    fn close_page(&mut self) -> io::Result<()> {
        let Some(&last) = self.open.last() else {
            return Ok(());
        };
        self.lasts.push(prefix_of(last));
        let page: Vec<[u8; 8]> = self.open.drain(..).map(Item::to_le_bytes).collect();
        self.spill.push(page.as_flattened())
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
