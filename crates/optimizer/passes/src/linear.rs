//! CNOT resynthesis: rebuilding linear reversible circuits.
//!
//! A *linear region* is a convex region of CNOTs and flips, with many CNOTs for its few wires. All
//! that matters is the sum that each wire ends with, so it is planned afresh from those.
//!
//! A gate's *level* counts the other gates on the longest way to it. Neighbouring CNOTs and flips of one
//! level are convex, since a way out of them and back would lead to a higher one.

mod plan;

use regraft_circuit::{Circuit, Kind};
use regraft_diff::graph::{Node, Port};
use regraft_provers::linear::{self, Line};
use regraft_tile::budget::Meter;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashSet;

use super::PassRules;
use super::patience::Patience;
use super::place::place_costly;
use super::rules::GadgetRules;
use super::stage::{Setting, Stage, start_if};

/// A linear region is looked for where this many CNOTs in a chain each fail to commute with the one before.
const MIN_DEPTH: u32 = 6;
/// Where the chain is this long, a linear region is counted on.
const DEEP: u32 = 10;
/// The fewest CNOTs in a linear region, in all and for each two wires. Walks do as well on smaller ones.
const MIN_CNOTS: usize = 12;
const MIN_CNOTS_FOR_TWO_WIRES: usize = 3;
/// A linear region whose CNOTs are this part of the square of its wires is tried even if others
/// have not paid.
const DENSE_PART: usize = 8;
/// The most gates in a linear region. A longer one is taken in parts.
const MAX_GATES: usize = 4096;
/// Plans may leave swaps if there are this many linear regions for each wire and fence, where one
/// may remain.
const LINEAR_REGIONS_FOR_SWAPS: usize = 2;

/// The level of a gate that is in no linear region, or has been taken.
const NO_LEVEL: u32 = u32::MAX;
/// The level of the gates of the linear region in hand.
const IN_HAND: u32 = u32::MAX - 1;

/// How far a wire has come.
#[derive(Clone, Copy, Default)]
struct Front {
    level: u32,
    /// The longest chain of that level in which no CNOT commutes with the one before.
    depth: u32,
    /// The side of the latest CNOT.
    side: usize,
}

/// How far the stage has come in one tile: first every gate gets its level, and then the linear regions are
/// rebuilt in time order.
pub(super) struct LinearRegions {
    fronts: Vec<Front>,
    /// By node.
    levels: Vec<u32>,
    /// CNOTs that end a chain of [`MIN_DEPTH`].
    seeds: Vec<Node>,
    tried: usize,
    /// The levels that have a chain that is [`DEEP`].
    deep_levels: FxHashSet<u32>,
    fences: usize,
    patience: Patience,
    /// The parts of the linear region in hand that are yet to be rebuilt, last first.
    parts: Vec<Vec<Node>>,
}

fn is_linear(kinds: GadgetRules, tile: &Tokened, node: Node) -> bool {
    let kind = tile.token(node).kind();
    kind == kinds.cnot || kinds.flip.is_some_and(|(flip, _)| kind == flip)
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.linear.is_some() && at.is_free(), || {
        LinearRegions::new(&at.draft.tile)
    })
}

impl Stage for LinearRegions {
    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        _: &mut Vec<Node>,
    ) {
        self.read(rules, &placer.draft.tile, node);
    }

    fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        self.rebuild(rules, placer)
    }

    fn finish(self: Box<Self>, at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
        at.notes.has_left_swaps = self.leaves_swaps(at.rules);
        None
    }
}

impl LinearRegions {
    pub fn new(tile: &Tokened) -> Self {
        Self {
            fronts: vec![Front::default(); tile.graph.wire_count() as usize],
            levels: vec![NO_LEVEL; tile.graph.capacity()],
            seeds: Vec::new(),
            tried: 0,
            deep_levels: FxHashSet::default(),
            fences: 0,
            patience: Patience::default(),
            parts: Vec::new(),
        }
    }

