//! A cheaper circuit for some gates of a tile, as a planner writes it down.

use std::hash::BuildHasher;

use regraft_circuit::{Circuit, Cost};
use regraft_diff::graph::{Node, Port};
use regraft_diff::{Step, fold_steps, fold_whole};
use regraft_tile::backlog::Finder;
use regraft_tile::budget::Meter;
use regraft_tile::instances::Instance;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use regraft_tile::window::cut_out;
use rustc_hash::{FxBuildHasher, FxHashMap};

use super::{Line, prove};
use crate::rules::ProverRules;

/// The new circuit is written in time order. Each method is one of its [`Line`]s, and panics at a gate
/// outside the region.
pub struct Plan {
    region: Vec<Node>,
    places: FxHashMap<Node, usize>,
    old: Circuit,
    lines: Vec<Line>,
}

impl Plan {
    /// For the gates of `region`, in any order.
    pub fn new(tile: &Tokened, mut region: Vec<Node>) -> Self {
        tile.graph.sort(&mut region);
        region.dedup();
        Self {
            places: region.iter().copied().zip(0..).collect(),
            old: cut_out(tile, &region).circuit,
            lines: Vec::with_capacity(region.len()),
            region,
        }
    }

    /// In time order.
    pub fn region(&self) -> &[Node] {
        &self.region
    }

    pub fn keep(&mut self, gate: Node) {
        self.lines.push(Line::Keep(self.places[&gate]));
    }

    /// One rotation for all of these, which are on one wire and in time order. None for none.
    pub fn keep_merged(&mut self, rotations: &[Node]) {
        if let Some((&last, earlier)) = rotations.split_last() {
            (self.lines).extend(earlier.iter().map(|rz| Line::Merge(self.places[rz])));
            self.keep(last);
        }
    }

    /// A CNOT between the wires that these ports of old gates are on.
    pub fn add(&mut self, control: Port, target: Port) {
        let wire = |port: Port| self.old.gates[self.places[&port.node()]].wires[port.side()];
        self.lines.push(Line::Add([control, target].map(wire)));
    }

    pub fn reverse(&mut self, [open, ..]: [Node; 3]) {
        self.lines.push(Line::Reverse(self.places[&open]));
    }

    fn steps(&self, rules: &ProverRules, meter: &mut Meter<'_>) -> Option<Vec<Step>> {
        let steps = meter.proved(prove(rules, &self.old, &self.lines))?;
        meter.tries += (steps.len() + self.region.len()) as u64 * 3 / 4;
        Some(steps)
    }
}

/// What a [`Placer`] does with a plan.
pub trait PlaceLinear {
    /// Proves the plan, and places each independent part of it that gains. Returns the gates made.
    fn place_gains(&mut self, rules: &ProverRules, plan: &Plan) -> Option<Vec<Node>>;

    /// The same for a plan whose parts need each other, and whose like may come again. Each connected
    /// part of the region is one rewrite, whatever it gains.
    fn place_whole(&mut self, rules: &ProverRules, plan: &Plan) -> Option<Vec<Node>>;
}

impl PlaceLinear for Placer<'_, '_> {
    fn place_gains(&mut self, rules: &ProverRules, plan: &Plan) -> Option<Vec<Node>> {
        let (steps, library) = (plan.steps(rules, self.meter)?, self.draft.library.clone());
        let mut wins = self.meter.proved(fold_steps(&library, &plan.old, &steps))?;
        wins.retain(|win| win.rewrite.gain(library.gate_set()) > Cost::ZERO);
        let made = wins.into_iter().map(Instance::from).filter_map(|win| {
            let consumed = win.consumed(&plan.region)?;
            (self.draft).place(&win.rewrite, &consumed, Finder::Pass, self.meter)
        });
        made.reduce(|all, more| [all, more].concat())
    }

    fn place_whole(&mut self, rules: &ProverRules, plan: &Plan) -> Option<Vec<Node>> {
        let Self {
            draft,
            cache,
            meter,
        } = self;
        meter.tries += plan.region.len() as u64 / 4;
        let wins = cache.all(FxBuildHasher.hash_one((&plan.old, &plan.lines)), || {
            let steps = plan.steps(rules, meter)?;
            meter.proved(fold_whole(&draft.library, &plan.old, &steps))
        });
        let made = wins.iter().filter_map(|win| {
            draft.place(
                &win.rewrite,
                &win.consumed(&plan.region)?,
                Finder::Pass,
                meter,
            )
        });
        made.reduce(|all, more| [all, more].concat())
    }
}
