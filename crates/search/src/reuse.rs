//! Placing known rewrites wherever they fit: one rewrite over the whole tile, or all of them over
//! some of its gates.

use std::cmp::Reverse;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use regraft_circuit::Circuit;
use regraft_diff::graph::{Node, Port};
use rustc_hash::{FxHashSet, FxHasher};

use crate::budget::Meter;
use crate::draft::Draft;
use crate::index::Known;
use crate::instances::{Instance, Instances};
use crate::memory::Memory;
use crate::shape::Shape;

/// About this many links are followed in the time of one try.
const LINKS_A_TRY: u64 = 16;
/// The gates looked up under one hold of the index's lock.
const ANCHORS_A_LOCK: usize = 128;
/// The most anchors tested to estimate how often a shape occurs.
const MAX_SAMPLES: usize = 64;

/// A draft, and all that placing a rewrite in it needs.
pub(crate) struct Placer<'a, 'b> {
    pub draft: &'a mut Draft,
    pub cache: &'a mut Instances,
    pub meter: &'a mut Meter<'b>,
}

/// Where a shape fits.
pub(crate) struct Places {
    shape: Shape,
    anchors: Vec<Node>,
}

impl Places {
    pub fn len(&self) -> usize {
        self.anchors.len()
    }
}

impl Placer<'_, '_> {
    /// Roughly how many times the shape of `circuit` occurs in the tile.
    pub fn occurrences(&mut self, circuit: &Circuit) -> usize {
        let Some((shape, anchors)) = self.draft.anchors(circuit) else {
            return 0;
        };
        let stride = anchors.len().div_ceil(MAX_SAMPLES).max(1);
        let mut matched = Vec::new();
        self.meter.tries += (circuit.gates.len() + anchors.len().min(MAX_SAMPLES)) as u64;
        let samples = anchors.iter().step_by(stride);
        stride
            * samples
                .filter(|&&anchor| shape.fits(&self.draft.tile, anchor, &mut matched))
                .count()
    }

    /// Every place where the shape of `circuit` fits, in time order: placements that overlap then
    /// fall the same way in each repeat of the circuit, and its repetition survives.
    pub fn places(&mut self, circuit: &Circuit) -> Option<Places> {
        let (shape, mut anchors) = self.draft.anchors(circuit)?;
        self.meter.tries += (circuit.gates.len() + anchors.len() / 4) as u64;
        let mut matched = Vec::new();
        anchors.retain(|&anchor| shape.fits(&self.draft.tile, anchor, &mut matched));
        self.draft.tile.graph.sort(&mut anchors);
        anchors.dedup();
        Some(Places { shape, anchors })
    }

    /// At how many of the places a rewrite could stand at once.
    pub fn packing(&self, places: &Places) -> usize {
        let (mut taken, mut matched) = (FxHashSet::default(), Vec::new());
        let is_free = |&&anchor: &&Node| {
            let free = places.shape.fits(&self.draft.tile, anchor, &mut matched)
                && matched.iter().all(|node| !taken.contains(node));
            if free {
                taken.extend(matched.iter().copied());
            }
            free
        };
        let sample = &places.anchors[..places.len().min(4 * MAX_SAMPLES)];
        sample.iter().filter(is_free).count() * places.len() / sample.len().max(1)
    }

    /// Places `known` at each of its places that is still free. Returns the gates made.
    pub fn spread(&mut self, known: &Known, places: &Places) -> Vec<Node> {
        let mut made = Vec::new();
        for (count, &anchor) in places.anchors.iter().enumerate() {
            if count % 64 == 63 && self.meter.is_spent() {
                break;
            }
            made.extend(
                self.place(known, &places.shape, anchor)
                    .into_iter()
                    .flatten(),
            );
        }
        made
    }

    /// Places every known rewrite that fits at one of `anchors`, best first. Returns the gates made.
    pub fn sweep(&mut self, memory: &Memory, anchors: &[Node]) -> Vec<Node> {
        let mut found: Vec<(Arc<Known>, Node)> = Vec::new();
        let mut matched = Vec::new();
        let tile = &self.draft.tile;
        for chunk in anchors.chunks(ANCHORS_A_LOCK) {
            if self.meter.is_spent() {
                break;
            }
            let (index, mut links) = (memory.index.read(), chunk.len() as u64);
            for &anchor in chunk.iter().filter(|&&anchor| tile.graph.is_live(anchor)) {
                let mut report = |known: &Arc<Known>| found.push((known.clone(), anchor));
                links += index.find(tile, anchor, &mut matched, &mut report);
            }
            self.meter.tries += links.div_ceil(LINKS_A_TRY);
        }
        found.sort_by_cached_key(|(known, anchor)| {
            (
                Reverse(known.gain),
                known.rewrite.id(),
                tile.graph.label(*anchor),
            )
        });
        let mut made = Vec::new();
        for (count, (known, anchor)) in found.iter().enumerate() {
            if count % 64 == 63 && self.meter.is_late() {
                break;
            }
            made.extend(
                self.place(known, &known.shape, *anchor)
                    .into_iter()
                    .flatten(),
            );
        }
        made
    }

    /// The gates among `nodes` that are still there, and their neighbours, each once.
    pub fn surroundings(&self, mut nodes: Vec<Node>) -> Vec<Node> {
        let tile = &self.draft.tile;
        let mut seen = FxHashSet::default();
        nodes.retain(|&node| tile.graph.is_live(node) && seen.insert(node));
        let mut done = 0;
        for _ in 0..knob!("RING", 3) as usize {
            for at in std::mem::replace(&mut done, nodes.len())..nodes.len() {
                let beside = tile
                    .edges(nodes[at])
                    .filter_map(|(_, _, end)| end)
                    .map(Port::node);
                nodes.extend(beside.filter(|&node| seen.insert(node)));
            }
        }
        nodes
    }

    /// Places `known` at `anchor`, replaying its steps if the angles there are not its own.
    fn place(&mut self, known: &Known, shape: &Shape, anchor: Node) -> Option<Vec<Node>> {
        let mut matched = Vec::new();
        shape
            .fits(&self.draft.tile, anchor, &mut matched)
            .then_some(())?;
        let nodes = shape.in_circuit_order(&mut matched)?;
        let (graph, before) = (&self.draft.tile.graph, known.rewrite.before());
        let ops = nodes.iter().map(|&node| graph.op(node));
        let made = if ops.clone().eq(before.gates.iter().map(|gate| &gate.op)) {
            self.draft.place(&known.rewrite, &nodes, self.meter)
        } else if knob!("ANGLES", 1) == 0.0 {
            None
        } else {
            let mut hasher = FxHasher::default();
            known.rewrite.id().hash(&mut hasher);
            ops.clone().for_each(|op| op.hash(&mut hasher));
            let instance = self.cache.get_or_replay(hasher.finish(), || {
                let mut circuit = before.clone();
                circuit
                    .gates
                    .iter_mut()
                    .zip(ops)
                    .for_each(|(gate, op)| gate.op = op.clone());
                self.meter.tries += (nodes.len() + known.rewrite.steps().len()) as u64;
                Instance::replay(&self.draft.library, &circuit, known.rewrite.steps())
            })?;
            self.draft
                .place(&instance.rewrite, &instance.consumed(&nodes)?, self.meter)
        };
        made.inspect(|_| known.count_placements(1))
    }
}
