//! A few cold [sweeps](crate::Sweeps) between the rounds of a trek that has no coupling.
//!
//! A block spans five entanglers on three wires, and a sweep's moves any number. Alone they find little in what
//! blocks have left, but each opens new gains to the other. See `journal/interludes.md`.

use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;

use crate::region::{Part, Region};
use crate::sweep::Sweeps;
use crate::web::Web;

/// The most wires that a sweep tries to join each one to. Its time grows with them.
const MOST_NEIGHBOURS: usize = 32;

/// For each wire, some of those that entanglers join it to. The more do, the likelier it is among them.
fn neighbours(region: &Region, rng: &mut SmallRng) -> Vec<Vec<u32>> {
    let mut pairs = Vec::from_iter(region.parts.iter().filter_map(|it| match it.1 {
        Part::Entangler(wires, _) => Some(wires),
        Part::Rotation(..) => None,
    }));
    pairs.shuffle(rng);
    let mut all = vec![Vec::new(); region.wires.len()];
    for [wire, other] in pairs.into_iter().flat_map(|[a, b]| [[a, b], [b, a]]) {
        let own = &mut all[wire as usize];
        if own.len() < MOST_NEIGHBOURS && !own.contains(&other) {
            own.push(other);
        }
    }
    all
}

impl Web {
    /// What it becomes in sweeps that take as long as so many `steps`. Each port must know its wire.
    /// The local Cliffords at the ends are not kept.
    pub fn swept(&self, steps: u64, rng: &mut SmallRng) -> Option<Self> {
        let (mut region, exits) = self.region();
        region.neighbours = Some(neighbours(&region, rng));
        let mut sweeps = Sweeps::cold(&region, steps, SmallRng::from_rng(rng))?;
        while !sweeps.is_over() {
            sweeps.advance();
        }
        sweeps.write(&mut region);
        Some(Self::leading(&region, exits))
    }
}
