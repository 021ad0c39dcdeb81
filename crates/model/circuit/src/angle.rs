//! Exact angles, modulo a full turn.

use std::f64::consts::TAU;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::ops::{Add, Neg, Sub};
use std::sync::Arc;

use dashu_base::{ExtendedGcd, RemEuclid};
use dashu_int::{IBig, UBig};
use dashu_ratio::RBig;

use crate::codec::{DecodeError, Reader, put_varint};
use crate::real::{Atom, Notation, Rational, Real, RealSum, low_word, scatter};

/// An exact angle, modulo 2π: a rational multiple of π, plus a rational, plus rational multiples
/// of symbols and of formulas such as `sqrt(2)`.
///
/// Multiples of 2π / 2⁶⁴, which most angles are, take one word and no allocation.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Angle {
    turns: u64,
    rest: Option<Arc<Rest>>,
}

/// The part of an angle that `turns` cannot hold. Never zero.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rest {
    shadow: u64,
    /// Its multiple of π is one that [`split_turns`] leaves alone.
    radians: Real,
    heap_bytes: usize,
}

impl Rest {
    fn new(radians: Real) -> Rest {
        Rest {
            shadow: shadow_of(&radians),
            heap_bytes: size_of::<Rest>() + radians.heap_bytes(),
            radians,
        }
    }
}

/// Common angles differ only in their highest bits, which a hasher that multiplies never spreads:
/// two half turns anywhere in a circuit would cancel in its hash.
impl Hash for Angle {
    fn hash<H: Hasher>(&self, state: &mut H) {
        (self.turns ^ self.turns >> 32 ^ self.turns >> 56).hash(state);
        self.rest.hash(state);
    }
}

impl Hash for Rest {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.shadow.hash(state);
    }
}

const HAS_REST: u8 = 1;
const HAS_FINE_TURNS: u8 = 2;
/// The leading bits of `turns` that share the first byte of the encoding with the two flags.
const COARSE_BITS: u32 = 6;

impl Angle {
    /// No rotation.
    pub const ZERO: Angle = Angle::from_turns(0);

    /// The angle `turns` · 2π / 2⁶⁴.
    #[inline]
    pub const fn from_turns(turns: u64) -> Angle {
        Angle { turns, rest: None }
    }

    /// The angle in units of 2π / 2⁶⁴, if it is a whole number of them.
    #[inline]
    pub fn as_turns(&self) -> Option<u64> {
        self.rest.is_none().then_some(self.turns)
    }

    /// Whether this is exactly no rotation.
    #[inline]
    pub fn is_zero(&self) -> bool {
        self.as_turns() == Some(0)
    }

    /// Whether the angle can be read back, both from its encoding and from its text. A sum of
    /// such angles may not be.
    #[inline]
    pub fn is_within_limits(&self) -> bool {
        self.rest.as_ref().is_none_or(|rest| {
            // The text holds `turns` in the multiple of π, which may lengthen that.
            rest.radians.is_within_limits()
                && (rest.radians.pi_part().is_none() || self.to_real().fits())
        })
    }

    /// Roughly the memory that the angle takes beside its own. Clones share it.
    #[inline]
    pub fn heap_bytes(&self) -> usize {
        self.rest.as_ref().map_or(0, |rest| rest.heap_bytes)
    }

    /// What its length adds to the time of one sum or multiple of the angle, very roughly in nanoseconds.
    #[inline]
    pub fn work(&self) -> u64 {
        self.rest.as_ref().map_or(0, |rest| rest.radians.work())
    }

    /// The angle added to itself `factor` times.
    #[inline]
    pub fn times(&self, factor: i64) -> Angle {
        let turns = self.turns.wrapping_mul(factor as u64);
        match &self.rest {
            None => Angle::from_turns(turns),
            Some(_) if factor == 0 => Angle::ZERO,
            Some(_) if factor == 1 => self.clone(),
            Some(rest) => Angle::new(turns, rest.radians.scaled(&factor.into())),
        }
    }

    /// A 64-bit stand-in for the angle, for searching with machine words.
    ///
    /// It equals [`Angle::as_turns`] where that exists, and otherwise looks random. The shadow of
    /// a negation is the negated shadow, and the shadow of a sum is nearly always the sum of the
    /// shadows. What is found on shadows must be confirmed on the angles.
    #[inline]
    pub fn shadow(&self) -> u64 {
        self.turns
            .wrapping_add(self.rest.as_ref().map_or(0, |rest| rest.shadow))
    }

