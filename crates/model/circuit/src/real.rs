//! Exact real numbers: a rational, plus rational multiples of π, of symbols and of formulas.
//!
//! Equal representations mean equal numbers. The reverse holds for the linear part only: `sqrt(4)`
//! is a formula, and is not known to be 2.

mod bytes;
mod formula;
mod number;
mod rational;
mod sum;
mod text;

pub(crate) use number::scatter;
pub use number::{Atom, Formula, Function, Real, RealError};
pub(crate) use rational::low_word;
pub use rational::{MAX_BITS, Rational};
pub use sum::RealSum;
pub use text::Notation;
