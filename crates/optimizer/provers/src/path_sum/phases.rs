//! Rewriting phases on sums as phases on single cubes, until they cancel or are Clifford ones.
//!
//! One identity does it all. For any `y`, with `+` between bits as the exclusive sum,
//! `t[y + a + b] = t[y] + t[y + a] + t[y + b] - 2t[y + ab]`. It never divides an angle.

use regraft_circuit::Angle;
use rustc_hash::FxHashMap;

use super::cube::{Cube, Esop, MAX_WIRES, Wire, wires_in};
use super::sum::{PathSum, Run, Stuck, Value};
use super::witness::Witness;
use super::{HALF, QUARTER, is_clifford_t};

/// With more phases than this, on a path variable or on none, they are not searched for a sum's parts.
const MAX_SEARCHED: [usize; 2] = [12, 2000];
/// The most of those that are tried in pairs.
const MAX_PAIRED: usize = 12;
/// Inputs at which a path variable's phases are added up before any is split.
const PROBES: [u64; 3] = [0, u64::MAX, 0x9e37_79b9_7f4a_7c15];

/// Which phases are taken apart into phases on single cubes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Expansion {
    /// The powers of T, most of which belong to Toffolis and cancel.
    Coarse,
    /// Those, and into cubes with no negated literal, so that all cancel that can.
    Plain,
    All,
}

fn is_clifford(angle: &Angle) -> bool {
    angle.as_turns().is_some_and(|turns| turns % QUARTER == 0)
}

/// How often it can be doubled before it is nothing. Finer phases are split first, since they make
/// coarser ones.
fn fineness(angle: &Angle) -> u32 {
    (angle.as_turns()).map_or(u32::MAX, |turns| u64::BITS - turns.trailing_zeros())
}

/// A cube, and a wire that it negates: if possible, one that another cube does not negate.
pub(super) fn negative_literal(cubes: impl Iterator<Item = Cube> + Clone) -> Option<(Cube, Wire)> {
    let [plain, negated] = cubes.clone().fold([0; 2], |[plain, negated], cube| {
        [plain | cube.wires & !cube.negated, negated | cube.negated]
    });
    let wire = wires_in(plain & negated).chain(wires_in(negated)).next()?;
    let negating = cubes.filter(|cube| cube.negated >> wire & 1 == 1);
    Some((negating.max()?, wire))
}

impl<W: Witness> PathSum<W> {
    /// Makes all phases on the path variable of `wire` Clifford ones, if they add up to such.
    pub(super) fn make_clifford(&mut self, wire: Wire) -> Result<bool, Stuck> {
        let table = usize::from(wire);
        let is_plausible = |point| {
            let signed = |(sum, (angle, _)): (&Esop, &(Angle, _))| match sum.holds_at(point) {
                true => angle.shadow().wrapping_neg(),
                false => angle.shadow(),
            };
            let sum = self.phases[table]
                .iter()
                .map(signed)
                .fold(0, u64::wrapping_add);
            // The shadows of thirds and the like do not add up exactly.
            sum % QUARTER == 0
        };
        Ok(PROBES.into_iter().all(is_plausible)
            && self.cancel(table, |angle| !is_clifford(angle))?)
    }

    /// Rewrites the phases that depend on no path.
    pub fn expand(&mut self, expansion: Expansion) -> Run {
        self.expand_in(MAX_WIRES, is_clifford_t)?;
        match expansion {
            Expansion::Coarse => Ok(()),
            Expansion::Plain => self.cancel(MAX_WIRES, is_clifford_t).map(drop),
            Expansion::All => self.expand_in(MAX_WIRES, |_| true),
        }
    }

    /// Shows that all phases cancel, and returns the slot of the global phase if one is left.
    pub(super) fn vanish(&mut self) -> Result<Option<(Angle, W::Slot)>, Stuck> {
        self.pool_equals()?;
        let is_gone = self.cancel(MAX_WIRES, |_| true)?;
        let global = self.phases[MAX_WIRES].remove(&Esop::default());
        let is_whole = global
            .as_ref()
            .is_none_or(|(angle, _)| is_clifford_t(angle));
        (is_gone && is_whole).then_some(global).ok_or(Stuck::Spent)
    }

