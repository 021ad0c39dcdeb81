//! An index of a tile that answers "where might this one shape stand?" without a scan.
//!
//! Each port of a two-qubit gate is filed under the run of gates that follows it along its wire. A
//! shape is looked up by the rarest of its own runs.

use std::hash::{Hash, Hasher};

use regraft_diff::graph::{Node, Port};
use rustc_hash::{FxHashMap, FxHasher};

use crate::shape::{Shape, Tokened};

/// The gates in a run.
const RUN_GATES: usize = 6;

/// The hash of a run; zero where the wire ends too soon.
type Run = u32;

fn run_from(circuit: &Tokened, mut port: Port) -> Run {
    let mut hasher = FxHasher::default();
    (circuit.token(port.node()), port.side()).hash(&mut hasher);
    for _ in 1..RUN_GATES {
        let Some(next) = circuit.beside(port, true) else {
            return 0;
        };
        port = next;
        (circuit.token(port.node()), port.side()).hash(&mut hasher);
    }
    hasher.finish() as Run | 1
}

fn filed_ports(circuit: &Tokened) -> impl Iterator<Item = Port> + '_ {
    let is_filed = |&node: &Node| circuit.graph.wires(node).len() == 2;
    circuit
        .graph
        .nodes()
        .filter(is_filed)
        .flat_map(|node| circuit.ports(node))
}

/// The index. Entries go stale as the tile changes, and are dropped when they are next looked up.
#[derive(Default)]
pub(crate) struct Sites {
    ports: FxHashMap<Run, Vec<Port>>,
    /// The run under which each port of each node was last filed.
    runs: Vec<[Run; 2]>,
    entries: usize,
}

impl Sites {
    pub fn new(tile: &Tokened) -> Self {
        let mut sites = Self {
            runs: vec![[0; 2]; tile.graph.capacity()],
            ..Self::default()
        };
        filed_ports(tile).for_each(|port| sites.file(tile, port));
        sites
    }

    fn file(&mut self, tile: &Tokened, port: Port) {
        let run = run_from(tile, port);
        let filed = &mut self.runs[port.node().index()][port.side()];
        if std::mem::replace(filed, run) != run && run != 0 {
            self.ports.entry(run).or_default().push(port);
            self.entries += 1;
        }
    }

    /// Files new gates, and the earlier ones whose runs reach them.
    pub fn note(&mut self, tile: &Tokened, made: &[Node]) {
        if self.entries > 4 * tile.graph.len() {
            *self = Self::new(tile);
        }
        self.runs.resize(tile.graph.capacity(), [0; 2]);
        for port in made.iter().flat_map(|&node| tile.ports(node)) {
            let earlier = std::iter::successors(Some(port), |&at| {
                tile.beside(at, false)
                    .filter(|at| !made.contains(&at.node()))
            });
            for at in earlier.take(RUN_GATES) {
                if tile.graph.wires(at.node()).len() == 2 {
                    self.file(tile, at);
                }
            }
        }
    }

    /// The shape of `pattern`, and gates of the tile among which is every anchor that it fits.
    pub fn anchors(&mut self, tile: &Tokened, pattern: &Tokened) -> Option<(Shape, Vec<Node>)> {
        let runs = filed_ports(pattern).map(|port| (run_from(pattern, port), port));
        let count = |&(run, _): &(Run, Port)| self.ports.get(&run).map_or(0, Vec::len);
        let Some((run, start)) = runs.filter(|&(run, _)| run != 0).min_by_key(count) else {
            // Too small to hold a run. There are few such shapes, and each is new only once.
            let shape = Shape::new(pattern, pattern.centre())?;
            let anchors = tile
                .graph
                .nodes()
                .filter(|&node| tile.token(node) == shape.first);
            let anchors = anchors.collect();
            return Some((shape, anchors));
        };
        let ports = self.ports.get_mut(&run)?;
        ports.retain(|port| self.runs[port.node().index()][port.side()] == run);
        let anchors = ports.iter().map(|port| port.node()).collect();
        Some((Shape::new(pattern, start.node())?, anchors))
    }
}
