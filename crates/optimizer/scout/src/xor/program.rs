//! From a region to an XOR program, and back.
//!
//! Where a wire's axes do not fit their [roles](super::roles), quarter turns about `Z` and `X` make them. Those
//! move as any rotation does, and two about one sum cancel. So a mixer about `Y` costs nothing.

use rustc_hash::FxHashMap;

use super::roles::leads_first;
use super::terms::{NO_TERM, Terms};
use super::values::{Id, MIXER, NEVER, NONE, PINNED, Value, Values};
use super::vertices;
use crate::frames::{Axis, Local};
use crate::passage::Exits;
use crate::region::{Part, Region, Stretch};

/// The axes of a wire that are `Z` and `X` for the program.
type Axes = [Axis; 2];
const Z: usize = 0;
const X: usize = 1;

/// What is done about one sum, or about one mixer's variable.
#[derive(Clone, Copy, Default)]
struct Turns {
    rotations: u32,
    has_quarter: bool,
}

#[derive(Clone)]
pub(super) struct Program {
    pub values: Values,
    pub terms: Terms,
    /// For each wire, its start and its end, each with its axes.
    pub wires: Vec<[(Id, Axes); 2]>,
    turns: FxHashMap<u64, Turns>,
    /// The gates that are no entanglers.
    pub mixers: usize,
    /// The gates that suited it at first.
    pub suited: usize,
}

/// A program that is written up to some time.
struct Writer<'a> {
    values: Values,
    turns: FxHashMap<u64, Turns>,
    /// For each wire, its latest value and its axes there.
    fronts: Vec<(Id, Axes)>,
    time: u32,
    rng: &'a mut fastrand::Rng,
}

impl Writer<'_> {
    fn variable(&mut self, wire: usize, flags: u8) -> Id {
        self.values.push(Value {
            sum: self.rng.u64(..),
            killer: NEVER,
            wire: wire as u16,
            flags,
            ..Value::default()
        })
    }

    fn tick(&mut self) -> u32 {
        self.time += 1;
        self.time
    }

    fn gate(&mut self, wire: usize, control: Id) {
        let (gate, time) = (self.values.allocate(), self.tick());
        let input = std::mem::replace(&mut self.fronts[wire].0, gate);
        self.values[gate] = Value {
            sum: self.values[input].sum ^ self.values[control].sum,
            time,
            input,
            wire: wire as u16,
            flags: self.values[input].flags,
            ..Value::default()
        };
        self.values[input].killer = gate;
        self.values.link(gate, control);
    }

    /// Where a turn about the wire's `Z` or `X` is to be noted.
    fn turn(&mut self, wire: usize, role: usize) -> &mut Turns {
        let mut value = self.fronts[wire].0;
        if role == X {
            value = self.variable(wire, MIXER);
            self.gate(wire, value);
        }
        self.turns.entry(self.values[value].sum).or_default()
    }

    fn quarter(&mut self, wire: usize, role: usize) {
        self.turn(wire, role).has_quarter ^= true;
        let axes = &mut self.fronts[wire].1;
        axes[1 - role] ^= axes[role];
    }

    /// Turns the wire until `axis` has this role.
    fn align(&mut self, wire: usize, axis: Axis, role: usize) {
        if self.fronts[wire].1[1 - role] == axis {
            self.quarter(wire, role);
        }
        if self.fronts[wire].1[role] != axis {
            self.quarter(wire, 1 - role);
        }
    }

    /// A rotation is an `rz` if its axis is `Z` now, or will be at the wire's `next` entanglers.
    fn rotation(&mut self, wire: usize, axis: Axis, next: Axes) {
        let is_z = axis == self.fronts[wire].1[Z] || axis == next[Z];
        let role = if is_z { Z } else { X };
        self.align(wire, axis, role);
        self.turn(wire, role).rotations += 1;
    }

    /// The control comes first.
    fn entangler(&mut self, wires: [usize; 2], axes: Axes) {
        self.align(wires[Z], axes[Z], Z);
        self.align(wires[X], axes[X], X);
        self.gate(wires[X], self.fronts[wires[Z]].0);
    }
}

/// The parts with each entangler's control first.
fn directed(region: &Region) -> Vec<Part> {
    let direct = |(&(_, part), is_kept): (&(u64, Part), bool)| match part {
        Part::Entangler([a, b], [p, q]) if !is_kept => Part::Entangler([b, a], [q, p]),
        _ => part,
    };
    (region.parts.iter().zip(leads_first(region)).map(direct)).collect()
}

/// For each part, and for each wire's start, the axes with which the wire's next entanglers need no quarter turn.
fn look_ahead(parts: &[Part], wires: usize) -> (Vec<Axes>, Vec<Axes>) {
    let (mut aheads, mut firsts) = (vec![[0; 2]; parts.len()], vec![[2, 1]; wires]);
    for (part, ahead) in parts.iter().zip(&mut aheads).rev() {
        *ahead = firsts[part.wires()[0] as usize];
        for (role, (wire, axis)) in part.ports().enumerate().filter(|_| part.is_entangler()) {
            let axes = &mut firsts[wire as usize];
            if axes[1 - role] == axis {
                axes.reverse();
            }
            axes[role] = axis;
        }
    }
    (aheads, firsts)
}

