//! Cuts a whole circuit into regions: consecutive slices of one order of its gates.
//!
//! Whatever acyclic circuit replaces each slice, they still join into a circuit. The order is that of
//! a sweep with no far sides and no leases, which moves on as few wires as it can.
//! It works on a [`Skeleton`], so the gates need not fit in memory.

use std::collections::BinaryHeap;

use regraft_circuit::{Ahead, Circuit, Cut, DenseWires, Gates, Skeleton};

const NONE: u32 = u32::MAX;

struct Front {
    /// A port's note is by how much the longest path from its gate exceeds the one that leaves by that port.
    skeleton: Skeleton,
    /// For each wire, the gates on the longest path from its next gate to an output.
    urgency: Vec<u32>,
    /// The last region that took each wire on.
    active: Vec<u32>,
    swept: usize,
}

/// A cut whose regions `0..=i` hold `ends[i]` gates. `ends` must rise to the number of gates. `seed`
/// breaks ties.
pub fn plan_cut(circuit: &impl Gates, ends: &[usize], seed: u64) -> Cut {
    let Some((_, ends @ [_, ..])) = ends.split_last() else {
        return Cut::default();
    };
    let mut front = Front::new(circuit);
    let grow = |(region, &end)| {
        front.grow((region, end), Vec::new(), seed);
        front.skeleton.seam()
    };
    let regions = (0..).zip(ends).map(grow).collect();
    Cut { regions }
}

/// The same, but each region goes on from the wires of the last, and the first from the `entry` wires. So
/// nearly all cut edges join neighbours, which can then move their seam between themselves.
pub fn plan_chain(circuit: &impl Gates, ends: &[usize], entry: &[u32], seed: u64) -> Cut {
    let mut front = Front::new(circuit);
    let wires = DenseWires::of(circuit);
    let mut entry = Vec::from_iter(entry.iter().filter_map(|&wire| wires.dense(wire)));
    let grow = |(region, &end)| {
        front.grow((region, end), std::mem::take(&mut entry), seed);
        let goes_on =
            |&it: &u32| front.active[it as usize] == region && front.urgency[it as usize] > 0;
        entry.extend((0..wires.count()).filter(goes_on));
        front.skeleton.seam()
    };
    let regions = (0..)
        .zip(&ends[..ends.len().saturating_sub(1)])
        .map(grow)
        .collect();
    Cut { regions }
}

/// The region of each gate in [that cut](plan_cut). No edge leads to an earlier region.
pub fn partition(circuit: &Circuit, ends: &[usize], seed: u64) -> Vec<u32> {
    let mut labels = plan_cut(circuit, ends, seed).labels();
    let label = |gate| labels.next(gate).expect("it is a cut of that circuit") as u32;
    circuit.gates.iter().map(label).collect()
}

/// The gates of each of `count` regions, in the order that they had.
pub fn split(circuit: &Circuit, regions: &[u32], count: usize) -> Vec<Circuit> {
    let mut sizes = vec![0; count];
    (regions.iter()).for_each(|&region| sizes[region as usize] += 1);
    let room = |size| Circuit {
        wires: circuit.wires,
        gates: Vec::with_capacity(size),
    };
    let mut parts: Vec<Circuit> = sizes.into_iter().map(room).collect();
    for (gate, &region) in circuit.gates.iter().zip(regions) {
        parts[region as usize].gates.push(gate.clone());
    }
    parts
}

/// How many edges join two regions.
pub fn cut_edges(circuit: &Circuit, regions: &[u32]) -> usize {
    let circuit = DenseWires::of(circuit).narrow(circuit);
    let (mut last, mut cut) = (vec![NONE; circuit.wires as usize], 0);
    for (gate, &region) in circuit.gates.iter().zip(regions) {
        for &wire in gate.wires() {
            let before = std::mem::replace(&mut last[wire as usize], region);
            cut += usize::from(before != region && before != NONE);
        }
    }
    cut
}

impl Front {
    fn new(circuit: &impl Gates) -> Self {
        let wires = DenseWires::of(circuit);
        let mut urgency = vec![0; wires.count() as usize];
        let skeleton = Skeleton::new(circuit, wires, |_, wires| {
            let paths = wires.iter().map(|&wire| urgency[wire as usize]);
            let (longest, mut notes) = (paths.fold(0, u32::max), [0; 2]);
            for (note, &wire) in notes.iter_mut().zip(wires) {
                *note = longest - std::mem::replace(&mut urgency[wire as usize], longest + 1);
            }
            notes
        });
        Self {
            skeleton,
            active: vec![NONE; urgency.len()],
            urgency,
            swept: 0,
        }
    }

