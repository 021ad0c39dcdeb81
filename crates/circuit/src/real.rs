//! Exact real numbers.

/// An exact real number.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Real;
