//! A number, the formulas in it, and its linear arithmetic.

use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::ops::Add;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;

use super::rational::{MAX_BITS, Rational};
use crate::limits::MAX_TERMS;

/// The most formulas inside one another.
pub(super) const MAX_DEPTH: u32 = 24;

/// The most terms in a formula, written out.
pub(super) const MAX_WEIGHT: usize = 1000;

/// Why some arithmetic has no result.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum RealError {
    /// A divisor is zero.
    #[error("division by zero")]
    DivisionByZero,
    /// A function is outside its domain, or overflows.
    #[error("the expression has no finite real value")]
    Undefined,
    /// See [`MAX_BITS`].
    #[error("a number is over the limit of {MAX_BITS} bits")]
    TooManyBits,
    /// A formula is too deep or too long.
    #[error(
        "an expression is over the limit of {} nested functions or {} terms inside functions",
        MAX_DEPTH,
        MAX_WEIGHT
    )]
    TooLarge,
}

/// A number that is treated as independent of all others.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Atom {
    /// π.
    Pi,
    /// A parameter of the whole circuit.
    Symbol(Arc<str>),
    /// A parameter of a gate definition, by position.
    Parameter(u32),
    /// What is not linear.
    Formula(Arc<Formula>),
}

/// What a formula computes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
#[expect(missing_docs, reason = "each is the function of its name")]
pub enum Function {
    Product,
    Quotient,
    Power,
    Sin,
    Cos,
    Tan,
    Exp,
    Ln,
    Sqrt,
    Arcsin,
    Arccos,
    Arctan,
    Abs,
}

impl Function {
    /// Every function, in the order of its code in the byte encoding.
    pub const ALL: [Function; 13] = {
        use Function::*;
        [
            Product, Quotient, Power, Sin, Cos, Tan, Exp, Ln, Sqrt, Arcsin, Arccos, Arctan, Abs,
        ]
    };

    /// The number of operands.
    pub fn arity(self) -> usize {
        if self <= Function::Power { 2 } else { 1 }
    }
}

/// A function with its operands.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Formula {
    pub(super) function: Function,
    pub(super) operands: Box<[Real]>,
    pub(super) depth: u32,
    pub(super) weight: usize,
}

impl Formula {
    pub(super) fn is_constant(&self) -> bool {
        self.operands.iter().all(Real::is_constant)
    }

    pub(super) fn approximate(&self) -> f64 {
        let x = self.operands[0].approximate();
        let y = || self.operands[1].approximate();
        match self.function {
            Function::Product => x * y(),
            Function::Quotient => x / y(),
            Function::Power => x.powf(y()),
            Function::Sin => x.sin(),
            Function::Cos => x.cos(),
            Function::Tan => x.tan(),
            Function::Exp => x.exp(),
            Function::Ln => x.ln(),
            Function::Sqrt => x.sqrt(),
            Function::Arcsin => x.asin(),
            Function::Arccos => x.acos(),
            Function::Arctan => x.atan(),
            Function::Abs => x.abs(),
        }
    }
}

/// An exact real number.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Real {
    pub(super) rational: Rational,
    /// Sorted by atom, with no zero coefficient.
    pub(super) terms: Box<[(Atom, Rational)]>,
}

impl From<Rational> for Real {
    #[inline]
    fn from(rational: Rational) -> Real {
        Real {
            rational,
            terms: Box::default(),
        }
    }
}

impl From<Atom> for Real {
    #[inline]
    fn from(atom: Atom) -> Real {
        Real {
            rational: Rational::ZERO,
            terms: Box::new([(atom, Rational::ONE)]),
        }
    }
}

impl Real {
    /// Builds a number from terms that are sorted by atom.
    pub fn from_parts(
        rational: Rational,
        terms: impl IntoIterator<Item = (Atom, Rational)>,
    ) -> Real {
        let terms = terms
            .into_iter()
            .filter(|(_, coefficient)| !coefficient.is_zero())
            .collect();
        Real { rational, terms }
    }

    /// That multiple of π.
    pub fn pi_times(coefficient: Rational) -> Real {
        Real::from_parts(Rational::ZERO, [(Atom::Pi, coefficient)])
    }

    /// The part that has no atom.
    #[inline]
    pub fn rational_part(&self) -> &Rational {
        &self.rational
    }

    /// Each atom with its coefficient.
    #[inline]
    pub fn terms(&self) -> &[(Atom, Rational)] {
        &self.terms
    }

    /// Whether it is known to be zero.
    #[inline]
    pub fn is_zero(&self) -> bool {
        self.as_rational().is_some_and(Rational::is_zero)
    }

    /// The number, if it has no atom.
    #[inline]
    pub fn as_rational(&self) -> Option<&Rational> {
        self.terms.is_empty().then_some(&self.rational)
    }

    /// The number, if it is whole and fits.
    pub fn as_whole(&self) -> Option<i64> {
        let whole = self.as_rational().filter(|number| number.is_whole())?;
        i64::try_from(whole.to_big().numerator()).ok()
    }

    /// The coefficient of π, unless it is zero.
    pub fn pi_part(&self) -> Option<&Rational> {
        self.terms
            .first()
            .filter(|(atom, _)| *atom == Atom::Pi)
            .map(|(_, coefficient)| coefficient)
    }

    /// The same number with another coefficient of π.
    pub fn with_pi_part(self, coefficient: Rational) -> Real {
        let others = self.terms.into_iter().filter(|(atom, _)| *atom != Atom::Pi);
        Real::from_parts(
            self.rational,
            [(Atom::Pi, coefficient)].into_iter().chain(others),
        )
    }

