//! An index of a tile that answers "where might this one shape stand?" without a scan.
//!
//! Each two-qubit gate has a signature: the nearest gates along each of its four edges. It is filed
//! under the start of each of those arms. A shape is looked up by its own rarest arm, and what its
//! other arms say rules out most of the entries there without a look at the graph.

use regraft_diff::graph::{Node, Port, node_table};
use rustc_hash::FxHashMap;

use crate::order::last_first;
use crate::shape::{Shape, Tokened};

/// The gates at the start of an arm that it is filed under.
const KEY_GATES: usize = 4;

/// An arm that has yet to be worked out. No true one has a gate after the end of its wire.
const NEW_ARM: u32 = 0x10;

/// The arms of a gate, forwards then backwards for each side: eight gates at four bits each.
/// Zero bits follow the end of a wire.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Signature([u32; 4]);

impl Signature {
    const NEW: Signature = Signature([NEW_ARM; 4]);

    fn arm(&mut self, port: Port, forwards: bool) -> &mut u32 {
        &mut self.0[2 * port.side() + usize::from(!forwards)]
    }

    /// The keys of the forward arms that are long enough to have one.
    fn keys(self) -> impl Iterator<Item = u32> {
        let starts =
            [0, 1].map(|side| (self.0[2 * side] & ((1 << (4 * KEY_GATES)) - 1), side as u32));
        let full = starts
            .into_iter()
            .filter(|(start, _)| start >> (4 * KEY_GATES - 4) != 0);
        full.map(|(start, side)| start << 1 | side)
    }

    /// The bits that stand for gates.
    fn mask(self) -> [u32; 4] {
        self.0
            .map(|arm| u32::MAX.unbounded_shr(arm.leading_zeros() / 4 * 4))
    }
}

fn is_filed(circuit: &Tokened, node: Node) -> bool {
    circuit.graph.wires(node).len() == 2
}

/// The signature of every gate. An arm is its nearest gate and then that gate's own arm.
struct Signatures(Vec<Signature>);

impl Signatures {
    fn new(circuit: &Tokened) -> Self {
        let mut this = Self(node_table(Signature::default(), circuit.graph.capacity()));
        let order = last_first(&circuit.graph);
        for port in order.iter().flat_map(|&node| circuit.ports(node)) {
            this.update(circuit, port, true);
        }
        for port in order.iter().rev().flat_map(|&node| circuit.ports(node)) {
            this.update(circuit, port, false);
        }
        this
    }

    /// Works one arm out from the next gate's, and returns whether it has changed.
    #[inline]
    fn update(&mut self, circuit: &Tokened, port: Port, forwards: bool) -> bool {
        let arm = circuit.beside(port, forwards).map_or(0, |next| {
            let rest = *self.0[next.node().index()].arm(next, forwards);
            circuit.token(next.node()).digit(next.side()) | rest << 4
        });
        std::mem::replace(self.0[port.node().index()].arm(port, forwards), arm) != arm
    }

    /// Takes in new gates, which are in time order. Returns them and the gates whose arms changed.
    fn note(&mut self, tile: &Tokened, made: &[Node]) -> Vec<Node> {
        self.0.resize(tile.graph.capacity(), Signature::default());
        let mut changed = made.to_vec();
        made.iter()
            .for_each(|node| self.0[node.index()] = Signature::NEW);
        for forwards in [true, false] {
            for at in 0..made.len() {
                let node = made[if forwards { made.len() - 1 - at } else { at }];
                for port in tile.ports(node) {
                    self.update(tile, port, forwards);
                    for behind in tile.along(port, !forwards) {
                        let is_new =
                            *self.0[behind.node().index()].arm(behind, forwards) == NEW_ARM;
                        if is_new || !self.update(tile, behind, forwards) {
                            break;
                        }
                        changed.push(behind.node());
                    }
                }
            }
        }
        changed
    }
}

/// The index. Entries go stale as the tile changes, and it is built anew when most of them are.
pub(crate) struct Sites {
    files: FxHashMap<u32, Vec<(Signature, Node)>>,
    signatures: Signatures,
    entries: usize,
}

