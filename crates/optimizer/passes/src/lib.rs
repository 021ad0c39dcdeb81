//! The first pass: a list of directed stages, each of which goes once through the tile.
//!
//! A stage hands a cheaper circuit to one of the [shared provers](regraft_provers), or else applies a few
//! lemmas of its own. Each has an [allowance] of time, which grows with what it gains.

#![allow(missing_docs, reason = "only the search uses it")]

mod align;
mod allowance;
mod bits;
mod blocks;
mod braid;
pub(crate) mod carry;
mod cz;
mod entanglers;
mod fan;
mod frames;
mod gadget;
pub(crate) mod lanes;
mod linear;
mod mirror;
mod multi_control;
mod network;
mod pair;
mod parity_checks;
mod parity_network;
mod patience;
mod peephole;
mod periods;
mod phase_folding;
mod pieces;
mod place;
pub(crate) mod rules;
mod runs;
pub mod rzz;
mod shallow;
mod share;
mod spell;
mod stack;
mod stage;
mod swaps;
mod syndrome;
pub(crate) mod toffoli;
pub mod unswap;
mod words;

use regraft_diff::graph::{Node, Port};
use regraft_tile::order::Order;
use regraft_tile::reuse::Placer;

use self::allowance::Allowance;
pub use self::rules::PassRules;
use self::stage::Notes;
pub(crate) use self::stage::{Setting, Stage, Start};

/// The gates taken between two looks at the clock.
const BATCH_GATES: usize = 256;
/// How many gates ahead of its turn a gate is loaded into the cache.
const PREFETCH_GATES: usize = 24;

/// The stages in their order, each with its name in the report. Swaps and Toffolis are taken while
/// they are whole, and what rebuilds stretches of CNOTs comes once rotations have left them.
const STAGES: &[(&str, Start)] = &[
    ("entanglers", entanglers::start),
    ("entanglers", rzz::lower_cliffords),
    ("entanglers", entanglers::shorten),
    ("entanglers", blocks::start),
    ("frames", frames::start),
    ("swaps", swaps::align),
    ("swaps", swaps::take_out),
    ("swaps", swaps::shorten),
    ("swaps", swaps::align_gadgets),
    ("parity_checks", parity_checks::start),
    ("mirrors", mirror::start),
    ("multi_controls", multi_control::start),
    ("carrying", peephole::first),
    ("stacks", stack::start),
    ("toffoli_pairs", pair::start),
    ("phase_folding", phase_folding::start),
    ("carrying", peephole::again),
    ("rzz", rzz::start),
    ("braids", runs::start),
    ("braids", braid::start),
    ("parity_networks", runs::start),
    ("parity_networks", parity_network::start),
    ("fan_outs", fan::at_leads),
    ("tours", fan::tour::start),
    ("fan_outs", fan::start),
    ("cz_merging", cz::start),
    ("known_rewrites", give_way),
    ("linear_regions", linear::start),
    ("linear_regions", swaps::take_out_again),
    ("pauli_networks", network::stretch::start),
    ("syndrome_decoding", syndrome::start),
    ("sharing", share::start),
    ("periods", periods::start),
    ("pauli_networks", network::start),
];

/// A pass is in a hurry if its tile has fewer tries than this for each gate, which the slow stages
/// after [`give_way`] could take alone.
const HURRIED_TRIES_A_GATE: u64 = 24;
/// With fewer than this it is a *sprint*, in which not even the quick stages can all come to their ends.
const SPRINT_TRIES_A_GATE: u64 = 9;
/// A pass that removes one part in this many is taken for a tile's first.
const FRESH_PART: i64 = 20;

/// Lets quicker work go first, here and on other tiles, if time is short and the tile is fresh.
fn give_way(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    at.notes.is_late = true;
    let (began, time) = at.notes.began.zip(at.notes.time)?;
    at.notes.gives_way = !at.notes.goes_first
        && time < HURRIED_TRIES_A_GATE * began.gates as u64
        && (began - at.draft.cost).two_qubit * FRESH_PART > began.two_qubit;
    None
}

/// A flag for each port of a tile.
#[derive(Default)]
struct PortSet(Vec<[bool; 2]>);

impl PortSet {
    fn has(&self, port: Port) -> bool {
        (self.0.get(port.node().index())).is_some_and(|sides| sides[port.side()])
    }

