//! A circuit whose layout is free. What is stored and searched is its placed circuit, which is routed
//! like any other. Only its proof and its report know of the input.

use std::sync::Arc;

use anyhow::ensure;
use regraft_check::{Draft, Layout, ProofError, layout_block, place};
use regraft_circuit::SlicedCircuit;
use regraft_qasm::Program;
use regraft_store::Wire;
use serde::{Deserialize, Serialize};

use crate::original::Original;

/// How a placed circuit comes from its input.
pub struct Placement {
    /// What the user gave, or its reduced circuit.
    pub input: Arc<Original>,
    /// Where the placed circuit has the qubits of that.
    pub layout: Layout,
    /// Whether it is an earlier job's.
    pub(crate) is_carried: bool,
    /// Whether its block has no step, and adds no swap.
    pub(crate) only_moves_qubits: bool,
    /// The part of a proof that leads from the one to the other. It has been checked.
    block: Arc<[u8]>,
}

impl Placement {
    /// Checks a proof's `block` of layout, and also returns the placed circuit.
    pub fn new(input: Arc<Original>, block: Vec<u8>) -> anyhow::Result<(Self, Program)> {
        let placed = place(&input.checker, &input.program(), &block)?;
        let placement = Self {
            input,
            layout: placed.layout,
            is_carried: false,
            only_moves_qubits: placed.steps == 0 && placed.moves == 0,
            block: block.into(),
        };
        Ok((placement, placed.program))
    }

    /// As [`Placement::new`], if the placed circuit is the `stored` one.
    pub fn leading_to(
        stored: &Original,
        input: Original,
        block: Vec<u8>,
    ) -> anyhow::Result<(Self, Program)> {
        let (placement, placed) = Self::new(input.into(), block)?;
        ensure!(
            placed.circuit == *stored.circuit() && placed.frame.matches(&stored.frame),
            "its stored layout does not lead to its stored circuit"
        );
        Ok((placement, placed))
    }
}

/// What placing has chosen for a circuit. With the input, that is all it takes to make the placed circuit again.
#[derive(Serialize, Deserialize)]
pub struct ChosenLayout {
    /// The part of a proof that leads to the circuit which is searched.
    pub(crate) block: Vec<u8>,
    /// The text and the block of its baseline, if that has a route of its own.
    pub(crate) own_route: Option<[Vec<u8>; 2]>,
}

impl Wire for ChosenLayout {}

impl ChosenLayout {
    /// The one that `proof` declares, if it has one.
    pub fn of_proof(proof: &[u8]) -> Result<Option<Self>, ProofError> {
        let own_route = None;
        Ok(layout_block(proof)?.map(|block| Self { block, own_route }))
    }
}

impl Original {
    /// What the user gave: itself, unless it has been reduced or placed.
    pub fn given(&self) -> &Original {
        (self.reduction()).map_or(self.unplaced(), |it| &it.input)
    }

    /// What its layout starts from: itself, unless it has been placed.
    pub fn unplaced(&self) -> &Original {
        self.placement.as_ref().map_or(self, |it| &*it.input)
    }

    /// Where its results have the qubits of that, if they may have moved.
    pub fn layout(&self) -> Option<Layout> {
        self.placement.as_ref().map(|it| it.layout.clone())
    }

    /// What [`Lowered::place_as`](crate::Lowered::place_as) makes it from, if it has been placed.
    pub fn chosen_layout(&self) -> anyhow::Result<Option<ChosenLayout>> {
        let own_route = match self.baseline.route() {
            Some(block) => (self.text().transpose()?).map(|it| [it.to_vec(), block.into()]),
            None => None,
        };
        let block = self.placement.as_ref().map(|it| it.block.to_vec());
        Ok(block.map(|block| ChosenLayout { block, own_route }))
    }

    /// Whether it has been placed as an earlier job placed it.
    pub fn has_carried_layout(&self) -> bool {
        self.placement.as_ref().is_some_and(|it| it.is_carried)
    }

    /// A copy of its gates and its frame.
    pub fn program(&self) -> Program {
        Program {
            frame: self.frame.clone(),
            circuit: Arc::unwrap_or_clone(self.circuit()),
        }
    }

    /// The same in a form that a [huge](Original::is_huge) one can afford.
    pub fn sliced_program(&self) -> Program<SlicedCircuit> {
        let (circuit, frame) = (self.sliced(), self.frame.clone());
        Program { circuit, frame }
    }

    /// The beginning of a proof about it.
    pub(crate) fn draft(&self) -> Draft {
        self.with_prelude(Draft::new(self.checker.library().clone(), self.root_id()))
    }

    /// A new `draft` with its blocks of zeros and of layout, if it has any.
    pub(crate) fn with_prelude(&self, mut draft: Draft) -> Draft {
        (self.reduction().iter()).for_each(|it| draft.set_zeros(&it.block));
        (self.placement.iter()).for_each(|it| draft.set_layout(&it.block));
        draft
    }
}
