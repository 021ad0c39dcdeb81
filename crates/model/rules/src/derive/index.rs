//! A trie of left sides, which finds every match in a small circuit up to commutation.

use rustc_hash::FxHashMap;

use super::Reading;
use super::commutation::{Commutation, Set, descendants, turned};
use crate::{AngleExpr, MAX_VARIABLES, MAX_WIRES, Pattern};

/// A gate of a left side: its kind, its wires in the order of their first use, and its angle if that
/// is a constant.
type Key = (u8, [u8; 2], Option<u64>);

pub(super) struct Index {
    children: FxHashMap<(u32, Key), u32>,
    nodes: Vec<Node>,
}

#[derive(Default)]
struct Node {
    /// The rules whose left sides end here.
    readings: Vec<Reading>,
    /// A bit for each kind that can come next.
    kinds: u64,
}

impl Default for Index {
    fn default() -> Self {
        Self {
            children: FxHashMap::default(),
            nodes: vec![Node::default()],
        }
    }
}

/// Wires, numbered in the order of their first use.
#[derive(Clone, Copy, Default)]
struct Numbering {
    /// One more than each wire's number, or zero.
    numbers: [u8; MAX_WIRES],
    count: u8,
}

impl Numbering {
    fn of(&mut self, gate: &Pattern) -> [u8; 2] {
        gate.wires.map(|wire| {
            self.numbers.get_mut(usize::from(wire)).map_or(0, |number| {
                if *number == 0 {
                    self.count += 1;
                    *number = self.count;
                }
                *number
            })
        })
    }
}

/// The position of a matched gate, and the gate with its wires as the rule has them.
pub(super) type Matched = (usize, Pattern);

impl Index {
    /// Adds a reading, unless one with such a left side `is_same`.
    pub fn insert(
        &mut self,
        left: &[Pattern],
        reading: Reading,
        is_same: impl Fn(Reading) -> bool,
    ) {
        let (mut node, mut wires) = (0, Numbering::default());
        for gate in left {
            let key = (gate.kind.0, wires.of(gate), gate.angle.as_constant());
            self.nodes[node as usize].kinds |= 1 << gate.kind.0;
            node = *self.children.entry((node, key)).or_insert_with(|| {
                self.nodes.push(Node::default());
                self.nodes.len() as u32 - 1
            });
        }
        let readings = &mut self.nodes[node as usize].readings;
        if !readings.iter().any(|&other| is_same(other)) {
            readings.push(reading);
        }
    }

    /// Shows `visit` each set of gates that can be brought together as the left side of a reading.
    /// Angles that are no constants are not compared.
    pub fn matches(
        &self,
        commutation: &Commutation,
        (gates, ancestors): (&[Pattern], &[Set]),
        visit: impl FnMut(Reading, &[Matched]),
    ) {
        let mut walk = Walk {
            index: self,
            commutation,
            gates,
            ancestors,
            matched: Vec::new(),
            visit,
        };
        walk.descend(0, Numbering::default(), 0, 0);
    }
}

struct Walk<'a, F> {
    index: &'a Index,
    commutation: &'a Commutation,
    gates: &'a [Pattern],
    ancestors: &'a [Set],
    matched: Vec<Matched>,
    visit: F,
}

impl<F: FnMut(Reading, &[Matched])> Walk<'_, F> {
    /// `taken` are the gates matched so far, and `earlier` their ancestors.
    fn descend(&mut self, node: u32, wires: Numbering, taken: Set, earlier: Set) {
        let Node { readings, kinds } = &self.index.nodes[node as usize];
        (readings.iter()).for_each(|&reading| (self.visit)(reading, &self.matched));
        let later = descendants(taken, self.ancestors);
        for (at, &gate) in self.gates.iter().enumerate() {
            let is_spent = (taken | earlier) >> at & 1 == 1;
            if is_spent || kinds >> gate.kind.0 & 1 == 0 || self.ancestors[at] & later != 0 {
                continue;
            }
            let other_way = self.commutation.turn(&gate).map(|_| turned(gate));
            for gate in [gate].into_iter().chain(other_way) {
                let mut wires = wires;
                let numbers = wires.of(&gate);
                for angle in [None].into_iter().chain(gate.angle.as_constant().map(Some)) {
                    let key = (node, (gate.kind.0, numbers, angle));
                    if let Some(&child) = self.index.children.get(&key) {
                        self.matched.push((at, gate));
                        self.descend(child, wires, taken | 1 << at, earlier | self.ancestors[at]);
                        self.matched.pop();
                    }
                }
            }
        }
    }
}

/// The right side on the wires and with the angles of the gates matched, if those fit the left.
pub(super) fn instantiate(
    [left, right]: [&[Pattern]; 2],
    matched: &[Matched],
) -> Option<Vec<Pattern>> {
    let (mut wires, mut values) = ([0; MAX_WIRES], [AngleExpr::ZERO; MAX_VARIABLES]);
    for (pattern, (_, gate)) in left.iter().zip(matched) {
        for (&own, wire) in pattern.wires().iter().zip(gate.wires) {
            wires[usize::from(own)] = wire;
        }
        if let Some(variable) = pattern.angle.as_variable() {
            values[variable] = gate.angle;
        }
    }
    let eval = |angle: AngleExpr| angle.substituted(&values);
    let mut pairs = left.iter().zip(matched);
    pairs
        .all(|(pattern, (_, gate))| eval(pattern.angle) == Some(gate.angle))
        .then_some(())?;
    let place = |gate: &Pattern| {
        Some(Pattern {
            kind: gate.kind,
            wires: (gate.wires).map(|own| wires.get(usize::from(own)).copied().unwrap_or(own)),
            angle: eval(gate.angle)?,
        })
    };
    right.iter().map(place).collect()
}

/// The positions of the gates matched.
pub(super) fn taken(matched: &[Matched]) -> Set {
    matched.iter().map(|(at, _)| 1 << at).sum()
}
