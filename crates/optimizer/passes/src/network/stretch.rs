//! Rebuilding the parts of a tile that scramble its wires with few rotations, as a random Clifford circuit does.
//!
//! Walks do next to nothing there, so this comes before them. A stretch is planned like any network,
//! but with its rotations in their order, and proved through a [grid](regraft_provers::clifford::Grid).

use std::ops::Range;

use regraft_diff::graph::Node;
use regraft_provers::clifford::{Cast, NetworkRules, Sort};
use regraft_tile::draft::Draft;
use regraft_tile::order::last_first;
use regraft_tile::reuse::Placer;

use super::building::Building;
use super::pauli::MAX_WIRES;
use super::plan::{Plan, Planner, Style};
use super::region::Region;
use super::{
    LOOKS_A_TRY, PLAN_TRIES, PLAN_WIDTHS, SLICE_TRIES, TRIAL_SLACK, is_promising, is_ripe,
    plan_a_slice,
};
use crate::PassRules;
use crate::stage::{Setting, Stage, start_if};

/// In a scrambled frame a rotation needs an entangler for each so many wires or more, and the closing one
/// for each so many ordered pairs of them.
const WIRES_AN_ENTANGLER: usize = 4;
/// The most entanglers for each old CNOT with which a plan is taken. Walks would remove about a twentieth.
const WORTH: f32 = 0.92;
/// The beam has this part of the stretch's time that its proof leaves.
const PLAN_PART: u64 = 4;
/// The tries that a proof may take if the worker has promised no stay.
const UNPROMISED_TRIES: u64 = 2_000_000;

struct Stretches {
    /// Runs of gates that may hold one, each last first.
    waiting: Vec<Vec<Node>>,
    task: Option<Task>,
    was_engaged: bool,
}

enum Task {
    /// A greedy plan, which tells whether a beam is worth its time.
    Probing(Box<Planner>),
    Planning(Box<Planner>),
    Building(Box<Building>),
}

pub(crate) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let (draft, graph) = (at.draft, &at.draft.tile.graph);
    let is_due = (!at.notes.is_walked || is_ripe(draft))
        && at.is_free()
        && graph.wire_count() as usize <= 2 * MAX_WIRES
        && draft.library.has_stage("dense_cliffords");
    start_if(is_due, || {
        let mut nodes = last_first(graph);
        nodes.retain(|&node| !graph.is_placeholder(node));
        Stretches {
            waiting: vec![nodes],
            task: None,
            was_engaged: draft.is_engaged,
        }
    })
}

impl Stage for Stretches {
    fn gates(&self, _: &PassRules, _: &Draft, _: &mut dyn FnMut() -> Vec<Node>) -> Vec<Node> {
        Vec::new()
    }

    fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let rules = rules.network.as_ref()?;
        if let Some(Task::Probing(planner) | Task::Planning(planner)) = &mut self.task {
            let tries = plan_a_slice(planner);
            placer.meter.tries += tries;
            if tries >= SLICE_TRIES {
                return Some(());
            }
        }
        self.task = match self.task.take() {
            None => {
                let nodes = self.waiting.pop()?;
                self.begin(rules.cast, nodes, placer)
            }
            Some(Task::Probing(planner)) => widen(planner.finish(), rules, placer.draft),
            Some(Task::Planning(planner)) => build(planner.finish(), rules, placer.draft),
            Some(Task::Building(building)) => {
                (building.advance(rules, placer)).map(|rest| Task::Building(Box::new(rest)))
            }
        };
        placer.draft.is_engaged = self.was_engaged || self.task.is_some();
        Some(())
    }
}

impl Stretches {
    /// Begins on the best stretch of `nodes` if it is [dense](Region::is_dense), and lets what is around that wait.
    fn begin(&mut self, cast: Cast, nodes: Vec<Node>, placer: &mut Placer<'_, '_>) -> Option<Task> {
        let draft = &*placer.draft;
        placer.meter.tries += nodes.len() as u64 / 32;
        let (lead, range) = best_stretch(draft, cast, &nodes);
        let gates = nodes[range.clone()].iter().rev().copied();
        let mut region = Region::within(draft, cast, gates, MAX_WIRES);
        (lead * WIRES_AN_ENTANGLER >= region.wires.pow(2) && region.is_dense()).then_some(())?;
        (self.waiting).extend([&nodes[..range.start], &nodes[range.end..]].map(<[Node]>::to_vec));
        // A part of a deep one pays too.
        while spare_tries(draft, &region, region.wires.pow(2) / 2).is_none() {
            region.truncate(region.gates.len() * 3 / 4);
            (2 * region.cnots() > region.wires.pow(2)).then_some(())?;
        }
        Some(Task::Probing(
            Planner::whole(region, Style::DENSE, 1).into(),
        ))
    }
}

/// The tries that the proof of so many `entanglers` for a `region` would leave. `None` if there is no time for it.
fn spare_tries(draft: &Draft, region: &Region, entanglers: usize) -> Option<u64> {
    let time = Some(draft.stay).filter(|&stay| stay > 0);
    (time.unwrap_or(UNPROMISED_TRIES)).checked_sub(Building::dense_tries(region, entanglers))
}

/// Plans a probe's region again if it is promising, with as wide a beam as there is time for.
fn widen(probe: Plan, rules: &NetworkRules, draft: &Draft) -> Option<Task> {
    is_promising(&probe, TRIAL_SLACK * WORTH).then_some(())?;
    // A proof that is cut off gains nothing, so it keeps half as much time again.
    let margin = Building::dense_tries(&probe.region, probe.entanglers());
    let spare = spare_tries(draft, &probe.region, probe.entanglers())?;
    let spare = spare.saturating_sub(margin / 2).max(spare / 8) / PLAN_PART;
    let share = spare / draft.cost.two_qubit.max(1) as u64 * probe.region.cnots() as u64;
    let width = (share.max(PLAN_TRIES) as usize / probe.looks.div_ceil(LOOKS_A_TRY).max(1))
        .min(PLAN_WIDTHS[1]);
    match width {
        0 | 1 => build(probe, rules, draft),
        _ => Some(Task::Planning(probe.again(width).into())),
    }
}

fn build(plan: Plan, rules: &NetworkRules, draft: &Draft) -> Option<Task> {
    spare_tries(draft, &plan.region, plan.entanglers()).filter(|_| is_promising(&plan, WORTH))?;
    Some(Task::Building(
        Building::new(plan, rules, &draft.library)?.into(),
    ))
}

/// The most CNOTs that any stretch of `nodes` has beyond what its rotations need, and where that is.
fn best_stretch(draft: &Draft, cast: Cast, nodes: &[Node]) -> (usize, Range<usize>) {
    let wires = (draft.tile.graph.wire_count() as usize).min(MAX_WIRES);
    let toll = wires.div_ceil(WIRES_AN_ENTANGLER);
    let (mut best, mut lead, mut start) = ((0, 0..0), 0usize, 0);
    for (at, &node) in nodes.iter().enumerate() {
        let next = match cast.sort(&draft.tile, node) {
            Some(Sort::Rotation) => lead.checked_sub(toll),
            sort => sort.map(|sort| lead + usize::from(sort == Sort::Cnot)),
        };
        (lead, start) = next.map_or((0, at + 1), |lead| (lead, start));
        if lead > best.0 {
            best = (lead, start..at + 1);
        }
    }
    best
}
