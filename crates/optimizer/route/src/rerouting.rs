//! A long search for a better route, by whichever of two methods gains more on the task in hand.
//!
//! Where interactions commute, annealing a narrow beam's route leaves a fifth fewer CNOTs than any beam. Where they
//! come in a fixed order it gains nothing, and a wide beam does. So each has a short trial, and the winner gets the
//! work. See journal/lean-laps.md.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use crate::{Beam, Device, Refinement, Route, Task, knob};

/// The width of the beam whose route the trial of annealing starts from.
const NARROW: usize = 2;

enum Stage {
    Narrow(Beam),
    /// With the work that a beam takes for each unit of its width.
    AnnealingTrial(Refinement, u64),
    /// With that work too, and the CNOTs that annealing has left.
    BeamTrial(Beam, u64, u32),
    Wide(Beam),
    Refining(Refinement),
    Over,
}

/// See the module.
pub struct Rerouting {
    device: Arc<Device>,
    task: Arc<Task>,
    best: Route,
    /// All that it may take.
    work: u64,
    stage: Box<Stage>,
    rng: SmallRng,
}

impl Rerouting {
    /// One that takes at most about so much [work](Beam::work) to beat `route`.
    pub fn new(device: Arc<Device>, task: Arc<Task>, route: Route, work: u64, seed: u64) -> Self {
        Self {
            stage: Stage::Narrow(Beam::new(device.clone(), task.clone(), NARROW, seed)).into(),
            device,
            task,
            best: route,
            work,
            rng: SmallRng::seed_from_u64(seed),
        }
    }

    /// The best route, once it is final.
    pub fn result(&self) -> Option<&Route> {
        matches!(*self.stage, Stage::Over).then_some(&self.best)
    }

    /// Comes to an end within about so much more `work`.
    pub fn hurry(&mut self, work: u64) {
        match &mut *self.stage {
            Stage::Refining(refinement) => refinement.hurry(work),
            _ if work == 0 => *self.stage = Stage::Over,
            _ => self.work = self.work.min(work),
        }
    }

    /// Does a little more, and returns the work done.
    pub fn advance(&mut self) -> u64 {
        let (work, route) = match &mut *self.stage {
            Stage::Narrow(beam) | Stage::BeamTrial(beam, ..) | Stage::Wide(beam) => {
                let (before, route) = (beam.work(), beam.advance());
                (beam.work() - before, route)
            }
            Stage::AnnealingTrial(it, _) | Stage::Refining(it) => {
                (it.advance(), it.is_over().then(|| it.route()))
            }
            Stage::Over => (0, None),
        };
        if let Some(route) = route {
            *self.stage = self.after(route);
        }
        1 + work
    }

    /// The stage that follows the present one, which has found `route`.
    fn after(&mut self, route: Route) -> Stage {
        if knob("V", 0.) > 1. { eprintln!("   reroute {} -> {} work {}", self.best.cnots, route.cnots, self.work); }
        if route.cnots < self.best.cnots {
            self.best = route.clone();
        }
        let trial = self.work * knob("TRIAL", 2.) as u64 / 100;
        match &*self.stage {
            Stage::Narrow(beam) => {
                let work_a_width = 1 + beam.work() / NARROW as u64;
                Stage::AnnealingTrial(self.annealing(&route, trial), work_a_width)
            }
            &Stage::AnnealingTrial(_, work_a_width) => {
                Stage::BeamTrial(self.beam(trial / work_a_width), work_a_width, route.cnots)
            }
            &Stage::BeamTrial(_, _, annealed) if f64::from(annealed) < f64::from(route.cnots) * knob("BIAS", 1.) => {
                Stage::Refining(self.annealing(&self.best.clone(), self.work - 2 * trial))
            }
            &Stage::BeamTrial(_, work_a_width, _) => {
                Stage::Wide(self.beam(self.work * knob("WIDE", 40.) as u64 / 100 / work_a_width))
            }
            Stage::Wide(_) => Stage::Refining(self.annealing(&self.best.clone(), self.work * knob("POLISH", 10.) as u64 / 100)),
            Stage::Refining(_) | Stage::Over => Stage::Over,
        }
    }

    fn beam(&mut self, width: u64) -> Beam {
        let width = width.min(knob("MAXW", 2048.) as u64) as usize;
        Beam::new(self.device.clone(), self.task.clone(), width, self.rng.random())
    }

    fn annealing(&mut self, route: &Route, work: u64) -> Refinement {
        let (device, task) = (self.device.clone(), self.task.clone());
        let mut refinement = Refinement::new(device, task, route, true, self.rng.random());
        refinement.plan_to_anneal(work);
        refinement
    }
}
