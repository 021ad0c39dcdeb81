//! Pairs the gates of an earlier input with those of a new one.
//!
//! Ports are ordered, so one pair settles all that is connected to it. Pairs are seeded where labels
//! agree, and spread along the edges. The surest labels go first, so that an edit is approached from
//! all sides before anything is guessed. A wrong pair costs gain, never correctness.

use std::cmp::Reverse;
use std::collections::VecDeque;

use regraft_circuit::{Circuit, Gate};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::labels::{NONE, Wiring};

/// The radius of the neighbourhoods that seed pairs in a circuit that was edited.
const RADIUS: usize = 8;

/// A label for each gate of the earlier input, and of the new.
type Labels = [Vec<u64>; 2];

/// For each gate of `earlier`, its partner in `new`, or [`NONE`]. No two have the same.
pub(crate) fn partners(earlier: &Circuit, new: &Circuit) -> Vec<u32> {
    let in_order = || (0..new.gates.len() as u32).collect();
    if earlier.gates == new.gates {
        return in_order();
    }
    let (circuits, wirings) = ([earlier, new], [earlier, new].map(Wiring::of));
    let wirings = wirings.each_ref();
    let mut pairs = Pairs {
        circuits,
        wirings,
        partners: circuits.map(|it| vec![NONE; it.gates.len()]),
        front: VecDeque::new(),
    };
    // Only their angles tell blocks of one shape apart.
    pairs.seed(&[0, 1].map(|side| wirings[side].exact_cones(circuits[side])));
    let outline = |gate: &Gate| (gate.op.kind, gate.wires);
    if pairs.single(0).next().is_some()
        && (earlier.gates.iter().map(outline)).eq(new.gates.iter().map(outline))
    {
        return in_order();
    }
    pairs.seed(&wirings.map(Wiring::cones));
    if (0..2).all(|side| pairs.single(side).next().is_some()) {
        // In a circuit that repeats, fronts from both ends would meet some turns apart. So the end that agrees for
        // longer takes all that it can first.
        let mut ends = [wirings.map(Wiring::pasts), wirings.map(Wiring::futures)];
        ends.sort_by_cached_key(|it| Reverse(shared(it)));
        let near = wirings.map(|it| it.near(RADIUS));
        for labels in &ends {
            pairs.seed_from_an_end(labels, &near);
        }
        pairs.seed(&near);
        let kinds = |it: &Circuit| it.gates.iter().map(|gate| gate.op.kind.0.into()).collect();
        let near = |radius| wirings.map(|it| it.near(radius));
        for labels in [near(2), near(0), circuits.map(kinds)] {
            let paired = (0..earlier.gates.len()).filter(|&at| pairs.partners[0][at] != NONE);
            pairs.front = paired.map(|at| at as u32).collect();
            pairs.spread(&labels);
        }
        // A small circuit may have no gate that is far from an edit.
        pairs.seed(&near(1));
    }
    let [partners, _] = pairs.partners;
    partners
}

/// How many earlier gates have a label that some new one has.
fn shared([earlier, new]: &Labels) -> usize {
    let new = FxHashSet::from_iter(new);
    earlier.iter().filter(|it| new.contains(it)).count()
}

struct Pairs<'a> {
    circuits: [&'a Circuit; 2],
    wirings: [&'a Wiring; 2],
    /// Each is the inverse of the other.
    partners: [Vec<u32>; 2],
    /// Paired earlier gates whose neighbours have yet to be looked at.
    front: VecDeque<u32>,
}

impl Pairs<'_> {
    /// The gates of one circuit that have no partner.
    fn single(&self, side: usize) -> impl Iterator<Item = usize> {
        let gates = self.circuits[side].gates.iter().zip(&self.partners[side]);
        let is_single = gates.map(|(gate, &partner)| gate.op.kind.is_gate() && partner == NONE);
        is_single.enumerate().filter(|it| it.1).map(|it| it.0)
    }

    fn pair(&mut self, earlier: u32, new: u32) {
        let [forth, back] = &mut self.partners;
        if forth[earlier as usize] == NONE && back[new as usize] == NONE {
            (forth[earlier as usize], back[new as usize]) = (new, earlier);
            self.front.push_back(earlier);
        }
    }

    /// Pairs the neighbours of paired gates, breadth first, while their labels agree.
    fn spread(&mut self, labels: &Labels) {
        while let Some(earlier) = self.front.pop_front() {
            let new = self.partners[0][earlier as usize];
            let ports = self.wirings[0].beside[earlier as usize];
            for (one, other) in ports.into_iter().zip(self.wirings[1].beside[new as usize]) {
                if one.max(other) != NONE
                    && one % 2 == other % 2
                    && labels[0][one as usize / 2] == labels[1][other as usize / 2]
                {
                    self.pair(one / 2, other / 2);
                }
            }
        }
    }

    /// Pairs the gates that alone have their whole past or future, by these `labels`, and spreads from them. That of a
    /// gate beside a fence says little, so what is `near` must agree too.
    fn seed_from_an_end(&mut self, labels: &Labels, near: &Labels) {
        let [earlier, new] = [0, 1].map(|side| {
            let mut only = FxHashMap::default();
            for (at, &label) in (0..).zip(&labels[side]) {
                only.entry(label).and_modify(|it| *it = NONE).or_insert(at);
            }
            only
        });
        for at in Vec::from_iter(self.single(0)) {
            if let Some(&other) = new.get(&labels[0][at]).filter(|&&it| it != NONE)
                && earlier[&labels[0][at]] != NONE
                && near[0][at] == near[1][other as usize]
            {
                self.pair(at as u32, other);
            }
        }
        self.spread(labels);
    }

    /// Pairs single gates with equal labels, the rarest labels first, and spreads from each pair.
    /// Gates with one label are taken in the order of their wires, and then of their files.
    fn seed(&mut self, labels: &Labels) {
        let [earlier, new] = [0, 1].map(|side| {
            let key = |at: usize| {
                (
                    labels[side][at],
                    self.circuits[side].gates[at].wires[0],
                    at as u32,
                )
            };
            let mut keys = Vec::from_iter(self.single(side).map(key));
            keys.sort_unstable();
            keys
        });
        let mut others = new.chunk_by(|a, b| a.0 == b.0).peekable();
        let mut classes = Vec::from_iter(earlier.chunk_by(|a, b| a.0 == b.0).filter_map(|class| {
            while others.next_if(|other| other[0].0 < class[0].0).is_some() {}
            Some((class, others.next_if(|other| other[0].0 == class[0].0)?))
        }));
        // All that are unique go first, so that no false one spreads far.
        for (earlier, new) in classes.extract_if(.., |it| it.0.len() + it.1.len() == 2) {
            self.pair(earlier[0].2, new[0].2);
        }
        self.spread(labels);
        classes.sort_by_key(|(earlier, new)| (earlier.len() != new.len(), earlier.len()));
        for (earlier, new) in classes {
            let mut new = new.iter();
            for &(.., gate) in earlier {
                if self.partners[0][gate as usize] == NONE
                    && let Some(other) = new.find(|it| self.partners[1][it.2 as usize] == NONE)
                {
                    self.pair(gate, other.2);
                    self.spread(labels);
                }
            }
        }
    }
}
