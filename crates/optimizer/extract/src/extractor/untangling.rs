//! Solves whole tangles exactly, so that the best does not depend on the order in which diffs came.
//!
//! Components are cut off at a few hundred diffs, and searched from what came first. This pass reads all open choices, so
//! it is for when diffs have stopped coming, or somebody waits for the best. A tangle that is too wide stays as it is. See
//! `journal/exact-tangles.md`.

use std::cmp::Reverse;

use regraft_circuit::Cost;

use super::Extractor;
use crate::allowance::{ByKind, by_kind};
use crate::best::Refusal;
use crate::elimination::{Budget, Member, best_flips};
use crate::exchange::Exchange;
use crate::pool::{Archive, DiffIx, Fate, Reader};
use crate::tangle::{MAX_TANGLED, Tangle};

/// The work that one pass may do: in any case, and for each tangled diff.
const WORK: (usize, usize) = (1 << 22, 64);
/// The most cycles to meet in one tangle.
const MAX_CYCLES: usize = 256;
/// The memory that a pass takes for each tangled diff.
const BYTES_A_DIFF: u64 = 600;

impl Extractor {
    /// Whether diffs have met in conflict since the last call of [`Self::untangle`].
    pub fn is_tangled(&self) -> bool {
        self.is_tangled
    }

    /// The most memory that [`Self::untangle`] takes after so many `diffs`.
    pub fn untangling_bytes(diffs: u32) -> u64 {
        BYTES_A_DIFF * u64::from(diffs).min(MAX_TANGLED as u64)
    }

    /// Makes the best choice in every tangle that is narrow enough, reading [shelved](Self::with_shelf) diffs from
    /// `archive`. Once some diff is frozen or forgotten, it can only count a [doubt](crate::Stats::doubtful).
    pub fn untangle(&mut self, archive: Archive) {
        match (self.is_tangled, self.pool.has_closed_choices) {
            (true, false) => self.reading(archive, Self::untangle_with),
            (true, true) => self.doubt(),
            (false, _) => {}
        }
        self.is_tangled = false;
    }

    fn untangle_with(&mut self, reader: &mut Reader) {
        let tangles = Tangle::all(&self.pool).unwrap_or_default();
        let diffs: usize = tangles.iter().map(|it| it.members.len()).sum();
        let (cost, budget) = (self.cost(), &mut Budget(WORK.0 + WORK.1 * diffs));
        // Only rotations link one tangle to another, so they are counted only once some are lacking.
        let (mut joint, mut lacking) = (Tangle::default(), ByKind::default());
        for mut tangle in tangles {
            if let Some(more) = self.solve_tangle(&mut tangle, [false; 2], budget, reader) {
                lacking = [0, 1].map(|kind| lacking[kind] || more[kind]);
                joint.absorb(tangle);
            }
        }
        let mut counted = ByKind::default();
        while lacking.contains(&true) {
            counted = [0, 1].map(|kind| counted[kind] || lacking[kind]);
            lacking = (self.solve_tangle(&mut joint, counted, budget, reader)).unwrap_or_default();
        }
        self.stats.gain_from_components += cost - self.cost();
    }

    /// Makes the best choice, unless that lacks rotations of a kind that is not `counted`. Returns those kinds, or `None`
    /// if it gives up.
    fn solve_tangle(
        &mut self,
        tangle: &mut Tangle,
        counted: ByKind<bool>,
        budget: &mut Budget,
        reader: &mut Reader,
    ) -> Option<ByKind<bool>> {
        let only_counted = |all: ByKind<i64>| [0, 1].map(|it| all[it] * i64::from(counted[it]));
        let spare = only_counted(by_kind(self.allowance.spare));
        let members = tangle.members.iter().map(|&diff| {
            self.pool.summary(diff).map(|it| Member {
                is_chosen: it.fate == Fate::Chosen,
                gain: it.gain,
                rotations_saved: only_counted(by_kind(it.rotations_saved)),
            })
        });
        let members = members.collect::<Option<Vec<_>>>()?;
        for _ in 0..MAX_CYCLES {
            budget.spend(members.len())?;
            let flips = best_flips(&members, &tangle.bans()?, spare, budget)?;
            let flips = flips.into_iter().map(|it| tangle.members[it as usize]);
            let exchange = self.exchange_of(flips, reader)?;
            if exchange.gain <= Cost::ZERO {
                break;
            }
            let visits = self.best.graph.visits();
            let outcome = self.make(&exchange);
            self.pool.shrink_to(self.max_pool_bytes);
            match outcome {
                Ok(()) => break,
                Err(Refusal::Cycle(cycle)) => tangle.ban_cycle(&self.pool, &cycle),
                Err(Refusal::Rotations(lacking)) => {
                    return Some([0, 1].map(|kind| lacking[kind] && !counted[kind]));
                }
                Err(Refusal::Depth | Refusal::Misfit) => return None,
            }
            budget.spend((self.best.graph.visits() - visits) as usize)?;
        }
        Some(ByKind::default())
    }

    /// The exchange in which these `diffs` change sides.
    fn exchange_of(
        &mut self,
        diffs: impl Iterator<Item = DiffIx>,
        reader: &mut Reader,
    ) -> Option<Exchange> {
        let mut exchange = Exchange::default();
        for diff in diffs {
            self.pool.recall(diff, reader)?;
            let entry = self.pool.entry(diff);
            if entry.is_chosen() {
                exchange.removed.push(diff);
                exchange.gain -= entry.effect.gain;
            } else {
                exchange.added.push(diff);
                exchange.gain += entry.effect.gain;
            }
        }
        let arrival = |&diff: &DiffIx| self.pool.entry(diff).arrival;
        exchange.added.sort_unstable_by_key(arrival);
        (exchange.removed).sort_unstable_by_key(|diff| Reverse(arrival(diff)));
        Some(exchange)
    }
}
