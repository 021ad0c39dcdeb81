//! Keeping differences on the wires that a stack only reads.
//!
//! Between two rows a carrier drops one `q` and takes another: two CNOTs, a *link*. If the same two
//! wires make many links, one can hold their sum, and each link is one CNOT. That spoils the wire for
//! every other use, so the stack is first sorted into *phases*: links in the odd ones, and all else
//! on their wires in the even ones. Within a phase, the pairs of wires form a forest, which is
//! changed to sums from the leaves inwards.

mod plan;

use regraft_diff::graph::{Node, Port};
use regraft_tile::derivation::{Derivation, Handle};
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use rustc_hash::FxHashMap;

use self::plan::{Edge, Plan};
use crate::PassRules;

/// A gate's place in the plan, which it keeps while steps move it about.
type Name = usize;

/// How far the sorting and the sums have come in one stack.
pub(super) struct Differences {
    /// Where each gate stands.
    nodes: Vec<Node>,
    names: FxHashMap<Node, Name>,
    phases: Vec<u32>,
    /// The gates from this name on are in order of their phases.
    sorted: Name,
    /// The edges that are yet to get their sums, last first.
    edges: Vec<Edge>,
}

/// Steps, and what they make of the named gates that they consume.
struct Change<'a> {
    rules: &'a PassRules,
    steps: Derivation<'a>,
    /// `None` for a gate that is of no more interest.
    moved: Vec<(Name, Option<Handle>)>,
}

impl Differences {
    /// For the stack of these gates, whose first row has the `q` wires `row`. `None` if it would not pay.
    pub fn plan(
        rules: &PassRules,
        tile: &Tokened,
        mut nodes: Vec<Node>,
        row: &[u32],
    ) -> Option<Self> {
        nodes.retain(|&node| tile.graph.is_live(node) && !tile.graph.is_placeholder(node));
        tile.graph.sort(&mut nodes);
        nodes.dedup();
        let names = nodes.iter().copied().zip(0..).collect();
        let Plan { phases, mut edges } = Plan::new(rules, tile, &nodes, &names, row)?;
        edges.reverse();
        Some(Self {
            sorted: nodes.len(),
            nodes,
            names,
            phases,
            edges,
        })
    }

    /// Places one more change, for which there must be credit. `None` once all is done or one is refused.
    pub fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let tile = &placer.draft.tile;
        let mut change = Change {
            rules,
            steps: Derivation::new(tile),
            moved: Vec::new(),
        };
        // From the last gate back, so that no order on the way has a cycle.
        while self.sorted > 0 && change.moved.is_empty() {
            self.sorted -= 1;
            self.delay(self.sorted, &mut change)?;
        }
        if change.moved.is_empty() {
            let edge = self.edges.pop()?;
            self.sum(&edge, &mut change)?;
        }
        let Change { steps, moved, .. } = change;
        let mut outcome = steps.fold(&placer.draft.library, placer.cache, placer.meter)?;
        outcome.place(placer.draft, placer.meter)?;
        for &(name, _) in &moved {
            self.names.remove(&self.nodes[name]);
        }
        for (name, gate) in moved
            .into_iter()
            .filter_map(|(name, gate)| Some((name, gate?)))
        {
            self.nodes[name] = outcome.standing(gate)?;
            self.names.insert(self.nodes[name], name);
        }
        Some(())
    }

    /// The stack's gates along a wire, for as long as their phase is `wanted`.
    fn lane(
        &self,
        tile: &Tokened,
        from: Port,
        forwards: bool,
        wanted: impl Fn(u32) -> bool,
    ) -> Vec<(Name, Port)> {
        let named = tile
            .along(from, forwards)
            .map_while(|at| Some((*self.names.get(&at.node())?, at)));
        named
            .take_while(|&(name, _)| wanted(self.phases[name]))
            .collect()
    }

    /// Moves a gate past those of earlier phases that follow it.
    fn delay(&self, name: Name, change: &mut Change<'_>) -> Option<()> {
        let (tile, node) = (change.steps.tile, self.nodes[name]);
        tile.graph.is_live(node).then_some(())?;
        let face = |port: Port| (tile.token(port.node()).kind(), port.side());
        let mut moving = Handle::Standing(node);
        for port in tile.ports(node) {
            for (other, at) in self.lane(tile, port, true, |phase| phase < self.phases[name]) {
                let swap = change.rules.swap(face(port), face(at))?;
                let [passed, moved] = change.steps.apply(swap, moving);
                change.steps.consume([at.node()]);
                change.moved.push((other, Some(passed)));
                moving = moved;
            }
        }
        if !change.moved.is_empty() {
            change.steps.consume([node]);
            change.moved.push((name, Some(moving)));
        }
        Some(())
    }

    /// Joins each link of an edge, and cancels the CNOTs between the two wires that this makes, but
    /// for one at each end of the phase.
    fn sum(&self, edge: &Edge, change: &mut Change<'_>) -> Option<()> {
        let (rules, tile) = (change.rules, change.steps.tile);
        let cnot = rules.gadgets?.cnot;
        let [on_control, on_target] = [0, 1].map(|side| rules.swap((cnot, side), (cnot, side)));
        let (&name, _) = edge.links.iter().next()?;
        let (port, is_within) = (Port::new(self.nodes[name], 0), |phase| {
            phase == self.phases[name]
        });
        let mut lane = self.lane(tile, port, false, is_within);
        lane.reverse();
        lane.push((name, port));
        lane.extend(self.lane(tile, port, true, is_within));
        let (mut shuttle, mut others) = (None, Vec::<(Name, Handle)>::new());
        for (name, port) in lane {
            let mut gate = Handle::Standing(port.node());
            change.steps.consume([port.node()]);
            let Some(&twin) = edge.links.get(&name) else {
                if let Some(shuttle) = &mut shuttle {
                    [gate, *shuttle] = change.steps.apply(on_control?, *shuttle);
                }
                others.push((name, gate));
                continue;
            };
            change.steps.consume([self.nodes[twin]]);
            change.moved.extend([(name, None), (twin, None)]);
            if twin < name {
                [gate, _] = change
                    .steps
                    .apply(on_target?, Handle::Standing(self.nodes[twin]));
            }
            let [_, _, after] = change.steps.apply(rules.join?, gate);
            if let Some(shuttle) = shuttle.replace(after) {
                change
                    .steps
                    .apply::<0>(rules.merge((cnot, 0), (cnot, 0))?, shuttle);
            } else {
                for (_, other) in others.iter_mut().rev() {
                    [_, *other] = change.steps.apply(on_control?, *other);
                }
            }
        }
        change
            .moved
            .extend(others.into_iter().map(|(name, gate)| (name, Some(gate))));
        Some(())
    }
}
