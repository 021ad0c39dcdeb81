//! Solves the conflict components of diffs that weighing alone has not settled, with bounded work.

use super::Extractor;
use crate::best::Refusal;
use crate::component::Component;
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
        for diff in self
            .unsettled
            .drain(..self.unsettled.len().saturating_sub(MAX_UNSETTLED / 2))
        {
            self.pool.set_unsettled(diff, false);
        }
    }

    /// Improves the choice in the component around `seed`. Returns the work that it took.
    fn solve_around(&mut self, seed: DiffIx, reader: &mut Reader) -> usize {
        let (cost, visits) = (self.cost(), self.best.graph.visits());
        let mut work = 1;
        let component = Component::around(&mut self.pool, seed, &mut work, reader);
        let chosen = component.those(|diff| self.pool.entry(diff).is_chosen());
        let starts = component.those(|diff| self.pool.is_unsettled(diff));
        for &diff in component.members.iter().chain([&seed]) {
            self.pool.set_unsettled(diff, false);
        }
        let problem = component.problem(&self.pool);
        let mut solver = Solver::new(&problem, chosen, |wanted| {
            self.choose(&component, wanted, seed)
        });
        let exact = solver.solve_exactly();
        if !exact {
            solver.search_locally(starts);
        }
        work += solver.work;
        *if exact {
            &mut self.stats.solved_exactly
        } else {
            &mut self.stats.searched_locally
        } += 1;
        self.stats.gain_from_components += cost - self.changes.cost();
        work + (self.best.graph.visits() - visits) as usize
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
            Refusal::Rotations => {
                self.allowance.defer(seed);
                Cyclic {
                    with: wanted,
                    without: component.those(|diff| self.pool.saves_rotations(diff)) - wanted,
                }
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
            Refusal::Misfit => Cyclic {
                with: wanted,
                without: Set::EMPTY,
            },
        })
    }
}
