//! How many more CNOTs the rest of a column is likely to need.
//!
//! A variable is a *total*, which a settled column ends with, or else a *source*. Each source from
//! the lead on costs a little whether the rest has it or not, since the values yet to be taken will
//! upset it. One that the rest has costs more, the nearer it is. A total must be read again some
//! time, but that may remove a source too, unless few are left.

use super::sums::{Sums, window};

/// The CNOTs for each source: this share of what the column has now, but no more than the second.
const SHARE_NEEDED: f32 = 0.66;
const MOST_FOR_A_SOURCE: f32 = 0.22;
/// What a source costs besides if it is the lead, and how that falls with each variable after it.
const LEAD_COST: f32 = 0.29;
const DECAY: f32 = 0.91;
/// What a total costs while many sources are left, and when none is.
const TOTAL_COSTS: [f32; 2] = [0.3, 0.77];
/// With this many sources left it costs the mean of the two.
const FEW_SOURCES: f32 = 10.0;

/// What the search reads of a sum before it decides to keep it. Each part is linear.
#[derive(Clone, Copy, Default)]
pub(super) struct Summary {
    /// Its window from its lead on.
    pub near: u64,
    /// If there are over 128, some share a bit.
    pub totals: u128,
    pub hash: u64,
}

impl Summary {
    /// The window is that of two sums with one lead, from there on.
    pub fn plus(&self, other: &Self) -> Self {
        Self {
            near: self.near ^ other.near,
            totals: self.totals ^ other.totals,
            hash: self.hash ^ other.hash,
        }
    }
}

/// The costs for a rest with some lead.
struct Outlook {
    base: f32,
    each_total: f32,
    /// The sources in its window.
    sources: u64,
}

pub(super) struct Estimator {
    /// By lead, to a whole window past the last variable.
    outlooks: Vec<Outlook>,
    /// For each of a window's first bytes.
    near_costs: [[f32; 256]; 3],
}

impl Estimator {
    /// For a column that now has this many `cnots`.
    pub fn new(is_total: &[bool], cnots: usize) -> Self {
        let (mut sources, mut left) = (Sums::zeros(1, is_total.len() + 64), 0.0);
        for number in (0..is_total.len()).filter(|&number| !is_total[number]) {
            sources.flip(0, number);
            left += 1.0;
        }
        let rate = (SHARE_NEEDED * cnots as f32 / left).min(MOST_FOR_A_SOURCE);
        let outlook = |lead| {
            let ([early, late], sources) = (TOTAL_COSTS, window(sources.row(0), lead));
            let each_total = early + (late - early) * FEW_SOURCES / (FEW_SOURCES + left);
            let base = rate * left;
            left -= (sources & 1) as f32;
            Outlook {
                base,
                each_total,
                sources,
            }
        };
        let (mut near_costs, mut cost) = ([[0.0; 256]; 3], LEAD_COST);
        for costs in &mut near_costs {
            for bit in 0..8 {
                (0..1 << bit).for_each(|low| costs[1 << bit | low] = costs[low] + cost);
                cost *= DECAY;
            }
        }
        Self {
            outlooks: (0..is_total.len() + 64).map(outlook).collect(),
            near_costs,
        }
    }

    /// For a rest whose window starts at the variable `first`. `None` unless it is below `cutoff`.
    pub fn cost_below(&self, cutoff: f32, first: usize, rest: &Summary) -> Option<f32> {
        let skipped = rest.near.trailing_zeros();
        let outlook = &self.outlooks[first + skipped as usize];
        let near = (rest.near.wrapping_shr(skipped) & outlook.sources).to_le_bytes();
        let near = (self.near_costs.iter().zip(near)).map(|(costs, byte)| costs[usize::from(byte)]);
        let is_low = |cost: &f32| *cost < cutoff;
        let sources = Some(outlook.base + near.sum::<f32>()).filter(is_low)?;
        Some(sources + outlook.each_total * rest.totals.count_ones() as f32).filter(is_low)
    }
}
