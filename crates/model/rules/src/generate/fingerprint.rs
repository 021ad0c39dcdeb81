//! A quick test that sorts circuits into classes of probably equal ones.
//!
//! A circuit acts on one fixed state over a prime field, with a fixed field element for each
//! variable. Equal circuits always get one fingerprint. Unequal ones rarely do, and the exact check
//! then drops the pair.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use crate::expr::PI;
use crate::header::Header;
use crate::meaning::{Action, mask};
use crate::{AngleExpr, Pattern};

/// `119 * 2^23 + 1`.
const PRIME: u64 = 998_244_353;

/// Generates the field's multiplicative group.
const GENERATOR: u64 = 3;

/// The field has roots of unity for constants that are multiples of `2*pi / 2^ROOT_BITS`.
pub(super) const ROOT_BITS: u32 = 23;

fn power(base: u64, exponent: u64) -> u64 {
    (0..u64::BITS - exponent.leading_zeros())
        .rev()
        .fold(1, |result, bit| {
            let squared = result * result % PRIME;
            if exponent >> bit & 1 == 1 {
                squared * base % PRIME
            } else {
                squared
            }
        })
}

fn hash(value: impl std::hash::Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// What stands for `exp(i * angle)`.
fn unit(angle: &AngleExpr) -> u64 {
    let order = PRIME - 1;
    let constant = (angle.constant >> (u64::BITS - ROOT_BITS)) * (order >> ROOT_BITS);
    let variables = angle
        .coefficients
        .iter()
        .enumerate()
        .map(|(variable, &times)| i64::from(times) * (hash(("variable", variable)) % order) as i64);
    power(
        GENERATOR,
        (constant as i64 + variables.sum::<i64>()).rem_euclid(order as i64) as u64,
    )
}

/// The fixed state after some gates, up to a factor.
#[derive(Clone)]
pub(super) struct Probe(Vec<u64>);

impl Probe {
    /// The state before any gate. It has two wires at least, for a fingerprint of enough bits.
    pub fn new(wires: u8) -> Self {
        Self(
            (0..1usize << wires.max(2))
                .map(|basis| hash(("state", basis)) % PRIME)
                .collect(),
        )
    }

    pub fn apply(&mut self, header: &Header, gate: &Pattern) {
        let bit = |port: usize| mask(&[port], gate.wires);
        for &action in header.meaning(gate.kind).actions {
            match action {
                Action::Hadamard(port) => self.on_pairs(0, bit(port), |zero, one| {
                    [(zero + one) % PRIME, (zero + PRIME - one) % PRIME]
                }),
                Action::RootOfFlip(port) => {
                    let i = unit(&AngleExpr::from_turns(PI / 2));
                    self.on_pairs(0, bit(port), |zero, one| {
                        [(i * zero + one) % PRIME, (zero + i * one) % PRIME]
                    });
                }
                Action::Flip(port) => self.on_pairs(0, bit(port), |zero, one| [one, zero]),
                Action::ControlledFlip(control, target) => {
                    self.on_pairs(bit(control), bit(target), |zero, one| [one, zero]);
                }
                Action::Phase(ports, amount) => {
                    let (bits, factor) = (mask(ports, gate.wires), unit(&amount.of(gate)));
                    for basis in (0..self.0.len()).filter(|basis| basis & bits == bits) {
                        self.0[basis] = self.0[basis] * factor % PRIME;
                    }
                }
            }
        }
    }

    fn on_pairs(&mut self, controls: usize, target: usize, map: impl Fn(u64, u64) -> [u64; 2]) {
        for basis in (0..self.0.len()).filter(|basis| basis & (controls | target) == controls) {
            [self.0[basis], self.0[basis | target]] = map(self.0[basis], self.0[basis | target]);
        }
    }

    /// A hash of the state that ignores any overall factor.
    pub fn fingerprint(mut self) -> u64 {
        let lead = self
            .0
            .iter()
            .copied()
            .find(|&amplitude| amplitude != 0)
            .unwrap_or(1);
        let inverse = power(lead, PRIME - 2);
        self.0
            .iter_mut()
            .for_each(|amplitude| *amplitude = *amplitude * inverse % PRIME);
        hash(self.0)
    }
}