    /// The number times `factor`.
    pub fn scaled(&self, factor: &Rational) -> Real {
        let terms = self
            .terms
            .iter()
            .map(|(atom, own)| (atom.clone(), own * factor));
        Real::from_parts(&self.rational * factor, terms)
    }

    /// The number times -1.
    pub fn negated(mut self) -> Real {
        let coefficients = self.terms.iter_mut().map(|(_, coefficient)| coefficient);
        for number in coefficients.chain([&mut self.rational]) {
            *number = number.negated();
        }
        self
    }

    /// Whether a float can hold the number, with room to spare.
    #[inline]
    pub fn is_finite(&self) -> bool {
        (self.rational.is_modest() && self.terms.iter().all(|(_, factor)| factor.is_modest()))
            || self.magnitude() <= 1e300
    }

    /// About how large it is. A formula may have no value at its symbols' samples, and then counts as 1.
    pub(crate) fn magnitude(&self) -> f64 {
        match self.approximate().abs() {
            value if value.is_nan() && !self.is_constant() => {
                let factors = self.terms.iter().map(|it| &it.1).chain([&self.rational]);
                factors.map(|it| it.approximate().abs()).sum()
            }
            value => value,
        }
    }

    /// Whether every numerator and denominator is within the limit on bits.
    #[inline]
    pub fn fits(&self) -> bool {
        self.rational.fits() && self.terms.iter().all(|(_, factor)| factor.fits())
    }

    /// Whether the readers of bytes and of text take the number, with a multiple of π added.
    pub fn is_within_limits(&self) -> bool {
        let others = self.terms.len() - usize::from(self.pi_part().is_some());
        others < MAX_TERMS && self.fits() && self.is_finite()
    }

    /// The number itself, unless it is past the limit on bits.
    #[inline]
    pub fn bounded(self) -> Result<Real, RealError> {
        if self.fits() {
            Ok(self)
        } else {
            Err(RealError::TooManyBits)
        }
    }

    /// Whether the value depends on no symbol or parameter.
    pub fn is_constant(&self) -> bool {
        self.terms.iter().all(|(atom, _)| match atom {
            Atom::Pi => true,
            Atom::Symbol(_) | Atom::Parameter(_) => false,
            Atom::Formula(formula) => formula.is_constant(),
        })
    }

    /// Whether any of its numbers is more than a short decimal.
    pub fn has_long_number(&self) -> bool {
        let mut factors = self.terms.iter().map(|(_, factor)| factor);
        self.rational.is_long() || factors.any(Rational::is_long)
    }

    /// Roughly the memory that the number takes beside its own, if it shares nothing.
    pub fn heap_bytes(&self) -> usize {
        let atom_bytes = |atom: &Atom| match atom {
            Atom::Pi | Atom::Parameter(_) => 0,
            Atom::Symbol(name) => name.len(),
            Atom::Formula(formula) => {
                let operands = formula.operands.iter().map(Real::heap_bytes);
                size_of::<Formula>() + size_of_val(&*formula.operands) + operands.sum::<usize>()
            }
        };
        let terms =
            (self.terms.iter()).map(|(atom, factor)| atom_bytes(atom) + factor.heap_bytes());
        self.rational.heap_bytes() + size_of_val(self.terms()) + terms.sum::<usize>()
    }

    /// See [`Angle::work`](crate::Angle::work). An angle reduces even a short multiple of π as a fraction.
    pub fn work(&self) -> u64 {
        let factors = self.terms.iter().map(|(_, factor)| factor);
        let long = factors.chain([&self.rational]).filter(|it| it.is_long());
        let fractions = long.chain(self.pi_part()).map(Rational::work_as_fraction);
        4 * self.heap_bytes() as u64 + fractions.sum::<u64>()
    }

    /// The value, rounded. Each symbol stands for an arbitrary but fixed number between 0 and 1.
    pub fn approximate(&self) -> f64 {
        let terms = self.terms.iter().map(|(atom, coefficient)| {
            let value = match atom {
                Atom::Pi => std::f64::consts::PI,
                Atom::Symbol(_) | Atom::Parameter(_) => scatter(atom) as f64 / u64::MAX as f64,
                Atom::Formula(formula) => formula.approximate(),
            };
            value * coefficient.approximate()
        });
        self.rational.approximate() + terms.sum::<f64>()
    }
}

/// A well-mixed hash that is the same in every run.
pub(crate) fn scatter(value: impl std::hash::Hash) -> u64 {
    let hash = FxBuildHasher.hash_one((1u8, value));
    FxBuildHasher.hash_one(hash ^ hash >> 31)
}

impl Add for &Real {
    type Output = Real;

    fn add(self, other: &Real) -> Real {
        let (mut ours, mut theirs) = (self.terms.iter().peekable(), other.terms.iter().peekable());
        let merged = std::iter::from_fn(|| match (ours.peek(), theirs.peek()) {
            (Some((a, _)), Some((b, _))) => match a.cmp(b) {
                Ordering::Less => ours.next().cloned(),
                Ordering::Greater => theirs.next().cloned(),
                Ordering::Equal => Some((a.clone(), &ours.next()?.1 + &theirs.next()?.1)),
            },
            _ => ours.next().or_else(|| theirs.next()).cloned(),
        });
        Real::from_parts(&self.rational + &other.rational, merged)
    }
}
