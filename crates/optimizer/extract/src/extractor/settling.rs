//! Solves the conflict components of diffs that weighing alone has not settled, with bounded work.

use super::Extractor;
use crate::allowance::{ByKind, by_kind};
use crate::best::Refusal;
use crate::component::Component;
use crate::depth::Depth;
use crate::pool::{DiffIx, Reader};
use crate::set::Set;
use crate::solve::{Cyclic, Solver};

/// The work on components, counted in gates and choices looked at, that each gate of a new diff pays for,
const WORK_FOR_EACH_GATE: usize = 8;
/// that each call for a selection pays for,
const WORK_FOR_EACH_SELECTION: usize = 1 << 17;
/// and that can be saved up.
const MAX_WORK_SAVED: usize = 1 << 22;
/// Components are solved, without waiting for a selection, once this many diffs are unsettled.
const MAX_UNSETTLED: usize = 4096;

impl Extractor {
    /// Does the weighing that [`Self::select`] would, and leaves the selections for later.
    pub fn solve(&mut self) {
        self.reading(&mut |_| None, Self::solve_with);
    }

    pub(super) fn solve_with(&mut self, reader: &mut Reader) {
        self.ration.renew();
        while let Some(id) = self.ration.next() {
            if let Some(diff) = self.pool.find(id).filter(|&it| self.pool.is_open(it))
                && self.pool.recall(diff, reader).is_some()
            {
                self.weigh(diff, reader);
                self.pool.shrink_to(self.max_pool_bytes);
            }
        }
        self.allow_work(WORK_FOR_EACH_SELECTION);
        self.retry_deep_diffs(reader);
        self.settle(reader);
    }

    pub(super) fn allow_work_for(&mut self, diff: DiffIx) {
        self.allow_work(WORK_FOR_EACH_GATE * self.pool.entry(diff).size());
    }

    fn allow_work(&mut self, work: usize) {
        self.work_allowed = (self.work_allowed + work as isize).min(MAX_WORK_SAVED as isize);
    }

    pub(super) fn doubt(&mut self) {
        self.stats.doubtful += u64::from(self.pool.has_closed_choices);
    }

    pub(super) fn unsettle(&mut self, diff: DiffIx) {
        self.doubt();
        self.is_tangled = true;
        if !self.pool.set_unsettled(diff, true) {
            self.unsettled.push_back(diff);
        }
    }

    pub(super) fn settle_if_many_wait(&mut self, reader: &mut Reader) {
        if self.unsettled.len() >= MAX_UNSETTLED {
            self.settle(reader);
        }
    }

    /// Solves the components of unsettled diffs, newest first, as far as the work is paid for. Under
    /// overload the oldest keep the outcome of having been weighed alone.
    fn settle(&mut self, reader: &mut Reader) {
        while self.work_allowed > 0
            && let Some(diff) = self.unsettled.pop_back()
        {
            // Its component may have lost members since it began to wait.
            self.doubt();
            if self.pool.is_unsettled(diff) && self.pool.recall(diff, reader).is_some() {
                self.work_allowed -= self.solve_around(diff, reader) as isize;
                self.pool.shrink_to(self.max_pool_bytes);
            }
        }
        self.keep_unsettled(MAX_UNSETTLED / 2);
    }

    /// Gives up the diffs and components that still wait. Nothing then changes until the next diff.
    pub fn drop_backlog(&mut self) {
        self.ration.drop_backlog();
        self.depth.iter_mut().for_each(Depth::rest);
        self.keep_unsettled(0);
        self.is_tangled = false;
    }

    fn keep_unsettled(&mut self, newest: usize) {
        let excess = self.unsettled.len().saturating_sub(newest);
        for diff in self.unsettled.drain(..excess) {
            self.pool.set_unsettled(diff, false);
        }
    }

    /// Improves the choice in the component around `seed`. Returns the work that it took.
    fn solve_around(&mut self, seed: DiffIx, reader: &mut Reader) -> usize {
        let (cost, visits) = (self.cost(), self.best.graph.visits());
        let mut work = 1;
        let component = Component::around(&mut self.pool, (seed, &[]), &mut work, reader);
        let starts = component.those(|diff| self.pool.is_unsettled(diff));
        for &diff in component.members.iter().chain([&seed]) {
            self.pool.set_unsettled(diff, false);
        }
        let lacking = self.solve_component(&component, starts, seed, &mut work);
        self.allowance.defer(seed, lacking);
        let wanted = self.allowance.wanted_from(&self.pool, &component.members);
        let contested = std::array::from_fn(|kind| lacking[kind] || wanted[kind]);
        if contested.contains(&true) {
            self.share_rotations(seed, contested, &mut work, reader);
        }
        self.stats.gain_from_components += cost - self.changes.cost();
        work + (self.best.graph.visits() - visits) as usize
    }

    /// Solves the component of `seed` together with those that contend for these kinds of rotation.
    fn share_rotations(
        &mut self,
        seed: DiffIx,
        contested: ByKind<bool>,
        work: &mut usize,
        reader: &mut Reader,
    ) {
        let others = (self.allowance).contenders(contested, &mut self.pool, work, reader);
        let joint = Component::around(&mut self.pool, (seed, &others), work, reader);
        let before = joint.chosen(&self.pool);
        let lacking = self.solve_component(&joint, joint.those(|diff| diff == seed), seed, work);
        // Whatever has given up its rotations now waits for others.
        let way_back = joint.exchange(&self.pool, before);
        for diff in way_back.added.into_iter().chain(way_back.removed) {
            self.allowance.defer(diff, lacking);
        }
        // To free one kind can take some of the other.
        if (0..contested.len()).any(|kind| lacking[kind] && !contested[kind]) {
            self.share_rotations(seed, [true; 2], work, reader);
        }
    }

    /// Adds the choices looked at to `work`. Returns the kinds of rotation that a better one may lack.
    fn solve_component(
        &mut self,
        component: &Component,
        starts: Set,
        seed: DiffIx,
        work: &mut usize,
    ) -> ByKind<bool> {
        let problem = component.problem(&self.pool, |effect| effect.gain);
        let (chosen, spare) = (component.chosen(&self.pool), by_kind(self.allowance.spare));
        let mut solver = Solver::new(&problem, chosen, spare, |wanted| {
            self.choose(component, wanted, seed)
        });
        let is_exact = solver.solve(starts);
        *work += solver.work;
        let lacking = solver.lacking;
        self.stats.solved_exactly += u64::from(is_exact);
        self.stats.searched_locally += u64::from(!is_exact);
        lacking
    }

    /// Makes `wanted` the component's choice. A cycle may run through diffs outside the component,
    /// so `seed` watches it and is solved again, with them.
    fn choose(&mut self, component: &Component, wanted: Set, seed: DiffIx) -> Result<(), Cyclic> {
        let exchange = component.exchange(&self.pool, wanted);
        self.make(&exchange).map_err(|refusal| match refusal {
            Refusal::Cycle(cycle) => {
                if self.pool.watch(seed, &cycle) {
                    self.unsettle(seed);
                }
                component.cyclic(&cycle)
            }
            Refusal::Depth => {
                self.depth
                    .iter_mut()
                    .for_each(|it| it.defer(&self.pool, seed));
                self.work_allowed -= exchange.size(&self.pool) as isize;
                Cyclic {
                    with: wanted,
                    without: component.those(|_| true) - wanted,
                }
            }
            Refusal::Rotations(_) | Refusal::Misfit => Cyclic {
                with: wanted,
                without: Set::EMPTY,
            },
        })
    }
}
