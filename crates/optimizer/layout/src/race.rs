//! The race between layouts.
//!
//! In the heats, each entry anneals a layout for one rival and routes it with a narrow beam. In the
//! finals, the best are routed again with ever wider ones.

use anyhow::anyhow;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rayon::prelude::*;
use regraft_route::{Legs, SWAP_COST, Site, Terms, Trip, anneal, embed};

use crate::chip::Chip;
use crate::itinerary::Itinerary;
use crate::pace::{Overgrown, Pace};

/// The entries that run side by side. It is fixed, so that results do not depend on the cores.
const LANES: usize = 4;
const HEAT_WIDTH: usize = 4;
/// The heats end after this share of what the searches have left, or after so many.
const HEATS_SHARE: f64 = 0.4;
const MAX_HEATS: u64 = 64;
/// Each final is so many times as wide as the last, up to the limit.
const WIDENING: usize = 4;
const MAX_WIDTH: usize = 1024;
/// The swaps that a beam weighs in the time of one try.
const WORK_A_TRY: u64 = 3;
/// Annealing one layout, or looking for one with no swap, takes one part in so many of the allowance.
const START_PART: u64 = 300;
/// An entry's layout is routed to and fro so many times, and the best is kept.
const RETURNS: usize = 2;
/// With no more `cx` than this a route is quick, so a circuit gets its first one even after a stop.
const QUICK_CNOTS: u64 = 20_000;

/// A rival's number, and a way through it.
type Entry = (usize, Trip);

struct Race<'a> {
    chip: &'a Chip<'a>,
    rivals: &'a [Itinerary<'a>],
    /// For each, its [way back](Legs::way_back) and the same forwards.
    openings: Vec<[Legs; 2]>,
    pace: &'a Pace<'a>,
}

/// The cheapest entry.
pub(crate) fn run(
    chip: &Chip,
    rivals: &[Itinerary],
    pace: &Pace,
    seed: u64,
) -> anyhow::Result<Entry> {
    let openings = (rivals.iter().map(|it| it.legs.way_back())).map(|it| [it.way_back(), it]);
    let race = Race {
        chip,
        rivals,
        openings: openings.collect(),
        pace,
    };
    let floor = rivals.iter().map(|it| it.legs.cnots()).min();
    let heats_end = pace.used() + (1.0 - pace.used()) * HEATS_SHARE;
    // Those with the fewest gates go first, in case there is no time for all.
    let mut due = Vec::from_iter(0..rivals.len());
    due.sort_by_key(|&rival| rivals[rival].legs.cnots());
    let mut entries = Vec::<Entry>::new();
    let rank = |entries: &mut Vec<Entry>| {
        entries.sort_by_key(|(rival, trip)| (trip.cnots, *rival));
        entries.dedup_by_key(|(rival, trip)| (trip.cnots, *rival));
        entries.truncate(LANES);
        let leaders = Vec::from_iter(entries.iter().map(|(rival, trip)| (rival, trip.cnots)));
        tracing::debug!(used = pace.used(), ?leaders, "layouts");
    };
    for heat in 0..MAX_HEATS {
        entries.par_extend(due.par_iter().enumerate().filter_map(|(lane, &rival)| {
            let rng = SmallRng::seed_from_u64(seed ^ heat << 40 ^ (lane as u64) << 32);
            Some((rival, race.enter(rival, (heat, lane), rng)?))
        }));
        rank(&mut entries);
        let best = entries.first().ok_or_else(|| match pace.is_stopped() {
            true => anyhow!("interrupted before it was routed"),
            false => anyhow!(Overgrown(pace.allowance.gates)),
        })?;
        if Some(best.1.cnots) == floor || pace.used() >= heats_end {
            break;
        }
        due = (entries.iter().map(|it| it.0).cycle().take(LANES)).collect();
    }
    let (mut width, mut lanes) = (HEAT_WIDTH, LANES);
    while width < MAX_WIDTH && lanes > 0 && pace.used() < 1.0 && Some(entries[0].1.cnots) > floor {
        width *= WIDENING;
        let before = pace.used();
        let again = entries.par_iter().take(lanes).filter_map(|(rival, trip)| {
            Some((*rival, race.improve(*rival, &trip.start, width, 1)?))
        });
        let again = Vec::from_par_iter(again);
        let each = (pace.used() - before) / lanes.min(entries.len()) as f64 * WIDENING as f64;
        lanes = LANES.min(((1.0 - pace.used()) / each).round() as usize);
        entries.extend(again);
        rank(&mut entries);
    }
    Ok(entries.swap_remove(0))
}

impl Race<'_> {
    /// One entry of a heat. The very first gets through however late it is.
    fn enter(&self, rival: usize, place: (u64, usize), mut rng: SmallRng) -> Option<Trip> {
        let (device, Itinerary { legs, qubits, .. }) =
            (&self.chip.grid.device, &self.rivals[rival]);
        let (is_opening, is_needed) = (place.0 == 0, place == (0, 0));
        (is_needed || !self.pace.is_late()).then_some(())?;
        let work = WORK_A_TRY * self.pace.tries() / START_PART;
        let embedded =
            is_opening.then(|| embed(device, legs, Terms::NONE, LANES as u64 * work, &mut rng));
        let given = || (self.chip.given(qubits)).filter(|_| is_opening && self.chip.is_routed);
        let start = embedded.flatten().or_else(given).unwrap_or_else(|| {
            let (start, work) = anneal(device, legs, work, &mut rng);
            self.pace.spend(work / WORK_A_TRY);
            start
        });
        let first = is_needed.then(|| self.route(legs, &start, 1, true));
        let improved = self.improve(rival, &start, HEAT_WIDTH, RETURNS);
        (improved.into_iter().chain(first.flatten())).min_by_key(|trip| trip.cnots)
    }

    /// The best trip from `start`, or from where so many `returns` through the first leg lead.
    fn improve(&self, rival: usize, start: &[Site], width: usize, returns: usize) -> Option<Trip> {
        let (legs, [there, back]) = (&self.rivals[rival].legs, &self.openings[rival]);
        (!self.pace.is_late()).then_some(())?;
        let route = |legs, start: &[Site]| self.route(legs, start, width, false);
        let mut best = route(there, start)?;
        let mut end = best.end.clone();
        for _ in 0..returns {
            let Some(next) = route(back, &end).and_then(|it| route(there, &it.end)) else {
                break;
            };
            end.clone_from(&next.end);
            best = std::cmp::min_by_key(best, next, |trip| trip.cnots);
        }
        match there.cnots() == legs.cnots() {
            true => Some(best),
            false => route(legs, &best.start),
        }
    }

    fn route(&self, legs: &Legs, start: &[Site], width: usize, is_needed: bool) -> Option<Trip> {
        let is_quick = legs.cnots() <= QUICK_CNOTS;
        legs.route(&self.chip.grid.device, start, width, |work, moves| {
            self.pace.spend(work / WORK_A_TRY);
            moves <= self.pace.allowance.gates / SWAP_COST as usize
                && (!self.pace.is_late() || is_needed && (is_quick || !self.pace.is_stopped()))
        })
    }
}
