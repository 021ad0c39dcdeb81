//! The memory and the work that checking one proof may take. A few compressed bytes can spell any number
//! of valid steps, on angles of any length.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use regraft_circuit::codec::Reader;
use regraft_circuit::{Circuit, Gates};

use super::ProofError;
use super::format::MAX_NUMBERED_GATES;
use crate::error::TooMuchWork;
use crate::replay::Replay;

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
/// Memory that is paid ahead, so that threads seldom meet.
const ADVANCE_BYTES: usize = 4096;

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
pub(super) fn work_of(circuit: &impl Gates) -> u64 {
    let mut work = 0;
    circuit.each_gate(|it| work += it.op.angle.work());
    work
}

/// Decodes a circuit, and takes the memory of each angle from `room` before it reads the next.
pub(super) fn decode_within(reader: &mut Reader, room: &mut usize) -> Result<Circuit, ProofError> {
    Circuit::decode_admitting(reader, |gate| {
        *room = (room.checked_sub(gate.op.angle.heap_bytes())).ok_or(ProofError::TooLarge)?;
        Ok(())
    })
}

/// The memory and the work that are left for all the threads that check one proof. Nothing is given back, so
/// whether they last does not depend on the threads' timing.
pub(super) struct Allowance {
    /// All of the memory. The angles of any one rewrite may take as much.
    pub all_bytes: usize,
    bytes: AtomicUsize,
    work: AtomicU64,
}

impl Allowance {
    pub fn new(proof_bytes: usize, input: &impl Gates) -> Self {
        let all_bytes = allowed_bytes(proof_bytes, input.size());
        let items = (proof_bytes + input.size()) as u64;
        let each = (SUMS_AN_ITEM.saturating_mul(work_of(input))).saturating_add(WORK_AN_ITEM);
        Self {
            all_bytes,
            bytes: all_bytes.into(),
            work: items.saturating_mul(each).saturating_add(FREE_WORK).into(),
        }
    }

    pub fn spend_bytes(&self, bytes: usize) -> Result<(), ProofError> {
        let spent = (self.bytes).try_update(Relaxed, Relaxed, |left| left.checked_sub(bytes));
        spent.map(drop).map_err(|_| ProofError::TooLarge)
    }

    /// Pays for what something that takes `bytes` has grown beyond `paid_bytes`.
    #[inline]
    pub fn spend_up_to(&self, bytes: usize, paid_bytes: &mut usize) -> Result<(), ProofError> {
        if bytes > *paid_bytes {
            self.spend_bytes(bytes + ADVANCE_BYTES - *paid_bytes)?;
            *paid_bytes = bytes + ADVANCE_BYTES;
        }
        Ok(())
    }

    /// The same for a `graph`.
    #[inline]
    pub fn spend_on(&self, graph: &Replay, paid_bytes: &mut usize) -> Result<(), ProofError> {
        match graph.numbered() > MAX_NUMBERED_GATES {
            true => Err(ProofError::TooLarge),
            false => self.spend_up_to(graph.memory_bytes(), paid_bytes),
        }
    }

    pub fn spend_work(&self, work: u64) -> Result<(), TooMuchWork> {
        if work > 0 {
            let spent = (self.work).try_update(Relaxed, Relaxed, |left| left.checked_sub(work));
            spent.map_err(|_| TooMuchWork)?;
        }
        Ok(())
    }

    pub fn meter(&self) -> Meter<'_> {
        Meter {
            allowance: self,
            unsettled: 0,
        }
    }
}

/// Gathers one thread's small expenses.
pub(super) struct Meter<'a> {
    allowance: &'a Allowance,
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
        self.allowance
            .spend_work(std::mem::take(&mut self.unsettled))
    }
}
