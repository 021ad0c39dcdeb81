//! One region: unrouting it, finding the best plan and route, and proving them.

use std::sync::Arc;

use regraft_circuit::{Circuit, Coupling};
use regraft_diff::graph::Node;
use regraft_diff::{MAX_REWRITE_STEPS, Win};
use regraft_route::{Device, SWAP_COST, Unrouted};
use regraft_rules::Library;

use super::plans::{Allowance, Plans, Routed};
use super::schedule::Style;
use super::{RoutingRules, proof};
use crate::Searcher;
use crate::backlog::Trail;
use crate::budget::Meter;
use crate::draft::allowed_pairs;
use crate::search::Trial;
use crate::shape::Tokened;
use crate::window::cut_out;

/// A region is left alone unless one part in this many of its CNOTs is there for routing.
const LEAST_ROUTING_PART: usize = 100;
/// How a region's tries are shared out. Judging plans and proving one take the rest. The beam gets
/// less where under a third of the gates are there for routing.
const RIVALS_PERCENT: u64 = 35;
const BEAM_PERCENT: u64 = 50;
/// What polishing may take on top of that.
const POLISHING_PERCENT: u64 = 40;
/// How much of its closing swaps a region may count on the next to take out.
const BORROWING_PERCENT: i64 = 80;
/// No polishing brings a route ahead that has this many percent of the CNOTs that it must beat.
const HOPELESS_PERCENT: i64 = 112;
/// The steps that are written, or replayed, in the time of one try.
const STEPS_A_TRY: usize = 4;
/// The steps that a proof may have before its lemmas are spelt out.
const MOST_STEPS: usize = MAX_REWRITE_STEPS * 7 / 8;
/// Those that are kept for unrouting and routing, for each CNOT of the region.
const ROUTING_STEPS_A_CNOT: usize = 24;

/// What a lap asks of a region.
#[derive(Clone, Copy)]
pub(super) struct Terms {
    pub style: Style,
    pub tries: u64,
    /// Whether another region follows.
    pub is_cut: bool,
    /// See [`Standing`](super::Standing).
    pub is_compiled: bool,
    /// The CNOTs that the regions before it have added and not yet paid for.
    pub debt: i64,
    /// Whether it may leave a debt of its closing swaps, for the next region to take out.
    pub may_borrow: bool,
}

pub(super) enum Ending {
    Won {
        wins: Vec<Win>,
        /// The part of their gain that does not count, for the margin.
        toll: i64,
        /// The gates that restore the permutation, if another region follows.
        closing_gates: Option<usize>,
    },
    Lost,
}

enum Phase {
    Planning(Box<Plans>),
    /// The region may have had walks, so a route may need some too before it is ahead.
    Polishing(Box<(Trial, Trail)>),
}

pub(super) struct Attempt {
    region: Box<Region>,
    phase: Phase,
}

struct Region {
    library: Arc<Library>,
    rules: Arc<RoutingRules>,
    circuit: Circuit,
    coupling: Arc<Coupling>,
    unrouted: Unrouted,
    terms: Terms,
    /// A result must have fewer CNOTs than this.
    bar: i64,
    toll: i64,
    closing_gates: usize,
}

impl Attempt {
    /// For the connected, convex gates at `nodes`. `None` if there is nothing to gain.
    pub fn new(
        rules: &Arc<RoutingRules>,
        (tile, nodes): (&Tokened, &[Node]),
        device: &Coupling,
        terms: Terms,
        searcher: &mut Searcher,
    ) -> Option<Self> {
        let circuit = cut_out(tile, nodes).circuit;
        let unrouted = Unrouted::new(&circuit, rules.kinds.cnot);
        let cnots = circuit
            .gates
            .iter()
            .filter(|gate| gate.arity() == 2)
            .count();
        let routing = circuit.gates.len() - unrouted.circuit.gates.len();
        let is_known = circuit
            .gates
            .iter()
            .all(|gate| rules.face(gate.op.kind, 0).is_some());
        (circuit.wires > 2 && routing * LEAST_ROUTING_PART > cnots && is_known).then_some(())?;
        let coupling = allowed_pairs(device, tile, &circuit, nodes);
        let allowance = Allowance {
            rival_tries: terms.tries * RIVALS_PERCENT / 100,
            beam_tries: terms.tries * BEAM_PERCENT / 100 * (3 * routing).min(nodes.len()) as u64
                / nodes.len() as u64,
            steps: MOST_STEPS.saturating_sub(ROUTING_STEPS_A_CNOT * cnots),
            is_last: !terms.is_cut,
            is_compiled: terms.is_compiled,
        };
        let device = Device::new(circuit.wires as usize, coupling.pairs())?;
        let plans = Plans::new(device, rules.kinds, &unrouted, allowance, searcher);
        let toll = (terms.style.margin * (cnots - routing) as f32) as i64;
        let region = Box::new(Region {
            library: searcher.library().clone(),
            rules: rules.clone(),
            coupling: Arc::new(coupling),
            circuit,
            unrouted,
            terms,
            bar: cnots as i64 - terms.debt - toll,
            toll,
            closing_gates: 0,
        });
        Some(Self {
            region,
            phase: Phase::Planning(Box::new(plans)),
        })
    }

