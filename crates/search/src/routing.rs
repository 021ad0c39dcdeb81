//! Routing a coupled tile anew.
//!
//! A *lap* goes through the tile region by region. Each is unrouted, optimised and routed again, and
//! ends on the permutation that it had. The swaps that restore it are left for the next region to
//! take out again, so that only the last must pay for them.

mod attempt;
mod plans;
mod proof;
mod region;
mod rules;
mod schedule;

use std::sync::Arc;

use rand::RngExt;
use regraft_diff::graph::Node;
use regraft_diff::{USUAL_REWRITE_GATES, Win};
use rustc_hash::FxHashSet;

use self::attempt::{Attempt, Ending};
use self::region::Front;
pub(crate) use self::rules::RoutingRules;
pub(crate) use self::schedule::Schedule;
use crate::Searcher;
use crate::backlog::Finder;
use crate::budget::Meter;
use crate::draft::Draft;
use crate::instances::Instance;

/// The most qubits in a region.
const REGION_QUBITS: usize = 400;
/// The most gates. On the way its proof adds up to five for each qubit.
const REGION_GATES: usize = USUAL_REWRITE_GATES - 5 * (REGION_QUBITS + 2);
/// Besides the closing swaps, the next region takes one part in this many of a result again. Those
/// gates were routed for the old permutation, and not for what follows.
const TAIL_PART: usize = 7;

pub(crate) struct Lap {
    rules: Arc<RoutingRules>,
    front: Front,
    tries_a_gate: f32,
    /// The gates of the present region, in time order, and the work on it.
    current: Option<(Vec<Node>, Attempt)>,
    /// The two-qubit gates that the tile had when the lap began.
    pub cnots: i64,
}

impl Lap {
    pub fn new(rules: Arc<RoutingRules>, draft: &Draft, tries_a_gate: f32) -> Self {
        Self {
            rules,
            front: Front::new(&draft.tile.graph),
            tries_a_gate,
            current: None,
            cnots: draft.cost.two_qubit,
        }
    }

    /// Does a little more. `None` once the lap is over. Nothing else may change the tile meanwhile.
    pub fn advance(
        &mut self,
        draft: &mut Draft,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) -> Option<()> {
        let Some((mut nodes, attempt)) = self.current.take() else {
            return self.begin_region(draft, searcher, meter);
        };
        match attempt.advance(searcher, meter) {
            Ok(attempt) => {
                self.current = Some((nodes, attempt));
                return Some(());
            }
            Err(Ending::Won {
                wins,
                closing_gates,
            }) => {
                nodes = place(draft, &nodes, wins, meter);
                self.front.follow(&draft.tile.graph, &nodes);
                if let Some(closing_gates) = closing_gates {
                    let tail = closing_gates + nodes.len() / TAIL_PART;
                    region::drop_tail(&draft.tile.graph, &mut nodes, tail);
                }
            }
            Err(Ending::Lost) => {}
        }
        self.front.sweep(&draft.tile.graph, &nodes);
        Some(())
    }

    fn begin_region(
        &mut self,
        draft: &Draft,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) -> Option<()> {
        // Sizes vary, so that the seams of one lap are not those of the last.
        let gates = searcher
            .rng
            .random_range(REGION_GATES * 7 / 8..=REGION_GATES);
        let (nodes, is_cut) = self.front.region(&draft.tile.graph, gates, REGION_QUBITS)?;
        meter.tries += 1 + nodes.len() as u64;
        // A lap that is running late hurries, so that it leaves no gates out.
        let tries =
            ((self.tries_a_gate * nodes.len() as f32) as u64).min(draft.stay.max(1 << 20) / 2);
        match Attempt::new(&self.rules, draft, &nodes, is_cut, tries) {
            Some(attempt) => self.current = Some((nodes, attempt)),
            None => self.front.sweep(&draft.tile.graph, &nodes),
        }
        Some(())
    }
}

/// Places the wins of the region at `nodes`, and returns the gates that then stand there, in time order.
fn place(draft: &mut Draft, nodes: &[Node], wins: Vec<Win>, meter: &mut Meter<'_>) -> Vec<Node> {
    let mut wins: Vec<Instance> = wins.into_iter().map(Instance::from).collect();
    let mut standing: FxHashSet<Node> = nodes.iter().copied().collect();
    // Together they leave no cycle, but one may close a cycle until another has been placed.
    for _ in 0..2 {
        wins.retain(|win| {
            let consumed = win.consumed(nodes).unwrap_or_default();
            let Some(made) = draft.place(&win.rewrite, &consumed, Finder::Pass, meter) else {
                return true;
            };
            consumed.iter().for_each(|node| _ = standing.remove(node));
            standing.extend(made);
            false
        });
    }
    let mut standing = Vec::from_iter(standing);
    draft.tile.graph.sort(&mut standing);
    standing
}
