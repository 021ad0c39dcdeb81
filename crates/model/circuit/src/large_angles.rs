//! Angles that are so large that a sum with them is not read as it is written.
//!
//! Sums are exact here, but other readers round them to a float: `rz(2^54+pi/4)` is `rz(2^54)` to them. A multiple of
//! 2π that brought the sum back would be rounded too. So such an angle is only ever doubled, halved or negated.

use rustc_hash::FxHashSet;

use crate::real::Real;
use crate::{Angle, Gates};

/// Past this, a float is off by up to 2e-9. No step makes such a sum.
const LARGE: f64 = (1_u64 << 24) as f64;
/// Past this, it is off by up to 1e-6. A result with such a sum is wrong, whichever release made it.
const HUGE: f64 = (1_u64 << 33) as f64;

impl Real {
    /// Whether a sum with it is wrong once it is rounded to a float.
    pub fn is_huge(&self) -> bool {
        self.approximate().abs() > HUGE
    }
}

impl Angle {
    #[inline]
    fn exceeds(&self, bound: f64) -> bool {
        self.as_turns().is_none() && self.radians().abs() > bound
    }

    /// Whether it is `other` times a whole power of two, of either sign. Both then round alike.
    fn is_a_doubling_of(&self, other: &Angle) -> bool {
        let factor = (self.radians() / other.radians()).round() as i64;
        factor.unsigned_abs().is_power_of_two() && *self == other.times(factor)
    }

    /// Whether it is a large sum of these `terms`, of which a float would lose a part.
    #[inline]
    pub fn is_a_large_sum_of<'a>(&self, mut terms: impl Iterator<Item = &'a Angle>) -> bool {
        self.exceeds(LARGE) && !terms.any(|it| self.is_a_doubling_of(it))
    }
}

/// The distinct angles of one circuit that a float holds only to 1e-6, or worse.
pub struct HugeAngles(FxHashSet<Angle>);

impl HugeAngles {
    /// Those of a result. `None` if it has none, as nearly all do.
    pub fn of(result: &impl Gates) -> Option<Self> {
        Some(Self(above(HUGE, result))).filter(|it| !it.0.is_empty())
    }

    /// Whether one of them is a sum that the `input` does not have.
    pub fn has_a_sum_beyond(&self, input: &impl Gates) -> bool {
        let given = above(LARGE, input);
        let is_given = |it: &Angle| {
            let may_be_a_half = it.to_real().pi_part().is_none();
            let is_like = |other: &Angle| {
                it.is_a_doubling_of(other) || may_be_a_half && other.is_a_doubling_of(it)
            };
            given.contains(it) || given.contains(&-it) || given.iter().any(is_like)
        };
        !self.0.iter().all(is_given)
    }
}

fn above(bound: f64, circuit: &impl Gates) -> FxHashSet<Angle> {
    let mut found = FxHashSet::default();
    circuit.each_gate(|gate| {
        if gate.op.kind.is_gate() && gate.op.angle.exceeds(bound) {
            found.insert(gate.op.angle.clone());
        }
    });
    found
}
