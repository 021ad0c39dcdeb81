//! Reading one side of a rule.

use regraft_circuit::Kind;
use regraft_rules::{MAX_VARIABLES, MAX_WIRES, Pattern};

/// The most gates that a move matches. Rules with a longer left side are not tried.
pub(crate) const MAX_LEFT: usize = 16;

/// The gate, port and kind of everything on one wire of a side.
pub(crate) fn ports_on(side: &[Pattern], wire: u8) -> impl Iterator<Item = (usize, usize, Kind)> {
    side.iter().enumerate().filter_map(move |(index, gate)| {
        let port = gate.wires().iter().position(|&other| other == wire)?;
        Some((index, port, gate.kind))
    })
}

/// What a rule's wires and variables stand for, where `left` lies on gates with these wires and angles.
#[inline]
pub(crate) fn bind(
    left: &[Pattern],
    gates: impl Iterator<Item = ([u16; 2], u64)>,
) -> ([u16; MAX_WIRES], [u64; MAX_VARIABLES]) {
    let (mut wires, mut variables) = ([0; MAX_WIRES], [0; MAX_VARIABLES]);
    for (pattern, (real, angle)) in left.iter().zip(gates) {
        for (&wire, real) in pattern.wires().iter().zip(real) {
            wires[usize::from(wire)] = real;
        }
        if let Some(variable) = pattern.angle.as_variable() {
            variables[variable] = angle;
        }
    }
    (wires, variables)
}
