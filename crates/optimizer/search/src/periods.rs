//! Finding a block that a tile repeats, with other angles or on other qubits.
//!
//! A region grows gate by gate around an anchor, and a *copy* grows beside it at each place that looks
//! alike. A copy ends where it differs or runs into another. So copies that are one period apart fill
//! the circuit, and then every other one makes room for blocks of two periods.

use regraft_diff::graph::{Node, Port};
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use regraft_tile::window::cut_out;
use rustc_hash::FxHashMap;

/// The first gates of a region, by which places that look alike are found.
const PROBE_GATES: usize = 32;

/// The copies of each start of a region.
pub(crate) struct Copies {
    /// The gates of each, as far as it goes. The first is the region itself.
    gates: Vec<Vec<Node>>,
}

impl Copies {
    /// Copies end at the first gate of `region` that is beside no earlier one.
    pub fn find(placer: &mut Placer<'_, '_>, region: &[Node]) -> Self {
        let anchors = anchors(placer, region).unwrap_or_else(|| region[..1].to_vec());
        let tile = &placer.draft.tile;
        let mut growth = Growth {
            tile,
            gates: vec![Vec::new(); anchors.len()],
            is_alive: vec![true; anchors.len()],
            owners: FxHashMap::default(),
        };
        (anchors.iter().enumerate()).for_each(|(copy, &anchor)| growth.claim(copy, Some(anchor)));
        let places: FxHashMap<Node, usize> = region.iter().copied().zip(0..).collect();
        let mut alive = Vec::from_iter(0..anchors.len());
        for (at, &node) in region.iter().enumerate().skip(1) {
            // Each edge from an earlier gate: its place, side and direction, and the side that it enters.
            let edges = Vec::from_iter(tile.edges(node).filter_map(|(port, forwards, end)| {
                let place = *places.get(&end?.node()).filter(|&&place| place < at)?;
                Some((place, end?.side(), !forwards, port.side()))
            }));
            for &copy in &alive {
                let next = match copy {
                    0 => Some(node),
                    _ => growth.is_alive[copy]
                        .then(|| growth.follow(copy, node, &edges))
                        .flatten(),
                };
                growth.claim(copy, next);
            }
            placer.meter.tries += alive.len() as u64 / 4;
            alive.retain(|&copy| growth.is_alive[copy]);
        }
        Self {
            gates: growth.gates,
        }
    }

    /// Each size at which a copy ends, from the largest, and how many are at least so large.
    pub fn sizes(&self) -> Vec<(usize, usize)> {
        let mut sizes = Vec::from_iter(self.gates.iter().map(Vec::len));
        sizes.sort_unstable_by(|a, b| b.cmp(a));
        let counted = Vec::from_iter(sizes.into_iter().zip(1..));
        let lasts = counted
            .chunk_by(|a, b| a.0 == b.0)
            .filter_map(|alike| alike.last());
        lasts.copied().filter(|&(size, _)| size > 0).collect()
    }

    /// The copies of the region's first `size` gates, which share no gate. The region's own come first.
    pub fn of_size(mut self, size: usize) -> Vec<Vec<Node>> {
        self.gates.retain(|gates| gates.len() >= size);
        self.gates.iter_mut().for_each(|gates| gates.truncate(size));
        self.gates
    }
}

/// The first gate of the region, and then the gates like it, the nearest in time first.
fn anchors(placer: &mut Placer<'_, '_>, region: &[Node]) -> Option<Vec<Node>> {
    let mut probe = region.get(..PROBE_GATES)?.to_vec();
    placer.draft.tile.graph.sort(&mut probe);
    let first = probe.iter().position(|&node| node == region[0])?;
    let places = placer.places(&cut_out(&placer.draft.tile, &probe).circuit)?;
    let tile = &placer.draft.tile;
    let mut anchors = Vec::from_iter(
        places
            .gates(tile)
            .map(|gates| gates[first])
            .chain([region[0]]),
    );
    let distance = |node| tile.graph.label(node).abs_diff(tile.graph.label(region[0]));
    anchors.sort_unstable_by_key(|&node| (node != region[0], distance(node), node));
    anchors.dedup();
    Some(anchors)
}

struct Growth<'a> {
    tile: &'a Tokened,
    gates: Vec<Vec<Node>>,
    is_alive: Vec<bool>,
    /// The copy that has taken each gate last.
    owners: FxHashMap<Node, usize>,
}

impl Growth<'_> {
    /// The gate like `node` to which all these edges lead from a copy.
    fn follow(
        &self,
        copy: usize,
        node: Node,
        edges: &[(usize, usize, bool, usize)],
    ) -> Option<Node> {
        let mut ends = edges.iter().map(|&(place, side, forwards, far_side)| {
            let end = self
                .tile
                .beside(Port::new(self.gates[copy][place], side), forwards)?;
            (end.side() == far_side).then(|| end.node())
        });
        let next = ends.next()??;
        (ends.all(|end| end == Some(next)) && self.tile.token(next) == self.tile.token(node))
            .then_some(next)
    }

    /// Adds a gate to a copy, or else ends it. Of two that want one gate, the farther ends.
    fn claim(&mut self, copy: usize, gate: Option<Node>) {
        let owner = gate.and_then(|gate| self.owners.get(&gate).copied());
        let rival = owner.filter(|&owner| self.is_alive[owner]);
        match gate.filter(|_| rival.is_none_or(|rival| rival > copy)) {
            Some(gate) => {
                rival.inspect(|&rival| self.is_alive[rival] = false);
                self.owners.insert(gate, copy);
                self.gates[copy].push(gate);
            }
            None => self.is_alive[copy] = false,
        }
    }
}

#[cfg(test)]
mod tests {
    use regraft_circuit::{Angle, Circuit, Gate, Op};
    use regraft_rules::Library;
    use regraft_tile::fixture::Fixture;
    use rustc_hash::FxHashSet;

    use super::*;

    #[test]
    fn copies_fill_a_circuit_whatever_its_angles_and_halve_when_they_outgrow_a_period() {
        let library = Library::builtin();
        let kind = |name| library.gate_set().kind(name).unwrap();
        // Each of 12 periods has 60 gates, and each gate is beside the one before.
        let gates = (0..12 * 30_u32).flat_map(|at| {
            let (cx, rz) = (
                Op::plain(kind("cx")),
                Op::new(kind("rz"), Angle::from_turns(u64::from(at) + 1)),
            );
            [
                Gate::two(cx, 1 + (at % 30).pow(3) % 31 % 5, 0),
                Gate::one(rz, 0),
            ]
        });
        let circuit: Circuit = gates.collect();
        let nodes = Vec::from_iter((0..circuit.gates.len() as u32).map(Node));
        let mut fixture = Fixture::new(&circuit, &nodes, None);
        for (size, count) in [(60, 12), (61, 6), (120, 6), (400, 1)] {
            let copies = Copies::find(&mut fixture.placer(), &nodes[..400]).of_size(size);
            assert_eq!(copies.len(), count, "{size} gates");
            assert_eq!(
                FxHashSet::from_iter(copies.iter().flatten()).len(),
                size * count
            );
        }
    }
}
