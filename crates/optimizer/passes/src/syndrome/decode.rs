//! Finding few values with the same sum as a column's, by a beam search.
//!
//! A value that no CNOT changes is a *variable*, and every other is a sum of later ones. Variables
//! are numbered by when they end, and the first in a sum is its *lead*. What a column still lacks,
//! its *rest*, loses its lead only by taking a value with the same lead. So the search goes from lead
//! to lead, keeps the rests that have reached it most cheaply, and tries those values on each.

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use regraft_tile::budget::Meter;
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use super::estimate::{Estimator, Summary};
use super::sums::{Sums, WINDOW, lead, window};
use super::values::{ValueIx, Values};

/// The most values that are tried on one rest.
const MAX_OPTIONS: usize = 256;
/// The most rests that one search keeps in all, which bounds its time and memory.
const MAX_RESTS: usize = 1 << 20;
/// A value that is tried on a rest takes this part of a try, and one that is kept so many times that.
const OPTIONS_A_TRY: u64 = 64;
const OPTIONS_A_REST: u64 = 16;
/// It looks at the stop signal after so many, which take about a millisecond.
const OPTIONS_A_LOOK: u64 = 1 << 16;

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
    /// The values that it has taken, and the place of the last among the choices.
    count: u32,
    choice: Option<u32>,
}

/// The rests that have been kept at one lead, and their sums.
struct Beam {
    rests: Vec<Rest>,
    sums: Sums,
    /// The last lead to which one of them has made an offer.
    reach: usize,
}

/// A rest that would follow from another.
#[derive(Clone, Copy)]
struct Offer {
    cost: f32,
    /// The other's beam, its place there, and the place of a value among those for its lead.
    beam: u32,
    rest: u16,
    option: u16,
}

/// The cheapest offers for one lead.
#[derive(Clone)]
struct Offers {
    list: Vec<Offer>,
    cutoff: f32,
}

struct Search<'a> {
    decoder: &'a Decoder,
    /// The rests that are kept at each lead.
    width: usize,
    /// Both by lead.
    offers: Vec<Offers>,
    beams: FxHashMap<u32, Beam>,
    /// Each value taken, and the place of the choice before it.
    choices: Vec<(u32, Option<u32>)>,
    /// The last choice of the shortest sum so far, and how many values a shorter one may have.
    best: Option<u32>,
    most: u32,
    options_tried: u64,
}

/// Fewer values than the column adds, with the same sum, by a beam of this `width`. `None` also if the search
/// must stop.
pub(super) fn shorter_sum(
    values: &Values,
    width: usize,
    meter: &mut Meter,
) -> Option<Vec<ValueIx>> {
    let decoder = Decoder::new(values);
    let (column, leads) = (values.all.len(), decoder.by_lead.len() + WINDOW + 1);
    let mut sums = decoder.sums.with_room(1);
    let whole = sums.push(decoder.sums.row(column).iter().copied());
    let Some(rest) = Rest::new(whole, decoder.summaries[column], 0, None) else {
        return Some(Vec::new());
    };
    let (list, cutoff) = (Vec::new(), f32::MAX);
    let mut search = Search {
        decoder: &decoder,
        width: width.min(MAX_RESTS / leads).min(u16::MAX.into()),
        offers: vec![Offers { list, cutoff }; leads],
        beams: FxHashMap::default(),
        choices: Vec::new(),
        best: None,
        most: values.terms.len() as u32 - 1,
        options_tried: 0,
    };
    search.expand(rest.lead, vec![rest], sums);
    let mut next_look = 0;
    for lead in rest.lead + 1..leads {
        if search.options_tried >= next_look {
            next_look = search.options_tried + OPTIONS_A_LOOK;
            if meter.is_late_after(search.options_tried / OPTIONS_A_TRY) {
                search.best = None;
                break;
            }
        }
        if !search.offers[lead].list.is_empty() {
            let (rests, sums) = search.keep(lead);
            search.beams.retain(|_, beam| beam.reach > lead);
            search.expand(lead, rests, sums);
        }
    }
    meter.tries += search.options_tried / OPTIONS_A_TRY;
    let path = std::iter::successors(Some(search.best?), |&at| search.choices[at as usize].1);
    Some(
        path.map(|at| search.choices[at as usize].0 as usize)
            .collect(),
    )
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
        let mut rng = SmallRng::seed_from_u64(0);
        for (number, &value) in variables.iter().enumerate() {
            sums.flip(value, number);
            summaries[value].hash = rng.random();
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
            estimator: Estimator::new(&is_total),
        }
    }
}

