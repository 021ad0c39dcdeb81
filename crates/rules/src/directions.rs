//! The directions that a result must keep to, so that it runs wherever its input ran.
//!
//! A pair's direction is the first of these that it has:
//!
//! 1. the map's, unless the input has a gate against the map;
//! 2. that of the input's gates which have one, such as `cx`;
//! 3. the order in which its symmetric gates are written, such as `cz`;
//! 4. that of the gates in its fences.

use regraft_circuit::{Coupling, Directions, Gates};
use regraft_qasm::{Frame, Program, QasmError, WrittenDirections};

use crate::Library;

/// What a result is held to, on some pairs of qubits.
pub struct DirectedPairs {
    /// What `verify` requires: the map, with no directions if the input has any gate against them.
    pub required: Coupling,
    /// What a new result keeps to. It has the directions that are required, and those of the input.
    pub kept: Coupling,
}

impl Library {
    /// Gives `pairs` their directions for the file `source`, which has been `lowered` into these gates.
    pub fn direct(
        &self,
        pairs: &Coupling,
        source: &[u8],
        lowered: &Program<impl Gates>,
    ) -> Result<DirectedPairs, QasmError> {
        let gates = self.gate_set();
        let asymmetric = || gates.kinds().filter(|&kind| gates.is_asymmetric(kind));
        let can_turn = || self.reversals().next().is_some();
        // A swap in symmetric gates that no rule turns can only stay as it is lowered.
        let written = match self.hides_directions() || asymmetric().next().is_some() || can_turn() {
            true => WrittenDirections::read(source, gates)?,
            false => WrittenDirections::of_lowered(lowered),
        };
        let listed = pairs.directions();
        let required = match written.has_gate_against(listed) {
            true => pairs.undirected(),
            false => pairs.clone(),
        };
        let is_lowered_to = |&kind: &_| !self.is_lowered_for_search() || gates.name(kind) == "cx";
        // A `cz` that comes back as a `cx` gets a direction that it did not have.
        let turns_symmetric_gates = asymmetric().any(|kind| self.header.is_declared(kind))
            && !self.irreversible_kinds().iter().any(is_lowered_to);
        let first = if !turns_symmetric_gates {
            required.directions().clone()
        } else if written.has_directed_gate_against(listed) {
            written.of_directed_gates()
        } else {
            listed.clone().and(&written.of_directed_gates())
        };
        let kept = pairs.in_directions(&first.and(&written.of_all_gates()));
        Ok(DirectedPairs { required, kept })
    }

    /// The directions that a result must not have, given the pairs that are [`DirectedPairs::kept`] for a
    /// lowered input. The pairs of a stored job may leave out those that its lowered gates show.
    pub fn directions_on(
        &self,
        kept: &Coupling,
        circuit: &impl Gates,
        frame: &Frame,
    ) -> Directions {
        match self.hides_directions() {
            true => kept.directions().clone(),
            false => frame.directions_on(kept, circuit),
        }
    }

    /// Whether a definition turns a gate round, so that no lowered input shows its own directions.
    fn hides_directions(&self) -> bool {
        !self.is_lowered_for_search() && self.header.reverses_a_gate()
    }
}
