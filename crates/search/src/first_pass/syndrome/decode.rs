//! Finding few values with the same sum as a column's, by a beam search.
//!
//! A value that no CNOT changes is a *variable*, and every other is a sum of later ones. Variables
//! are numbered by when they end, and the first in a sum is its *lead*. What a column still lacks,
//! its *rest*, loses its lead only by taking a value with the same lead. So each round tries those
//! values on each rest, and keeps the rests that look cheapest to finish.

use std::hash::BuildHasher;

use rustc_hash::{FxBuildHasher, FxHashSet};

use super::estimate::{Estimator, Summary};
use super::sums::{Sums, lead, window};
use super::values::{ValueIx, Values};

/// The rests that are kept from one round to the next.
const BEAM: usize = 128;
/// The most values that are tried on one rest.
const MAX_OPTIONS: usize = 256;

struct Decoder {
    /// Each value's, and last the column's.
    sums: Sums,
    summaries: Vec<Summary>,
    /// The values with each lead.
    by_lead: Vec<Vec<(ValueIx, Summary)>>,
    estimator: Estimator,
}

#[derive(Clone, Copy)]
struct Rest {
    lead: usize,
    summary: Summary,
    /// The place of its last choice.
    choice: Option<usize>,
}

/// Fewer values than the column adds, with the same sum.
pub(super) fn shorter_sum(values: &Values, tries: &mut u64) -> Option<Vec<ValueIx>> {
    Decoder::new(values).search(values.terms.len() - 1, tries)
}

impl Decoder {
    fn new(values: &Values) -> Self {
        let (all, column) = (&values.all, values.all.len());
        let mut variables: Vec<ValueIx> = (0..column).collect();
        variables.retain(|&at| all[at].change.is_none());
        variables.sort_by_key(|&at| (all[at].end, all[at].is_partial_sum));
        let mut sums = Sums::zeros(column + 1, variables.len());
        let mut summaries = vec![Summary::default(); column + 1];
        let (mut is_total, mut totals) = (Vec::new(), 0);
        for (number, &value) in variables.iter().enumerate() {
            sums.flip(value, number);
            summaries[value].hash = FxBuildHasher.hash_one(FxBuildHasher.hash_one(number + 1));
            summaries[value].totals = u128::from(all[value].is_partial_sum) << (totals % 128);
            totals += usize::from(all[value].is_partial_sum);
            is_total.push(all[value].is_partial_sum);
        }
        let changes = (values.changes.iter().rev())
            .flat_map(|change| [change.after, change.added].map(|part| (part, change.before)));
        for (part, whole) in changes.chain(values.terms.iter().map(|&(_, term)| (term, column))) {
            sums.add(part, whole);
            summaries[whole] = summaries[whole].plus(&summaries[part]);
        }
        let mut by_lead = vec![Vec::new(); variables.len()];
        // The variables come first, so that no lead is left without a value to remove it.
        let changed = values.changes.iter().map(|change| change.before);
        for value in variables.into_iter().chain(changed) {
            if let Some(lead) = lead(sums.row(value)) {
                summaries[value].near = window(sums.row(value), lead);
                by_lead[lead].push((value, summaries[value]));
                by_lead[lead].truncate(MAX_OPTIONS);
            }
        }
        Self {
            sums,
            summaries,
            by_lead,
            estimator: Estimator::new(&is_total, values.terms.len()),
        }
    }

    /// The best places among `rests`, each with a place among the values for its lead.
    fn best_options(
        &self,
        rests: &[Rest],
        tries: &mut u64,
    ) -> impl Iterator<Item = [usize; 2]> + use<> {
        let (mut options, mut cutoff) = (Vec::with_capacity(2 * BEAM + MAX_OPTIONS), f32::MAX);
        let mut tried = 0;
        for (at, rest) in (0..).zip(rests) {
            for (option, (_, value)) in (0..).zip(&self.by_lead[rest.lead]) {
                if let Some(cost) =
                    self.estimator
                        .cost_below(cutoff, rest.lead, &rest.summary.plus(value))
                {
                    options.push(u64::from(cost.to_bits()) << 32 | at << 16 | option);
                }
                tried += 1;
            }
            if options.len() > 2 * BEAM {
                cutoff = f32::from_bits((*options.select_nth_unstable(BEAM).1 >> 32) as u32);
                options.truncate(BEAM);
            }
        }
        *tries += tried / 64;
        // With the best first, the next round soon has a low cutoff.
        options.sort_unstable();
        options.truncate(BEAM);
        (options.into_iter())
            .map(|option| [option >> 16, option].map(|part| usize::from(part as u16)))
    }

    /// At most `most` values with the column's sum.
    fn search(&self, most: usize, tries: &mut u64) -> Option<Vec<ValueIx>> {
        let column = self.summaries.len() - 1;
        let mut sums = self.sums.with_room(1);
        let whole = sums.push(self.sums.row(column).iter().copied());
        let Some(first) = lead(whole) else {
            return Some(Vec::new());
        };
        let mut rests = vec![Rest::new(whole, first, self.summaries[column], None)];
        // Each value taken, and the place of the choice before it.
        let mut choices: Vec<(ValueIx, Option<usize>)> = Vec::new();
        let mut seen = FxHashSet::with_capacity_and_hasher(BEAM * most, FxBuildHasher);
        for _ in 0..most {
            let (mut next_rests, mut next_sums) = (Vec::with_capacity(BEAM), sums.with_room(BEAM));
            for [at, option] in self.best_options(&rests, tries) {
                let (value, summary) = &self.by_lead[rests[at].lead][option];
                let summary = rests[at].summary.plus(summary);
                if !seen.insert(summary.hash) {
                    continue;
                }
                let choice = Some(choices.len());
                choices.push((*value, rests[at].choice));
                let words = sums.row(at).iter().zip(self.sums.row(*value));
                let sum = next_sums.push(words.map(|(rest, value)| rest ^ value));
                let Some(lead) = lead(sum) else {
                    let path = std::iter::successors(choice, |&at| choices[at].1);
                    return Some(path.map(|at| choices[at].0).collect());
                };
                next_rests.push(Rest::new(sum, lead, summary, choice));
            }
            (rests, sums) = (next_rests, next_sums);
        }
        None
    }
}

impl Rest {
    fn new(sum: &[u64], lead: usize, summary: Summary, choice: Option<usize>) -> Self {
        let near = window(sum, lead);
        Self {
            lead,
            summary: Summary { near, ..summary },
            choice,
        }
    }
}
