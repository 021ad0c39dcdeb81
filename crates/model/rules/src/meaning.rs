//! What each gate that a library may declare does, in a few primitive actions.
//!
//! Every meaning has period 2*pi in its angle, so global phases add up modulo 2*pi.

use regraft_circuit::Kind;

use crate::expr::PI;
use crate::{AngleExpr, Pattern};

/// One primitive action on a gate's ports.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Action {
    /// The Hadamard gate on a port.
    Hadamard(usize),
    /// `sx` on a port: `(exp(i * pi/4) + exp(-i * pi/4) * x) / sqrt(2)`.
    RootOfFlip(usize),
    /// Flips a port.
    Flip(usize),
    /// Flips the second port named where the first is one.
    ControlledFlip(usize, usize),
    /// Multiplies by `exp(i * amount)` where all these ports are one.
    Phase(&'static [usize], Amount),
}

/// The size of a [`Action::Phase`].
#[derive(Clone, Copy, Debug)]
pub(crate) enum Amount {
    /// The gate's own angle.
    Own,
    /// A constant, in turns.
    Turns(u64),
}

impl Amount {
    /// The angle, in `gate`.
    pub fn of(self, gate: &Pattern) -> AngleExpr {
        match self {
            Amount::Own => gate.angle,
            Amount::Turns(turns) => AngleExpr::from_turns(turns),
        }
    }
}

/// A gate that a library may declare, under its OpenQASM name.
#[derive(Debug)]
pub(crate) struct Meaning {
    pub name: &'static str,
    pub arity: usize,
    /// In time order.
    pub actions: &'static [Action],
}

impl Meaning {
    /// The gate with this name.
    pub fn of(name: &str) -> Option<&'static Self> {
        MEANINGS.iter().find(|meaning| meaning.name == name)
    }

    /// Every name that [`Meaning::of`] knows.
    pub fn names() -> String {
        MEANINGS
            .iter()
            .map(|meaning| meaning.name)
            .collect::<Vec<_>>()
            .join(", ")
    }

    /// This gate on the first wires, with the variable of this number for its angle if it has one.
    pub fn pattern(&self, kind: Kind, variable: usize) -> Pattern {
        Pattern {
            kind,
            wires: [0, if self.arity == 2 { 1 } else { Pattern::NO_WIRE }],
            angle: if self.has_angle() {
                AngleExpr::variable(variable)
            } else {
                AngleExpr::ZERO
            },
        }
    }

    pub fn has_angle(&self) -> bool {
        self.actions
            .iter()
            .any(|action| matches!(action, Action::Phase(_, Amount::Own)))
    }
}

/// The bits of a basis state that stand for `ports` of a gate on `wires`.
pub(crate) fn mask(ports: &[usize], wires: [u8; 2]) -> usize {
    ports.iter().fold(0, |mask, &port| mask | 1 << wires[port])
}

const H0: Action = Action::Hadamard(0);
const H1: Action = Action::Hadamard(1);
const X: Action = Action::Flip(0);
const CX: Action = Action::ControlledFlip(0, 1);
const XC: Action = Action::ControlledFlip(1, 0);
const RZ: Action = Action::Phase(&[0], Amount::Own);
const RZ1: Action = Action::Phase(&[1], Amount::Own);
const Z: Action = eighths(&[0], 4);
const S: Action = eighths(&[0], 2);
const S1: Action = eighths(&[1], 2);
const SDG: Action = eighths(&[0], -2);
const SDG1: Action = eighths(&[1], -2);
const CZ: Action = eighths(&[0, 1], 4);

/// A phase of so many times pi/4.
const fn eighths(ports: &'static [usize], count: i64) -> Action {
    Action::Phase(ports, Amount::Turns((PI / 4).wrapping_mul(count as u64)))
}

const fn gate(name: &'static str, arity: usize, actions: &'static [Action]) -> Meaning {
    Meaning {
        name,
        arity,
        actions,
    }
}

#[rustfmt::skip]
static MEANINGS: &[Meaning] = &[
    gate("h", 1, &[H0]),
    gate("x", 1, &[X]),
    gate("y", 1, &[SDG, X, S]),
    gate("z", 1, &[Z]),
    gate("s", 1, &[S]),
    gate("sdg", 1, &[SDG]),
    gate("t", 1, &[eighths(&[0], 1)]),
    gate("tdg", 1, &[eighths(&[0], -1)]),
    gate("sx", 1, &[Action::RootOfFlip(0)]),
    gate("sxdg", 1, &[H0, SDG, H0]),
    gate("rz", 1, &[RZ]),
    gate("p", 1, &[RZ]),
    gate("u1", 1, &[RZ]),
    gate("rx", 1, &[H0, RZ, H0]),
    gate("ry", 1, &[SDG, H0, RZ, H0, S]),
    gate("cx", 2, &[CX]),
    gate("cy", 2, &[SDG1, CX, S1]),
    gate("cz", 2, &[CZ]),
    gate("ch", 2, &[S1, H1, eighths(&[1], 1), CX, eighths(&[1], -1), H1, SDG1]),
    gate("swap", 2, &[CX, XC, CX]),
    gate("iswap", 2, &[S, S1, CZ, CX, XC, CX]),
    gate("ecr", 2, &[S, H1, S1, H1, CX, X, eighths(&[], -1)]),
    gate("cp", 2, &[Action::Phase(&[0, 1], Amount::Own)]),
    gate("cu1", 2, &[Action::Phase(&[0, 1], Amount::Own)]),
    gate("rxx", 2, &[H0, H1, CX, RZ1, CX, H0, H1]),
    gate("ryy", 2, &[SDG, SDG1, H0, H1, CX, RZ1, CX, H0, H1, S, S1]),
    gate("rzz", 2, &[CX, RZ1, CX]),
];
