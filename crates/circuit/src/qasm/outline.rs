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

use rustc_hash::FxHashSet;

use super::Result;
use super::definition::{Definition, Origin};
use super::frame::Program;
use super::reader::read_qasm;
use super::routes::Route;
use crate::{Directions, Gate, GateSet, Kind, Op};

/// The marks of an outline.
const DIRECTED: Kind = Kind(0);
const SYMMETRIC: Kind = Kind(1);
const LIKE_A_SWAP: Kind = Kind(2);

/// The pairs on which a file runs gates, each in the order in which it is written. A swap that is
/// lowered is only in the last.
#[derive(Debug, Clone)]
pub struct WrittenDirections {
    directed: FxHashSet<[u32; 2]>,
    /// Also those of gates such as `cz`, whose qubits may change places.
    in_gates: FxHashSet<[u32; 2]>,
    /// Also those in fences.
    anywhere: FxHashSet<[u32; 2]>,
    /// Those of the swaps and their like.
    in_swaps: FxHashSet<[u32; 2]>,
}

impl WrittenDirections {
    /// Those of a file that is to be lowered into `gate_set`.
    pub fn read(source: &[u8], gate_set: &GateSet) -> Result<Self> {
        let mut marks = gate_set.clone();
        marks.gives_outline = true;
        Ok(Self::of(&read_qasm(source, &marks)?, |it| it))
    }

    /// Takes each gate of a `lowered` file to be written so.
    pub fn of_lowered(lowered: &Program) -> Self {
        Self::of(lowered, |_| DIRECTED)
    }

    fn of(program: &Program, mark: impl Fn(Kind) -> Kind) -> Self {
        let mut in_swaps = FxHashSet::default();
        let (mut directed, mut in_gates) = (FxHashSet::default(), FxHashSet::default());
        let gates = program.circuit.gates.iter();
        for gate in gates.filter(|it| it.op.kind.is_gate() && it.arity() == 2) {
            match mark(gate.op.kind) {
                DIRECTED => directed.insert(gate.wires),
                LIKE_A_SWAP => in_swaps.insert(gate.wires),
                _ => in_gates.insert(gate.wires),
            };
        }
        in_gates.extend(&directed);
        let in_fences = program.frame.pairs_in_fences().known.iter();
        let mut anywhere = in_gates.clone();
        anywhere.extend(in_fences.map(|&(a, b)| [a, b]));
        Self {
            directed,
            in_gates,
            anywhere,
            in_swaps,
        }
    }

    /// Whether a gate outside the fences is written against `directions`.
    pub fn has_gate_against(&self, directions: &Directions) -> bool {
        self.in_gates.iter().any(|&pair| directions.lacks(pair))
    }

    /// The same, with swaps and their like counted too.
    pub fn has_any_against(&self, directions: &Directions) -> bool {
        (self.in_gates.union(&self.in_swaps)).any(|&pair| directions.lacks(pair))
    }

    /// The same among the gates that are not symmetric.
    pub fn has_directed_gate_against(&self, directions: &Directions) -> bool {
        self.first_directed_gate_against(directions).is_some()
    }

    /// The lowest qubits of such a gate.
    pub fn first_directed_gate_against(&self, directions: &Directions) -> Option<[u32; 2]> {
        let pairs = self.directed.iter().copied();
        pairs.filter(|&pair| directions.lacks(pair)).min()
    }

    /// What the gates that are not symmetric show.
    pub fn of_directed_gates(&self) -> Directions {
        Directions::of_pairs(&self.directed)
    }

    /// Those of the pairs that have only swaps and their like: each goes the way of its first `lowered` gate.
    pub fn of_swaps(&self, lowered: &Program) -> Directions {
        Directions::of_first_gates(&lowered.circuit, |it| !self.anywhere.contains(&it))
    }

    /// What all the gates show, or else those in fences.
    pub fn of_all_gates(&self) -> Directions {
        Directions::of_pairs(&self.in_gates).and(&Directions::of_pairs(&self.anywhere))
    }
}

/// Appends to an `outline` what a call of `gate` leaves there. False if the gate must be opened first.
pub(super) fn mark(
    gate: &Definition,
    wires: &[u32],
    gate_set: &GateSet,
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
pub(super) fn is_like_a_swap(gate: &Definition) -> bool {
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
