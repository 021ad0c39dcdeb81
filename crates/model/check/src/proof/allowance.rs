//! The memory and the work that checking one proof may take. A few compressed bytes can spell any number
//! of valid steps, on angles of any length.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use hashbrown::HashSet;
use regraft_circuit::codec::Reader;
use regraft_circuit::real::Atom;
use regraft_circuit::{Angle, AngleSum, Circuit, Gates};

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
/// The most that those sums add. They would else grow with the square of the input.
const MAX_SUMS_WORK: u64 = 1 << 36;
/// The most work on the steps of a proof's lemmas.
pub(super) const LEMMA_WORK: u64 = 1 << 32;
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

/// The memory and the work that are left for all the threads that check one proof. Nothing is given back, so
/// whether they last does not depend on the threads' timing.
pub(super) struct Allowance {
    /// All of the memory. The angles of any one rewrite may take as much.
    pub all_bytes: usize,
    bytes: AtomicUsize,
    work: AtomicU64,
    /// The symbols and formulas of the input.
    atoms: HashSet<Atom>,
    /// What is left of `work` without the sums of the input's angles, for rewrites that have other atoms.
    foreign_work: AtomicU64,
}

impl Allowance {
    pub fn new(proof_bytes: usize, input: &impl Gates) -> Self {
        let all_bytes = allowed_bytes(proof_bytes, input.size());
        let items = (proof_bytes + input.size()) as u64;
        let (mut sum_work, mut atoms) = (0_u64, HashSet::new());
        input.each_gate(|gate| {
            sum_work += gate.op.angle.work();
            (gate.op.angle.atoms()).for_each(|it| _ = atoms.get_or_insert_with(it, Atom::clone));
        });
        let plain = FREE_WORK + WORK_AN_ITEM * items;
        let sums = sum_work.saturating_mul(SUMS_AN_ITEM * items);
        Self {
            all_bytes,
            bytes: all_bytes.into(),
            work: (plain + sums.min(MAX_SUMS_WORK)).into(),
            atoms,
            foreign_work: plain.into(),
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
        take(&self.work, work)
    }

    /// Adds `angle` to `sum`. Fractions that are short by themselves may have a sum of any length.
    pub fn add(&self, sum: &mut AngleSum, angle: &Angle) -> Result<(), TooMuchWork> {
        sum.add_paying(angle, |work| self.spend_work(work))
    }

    /// The total of such a `sum`.
    pub fn total(&self, sum: &AngleSum) -> Result<Angle, TooMuchWork> {
        self.spend_work(sum.work()).map(|()| sum.total())
    }

    /// Whether `circuit` has a symbol or a formula that the input lacks. No step makes a new one.
    pub fn is_foreign(&self, circuit: &Circuit) -> bool {
        let mut atoms = circuit.gates.iter().flat_map(|it| it.op.angle.atoms());
        atoms.any(|it| !self.atoms.contains(it))
    }

    /// For work on circuits that are [foreign](Self::is_foreign), or on others.
    pub fn meter(&self, is_foreign: bool) -> Meter<'_> {
        Meter {
            allowance: self,
            is_foreign,
            unsettled: 0,
        }
    }
}

fn take(left: &AtomicU64, work: u64) -> Result<(), TooMuchWork> {
    if work > 0 {
        let spent = left.try_update(Relaxed, Relaxed, |left| left.checked_sub(work));
        spent.map_err(|_| TooMuchWork)?;
    }
    Ok(())
}

/// Gathers one thread's small expenses.
pub(super) struct Meter<'a> {
    allowance: &'a Allowance,
    is_foreign: bool,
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
        let work = std::mem::take(&mut self.unsettled);
        take(
            &self.allowance.foreign_work,
            work * u64::from(self.is_foreign),
        )?;
        self.allowance.spend_work(work)
    }
}

#[cfg(test)]
mod tests {
    use regraft_circuit::{Gate, Kind, Op};

    use super::*;

    #[test]
    fn a_sum_of_fractions_is_paid_for_as_it_grows() {
        let allowance = Allowance::new(0, &Circuit::default());
        let [mut sum, mut other] = <[AngleSum; 2]>::default();
        let fraction = |at: u32| regraft_qasm::read_angle(&format!("1/{}", 2 * at + 1001)).unwrap();
        allowance.spend_work(FREE_WORK - 100_000).unwrap();
        assert_eq!(allowance.add(&mut sum, &fraction(0)), Ok(()));
        assert!((1..4000).any(|at| allowance.add(&mut sum, &fraction(at)).is_err()));
        (0..4000).for_each(|at| other.add(&fraction(at)));
        assert_eq!(allowance.total(&other), Err(TooMuchWork));
    }

    #[test]
    fn no_angles_of_an_input_add_more_than_their_cap() {
        let sum = Vec::from_iter((0..5000).map(|symbol| format!("t{symbol}"))).join("+");
        let op = Op::new(Kind(2), regraft_qasm::read_angle(&sum).unwrap());
        let allowance = Allowance::new(20_000, &Circuit::from_iter(vec![Gate::one(op, 0); 100]));
        assert_eq!(allowance.spend_work(MAX_SUMS_WORK), Ok(()));
        // Ten more seconds. With no cap, these angles would allow nine hours.
        assert_eq!(allowance.spend_work(10_000_000_000), Err(TooMuchWork));
    }
}
