//! The first pass: a list of directed stages, each of which goes once through the tile.
//!
//! A stage either writes its own steps, or hands a [`Proposal`](crate::prover::Proposal) to the
//! shared prover.

mod align;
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
mod network;
mod pair;
mod parity_network;
mod patience;
mod peephole;
mod phase_folding;
mod pieces;
mod place;
pub(crate) mod rules;
mod runs;
pub(crate) mod script;
mod sets;
mod shallow;
mod share;
mod spell;
mod stack;
mod stage;
mod swaps;
mod syndrome;
pub(crate) mod toffoli;
mod words;

use regraft_diff::graph::{Node, Port};

pub(crate) use self::rules::PassRules;
use self::stage::Notes;
pub(crate) use self::stage::{Setting, Stage, Start};
use crate::order::last_first;
use crate::reuse::Placer;

/// The gates taken between two looks at the clock.
const BATCH_GATES: usize = 256;

/// The stages in their order, each with its name in the report. Swaps and Toffolis are taken while
/// they are whole, and what rebuilds stretches of CNOTs comes once rotations have left them.
const STAGES: &[(&str, Start)] = &[
    ("entanglers", entanglers::start),
    ("entanglers", entanglers::shorten),
    ("entanglers", blocks::start),
    ("frames", frames::start),
    ("swaps", swaps::align),
    ("swaps", swaps::take_out),
    ("swaps", swaps::shorten),
    ("swaps", swaps::align_gadgets),
    ("mirrors", mirror::start),
    ("carrying", peephole::first),
    ("stacks", stack::start),
    ("toffoli_pairs", pair::start),
    ("phase_folding", phase_folding::start),
    ("carrying", peephole::again),
    ("braids", runs::start),
    ("braids", braid::start),
    ("parity_networks", runs::start),
    ("parity_networks", parity_network::start),
    ("fan_outs", fan::start),
    ("cz_merging", cz::start),
    ("linear_regions", linear::start),
    ("linear_regions", swaps::take_out_again),
    ("syndrome_decoding", syndrome::start),
    ("sharing", share::start),
    ("pauli_networks", network::start),
];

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
pub(crate) struct FirstPass {
    /// The place in [`STAGES`] of the stage under way, or else of the next.
    place: usize,
    stage: Option<Box<dyn Stage>>,
    /// The gates that the stage has yet to take, last first.
    waiting: Vec<Node>,
    /// The tile's gates, last first, until a win changes them.
    order: Option<Vec<Node>>,
    notes: Notes,
}

impl FirstPass {
    pub fn is_done(&self) -> bool {
        self.notes.is_over || self.place == STAGES.len()
    }

    /// Whether the later stages have been left to the next pass.
    pub fn is_cut_short(&self) -> bool {
        self.notes.is_over
    }

    /// The name of the stage that [`Self::advance`] will work on.
    pub fn name(&self) -> Option<&'static str> {
        (!self.is_done()).then(|| STAGES[self.place].0)
    }

    /// Takes one stage a little further.
    pub fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        self.notes.began.get_or_insert(placer.draft.cost);
        if self.work(rules, placer).is_some() {
            return;
        }
        let (draft, notes) = (&*placer.draft, &mut self.notes);
        let setting = &mut Setting {
            rules,
            draft,
            notes,
        };
        self.stage = match self.stage.take() {
            Some(stage) => stage.finish(setting),
            None => STAGES[self.place].1(setting),
        };
        let order = || last_first(&draft.tile.graph);
        match &self.stage {
            Some(stage) => {
                let all = &mut || self.order.get_or_insert_with(order).clone();
                self.waiting = stage.gates(rules, draft, all);
            }
            None => self.place += 1,
        }
    }

    /// `None` once the stage is done.
    fn work(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let (stage, wins) = (self.stage.as_mut()?, placer.meter.wins);
        placer.meter.tries += 1 + self.waiting.len().min(BATCH_GATES) as u64 / 16;
        for _ in 0..BATCH_GATES {
            let Some(node) = self.waiting.pop_if(|_| placer.meter.has_credit()) else {
                break;
            };
            if placer.draft.tile.graph.is_live(node) {
                stage.take(rules, placer, node, &mut self.waiting);
            }
        }
        let more = match self.waiting.is_empty() && placer.meter.has_credit() {
            true => stage.advance(rules, placer),
            false => Some(()),
        };
        if placer.meter.wins != wins {
            (self.order, self.notes.runs) = (None, None);
        }
        more
    }
}
