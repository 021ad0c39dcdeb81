//! The linear first pass, written out as steps of the library in use.
//!
//! Swaps are aligned and taken out first, while they are whole. Then gates are respelt, and carried
//! back until they merge or cancel, as are Toffolis with twins; rows of Toffolis are stacked, while
//! those are whole, and the others are spelt to cancel in pairs; rotations on equal parities are
//! merged, the near ones before those with long proofs; and gates are carried again, since a
//! rotation that has left often stood between two gates that cancel. Sparse layers of commuting
//! phases are braided, and dense ones are rebuilt as parity networks. Last, fans of CNOTs are
//! joined, CZs are merged, linear regions of CNOTs are rebuilt, long columns of them are rerouted,
//! and CNOTs are shared between wires. Once walks have had a turn, narrow regions are also rebuilt
//! as networks.

mod align;
mod bits;
mod braid;
mod carry;
mod cnots;
mod cz;
mod fan;
mod gadget;
mod lanes;
mod linear;
mod network;
mod pair;
mod parity_network;
mod patience;
mod phase_folding;
mod pieces;
mod place;
mod rules;
mod runs;
mod script;
mod sets;
mod shallow;
mod share;
mod spell;
mod stack;
mod syndrome;
mod toffoli;
mod words;

use regraft_circuit::Cost;
use regraft_diff::graph::{Node, Port};

use self::braid::Braids;
use self::fan::Fans;
use self::lanes::LaneRules;
use self::linear::LinearRegions;
use self::network::Networks;
use self::pair::Pairs;
use self::parity_network::ParityNetworks;
use self::phase_folding::PhaseFolding;
pub(crate) use self::rules::PassRules;
use self::runs::Runs;
use self::share::Shares;
use self::stack::Stacks;
use self::syndrome::SyndromeDecoding;
use crate::order::last_first;
use crate::reuse::Placer;
use crate::unswap::Unswap;

/// The gates taken between two looks at the clock.
const BATCH_GATES: usize = 256;
/// The gates after a gap that are taken again: enough to reach the second CNOT of a Toffoli.
const UNCOVERED_GATES: usize = 4;

#[derive(Default)]
enum Stage {
    #[default]
    Start,
    AlignSwaps,
    Unswap(Box<Unswap>),
    /// Shortens the words that aligned swaps have left, which pile up where the swaps were.
    Shorten,
    AlignGadgets,
    Carry,
    Stacks(Box<Stacks>),
    Pairs(Box<Pairs>),
    PhaseFolding(PhaseFolding),
    CarryAgain,
    Runs(Runs),
    Braids(Braids),
    ParityNetworks(ParityNetworks),
    Fans(Fans),
    Czs,
    LinearRegions(LinearRegions),
    SyndromeDecoding(SyndromeDecoding),
    Shares(Shares),
    Networks(Box<Networks>),
    Done,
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
pub(crate) struct FirstPass {
    stage: Stage,
    /// The gates that the stage has yet to take, last first. Where a stage depends on their order,
    /// its wins consume only gates before the one taken, so these stay in place.
    waiting: Vec<Node>,
    /// The gates that the first carrying has taken, by their first ports.
    taken: PortSet,
    /// After swaps are aligned the pass starts again, and later aligns gadgets too.
    has_aligned: bool,
    /// After braids the runs are read again, for parity networks alone.
    has_braided: bool,
    /// After linear regions, the swaps that they have left are taken out.
    has_untangled: bool,
    /// The tile's gates, last first, until a win changes them.
    order: Option<Vec<Node>>,
    /// The meter's wins when that was last known to hold.
    wins: u32,
    /// The tile's cost when the pass began.
    began: Option<Cost>,
}

impl FirstPass {
    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    /// Takes a few more gates.
    pub fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        self.began.get_or_insert(placer.draft.cost);
        self.wins = placer.meter.wins;
        match self.stage {
            Stage::Start
                if !self.has_aligned
                    && !self.has_untangled
                    && has_swaps_to_align(rules, placer) =>
            {
                self.enter(Stage::AlignSwaps, placer)
            }
            Stage::Start | Stage::Unswap(_) => self.take_swaps(rules, placer),
            _ => self.take_gates(rules, placer),
        }
        self.note_wins(placer);
    }

    fn note_wins(&mut self, placer: &Placer<'_, '_>) {
        if std::mem::replace(&mut self.wins, placer.meter.wins) != placer.meter.wins {
            self.order = None;
        }
    }

