//! Searching the periods of a fresh tile once for all, as the [scout](regraft_scout::Periods) does.
//!
//! It comes before walks, which move quarter turns in and out of rotations and so hide that their
//! products repeat, and after the stages that give it a good start. A long search has a brief one before it.

mod foretaste;
mod proof;

use regraft_diff::graph::Node;
use regraft_provers::clifford::scouted::{TRIES_A_STEP, for_scout, neighbours, steps_left};
use regraft_provers::clifford::{Cast, Outline, Sort};
use regraft_scout::{Periods, Scout};
use regraft_tile::draft::Draft;
use regraft_tile::reuse::Placer;
use regraft_tile::window::cut_out;

use self::foretaste::Foretaste;
use self::proof::{MAX_GATES, Proof};
use super::PassRules;
use super::rules::QUARTER;
use super::stage::{Setting, Stage, start_if};

/// The most CNOTs of a short slice, whose proof is one rewrite. That takes up to about 110 steps for each.
/// With over two CNOTs for each rotation, products are longer and it takes twice as many.
const MAX_CNOTS: [usize; 2] = [11_000, 5_500];
/// The most gates of a long slice, and the tries of the stay that each needs if its proof is to fit.
const LONG_GATES: usize = 1_000_000;
const STAY_A_GATE: u64 = 150;
/// With fewer periods in each, landings and their proofs outgrow what instalments gain.
const PERIODS_AN_INSTALMENT: usize = 14;
/// Walks and the plain scout do as well on fewer CNOTs.
const MIN_CNOTS: usize = 100;
/// The part of the worker's stay that the search of all the tile may take.
const STAY_PART: f32 = 0.75;
/// No result shows until the search is over, so it takes at most so many steps for each CNOT.
const MOST_LENGTH: f32 = 40_000.0;
/// From so many on, a search with one part in the second number of them comes first, and is saved.
const LONG_LENGTH: u64 = 8_000;
const BRIEF_PART: u64 = 16;
/// Its slice has at most this part of the gates of a short one, since the proof from one result to the other is longer.
const BRIEF_SLICE_PART: usize = 2;
/// The fewest tries for each CNOT with which that pays for the proof.
const LEAST_TRIES: u64 = 200;
/// A tile of so many CNOTs also needs a stay of so many tries, or it might end before its first walk.
const LEAST_STAY: (i64, u64) = (1_000, 3_000_000);
/// With more CNOTs for each rotation, most are for walks and Pauli networks to cancel.
const MOST_CNOTS_A_ROTATION: usize = 5;
/// So many of a slice's rotations, one in this many, may be T gates. Walks know identities among those.
const T_PART: usize = 4;

struct Slices {
    /// Last first. The gates of each are a stretch of every qubit that they touch.
    waiting: Vec<Vec<Node>>,
    /// The CNOTs that they have, with the one in hand.
    cnots: usize,
    task: Option<Task>,
    scout: Scout,
}

enum Task {
    Searching(Box<Search>),
    Proving(Box<Proof>),
}

struct Search {
    periods: Periods,
    /// The brief search, while it is under way, and what it has placed.
    brief: Option<Periods>,
    foretaste: Option<Foretaste>,
    /// In time order.
    gates: Vec<Node>,
    /// How many of them one rewrite can take.
    short: usize,
    cnots: usize,
    /// Its share of the stay.
    share: f32,
}

impl Search {
    fn steps(cnots: usize, share: f32, draft: &Draft) -> u64 {
        (share * draft.stay as f32 / TRIES_A_STEP).min(MOST_LENGTH * cnots as f32) as u64
    }

