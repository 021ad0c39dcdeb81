//! Angles that are so large that a sum with them is not read as it is written.
//!
//! Sums are exact here, but other readers round them to a float: `rz(2^54+pi/4)` is `rz(2^54)` to them. A multiple of
//! 2π that brought the sum back would be rounded too. So such an angle is only ever doubled, halved or negated.
//! A call with a huge one is not even lowered, and so no step may make one.

use std::f64::consts::PI;

use rustc_hash::{FxHashMap, FxHashSet};

use crate::real::{Rational, Real};
use crate::{Angle, Gate, Gates};

/// Past this, a float is off by up to 2e-9. No step makes such a sum.
const LARGE: f64 = (1_u64 << 24) as f64;
/// Past this, it is off by up to 1e-6. A result with such a sum is wrong, whichever release made it.
const HUGE: f64 = (1_u64 << 33) as f64;

impl Real {
    /// Whether a sum with it is wrong once it is rounded to a float.
    pub fn is_huge(&self) -> bool {
        self.magnitude() > HUGE
    }

    /// Whether both its multiple of π and the rest are huge, as when whole turns are taken off a huge angle. An
    /// [`Angle`] drops those turns, so it cannot show that readers round the sum.
    pub fn has_huge_parts(&self) -> bool {
        let is_huge = |half_turns: &Rational| half_turns.approximate().abs() * PI > HUGE;
        self.pi_part().is_some_and(is_huge) && self.clone().with_pi_part(Rational::ZERO).is_huge()
    }
}

impl Angle {
    #[inline]
    fn exceeds(&self, bound: f64) -> bool {
        self.as_turns().is_none() && self.radians().abs() > bound
    }

    /// Whether it is too large to be brought into a range. Its multiple of π does not count, so that no fold stops
    /// halfway.
    pub(crate) fn is_too_large_to_fold(&self) -> bool {
        let rest = || self.to_real().with_pi_part(Rational::ZERO);
        self.exceeds(LARGE / 2.0) && rest().approximate().abs() > LARGE
    }

    /// Whether it is `other` times a whole power of two, of either sign. Both then round alike.
    fn is_a_doubling_of(&self, other: &Angle) -> bool {
        let factor = (self.radians() / other.radians()).round() as i64;
        factor.unsigned_abs().is_power_of_two() && *self == other.times(factor)
    }

    /// Whether it is `other`, doubled, halved or negated.
    fn rounds_like(&self, other: &Angle) -> bool {
        let may_be_a_half = self.to_real().pi_part().is_none();
        self.is_a_doubling_of(other) || may_be_a_half && other.is_a_doubling_of(self)
    }

    /// Whether it is a large sum of these `terms`, of which a float would lose a part.
    #[inline]
    pub fn is_a_large_sum_of<'a>(&self, mut terms: impl Iterator<Item = &'a Angle>) -> bool {
        let is_like =
            |it: &Angle| self.is_a_doubling_of(it) && (it.exceeds(HUGE) || !self.exceeds(HUGE));
        self.exceeds(LARGE) && !terms.any(is_like)
    }
}

/// The distinct angles of one circuit that a float holds only to 1e-6, or worse.
#[derive(Debug, Clone, Default)]
pub struct HugeAngles(FxHashSet<Angle>);

impl HugeAngles {
    /// Those of a result. `None` if it has none, as nearly all do.
    pub fn of(result: &impl Gates) -> Option<Self> {
        Some(Self(above(HUGE, result))).filter(|it| !it.0.is_empty())
    }

    /// Adds those of `gates` that are sums, and not just one of these `terms`.
    pub fn add_sums(&mut self, gates: &[Gate], terms: &[Angle]) {
        let angles = gates.iter().map(|it| &it.op.angle);
        let is_a_sum =
            |it: &&Angle| it.exceeds(LARGE) && !terms.iter().any(|term| it.rounds_like(term));
        self.0.extend(angles.filter(is_a_sum).cloned());
    }

    /// Leaves out `others`.
    pub fn without(mut self, others: &Self) -> Self {
        self.0.retain(|it| !others.0.contains(it));
        self
    }

    /// Whether one of them is a sum that the `input` does not have. Those that only its lowering has `made` do not
    /// count as its own.
    pub fn has_a_sum_beyond(&self, input: &impl Gates, made: &Self) -> bool {
        let given = Self(above(LARGE, input)).without(made).0;
        let is_given = |it: &Angle| {
            let is_like = |other| it.rounds_like(other);
            given.contains(it) || given.contains(&-it) || given.iter().any(is_like)
        };
        !self.0.iter().all(is_given)
    }
}

/// Whether `result` lacks a huge angle that only one gate of `input` has. That cannot have cancelled, so it has been
/// added to another.
pub fn loses_a_huge_angle(input: &impl Gates, result: &impl Gates) -> bool {
    /// By their digits, which doubling and negating leave alone.
    fn counts(circuit: &impl Gates, bound: f64) -> FxHashMap<u64, u32> {
        let mut counts = FxHashMap::default();
        circuit.each_gate(|gate| {
            if gate.op.kind.is_gate() && gate.op.angle.exceeds(bound) {
                let rest = gate.op.angle.to_real().with_pi_part(Rational::ZERO);
                *counts
                    .entry(rest.approximate().to_bits() << 12)
                    .or_default() += 1;
            }
        });
        counts
    }
    let [given, left] = [counts(input, LARGE), counts(result, LARGE)];
    (counts(input, HUGE).keys()).any(|it| given[it] == 1 && !left.contains_key(it))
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
