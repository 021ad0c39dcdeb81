//! Choosing crossings whose swaps cancel.
//!
//! A *strand* is the runs of one wire that have only a mixer between each and the next. Its crossings
//! are chosen from the middle outwards, so those of its second half mirror those of its first.
//! Strands that cross form a *braid*.

use std::collections::BTreeMap;

use regraft_diff::graph::Port;
use regraft_provers::sets::Sets;
use rustc_hash::{FxHashMap, FxHashSet};

use super::{Braid, BraidRules, MAX_GADGETS, MAX_PASSED, Mixer};
use crate::pieces::Reader;
use crate::runs::{Run, RunIx, Runs};

/// Two crossings on one pair of wires need two gadgets each.
const MIN_LAYERS: usize = 4;
/// The most runs in a braid. Its crossings are diffs that gain nothing until its swaps cancel, and an
/// extractor keeps, and takes along with one that gains, only so many of those.
const MAX_RUNS: usize = 1280;
/// The most runs in a strand, so that a braid has room for many. Each new strand loses a crossing or two.
const MAX_LAYERS: usize = 40;

/// A run's place in its strand.
#[derive(Clone, Copy)]
struct Place {
    /// The strand's first run.
    strand: RunIx,
    /// How many of its runs come before this one.
    layer: usize,
    /// The run before this one, and the mixer between them.
    entry: Option<(RunIx, Mixer)>,
}

/// Where a crossing could be made.
#[derive(Clone, Copy)]
struct Crossing {
    /// Those of the two runs after it, in the order of their wires.
    places: [Place; 2],
    mixers: [Mixer; 2],
    /// The numbers of the gadget before it and the one after it.
    gadgets: [usize; 2],
}

/// Last first.
pub(super) fn braids(braid: BraidRules, reader: Reader<'_>, runs: &Runs) -> Vec<Braid> {
    let mut places: Vec<Place> = Vec::with_capacity(runs.runs.len());
    let mut layers = vec![0; runs.runs.len()];
    for (at, run) in runs.runs.iter().enumerate() {
        let entry = entry(braid, reader, runs, run);
        let entry = entry.filter(|&(earlier, _)| places[earlier].layer + 1 < MAX_LAYERS);
        let (strand, layer) = entry.map_or((at, 0), |(earlier, _)| {
            (places[earlier].strand, places[earlier].layer + 1)
        });
        layers[strand] = layer + 1;
        places.push(Place {
            strand,
            layer,
            entry,
        });
    }
    let is_long = |run: RunIx| layers[places[run].strand] >= MIN_LAYERS;
    let (mut chosen, mut sets) = choose(&candidates(reader, runs, &places, is_long), &layers, runs);
    chosen.sort_unstable_by_key(|crossing| crossing.gadgets);
    let mut braids: BTreeMap<RunIx, Braid> = BTreeMap::new();
    for crossing in chosen {
        let braid = braids.entry(sets.root(crossing.places[0].strand));
        braid.or_default().push(crossing.mixers);
    }
    braids.into_values().rev().collect()
}

fn entry(braid: BraidRules, reader: Reader<'_>, runs: &Runs, run: &Run) -> Option<(RunIx, Mixer)> {
    let earlier = run.earlier?;
    (run.gadgets.max(runs.runs[earlier].gadgets) <= MAX_GADGETS).then_some(())?;
    let back = reader.tile.along(reader.port(run.ends[0], run.wire), false);
    let mut back = back.take(MAX_PASSED).skip_while(|at| reader.is_rz(at));
    let kind = |port: &Port| reader.tile.token(port.node()).kind();
    let mut take = |wanted| back.next().filter(|at| kind(at) == wanted).map(Port::node);
    let [late, rz] = [take(braid.hadamard)?, take(reader.rules.rz)?];
    let mixer = [take(braid.hadamard)?, rz, late];
    let before = back.find(|at| !reader.is_rz(at))?;
    (before.node() == runs.runs[earlier].ends[1]).then_some((earlier, mixer))
}

