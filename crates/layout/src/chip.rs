//! The sites that a circuit may be placed on.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::ensure;
use regraft_circuit::Coupling;
use regraft_route::{Device, Site};

use crate::Request;
use crate::itinerary::Itinerary;

/// The most qubits of a map or a circuit. A layout lists them all.
const MAX_QUBITS: u32 = Site::MAX as u32;

/// A map, and the part of it on which routes are found.
pub(crate) struct Chip {
    /// Its largest connected part, or as much of that as a device may have.
    pub device: Arc<Device>,
    /// The map's number for each site of that, rising.
    pub numbers: Vec<u32>,
    /// By the map's numbers, whether a site may have gates. One that a map skips is taken for dead.
    is_live: Vec<bool>,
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

/// How many qubits a circuit of so many `qubits` has once it is placed on `map`.
pub fn site_count(map: &Coupling, qubits: u32) -> u32 {
    (map.pairs().iter().map(|it| it.1.saturating_add(1))).fold(qubits, u32::max)
}

impl Chip {
    pub fn new(map: &Coupling, request: &Request) -> anyhow::Result<Self> {
        let (pairs, qubits) = (map.pairs(), request.input.frame.qubits());
        let sites = site_count(map, qubits);
        ensure!(
            sites <= MAX_QUBITS,
            "a layout is over the limit of {MAX_QUBITS} qubits"
        );
        let mut is_live = vec![!request.is_on_a_map; sites as usize];
        (pairs.iter().flat_map(|&(a, b)| [a, b])).for_each(|site| is_live[site as usize] = true);
        let mut numbers = largest_part(&pairs);
        numbers.truncate(Device::MAX_SITES);
        numbers.sort_unstable();
        let part = map.renumbered(|it| Some(numbers.binary_search(&it).ok()? as u32));
        let device = Device::new(numbers.len(), part.pairs()).expect("it is small and connected");
        let own = Coupling::of_circuit(&request.input.circuit).pairs();
        Ok(Self {
            device: Arc::new(device),
            numbers,
            is_live,
            is_routed: own.into_iter().all(|(a, b)| map.allows(a, b)),
        })
    }

    /// The site of each of these `qubits` if it stays where it is.
    pub fn given(&self, qubits: &[u32]) -> Option<Vec<Site>> {
        let site = |qubit| Some(self.numbers.binary_search(qubit).ok()? as Site);
        qubits.iter().map(site).collect()
    }

    /// The whole layout, if the qubits that interact begin at `start`. The others stay on their own
    /// numbers where they can.
    pub fn layout(&self, itinerary: &Itinerary, start: &[Site]) -> anyhow::Result<Vec<u32>> {
        let mut layout = vec![None; self.is_live.len()];
        let key = |site: usize| (!self.is_live[site], site);
        let mut vacant = BTreeSet::from_iter((0..layout.len()).map(key));
        for (&qubit, &site) in itinerary.qubits.iter().zip(start) {
            layout[qubit as usize] = vacant.take(&key(self.numbers[usize::from(site)] as usize));
        }
        let is_busy = |qubit: &usize| itinerary.is_busy.get(*qubit) == Some(&true);
        let (busy, idle): (Vec<_>, Vec<_>) = (0..layout.len()).partition(is_busy);
        let live = self.is_live.iter().filter(|it| **it).count();
        ensure!(
            busy.len() <= live,
            "it acts on {} qubits, and the map's pairs have only {live}",
            busy.len()
        );
        for qubits in [busy, idle] {
            for &qubit in qubits
                .iter()
                .filter(|it| self.is_live[**it] || !is_busy(it))
            {
                layout[qubit] = layout[qubit].or_else(|| vacant.take(&key(qubit)));
            }
            for qubit in qubits {
                layout[qubit] = layout[qubit].or_else(|| vacant.pop_first());
            }
        }
        Ok(layout.into_iter().flatten().map(|it| it.1 as u32).collect())
    }
}
