//! Running a circuit on symbols: each wire holds an ESOP, and each rotation is a phase on one.
//!
//! A Hadamard *opens* its wire, which then holds a path variable. The next one *closes* it, if the
//! phases on that variable come to Clifford ones. The sum over the variable is then a flip of the wire.
//! If they do not, it may open the wire once more, for a flip of the path variable itself.

use regraft_circuit::Angle;
use rustc_hash::FxHashMap;

use super::cube::{Cube, Esop, MAX_WIRES, Wire, wires_in};
use super::witness::Witness;
use super::{Gate, HALF, QUARTER, is_clifford_t};

/// The most cubes that a wire may hold while only values are followed.
const MAX_CUBES: usize = 64;
/// The most path variables on one wire at a time, and the most that follow each other within one.
const MAX_NESTED: usize = 4;

/// Why a gate could not be run. The sum is then of no use on the wires concerned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stuck {
    /// These wires were opened for good.
    Open(u64),
    /// A limit is reached, or the witness has failed.
    Spent,
}

pub(super) type Run = Result<(), Stuck>;

/// A sum of cubes, and of the path variables of the wires in `paths`.
#[derive(Clone)]
pub(super) struct Value<S> {
    pub cubes: Esop,
    pub paths: u64,
    pub slot: S,
}

/// Each angle, by the cubes that it is a phase on. The constant is never among those.
pub(super) type Phases<S> = FxHashMap<Esop, (Angle, S)>;

/// What a wire was when it was opened.
#[derive(Clone)]
struct Suspended<S> {
    value: Value<S>,
    /// Those on the path variable that it had, if any.
    phases: Phases<S>,
    /// How often it has been opened again since.
    nested: usize,
}

#[derive(Clone)]
pub struct PathSum<W: Witness> {
    values: Vec<Value<W::Slot>>,
    /// By wire, outermost first.
    suspended: Vec<Vec<Suspended<W::Slot>>>,
    /// By wire, the phases on sums with its path variable. Last, those on sums with none.
    pub(super) phases: Vec<Phases<W::Slot>>,
    /// A factor of the product that each sum was last split by, since its like will be split again.
    pub(super) factors: FxHashMap<Esop, Esop>,
    /// Whether phases without a path variable are kept. The wires' values do not depend on them.
    keeps_phases: bool,
    /// The open wires whose path variable another wire may hold.
    leaked: u64,
    /// The wires whose last gate has opened them again.
    reopened: u64,
    /// How many more cubes may be handled.
    pub fuel: usize,
    pub(super) witness: W,
}

impl PathSum<()> {
    /// One that follows only the wires' values, on all the wires that there may be.
    pub fn of_values(fuel: usize) -> Self {
        Self {
            keeps_phases: false,
            ..Self::new((), [(); MAX_WIRES], fuel)
        }
    }
}

impl<W: Witness> PathSum<W> {
    /// With a slot for each wire.
    pub fn new(witness: W, slots: impl IntoIterator<Item = W::Slot>, fuel: usize) -> Self {
        let value = |(slot, wire)| Value {
            cubes: Esop::from_iter([Cube::of(wire)]),
            paths: 0,
            slot,
        };
        let values = Vec::from_iter(slots.into_iter().zip(0..).map(value));
        Self {
            suspended: Vec::from_iter(values.iter().map(|_| Vec::new())),
            phases: vec![Phases::default(); MAX_WIRES + 1],
            factors: FxHashMap::default(),
            values,
            keeps_phases: true,
            leaked: 0,
            reopened: 0,
            fuel,
            witness,
        }
    }

    pub fn wire_count(&self) -> Wire {
        self.values.len() as Wire
    }

    /// What a wire holds, unless that depends on a path.
    pub fn value(&self, wire: Wire) -> Option<&Esop> {
        let value = &self.values[usize::from(wire)];
        (value.paths == 0 && self.depth(wire) == 0).then_some(&value.cubes)
    }

    /// How many path variables the wire has.
    pub fn depth(&self, wire: Wire) -> usize {
        self.suspended[usize::from(wire)].len()
    }

    /// The phases that depend on no path, in a fixed order.
    pub fn terms(&self) -> Vec<(Esop, Angle)> {
        let terms = self.phases[MAX_WIRES].iter();
        let mut terms = Vec::from_iter(terms.map(|(sum, (angle, _))| (sum.clone(), angle.clone())));
        terms.sort_by(|one, other| one.0.cmp(&other.0));
        terms
    }

    pub(super) fn burn(&mut self, cubes: usize) -> Run {
        self.fuel = self.fuel.checked_sub(1 + cubes).ok_or(Stuck::Spent)?;
        Ok(())
    }