    fn take_swaps(&mut self, all_rules: &PassRules, placer: &mut Placer<'_, '_>) {
        let rules = all_rules
            .unswap
            .as_ref()
            .filter(|_| !placer.draft.is_coupled());
        let pass = rules.and_then(|rules| match std::mem::take(&mut self.stage) {
            Stage::Unswap(pass) => pass.advance(rules, placer.draft, placer.meter),
            _ => {
                // Linear regions are known to have left swaps, however rare those are.
                let is_thorough = placer.draft.is_thorough;
                placer.draft.is_thorough |= self.has_untangled;
                let pass = Unswap::plan(rules, placer.draft, placer.meter);
                placer.draft.is_thorough = is_thorough;
                pass
            }
        });
        let next = match pass {
            Some(pass) => Stage::Unswap(Box::new(pass)),
            None if self.has_untangled => self.after_linear_regions(all_rules, placer),
            None if self.has_aligned => Stage::Shorten,
            None => Stage::Carry,
        };
        self.enter(next, placer);
    }

    fn enter(&mut self, stage: Stage, placer: &Placer<'_, '_>) {
        match stage {
            Stage::Braids(_) => self.has_braided = true,
            Stage::Start
            | Stage::Unswap(_)
            | Stage::ParityNetworks(_)
            | Stage::Networks(_)
            | Stage::Done => {}
            _ => {
                self.note_wins(placer);
                let order = || last_first(&placer.draft.tile.graph);
                self.waiting
                    .clone_from(self.order.get_or_insert_with(order));
            }
        }
        self.has_untangled |= matches!(stage, Stage::LinearRegions(_));
        self.has_aligned |= matches!(stage, Stage::AlignSwaps);
        self.stage = stage;
    }

    fn take_gates(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        placer.meter.tries += 1 + self.waiting.len().min(BATCH_GATES) as u64 / 16;
        for _ in 0..BATCH_GATES {
            let Some(node) = self.waiting.pop_if(|_| placer.meter.has_credit()) else {
                break;
            };
            if placer.draft.tile.graph.is_live(node) {
                self.take_gate(rules, node, placer);
            }
        }
        if self.waiting.is_empty() && self.is_stage_over(rules, placer) {
            self.next_stage(rules, placer);
        }
    }

    fn take_gate(&mut self, rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) {
        match &mut self.stage {
            Stage::AlignSwaps => place::align_swap(rules, node, placer),
            Stage::Shorten => _ = place::shorten(rules, node, placer),
            Stage::AlignGadgets => place::align_gadget(rules, node, placer),
            Stage::Fans(fans) => self.waiting.extend(fans.join(rules, placer, node)),
            Stage::SyndromeDecoding(routes) if routes.must_wait() => self.waiting.clear(),
            Stage::SyndromeDecoding(routes) => self
                .waiting
                .extend(routes.reroute(rules, placer, node).unwrap_or_default()),
            Stage::Shares(shares) => shares.read(rules, placer, node),
            Stage::Stacks(stacks) => stacks.read(rules, &placer.draft.tile, node),
            Stage::Pairs(pairs) => pairs.read(rules, &placer.draft.tile, node),
            Stage::LinearRegions(linear_regions) => {
                linear_regions.read(rules, &placer.draft.tile, node)
            }
            Stage::Czs => self.waiting.extend(cz::merge(rules, placer, node)),
            Stage::Runs(runs) => {
                if let Some(reader) = rules.reader(&placer.draft.tile) {
                    runs.read(reader, node);
                }
            }
            Stage::PhaseFolding(parities) => place::merge(rules, parities, node, placer),
            Stage::Carry => self.carry_first(rules, node, placer),
            _ => {
                _ = place::shorten(rules, node, placer).is_some()
                    || place::carry(rules, node, placer)
            }
        }
    }

    /// Respells the gate, or cancels it or its Toffoli. What that changes or uncovers is taken again.
    fn carry_first(&mut self, rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) {
        *self.taken.at(Port::new(node, 0)) = true;
        if place::straighten(rules, node, placer) {
            return;
        }
        let made = place::shorten(rules, node, placer)
            .or_else(|| place::deepen(rules, node, placer))
            .or_else(|| pair::twins::cancel(rules, placer, node))
            .or_else(|| place::carry_outside_toffolis(rules, node, placer));
        let (tile, first) = (&placer.draft.tile, self.waiting.len());
        for gate in made.into_iter().flatten() {
            self.waiting.push(gate);
            if tile.graph.is_placeholder(gate) {
                let uncovered = tile.along(Port::new(gate, 0), true).take(UNCOVERED_GATES);
                let taken = uncovered
                    .map(Port::node)
                    .take_while(|&at| self.taken.has(Port::new(at, 0)));
                self.waiting.extend(taken);
            }
        }
        self.waiting[first..].reverse();
    }

