//! The range of angles for which a device is calibrated: from 0 to π/2, for `rzz` and `rxx`.

use std::f64::consts::{FRAC_PI_2, TAU};

use crate::real::{Rational, Real};
use crate::{Angle, GateSet, Gates, Op};

/// How an angle misses the range, once whole turns are taken off it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum OutOfRange {
    /// It is from -π/2 to 0.
    Negative,
    /// It is nearer to π than to 0.
    Obtuse,
}

impl Angle {
    /// Its value from -π to π, unless it depends on a symbol or is so large that readers would round the difference.
    pub fn to_principal_real(&self) -> Real {
        let real = self.to_real();
        match (real.approximate() / TAU).round_ties_even() as i64 {
            turns if turns == 0 || !self.is_constant() || self.is_too_large_to_fold() => real,
            turns => &real + &Real::pi_times(Rational::scaled(-i128::from(turns), 1, 0)),
        }
    }
}

/// A bound on the error in an angle that comes to so many `radians`.
fn rounding(radians: f64) -> f64 {
    8.0 * f64::EPSILON * (radians.abs() + TAU)
}

/// So many `radians`, less whole turns.
fn principal(radians: f64) -> f64 {
    radians - (radians / TAU).round() * TAU
}

impl GateSet {
    /// How `op` misses its range, if it has one. An angle that depends on a symbol cannot be judged, nor can
    /// one that is too large to fold.
    pub fn out_of_range(&self, op: &Op) -> Option<OutOfRange> {
        (self.has_range(op.kind) && op.angle.is_constant()).then_some(())?;
        (!op.angle.is_too_large_to_fold()).then_some(())?;
        let radians = op.angle.radians();
        let value = principal(radians);
        let (miss, by) = match value.abs() - FRAC_PI_2 {
            by if by > 0.0 && value > 0.0 => (OutOfRange::Obtuse, by),
            by if by > rounding(radians) => (OutOfRange::Obtuse, by),
            _ => (OutOfRange::Negative, -value),
        };
        // A sum with π is rounded, so at an end of the range it might be folded to and fro for ever.
        // Just below 0 it is not, if its negative is above.
        let is_sure = || {
            by > rounding(radians)
                || op.angle.to_real().pi_part().is_none()
                || miss == OutOfRange::Negative && principal((-&op.angle).radians()) > 0.0
        };
        (by > 0.0 && is_sure()).then_some(miss)
    }

    /// Whether no gate of `circuit` is [out of range](Self::out_of_range).
    pub fn is_in_range(&self, circuit: &impl Gates) -> bool {
        !self.has_ranges() || circuit.find_gate(|it| self.out_of_range(&it.op)).is_none()
    }

    /// Whether any kind [has a range](Self::has_range).
    pub fn has_ranges(&self) -> bool {
        self.kinds().any(|kind| self.has_range(kind))
    }
}
