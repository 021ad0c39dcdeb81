//! The linear first pass, written out as steps of the library in use.
//!
//! Swaps are taken out first, while they are whole. Then gates are carried back until they merge or
//! cancel; rotations on equal parities are merged, however far apart; and gates are carried again,
//! since a rotation that has left often stood between two gates that cancel. Last, fans of xors
//! are joined.

mod carry;
mod chain;
mod fan;
mod gadget;
mod parity;
mod rules;

use std::hash::BuildHasher;

use regraft_circuit::Circuit;
use regraft_diff::Step;
use regraft_diff::graph::Node;
use rustc_hash::FxBuildHasher;

use self::chain::Chain;
use self::fan::Fans;
use self::parity::Parities;
pub(crate) use self::rules::PassRules;
use crate::instances::Instance;
use crate::reuse::Placer;
use crate::shape::Tokened;
use crate::unswap::Unswap;
use crate::window::cut_out;

/// The gates taken between two looks at the clock.
const BATCH_GATES: usize = 256;

enum Stage {
    Start,
    Unswap(Box<Unswap>),
    Carry,
    Parities(Parities),
    CarryAgain,
    Fans(Fans),
    Done,
}

/// How far the pass has come in one tile.
pub(crate) struct FirstPass {
    stage: Stage,
    /// The gates that the stage has yet to take, last first. A diff consumes only gates before the
    /// one taken, so these stay in place.
    waiting: Vec<Node>,
}

impl FirstPass {
    pub fn new(tile: &Tokened) -> Self {
        Self {
            stage: Stage::Start,
            waiting: tile.last_first(),
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    /// Takes a few more gates.
    pub fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        match self.stage {
            Stage::Start | Stage::Unswap(_) => self.take_swaps(rules, placer),
            Stage::Fans(_) => self.take_fans(rules, placer),
            _ => self.take_gates(rules, placer),
        }
    }

    fn take_swaps(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        let stage = std::mem::replace(&mut self.stage, Stage::Carry);
        let Some(rules) = rules.unswap.as_ref().filter(|_| !placer.draft.is_coupled()) else {
            return;
        };
        let pass = if let Stage::Unswap(pass) = stage {
            let pass = pass.advance(rules, placer.draft, placer.meter);
            if pass.is_none() {
                self.waiting = placer.draft.tile.last_first();
            }
            pass
        } else {
            Unswap::plan(rules, &placer.draft.tile, placer.meter)
        };
        self.stage = pass.map_or(Stage::Carry, |pass| Stage::Unswap(Box::new(pass)));
    }

    fn take_fans(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        if let Stage::Fans(fans) = &mut self.stage {
            for _ in 0..BATCH_GATES {
                let Some(node) = self.waiting.pop_if(|_| placer.meter.has_credit()) else {
                    break;
                };
                if placer.draft.tile.graph.is_live(node) {
                    self.waiting.extend(fans.join(rules, placer, node));
                }
            }
        }
        placer.meter.tries += BATCH_GATES as u64 / 16;
        if self.waiting.is_empty() {
            self.next_stage(rules, placer);
        }
    }

    fn take_gates(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        let mut chain = Chain::default();
        for _ in 0..BATCH_GATES {
            // The open chain needs a credit, and so may the one that this gate starts.
            if chain.is_full() || placer.meter.credits_left() < 2 {
                chain.close(placer);
            }
            let Some(node) = self.waiting.pop_if(|_| placer.meter.has_credit()) else {
                break;
            };
            if placer.draft.tile.graph.is_live(node) {
                self.take_gate(rules, node, &mut chain, placer);
            }
        }
        chain.close(placer);
        placer.meter.tries += BATCH_GATES as u64 / 16;
        if self.waiting.is_empty() {
            self.next_stage(rules, placer);
        }
    }

    fn take_gate(
        &mut self,
        rules: &PassRules,
        node: Node,
        chain: &mut Chain,
        placer: &mut Placer<'_, '_>,
    ) {
        let (tile, is_thorough) = (&placer.draft.tile, placer.draft.is_thorough);
        if let Stage::Parities(parities) = &mut self.stage
            && let Some(gates) =
                parities.route(rules, tile, node, is_thorough, &mut placer.meter.tries)
        {
            let made = add(
                rules,
                &gates,
                |circuit| gadget::prove(rules, circuit),
                chain,
                placer,
            );
            // If both rotations have vanished, the gates around the earlier one may cancel.
            if made.len() + 2 == gates.len() {
                let tile = &placer.draft.tile;
                let mut routes = made
                    .iter()
                    .filter_map(|&node| carry::route(rules, tile, node, is_thorough));
                if let Some(route) = routes.next() {
                    add(rules, &route.gates, |_| Some(route.steps), chain, placer);
                }
            }
        } else if let Some(route) = carry::route(rules, tile, node, is_thorough) {
            add(rules, &route.gates, |_| Some(route.steps), chain, placer);
        }
    }

    fn next_stage(&mut self, rules: &PassRules, placer: &Placer<'_, '_>) {
        let tile = &placer.draft.tile;
        self.stage = match self.stage {
            Stage::Carry if rules.gadgets.is_some() => Stage::Parities(Parities::new(tile)),
            Stage::Parities(_) => Stage::CarryAgain,
            Stage::CarryAgain if rules.join.is_some() => Stage::Fans(Fans::default()),
            _ => Stage::Done,
        };
        if !self.is_done() {
            self.waiting = tile.last_first();
        }
    }
}

/// Adds to the chain what `prove`'s steps make of `gates`, which are in time order. If the last step leaves a
/// gate that does nothing, that is dropped too.
fn add(
    rules: &PassRules,
    gates: &[Node],
    prove: impl FnOnce(&Circuit) -> Option<Vec<Step>>,
    chain: &mut Chain,
    placer: &mut Placer<'_, '_>,
) -> Vec<Node> {
    let circuit = cut_out(&placer.draft.tile, gates).circuit;
    let library = &placer.draft.library;
    let instance = placer
        .cache
        .get_or_replay(FxBuildHasher.hash_one(&circuit), || {
            let mut steps = prove(&circuit)?;
            placer.meter.tries += steps.len() as u64;
            let merged = Instance::replay(library, &circuit, &steps)?;
            let Some(rule) = merged
                .rewrite
                .after()
                .gates
                .iter()
                .find_map(|gate| rules.drop(&gate.op))
            else {
                return Some(merged);
            };
            let made = steps
                .iter()
                .map(|step| library.rules()[step.rule.0 as usize].right.len())
                .sum::<usize>();
            steps.push(Step {
                rule,
                anchor: (gates.len() + made - 1) as u32,
            });
            Instance::replay(library, &circuit, &steps).or(Some(merged))
        });
    let link =
        instance.and_then(|instance| Some((instance.rewrite.clone(), instance.consumed(gates)?)));
    link.map_or(Vec::new(), |(rewrite, consumed)| {
        chain.add(rewrite, &consumed, placer)
    })
}
