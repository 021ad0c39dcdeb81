//! Rebuilding a narrow region as a *network*, which is how sums of Pauli products are best evolved.
//!
//! A region is a list of rotations about products of Paulis, and then a Clifford operation. A network
//! is a sequence of *entanglers* that brings each product onto one wire in its turn, and never undoes
//! one for its own sake. A region without rotations is only the Clifford operation.
//!
//! Under a coupling the entanglers keep to the [device](device). A network does not see swaps, so it
//! competes with the router's result by count alone, and comes after it. See journal/device-networks.md.
//!
//! A greedy probe, and then a narrow beam in each style, tell whether a wide beam is worth its time.
//! The [proof](proof) takes some hundreds of steps for each gate, or thousands on twenty wires.
//! That outlasts a lease, and each seam costs a closing. So the tile is *engaged* until it is done,
//! and a large one that looks like a network is engaged from its first pass on. A dense
//! [stretch](stretch) of Clifford gates is rebuilt in that pass itself.

mod ahead;
mod beam;
mod building;
mod closing;
mod dense_proof;
mod device;
mod homing;
mod pauli;
mod plan;
mod program;
mod proof;
mod region;
pub(super) mod stretch;
#[cfg(test)]
mod tests;

use regraft_diff::graph::Node;
use regraft_provers::clifford::{NetworkRules, Sort};
use regraft_tile::budget::Meter;
use regraft_tile::draft::Draft;
use regraft_tile::draft::SMALL_TILE_GATES;
use regraft_tile::order::last_first;
use regraft_tile::reuse::Placer;

use self::building::Building;
use self::pauli::BLOCK;
use self::plan::{Plan, Planner, Style};
use self::region::Region;
use super::PassRules;
use super::stage::{Setting, Stage, start_if};

/// The most gates in a region, and in the start of one that a probe looks at.
const MAX_GATES: usize = 1 << 16;
const PROBE_GATES: usize = 2048;
/// The fewest CNOTs in a region. Walks do as well on smaller ones.
const MIN_CNOTS: usize = 32;

/// A small tile is thorough from the start, so its gates must have been in this many windows.
const LEAST_WEAR: i64 = 16;

/// The most entanglers for each old CNOT with which a plan is taken. While walks still gain they will take
/// more off the old gates than off a network, so it must be well ahead. That eases as the gates
/// outlast windows, and is over at this many.
const WORTHS: [f32; 2] = [0.78, 1.0];
const STALE_WEAR: f32 = 24.0;
/// A region that its width has cut short must do better still, or it would be one of many whose seams
/// walks cannot undo.
const CUT_WORTH: f32 = 0.7;
/// How many times as many entanglers as the plan a probe and a trial may need.
const PROBE_SLACK: f32 = 1.22;
const TRIAL_SLACK: f32 = 1.08;
/// On a device a wider beam gains more, so a trial has this much more slack, and a probe twice over.
const DEVICE_SLACK: f32 = 1.15;

/// A tile is engaged before walks have had their turn if a probe needs at most so many entanglers for
/// each old CNOT, and the worker can stay for so many tries for each gate.
const SCOUT_WORTH: f32 = 0.6;
const SCOUT_STAY_A_GATE: u64 = 200;

/// Such a tile's Clifford stretch is rebuilt at once if it has so many CNOTs for each pair of wires,
/// which is some six times what it needs.
const STRETCH_CNOTS_A_PAIR: usize = 2;

const TRIAL_WIDTH: usize = 4;
/// The beam of the plan itself is about as wide as so many tries allow, or this part of the stay if a
/// trial has gained already. Four times the width saves about 3% of the entanglers.
const PLAN_TRIES: u64 = 800_000;
const PLAN_PART: u64 = 16;
const PLAN_WIDTHS: [usize; 2] = [16, 512];

/// After this many failures in a row, so many gates are passed over for each try of a failed plan.
/// After each one fewer, half as many are.
const MOST_FAILURES: u32 = 5;
const SKIP_A_TRY: u64 = 8;