    /// Sweeps gates into `region` until `end` are swept in all. `moving` has the active wires that may be able
    /// to move.
    fn grow(&mut self, (region, end): (u32, usize), mut moving: Vec<u32>, seed: u64) {
        moving
            .iter()
            .for_each(|&wire| self.active[wire as usize] = region);
        let luck = |wire: u32| (u64::from(wire) ^ seed).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let waiting = (self.urgency.iter().zip(0..)).filter(|&(&urgency, _)| urgency > 0);
        let mut idle: BinaryHeap<_> = waiting
            .map(|(&urgency, wire)| (urgency, luck(wire), wire))
            .collect();
        // Other wires that block one of those, by urgency.
        let mut blocking = BinaryHeap::new();
        while self.swept < end {
            if let Some(wire) = moving.pop() {
                self.advance(wire, (region, end), &mut moving, &mut blocking);
                continue;
            }
            let wire = (blocking.pop().map(|(_, wire)| wire))
                .or_else(|| idle.pop().map(|(.., wire)| wire))
                .expect("the ends are within the circuit");
            if std::mem::replace(&mut self.active[wire as usize], region) != region {
                moving.push(wire);
            }
        }
    }

    fn pass(&mut self, wire: u32) {
        let excess = self.skeleton.ahead(wire).map_or(0, |it| it.note);
        self.urgency[wire as usize] -= 1 + excess;
        self.skeleton.pass(wire);
    }

    /// Moves the front along `wire` until a gate blocks it, or the region is full.
    fn advance(
        &mut self,
        wire: u32,
        (region, end): (u32, usize),
        moving: &mut Vec<u32>,
        blocking: &mut BinaryHeap<(u32, u32)>,
    ) {
        while self.swept < end
            && let Some(Ahead { other, .. }) = self.skeleton.ahead(wire)
        {
            if other != wire {
                if self.active[other as usize] != region {
                    return blocking.push((self.urgency[wire as usize], other));
                } else if !self.skeleton.is_ready(wire, other) {
                    return;
                }
                moving.push(other);
                self.pass(other);
            }
            self.pass(wire);
            self.swept += 1;
        }
    }
}

#[cfg(test)]
mod tests {
    use regraft_generate::{Family, Recipe, Shape};

    use super::*;

    #[test]
    fn the_cut_edges_of_a_chain_join_neighbours() {
        for shape in [Shape::Wide, Shape::Deep] {
            let recipe = Recipe {
                family: Family::Mixed,
                shape,
                gates: 800_000,
                qubits: None,
                seed: 1,
            };
            let circuit = recipe.build().unwrap();
            let ends = Vec::from_iter((1..=8).map(|it| it * circuit.gates.len() / 8));
            let mut labels = plan_chain(&circuit, &ends, &[], 1).labels();
            let (mut last, mut by_span) = (vec![None; circuit.wires as usize], [0; 8]);
            for gate in &circuit.gates {
                let region = labels.next(gate).unwrap();
                for &wire in gate.wires() {
                    by_span[region - last[wire as usize].replace(region).unwrap_or(region)] += 1;
                }
            }
            let far: usize = by_span[2..].iter().sum();
            assert!(
                10 * far < by_span[1] && by_span[1] < by_span[0] / 100,
                "{by_span:?}"
            );
        }
    }

    #[test]
    fn regions_have_their_sizes_follow_the_edges_and_cut_few_on_a_wide_circuit() {
        for (shape, seed) in [(Shape::Wide, 1), (Shape::Deep, 2), (Shape::HotSpot, 3)] {
            let (family, gates, qubits) = (Family::Mixed, 40_000, None);
            let recipe = Recipe {
                family,
                shape,
                gates,
                qubits,
                seed,
            };
            let circuit = recipe.build().unwrap();
            let all = circuit.gates.len();
            let regions = partition(&circuit, &[0, 9_000, 20_000, all], seed);
            let sizes = split(&circuit, &regions, 4).into_iter();
            assert!((sizes.map(|part| part.gates.len())).eq([0, 9_000, 11_000, all - 20_000]));
            let mut last = vec![0; circuit.wires as usize];
            for (gate, &region) in circuit.gates.iter().zip(&regions) {
                for &wire in gate.wires() {
                    assert!(std::mem::replace(&mut last[wire as usize], region) <= region);
                }
            }
            assert!(cut_edges(&circuit, &regions) < all / 100);
        }
    }
}
