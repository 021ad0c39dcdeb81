//! Keeps a graph within a [`DepthBound`] while it is edited.
//!
//! Each gate has a time at which it ends, after its predecessors and within the limit. Such a schedule proves
//! the bound. The slack is spread along every path, so an edit that takes longer mostly delays only a few gates.
//! If the delay goes far, the whole graph is measured again.
//!
//! No edit that breaks the bound is admitted. One that keeps it may be refused, if that cannot be shown in
//! the time that the edits so far have paid for.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::Arc;

use regraft_circuit::DenseWires;
use regraft_rules::Library;

use super::{DepthBound, Layers, Margin, share};
use crate::graph::{Graph, Node, Port};

/// The gates that any edit may delay, and those for each gate that it makes.
const NEAR: (usize, usize) = (64, 4);
/// The visits to gates that an edit pays for, and those for each gate that it makes.
const EARNINGS: (usize, usize) = (2048, 64);
/// How many measurements of the graph can be saved up.
const SAVINGS: usize = 32;
/// A delay that reaches more than one gate in so many costs more than a measurement.
const FAR_PART: usize = 8;
/// Estimates are not trusted once one gate in so many is new.
const STALE_PART: usize = 16;
/// Nor for an edit that makes so many gates, since it may shorten the paths between them.
const LARGE_EDIT: usize = 512;
/// The weight of a fence at a tile's border. Its `head` and `tail` are its margin.
const BORDER: u32 = u32::MAX;

#[derive(Clone, Copy, Debug, Default)]
struct Slot {
    weight: u32,
    /// When the gate ends, in [`Timing::unit`]s.
    time: u32,
    /// The longest paths that end and begin with the gate. They are estimates once the graph has changed.
    head: u32,
    tail: u32,
}

/// What lies next to a port.
enum Beyond {
    Gate(Slot),
    Margin(u32),
}

/// See the module. Every method must be given the graph that `new` was given.
#[derive(Clone, Debug)]
pub struct Timing {
    layers: Layers,
    /// The bound's limit, and the one in force. That is higher for as long as the graph is deeper.
    goal: u32,
    limit: u32,
    /// The time that one layer takes.
    unit: u32,
    margins: Vec<Margin>,
    slots: Vec<Slot>,
    /// The gates made since the last measurement.
    changed: usize,
    /// The visits that are paid for. A measurement may leave a debt.
    credit: isize,
    visits: u64,
    /// The open edit's gates in time order, and the times that it has changed.
    fresh: Vec<Node>,
    trail: Vec<(Node, u32)>,
}

fn ports(graph: &Graph, node: Node) -> impl Iterator<Item = Port> + use<> {
    (0..graph.wires(node).len()).map(move |side| Port::new(node, side))
}

impl Graph {
    /// Ends the edit and returns true, unless it closes a cycle or `timing` refuses it. It is then taken back.
    pub fn commit_within(&mut self, timing: Option<&mut Timing>) -> bool {
        let is_admitted = timing.is_none_or(|it| self.check().is_ok() && it.admits(self));
        if !is_admitted {
            self.abort();
        }
        is_admitted && self.commit().is_ok()
    }
}

impl Timing {
    /// For the `graph` of a circuit with this `bound`, whose gates are at `nodes` and on dense `wires`.
    pub fn new(
        bound: &DepthBound,
        library: &Arc<Library>,
        graph: &Graph,
        (nodes, wires): (&[Node], &DenseWires),
    ) -> Self {
        let layers = Layers::new(library);
        let mut slots = vec![Slot::default(); graph.capacity()];
        for node in graph.nodes() {
            slots[node.index()].weight = layers.of(graph.op(node), graph.wires(node).len());
        }
        for (&place, margin) in &bound.fences {
            if let Some(node) = nodes.get(place as usize) {
                let slot = &mut slots[node.index()];
                (slot.weight, slot.head, slot.tail) = (BORDER, margin.before, margin.after);
            }
        }
        let margins = (0..wires.count()).map(|wire| bound.margin(wires.original(wire)));
        let mut timing = Self {
            layers,
            goal: bound.limit,
            limit: u32::MAX,
            unit: 1,
            margins: margins.collect(),
            slots,
            changed: 0,
            credit: (SAVINGS * graph.len()) as isize,
            visits: 0,
            fresh: Vec::new(),
            trail: Vec::new(),
        };
        timing.measure(graph);
        timing
    }

