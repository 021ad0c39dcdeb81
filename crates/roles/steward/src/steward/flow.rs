//! Flow control between a circuit's workers and its store.
//!
//! Hundreds of workers find diffs faster than one core checks and weighs them. A backlog in the store
//! would hold up selections and time saves out, so batches wait with their workers, and an admission
//! window lets through about what the store has taken in the last second. The length of that queue
//! is the one signal of overload: see [`Quote::backlog_ms`](regraft_job::protocol::Quote::backlog_ms).
//! The circuits of a node that lags also share a [line](crate::line).

use std::collections::BTreeMap;

use regraft_diff::DiffId;
use regraft_job::protocol::Shipment;

use super::{Steward, Ticket};
use crate::line::{Line, Load, Share, WINDOW_MS};

/// The load that may always be under way: about a second's on a slow machine.
const LEAST_WINDOW: f64 = 2.4e6;
/// A batch that has not arrived by then is taken to be lost with its worker.
const LOST_MS: u64 = 6_000;
/// Cheap gains go first: a batch lets those pass that come a millisecond later for each step that
/// one of its gates takes to remove, up to this.
const MOST_YIELDING_MS: u64 = 4_000;

/// How many workers at a time may look for wins with long proofs. One replica's core checks the
/// proofs of about ten, whereas it keeps up with the walks of hundreds.
struct Allowance(f64);

impl Allowance {
    const FIRST: f64 = 8.0;
    const LEAST: f64 = 3.0;
    /// What a second with a queue multiplies it by, and one with a window that is mostly free.
    const CUT: f64 = 0.7;
    const GROWTH: f64 = 1.2;
}

impl Default for Allowance {
    fn default() -> Self {
        Self(Self::FIRST)
    }
}

#[derive(Default)]
pub(super) struct Flow {
    /// By the time from which each has right of way, with the end of its caller's wait.
    queue: BTreeMap<(i64, Ticket), (Shipment, u64)>,
    /// Each with the time at which it is given up.
    under_way: Vec<(Shipment, u64)>,
    /// The load that has arrived, fading with [`WINDOW_MS`], as of `measured_ms`.
    arrived: f64,
    measured_ms: u64,
    allowance: Allowance,
    /// Until when some worker is kept from long proofs, so that more allowance would be used.
    wanted_until_ms: u64,
    /// `None` in a run with no cluster.
    pub share: Option<Share>,
}

impl Steward {
    /// Has its batches wait in its node's `line`, by whose clock its own began at `epoch_ms`.
    pub(crate) fn stand_in(&mut self, line: &Line, epoch_ms: u64) {
        self.flow.share.get_or_insert_with(|| line.share(epoch_ms));
    }
}

impl Flow {
    /// Queues a batch, until `until_ms` at most.
    pub fn offer(&mut self, ticket: Ticket, shipment: Shipment, now_ms: u64, until_ms: u64) {
        let yielding_ms = ((1e3 / shipment.density.max(0.0)) as u64).min(MOST_YIELDING_MS);
        let turn_ms = (now_ms + yielding_ms) as i64 - shipment.waited_ms.min(1 << 32) as i64;
        self.queue.insert((turn_ms, ticket), (shipment, until_ms));
        self.post(0.0);
    }

    /// The next batch that is admitted, or else one whose wait is over.
    pub fn next(&mut self, now_ms: u64) -> Option<(Ticket, bool)> {
        if self.has_room() {
            let ((_, ticket), (shipment, _)) = self.queue.pop_first()?;
            self.under_way.push((shipment, now_ms + LOST_MS));
            self.post(0.0);
            return Some((ticket, true));
        }
        let mut over = (self.queue).extract_if(.., |_, (_, until_ms)| *until_ms <= now_ms);
        over.next().map(|((_, ticket), _)| (ticket, false))
    }

    /// When [`Flow::next`] will have something, unless a batch arrives first.
    pub fn due_ms(&self) -> Option<u64> {
        let first_ms = self.queue.values().map(|&(_, until_ms)| until_ms).min()?;
        Some(if self.has_room() { 0 } else { first_ms })
    }

    /// How long the store will take over the batches that must wait.
    pub fn backlog_ms(&self) -> u64 {
        let all = load(self.queue.values()) + load(self.under_way.iter());
        match self.queue.is_empty() || self.has_room() {
            true => 0,
            false => ((WINDOW_MS * all / self.window()) as u64).max(self.node_backlog_ms()),
        }
    }

    /// Whether one more worker may look for wins with long proofs, if so many `others` do.
    pub fn allows_long_proofs(&mut self, others: usize, now_ms: u64) -> bool {
        let is_allowed = (others as f64) < self.allowance.0;
        if !is_allowed {
            self.wanted_until_ms = now_ms + 2 * WINDOW_MS as u64;
        }
        is_allowed
    }

