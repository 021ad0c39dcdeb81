//! Which way round a file runs its two-qubit gates. Lowering loses that:
//!
//! ```text
//! written                                      runs           lowered
//! swap q[0],q[1];                              no direction   cx 0 1; cx 1 0; cx 0 1
//! cz q[1],q[0];                                no direction   h 0; cx 1 0; h 0
//! gate cx a,b { h a; h b; CX b,a; h a; h b; }
//! cx q[1],q[0];                                from 0 to 1    cx 1 0
//! ```
//!
//! So the file is expanded once more, into an *outline*: its own gates are opened, each built-in
//! two-qubit gate leaves one mark, and one-qubit gates leave nothing.

use regraft_circuit::{Gate, Kind, Op};

use crate::basis::Basis;
use crate::definition::{Definition, Origin};
use crate::routes::Route;

/// The marks of an outline.
pub(crate) const DIRECTED: Kind = Kind(0);
const SYMMETRIC: Kind = Kind(1);
pub(crate) const LIKE_A_SWAP: Kind = Kind(2);

/// Appends to an `outline` what a call of `gate` leaves there. False if the gate must be opened first.
pub(crate) fn mark(
    gate: &Definition,
    wires: &[u32],
    gate_set: &Basis,
    outline: &mut Vec<Gate>,
) -> bool {
    let is_native = matches!(gate_set.routes().of(gate), Some(Route::Native(_)));
    match *wires {
        [] | [_] => {}
        _ if is_like_a_swap(gate) && !is_native => {
            if let [a, b] = *wires {
                outline.push(Gate::two(Op::plain(LIKE_A_SWAP), a, b));
            }
        }
        [a, b] if gate.origin != Origin::File => {
            let kind = if is_symmetric(gate) {
                SYMMETRIC
            } else {
                DIRECTED
            };
            outline.push(Gate::two(Op::plain(kind), a, b));
        }
        _ => return false,
    }
    true
}

/// Whether `gate` is a built-in one whose lowering runs a pair both ways.
pub(crate) fn is_like_a_swap(gate: &Definition) -> bool {
    let is_two_way = || {
        let pairs = &gate.pairs().known;
        pairs.iter().any(|&(a, b)| pairs.contains(&(b, a)))
    };
    gate.origin != Origin::File && is_two_way()
}

/// Whether the interaction of a built-in two-qubit `gate` is the same for both of its qubits.
fn is_symmetric(gate: &Definition) -> bool {
    const STANDARD: [&str; 11] = [
        "cz", "cp", "cu1", "cphase", "cs", "csdg", "rxx", "ryy", "rzz", "swap", "iswap",
    ];
    const MAKERS: [&str; 7] = ["xx", "yy", "zz", "xy", "ms", "ZZ", "RZZ"];
    let name = gate.name.as_str();
    STANDARD.contains(&name) || MAKERS.contains(&name) || name.starts_with("cphaseshift")
}