    pub fn run(&mut self, gate: &Gate) -> Run {
        let wire = gate.target();
        for wire in wires_in(self.reopened & gate.wires()) {
            self.reopened ^= 1 << wire;
            if !matches!(gate, Gate::H(_)) && !self.may_nest(wire) {
                return Err(Stuck::Open(1 << wire));
            }
        }
        let held = &mut self.values[usize::from(wire)];
        let mut value = Value {
            cubes: std::mem::take(&mut held.cubes),
            ..*held
        };
        let run = match *gate {
            Gate::X(_) => self.negate(&mut value, wire),
            Gate::Rz(_, ref angle) => self.rotate(&value, angle).map_err(|stuck| match stuck {
                Stuck::Open(paths) => Stuck::Open(paths & !(1 << wire)),
                Stuck::Spent => stuck,
            }),
            Gate::Cx(control, _) => {
                let control = self.values[usize::from(control)].clone();
                self.leaked |= control.paths;
                (self.add(&mut value, &control))
                    .and_then(|()| self.merge(&mut value, &control.cubes, wire))
            }
            Gate::H(_) if self.depth(wire) > 0 => self.close(&mut value, wire),
            Gate::H(_) => self.open(&mut value, wire),
        };
        let is_small = value.cubes.len() <= MAX_CUBES * if value.paths == 0 { 1 } else { 2 };
        self.values[usize::from(wire)] = value;
        run.and(
            (is_small || self.keeps_phases)
                .then_some(())
                .ok_or(Stuck::Spent),
        )
    }

    fn negate(&mut self, value: &mut Value<W::Slot>, wire: Wire) -> Run {
        self.witness.take(value.slot, None).ok_or(Stuck::Spent)?;
        value.cubes.add([Cube::ONE]);
        self.merge(value, &[Cube::ONE], wire)
    }

    /// Runs a CNOT from `control`.
    pub(super) fn add(&mut self, value: &mut Value<W::Slot>, control: &Value<W::Slot>) -> Run {
        self.burn(control.cubes.len())?;
        (self.witness.take(value.slot, Some(control.slot))).ok_or(Stuck::Spent)?;
        value.cubes.add(control.cubes.iter().copied());
        value.paths ^= control.paths;
        Ok(())
    }

    /// An open wire keeps its cubes apart, so that its phases show how they were made.
    fn merge(&mut self, value: &mut Value<W::Slot>, fresh: &[Cube], wire: Wire) -> Run {
        if value.paths != 0 {
            return Ok(());
        }
        let unfold = |cube, wire| self.witness.unfold(value.slot, cube, wire);
        (value.cubes.merge(fresh.to_vec(), 1 << wire, unfold)).ok_or(Stuck::Spent)
    }

    /// Runs a rotation.
    pub(super) fn rotate(&mut self, value: &Value<W::Slot>, angle: &Angle) -> Run {
        self.deposit(value, angle, false)
    }

    /// The same, on a value that is of no further use.
    pub(super) fn retire(&mut self, value: &Value<W::Slot>, angle: &Angle) -> Run {
        self.deposit(value, angle, true)
    }

    fn deposit(&mut self, value: &Value<W::Slot>, angle: &Angle, is_last: bool) -> Run {
        let table = match value.paths.count_ones() {
            0 if !self.keeps_phases => return Ok(()),
            0 | 1 => value.paths.trailing_zeros() as usize,
            _ => return Err(Stuck::Open(value.paths)),
        };
        self.burn(value.cubes.len())?;
        let (witness, phases) = (&mut self.witness, &mut self.phases[table]);
        if angle.is_zero() {
            return witness.drop_rotation(value.slot).ok_or(Stuck::Spent);
        }
        let is_negated = value.cubes.has(Cube::ONE);
        let (cubes, angle) = match is_negated {
            true => (value.cubes.plus(&[Cube::ONE]), -angle),
            false => (value.cubes.clone(), angle.clone()),
        };
        let mut deposit = || {
            let known = phases.remove(&cubes);
            if is_last && !is_negated && known.is_none() {
                phases.insert(cubes.clone(), (angle.clone(), value.slot));
                return witness.keep_rotation(value.slot);
            }
            let slot = witness.deposit(value.slot, known.as_ref().map(|known| known.1))?;
            match known.map_or_else(|| angle.clone(), |known| &known.0 + &angle) {
                sum if sum.is_zero() => witness.discard(slot)?,
                sum => _ = phases.insert(cubes.clone(), (sum, slot)),
            }
            if is_last {
                witness.discard(value.slot)
            } else {
                Some(())
            }
        };
        deposit().ok_or(Stuck::Spent)
    }

