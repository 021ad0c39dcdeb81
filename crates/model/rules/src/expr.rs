//! Angles in rules: a constant plus whole multiples of the rule's variables.

use std::fmt;

use regraft_circuit::Angle;
use serde::{Deserialize, Serialize};

/// The most angle variables that one rule may have.
pub const MAX_VARIABLES: usize = 8;

/// The variables' names, in order.
pub(crate) const VARIABLE_NAMES: [char; MAX_VARIABLES] = ['a', 'b', 'c', 'd', 'e', 'f', 'g', 'h'];

/// Pi in turns, where 2^64 is a whole turn.
pub(crate) const PI: u64 = 1 << 63;

/// `constant + coefficients[0]*a + coefficients[1]*b + ...`, modulo 2*pi.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct AngleExpr<Multiple = i8> {
    /// In turns: 2^64 is 2*pi.
    pub constant: u64,
    /// How many times each variable is added.
    pub coefficients: [Multiple; MAX_VARIABLES],
}

/// A rule's phase. It sums the multiples of all the rule's gates, so it needs more room for them.
pub type Phase = AngleExpr<i16>;

impl<Multiple: Copy + Into<i64>> AngleExpr<Multiple> {
    /// The exact value. `variables` must reach the last variable in use.
    pub fn eval<'a>(&self, variables: impl IntoIterator<Item = &'a Angle>) -> Angle {
        let mut sum = Angle::from_turns(self.constant);
        for (&coefficient, value) in self.coefficients.iter().zip(variables) {
            if coefficient.into() != 0 {
                sum = &sum + &value.times(coefficient.into());
            }
        }
        sum
    }
}

impl AngleExpr {
    /// No angle at all.
    pub const ZERO: Self = Self::from_turns(0);

    /// A constant angle.
    pub const fn from_turns(constant: u64) -> Self {
        Self {
            constant,
            coefficients: [0; MAX_VARIABLES],
        }
    }

    /// The variable with this number, alone.
    pub const fn variable(number: usize) -> Self {
        let mut expr = Self::ZERO;
        expr.coefficients[number] = 1;
        expr
    }

    /// The variable's number, if this is one bare variable.
    #[inline]
    pub fn as_variable(&self) -> Option<usize> {
        let bits = u64::from_le_bytes(self.coefficients.map(i8::cast_unsigned));
        let is_bare =
            self.constant == 0 && bits.is_power_of_two() && bits.ilog2().is_multiple_of(8);
        is_bare.then(|| bits.ilog2() as usize / 8)
    }

    /// The value in turns, if no variable takes part.
    pub fn as_constant(&self) -> Option<u64> {
        (self.coefficients == [0; MAX_VARIABLES]).then_some(self.constant)
    }

    /// The value for variables given in turns.
    pub fn eval_turns(&self, variables: &[u64]) -> u64 {
        let terms = self.coefficients.iter().zip(variables);
        terms.fold(self.constant, |sum, (&coefficient, value)| {
            sum.wrapping_add(value.wrapping_mul(coefficient as u64))
        })
    }

    /// The expression with `values` in place of its variables, unless a coefficient overflows.
    pub(crate) fn substituted(&self, values: &[Self; MAX_VARIABLES]) -> Option<Self> {
        let terms = self.coefficients.into_iter().zip(values);
        let mut terms = terms.filter(|&(times, _)| times != 0);
        terms.try_fold(Self::from_turns(self.constant), |sum, (times, value)| {
            sum.plus(times, value)
        })
    }

    /// `self + factor * other`, unless a coefficient overflows.
    pub(crate) fn plus(&self, factor: i8, other: &Self) -> Option<Self> {
        let mut sum = *self;
        sum.constant = sum
            .constant
            .wrapping_add(other.constant.wrapping_mul(factor as u64));
        for (mine, theirs) in sum.coefficients.iter_mut().zip(other.coefficients) {
            *mine = mine.checked_add(theirs.checked_mul(factor)?)?;
        }
        Some(sum)
    }
}

impl fmt::Display for AngleExpr {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut first = true;
        let mut start_term = |f: &mut fmt::Formatter<'_>, factor: i128| {
            match (factor < 0, std::mem::take(&mut first)) {
                (true, _) => f.write_str("-")?,
                (false, false) => f.write_str("+")?,
                (false, true) => {}
            }
            match factor.abs() {
                1 => Ok(()),
                times => write!(f, "{times}*"),
            }
        };
        for (&coefficient, name) in self.coefficients.iter().zip(VARIABLE_NAMES) {
            if coefficient != 0 {
                start_term(f, coefficient.into())?;
                write!(f, "{name}")?;
            }
        }
        match self.constant {
            0 if *self == Self::ZERO => f.write_str("0"),
            0 => Ok(()),
            PI => start_term(f, 1).and_then(|()| f.write_str("pi")),
            turns => {
                let zeros = turns.trailing_zeros();
                start_term(f, ((turns as i64) >> zeros).into())?;
                write!(f, "pi/{}", PI >> zeros)
            }
        }
    }
}
