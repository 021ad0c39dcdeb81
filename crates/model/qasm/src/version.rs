//! What the two versions of the language call their gates, functions and constants.

use std::fmt::Display;

use regraft_circuit::real::{Atom, Function, Notation, Real};

/// A version of OpenQASM.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Version {
    /// OpenQASM 2.0.
    #[default]
    Two,
    /// OpenQASM 3.
    Three,
}

impl Version {
    pub(crate) fn notation(self) -> Notation {
        let spelling = |function| match function {
            Function::Power => "**",
            Function::Ln => "log",
            Function::Arcsin => "arcsin",
            Function::Arccos => "arccos",
            Function::Arctan => "arctan",
            _ => function.spelling(),
        };
        match self {
            Version::Two => Notation::PLAIN,
            Version::Three => Notation {
                // Qiskit's reader has the constant and no functions.
                euler: Some("euler"),
                spelling,
                ..Notation::PLAIN
            },
        }
    }

    /// The name of a `function` of one operand, or the sign between two.
    pub(crate) fn spelling(self, function: Function) -> &'static str {
        (self.notation().spelling)(function)
    }

    /// `number` as an expression.
    pub(crate) fn text(self, number: &Real) -> impl Display {
        number.text(self.notation())
    }

    /// The same, as the most readers understand it.
    ///
    /// PyZX takes any expression with `pi` to be in half turns, so that `pi/2+0.3` is 0.8π. Such a number
    /// has the float that readers put for `pi`, which [reads back](Real::from_literal) as π itself.
    /// PennyLane has `ℇ` and no `euler`.
    pub(crate) fn portable_text(self, number: &Real) -> impl Display {
        let mut notation = self.notation();
        let is_multiple =
            number.rational_part().is_zero() && matches!(number.terms(), [(Atom::Pi, _)]);
        if !is_multiple && number.is_arithmetic() {
            notation.pi = "3.141592653589793";
        }
        notation.euler = notation.euler.and(Some("ℇ"));
        number.text(notation)
    }
}

/// The function of one operand that either version calls `name`.
pub(crate) fn function_named(name: &str) -> Option<Function> {
    let is_named =
        |it: Function| Version::Two.spelling(it) == name || Version::Three.spelling(it) == name;
    Function::ALL
        .into_iter()
        .find(|&it| it.arity() == 1 && is_named(it))
}

/// Whether every reader knows the gate `name` once it has read the standard include file.
pub(crate) fn is_included(name: &str, version: Version) -> bool {
    const BOTH: &str = "U CX u1 u2 u3 id x y z h s sdg t tdg rx ry rz cx cy cz ch crz ccx";
    let more = match version {
        Version::Two => "cu1 cu3",
        Version::Three => "p phase sx cp cphase crx cry cu swap cswap",
    };
    BOTH.split(' ')
        .chain(more.split(' '))
        .any(|included| included == name)
}
