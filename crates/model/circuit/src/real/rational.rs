//! Exact rationals, fast for the decimals and the halves that circuits are full of.

use std::ops::{Add, Mul};

use dashu_base::{BitTest, Inverse, Sign, UnsignedAbs};
use dashu_int::{IBig, UBig};
use dashu_ratio::RBig;

use crate::codec::{DecodeError, Reader, put_bytes, put_signed, put_varint};

/// The most bits in a numerator or a denominator.
pub const MAX_BITS: usize = 1 << 15;

pub(super) const NOT_CANONICAL: DecodeError =
    DecodeError::Invalid("a number that is not in its simplest form");

/// The largest size of an exponent in the short form.
const MAX_EXPONENT: u64 = 1100;
/// No number with a short form has a longer numerator or denominator: a ten takes under four bits.
const MAX_SHORT_BITS: usize = 128 + 4 * MAX_EXPONENT as usize;

/// A rational number, with one representation. The order is arbitrary, not that of size.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Rational(Form);

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Form {
    /// unit · 2^twos · 5^fives, where the unit is prime to ten or all three are zero. Arithmetic
    /// on these never looks for a common divisor. The unit is bytes so as to need no alignment.
    Short {
        unit: [u8; 16],
        twos: i16,
        fives: i16,
    },
    /// Whatever has no short form.
    Long(Box<RBig>),
}

/// A number as numerator / denominator · 2^twos · 5^fives, with both parts prime to ten.
struct Factors {
    numerator: IBig,
    denominator: UBig,
    twos: i64,
    fives: i64,
}

impl Rational {
    /// 0.
    pub const ZERO: Rational = Rational::unit(0);
    /// 1.
    pub const ONE: Rational = Rational::unit(1);

    const fn unit(unit: i128) -> Rational {
        Rational(Form::Short {
            unit: unit.to_le_bytes(),
            twos: 0,
            fives: 0,
        })
    }

    /// The number `whole` · 2^twos · 5^fives.
    #[inline]
    pub fn scaled(whole: i128, twos: i64, fives: i64) -> Rational {
        if whole == 0 {
            return Rational::ZERO;
        }
        let (mut unit, mut fives) = (whole >> whole.trailing_zeros(), fives);
        while unit.unsigned_abs().is_multiple_of(5) {
            (unit, fives) = (unit / 5, fives + 1);
        }
        let twos = twos + i64::from(whole.trailing_zeros());
        Rational::short(unit, twos, fives).unwrap_or_else(|| {
            Factors {
                numerator: unit.into(),
                denominator: UBig::ONE,
                twos,
                fives,
            }
            .into_big()
            .into()
        })
    }

    fn short(unit: i128, twos: i64, fives: i64) -> Option<Rational> {
        let form = Form::Short {
            unit: unit.to_le_bytes(),
            twos: twos as i16,
            fives: fives as i16,
        };
        (twos.unsigned_abs().max(fives.unsigned_abs()) <= MAX_EXPONENT).then_some(Rational(form))
    }

    #[inline]
    fn as_short(&self) -> Option<(i128, i64, i64)> {
        match self.0 {
            Form::Short { unit, twos, fives } => {
                Some((i128::from_le_bytes(unit), twos.into(), fives.into()))
            }
            Form::Long(_) => None,
        }
    }

    fn factors(&self) -> Factors {
        match &self.0 {
            &Form::Short { unit, twos, fives } => {
                let numerator = i128::from_le_bytes(unit).into();
                Factors {
                    numerator,
                    denominator: UBig::ONE,
                    twos: twos.into(),
                    fives: fives.into(),
                }
            }
            Form::Long(big) => Factors::of(big),
        }
    }

    pub(crate) fn to_big(&self) -> RBig {
        match &self.0 {
            Form::Short { .. } => self.factors().into_big(),
            Form::Long(big) => (**big).clone(),
        }
    }