    /// Merges the finer rotations on sums that are equal, or opposite, but are written differently.
    fn pool_equals(&mut self) -> Run {
        let mut known = FxHashMap::<u32, Esop>::default();
        for (mut sum, _) in self
            .terms()
            .into_iter()
            .filter(|term| !is_clifford_t(&term.1))
        {
            self.burn(sum.len())?;
            let print = sum.fingerprint() | 1;
            let has = |this: &Self, sum: &Esop| this.phases[MAX_WIRES].contains_key(sum);
            if let Some(mut other) = known.remove(&print) {
                while has(self, &sum)
                    && has(self, &other)
                    && let Some((cube, wire)) = negative_literal(sum.plus(&other).iter().copied())
                {
                    let holder = if sum.has(cube) { &mut sum } else { &mut other };
                    *holder = self.unfold(MAX_WIRES, holder, cube, wire)?;
                }
            }
            known.insert(print, sum);
        }
        Ok(())
    }

    /// Whether all phases on cubes with an angle that `is_due` have cancelled.
    fn cancel(&mut self, table: usize, is_due: fn(&Angle) -> bool) -> Result<bool, Stuck> {
        loop {
            self.expand_in(table, is_due)?;
            self.burn(self.phases[table].len())?;
            let due = self.phases[table]
                .iter()
                .filter(|(_, (angle, _))| is_due(angle));
            let mut cubes = Vec::from_iter(due.filter_map(|(sum, _)| sum.first().copied()));
            let literal = negative_literal(cubes.iter().copied()).filter(|_| cubes.len() > 1);
            let Some((_, wire)) = literal else {
                return Ok(cubes.is_empty());
            };
            cubes.sort_unstable();
            for cube in cubes
                .into_iter()
                .filter(|cube| cube.negated >> wire & 1 == 1)
            {
                self.unfold(table, &Esop::from_iter([cube]), cube, wire)?;
            }
        }
    }

    /// Takes a phase out of its table, as a value on which the rotation is still to be run.
    fn lift(&mut self, table: usize, sum: &Esop) -> Result<(Value<W::Slot>, Angle), Stuck> {
        let (angle, slot) = self.phases[table].remove(sum).ok_or(Stuck::Spent)?;
        let value = Value {
            cubes: sum.clone(),
            paths: 1u64.checked_shl(table as u32).unwrap_or(0),
            slot,
        };
        self.witness.release(slot).ok_or(Stuck::Spent)?;
        Ok((value, angle))
    }

    /// Unfolds a cube in the sum of a phase, and returns the sum that the phase is then on.
    fn unfold(&mut self, table: usize, sum: &Esop, cube: Cube, wire: Wire) -> Result<Esop, Stuck> {
        let (mut value, angle) = self.lift(table, sum)?;
        self.witness
            .unfold(value.slot, cube, wire)
            .ok_or(Stuck::Spent)?;
        value.cubes.unfold(cube, wire);
        self.retire(&value, &angle)?;
        Ok(value
            .cubes
            .iter()
            .copied()
            .filter(|&cube| cube != Cube::ONE)
            .collect())
    }

    fn expand_in(&mut self, table: usize, is_due: fn(&Angle) -> bool) -> Run {
        let rank = |sum: &Esop, angle: &Angle| {
            (sum.len() > 1 && is_due(angle)).then(|| (fineness(angle), sum.len()))
        };
        loop {
            self.burn(self.phases[table].len() / 8)?;
            let ranked =
                || (self.phases[table].iter()).map(|(sum, (angle, _))| (rank(sum, angle), sum));
            let Some(top) = ranked().filter_map(|(rank, _)| rank).max() else {
                return Ok(());
            };
            let due = ranked().filter(|&(rank, _)| rank == Some(top));
            let mut due = Vec::from_iter(due.map(|(_, sum)| sum.clone()));
            due.sort_unstable();
            for sum in due {
                let phase = self.phases[table].get(&sum);
                if phase.is_some_and(|(angle, _)| rank(&sum, angle).is_some()) {
                    self.split(table, &sum)?;
                }
            }
        }
    }