    /// What no path exceeds.
    pub fn limit(&self) -> u32 {
        self.limit
    }

    /// How many gates it has looked at since the last call.
    pub fn take_visits(&mut self) -> u64 {
        std::mem::take(&mut self.visits)
    }

    /// About how many layers lie before `port`, and after it.
    pub fn margin(&self, graph: &Graph, port: Port) -> Margin {
        Margin {
            before: self.head_before(graph, port),
            after: self.tail_after(graph, port),
        }
    }

    /// Pays for so many `visits`, and makes [margins](Self::margin) exact if that is paid for. Returns whether
    /// they may have changed.
    pub fn refresh(&mut self, graph: &Graph, visits: usize) -> bool {
        self.earn(graph, visits);
        self.changed > 0 && self.credit > graph.len() as isize && self.measure(graph)
    }

    /// Whether the open edit of `graph`, which has passed [`Graph::check`], keeps to the bound. If so it must
    /// be committed, and otherwise it has been aborted.
    pub fn admits(&mut self, graph: &mut Graph) -> bool {
        let (longest, made) = (self.estimate(graph), self.fresh.len());
        let is_stale = STALE_PART * (self.changed + made) > graph.len();
        let is_hopeless = longest > self.limit && !is_stale && made < LARGE_EDIT;
        self.earn(graph, EARNINGS.0 + EARNINGS.1 * made);
        let may_go_far = !is_hopeless && self.credit > 0;
        let reach = NEAR.0 + NEAR.1 * made + usize::from(may_go_far) * graph.len() / FAR_PART;
        if self.delay(graph, reach).is_some() {
            self.changed += made;
            return true;
        }
        for (node, time) in self.trail.drain(..).rev() {
            self.slots[node.index()].time = time;
        }
        if may_go_far && self.measure(graph) {
            return true;
        }
        graph.abort();
        if may_go_far {
            self.measure(graph);
        } else if self.changed > 0 {
            // So an estimate that is too high does not refuse edits for ever.
            self.changed += NEAR.0;
        }
        false
    }

    fn earn(&mut self, graph: &Graph, visits: usize) {
        self.credit = (self.credit + visits as isize).min((SAVINGS * graph.len()) as isize);
    }

    fn spend(&mut self, visits: usize) {
        self.credit -= visits as isize;
        self.visits += visits as u64;
    }

    /// The time that so many `layers` take.
    fn span(&self, layers: u32) -> u64 {
        u64::from(self.unit) * u64::from(layers)
    }

    /// What lies at `beside`, which is next to `port`. `end` picks that end's margin.
    #[inline]
    fn beyond(
        &self,
        graph: &Graph,
        (port, beside): (Port, Option<Port>),
        end: impl Fn(Margin) -> u32,
    ) -> Beyond {
        Beyond::Margin(end(match beside.map(|it| self.slots[it.node().index()]) {
            Some(slot) if slot.weight != BORDER => return Beyond::Gate(slot),
            Some(Slot {
                head: before,
                tail: after,
                ..
            }) => Margin { before, after },
            None => {
                let wire = graph.wires(port.node())[port.side()];
                self.margins.get(wire as usize).copied().unwrap_or_default()
            }
        }))
    }

    #[inline]
    fn earlier(&self, graph: &Graph, port: Port) -> Beyond {
        self.beyond(graph, (port, graph.prev(port)), |it| it.before)
    }

    #[inline]
    fn later(&self, graph: &Graph, port: Port) -> Beyond {
        self.beyond(graph, (port, graph.next(port)), |it| it.after)
    }

    #[inline]
    fn head_before(&self, graph: &Graph, port: Port) -> u32 {
        let (Beyond::Gate(Slot { head, .. }) | Beyond::Margin(head)) = self.earlier(graph, port);
        head
    }

    #[inline]
    fn tail_after(&self, graph: &Graph, port: Port) -> u32 {
        let (Beyond::Gate(Slot { tail, .. }) | Beyond::Margin(tail)) = self.later(graph, port);
        tail
    }

