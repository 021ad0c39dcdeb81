//! One plan on its way through a beam, and then through a rehearsal.

use std::sync::Arc;

use regraft_circuit::Circuit;
use regraft_route::{Beam, Device, Route, SWAP_COST, Task, Unrouted};
use regraft_tile::backlog::Trail;
use regraft_tile::budget::Meter;

use super::plans::{Allowance, SLICE_WORK, WORK_A_TRY};
use super::rehearsal::{Rehearsal, cnots_of, routed_parts};
use super::room::Room;
use crate::Searcher;

/// An unrouted circuit that is equal to the region's.
pub(super) struct Plan {
    pub circuit: Circuit,
    /// The way to it from the unrouted region.
    pub trail: Trail,
    /// The same circuit without any swaps that it has gained.
    pub unrouted: Unrouted,
    pub task: Arc<Task>,
}

/// A plan and a route through it.
#[derive(Clone)]
pub(super) struct Routed {
    pub plan: Arc<Plan>,
    pub route: Route,
    /// Its CNOTs before its rehearsal and after, if it has had one. It may have been refined since.
    pub rehearsed: Option<[u32; 2]>,
    /// The CNOTs that count against it for being too deep even then.
    pub penalty: u32,
    /// What its beam was.
    pub is_wide: bool,
    pub is_backwards: bool,
    /// What a beam takes for each unit of its width.
    pub tries_a_width: u64,
}

impl Routed {
    pub fn closing_gates(&self) -> usize {
        SWAP_COST as usize * self.route.closing_swaps()
    }

    /// The lower the better.
    pub fn score(&self) -> u32 {
        self.rehearsed.map_or(self.route.cnots, |[_, after]| after) + self.penalty
    }
}

pub(super) struct Entry {
    routed: Routed,
    device: Arc<Device>,
    beam: Beam,
    width: u64,
    /// The plan's task backwards, if the beam has that.
    reversal: Option<Arc<Task>>,
    rehearsal_tries: Option<u64>,
    rehearsal: Option<Rehearsal>,
}

impl Entry {
    /// One that fills in the route of `routed`, and what follows from that.
    pub fn new(
        routed: Routed,
        device: Arc<Device>,
        width: u64,
        allowance: Allowance,
        seed: u64,
    ) -> Self {
        let reversal = routed
            .is_backwards
            .then(|| Arc::new(routed.plan.task.reversed()));
        let task = reversal.as_ref().unwrap_or(&routed.plan.task).clone();
        let mut beam = Beam::new(device.clone(), task, width as usize, seed);
        beam.keeps_closing = allowance.is_last;
        Self {
            rehearsal_tries: (allowance.rehearsal_tries).map(|it| it[usize::from(routed.is_wide)]),
            routed,
            device,
            beam,
            width,
            reversal,
            rehearsal: None,
        }
    }

    /// Does a little more, and returns the route once it is through.
    pub fn advance(
        &mut self,
        room: Option<&Room>,
        searcher: &mut Searcher,
        meter: &mut Meter<'_>,
    ) -> Option<Routed> {
        let routed = &mut self.routed;
        if let Some(rehearsal) = &mut self.rehearsal {
            let parts = rehearsal.advance(&mut searcher.scout, meter)?;
            routed.rehearsed = Some([routed.route.cnots, cnots_of(&parts)]);
            routed.penalty = room.map_or(0, |it| it.penalty(&parts, cnots_of(&parts)));
            return Some(routed.clone());
        }
        let (before, mut route) = (self.beam.work(), None);
        while route.is_none() && self.beam.work() - before < SLICE_WORK {
            route = self.beam.advance();
        }
        meter.tries += 1 + (self.beam.work() - before) / WORK_A_TRY;
        routed.route = (self.reversal.iter()).fold(route?, |route, task| route.reversed(task));
        routed.tries_a_width = 1 + self.beam.work() / WORK_A_TRY / self.width;
        self.rehearsal = self.rehearsal_tries.and_then(|tries| {
            let Plan { unrouted, task, .. } = &*routed.plan;
            let parts = routed_parts(searcher.cast()?, &unrouted.circuit, task, &routed.route)?;
            Rehearsal::new(parts, &self.device, tries, &mut searcher.rng)
        });
        self.rehearsal.is_none().then(|| routed.clone())
    }
}
