//! The linear first pass, written out as steps of the library in use.
//!
//! It goes over the tile three times. Gates are carried back until they merge or cancel; rotations
//! on equal parities are merged, however far apart; and gates are carried again, since a rotation
//! that has left often stood between two gates that cancel.

mod carry;
mod gadget;
mod parity;
mod rules;

use std::hash::BuildHasher;

use regraft_circuit::Circuit;
use regraft_diff::Step;
use regraft_diff::graph::Node;
use rustc_hash::FxBuildHasher;

use self::parity::Parities;
pub(crate) use self::rules::PassRules;
use crate::instances::Instance;
use crate::reuse::Placer;
use crate::shape::Tokened;
use crate::window::cut_out;

/// The gates taken between two looks at the clock.
const BATCH_GATES: usize = 256;

enum Stage {
    Carry,
    Parities(Parities),
    CarryAgain,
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
            stage: Stage::Carry,
            waiting: tile.last_first(),
        }
    }

    pub fn is_done(&self) -> bool {
        matches!(self.stage, Stage::Done)
    }

    /// Takes a few more gates.
    pub fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) {
        for _ in 0..BATCH_GATES {
            if !placer.meter.has_credit() {
                return;
            }
            let Some(node) = self.waiting.pop() else {
                return self.next_stage(rules, placer);
            };
            let (tile, is_thorough) = (&placer.draft.tile, placer.draft.is_thorough);
            if !tile.graph.is_live(node) {
                continue;
            }
            if let Stage::Parities(parities) = &mut self.stage {
                if let Some(gates) =
                    parities.route(rules, tile, node, is_thorough, &mut placer.meter.tries)
                {
                    place(rules, placer, &gates, |circuit| {
                        gadget::prove(rules, circuit)
                    });
                }
            } else if let Some(route) = carry::route(rules, tile, node, is_thorough) {
                place(rules, placer, &route.gates, |_| Some(route.steps));
            }
        }
        placer.meter.tries += BATCH_GATES as u64 / 16;
    }

    fn next_stage(&mut self, rules: &PassRules, placer: &Placer<'_, '_>) {
        let tile = &placer.draft.tile;
        self.stage = match self.stage {
            Stage::Carry if rules.gadgets.is_some() => Stage::Parities(Parities::new(tile)),
            Stage::Parities(_) => Stage::CarryAgain,
            _ => Stage::Done,
        };
        if !self.is_done() {
            self.waiting = tile.last_first();
        }
    }
}

/// Places what `prove`'s steps make of `gates`, which are in time order. If the last step leaves a
/// gate that does nothing, that is dropped too.
fn place(
    rules: &PassRules,
    placer: &mut Placer<'_, '_>,
    gates: &[Node],
    prove: impl FnOnce(&Circuit) -> Option<Vec<Step>>,
) {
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
    if let Some(instance) = instance
        && let Some(consumed) = instance.consumed(gates)
    {
        placer
            .draft
            .place(&instance.rewrite, &consumed, placer.meter);
    }
}
