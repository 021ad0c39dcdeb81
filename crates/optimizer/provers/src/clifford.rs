//! The prover for Clifford gates and rotations about Pauli products.
//!
//! It moves through the old circuit and the new one together. The circuit in hand always has four
//! parts: the new gates so far, the stars of rotations that have been fetched early, the residual
//! Clifford, and the old gates that are still *ahead*. A gate that both circuits have costs no step
//! where the residual leaves its wires alone, so a proof's length follows how far the two differ.

mod fabric;
mod front;
mod grid;
mod idle_pair;
mod lemmas;
mod locals;
mod moves;
mod outline;
mod rebuild;
mod residual;
mod schedule;
pub mod scouted;
mod shortcuts;
mod shuffle;
mod sort;
mod spell;
mod spokes;
mod star;
mod tableau;
mod tip;

use regraft_circuit::Circuit;
use regraft_diff::Step;
use regraft_diff::graph::Node;

pub use self::fabric::{Cloth, End, Fabric, Unwritten};
pub use self::grid::Grid;
use self::idle_pair::IdlePairs;
pub use self::lemmas::{Cast, Lemma, NetworkRules};
pub use self::outline::{Entangler, Outline, Part};
pub use self::rebuild::Rebuild;
use self::schedule::{Task, schedule};
pub use self::sort::{Axis, Sort};
use super::Unproved;
use crate::sets::Sets;

/// At most `most_steps` steps that give `old` the outline `new`, and then merge rotations with
/// their neighbours if it `merges`.
pub fn prove(
    rules: &NetworkRules,
    old: &Circuit,
    new: &Outline,
    most_steps: usize,
    merges: bool,
) -> Result<Vec<Step>, Unproved> {
    let outline = Outline::of(rules.cast, old)?;
    let tasks = schedule([&outline, new])?;
    match write(rules, (old, &tasks), false, most_steps, merges) {
        // The old gates that joined two wires have cancelled before the new ones were due.
        Err(Unproved::Disjoint) => write(rules, (old, &tasks), true, most_steps, merges),
        proof => proof,
    }
}

/// Ends the circuit with idle pairs that join its wires as the `old` gates do, whatever becomes of those.
fn tie(fabric: &mut Fabric<'_>, old: &Circuit) -> Vec<[End; 2]> {
    let last = |wire| {
        let mut end = fabric.beside(fabric.start(wire), true);
        while fabric.sort(end) != Sort::Edge {
            end = fabric.beside(end, true);
        }
        end
    };
    let lasts = Vec::from_iter((0..fabric.wires()).map(last));
    let (mut joined, mut pairs) = (Sets::new(lasts.len()), IdlePairs::default());
    let cnots = old.gates.iter().rev().filter(|gate| gate.arity() == 2);
    let links = cnots.filter(|gate| joined.connect(gate.wires));
    let ends = links.map(|gate| gate.wires.map(|wire| lasts[wire as usize]));
    let ties = Vec::from_iter(ends.filter_map(|ends| pairs.make_before(fabric, ends)));
    (ties.iter().flatten()).for_each(|&cnot| fabric.set_ahead(cnot, true));
    ties
}

/// The steps of the `tasks`. If it `is_tied`, no two wires come apart on the way.
fn write(
    rules: &NetworkRules,
    (old, tasks): (&Circuit, &[Task]),
    is_tied: bool,
    most_steps: usize,
    merges: bool,
) -> Result<Vec<Step>, Unproved> {
    let sorts = outline::sorts(rules.cast, old)?;
    let gates = (sorts.iter().zip(&old.gates).zip(0..))
        .map(|((&sort, gate), at)| (sort, gate.wires, Node(at)));
    let (mut cloth, firsts) = Cloth::new(old.wires as usize, gates);
    let parts = firsts
        .into_iter()
        .zip(sorts)
        .filter(|gate| !gate.1.is_local());
    let mut fabric = Fabric::new(rules, &mut cloth);
    let ties = is_tied.then(|| tie(&mut fabric, old));
    let mut proof = CliffordProof {
        rebuild: Rebuild::new(&fabric),
        ahead: parts.map(|(first, _)| Some(first)).collect(),
    };
    for &task in tasks {
        proof.perform(&mut fabric, task)?;
        (fabric.steps() <= most_steps)
            .then_some(())
            .ok_or(Unproved::TooLong)?;
    }
    proof
        .rebuild
        .is_done()
        .then_some(())
        .ok_or(Unproved::Differs)?;
    (ties.into_iter().flatten()).for_each(|tie| Rebuild::cancel(&mut fabric, tie));
    fabric.spell(merges);
    let steps = cloth.into_steps(old.gates.len() as u32)?;
    (steps.len() <= most_steps)
        .then_some(steps)
        .ok_or(Unproved::TooLong)
}

struct CliffordProof {
    rebuild: Rebuild,
    /// The parts of the old outline, until they are fetched.
    ahead: Vec<Option<End>>,
}

impl CliffordProof {
    fn perform(&mut self, fabric: &mut Fabric<'_>, task: Task) -> Result<(), Unproved> {
        match task {
            Task::Fetch(_) | Task::Pull(_) => self.fetch(fabric, task)?,
            Task::Rotate(part) => self.rebuild.rotate(fabric, part).ok_or(Unproved::Differs)?,
            Task::Make(entangler) => self.make(fabric, entangler)?,
            Task::Keep(part, entangler) => {
                let gate = self.ahead[part].take();
                if !gate.is_some_and(|gate| self.rebuild.keep(fabric, gate, entangler)) {
                    self.make(fabric, entangler)?;
                }
            }
        }
        Ok(())
    }

    /// Takes in the old gate that the task needs, unless that has been done.
    fn fetch(&mut self, fabric: &mut Fabric<'_>, task: Task) -> Result<(), Unproved> {
        let Some((part, gate)) = task
            .fetched()
            .and_then(|part| Some((part, self.ahead[part].take()?)))
        else {
            return Ok(());
        };
        if let Task::Pull(_) = task {
            let earlier = self.ahead[..part].iter_mut().rev().flatten();
            return self
                .rebuild
                .pull(fabric, gate, part, earlier)
                .ok_or(Unproved::Differs);
        }
        self.rebuild.fetch(fabric, gate, part);
        Ok(())
    }

    fn make(&mut self, fabric: &mut Fabric<'_>, entangler: Entangler) -> Result<(), Unproved> {
        (self.rebuild.make(fabric, entangler)).ok_or(Unproved::Disjoint)
    }
}
