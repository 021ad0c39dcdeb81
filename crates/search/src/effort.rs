//! How hard to search: which sizes of window and lengths of walk have been paying.

use serde::{Deserialize, Serialize};

use crate::window::Outline;

/// Each level's walks are twice as long as those of the level below.
const LEVELS: usize = 16;
/// Tries for each gate of the window at the lowest level.
const SHORTEST_WALK: u64 = 16;

/// What recent search of one circuit has gained at each length of walk. The default suits a
/// circuit that has not been searched.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Effort {
    levels: [Record; LEVELS],
    /// The tries since the last gain.
    stalled: u64,
}

/// Sums in which old walks count for less and less.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Record {
    gain: f32,
    tries: f32,
}

/// One kind of walk.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Plan {
    pub level: usize,
    pub outline: Outline,
    pub tries_a_gate: u64,
}

impl Effort {
    /// Takes in what another lease on the same circuit has learnt.
    pub fn merge(&mut self, other: &Effort) {
        for (own, other) in self.levels.iter_mut().zip(&other.levels) {
            own.gain = (own.gain + other.gain) / 2.0;
            own.tries = (own.tries + other.tries) / 2.0;
        }
        self.stalled = other.stalled;
    }

    /// Shares the tries out between levels by their gain for each try.
    pub(crate) fn plan(&self) -> Plan {
        let best = self
            .levels
            .iter()
            .map(|record| record.gain / (record.tries + 1e4))
            .fold(0.0, f32::max);
        let mut choice = (0, f32::MIN);
        for (level, record) in self.levels.iter().enumerate() {
            let walk = (60 * (SHORTEST_WALK << level)) as f32;
            let rate = (record.gain + 1.0) / (record.tries + 2.0 * walk);
            let share = (rate / (best + 1e-12))
                .min(1.0)
                .powf(knob!("SHARP", 2) as f32);
            let due = share / (record.tries + knob!("ENTRY", 8) as f32 * walk);
            if due > choice.1 {
                choice = (level, due);
            }
        }
        let level = if knob!("LEVEL", -1) >= 0.0 {
            knob!("LEVEL", -1) as usize
        } else {
            choice.0
        };
        let gates = knob!("GATES", 60) * knob!("GROW", 1.1).powi(level as i32);
        Plan {
            level,
            outline: Outline {
                gates: gates as usize,
                narrowness: knob!("NARROW", 1) as f32,
            },
            tries_a_gate: SHORTEST_WALK << level,
        }
    }

    pub(crate) fn record(&mut self, plan: Plan, gain: i64, tries: u64) {
        let total: f32 = self.levels.iter().map(|record| record.gain).sum();
        let spent: f32 = self.levels.iter().map(|record| record.tries).sum();
        let _ = total;
        let keep = 1.0 - knob!("FADE", 0.75) as f32 * tries as f32 / (spent + tries as f32 + 1.0);
        for record in &mut self.levels {
            record.gain *= keep;
            record.tries *= keep;
        }
        self.levels[plan.level].gain += gain as f32;
        self.levels[plan.level].tries += tries as f32;
        self.stalled = if gain > 0 { 0 } else { self.stalled + tries };
    }

    /// Whether so much has failed that more is not worth trying on `gates` gates.
    pub(crate) fn is_exhausted(&self, gates: i64) -> bool {
        gates < 2 || self.stalled > (gates as u64).saturating_pow(2).saturating_mul(200_000)
    }
}