impl Program {
    /// That of a region whose wires lead to these `exits`.
    pub fn of(region: &Region, exits: &Exits, rng: &mut fastrand::Rng) -> Self {
        let parts = directed(region);
        let (aheads, firsts) = look_ahead(&parts, region.wires.len());
        let mut writer = Writer {
            values: Values::new(),
            turns: FxHashMap::default(),
            fronts: Vec::new(),
            time: 0,
            rng,
        };
        // Of equal times, a stretch's end comes first: one gate outside may lead from it to a start.
        let (mut bounds, mut wires) = (Vec::new(), Vec::new());
        for (wire, axes) in firsts.into_iter().enumerate() {
            let Stretch { after, before } = region.wires[wire];
            let start = writer.variable(wire, PINNED * u8::from(after.or(before).is_some()));
            let end = writer.values.push(writer.values[NEVER]);
            bounds.extend(before.map(|time| (time, false, end)));
            bounds.extend(after.map(|time| (time, true, start)));
            writer.fronts.push((start, axes));
            wires.push([(start, axes), (end, axes)]);
        }
        bounds.sort_unstable_by(|a, b| b.cmp(a));
        for ((&(time, _), part), next) in region.parts.iter().zip(parts).zip(aheads) {
            while let Some((.., id)) = bounds.pop_if(|it| (it.0, it.1) < (time, true)) {
                writer.values[id].time = writer.tick();
            }
            match part {
                Part::Rotation(wire, axis) => writer.rotation(wire as usize, axis, next),
                Part::Entangler(wires, axes) => writer.entangler(wires.map(|it| it as usize), axes),
            }
        }
        while let Some((.., id)) = bounds.pop() {
            writer.values[id].time = writer.tick();
        }
        let (mut values, mut turns) = (writer.values, writer.turns);
        let ends = Vec::from_iter(wires.iter().map(|[_, (end, _)]| *end));
        for (wire, &(own, local)) in exits.iter().enumerate() {
            let (end, (last, axes)) = (ends[own as usize], writer.fronts[own as usize]);
            (values[last].killer, values[end].input, values[end].wire) = (end, last, wire as u16);
            wires[wire][1] = (end, axes.map(|axis| local.inverse().of(axis)));
        }
        turns.retain(|_, it| it.rotations > 0 || it.has_quarter);
        let mut terms = Terms::new(&Vec::from_iter(turns.keys().copied()));
        let mut mixers = 0;
        for id in values.ids() {
            let value = &mut values[id];
            if value.flags & MIXER != 0 {
                mixers += 1;
            } else if value.sum != 0 {
                value.term = terms.find(value.sum);
                terms.holders[value.term as usize] += 1;
            }
        }
        let starts = Vec::from_iter(wires.iter().map(|[(start, _), _]| *start));
        let gates = Vec::from_iter(values.ids().filter(|&id| values[id].control != NONE));
        vertices::mark(&mut values, &starts, &gates, rng);
        let is_quarter = |mixer: &Value| turns[&mixer.sum].has_quarter;
        let suited = vertices::find_suited(&mut values, wires.len(), &gates, is_quarter);
        Self {
            values,
            terms,
            wires,
            turns,
            mixers,
            suited,
        }
    }

    /// The number of entanglers.
    pub fn cost(&self) -> usize {
        self.values.gates - self.mixers
    }

    /// The region as it has become, and how its wires lead to the old ends.
    pub fn region(&mut self) -> (Region, Exits) {
        let (order, values) = (self.values.order(), &mut self.values);
        (self.wires.iter()).for_each(|[(start, _), _]| _ = values.label(*start));
        let mut all_axes = Vec::from_iter(self.wires.iter().map(|[(_, axes), _]| *axes));
        let (mut turns, mut parts) = (self.turns.clone(), Vec::new());
        let mut wires = vec![Stretch::default(); self.wires.len()];
        let time = |id: Id| u64::from(values[id].time);
        let starts = self.wires.iter().map(|[(start, _), _]| *start);
        for id in starts.filter(|&start| time(start) == 0).chain(order) {
            let (value, control) = (&values[id], &values[values[id].control]);
            let wire = usize::from(value.wire);
            let is_mixer = control.flags & MIXER != 0;
            match (value.input, value.control) {
                (NONE, _) => wires[wire].after = Some(time(id)).filter(|&time| time > 0),
                (_, NONE) => wires[wire].before = Some(time(id)),
                _ if is_mixer => {}
                _ => {
                    let axes = [all_axes[usize::from(control.wire)][Z], all_axes[wire][X]];
                    let wires = [control.wire, value.wire].map(u32::from);
                    parts.push((time(id), Part::Entangler(wires, axes)));
                }
            }
            let sums = [
                (X, control.sum, is_mixer),
                (Z, value.sum, value.term != NO_TERM),
            ];
            for (role, sum, _) in sums.into_iter().filter(|it| it.2) {
                let (turns, axes) = (turns.remove(&sum).unwrap_or_default(), &mut all_axes[wire]);
                let rotation = (time(id), Part::Rotation(wire as u32, axes[role]));
                parts.extend(std::iter::repeat_n(rotation, turns.rotations as usize));
                axes[1 - role] ^= axes[role] * u8::from(turns.has_quarter);
            }
        }
        let exit = |&[_, (end, old)]: &[(Id, Axes); 2]| {
            let wire = values[values[end].input].wire;
            let [old, new] = [old, all_axes[usize::from(wire)]].map(|[z, x]| Local::new(x, z));
            (wire.into(), old.inverse().then(new))
        };
        let region = Region {
            wires,
            parts,
            neighbours: None,
        };
        (region, self.wires.iter().map(exit).collect())
    }
}
