//! The scout's two ways over a region.

use regraft_scout::{Part, Scout, Sweeps, Trek};

pub(super) enum Annealing {
    Trek(Box<Trek>),
    Sweeps(Box<Sweeps>),
}

impl Annealing {
    pub fn is_over(&self) -> bool {
        match self {
            Self::Trek(it) => it.is_over(),
            Self::Sweeps(it) => it.is_over(),
        }
    }

    pub fn hurry(&mut self, steps: u64) {
        match self {
            Self::Trek(it) => it.hurry(steps),
            Self::Sweeps(it) => it.hurry(steps),
        }
    }

    /// Returns the steps that it has taken.
    pub fn advance(&mut self, scout: &mut Scout) -> u64 {
        match self {
            Self::Trek(it) => it.advance(scout),
            Self::Sweeps(it) => it.advance_with(scout),
        }
    }

    pub fn finish(&mut self) -> Vec<Part> {
        match self {
            Self::Trek(it) => it.finish(),
            Self::Sweeps(it) => it.finish(),
        }
    }
}
