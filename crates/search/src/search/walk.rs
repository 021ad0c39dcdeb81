//! Choosing a window, annealing it, and placing its wins.

use std::sync::Arc;

use rand::RngExt;
use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_diff::graph::Node;
use regraft_diff::{Rewrite, Win, fold};

use super::Run;
use crate::effort::Plan;
use crate::window::Window;

/// A window goes to the least worn of this many gates.
const ANCHOR_CHOICES: usize = 4;
/// The most draws made to find those gates.
const MAX_DRAWS: usize = 64;
/// The most places that wait to be followed up.
const MAX_LEADS: usize = 64;
/// A win that fits in this many places is worked on further before it is placed.
const MANY_PLACES: usize = 4;
/// The length of proof, for each gate of cost that it removes, at which a win is worth half.
const DEAR_STEPS: f32 = 4000.0;

/// The tries for each gate after which there is time for gates without a cost.
const TIE_BREAK_AGE: f32 = 500.0;
/// The longest proof that is worth the removal of one gate without a cost.
const STEPS_A_FREE_GATE: i64 = 200;

/// A win, and the gates of the tile that it consumes.
pub(super) struct Found {
    pub rewrite: Arc<Rewrite>,
    pub consumed: Vec<Node>,
    pub gain: Cost,
}

impl Run<'_, '_> {
    /// Walks one window, places its wins, and lets the effort learn from them.
    pub(super) fn try_window(&mut self) {
        let (plan, tries) = (
            self.tile.effort.plan(&mut self.searcher.rng),
            self.meter.tries,
        );
        self.meter.tries += 1;
        let wins = self
            .anchor()
            .map_or(Vec::new(), |anchor| self.walk(anchor, plan));
        // Where two threads have won on one shape, both take the first win, and their tiles stay alike.
        self.take_news();
        let worth = wins.into_iter().map(|found| self.commit(found, plan)).sum();
        self.tile.effort.record(
            plan,
            worth,
            self.meter.tries - tries,
            self.tile.draft.cost.gates,
        );
    }

    /// Where the latest win fell, or else a gate with a cost that few windows have held.
    fn anchor(&mut self) -> Option<Node> {
        let draft = &self.tile.draft;
        let (graph, gate_set) = (&draft.tile.graph, draft.library.gate_set());
        let is_gate = |node: &Node| graph.is_live(*node) && graph.op(*node).kind.is_gate();
        if let Some(lead) = std::iter::from_fn(|| self.tile.leads.pop()).find(is_gate) {
            return Some(lead);
        }
        let draws = (0..MAX_DRAWS)
            .map(|_| Node(self.searcher.rng.random_range(0..graph.capacity() as u32)));
        let mut gates = draws.filter(is_gate).peekable();
        let first = *gates.peek()?;
        let costly = gates.filter(|&node| gate_set.cost(graph.op(node).kind).two_qubit > 0);
        costly
            .take(ANCHOR_CHOICES)
            .min_by_key(|node| draft.wear[node.index()])
            .or(Some(first))
    }

    /// Anneals a window around `anchor`. The wins share no gate.
    pub(super) fn walk(&mut self, anchor: Node, plan: Plan) -> Vec<Found> {
        let draft = &mut self.tile.draft;
        let window = Window::grow(&draft.tile, anchor, plan.outline(), &mut self.searcher.rng);
        window
            .nodes
            .iter()
            .for_each(|node| draft.wear[node.index()] += 1);
        let tries = plan.tries(window.nodes.len());
        self.meter.tries += 2 * window.nodes.len() as u64;
        let fenced = window.fenced(&draft.tile, tries / 2);
        let pairs = draft.allowed_pairs(&window.cutting.circuit, &window.nodes);
        let wins = self.anneal(&fenced.circuit, pairs.as_ref(), tries, plan);
        let found = wins.into_iter().map(|win| Found {
            consumed: win
                .consumed
                .iter()
                .filter_map(|&place| fenced.nodes[place as usize])
                .collect(),
            gain: win.rewrite.gain(self.tile.draft.library.gate_set()),
            rewrite: Arc::new(win.rewrite),
        });
        found.collect()
    }

    fn anneal(
        &mut self,
        circuit: &Circuit,
        pairs: Option<&Coupling>,
        tries: u64,
        plan: Plan,
    ) -> Vec<Win> {
        let annealer = &mut self.searcher.annealer;
        let (usual, before) = (annealer.tuning, annealer.tries());
        annealer.tuning.hot *= plan.heat();
        annealer.tuning.cold *= plan.heat();
        let tries = tries.min(self.meter.longest_walk());
        let wins = annealer.walk(circuit, pairs, tries, &|| self.meter.is_late());
        annealer.tuning = usual;
        self.meter.tries += annealer.tries() - before;
        wins
    }

