//! A cache of an index's latest items that can also say that a key is absent.
//!
//! Each bucket is one line of the processor's cache, and keeps the items with the highest numbers
//! that have come to it. So whatever it lacks has a lower number than all that it holds.

use super::run::{Item, number_of, prefix_of};

const BUCKET_ITEMS: usize = 8;

/// No entry has the greatest number.
const VACANT: Item = Item::MAX;

/// Items from the highest number down, and then vacancies.
#[derive(Clone, Copy)]
#[repr(align(64))]
struct Bucket([Item; BUCKET_ITEMS]);

pub struct Lately {
    /// Empty until the first item comes.
    buckets: Vec<Bucket>,
    capacity: usize,
}

impl Lately {
    pub fn new(capacity: usize) -> Self {
        Self {
            buckets: Vec::new(),
            capacity,
        }
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// Adds items, which is one sweep through memory if they are sorted.
    pub fn extend(&mut self, items: &[Item]) {
        let count = self.capacity / BUCKET_ITEMS + 1;
        self.buckets.resize(count, Bucket([VACANT; BUCKET_ITEMS]));
        for &item in items {
            let place = self.place(prefix_of(item));
            let bucket = &mut self.buckets[place].0;
            let is_older = |&held: &Item| held == VACANT || number_of(held) < number_of(item);
            if let Some(at) = bucket.iter().position(is_older) {
                bucket.copy_within(at..BUCKET_ITEMS - 1, at + 1);
                bucket[at] = item;
            }
        }
    }

    /// The numbers that are held with `prefix`.
    pub fn matches(&self, prefix: u32) -> impl Iterator<Item = u32> {
        let items = self.bucket(prefix).iter().copied();
        items
            .filter(move |&item| prefix_of(item) == prefix && item != VACANT)
            .map(number_of)
    }

    /// From this number on, every item that has come with `prefix` is held.
    pub fn complete_from(&self, prefix: u32) -> u32 {
        match self.bucket(prefix)[BUCKET_ITEMS - 1] {
            VACANT => 0,
            oldest => number_of(oldest),
        }
    }

    /// Reads from the bucket of `prefix`, and returns something that depends on the read.
    pub fn warm(&self, prefix: u32) -> u32 {
        self.bucket(prefix)[0] as u32
    }

    fn bucket(&self, prefix: u32) -> &[Item; BUCKET_ITEMS] {
        let bucket = self.buckets.get(self.place(prefix));
        bucket.map_or(&[VACANT; BUCKET_ITEMS], |bucket| &bucket.0)
    }

    fn place(&self, prefix: u32) -> usize {
        ((u64::from(prefix) * self.buckets.len() as u64) >> 32) as usize
    }
}
