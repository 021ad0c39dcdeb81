//! Short treks between the rounds of sweeps.
//!
//! A [`Trek`] redraws whole blocks on three wires, which no chain of a sweep's moves does readily. With a fifth of
//! the time they take another 1% off. See journal/lean-laps.md.

use super::tracks::Tracks;
use super::{SWEEPS_A_STEP, Sweeps};
use crate::Permuting;
use crate::region::Region;
use crate::trek::{Course, Scout, Trek};

/// Treks take one part in this many of the course.
const PART: u64 = 5;
/// The steps of one for each gate.
const LENGTH: u64 = 10;
/// Its heat, for each unit of the sweeps'.
const HEAT: f32 = 0.1;

pub(super) struct Blocks {
    region: Region,
    trek: Option<Box<Trek>>,
    /// The steps that treks have taken.
    steps: u64,
}

impl Blocks {
    /// `None` if a wire of the region has bounds, whose places among the gates a trek does not give back.
    pub fn new(region: &Region) -> Option<Self> {
        let mut wires = region.wires.iter();
        (wires.all(|it| it.after.is_none() && it.before.is_none())).then(|| Self {
            region: Region {
                wires: region.wires.clone(),
                parts: Vec::new(),
                neighbours: region.neighbours.clone(),
            },
            trek: None,
            steps: 0,
        })
    }
}

impl Sweeps {
    /// Takes the trek that is under way or due a little further, and returns its steps. `None` if there is none.
    pub(super) fn advance_blocks(&mut self, scout: &mut Scout) -> Option<u64> {
        let (heat, blocks) = (self.heat(), self.blocks.as_mut()?);
        let Some(trek) = &mut blocks.trek else {
            let steps = LENGTH * self.gates.len() as u64;
            let is_due = PART * SWEEPS_A_STEP * (blocks.steps + steps) <= self.swept;
            (is_due && self.cursor == 0).then_some(())?;
            self.tracks.write(&self.gates, &mut blocks.region);
            let mut course = Course::new(steps, self.gates.len());
            (course.heat, course.permuting) = (HEAT * heat.0, Permuting::Never);
            course.is_plain = false;
            blocks.trek = Some(Trek::new(&blocks.region, course).into());
            return Some(1);
        };
        let steps = trek.advance(scout);
        blocks.steps += steps;
        self.swept += SWEEPS_A_STEP * steps;
        if let Some(mut trek) = blocks.trek.take_if(|it| it.is_over()) {
            blocks.region.parts = (0..).zip(trek.finish()).collect();
            (self.tracks, self.device, self.gates) = Tracks::lay(&blocks.region)?;
        }
        Some(steps)
    }
}
