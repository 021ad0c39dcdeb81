//! Placing the small wins that the first pass finds at one gate.

use std::panic::Location;

use regraft_circuit::Circuit;
use regraft_diff::graph::Node;
use regraft_diff::{Step, fold_steps};
use regraft_provers::Unproved;
use regraft_tile::backlog::Finder;
use regraft_tile::budget::Meter;
use regraft_tile::derivation::Derivation;
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;
use regraft_tile::window::cut_out;

use super::phase_folding::PhaseFolding;
use super::words::MAX_WORD;
use super::{PassRules, align, carry, gadget, toffoli};

/// Aligns the swap that the gate opens, if there is one.
pub(super) fn align_swap(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) {
    let reader = rules.reader(&placer.draft.tile);
    if let Some(gates) = reader.and_then(|reader| align::opposed_gates(reader, node)) {
        let prove = |circuit: &Circuit| {
            let (align, words) = rules
                .align
                .as_ref()
                .zip(rules.words.as_ref())
                .ok_or(Unproved::LacksRules)?;
            Ok(align.prove_opposed(words, circuit).unwrap_or_default())
        };
        place(rules, &gates, prove, placer);
    }
}

/// Aligns the gadget that the gate opens, if there is one.
pub(super) fn align_gadget(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) {
    let reader = rules.reader(&placer.draft.tile);
    if let Some(gates) = reader.and_then(|reader| align::gadget_gates(reader, node)) {
        let prove = |circuit: &Circuit| {
            let (align, words) = rules
                .align
                .as_ref()
                .zip(rules.words.as_ref())
                .ok_or(Unproved::LacksRules)?;
            Ok(align.prove_gadget(words, circuit).unwrap_or_default())
        };
        place(rules, &gates, prove, placer);
    }
}

/// Merges a rotation with an earlier one on the same parity, or else carries the gate back.
pub(super) fn merge(
    rules: &PassRules,
    parities: &mut PhaseFolding,
    node: Node,
    placer: &mut Placer<'_, '_>,
) {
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

/// Shortens the word that starts with the gate, again and again if it is too long to take at once.
/// Returns the gates that were made last, if it was shortened.
pub fn shorten(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) -> Option<Vec<Node>> {
    let words = rules.words.as_ref()?;
    let (mut next, mut latest) = (words.word(&placer.draft.tile, node), None);
    while let Some(word) = next.take() {
        let made = place(
            rules,
            &word,
            |circuit| Ok(words.shorten(circuit).unwrap_or_default()),
            placer,
        );
        if word.len() == MAX_WORD && placer.meter.has_credit() {
            next = (made.iter()).find_map(|&at| words.word(&placer.draft.tile, at));
        }
        latest = Some(made).filter(|made| !made.is_empty()).or(latest);
    }
    latest
}

/// Straightens the gadget that the gate opens, and returns whether there was one to straighten.
pub(super) fn straighten(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) -> bool {
    let Some((spell, reader)) = rules.spell.as_ref().zip(rules.reader(&placer.draft.tile)) else {
        return false;
    };
    let rule = spell.straighten;
    let prove = |_: &Circuit| Ok(vec![Step { rule, anchor: 0 }]);
    (spell.slanted_in_layer(reader, node))
        .is_some_and(|gates| !place(rules, &gates, prove, placer).is_empty())
}

/// Respells the shallow Toffoli that the gate opens, if there is one, and returns the gates made.
pub(super) fn deepen(
    rules: &PassRules,
    node: Node,
    placer: &mut Placer<'_, '_>,
) -> Option<Vec<Node>> {
    rules.shallow.iter().find_map(|shallow| {
        let prove = |_: &Circuit| Ok(shallow.steps.clone());
        let gates = shallow.at(&placer.draft.tile, node)?;
        Some(place(rules, &gates, prove, placer)).filter(|made| !made.is_empty())
    })
}

/// Carries the gate back, unless that would cancel an end of a Toffoli. Returns the gates made.
pub(super) fn carry_outside_toffolis(
    rules: &PassRules,
    node: Node,
    placer: &mut Placer<'_, '_>,
) -> Option<Vec<Node>> {
    let tile = &placer.draft.tile;
    let is_end = |gate, forwards| {
        let kinds = rules.gadgets.filter(|_| rules.pair.is_some());
        let kinds = kinds.filter(|kinds| tile.token(gate).kind() == kinds.cnot);
        kinds.is_some_and(|kinds| toffoli::is_end(kinds, tile, gate, forwards))
    };
    let route = carry::route(rules, tile, node, placer.draft.is_thorough)?;
    (!is_end(node, true) && !is_end(route.gates[0], false))
        .then(|| place(rules, &route.gates, |_| Ok(route.steps), placer))
}

/// Carries the gate back, and returns whether it met one to merge with.
pub(super) fn carry(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) -> bool {
    let route = carry::route(rules, &placer.draft.tile, node, placer.draft.is_thorough);
    route
        .map(|route| place(rules, &route.gates, |_| Ok(route.steps), placer))
        .is_some()
}

/// Places what `prove`'s steps make of `gates`, which are in time order, and returns the gates made.
/// If they leave a gate that does nothing, that is dropped too. No steps mean that there is nothing to do.
#[track_caller]
pub(super) fn place(
    rules: &PassRules,
    gates: &[Node],
    prove: impl FnOnce(&Circuit) -> Result<Vec<Step>, Unproved>,
    placer: &mut Placer<'_, '_>,
) -> Vec<Node> {
    let prove = |circuit: &Circuit, meter: &mut Meter<'_>| {
        meter
            .proved(prove(circuit))
            .filter(|steps| !steps.is_empty())
    };
    place_costly(rules, gates, prove, placer)
}

