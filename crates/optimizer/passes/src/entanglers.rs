//! Halving Clifford gadgets. Where a device's two-qubit gate is `rxx(pi/2)` or `rzz(pi/2)`, each is
//! lowered to two CNOTs where one does, and no later stage would know the circuit again.
//!
//! The CNOT that is left keeps the order of the gate's qubits. Compilers put the control first, so
//! shortening the words around it gives back the circuit that they started from.

use regraft_diff::Step;
use regraft_diff::graph::{Node, Port};
use regraft_rules::{Library, Pattern, RuleIx};
use regraft_tile::reuse::Placer;
use regraft_tile::shape::Tokened;

use super::stage::{AtEachGate, Setting, Stage, start_if};
use super::{PassRules, place};

/// Elsewhere a Clifford gadget may be one of a layer or a ladder, and is worth more whole. So the
/// stage runs only if they hold one CNOT in this many.
const CNOTS_A_GADGET: i64 = 4;
/// About so many gates are looked at to tell.
const SAMPLED_GATES: usize = 4096;

/// The rules whose left sides are a CNOT, a word on one of its wires, and the same CNOT.
pub(crate) struct HalvingRules(Vec<(RuleIx, Vec<Pattern>)>);

impl HalvingRules {
    pub fn find(library: &Library) -> Option<Self> {
        let names = [
            "halve_xx",
            "halve_xx_inverse",
            "halve_zz",
            "halve_zz_inverse",
        ];
        let rule = |name| {
            let index = library.need(name)?;
            Some((index, library.rule(index)?.left.clone()))
        };
        names.into_iter().map(rule).collect::<Option<_>>().map(Self)
    }

    /// The gadget that `open` starts, and its rule.
    fn gadget(&self, tile: &Tokened, open: Node) -> Option<(RuleIx, Vec<Node>)> {
        (tile.token(open).kind() == self.0[0].1[0].kind).then_some(())?;
        self.0.iter().find_map(|(rule, left)| {
            let side = usize::from(left[1].wires[0]);
            let close = tile.beside(Port::new(open, 1 - side), true)?;
            let word = || tile.along(Port::new(open, side), true).take(left.len() - 1);
            let fits = word().zip(&left[1..]).filter(|(at, gate)| {
                let op = tile.graph.op(at.node());
                op.kind == gate.kind && op.angle.as_turns() == gate.angle.as_constant()
            });
            let is_gadget = fits.count() == left.len() - 1
                && word().last() == Some(Port::new(close.node(), side));
            is_gadget.then(|| {
                (
                    *rule,
                    [open].into_iter().chain(word().map(Port::node)).collect(),
                )
            })
        })
    }
}

pub(super) fn start(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let (rules, tile) = (at.rules.halving.as_ref()?, &at.draft.tile);
    let nodes =
        (0..tile.graph.capacity() as u32).step_by((tile.graph.capacity() / SAMPLED_GATES) | 1);
    let (mut cnots, mut gadgets) = (0, 0);
    for node in nodes.map(Node).filter(|&node| tile.graph.is_live(node)) {
        cnots += i64::from(tile.graph.wires(node).len() == 2);
        gadgets += i64::from(rules.gadget(tile, node).is_some());
    }
    at.notes.has_halved = gadgets > 0 && 2 * gadgets * CNOTS_A_GADGET >= cnots;
    start_if(at.notes.has_halved, || AtEachGate(halve))
}

/// Shortens the words that halving has left.
pub fn shorten(at: &mut Setting<'_>) -> Option<Box<dyn Stage>> {
    let stage = || AtEachGate(|rules, node, placer| _ = place::shorten(rules, node, placer));
    start_if(at.notes.has_halved, stage)
}

fn halve(rules: &PassRules, node: Node, placer: &mut Placer<'_, '_>) {
    let gadget = (rules.halving.as_ref()).and_then(|rules| rules.gadget(&placer.draft.tile, node));
    if let Some((rule, gates)) = gadget {
        place::place(
            rules,
            &gates,
            |_| Ok(vec![Step { rule, anchor: 0 }]),
            placer,
        );
    }
}
