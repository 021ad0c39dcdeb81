//! The linear first pass: each gate is carried back along its wires, past gates that it commutes
//! with, until it merges or cancels. The rules for both are recognised in the library by form.

use std::hash::{Hash, Hasher};

use regraft_circuit::{Cost, Kind, Op};
use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{Library, Pattern, Rule, RuleIx};
use rustc_hash::{FxHashMap, FxHasher};

use crate::budget::Meter;
use crate::draft::Draft;
use crate::instances::{Instance, Instances};
use crate::shape::Tokened;
use crate::window::cut_out;

/// The most gates that a gate is carried past on one wire. They all become part of its diff.
const MAX_PASSED: usize = 16;

/// Two gates that follow each other on a wire: the kind of each, and its side on that wire.
type Meeting = [(Kind, usize); 2];

/// The rules that the first pass uses.
#[derive(Default)]
pub(crate) struct Carrying {
    /// Two gates with one wire in common change places.
    swaps: FxHashMap<Meeting, RuleIx>,
    /// Two gates on the same wires become one or none. Filed under the later gate's first wire.
    merges: FxHashMap<Meeting, RuleIx>,
    /// A gate does nothing.
    drops: FxHashMap<Op, RuleIx>,
}

impl Carrying {
    pub fn new(library: &Library) -> Self {
        let mut rules = Self::default();
        for (ix, rule) in (0..).map(RuleIx).zip(library.rules()) {
            match (&rule.left[..], &rule.right[..]) {
                ([gate], []) if gate.angle.as_constant().is_some() => {
                    rules.drops.entry(gate.gate(&[]).op).or_insert(ix);
                }
                ([earlier, later], right) if holds_for_all_angles(library, rule) => {
                    let mut shared = meetings(earlier, later);
                    let (first, count) = (shared.next(), 1 + shared.count());
                    let Some(meeting) = first else { continue };
                    if count == 1 && right == [*later, *earlier] {
                        rules.swaps.entry(meeting).or_insert(ix);
                    } else if right.len() < 2
                        && [earlier.arity(), later.arity()] == [count; 2]
                        && rule.gain(library.gate_set()) > Cost::ZERO
                    {
                        rules.merges.entry(meeting).or_insert(ix);
                    }
                }
                _ => {}
            }
        }
        rules
    }

    /// Merges the gate with an earlier one, or drops it, if it can.
    pub fn carry(
        &self,
        draft: &mut Draft,
        node: Node,
        cache: &mut Instances,
        meter: &mut Meter<'_>,
    ) {
        let Some(route) = self.route(&draft.tile, node) else {
            return;
        };
        let instance = cache.get_or_replay(route.hash(&draft.tile), || self.prove(draft, &route));
        if let Some(instance) = instance
            && let Some(consumed) = instance.consumed(&route.gates)
        {
            draft.place(&instance.rewrite, &consumed, meter);
        }
    }

    fn route(&self, tile: &Tokened, node: Node) -> Option<Route> {
        if let Some(&last) = self.drops.get(tile.graph.op(node)) {
            return Some(Route {
                gates: vec![node],
                swaps: Vec::new(),
                last,
            });
        }
        let meeting = |earlier: Port, later: Port| {
            [earlier, later].map(|port| (tile.graph.op(port.node()).kind, port.side()))
        };
        let behind =
            |port| std::iter::successors(tile.beside(port, false), |&at| tile.beside(at, false));
        let mut partner = None;
        for port in tile.ports(node) {
            let blocks = |&at: &Port| {
                let wires = tile.graph.wires(at.node());
                let same = tile.graph.wires(node);
                (wires.len() == same.len() && wires.iter().all(|wire| same.contains(wire)))
                    || !self.swaps.contains_key(&meeting(at, port))
            };
            let stop = behind(port).take(MAX_PASSED + 1).find(blocks)?;
            match partner {
                None => partner = Some((stop.node(), *self.merges.get(&meeting(stop, port))?)),
                Some((other, _)) if other == stop.node() => {}
                Some(_) => return None,
            }
        }
        let (partner, last) = partner?;
        let mut route = Route {
            gates: vec![partner],
            swaps: Vec::new(),
            last,
        };
        for port in tile.ports(node) {
            let passed: Vec<Port> = behind(port).take_while(|at| at.node() != partner).collect();
            let end = route.gates.len() + passed.len();
            route.gates.extend(passed.iter().rev().map(|at| at.node()));
            route.swaps.extend(
                passed
                    .iter()
                    .zip((0..end as u32).rev())
                    .map(|(&at, anchor)| Step {
                        rule: self.swaps[&meeting(at, port)],
                        anchor,
                    }),
            );
        }
        route.gates.push(node);
        Some(route)
    }

    fn prove(&self, draft: &Draft, route: &Route) -> Option<Instance> {
        let circuit = cut_out(&draft.tile, &route.gates).circuit;
        let mut steps = route.swaps.clone();
        steps.push(Step {
            rule: route.last,
            anchor: 0,
        });
        let merged = Instance::replay(&draft.library, &circuit, &steps)?;
        let mut idle = merged
            .rewrite
            .after()
            .gates
            .iter()
            .filter_map(|gate| self.drops.get(&gate.op));
        let Some(&rule) = idle.next() else {
            return Some(merged);
        };
        let anchor = (route.gates.len() + 2 * route.swaps.len()) as u32;
        steps.push(Step { rule, anchor });
        Instance::replay(&draft.library, &circuit, &steps).or(Some(merged))
    }
}

/// A gate's way back to the gate that it merges with.
struct Route {
    /// In time order: the partner, the gates passed on each wire, and the carried gate.
    gates: Vec<Node>,
    swaps: Vec<Step>,
    last: RuleIx,
}

impl Route {
    fn hash(&self, tile: &Tokened) -> u64 {
        let mut hasher = FxHasher::default();
        (&self.swaps, self.last).hash(&mut hasher);
        self.gates
            .iter()
            .for_each(|&node| tile.graph.op(node).hash(&mut hasher));
        hasher.finish()
    }
}

/// Whether each angle on the left is a variable of its own.
fn holds_for_all_angles(library: &Library, rule: &Rule) -> bool {
    let has_angle = |gate: &&Pattern| library.gate_set().has_angle(gate.kind);
    rule.left.iter().filter(has_angle).count() == rule.variables()
}

/// How the two gates meet on each wire that they share, in the order of the later one's ports.
fn meetings<'a>(earlier: &'a Pattern, later: &'a Pattern) -> impl Iterator<Item = Meeting> + 'a {
    later.wires().iter().enumerate().filter_map(|(side, wire)| {
        let earlier_side = earlier.wires().iter().position(|other| other == wire)?;
        Some([(earlier.kind, earlier_side), (later.kind, side)])
    })
}
