//! Looks for the layout in which a circuit has the fewest two-qubit gates.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use regraft_layout::{Allowance, Grid, Overgrown, Request};
use regraft_runtime::cpu::tries_in;
use regraft_runtime::time::Instant;
use regraft_search::Memory;

use super::Placing;
use super::room::SURE_GATES;
use super::unplaced::{Fit, Unplaced};
use crate::baseline::Baseline;
use crate::libraries::JobLibrary;
use crate::original::Original;
use crate::recipe::Limit;

/// The share of the job's time that placing all its circuits may take. A budget of tries grows by as much.
const SHARE: f64 = 0.4;
/// A circuit gets no more than so many tries for each gate, and so many besides.
const TRIES_A_GATE: u64 = 20_000;
const LEAST_TRIES: u64 = 2_000_000;
/// Nor more time than this, since no worker can start on it meanwhile.
const MAX_TIME: Duration = Duration::from_secs(60);
/// What reading a circuit, its one route and the check of that take of its share, however small it is.
const OVERHEAD: Duration = Duration::from_millis(5);
/// The part of a circuit's allowance that goes to a route in gates such as `iswap`, if it has those.
const NATIVES_SHARE: f64 = 0.25;
/// Such a route takes the memory of so many placed circuits, and the time to check them.
const NATIVE_COPIES: usize = 8;

#[expect(
    clippy::disallowed_types,
    reason = "its caller waits, and it only computes"
)]
type PoolBuilder = rayon::ThreadPoolBuilder;

/// The best that a search has found.
pub(super) struct Found {
    pub placed: Original,
    /// The fewest two-qubit gates that the input was seen to need with no qubit moved.
    pub unmoved: Option<i64>,
}

/// One circuit's search.
pub(super) struct Search<'a> {
    pub placing: &'a Placing<'a>,
    pub unplaced: &'a Unplaced,
    pub library: &'a JobLibrary,
    pub seed: u64,
    /// When [`Placing::elapsed`] was true.
    pub began: Instant,
}