    /// The angle in radians, rounded. Each symbol stands for an arbitrary but fixed number.
    pub fn radians(&self) -> f64 {
        let rest = self
            .rest
            .as_ref()
            .map_or(0.0, |rest| rest.radians.approximate());
        self.turns as i64 as f64 * (TAU / 2f64.powi(64)) + rest
    }

    /// Whether the angle depends on no symbol.
    pub fn is_constant(&self) -> bool {
        (self.rest.as_ref()).is_none_or(|rest| rest.radians.is_constant())
    }

    /// Its symbols and formulas.
    pub fn atoms(&self) -> impl Iterator<Item = &Atom> {
        let terms = self.rest.iter().flat_map(|rest| rest.radians.terms());
        terms.map(|(atom, _)| atom).filter(|it| **it != Atom::Pi)
    }

    /// Appends the angle's one encoding: a single byte for a multiple of π/32.
    #[inline]
    pub fn encode(&self, out: &mut Vec<u8>) {
        let bits = self.turns.reverse_bits();
        let fine = bits >> COARSE_BITS;
        let flags = u8::from(self.rest.is_some()) * HAS_REST + u8::from(fine != 0) * HAS_FINE_TURNS;
        out.push((bits as u8) << 2 | flags);
        if fine != 0 {
            put_varint(out, fine);
        }
        if let Some(rest) = &self.rest {
            rest.radians.encode(out);
        }
    }

    /// Reads what [`Angle::encode`] wrote.
    #[inline]
    pub fn decode(reader: &mut Reader) -> Result<Angle, DecodeError> {
        const NOT_CANONICAL: DecodeError =
            DecodeError::Invalid("an angle not in its simplest form");
        let head = reader.byte()?;
        let mut bits = u64::from(head >> 2);
        if head & HAS_FINE_TURNS != 0 {
            let fine = reader.varint()?;
            if fine == 0 || fine.leading_zeros() < COARSE_BITS {
                return Err(NOT_CANONICAL);
            }
            bits |= fine << COARSE_BITS;
        }
        if head & HAS_REST == 0 {
            return Ok(Angle::from_turns(bits.reverse_bits()));
        }
        let radians = Real::decode(reader)?;
        if radians.is_zero() || radians.pi_part().is_some_and(|pi| split_turns(pi).1 != *pi) {
            return Err(NOT_CANONICAL);
        }
        Ok(Angle::new(bits.reverse_bits(), radians))
    }

    /// The angle of `turns` units plus `radians`.
    pub fn new(mut turns: u64, mut radians: Real) -> Angle {
        if let Some(pi) = radians.pi_part() {
            let (more_turns, pi) = split_turns(pi);
            turns = turns.wrapping_add(more_turns);
            radians = radians.with_pi_part(pi);
        }
        Angle {
            turns,
            rest: (!radians.is_zero()).then(|| Arc::new(Rest::new(radians))),
        }
    }

    /// The angle as a number whose multiple of π is above -π and at most π.
    pub fn to_real(&self) -> Real {
        let rest = self
            .rest
            .as_ref()
            .map_or_else(Real::default, |rest| rest.radians.clone());
        // Negating twice sends a half turn to π rather than -π.
        let turns = -i128::from(self.turns.wrapping_neg() as i64);
        let mut pi = Rational::scaled(turns, -63, 0);
        if let Some(more) = rest.pi_part() {
            pi = &pi + more;
            let excess = ((pi.to_big() - RBig::ONE) / UBig::from(2u8)).ceil();
            pi = &pi + &RBig::from(excess * -2).into();
        }
        rest.with_pi_part(pi)
    }
}

/// Splits a multiple of π into whole units of 2π / 2⁶⁴ and a smaller multiple of π.
///
/// Modulo 1, a fraction is in just one way the sum of a fraction with an odd denominator and a
/// fraction over a power of two. The units come from the second alone, so adding a quarter turn to
/// an angle changes its `turns` and never its rest.
fn split_turns(half_turns: &Rational) -> (u64, Rational) {
    if let Some(turns) = half_turns.as_fixed_point() {
        return (turns, Rational::ZERO);
    }
    let half_turns = half_turns.to_big();
    let (numerator, denominator) = (half_turns.numerator(), half_turns.denominator());
    let twos = denominator.trailing_zeros().unwrap_or(0);
    let odd = denominator >> twos;
    let (_, inverse, _) = (UBig::ONE << (twos + 1)).gcd_ext(&odd);
    let mut odd_part = IBig::from((numerator * inverse).rem_euclid(IBig::from(odd.clone())));
    if &odd_part << 1 > IBig::from(odd.clone()) {
        odd_part -= &odd;
    }
    let dyadic = &half_turns - RBig::from_parts(&odd_part << 1, odd.clone());
    let unit = RBig::from_parts(IBig::ONE, UBig::ONE << 63);
    let units = (&dyadic / &unit + RBig::from_parts(IBig::ONE, 2u8.into())).floor();
    (low_word(&units), (half_turns - unit * units).into())
}

