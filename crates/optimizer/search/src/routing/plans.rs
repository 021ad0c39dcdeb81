//! Rival ways to optimise an unrouted region, each judged by what it costs once routed.
//!
//! The whole search removes most, but may join qubits that are far apart. So it races a search that
//! keeps to the pairs which interact already, the circuit as it was given, and
//! [ladders]. A narrow beam routes each of them as it goes, and a wide one the best at the end. Where there is time, a route is judged
//! by its [rehearsal](super::rehearsal).

use std::sync::Arc;

use rand::RngExt;
use regraft_circuit::{Circuit, Coupling};
use regraft_provers::STEPS_A_TRY;
use regraft_route::{Beam, Device, Kinds, Refinement, Rerouting, Route, Site, Task, Unrouted};
use regraft_tile::backlog::Trail;
use regraft_tile::budget::Meter;

use super::entry::{Entry, Plan, Routed};
use super::ladders;
use super::rehearsal::parts_of;
use super::room::Room;
use crate::Searcher;
use crate::search::Trial;

/// The swaps that a beam weighs in the time of one try.
pub(super) const WORK_A_TRY: u64 = 3;
/// The work of a beam between two looks at the clock.
pub(super) const SLICE_WORK: u64 = 20_000;
/// Each rival gets one part in this many of their tries before the slower is dropped.
const HEAT_PART: u64 = 6;
/// The free search is dropped only if its routed cost is this many percent of the other's. It is
/// the one that may yet find much more.
const HOPELESS_PERCENT: u32 = 106;
/// A rival that is rebuilding a network may overrun its tries by this factor.
const OVERRUN: u64 = 3;
/// Judging a plan takes about one part in this many of the rivals' tries, at a width within these bounds.
const JUDGING_PART: u64 = 30;
const JUDGING_WIDTHS: [u64; 2] = [2, 64];
/// Roughly the tries for each gate and unit of width.
const JUDGING_TRIES_A_GATE: u64 = 4;
/// The share of the beam's tries that refining its route gets instead.
const REFINING_PERCENT: u64 = 45;
/// The most work that refining a route gets for each move.
const MOST_REFINING_A_MOVE: u64 = 30_000;

struct Rival {
    trial: Trial,
    /// The tries at which it is next judged.
    due: u64,
    has_ended: bool,
    /// Its CNOTs when it was last judged, and the fewest that it has been routed with.
    judged: i64,
    routed: u32,
}

/// What the plans of a region may take.
#[derive(Clone, Copy)]
pub(super) struct Allowance {
    /// The tries of all rivals together, and those of the last beam.
    pub rival_tries: u64,
    pub beam_tries: u64,
    /// Those of rehearsing a route of a narrow beam and one of a wide beam, or else none.
    pub rehearsal_tries: Option<[u64; 2]>,
    /// The steps of one rival.
    pub steps: usize,
    /// Whether no region follows to take the closing swaps out. Only then may the route be found
    /// backwards, which puts them at the start.
    pub is_last: bool,
    /// See [`Standing`](super::Standing).
    pub is_compiled: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Round {
    Ladders,
    /// Both rivals run.
    Heat,
    /// The rival at this place runs alone.
    Final(usize),
    Backwards,
    Wide,
    Refining,
    Over,
}

pub(super) struct Plans {
    pub device: Arc<Device>,
    kinds: Kinds,
    goals: Vec<Site>,
    allowance: Allowance,
    judging_width: u64,
    round: Round,
    /// The local search, and the free one.
    rivals: Vec<Rival>,
    /// The one under way, and whose plan it has.
    entry: Option<(Entry, Option<usize>)>,
    /// Of the best route, with the work that is left for it.
    refinement: Option<(Refinement, u64)>,
    /// In place of all rounds, if the region keeps its own plan.
    rerouting: Option<Rerouting>,
    pub best: Option<Routed>,
}

/// Takes a rerouting a slice further, and returns its route once that is final. It may have to `hurry` to an end
/// within so many tries.
pub(super) fn reroute<'a>(
    rerouting: &'a mut Rerouting,
    hurry: Option<u64>,
    meter: &mut Meter<'_>,
) -> Option<&'a Route> {
    hurry.inspect(|tries| rerouting.hurry(WORK_A_TRY * tries));
    let mut work = 0;
    while work < SLICE_WORK && rerouting.result().is_none() {
        work += rerouting.advance();
    }
    meter.tries += 1 + work / WORK_A_TRY;
    rerouting.result()
}