    /// Takes the next gate in time order.
    pub fn read(&mut self, rules: &PassRules, tile: &Tokened, node: Node) {
        let Some(kinds) = rules.gadgets.filter(|_| !tile.graph.is_placeholder(node)) else {
            return;
        };
        let wires = tile.graph.wires(node);
        if !is_linear(kinds, tile, node) {
            let levels = wires.iter().map(|&wire| self.fronts[wire as usize].level);
            let level = 1 + levels.max().unwrap_or_default();
            for &wire in wires {
                self.fronts[wire as usize] = Front {
                    level,
                    ..Front::default()
                };
            }
            self.fences += usize::from(tile.token(node).kind() == Kind::FENCE);
        } else if let [control, target] = *wires {
            let [one, other] = [(control, 0), (target, 1)].map(|(wire, side)| {
                let front = self.fronts[wire as usize];
                (front.level, front.depth + u32::from(front.side != side))
            });
            let (level, depth) = one.max(other);
            for (side, &wire) in wires.iter().enumerate() {
                self.fronts[wire as usize] = Front { level, depth, side };
            }
            self.levels[node.index()] = level;
            self.seeds.extend((depth == MIN_DEPTH).then_some(node));
            self.deep_levels.extend((depth == DEEP).then_some(level));
        } else {
            self.levels[node.index()] = self.fronts[wires[0] as usize].level;
        }
    }

    /// Whether plans may end with the sums on other wires, and leave swaps that are then carried away.
    pub fn leaves_swaps(&self, rules: &PassRules) -> bool {
        rules.unswap.is_some()
            && self.deep_levels.len()
                >= LINEAR_REGIONS_FOR_SWAPS * (self.fronts.len() + self.fences)
    }

    /// Rebuilds one more linear region, if that gains. `None` once all is done.
    pub fn rebuild(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        while self.parts.is_empty() {
            let seed = *self.seeds.get(self.tried)?;
            self.tried += 1;
            let gates = self.around(rules.gadgets?, &placer.draft.tile, seed);
            placer.meter.tries += gates.len() as u64 / 8;
            self.parts = gates.chunks(MAX_GATES).rev().map(Vec::from).collect();
        }
        let gates = self.parts.pop()?;
        let [cnots, wires] = size(&placer.draft.tile, &gates);
        let is_linear_region = wires <= plan::MAX_WIRES
            && cnots >= MIN_CNOTS
            && 2 * cnots >= MIN_CNOTS_FOR_TWO_WIRES * wires;
        if is_linear_region && (DENSE_PART * cnots >= wires * wires || self.patience.allows()) {
            let (tries, cost) = (placer.meter.tries, placer.draft.cost);
            let prove = |circuit: &Circuit, meter: &mut Meter<'_>| {
                let plan = plan::shorter(circuit, self.leaves_swaps(rules), &mut meter.tries)?;
                let old = (0..circuit.gates.len()).map(Line::Drop);
                let lines = Vec::from_iter(old.chain(plan.into_iter().map(Line::Add)));
                meter.proved(linear::prove(rules, circuit, &lines))
            };
            place_costly(rules, &gates, prove, placer);
            let gain = (cost - placer.draft.cost).two_qubit;
            self.patience.note(placer.meter.tries - tries, gain);
        }
        Some(())
    }

    fn level(&self, node: Node) -> u32 {
        self.levels.get(node.index()).copied().unwrap_or(NO_LEVEL)
    }

    /// The gates of the seed's linear region in time order, or none if it has been taken. Those of
    /// lower levels belong to it if they lead nowhere else.
    fn around(&mut self, kinds: GadgetRules, tile: &Tokened, seed: Node) -> Vec<Node> {
        let level = self.level(seed);
        if level == NO_LEVEL {
            return Vec::new();
        }
        self.levels.resize(tile.graph.capacity(), NO_LEVEL);
        self.levels[seed.index()] = IN_HAND;
        let (mut gates, mut followed) = (vec![seed], 0);
        while let Some(&gate) = gates.get(followed) {
            followed += 1;
            for next in tile.neighbours(gate) {
                let leads_in = |port: Port| {
                    (tile.beside(port, true)).is_some_and(|at| self.level(at.node()) == IN_HAND)
                };
                let belongs = self.level(next) == level
                    || self.level(next) != IN_HAND
                        && is_linear(kinds, tile, next)
                        && tile.ports(next).all(leads_in);
                if belongs {
                    self.levels[next.index()] = IN_HAND;
                    gates.push(next);
                }
            }
        }
        for gate in &gates {
            self.levels[gate.index()] = NO_LEVEL;
        }
        tile.graph.sort(&mut gates);
        gates
    }
}

/// The CNOTs among the gates, and the wires that they touch.
fn size(tile: &Tokened, gates: &[Node]) -> [usize; 2] {
    let cnots = (gates.iter().map(|&gate| tile.graph.wires(gate))).filter(|wires| wires.len() == 2);
    let mut wires: Vec<u32> = cnots.flatten().copied().collect();
    let cnots = wires.len() / 2;
    wires.sort_unstable();
    wires.dedup();
    [cnots, wires.len()]
}
