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
use crate::noise;
use crate::pace::{Overgrown, Pace};

/// The entries that run side by side. It is fixed, so that results do not depend on the cores.
const LANES: usize = 4;
const HEAT_WIDTH: usize = 4;
/// The heats end after this share of what the searches have left, or after so many.
const HEATS_SHARE: f64 = 0.4;
const MAX_HEATS: u64 = 64;
/// After one heat in so many, a tour tries the leading rival on each grid of better pairs.
const HEATS_A_TOUR: u64 = 3;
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

/// What is routed, and where.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Lane {
    pub rival: usize,
    /// The first is the whole map.
    pub chip: usize,
}

/// A way through a lane.
struct Entry {
    lane: Lane,
    trip: Trip,
    /// Its [loss](noise::loss), or its gates if the map has no error rates.
    cost: f64,
}

struct Race<'a> {
    chips: &'a [Chip<'a>],
    rivals: &'a [Itinerary<'a>],
    /// For each, its [way back](Legs::way_back) and the same forwards.
    openings: Vec<[Legs; 2]>,
    pace: &'a Pace<'a>,
}

/// The cheapest entry.
pub(crate) fn run(
    chips: &[Chip],
    rivals: &[Itinerary],
    pace: &Pace,
    seed: u64,
) -> anyhow::Result<(Lane, Trip)> {
    let openings = (rivals.iter().map(|it| it.legs.way_back())).map(|it| [it.way_back(), it]);
    let race = Race {
        chips,
        rivals,
        openings: openings.collect(),
        pace,
    };
    let floor = rivals.iter().map(|it| it.legs.cnots()).min();
    let is_noisy = race.is_noisy();
    let is_perfect = |best: &Entry| !is_noisy && Some(best.trip.cnots) <= floor;
    let heats_end = pace.used() + (1.0 - pace.used()) * HEATS_SHARE;
    // Those with the fewest gates go first, in case there is no time for all.
    let mut due = Vec::from_iter((0..rivals.len()).map(|rival| Lane { rival, chip: 0 }));
    due.sort_by_key(|it| rivals[it.rival].legs.cnots());
    let mut entries = Vec::<Entry>::new();
    let rank = |entries: &mut Vec<Entry>| {
        entries.sort_by(|a, b| a.cost.total_cmp(&b.cost).then(a.lane.cmp(&b.lane)));
        entries.dedup_by_key(|it| (it.cost, it.lane));
        entries.truncate(LANES);
        let leaders = Vec::from_iter(entries.iter().map(|it| (it.lane, it.cost)));
        tracing::debug!(used = pace.used(), ?leaders, "layouts");
    };
    for heat in 0..MAX_HEATS {
        entries.par_extend(due.par_iter().enumerate().filter_map(|(place, &lane)| {
            let rng = SmallRng::seed_from_u64(seed ^ heat << 40 ^ (place as u64) << 32);
            race.enter(lane, (heat, place), rng)
        }));
        rank(&mut entries);
        let best = entries.first().ok_or_else(|| match pace.is_stopped() {
            true => anyhow!("interrupted before it was routed"),
            false => anyhow!(Overgrown(pace.allowance.gates)),
        })?;
        if is_perfect(best) {
            break;
        }
        if heat % HEATS_A_TOUR == 0 && chips.len() > 1 {
            entries.extend(race.tour(&entries[0], heat ^ seed));
            rank(&mut entries);
        }
        if pace.used() >= heats_end {
            break;
        }
        due = (entries.iter().map(|it| it.lane).cycle().take(LANES)).collect();
    }
    let (mut width, mut lanes) = (HEAT_WIDTH, LANES);
    while width < MAX_WIDTH && lanes > 0 && pace.used() < 1.0 && Some(entries[0].trip.cnots) > floor
    {
        width *= WIDENING;
        let before = pace.used();
        let again = (entries.par_iter().take(lanes))
            .filter_map(|it| race.improve(it.lane, &it.trip.start, width, 1));
        let again = Vec::from_par_iter(again);
        let each = (pace.used() - before) / lanes.min(entries.len()) as f64 * WIDENING as f64;
        lanes = LANES.min(((1.0 - pace.used()) / each).round() as usize);
        entries.extend(again);
        rank(&mut entries);
    }
    let best = entries.swap_remove(0);
    Ok((best.lane, best.trip))
}