impl Plans {
    pub fn new(
        device: Device,
        kinds: Kinds,
        region: &Unrouted,
        allowance: Allowance,
        searcher: &mut Searcher,
    ) -> Self {
        let circuit = &region.circuit;
        let width = allowance.rival_tries
            / JUDGING_PART
            / (1 + JUDGING_TRIES_A_GATE * circuit.gates.len() as u64);
        let rival = |pairs: Option<Arc<Coupling>>| {
            let trial =
                Trial::new(searcher, circuit.clone(), pairs).unrouted(allowance.is_compiled);
            Rival {
                judged: trial.cost().two_qubit,
                trial,
                due: 0,
                has_ended: false,
                routed: u32::MAX,
            }
        };
        let mut this = Self {
            rivals: [Some(Arc::new(Coupling::of_circuit(circuit))), None]
                .map(rival)
                .into(),
            device: Arc::new(device),
            kinds,
            goals: region.goals.clone(),
            allowance,
            judging_width: width.clamp(JUDGING_WIDTHS[0], JUDGING_WIDTHS[1]),
            round: Round::Ladders,
            entry: None,
            refinement: None,
            rerouting: None,
            best: None,
        };
        this.judge(
            (circuit.clone(), Trail::empty(circuit.gates.len())),
            None,
            searcher,
        );
        this
    }

    /// Keeps the region's own gates, and gives the beam's tries to [`Rerouting`] them. `None` if it has no route.
    pub fn rerouting(
        device: Device,
        kinds: Kinds,
        (region, margin): (&Unrouted, f32),
        allowance: Allowance,
        searcher: &mut Searcher,
    ) -> Option<Self> {
        let (device, circuit) = (Arc::new(device), &region.circuit);
        // Swaps that came to light once the others had gone would be missing from its route.
        let task = Arc::new(Task::new(circuit, kinds, region.goals.clone()));
        let plan = Arc::new(Plan {
            unrouted: Unrouted::plain(circuit, &region.goals),
            task,
            circuit: circuit.clone(),
            trail: Trail::empty(circuit.gates.len()),
        });
        let route = region.route(&plan.task, &device)?;
        let rerouting = Rerouting::new(
            device.clone(),
            plan.task.clone(),
            (route.clone(), margin),
            WORK_A_TRY * allowance.beam_tries,
            searcher.rng.random(),
        );
        Some(Self {
            device,
            kinds,
            goals: region.goals.clone(),
            allowance,
            judging_width: JUDGING_WIDTHS[0],
            round: Round::Over,
            rivals: Vec::new(),
            entry: None,
            refinement: None,
            rerouting: Some(rerouting),
            best: Some(Routed {
                plan,
                route,
                rehearsed: None,
                penalty: 0,
                is_wide: true,
                is_backwards: false,
                tries_a_width: 1,
            }),
        })
    }

