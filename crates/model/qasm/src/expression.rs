//! Reads expressions into exact numbers.

use std::borrow::Cow;

use dashu_int::UBig;
use regraft_circuit::Angle;
use regraft_circuit::limits::MAX_TERMS;
use regraft_circuit::real::{Atom, Function, MAX_BITS, Rational, Real, RealError, RealSum};

use crate::error::Result;
use crate::lexer::{Cursor, Token};
use crate::version::{Version, function_named};

/// What a file has declared a name as.
pub(crate) enum Meaning {
    /// Nothing, so it may be built in.
    Undeclared,
    /// A parameter, a symbol or a constant.
    Number(Value),
    /// A constant whose type may round it.
    Rounded,
    Subroutine,
    /// Something that has no value until the program runs, if then.
    Other,
}

/// Finds what a name means.
pub(crate) type Names<'n> = &'n dyn Fn(&str) -> Meaning;

/// For text that declares nothing.
pub(crate) const NO_NAMES: Names = &|_| Meaning::Undeclared;

pub(crate) fn is_built_in_constant(name: &str, version: Version) -> bool {
    matches!(
        (name, version),
        ("pi" | "π", _) | ("tau" | "τ" | "euler" | "ℇ", Version::Three)
    )
}

/// Reads an expression.
pub(crate) fn expression(cursor: &mut Cursor, names: Names) -> Result<Real> {
    Ok(sum(cursor, names)?.real)
}

/// Reads an expression whose value is a whole number.
pub(crate) fn whole_number(cursor: &mut Cursor, names: Names) -> Result<i64> {
    let value = sum(cursor, names)?;
    let whole = value.real.as_whole().filter(|_| value.is_integer);
    whole.ok_or_else(|| cursor.error("expected a whole number"))
}

/// Reads the arguments of a gate call, if it has any.
pub(crate) fn arguments(cursor: &mut Cursor, names: Names) -> Result<Vec<Real>> {
    cursor.bracketed(|cursor| {
        let real = sum(cursor, names)?.real;
        if real.is_finite() {
            Ok(real)
        } else {
            Err(cursor.error("an angle is over the limit of 1e300"))
        }
    })
}

/// Reads an OpenQASM 2 expression such as `3*pi/4`. Any name but that of a function is a symbol.
pub fn read_angle(text: &str) -> Result<Angle> {
    let is_symbol = |name: &str| !matches!(name, "pi" | "π") && function_named(name).is_none();
    let mut cursor = Cursor::new(text);
    let value = sum(&mut cursor, &|name| match is_symbol(name) {
        true => Meaning::Number(Atom::Symbol(name.into()).into()),
        false => Meaning::Undeclared,
    })
    .map_err(|error| cursor.locate(error))?;
    cursor.expect(Token::End, "the end of the angle")?;
    Ok(Angle::new(0, value.real))
}

#[derive(Clone)]
pub(crate) struct Value {
    pub real: Real,
    /// Whether OpenQASM 3 would give it an integer type.
    pub is_integer: bool,
}

impl Value {
    pub fn is_constant(&self) -> bool {
        self.real.is_constant()
    }
}

impl From<Atom> for Value {
    fn from(atom: Atom) -> Value {
        Real::from(atom).into()
    }
}

impl From<i64> for Value {
    fn from(whole: i64) -> Value {
        Value {
            real: Rational::from(whole).into(),
            is_integer: true,
        }
    }
}

impl From<Real> for Value {
    fn from(real: Real) -> Value {
        Value {
            real,
            is_integer: false,
        }
    }
}

fn sum(cursor: &mut Cursor, names: Names) -> Result<Value> {
    let mut total = product(cursor, names)?;
    let has_more = |cursor: &Cursor| matches!(cursor.peek(), Token::Plus | Token::Minus);
    if has_more(cursor) {
        let mut sum = RealSum::default();
        let mut fits = sum.add(&total.real);
        while has_more(cursor) {
            let is_subtracted = cursor.take() == "-";
            let term = negate_if(is_subtracted, product(cursor, names)?);
            fits &= sum.add(&term.real);
            total.is_integer &= term.is_integer;
            if !fits {
                return Err(cursor.error(RealError::TooManyBits));
            } else if sum.terms() > MAX_TERMS {
                return Err(cursor.error(format!(
                    "an expression is over the limit of {MAX_TERMS} terms"
                )));
            }
        }
        total.real = sum.total();
    }
    if cursor.version == Version::Three
        && matches!(cursor.peek(), Token::Other | Token::Logic | Token::Caret)
    {
        return Err(cursor.not_flat(format!("`{}` is not supported here", cursor.text())));
    }
    Ok(total)
}

fn product(cursor: &mut Cursor, names: Names) -> Result<Value> {
    let negated = signs(cursor);
    let mut total = power(cursor, names)?;
    // Readers differ on which way a negative number is rounded.
    let divides = cursor.divides_whole_numbers && !negated;
    loop {
        let function = match cursor.peek() {
            Token::Star => Some(Function::Product),
            Token::Slash => Some(Function::Quotient),
            _ if divides && cursor.text() == "%" => None,
            _ => return Ok(negate_if(negated, total)),
        };
        cursor.take();
        let factor = signed_power(cursor, names)?;
        let division = divides.then(|| divide(&total, &factor)).flatten();
        total = match (function, division) {
            (Some(Function::Quotient), Some([quotient, _])) => quotient.into(),
            (Some(function), _) => combine(cursor, function, total, factor)?,
            (None, Some([_, remainder])) => remainder.into(),
            (None, None) => return Err(cursor.not_flat("`%` is not supported here")),
        };
    }
}

