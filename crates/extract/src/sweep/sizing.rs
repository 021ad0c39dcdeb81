//! How large the next tile is.
//!
//! Every lease gets about the same time, so the size of a tile decides how hard its gates are
//! searched. Some parts of a circuit go on paying ten times as well as others. Each gate therefore
//! carries its share of what was lately gained there, its *heat*, and hot tiles are cut smaller.

use rand::RngExt;
use rand::rngs::SmallRng;

/// The part of a gate's heat that outlasts a lease.
pub(super) const HEAT_KEPT: f32 = 0.4;
/// What a gate without heat weighs, if one of the usual heat weighs one.
const COLD_WEIGHT: f32 = 0.4;
/// However hot a tile is, it has this share of its nominal size.
const LEAST_SHARE: f32 = 0.4;
/// Tiles that are this large even out hot and cold parts anyway, and grow no further.
const MAX_COLD_GATES: usize = 1 << 16;
/// The usual heat is that of the last tiles: about this share of a lap, and at least this many.
const MEMORY_LAPS: f32 = 0.25;
const MEMORY_TILES: f32 = 6.0;

/// When a growing tile is full.
#[derive(Clone, Copy, Debug)]
pub(super) struct Size {
    /// The gates of a tile that has the usual heat.
    pub nominal: usize,
    pub most: usize,
    least: usize,
    gate_weight: f32,
    heat_weight: f32,
}

impl Size {
    #[inline]
    pub fn is_reached(&self, gates: usize, heat: f32) -> bool {
        let weight = self.gate_weight * gates as f32 + self.heat_weight * heat;
        gates >= self.most || (gates >= self.least && weight >= self.nominal as f32)
    }

    pub fn halved(self) -> Size {
        Size {
            nominal: self.nominal.div_ceil(2),
            most: self.most.div_ceil(2),
            least: self.least.div_ceil(2),
            ..self
        }
    }
}

/// The heat and the gates of the last tiles, each fading.
#[derive(Debug, Default)]
pub(super) struct Sizing {
    heat: f32,
    gates: f32,
}

impl Sizing {
    /// Notes a tile that was cut from a graph of `total` gates.
    pub fn note(&mut self, gates: usize, heat: f32, total: usize) {
        let fading = (gates as f32 / (MEMORY_LAPS * total as f32)).min(1.0 / MEMORY_TILES);
        self.heat = self.heat * (1.0 - fading) + heat;
        self.gates = self.gates * (1.0 - fading) + gates as f32;
    }

    /// Sizes vary at random, which moves the cuts from lap to lap, and no lap ends on a sliver. A cold
    /// tile may have `spare` gates more than `wanted`.
    pub fn next(&self, wanted: usize, spare: usize, ahead: usize, rng: &mut SmallRng) -> Size {
        let nominal = if ahead <= wanted {
            wanted
        } else {
            let most = wanted.min(ahead - ahead / 3);
            rng.random_range(most - most / 4..=most)
        };
        let is_even = ahead <= wanted || !self.heat.is_normal();
        let gate_weight = if is_even { 1.0 } else { COLD_WEIGHT };
        Size {
            nominal,
            most: (wanted + spare)
                .min(MAX_COLD_GATES)
                .min(ahead - ahead / 3)
                .max(nominal),
            least: (LEAST_SHARE * nominal as f32).ceil() as usize,
            gate_weight,
            heat_weight: (1.0 - gate_weight) * self.gates / self.heat.max(f32::MIN_POSITIVE.sqrt()),
        }
    }
}
