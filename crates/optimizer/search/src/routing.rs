//! Routing a coupled tile anew.
//!
//! A *lap* goes through the tile region by region. Each is unrouted, optimised and routed again, and
//! ends on the permutation that it had. The swaps that restore it are left for the next region to
//! take out again, so that only the last must pay for them.

mod attempt;
mod entry;
mod ladders;
mod lean;
mod plans;
mod proof;
mod region;
mod rehearsal;
mod room;
mod rules;
mod schedule;
mod venture;

use std::sync::Arc;

use rand::RngExt;
use regraft_diff::USUAL_REWRITE_GATES;
use regraft_diff::graph::Node;
use regraft_tile::budget::Meter;
use regraft_tile::draft::Draft;

use self::attempt::{Attempt, Ending, Terms};
pub(crate) use self::lean::LeanLap;
use self::region::Front;
pub(crate) use self::rules::RoutingRules;
pub(crate) use self::schedule::Schedule;
pub(crate) use self::schedule::Style;
use self::venture::Venture;
use crate::Searcher;

/// The most qubits and gates in a region. On the way its proof adds up to five gates for each qubit.
const REGION_QUBITS: usize = 400;
const REGION_GATES: usize = USUAL_REWRITE_GATES - 5 * (REGION_QUBITS + 2);
/// Besides the closing swaps, the next region takes one part in this many of a result again. Those
/// gates were routed for the old permutation, and not for what follows.
const TAIL_PART: usize = 7;
/// The share of its tries that a lap which is late still gives a region.
const LEAST_PACE: f32 = 0.1;
/// A region takes the best route that it has once the stay has fallen to this part of what it was.
/// On a slow machine it would otherwise show nothing by the deadline.
const LATE_PART: u64 = 3;

pub(crate) struct Lap {
    rules: Arc<RoutingRules>,
    venture: Venture,
    pub style: Style,
    /// What would be left of the stay, had every region taken just its tries.
    planned_stay: f32,
    /// The stay below which the present region is late.
    late_stay: u64,
    /// The gates of the present region, in time order, and the work on it.
    current: Option<(Vec<Node>, Attempt)>,
    /// The two-qubit gates that the tile had when the lap began.
    pub cnots: i64,
}

impl Lap {
    pub fn new(rules: Arc<RoutingRules>, draft: &Draft, style: Style) -> Self {
        Self {
            rules,
            venture: Venture::new(draft, Front::new(&draft.tile.graph)),
            style,
            planned_stay: draft.stay.max(1) as f32,
            late_stay: 0,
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
        let Some((nodes, mut attempt)) = self.current.take() else {
            return self.begin_region(draft, searcher, meter);
        };
        if draft.stay < self.late_stay {
            attempt.hurry();
        }
        let venture = &mut self.venture;
        match attempt.advance(searcher, meter) {
            Ok(attempt) => self.current = Some((nodes, attempt)),
            Err(Ending::Won {
                wins,
                toll,
                closing_gates,
            }) => {
                venture.debt += toll;
                let mut nodes = venture.place(draft, &nodes, wins);
                if let Some(closing_gates) = closing_gates {
                    let tail = closing_gates + nodes.len() / regraft_route::knob("TAIL", TAIL_PART as f64) as usize;
                    region::drop_tail(&venture.tile.graph, &mut nodes, tail);
                }
                venture.front.sweep(&venture.tile.graph, &nodes);
                venture.settle(draft, meter)?;
            }
            Err(Ending::Lost) => {
                venture.hold(&nodes);
                venture.front.sweep(&venture.tile.graph, &nodes);
                venture.give_up(draft, meter);
            }
        }
        Some(())
    }

    fn begin_region(
        &mut self,
        draft: &Draft,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) -> Option<()> {
        // Sizes vary, so that the seams of one lap are not those of the last.
        let size = regraft_route::knob(if self.style.only_refines { "RRG" } else { "RG" }, REGION_GATES as f64) as usize;
        let wide = regraft_route::knob(if self.style.only_refines { "RRQ" } else { "RQ" }, REGION_QUBITS as f64) as usize;
        let most = searcher.rng.random_range(size * 7 / 8..=size);
        let is_full = |gates, qubits| gates >= most || qubits > wide;
        let venture = &mut self.venture;
        let (nodes, is_cut) = venture.front.region(&venture.tile.graph, is_full)?;
        meter.tries += 1 + 2 * nodes.len() as u64;
        // A lap that is running late hurries, so that it leaves no gates out.
        let pace = (draft.stay as f32 / self.planned_stay).clamp(LEAST_PACE, 1.0);
        let tries_a_gate = self.style.tries_a_gate * pace;
        self.planned_stay =
            (self.planned_stay - self.style.tries_a_gate * nodes.len() as f32).max(1.0);
        let terms = Terms {
            tries: (tries_a_gate * nodes.len() as f32) as u64,
            is_cut,
            is_compiled: draft.routing.is_compiled,
            style: self.style,
            debt: venture.debt,
            // A bound on depth knows only the draft's gates.
            may_borrow: is_cut && draft.timing.is_none() && venture.may_borrow(nodes.len()),
        };
        self.late_stay = draft.stay / LATE_PART;
        match Attempt::new(
            &self.rules,
            (&venture.tile, &nodes),
            (draft.coupling()?, draft.timing.as_ref()),
            terms,
            searcher,
            meter,
        ) {
            Some(attempt) => self.current = Some((nodes, attempt)),
            None => {
                venture.hold(&nodes);
                venture.front.sweep(&venture.tile.graph, &nodes);
            }
        }
        Some(())
    }
}
