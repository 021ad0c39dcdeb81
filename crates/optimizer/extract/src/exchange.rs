//! Weighing one diff, with its unchosen ancestors, against what it would evict.

use std::cmp::Reverse;

use regraft_circuit::Cost;
use rustc_hash::FxHashSet;

use crate::pool::{DiffIx, Holder, Pool, Reader};

/// The most diffs that are tried together after they were refused one by one.
pub(crate) const MAX_TOGETHER: usize = 4096;
/// An exchange may evict so many diffs before their gates count against its [`Reach`].
const FREELY_EVICTED: usize = 4096;

/// A change to the chosen set.
#[derive(Debug, Default)]
pub(crate) struct Exchange {
    /// Children first.
    pub removed: Vec<DiffIx>,
    /// Parents first.
    pub added: Vec<DiffIx>,
    pub gain: Cost,
}

/// How far to look for an exchange.
#[derive(Clone, Copy)]
pub(crate) struct Reach {
    /// The most unchosen diffs to add.
    pub added: usize,
    /// The most gates that the ancestors among them may consume and make.
    pub ancestors_gates: usize,
    /// The most diffs to evict while the exchange is losing. A winning one may go further.
    pub removed_at_a_loss: usize,
}

impl Exchange {
    /// The smallest change after which the unchosen `diff` is chosen. `None` if there is none within
    /// reach. Conflicts among the added diffs themselves show only when it is applied. If it gains,
    /// all its diffs are in the pool. The ancestors that are found count in `ancestors_gates`.
    pub fn to_take(
        pool: &mut Pool,
        diff: DiffIx,
        reach: Reach,
        ancestors_gates: &mut usize,
        reader: &mut Reader,
    ) -> Option<Exchange> {
        let mut exchange = Exchange {
            added: vec![diff],
            ..Exchange::default()
        };
        let mut seen = FxHashSet::default();
        exchange.add_ancestors(pool, &mut seen, reach, ancestors_gates, reader)?;
        exchange.remove_descendants(pool, &mut seen, reach, ancestors_gates)?;
        let arrival = |&diff: &DiffIx| pool.summary(diff).map(|it| it.arrival);
        exchange.added.sort_unstable_by_key(arrival);
        (exchange.removed).sort_unstable_by_key(|diff| Reverse(arrival(diff)));
        if exchange.gain > Cost::ZERO {
            (exchange.removed.iter()).try_for_each(|&diff| pool.recall(diff, reader))?;
        }
        Some(exchange)
    }

    /// Adds as many of `diffs` as fit together, each with its unchosen ancestors, and evicts nothing.
    pub fn to_add(pool: &mut Pool, diffs: &[DiffIx], reader: &mut Reader) -> Exchange {
        let mut all = Exchange::default();
        let (mut seen, mut spent) = (FxHashSet::default(), FxHashSet::default());
        let mut room = MAX_TOGETHER;
        for &diff in diffs {
            if room == 0 || !pool.is_open(diff) || !seen.insert(diff) {
                continue;
            }
            let mut part = Exchange {
                added: vec![diff],
                ..Exchange::default()
            };
            let reach = Reach {
                added: room,
                ancestors_gates: usize::MAX,
                removed_at_a_loss: 0,
            };
            let is_whole = (part.add_ancestors(pool, &mut seen, reach, &mut 0, reader)).is_some();
            room = room.saturating_sub(part.added.len());
            let mut gates = part.added.iter().flat_map(|&it| &pool.entry(it).spent);
            if is_whole && part.removed.is_empty() && gates.all(|&gate| spent.insert(gate)) {
                all.added.extend(part.added);
                all.gain += part.gain;
            } else {
                (part.added.iter().chain(&part.removed)).for_each(|it| _ = seen.remove(it));
            }
        }
        (all.added).sort_unstable_by_key(|&diff| pool.entry(diff).arrival);
        all
    }

    /// Its first `count` changes.
    pub fn beginning(&self, pool: &Pool, count: usize) -> Exchange {
        let removed = self.removed[..count.min(self.removed.len())].to_vec();
        let added = self.added[..count - removed.len()].to_vec();
        let gain = |all: &[DiffIx]| {
            all.iter()
                .map(|&it| pool.entry(it).effect.gain)
                .sum::<Cost>()
        };
        Exchange {
            gain: gain(&added) - gain(&removed),
            removed,
            added,
        }
    }

    /// How many gates its diffs consume and make.
    pub fn size(&self, pool: &Pool) -> usize {
        let diffs = self.added.iter().chain(&self.removed);
        diffs.map(|&diff| pool.entry(diff).size()).sum()
    }

    /// Closes `added` under unchosen parents, and puts their chosen rivals in `removed`.
    fn add_ancestors(
        &mut self,
        pool: &mut Pool,
        seen: &mut FxHashSet<DiffIx>,
        reach: Reach,
        gates: &mut usize,
        reader: &mut Reader,
    ) -> Option<()> {
        for next in 0..reach.added {
            let Some(&diff) = self.added.get(next) else {
                break;
            };
            if next > 0 {
                *gates += pool.summary(diff)?.size as usize;
            }
            if *gates > reach.ancestors_gates {
                return None;
            }
            pool.recall(diff, reader)?;
            let entry = pool.entry(diff);
            self.gain += entry.effect.gain;
            for &gate in &entry.spent {
                match pool.holder(gate) {
                    Holder::Live(_) => {}
                    Holder::Spent(rival) => {
                        self.removed.extend(seen.insert(rival).then_some(rival))
                    }
                    Holder::Nobody if pool.is_open(gate.maker) => {
                        self.added
                            .extend(seen.insert(gate.maker).then_some(gate.maker));
                    }
                    Holder::Nobody => return None,
                }
            }
        }
        (self.added.len() <= reach.added).then_some(())
    }

    fn remove_descendants(
        &mut self,
        pool: &Pool,
        seen: &mut FxHashSet<DiffIx>,
        reach: Reach,
        gates: &mut usize,
    ) -> Option<()> {
        let mut next = 0;
        while let Some(&diff) = self.removed.get(next) {
            let summary = pool.summary(diff)?;
            if next >= FREELY_EVICTED {
                *gates += summary.size as usize;
            }
            let has_lost = next >= reach.removed_at_a_loss && self.gain <= Cost::ZERO;
            if has_lost || *gates > reach.ancestors_gates {
                return None;
            }
            next += 1;
            self.gain -= summary.gain;
            let children = pool.made(diff).filter_map(|gate| pool.spender(gate));
            self.removed
                .extend(children.filter(|&child| seen.insert(child)));
        }
        Some(())
    }
}
