//! Keeps the T count of every selection, and its count of other non-Clifford rotations, at or below
//! the root's. Workers see to that for their own wins, but the win that saved a rotation may lose
//! to a rival while the one that spent it is still on offer. See `journal/rotation-counts.md`.

use std::cmp::Reverse;
use std::collections::VecDeque;

use regraft_circuit::{Cost, NonClifford};
use rustc_hash::FxHashSet;

use crate::component::Component;
use crate::exchange::Exchange;
use crate::pool::{DiffIx, Effect, Pool, Reader};

/// The most diffs that one list remembers. The oldest gives way.
const MAX_LISTED: usize = 1024;
/// How many components of one list are weighed together.
const MAX_CONTENDERS: usize = 12;
/// The most work that goes into finding those.
const MAX_WORK: usize = 1 << 16;

/// One value for T gates, and one for other rotations.
pub(crate) type ByKind<T> = [T; 2];

pub(crate) fn by_kind(count: NonClifford) -> ByKind<i64> {
    [count.t, count.other_rotations]
}

/// Diffs that stand for their components, oldest first.
#[derive(Debug, Default)]
struct Candidates(VecDeque<DiffIx>);

impl Candidates {
    fn push(&mut self, diff: DiffIx) {
        if self.0.back() == Some(&diff) {
            return;
        }
        if self.0.len() == MAX_LISTED {
            self.0.pop_front();
        }
        self.0.push_back(diff);
    }

    /// One diff for each of the components in which another choice has most `value` to add.
    /// Forgets those in which none has any.
    fn best(
        &mut self,
        value: impl Fn(&Effect) -> Cost,
        pool: &mut Pool,
        work: &mut usize,
        reader: &mut Reader,
    ) -> impl Iterator<Item = DiffIx> {
        let (mut found, mut seen) = (Vec::new(), FxHashSet::default());
        let limit = *work + MAX_WORK;
        while *work < limit
            && let Some(diff) = self.0.pop_back()
        {
            if !seen.insert(diff) || pool.recall(diff, reader).is_none() {
                continue;
            }
            let component = Component::around(pool, (diff, &[]), work, reader);
            let more = (component.problem(pool, &value)).headroom(component.chosen(pool), work);
            if more > Cost::ZERO {
                found.push((Reverse(more), diff));
                seen.extend(component.members);
            }
        }
        self.0.extend(found.iter().rev().map(|&(_, diff)| diff));
        found.sort_by_key(|&(more, _)| more);
        found.into_iter().take(MAX_CONTENDERS).map(|(_, diff)| diff)
    }
}

/// How many rotations the chosen diffs have removed, which others may put back.
#[derive(Debug, Default)]
pub(crate) struct Allowance {
    pub spare: NonClifford,
    /// Components that would gain with more rotations.
    waiting: ByKind<Candidates>,
    /// Components that could free some.
    reserves: ByKind<Candidates>,
    /// Whether any has waited since there last were more.
    has_refused: ByKind<bool>,
}

/// Whether the other choice for `diff` would free rotations.
fn frees(pool: &Pool, diff: DiffIx) -> ByKind<bool> {
    let entry = pool.entry(diff);
    by_kind(entry.effect.rotations_saved).map(|saved| match entry.is_chosen() {
        true => saved < 0,
        false => saved > 0,
    })
}

/// Whether the other choice for `diff` would free rotations of either kind.
pub(crate) fn is_reserve(pool: &Pool, diff: DiffIx) -> bool {
    frees(pool, diff).contains(&true)
}

fn kinds(marks: ByKind<bool>) -> impl Iterator<Item = usize> {
    (0..marks.len()).filter(move |&kind| marks[kind])
}

impl Allowance {
    /// What would be left after `exchange`, which may be overdrawn.
    pub fn after(&self, pool: &Pool, exchange: &Exchange) -> NonClifford {
        let saved = |&diff: &DiffIx| pool.entry(diff).effect.rotations_saved;
        let spare = (exchange.added.iter().map(saved)).fold(self.spare, |sum, it| sum + it);
        (exchange.removed.iter().map(saved)).fold(spare, |sum, it| sum - it)
    }

    /// Remembers a diff whose component may lack rotations of these kinds.
    pub fn defer(&mut self, diff: DiffIx, lacking: ByKind<bool>) {
        for kind in kinds(lacking) {
            self.waiting[kind].push(diff);
            self.has_refused[kind] = true;
        }
    }

    /// Takes note of a diff that has just been chosen or left out.
    pub fn note(&mut self, pool: &Pool, diff: DiffIx) {
        kinds(frees(pool, diff)).for_each(|kind| self.reserves[kind].push(diff));
    }

    /// The kinds that `members` could free for a component that waits.
    pub fn wanted_from(&self, pool: &Pool, members: &[DiffIx]) -> ByKind<bool> {
        std::array::from_fn(|kind| {
            !self.waiting[kind].0.is_empty() && members.iter().any(|&it| frees(pool, it)[kind])
        })
    }

    /// A diff of each component whose choice bears on others through rotations of these kinds.
    pub fn contenders(
        &mut self,
        contested: ByKind<bool>,
        pool: &mut Pool,
        work: &mut usize,
        reader: &mut Reader,
    ) -> Vec<DiffIx> {
        let mut all = Vec::new();
        for kind in kinds(contested) {
            let saved = |effect: &Effect| Cost::new(0, by_kind(effect.rotations_saved)[kind]);
            all.extend(self.waiting[kind].best(|effect| effect.gain, pool, work, reader));
            all.extend(self.reserves[kind].best(saved, pool, work, reader));
        }
        all
    }

    /// Whether more rotations might let a diff in, remembered or not.
    pub fn has_waiting(&self) -> bool {
        self.has_refused.contains(&true)
    }

    /// Takes what an exchange has left. If that is more of a kind that was lacking, returns the
    /// diffs to weigh again.
    pub fn settle(&mut self, spare: NonClifford) -> Option<Vec<DiffIx>> {
        let grown = by_kind(spare - std::mem::replace(&mut self.spare, spare));
        let mut woken: Option<Vec<DiffIx>> = None;
        for kind in kinds(grown.map(|by| by > 0)) {
            if std::mem::take(&mut self.has_refused[kind]) {
                (woken.get_or_insert_default()).extend(self.waiting[kind].0.drain(..));
            }
        }
        woken
    }
}
