//! Takes saved diffs into the pool.

use regraft_diff::Placed;
use regraft_diff::graph::prefetch_range;

use super::Extractor;
use crate::depth::Depth;
use crate::pool::{Archive, GateIx, Reader};

const PREFETCH_DIFFS: usize = 16;

impl Extractor {
    /// Weighs a saved diff. Parents must be offered first; a diff whose parents are unknown, or that
    /// was offered before, changes nothing.
    pub fn offer(&mut self, placed: Placed) {
        self.reading(&mut |_| None, |this, reader| this.take_in(placed, reader));
    }

    /// [`Extractor::offer`] for each of `diffs` in turn, but quicker: the gates that a few dozen
    /// consume are first loaded together, so that their cache misses overlap.
    pub fn offer_all(&mut self, diffs: Vec<Placed>) {
        self.reading(&mut |_| None, |this, reader| {
            this.take_in_all(diffs, reader)
        });
    }

    /// [`Self::offer_all`] and then [`Self::solve`], reading [shelved](Self::with_shelf) diffs from
    /// `archive` where they bear on a choice.
    pub fn offer_from(&mut self, diffs: Vec<Placed>, archive: Archive) {
        self.reading(archive, |this, reader| {
            this.take_in_all(diffs, reader);
            this.solve_with(reader);
        });
    }

    fn take_in(&mut self, placed: Placed, reader: &mut Reader) {
        if self.pool.find(placed.id).is_some() {
            self.stats.duplicates += 1;
            return;
        }
        let admitted = self.pool.admit(&placed, self.library.gate_set());
        let gain = match admitted {
            Some(diff) => self.pool.entry(diff).effect.gain,
            None => placed.rewrite.gain(self.library.gate_set()),
        };
        self.stats.offered += 1;
        self.stats.gain_offered += gain;
        self.stats.gain_redone += gain;
        let Some(diff) = admitted else {
            self.stats.stale += 1;
            return;
        };
        // Even one that gains nothing may break a cycle.
        self.stats.doubtful += u64::from(self.pool.has_forgotten_watchers);
        self.allow_work_for(diff);
        self.depth.iter_mut().for_each(Depth::wake);
        self.weigh(diff, reader);
        self.allowance.note(&self.pool, diff);
        self.settle_if_many_wait(reader);
        self.pool.shrink_to(self.max_pool_bytes);
    }

    fn take_in_all(&mut self, diffs: Vec<Placed>, reader: &mut Reader) {
        let (mut diffs, mut gates) = (diffs.into_iter(), Vec::new());
        while diffs.len() > 0 {
            self.prefetch(diffs.as_slice(), &mut gates);
            diffs
                .by_ref()
                .take(PREFETCH_DIFFS)
                .for_each(|placed| self.take_in(placed, reader));
        }
    }

    /// Starts to load what the first few of `diffs` will read, and the next few themselves.
    fn prefetch(&self, diffs: &[Placed], gates: &mut Vec<GateIx>) {
        let (next, later) = diffs.split_at(diffs.len().min(PREFETCH_DIFFS));
        for placed in later.iter().take(PREFETCH_DIFFS) {
            prefetch_range(&placed.diff.consumed, 0..placed.diff.consumed.len());
            prefetch_range(std::slice::from_ref(&*placed.rewrite), 0..1);
        }
        let consumed = next.iter().flat_map(|placed| &placed.diff.consumed);
        self.pool.prefetch(consumed, gates);
        let nodes = gates.iter().filter_map(|&gate| self.pool.node(gate));
        for node in nodes.clone() {
            self.best.prefetch(node);
            self.sweep.front.prefetch(node);
        }
        next.iter()
            .for_each(|placed| self.pool.prefetch_effect(&placed.rewrite));
        nodes.for_each(|node| self.best.graph.prefetch_neighbours(node));
    }
}
