//! What a map's error rates mean for a circuit.

use std::sync::Arc;

use regraft_circuit::{Coupling, ErrorRates, Gates};
use regraft_qasm::Frame;

use crate::original::Original;

/// The search may turn to a new pair if that is at most so many times as bad as the mean of a circuit's gates.
const WORSE_FACTOR: f64 = 1.25;

impl Original {
    /// Those of its map.
    pub fn error_rates(&self) -> Option<&Arc<ErrorRates>> {
        self.coupling.as_ref()?.error_rates()
    }

    /// The chance that no two-qubit gate or measurement of a `result` in that `frame` fails, if its map tells.
    pub fn success_of(&self, result: &impl Gates, frame: &Frame) -> Option<f64> {
        let (rates, effects, qubits) = (self.error_rates()?, frame.effects(), frame.qubits());
        let mut loss = 0.0;
        frame.each_gate_as_it_runs(result, |gate, turns| {
            let [gates, readout] = rates.of_step(gate, &effects, qubits);
            loss += (gates + readout) * turns as f64;
        });
        Some((-loss).exp())
    }

    /// What it would lose by `rates` with so many `two_qubit` gates, on the pairs and qubits that it has.
    pub(crate) fn loss_with(&self, rates: &ErrorRates, two_qubit: i64) -> f64 {
        let (circuit, frame) = (self.sliced(), &self.frame);
        let [gates, readout] = rates.of_circuit(&circuit, &frame.effects(), frame.qubits());
        let own = self
            .checker
            .library()
            .gate_set()
            .cost_of(&circuit)
            .two_qubit;
        gates * two_qubit as f64 / own.max(1) as f64 + readout
    }

    /// The pairs that workers may use. They only count gates, so with a free layout they are kept off the bad pairs
    /// that placing has avoided.
    pub fn searched_pairs(&self) -> Option<Arc<Coupling>> {
        let Some(rates) = self.error_rates().filter(|_| self.is_layout_free) else {
            return self.coupling.clone();
        };
        let bar = WORSE_FACTOR * (self.loss_with(rates, 1) - self.loss_with(rates, 0));
        let used = Coupling::of_circuit(&self.sliced());
        let is_good = |a, b| used.allows(a, b) || rates.of_gate(a, b) <= bar;
        Some(self.coupling.as_ref()?.only(is_good).into())
    }
}
