//! Sharing a tile's time between the ways to search it, by what each has lately gained.

use rand::{Rng, RngExt};
use serde::{Deserialize, Serialize};

/// What a tile's time can go to once it has been tidied.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Method {
    /// Walks of the library's rules, on windows.
    Walk,
    /// The scout on a window, whose win may fit in many places.
    NearScout,
    /// The scout on a long slice of time, where it can permute wires.
    FarScout,
}

const METHODS: [Method; 3] = [Method::Walk, Method::NearScout, Method::FarScout];

/// A scout's first gains take about this many tries each. A far one spoils what a circuit repeats, so
/// it waits until the other methods are as slow.
const SCOUT_TRIES_A_GAIN: f32 = 4_000.0;
/// The tries for each gate after which each method joins in. Before the far scout a thorough first
/// pass has had its turn, whose stages gain more where they apply.
const LEAST_AGES: [f32; 3] = [0.0, 12.0, 64.0];
/// Under a coupling the scouts join in after this, since they gain several times what they do without.
const COUPLED_AGE: f32 = 3.0;
/// The tries that walks have to themselves, however small the tile.
const LEAST_TRIES: f32 = 500_000.0;
/// What has been spent fades while the age grows by this share.
const MEMORY: f32 = 0.5;
/// Each method gets at least this part of what the best one does.
const LEAST_WEIGHT: f32 = 0.15;

/// Tries and gain for each gate, both fading.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Yield {
    tries: f32,
    gain: f32,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Yields {
    methods: [Yield; 3],
    /// The tries that each gate has had by all methods.
    pub age: f32,
}

impl Yields {
    /// Notes what a method has gained in a tile of so many `gates`.
    pub fn record(&mut self, method: Method, gain: i64, tries: u64, gates: i64) {
        let [gain, tries] = [gain as f32, tries as f32].map(|it| it / gates.max(1) as f32);
        self.age += tries;
        let kept = (-tries / (MEMORY * self.age).max(1.0)).exp();
        for other in &mut self.methods {
            (other.tries, other.gain) = (kept * other.tries, kept * other.gain);
        }
        self.methods[method as usize].tries += tries;
        self.methods[method as usize].gain += gain;
    }

    /// The method that is farthest behind its share, which grows with the square of its rate.
    pub fn choose(&self, gates: i64, is_coupled: bool, rng: &mut impl Rng) -> Method {
        // One gain more than it has had keeps a method that has had little time in the running.
        let rate = |it: Yield| {
            (it.gain + 1.0 / gates as f32) / (it.tries + SCOUT_TRIES_A_GAIN / gates as f32)
        };
        let rates = self.methods.map(rate);
        let best = rates.into_iter().fold(0.0, f32::max);
        let is_brisk = rates[..2]
            .iter()
            .any(|rate| rate * SCOUT_TRIES_A_GAIN > 1.0);
        let has_joined = |&method: &Method| {
            let is_held = method == Method::FarScout && self.methods[2].tries == 0.0 && is_brisk;
            let age = LEAST_AGES[method as usize].max(LEAST_TRIES / gates as f32);
            match method {
                Method::Walk => true,
                _ if is_coupled => self.age >= COUPLED_AGE,
                _ => self.age >= age && !is_held,
            }
        };
        // The noise keeps the workers of a crowd from all making the same choice.
        let lead = |method: Method| {
            let weight = (rates[method as usize] / best).powi(2).max(LEAST_WEIGHT);
            let tries = self.methods[method as usize].tries;
            (tries / weight * rng.random_range(1.0..1.1), method)
        };
        let leads = METHODS.into_iter().filter(has_joined).map(lead);
        leads
            .min_by(|a, b| a.0.total_cmp(&b.0))
            .map_or(Method::Walk, |(_, method)| method)
    }

    /// Goes halfway to another worker's, unless its numbers are no counts.
    pub fn merge(&mut self, other: &Yields) {
        let numbers = other.methods.iter().flat_map(|it| [it.tries, it.gain]);
        if numbers
            .chain([other.age])
            .all(|it| it.is_finite() && it >= 0.0)
        {
            self.age = self.age.midpoint(other.age);
            for (own, other) in self.methods.iter_mut().zip(other.methods) {
                (own.tries, own.gain) = (
                    own.tries.midpoint(other.tries),
                    own.gain.midpoint(other.gain),
                );
            }
        }
    }
}