impl Race<'_> {
    fn is_noisy(&self) -> bool {
        self.chips[0].grid.pairs.error_rates().is_some()
    }

    /// What `trip` comes to. If it is only of the rival's first leg, so is its cost.
    fn judge(&self, lane: Lane, trip: Trip) -> Entry {
        let grid = self.chips[lane.chip].grid;
        let cost = match grid.pairs.error_rates() {
            Some(rates) => noise::loss(rates, grid, &self.rivals[lane.rival], &trip),
            None => trip.cnots as f64,
        };
        Entry { lane, trip, cost }
    }

    /// The rival of the `leader` on each grid of better pairs: from its own start, and from a new one.
    fn tour(&self, leader: &Entry, seed: u64) -> Vec<Entry> {
        let lanes = (1..self.chips.len()).map(|chip| Lane {
            chip,
            ..leader.lane
        });
        let turns = Vec::from_iter(
            [false, true]
                .map(|is_new| lanes.clone().map(move |it| (it, is_new)))
                .into_iter()
                .flatten(),
        );
        let enter = |(lane, is_new): (Lane, bool)| {
            if is_new {
                let rng = SmallRng::seed_from_u64(seed ^ (lane.chip as u64) << 56);
                return self.enter(lane, (1, lane.chip), rng);
            }
            let grids = [leader.lane.chip, lane.chip, 0].map(|it| self.chips[it].grid);
            self.improve(
                lane,
                &noise::moved(&leader.trip.start, grids)?,
                HEAT_WIDTH,
                1,
            )
        };
        turns.into_par_iter().filter_map(enter).collect()
    }

    /// One entry of a heat. The very first gets through however late it is.
    fn enter(&self, lane: Lane, place: (u64, usize), mut rng: SmallRng) -> Option<Entry> {
        let (chip, Itinerary { legs, qubits, .. }) =
            (&self.chips[lane.chip], &self.rivals[lane.rival]);
        let (is_opening, is_needed) = (place.0 == 0, place == (0, 0));
        (is_needed || !self.pace.is_late()).then_some(())?;
        let (device, work) = (
            &chip.grid.device,
            WORK_A_TRY * self.pace.tries() / START_PART,
        );
        // Layouts with no swap still differ in their errors.
        let embedded = (is_opening || self.is_noisy())
            .then(|| embed(device, legs, Terms::NONE, LANES as u64 * work, &mut rng));
        let given = || (chip.given(qubits)).filter(|_| is_opening && chip.is_routed);
        let start = embedded.flatten().or_else(given).unwrap_or_else(|| {
            let (start, work) = anneal(device, legs, work, &mut rng);
            self.pace.spend(work / WORK_A_TRY);
            start
        });
        let first = is_needed.then(|| self.route(chip, legs, &start, 1, true));
        let first = first.flatten().map(|it| self.judge(lane, it));
        let improved = self.improve(lane, &start, HEAT_WIDTH, RETURNS);
        (improved.into_iter().chain(first)).min_by(|a, b| a.cost.total_cmp(&b.cost))
    }

    /// The best trip from `start`, or from where so many `returns` through the first leg lead.
    fn improve(&self, lane: Lane, start: &[Site], width: usize, returns: usize) -> Option<Entry> {
        let (legs, [there, back]) = (&self.rivals[lane.rival].legs, &self.openings[lane.rival]);
        (!self.pace.is_late()).then_some(())?;
        let route =
            |legs, start: &[Site]| self.route(&self.chips[lane.chip], legs, start, width, false);
        let mut best = self.judge(lane, route(there, start)?);
        let mut end = best.trip.end.clone();
        for _ in 0..returns {
            let Some(next) = route(back, &end).and_then(|it| route(there, &it.end)) else {
                break;
            };
            end.clone_from(&next.end);
            best = std::cmp::min_by(best, self.judge(lane, next), |a, b| {
                a.cost.total_cmp(&b.cost)
            });
        }
        match there.cnots() == legs.cnots() {
            true => Some(best),
            false => Some(self.judge(lane, route(legs, &best.trip.start)?)),
        }
    }

    fn route(
        &self,
        chip: &Chip,
        legs: &Legs,
        start: &[Site],
        width: usize,
        is_needed: bool,
    ) -> Option<Trip> {
        let is_quick = legs.cnots() <= QUICK_CNOTS;
        legs.route(&chip.grid.device, start, width, |work, moves| {
            self.pace.spend(work / WORK_A_TRY);
            moves <= self.pace.allowance.gates / SWAP_COST as usize
                && (!self.pace.is_late() || is_needed && (is_quick || !self.pace.is_stopped()))
        })
    }
}
