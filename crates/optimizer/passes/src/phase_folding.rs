//! Phase folding: finding rotations that act on the same parity of earlier values, and the gates
//! between them.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_diff::graph::{Node, Port};
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashSet;

use super::PassRules;
use super::rules::GadgetRules;
use super::stage::{Setting, Stage, start_if};

/// The most gates that a rotation is moved past at first. They all become part of its diff.
pub(super) const NEAR: usize = 48;
/// The same once all that is cheaper to prove has been done.
pub(super) const FAR: usize = 1024;
/// The same for one that never leaves its wire, whose merging seldom frees a two-qubit gate.
const MAX_PASSED_ALONE: usize = 32;
/// The most wires that the parity may be spread over on the way.
const MAX_WIRES: usize = 8;

/// The value of each wire, as a sum of random words: one for each value that is no sum of others.
pub(super) struct PhaseFolding {
    values: Vec<u64>,
    /// The values that have been rotated, with inverses counted as the same.
    rotated: FxHashSet<u64>,
    rng: SmallRng,
    /// The most gates that a rotation is moved past.
    reach: usize,
    /// Whether that has stopped one.
    has_fallen_short: bool,
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.gadgets.is_some(), || {
        PhaseFolding::new(&at.draft.tile, NEAR)
    })
}

impl Stage for PhaseFolding {
    fn pays_at_once(&self) -> bool {
        true
    }

    fn take(
        &mut self,
        rules: &PassRules,
        placer: &mut Placer<'_, '_>,
        node: Node,
        _: &mut Vec<Node>,
    ) {
        super::place::merge(rules, self, node, placer);
    }

    fn finish(self: Box<Self>, at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
        start_if(self.should_go_farther(), || Self::new(&at.draft.tile, FAR))
    }
}

impl PhaseFolding {
    pub fn new(tile: &Tokened, reach: usize) -> Self {
        let mut rng = SmallRng::seed_from_u64(0);
        let values = (0..tile.graph.wire_count()).map(|_| rng.random()).collect();
        Self {
            values,
            rotated: FxHashSet::default(),
            rng,
            reach,
            has_fallen_short: false,
        }
    }

    /// Whether a pass with a longer reach could find more.
    pub fn should_go_farther(&self) -> bool {
        self.has_fallen_short && self.reach < FAR
    }

    /// Takes the next gate in time order. If it rotates a value that was rotated before, returns
    /// that earlier rotation, the gates that carry the value from there, and this one. Unless the
    /// pass is thorough, one of the two must have CNOTs of its own, which a merge can free.
    pub fn route(
        &mut self,
        rules: &PassRules,
        tile: &Tokened,
        node: Node,
        is_thorough: bool,
        tries: &mut u64,
    ) -> Option<Vec<Node>> {
        let (gadgets, kind, wires) = (
            rules.gadgets?,
            tile.graph.op(node).kind,
            tile.graph.wires(node),
        );
        if kind == gadgets.rz {
            let value = self.values[wires[0] as usize];
            if !self.rotated.insert(value.min(!value)) {
                let mut gates = vec![node];
                // A long proof is worth it only for a rotation that may free CNOTs by leaving.
                let may_go_far = is_enclosed(gadgets, tile, node);
                let reach = if may_go_far { self.reach } else { NEAR };
                let found = trace_back(rules, tile, reach, &mut gates);
                *tries += gates.len() as u64 / 16;
                self.has_fallen_short |= may_go_far && gates.len() > self.reach;
                gates.reverse();
                let is_wanted = found.is_some()
                    && (is_thorough || may_go_far || is_enclosed(gadgets, tile, gates[0]));
                return is_wanted.then_some(gates);
            }
        } else if kind == gadgets.cnot {
            self.values[wires[1] as usize] ^= self.values[wires[0] as usize];
        } else if gadgets.flip.is_some_and(|(flip, _)| kind == flip) {
            self.values[wires[0] as usize] ^= u64::MAX;
        } else if !tile.graph.is_placeholder(node) {
            for (side, wire) in wires.iter().enumerate() {
                if rules.swap((kind, side), (gadgets.cnot, 0)).is_none() {
                    self.values[*wire as usize] = self.rng.random();
                }
            }
        }
        None
    }
}

/// Whether the rotation's value is made just before it and unmade just after.
fn is_enclosed(gadgets: GadgetRules, tile: &Tokened, node: Node) -> bool {
    let is_target =
        |port: Port| port.side() == 1 && tile.graph.op(port.node()).kind == gadgets.cnot;
    tile.edges(node)
        .all(|(_, _, end)| end.is_some_and(is_target))
}

/// Follows the value that `gates[0]` rotates back in time, adding each gate met, until it stands
/// alone on a wire with a rotation.
fn trace_back(
    rules: &PassRules,
    tile: &Tokened,
    reach: usize,
    gates: &mut Vec<Node>,
) -> Option<()> {
    let (gadgets, graph) = (rules.gadgets?, &tile.graph);
    // The next gate back on each wire of the sum.
    let mut heads = vec![tile.beside(Port::new(gates[0], 0), false)?];
    let mut most = MAX_PASSED_ALONE;
    while gates.len() <= most && heads.len() <= MAX_WIRES {
        let node = heads
            .iter()
            .map(|head| head.node())
            .max_by_key(|&node| graph.label(node))?;
        gates.push(node);
        let kind = graph.op(node).kind;
        if kind == gadgets.rz && heads.len() == 1 {
            return Some(());
        }
        let ports = [0, 1].map(|side| Port::new(node, side));
        let mut held = ports.map(|port| heads.contains(&port));
        if kind == gadgets.cnot {
            held[0] ^= held[1];
        } else if gadgets.flip.is_none_or(|(flip, _)| kind != flip) {
            // The proof passes a gate on one wire of the sum only.
            (held != [true; 2]).then_some(())?;
            rules.swap((kind, usize::from(held[1])), (gadgets.cnot, 0))?;
        }
        heads.retain(|head| head.node() != node);
        for (port, _) in ports.into_iter().zip(held).filter(|&(_, held)| held) {
            heads.push(tile.beside(port, false)?);
        }
        if heads.len() > 1 {
            most = reach;
        }
    }
    None
}
