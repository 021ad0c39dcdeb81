//! Counting what a shuttle would gain along a row.

use std::ops::Range;

use regraft_diff::graph::Node;
use regraft_tile::shape::Tokened;

/// What a CNOT of a row has to do with another wire.
#[derive(Clone, Copy)]
pub(super) struct Tie {
    /// Its place in the row.
    pub place: u16,
    /// How many CNOTs before it leave a copy.
    pub copies: u16,
    /// Its twin on that wire. `None` if it is itself a shuttle to there.
    pub twin: Option<Node>,
}

/// The ties of a row, by wire and then by place.
#[derive(Default)]
pub(super) struct Ties {
    pub wires: Vec<u32>,
    /// Those past the wires are empty, and kept for their memory.
    pub lists: Vec<Vec<Tie>>,
}

impl Ties {
    pub fn clear(&mut self) {
        self.lists[..self.wires.len()]
            .iter_mut()
            .for_each(Vec::clear);
        self.wires.clear();
    }

    /// Adds the tie, unless its CNOT has one with that wire.
    pub fn add(&mut self, tile: &Tokened, wire: u32, tie: Tie) {
        let slot = &tile.scratch[wire as usize];
        if self.wires.get(slot.get() as usize) != Some(&wire) {
            slot.set(self.wires.len() as u32);
            self.wires.push(wire);
            self.lists
                .resize(self.lists.len().max(self.wires.len()), Vec::new());
        }
        let list = &mut self.lists[slot.get() as usize];
        if list.last().is_none_or(|last| last.place != tie.place) {
            list.push(tie);
        }
    }
}

/// The most that a trip could gain by these ties, if nothing on their wire were in its way.
pub(super) fn bound(ties: &[Tie]) -> i64 {
    let (mut tally, mut copies) = (Tally::default(), 0);
    for tie in ties {
        tally.copy(i64::from(tie.copies - copies));
        copies = tie.copies + u16::from(tie.twin.is_some());
        match tie.twin {
            Some(_) => tally.cancel(tie.place.into()),
            None => tally.meet_shuttle(tie.place.into()),
        }
    }
    tally.best_gain
}

/// Finds the best stretch of a row in one sweep.
#[derive(Default)]
pub(super) struct Tally {
    /// Where the best open trip starts, and its gain before the shuttle is set down.
    open: Option<(usize, i64)>,
    pub best: Range<usize>,
    pub best_gain: i64,
}

impl Tally {
    fn offer(&mut self, places: Range<usize>, gain: i64) {
        if gain > self.best_gain {
            (self.best, self.best_gain) = (places, gain);
        }
    }

    /// A copy cancels. A trip that starts here must leave a new shuttle behind.
    pub fn cancel(&mut self, place: usize) {
        let (start, gain) = self
            .open
            .filter(|&(_, gain)| gain > -1)
            .unwrap_or((place, -1));
        self.open = Some((start, gain + 1));
        self.offer(start..place + 1, gain);
    }

    pub fn copy(&mut self, count: i64) {
        self.open = self.open.map(|(start, gain)| (start, gain - count));
    }

    pub fn stop(&mut self) {
        self.open = None;
    }

    /// A standing shuttle ends any open trip, and starts one for nothing.
    pub fn meet_shuttle(&mut self, place: usize) {
        if let Some((start, gain)) = self.open {
            self.offer(start..place + 1, gain + 1);
        }
        self.open = Some((place, 1));
    }
}