    fn at(&mut self, port: Port) -> &mut bool {
        let index = port.node().index();
        if self.0.len() <= index {
            self.0.resize(index + 1, [false; 2]);
        }
        &mut self.0[index][port.side()]
    }
}

/// How far the pass has come in one tile.
#[derive(Default)]
pub struct FirstPass {
    /// The place in [`STAGES`] of the stage under way, or else of the next.
    place: usize,
    stage: Option<(Box<dyn Stage>, Allowance)>,
    /// The gates that the stage has yet to take, last first.
    waiting: Vec<Node>,
    order: Order,
    notes: Notes,
}

impl FirstPass {
    /// For a tile that has so much `time` in tries, if that is known. A pass that `goes_first` never
    /// gives way.
    pub fn new(time: Option<u64>, is_walked: bool, goes_first: bool) -> Self {
        let mut pass = Self::default();
        (pass.notes.time, pass.notes.is_walked) = (time, is_walked);
        pass.notes.goes_first = goes_first;
        pass
    }

    /// Whether other work should come before the later stages.
    pub fn gives_way(&self) -> bool {
        self.notes.gives_way
    }

    /// Takes up the later stages after that work.
    pub fn go_on(&mut self) {
        (self.notes.gives_way, self.notes.runs) = (false, None);
    }

    /// The name of the stage that [`Self::advance`] will work on. `None` once all are done.
    pub fn name(&self) -> Option<&'static str> {
        STAGES.get(self.place).map(|stage| stage.0)
    }

    /// Whether the stage with this name is through.
    pub fn has_passed(&self, name: &str) -> bool {
        STAGES[..self.place].iter().any(|stage| stage.0 == name)
    }

    /// Takes one stage a little further.
    pub fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        self.notes.began.get_or_insert(placer.draft.cost);
        let tries = placer.meter.tries;
        let has_more = self.work(rules, placer).is_some();
        let (draft, notes) = (&*placer.draft, &mut self.notes);
        let setting = &mut Setting {
            rules,
            draft,
            notes,
        };
        let next = match self.stage.take() {
            Some((stage, mut allowance)) if has_more => {
                if allowance.spend(placer.meter.tries - tries, draft.cost) || draft.is_engaged {
                    return self.stage = Some((stage, allowance));
                }
                None
            }
            Some((stage, _)) => stage.finish(setting),
            None if rzz::rules_out(STAGES[self.place].0, draft) => None,
            None => STAGES[self.place].1(setting),
        };
        let is_late =
            self.notes.is_late || next.as_ref().is_some_and(|stage| stage.is_unrivalled());
        // A tile that has lost most of its gates has time for the rest.
        let gates = (self.notes.began).map_or(0, |it| it.gates.min(2 * draft.cost.gates)) as u64;
        let is_sprint = (self.notes.time).is_some_and(|time| time < SPRINT_TRIES_A_GATE * gates);
        let allowance = match is_sprint && next.as_ref().is_some_and(|it| it.pays_at_once()) {
            true => Allowance::in_sprint(draft.cost),
            false => Allowance::new(draft.cost, self.notes.time, is_late),
        };
        match next.filter(|stage| allowance.covers(stage.outlay())) {
            Some(stage) => {
                self.waiting = stage.gates(rules, draft, &mut || self.order.last_first(draft));
                self.stage = Some((stage, allowance));
            }
            None => self.place += 1,
        }
    }

    /// `None` once the stage is done.
    fn work(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let ((stage, _), wins) = (self.stage.as_mut()?, placer.meter.wins);
        placer.meter.tries += 1 + self.waiting.len().min(BATCH_GATES) as u64 / 16;
        for _ in 0..BATCH_GATES {
            let Some(node) = self.waiting.pop_if(|_| placer.meter.has_credit()) else {
                break;
            };
            let tile = &placer.draft.tile;
            if let Some(ahead) = self.waiting.len().checked_sub(PREFETCH_GATES) {
                tile.graph.prefetch(self.waiting[ahead]);
            }
            if tile.graph.is_live(node) {
                stage.take(rules, placer, node, &mut self.waiting);
            }
        }
        let more = match self.waiting.is_empty() && placer.meter.has_credit() {
            true => stage.advance(rules, placer),
            false => Some(()),
        };
        if placer.meter.wins != wins {
            self.notes.runs = None;
        }
        more
    }
}
