//! Routing on a device whose pairs and qubits differ in their errors.
//!
//! The router counts swaps. So layouts race on the whole map, and on several *grids* that lack ever more of its worst
//! pairs. Each route is judged by the losses of the very pairs and qubits that it uses.

use std::collections::BTreeMap;

use regraft_circuit::ErrorRates;
use regraft_route::{Move, Site, Trip};

use crate::chip::Grid;
use crate::itinerary::{Itinerary, swap};

/// The shares of a map's pairs that its other grids lack.
const LEFT_OUT: [f64; 7] = [0.02, 0.05, 0.09, 0.15, 0.24, 0.36, 0.5];
/// Routing takes a circuit to about so many times its gates.
const GROWTH: f64 = 2.0;
/// Each gate costs this besides, so that the count decides between perfect pairs.
const LEAST_LOSS: f64 = 1e-6;

/// The grids of better pairs than `whole` has that still hold the qubits of `itinerary`.
pub(crate) fn better_grids(whole: &Grid, itinerary: &Itinerary) -> Vec<Grid> {
    let (map, qubits) = (&whole.pairs, itinerary.qubits.len());
    let Some(rates) = map.error_rates().filter(|_| qubits > 0) else {
        return Vec::new();
    };
    // What a pair would cost if it had a usual part in the circuit.
    let gates = GROWTH * itinerary.legs.cnots() as f64 / qubits as f64;
    let readouts = itinerary.measured.len() as f64 / qubits as f64;
    let weight = |a, b| {
        gates * rates.of_gate(a, b) + readouts * rates.of_readout(a).max(rates.of_readout(b))
    };
    let mut weights = Vec::from_iter(map.pairs().into_iter().map(|(a, b)| weight(a, b)));
    weights.sort_by(|a, b| b.total_cmp(a));
    let mut bars =
        Vec::from_iter(LEFT_OUT.map(|it| {
            weights[((it * weights.len() as f64).ceil() as usize).min(weights.len() - 1)]
        }));
    bars.dedup();
    bars.retain(|&it| it < weights[0]);
    let grid = |bar| Grid::within(&map.only(|a, b| weight(a, b) <= bar), map.clone());
    let grids = bars.into_iter().map(grid);
    grids.take_while(|it| it.numbers.len() >= qubits).collect()
}

/// About what the gates and measurements of `itinerary` lose along `trip`.
pub(crate) fn loss(rates: &ErrorRates, grid: &Grid, itinerary: &Itinerary, trip: &Trip) -> f64 {
    let interactions = Vec::from_iter(itinerary.interactions());
    let (mut site_of, mut sum, mut cnots) = (trip.start.clone(), 0.0, 0.0);
    let mut count = |[a, b]: [Site; 2], gates: f64| {
        sum += gates * rates.of_gate(grid.number(a), grid.number(b));
        cnots += gates;
    };
    // By site, the last move on it, if that was an interaction.
    let mut last = BTreeMap::new();
    for &next in &trip.moves {
        let sites = |number: u32| {
            (interactions[number as usize].qubits).map(|it| site_of[itinerary.place(it.into())])
        };
        match next {
            Move::Swap(a, b) => {
                let before = [a, b].map(|it| last.remove(&it));
                let merges = before[0].is_some() && before[0] == before[1];
                count([a, b], if merges { 1.0 } else { 3.0 });
                swap(&mut site_of, [a, b]);
            }
            Move::Interact(number) => {
                let own = interactions[number as usize];
                count(
                    sites(number),
                    f64::from(1 + u8::from(own.gadget.is_some() && !own.is_rzz)),
                );
                last.extend(sites(number).map(|it| (it, number)));
            }
            Move::Bridge(number, middle) => {
                for site in sites(number) {
                    count([site, middle], 2.0);
                    last.remove(&site);
                }
            }
        }
    }
    let ends = itinerary
        .measured
        .iter()
        .map(|&it| trip.end[itinerary.place(it)]);
    let readout: f64 = ends.map(|it| rates.of_readout(grid.number(it))).sum();
    (sum / cnots.max(1.0) + LEAST_LOSS) * trip.cnots as f64 + readout
}

/// A `start` on the grid `from`, on the grid `to`. A qubit whose site that lacks takes the nearest vacant one on the
/// `whole` map, which has the sites of both.
pub(crate) fn moved(start: &[Site], [from, to, whole]: [&Grid; 3]) -> Option<Vec<Site>> {
    let on_whole = |number| Some(whole.numbers.binary_search(&number).ok()? as Site);
    let sites = (0..)
        .zip(&to.numbers)
        .map(|(site, &it)| Some((on_whole(it)?, site)));
    let mut vacant: BTreeMap<Site, Site> = sites.collect::<Option<_>>()?;
    let homes: Vec<Site> =
        (start.iter().map(|&it| on_whole(from.number(it)))).collect::<Option<_>>()?;
    let kept = Vec::from_iter(homes.iter().map(|it| vacant.remove(it)));
    let place = |(home, kept): (Site, Option<Site>)| {
        kept.or_else(|| {
            let nearest = *vacant
                .keys()
                .min_by_key(|&&it| whole.device.distance(home, it))?;
            vacant.remove(&nearest)
        })
    };
    homes.into_iter().zip(kept).map(place).collect()
}
