//! The record of exchanges since the last selection.

use std::collections::{HashSet, VecDeque};

use regraft_circuit::Cost;
use regraft_diff::{DiffId, MAX_SELECTION_DIFFS, Selection, SelectionId};

use crate::exchange::Exchange;
use crate::pool::Pool;

/// A selection is saved, sent and checked whole. At this size those stages overlap in a flood, and a
/// deadline finds little half done.
const SELECTION_DIFFS: usize = 16_384;
/// An exchange of more diffs than this is recorded in parts, each of which ends a selection.
pub(crate) const PART_DIFFS: usize = MAX_SELECTION_DIFFS - SELECTION_DIFFS;

#[derive(Clone, Copy, Debug)]
struct Change {
    arrival: u64,
    id: DiffId,
    added: bool,
}

/// Turns exchanges into a chain of selections, none over the size cap.
#[derive(Debug)]
pub(crate) struct Changes {
    head: Option<(SelectionId, u64)>,
    cost: Cost,
    open: Vec<Change>,
    sealed: VecDeque<Selection>,
}

impl Changes {
    pub fn new(head: Option<(SelectionId, u64)>, cost: Cost) -> Changes {
        Changes {
            head,
            cost,
            open: Vec::new(),
            sealed: VecDeque::new(),
        }
    }

    /// The cost after every recorded exchange.
    pub fn cost(&self) -> Cost {
        self.cost
    }

    /// Records an exchange that was made. Each has a gain, so each selection is cheaper than its parent, unless it
    /// ends in the middle of one.
    pub fn record(&mut self, pool: &Pool, exchange: &Exchange) {
        let removed = exchange.removed.iter().map(|&diff| (diff, false));
        let changes = removed.chain(exchange.added.iter().map(|&diff| (diff, true)));
        for (count, (diff, added)) in changes.enumerate() {
            if count > 0 && count % PART_DIFFS == 0 {
                self.seal();
            }
            let entry = pool.entry(diff);
            self.open.push(Change {
                arrival: entry.arrival,
                id: pool.id(diff),
                added,
            });
            match added {
                true => self.cost -= entry.effect.gain,
                false => self.cost += entry.effect.gain,
            }
        }
        if self.open.len() >= SELECTION_DIFFS {
            self.seal();
        }
    }

    /// The oldest selection not yet handed out.
    pub fn next_selection(&mut self) -> Option<Selection> {
        if self.sealed.is_empty() && !self.open.is_empty() {
            self.seal();
        }
        self.sealed.pop_front()
    }

    /// The chosen diffs, if it began on the bare root and has handed out no selection.
    pub fn chosen(&self) -> HashSet<DiffId> {
        let sealed = self.sealed.iter();
        let sealed = sealed.flat_map(|it| it.removed.iter().chain(&it.added).copied());
        let mut added = HashSet::new();
        for id in sealed.chain(self.open.iter().map(|change| change.id)) {
            if !added.insert(id) {
                added.remove(&id);
            }
        }
        added
    }

    /// Puts `selection` in the place of all that have not been handed out.
    pub fn restate(&mut self, selection: Selection) {
        *self = Changes::new(Some((selection.id(), selection.number)), self.cost);
        self.sealed.push_back(selection);
    }

    fn seal(&mut self) {
        let mut changes = std::mem::take(&mut self.open);
        changes.sort_by_key(|change| change.arrival);
        let (mut removed, mut added) = (Vec::new(), Vec::new());
        // One diff's changes alternate, so an even number of them leaves it as it was.
        for history in changes
            .chunk_by(|a, b| a.arrival == b.arrival)
            .filter(|all| all.len() % 2 == 1)
        {
            if history[0].added {
                &mut added
            } else {
                &mut removed
            }
            .push(history[0].id);
        }
        removed.reverse();
        let number = self.head.map_or(0, |(_, number)| number) + 1;
        let parent = self.head.map(|(id, _)| id);
        let selection = Selection {
            parent,
            number,
            removed,
            added,
            cost: self.cost,
        };
        self.head = Some((selection.id(), number));
        self.sealed.push_back(selection);
    }
}
