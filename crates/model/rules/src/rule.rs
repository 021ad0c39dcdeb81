//! A rule: a small circuit and an equal one that may replace it.

use std::fmt;

use itertools::Itertools;
use regraft_circuit::{Angle, Circuit, Cost, Gate, GateSet, Kind, NO_WIRE, Op};
use serde::{Deserialize, Serialize};

use crate::{AngleExpr, Phase};

/// The most wires that one rule may have.
pub const MAX_WIRES: usize = 6;

/// The most gates on one side of a rule.
pub const MAX_GATES: usize = 32;

/// A rule's place in its library, where lemmas follow the listed rules. Proofs name rules by it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct RuleIx(pub u32);

/// One use of a rule or a lemma.
///
/// The gates of the circuit that the steps start from are numbered from zero, and each step appends
/// the gates of its rule's right side. A left side is connected, so one gate decides the whole match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Step {
    /// The rule.
    pub rule: RuleIx,
    /// The number of the gate that matches the first gate of the rule's left side.
    pub anchor: u32,
}

/// One gate of a rule.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Pattern {
    /// The gate's kind in the library's gate set.
    pub kind: Kind,
    /// The rule's wire at each port; the second is [`Pattern::NO_WIRE`] for a one-qubit gate.
    pub wires: [u8; 2],
    /// Zero for a gate that takes no angle.
    pub angle: AngleExpr,
}

impl Pattern {
    /// Stands for the second wire of a one-qubit gate.
    pub const NO_WIRE: u8 = u8::MAX;

    /// How many wires the gate has.
    pub fn arity(&self) -> usize {
        1 + usize::from(self.wires[1] != Self::NO_WIRE)
    }

    /// The wires in use, by port.
    pub fn wires(&self) -> &[u8] {
        &self.wires[..self.arity()]
    }

    /// This gate on each choice from so many wires.
    pub(crate) fn placements(self, wires: u8) -> impl Iterator<Item = Pattern> {
        let seconds = if self.arity() == 2 {
            (0..wires).collect()
        } else {
            vec![Self::NO_WIRE]
        };
        (0..wires)
            .cartesian_product(seconds)
            .filter(|(first, second)| first != second)
            .map(move |wires| Pattern {
                wires: wires.into(),
                ..self
            })
    }

    /// The gate on the rule's own wires, for these values of the variables.
    pub fn gate(&self, variables: &[Angle]) -> Gate {
        Gate {
            op: Op {
                kind: self.kind,
                angle: self.angle.eval(variables),
            },
            wires: self.wires.map(|wire| {
                if wire == Self::NO_WIRE {
                    NO_WIRE
                } else {
                    wire.into()
                }
            }),
        }
    }
}

/// A directed rule: wherever `left` stands, `right` may stand instead.
///
/// `left` is not empty, is connected and uses every wire. Each variable stands bare in it at least
/// once, which binds it; its other angles are tests. Both sides are in time order.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Rule {
    /// How many wires the rule has.
    pub wires: u8,
    /// What is matched.
    pub left: Vec<Pattern>,
    /// What replaces it; may be empty.
    pub right: Vec<Pattern>,
    /// `matrix(left) = exp(i * phase) * matrix(right)`, with `rz(a) = diag(1, exp(i * a))`.
    pub phase: Phase,
}

impl Rule {
    /// How many variables the rule has; they are numbered from zero.
    pub fn variables(&self) -> usize {
        let bound = self.left.iter().filter_map(|gate| gate.angle.as_variable());
        bound.max().map_or(0, |last| last + 1)
    }

    /// The gates of both sides.
    pub fn gates(&self) -> impl Iterator<Item = &Pattern> {
        self.left.iter().chain(&self.right)
    }

    /// The left side's cost minus the right side's.
    pub fn gain(&self, gates: &GateSet) -> Cost {
        let cost = |side: &[Pattern]| side.iter().map(|gate| gates.cost(gate.kind)).sum::<Cost>();
        cost(&self.left) - cost(&self.right)
    }

    /// Both sides as circuits, for these values of the variables.
    pub fn instance(&self, variables: &[Angle]) -> [Circuit; 2] {
        [&self.left, &self.right].map(|side| Circuit {
            wires: self.wires.into(),
            gates: side.iter().map(|gate| gate.gate(variables)).collect(),
        })
    }

    /// The rule as a library file spells it.
    pub fn display<'a>(&'a self, gates: &'a GateSet) -> impl fmt::Display + 'a {
        let (left, right) = (
            display_side(&self.left, gates),
            display_side(&self.right, gates),
        );
        fmt::from_fn(move |f| write!(f, "{left} -> {right}"))
    }
}

/// A list of gates as a library file spells it.
pub(crate) fn display_side<'a>(side: &'a [Pattern], gates: &'a GateSet) -> impl fmt::Display + 'a {
    fmt::from_fn(move |f| {
        if side.is_empty() {
            return f.write_str("nothing");
        }
        for (position, gate) in side.iter().enumerate() {
            write!(
                f,
                "{}{}",
                if position == 0 { "" } else { "; " },
                gates.name(gate.kind)
            )?;
            if gates.has_angle(gate.kind) {
                write!(f, "({})", gate.angle)?;
            }
            gate.wires()
                .iter()
                .try_for_each(|wire| write!(f, " {wire}"))?;
        }
        Ok(())
    })
}