    /// Two disjoint parts of `sum`, chosen so that the phases which a split makes meet others.
    fn parts(&self, table: usize, sum: &Esop) -> [Esop; 2] {
        let phases = &self.phases[table];
        if let Some(factor) = self.factors.get(sum) {
            return [factor.clone(), sum.plus(factor)];
        }
        if sum.len() > 2 && phases.len() <= MAX_SEARCHED[usize::from(table == MAX_WIRES)] {
            let is_part =
                |part: &&Esop| part.len() < sum.len() && part.iter().all(|&cube| sum.has(cube));
            let mut rests =
                Vec::from_iter(phases.keys().filter(is_part).map(|part| sum.plus(part)));
            rests.sort_unstable_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
            rests.truncate(MAX_PAIRED);
            let pairs = rests.iter().flat_map(|a| rests.iter().map(move |b| [a, b]));
            let disjoint = pairs.filter(|[a, b]| !a.iter().any(|&cube| b.has(cube)));
            if let Some(best) = disjoint.min_by_key(|[a, b]| a.len() * b.len()) {
                return best.map(Esop::clone);
            }
        }
        let known = sum
            .iter()
            .find(|&&cube| phases.contains_key(&sum.plus(&[cube])));
        let cube = *known.unwrap_or(&sum[0]);
        [Esop::from_iter([cube]), sum.plus(&[cube])]
    }

    /// A half turn on a sum is one on each of its cubes.
    fn scatter(&mut self, table: usize, sum: &Esop) -> Run {
        let (mut value, angle) = self.lift(table, sum)?;
        for &cube in &sum[1..] {
            let part = Value {
                cubes: Esop::from_iter([cube]),
                paths: 0,
                slot: self.witness.peel(value.slot, cube).ok_or(Stuck::Spent)?,
            };
            value.cubes.add([cube]);
            self.retire(&part, &angle)?;
        }
        self.retire(&value, &angle)
    }

    fn split(&mut self, table: usize, sum: &Esop) -> Run {
        let is_sign = self.phases[table]
            .get(sum)
            .is_some_and(|phase| phase.0.as_turns() == Some(HALF));
        if is_sign {
            return self.scatter(table, sum);
        }
        let [a, b] = self.parts(table, sum);
        self.burn(a.len() * b.len() + self.phases[table].len() / 32)?;
        let (mut value, angle) = self.lift(table, sum)?;
        let slots = self
            .witness
            .split(value.slot, [&a, &b])
            .ok_or(Stuck::Spent)?;
        let mut product = a.times(&b);
        let unfold = |cube, wire| self.witness.unfold(slots[2], cube, wire);
        product
            .merge(product.to_vec(), 0, unfold)
            .ok_or(Stuck::Spent)?;
        let both = a.plus(&b);
        value.cubes.add(both.iter().copied());
        if table < MAX_WIRES && both.len() > 2 {
            self.factors.insert(both, a.clone());
        }
        let mut slots = slots.into_iter();
        let [a, b, product] = [a, b, product].map(|cubes| Value {
            cubes,
            paths: 0,
            slot: slots.next().unwrap_or(value.slot),
        });
        self.add(&mut value, &product)?;
        let doubled = angle.times(-2);
        for (angle, controls) in [
            (&doubled, &[&product][..]),
            (&angle, &[&a]),
            (&angle, &[&a, &b]),
            (&angle, &[&a]),
        ] {
            self.rotate(&value, angle)?;
            (controls.iter()).try_for_each(|control| self.add(&mut value, control))?;
        }
        let mut spent = [value, product, b, a].into_iter();
        spent
            .try_for_each(|value| self.witness.discard(value.slot))
            .ok_or(Stuck::Spent)
    }
}
