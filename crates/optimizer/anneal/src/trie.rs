//! One trie of all left sides, up to commutation.
//!
//! A match grows one gate at a time. It keeps the runs that it has touched, and their neighbours,
//! in *registers*. A trie node *probes* some registers: each gate in such a run gives a *key* (its
//! kind, its port, and the register of its other run), and a key selects a child.

use std::collections::VecDeque;
use std::ops::Range;

use crate::key::{DETAILS, Key};
use bytemuck::Zeroable;
use serde::{Deserialize, Serialize};

use crate::census::{Census, Sort};
use crate::kinds::Energy;
use crate::register::{End, Register};

/// Above every key.
const KEYS: usize = 513 * DETAILS as usize;

/// A run that lies inside a match must hold nothing else.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Filled {
    pub register: Register,
    pub len: u16,
}

impl Filled {
    /// Holds for any run.
    pub const ANY: Self = Self {
        register: 0,
        len: u16::MAX,
    };
}

/// The ends of a match that a new gate's runs become, or are already.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Reach {
    /// For the port by which the gate is found.
    pub own: End,
    pub is_pair: bool,
    /// For the other port of a pair, or else for the same again. They differ only on a new wire.
    pub other: [End; 2],
}

/// How a match grows by one gate.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Growth {
    /// Where the gate is found.
    pub probe: Register,
    /// The gates of that run that are matched already.
    pub matched: Census,
    /// What must hold to go on along that wire.
    pub filled: Filled,
    pub key: Key,
    pub reach: Reach,
}

impl Growth {
    /// Whether both lead from one node to the same child.
    fn is_like(&self, other: &Growth) -> bool {
        (self.probe, self.key) == (other.probe, other.key)
    }
}

/// A move that ends at a node.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Leaf {
    pub rise: Energy,
    pub index: u32,
}

/// A trie under construction.
#[derive(Default)]
pub(crate) struct TrieBuilder {
    children: Vec<(Growth, TrieBuilder)>,
    leaves: Vec<Leaf>,
    /// The least rise of any move here or below.
    floor: Energy,
}

impl TrieBuilder {
    pub fn child(&self, growth: &Growth) -> Option<&TrieBuilder> {
        self.children
            .iter()
            .find(|(other, _)| other.is_like(growth))
            .map(|(_, child)| child)
    }

    pub fn probes(&self, register: Register) -> bool {
        self.children
            .iter()
            .any(|(growth, _)| growth.probe == register)
    }

    pub fn insert(&mut self, growths: &[Growth], leaf: Leaf) {
        let fresh = self.children.is_empty() && self.leaves.is_empty();
        self.floor = if fresh {
            leaf.rise
        } else {
            self.floor.min(leaf.rise)
        };
        let Some((growth, rest)) = growths.split_first() else {
            return self.leaves.push(leaf);
        };
        let known = self
            .children
            .iter()
            .position(|(other, _)| other.is_like(growth));
        let at = known.unwrap_or_else(|| {
            self.children.push((growth.clone(), TrieBuilder::default()));
            self.children.len() - 1
        });
        self.children[at].1.insert(rest, leaf);
    }
}

/// A partial match, with what makes it and what may follow.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Node {
    /// The least rise of any move that ends here.
    pub least_rise: Energy,
    /// The least rise of any move below.
    pub floor_below: Energy,
    /// Its probes are in order of their floors.
    pub first_probe: u32,
    pub reach: Reach,
}

/// Where the children of a probe are: each at this place among the nodes, plus its key. Rows overlap,
/// but no two start at one place.
#[derive(Clone, Copy, Debug, Zeroable, Serialize, Deserialize)]
pub(crate) struct Row(u32);

impl Row {
    pub const ROOT: Row = Row(0);
}

/// The children of a node whose gate lies in one run.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Probe {
    pub row: Row,
    /// The least rise of any move that the node's later probes lead to.
    pub next_floor: Energy,
    pub filled: Filled,
    pub register: Register,
    /// As in [`Growth`].
    pub matched: Census,
    /// The sorts of its children.
    pub wanted: Census,
}

/// The finished trie, in flat arrays.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Trie {
    pub nodes: Vec<Node>,
    /// The key that selects each node, or [`FREE`].
    keys: Vec<Key>,
    pub probes: Vec<Probe>,
    leaves: Vec<Leaf>,
    /// For each node, its part of `leaves`.
    endings: Vec<Range<usize>>,
}

