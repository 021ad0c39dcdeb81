//! One region: unrouting it, planning, routing the best plan well, and proving that.

use std::sync::Arc;

use rand::RngExt;
use regraft_circuit::{Circuit, Coupling};
use regraft_diff::graph::Node;
use regraft_diff::{MAX_REWRITE_STEPS, Win};
use regraft_route::{Beam, Device, Task, Unrouted};
use regraft_rules::Library;

use super::plans::{self, Plan, Plans};
use super::{RoutingRules, proof};
use crate::Searcher;
use crate::backlog::Trail;
use crate::budget::Meter;
use crate::draft::Draft;
use crate::search::Trial;
use crate::window::cut_out;

/// A region is left alone unless one part in this many of its CNOTs is there for routing.
const LEAST_ROUTING_PART: usize = 100;
/// How a region's tries are shared out. Judging plans and proving one take the rest.
const PLANNING_PERCENT: u64 = 45;
const BEAM_PERCENT: u64 = 40;
const POLISHING_PERCENT: u64 = 20;
/// No polishing brings a route ahead that has this many percent of the region's CNOTs.
const HOPELESS_PERCENT: u64 = 112;
/// Four times the width saves about 3% of the CNOTs up to here, and less beyond.
const MAX_WIDTH: u64 = 2048;
/// The steps that are written, or replayed, in the time of one try.
const STEPS_A_TRY: usize = 4;
/// Polishing ends with this many steps in all.
const MOST_STEPS: usize = MAX_REWRITE_STEPS * 7 / 8;

pub(super) enum Ending {
    Won {
        wins: Vec<Win>,
        /// The gates that restore the permutation, if another region follows.
        closing_gates: Option<usize>,
    },
    Lost,
}

enum Phase {
    Start,
    Planning(Box<Plans>),
    /// With the reversal of the plan's task, if the beam has that.
    Routing(Box<(Plan, Beam, Option<Arc<Task>>)>),
    /// The region has had walks, so a route may need some too before it is ahead.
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
    cnots: u32,
    coupling: Arc<Coupling>,
    unrouted: Unrouted,
    /// Whether another region follows.
    is_cut: bool,
    closing_gates: usize,
    tries: u64,
}

impl Attempt {
    /// For the connected, convex gates at `nodes`. `None` if there is nothing to gain.
    pub fn new(
        rules: &Arc<RoutingRules>,
        draft: &Draft,
        nodes: &[Node],
        is_cut: bool,
        tries: u64,
    ) -> Option<Self> {
        let circuit = cut_out(&draft.tile, nodes).circuit;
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
        let region = Box::new(Region {
            library: draft.library.clone(),
            rules: rules.clone(),
            coupling: Arc::new(draft.allowed_pairs(&circuit, nodes)?),
            circuit,
            cnots: cnots as u32,
            unrouted,
            is_cut,
            closing_gates: 0,
            tries,
        });
        Some(Self {
            region,
            phase: Phase::Start,
        })
    }

    /// Does a little more, and gives the attempt back unless it has ended.
    pub fn advance(self, searcher: &mut Searcher, meter: &mut Meter<'_>) -> Result<Self, Ending> {
        let Self { mut region, phase } = self;
        let phase = match phase {
            Phase::Start => region.plan(searcher, meter).ok_or(Ending::Lost),
            Phase::Planning(mut plans) => Ok(match plans.advance(searcher, meter) {
                Some(()) => Phase::Planning(plans),
                None => region.begin_routing(*plans, searcher, meter),
            }),
            Phase::Routing(mut routing) => match plans::run(&mut routing.1, meter) {
                None => Ok(Phase::Routing(routing)),
                Some(route) => {
                    let (mut plan, _, reversal) = *routing;
                    if route.cnots < plan.route.cnots {
                        plan.route = reversal
                            .iter()
                            .fold(route, |route, task| route.reversed(task));
                    }
                    region.begin_polishing(&plan, searcher, meter)
                }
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
    fn percent(&self, percent: u64) -> u64 {
        self.tries * percent / 100
    }

    fn plan(&self, searcher: &Searcher, meter: &mut Meter<'_>) -> Option<Phase> {
        let device = Arc::new(Device::new(
            self.circuit.wires as usize,
            self.coupling.pairs(),
        )?);
        let tries = self.percent(PLANNING_PERCENT);
        let plans = Plans::new(
            (device, self.rules.kinds),
            &self.unrouted,
            tries,
            searcher,
            meter,
        );
        Some(Phase::Planning(Box::new(plans)))
    }

    /// Starts a wide beam. It goes backwards if that looks better, unless the closing swaps would then
    /// be where no other region takes them out.
    fn begin_routing(
        &mut self,
        Plans { judge, best, .. }: Plans,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) -> Phase {
        let reversal = (!self.is_cut).then(|| Arc::new(best.task.reversed()));
        let reversal = reversal.filter(|task| judge.route(task, meter).cnots < best.route.cnots);
        let width = (self.percent(BEAM_PERCENT) / best.tries_a_width).clamp(1, MAX_WIDTH);
        let task = reversal.as_ref().unwrap_or(&best.task).clone();
        let beam = Beam::new(judge.device, task, width as usize, searcher.rng.random());
        Phase::Routing(Box::new((best, beam, reversal)))
    }

    fn begin_polishing(
        &mut self,
        plan: &Plan,
        searcher: &Searcher,
        meter: &mut Meter<'_>,
    ) -> Result<Phase, Ending> {
        if u64::from(plan.route.cnots) * 100 >= HOPELESS_PERCENT * u64::from(self.cnots) {
            return Err(Ending::Lost);
        }
        self.closing_gates = 3 * plan.route.closing_swaps();
        let (circuit, trail) = self.prove(plan).ok_or(Ending::Lost)?;
        meter.tries += ((trail.steps() - plan.trail.steps()) / STEPS_A_TRY) as u64;
        if self.library.gate_set().cost_of(&circuit).two_qubit < self.cnots.into() {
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
        trial.advance(searcher, meter, 0);
        if trial.cost().two_qubit < self.cnots.into() {
            trail.append(0..trail.len(), &trial.outcome().1);
            return Err(self.fold(trail, meter));
        }
        let is_spent = trial.is_settled() && trial.tries >= self.percent(POLISHING_PERCENT);
        match is_spent || trial.is_exhausted() || trial.steps + trail.steps() > MOST_STEPS {
            true => Err(Ending::Lost),
            false => Ok(Phase::Polishing(polishing)),
        }
    }

    /// The routed circuit of a plan, and the way to it. `None` if that is too long for a rewrite.
    fn prove(&self, plan: &Plan) -> Option<(Circuit, Trail)> {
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
            &plan.route,
        )?;
        let routed = rewrite.after().clone();
        trail.push(rewrite);
        Some((routed, trail))
    }

    fn fold(&self, trail: &Trail, meter: &mut Meter<'_>) -> Ending {
        meter.tries += (trail.steps() / STEPS_A_TRY) as u64;
        let wins = trail.fold(&self.library, &self.circuit);
        meter.proved(wins).map_or(Ending::Lost, |wins| Ending::Won {
            wins,
            closing_gates: self.is_cut.then_some(self.closing_gates),
        })
    }
}