    /// Goes on with what a stage does after it has taken every gate.
    fn is_stage_over(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> bool {
        match &mut self.stage {
            Stage::Shares(_)
            | Stage::Stacks(_)
            | Stage::Pairs(_)
            | Stage::LinearRegions(_)
            | Stage::Braids(_)
            | Stage::ParityNetworks(_)
            | Stage::Networks(_)
                if !placer.meter.has_credit() =>
            {
                false
            }
            Stage::Shares(shares) => shares.share(rules, placer).is_none(),
            Stage::Stacks(stacks) => stacks.stack(rules, placer).is_none(),
            Stage::Pairs(pairs) => pairs.respell(rules, placer).is_none(),
            Stage::LinearRegions(linear_regions) => linear_regions.rebuild(rules, placer).is_none(),
            Stage::Braids(braids) => braids.advance(rules, placer).is_none(),
            Stage::ParityNetworks(parity_networks) => {
                parity_networks.rebuild(rules, placer).is_none()
            }
            Stage::Networks(networks) => networks.advance(rules, placer).is_none(),
            _ => true,
        }
    }

    fn next_stage(&mut self, rules: &PassRules, placer: &Placer<'_, '_>) {
        let tile = &placer.draft.tile;
        let parities = |reach| Stage::PhaseFolding(PhaseFolding::new(tile, reach));
        let is_free = !placer.draft.is_coupled();
        let next = match &self.stage {
            Stage::AlignSwaps => Stage::Start,
            Stage::Shorten => Stage::AlignGadgets,
            Stage::AlignGadgets => Stage::Carry,
            Stage::Carry if rules.stack.is_some() && is_free => Stage::Stacks(Box::default()),
            Stage::Carry | Stage::Stacks(_) if rules.pair.is_some() => {
                Stage::Pairs(Box::new(Pairs::new(tile)))
            }
            Stage::Pairs(pairs) if let Some(again) = pairs.again(tile) => {
                Stage::Pairs(Box::new(again))
            }
            Stage::Carry | Stage::Stacks(_) | Stage::Pairs(_) if rules.gadgets.is_some() => {
                parities(phase_folding::NEAR)
            }
            Stage::PhaseFolding(near) if near.should_go_farther() => parities(phase_folding::FAR),
            Stage::PhaseFolding(_) => Stage::CarryAgain,
            Stage::CarryAgain if rules.lanes.is_some_and(LaneRules::is_complete) && is_free => {
                Stage::Runs(Runs::default())
            }
            Stage::Runs(runs) if self.has_braided => {
                Stage::ParityNetworks(ParityNetworks::new(runs))
            }
            Stage::Runs(runs) => Braids::plan(rules, tile, runs).map_or_else(
                || Stage::ParityNetworks(ParityNetworks::new(runs)),
                Stage::Braids,
            ),
            Stage::Braids(_) => Stage::Runs(Runs::default()),
            Stage::CarryAgain | Stage::ParityNetworks(_) if rules.join.is_some() => {
                Stage::Fans(Fans::default())
            }
            Stage::Fans(_) if rules.cz.is_some() => Stage::Czs,
            Stage::Fans(_) | Stage::Czs
                if rules.flips.is_some() && rules.shuttle.is_some() && is_free =>
            {
                Stage::LinearRegions(LinearRegions::new(tile))
            }
            Stage::LinearRegions(linear_regions) if linear_regions.leaves_swaps(rules) => {
                Stage::Start
            }
            Stage::Fans(_) | Stage::Czs | Stage::LinearRegions(_) => {
                self.after_linear_regions(rules, placer)
            }
            Stage::SyndromeDecoding(routes) if !routes.must_wait() => shares(rules, placer),
            Stage::Shares(_)
                if rules.network.is_some() && is_free && Networks::are_due(placer.draft) =>
            {
                Stage::Networks(Box::new(Networks::new(tile)))
            }
            _ => Stage::Done,
        };
        self.enter(next, placer);
        if matches!(self.stage, Stage::Fans(_)) {
            let leads = self
                .waiting
                .iter()
                .filter(|&&at| Fans::is_lead(rules, tile, at));
            self.waiting.extend(Vec::from_iter(leads.copied()));
        }
    }

    fn after_linear_regions(&self, rules: &PassRules, placer: &Placer<'_, '_>) -> Stage {
        match rules.reroute.is_some() && !placer.draft.is_coupled() {
            true => Stage::SyndromeDecoding(SyndromeDecoding::new(placer.draft, self.began)),
            false => shares(rules, placer),
        }
    }
}

fn shares(rules: &PassRules, placer: &Placer<'_, '_>) -> Stage {
    match rules.shuttle.is_some() && !placer.draft.is_coupled() {
        true => Stage::Shares(Shares::default()),
        false => Stage::Done,
    }
}

fn has_swaps_to_align(rules: &PassRules, placer: &Placer<'_, '_>) -> bool {
    let is_listed = rules.align.is_some() && rules.words.is_some() && rules.unswap.is_some();
    let reader = rules.reader(&placer.draft.tile);
    is_listed && !placer.draft.is_coupled() && reader.is_some_and(align::is_needed)
}
