//! What a circuit costs, and what a rewrite gains.

use std::fmt;
use std::iter::Sum;
use std::ops::{Add, AddAssign, Neg, Sub, SubAssign};

use serde::{Deserialize, Serialize};

/// A cost, or a difference of costs. Two-qubit cost decides; the number of gates breaks ties.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Cost {
    /// The sum of the costs that the library declares for the gates.
    pub two_qubit: i64,
    /// The number of gates, without fences and placeholders.
    pub gates: i64,
}

impl Cost {
    /// The cost of nothing.
    pub const ZERO: Cost = Cost::new(0, 0);

    /// A cost from its two parts.
    pub const fn new(two_qubit: i64, gates: i64) -> Self {
        Self { two_qubit, gates }
    }
}

impl Add for Cost {
    type Output = Cost;
    fn add(self, other: Cost) -> Cost {
        Cost::new(self.two_qubit + other.two_qubit, self.gates + other.gates)
    }
}

impl Sub for Cost {
    type Output = Cost;
    fn sub(self, other: Cost) -> Cost {
        Cost::new(self.two_qubit - other.two_qubit, self.gates - other.gates)
    }
}

impl Neg for Cost {
    type Output = Cost;
    fn neg(self) -> Cost {
        Cost::ZERO - self
    }
}

impl AddAssign for Cost {
    fn add_assign(&mut self, other: Cost) {
        *self = *self + other;
    }
}

impl SubAssign for Cost {
    fn sub_assign(&mut self, other: Cost) {
        *self = *self - other;
    }
}

impl Sum for Cost {
    fn sum<I: Iterator<Item = Cost>>(costs: I) -> Cost {
        costs.fold(Cost::ZERO, Add::add)
    }
}

impl fmt::Display for Cost {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} two-qubit, {} gates", self.two_qubit, self.gates)
    }
}