impl Search<'_> {
    /// The cheapest distinct rests that have been offered for a lead.
    fn keep(&mut self, lead: usize) -> (Vec<Rest>, Sums) {
        let mut offers = std::mem::take(&mut self.offers[lead].list);
        offers.sort_unstable_by_key(|offer| offer.cost.to_bits());
        let (decoder, room) = (self.decoder, self.width.min(offers.len()));
        let (mut rests, mut sums) = (Vec::with_capacity(room), decoder.sums.with_room(room));
        let mut seen = FxHashSet::with_capacity_and_hasher(room, FxBuildHasher);
        for offer in offers {
            let beam = &self.beams[&offer.beam];
            let from = &beam.rests[usize::from(offer.rest)];
            let (value, summary) = &decoder.by_lead[from.lead][usize::from(offer.option)];
            let summary = from.summary.plus(summary);
            if rests.len() == room {
                break;
            } else if from.count + 1 < self.most && seen.insert(summary.hash) {
                let words = (beam.sums.row(offer.rest.into()).iter()).zip(decoder.sums.row(*value));
                let sum = sums.push(words.map(|(rest, value)| rest ^ value));
                let choice = Some(self.choices.len() as u32);
                self.choices.push((*value as u32, from.choice));
                rests.extend(Rest::new(sum, summary, from.count + 1, choice));
            }
        }
        self.options_tried += OPTIONS_A_REST * rests.len() as u64;
        (rests, sums)
    }

    /// Tries each value on the rests that have been kept at a lead.
    fn expand(&mut self, lead: usize, rests: Vec<Rest>, sums: Sums) {
        let (decoder, mut reach) = (self.decoder, lead);
        for (at, rest) in (0..).zip(&rests) {
            let options = &decoder.by_lead[rest.lead];
            self.options_tried += options.len() as u64;
            for (option, (value, summary)) in (0..).zip(options) {
                let next = rest.summary.plus(summary);
                if next.hash == 0 {
                    if rest.count < self.most {
                        (self.best, self.most) = (Some(self.choices.len() as u32), rest.count);
                        self.choices.push((*value as u32, rest.choice));
                    }
                    continue;
                }
                let to = rest.lead + next.near.trailing_zeros() as usize;
                let cost = rest.count as f32 + decoder.estimator.cost(rest.lead, &next);
                if cost < self.offers[to].cutoff {
                    let offer = Offer {
                        cost,
                        beam: lead as u32,
                        rest: at,
                        option,
                    };
                    self.offers[to].add(offer, self.width);
                    reach = reach.max(to);
                }
            }
        }
        self.beams.insert(lead as u32, Beam { rests, sums, reach });
    }
}

impl Offers {
    /// Keeps more than `width`, since some will prove equal.
    fn add(&mut self, offer: Offer, width: usize) {
        self.list.push(offer);
        if self.list.len() == 4 * width {
            let key = |offer: &Offer| offer.cost.to_bits();
            self.cutoff = self.list.select_nth_unstable_by_key(2 * width, key).1.cost;
            self.list.truncate(2 * width);
        }
    }
}

impl Rest {
    /// `None` if nothing is left.
    fn new(sum: &[u64], summary: Summary, count: u32, choice: Option<u32>) -> Option<Self> {
        let lead = lead(sum)?;
        let near = window(sum, lead);
        Some(Self {
            lead,
            summary: Summary { near, ..summary },
            count,
            choice,
        })
    }
}
