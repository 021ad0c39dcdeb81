//! One trie of all left sides, up to commutation.
//!
//! A match grows one gate at a time. It keeps the runs that it has touched, and their neighbours,
//! in *registers*. A trie node *probes* some registers: each gate in such a run gives a *key* (its
//! kind, its port, and the register of its other run), and a key selects a child.

use std::ops::Range;

use arrayvec::ArrayVec;
use regraft_circuit::Kind;

use crate::kinds::Energy;

/// A slot for a run. Register 0 holds a run that is always empty.
pub(crate) type Register = u8;

/// What tells the children of a probe apart: a port's code, plus a detail below [`DETAILS`].
pub(crate) type Key = u16;

/// For a two-qubit gate the detail is 0 if its other wire is new to the match, and otherwise one
/// more than the register of its other run. For a rotation it is the number of its angle among the
/// library's constants, or 0 for any angle. Odd, so that keys differ in their low bits.
pub(crate) const DETAILS: Key = 37;

/// The part of a key that names a port.
#[inline]
pub(crate) fn port_code(kind: Kind, port: usize) -> Key {
    (2 * Key::from(kind.0) + port as Key + 1) * DETAILS
}

/// A run that lies inside a match must hold nothing else.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Filled {
    pub register: Register,
    pub len: u8,
}

/// Fills a register with a neighbour of another register's run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Load {
    pub into: Register,
    pub from: Register,
    /// 0 for the earlier neighbour, 1 for the later.
    pub side: u8,
}

/// How a match grows by one gate.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Growth {
    /// Where the gate is found.
    pub probe: Register,
    pub key: Key,
    /// What must hold to go on along the probed wire, and along the other.
    pub filled: [Filled; 2],
    /// The register that takes the run at the gate's other port, if its wire is new.
    pub opens: Register,
    pub loads: ArrayVec<Load, 4>,
}

/// A move that ends at a node.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Leaf {
    pub rise: Energy,
    pub index: u32,
}

/// A trie under construction.
#[derive(Default)]
pub(crate) struct Draft {
    children: Vec<(Growth, Draft)>,
    leaves: Vec<Leaf>,
    /// The least rise of any move here or below.
    floor: Energy,
    /// The registers that are read below, one bit each.
    reads: u64,
}

impl Draft {
    pub fn child(&self, growth: &Growth) -> Option<&Draft> {
        let same = |other: &Growth| (other.probe, other.key) == (growth.probe, growth.key);
        self.children
            .iter()
            .find(|(other, _)| same(other))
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
        let known = self.children.iter().position(|(other, _)| other == growth);
        let at = known.unwrap_or_else(|| {
            self.children.push((growth.clone(), Draft::default()));
            self.children.len() - 1
        });
        let child = &mut self.children[at].1;
        child.insert(rest, leaf);
        let other = if growth.opens == 0 {
            (growth.key % DETAILS).saturating_sub(1)
        } else {
            0
        };
        self.reads |= child.reads | 1 << growth.probe | 1 << other;
    }
}

/// A partial match, with what makes it and what may follow.
#[derive(Clone, Debug)]
pub(crate) struct Node {
    /// The least rise of any move here or below.
    pub floor: Energy,
    /// The least rise of any move below.
    pub floor_below: Energy,
    pub filled: Filled,
    pub opens: Register,
    pub loads: ArrayVec<Load, 4>,
    /// In order of rise.
    pub leaves: Range<u32>,
    /// In order of floor.
    pub probes: Range<u32>,
}

/// The children of a node whose gate lies in one run.
#[derive(Clone, Debug)]
pub(crate) struct Probe {
    /// One bit for each child's key, modulo 64.
    pub filter: u64,
    pub floor: Energy,
    pub register: Register,
    pub filled: Filled,
    pub children: Range<u32>,
}

/// The finished trie, in flat arrays. Node 0 is the root.
#[derive(Default)]
pub(crate) struct Trie {
    pub nodes: Vec<Node>,
    /// The key that selects each node.
    pub keys: Vec<Key>,
    pub probes: Vec<Probe>,
    pub leaves: Vec<Leaf>,
}

impl Trie {
    /// Lays the draft out breadth first, so that the hot nodes lie together.
    pub fn new(root: &Draft) -> Self {
        let mut trie = Self::default();
        let mut drafts = vec![root];
        trie.push_node(None, root);
        let mut index = 0;
        while let Some(&draft) = drafts.get(index) {
            let (leaves, probes) = (trie.leaves.len(), trie.probes.len());
            trie.leaves.extend(&draft.leaves);
            trie.leaves[leaves..].sort_by_key(|leaf| leaf.rise);
            let mut children: Vec<_> = draft
                .children
                .iter()
                .map(|(growth, child)| (growth, child))
                .collect();
            children.sort_by_key(|(growth, _)| growth.probe);
            for group in children.chunk_by(|a, b| a.0.probe == b.0.probe) {
                trie.push_probe(group);
                drafts.extend(group.iter().map(|&(_, child)| child));
            }
            trie.probes[probes..].sort_by_key(|probe| probe.floor);
            trie.nodes[index].leaves = leaves as u32..trie.leaves.len() as u32;
            trie.nodes[index].probes = probes as u32..trie.probes.len() as u32;
            index += 1;
        }
        trie
    }

    fn push_probe(&mut self, group: &[(&Growth, &Draft)]) {
        let first = self.nodes.len() as u32;
        self.probes.push(Probe {
            filter: group
                .iter()
                .fold(0, |all, (growth, _)| all | 1 << (growth.key % 64)),
            floor: group
                .iter()
                .map(|(_, child)| child.floor)
                .min()
                .unwrap_or(0),
            register: group[0].0.probe,
            filled: group[0].0.filled[0],
            children: first..first + group.len() as u32,
        });
        for &(growth, child) in group {
            self.push_node(Some(growth), child);
        }
    }

    fn push_node(&mut self, growth: Option<&Growth>, draft: &Draft) {
        let loads = growth
            .iter()
            .flat_map(|growth| growth.loads.iter().copied());
        self.keys.push(growth.map_or(0, |growth| growth.key));
        self.nodes.push(Node {
            floor: draft.floor,
            floor_below: draft
                .children
                .iter()
                .map(|(_, child)| child.floor)
                .fold(Energy::MAX, Energy::min),
            filled: growth.map_or_else(Filled::default, |growth| growth.filled[1]),
            opens: growth.map_or(0, |growth| growth.opens),
            loads: loads
                .filter(|load| draft.reads >> load.into & 1 == 1)
                .collect(),
            leaves: 0..0,
            probes: 0..0,
        });
    }

    /// The child of `probe` with this key.
    #[inline]
    pub fn child(&self, probe: &Probe, key: Key) -> Option<&Node> {
        if probe.filter >> (key % 64) & 1 == 0 {
            return None;
        }
        let children = probe.children.start as usize..probe.children.end as usize;
        let found = self.keys[children.clone()]
            .iter()
            .position(|&other| other == key)?;
        Some(&self.nodes[children.start + found])
    }
}
