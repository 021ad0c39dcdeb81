//! How much a node's workers have searched, counted while they search.

use std::cell::Cell;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use regraft_job::pace::TRIES_PER_MS;
use regraft_runtime::cpu::thread_seconds;

/// A search adds to the totals once in so many tries, since all threads share them.
const BATCH_TRIES: u64 = TRIES_PER_MS;

/// The totals of all threads. They are only shown, and no decision depends on them.
#[derive(Default)]
pub(crate) struct SearchCounts {
    tries: AtomicU64,
    search_ns: AtomicU64,
}

impl SearchCounts {
    pub fn tries(&self) -> u64 {
        self.tries.load(Relaxed)
    }

    /// Processor time.
    pub fn seconds(&self) -> f64 {
        self.search_ns.load(Relaxed) as f64 / 1e9
    }

    /// Counts a `search` on this thread, which says now and then how many tries it has made, and
    /// returns their total. Returns the processor time that they took.
    pub fn count(&self, search: impl FnOnce(&dyn Fn(u64)) -> u64) -> f64 {
        let began_s = thread_seconds();
        let (counted_tries, counted_s) = (Cell::new(0), Cell::new(began_s));
        let count_up_to = |tries: u64| {
            let now_s = thread_seconds();
            let more_ns = (now_s - counted_s.replace(now_s)) * 1e9;
            self.search_ns.fetch_add(more_ns as u64, Relaxed);
            let more_tries = tries.saturating_sub(counted_tries.replace(tries));
            self.tries.fetch_add(more_tries, Relaxed);
        };
        let tries = search(&|tries| {
            if tries >= counted_tries.get() + BATCH_TRIES {
                count_up_to(tries);
            }
        });
        count_up_to(tries);
        counted_s.get() - began_s
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tries_show_before_their_search_ends_and_each_counts_once() {
        let (counts, all) = (SearchCounts::default(), 10 * BATCH_TRIES + 7);
        for before in [0, all] {
            counts.count(|progress| {
                for tries in (0..all).step_by(256) {
                    progress(tries);
                    assert!((before + tries) - counts.tries() < BATCH_TRIES);
                }
                all
            });
            assert_eq!(counts.tries(), before + all);
        }
    }
}
