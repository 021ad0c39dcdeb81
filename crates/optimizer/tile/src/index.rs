//! A trie of known rewrites that answers "which of them fit at this gate?".

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use regraft_circuit::{Cost, GateSet};
use regraft_diff::Rewrite;
use regraft_diff::graph::Node;
use rustc_hash::FxHashMap;

use crate::shape::{Shape, ShapeEdge, Token, Tokened};

/// A win, ready to be placed again.
pub struct Known {
    /// The win with the angles that it was found on.
    pub rewrite: Arc<Rewrite>,
    pub shape: Shape,
    pub gain: Cost,
    /// Its place in the order of discovery.
    pub number: u64,
    placements: AtomicU64,
}

impl Known {
    /// `None` if the rewrite gains nothing or has no shape.
    pub fn new(rewrite: Arc<Rewrite>, gates: &GateSet, number: u64) -> Option<Known> {
        let before = Tokened::new(rewrite.before());
        let shape = Shape::new(&before, before.centre())?;
        let gain = rewrite.gain(gates);
        (gain > Cost::ZERO).then_some(Known {
            rewrite,
            shape,
            gain,
            number,
            placements: AtomicU64::new(0),
        })
    }

    pub fn placements(&self) -> u64 {
        self.placements.load(Ordering::Relaxed)
    }

    pub fn count_placements(&self, count: u64) {
        self.placements.fetch_add(count, Ordering::Relaxed);
    }

    /// With its share of the trie.
    pub fn memory_bytes(&self) -> usize {
        let trie = self.shape.links.len() * size_of::<Branch>();
        size_of::<Self>() + self.rewrite.memory_bytes() + self.shape.memory_bytes() + trie
    }
}

const NONE: u32 = u32::MAX;

/// A link, and all that may follow it.
struct Branch {
    link: ShapeEdge,
    child: u32,
    sibling: u32,
    /// The last entry whose shape ends with this link.
    entry: u32,
}

#[derive(Default)]
pub struct Index {
    roots: FxHashMap<Token, u32>,
    branches: Vec<Branch>,
    /// Each rewrite, with the entry before it that has the same shape.
    entries: Vec<(Arc<Known>, u32)>,
    bytes: usize,
}

impl Index {
    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    /// Every rewrite, oldest first.
    pub fn entries(&self) -> impl Iterator<Item = &Arc<Known>> {
        self.entries.iter().map(|(known, _)| known)
    }

    /// Adds the rewrite, unless one with the same `before` gains as much. Returns the one to use.
    pub fn insert(&mut self, known: Arc<Known>) -> Arc<Known> {
        let Some(end) = self.extend(&known.shape) else {
            return known;
        };
        let as_good = |other: &&Arc<Known>| {
            other.gain >= known.gain && other.rewrite.before() == known.rewrite.before()
        };
        if let Some(other) = self.ending_at(end).find(as_good) {
            return other.clone();
        }
        let entry = self.entries.len() as u32;
        let earlier = std::mem::replace(&mut self.branches[end as usize].entry, entry);
        self.bytes += known.memory_bytes();
        self.entries.push((known.clone(), earlier));
        known
    }

    /// Makes the shape's path, and returns its last branch. A lone gate has none.
    fn extend(&mut self, shape: &Shape) -> Option<u32> {
        let mut parent: Option<u32> = None;
        for &link in &shape.links {
            let first = *self.first_child(shape.first, parent);
            let found = self
                .siblings(first)
                .find(|&at| self.branches[at as usize].link == link);
            parent = Some(found.unwrap_or_else(|| {
                let new = self.branches.len() as u32;
                self.branches.push(Branch {
                    link,
                    child: NONE,
                    sibling: first,
                    entry: NONE,
                });
                *self.first_child(shape.first, parent) = new;
                new
            }));
        }
        parent
    }

    fn first_child(&mut self, root: Token, parent: Option<u32>) -> &mut u32 {
        match parent {
            Some(parent) => &mut self.branches[parent as usize].child,
            None => self.roots.entry(root).or_insert(NONE),
        }
    }

    fn siblings(&self, first: u32) -> impl Iterator<Item = u32> + '_ {
        let some = |at: u32| (at != NONE).then_some(at);
        std::iter::successors(some(first), move |&at| {
            some(self.branches[at as usize].sibling)
        })
    }

    fn ending_at(&self, branch: u32) -> impl Iterator<Item = &Arc<Known>> {
        let entry = |at: u32| self.entries.get(at as usize);
        let last = entry(self.branches[branch as usize].entry);
        std::iter::successors(last, move |&&(_, earlier)| entry(earlier)).map(|(known, _)| known)
    }

    /// Reports each rewrite whose shape fits at `anchor`, and returns the number of links tried.
    pub fn find(
        &self,
        tile: &Tokened,
        anchor: Node,
        matched: &mut Vec<Node>,
        report: &mut impl FnMut(&Arc<Known>),
    ) -> u64 {
        let Some(&first) = self.roots.get(&tile.token(anchor)) else {
            return 0;
        };
        matched.clear();
        matched.push(anchor);
        self.descend(first, tile, matched, report)
    }

    fn descend(
        &self,
        first: u32,
        tile: &Tokened,
        matched: &mut Vec<Node>,
        report: &mut impl FnMut(&Arc<Known>),
    ) -> u64 {
        let (reached, mut tried) = (matched.len(), 0);
        for at in self.siblings(first) {
            let branch = &self.branches[at as usize];
            tried += 1;
            if branch.link.follow(tile, matched) {
                self.ending_at(at).for_each(&mut *report);
                tried += self.descend(branch.child, tile, matched, report);
                matched.truncate(reached);
            }
        }
        tried
    }
}
