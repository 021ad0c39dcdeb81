//! Arithmetic that is not linear: exact where it can be, and otherwise kept as a formula.

use std::sync::Arc;

use dashu_base::BitTest;
use dashu_ratio::RBig;

use super::number::{Atom, Formula, Function, MAX_DEPTH, MAX_WEIGHT, Real, RealError};
use super::rational::{MAX_BITS, Rational};
use super::sum::RealSum;

/// Whole powers up to this one are written as products.
const MAX_REPEATED_FACTORS: usize = 16;

impl Function {
    /// The function applied to [`Function::arity`] operands.
    pub fn apply(self, operands: &[Real]) -> Result<Real, RealError> {
        let exact = match (self, operands) {
            (Function::Product, [a, b]) => exact_product(a, b),
            (Function::Quotient, [_, b]) if b.is_zero() => return Err(RealError::DivisionByZero),
            (Function::Quotient, [a, b]) => exact_quotient(a, b),
            (Function::Power, [base, exponent]) => simpler_power(base, exponent)?,
            _ => None,
        };
        match exact {
            Some(value) => value.bounded(),
            None => Ok(Atom::Formula(Arc::new(Formula::new(self, operands)?)).into()),
        }
    }
}

impl Formula {
    fn new(function: Function, operands: &[Real]) -> Result<Formula, RealError> {
        let (mut depth, mut weight) = (1, operands.len());
        for (atom, _) in operands.iter().flat_map(Real::terms) {
            weight += 1;
            if let Atom::Formula(inner) = atom {
                depth = depth.max(inner.depth + 1);
                weight += inner.weight;
            }
        }
        if depth > MAX_DEPTH || weight > MAX_WEIGHT {
            return Err(RealError::TooLarge);
        }
        let formula = Formula {
            function,
            operands: operands.into(),
            depth,
            weight,
        };
        if formula.is_constant() && !formula.approximate().is_finite() {
            return Err(RealError::Undefined);
        }
        Ok(formula)
    }

    fn substitute(&self, arguments: &[Real]) -> Result<Real, RealError> {
        let operands = self
            .operands
            .iter()
            .map(|operand| operand.substitute(arguments));
        self.function
            .apply(&operands.collect::<Result<Vec<_>, _>>()?)
    }
}

impl Real {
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
}

/// The rational `a / b`, if there is one and `b` is not rational itself.
fn ratio(a: &Real, b: &Real) -> Option<Rational> {
    let ratio = &a.terms.first()?.1 * &b.terms.first()?.1.inverse();
    (b.scaled(&ratio) == *a).then_some(ratio)
}

fn exact_product(a: &Real, b: &Real) -> Option<Real> {
    let one_way = |a: &Real, b: &Real| match (b.as_rational(), a.terms()) {
        (Some(factor), _) => Some(a.scaled(factor)),
        // pytket writes the parameters of its definitions as `(angle/pi)*pi`.
        (None, [(Atom::Formula(formula), coefficient)])
            if formula.function == Function::Quotient && a.rational.is_zero() =>
        {
            Some(formula.operands[0].scaled(&(&ratio(b, &formula.operands[1])? * coefficient)))
        }
        _ => None,
    };
    one_way(a, b).or_else(|| one_way(b, a))
}

fn exact_quotient(a: &Real, b: &Real) -> Option<Real> {
    match b.as_rational() {
        Some(divisor) => Some(a.scaled(&divisor.inverse())),
        None if a.is_zero() && b.is_constant() => Some(Real::default()),
        None => ratio(a, b).map(Real::from),
    }
}

/// The power written without a power sign, which some readers lack, wherever that is possible.
fn simpler_power(base: &Real, exponent: &Real) -> Result<Option<Real>, RealError> {
    let whole = exponent
        .as_rational()
        .map(Rational::to_big)
        .filter(RBig::is_int);
    let whole = whole.and_then(|exponent| i32::try_from(exponent.numerator()).ok());
    if let Some(whole) = whole
        && let Some(power) = natural_power(base, whole.unsigned_abs() as usize)?
    {
        let inverse = |power| Function::Quotient.apply(&[Rational::ONE.into(), power]);
        return if whole < 0 { inverse(power) } else { Ok(power) }.map(Some);
    }
    if exponent.as_rational() == Some(&Rational::scaled(1, -1, 0)) {
        return Function::Sqrt.apply(std::slice::from_ref(base)).map(Some);
    }
    if !base.is_constant() || !exponent.is_constant() {
        return Ok(None);
    }
    if base.is_zero() && exponent.approximate() > 0.0 {
        return Ok(Some(Real::default()));
    }
    if let Some(whole) = whole.filter(|_| base.approximate() < 0.0) {
        let size = Function::Power.apply(&[base.clone().negated(), exponent.clone()])?;
        return Ok(Some(if whole % 2 == 0 { size } else { size.negated() }));
    }
    let logarithm = Function::Ln.apply(std::slice::from_ref(base))?;
    Function::Exp
        .apply(&[Function::Product.apply(&[exponent.clone(), logarithm])?])
        .map(Some)
}

fn natural_power(base: &Real, exponent: usize) -> Result<Option<Real>, RealError> {
    if let Some(base) = base.as_rational().map(Rational::to_big) {
        let bits = base.numerator().bit_len().max(base.denominator().bit_len());
        if (bits - 1).saturating_mul(exponent) > MAX_BITS {
            return Err(RealError::TooManyBits);
        }
        let numerator = base.numerator().pow(exponent);
        let power = RBig::from_parts(numerator, base.denominator().pow(exponent));
        return Ok(Some(Rational::from(power).into()));
    }
    if exponent > MAX_REPEATED_FACTORS {
        return Ok(None);
    }
    let times_base = |power, _| Function::Product.apply(&[power, base.clone()]);
    (0..exponent)
        .try_fold(Rational::ONE.into(), times_base)
        .map(Some)
}
