//! The last check of a result. Whoever writes one, or takes one from a cluster, holds it to its device here, as
//! its file reads.

use std::sync::Arc;

use anyhow::{Context, ensure};
use regraft_check::{ProofError, unlisted_qubits};
use regraft_circuit::{Coupling, Directions, Gate, Gates};
use regraft_qasm::{Era, Program, kept_blocks};

use crate::original::Original;

/// The gates that a result is written in.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Form {
    /// The library's.
    Lowered,
    /// Its input's own. Each runs wherever it ran, and takes as long, whichever way it is lowered.
    AsWritten,
}

impl Original {
    /// Fails unless `result` keeps to its pairs, their directions, the live qubits and the bound on depth.
    pub fn check_device(&self, result: &Program<impl Gates>, form: Form) -> anyhow::Result<()> {
        (self.check_sites(result, form))
            .context("its result would not run on its device, and is not written")?;
        ensure!(
            form == Form::AsWritten || self.allows_depth(|| result.circuit.depths()[1]),
            "its result is deeper than --max-depth allows, and is not written"
        );
        Ok(())
    }

    /// Fails if the `text` of a result has changed what must stay as written. Only a job of 0.4.0 can.
    pub fn check_sealed(&self, text: &[u8]) -> anyhow::Result<()> {
        if let Some(sealed) = self
            .given()
            .sealed
            .as_ref()
            .filter(|_| self.placement.is_none())
        {
            ensure!(
                kept_blocks(text, Era::Current)? == *sealed,
                "its job began under release 0.4.0, and has changed a box or a subroutine that must \
                 stay as written, so its result is not written; submit it again"
            );
        }
        Ok(())
    }

    /// Whether a `result` of some other run has the gates that this one holds.
    pub fn has_its_held_gates_in(&self, result: &impl Gates) -> bool {
        let (input, gates) = (self.sliced(), self.checker.library().gate_set());
        self.held.is_empty() || (self.held.entangling(&input, gates)).are_kept_in(result, &input)
    }

    fn check_sites(&self, result: &Program<impl Gates>, form: Form) -> Result<(), ProofError> {
        let Some(pairs) = &self.coupling else {
            return Ok(());
        };
        let mut used = Coupling::of_circuit(&result.circuit).pairs().into_iter();
        if let Some((a, b)) = used.find(|&(a, b)| !pairs.allows(a, b)) {
            return Err(ProofError::Coupling(a, b));
        }
        let directions = self.directions();
        // No gate of a file that has been routed has run where it now is.
        let in_gates = match form == Form::Lowered || self.baseline.is_routed() {
            true => directions.first_against(&result.circuit),
            false => None,
        };
        let in_fences = || result.frame.first_new_against(directions, &self.frame);
        if let Some([a, b]) = in_gates.or_else(in_fences) {
            return Err(ProofError::Direction(a, b));
        }
        // Only a layout moves a qubit.
        if self.placement.is_some()
            && let unlisted = unlisted_qubits(result, pairs)
            && !unlisted.is_empty()
            && let given = unlisted_qubits(&self.given().sliced_program(), pairs)
            && let Some(&qubit) = unlisted.difference(&given).next()
        {
            return Err(ProofError::UnlistedQubit(qubit));
        }
        Ok(())
    }

    /// See [`Program::pairs_on`].
    pub(crate) fn pairs_on(&self, map: &Arc<Coupling>) -> Arc<Coupling> {
        match self.frame.formal_wires().is_empty() {
            true => map.clone(),
            false => self.sliced_program().pairs_on(map),
        }
    }

    /// Whether an input on the pairs of `map` also keeps to its directions. If not, it may lie there by
    /// chance, and a placement that is just as cheap is better.
    pub fn suits(&self, map: &Coupling) -> bool {
        map.directions().clone().and(self.directions()) == *self.directions()
    }

    /// What the user of the circuit `name` must be told if it keeps its layout, and does not [suit](Self::suits) `map`.
    pub fn warning_on(&self, map: &Coupling, name: &str) -> Option<String> {
        if !self.suits(map) {
            return Some(format!(
                "the map is taken to have no directions for {name}, which has a gate against the listed \
                 order. For a one-way device give --layout free, which turns such gates; for any \
                 other list each pair in both orders"
            ));
        }
        let [a, b] = self.first_unturned(map.directions())?;
        Some(format!(
            "a subroutine or a condition of {name} has a gate from qubit {a} to {b}, against the map's \
             order, and its result may have that too. For a one-way device turn it round in the input; \
             for any other list each pair in both orders"
        ))
    }

    /// The qubits of a gate against `directions` that a subroutine or a kept statement has, and that a result may keep.
    fn first_unturned(&self, directions: &Directions) -> Option<[u32; 2]> {
        let mut calls = Vec::from_iter(self.frame.called_against(directions));
        calls.retain(|it| !self.directions().lacks(it[0]));
        let called_on = |gate: &Gate| {
            let is_a_pair = gate.op.kind.is_gate() && gate.arity() == 2;
            (calls.iter().find(|it| is_a_pair && it[0] == gate.wires)).map(|it| it[1])
        };
        let in_a_body = (!calls.is_empty()).then(|| self.sliced().find_gate(called_on));
        (in_a_body.flatten()).or_else(|| self.frame.first_kept_only_against(directions))
    }

    /// For an input that goes against the directions of `map`, but whose results must keep to them. So it
    /// cannot stand in for one as it is written.
    pub fn turned_to(self, map: &Arc<Coupling>) -> Self {
        let mut turned = Self::new(self.sliced_program(), self.checker, Some(map.clone()));
        (turned.is_layout_free, turned.is_on_a_map) = (true, self.is_on_a_map);
        (turned.held, turned.source, turned.depth) = (self.held, self.source, self.depth);
        turned.has_default_depth = self.has_default_depth;
        (turned.executed_depth, turned.sealed) = (self.executed_depth, self.sealed);
        (turned.known_zeros, turned.reduction) = (self.known_zeros, self.reduction);
        turned
    }
}

#[cfg(test)]
mod tests;
