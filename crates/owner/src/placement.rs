//! A circuit whose layout is free. What is stored and searched is its placed circuit, which is routed
//! like any other. Only its proof and its report know of the input.

use std::sync::Arc;

use anyhow::ensure;
use regraft_check::{Checker, Draft, Layout, place};
use regraft_circuit::codec::{Reader, put_bytes};
use regraft_circuit::{Circuit, Coupling, Program};

use crate::original::Original;
use crate::stored_frame::StoredFrame;

/// How a placed circuit comes from its input.
pub struct Placement {
    /// What the user gave.
    pub input: Arc<Original>,
    /// Where the placed circuit has the qubits of that.
    pub layout: Layout,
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
            block: block.into(),
        };
        Ok((placement, placed.program))
    }

    pub(crate) fn encoded(&self) -> Vec<u8> {
        let mut out = Vec::new();
        put_bytes(&mut out, &self.block);
        put_bytes(&mut out, &StoredFrame::encode(&self.input));
        self.input.circuit().encode(&mut out);
        (self.input.coupling.iter()).for_each(|it| it.encode(&mut out));
        out
    }

    /// Reads [`StoredFrame::placement`]: what the user gave, and the block that places it.
    pub fn decode(bytes: &[u8], checker: Arc<Checker>) -> anyhow::Result<(Original, Vec<u8>)> {
        let mut reader = Reader::new(bytes);
        let block = reader.bytes()?.to_vec();
        let StoredFrame {
            baseline, frame, ..
        } = StoredFrame::decode(reader.bytes()?)?;
        let circuit = Circuit::decode(&mut reader)?;
        let coupling = (!reader.is_empty()).then(|| Coupling::decode(&mut reader).map(Arc::new));
        let mut input = Original::new(Program { circuit, frame }, checker, coupling.transpose()?);
        input.baseline = baseline;
        reader.finish()?;
        Ok((input, block))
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

impl Original {
    /// What the user gave: itself, unless it has been placed.
    pub fn given(&self) -> &Original {
        self.placement.as_ref().map_or(self, |it| &*it.input)
    }

    /// Where its results have the qubits of that, if they may have moved.
    pub fn layout(&self) -> Option<Layout> {
        self.placement.as_ref().map(|it| it.layout.clone())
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
        self.with_layout(Draft::new(self.checker.library().clone(), self.root_id()))
    }

    /// A new `draft` with its block of layout, if it has one.
    pub(crate) fn with_layout(&self, mut draft: Draft) -> Draft {
        (self.placement.iter()).for_each(|it| draft.set_layout(&it.block));
        draft
    }
}
