//! The gate calls that stand in a circuit as fences, so that no cost of its gates has them.

use std::collections::BTreeSet;

use regraft_circuit::fence::statement_at;
use regraft_circuit::real::Real;
use regraft_circuit::{Cost, Gates};

use super::Frame;
use crate::alike::defined_gate;
use crate::basis::Basis;
use crate::standard::STANDARD;
use crate::template::Template;
use crate::words::words;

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

    /// Whether the maker's own include says what those calls mean, so that they are lowered rightly in
    /// [`Era::Second`](crate::Era::Second).
    pub fn can_lower_misread_calls(&self) -> bool {
        self.manner.dialect.is_quantinuums() && self.has_misread_calls()
    }

    /// What those cost in `circuit`. Each is one gate, with the two-qubit cost that it has in `gate_set`.
    pub fn cost_of_misread_calls(&self, circuit: &impl Gates, gate_set: &Basis) -> Cost {
        let cost = |statement: &String| {
            let name = head(statement).filter(|it| self.manner.dialect.misreads(it))?;
            let (gate, mut lowered) = (STANDARD.get(name)?, Template::new(false));
            let zeros = vec![Real::default(); gate.parameters];
            lowered.fill(gate_set, gate, &zeros).ok()?;
            let costs = lowered.gates.iter().map(|it| gate_set.cost(it.op.kind));
            Some(Cost::new(costs.sum::<Cost>().two_qubit, 1))
        };
        let costs = Vec::from_iter(self.texts.statements.iter().map(cost));
        let mut sum = Cost::ZERO;
        circuit.each_gate(|gate| {
            sum += statement_at(&gate.op)
                .and_then(|it| *costs.get(it)?)
                .unwrap_or_default();
        });
        sum
    }
}