    /// The numerator without its sign, and the denominator.
    pub fn magnitude(&self) -> (UBig, UBig) {
        let (numerator, denominator) = match &self.0 {
            Form::Short { .. } => self.factors().expand(),
            Form::Long(big) => (**big).clone().into_parts(),
        };
        (numerator.unsigned_abs(), denominator)
    }

    /// The digits without the sign, and how many of them follow the point, if they end.
    pub fn decimal(&self) -> Option<(UBig, usize)> {
        let mut factors = Some(self.factors()).filter(|factors| factors.denominator.is_one())?;
        let places = (-factors.twos).max(-factors.fives).max(0);
        factors.twos += places;
        factors.fives += places;
        Some((factors.expand().0.unsigned_abs(), places as usize))
    }

    /// The number as an odd word times a power of two, in arithmetic modulo 2⁶⁴.
    #[inline]
    pub fn two_adic(&self) -> (u64, i64) {
        let (numerator, denominator, twos, fives) = match &self.0 {
            &Form::Short { unit, twos, fives } => (
                i128::from_le_bytes(unit) as u64,
                1,
                twos.into(),
                fives.into(),
            ),
            Form::Long(big) => {
                let [above, below] = [big.numerator(), big.denominator().as_ibig()].map(|part| {
                    let twos = part.trailing_zeros().unwrap_or(0);
                    (low_word(&(part >> twos)), twos as i64)
                });
                (above.0, odd_inverse(below.0), above.1 - below.1, 0_i64)
            }
        };
        let five = if fives < 0 {
            const { odd_inverse(5) }
        } else {
            5
        };
        let power = five.wrapping_pow(fives.unsigned_abs() as u32);
        (
            numerator.wrapping_mul(denominator).wrapping_mul(power),
            twos,
        )
    }

    /// The number times 2⁶³, modulo 2⁶⁴, if it is short and that is whole.
    #[inline]
    pub fn as_fixed_point(&self) -> Option<u64> {
        self.as_short()
            .filter(|&(_, twos, fives)| twos >= -63 && fives >= 0)?;
        let (odd, twos) = self.two_adic();
        Some(odd.unbounded_shl((twos + 63) as u32))
    }

    /// Whether it is zero.
    #[inline]
    pub fn is_zero(&self) -> bool {
        matches!(self.as_short(), Some((0, ..)))
    }

    /// Whether it is below zero.
    pub fn is_negative(&self) -> bool {
        self.as_short().map_or_else(
            || self.to_big().sign() == Sign::Negative,
            |(unit, ..)| unit < 0,
        )
    }

    /// Whether it is an integer.
    pub fn is_whole(&self) -> bool {
        self.magnitude().1.is_one()
    }

    /// Whether the number is certainly below 2⁵¹² in size.
    #[inline]
    pub fn is_modest(&self) -> bool {
        self.as_short()
            .is_some_and(|(_, twos, fives)| twos.max(fives) < 100)
    }

    /// Whether the numerator and the denominator are within the limit on bits.
    #[inline]
    pub fn fits(&self) -> bool {
        match &self.0 {
            Form::Short { .. } => true,
            Form::Long(big) => {
                big.numerator().bit_len().max(big.denominator().bit_len()) <= MAX_BITS
            }
        }
    }

    #[inline]
    pub(crate) fn negated(&self) -> Rational {
        self * &Rational::unit(-1)
    }

    /// One over the number, which must not be zero.
    pub fn inverse(&self) -> Rational {
        match self.as_short() {
            Some((unit @ (1 | -1), twos, fives)) => Rational::scaled(unit, -twos, -fives),
            _ => self.to_big().inv().into(),
        }
    }

    /// Roughly the memory that the number takes beside its own.
    pub fn heap_bytes(&self) -> usize {
        match &self.0 {
            Form::Short { .. } => 0,
            Form::Long(big) => {
                size_of::<RBig>() + (big.numerator().bit_len() + big.denominator().bit_len()) / 8
            }
        }
    }

