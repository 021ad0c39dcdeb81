//! How a file lies on the pairs of a device, with its kept statements.

use std::sync::Arc;

use regraft_circuit::{Coupling, Directions, Gates};

use super::{Frame, Program};

/// Why the kept statements of a file cannot be said to lie on a map.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum OffMap {
    /// They have a gate on this pair.
    #[error("qubits {0} and {1} share a gate in a kept statement, but are not coupled")]
    Pair(u32, u32),
    /// They have a gate whose pairs the file does not say.
    #[error(
        "it is not known whether a kept statement lies on the map: one has a gate on qubits that \
         are chosen when it runs, a wide gate that cannot be opened, or pulses"
    )]
    Unknown,
}

impl Frame {
    /// Checks the two-qubit gates in its conditions, loops, boxes, subroutines and other fences
    /// against `map`.
    pub fn check_fences(&self, map: &Coupling) -> Result<(), OffMap> {
        let pairs = self.pairs_in_fences();
        match pairs.known.iter().find(|&&(a, b)| !map.allows(a, b)) {
            Some(&(a, b)) => Err(OffMap::Pair(a.min(b), a.max(b))),
            None if pairs.has_unknown => Err(OffMap::Unknown),
            None => Ok(()),
        }
    }

    /// What a result for its `circuit` must keep to on `map`. A pair's direction is that of the map,
    /// or else of the circuit's gates, or else of the gates in the fences.
    pub fn directions_on(&self, map: &Coupling, circuit: &impl Gates) -> Directions {
        let in_fences = self.pairs_in_fences().known.iter().map(|&(a, b)| [a, b]);
        map.directions()
            .clone()
            .and(&Directions::with_fences(circuit, in_fences))
    }

    /// Each order of two [formal wires](Self::formal_wires) that some call runs against `directions`, with the qubits
    /// that it runs on there.
    pub fn called_against(&self, directions: &Directions) -> impl Iterator<Item = [[u32; 2]; 2]> {
        let both_ways = |pairs: [[u32; 2]; 2]| [pairs, pairs.map(|[a, b]| [b, a])];
        (self.placements().flat_map(both_ways)).filter(|it| directions.lacks(it[1]))
    }

    /// A pair that its fences run against `directions`, and never with them, as a swap does.
    pub fn first_kept_only_against(&self, directions: &Directions) -> Option<[u32; 2]> {
        let known = &self.pairs_in_fences().known;
        let mut pairs = known.iter().map(|&(a, b)| [a, b]);
        pairs.find(|&[a, b]| directions.lacks([a, b]) && !known.contains(&(b, a)))
    }

    /// The qubits of a gate against `directions` that its fences run, and those of its `input` do not.
    pub fn first_new_against(&self, directions: &Directions, input: &Frame) -> Option<[u32; 2]> {
        let new = (self.pairs_in_fences().known).difference(&input.pairs_in_fences().known);
        new.map(|&(a, b)| [a, b])
            .find(|&pair| directions.lacks(pair))
    }
}

impl<G: Gates> Program<G> {
    /// What a device's `map` allows on its wires. The qubits of a subroutine keep the pairs that they have, since each
    /// call puts them elsewhere. No error rates apply to them, so such a file gets none.
    pub fn pairs_on(&self, map: &Arc<Coupling>) -> Arc<Coupling> {
        let formals = self.frame.formal_wires();
        if formals.is_empty() {
            return map.clone();
        }
        let mut own = Coupling::of_circuit(&self.circuit).pairs();
        own.retain(|(a, _)| formals.contains(a));
        let map = map.renumbered(|it| (!formals.contains(&it)).then_some(it));
        let pairs = Coupling::from_iter(map.pairs().into_iter().chain(own));
        Arc::new(pairs.in_directions(map.directions()))
    }

    /// Its pairs, if it names hardware qubits or [may have been routed](Coupling::if_routed).
    pub fn coupling_if_routed(&self) -> Option<Coupling> {
        let has_wide_gate = self.frame.findings.has_wide_gate;
        match self.frame.has_hardware_qubits() {
            true => Some(Coupling::of_circuit(&self.circuit)),
            // The pairs that are left beside such gates may well look like a device's.
            false if has_wide_gate && !self.frame.kept_gates().is_empty() => None,
            false => Coupling::if_routed(&self.circuit, has_wide_gate),
        }
    }
}