    /// Does a little more, and gives the attempt back unless it has ended.
    pub fn advance(self, searcher: &mut Searcher, meter: &mut Meter<'_>) -> Result<Self, Ending> {
        let Self { mut region, phase } = self;
        let phase = match phase {
            Phase::Planning(mut plans) => match plans.advance(searcher, meter) {
                Some(()) => Ok(Phase::Planning(plans)),
                None => region.take(&plans.best.ok_or(Ending::Lost)?, searcher, meter),
            },
            Phase::Polishing(polishing) => region.polish(polishing, searcher, meter),
        };
        Ok(Self {
            phase: phase?,
            region,
        })
    }
}

impl Region {
    /// Proves the best route, unless it is hopeless.
    fn take(
        &mut self,
        best: &Routed,
        searcher: &Searcher,
        meter: &mut Meter<'_>,
    ) -> Result<Phase, Ending> {
        self.closing_gates = SWAP_COST as usize * best.route.closing_swaps();
        if self.terms.may_borrow {
            self.bar += self.closing_gates as i64 * BORROWING_PERCENT / 100;
        }
        let hopeless = if self.terms.style.polishes {
            HOPELESS_PERCENT
        } else {
            100
        };
        if 100 * i64::from(best.route.cnots) >= hopeless * self.bar {
            return Err(Ending::Lost);
        }
        let (circuit, trail) = self.prove(best).ok_or(Ending::Lost)?;
        meter.tries += ((trail.steps() - best.plan.trail.steps()) / STEPS_A_TRY) as u64;
        if self.library.gate_set().cost_of(&circuit).two_qubit < self.bar {
            return Err(self.fold(&trail, meter));
        }
        let trial = Trial::new(searcher, circuit, Some(self.coupling.clone()));
        Ok(Phase::Polishing(Box::new((trial, trail))))
    }

    fn polish(
        &mut self,
        mut polishing: Box<(Trial, Trail)>,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) -> Result<Phase, Ending> {
        let (trial, trail) = &mut *polishing;
        let stay = (self.terms.tries * POLISHING_PERCENT / 100).saturating_sub(trial.tries);
        trial.advance(searcher, meter, [stay; 2]);
        if trial.cost().two_qubit < self.bar {
            trail.append(0..trail.len(), &trial.outcome().1);
            return Err(self.fold(trail, meter));
        }
        let is_spent = trial.is_settled() && stay == 0;
        match is_spent || trial.is_exhausted() || trial.steps + trail.steps() > MOST_STEPS {
            true => Err(Ending::Lost),
            false => Ok(Phase::Polishing(polishing)),
        }
    }

    /// The routed circuit of a plan, and the way to it. `None` if that is too long for a rewrite.
    fn prove(&self, Routed { plan, route, .. }: &Routed) -> Option<(Circuit, Trail)> {
        let (library, rules) = (&*self.library, &*self.rules);
        let proof::Opened {
            rewrite,
            ends: [first, end],
        } = proof::unroute(library, rules, &self.circuit, &self.unrouted)?;
        let mut opened = rewrite.after().clone();
        opened
            .gates
            .splice(first..end, plan.circuit.gates.iter().cloned());
        let mut trail = Trail::empty(self.circuit.gates.len());
        trail.push(rewrite);
        trail.append(first..end, &plan.trail);
        let ends = [first, first + plan.circuit.gates.len()];
        let rewrite = proof::route(
            library,
            rules,
            (opened, ends),
            (&plan.unrouted, &plan.task),
            route,
        )?;
        let routed = rewrite.after().clone();
        trail.push(rewrite);
        Some((routed, trail))
    }

    fn fold(&mut self, trail: &Trail, meter: &mut Meter<'_>) -> Ending {
        meter.tries += (trail.steps() / STEPS_A_TRY) as u64;
        let wins = trail.fold(&self.library, &self.circuit);
        meter.proved(wins).map_or(Ending::Lost, |wins| Ending::Won {
            wins,
            toll: self.toll,
            closing_gates: self.terms.is_cut.then_some(self.closing_gates),
        })
    }
}