    /// Goes on a little, and returns any work that is left on the slice. `None` if it has ended with no gain.
    fn advance(
        mut self: Box<Self>,
        rules: &PassRules,
        scout: &mut Scout,
        placer: &mut Placer<'_, '_>,
    ) -> Option<Option<Task>> {
        if let Some(brief) = &mut self.brief {
            if let Some(parts) = brief.result() {
                self.foretaste = Foretaste::place(&self.gates, parts, rules, placer);
                self.brief = None;
            } else {
                brief.hurry(steps_left(placer.draft.stay, self.cnots));
                placer.meter.tries += (brief.advance(scout) as f32 * TRIES_A_STEP) as u64;
            }
            return Some(Some(Task::Searching(self)));
        }
        let draft = &*placer.draft;
        let Some(parts) = self.periods.result() else {
            // The pace that turns time into tries is known better by now.
            self.periods
                .plan(Self::steps(self.cnots, self.share, draft));
            self.periods.hurry(steps_left(draft.stay, self.cnots));
            placer.meter.tries += (self.periods.advance(scout) as f32 * TRIES_A_STEP) as u64;
            return Some(Some(Task::Searching(self)));
        };
        let left = parts.iter().filter(|it| it.is_entangler()).count();
        let gain = self.cnots.saturating_sub(left);
        let proof = match self.foretaste {
            Some(foretaste) => foretaste.proof(&draft.tile, parts, gain),
            None if gain == 0 => return None,
            None => Some(Proof::new(&draft.tile, self.gates, parts, gain, self.short)),
        };
        Some(proof.map(|it| Task::Proving(Box::new(it))))
    }
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let (cast, draft) = (at.rules.network.as_ref()?.cast, at.draft);
    let has_time = draft.stay > LEAST_TRIES * draft.cost.two_qubit as u64
        && (draft.cost.two_qubit < LEAST_STAY.0 || draft.stay > LEAST_STAY.1);
    let is_due = has_time && !draft.routing.is_unrouted && !at.notes.is_walked && !draft.is_engaged;
    start_if(is_due, || Slices::new(draft, cast))
}

fn count(draft: &Draft, cast: Cast, gates: &[Node], sort: Sort) -> usize {
    let is_such = |&&node: &&Node| cast.sort(&draft.tile, node) == Some(sort);
    gates.iter().filter(is_such).count()
}

/// How many of such `gates` a short slice has at most.
fn short_gates(draft: &Draft, cast: Cast, gates: &[Node]) -> usize {
    let cnots = count(draft, cast, gates, Sort::Cnot);
    let is_long = cnots > 2 * count(draft, cast, gates, Sort::Rotation);
    MAX_GATES.min(MAX_CNOTS[usize::from(is_long)] * gates.len() / cnots.max(1))
}

/// Equal slices of at `most` so many gates, last first.
fn cut(gates: &[Node], most: usize) -> impl Iterator<Item = Vec<Node>> {
    let size = gates.len().div_ceil(gates.len().div_ceil(most));
    gates.chunks(size).rev().map(<[Node]>::to_vec)
}

impl Slices {
    fn new(draft: &Draft, cast: Cast) -> Self {
        let (tile, graph) = (&draft.tile, &draft.tile.graph);
        let mut nodes = Vec::from_iter(graph.nodes().filter(|&it| !graph.is_placeholder(it)));
        graph.sort(&mut nodes);
        // By the most fences on a path to them. No path between two gates of one level leaves it.
        let (mut levels, mut depths) = (
            Vec::<Vec<Node>>::new(),
            vec![0; graph.wire_count() as usize],
        );
        for node in nodes {
            let (wires, is_known) = (graph.wires(node), cast.sort(tile, node).is_some());
            let depth = wires
                .iter()
                .map(|&wire| depths[wire as usize])
                .max()
                .unwrap_or(0);
            (wires.iter()).for_each(|&wire| depths[wire as usize] = depth + usize::from(!is_known));
            levels.resize(levels.len().max(depth + 1), Vec::new());
            levels[depth].extend(is_known.then_some(node));
        }
        let (mut waiting, mut all) = (Vec::new(), 0);
        for level in levels.iter().rev() {
            let cnots = count(draft, cast, level, Sort::Cnot);
            if cnots >= MIN_CNOTS {
                let long = LONG_GATES.min((draft.stay / STAY_A_GATE) as usize);
                let long = if draft.is_coupled() { 0 } else { long };
                waiting.extend(cut(level, long.max(short_gates(draft, cast, level))));
                all += cnots;
            }
        }
        Self {
            waiting,
            cnots: all,
            task: None,
            scout: Scout::new(0),
        }
    }