    /// Makes room for the batches that have arrived or are lost.
    pub fn settle(&mut self, has_arrived: impl Fn(DiffId) -> bool, now_ms: u64) {
        let passed_ms = now_ms.saturating_sub(std::mem::replace(&mut self.measured_ms, now_ms));
        let factor = match self.backlog_ms() {
            1.. => Allowance::CUT,
            _ if now_ms < self.wanted_until_ms
                && 2.0 * load(self.under_way.iter()) < self.window() =>
            {
                Allowance::GROWTH
            }
            _ => 1.0,
        };
        self.allowance.0 =
            Allowance::LEAST.max(self.allowance.0 * factor.powf(passed_ms.min(1_000) as f64 / 1e3));
        self.arrived *= (-(passed_ms as f64) / WINDOW_MS).exp();
        let mut arrived = 0.0;
        self.under_way.retain(|&(shipment, until_ms)| {
            let is_in = has_arrived(shipment.last);
            if is_in {
                arrived += f64::from(shipment.load);
            }
            !is_in && now_ms < until_ms
        });
        self.arrived += arrived;
        self.post(arrived);
    }

    fn post(&self, arrived: f64) {
        let load = |turn_ms, &(shipment, until_ms): &(Shipment, u64)| Load {
            load: shipment.load,
            turn_ms,
            until_ms,
        };
        let queued = (self.queue.iter()).map(|(&(turn_ms, _), it)| load(Some(turn_ms), it));
        let under_way = self.under_way.iter().map(|it| load(None, it));
        if let Some(share) = &self.share {
            share.post(under_way.chain(queued), arrived);
        }
    }

    /// What the first that waits has before it in the node's line.
    fn node_backlog_ms(&self) -> u64 {
        let first = self.share.as_ref().zip(self.queue.keys().next());
        first.map_or(0, |(share, &(turn_ms, _))| share.backlog_ms(turn_ms))
    }

    fn window(&self) -> f64 {
        self.arrived.max(LEAST_WINDOW)
    }

    fn has_room(&self) -> bool {
        load(self.under_way.iter()) < self.window() && self.node_backlog_ms() == 0
    }
}

