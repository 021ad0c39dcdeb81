//! Annealing under a coupling, by moves that may span the whole region.
//!
//! Up to local Cliffords an entangler is a quarter turn about one Pauli product. Conjugated through the
//! gates around it, that product spreads and shrinks. Wherever it lies on two neighbours again, the
//! entangler can stand instead, with every gate between left as it is:
//!
//! ```text
//! a ─●─────╳─        a ────╳────
//! b ─⊕──╳──╳─   =    b ─╳──╳──●─
//! c ────╳────        c ─╳─────⊕─
//! ```
//!
//! Such a place is a *site* of the product. Products are compared by [fingerprints](prints), so that
//! one *sweep* over the gates finds all sites of all gates at once. It then makes many moves side by
//! side. See journal/sweeps.md.
//!
//! | Step of a sweep | Module |
//! |---|---|
//! | Draw another order of the gates that commute | `retime` |
//! | List the products that are sought, and find their sites | `index` |
//! | Propose moves of one entangler or rotation | `jumps` |
//! | Propose other sets of entanglers that share a factor | `fans` |
//! | Make those that do not get in each other's way | `moves` |
//!
//! Now and then a short trek goes over the same gates (`blocks`).

mod blocks;
mod fans;
mod gate;
mod index;
mod jumps;
mod moves;
mod prints;
mod retime;
mod tracks;

use rand::RngExt;
use rand::rngs::SmallRng;

use self::blocks::Blocks;
use self::fans::Fans;
use self::gate::{Device, Gate};
use self::index::Index;
use self::moves::Moves;
use self::retime::Retiming;
use self::tracks::Tracks;
use crate::frames::Local;
use crate::region::{Part, Region};
use crate::trek::Scout;

/// The sweeps over a gate that take as long as one step of a [`Trek`](crate::Trek).
const SWEEPS_A_STEP: u64 = 3;
/// Sweeps stay in one slice of time for a while, whose tables fit in the second-level cache. It has so
/// many gates in all or for each wire, whichever is more.
const SLICE_GATES: [usize; 2] = [2_000, 24];
/// The most sweeps of one slice in a row, and the least number of rounds over all slices.
const MOST_IN_A_ROW: u64 = 12;
const LEAST_ROUNDS: u64 = 16;
/// With up to so many sweeps there is no time to go uphill.
const COLD_SWEEPS: f32 = 25.0;
const HEAT_A_DOUBLING: f32 = 0.1;
const MOST_HEAT: f32 = 1.0;
/// The heat falls evenly to this share of the first, until this share of the course, and then to nothing.
const LAST_HEAT: f32 = 0.35;
const QUENCH: [f32; 2] = [0.9, 0.97];

/// One annealing of a region whose entanglers may join only neighbours.
pub struct Sweeps {
    device: Device,
    tracks: Tracks,
    /// In time order.
    gates: Vec<Gate>,
    /// Where the next slice begins.
    cursor: usize,
    /// The gates that it has swept, and is to.
    swept: u64,
    length: u64,
    first_heat: f32,
    /// Whether any move may add entanglers, even for one sweep.
    may_climb: bool,
    blocks: Option<Blocks>,
    rng: SmallRng,
    retiming: Retiming,
    index: Index,
    fans: Fans,
    moves: Moves,
}

impl Sweeps {
    /// A course that takes as long as a trek of so many `steps`, with this share of the heat that suits
    /// it. `None` if the region has no coupling.
    pub fn new(region: &Region, steps: u64, warmth: f32, rng: SmallRng) -> Option<Self> {
        let (tracks, device, gates) = Tracks::lay(region)?;
        let length = steps.saturating_mul(SWEEPS_A_STEP);
        let doublings = (length as f32 / gates.len().max(1) as f32 / COLD_SWEEPS).log2();
        Some(Self {
            device,
            tracks,
            gates,
            cursor: 0,
            swept: 0,
            length,
            first_heat: warmth * (HEAT_A_DOUBLING * doublings).clamp(0.0, MOST_HEAT),
            may_climb: true,
            blocks: Blocks::new(region),
            rng,
            retiming: Retiming::default(),
            index: Index::default(),
            fans: Fans::default(),
            moves: Moves::default(),
        })
    }

