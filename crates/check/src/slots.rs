//! Where each live gate is kept.
//!
//! Diffs that arrive together are mostly chosen together, so their gates share a page and finding
//! them seldom misses the cache. A page goes when the last of its gates does.

use hashbrown::HashMap;

use crate::ledger::{DiffIx, GateIx};
use crate::network::Slot;

/// The slot of a gate that is not live.
pub(crate) const CONSUMED: Slot = 0;

const PAGE_DIFFS: usize = 32;

/// A slot for each live gate.
#[derive(Clone)]
pub(crate) struct Slots {
    root: Vec<Slot>,
    /// By number. In a history of millions of diffs, few may be chosen.
    pages: HashMap<u32, Box<Page>>,
}

/// The gates of consecutive diffs.
#[derive(Clone, Default)]
struct Page {
    /// For each diff, the start and the end of its part of `slots`.
    spans: [(u32, u32); PAGE_DIFFS],
    slots: Vec<Slot>,
    live: usize,
}

impl Page {
    #[inline]
    fn position(&self, gate: GateIx) -> Option<usize> {
        let (start, end) = self.spans[gate.diff.0 as usize % PAGE_DIFFS];
        (gate.index < end - start).then(|| (start + gate.index) as usize)
    }

    /// Widens a diff's span to hold `gate`. Unless the span is last it moves there, and doubles.
    fn make_room(&mut self, gate: GateIx) -> usize {
        let span = &mut self.spans[gate.diff.0 as usize % PAGE_DIFFS];
        let (old, mut length) = (span.0 as usize..span.1 as usize, gate.index as usize + 1);
        if old.end != self.slots.len() {
            span.0 = self.slots.len() as u32;
            length = length.max(2 * old.len());
            self.slots.extend_from_within(old);
        }
        self.slots.resize(span.0 as usize + length, CONSUMED);
        span.1 = self.slots.len() as u32;
        (span.0 + gate.index) as usize
    }
}

impl Slots {
    /// The root's gates are in `root`, and no other gate is live.
    pub fn new(root: Vec<Slot>) -> Self {
        Self {
            root,
            pages: HashMap::new(),
        }
    }

    /// The slot of `gate`, if it is live.
    #[inline]
    pub fn get(&self, gate: GateIx) -> Option<Slot> {
        let slot = if gate.diff == DiffIx::ROOT {
            self.root[gate.index as usize]
        } else {
            let page = self.pages.get(&(gate.diff.0 / PAGE_DIFFS as u32))?;
            page.slots[page.position(gate)?]
        };
        (slot != CONSUMED).then_some(slot)
    }

    /// Every live gate and its slot: the root's first, and then by diff.
    pub fn iter(&self) -> impl Iterator<Item = (GateIx, Slot)> {
        let mut pages: Vec<_> = self.pages.iter().collect();
        pages.sort_unstable_by_key(|(number, _)| **number);
        let made = pages.into_iter().flat_map(|(number, page)| {
            let first = number * PAGE_DIFFS as u32;
            let slots = |&(start, end)| &page.slots[start as usize..end as usize];
            (first..).map(DiffIx).zip(page.spans.iter().map(slots))
        });
        let by_diff = std::iter::once((DiffIx::ROOT, &self.root[..])).chain(made);
        by_diff.flat_map(|(diff, slots)| {
            let live = (0..).zip(slots).filter(|&(_, &slot)| slot != CONSUMED);
            live.map(move |(index, &slot)| (GateIx { diff, index }, slot))
        })
    }

    /// Puts `gate` in a slot, or with [`CONSUMED`] in none.
    #[inline(always)]
    pub fn set(&mut self, gate: GateIx, slot: Slot) {
        if gate.diff == DiffIx::ROOT {
            self.root[gate.index as usize] = slot;
            return;
        }
        let number = gate.diff.0 / PAGE_DIFFS as u32;
        let page = self.pages.entry(number).or_default();
        let position = page.position(gate).unwrap_or_else(|| page.make_room(gate));
        page.live += usize::from(slot != CONSUMED);
        page.live -= usize::from(std::mem::replace(&mut page.slots[position], slot) != CONSUMED);
        if page.live == 0 {
            self.pages.remove(&number);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashMap;

    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn slots_agree_with_a_map_and_give_their_pages_back() {
        let mut rng = SmallRng::seed_from_u64(1);
        let (mut slots, mut map) = (Slots::new(Vec::new()), HashMap::new());
        for _ in 0..100_000 {
            let gate = GateIx {
                diff: DiffIx(rng.random_range(0..200)),
                index: rng.random_range(0..40),
            };
            assert_eq!(slots.get(gate), map.remove(&gate));
            let slot = rng.random_range(0..4);
            slots.set(gate, slot);
            map.extend((slot != CONSUMED).then_some((gate, slot)));
        }
        assert_eq!(slots.iter().collect::<HashMap<_, _>>(), map);
        map.keys().for_each(|&gate| slots.set(gate, CONSUMED));
        assert!(slots.pages.is_empty());
    }
}
