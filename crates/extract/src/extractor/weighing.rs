//! Weighs one diff against all that it would evict, and makes the exchanges that gain.

use regraft_circuit::Cost;
use regraft_diff::graph::Node;

use super::Extractor;
use crate::best::Refusal;
use crate::exchange::{Exchange, MAX_EXCHANGE, Reach};
use crate::pool::{DiffIx, Entry, Fate, GateIx, Reader};

/// How far a new diff is weighed as it arrives.
const REACH: Reach = Reach {
    added: MAX_EXCHANGE,
    removed_at_a_loss: 64,
};

impl Extractor {
    pub(super) fn weigh(&mut self, diff: DiffIx, reader: &mut Reader) {
        // A diff that gains nothing is of use only to a child, or to break a cycle. The child will
        // bring it along.
        let Entry { effect, spent, .. } = self.pool.entry(diff);
        let is_watched = |&gate: &GateIx| !self.pool.watchers.get(gate).is_empty();
        if effect.gain <= Cost::ZERO && !spent.iter().any(is_watched) {
            return self.pool.claim(diff);
        }
        let exchange = Exchange::to_take(&mut self.pool, diff, REACH, reader);
        self.stats.unreached += u64::from(exchange.is_none());
        if let Some(exchange) = exchange.filter(|exchange| exchange.gain > Cost::ZERO) {
            match self.make(&exchange) {
                // With these gone, diffs that had lost to them may fit.
                Ok(()) => {
                    return exchange
                        .removed
                        .iter()
                        .for_each(|&gone| self.unsettle(gone));
                }
                Err(Refusal::Cycle(cycle)) => {
                    self.set_fate(diff, Fate::Refused);
                    self.pool.watch(diff, &cycle);
                }
                Err(Refusal::Rotations) => self.allowance.defer(diff),
                Err(Refusal::Depth) => self
                    .depth
                    .iter_mut()
                    .for_each(|it| it.defer(&self.pool, diff)),
                Err(Refusal::Misfit) => {}
            }
        }
        self.pool.claim(diff);
        self.unsettle(diff);
    }

    /// Makes an exchange that gains, or changes nothing.
    pub(super) fn make(&mut self, exchange: &Exchange) -> Result<(), Refusal> {
        let spare = self.allowance.after(&self.pool, exchange);
        let spare = spare.ok_or(Refusal::Rotations)?;
        self.best.open(&mut self.pool, exchange)?;
        if (self.depth.as_mut()).is_some_and(|it| !it.timing.admits(&mut self.best.graph)) {
            self.best.abort(&mut self.pool);
            return Err(Refusal::Depth);
        }
        self.best.commit();
        self.stats.doubtful += u64::from(self.pool.has_forgotten_watchers);
        let due = self.allowance.settle(spare);
        self.weigh_again(due);
        self.sweep
            .follow(&self.best.graph, &self.best.turnover, exchange.gain.gates);
        self.wear.made += self.best.turnover.fresh.len();
        self.changes.record(&self.pool, exchange);
        for &diff in &exchange.removed {
            self.set_fate(diff, Fate::Evicted);
            self.pool.claim(diff);
        }
        exchange
            .added
            .iter()
            .for_each(|&diff| self.set_fate(diff, Fate::Chosen));
        if !self.pool.watchers.is_empty() {
            self.wake_watchers();
        }
        Ok(())
    }

    pub(super) fn weigh_again(&mut self, refused: impl IntoIterator<Item = DiffIx>) {
        for diff in refused {
            match self.pool.is_open(diff) {
                true => self.unsettle(diff),
                false => self.doubt(),
            }
        }
    }

    /// The last exchange may have broken cycles that kept other diffs out.
    fn wake_watchers(&mut self) {
        let watchers = |&node: &Node| self.pool.watchers.get(self.best.gate(node));
        let woken: Vec<DiffIx> = self
            .best
            .turnover
            .gone
            .iter()
            .flat_map(watchers)
            .copied()
            .collect();
        woken.into_iter().for_each(|diff| self.unsettle(diff));
    }

    fn set_fate(&mut self, diff: DiffIx, fate: Fate) {
        let entry = self.pool.entry_mut(diff);
        self.stats.shift(
            entry.effect.gain,
            std::mem::replace(&mut entry.fate, fate),
            fate,
        );
    }
}
