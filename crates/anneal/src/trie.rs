//! One trie of all left sides, up to commutation.
//!
//! A match grows one gate at a time. It keeps the runs that it has touched, and their neighbours,
//! in *registers*. A trie node *probes* some registers: each gate in such a run gives a *key* (its
//! kind, its port, and the register of its other run), and a key selects a child.

use std::collections::BTreeMap;
use std::ops::Range;

use arrayvec::ArrayVec;
use regraft_circuit::Kind;
use regraft_rules::{MAX_WIRES, Pattern};

use crate::moves::{Energy, MAX_LEFT};
use crate::trace::{GateMask, Trace};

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
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Filled {
    pub register: Register,
    pub len: u8,
}

/// Fills a register with a neighbour of another register's run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Load {
    pub into: Register,
    pub from: Register,
    /// 0 for the earlier neighbour, 1 for the later.
    pub side: u8,
}

/// How a match grows by one gate.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Growth {
    /// How often such a gate is found. Rare gates are looked for first.
    commonness: u8,
    /// Where the gate is found.
    pub probe: Register,
    pub key: Key,
    /// What must hold to go on along the probed wire, and along the other.
    pub filled: [Filled; 2],
    /// The register that takes the run at the gate's other port, if its wire is new.
    pub opens: Register,
    pub loads: ArrayVec<Load, 4>,
}

/// The runs of one wire that a partial match has touched.
#[derive(Clone, Copy)]
struct Reach {
    /// The first and last run, by their number in the trace.
    runs: [usize; 2],
    /// Their registers.
    inner: [Register; 2],
    /// The registers of the runs beyond them.
    outer: [Register; 2],
}

/// The most equally good plans that are followed. Only very symmetric sides have more.
const MAX_TIES: usize = 12;

/// Part of a left side, in an order in which it can be matched.
#[derive(Clone, Default)]
pub(crate) struct Plan {
    /// The gates so far.
    pub order: ArrayVec<usize, MAX_LEFT>,
    /// The rule's wires, as they were met.
    pub wires: ArrayVec<u8, MAX_WIRES>,
    taken: GateMask,
    reaches: [Option<Reach>; MAX_WIRES],
    registers: Register,
}

impl Plan {
    /// The least way to match all of `left`. Sides that are equal up to commutation and renaming
    /// get equal growths. `constant` gives the detail of a one-qubit gate.
    pub fn of(left: &Trace, constant: &dyn Fn(&Pattern) -> Key) -> Option<(Plan, Vec<Growth>)> {
        let mut plans: ArrayVec<Plan, MAX_TIES> = [Plan::default()].into_iter().collect();
        let mut growths = Vec::new();
        for _ in left.gates {
            let mut least: Option<Growth> = None;
            for plan in std::mem::take(&mut plans) {
                for gate in plan.candidates(left) {
                    for port in 0..left.gates[gate].arity() {
                        let Some((grown, growth)) = plan.grow(left, gate, port, constant) else {
                            continue;
                        };
                        if least.as_ref().is_none_or(|least| growth < *least) {
                            least = Some(growth.clone());
                            plans.clear();
                        }
                        if least == Some(growth) && !plans.is_full() {
                            plans.push(grown);
                        }
                    }
                }
            }
            growths.push(least?);
        }
        let plan = plans.swap_remove(0);
        (Key::from(plan.registers) + 1 < DETAILS).then_some((plan, growths))
    }

    fn candidates(&self, left: &Trace) -> impl Iterator<Item = usize> {
        (0..left.gates.len())
            .filter(|gate| self.taken >> gate & 1 == 0 && left.is_convex(self.taken | 1 << gate))
    }

    /// Adds `gate`, to be found through `port`.
    fn grow(
        &self,
        left: &Trace,
        gate: usize,
        port: usize,
        constant: &dyn Fn(&Pattern) -> Key,
    ) -> Option<(Plan, Growth)> {
        let pattern = &left.gates[gate];
        let known = |port: usize| self.reaches[usize::from(pattern.wires[port])].is_some();
        if if self.taken == 0 {
            port != 0
        } else {
            !known(port)
        } {
            return None;
        }
        let mut plan = self.clone();
        let mut loads = ArrayVec::new();
        let (probe, first) = plan.touch(left, gate, port, &mut loads)?;
        let (mut second, mut opens) = (Filled::default(), 0);
        let mut detail = constant(pattern);
        let mut commonness = if detail == 0 { 4 } else { 2 };
        if pattern.arity() == 2 {
            let register;
            (register, second) = plan.touch(left, gate, 1 - port, &mut loads)?;
            (detail, opens, commonness) = match known(1 - port) {
                true => (Key::from(register) + 1, 0, 2),
                false => (0, register, if self.taken == 0 { 0 } else { 6 }),
            };
        }
        commonness -= u8::from(first.len + second.len > 0);
        plan.order.push(gate);
        plan.taken |= 1 << gate;
        let key = port_code(pattern.kind, port) + detail;
        Some((
            plan,
            Growth {
                commonness,
                probe,
                key,
                filled: [first, second],
                opens,
                loads,
            },
        ))
    }

    /// Extends the match to the run of one port, and returns that run's register.
    fn touch(
        &mut self,
        left: &Trace,
        gate: usize,
        port: usize,
        loads: &mut ArrayVec<Load, 4>,
    ) -> Option<(Register, Filled)> {
        let (wire, run) = (left.gates[gate].wires[port], left.runs[gate][port]);
        let mut load = |registers: &mut Register, from, side: usize| {
            *registers += 1;
            loads.push(Load {
                into: *registers,
                from,
                side: side as u8,
            });
            *registers
        };
        let Some(reach) = &mut self.reaches[usize::from(wire)] else {
            self.registers += 1;
            let own = self.registers;
            let outer = [0, 1].map(|side| load(&mut self.registers, own, side));
            self.reaches[usize::from(wire)] = Some(Reach {
                runs: [run; 2],
                inner: [own; 2],
                outer,
            });
            self.wires.push(wire);
            return Some((own, Filled::default()));
        };
        if let Some(side) = reach.runs.iter().position(|&end| end == run) {
            return Some((reach.inner[side], Filled::default()));
        }
        let side = [reach.runs[0] - 1, reach.runs[1] + 1]
            .iter()
            .position(|&next| next == run)?;
        let mut filled = Filled::default();
        if reach.runs[0] != reach.runs[1] {
            let len = left.run_len(wire, reach.runs[side]) as u8;
            filled = Filled {
                register: reach.inner[side],
                len,
            };
        }
        (reach.runs[side], reach.inner[side]) = (run, reach.outer[side]);
        reach.outer[side] = load(&mut self.registers, reach.inner[side], side);
        Some((reach.inner[side], filled))
    }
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
    children: BTreeMap<Growth, Draft>,
    leaves: Vec<Leaf>,
    /// The least rise of any move here or below.
    floor: Energy,
    /// The registers that are read below, one bit each.
    reads: u64,
}

impl Draft {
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
        let child = self.children.entry(growth.clone()).or_default();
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
    pub floor: Energy,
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
            let mut children: Vec<_> = draft.children.iter().collect();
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
