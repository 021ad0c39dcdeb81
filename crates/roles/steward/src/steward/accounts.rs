//! What a steward says of the search: its quotes, its tallies and its log.

use regraft_job::protocol::{Experience, Quote, Tally};

use super::Steward;
use super::payoff::Payoff;

impl Steward {
    /// How the circuit is doing, once an extractor has seen it.
    pub fn quote(&self, now_ms: u64) -> Option<Quote> {
        let is_flowing = self.arrivals.are_flowing(now_ms);
        let backlog_ms = if is_flowing {
            self.flow.backlog_ms()
        } else {
            0
        };
        let workers = self.leases.holders().count();
        // Search that the store has no time for gains nothing yet, so it counts as time spent.
        let unpaid_ms = self.leases.owed_ms() + backlog_ms * workers as u64;
        Some(Quote {
            steward: self.name,
            rate: self.payoff.as_ref()?.rate(unpaid_ms as f64 / 1e3),
            cost: self.cost,
            workers: workers as u32,
            crowd: self.leases.crowd as u32,
            handovers: self.leases.handovers() as u32,
            backlog_ms,
            exhausted: self.exhaustion.tried_gates >= self.exhaustion.needed_gates,
            is_searched: self.is_searched,
            is_cut_off: self.is_cut_off,
        })
    }

    /// Logs the figures that explain a slow or wasteful search.
    pub fn log_course(&self, now_ms: u64) {
        if let Some((quote, extraction)) = self.quote(now_ms).zip(self.extraction.as_ref()) {
            let stats = extraction.extractor.stats();
            tracing::debug!(
                two_qubit = quote.cost.two_qubit,
                gates = quote.cost.gates,
                holders = quote.workers,
                crowd = quote.crowd,
                handovers = quote.handovers,
                backlog_ms = quote.backlog_ms,
                lavish = self.leases.lavish().count(),
                tiles = stats.tiles,
                shared = stats.shared_tiles,
                diffs = stats.offered,
                spent_s = self.payoff.as_ref().map_or(0.0, Payoff::spent_s) as u64,
                saved = self.saved_gain,
                redone = (stats.gain_redone + stats.gain_refused).two_qubit,
                undone = self.undone_gain(),
                "course"
            );
        }
    }

    /// Brings `tally` up to date. It must be the same one each time.
    pub fn count(&mut self, tally: &mut Tally) {
        for report in self.reports.drain(..) {
            tally.count(&report);
        }
        tally.saved = tally.saved.max((self.read_diffs, self.saved_gain));
        tally.undone = self.undone_gain();
        tally.has_lost_first_pass |= self.leases.has_lost_first_pass();
        let payoff = self.payoff.as_ref().filter(|_| self.is_searched);
        tally.experience = payoff.map(|payoff| Experience {
            effort: self.effort.clone(),
            seconds_a_gate: payoff.age_s() / self.cost.gates.max(1) as f64,
        });
    }

    /// The gain that this steward has chosen and then evicted.
    pub(super) fn undone_gain(&self) -> i64 {
        let stats = self.extraction.as_ref().map(|it| it.extractor.stats());
        self.earlier_undone + stats.unwrap_or_default().gain_undone.two_qubit
    }
}
