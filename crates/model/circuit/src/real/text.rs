//! Exact numbers from and to text. What is written reads back as the same number.

use std::f64::consts::PI;
use std::fmt::{self, Display, Formatter};

use dashu_base::BitTest;
use dashu_int::{IBig, UBig};
use dashu_ratio::RBig;

use super::number::{Atom, Formula, Function, Real, RealError};
use super::rational::{MAX_BITS, Rational};

/// How close, as a share of its size, a decimal must be to a simple multiple of π to be read as it.
const CLOSENESS: f64 = 1e-15;
/// A simple multiple of π is k·π/(m·2ʲ), with k of this many bits at most...
const SIMPLE_NUMERATOR_BITS: u32 = 12;
/// ...m one of these...
const SIMPLE_ODD_DIVISORS: [u8; 8] = [1, 3, 5, 7, 9, 11, 13, 15];
/// ...and a size below this.
const SIMPLE_SIZE: f64 = 1024.0;
/// Whole numbers with more bits get a decimal point, since readers hold integers in a machine word.
const INTEGER_BITS: usize = 31;
/// Whole numbers with more bits are too large for the floats of other readers.
const FLOAT_BITS: usize = 1000;
/// The digits that scaling leaves before the point: too many for a simple multiple of π.
const SCALED_DIGITS: usize = 5;

impl Real {
    /// The value of a literal such as `12`, `.5` or `1.5e-3`: exactly what its digits say, unless
    /// it is the rounded form of a simple multiple of π.
    pub fn from_literal(text: &str) -> Result<Real, RealError> {
        let rounded: f64 = text.parse().map_err(|_| RealError::Undefined)?;
        if let Some(coefficient) = simple_multiple_of_pi(rounded) {
            return Ok(Real::pi_times(coefficient));
        }
        Real::from(exact_decimal(text).ok_or(RealError::TooManyBits)?).bounded()
    }

    /// The number as an expression.
    pub fn text(&self, style: Notation) -> impl Display {
        fmt::from_fn(move |f| write_sum(f, self, style))
    }

    /// Whether its text has only numbers, π and the four operations.
    pub fn is_arithmetic(&self) -> bool {
        self.terms.iter().all(|(atom, _)| match atom {
            Atom::Pi => true,
            Atom::Formula(formula) => {
                matches!(formula.function, Function::Product | Function::Quotient)
                    && formula.operands.iter().all(Real::is_arithmetic)
            }
            Atom::Symbol(_) | Atom::Parameter(_) => false,
        })
    }
}

/// The words and signs of an expression.
#[derive(Clone, Copy)]
pub struct Notation {
    /// What stands for π.
    pub pi: &'static str,
    /// What stands for e, if not `exp(1.0)`.
    pub euler: Option<&'static str>,
    /// As [`Function::spelling`].
    pub spelling: fn(Function) -> &'static str,
}

impl Notation {
    /// That in which an angle is displayed.
    pub const PLAIN: Self = Self {
        pi: "pi",
        euler: None,
        spelling: Function::spelling,
    };
}

impl Function {
    /// The name of a function of one operand, or the sign between two.
    #[inline]
    pub fn spelling(self) -> &'static str {
        match self {
            Function::Product => "*",
            Function::Quotient => "/",
            Function::Power => "^",
            Function::Sin => "sin",
            Function::Cos => "cos",
            Function::Tan => "tan",
            Function::Exp => "exp",
            Function::Ln => "ln",
            Function::Sqrt => "sqrt",
            Function::Abs => "abs",
            Function::Arcsin => "asin",
            Function::Arccos => "acos",
            Function::Arctan => "atan",
        }
    }
}

fn simple_multiple_of_pi(value: f64) -> Option<Rational> {
    const DROPPED_BITS: u32 = f64::MANTISSA_DIGITS - SIMPLE_NUMERATOR_BITS;
    if !value.is_normal() || value >= SIMPLE_SIZE {
        return None;
    }
    let half_turns = value / PI;
    let shortened = |multiple: f64| {
        f64::from_bits(
            (multiple.to_bits() + (1 << (DROPPED_BITS - 1))) >> DROPPED_BITS << DROPPED_BITS,
        )
    };
    let divisor = SIMPLE_ODD_DIVISORS.into_iter().find(|&divisor| {
        let multiple = half_turns * f64::from(divisor);
        (multiple - shortened(multiple)).abs() <= multiple * CLOSENESS
    })?;
    let short = RBig::try_from(shortened(half_turns * f64::from(divisor))).ok()?;
    Some((short / UBig::from(divisor)).into())
}

fn exact_decimal(text: &str) -> Option<Rational> {
    if text.len() > 2 * MAX_BITS {
        return None;
    }
    let (digits, exponent) = match text.bytes().position(|byte| matches!(byte, b'e' | b'E')) {
        Some(mark) => (&text[..mark], text[mark + 1..].parse::<i32>().ok()?),
        None => (text, 0),
    };
    let point = digits.bytes().position(|byte| byte == b'.');
    let (whole, fraction) = point.map_or((digits, ""), |point| {
        (&digits[..point], &digits[point + 1..])
    });
    let exponent = i64::from(exponent) - fraction.len() as i64;
    if exponent.unsigned_abs() > MAX_BITS as u64 {
        return None;
    }
    let append = |sum: u64, digit: u8| sum.checked_mul(10)?.checked_add((digit - b'0').into());
    Some(
        match whole.bytes().chain(fraction.bytes()).try_fold(0, append) {
            Some(short) => Rational::scaled(short.into(), exponent, exponent),
            None => {
                let long: IBig = [whole, fraction].concat().parse().ok()?;
                &Rational::from(RBig::from(long)) * &Rational::scaled(1, exponent, exponent)
            }
        },
    )
}

