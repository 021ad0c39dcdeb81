//! Tells which rules only shuffle Pauli gates about.
//!
//! Half turns and flips pass every gate and change no count that matters, so each rule has many
//! copies that differ only in them. Walks use those copies constantly and gain nothing by them.

use regraft_circuit::{Cost, GateSet};
use regraft_rules::{NoRule, Normaliser, Pattern, Rule};

const HALF_TURN: u64 = 1 << 63;

/// Whether `rule` moves a Pauli gate, and is no cheaper for it.
pub fn is_shuffle(gates: &GateSet, rule: &Rule) -> bool {
    let is_pauli = |gate: &Pattern| {
        gates.name(gate.kind) == "x" || gate.angle.as_constant() == Some(HALF_TURN)
    };
    let absorbs_one = |gate: &Pattern| gate.angle.constant == HALF_TURN;
    let count = |side: &[Pattern]| side.iter().filter(|gate| is_pauli(gate)).count();
    let (before, after) = (count(&rule.left), count(&rule.right));
    let gain = rule.gain(gates);
    if gain > Cost::ZERO {
        return gain.two_qubit == 0 && after > before;
    }
    before + after > 0 || rule.right.iter().any(absorbs_one) || only_signs_differ(rule)
}

fn only_signs_differ(rule: &Rule) -> bool {
    let unsigned = |gate: &Pattern| {
        (
            gate.kind,
            gate.wires,
            gate.angle.coefficients.map(i8::abs),
            gate.angle.constant % HALF_TURN,
        )
    };
    rule.left
        .iter()
        .map(unsigned)
        .eq(rule.right.iter().map(unsigned))
}

/// Whether `rule` is a simpler one, or no rule at all, with constant turns split off on the way.
pub fn is_dressed(gates: &GateSet, normaliser: &Normaliser, rule: &Rule) -> bool {
    let bare = |side: &[Pattern]| -> Vec<Pattern> {
        let mut side = side.to_vec();
        side.iter_mut().for_each(|gate| gate.angle.constant = 0);
        side
    };
    let (left, right) = (bare(&rule.left), bare(&rule.right));
    let constants = |side: &[Pattern]| {
        side.iter()
            .filter(|gate| gate.angle.as_constant().is_some_and(|turns| turns != 0))
            .count()
    };
    rule.gain(gates) <= Cost::ZERO
        && constants(&rule.right) > constants(&rule.left)
        && !matches!(normaliser.rule(&left, &right), Err(NoRule::Refused(_)))
}