/// In time order. Walks do better on a gadget of quarter turns, and parity networks on one in a triangle.
fn candidates(
    reader: Reader<'_>,
    runs: &Runs,
    places: &[Place],
    is_long: impl Fn(RunIx) -> bool,
) -> Vec<Crossing> {
    let mut numbers: FxHashMap<[RunIx; 2], usize> = FxHashMap::default();
    let mut neighbours: FxHashMap<RunIx, Vec<RunIx>> = FxHashMap::default();
    let mut pairs = Vec::new();
    for (at, gadget) in runs.gadgets.iter().enumerate() {
        let mut pair = gadget.runs;
        if pair.into_iter().all(&is_long) && !reader.tile.token(gadget.gates[1]).is_quarter_turns()
        {
            pair.sort_unstable_by_key(|&run| runs.runs[run].wire);
            for side in 0..2 {
                neighbours
                    .entry(pair[side])
                    .or_default()
                    .push(pair[1 - side]);
            }
            numbers.insert(pair, at);
            pairs.push((pair, at));
        }
    }
    let crossing = |(pair, after): ([RunIx; 2], usize)| {
        let places = pair.map(|run| places[run]);
        let entries = [places[0].entry?, places[1].entry?];
        let [one, other] = pair.map(|run| &neighbours[&run]);
        (!one.iter().any(|run| other.contains(run))).then_some(Crossing {
            places,
            mixers: entries.map(|(_, mixer)| mixer),
            gadgets: [*numbers.get(&entries.map(|(run, _)| run))?, after],
        })
    };
    pairs.into_iter().filter_map(crossing).collect()
}

/// Pairs each crossing of the first half, if it is free, with the nearest of the second. Also returns
/// which strands form a braid.
fn choose(all: &[Crossing], layers: &[usize], runs: &Runs) -> (Vec<Crossing>, Sets) {
    let strands = |crossing: &Crossing| crossing.places.map(|place| place.strand);
    let middle = |strand: RunIx| layers[strand].div_ceil(2);
    let mut early = Vec::new();
    let mut late: FxHashMap<[RunIx; 2], Vec<Crossing>> = FxHashMap::default();
    for &crossing in all {
        let ahead = (crossing.places).map(|place| middle(place.strand).saturating_sub(place.layer));
        match ahead {
            [0, 0] => late.entry(strands(&crossing)).or_default().push(crossing),
            _ => early.push((ahead[0].max(ahead[1]), crossing)),
        }
    }
    let wires = |crossing: &Crossing| strands(crossing).map(|strand| runs.runs[strand].wire);
    early.sort_by_cached_key(|(ahead, crossing)| (*ahead, wires(crossing)));
    // For each strand, the layers that its chosen crossings span.
    let mut spans: Vec<_> = (0..layers.len()).map(|at| middle(at)..middle(at)).collect();
    let (mut chosen, mut taken) = (Vec::new(), FxHashSet::default());
    let (mut braids, mut sizes) = (Sets::new(layers.len()), layers.to_vec());
    for (_, first) in early {
        let [one, other] = strands(&first).map(|strand| braids.root(strand));
        let size = sizes[one] + if one == other { 0 } else { sizes[other] };
        let is_free = |crossing: &Crossing| !crossing.gadgets.iter().any(|at| taken.contains(at));
        let is_before = |place: &Place| place.layer < spans[place.strand].start;
        let is_after = |place: &Place| place.layer >= spans[place.strand].end;
        let Some(seconds) = late.get(&strands(&first)) else {
            continue;
        };
        let outside = seconds.partition_point(|second| !second.places.iter().all(is_after));
        let second = (seconds[outside..].iter())
            .find(|second| is_free(second) && second.gadgets[0] != first.gadgets[1])
            .filter(|_| is_free(&first) && first.places.iter().all(is_before));
        if let Some(&second) = second.filter(|_| size <= MAX_RUNS) {
            sizes[braids.join(one, other)] = size;
            for (from, to) in first.places.into_iter().zip(second.places) {
                spans[from.strand] = from.layer..to.layer + 1;
            }
            taken.extend(first.gadgets.into_iter().chain(second.gadgets));
            chosen.extend([first, second]);
        }
    }
    (chosen, braids)
}
