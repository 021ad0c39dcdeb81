//! Hash maps whose order is random, as ever, but in a simulation follows from its seed.

use std::hash::BuildHasher;

use foldhash::SharedSeed;
use foldhash::fast::SeedableRandomState;

use crate::simulator;

/// Make one with `default`.
pub type HashMap<K, V> = std::collections::HashMap<K, V, RandomState>;
/// Make one with `default`.
pub type HashSet<T> = std::collections::HashSet<T, RandomState>;

/// The keys of one map's hash function.
#[derive(Clone, Debug)]
pub struct RandomState(SeedableRandomState);

impl Default for RandomState {
    fn default() -> Self {
        Self(match simulator::current() {
            Some(it) => SeedableRandomState::with_seed(it.hash_seed(), SharedSeed::global_fixed()),
            None => SeedableRandomState::random(),
        })
    }
}

impl BuildHasher for RandomState {
    type Hasher = <SeedableRandomState as BuildHasher>::Hasher;

    #[inline]
    fn build_hasher(&self) -> Self::Hasher {
        self.0.build_hasher()
    }
}