fn shadow_of(real: &Real) -> u64 {
    let terms = real
        .terms()
        .iter()
        .map(|(atom, factor)| term_shadow(scatter(atom), factor));
    terms.fold(term_shadow(0, real.rational_part()), u64::wrapping_add)
}

/// Multiplies by `factor` modulo 2⁶⁴, which respects sums. Two has no inverse there, so the factor
/// is first scaled by a power of two that is shared by a whole band of denominators.
#[inline]
fn term_shadow(atom: u64, factor: &Rational) -> u64 {
    const BAND_BITS: u64 = 28;
    let (odd, twos) = factor.two_adic();
    let band = ((-twos).max(1) as u64).next_multiple_of(BAND_BITS);
    odd.unbounded_shl((band as i64 + twos) as u32)
        .wrapping_mul(scatter((atom, band)) | 1)
}

impl Add for &Angle {
    type Output = Angle;

    #[inline]
    fn add(self, other: &Angle) -> Angle {
        let turns = self.turns.wrapping_add(other.turns);
        match (&self.rest, &other.rest) {
            (Some(ours), Some(theirs)) => Angle::new(turns, &ours.radians + &theirs.radians),
            (rest, None) | (None, rest) => Angle {
                turns,
                rest: rest.clone(),
            },
        }
    }
}

impl Sub for &Angle {
    type Output = Angle;

    #[inline]
    fn sub(self, other: &Angle) -> Angle {
        self + &other.times(-1)
    }
}

impl Neg for &Angle {
    type Output = Angle;

    #[inline]
    fn neg(self) -> Angle {
        self.times(-1)
    }
}

/// Writes the angle as an expression, such as `3*pi/4` or `-pi/2+0.3`.
impl fmt::Display for Angle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.to_real().text(Notation::PLAIN).fmt(f)
    }
}

impl fmt::Debug for Angle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

/// A running sum of angles. Adding one does not slow down as symbols or
/// denominators pile up in the sum.
#[derive(Debug, Clone, Default)]
pub struct AngleSum {
    turns: u64,
    radians: RealSum,
    /// Sums of the angles with fractions, each with its count, which falls along the list. Denominators
    /// pile up in a sum, so each is added only to one of as many angles.
    fractions: Vec<(usize, Real)>,
}

fn free(_: u64) -> Result<(), std::convert::Infallible> {
    Ok(())
}

impl AngleSum {
    /// Adds `angle` to the sum.
    pub fn add(&mut self, angle: &Angle) {
        let Ok(()) = self.add_paying(angle, free);
    }

    /// The same, if it can `pay` for the [work](Angle::work) on each partial sum.
    pub fn add_paying<E>(
        &mut self,
        angle: &Angle,
        pay: impl FnMut(u64) -> Result<(), E>,
    ) -> Result<(), E> {
        self.turns = self.turns.wrapping_add(angle.turns);
        (angle.rest.as_ref()).map_or(Ok(()), |rest| self.add_real_paying(&rest.radians, pay))
    }

    /// Adds so many `radians`.
    pub fn add_real(&mut self, radians: &Real) {
        let Ok(()) = self.add_real_paying(radians, free);
    }

    fn add_real_paying<E>(
        &mut self,
        radians: &Real,
        mut pay: impl FnMut(u64) -> Result<(), E>,
    ) -> Result<(), E> {
        if !radians.has_long_number() {
            self.radians.add(radians);
            return Ok(());
        }
        let (mut count, mut sum) = (1, radians.clone());
        while let Some((_, other)) = self.fractions.pop_if(|last| last.0 == count) {
            pay(sum.work() + other.work())?;
            (count, sum) = (2 * count, &sum + &other);
        }
        self.fractions.push((count, sum));
        Ok(())
    }

    /// The [work](Angle::work) that [`Self::total`] has with long fractions.
    pub fn work(&self) -> u64 {
        self.fractions.iter().map(|it| it.1.work()).sum()
    }

    /// The sum of all that was added.
    pub fn total(&self) -> Angle {
        let mut sum = self.radians.clone();
        for (_, part) in self.fractions.iter().rev() {
            sum.add(part);
        }
        Angle::new(self.turns, sum.total())
    }
}
