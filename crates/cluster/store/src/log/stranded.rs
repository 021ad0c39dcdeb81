//! Intact entries that stand after a lost one which they need.

use std::collections::BTreeMap;

use crate::message::Entry;
use crate::vector::{EntryId, Stream, Vector};

struct Place {
    offset: u64,
    /// What it needs of other streams, or `None` if it can never be taken whole.
    after: Option<Vec<EntryId>>,
}

/// Where the stranded entries are, by stream and number.
#[derive(Default)]
pub(super) struct Stranded(BTreeMap<Stream, BTreeMap<u64, Place>>);

impl Stranded {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, entry: &Entry, offset: u64, is_usable: bool) {
        let after = is_usable.then(|| entry.after.clone());
        let stream = self.0.entry(entry.id.stream).or_default();
        stream.insert(entry.id.number, Place { offset, after });
    }

    /// Forgets those that `held` has.
    pub fn prune(&mut self, held: &Vector) {
        self.0.retain(|&stream, places| {
            while let Some(first) = places.first_entry()
                && *first.key() <= held.count(stream)
            {
                first.remove();
            }
            !places.is_empty()
        });
    }

    /// Takes out one whose needs `held` meets, and returns its offset.
    pub fn release(&mut self, held: &Vector) -> Option<u64> {
        self.prune(held);
        self.0.iter_mut().find_map(|(&stream, places)| {
            let first = places.first_entry()?;
            let after = first.get().after.as_ref()?;
            let is_next = *first.key() == held.count(stream) + 1;
            (is_next && after.iter().all(|&need| held.holds(need))).then(|| first.remove().offset)
        })
    }

    /// The offsets of all, in order.
    pub fn offsets(&self) -> Vec<u64> {
        let places = self.0.values().flat_map(BTreeMap::values);
        let mut offsets: Vec<u64> = places.map(|place| place.offset).collect();
        offsets.sort_unstable();
        offsets
    }
}
