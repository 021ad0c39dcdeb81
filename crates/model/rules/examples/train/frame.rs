//! Tells which rules only shuffle constant turns about.
//!
//! Half turns and flips pass every gate and change no count that matters, so each rule has many
//! copies that differ only in them. Walks use those copies constantly and gain nothing by them.

use itertools::Itertools;
use regraft_circuit::{Cost, GateSet};
use regraft_rules::{Library, NoRule, Normaliser, Pattern, Rule};

use crate::runs::HALF;

/// Those of `rules`, over the gates of `library`, that do more than shuffle constants about.
pub fn worthwhile(library: &Library, mut rules: Vec<Rule>) -> Vec<Rule> {
    let (gates, normaliser) = (library.gate_set(), Normaliser::new(library));
    rules.retain(|rule| {
        !carries_paulis(gates, rule)
            && !only_moves_paulis(gates, &normaliser, rule)
            && !splits_turns(gates, &normaliser, rule)
    });
    rules
}

fn is_pauli(gates: &GateSet, gate: &Pattern) -> bool {
    gates.name(gate.kind) == "x" || gate.angle.as_constant() == Some(HALF)
}

/// Whether a Pauli gate takes part in `rule`, and is not on its way out.
fn carries_paulis(gates: &GateSet, rule: &Rule) -> bool {
    let [before, after] = [&rule.left, &rule.right]
        .map(|side| side.iter().filter(|gate| is_pauli(gates, gate)).count());
    match rule.gain(gates) {
        gain if gain > Cost::ZERO => gain.two_qubit == 0 && after > before,
        _ => before + after > 0 || rule.right.iter().any(|gate| gate.angle.constant == HALF),
    }
}

/// Whether `rule` gains nothing, and its sides differ only in Pauli gates and the signs they flip.
pub fn only_moves_paulis(gates: &GateSet, normaliser: &Normaliser, rule: &Rule) -> bool {
    let unsigned = |mut gate: Pattern| {
        gate.angle.coefficients = gate.angle.coefficients.map(i8::abs);
        gate.angle.constant %= HALF;
        gate
    };
    let [left, right] = [&rule.left, &rule.right].map(|side| {
        side.iter()
            .filter(|gate| !is_pauli(gates, gate))
            .copied()
            .map(unsigned)
            .collect_vec()
    });
    rule.gain(gates) <= Cost::ZERO && normaliser.rule(&left, &right) == Err(NoRule::Trivial)
}

/// Whether `rule` gains nothing, and is a simpler rule or none with constant turns split off.
fn splits_turns(gates: &GateSet, normaliser: &Normaliser, rule: &Rule) -> bool {
    let is_turn = |gate: &&Pattern| gate.angle.as_constant().is_some_and(|turns| turns != 0);
    let [before, after] = [&rule.left, &rule.right].map(|side| side.iter().filter(is_turn).count());
    let [mut left, mut right] = [rule.left.clone(), rule.right.clone()];
    left.iter_mut()
        .chain(&mut right)
        .for_each(|gate| gate.angle.constant = 0);
    rule.gain(gates) <= Cost::ZERO
        && after > before
        && !matches!(normaliser.rule(&left, &right), Err(NoRule::Refused(_)))
}