/// The entanglers that a beam looks at in the time of one try.
const LOOKS_A_TRY: usize = 20;
/// The work between two looks at the clock.
const SLICE_TRIES: u64 = 10_000;

/// The search of a tile for regions that gain as networks.
pub(super) struct Networks {
    /// The gates that no region has had, last first.
    waiting: Vec<Node>,
    task: Option<Task>,
    /// How many plans in a row have failed.
    failures: u32,
    /// The tries that have gone into the present one.
    tries: u64,
    /// The entanglers that an old CNOT is worth in its region.
    worth: f32,
    /// 1, or [`DEVICE_SLACK`].
    slack: f32,
}

enum Task {
    /// Goes on if the tile is ripe, and else only scouts its middle.
    Start,
    Trials(Box<Trials>),
    Planning(Box<Planner>),
    Building(Box<Building>),
}

/// Narrow searches of a region, one in each style.
struct Trials {
    region: Region,
    untried: Vec<Style>,
    planner: Planner,
    best: Option<Plan>,
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let is_due = at.rules.network.is_some() && Networks::are_due(at.draft);
    start_if(is_due, || Networks::new(at.draft))
}

impl Stage for Networks {
    fn gates(&self, _: &PassRules, _: &Draft, _: &mut dyn FnMut() -> Vec<Node>) -> Vec<Node> {
        Vec::new()
    }

    fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        self.rebuild(rules, placer)
    }
}

impl Networks {
    pub fn new(draft: &Draft) -> Self {
        let tile = &draft.tile;
        let mut waiting = last_first(&tile.graph);
        waiting.retain(|&node| !tile.graph.is_placeholder(node));
        Self {
            waiting,
            task: Some(Task::Start),
            failures: 0,
            tries: 0,
            worth: WORTHS[0],
            slack: if draft.is_coupled() {
                DEVICE_SLACK
            } else {
                1.0
            },
        }
    }

    pub fn are_due(draft: &Draft) -> bool {
        is_ripe(draft) || is_worth_a_scout(draft)
    }

    /// Does a little more, for which there must be credit. `None` once all is done.
    fn rebuild(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let rules = rules.network.as_ref()?;
        self.task = match self.task.take() {
            None if self.waiting.is_empty() => {
                placer.draft.is_engaged = false;
                return None;
            }
            Some(Task::Start) if is_ripe(placer.draft) => None,
            Some(Task::Start) if self.keep_to_clifford_stretch(rules, placer.draft) => None,
            Some(Task::Start) => {
                self.skip(self.waiting.len() / 2);
                let start = self.region(rules, placer, PROBE_GATES);
                placer.draft.is_engaged = self.probe(start, SCOUT_WORTH, placer.meter).is_ok();
                return None;
            }
            None => self.begin(rules, placer),
            Some(Task::Trials(trials)) => self.try_styles(trials, placer),
            Some(Task::Planning(mut planner)) => match self.work(&mut planner, placer.meter) {
                true => Some(Task::Planning(planner)),
                false => self.judge(planner.finish(), rules, placer.draft),
            },
            Some(Task::Building(building)) => {
                let rest = building.advance(rules, placer);
                rest.map(|building| Task::Building(Box::new(building)))
            }
        };
        Some(())
    }

    /// Leaves only the longest stretch without rotations waiting, if that is sure to lose most of its
    /// CNOTs. Walks would take far longer over it.
    fn keep_to_clifford_stretch(&mut self, rules: &NetworkRules, draft: &Draft) -> bool {
        let sort = |node: &Node| rules.cast.sort(&draft.tile, *node);
        let cnots = |nodes: &[Node]| {
            nodes
                .iter()
                .filter(|it| sort(it) == Some(Sort::Cnot))
                .count()
        };
        let stretches =
            (self.waiting).split(|node| sort(node).is_none_or(|it| it == Sort::Rotation));
        let least = STRETCH_CNOTS_A_PAIR * (draft.tile.graph.wire_count() as usize).pow(2);
        let longest = stretches.max_by_key(|nodes| nodes.len());
        let stretch = longest.filter(|nodes| cnots(nodes) >= least.max(PROBE_GATES));
        (stretch.map(<[Node]>::to_vec))
            .map(|nodes| self.waiting = nodes)
            .is_some()
    }

