//! How long a tile may be searched while the store is behind.
//!
//! A longer search finds wins with long proofs, and checking those would hold up the cheap gains of
//! other tiles.

use std::time::Duration;

const TIME_PER_GATE: Duration = Duration::from_millis(3);
/// Less than this is too short for a walk. It is also how soon a worker that rests looks again.
pub(super) const REST: Duration = Duration::from_millis(50);

/// The processor time that a tile has left.
pub(super) struct Ration(Duration);

impl Ration {
    pub fn new(gates: usize) -> Self {
        Self(TIME_PER_GATE * gates as u32)
    }

    /// All search counts, whether the store was behind or not.
    pub fn spend(&mut self, seconds: f64) {
        self.0 = self.0.saturating_sub(Duration::from_secs_f64(seconds));
    }

    /// As much of `wanted` as is left, or `None` if the worker should rest.
    pub fn allow(&self, wanted: Duration) -> Option<Duration> {
        (self.0 >= REST).then(|| wanted.min(self.0))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_search_is_cut_to_what_is_left_and_then_stops() {
        let (mut ration, second) = (Ration::new(1_000), Duration::from_secs(1));
        assert_eq!(ration.allow(second), Some(second));
        ration.spend(2.5);
        assert_eq!(ration.allow(second), Some(second / 2));
        ration.spend(60.0);
        assert_eq!(ration.allow(second), None);
    }
}
