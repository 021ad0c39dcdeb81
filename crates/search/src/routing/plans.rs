//! Rival ways to optimise an unrouted region, each judged by what it costs once routed.
//!
//! The whole search removes most, but may join qubits that are far apart. So it races a search that
//! keeps to the pairs which interact already, and the circuit as it was given.

use std::sync::Arc;

use regraft_circuit::{Circuit, Coupling};
use regraft_diff::MAX_REWRITE_STEPS;
use regraft_route::{Beam, Device, Kinds, Route, Site, Task, Unrouted};

use crate::Searcher;
use crate::backlog::Trail;
use crate::budget::Meter;
use crate::search::Trial;

/// The swaps that a beam weighs in the time of one try.
pub(super) const WORK_A_TRY: u64 = 3;
/// The work of a beam between two looks at the clock.
pub(super) const SLICE_WORK: u64 = 20_000;
/// A rival ends with this many steps, and is of no use with the second number. The rest of a
/// rewrite's steps go to unrouting, routing and polishing.
const MOST_STEPS: [usize; 2] = [MAX_REWRITE_STEPS * 5 / 8, MAX_REWRITE_STEPS * 3 / 4];
/// Each rival gets one part in this many of the tries before the slower is dropped.
const HEAT_PART: u64 = 6;
/// The free search is dropped only if its routed cost is this many percent of the other's. It is
/// the one that may yet find much more.
const HOPELESS_PERCENT: u32 = 106;
/// A rival that is rebuilding a network may overrun its tries by this factor.
const OVERRUN: u64 = 4;
/// Judging a plan takes about one part in this many of the tries, at a width within these bounds.
const JUDGING_PART: u64 = 30;
const JUDGING_WIDTHS: [u64; 2] = [2, 64];
/// Roughly the tries for each gate and unit of width.
const JUDGING_TRIES_A_GATE: u64 = 4;

/// An unrouted circuit that is equal to the region's, and a route for it.
pub(super) struct Plan {
    pub circuit: Circuit,
    /// The way to it from the unrouted region.
    pub trail: Trail,
    /// The same circuit without any swaps that it has gained.
    pub unrouted: Unrouted,
    pub task: Arc<Task>,
    pub route: Route,
    /// What a beam takes for each unit of its width.
    pub tries_a_width: u64,
}

struct Rival {
    trial: Trial,
    /// The tries at which it is next judged.
    due: u64,
    /// Its CNOTs when it was last judged, and the fewest that it has been routed with.
    judged: i64,
    routed: u32,
}

/// What plans are routed on.
pub(super) struct Judge {
    pub device: Arc<Device>,
    kinds: Kinds,
    goals: Vec<Site>,
    pub width: usize,
}

impl Judge {
    fn plan(&self, (circuit, trail): (Circuit, Trail), meter: &mut Meter<'_>) -> Plan {
        let unrouted = Unrouted::before(&circuit, &self.goals, self.kinds.cnot);
        let task = Arc::new(Task::new(
            &unrouted.circuit,
            self.kinds,
            unrouted.goals.clone(),
        ));
        meter.tries += circuit.gates.len() as u64;
        let tries = meter.tries;
        let route = self.route(&task, meter);
        let tries_a_width = 1 + (meter.tries - tries) / self.width as u64;
        Plan {
            circuit,
            trail,
            unrouted,
            task,
            route,
            tries_a_width,
        }
    }

    pub fn route(&self, task: &Arc<Task>, meter: &mut Meter<'_>) -> Route {
        let mut beam = Beam::new(self.device.clone(), task.clone(), self.width, 0);
        std::iter::repeat_with(|| run(&mut beam, meter))
            .flatten()
            .next()
            .unwrap_or_default()
    }
}

/// Lets a beam work for a slice, and returns its route if it gets to the end.
pub(super) fn run(beam: &mut Beam, meter: &mut Meter<'_>) -> Option<Route> {
    let (before, mut route) = (beam.work(), None);
    while route.is_none() && beam.work() - before < SLICE_WORK {
        route = beam.advance();
    }
    meter.tries += 1 + (beam.work() - before) / WORK_A_TRY;
    route
}

pub(super) struct Plans {
    pub judge: Judge,
    pub best: Plan,
    /// The local search, and the free one.
    rivals: Vec<Rival>,
    /// The tries that they may have together, and the part of those that dropped ones have had.
    tries: u64,
    dropped: u64,
}

impl Plans {
    pub fn new(
        (device, kinds): (Arc<Device>, Kinds),
        region: &Unrouted,
        tries: u64,
        searcher: &Searcher,
        meter: &mut Meter<'_>,
    ) -> Self {
        let (circuit, goals) = (&region.circuit, region.goals.clone());
        let width = tries / JUDGING_PART / (1 + JUDGING_TRIES_A_GATE * circuit.gates.len() as u64);
        let width = width.clamp(JUDGING_WIDTHS[0], JUDGING_WIDTHS[1]) as usize;
        let judge = Judge {
            device,
            kinds,
            goals,
            width,
        };
        let best = judge.plan((circuit.clone(), Trail::empty(circuit.gates.len())), meter);
        let rival = |pairs: Option<Arc<Coupling>>| Rival {
            trial: Trial::new(searcher, circuit.clone(), pairs),
            due: 0,
            judged: best.task.cnots().into(),
            routed: best.route.cnots,
        };
        Self {
            rivals: [Some(Arc::new(Coupling::of_circuit(circuit))), None]
                .map(rival)
                .into(),
            judge,
            best,
            tries,
            dropped: 0,
        }
    }

    /// Takes one rival a little further. `None` once all have ended.
    pub fn advance(&mut self, searcher: &mut Searcher, meter: &mut Meter<'_>) -> Option<()> {
        let (heat, is_alone) = (self.tries / HEAT_PART, self.rivals.len() == 1);
        let goal = if is_alone {
            self.tries.saturating_sub(self.dropped)
        } else {
            heat
        };
        let is_running = |rival: &Rival| is_alone || rival.due <= heat;
        let Some(at) = self.rivals.iter().position(is_running) else {
            let [local, free] = &self.rivals[..] else {
                return None;
            };
            let is_hopeless = 100 * free.routed >= HOPELESS_PERCENT * local.routed;
            self.dropped += self.rivals.remove(usize::from(is_hopeless)).trial.tries;
            return Some(());
        };
        let rival = &mut self.rivals[at];
        let trial = &mut rival.trial;
        let stay = (OVERRUN * self.tries).saturating_sub(trial.tries);
        trial.advance(searcher, meter, stay);
        let has_ended =
            trial.steps > MOST_STEPS[0] || trial.is_exhausted() || trial.is_stranded(stay);
        let is_due = trial.is_settled() && trial.tries >= rival.due.min(goal);
        if !has_ended && !is_due {
            return Some(());
        }
        rival.due = (3 * trial.tries).max(heat / 2);
        if trial.tries < goal {
            rival.due = rival.due.min(goal);
        }
        let cnots = trial.cost().two_qubit;
        if trial.steps < MOST_STEPS[1] && cnots < rival.judged {
            let plan = self.judge.plan(trial.outcome(), meter);
            (rival.judged, rival.routed) = (cnots, rival.routed.min(plan.route.cnots));
            if plan.route.cnots < self.best.route.cnots {
                self.best = plan;
            }
        }
        if has_ended || is_alone && trial.tries >= goal {
            self.dropped += self.rivals.remove(at).trial.tries;
        }
        Some(())
    }
}
