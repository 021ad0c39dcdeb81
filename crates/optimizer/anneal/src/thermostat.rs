//! A temperature that sets itself.
//!
//! A walk gains only in a narrow band: a little colder and it freezes, a little warmer and the
//! circuit melts into noise. Where the band lies depends on the library and its costs, but the
//! share of tries that go uphill there hardly does. So a walk asks for a nominal temperature, and
//! the thermostat scales it until that share is about the usual one.

use crate::kinds::{Energy, UNIT};

/// At this nominal temperature, this share of tries goes uphill.
const REFERENCE: (f64, f64) = (0.25, 0.012);

/// The share grows about as this power of the temperature.
const POWER: i32 = 4;

/// Circuits differ too, so a share within this factor of the usual one is left alone.
const BAND: f64 = 1.5;

/// How many uphill moves, expected and made, each correction rests on.
const SAMPLE: f64 = 400.0;

/// The part of an error that one correction removes.
const DAMPING: f64 = 0.5;

/// The least and the greatest factor on the nominal temperature.
const SCALES: (f64, f64) = (0.3, 3.0);

/// How many different allowances there are at one temperature.
const ALLOWANCES: usize = 4096;

/// Turns nominal temperatures into allowances, and learns from what they let through.
pub(crate) struct Thermostat {
    scale: f64,
    nominal: f64,
    /// The real temperature, as an energy.
    energy: f32,
    expected: f64,
    observed: f64,
    /// Quantiles of the exponential distribution.
    quantiles: Box<[f32; ALLOWANCES]>,
}

impl Thermostat {
    pub fn new() -> Self {
        let quantile = |at: usize| -((at as f32 + 0.5) / ALLOWANCES as f32).ln();
        let quantiles = Box::new(std::array::from_fn(quantile));
        Self {
            scale: 1.0,
            nominal: 0.0,
            energy: 0.0,
            expected: 0.0,
            observed: 0.0,
            quantiles,
        }
    }

    pub fn set(&mut self, nominal: f64) {
        self.nominal = nominal;
        self.energy = (nominal * self.scale * f64::from(UNIT)) as f32;
    }

    /// The greatest rise that one try accepts, from some random bits. Half of all tries may only go
    /// down: more level moves would only lengthen the proof.
    #[inline]
    pub fn allowance(&self, bits: u64) -> Energy {
        let at = bits as usize % ALLOWANCES;
        let rise = (self.energy * self.quantiles[at]) as Energy;
        if at < ALLOWANCES / 2 { rise } else { -1 }
    }

    /// Notes that `uphill` of `tries` went uphill at the temperature last set.
    pub fn observe(&mut self, tries: u64, uphill: u64) {
        self.expected += tries as f64 * REFERENCE.1 * (self.nominal / REFERENCE.0).powi(POWER);
        self.observed += uphill as f64;
        if self.expected + self.observed >= SAMPLE {
            let error = (self.expected / self.observed.max(1.0)).clamp(0.1, 10.0);
            let fitting = |error: f64| self.scale * error.powf(f64::from(POWER).recip());
            let wanted = 1.0_f64.clamp(fitting(error / BAND), fitting(error * BAND));
            self.scale =
                (self.scale * (wanted / self.scale).powf(DAMPING)).clamp(SCALES.0, SCALES.1);
            (self.expected, self.observed) = (0.0, 0.0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The scale that is reached when `excess` times the usual share goes uphill at scale 1.
    fn settled(excess: f64) -> f64 {
        let mut thermostat = Thermostat::new();
        for _ in 0..100 {
            thermostat.set(REFERENCE.0);
            let share = excess * REFERENCE.1 * thermostat.scale.powi(POWER);
            thermostat.observe(100_000, (share * 1e5) as u64);
        }
        thermostat.scale
    }

    #[test]
    fn half_of_all_tries_may_stay_level_at_any_temperature() {
        let mut thermostat = Thermostat::new();
        for nominal in [0.0, REFERENCE.0] {
            thermostat.set(nominal);
            let allowances = (0..ALLOWANCES as u64).map(|bits| thermostat.allowance(bits));
            assert_eq!(allowances.filter(|&rise| rise >= 0).count(), ALLOWANCES / 2);
        }
    }

    #[test]
    fn the_scale_moves_only_when_the_share_is_far_from_usual() {
        assert_eq!(settled(1.2), 1.0);
        assert!((settled(16.0 * BAND) - 0.5).abs() < 0.01);
        assert!((settled(1.0 / 16.0 / BAND) - 2.0).abs() < 0.01);
        assert_eq!(settled(0.0), SCALES.1);
    }
}
