//! Choosing a window, annealing it, and placing its wins.

use std::sync::Arc;

use rand::RngExt;
use rand::seq::IndexedRandom;
use regraft_circuit::{Circuit, Cost, Coupling};
use regraft_diff::graph::Node;
use regraft_diff::{Rewrite, Win};
use regraft_tile::backlog::Finder;
use regraft_tile::window::Window;

use super::{Run, TileSearch};
use crate::effort::Plan;

/// A window goes to the least worn of this many gates.
const ANCHOR_CHOICES: usize = 4;
/// The most draws made to find those gates.
const MAX_DRAWS: usize = 64;
/// The most places that wait to be followed up.
const MAX_LEADS: usize = 64;
/// The tries for each gate after which there is time for gates without a cost.
pub(super) const TIE_BREAK_AGE: f32 = 500.0;
/// The longest proof that is worth the removal of one gate without a cost.
const STEPS_A_FREE_GATE: i64 = 50;
/// In a tile of this many gates, walks are held to so many moves at first. Longer ones take too
/// long to prove.
const BRIEF_TILE_GATES: i64 = 500;
const BRIEF_MOVES: usize = 1 << 13;
/// There, the moves beyond which a win of gates without a cost is not worth the time to prove it.
const BRIEF_IDLE_MOVES: usize = 800;
/// Later a walk may make this many moves for each try that a gate has had.
const MOVES_AN_AGE: f32 = 4.0;
/// But a smaller tile than this may be one of hundreds, and their steps all pass through one
/// core of each replica. Its walks stay brief while the store has no time for long proofs.
const UNCROWDED_TILE_GATES: i64 = 8_000;

/// The most moves of a walk in a tile of so many `gates`, each of which has had `age` tries.
fn most_moves(gates: i64, age: f32, is_lavish: bool) -> usize {
    match gates {
        ..BRIEF_TILE_GATES => usize::MAX,
        BRIEF_TILE_GATES..UNCROWDED_TILE_GATES if !is_lavish => BRIEF_MOVES,
        _ => BRIEF_MOVES.max((MOVES_AN_AGE * age) as usize),
    }
}

impl TileSearch {
    /// Says whether the store has no time for long proofs. The search then begins no trek, and no
    /// network before its next tidying: their wins take some twenty times the steps of a walk's.
    pub fn set_frugal(&mut self, is_frugal: bool) {
        self.may_scout = !is_frugal;
        self.draft.has_slowed &= !is_frugal;
    }