    /// One in which no move adds an entangler, so that it may be as short as one sweep.
    pub(crate) fn cold(region: &Region, steps: u64, rng: SmallRng) -> Option<Self> {
        Some(Self {
            may_climb: false,
            ..Self::new(region, steps, 0.0, rng)?
        })
    }

    /// Whether it has come to its end.
    pub fn is_over(&self) -> bool {
        self.swept >= self.length || self.gates.is_empty()
    }

    /// Goes through what is left of its course in at most so many `steps`.
    pub fn hurry(&mut self, steps: u64) {
        let (left, most) = (
            self.length.saturating_sub(self.swept),
            steps.saturating_mul(SWEEPS_A_STEP),
        );
        if left > most {
            self.swept = (self.swept as f64 * most as f64 / left as f64) as u64;
            self.length = self.swept + most + 1;
        }
    }

    /// The region as it has become, in time order.
    pub fn finish(&self) -> Vec<Part> {
        self.tracks.parts(&self.gates)
    }

    /// Gives the `region` that it began with those parts, and its wires the bounds that go with them.
    pub(crate) fn write(&self, region: &mut Region) {
        self.tracks.write(&self.gates, region);
    }

    /// Goes on for some milliseconds, and returns the steps that this has taken.
    pub fn advance_with(&mut self, scout: &mut Scout) -> u64 {
        self.advance_blocks(scout).unwrap_or_else(|| self.advance())
    }

    /// The same without blocks.
    pub(crate) fn advance(&mut self) -> u64 {
        let (count, heat) = (self.gates.len(), self.heat());
        let size = SLICE_GATES[0].max(SLICE_GATES[1] * self.device.wires());
        // Sizes vary, so that the seams of one round are not those of the last.
        let end = self.cursor + self.rng.random_range(size / 2..size * 3 / 2);
        let span = self.cursor..if end + size / 4 < count { end } else { count };
        let sweeps = (self.length / LEAST_ROUNDS / count.max(1) as u64).clamp(1, MOST_IN_A_ROW);
        let mut slice = self.gates[span.clone()].to_vec();
        let mut exits = vec![Local::IDENTITY; self.device.wires()];
        (0..sweeps).for_each(|_| self.sweep(&mut slice, &mut exits, heat));
        (self.gates[span.end..].iter_mut()).for_each(|gate| *gate = gate.renamed(&mut exits));
        self.cursor = (span.start + slice.len()) * usize::from(span.end < count);
        let swept = sweeps * span.len() as u64;
        self.gates.splice(span, slice);
        self.swept += swept;
        1 + swept / SWEEPS_A_STEP
    }

    fn heat(&self) -> Heat {
        let progress = self.swept as f32 / self.length.max(1) as f32;
        let cooled = 1.0 - (1.0 - LAST_HEAT) * progress / QUENCH[0];
        let quenched = LAST_HEAT * (QUENCH[1] - progress) / (QUENCH[1] - QUENCH[0]);
        Heat(self.first_heat * cooled.min(quenched).max(0.0))
    }

    /// `exits` lead from the axes of what follows the `gates` to their own.
    fn sweep(&mut self, gates: &mut Vec<Gate>, exits: &mut [Local], heat: Heat) {
        let (device, rng, moves) = (&self.device, &mut self.rng, &mut self.moves);
        self.retiming.run(gates, device, rng);
        moves.begin(gates.len());
        self.index.list(gates, device, rng.random());
        if self.may_climb {
            jumps::seek(&mut self.index, gates, heat, rng);
        }
        fans::seek(&mut self.index, gates, rng);
        self.index.find(gates, device);
        jumps::propose(&self.index, gates, heat, moves, rng);
        (self.fans).propose(&self.index, device, heat, moves, rng);
        moves.make(gates, exits, rng);
    }
}

/// How readily moves add entanglers. At 1, about one in ten is there only for the heat.
#[derive(Clone, Copy)]
struct Heat(f32);

impl Heat {
    /// How much longer an entangler that could go stays, for each unit. Meanwhile others can use it.
    const PATIENCE: f32 = 2.3;

    /// The share of the moves that remove one entangler which are made.
    fn downhill(self) -> f32 {
        1.0 / (1.0 + Self::PATIENCE * self.0)
    }
}
