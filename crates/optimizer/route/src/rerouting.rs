//! A long search for a better route, by whichever of two methods gains more on the task in hand.
//!
//! Where interactions commute, annealing leaves a fifth fewer CNOTs than the widest beam. Where they come in a
//! fixed order it gains little, and a wide beam does. So each has a short trial, and the winner gets the work.
//! Neighbourhoods of its route are then routed again, which finds what neither does.
//! See journal/lean-laps.md and journal/crowds-laps.md.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::{Beam, Device, Refinement, Route, Task};

/// The width of the beam whose route the trial of annealing starts from.
const NARROW: u64 = 2;
/// The share of the work for each trial. With less than the second number for each move they say nothing, and
/// annealing gets it all.
const TRIAL_PERCENT: u64 = 3;
const LEAST_TRIAL_A_MOVE: u64 = 100;
/// Annealing wins unless it leaves this share of the beam's CNOTs. It gains more from further work.
const LOSING_PERCENT: u64 = 103;
/// If the beam wins: its share, and that of annealing its route. The rest is better spent on sweeps.
const WIDE_PERCENT: u64 = 45;
const REHEATING_PERCENT: u64 = 15;
/// The share for neighbourhoods. They take as much off an annealed route as twice the annealing would.
const POLISH_PERCENT: u64 = 12;

enum Stage {
    Narrow(Beam),
    AnnealingTrial(Refinement),
    /// With the CNOTs that the trial of annealing has left.
    BeamTrial(Beam, u32),
    Wide(Beam),
    Annealing(Refinement),
    /// With the work that is left for it.
    Polish(Refinement, u64),
    Over,
}

/// See the module.
pub struct Rerouting {
    device: Arc<Device>,
    task: Arc<Task>,
    best: Route,
    /// A route that does not come from the given one must have fewer CNOTs than this.
    bar: u32,
    /// All that it may take, and what a beam takes for each unit of its width.
    work: u64,
    work_a_width: u64,
    stage: Box<Stage>,
    rng: SmallRng,
}

impl Rerouting {
    /// One that takes at most about so much [work](Beam::work) to beat a `route`. A wholly new one must
    /// save the share `margin` of its CNOTs.
    pub fn new(
        device: Arc<Device>,
        task: Arc<Task>,
        (route, margin): (Route, f32),
        work: u64,
        seed: u64,
    ) -> Self {
        let mut this = Self {
            device,
            task,
            bar: (route.cnots as f32 * (1.0 - margin)) as u32,
            best: route,
            work,
            work_a_width: 1,
            stage: Stage::Over.into(),
            rng: SmallRng::seed_from_u64(seed),
        };
        let least = LEAST_TRIAL_A_MOVE * this.best.moves.len() as u64;
        *this.stage = match this.share(TRIAL_PERCENT) < least {
            true => Stage::Annealing(this.annealing(None, 100 - POLISH_PERCENT)),
            false => Stage::Narrow(this.beam(NARROW)),
        };
        this
    }

    /// The best route, once it is final. It is no dearer than the given one.
    pub fn result(&self) -> Option<&Route> {
        matches!(*self.stage, Stage::Over).then_some(&self.best)
    }

    /// Comes to an end within about so much more `work`. A beam or a trial that is under way is lost, and
    /// annealing gets that work.
    pub fn hurry(&mut self, work: u64) {
        self.work = self.work.min(work);
        let annealing = self.share(100 - POLISH_PERCENT);
        match &mut *self.stage {
            Stage::Annealing(refinement) => refinement.hurry(annealing),
            Stage::Polish(_, left) => *left = work.min(*left),
            Stage::Over => {}
            _ => *self.stage = Stage::Annealing(self.annealing(None, 100 - POLISH_PERCENT)),
        }
    }

    /// Does a little more, and returns the work done.
    pub fn advance(&mut self) -> u64 {
        let (work, route) = match &mut *self.stage {
            Stage::Narrow(beam) | Stage::BeamTrial(beam, _) | Stage::Wide(beam) => {
                let (before, route) = (beam.work(), beam.advance());
                (beam.work() - before, route)
            }
            Stage::AnnealingTrial(it) | Stage::Annealing(it) if it.is_annealing() => {
                (it.advance(), None)
            }
            Stage::Polish(it, left) if *left > 0 => {
                let work = it.advance();
                *left = left.saturating_sub(work);
                (work, None)
            }
            Stage::AnnealingTrial(it) | Stage::Annealing(it) | Stage::Polish(it, _) => {
                (0, Some(it.route()))
            }
            Stage::Over => (0, None),
        };
        if let Some(route) = route {
            *self.stage = self.after(&route);
        }
        1 + work
    }

    /// The stage that follows the present one, which has found `route`.
    fn after(&mut self, route: &Route) -> Stage {
        if route.cnots < self.bar || matches!(*self.stage, Stage::Annealing(_) | Stage::Polish(..))
        {
            (self.best, self.bar) = (route.clone(), route.cnots);
        }
        match *self.stage {
            Stage::Narrow(ref beam) => {
                self.work_a_width = 1 + beam.work() / NARROW;
                Stage::AnnealingTrial(self.annealing(Some(route), TRIAL_PERCENT))
            }
            Stage::AnnealingTrial(_) => {
                let width = self.share(TRIAL_PERCENT) / self.work_a_width;
                Stage::BeamTrial(self.beam(width), route.cnots)
            }
            Stage::BeamTrial(_, annealed)
                if 100 * u64::from(annealed) < LOSING_PERCENT * u64::from(route.cnots) =>
            {
                Stage::Annealing(self.annealing(None, 100 - 2 * TRIAL_PERCENT - POLISH_PERCENT))
            }
            Stage::BeamTrial(..) => {
                Stage::Wide(self.beam(self.share(WIDE_PERCENT) / self.work_a_width))
            }
            Stage::Wide(_) => Stage::Annealing(self.annealing(None, REHEATING_PERCENT)),
            Stage::Annealing(_) => Stage::Polish(self.refinement(None), self.share(POLISH_PERCENT)),
            Stage::Polish(..) | Stage::Over => Stage::Over,
        }
    }

    fn share(&self, percent: u64) -> u64 {
        self.work / 100 * percent
    }

    fn beam(&mut self, width: u64) -> Beam {
        let (device, task) = (self.device.clone(), self.task.clone());
        let width = width.min(Beam::MAX_WIDTH) as usize;
        Beam::new(device, task, width, self.rng.random())
    }

    /// One of a `route`, or else of the best.
    fn refinement(&mut self, route: Option<&Route>) -> Refinement {
        let (device, task) = (self.device.clone(), self.task.clone());
        let route = route.unwrap_or(&self.best);
        Refinement::new(device, task, route, true, self.rng.random())
    }

    /// One that anneals, with this share of the work.
    fn annealing(&mut self, route: Option<&Route>, percent: u64) -> Refinement {
        let mut refinement = self.refinement(route);
        refinement.plan_to_anneal(self.share(percent));
        refinement
    }
}
