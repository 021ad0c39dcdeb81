//! Bounds the work that is under way from a circuit's workers to its extractor.
//!
//! Hundreds of workers find diffs faster than one core checks and weighs them. A backlog in the store
//! would hold up selections and time saves out. In the workers' outboxes it does no harm, and they
//! search on for a while. So a large batch waits there until the steward lets it pass.

use super::arrivals::Arrivals;
use crate::protocol::Passage;

/// The load that may always be under way. Half is for the small batches that pass without asking.
pub(crate) const LEAST_WINDOW: u32 = 12_000;
/// Beyond that, the window is about what has arrived in this time.
const WINDOW_MS: f64 = 1_000.0;
/// A batch that has not arrived by then is taken to be lost with its worker.
const PASSAGE_MS: u64 = 6_000;
/// So long after the last refusal, nobody is taken to be waiting.
const QUEUE_MS: u64 = 2_000;

#[derive(Default)]
pub(super) struct Turnstile {
    /// Each with the time at which it is given up.
    under_way: Vec<(Passage, u64)>,
    /// The load that has arrived, fading with [`WINDOW_MS`], and when it was counted.
    arrived: (f64, u64),
    queue_ends_ms: u64,
}

impl Turnstile {
    /// Whether the batch may be saved now.
    pub fn admit(&mut self, passage: Passage, now_ms: u64) -> bool {
        let load = self.under_way.iter().map(|(it, _)| f64::from(it.load));
        let has_room = load.sum::<f64>() < self.arrived.0.max(LEAST_WINDOW.into());
        if has_room {
            self.under_way.push((passage, now_ms + PASSAGE_MS));
        } else {
            self.queue_ends_ms = now_ms + QUEUE_MS;
        }
        has_room
    }

    /// Whether batches have lately had to wait.
    pub fn has_queue(&self, now_ms: u64) -> bool {
        now_ms < self.queue_ends_ms
    }

    /// Makes room for the batches that have arrived or are lost.
    pub fn settle(&mut self, arrivals: &Arrivals, now_ms: u64) {
        let (load, counted_ms) = self.arrived;
        let mut load = load * (-(now_ms.saturating_sub(counted_ms) as f64) / WINDOW_MS).exp();
        self.under_way.retain(|&(passage, until_ms)| {
            let has_arrived = arrivals.contains(passage.last);
            if has_arrived {
                load += f64::from(passage.load);
            }
            !has_arrived && now_ms < until_ms
        });
        self.arrived = (load, now_ms);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use regraft_diff::DiffId;

    use super::*;

    const LOAD: u32 = 500;

    fn passage(number: u64) -> Passage {
        Passage {
            worker: number,
            last: DiffId(u128::from(number).to_le_bytes()),
            load: LOAD,
        }
    }

    /// Workers that never run out, and a store that takes `latency_ms` and then one batch in
    /// `batch_ms`. Returns the batches that arrive in a minute, and the longest that one took.
    fn flood(latency_ms: u64, batch_ms: u64) -> (u64, u64) {
        let (mut turnstile, mut arrivals) = (Turnstile::default(), Arrivals::default());
        let (mut queue, mut sent, mut longest_ms) = (VecDeque::new(), 0, 0);
        for now_ms in (0..60_000).step_by(batch_ms as usize) {
            if let Some((number, sent_ms)) =
                queue.pop_front_if(|&mut (_, sent_ms)| sent_ms + latency_ms <= now_ms)
            {
                arrivals.note(passage(number).last, now_ms);
                longest_ms = longest_ms.max(now_ms - sent_ms);
            }
            turnstile.settle(&arrivals, now_ms);
            while turnstile.admit(passage(sent), now_ms) {
                queue.push_back((sent, now_ms));
                sent += 1;
            }
        }
        (sent - queue.len() as u64, longest_ms)
    }

    #[test]
    fn a_slow_store_and_a_fast_one_are_kept_busy_with_a_short_backlog() {
        for (latency_ms, batch_ms) in [(10, 100), (10, 10), (500, 2)] {
            let (arrived, longest_ms) = flood(latency_ms, batch_ms);
            assert!(arrived * batch_ms > 54_000, "{arrived} at {batch_ms} ms");
            assert!(longest_ms <= 2_500, "{longest_ms} ms at {batch_ms} ms");
        }
    }

    #[test]
    fn batches_that_are_lost_block_the_others_only_for_a_while() {
        let (mut turnstile, arrivals) = (Turnstile::default(), Arrivals::default());
        let admitted = (0..100).filter(|&number| turnstile.admit(passage(number), 0));
        assert_eq!(admitted.count() as u32, LEAST_WINDOW / LOAD);
        turnstile.settle(&arrivals, PASSAGE_MS - 1);
        assert!(!turnstile.admit(passage(100), PASSAGE_MS - 1));
        turnstile.settle(&arrivals, PASSAGE_MS);
        assert!(turnstile.admit(passage(100), PASSAGE_MS));
        assert!(turnstile.has_queue(PASSAGE_MS));
        assert!(!turnstile.has_queue(PASSAGE_MS + QUEUE_MS));
    }
}
