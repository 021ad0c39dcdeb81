//! Random numbers, which in a simulation come from its seed.

use std::convert::Infallible;

use rand::distr::uniform::{SampleRange, SampleUniform};
use rand::distr::{Distribution, StandardUniform};
use rand::{Rng, RngExt, TryRng};

use crate::simulator;

struct Source;

impl TryRng for Source {
    type Error = Infallible;

    fn try_next_u32(&mut self) -> Result<u32, Infallible> {
        Ok(self.next_u64() as u32)
    }

    fn try_next_u64(&mut self) -> Result<u64, Infallible> {
        Ok(simulator::current().map_or_else(rand::random, |it| it.random()))
    }

    fn try_fill_bytes(&mut self, bytes: &mut [u8]) -> Result<(), Infallible> {
        rand::rand_core::utils::fill_bytes_via_next_word(bytes, || self.try_next_u64())
    }
}

/// The generator, for shuffles and samples.
pub fn rng() -> impl Rng {
    Source
}

/// Any value of its type, or a float from 0 up to 1.
pub fn random<T>() -> T
where
    StandardUniform: Distribution<T>,
{
    Source.random()
}

/// Any value in `range`.
pub fn random_range<T: SampleUniform>(range: impl SampleRange<T>) -> T {
    Source.random_range(range)
}