/// The quotient and the remainder of two whole numbers, if neither is negative.
fn divide(left: &Value, right: &Value) -> Option<[i64; 2]> {
    let natural = |it: &Value| {
        it.real
            .as_whole()
            .filter(|&whole| it.is_integer && whole >= 0)
    };
    let (left, right) = (natural(left)?, natural(right)?);
    Some([left.checked_div(right)?, left % right])
}

/// Takes any run of signs, and says whether they negate.
fn signs(cursor: &mut Cursor) -> bool {
    let mut negated = false;
    while matches!(cursor.peek(), Token::Plus | Token::Minus) {
        negated ^= cursor.take() == "-";
    }
    negated
}

fn negate_if(negated: bool, value: Value) -> Value {
    if negated {
        Value {
            real: value.real.negated(),
            ..value
        }
    } else {
        value
    }
}

fn signed_power(cursor: &mut Cursor, names: Names) -> Result<Value> {
    let negated = signs(cursor);
    Ok(negate_if(negated, power(cursor, names)?))
}

fn power(cursor: &mut Cursor, names: Names) -> Result<Value> {
    let base = primary(cursor, names)?;
    let sign = if cursor.version == Version::Two {
        Token::Caret
    } else {
        Token::DoubleStar
    };
    if !cursor.accept(sign) {
        return Ok(base);
    }
    let exponent = cursor.nested(|cursor| signed_power(cursor, names))?;
    combine(cursor, Function::Power, base, exponent)
}

fn combine(cursor: &mut Cursor, function: Function, left: Value, right: Value) -> Result<Value> {
    let is_integer = left.is_integer && right.is_integer;
    let real = function
        .apply(&[left.real, right.real])
        .map_err(|error| cursor.error(error))?;
    let is_whole = || real.as_rational().is_some_and(Rational::is_whole);
    if cursor.version == Version::Three && is_integer && !is_whole() {
        return Err(
            cursor.not_flat("integer division with a remainder is not supported: write 1.0/2")
        );
    }
    Ok(Value { real, is_integer })
}

fn primary(cursor: &mut Cursor, names: Names) -> Result<Value> {
    match cursor.peek() {
        token @ (Token::Integer | Token::Decimal) => {
            let real = Real::from_literal(&plain_digits(cursor.take()))
                .map_err(|error| cursor.error(error))?;
            Ok(Value {
                real,
                is_integer: token == Token::Integer,
            })
        }
        Token::OpenRound => in_brackets(cursor, names),
        Token::Name => match names(cursor.text()) {
            Meaning::Number(value) => {
                cursor.take();
                Ok(value)
            }
            Meaning::Undeclared => built_in(cursor, names).map(Value::from),
            // OpenQASM 2 has no variables, so a register cannot be meant.
            _ if cursor.version == Version::Two => built_in(cursor, names).map(Value::from),
            Meaning::Rounded | Meaning::Subroutine | Meaning::Other => {
                let name = cursor.take();
                Err(cursor.not_flat(format!("`{name}` is not a parameter or an exact constant")))
            }
        },
        _ => Err(cursor.unexpected("a number")),
    }
}

fn in_brackets(cursor: &mut Cursor, names: Names) -> Result<Value> {
    cursor.expect(Token::OpenRound, "`(`")?;
    let value = cursor.nested(|cursor| sum(cursor, names))?;
    cursor.expect(Token::CloseRound, "`)`")?;
    Ok(value)
}

/// A literal in base ten and without underscores.
fn plain_digits(literal: &str) -> Cow<'_, str> {
    if !literal
        .bytes()
        .any(|byte| matches!(byte, b'_' | b'x' | b'X' | b'o' | b'b' | b'B'))
    {
        return literal.into();
    }
    let literal = literal.replace('_', "").to_ascii_lowercase();
    let whole = (literal.len() <= MAX_BITS).then(|| UBig::from_str_with_radix_prefix(&literal));
    match whole {
        Some(Ok((whole, _))) => whole.to_string().into(),
        _ => literal.into(),
    }
}

fn built_in(cursor: &mut Cursor, names: Names) -> Result<Real> {
    let name = cursor.take();
    let (function, operand) = match (name, cursor.version) {
        ("pi" | "π", _) => return Ok(Atom::Pi.into()),
        ("tau" | "τ", Version::Three) => return Ok(Real::pi_times(2.into())),
        ("euler" | "ℇ", Version::Three) => (Function::Exp, Rational::ONE.into()),
        _ => match function_named(name) {
            Some(function) => (function, in_brackets(cursor, names)?.real),
            None => return Err(cursor.not_flat(format!("unknown parameter or function `{name}`"))),
        },
    };
    function
        .apply(&[operand])
        .map_err(|error| cursor.error(error))
}
