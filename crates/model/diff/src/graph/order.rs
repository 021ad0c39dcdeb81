//! Making the labels rise along every edge again after an edit, or finding that they cannot.
//!
//! Each edge whose labels do not rise is repaired by two searches that take turns: forwards from
//! its head, least label first, and backwards from its tail, greatest label first. If they meet,
//! there is a cycle. Once their frontiers have passed each other, the gates seen so far move into
//! the gap between the frontiers. The cost is twice that of the cheaper search, so a gate that
//! waits on a long idle wire moves, and the busy part of the circuit beside it stays unseen.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::{Cycle, Graph, LAYER, Node, ORIGIN};

/// The room that each moved gate gets, for each gate moved. It grows with the search, so that a
/// long search leaves room for many later edits.
const ROOM_FOR_EACH_MOVED: u64 = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Seen {
    #[default]
    Not,
    Forwards,
    Backwards,
}

/// Space for the two searches, kept between repairs.
#[derive(Clone, Debug, Default)]
pub(super) struct Search {
    seen: Vec<Seen>,
    ahead: BinaryHeap<Reverse<(u64, Node)>>,
    behind: BinaryHeap<(u64, Node)>,
    /// Gates expanded forwards, by rising label.
    later: Vec<Node>,
    /// Gates expanded backwards, by falling label.
    earlier: Vec<Node>,
    cycle: Vec<Node>,
    visits: u64,
}

impl Search {
    fn reach(&mut self, node: Node, label: u64, way: Seen) -> Result<(), Cycle> {
        match self.seen[node.index()] {
            Seen::Not if way == Seen::Forwards => self.ahead.push(Reverse((label, node))),
            Seen::Not => self.behind.push((label, node)),
            seen if seen == way => {}
            _ => return Err(Cycle),
        }
        self.seen[node.index()] = way;
        Ok(())
    }

    /// The start of the gap between the frontiers and the step that spreads the expanded gates
    /// over it, once it is wide enough.
    fn gap(&self) -> Option<(u64, u64)> {
        let steps = (self.later.len() + self.earlier.len()) as u64 + 1;
        let floor = self.behind.peek().map(|&(label, _)| label);
        let ceiling = self.ahead.peek().map(|&Reverse((label, _))| label);
        let (floor, ceiling) = match (floor, ceiling) {
            (Some(floor), Some(ceiling)) => (floor, ceiling),
            (Some(floor), None) => (floor, floor.saturating_add(steps * LAYER)),
            (None, Some(ceiling)) => (ceiling.saturating_sub(steps * LAYER), ceiling),
            (None, None) => (ORIGIN, ORIGIN + steps * LAYER),
        };
        let step = ceiling.checked_sub(floor)? / steps;
        (step >= (steps * ROOM_FOR_EACH_MOVED).min(LAYER >> 12)).then_some((floor, step))
    }

    fn clear(&mut self) {
        self.visits += (self.later.len() + self.earlier.len()) as u64;
        let ahead = self.ahead.drain().map(|Reverse((_, node))| node);
        let behind = self.behind.drain().map(|(_, node)| node);
        for node in ahead
            .chain(behind)
            .chain(self.later.drain(..))
            .chain(self.earlier.drain(..))
        {
            self.seen[node.index()] = Seen::Not;
        }
    }
}

impl Graph {
    /// How many gates all cycle searches so far have visited.
    pub fn visits(&self) -> u64 {
        self.search.visits
    }

    /// The gates along the cycle that [`Graph::check`] has just found.
    pub fn cycle(&self) -> &[Node] {
        &self.search.cycle
    }

    /// Puts the labels in order and leaves the edit open. After a refusal, call [`Graph::abort`].
    pub fn check(&mut self) -> Result<(), Cycle> {
        while let Some(node) = self.edit.suspects.pop() {
            if !self.is_live(node) {
                continue;
            }
            for next in self.successors(node) {
                self.order_edge(node, next)?;
            }
            for prev in self.predecessors(node) {
                self.order_edge(prev, node)?;
            }
        }
        Ok(())
    }

    #[inline]
    fn order_edge(&mut self, tail: Node, head: Node) -> Result<(), Cycle> {
        if self.label(tail) < self.label(head) {
            Ok(())
        } else {
            self.repair(tail, head)
        }
    }

    fn repair(&mut self, tail: Node, head: Node) -> Result<(), Cycle> {
        let mut search = std::mem::take(&mut self.search);
        search.seen.resize(self.capacity(), Seen::Not);
        let outcome = self.find_gap(&mut search, tail, head).map(|(floor, step)| {
            let mut targets = (1..).map(|place| floor + place * step);
            for (&node, target) in search.earlier.iter().rev().zip(&mut targets) {
                self.change(node).label = self.label(node).min(target);
            }
            for (&node, target) in search.later.iter().zip(&mut targets) {
                self.change(node).label = self.label(node).max(target);
            }
        });
        search.clear();
        self.search = search;
        outcome
    }

    /// Runs both searches. They follow only edges that are in order: the others have their own
    /// repairs to come, and the last repair on a cycle finds it.
    fn find_gap(&self, search: &mut Search, tail: Node, head: Node) -> Result<(u64, u64), Cycle> {
        search.reach(head, self.label(head), Seen::Forwards)?;
        if search
            .reach(tail, self.label(tail), Seen::Backwards)
            .is_err()
        {
            search.cycle = vec![head];
            return Err(Cycle);
        }
        loop {
            if let Some(Reverse((label, node))) = search.ahead.pop() {
                search.later.push(node);
                for next in self
                    .successors(node)
                    .filter(|&next| self.label(next) > label)
                {
                    search
                        .reach(next, self.label(next), Seen::Forwards)
                        .inspect_err(|_| self.trace(search, node, next))?;
                }
            }
            if let Some((label, node)) = search.behind.pop() {
                search.earlier.push(node);
                for prev in self
                    .predecessors(node)
                    .filter(|&prev| self.label(prev) < label)
                {
                    search
                        .reach(prev, self.label(prev), Seen::Backwards)
                        .inspect_err(|_| self.trace(search, prev, node))?;
                }
            }
            if let Some(gap) = search.gap() {
                return Ok(gap);
            }
        }
    }

    /// Records the cycle through the edge `from`-`to`, on which the two searches met.
    fn trace(&self, search: &mut Search, from: Node, to: Node) {
        let seen = |node: Node, way: Seen| search.seen[node.index()] == way;
        let mut cycle: Vec<Node> = std::iter::successors(Some(from), |&at| {
            self.predecessors(at)
                .find(|&prev| seen(prev, Seen::Forwards) && self.label(prev) < self.label(at))
        })
        .collect();
        cycle.reverse();
        cycle.extend(std::iter::successors(Some(to), |&at| {
            self.successors(at)
                .find(|&next| seen(next, Seen::Backwards) && self.label(next) > self.label(at))
        }));
        search.cycle = cycle;
    }
}