    fn open(&mut self, value: &mut Value<W::Slot>, wire: Wire) -> Run {
        if value.paths & !(1 << wire) != 0 {
            return Err(Stuck::Open(value.paths));
        }
        let opened = Value {
            cubes: Esop::default(),
            paths: 1 << wire,
            slot: self.witness.open(value.slot).ok_or(Stuck::Spent)?,
        };
        self.suspended[usize::from(wire)].push(Suspended {
            value: std::mem::replace(value, opened),
            phases: std::mem::take(&mut self.phases[usize::from(wire)]),
            nested: 0,
        });
        Ok(())
    }

    /// Whether a wire that has just been opened again may take a gate: if its phases were those of a
    /// half-built Toffoli. Two Hadamards in a row always pass.
    fn may_nest(&mut self, wire: Wire) -> bool {
        let stack = &mut self.suspended[usize::from(wire)];
        let depth = stack.len();
        let [.., outer, inner] = &mut stack[..] else {
            return true;
        };
        outer.nested += 1;
        let is_plain = inner.phases.values().all(|(angle, _)| is_clifford_t(angle));
        is_plain && depth.max(outer.nested) <= MAX_NESTED
    }

    fn close(&mut self, value: &mut Value<W::Slot>, wire: Wire) -> Run {
        let (own, table) = (1 << wire, usize::from(wire));
        if value.paths & !own != 0 {
            return Err(Stuck::Open(value.paths & !own));
        }
        let holders = || self.values.iter().filter(|other| other.paths & own != 0);
        let is_shared = self.leaked & own != 0 && holders().count() > 1;
        if value.paths != own || is_shared {
            return Err(Stuck::Open(own));
        }
        if !self.make_clifford(wire)? {
            self.reopened |= own;
            return self.open(value, wire);
        }
        self.leaked &= !own;
        let outer = self.suspended[table].pop().ok_or(Stuck::Spent)?;
        let mut closed = outer.value;
        let (mut quarters, mut flips) = (0, Esop::default());
        let mut phases = Vec::from_iter(std::mem::replace(&mut self.phases[table], outer.phases));
        phases.sort_by(|one, other| one.0.cmp(&other.0));
        for (cubes, (angle, slot)) in phases {
            let turns = angle.shadow() / QUARTER;
            (self.witness.lower(slot, value.slot, turns)).ok_or(Stuck::Spent)?;
            quarters += turns;
            if turns % 2 == 1 {
                flips.add(cubes.iter().copied());
            }
            if !cubes.is_empty() {
                self.retire(
                    &Value {
                        cubes,
                        paths: 0,
                        slot,
                    },
                    &angle,
                )?;
            }
        }
        closed.cubes.add(flips.iter().copied());
        let mut offset = std::mem::replace(value, closed);
        let is_negated = offset.cubes.has(Cube::ONE);
        offset.cubes.add(is_negated.then_some(Cube::ONE));
        offset.paths = 0;
        offset.slot = (self.witness.close(offset.slot, quarters % 4)).ok_or(Stuck::Spent)?;
        self.merge(value, &flips, wire)?;

        let [s, z] = [QUARTER, HALF].map(Angle::from_turns);
        match quarters % 4 {
            0 => {}
            2 => self.negate(value, wire)?,
            odd => {
                let back = s.times(-(odd as i64));
                self.rotate(value, &back)?;
                self.open(value, wire)?;
                self.rotate(value, &back)?;
            }
        }
        // What the wire held beside its path variable has become a CZ.
        if !offset.cubes.is_empty() {
            for angle in [s.clone(), -&s] {
                self.rotate(value, &angle)?;
                self.add(value, &offset)?;
            }
            self.retire(&offset, &s)?;
        }
        if is_negated {
            self.rotate(value, &z)?;
        }
        Ok(())
    }

    /// Shows that each wire holds its own variable.
    pub(super) fn restore(&mut self) -> Run {
        for wire in 0..self.wire_count() {
            let mut cubes = self.value(wire).ok_or(Stuck::Open(1 << wire))?.clone();
            let slot = self.values[usize::from(wire)].slot;
            while let Some((cube, wire)) = super::phases::negative_literal(cubes.iter().copied()) {
                self.burn(cubes.len())?;
                self.witness.unfold(slot, cube, wire).ok_or(Stuck::Spent)?;
                cubes.unfold(cube, wire);
            }
            (*cubes == [Cube::of(wire)])
                .then_some(())
                .ok_or(Stuck::Spent)?;
        }
        Ok(())
    }

    pub(super) fn slots(&self) -> Vec<W::Slot> {
        self.values.iter().map(|value| value.slot).collect()
    }
}
