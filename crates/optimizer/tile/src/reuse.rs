//! Placing known rewrites wherever they fit: one rewrite over the whole tile, or all of them over
//! some of its gates.

use std::collections::BTreeMap;
use std::hash::{Hash, Hasher};
use std::sync::Arc;

use parking_lot::RwLock;
use regraft_circuit::Circuit;
use regraft_diff::graph::Node;
use regraft_diff::{Rewrite, fold_steps};
use rustc_hash::{FxHashSet, FxHasher};

use crate::backlog::Finder;
use crate::budget::Meter;
use crate::draft::Draft;
use crate::index::{Index, Known};
use crate::instances::Instances;
use crate::shape::{Shape, Tokened};

/// About this many links are followed in the time of one try.
const LINKS_A_TRY: u64 = 16;
/// The gates looked up under one hold of the index's lock.
const ANCHORS_A_LOCK: usize = 32;
/// How far around new gates known rewrites are looked up, in edges.
const SURROUNDINGS: usize = 3;

/// Known rewrites by number, each with anchors where it has been seen to fit.
type Fitting = BTreeMap<u64, (Arc<Known>, Vec<Node>)>;

/// A draft, and all that placing a rewrite in it needs.
pub struct Placer<'a, 'b> {
    pub draft: &'a mut Draft,
    pub cache: &'a mut Instances,
    pub meter: &'a mut Meter<'b>,
}

/// Where a shape fits.
pub struct Places {
    shape: Shape,
    anchors: Vec<Node>,
}

impl Places {
    pub fn len(&self) -> usize {
        self.anchors.len()
    }

    pub fn is_empty(&self) -> bool {
        self.anchors.is_empty()
    }

    /// The gates at each, in the order of the circuit that was looked for.
    pub fn gates(&self, tile: &Tokened) -> impl Iterator<Item = Vec<Node>> {
        self.anchors
            .iter()
            .filter_map(|&anchor| self.shape.gates_at(tile, anchor))
    }
}

impl Placer<'_, '_> {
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

    /// Places `known` at each of its places that is still free. Returns the gates made.
    pub fn spread(&mut self, known: &Known, places: &Places) -> Vec<Node> {
        self.place_at_each(known, &places.shape, &places.anchors)
    }

    fn place_at_each(&mut self, known: &Known, shape: &Shape, anchors: &[Node]) -> Vec<Node> {
        let mut made = Vec::new();
        for (count, &anchor) in anchors.iter().enumerate() {
            if count % 16 == 15 && self.meter.is_late() {
                break;
            }
            made.extend(self.place(known, shape, anchor).into_iter().flatten());
        }
        made
    }

    /// Places every known rewrite that fits at one of `anchors` or around what that makes, in the
    /// order in which they were found. Later wins were found on what earlier ones left.
    pub fn settle(&mut self, index: &RwLock<Index>, anchors: &[Node]) {
        let mut fitting = Fitting::new();
        self.look_up(index, anchors, &mut fitting);
        while let Some((_, (known, mut anchors))) = fitting.pop_first() {
            if self.meter.is_late() {
                return;
            }
            self.draft.tile.graph.sort(&mut anchors);
            let made = self.place_at_each(&known, &known.shape, &anchors);
            self.look_up(index, &self.surroundings(made), &mut fitting);
        }
    }

    fn look_up(&mut self, index: &RwLock<Index>, anchors: &[Node], fitting: &mut Fitting) {
        let (tile, mut matched) = (&self.draft.tile, Vec::new());
        for chunk in anchors.chunks(ANCHORS_A_LOCK) {
            if self.meter.is_late() {
                return;
            }
            let (index, mut links) = (index.read(), chunk.len() as u64);
            for &anchor in chunk.iter().filter(|&&anchor| tile.graph.is_live(anchor)) {
                links += index.find(tile, anchor, &mut matched, &mut |known| {
                    fitting
                        .entry(known.number)
                        .or_insert_with(|| (known.clone(), Vec::new()))
                        .1
                        .push(anchor);
                });
            }
            self.meter.tries += links.div_ceil(LINKS_A_TRY);
        }
    }

    /// The gates among `nodes` that are still there, and their neighbours, each once.
    pub fn surroundings(&self, mut nodes: Vec<Node>) -> Vec<Node> {
        let tile = &self.draft.tile;
        let mut seen = FxHashSet::default();
        nodes.retain(|&node| tile.graph.is_live(node) && seen.insert(node));
        let mut done = 0;
        for _ in 0..SURROUNDINGS {
            for at in std::mem::replace(&mut done, nodes.len())..nodes.len() {
                let beside = tile.neighbours(nodes[at]);
                nodes.extend(beside.filter(|&node| seen.insert(node)));
            }
        }
        nodes
    }

    fn place(&mut self, known: &Known, shape: &Shape, anchor: Node) -> Option<Vec<Node>> {
        let nodes = shape.gates_at(&self.draft.tile, anchor)?;
        (self.place_like(&known.rewrite, &nodes)).inspect(|_| known.count_placements(1))
    }

    /// Places `rewrite` on gates of its shape, replaying its steps if their angles are not its own.
    pub fn place_like(&mut self, rewrite: &Arc<Rewrite>, nodes: &[Node]) -> Option<Vec<Node>> {
        let (graph, before) = (&self.draft.tile.graph, rewrite.before());
        let ops = nodes.iter().map(|&node| graph.op(node));
        if ops.clone().eq(before.gates.iter().map(|gate| &gate.op)) {
            self.draft.place(rewrite, nodes, Finder::Walk, self.meter)
        } else {
            let mut hasher = FxHasher::default();
            rewrite.id().hash(&mut hasher);
            ops.clone().for_each(|op| op.hash(&mut hasher));
            let instance = self.cache.only(hasher.finish(), || {
                let mut circuit = before.clone();
                circuit
                    .gates
                    .iter_mut()
                    .zip(ops)
                    .for_each(|(gate, op)| gate.op = op.clone());
                self.meter.tries += (nodes.len() + rewrite.steps().len() / 2) as u64;
                fold_steps(&self.draft.library, &circuit, rewrite.steps()).ok()
            })?;
            self.draft.place(
                &instance.rewrite,
                &instance.consumed(nodes)?,
                Finder::Walk,
                self.meter,
            )
        }
    }
}