impl Sites {
    pub fn new(tile: &Tokened) -> Self {
        let mut sites = Self {
            files: FxHashMap::default(),
            signatures: Signatures::new(tile),
            entries: 0,
        };
        tile.graph
            .nodes()
            .filter(|&node| is_filed(tile, node))
            .for_each(|node| sites.file(node));
        sites
    }

    fn file(&mut self, node: Node) {
        let signature = self.signatures.0[node.index()];
        for key in signature.keys() {
            self.files.entry(key).or_default().push((signature, node));
            self.entries += 1;
        }
    }

    /// Files new gates, and the gates whose arms reach them.
    pub fn note(&mut self, tile: &Tokened, made: &[Node]) {
        if self.entries > 4 * tile.graph.len() {
            *self = Self::new(tile);
            return;
        }
        let mut changed = self.signatures.note(tile, made);
        changed.retain(|&node| is_filed(tile, node));
        changed.sort_unstable();
        changed.dedup();
        changed.into_iter().for_each(|node| self.file(node));
    }

    /// The shape of `pattern`, and gates of the tile among which is every anchor that it fits.
    /// `None` if the pattern is too thin to hold a key, or too large to have a shape.
    pub fn anchors(&self, pattern: &Tokened) -> Option<(Shape, Vec<Node>)> {
        let gates = pattern
            .graph
            .nodes()
            .filter(|&node| is_filed(pattern, node));
        let signatures = Signatures::new(pattern);
        let signed = gates.map(|node| (node, signatures.0[node.index()]));
        let filed = signed.flat_map(|(node, signature)| {
            let file = |key| self.files.get(&key).map_or(&[][..], Vec::as_slice);
            signature
                .keys()
                .map(move |key| (node, signature, file(key)))
        });
        // Each further gate that a signature names about halves the entries that pass.
        let work = |(_, signature, file): &(Node, Signature, &[_])| {
            let named = signature.mask().map(u32::count_ones).iter().sum::<u32>() / 4;
            file.len() + ((file.len() * 64) >> (named - KEY_GATES as u32))
        };
        let (start, wanted, file) = filed.min_by_key(work)?;
        let mask = wanted.mask();
        let passing = file.iter().filter(|&&(signature, node)| {
            std::array::from_fn(|arm| signature.0[arm] & mask[arm]) == wanted.0
                && self.signatures.0[node.index()] == signature
        });
        Some((
            Shape::new(pattern, start)?,
            passing.map(|&(_, node)| node).collect(),
        ))
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{RngExt, SeedableRng};
    use regraft_circuit::{Circuit, Gate, Kind, Op};

    use super::*;
    use crate::window::cut_out;

    #[test]
    fn signatures_kept_through_edits_equal_fresh_ones() {
        let mut rng = SmallRng::seed_from_u64(1);
        let gates = (0..600).map(|_| {
            let (op, a) = (
                Op::plain(Kind(rng.random_range(0..4))),
                rng.random_range(0..4),
            );
            match rng.random_range(0..4) {
                0 => Gate::one(op, a),
                step => Gate::two(op, a, (a + step) % 4),
            }
        });
        let mut tile = Tokened::new(&Circuit {
            wires: 4,
            gates: gates.collect(),
        });
        let mut kept = Signatures::new(&tile);
        for _ in 0..200 {
            // Some of a dozen neighbouring gates go, and every other one of those comes back.
            let order = tile.graph.order();
            let mut nodes = order[rng.random_range(0..order.len() - 12)..][..12].to_vec();
            nodes.retain(|&node| !tile.graph.is_placeholder(node) && rng.random_bool(0.4));
            let before = cut_out(&tile, &nodes).circuit;
            let mut after = before.clone();
            after.gates = before.gates.iter().step_by(2).cloned().collect();
            after.gates.extend((0..before.wires).map(Gate::placeholder));
            let made = tile.graph.replace(&before, &nodes, &after).unwrap();
            tile.note(&made);
            kept.note(&tile, &made);
            let fresh = Signatures::new(&tile);
            let mut gates = tile.graph.nodes().filter(|&node| is_filed(&tile, node));
            assert!(gates.all(|node| kept.0[node.index()] == fresh.0[node.index()]));
        }
    }
}
