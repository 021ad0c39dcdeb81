//! What a circuit costs, and what a rewrite gains.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Neg, Sub, SubAssign};

use serde::{Deserialize, Serialize};

use crate::{Circuit, GateSet, Op, Part};

/// A cost, or a difference of costs. Two-qubit cost decides; the number of gates breaks ties.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Cost {
    /// The sum of the costs that the library declares for the gates.
    pub two_qubit: i64,
    /// The number of gates, without fences and placeholders.
    pub gates: i64,
}

impl Cost {
    /// The cost of nothing.
    pub const ZERO: Cost = Cost::new(0, 0);

    /// A cost from its two parts.
    pub const fn new(two_qubit: i64, gates: i64) -> Self {
        Self { two_qubit, gates }
    }
}

impl Add for Cost {
    type Output = Cost;
    fn add(self, other: Cost) -> Cost {
        Cost::new(self.two_qubit + other.two_qubit, self.gates + other.gates)
    }
}

impl Sub for Cost {
    type Output = Cost;
    fn sub(self, other: Cost) -> Cost {
        Cost::new(self.two_qubit - other.two_qubit, self.gates - other.gates)
    }
}

impl Neg for Cost {
    type Output = Cost;
    fn neg(self) -> Cost {
        Cost::ZERO - self
    }
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Cost) {
        *self = *self + other;
    }
}

impl SubAssign for Cost {
    fn sub_assign(&mut self, other: Cost) {
        *self = *self - other;
    }
}

impl Sum for Cost {
    fn sum<I: Iterator<Item = Cost>>(costs: I) -> Cost {
        costs.fold(Cost::ZERO, Add::add)
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} two-qubit, {} gates", self.two_qubit, self.gates)
    }
}

/// The rotations of a circuit that are not Clifford gates.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct NonClifford {
    /// Those by an odd multiple of π/4.
    pub t: i64,
    /// Those by any other angle that is not a multiple of π/2.
    pub other_rotations: i64,
}

impl NonClifford {
    /// The rotations of one gate. A controlled phase is three, each by half its angle. A gate that a
    /// result spells in others has theirs.
    pub fn of_op(op: &Op, gate_set: &GateSet) -> Self {
        let Some(parts) = gate_set.spelling(op.kind) else {
            return Self::of_unspelt(op, gate_set);
        };
        let count = |part: &Part| Self::of_unspelt(&part.in_spelling_of(op), gate_set);
        parts.iter().map(count).fold(Self::default(), Add::add)
    }

    fn of_unspelt(op: &Op, gate_set: &GateSet) -> Self {
        const EIGHTH_TURN: u64 = 1 << 61;
        let (count, turns) = match gate_set.name(op.kind) {
            _ if !op.kind.is_gate() => return Self::default(),
            "t" | "tdg" => (1, Some(EIGHTH_TURN)),
            "ch" => (2, Some(EIGHTH_TURN)),
            "cp" | "cu1" => (
                3,
                op.angle
                    .as_turns()
                    .filter(|turns| turns % 2 == 0)
                    .map(|turns| turns / 2),
            ),
            _ => (1, op.angle.as_turns()),
        };
        let (t, other_rotations) = match turns.map(|turns| turns % (2 * EIGHTH_TURN)) {
            Some(0) => (0, 0),
            Some(EIGHTH_TURN) => (count, 0),
            _ => (0, count),
        };
        Self { t, other_rotations }
    }

    /// By how many of each kind some rewrites break the bound on rotations, if they have saved these
    /// together. The bound is that no result has more of either kind than its input.
    pub fn overdraft(self) -> Self {
        Self {
            t: (-self.t).max(0),
            other_rotations: (-self.other_rotations).max(0),
        }
    }

    /// Whether there is any [overdraft](Self::overdraft).
    pub fn is_overdrawn(self) -> bool {
        self.overdraft() != Self::default()
    }

    /// Whether there are more of either kind than in `limit`.
    pub fn exceeds(self, limit: Self) -> bool {
        (limit - self).is_overdrawn()
    }

    /// The rotations of all the gates of `circuit`.
    pub fn of(circuit: &Circuit, gate_set: &GateSet) -> Self {
        (circuit.gates.iter())
            .map(|gate| Self::of_op(&gate.op, gate_set))
            .fold(Self::default(), Add::add)
    }
}

impl Add for NonClifford {
    type Output = Self;
    fn add(self, other: Self) -> Self {
        Self {
            t: self.t + other.t,
            other_rotations: self.other_rotations + other.other_rotations,
        }
    }
}

impl Sub for NonClifford {
    type Output = Self;
    fn sub(self, other: Self) -> Self {
        Self {
            t: self.t - other.t,
            other_rotations: self.other_rotations - other.other_rotations,
        }
    }
}