    /// The [work](crate::Angle::work) of arithmetic on it as a fraction. Finding a common divisor takes the
    /// square of the length.
    pub fn work_as_fraction(&self) -> u64 {
        let bytes = match self.as_short() {
            Some((_, twos, fives)) => 64 + (twos.unsigned_abs() + 3 * fives.unsigned_abs()) / 8,
            None => self.heap_bytes() as u64,
        };
        bytes * (16 + bytes / 256)
    }

    /// Whether it is more than a short decimal, so that its arithmetic is slow.
    pub fn is_long(&self) -> bool {
        self.as_short().is_none()
    }

    pub(crate) fn approximate(&self) -> f64 {
        self.to_big().to_f64().value()
    }

    pub(crate) fn encode(&self, out: &mut Vec<u8>) {
        let sign = u64::from(self.is_negative());
        match self.as_short() {
            Some((0, ..)) => out.push(ZERO_HEAD),
            Some((unit, twos, fives)) => {
                let length = 16 - unit.unsigned_abs().leading_zeros() as usize / 8;
                put_varint(out, (length as u64) << 2 | sign);
                out.extend_from_slice(&unit.unsigned_abs().to_le_bytes()[..length]);
                put_signed(out, twos);
                put_signed(out, fives);
            }
            None => {
                let (numerator, denominator) = self.magnitude();
                put_varint(out, u64::from(LONG_HEAD) | sign);
                put_bytes(out, &numerator.to_le_bytes());
                put_bytes(out, &denominator.to_le_bytes());
            }
        }
    }

    /// Reads what [`Rational::encode`] wrote, and no other spelling of the number.
    pub(crate) fn decode(reader: &mut Reader) -> Result<Rational, DecodeError> {
        let head = reader.byte()?;
        let number = match head & !1 {
            _ if head == ZERO_HEAD => Some(Rational::ZERO),
            LONG_HEAD => decode_long(reader.bytes()?, reader.bytes()?),
            _ if head & LONG_HEAD != 0 => None,
            _ => decode_short(
                reader.take(usize::from(head >> 2))?,
                reader.signed()?,
                reader.signed()?,
            ),
        };
        let number = number.ok_or(NOT_CANONICAL)?;
        Ok(if head & 1 == 0 {
            number
        } else {
            number.negated()
        })
    }
}

const ZERO_HEAD: u8 = 0;
const LONG_HEAD: u8 = 2;

fn decode_short(bytes: &[u8], twos: i64, fives: i64) -> Option<Rational> {
    let mut word = [0; 16];
    word.get_mut(..bytes.len())?.copy_from_slice(bytes);
    let unit = i128::from_le_bytes(word);
    let is_canonical = *bytes.last()? != 0 && unit > 0 && unit % 2 != 0 && unit % 5 != 0;
    Rational::short(unit, twos, fives).filter(|_| is_canonical)
}

fn decode_long(numerator: &[u8], denominator: &[u8]) -> Option<Rational> {
    let positive = |bytes: &[u8]| {
        (*bytes.last()? != 0 && bytes.len() <= MAX_BITS / 8).then(|| UBig::from_le_bytes(bytes))
    };
    let denominator = positive(denominator)?;
    let big = RBig::from_parts(positive(numerator)?.into(), denominator.clone());
    let is_reduced = *big.denominator() == denominator;
    Some(Rational::from(big)).filter(|number| is_reduced && number.as_short().is_none())
}

impl Factors {
    /// The factors of a number that is not zero.
    fn of(big: &RBig) -> Factors {
        let (mut numerator, mut denominator) =
            (big.numerator().unsigned_abs(), big.denominator().clone());
        let [twos, fives] = [2u8, 5].map(|prime| {
            let remove = |number: &mut UBig| number.remove(&prime.into()).unwrap_or(0) as i64;
            remove(&mut numerator) - remove(&mut denominator)
        });
        Factors {
            numerator: IBig::from_parts(big.sign(), numerator),
            denominator,
            twos,
            fives,
        }
    }