    /// Begins the search of the next slice if it repeats, and else cuts it into short ones.
    fn begin_next(&mut self, cast: Cast, placer: &mut Placer<'_, '_>) -> Option<()> {
        let gates = self.waiting.pop()?;
        let cnots = count(placer.draft, cast, &gates, Sort::Cnot);
        self.task = self.begin(cast, &gates, placer).map(Task::Searching);
        let short = short_gates(placer.draft, cast, &gates);
        if self.task.is_none() && gates.len() > short {
            self.waiting.extend(cut(&gates, short));
        } else {
            self.cnots -= cnots;
        }
        Some(())
    }

    /// Begins the search of a slice, if it repeats.
    fn begin(
        &self,
        cast: Cast,
        gates: &[Node],
        placer: &mut Placer<'_, '_>,
    ) -> Option<Box<Search>> {
        let draft = &*placer.draft;
        let [cnots, rotations] =
            [Sort::Cnot, Sort::Rotation].map(|it| count(draft, cast, gates, it));
        let share =
            STAY_PART * cnots as f32 / self.cnots.max(draft.cost.two_qubit as usize / 2) as f32;
        placer.meter.tries += gates.len() as u64 / 8;
        let is_t = |node: &&Node| {
            let turns = draft.tile.graph.op(**node).angle.as_turns();
            turns.is_some_and(|turns| turns % QUARTER == QUARTER / 2)
        };
        (cnots <= MOST_CNOTS_A_ROTATION * rotations).then_some(())?;
        (T_PART * gates.iter().filter(is_t).count() <= rotations).then_some(())?;
        let circuit = cut_out(&draft.tile, gates).circuit;
        let Outline { wires, parts } = Outline::of(cast, &circuit).ok()?;
        placer.meter.tries += gates.len() as u64 / 2;
        let (parts, steps) = (
            Vec::from_iter(parts.into_iter().map(for_scout)),
            Search::steps(cnots, share, draft),
        );
        let neighbours = neighbours(draft, &circuit, gates);
        let short = short_gates(draft, cast, gates);
        let is_long =
            steps >= LONG_LENGTH * cnots as u64 && BRIEF_SLICE_PART * gates.len() <= short;
        let brief = is_long
            .then(|| Periods::new(wires, parts.clone(), neighbours.clone(), steps / BRIEF_PART));
        let periods = Periods::new(wires, parts, neighbours, steps)?;
        let may_be_long = periods.count() * short >= PERIODS_AN_INSTALMENT * gates.len();
        (gates.len() <= short || may_be_long).then_some(())?;
        Some(Box::new(Search {
            periods,
            brief: brief.flatten(),
            foretaste: None,
            gates: gates.to_vec(),
            short,
            cnots,
            share,
        }))
    }
}

impl Stage for Slices {
    fn gates(&self, _: &PassRules, _: &Draft, _: &mut dyn FnMut() -> Vec<Node>) -> Vec<Node> {
        Vec::new()
    }

    fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        // Once a slice has failed the stage ends, since the others are like it.
        let goes_on = match self.task.take() {
            None => self.begin_next(rules.network.as_ref()?.cast, placer),
            Some(Task::Searching(search)) => {
                let next = search.advance(rules, &mut self.scout, placer);
                next.map(|task| self.task = task)
            }
            Some(Task::Proving(mut proof)) => (proof.advance(rules, placer))
                .map(|()| self.task = (!proof.is_done()).then_some(Task::Proving(proof))),
        };
        placer.draft.is_engaged = self.task.is_some();
        goes_on
    }
}

#[cfg(test)]
mod tests {
    use regraft_provers::rules::ProverRules;
    use regraft_qasm::read_qasm;
    use regraft_rules::Library;
    use regraft_tile::fixture::Fixture;

    use super::*;

    #[test]
    fn slices_are_short_enough_to_prove_and_shorter_where_products_are_long() {
        let library = Library::builtin();
        let cast = ProverRules::new(&library).network.unwrap().cast;
        for (ladder, slices) in [("cx q[0],q[1];", 2), ("cx q[2],q[0]; cx q[0],q[1];", 3)] {
            let product = format!("{ladder} rz(0.1) q[1]; {ladder}");
            let gates = product.repeat(12_000 / product.matches("cx").count());
            let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[3]; {gates}");
            let input = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
            let nodes = Vec::from_iter((0..input.circuit.gates.len() as u32).map(Node));
            let draft = Fixture::new(&input.circuit, &nodes, None).draft;
            assert_eq!(Slices::new(&draft, cast).waiting.len(), slices);
        }
    }
}