/// Stands where there is no node.
const FREE: Key = Key::MAX;

/// How far behind the last row a new one is tried.
const ROW_SLACK: usize = 256;

type Child<'a> = &'a (Growth, TrieBuilder);

/// The least rise of any move that some children lead to.
fn floor<'a>(children: impl IntoIterator<Item = Child<'a>>) -> Energy {
    let floors = children.into_iter().map(|(_, child)| child.floor);
    floors.fold(Energy::MAX, Energy::min)
}

/// A trie that is being laid out.
#[derive(Default)]
struct Layout<'a> {
    trie: Trie,
    /// Whether a row starts at each place, up to the last that does.
    starts: Vec<bool>,
    /// The nodes that have no probes yet.
    waiting: VecDeque<(usize, &'a TrieBuilder)>,
}

impl<'a> Layout<'a> {
    fn add_probes(&mut self, draft: &'a TrieBuilder) {
        let mut children: Vec<Child> = draft.children.iter().collect();
        children.sort_by_key(|(growth, child)| (growth.probe, child.floor));
        let mut groups: Vec<_> = children.chunk_by(|a, b| a.0.probe == b.0.probe).collect();
        groups.sort_by_key(|group| group[0].1.floor);
        for (at, group) in groups.iter().enumerate() {
            let (row, growth) = (self.add_row(group), &group[0].0);
            let sorts = group.iter().map(|(growth, _)| Sort::of(growth.key));
            self.trie.probes.push(Probe {
                row,
                next_floor: floor(groups.get(at + 1).map(|next| next[0])),
                filled: growth.filled,
                register: growth.probe,
                matched: growth.matched,
                wanted: sorts.fold(Census::default(), Census::with_all),
            });
        }
    }

    fn add_row(&mut self, children: &[Child<'a>]) -> Row {
        let (trie, end) = (&mut self.trie, self.starts.len());
        let place = |row: usize, child: Child| row + usize::from(child.0.key);
        let is_free = |at: usize| trie.keys.get(at).is_none_or(|&key| key == FREE);
        let fits = |&row: &usize| {
            self.starts.get(row) != Some(&true)
                && children.iter().all(|child| is_free(place(row, child)))
        };
        let row = (end.saturating_sub(ROW_SLACK)..)
            .find(fits)
            .expect("there is room at the end");
        self.starts.resize(end.max(row + 1), false);
        self.starts[row] = true;
        trie.keys.resize(self.starts.len() + KEYS, FREE);
        for &child in children {
            trie.put(place(row, child), child);
            self.waiting.push_back((place(row, child), &child.1));
        }
        Row(row as u32)
    }
}

impl Trie {
    /// Lays the draft out breadth first, so that the hot nodes lie together.
    pub fn new(root: &TrieBuilder) -> Self {
        let mut layout = Layout::default();
        layout.add_row(&root.children.iter().collect::<Vec<_>>());
        while let Some((node, draft)) = layout.waiting.pop_front() {
            layout.trie.nodes[node].first_probe = layout.trie.probes.len() as u32;
            layout.add_probes(draft);
        }
        layout.trie
    }

    fn put(&mut self, at: usize, (growth, draft): Child) {
        let (first, len) = (self.leaves.len(), self.nodes.len().max(at + 1));
        self.leaves.extend(&draft.leaves);
        self.leaves[first..].sort_by_key(|leaf| leaf.rise);
        self.nodes.resize(len, Node::default());
        self.endings.resize(len, 0..0);
        (self.keys[at], self.endings[at]) = (growth.key, first..self.leaves.len());
        self.nodes[at] = Node {
            least_rise: self.leaves.get(first).map_or(Energy::MAX, |leaf| leaf.rise),
            floor_below: floor(&draft.children),
            first_probe: 0,
            reach: growth.reach,
        };
    }

    /// Where the child of a row with this key would be, and whether there is one.
    #[inline(always)]
    pub fn child(&self, row: Row, key: Key) -> (u32, bool) {
        let node = row.0 + u32::from(key);
        (node, self.keys[node as usize] == key)
    }

    /// The moves that end at a node, in order of rise.
    pub fn leaves(&self, node: u32) -> &[Leaf] {
        &self.leaves[self.endings[node as usize].clone()]
    }
}
