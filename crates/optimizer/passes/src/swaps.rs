//! The stages that align swaps and take them out.

use regraft_diff::graph::Node;
use regraft_tile::draft::Draft;
use regraft_tile::draft::Standing;
use regraft_tile::reuse::Placer;

use super::stage::{AtEachGate, Setting, Stage, start_if};
use super::{PassRules, align, place};
use crate::unswap::Unswap;

pub(super) fn align(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let rules = at.rules;
    let is_needed = |reader| align::is_needed(reader, at.draft.routing.awaits_lap);
    at.notes.has_aligned = rules.align.is_some()
        && rules.words.is_some()
        && rules.unswap.is_some()
        && rules.reader(&at.draft.tile).is_some_and(is_needed);
    start_if(at.notes.has_aligned, || {
        AtEachGate(|rules, node, placer| {
            placer.draft.routing.is_compiled |= placer.draft.routing.awaits_lap;
            place::align_swap(rules, node, placer);
        })
    })
}

/// Shortens the words that aligned swaps have left, which pile up where the swaps were.
pub fn shorten(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let stage = || AtEachGate(|rules, node, placer| _ = place::shorten(rules, node, placer));
    let Standing {
        is_unrouted,
        is_compiled,
        ..
    } = at.draft.routing;
    start_if(at.notes.has_aligned || is_unrouted && is_compiled, stage)
}

pub(super) fn align_gadgets(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let (
        Standing {
            awaits_lap,
            is_unrouted,
            ..
        },
        reader,
    ) = (at.draft.routing, at.rules.reader(&at.draft.tile));
    if awaits_lap {
        return Some(Box::new(CallLap));
    }
    let is_hidden = || is_unrouted && reader.is_some_and(align::has_hidden_gadgets);
    let is_due = at.notes.has_aligned || is_hidden();
    start_if(is_due, || AtEachGate(place::align_gadget))
}

/// Says that the swaps are ready to be taken out. The pass begins again after the lap.
struct CallLap;

impl Stage for CallLap {
    fn gates(&self, _: &PassRules, _: &Draft, _: &mut dyn FnMut() -> Vec<Node>) -> Vec<Node> {
        Vec::new()
    }

    fn advance(&mut self, _: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        placer.draft.routing.is_aligned = true;
        None
    }
}

pub(super) fn take_out(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    start_if(at.rules.unswap.is_some() && at.is_free(), || Swaps {
        pass: None,
        are_known: at.notes.has_left_swaps,
    })
}

/// Takes out the swaps that linear regions have left.
pub(super) fn take_out_again(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    at.notes.has_left_swaps.then(|| take_out(at))?
}

struct Swaps {
    pass: Option<Unswap>,
    /// Whether swaps are known to be there, however rare they are.
    are_known: bool,
}

impl Stage for Swaps {
    fn gates(&self, _: &PassRules, _: &Draft, _: &mut dyn FnMut() -> Vec<Node>) -> Vec<Node> {
        Vec::new()
    }

    fn advance(&mut self, rules: &PassRules, placer: &mut Placer<'_, '_>) -> Option<()> {
        let (rules, Placer { draft, meter, .. }) = (rules.unswap.as_ref()?, placer);
        self.pass = match self.pass.take() {
            Some(pass) => pass.advance(rules, draft, meter),
            None => {
                let is_thorough = draft.is_thorough;
                draft.is_thorough |= self.are_known;
                let pass = Unswap::plan(rules, draft, meter);
                draft.is_thorough = is_thorough;
                pass
            }
        };
        self.pass.as_ref().map(drop)
    }
}