fn write_sum(f: &mut Formatter, real: &Real, style: Notation) -> fmt::Result {
    let sign = |number: &Rational, first| match (number.is_negative(), first) {
        (true, _) => "-",
        (false, true) => "",
        (false, false) => "+",
    };
    for (position, (atom, coefficient)) in real.terms.iter().enumerate() {
        f.write_str(sign(coefficient, position == 0))?;
        write_term(f, atom, coefficient, style)?;
    }
    if real.terms.is_empty() || !real.rational.is_zero() {
        f.write_str(sign(&real.rational, real.terms.is_empty()))?;
        write_magnitude(f, &real.rational)?;
    }
    Ok(())
}

/// Writes a term without its sign.
fn write_term(f: &mut Formatter, atom: &Atom, factor: &Rational, style: Notation) -> fmt::Result {
    let atom = fmt::from_fn(|f| match atom {
        Atom::Pi => f.write_str(style.pi),
        Atom::Symbol(name) => f.write_str(name),
        Atom::Parameter(position) => write!(f, "angle_{position}"),
        Atom::Formula(formula) => write_formula(f, formula, style),
    });
    let (numerator, denominator) = factor.magnitude();
    let has_factor_five = &denominator % 5u8 == 0;
    let most_bits = if has_factor_five {
        INTEGER_BITS / 2
    } else {
        FLOAT_BITS
    };
    if numerator.bit_len() > most_bits || overflows_floats(&numerator, &denominator) {
        write_magnitude(f, factor)?;
        return write!(f, "*{atom}");
    }
    if !numerator.is_one() {
        write!(f, "{}*", whole(&numerator))?;
    }
    write!(f, "{atom}")?;
    if !denominator.is_one() {
        write!(f, "/{}", whole(&denominator))?;
    }
    Ok(())
}

fn write_formula(f: &mut Formatter, formula: &Formula, style: Notation) -> fmt::Result {
    let name = (style.spelling)(formula.function);
    let operand =
        |position: usize| fmt::from_fn(move |f| write_sum(f, &formula.operands[position], style));
    let is_euler = formula.function == Function::Exp
        && formula.operands[0].as_rational() == Some(&Rational::ONE);
    match (formula.function.arity(), style.euler) {
        (_, Some(euler)) if is_euler => f.write_str(euler),
        (1, _) => write!(f, "{name}({})", operand(0)),
        _ => write!(f, "(({}){name}({}))", operand(0), operand(1)),
    }
}

fn whole(number: &UBig) -> impl Display {
    let point = if number.bit_len() > INTEGER_BITS {
        ".0"
    } else {
        ""
    };
    fmt::from_fn(move |f| write!(f, "{number}{point}"))
}

/// Writes a decimal if one would be read back as `number`, and otherwise a fraction.
fn write_magnitude(f: &mut Formatter, number: &Rational) -> fmt::Result {
    let reads_back = |text: &String| {
        text.parse()
            .is_ok_and(|x| simple_multiple_of_pi(x).is_none())
    };
    match decimal(number).filter(reads_back) {
        Some(text) => f.write_str(&text),
        None => {
            let (numerator, denominator) = number.magnitude();
            if !overflows_floats(&numerator, &denominator) {
                return write!(f, "{numerator}.0/{denominator}.0");
            }
            let [numerator, denominator] = [numerator, denominator].map(|part| part.to_string());
            let places = numerator.len().min(denominator.len()) - SCALED_DIGITS;
            write!(f, "{numerator}.0e-{places}/{denominator}.0e-{places}")
        }
    }
}

/// Whether a reader that works in floats would get a fraction wrong, unless both its parts are
/// scaled down. One with a short part is out of a float's range, or nearly, however it is written.
fn overflows_floats(numerator: &UBig, denominator: &UBig) -> bool {
    let [a, b] = [numerator, denominator].map(UBig::bit_len);
    a.max(b) > FLOAT_BITS && a.min(b) > 4 * SCALED_DIGITS
}

/// The digits of a number without its sign, if they end.
fn decimal(number: &Rational) -> Option<String> {
    const MOST_LEADING_ZEROS: usize = 4;
    let (digits, places) = number.decimal()?;
    let digits =
        u128::try_from(&digits).map_or_else(|_| digits.to_string(), |short| short.to_string());
    let point_after = |count| match digits.split_at(count) {
        (whole, "") => [whole, ".0"].concat(),
        (whole, fraction) => [whole, ".", fraction].concat(),
    };
    Some(match places.checked_sub(digits.len()) {
        None => point_after(digits.len() - places),
        Some(zeros @ 0..MOST_LEADING_ZEROS) => [&"0.0000"[..2 + zeros], &digits].concat(),
        Some(zeros) => format!("{}e-{}", point_after(1), zeros + 1),
    })
}
