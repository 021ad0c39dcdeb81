//! How large a tile is, how long its lease lasts, and how much it may publish.

/// Below this a circuit is searched whole, by however many workers there are.
const MIN_TILE_GATES: usize = 1_000;
/// Bounds a worker's memory, and the size of one message.
const MAX_TILE_GATES: usize = 520_000;
/// A worker asks for its next tile while it still holds the last, so some room must stay free.
const SLACK: f64 = 1.4;
/// With few workers that is not a whole tile, so room for this many is added.
const SPARE_TILES: f64 = 1.2;
const MIN_LEASE_MS: f64 = 150.0;
const MAX_LEASE_MS: f64 = 10_000.0;
/// With this much more for each worker, an extractor's load does not grow with the cluster.
const LEASE_MS_PER_WORKER: f64 = 10.0;
/// With this much for each gate, cutting and opening a tile are a small part of its lease.
const LEASE_MS_PER_GATE: f64 = 0.008;
/// With this much for each gate in all tiles together, cutting them is a small part of the steward's
/// one core.
const LEASE_MS_PER_LEASED_GATE: f64 = 0.002;
/// What the first pass takes. Until every gate has had that, leases are no longer.
const FIRST_PASS_MS_PER_GATE: f64 = 0.005;
/// Leases grow with the time that each worker has spent here, as walks do.
const LEASE_SHARE_OF_SPENT: f64 = 0.05;
/// This many workers find diffs faster than one core takes them in. Unchecked, their backlog would
/// hold up the selections too, so they share a window of diffs that may be under way.
const THRONG: usize = 48;
const THRONG_WINDOW_DIFFS: usize = 24_000;
const THRONG_LEAST_CREDITS: usize = 32;
/// Their steward is busy, so it cuts fewer tiles: a millisecond of lease for each gate, up to this.
const THRONG_LEASE_MS: f64 = 8_000.0;
/// What an extractor spends on its feed each second, for all workers together.
const FEED_BYTES_PER_S: f64 = 4e6;
const MAX_FEED_BYTES: f64 = 1e6;

/// The terms of one lease.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Terms {
    pub tile_gates: usize,
    pub lease_ms: u64,
    /// The most diffs that the lease may publish.
    pub credits: u32,
    pub feed_bytes: usize,
}

impl Terms {
    /// The terms for a circuit of `gates` that `workers` share and have given `spent_s` in all.
    pub fn new(gates: usize, workers: usize, spent_s: f64) -> Self {
        let crowd = workers.max(1) as f64;
        let share = if workers <= 1 && gates <= MAX_TILE_GATES {
            gates
        } else {
            (gates as f64 / (crowd * SLACK + SPARE_TILES)) as usize
        };
        let tile_gates = if gates < 2 * MIN_TILE_GATES {
            gates
        } else {
            share.clamp(MIN_TILE_GATES, MAX_TILE_GATES)
        };
        let is_fresh = spent_s * 1e3 < FIRST_PASS_MS_PER_GATE * gates as f64;
        let ms_per_gate = if is_fresh {
            FIRST_PASS_MS_PER_GATE
        } else {
            LEASE_MS_PER_GATE
        };
        let lease_ms = (MIN_LEASE_MS + LEASE_MS_PER_WORKER * crowd)
            .max(ms_per_gate * tile_gates as f64)
            .max(if is_fresh {
                0.0
            } else {
                LEASE_MS_PER_LEASED_GATE * crowd * tile_gates as f64
            })
            .max(LEASE_SHARE_OF_SPENT * 1e3 * spent_s / crowd)
            .max(if workers >= THRONG {
                THRONG_LEASE_MS.min(tile_gates as f64)
            } else {
                0.0
            })
            .min(MAX_LEASE_MS);
        let credits = match workers {
            ..THRONG => 64 + tile_gates,
            _ => (THRONG_WINDOW_DIFFS / workers).max(THRONG_LEAST_CREDITS),
        };
        Self {
            tile_gates,
            lease_ms: lease_ms as u64,
            credits: credits as u32,
            feed_bytes: (FEED_BYTES_PER_S * lease_ms / 1e3 / crowd).min(MAX_FEED_BYTES) as usize,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_extractor_grants_at_most_a_hundred_leases_a_second() {
        for workers in [1, 25, 400, 1000] {
            let terms = Terms::new(2_000_000, workers, 0.0);
            assert!(
                workers as u64 * 1000 / terms.lease_ms <= 100,
                "{workers}: {terms:?}"
            );
            assert!(
                terms.tile_gates * workers <= 2_000_000,
                "tiles are disjoint"
            );
        }
    }

    #[test]
    fn a_small_circuit_is_never_cut() {
        assert_eq!(Terms::new(900, 64, 100.0).tile_gates, 900);
    }
}