    /// The next region, up to so many `gates`.
    fn region(&self, rules: &NetworkRules, placer: &mut Placer<'_, '_>, gates: usize) -> Region {
        let nodes = self.waiting.iter().rev().take(gates).copied();
        let region = Region::of_first(placer.draft, rules.cast, nodes);
        placer.meter.tries += 1 + region.gates.len() as u64 / 16;
        region
    }

    /// Probes the next region, and goes on with all of it if that keeps up.
    fn begin(&mut self, rules: &NetworkRules, placer: &mut Placer<'_, '_>) -> Option<Task> {
        let start = self.region(rules, placer, PROBE_GATES);
        let gates = start.gates.len();
        if start.cnots() < MIN_CNOTS {
            self.skip(gates);
            return None;
        }
        let windows = start
            .nodes
            .iter()
            .map(|node| placer.draft.wear[node.index()] as f32);
        let staleness = (windows.sum::<f32>() / gates as f32 / STALE_WEAR).min(1.0);
        self.worth = WORTHS[0] + (WORTHS[1] - WORTHS[0]) * staleness;
        if start.wires == Region::most_wires(placer.draft)
            && gates < PROBE_GATES.min(self.waiting.len())
        {
            self.worth *= CUT_WORTH;
        }
        if let Err(plan) = self.probe(
            start,
            PROBE_SLACK * self.slack.powi(2) * self.worth,
            placer.meter,
        ) {
            return self.pass_over(&plan);
        }
        let region = self.region(rules, placer, MAX_GATES);
        let styles = Style::all(&region);
        self.next_trial(region, styles, None)
    }

    /// Probes the `start` of a region in each style, until one keeps up. If none does, gives back the
    /// plan that went furthest.
    fn probe(&mut self, start: Region, worth: f32, meter: &mut Meter<'_>) -> Result<(), Box<Plan>> {
        let mut failed = Vec::new();
        for style in Style::all(&start) {
            let plan = self.plan_greedily(start.clone(), style, worth, meter);
            if is_promising(&plan, worth) {
                return Ok(());
            }
            failed.push(plan);
        }
        let furthest = failed
            .into_iter()
            .max_by_key(|plan| plan.region.gates.len());
        Err(Box::new(furthest.expect("there is a style")))
    }

    fn plan_greedily(
        &mut self,
        start: Region,
        style: Style,
        worth: f32,
        meter: &mut Meter<'_>,
    ) -> Plan {
        let mut planner = Planner::new(start, style, 1, worth);
        while self.work(&mut planner, meter) {}
        let mut plan = planner.finish();
        if plan.region.gates.len() == PROBE_GATES && Building::can_pay(&plan) {
            // The rest of the region will share the cost of the closing.
            plan.spread_closing(PROBE_GATES as f32 / self.waiting.len().min(MAX_GATES) as f32);
        }
        plan
    }

    /// Starts on one of the styles that are `untried`.
    fn next_trial(
        &self,
        region: Region,
        mut untried: Vec<Style>,
        best: Option<Plan>,
    ) -> Option<Task> {
        let worth = PROBE_SLACK * self.slack * self.worth;
        Some(Task::Trials(Box::new(Trials {
            planner: Planner::new(region.clone(), untried.pop()?, TRIAL_WIDTH, worth),
            region,
            untried,
            best,
        })))
    }

