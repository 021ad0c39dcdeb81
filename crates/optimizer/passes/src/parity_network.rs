//! Rebuilding a parity network: gadgets that all commute, as in one layer of QAOA, seen as the
//! edges of a graph.
//!
//! The wires become *hubs* in turn. Each wire *visits* every earlier hub that it has an edge with, by
//! holding its sum with that hub. If the next hub on its way is a visitor of the present one, a single
//! CNOT takes it there; otherwise it takes one to leave and one to arrive. A visit without an edge, a
//! *detour*, pays where several wires can follow it. In a dense graph little more than one CNOT is
//! left for each edge.

mod circuit;
mod plan;

use regraft_diff::USUAL_REWRITE_GATES;
use regraft_diff::graph::Node;
use regraft_provers::linear::PlaceLinear;
use regraft_provers::sets::Sets;
use regraft_tile::draft::Draft;
use regraft_tile::reuse::Placer;
use rustc_hash::{FxHashMap, FxHashSet};

use self::plan::Plan;
use super::PassRules;
use super::runs::{Gadget, RunIx, Runs};
use super::stage::{Setting, Stage, start_if};

/// The most edges in a parity network, which is one rewrite.
const MAX_EDGES: usize = USUAL_REWRITE_GATES / 3;
/// The most pairs of edges that share a wire. The proof takes a step or two for each.
const MAX_PAIRS: usize = 1 << 20;
/// The most such pairs that removing one CNOT is worth.
const PAIRS_A_GAIN: usize = 400;
/// The fewest edges in a parity network that is rebuilt. Walks do as well on smaller ones.
const MIN_EDGES: usize = 12;

/// Gadgets on different pairs of wires, in time order.
#[derive(Default)]
struct ParityNetwork {
    gadgets: Vec<[Node; 3]>,
    /// For each gadget, its two vertices, the lower first.
    edges: Vec<[usize; 2]>,
    /// For each vertex, its wire and how many edges it has.
    vertices: Vec<(u32, usize)>,
    /// The pairs of edges that share a vertex.
    pairs: usize,
}

/// The parity networks of a tile that are yet to be rebuilt, last first.
pub(super) struct ParityNetworks(Vec<Vec<Gadget>>);

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let runs = at.notes.runs.take()?;
    start_if(at.rules.linear.is_some(), || ParityNetworks::new(&runs))
}

impl Stage for ParityNetworks {
    fn gates(&self, _: &PassRules, _: &Draft, _: &mut dyn FnMut() -> Vec<Node>) -> Vec<Node> {
        Vec::new()
    }

    fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        self.rebuild(rules, placer)
    }
}

impl ParityNetworks {
    pub fn new(runs: &Runs) -> Self {
        let mut groups = components(runs);
        groups.reverse();
        Self(groups)
    }

    /// Rebuilds one more parity network if that pays, for which there must be credit. `None` once all is done.
    pub fn rebuild(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let mut gadgets = self.0.pop()?;
        let parity_network = ParityNetwork::of_first(&gadgets, placer);
        gadgets.drain(..parity_network.edges.len());
        self.0.extend((!gadgets.is_empty()).then_some(gadgets));
        parity_network.rebuild(rules, placer);
        Some(())
    }
}

impl ParityNetwork {
    /// As many of `gadgets` as one parity network can hold.
    fn of_first(gadgets: &[Gadget], placer: &Placer<'_, '_>) -> Self {
        let graph = &placer.draft.tile.graph;
        let share = gadgets.len().div_ceil(gadgets.len().div_ceil(MAX_EDGES));
        let mut numbers: FxHashMap<RunIx, usize> = FxHashMap::default();
        let (mut parity_network, mut seen) = (Self::default(), FxHashSet::default());
        for gadget in &gadgets[..share] {
            let mut edge = [0, 1].map(|side| {
                *numbers.entry(gadget.runs[side]).or_insert_with(|| {
                    parity_network
                        .vertices
                        .push((graph.wires(gadget.gates[0])[side], 0));
                    parity_network.vertices.len() - 1
                })
            });
            edge.sort_unstable();
            if !seen.insert(edge) || parity_network.pairs > MAX_PAIRS {
                break;
            }
            for vertex in edge {
                parity_network.pairs += parity_network.vertices[vertex].1;
                parity_network.vertices[vertex].1 += 1;
            }
            parity_network.gadgets.push(gadget.gates);
            parity_network.edges.push(edge);
        }
        parity_network
    }

    fn rebuild(&self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        (self.edges.len() >= MIN_EDGES).then_some(())?;
        placer.meter.tries += (self.edges.len() + self.pairs / 16) as u64;
        let plan = Plan::new(self.vertices.len(), &self.edges);
        let gain = (2 * self.edges.len()).checked_sub(plan.cnots)?;
        (gain * PAIRS_A_GAIN >= self.pairs + 8 * self.edges.len()).then_some(())?;
        let plan = circuit::of(rules.reader(&placer.draft.tile)?, self, &plan)?;
        placer.place_whole(rules, &plan).map(drop)
    }
}

/// The connected sets of gadgets of one level, each in time order, but for those with no loop.
fn components(runs: &Runs) -> Vec<Vec<Gadget>> {
    // A vertex is a run's part in one level. Each gadget has two numbers, for those that it starts.
    let mut latest = vec![(0, 0); runs.runs.len()];
    let mut sets = Sets::new(2 * runs.gadgets.len());
    let mut closers = Vec::new();
    for (at, gadget) in runs.gadgets.iter().enumerate() {
        let [one, other] = [0, 1].map(|side| {
            let (level, vertex) = &mut latest[gadget.runs[side]];
            if std::mem::replace(level, gadget.level) != gadget.level {
                *vertex = 2 * at + side;
            }
            sets.root(*vertex)
        });
        closers.extend((one == other).then_some(one));
        sets.join(one, other);
        sets.join(one, 2 * at);
    }
    let mut places = FxHashMap::default();
    for closer in closers {
        let count = places.len();
        places.entry(sets.root(closer)).or_insert(count);
    }
    let mut groups = vec![Vec::new(); places.len()];
    for (at, gadget) in runs.gadgets.iter().enumerate() {
        if let Some(&place) = places.get(&sets.root(2 * at)) {
            groups[place].push(*gadget);
        }
    }
    groups.retain(|group| group.len() >= MIN_EDGES && fills_its_runs(group, runs));
    groups
}

/// Whether the gadgets are most of those in their runs. If not, they are likely a slice of a ladder,
/// which fans do better on.
fn fills_its_runs(gadgets: &[Gadget], runs: &Runs) -> bool {
    let own: FxHashSet<RunIx> = gadgets.iter().flat_map(|gadget| gadget.runs).collect();
    let ends: usize = own.into_iter().map(|run| runs.runs[run].gadgets).sum();
    3 * gadgets.len() > ends
}
