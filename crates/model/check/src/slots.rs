//! Where each live gate is kept.
//!
//! Diffs that arrive together are mostly chosen together, so their gates share a page and finding
//! them seldom misses the cache. A page goes when most of its gates have, so memory follows the
//! live gates and not the length of the history.

use hashbrown::HashMap;

use crate::ledger::{DiffIx, GateIx};
use crate::network::Slot;

/// The slot of a gate that is not live.
pub(crate) const CONSUMED: Slot = 0;

const PAGE_DIFFS: usize = 32;
/// A page is broken up once it has this many places for each live gate.
const THIN_PAGE: usize = 8;

/// A slot for each live gate.
#[derive(Clone)]
pub(crate) struct Slots {
    root: Vec<Slot>,
    /// By number. In a history of millions of diffs, few may be chosen.
    pages: HashMap<u32, Box<Page>>,
    /// The gates that have outlived their pages.
    loose: HashMap<GateIx, Slot>,
}

/// The gates of consecutive diffs.
#[derive(Clone, Default)]
struct Page {
    /// For each diff, the start and the end of its part of `slots`.
    spans: [(u32, u32); PAGE_DIFFS],
    slots: Vec<Slot>,
    live: usize,
}

/// The live ones among the gates of `diff`.
fn live_in(diff: DiffIx, slots: &[Slot]) -> impl Iterator<Item = (GateIx, Slot)> {
    let live = (0..).zip(slots).filter(|&(_, &slot)| slot != CONSUMED);
    live.map(move |(index, &slot)| (GateIx { diff, index }, slot))
}

fn page_of(gate: GateIx) -> u32 {
    gate.diff.0 / PAGE_DIFFS as u32
}

impl Page {
    /// The live gates of this page, which has that `number`.
    fn iter(&self, number: u32) -> impl Iterator<Item = (GateIx, Slot)> {
        let diffs = (number * PAGE_DIFFS as u32..).map(DiffIx);
        let spans = self.spans.iter().zip(diffs);
        spans.flat_map(|(&(start, end), diff)| {
            live_in(diff, &self.slots[start as usize..end as usize])
        })
    }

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
            loose: HashMap::new(),
        }
    }

    /// The slot of `gate`, if it is live.
    #[inline]
    pub fn get(&self, gate: GateIx) -> Option<Slot> {
        if gate.diff == DiffIx::ROOT {
            return Some(self.root[gate.index as usize]).filter(|&slot| slot != CONSUMED);
        }
        let page = self.pages.get(&page_of(gate));
        let paged = page.and_then(|page| Some(page.slots[page.position(gate)?]));
        (paged.filter(|&slot| slot != CONSUMED)).or_else(|| self.loose.get(&gate).copied())
    }

    /// Every live gate and its slot: the root's first, and then mostly by diff.
    pub fn iter(&self) -> impl Iterator<Item = (GateIx, Slot)> {
        let mut pages: Vec<_> = self.pages.iter().collect();
        pages.sort_unstable_by_key(|(number, _)| **number);
        let mut loose: Vec<_> = self
            .loose
            .iter()
            .map(|(&gate, &slot)| (gate, slot))
            .collect();
        loose.sort_unstable();
        let paged = pages
            .into_iter()
            .flat_map(|(&number, page)| page.iter(number));
        live_in(DiffIx::ROOT, &self.root).chain(paged).chain(loose)
    }

    /// Puts a gate that is not live in a slot.
    #[inline(always)]
    pub fn put(&mut self, gate: GateIx, slot: Slot) {
        if gate.diff == DiffIx::ROOT {
            self.root[gate.index as usize] = slot;
            return;
        }
        let page = self.pages.entry(page_of(gate)).or_default();
        let position = page.position(gate).unwrap_or_else(|| page.make_room(gate));
        page.slots[position] = slot;
        page.live += 1;
    }

    /// Takes a live gate out.
    #[inline(always)]
    pub fn take(&mut self, gate: GateIx) {
        if gate.diff == DiffIx::ROOT {
            self.root[gate.index as usize] = CONSUMED;
        } else if let Some(page) = self.pages.get_mut(&page_of(gate))
            && let Some(position) = page.position(gate)
            && std::mem::replace(&mut page.slots[position], CONSUMED) != CONSUMED
        {
            page.live -= 1;
            if page.live * THIN_PAGE <= page.slots.len() {
                self.break_up(page_of(gate));
            }
        } else {
            self.loose.remove(&gate);
        }
    }

    #[cold]
    fn break_up(&mut self, number: u32) {
        if let Some(page) = self.pages.remove(&number) {
            self.loose.extend(page.iter(number));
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
        for round in 0..90_000 {
            let gate = GateIx {
                diff: DiffIx(rng.random_range(0..200)),
                index: rng.random_range(0..40),
            };
            assert_eq!(slots.get(gate), map.get(&gate).copied());
            if map.remove(&gate).is_some() {
                slots.take(gate);
            }
            // Pages fill up and thin out by turns.
            if rng.random_bool(if round / 20_000 % 2 == 0 { 0.8 } else { 0.02 }) {
                slots.put(gate, round + 1);
                map.insert(gate, round + 1);
            }
        }
        assert!(!slots.loose.is_empty() && !slots.pages.is_empty());
        assert_eq!(slots.iter().count(), map.len());
        assert_eq!(slots.iter().collect::<HashMap<_, _>>(), map);
        map.keys().for_each(|&gate| slots.take(gate));
        assert!(slots.pages.is_empty() && slots.loose.is_empty());
    }
}