    /// Goes on with the trials. After the last, it plans the best one's region with a wide beam.
    fn try_styles(&mut self, mut trials: Box<Trials>, placer: &mut Placer<'_, '_>) -> Option<Task> {
        if self.work(&mut trials.planner, placer.meter) {
            return Some(Task::Trials(trials));
        }
        let worth = TRIAL_SLACK * self.slack * self.worth;
        let plans = trials.best.into_iter().chain([trials.planner.finish()]);
        let best = plans.max_by(|a, b| a.merit(worth).total_cmp(&b.merit(worth)))?;
        if !trials.untried.is_empty() {
            return self.next_trial(trials.region, trials.untried, Some(best));
        } else if !is_promising(&best, worth) {
            return self.pass_over(&best);
        }
        placer.draft.is_engaged = true;
        let spare =
            u64::from(is_promising(&best, self.slack * self.worth)) * placer.draft.stay / PLAN_PART;
        let tries = PLAN_TRIES.max(spare) as usize;
        let width = tries * LOOKS_A_TRY / best.looks.max(1);
        let width = width.clamp(PLAN_WIDTHS[0], PLAN_WIDTHS[1]);
        Some(Task::Planning(Box::new(best.again(width))))
    }

    /// Begins the proof of a plan if it gains enough.
    fn judge(&mut self, plan: Plan, rules: &NetworkRules, draft: &Draft) -> Option<Task> {
        if !is_promising(&plan, self.worth) {
            return self.pass_over(&plan);
        }
        self.skip(plan.region.gates.len());
        (self.failures, self.tries) = (0, 0);
        Some(Task::Building(Box::new(Building::new(
            plan,
            rules,
            &draft.library,
        )?)))
    }

    /// Goes on with a plan for a slice of time. Returns whether there may be more to do.
    fn work(&mut self, planner: &mut Planner, meter: &mut Meter<'_>) -> bool {
        let tries = plan_a_slice(planner);
        meter.tries += tries;
        self.tries += tries;
        tries >= SLICE_TRIES
    }

    /// Passes over the region of a plan that has failed, and over more after each failure in a row.
    fn pass_over(&mut self, plan: &Plan) -> Option<Task> {
        self.failures = MOST_FAILURES.min(self.failures + 1);
        let more =
            (std::mem::take(&mut self.tries) * SKIP_A_TRY) >> (MOST_FAILURES - self.failures);
        self.skip(plan.region.gates.len() + more as usize);
        None
    }

    /// Passes over so many gates, and at least one.
    fn skip(&mut self, gates: usize) {
        let rest = self.waiting.len().saturating_sub(gates.max(1));
        self.waiting.truncate(rest);
    }
}

/// Goes on with a plan, and returns the tries that this took. They are under [`SLICE_TRIES`] once it is whole.
fn plan_a_slice(planner: &mut Planner) -> u64 {
    let mut tries = 0;
    while tries < SLICE_TRIES
        && let Some(looks) = planner.advance()
    {
        tries += (2 + looks / LOOKS_A_TRY) as u64;
    }
    tries
}

/// Whether walks have had a turn at the tile. They take most of what is easy far more cheaply, and
/// a plan is only as good as what it beats.
fn is_ripe(draft: &Draft) -> bool {
    let gates = draft.cost.gates;
    draft.is_thorough
        && draft.has_slowed
        && (gates >= SMALL_TILE_GATES || wear(draft) as i64 >= LEAST_WEAR * gates)
}

/// Whether the tile could become one network, and would be cut into many before it is ripe.
fn is_worth_a_scout(draft: &Draft) -> bool {
    let gates = draft.cost.gates as u64;
    !draft.is_engaged
        && !draft.is_coupled()
        && draft.tile.graph.wire_count() as usize <= BLOCK
        && (2 * PROBE_GATES as u64..draft.stay / SCOUT_STAY_A_GATE).contains(&gates)
}

/// How many windows the tile's gates have been in, in all.
fn wear(draft: &Draft) -> usize {
    draft.wear.iter().map(|&windows| windows as usize).sum()
}

fn is_promising(plan: &Plan, worth: f32) -> bool {
    plan.region.cnots() >= MIN_CNOTS && Building::can_pay(plan) && plan.lead(worth) > 0.0
}
