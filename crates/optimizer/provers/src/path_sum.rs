//! The path-sum prover: circuits that permute basis states and give them phases, however they are built.
//!
//! It runs the old circuit [on symbols](sum), puts the new one and its inverse after it, and runs the
//! inverse too. If all that it has gathered then [cancels](phases), the new circuit is what is left.
//! A planner does the same with no [witness], to read a region and to try a plan. The proof keeps its
//! symbols in [cells], which are cycles of the graph. `journal/path-sums.md` has the reasons.

mod cells;
pub mod cube;
mod links;
mod phases;
mod products;
mod sum;
mod witness;

use regraft_circuit::Angle;
use rustc_hash::FxHashMap;

use self::cells::{Cells, Source};
use self::cube::{Cube, Wire, wires_in};
pub use self::phases::Expansion;
pub use self::sum::{PathSum, Stuck};
use self::witness::Witness;
use super::toffoli::net::Net;

pub const EIGHTH: u64 = 1 << 61;
pub const QUARTER: u64 = 2 * EIGHTH;
pub const HALF: u64 = 2 * QUARTER;

/// The least angle that a lemma makes from nothing.
const GRAIN: u64 = HALF >> 12;

/// A gate on the wires of a region.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Gate {
    H(Wire),
    X(Wire),
    Rz(Wire, Angle),
    Cx(Wire, Wire),
}

impl Gate {
    pub fn target(&self) -> Wire {
        let (Gate::H(wire) | Gate::X(wire) | Gate::Rz(wire, _) | Gate::Cx(_, wire)) = *self;
        wire
    }

    pub fn wires(&self) -> u64 {
        match *self {
            Gate::Cx(control, target) => 1 << control | 1 << target,
            _ => 1 << self.target(),
        }
    }

    pub fn inverse(&self) -> Gate {
        match self {
            Gate::Rz(wire, angle) => Gate::Rz(*wire, -angle),
            _ => self.clone(),
        }
    }
}

/// Whether a rotation by it is a power of T.
pub fn is_clifford_t(angle: &Angle) -> bool {
    angle.as_turns().is_some_and(|turns| turns % EIGHTH == 0)
}

fn grains(angle: &Angle) -> Option<u64> {
    (angle.as_turns()).and_then(|turns| (turns % GRAIN == 0).then_some(turns / GRAIN))
}

/// The angles that a new circuit may have, since no rule divides one. Each is a multiple of π/4096, or an
/// angle of the path sum, doubled so many times.
pub struct Bank(FxHashMap<Angle, (Angle, u8)>);

impl Bank {
    pub fn of<W: Witness>(sum: &PathSum<W>) -> Self {
        let mut bank = FxHashMap::default();
        let mut level =
            Vec::from_iter(sum.terms().into_iter().map(|term| (term.1.clone(), term.1)));
        for doublings in 0..sum.wire_count() {
            level.retain(|(angle, _)| grains(angle).is_none() && !bank.contains_key(angle));
            for (angle, source) in &mut level {
                bank.extend(
                    [-&*angle, angle.clone()].map(|key| (key, (source.clone(), doublings))),
                );
                *angle = angle.times(2);
            }
        }
        Self(bank)
    }

    fn get(&self, angle: &Angle) -> Option<&(Angle, u8)> {
        self.0.get(angle)
    }

    pub fn has(&self, angle: &Angle) -> bool {
        grains(angle).is_some() || self.0.contains_key(angle)
    }
}

/// Two circuits on the same wires, which the old one connects.
pub struct Claim<'a> {
    pub wires: usize,
    pub old: &'a [Gate],
    /// What is done before the new circuit takes its angles.
    pub expansion: Expansion,
    pub new: &'a [Gate],
}

impl<W: Witness> PathSum<W> {
    pub fn run_all(&mut self, gates: &[Gate]) -> Result<(), Stuck> {
        gates.iter().try_for_each(|gate| self.run(gate))
    }

    /// Runs the inverse of `gates`, and shows that nothing is left but the global phase that it returns.
    fn undo(&mut self, gates: &[Gate]) -> Option<Option<(Angle, W::Slot)>> {
        (gates
            .iter()
            .rev()
            .try_for_each(|gate| self.run(&gate.inverse())))
        .ok()?;
        self.restore().and_then(|()| self.vanish()).ok()
    }
}

impl PathSum<()> {
    /// Whether `gates` can be proved equal to what has been run.
    pub fn admits(mut self, gates: &[Gate]) -> bool {
        let bank = Bank::of(&self);
        let is_made = |gate: &Gate| !matches!(gate, Gate::Rz(_, angle) if !bank.has(angle));
        gates.iter().all(is_made) && self.undo(gates).is_some()
    }
}

/// Rewrites a net of just the old gates into the new ones. It gives up after about `most_steps`.
pub fn prove(net: &mut Net, claim: &Claim<'_>, most_steps: usize) -> Option<()> {
    let mut cells = Cells::new(net, most_steps);
    let (slots, parked) = cells.set_up(claim.old, claim.wires)?;
    let mut sum = PathSum::new(cells, slots, usize::MAX);
    sum.run_all(claim.old).ok()?;
    sum.expand(claim.expansion).ok()?;
    let (slots, bank) = (sum.slots(), Bank::of(&sum));
    sum.witness.insert(&slots, claim.new, &bank)?;
    let global = sum.undo(claim.new)?;
    let (slots, mut cells) = (sum.slots(), sum.witness);
    cells.collect_garbage(true)?;
    if let Some((angle, cell)) = global {
        cells.drop_global_phase(cell, &angle)?;
    }
    for cell in slots {
        let read = cells.find(cell, Source::Copy(cells[cell].previous))?;
        cells.net.cancel(cells[cell].entry, read)?;
    }
    (parked.iter()).try_for_each(|pair| cells.net.rewrite("cancel_cx", pair, &[]))
}