    /// Places what other threads have announced.
    fn take_news(&mut self) {
        for known in self.searcher.memory.news(&mut self.tile.heard) {
            self.reusing(|placer| {
                if let Some(places) = placer.places(known.rewrite.before()) {
                    placer.spread(&known, &places);
                }
            });
        }
    }

    /// Places a new win wherever it fits, and returns what the walk that found it was worth.
    fn commit(&mut self, mut found: Found, plan: Plan) -> f32 {
        if found.gain.two_qubit <= 0 {
            self.break_tie(&found);
            return 0.0;
        }
        let (gain, steps) = (
            found.gain.two_qubit as f32,
            found.rewrite.steps().len() as f32,
        );
        let places = self.placer().places(found.rewrite.before());
        if let Some(places) = places
            .as_ref()
            .filter(|places| places.len() >= knob!("MANY", MANY_PLACES) as usize)
        {
            found.rewrite = self
                .deepen(&found, places.len(), plan)
                .map_or(found.rewrite, Arc::new);
        }
        let (memory, diffs) = (self.searcher.memory.clone(), self.meter.diffs);
        let made = match (memory.remember(found.rewrite.clone()), places) {
            (Some(known), Some(places)) => {
                if places.len() > 1 {
                    memory.announce(known.clone());
                }
                self.placer().spread(&known, &places)
            }
            (known, _) => {
                let made = self
                    .tile
                    .draft
                    .place(&found.rewrite, &found.consumed, &mut self.meter);
                known.inspect(|known| known.count_placements(1));
                made.unwrap_or_default()
            }
        };
        let placed = self.meter.diffs - diffs;
        if placed == 0 {
            return 0.0;
        }
        self.harvest.reused += u64::from(placed - 1);
        if self.tile.leads.len() < MAX_LEADS {
            self.tile
                .leads
                .push(made[self.searcher.rng.random_range(0..made.len())]);
        }
        self.reusing(|placer| placer.settle(&memory, &placer.surroundings(made)));
        // The root keeps one lucky win from outweighing all the others.
        gain * (placed as f32).sqrt()
            / (1.0 + steps / (knob!("PRICE", DEAR_STEPS) as f32 * gain * placed as f32))
    }

    /// Places a win that removes only gates without a cost. Early on that would scramble a
    /// repetitive circuit, and it is never worth a long proof.
    fn break_tie(&mut self, found: &Found) {
        let draft = &mut self.tile.draft;
        let is_timely = self.tile.effort.age() > TIE_BREAK_AGE || draft.cost.two_qubit == 0;
        if is_timely && found.rewrite.steps().len() as i64 <= STEPS_A_FREE_GATE * found.gain.gates {
            draft.place(&found.rewrite, &found.consumed, &mut self.meter);
        }
    }

    /// Anneals what a win makes, for longer the more places it fits, and folds what that gains into
    /// it. The result consumes the same gates and adds no path, so it fits in all those places too.
    fn deepen(&mut self, found: &Found, places: usize, plan: Plan) -> Option<Rewrite> {
        let (before, after) = (found.rewrite.before(), found.rewrite.after());
        let pairs = self.tile.draft.allowed_pairs(before, &found.consumed);
        let tries = (plan.tries(after.gates.len()) as f64
            * (places as f64).powf(knob!("DEEP", 0.5))) as u64;
        let wins = self.anneal(after, pairs.as_ref(), tries, plan);
        let count = before.gates.len() as u32;
        let numbers = wins
            .iter()
            .map(|win| win.consumed.iter().map(|place| count + place).collect());
        let numbers: Vec<Vec<u32>> = std::iter::once((0..count).collect())
            .chain(numbers)
            .collect();
        let rewrites = std::iter::once(&*found.rewrite).chain(wins.iter().map(|win| &win.rewrite));
        let chain: Vec<_> = rewrites.zip(numbers.iter().map(Vec::as_slice)).collect();
        let draft = &self.tile.draft;
        let folded = (chain.len() > 1)
            .then(|| fold(&draft.library, before, &chain))?
            .ok()?
            .pop()?
            .rewrite;
        let adds_no_path = reach(folded.after())
            .iter()
            .zip(reach(after))
            .all(|(new, old)| new & !old == 0);
        (folded.before() == before && adds_no_path).then(|| {
            self.meter.folded += wins.len() as u64;
            folded
        })
    }
}

/// For each wire, the set of wires from whose start a path leads to its end.
fn reach(circuit: &Circuit) -> Vec<u128> {
    let mut reach: Vec<u128> = (0..circuit.wires)
        .map(|wire| 1_u128.rotate_left(wire))
        .collect();
    for gate in &circuit.gates {
        let joined = gate
            .wires()
            .iter()
            .fold(0, |joined, &wire| joined | reach[wire as usize]);
        gate.wires()
            .iter()
            .for_each(|&wire| reach[wire as usize] = joined);
    }
    reach
}
