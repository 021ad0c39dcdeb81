//! Exact real numbers: a rational, plus rational multiples of π, of symbols and of formulas.
//!
//! Equal representations mean equal numbers. The reverse holds for the linear part only: `sqrt(4)`
//! is a formula, and is not known to be 2.

mod bytes;
mod formula;
mod rational;
mod sum;
mod text;

use std::cmp::Ordering;
use std::hash::BuildHasher;
use std::ops::Add;
use std::sync::Arc;

use rustc_hash::FxBuildHasher;

use crate::qasm::limits::MAX_TERMS;

pub(crate) use formula::{Formula, Function};
pub(crate) use rational::{Rational, low_word};
pub(crate) use sum::RealSum;

/// The most bits in a numerator or a denominator.
pub(crate) const MAX_BITS: usize = 1 << 15;

/// Why some arithmetic has no result.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub(crate) enum RealError {
    #[error("division by zero")]
    DivisionByZero,
    #[error("the expression has no finite real value")]
    Undefined,
    #[error("a number is over the limit of {MAX_BITS} bits")]
    TooManyBits,
    #[error(
        "an expression is over the limit of {} nested functions or {} terms inside functions",
        formula::MAX_DEPTH,
        formula::MAX_WEIGHT
    )]
    TooLarge,
}

/// A number that is treated as independent of all others.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Atom {
    Pi,
    /// A parameter of the whole circuit.
    Symbol(Arc<str>),
    /// A parameter of a gate definition, by position.
    Parameter(u32),
    Formula(Arc<Formula>),
}

/// An exact real number.
#[derive(Debug, Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Real {
    rational: Rational,
    /// Sorted by atom, with no zero coefficient.
    terms: Box<[(Atom, Rational)]>,
}

impl From<Rational> for Real {
    fn from(rational: Rational) -> Real {
        Real {
            rational,
            terms: Box::default(),
        }
    }
}

impl From<Atom> for Real {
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

    pub fn pi_times(coefficient: Rational) -> Real {
        Real::from_parts(Rational::ZERO, [(Atom::Pi, coefficient)])
    }

    pub fn rational_part(&self) -> &Rational {
        &self.rational
    }

    pub fn terms(&self) -> &[(Atom, Rational)] {
        &self.terms
    }

    pub fn is_zero(&self) -> bool {
        self.as_rational().is_some_and(Rational::is_zero)
    }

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

    pub fn scaled(&self, factor: &Rational) -> Real {
        let terms = self
            .terms
            .iter()
            .map(|(atom, own)| (atom.clone(), own * factor));
        Real::from_parts(&self.rational * factor, terms)
    }

    pub fn negated(mut self) -> Real {
        let coefficients = self.terms.iter_mut().map(|(_, coefficient)| coefficient);
        for number in coefficients.chain([&mut self.rational]) {
            *number = number.negated();
        }
        self
    }

    /// Whether a float can hold the number, with room to spare.
    pub fn is_finite(&self) -> bool {
        (self.rational.is_modest() && self.terms.iter().all(|(_, factor)| factor.is_modest()))
            || self.approximate().abs() <= 1e300
    }

    /// Whether every numerator and denominator is within the limit on bits.
    pub fn fits(&self) -> bool {
        self.rational.fits() && self.terms.iter().all(|(_, factor)| factor.fits())
    }

    /// Whether the readers of bytes and of text take the number, with a multiple of π added.
    pub fn is_within_limits(&self) -> bool {
        let others = self.terms.len() - usize::from(self.pi_part().is_some());
        others < MAX_TERMS && self.fits() && self.is_finite()
    }

    /// The number itself, unless it is past the limit on bits.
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

    /// The value with `arguments` in place of the parameters.
    pub fn substitute(&self, arguments: &[Real]) -> Result<Real, RealError> {
        self.substitute_freely(arguments)?.bounded()
    }

    /// As [`Real::substitute`], with no limit on bits: for a phase, which no file has to hold.
    pub fn substitute_freely(&self, arguments: &[Real]) -> Result<Real, RealError> {
        let term = |(atom, coefficient): &(Atom, Rational)| {
            Ok(match atom {
                Atom::Parameter(position) => arguments[*position as usize].scaled(coefficient),
                Atom::Formula(formula) => formula.substitute(arguments)?.scaled(coefficient),
                _ => Real::from_parts(Rational::ZERO, [(atom.clone(), coefficient.clone())]),
            })
        };
        if let ([only], true) = (self.terms(), self.rational.is_zero()) {
            return term(only);
        }
        let mut sum = RealSum::default();
        sum.add(&self.rational.clone().into());
        for each in &self.terms {
            sum.add(&term(each)?);
        }
        Ok(sum.total())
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
