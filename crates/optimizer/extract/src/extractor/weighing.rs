//! Weighs one diff against all that it would evict, and makes the exchanges that gain.

use regraft_circuit::{Cost, NonClifford};
use regraft_diff::graph::Node;

use super::Extractor;
use crate::allowance::{by_kind, is_reserve};
use crate::best::Refusal;
use crate::changes::PART_DIFFS;
use crate::exchange::{Exchange, Reach};
use crate::pool::{DiffIx, Entry, Fate, GateIx, Reader};

/// A new diff that loses is weighed against at most so many others as it arrives.
const REMOVED_AT_A_LOSS: usize = 64;

impl Extractor {
    pub(super) fn weigh(&mut self, diff: DiffIx, reader: &mut Reader) {
        // A diff that gains nothing is of use only to a child, which will bring it along, or to let
        // a refused diff in.
        let Entry { effect, spent, .. } = self.pool.entry(diff);
        let is_watched = |&gate: &GateIx| !self.pool.watchers.get(gate).is_empty();
        let frees_rotations = self.allowance.has_waiting() && self.pool.saves_rotations(diff);
        if effect.gain <= Cost::ZERO && !frees_rotations && !spent.iter().any(is_watched) {
            return self.pool.claim(diff);
        }
        let reach = Reach {
            added: usize::MAX,
            ancestors_gates: self.ration.reach(),
            removed_at_a_loss: REMOVED_AT_A_LOSS,
        };
        let mut gates = 0;
        let exchange = Exchange::to_take(&mut self.pool, diff, reach, &mut gates, reader);
        self.stats.unreached += u64::from(exchange.is_none());
        if let Some(exchange) = exchange.filter(|exchange| exchange.gain > Cost::ZERO) {
            match self.make(&exchange) {
                Ok(()) => return self.unsettle_around(&exchange),
                Err(Refusal::Cycle(cycle)) => {
                    self.set_fate(diff, Fate::Refused);
                    self.pool.watch(diff, &cycle);
                }
                Err(Refusal::Rotations(lacking)) => self.allowance.defer(diff, lacking),
                Err(Refusal::Depth) => self
                    .depth
                    .iter_mut()
                    .for_each(|it| it.defer(&self.pool, diff)),
                Err(Refusal::Misfit) => {}
            }
        }
        self.ration.charge(self.pool.id(diff), gates);
        self.pool.claim(diff);
        self.unsettle(diff);
    }

    /// Diffs may gain now that had lost to those which `exchange` evicted, or could not pay for an
    /// ancestor that it brought in, in gates or in rotations.
    fn unsettle_around(&mut self, exchange: &Exchange) {
        exchange
            .removed
            .iter()
            .for_each(|&gone| self.unsettle(gone));
        for &diff in &exchange.added {
            if self.pool.entry(diff).effect.gain < Cost::ZERO || is_reserve(&self.pool, diff) {
                self.unsettle(diff);
            }
        }
    }

    /// Opens an exchange that breaks no bound, and returns the rotations that it leaves.
    fn open(&mut self, exchange: &Exchange) -> Result<NonClifford, Refusal> {
        let spare = self.allowance.after(&self.pool, exchange);
        if spare.is_overdrawn() {
            return Err(Refusal::Rotations(by_kind(spare).map(|left| left < 0)));
        }
        self.best.open(&mut self.pool, exchange)?;
        if (self.depth.as_mut()).is_some_and(|it| !it.timing.admits(&mut self.best.graph)) {
            self.best.abort(&mut self.pool);
            return Err(Refusal::Depth);
        }
        Ok(spare)
    }

    /// Makes an exchange that gains, or changes nothing.
    pub(super) fn make(&mut self, exchange: &Exchange) -> Result<(), Refusal> {
        // Replicas check the graph after each of its parts.
        for count in (PART_DIFFS..exchange.removed.len() + exchange.added.len()).step_by(PART_DIFFS)
        {
            self.open(&exchange.beginning(&self.pool, count))?;
            self.best.abort(&mut self.pool);
            (self.depth.iter_mut())
                .for_each(|it| it.follow(&self.library, &self.best.graph, &self.wires));
        }
        let spare = self.open(exchange)?;
        self.best.commit();
        self.stats.doubtful += u64::from(self.pool.has_forgotten_watchers);
        if let Some(mut woken) = self.allowance.settle(spare) {
            self.doubt();
            woken.retain(|&diff| self.pool.summary(diff).is_some());
            woken.into_iter().for_each(|diff| self.unsettle(diff));
        }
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
        self.allowance.note(&self.pool, diff);
    }
}
