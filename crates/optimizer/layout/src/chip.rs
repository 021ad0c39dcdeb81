//! The sites that a circuit may be placed on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::ensure;
use rand::rngs::SmallRng;
use regraft_check::busy_qubits;
use regraft_circuit::Coupling;
use regraft_route::{Device, Legs, Qubit, Site, Terms, embed};

use crate::Request;
use crate::itinerary::Itinerary;

/// The most qubits of a map or a circuit. A layout lists them all.
const MAX_QUBITS: u32 = Site::MAX as u32;

/// The part of a map on which routes are found. It takes milliseconds to make, so a job's circuits share it.
pub struct Grid {
    /// The whole map.
    pub pairs: Arc<Coupling>,
    /// The qubits of those, rising.
    listed: Vec<u32>,
    /// Its largest connected part, or as much of that as a device may have.
    pub(crate) device: Arc<Device>,
    /// The map's number for each site of that, rising.
    pub(crate) numbers: Vec<u32>,
}

/// A map, as one circuit may use it.
pub(crate) struct Chip<'a> {
    pub grid: &'a Grid,
    /// By the map's numbers, whether a site may have gates. One that a map skips is taken for dead, and
    /// with no map one that the input does not use.
    is_live: Vec<bool>,
    /// How many of the last sites the map lacks, if the input has more qubits.
    pub left_out: u32,
    /// Whether the input lies on the pairs as it is.
    pub is_routed: bool,
}

/// Some connected part that is no smaller than any other, nearest to its first site first.
fn largest_part(pairs: &[(u32, u32)]) -> Vec<u32> {
    let mut neighbours = BTreeMap::<u32, Vec<u32>>::new();
    for (a, b) in pairs.iter().flat_map(|&(a, b)| [(a, b), (b, a)]) {
        neighbours.entry(a).or_default().push(b);
    }
    let mut unseen = BTreeSet::from_iter(neighbours.keys().copied());
    let parts = std::iter::from_fn(|| {
        let (mut part, mut done) = (vec![unseen.pop_first()?], 0);
        while let Some(site) = part.get(done) {
            part.extend(neighbours[site].iter().filter(|it| unseen.remove(it)));
            done += 1;
        }
        Some(part)
    });
    parts.max_by_key(Vec::len).unwrap_or_default()
}

/// How many qubits a circuit of so many `qubits` has once it is placed on `pairs`.
pub fn width_on(pairs: &Coupling, is_a_map: bool, qubits: u32) -> u32 {
    let last = pairs.qubits().max().filter(|_| is_a_map);
    last.map_or(qubits, |it| it.saturating_add(1))
}

impl Grid {
    /// That of `map`.
    pub fn new(map: Arc<Coupling>) -> Self {
        Self::within(&map.clone(), map)
    }

    /// One whose routes keep to some `good` pairs of `map`.
    pub(crate) fn within(good: &Coupling, map: Arc<Coupling>) -> Self {
        let mut numbers = largest_part(&good.pairs());
        numbers.truncate(Device::MAX_SITES);
        numbers.sort_unstable();
        let part = good.renumbered(|it| Some(numbers.binary_search(&it).ok()? as u32));
        let device = Device::new(numbers.len(), part.pairs()).expect("it is small and connected");
        let listed = BTreeSet::from_iter(map.qubits());
        Self {
            pairs: map,
            listed: listed.into_iter().collect(),
            device: Arc::new(device),
            numbers,
        }
    }

    /// The map's number for a `site`.
    pub(crate) fn number(&self, site: Site) -> u32 {
        self.numbers[usize::from(site)]
    }

    /// Does [`embed`], with each `directed` control and target in the direction of their pair.
    pub(crate) fn embed_directed(
        &self,
        (legs, directed): (&Legs, &BTreeSet<[Qubit; 2]>),
        near: Option<&[Site]>,
        work: u64,
        rng: &mut SmallRng,
    ) -> Option<Vec<Site>> {
        let is_against = |qubits, sites: [Site; 2]| {
            directed.contains(&qubits)
                && (self.pairs.directions()).lacks(sites.map(|it| self.number(it)))
        };
        let fits = &|[a, b]: [Qubit; 2], [x, y]: [Site; 2]| {
            !is_against([a, b], [x, y]) && !is_against([b, a], [y, x])
        };
        embed(&self.device, legs, Terms { fits, near }, work, rng)
    }
}

impl<'a> Chip<'a> {
    pub fn new(grid: &'a Grid, request: &Request) -> anyhow::Result<Self> {
        let qubits = request.input.frame.qubits();
        let width = width_on(&grid.pairs, request.is_on_a_map, qubits);
        let sites = width.max(qubits);
        ensure!(
            sites <= MAX_QUBITS,
            "a layout is over the limit of {MAX_QUBITS} qubits"
        );
        let mut is_live = vec![false; sites as usize];
        if !request.is_on_a_map {
            (busy_qubits(request.input).iter()).for_each(|&site| is_live[site as usize] = true);
        }
        (grid.listed.iter()).for_each(|&site| is_live[site as usize] = true);
        let own = Coupling::of_circuit(&request.input.circuit).pairs();
        Ok(Self {
            grid,
            is_live,
            left_out: sites - width,
            is_routed: own.into_iter().all(|(a, b)| grid.pairs.allows(a, b)),
        })
    }

    /// The site of each of these `qubits` if it stays where it is.
    pub fn given(&self, qubits: &[u32]) -> Option<Vec<Site>> {
        let site = |qubit| Some(self.grid.numbers.binary_search(qubit).ok()? as Site);
        qubits.iter().map(site).collect()
    }

    /// The whole layout, if the qubits that interact begin at `start`. The others stay on their own
    /// numbers where they can.
    pub fn layout(&self, itinerary: &Itinerary, start: &[Site]) -> anyhow::Result<Vec<u32>> {
        let mut layout = vec![None; self.is_live.len()];
        let key = |site: usize| (!self.is_live[site], site);
        let mut vacant = BTreeSet::from_iter((0..layout.len()).map(key));
        for (&qubit, &site) in itinerary.qubits.iter().zip(start) {
            layout[qubit as usize] = vacant.take(&key(self.grid.number(site) as usize));
        }
        let busy = &itinerary.busy;
        let live = self.is_live.iter().filter(|it| **it).count();
        ensure!(
            busy.len() <= live,
            "it acts on {} qubits, and the map's pairs have only {live}",
            busy.len()
        );
        let (all, width) = (
            BTreeSet::from_iter(0..layout.len() as u32),
            layout.len() - self.left_out as usize,
        );
        // The busy ones choose first, and those that nothing names last.
        let may_stay: [(_, &dyn Fn(usize) -> bool); 3] = [
            (busy, &|site| self.is_live[site]),
            (&itinerary.named, &|site| site < width),
            (&all, &|_| true),
        ];
        for (qubits, may_stay) in may_stay {
            let qubits = qubits.iter().map(|&it| it as usize);
            for qubit in qubits.clone().filter(|&it| may_stay(it)) {
                layout[qubit] = layout[qubit].or_else(|| vacant.take(&key(qubit)));
            }
            for qubit in qubits {
                layout[qubit] = layout[qubit].or_else(|| vacant.pop_first());
            }
        }
        Ok(layout.into_iter().flatten().map(|it| it.1 as u32).collect())
    }
}