impl Search<'_> {
    pub fn run(&self) -> anyhow::Result<Found> {
        match self.holding(!self.unplaced.input.held.is_empty()) {
            Err(_) if self.unplaced.may_release_held_gates() => self.holding(false),
            found => found,
        }
    }

    /// A search that leaves the two-qubit gates as they are if it `holds_gates`.
    fn holding(&self, holds_gates: bool) -> anyhow::Result<Found> {
        let (unplaced, room) = (self.unplaced, self.placing.room);
        let (input, checker) = (&unplaced.input, &unplaced.input.checker);
        let grid = match &unplaced.map {
            Some(map) => Some(self.library.grid(map)),
            None => unplaced.pairs().map(|it| Arc::new(Grid::new(it.clone()))),
        };
        let request = Request {
            input: &input.program(),
            checker,
            memory: (self.library.memory).get_or_init(|| Memory::new(checker.library().clone())),
            grid: grid.as_deref(),
            is_on_a_map: unplaced.map.is_some(),
            holds_gates,
            seed: self.seed,
        };
        // A pool of its own, so that the circuits which are under way are still checked.
        let pool = PoolBuilder::new().num_threads(self.placing.cores.max(1.0) as usize);
        let (pool, allowance) = (pool.build()?, self.allowance());
        let has_natives = unplaced.fit != Fit::Runs && input.surplus() > 0;
        let share = 1.0 - NATIVES_SHARE * f64::from(has_natives);
        let time = allowance.time.map(|it| it.mul_f64(share));
        let plan = room.plan(Allowance { time, ..allowance }, |it| {
            pool.install(|| request.plan(it))
        });
        let (planned, mut unmoved) = (Instant::now(), None);
        let make = |block, gates| room.make(gates, || unplaced.placed(block, !holds_gates));
        let routed = plan.and_then(|plan| {
            unmoved = plan.unmoved;
            make(plan.block, plan.gates)
        });
        let renamed = |turns_gates| {
            let routing = request.renaming(allowance, turns_gates)?;
            make(routing.pack_alone().ok()?, input.size).ok()
        };
        let mut placed = match routed {
            // Routing takes swaps out, and a routed code's are among its held gates.
            Err(cause) if holds_gates => renamed(true).ok_or(cause)?,
            routed => routed?,
        };
        if has_unturned_gates(&placed)
            && let Some(renamed) = renamed(false).filter(|it| !has_unturned_gates(it))
        {
            placed = renamed;
        }
        // A device's own gates are given up only for fewer.
        if has_natives && placed.written_two_qubit()? >= input.written_two_qubit()? {
            match renamed(false).filter(|it| it.surplus() > 0) {
                Some(renamed) => placed = renamed,
                None if !self.has_time_for_natives(planned.elapsed()) => {
                    let name = self.placing.name;
                    (self.placing.warn)(format!(
                        "{name}: --time is too short to route it in its own gates"
                    ));
                }
                None => match self.in_own_gates(&placed, &request, (&pool, allowance)) {
                    Ok((own, gates)) if gates <= placed.written_two_qubit()? => {
                        placed.baseline = own
                    }
                    Ok(_) => {}
                    Err(cause) => tracing::debug!("its gates are lowered: {cause:#}"),
                },
            }
        }
        Ok(Found { placed, unmoved })
    }

    /// Whether a second route can be made and written in time, if `checking` the first took so long. It cannot
    /// be cut short, and a circuit that is placed too late gets no result.
    fn has_time_for_natives(&self, checking: Duration) -> bool {
        let end = self.elapsed() + checking * NATIVE_COPIES as u32;
        self.unplaced.input.size <= SURE_GATES
            || !matches!(self.placing.limit, Limit::Time(time) if time < end)
    }

    /// A baseline for `placed` with its gates such as `iswap` left whole, and the two-qubit gates of that. It
    /// takes a part of the `allowance`.
    fn in_own_gates(
        &self,
        placed: &Original,
        request: &Request,
        (pool, mut allowance): (&rayon::ThreadPool, Allowance),
    ) -> anyhow::Result<(Baseline, i64)> {
        ensure!(!request.holds_gates, "no swap may come among held gates");
        let input = placed.given();
        let text = input.text().context("its file was not kept")??;
        allowance.time = allowance.time.map(|it| it.mul_f64(NATIVES_SHARE));
        allowance.tries = (allowance.tries as f64 * NATIVES_SHARE) as u64;
        let route = self.placing.room.plan(allowance, |it| {
            let gates = it.gates / NATIVE_COPIES;
            ensure!(input.size <= gates, Overgrown(it.gates));
            pool.install(|| request.route_natives(&text, Allowance { gates, ..it }))
        })?;
        placed.routed_baseline(&route.text, route.block)
    }

    /// The time since the job began.
    fn elapsed(&self) -> Duration {
        self.placing.elapsed + self.began.elapsed()
    }

    fn allowance(&self) -> Allowance<'_> {
        let most = LEAST_TRIES + TRIES_A_GATE * self.unplaced.input.size as u64;
        let (tries, time) = match self.placing.limit {
            Limit::Tries(tries) => (most.min((tries as f64 * SHARE) as u64), None),
            Limit::Time(time) => {
                let all = time.mul_f64(SHARE);
                let left = all.saturating_sub(self.elapsed());
                let own = all.mul_f64(self.placing.cores).saturating_sub(OVERHEAD);
                let time = own.min(left).min(MAX_TIME);
                tries_in(time).map_or((most, Some(time)), |it| (most.min(it), None))
            }
        };
        Allowance {
            tries,
            time,
            gates: usize::MAX,
            stop: self.placing.stop,
        }
    }
}

/// Whether `placed` has a gate against its directions that no rule turns round.
fn has_unturned_gates(placed: &Original) -> bool {
    let (library, directions) = (placed.checker.library(), placed.directions());
    !directions.is_empty()
        && !library.irreversible_kinds().is_empty()
        && (directions.first_against(&library.written(&placed.circuit(), directions))).is_some()
}
