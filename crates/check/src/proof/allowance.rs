//! The memory and the work that checking one proof may take. A few compressed bytes can spell any number
//! of valid steps, on angles of any length.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use regraft_circuit::Circuit;
use regraft_circuit::codec::Reader;

use super::ProofError;
use crate::error::TooMuchWork;

const FREE_BYTES: usize = 512 << 20;
const FREE_WORK: u64 = 1 << 30;
/// An item is a byte of the proof or a gate of the input.
const BYTES_AN_ITEM: usize = 1 << 10;
const WORK_AN_ITEM: u64 = 1 << 18;
/// Each item also pays for so many sums of all the input's angles. The angles of an honest proof are
/// made of those.
const SUMS_AN_ITEM: u64 = 16;
/// How much work a thread does before it tells the others.
const UNSETTLED_WORK: u64 = 1 << 20;

/// The memory that a proof of so many bytes may take, for an input of so many gates.
pub(super) fn allowed_bytes(proof_bytes: usize, input_gates: usize) -> usize {
    FREE_BYTES + BYTES_AN_ITEM * (proof_bytes + input_gates)
}

/// The memory that the angles of `circuit` take, which can be many times their encoding.
pub(super) fn angle_bytes(circuit: &Circuit) -> usize {
    circuit
        .gates
        .iter()
        .map(|it| it.op.angle.heap_bytes())
        .sum()
}

/// The [work](regraft_circuit::Angle::work) of going through the angles of `circuit` once.
pub(super) fn work_of(circuit: &Circuit) -> u64 {
    circuit.gates.iter().map(|it| it.op.angle.work()).sum()
}

/// Decodes a circuit, and takes the memory of each angle from `room` before it reads the next.
pub(super) fn decode_within(reader: &mut Reader, room: &mut usize) -> Result<Circuit, ProofError> {
    Circuit::decode_admitting(reader, |gate| {
        *room = (room.checked_sub(gate.op.angle.heap_bytes())).ok_or(ProofError::TooLarge)?;
        Ok(())
    })
}

/// The work that is left for all the threads that check one proof. Whether it lasts does not depend on
/// their timing.
pub(super) struct Budget(AtomicU64);

impl Budget {
    pub fn new(proof_bytes: usize, input: &Circuit) -> Self {
        let items = (proof_bytes + input.gates.len()) as u64;
        let each = (SUMS_AN_ITEM.saturating_mul(work_of(input))).saturating_add(WORK_AN_ITEM);
        Self(items.saturating_mul(each).saturating_add(FREE_WORK).into())
    }

    pub fn spend(&self, work: u64) -> Result<(), TooMuchWork> {
        if work > 0 {
            let spent = (self.0).fetch_update(Relaxed, Relaxed, |left| left.checked_sub(work));
            spent.map_err(|_| TooMuchWork)?;
        }
        Ok(())
    }

    pub fn meter(&self) -> Meter<'_> {
        Meter {
            budget: self,
            unsettled: 0,
        }
    }
}

/// Gathers one thread's small expenses.
pub(super) struct Meter<'a> {
    budget: &'a Budget,
    unsettled: u64,
}

impl Meter<'_> {
    #[inline]
    pub fn spend(&mut self, work: u64) -> Result<(), TooMuchWork> {
        self.unsettled += work;
        match self.unsettled < UNSETTLED_WORK {
            true => Ok(()),
            false => self.settle(),
        }
    }

    pub fn settle(&mut self) -> Result<(), TooMuchWork> {
        self.budget.spend(std::mem::take(&mut self.unsettled))
    }
}