    /// Does a little more. `None` once the best is final.
    pub fn advance(
        &mut self,
        room: Option<&Room>,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) -> Option<()> {
        if let Some(rerouting) = &mut self.rerouting {
            if let Some(route) = reroute(rerouting, None, meter) {
                self.best.as_mut()?.route = route.clone();
                self.rerouting = None;
            }
            return Some(());
        }
        if let Some((mut entry, rival)) = self.entry.take() {
            match entry.advance(room, searcher, meter) {
                Some(routed) => self.rank(routed, rival),
                None => self.entry = Some((entry, rival)),
            }
            return Some(());
        }
        let (tries, heat) = (
            self.allowance.rival_tries,
            self.allowance.rival_tries / HEAT_PART,
        );
        match self.round {
            Round::Ladders => {
                self.round = Round::Heat;
                self.judge_ladders(searcher, meter);
            }
            Round::Heat => match self
                .rivals
                .iter()
                .position(|it| !it.has_ended && it.due <= heat)
            {
                Some(at) => self.run(at, heat, searcher, meter),
                None => {
                    let [local, free] = [0, 1].map(|at| u64::from(self.rivals[at].routed));
                    let is_hopeless = 100 * free >= u64::from(HOPELESS_PERCENT) * local;
                    self.round = Round::Final(usize::from(!is_hopeless));
                }
            },
            Round::Final(at) => {
                let goal = tries.saturating_sub(self.rivals[1 - at].trial.tries);
                match self.rivals[at].has_ended
                    || self.rivals[at].due > goal && self.rivals[at].trial.tries >= goal
                {
                    true => (self.round, self.rivals) = (Round::Backwards, Vec::new()),
                    false => self.run(at, goal, searcher, meter),
                }
            }
            Round::Backwards => {
                let plan = self.best.as_ref()?.plan.clone();
                if self.allowance.is_last {
                    self.entry = Some((self.enter(plan, None, true, searcher), None));
                }
                self.round = Round::Wide;
            }
            Round::Wide => {
                let best = self.best.as_ref()?;
                let tries = self.allowance.beam_tries * (100 - REFINING_PERCENT) / 100;
                let width = (tries / best.tries_a_width).clamp(1, Beam::MAX_WIDTH);
                let entry = self.enter(best.plan.clone(), Some(width), best.is_backwards, searcher);
                (self.entry, self.round) = (Some((entry, None)), Round::Refining);
            }
            Round::Refining => self.refine(searcher, meter)?,
            Round::Over => return None,
        }
        Some(())
    }

    /// Makes the best route final, if there is one, within so many `tries`. A wide beam that is under way is lost.
    pub fn hurry(&mut self, tries: u64) {
        (self.rerouting.iter_mut()).for_each(|it| it.hurry(WORK_A_TRY * tries));
        if let Some(best) = &mut self.best {
            if let Some((refinement, _)) = self.refinement.take() {
                best.route = refinement.route();
            }
            (self.entry, self.round) = (None, Round::Over);
        }
    }

    /// Refines the best route for a slice.
    fn refine(&mut self, searcher: &mut Searcher, meter: &mut Meter<'_>) -> Option<()> {
        let (
            best,
            Allowance {
                beam_tries,
                is_last,
                ..
            },
        ) = (self.best.as_mut()?, self.allowance);
        let (refinement, left) = self.refinement.get_or_insert_with(|| {
            let (device, task) = (self.device.clone(), best.plan.task.clone());
            let work = WORK_A_TRY * beam_tries * REFINING_PERCENT / 100;
            let most = MOST_REFINING_A_MOVE * best.route.moves.len() as u64;
            let mut refinement =
                Refinement::new(device, task, &best.route, is_last, searcher.rng.random());
            refinement.plan_for(work.min(most));
            (refinement, work.min(most))
        });
        let mut work = 0;
        while work < SLICE_WORK.min(*left) {
            work += refinement.advance();
        }
        meter.tries += 1 + work / WORK_A_TRY;
        *left = left.saturating_sub(work);
        if *left == 0 {
            (best.route, self.round) = (refinement.route(), Round::Over);
        }
        Some(())
    }

