//! Steps written against a tile, before it is known which of its gates they will consume.

use std::hash::BuildHasher;

use regraft_diff::fold_steps;
use regraft_diff::graph::Node;
use regraft_rules::{Library, RuleIx};
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::backlog::Finder;
use crate::budget::Meter;
use crate::draft::Draft;
use crate::instances::{Instance, Instances};
use crate::recorder::Recorder;
use crate::shape::Tokened;
use crate::window::cut_out;

/// A gate that a step can consume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Handle {
    /// It stands in the tile.
    Standing(Node),
    /// The steps have made this many gates before it.
    Made(u32),
}

/// The number of the first gate that steps make. Until they are folded, a standing gate has its node's.
const FIRST_MADE: u32 = 1 << 31;

impl Handle {
    pub fn of(number: u32) -> Self {
        (number.checked_sub(FIRST_MADE)).map_or(Self::Standing(Node(number)), Self::Made)
    }

    pub fn number(self) -> u32 {
        match self {
            Self::Standing(node) => node.0,
            Self::Made(earlier) => FIRST_MADE + earlier,
        }
    }
}

/// A recorder for gates that go by their [`Handle`]s.
impl Default for Recorder {
    fn default() -> Self {
        Self::new(FIRST_MADE as usize)
    }
}

pub struct Derivation<'a> {
    pub tile: &'a Tokened,
    consumed: Vec<Node>,
    pub recorder: Recorder,
}

impl<'a> Derivation<'a> {
    pub fn new(tile: &'a Tokened) -> Self {
        Self {
            tile,
            consumed: Vec::new(),
            recorder: Recorder::default(),
        }
    }

    /// How many of the tile's gates the steps consume.
    pub fn consumed(&self) -> usize {
        self.consumed.len()
    }

    /// Notes that the next step consumes these gates of the tile.
    pub fn consume(&mut self, nodes: impl IntoIterator<Item = Node>) {
        self.consumed.extend(nodes);
    }

    /// Adds a step whose rule makes `N` gates, and returns them.
    pub fn apply<const N: usize>(&mut self, rule: RuleIx, anchor: Handle) -> [Handle; N] {
        let first = self.recorder.record(rule, anchor.number(), N).start;
        std::array::from_fn(|at| Handle::of(first + at as u32))
    }

    /// The same for a rule that makes `count` gates.
    pub fn apply_many(
        &mut self,
        rule: RuleIx,
        anchor: Handle,
        count: usize,
    ) -> impl Iterator<Item = Handle> + use<> {
        self.recorder
            .record(rule, anchor.number(), count)
            .map(Handle::of)
    }

    /// Forgets the steps, and returns how many there were.
    pub fn discard(&mut self) -> usize {
        self.consumed.clear();
        std::mem::take(&mut self.recorder).step_count()
    }

    /// Replays the steps, unless the cache has their like. `None` if they change nothing, or
    /// do not hold, which is counted.
    pub fn fold(
        mut self,
        library: &Library,
        cache: &mut Instances,
        meter: &mut Meter<'_>,
    ) -> Option<Outcome> {
        meter.tries += (self.recorder.step_count() + self.consumed.len()) as u64 / 4;
        self.tile.graph.sort(&mut self.consumed);
        let numbers: FxHashMap<Node, u32> = self.consumed.iter().copied().zip(0..).collect();
        let place = |node| numbers.get(&Node(node)).copied();
        let steps = self.recorder.renumbered(self.consumed.len(), place);
        let steps = meter.proved(steps)?;
        let circuit = cut_out(self.tile, &self.consumed).circuit;
        let wins = cache.all(FxBuildHasher.hash_one((&circuit, &steps)), || {
            meter.tries += (steps.len() + circuit.gates.len()) as u64 / 2;
            meter.proved(fold_steps(library, &circuit, &steps))
        });
        (steps.is_empty() || !wins.is_empty()).then_some(())?;
        Some(Outcome {
            wins: wins.to_vec(),
            consumed: self.consumed,
            made: FxHashMap::default(),
        })
    }
}

/// The net effect of a derivation, as it is placed.
pub struct Outcome {
    /// Those not placed yet.
    wins: Vec<Instance>,
    consumed: Vec<Node>,
    /// Where each gate that was made stands, by its number.
    made: FxHashMap<u32, Node>,
}

impl Outcome {
    /// Places as much as there is credit for. `None` if the tile refuses a part.
    pub fn place(&mut self, draft: &mut Draft, meter: &mut Meter<'_>) -> Option<()> {
        while !self.is_placed() && meter.has_credit() {
            self.place_one(draft, meter)?;
        }
        Some(())
    }

    /// The same whatever the credit, for a few parts that are of no use alone.
    pub fn place_all(&mut self, draft: &mut Draft, meter: &mut Meter<'_>) -> Option<()> {
        (0..self.wins.len()).try_for_each(|_| self.place_one(draft, meter))
    }

    fn place_one(&mut self, draft: &mut Draft, meter: &mut Meter<'_>) -> Option<()> {
        let win = self.wins.pop()?;
        let consumed = win.consumed(&self.consumed)?;
        let made = draft.place(&win.rewrite, &consumed, Finder::Pass, meter)?;
        self.made.extend(win.made.into_iter().zip(made));
        Some(())
    }

    /// The gates that have been placed, in no order.
    pub fn made(&self) -> impl Iterator<Item = Node> {
        self.made.values().copied()
    }

    pub fn is_placed(&self) -> bool {
        self.wins.is_empty()
    }

    /// Where a gate that no step consumed now stands.
    pub fn standing(&self, gate: Handle) -> Option<Node> {
        match gate {
            Handle::Standing(node) => Some(node),
            Handle::Made(before) => {
                let number = self.consumed.len() as u32 + before;
                self.made.get(&number).copied()
            }
        }
    }
}