    /// The numerator and the denominator in lowest terms.
    fn expand(self) -> (IBig, UBig) {
        let scale = |twos: i64, fives: i64| {
            UBig::from(5u8).pow(fives.max(0) as usize) << twos.max(0) as usize
        };
        (
            self.numerator * scale(self.twos, self.fives),
            self.denominator * scale(-self.twos, -self.fives),
        )
    }

    fn into_big(self) -> RBig {
        let (numerator, denominator) = self.expand();
        RBig::from_parts(numerator, denominator)
    }
}

/// `number` modulo 2⁶⁴.
pub(crate) fn low_word(number: &IBig) -> u64 {
    let (sign, words) = number.as_sign_words();
    let magnitude = words.first().copied().unwrap_or(0);
    if sign == Sign::Negative {
        magnitude.wrapping_neg()
    } else {
        magnitude
    }
}

/// The inverse modulo 2⁶⁴. Each step of Newton's method doubles the correct bits, from three.
const fn odd_inverse(odd: u64) -> u64 {
    let (mut inverse, mut correct_bits) = (odd, 3);
    while correct_bits < 64 {
        inverse = inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse)));
        correct_bits *= 2;
    }
    inverse
}

impl Default for Rational {
    fn default() -> Rational {
        Rational::ZERO
    }
}

impl From<i64> for Rational {
    fn from(whole: i64) -> Rational {
        Rational::scaled(whole.into(), 0, 0)
    }
}

impl From<RBig> for Rational {
    fn from(big: RBig) -> Rational {
        if big.is_zero() {
            return Rational::ZERO;
        } else if big.numerator().bit_len().max(big.denominator().bit_len()) > MAX_SHORT_BITS {
            return Rational(Form::Long(Box::new(big)));
        }
        let Factors {
            numerator,
            denominator,
            twos,
            fives,
        } = Factors::of(&big);
        let unit = i128::try_from(numerator)
            .ok()
            .filter(|_| denominator.is_one());
        unit.and_then(|unit| Rational::short(unit, twos, fives))
            .unwrap_or_else(|| Rational(Form::Long(Box::new(big))))
    }
}

impl Add for &Rational {
    type Output = Rational;

    #[inline]
    fn add(self, other: &Rational) -> Rational {
        let short = || {
            let (a, b) = (self.as_short()?, other.as_short()?);
            let (twos, fives) = (a.1.min(b.1), a.2.min(b.2));
            let align = |(unit, own_twos, own_fives): (i128, i64, i64)| {
                let scale = 2i128.checked_pow((own_twos - twos) as u32)?;
                unit.checked_mul(scale)?
                    .checked_mul(5i128.checked_pow((own_fives - fives) as u32)?)
            };
            Some(Rational::scaled(
                align(a)?.checked_add(align(b)?)?,
                twos,
                fives,
            ))
        };
        match (self.is_zero(), other.is_zero()) {
            (true, _) => other.clone(),
            (_, true) => self.clone(),
            _ => short().unwrap_or_else(|| (self.to_big() + other.to_big()).into()),
        }
    }
}

impl Mul for &Rational {
    type Output = Rational;

    #[inline]
    #[expect(clippy::suspicious_arithmetic_impl, reason = "exponents add")]
    fn mul(self, other: &Rational) -> Rational {
        let short = || {
            let (a, b) = (self.as_short()?, other.as_short()?);
            Rational::short(a.0.checked_mul(b.0)?, a.1 + b.1, a.2 + b.2)
        };
        if self.is_zero() || other.is_zero() {
            return Rational::ZERO;
        }
        short().unwrap_or_else(|| (self.to_big() * other.to_big()).into())
    }
}
