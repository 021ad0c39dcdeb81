//! How many more CNOTs the rest of a column is likely to need than others with the same lead.
//!
//! A variable is a *total*, which a settled column ends with, or else a *source*. A source that the
//! rest has costs more, the nearer it is, since the values yet to be taken will upset the others. A
//! total must be read again some time, but that may remove a source too, unless few are left.

use super::sums::{Sums, WINDOW, window};

/// What a source costs if it is the lead, and how that falls with each variable after it.
const LEAD_COST: f32 = 0.33;
const DECAY: f32 = 0.94;
/// What a total costs while many sources are left, and when none is.
const TOTAL_COSTS: [f32; 2] = [0.18, 0.6];
/// With this many sources left it costs the mean of the two.
const FEW_SOURCES: f32 = 6.0;

/// The bytes of a window that are looked at.
const NEAR_BYTES: usize = 5;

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
    each_total: f32,
    /// The sources in its window.
    sources: u64,
}

pub(super) struct Estimator {
    /// By lead, to a whole window past the last variable.
    outlooks: Vec<Outlook>,
    /// For each of a window's first bytes.
    near_costs: [[f32; 256]; NEAR_BYTES],
}

impl Estimator {
    pub fn new(is_total: &[bool]) -> Self {
        let (mut sources, mut left) = (Sums::zeros(1, is_total.len() + WINDOW), 0.0);
        for number in (0..is_total.len()).filter(|&number| !is_total[number]) {
            sources.flip(0, number);
            left += 1.0;
        }
        let outlook = |lead| {
            let ([early, late], sources) = (TOTAL_COSTS, window(sources.row(0), lead));
            let each_total = early + (late - early) * FEW_SOURCES / (FEW_SOURCES + left);
            left -= (sources & 1) as f32;
            Outlook {
                each_total,
                sources,
            }
        };
        let (mut near_costs, mut cost) = ([[0.0; 256]; NEAR_BYTES], LEAD_COST);
        for costs in &mut near_costs {
            for bit in 0..8 {
                (0..1 << bit).for_each(|low| costs[1 << bit | low] = costs[low] + cost);
                cost *= DECAY;
            }
        }
        Self {
            outlooks: (0..is_total.len() + WINDOW).map(outlook).collect(),
            near_costs,
        }
    }

    /// For a rest whose window starts at the variable `first`.
    pub fn cost(&self, first: usize, rest: &Summary) -> f32 {
        let skipped = rest.near.trailing_zeros();
        let outlook = &self.outlooks[first + skipped as usize];
        let near = (rest.near.wrapping_shr(skipped) & outlook.sources).to_le_bytes();
        let near = (self.near_costs.iter().zip(near)).map(|(costs, byte)| costs[usize::from(byte)]);
        near.sum::<f32>() + outlook.each_total * rest.totals.count_ones() as f32
    }
}
