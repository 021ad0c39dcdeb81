//! A circuit whose layout is free. What is stored and searched is its placed circuit, which is routed
//! like any other. Only its proof and its report know of the input.

use std::sync::Arc;

use regraft_check::{Draft, Layout, place};
use regraft_qasm::Program;

use crate::original::Original;

/// How a placed circuit comes from its input.
pub struct Placement {
    /// What the user gave.
    pub input: Arc<Original>,
    /// Where the placed circuit has the qubits of that.
    pub layout: Layout,
    /// Whether it is an earlier job's.
    pub(crate) is_carried: bool,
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
            block: block.into(),
        };
        Ok((placement, placed.program))
    }

    pub(crate) fn block(&self) -> &[u8] {
        &self.block
    }
}

impl Original {
    /// What the user gave: itself, unless it has been placed.
    pub fn given(&self) -> &Original {
        self.placement.as_ref().map_or(self, |it| &*it.input)
    }

    /// Where its results have the qubits of that, if they may have moved.
    pub fn layout(&self) -> Option<Layout> {
        self.placement.as_ref().map(|it| it.layout.clone())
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

    /// The beginning of a proof about it.
    pub(crate) fn draft(&self) -> Draft {
        let mut draft = Draft::new(self.checker.library().clone(), self.root_id());
        (self.placement.iter()).for_each(|it| draft.set_layout(&it.block));
        draft
    }
}