/// The same where a planner comes first, which may find nothing. `prove` counts tries and failed proofs.
#[track_caller]
pub(super) fn place_costly(
    rules: &PassRules,
    gates: &[Node],
    prove: impl FnOnce(&Circuit, &mut Meter<'_>) -> Option<Vec<Step>>,
    placer: &mut Placer<'_, '_>,
) -> Vec<Node> {
    let circuit = cut_out(&placer.draft.tile, gates).circuit;
    let library = &placer.draft.library;
    let instances = placer
        .cache
        .of_circuit(Location::caller(), circuit, |circuit| {
            let mut steps = prove(circuit, placer.meter)?;
            placer.meter.tries += (steps.len() + gates.len()) as u64 / 2;
            let wins = placer.meter.proved(fold_steps(library, circuit, &steps))?;
            let mut after =
                (wins.iter()).flat_map(|win| win.rewrite.after().gates.iter().zip(&win.made));
            let idle = after.find_map(|(gate, &anchor)| {
                let rule = rules.drop(&gate.op)?;
                Some(Step { rule, anchor })
            });
            let dropped = idle.and_then(|step| {
                steps.push(step);
                placer.meter.proved(fold_steps(library, circuit, &steps))
            });
            dropped.or(Some(wins))
        });
    let made = instances.iter().filter_map(|instance| {
        let consumed = instance.consumed(gates)?;
        (placer.draft).place(&instance.rewrite, &consumed, Finder::Pass, placer.meter)
    });
    made.flatten().collect()
}

/// Places all that a derivation makes of the tile, and returns the gates made, in time order.
pub(super) fn place_derived(
    placer: &mut Placer<'_, '_>,
    derive: impl FnOnce(&Tokened) -> Result<Derivation<'_>, Unproved>,
) -> Option<Vec<Node>> {
    let Placer {
        draft,
        cache,
        meter,
    } = placer;
    let mut outcome = meter
        .proved(derive(&draft.tile))?
        .fold(&draft.library, cache, meter)?;
    outcome.place_all(draft, meter)?;
    let mut made: Vec<Node> = outcome.made().collect();
    draft.tile.graph.sort(&mut made);
    Some(made)
}
