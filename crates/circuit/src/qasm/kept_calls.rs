//! The gate calls that stand in a circuit as fences, so that no cost of its gates has them.

use std::collections::BTreeSet;

use super::alike::defined_gate;
use super::fences::statement_at;
use super::frame::Frame;
use super::lower::Template;
use super::standard::STANDARD;
use super::words;
use crate::real::Real;
use crate::{Circuit, Cost, GateSet};

/// The name with which a `statement` begins, unless it assigns to that.
fn head(statement: &str) -> Option<&str> {
    words(statement).next().filter(|_| !statement.contains('='))
}

impl Frame {
    /// The names of the gates whose calls are fences. Another reading of the file may lower them.
    pub fn kept_calls(&self) -> BTreeSet<&str> {
        let own = BTreeSet::from_iter(
            self.texts
                .declarations
                .iter()
                .filter_map(|it| defined_gate(it)),
        );
        let heads = self.texts.statements.iter().filter_map(|it| head(it));
        (heads.filter(|it| own.contains(it) || STANDARD.get(it).is_some())).collect()
    }

    /// Whether some calls are fences only because one of the file's readers takes them for other gates.
    pub fn has_misread_calls(&self) -> bool {
        let mut heads = self.texts.statements.iter().filter_map(|it| head(it));
        heads.any(|it| self.manner.dialect.misreads(it))
    }

    /// What those cost in `circuit`. Each is one gate, with the two-qubit cost that it has in `gate_set`.
    pub fn cost_of_misread_calls(&self, circuit: &Circuit, gate_set: &GateSet) -> Cost {
        let cost = |statement: &String| {
            let name = head(statement).filter(|it| self.manner.dialect.misreads(it))?;
            let (gate, mut lowered) = (STANDARD.get(name)?, Template::new(false));
            let zeros = vec![Real::default(); gate.parameters];
            lowered.fill(gate_set, gate, &zeros).ok()?;
            let costs = lowered.gates.iter().map(|it| gate_set.cost(it.op.kind));
            Some(Cost::new(costs.sum::<Cost>().two_qubit, 1))
        };
        let costs = Vec::from_iter(self.texts.statements.iter().map(cost));
        (circuit
            .gates
            .iter()
            .filter_map(|it| *costs.get(statement_at(&it.op)?)?))
        .sum()
    }
}
