//! Adding up many numbers, in time that follows their terms.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use super::number::{Atom, Real};
use super::rational::Rational;

/// A running sum. Adding to it does not slow down as terms pile up.
#[derive(Debug, Clone, Default)]
pub struct RealSum {
    rational: Rational,
    /// With no zero coefficient.
    terms: BTreeMap<Atom, Rational>,
}

impl RealSum {
    /// Adds `real`, and returns whether the numbers that this changes are within the limit on bits.
    pub fn add(&mut self, real: &Real) -> bool {
        self.rational = &self.rational + &real.rational;
        let mut fits = self.rational.fits();
        for (atom, coefficient) in real.terms() {
            match self.terms.entry(atom.clone()) {
                Entry::Vacant(entry) => fits &= entry.insert(coefficient.clone()).fits(),
                Entry::Occupied(mut entry) => match entry.get() + coefficient {
                    total if total.is_zero() => drop(entry.remove()),
                    total => {
                        fits &= total.fits();
                        entry.insert(total);
                    }
                },
            }
        }
        fits
    }

    /// The number of atoms.
    #[inline]
    pub fn terms(&self) -> usize {
        self.terms.len()
    }

    /// The sum of all that was added.
    pub fn total(self) -> Real {
        Real::from_parts(self.rational, self.terms)
    }
}
