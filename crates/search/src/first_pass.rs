//! The linear first pass, written out as steps of the library in use.
//!
//! Swaps are taken out first, while they are whole. Then gates are respelt, and carried back until
//! they merge or cancel; rows of Toffolis are stacked, while those are whole; rotations on equal
//! parities are merged, the near ones before those with long proofs; and gates are carried again,
//! since a rotation that has left often stood between two gates that cancel. Sparse layers of
//! commuting phases are braided, and dense ones are rebuilt as webs.
//! Last, fans of xors are joined, and xors are shared between wires.

mod braid;
mod carry;
mod fan;
mod gadget;
mod lanes;
mod parity;
mod pieces;
mod rules;
mod runs;
mod sets;
mod share;
mod spell;
mod stack;
mod web;

use std::hash::BuildHasher;

use regraft_circuit::{Circuit, Cost};
use regraft_diff::graph::{Node, Port};
use regraft_diff::{Step, fold_steps};
use rustc_hash::FxBuildHasher;

use self::braid::Braids;
use self::fan::Fans;
use self::lanes::LaneRules;
use self::parity::Parities;
pub(crate) use self::rules::PassRules;
use self::runs::Runs;
use self::share::Shares;
use self::stack::Stacks;
use self::web::Webs;
use crate::backlog::Finder;
use crate::instances::Instance;
use crate::order::last_first;
use crate::reuse::Placer;
use crate::unswap::Unswap;
use crate::window::cut_out;

/// The gates taken between two looks at the clock.
const BATCH_GATES: usize = 256;

#[derive(Default)]
enum Stage {
    #[default]
    Start,
    Unswap(Box<Unswap>),
    Carry,
    Stacks(Box<Stacks>),
    Parities(Parities),
    CarryAgain,
    Runs(Runs),
    Braids(Braids),
    Webs(Webs),
    Fans(Fans),
    Shares(Shares),
    Done,
}

/// A flag for each port of a tile.
#[derive(Default)]
struct PortSet(Vec<[bool; 2]>);

impl PortSet {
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
    /// After braids the runs are read again, for webs alone.
    has_braided: bool,
}

