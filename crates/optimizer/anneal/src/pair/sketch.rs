//! A copy of a window with its gates in one order, on which lemmas are applied by hand.

use arrayvec::ArrayVec;
use regraft_circuit::{Cost, Kind};
use regraft_rules::{MAX_GATES, Pattern};

use crate::colour::Colour;
use crate::log::Log;
use crate::matcher::Matcher;
use crate::pair_lemmas::{Cast, Lemma, Lemmas, QUARTER};
use crate::side::{bind, ports_on};
use crate::window::{Placed, Slot, Window};

/// A gate of a sketch. Those of the window keep their slots.
pub(super) type Id = usize;

/// A one-qubit gate that only permutes the axes of its wire.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Local {
    Hadamard,
    Flip,
    Quarters(u8),
}

impl Cast {
    #[inline]
    pub(super) fn local(&self, kind: Kind, angle: u64) -> Option<Local> {
        if kind == self.hadamard {
            Some(Local::Hadamard)
        } else if kind == self.flip {
            Some(Local::Flip)
        } else {
            let is_local = kind == self.rotation && angle.is_multiple_of(QUARTER);
            is_local.then_some(Local::Quarters((angle / QUARTER) as u8))
        }
    }
}

pub(super) struct Sketch<'a> {
    matcher: &'a Matcher,
    pub lemmas: &'a Lemmas,
    pub gates: Vec<Placed>,
    /// The gates of each wire, in order.
    pub lanes: Vec<Vec<Id>>,
    /// The lemmas applied so far, and what they gain.
    pub log: Log,
    pub gain: Cost,
    /// How many gates the walk has numbered, with those made here.
    pub numbered: u32,
}

impl<'a> Sketch<'a> {
    /// `order` lists the window's gates in time order.
    pub fn new(matcher: &'a Matcher, lemmas: &'a Lemmas, window: &Window, order: &[Slot]) -> Self {
        let gates: Vec<Placed> = (0..=window.slots.highest)
            .map(|slot| window.placed(slot))
            .collect();
        let mut lanes = vec![Vec::new(); usize::from(window.wires) + 1];
        for id in order.iter().copied().map(Id::from) {
            gates[id].wires().for_each(|wire| lanes[wire].push(id));
        }
        Self {
            matcher,
            lemmas,
            gates,
            lanes,
            log: Log::default(),
            gain: Cost::ZERO,
            numbered: window.numbered,
        }
    }

    pub fn local(&self, id: Id) -> Option<Local> {
        self.lemmas
            .cast
            .local(self.gates[id].kind, self.gates[id].angle)
    }

    /// The wire of a gate's first port.
    pub fn first_wire(&self, id: Id) -> usize {
        self.gates[id].wires[0].into()
    }

    pub fn place(&self, wire: usize, id: Id) -> usize {
        let place = self.lanes[wire].iter().position(|&other| other == id);
        place.expect("a live gate is on its wires")
    }

    /// The local Cliffords that come right after a gate on one of its wires.
    pub fn word(&self, wire: usize, id: Id) -> Vec<(Id, Local)> {
        let rest = self.lanes[wire][self.place(wire, id) + 1..].iter();
        rest.map_while(|&id| Some((id, self.local(id)?))).collect()
    }

    fn colour(&self, wire: usize, id: Id) -> Colour {
        self.matcher.colours.of(self.gates[id].kind)[usize::from(self.first_wire(id) != wire)]
    }

    /// Exchanges a gate with the next on `wire`, if they commute. The log leaves such steps out.
    pub fn commute(&mut self, wire: usize, id: Id) -> Option<()> {
        let place = self.place(wire, id);
        let next = *self.lanes[wire].get(place + 1)?;
        let commutes = self.colour(wire, id).mixes_with(self.colour(wire, next));
        commutes.then(|| self.lanes[wire].swap(place, place + 1))
    }

    /// Applies a lemma to the gates `ids`, if they are its left side, and returns those of its right.
    pub fn apply(&mut self, lemma: Lemma, ids: &[Id]) -> Option<std::ops::Range<Id>> {
        let (index, library) = (self.lemmas.rule(lemma), &self.matcher.library);
        let rule = library.rule(index)?;
        let gates = ids.iter().map(|&id| self.gates[id]);
        let (wires, variables) = bind(&rule.left, gates.map(|gate| (gate.wires, gate.angle)));
        let instance = |pattern: &Pattern, number| Placed {
            kind: pattern.kind,
            angle: pattern.angle.eval_turns(&variables),
            wires: pattern
                .wires
                .map(|wire| wires.get(usize::from(wire)).copied().unwrap_or(0)),
            number,
        };
        let fits = |(pattern, &id): (&Pattern, &Id)| {
            instance(pattern, self.gates[id].number) == self.gates[id]
        };
        if !rule.left.iter().zip(ids).all(fits) {
            return None;
        }
        let made = self.gates.len()..self.gates.len() + rule.right.len();
        self.log
            .begin(index, ids.iter().map(|&id| self.gates[id].number));
        self.gates.extend(
            rule.right
                .iter()
                .zip(self.numbered..)
                .map(|(pattern, number)| instance(pattern, number)),
        );
        self.numbered += made.len() as u32;
        self.gain += rule.gain(library.gate_set());
        for wire in 0..rule.wires {
            let old: ArrayVec<Id, MAX_GATES> =
                ports_on(&rule.left, wire).map(|(at, ..)| ids[at]).collect();
            let new: ArrayVec<Id, MAX_GATES> = ports_on(&rule.right, wire)
                .map(|(at, ..)| made.start + at)
                .collect();
            self.replace(wires[usize::from(wire)].into(), &old, &new)?;
        }
        Some(made)
    }

    /// Replaces one wire's stretch, if it is unbroken. If that splits a run, the log notes how.
    fn replace(&mut self, wire: usize, old: &[Id], new: &[Id]) -> Option<()> {
        let start = self.place(wire, old[0]);
        let (before, rest) = self.lanes[wire].split_at(start);
        let after = rest.strip_prefix(old)?;
        let in_run = |&id: &Id| self.colour(wire, id).mixes_with(self.colour(wire, old[0]));
        if old.iter().all(in_run) && !new.iter().all(in_run) {
            let before = before
                .iter()
                .rev()
                .take_while(|id| in_run(id))
                .map(|&id| (id, false));
            let after = after
                .iter()
                .take_while(|id| in_run(id))
                .map(|&id| (id, true));
            for (id, is_after) in before.chain(after).collect::<Vec<_>>() {
                self.log.place(self.gates[id].number, is_after);
            }
        }
        self.lanes[wire].splice(start..start + old.len(), new.iter().copied());
        Some(())
    }

    /// The live gates in time order, unless they form a cycle.
    pub fn in_order(&self) -> Option<Vec<Placed>> {
        let mut taken = vec![0; self.lanes.len()];
        let (mut order, mut open): (_, Vec<usize>) = (Vec::new(), (0..self.lanes.len()).collect());
        while let Some(wire) = open.pop() {
            let Some(&id) = self.lanes[wire].get(taken[wire]) else {
                continue;
            };
            let gate = self.gates[id];
            if gate.wires().all(|wire| self.lanes[wire][taken[wire]] == id) {
                gate.wires().for_each(|wire| taken[wire] += 1);
                open.extend(gate.wires());
                order.push(gate);
            }
        }
        self.lanes.iter().map(Vec::len).eq(taken).then_some(order)
    }
}
