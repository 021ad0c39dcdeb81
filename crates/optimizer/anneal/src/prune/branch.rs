//! A quick guess at what must go with a move, from the gates alone and not from their places.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::move_trace::MoveTrace;

/// Some moves, with all the later ones that would be left without gates.
pub(super) struct Branch {
    /// The moves that it has grown from.
    roots: Vec<usize>,
    members: usize,
    /// The moves that have lost a gate, and have yet to look for another.
    bereft: BinaryHeap<Reverse<usize>>,
    /// The gates that members would have consumed, each with that member.
    spare: Vec<(u32, usize)>,
    /// For each move, the last branch that it was in.
    marks: Vec<u32>,
    mark: u32,
    worth: i64,
}

impl Branch {
    pub fn new(move_trace: &MoveTrace) -> Self {
        Self {
            members: 0,
            roots: Vec::new(),
            bereft: BinaryHeap::new(),
            spare: Vec::new(),
            marks: vec![0; move_trace.len()],
            mark: 0,
            worth: 0,
        }
    }

    /// Grows from `first`, and then from the latest maker of a spare gate, until it is worth less
    /// than nothing. Returns its roots in order and the count of its members, unless that passes `limit`.
    pub fn grow(
        &mut self,
        move_trace: &MoveTrace,
        first: usize,
        limit: usize,
    ) -> Option<(&[usize], usize)> {
        self.roots.clear();
        self.bereft.clear();
        self.spare.clear();
        (self.mark, self.members, self.worth) = (self.mark + 1, 0, 0);
        let mut next = Some(first);
        while let Some(root) = next {
            self.take_in(move_trace, root);
            self.roots.push(root);
            let mut last = root;
            while let Some(Reverse(take)) = self.bereft.pop() {
                let is_new = std::mem::replace(&mut last, take) != take && !self.has(take);
                if is_new && !self.supply(move_trace, take) {
                    (self.members < limit).then(|| self.take_in(move_trace, take))?;
                }
            }
            if self.worth < 0 {
                self.roots.sort_unstable();
                return Some((&self.roots, self.members));
            }
            let makers = self
                .spare
                .iter()
                .filter_map(|&(gate, _)| move_trace.maker(gate));
            next = makers
                .filter(|&maker| maker > first && !self.has(maker))
                .max();
        }
        None
    }

    fn has(&self, take: usize) -> bool {
        self.marks[take] == self.mark
    }

    fn is_lost(&self, move_trace: &MoveTrace, gate: u32) -> bool {
        move_trace.maker(gate).is_some_and(|maker| self.has(maker))
    }

    fn take_in(&mut self, move_trace: &MoveTrace, take: usize) {
        self.members += 1;
        self.marks[take] = self.mark;
        self.worth += move_trace.worth(take);
        for &gate in move_trace.consumed(take) {
            if !self.is_lost(move_trace, gate) {
                self.spare.push((gate, take));
            }
        }
        self.bereft.extend(move_trace.children(take).map(Reverse));
    }

    /// Gives a move spare gates like those that it has lost, if there are enough.
    fn supply(&mut self, move_trace: &MoveTrace, take: usize) -> bool {
        let mut kept = self.spare.len();
        for &lost in move_trace.consumed(take) {
            if self.is_lost(move_trace, lost) {
                let like = move_trace.history.gate(lost);
                let fits = |&(gate, since): &(u32, usize)| {
                    move_trace.history.gate(gate).is_like(like)
                        && since < take
                        && !self.is_lost(move_trace, gate)
                };
                let Some(at) = self.spare[..kept].iter().rposition(fits) else {
                    return false;
                };
                kept -= 1;
                self.spare.swap(at, kept);
            }
        }
        self.spare.truncate(kept);
        true
    }
}
