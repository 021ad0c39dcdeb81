//! Counts the rotations that are no Clifford gates.

use std::ops::{Add, Sub};

use serde::{Deserialize, Serialize};

use crate::{Angle, GateSet, Gates, Kind, Op, Part};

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
    pub fn of(circuit: &impl Gates, gate_set: &GateSet) -> Self {
        let mut sum = Self::default();
        circuit.each_gate(|gate| sum = sum + Self::of_op(&gate.op, gate_set));
        sum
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

impl GateSet {
    /// Says that results have these `parts` for each gate of `kind`, so that it counts as their rotations.
    pub fn spell(&mut self, kind: Kind, parts: impl Iterator<Item = Part>) {
        let may_count = |part: &Part| {
            let constant = Op::new(part.kind, Angle::from_turns(part.turns));
            part.times != 0 || NonClifford::of_op(&constant, self) != NonClifford::default()
        };
        let parts = parts.filter(may_count).collect();
        self.set_spelling(kind, parts);
    }
}
