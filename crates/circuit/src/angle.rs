//! Exact angles, modulo a full turn.

use std::fmt;
use std::ops::{Add, Neg, Sub};
use std::sync::Arc;

use crate::codec::{DecodeError, Reader, put_varint};
use crate::real::Real;

/// An exact angle, modulo 2π.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Angle {
    turns: u64,
    rest: Option<Arc<Real>>,
}

impl Angle {
    /// No rotation.
    pub const ZERO: Angle = Angle::from_turns(0);

    /// The angle `turns` · 2π / 2⁶⁴.
    pub const fn from_turns(turns: u64) -> Angle {
        Angle { turns, rest: None }
    }

    /// The angle in units of 2π / 2⁶⁴, if it is a whole number of them.
    pub fn as_turns(&self) -> Option<u64> {
        self.rest.is_none().then_some(self.turns)
    }

    /// Whether this is exactly no rotation.
    pub fn is_zero(&self) -> bool {
        self.as_turns() == Some(0)
    }

    /// The angle added to itself `factor` times.
    pub fn times(&self, factor: i64) -> Angle {
        Angle::from_turns(self.turns.wrapping_mul(factor as u64))
    }

    /// A 64-bit stand-in for the angle.
    pub fn shadow(&self) -> u64 {
        self.turns
    }

    /// The angle in radians, rounded.
    pub fn radians(&self) -> f64 {
        self.turns as i64 as f64 * std::f64::consts::PI / 2f64.powi(63)
    }

    /// Appends the angle's one encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.turns.reverse_bits());
    }

    /// Reads what [`Angle::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Angle, DecodeError> {
        Ok(Angle::from_turns(reader.varint()?.reverse_bits()))
    }
}

impl Add for &Angle {
    type Output = Angle;
    fn add(self, other: &Angle) -> Angle {
        Angle::from_turns(self.turns.wrapping_add(other.turns))
    }
}

impl Sub for &Angle {
    type Output = Angle;
    fn sub(self, other: &Angle) -> Angle {
        self + &-other
    }
}

impl Neg for &Angle {
    type Output = Angle;
    fn neg(self) -> Angle {
        self.times(-1)
    }
}

impl fmt::Display for Angle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.radians())
    }
}