    /// Begins no trek until the next [`Self::set_frugal`], because others wait for the tile or the worker.
    pub fn forgo_treks(&mut self) {
        self.may_scout = false;
    }
}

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
        let worth = self.commit_all(&wins);
        self.tile.effort.record(
            plan,
            worth,
            self.meter.tries - tries,
            self.tile.draft.cost.gates,
        );
    }

    /// Where the latest win fell, or else a gate with a cost that few windows have held.
    pub(super) fn anchor(&mut self) -> Option<Node> {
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
        let breaks_ties = self.breaks_ties();
        let annealer = &mut self.searcher.annealer;
        let (usual, before) = (annealer.tuning, annealer.tries());
        annealer.tuning.barred = self.tile.draft.expanded;
        annealer.tuning.hot *= plan.heat();
        annealer.tuning.cold *= plan.heat();
        let gates = self.tile.draft.cost.gates;
        let most = most_moves(
            gates,
            self.tile.effort.age(),
            self.tile.is_whole || self.tile.may_scout,
        );
        annealer.tuning.moves = usual.moves.min(most);
        if gates >= BRIEF_TILE_GATES {
            annealer.tuning.idle_moves = BRIEF_IDLE_MOVES;
        }
        if !breaks_ties {
            annealer.tuning.idle_moves = 0;
        }
        let tries = tries.min(self.meter.longest_walk());
        let wins = annealer.walk(circuit, pairs, tries, &|more| {
            self.meter.is_late_after(more)
        });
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

    /// Places one walk's wins, and returns what it was worth. Together they leave no cycle, but one
    /// may close a cycle until another has been placed.
    fn commit_all(&mut self, wins: &[Found]) -> f32 {
        let (mut worth, mut refused) = (0.0, Vec::new());
        for found in wins {
            match self.commit(found) {
                Some(more) => worth += more,
                None => refused.push(found),
            }
        }
        if refused.len() < wins.len() {
            worth += (refused.iter().filter_map(|found| self.commit(found))).sum::<f32>();
        }
        worth
    }

    /// Places a new win, and returns its worth unless it was refused.
    fn commit(&mut self, found: &Found) -> Option<f32> {
        if found.gain.two_qubit <= 0 {
            self.break_tie(found);
            return Some(0.0);
        }
        let wins = self.meter.wins;
        let made = self.place_everywhere(found);
        let placed = self.meter.wins - wins;
        let &lead = made.choose(&mut self.searcher.rng)?;
        if self.tile.leads.len() < MAX_LEADS {
            self.tile.leads.push(lead);
        }
        // What a win makes in its one and only place is seldom anything that has been seen before.
        if placed > 1 {
            self.tile.tally.reused += u64::from(placed - 1);
            let memory = self.searcher.memory.clone();
            self.reusing(|placer| placer.settle(&memory.index, &placer.surroundings(made)));
        }
        let (effort, steps) = (&mut self.tile.effort, found.rewrite.steps().len());
        effort.account(0, steps, self.tile.draft.cost.gates);
        Some(effort.worth(found.gain.two_qubit, placed, steps))
    }

    /// Remembers the win, places it wherever it fits, and returns the gates made.
    fn place_everywhere(&mut self, found: &Found) -> Vec<Node> {
        let known = self.searcher.memory.remember(found.rewrite.clone());
        if let Some(known) = &known
            && let Some(places) = self.placer().places(found.rewrite.before())
        {
            if places.len() > 1 {
                self.searcher.memory.announce(known.clone());
            }
            return self.placer().spread(known, &places);
        }
        // It cannot be looked up, so its other places wait for the next sweep.
        let made = self.tile.draft.place(
            &found.rewrite,
            &found.consumed,
            Finder::Walk,
            &mut self.meter,
        );
        known.inspect(|known| known.count_placements(1));
        made.unwrap_or_default()
    }

    /// Whether it is time for wins that remove only gates without a cost. Early on they would
    /// scramble a repetitive circuit.
    fn breaks_ties(&self) -> bool {
        self.tile.effort.age() > TIE_BREAK_AGE
            || self.tile.is_closing
            || self.tile.draft.cost.two_qubit == 0
    }

    /// Places such a win, unless its proof is long.
    fn break_tie(&mut self, found: &Found) {
        let is_timely = self.breaks_ties();
        let draft = &mut self.tile.draft;
        let steps = found.rewrite.steps().len();
        if is_timely && steps as i64 <= STEPS_A_FREE_GATE * found.gain.gates {
            self.tile.effort.account(0, steps, draft.cost.gates);
            if self.tile.is_closing {
                self.place_everywhere(found);
            } else {
                draft.place(
                    &found.rewrite,
                    &found.consumed,
                    Finder::Walk,
                    &mut self.meter,
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn walks_grow_with_age_unless_a_small_tile_must_spare_the_store() {
        let (young, old) = (100.0, 50_000.0);
        assert_eq!(most_moves(50_000, young, false), BRIEF_MOVES);
        assert!(most_moves(50_000, old, false) > 16 * BRIEF_MOVES);
        assert_eq!(most_moves(3_000, old, false), BRIEF_MOVES);
        assert!(most_moves(3_000, old, true) > 16 * BRIEF_MOVES);
        assert!(most_moves(300, young, false) > 16 * BRIEF_MOVES);
    }
}