    /// Takes a rival a little further towards `goal` tries, and has it judged when that is due.
    fn run(&mut self, at: usize, goal: u64, searcher: &mut Searcher, meter: &mut Meter<'_>) {
        let (
            rival,
            Allowance {
                rival_tries, steps, ..
            },
        ) = (&mut self.rivals[at], self.allowance);
        let trial = &mut rival.trial;
        let overtime = (OVERRUN * rival_tries).saturating_sub(trial.tries);
        trial.advance(
            searcher,
            meter,
            [goal.saturating_sub(trial.tries), overtime],
        );
        rival.has_ended =
            trial.steps > steps * 5 / 6 || trial.is_exhausted() || trial.is_stranded(overtime);
        let is_due = trial.is_settled() && trial.tries >= rival.due.min(goal);
        if !rival.has_ended && !is_due {
            return;
        }
        rival.due = (3 * trial.tries).max(rival_tries / HEAT_PART / 2);
        if trial.tries < goal {
            rival.due = rival.due.min(goal);
        }
        if trial.steps < steps && trial.cost().two_qubit < rival.judged {
            rival.judged = trial.cost().two_qubit;
            meter.tries += trial.cost().gates as u64;
            let outcome = trial.outcome();
            self.judge(outcome, Some(at), searcher);
        }
    }

    /// `None` if the circuit as it was given has no such plan.
    fn judge_ladders(&mut self, searcher: &mut Searcher, meter: &mut Meter<'_>) -> Option<()> {
        let circuit = &self.best.as_ref()?.plan.circuit;
        meter.tries += circuit.gates.len() as u64;
        let cast = searcher.cast()?;
        let plan = |it: &Circuit| ladders::plan(&parts_of(cast, it)?, &self.device, &self.goals);
        plan(circuit)?;
        // A qubit's own rotations go to the ends of the cascade, and each would take a long proof.
        let mut trial = Trial::new(searcher, circuit.clone(), None).unrouted(false);
        while !trial.has_merged_rotations() {
            (trial.tries < self.allowance.rival_tries / HEAT_PART && !meter.is_late())
                .then_some(())?;
            trial.advance(searcher, meter, [0; 2]);
        }
        let parts = plan(&trial.outcome().0)?;
        let steps = self
            .allowance
            .steps
            .min(STEPS_A_TRY * self.allowance.rival_tries as usize);
        trial.replan(parts, steps.saturating_sub(trial.steps), searcher, meter)?;
        self.judge(trial.outcome(), None, searcher);
        Some(())
    }

    fn judge(
        &mut self,
        (circuit, trail): (Circuit, Trail),
        rival: Option<usize>,
        searcher: &mut Searcher,
    ) {
        let unrouted = Unrouted::before(&circuit, &self.goals, self.kinds.cnot);
        let task = Arc::new(Task::new(
            &unrouted.circuit,
            self.kinds,
            unrouted.goals.clone(),
        ));
        let plan = Arc::new(Plan {
            circuit,
            trail,
            unrouted,
            task,
        });
        self.entry = Some((self.enter(plan, None, false, searcher), rival));
    }

    /// One with a narrow beam, unless it has a `width`.
    fn enter(
        &self,
        plan: Arc<Plan>,
        width: Option<u64>,
        is_backwards: bool,
        searcher: &mut Searcher,
    ) -> Entry {
        let routed = Routed {
            plan,
            route: Default::default(),
            rehearsed: None,
            penalty: 0,
            is_wide: width.is_some(),
            is_backwards,
            tries_a_width: 1,
        };
        let width = width.unwrap_or(self.judging_width);
        Entry::new(
            routed,
            self.device.clone(),
            width,
            self.allowance,
            searcher.rng.random(),
        )
    }

    /// Takes in the route of a plan, which is that of a `rival` or of none.
    fn rank(&mut self, routed: Routed, rival: Option<usize>) {
        // The circuit as it was given is where both rivals start.
        let owners = (0..)
            .zip(&mut self.rivals)
            .filter(|(at, _)| rival.is_none_or(|it| it == *at));
        owners.for_each(|(_, rival)| rival.routed = rival.routed.min(routed.score()));
        if self
            .best
            .as_ref()
            .is_none_or(|it| routed.score() < it.score())
        {
            self.best = Some(routed);
        }
    }
}