    /// Finds the heads and tails of `nodes`, which are in time order, and the longest path through any.
    fn trace(&mut self, graph: &Graph, nodes: &[Node]) -> u32 {
        for &node in nodes {
            let heads = ports(graph, node).map(|port| self.head_before(graph, port));
            let (head, slot) = (heads.fold(0, u32::max), &mut self.slots[node.index()]);
            slot.head = head.saturating_add(slot.weight);
        }
        nodes.iter().rev().fold(0, |longest, &node| {
            let tails = ports(graph, node).map(|port| self.tail_after(graph, port));
            let (tail, slot) = (tails.fold(0, u32::max), &mut self.slots[node.index()]);
            slot.tail = tail.saturating_add(slot.weight);
            longest.max(slot.head.saturating_add(tail))
        })
    }

    /// Takes in the gates of the open edit, and returns about how long the longest path through them is.
    fn estimate(&mut self, graph: &Graph) -> u32 {
        let mut fresh = std::mem::take(&mut self.fresh);
        fresh.clear();
        fresh.extend(graph.edited().1.iter().filter(|&&it| graph.is_live(it)));
        fresh.sort_unstable_by_key(|&node| graph.label(node));
        self.slots.resize(graph.capacity(), Slot::default());
        for &node in &fresh {
            self.slots[node.index()] = Slot {
                weight: self.layers.of(graph.op(node), graph.wires(node).len()),
                ..Slot::default()
            };
        }
        let longest = self.trace(graph, &fresh);
        self.fresh = fresh;
        longest
    }

    /// Gives the new gates their earliest times, and delays up to `reach` others. `None` if that will not do.
    fn delay(&mut self, graph: &Graph, reach: usize) -> Option<()> {
        let mut late = BinaryHeap::new();
        self.trail.clear();
        for &node in &self.fresh {
            self.slots[node.index()].time = self.earliest(graph, node).try_into().ok()?;
        }
        for place in 0..self.fresh.len() {
            self.schedule(graph, self.fresh[place], &mut late)?;
        }
        for _ in 0..reach {
            let Some(Reverse((_, node))) = late.pop() else {
                return Some(());
            };
            self.spend(1);
            self.schedule(graph, node, &mut late)?;
        }
        None
    }

    /// When `node` would end if it began as soon as it can.
    fn earliest(&self, graph: &Graph, node: Node) -> u64 {
        let starts = ports(graph, node).map(|port| match self.earlier(graph, port) {
            Beyond::Gate(earlier) => earlier.time.into(),
            Beyond::Margin(layers) => self.span(layers),
        });
        starts.fold(0, u64::max) + self.span(self.slots[node.index()].weight)
    }

    /// Puts `node` after its predecessors, and adds the gates that then begin too soon to `late`. `None` if it
    /// ends in a margin.
    fn schedule(
        &mut self,
        graph: &Graph,
        node: Node,
        late: &mut BinaryHeap<Reverse<(u64, Node)>>,
    ) -> Option<()> {
        let (slot, span) = (self.slots[node.index()], |layers| self.span(layers));
        let time = self.earliest(graph, node).max(slot.time.into());
        for port in ports(graph, node) {
            match self.later(graph, port) {
                Beyond::Gate(later) if time + span(later.weight) <= later.time.into() => {}
                Beyond::Gate(_) => {
                    let next = graph.next(port)?.node();
                    late.push(Reverse((graph.label(next), next)));
                }
                Beyond::Margin(layers) => (time + span(layers) <= span(self.limit)).then_some(())?,
            }
        }
        self.trail.push((node, slot.time));
        self.slots[node.index()].time = time.try_into().ok()?;
        Some(())
    }

    /// Finds every head and tail. If no path is over the limit, spreads the slack evenly and returns true.
    fn measure(&mut self, graph: &Graph) -> bool {
        self.spend(graph.len());
        let mut nodes = graph.order();
        nodes.retain(|node| self.slots[node.index()].weight != BORDER);
        let depth = self.trace(graph, &nodes);
        if depth > self.limit {
            return false;
        }
        (self.limit, self.changed) = (self.goal.max(depth), 0);
        self.unit = u32::MAX / self.limit.max(1);
        let end = self.unit * self.limit;
        for node in nodes {
            let slot = &mut self.slots[node.index()];
            slot.time = share(end, slot.head, slot.tail - slot.weight);
        }
        true
    }
}
