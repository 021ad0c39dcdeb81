//! A routed code is held whole. The swaps of its data spread faults too, and a compiler may have merged
//! some of its ancillas' gates beyond recognition.

use super::qubit::Qubit;
use super::steps::{each_position, pairs_at};
use crate::Gates;

/// Ancillas that have other work too show a code by so many parity checks, if those are one in so many of their measurements.
const LEAST_CHECKS: u32 = 3;
const MEASUREMENTS_A_CHECK: u32 = 3;

/// What shows a circuit with swaps to be a code.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RoutedCode {
    /// Some ancilla may check a parity, as one does by chance in most circuits that measure early. The circuits that
    /// 0.4.0 has stored are fenced by this.
    AnyCheck,
    /// Some such ancilla does nothing else, or they mostly measure parities. See `journal/routed-codes.md`.
    Regular,
}

impl RoutedCode {
    /// Whether `all` qubits show it, of which some `are_ancillas`.
    pub(super) fn shows_in(self, all: &[Qubit], are_ancillas: &[bool]) -> bool {
        let ancillas = all.iter().zip(are_ancillas).filter(|it| *it.1);
        let checking = Vec::from_iter(ancillas.map(|it| it.0).filter(|it| it.may_check));
        let sum = |count: fn(&Qubit) -> u32| checking.iter().map(|it| count(it)).sum::<u32>();
        let (checks, measurements) = (sum(|it| it.checks), sum(|it| it.measurements));
        match self {
            Self::AnyCheck => !checking.is_empty(),
            Self::Regular => {
                checking.iter().any(|it| it.is_wholly_measured())
                    || checks >= LEAST_CHECKS.max(measurements.div_ceil(MEASUREMENTS_A_CHECK))
            }
        }
    }
}

/// The positions of all two-qubit gates on the wires of those `found`, which are rising, and on the wires
/// that `swaps` join to them. There are none if no swap touches such a wire.
pub(super) fn rest_of_routed_codes(
    circuit: &impl Gates,
    found: &[u32],
    swaps: &[[u32; 2]],
) -> Vec<u32> {
    let mut partners = vec![Vec::new(); circuit.width() as usize];
    for &[a, b] in swaps {
        partners[a as usize].push(b);
        partners[b as usize].push(a);
    }
    let mut is_found = vec![false; circuit.width() as usize];
    pairs_at(circuit, found, |_, gate| {
        gate.wires
            .iter()
            .for_each(|&wire| is_found[wire as usize] = true)
    });
    let mut due = Vec::from_iter((0..circuit.width()).filter(|&wire| is_found[wire as usize]));
    if due.iter().all(|&wire| partners[wire as usize].is_empty()) {
        return Vec::new();
    }
    let mut is_in_code = vec![false; circuit.width() as usize];
    while let Some(wire) = due.pop() {
        is_in_code[wire as usize] = true;
        due.append(&mut partners[wire as usize]);
    }
    let mut positions = Vec::new();
    each_position(circuit, |position, rest| {
        let is_pair = rest[0].op.kind.is_gate() && rest[0].arity() == 2;
        if is_pair && rest[0].wires.iter().any(|&it| is_in_code[it as usize]) {
            positions.push(position);
        }
    });
    positions
}
