//! A circuit with qubits that are declared to be 0. What is placed, stored and searched is its reduced circuit, whose
//! diffs hold on every state. Only its proof and its report know of the assumption, so no carried diff rests on one.

use std::sync::Arc;

use anyhow::Context;
use regraft_check::{Zeros, reduce};
use regraft_circuit::Gates;
use regraft_zeros::{Found, find};

use crate::original::Original;

/// How a reduced circuit comes from its input.
pub struct Reduction {
    /// What the user gave.
    pub(crate) input: Box<Original>,
    /// What it rests on.
    pub zeros: Zeros,
    /// The part of a proof that leads from the one to the other. It has been checked.
    pub block: Arc<[u8]>,
}

impl Original {
    /// Its reduced circuit, with the same terms. That stands in for any result that is worse, so it is taken only if it
    /// is cheaper, and could itself be written as a result.
    pub(crate) fn reduced(self) -> anyhow::Result<Self> {
        if self.known_zeros == Default::default() {
            return Ok(self);
        }
        let (library, input) = (self.checker.library(), self.sliced_program());
        let Some(Found { block, held }) = find((library, &input), &self.known_zeros, &self.held)?
        else {
            return Ok(self);
        };
        let reduced = reduce(
            (library, &input),
            (&block, &self.known_zeros),
            self.is_huge(),
        )
        .context("the steps for --zero do not hold")?;
        let circuit = &reduced.program.circuit;
        let written = library.written_in_slices(circuit.to_sliced(), self.directions());
        if library.gate_set().cost_of(circuit) >= library.gate_set().cost_of(&input.circuit)
            || self.directions().first_against(&written).is_some()
            || self.objection_to(&written)?.is_some()
        {
            return Ok(self);
        }
        let mut own = Self::new(reduced.program, self.checker.clone(), self.coupling.clone());
        own.keep_directions_of(&self);
        (own.held, own.depth, own.is_on_a_map) = (held, self.depth.clone(), self.is_on_a_map);
        (own.has_default_depth, own.executed_depth) = (self.has_default_depth, self.executed_depth);
        self.put_away();
        own.reduction = Some(Reduction {
            input: Box::new(self),
            zeros: reduced.zeros,
            block: block.into(),
        });
        Ok(own)
    }

    /// How it comes from what the user gave, if that has been reduced.
    pub fn reduction(&self) -> Option<&Reduction> {
        self.unplaced().reduction.as_ref()
    }

    /// What its results rest on, if anything.
    pub fn zeros(&self) -> Option<Zeros> {
        self.reduction().map(|it| it.zeros.clone())
    }
}