fn load<'a>(shipments: impl Iterator<Item = &'a (Shipment, u64)>) -> f64 {
    shipments.map(|(it, _)| f64::from(it.load)).sum()
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const LOAD: u32 = 100_000;

    fn shipment(number: u64) -> Shipment {
        Shipment {
            worker: number,
            last: DiffId(u128::from(number).to_le_bytes()),
            load: LOAD,
            density: 10.0,
            waited_ms: 0,
        }
    }

    /// Workers that never run out, and a store that takes `latency_ms` and then one batch in
    /// `batch_ms`. Returns the batches that arrive in a minute, and the longest that one took.
    fn flood(latency_ms: u64, batch_ms: u64) -> (u64, u64) {
        let (mut flow, mut store, mut sent, mut longest_ms) =
            (Flow::default(), VecDeque::new(), 0, 0);
        flow.offer(0, shipment(0), 0, u64::MAX);
        for now_ms in (0..60_000).step_by(batch_ms as usize) {
            let done = store.pop_front_if(|&mut (_, sent_ms)| sent_ms + latency_ms <= now_ms);
            longest_ms = longest_ms.max(done.map_or(0, |(_, sent_ms)| now_ms - sent_ms));
            flow.settle(
                |diff| done.is_some_and(|(it, _)| shipment(it).last == diff),
                now_ms,
            );
            while let Some((ticket, true)) = flow.next(now_ms) {
                store.push_back((ticket, now_ms));
                sent += 1;
                flow.offer(sent, shipment(sent), now_ms, u64::MAX);
            }
        }
        (sent - store.len() as u64, longest_ms)
    }

    #[test]
    fn a_slow_store_and_a_fast_one_are_kept_busy_with_a_short_backlog() {
        for (latency_ms, batch_ms) in [(10, 100), (10, 10), (500, 2)] {
            let (arrived, longest_ms) = flood(latency_ms, batch_ms);
            assert!(arrived * batch_ms > 54_000, "{arrived} at {batch_ms} ms");
            assert!(longest_ms <= 2_500, "{longest_ms} ms at {batch_ms} ms");
        }
    }

    /// Thirty circuits on a node of two cores, each with three workers that never run out and that ask again after each
    /// turn. The store takes `latency_ms`, and then one batch in `batch_ms`. Its lag is the time that its queue will take.
    /// Returns each circuit's batches that arrive in a minute, and the longest that one took in the second half.
    fn crowd(latency_ms: u64, batch_ms: u64) -> (Vec<u64>, u64) {
        const TURN_MS: u64 = 200;
        let (line, mut store, mut longest_ms) = (Line::new(2), VecDeque::new(), 0);
        let flow = |_| Flow {
            share: Some(line.share(0)),
            ..Flow::default()
        };
        let (mut flows, mut counts) = (Vec::from_iter((0..30).map(flow)), vec![0; 30]);
        // Each with its circuit, and since when it waits.
        let mut batches = Vec::from_iter((0..90).map(|it| (it % 30, 0)));
        let mut asking = Vec::from_iter(0..90);
        for now_ms in (0..60_000).step_by(batch_ms as usize) {
            let is_there = |&&(_, sent_ms): &&(u64, u64)| sent_ms + latency_ms <= now_ms;
            let lag_ms = store.iter().filter(is_there).count() as u64 * batch_ms;
            line.note_lag(std::time::Duration::from_millis(lag_ms), now_ms);
            let done = store.pop_front_if(|&mut (_, sent_ms)| sent_ms + latency_ms <= now_ms);
            if let Some((number, sent_ms)) = done {
                let circuit = batches[number as usize].0;
                counts[circuit] += 1;
                longest_ms = longest_ms.max((now_ms - sent_ms) * u64::from(sent_ms > 30_000));
                asking.push(batches.len() as u64);
                batches.push((circuit, now_ms));
            }
            for number in asking.drain(..) {
                let (circuit, since_ms) = batches[number as usize];
                let shipment = Shipment {
                    waited_ms: now_ms - since_ms,
                    ..shipment(number)
                };
                flows[circuit].offer(number, shipment, now_ms, now_ms + TURN_MS);
            }
            for flow in &mut flows {
                let has_arrived = |diff| done.is_some_and(|(it, _)| shipment(it).last == diff);
                flow.settle(has_arrived, now_ms);
                while let Some((number, is_admitted)) = flow.next(now_ms) {
                    match is_admitted {
                        true => store.push_back((number, now_ms)),
                        false => asking.push(number),
                    }
                }
            }
        }
        (counts, longest_ms)
    }

    #[test]
    fn the_circuits_of_a_node_that_lags_keep_its_store_busy_with_a_short_backlog_and_take_turns() {
        let (counts, longest_ms) = crowd(10, 100);
        assert!(longest_ms <= 1_500, "{longest_ms} ms");
        assert!(counts.iter().sum::<u64>() >= 590, "{counts:?}");
        assert!(counts.iter().all(|it| (17..=23).contains(it)), "{counts:?}");
    }

    #[test]
    fn a_node_with_cores_to_spare_holds_nothing_back_however_long_its_saves_take() {
        let (counts, _) = crowd(3_000, 1);
        assert!(counts.iter().all(|&it| it >= 3 * 19), "{counts:?}");
    }

    #[test]
    fn batches_that_are_lost_block_the_others_only_for_a_while() {
        let mut flow = Flow::default();
        (0..30).for_each(|number| flow.offer(number, shipment(number), 0, u64::MAX));
        assert_eq!(std::iter::from_fn(|| flow.next(0)).count(), 24);
        flow.settle(|_| false, LOST_MS - 1);
        assert_eq!((flow.next(LOST_MS - 1), flow.backlog_ms()), (None, 1_250));
        flow.settle(|_| false, LOST_MS);
        assert_eq!(flow.next(LOST_MS), Some((24, true)));
        assert_eq!(flow.backlog_ms(), 0);
    }

    #[test]
    fn long_proofs_are_allowed_to_fewer_while_there_is_a_queue_and_to_more_while_there_is_none() {
        let mut flow = Flow::default();
        let run = |flow: &mut Flow, seconds: std::ops::Range<u64>| {
            let allowed = seconds.map(|second| {
                flow.settle(|_| false, 1_000 * second);
                (0..100)
                    .take_while(|&others| flow.allows_long_proofs(others, 1_000 * second))
                    .count()
            });
            allowed.fold(0, |_, last| last)
        };
        assert_eq!(run(&mut flow, 0..1), 8);
        (0..30).for_each(|number| flow.offer(number, shipment(number), 0, u64::MAX));
        while flow.next(0).is_some() {}
        assert_eq!(run(&mut flow, 1..6), 3);
        assert_eq!(run(&mut flow, 6..40), 100);
    }

    #[test]
    fn cheap_gains_go_first_and_dear_ones_do_not_wait_for_ever() {
        let mut flow = Flow::default();
        let dear = Shipment {
            density: 0.0,
            ..shipment(0)
        };
        flow.offer(0, dear, 0, u64::MAX);
        flow.offer(1, shipment(1), 1_000, u64::MAX);
        flow.offer(2, shipment(2), MOST_YIELDING_MS, u64::MAX);
        let order = std::iter::from_fn(|| flow.next(MOST_YIELDING_MS)).map(|(ticket, _)| ticket);
        assert_eq!(order.collect::<Vec<_>>(), [1, 0, 2]);
    }
}
