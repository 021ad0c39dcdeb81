//! An index of a tile that answers "where might this one shape stand?" without a scan.
//!
//! Each two-qubit gate has a signature: the nearest gates along each of its four edges. It is filed
//! under the start of each of those arms. A shape is looked up by its own rarest arm, and what its
//! other arms say rules out most of the entries there without a look at the graph.

use regraft_diff::graph::{Node, Port};
use rustc_hash::FxHashMap;

use crate::shape::{Shape, Tokened};

/// The gates in an arm, at four bits each.
const ARM_GATES: usize = 8;
/// The gates at the start of an arm that it is filed under.
const KEY_GATES: usize = 4;

/// The arms of a gate, forwards then backwards for each side. Zero bits follow the end of a wire.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
struct Signature([u32; 4]);

impl Signature {
    fn of(circuit: &Tokened, node: Node) -> Self {
        Self(std::array::from_fn(|arm| {
            let ports = circuit
                .along(Port::new(node, arm / 2), arm % 2 == 0)
                .take(ARM_GATES);
            let digits = ports.map(|port| circuit.token(port.node()).digit(port.side()));
            digits
                .enumerate()
                .map(|(at, digit)| digit << (4 * at))
                .sum()
        }))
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

/// The index. Entries go stale as the tile changes, and it is built anew when most of them are.
#[derive(Default)]
pub(crate) struct Sites {
    files: FxHashMap<u32, Vec<(Signature, Node)>>,
    /// The signature with which each node was last filed.
    signatures: Vec<Signature>,
    entries: usize,
}

impl Sites {
    pub fn new(tile: &Tokened) -> Self {
        let signatures = vec![Signature::default(); tile.graph.capacity()];
        let mut sites = Self {
            signatures,
            ..Self::default()
        };
        tile.graph
            .nodes()
            .filter(|&node| is_filed(tile, node))
            .for_each(|node| sites.file(tile, node));
        sites
    }

    fn file(&mut self, tile: &Tokened, node: Node) {
        let signature = Signature::of(tile, node);
        if std::mem::replace(&mut self.signatures[node.index()], signature) != signature {
            for key in signature.keys() {
                self.files.entry(key).or_default().push((signature, node));
                self.entries += 1;
            }
        }
    }

    /// Files new gates, and the gates whose arms reach them.
    pub fn note(&mut self, tile: &Tokened, made: &[Node]) {
        if self.entries > 4 * tile.graph.len() {
            *self = Self::new(tile);
        }
        self.signatures
            .resize(tile.graph.capacity(), Signature::default());
        let mut own = made.to_vec();
        own.sort_unstable();
        let mut changed = own.clone();
        for (port, forwards, end) in made.iter().flat_map(|&node| tile.edges(node)) {
            if end.is_some_and(|end| own.binary_search(&end.node()).is_err()) {
                changed.extend(tile.along(port, forwards).take(ARM_GATES).map(Port::node));
            }
        }
        changed.retain(|&node| is_filed(tile, node));
        changed.sort_unstable();
        changed.dedup();
        changed.into_iter().for_each(|node| self.file(tile, node));
    }

    /// The shape of `pattern`, and gates of the tile among which is every anchor that it fits.
    /// `None` if the pattern is too thin to hold a key, or too large to have a shape.
    pub fn anchors(&self, pattern: &Tokened) -> Option<(Shape, Vec<Node>)> {
        let gates = pattern
            .graph
            .nodes()
            .filter(|&node| is_filed(pattern, node));
        let signed = gates.map(|node| (node, Signature::of(pattern, node)));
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
                && self.signatures[node.index()] == signature
        });
        Some((
            Shape::new(pattern, start)?,
            passing.map(|&(_, node)| node).collect(),
        ))
    }
}