impl FirstPass {
    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    /// Takes a few more gates.
    pub fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        match self.stage {
            Stage::Start | Stage::Unswap(_) => self.take_swaps(rules, placer),
            _ => self.take_gates(rules, placer),
        }
    }

    fn take_swaps(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        let rules = rules.unswap.as_ref().filter(|_| !placer.draft.is_coupled());
        let pass = rules.and_then(|rules| match std::mem::take(&mut self.stage) {
            Stage::Unswap(pass) => pass.advance(rules, placer.draft, placer.meter),
            _ => Unswap::plan(rules, placer.draft, placer.meter),
        });
        let next = match pass {
            Some(pass) => Stage::Unswap(Box::new(pass)),
            None => Stage::Carry,
        };
        self.enter(next, placer);
    }

    fn enter(&mut self, stage: Stage, placer: &Placer<'_, '_>) {
        match stage {
            Stage::Braids(_) => self.has_braided = true,
            Stage::Start | Stage::Unswap(_) | Stage::Webs(_) | Stage::Done => {}
            _ => self.waiting = last_first(&placer.draft.tile.graph),
        }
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
            Stage::Fans(fans) => self.waiting.extend(fans.join(rules, placer, node)),
            Stage::Shares(shares) => shares.read(rules, placer, node),
            Stage::Stacks(stacks) => stacks.read(rules, &placer.draft.tile, node),
            Stage::Runs(runs) => {
                if let Some(reader) = rules.reader(&placer.draft.tile) {
                    runs.read(reader, node);
                }
            }
            Stage::Parities(parities) => merge(rules, parities, node, placer),
            stage => {
                let is_first = matches!(stage, Stage::Carry);
                if !respell(rules, node, is_first, placer) {
                    carry(rules, node, placer);
                }
            }
        }
    }

    /// Goes on with what a stage does after it has taken every gate.
    fn is_stage_over(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> bool {
        match &mut self.stage {
            Stage::Shares(shares) => {
                placer.meter.has_credit() && shares.share(rules, placer).is_none()
            }
            Stage::Stacks(stacks) => {
                placer.meter.has_credit() && stacks.stack(rules, placer).is_none()
            }
            Stage::Braids(braids) => {
                placer.meter.has_credit() && braids.advance(rules, placer).is_none()
            }
            Stage::Webs(webs) => placer.meter.has_credit() && webs.rebuild(rules, placer).is_none(),
            _ => true,
        }
    }

    fn next_stage(&mut self, rules: &PassRules, placer: &Placer<'_, '_>) {
        let tile = &placer.draft.tile;
        let parities = |reach| Stage::Parities(Parities::new(tile, reach));
        let is_free = !placer.draft.is_coupled();
        let next = match &self.stage {
            Stage::Carry if rules.stack.is_some() && is_free => Stage::Stacks(Box::default()),
            Stage::Carry | Stage::Stacks(_) if rules.gadgets.is_some() => parities(parity::NEAR),
            Stage::Parities(near) if near.should_go_farther() => parities(parity::FAR),
            Stage::Parities(_) => Stage::CarryAgain,
            Stage::CarryAgain if rules.lanes.is_some_and(LaneRules::is_complete) && is_free => {
                Stage::Runs(Runs::default())
            }
            Stage::Runs(runs) if self.has_braided => Stage::Webs(Webs::new(runs)),
            Stage::Runs(runs) => Braids::plan(rules, tile, runs)
                .map_or_else(|| Stage::Webs(Webs::new(runs)), Stage::Braids),
            Stage::Braids(_) => Stage::Runs(Runs::default()),
            Stage::CarryAgain | Stage::Webs(_) if rules.join.is_some() => {
                Stage::Fans(Fans::default())
            }
            Stage::Fans(_) if rules.shuttle.is_some() && is_free => {
                Stage::Shares(Shares::default())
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
}

/// Merges a rotation with an earlier one on the same parity, or else carries the gate back.
fn merge(rules: &PassRules, parities: &mut Parities, node: Node, placer: &mut Placer<'_, '_>) {
    let (tile, is_thorough) = (&placer.draft.tile, placer.draft.is_thorough);
    if let Some(gates) = parities.route(rules, tile, node, is_thorough, &mut placer.meter.tries) {
        let made = place(
            rules,
            &gates,
            |circuit| gadget::prove(rules, circuit),
            placer,
        );
        // If both rotations have vanished, the gates around the earlier one may cancel.
        let graph = &placer.draft.tile.graph;
        let count = made.iter().filter(|&&at| !graph.is_placeholder(at)).count();
        if count + 2 == gates.len() {
            made.into_iter().any(|node| carry(rules, node, placer));
        }
    } else {
        carry(rules, node, placer);
    }
}

/// Respells what starts with the gate, and returns whether there was anything to respell.
fn respell(rules: &PassRules, node: Node, straightens: bool, placer: &mut Placer<'_, '_>) -> bool {
    let Some((spell, reader)) = rules.spell.as_ref().zip(rules.reader(&placer.draft.tile)) else {
        return false;
    };
    let made = if let Some(word) = spell.word(reader, node) {
        place(rules, &word, |circuit| spell.shorten(circuit), placer)
    } else if let Some(gates) = straightens
        .then(|| spell.slanted_in_layer(reader, node))
        .flatten()
    {
        let rule = spell.straighten;
        place(
            rules,
            &gates,
            |_| Some(vec![Step { rule, anchor: 0 }]),
            placer,
        )
    } else {
        Vec::new()
    };
    !made.is_empty()
}

/// Carries the gate back, and returns whether it met one to merge with.
fn carry(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) -> bool {
    let route = carry::route(rules, &placer.draft.tile, node, placer.draft.is_thorough);
    route
        .map(|route| place(rules, &route.gates, |_| Some(route.steps), placer))
        .is_some()
}

/// Places what `prove`'s steps make of `gates`, which are in time order, and returns the gates made.
/// If they leave a gate that does nothing, that is dropped too.
fn place(
    rules: &PassRules,
    gates: &[Node],
    prove: impl FnOnce(&Circuit) -> Option<Vec<Step>>,
    placer: &mut Placer<'_, '_>,
) -> Vec<Node> {
    let circuit = cut_out(&placer.draft.tile, gates).circuit;
    let library = &placer.draft.library;
    let instances = placer.cache.all(FxBuildHasher.hash_one(&circuit), || {
        let mut steps = prove(&circuit)?;
        placer.meter.tries += (steps.len() + gates.len()) as u64 / 2;
        let wins = fold_steps(library, &circuit, &steps).ok()?;
        let mut after =
            (wins.iter()).flat_map(|win| win.rewrite.after().gates.iter().zip(&win.made));
        let idle = after.find_map(|(gate, &anchor)| {
            let rule = rules.drop(&gate.op)?;
            Some(Step { rule, anchor })
        });
        let dropped = idle.and_then(|step| {
            steps.push(step);
            fold_steps(library, &circuit, &steps).ok()
        });
        dropped.or(Some(wins))
    });
    let made = instances.iter().filter_map(|instance| {
        let consumed = instance.consumed(gates)?;
        (placer.draft).place(&instance.rewrite, &consumed, Finder::Pass, placer.meter)
    });
    made.flatten().collect()
}

/// Places what `prove`'s steps make of `gates`, if that gains. Unlike [`place`] it caches
/// nothing, for wins whose like is not expected to come again.
fn place_new(
    gates: &[Node],
    prove: impl FnOnce(&Circuit) -> Option<Vec<Step>>,
    placer: &mut Placer<'_, '_>,
) -> Option<Vec<Node>> {
    let circuit = cut_out(&placer.draft.tile, gates).circuit;
    let steps = prove(&circuit)?;
    placer.meter.tries += (steps.len() + gates.len()) as u64;
    let win = Instance::from(
        fold_steps(&placer.draft.library, &circuit, &steps)
            .ok()?
            .pop()?,
    );
    (win.rewrite.gain(placer.draft.library.gate_set()) > Cost::ZERO).then_some(())?;
    (placer.draft).place(
        &win.rewrite,
        &win.consumed(gates)?,
        Finder::Pass,
        placer.meter,
    )
}
