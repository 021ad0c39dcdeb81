//! Uses of rules, with every gate that they consume and make.

use std::ops::Range;

use arrayvec::ArrayVec;
use regraft_circuit::{Circuit, Gate, Kind};
use regraft_diff::Step;
use regraft_rules::{Library, MAX_WIRES, Rule, RuleIx};

use crate::side::bind;

/// Stands for no gate, no port or no record.
pub(crate) const NONE: u32 = u32::MAX;

/// A gate with the shadow of its angle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Shadow {
    pub kind: Kind,
    pub wires: [u16; 2],
    pub angle: u64,
}

impl Shadow {
    const NO_WIRE: u16 = u16::MAX;

    fn of(gate: &Gate) -> Self {
        Self {
            kind: gate.op.kind,
            wires: gate.wires.map(|wire| wire as u16),
            angle: gate.op.angle.shadow(),
        }
    }

    #[inline]
    pub fn wires(&self) -> &[u16] {
        &self.wires[..1 + usize::from(self.wires[1] != Self::NO_WIRE)]
    }

    /// Whether the gates differ at most in their angles.
    #[inline]
    pub fn is_like(&self, other: &Shadow) -> bool {
        (self.kind == other.kind) & (self.wires == other.wires)
    }

    #[inline]
    pub fn port_on(&self, wire: u16) -> Option<usize> {
        self.wires.iter().position(|&own| own == wire)
    }
}

/// A gate of a split run, and whether it goes after the move that splits the run.
pub(crate) type Placing = (u32, bool);

/// One use of a rule.
pub(crate) struct Record {
    pub rule: RuleIx,
    pub made: Range<u32>,
    pub erased: bool,
    consumed: Range<u32>,
    placed: Range<u32>,
}

/// The gates of a record.
pub(crate) struct Usage<'a> {
    pub consumed: &'a [u32],
    pub made: Range<u32>,
    pub placed: &'a [Placing],
}

impl Usage<'_> {
    /// Whether `gate`, or else one like it, is placed after the move.
    #[inline]
    pub fn side_of(&self, history: &History, gate: u32) -> Option<bool> {
        let is_like = |other: u32| history.gate(other).is_like(history.gate(gate));
        let own = self.placed.iter().find(|(other, _)| *other == gate);
        own.or_else(|| self.placed.iter().find(|(other, _)| is_like(*other)))
            .map(|&(_, is_after)| is_after)
    }
}

/// The circuit's gates are numbered from zero, and each record appends its rule's right side.
pub(crate) struct History<'a> {
    pub library: &'a Library,
    pub wires: usize,
    pub originals: u32,
    pub gates: Vec<Shadow>,
    /// The record that made each gate.
    pub makers: Vec<u32>,
    pub records: Vec<Record>,
    consumed: Vec<u32>,
    placed: Vec<Placing>,
}

impl<'a> History<'a> {
    pub fn new(library: &'a Library, circuit: &Circuit) -> Self {
        Self {
            library,
            wires: circuit.wires as usize,
            originals: circuit.gates.len() as u32,
            gates: circuit.gates.iter().map(Shadow::of).collect(),
            makers: vec![NONE; circuit.gates.len()],
            records: Vec::new(),
            consumed: Vec::new(),
            placed: Vec::new(),
        }
    }

    /// Adds a record and returns its index. `consumed` is in the order of the rule's left side.
    pub fn push(
        &mut self,
        rule: RuleIx,
        consumed: impl Iterator<Item = u32>,
        placed: impl Iterator<Item = Placing>,
    ) -> u32 {
        let index = self.records.len() as u32;
        let consumed = append(&mut self.consumed, consumed);
        let placed = append(&mut self.placed, placed);
        let sides = &self.library.rules()[rule.0 as usize];
        let gates = part(&self.consumed, &consumed).iter();
        let gates = gates.map(|&number| self.gates[number as usize]);
        let (wires, variables) = bind(&sides.left, gates.map(|gate| (gate.wires, gate.angle)));
        let real = |wire: u8| {
            wires
                .get(usize::from(wire))
                .copied()
                .unwrap_or(Shadow::NO_WIRE)
        };
        let right = sides.right.iter().map(|pattern| Shadow {
            kind: pattern.kind,
            wires: pattern.wires.map(real),
            angle: pattern.angle.eval_turns(&variables),
        });
        let made = append(&mut self.gates, right);
        self.makers.resize(self.gates.len(), index);
        self.records.push(Record {
            rule,
            made,
            erased: false,
            consumed,
            placed,
        });
        index
    }

    #[inline]
    pub fn gate(&self, number: u32) -> &Shadow {
        &self.gates[number as usize]
    }

    #[inline]
    pub fn made(&self, record: u32) -> Range<u32> {
        self.records[record as usize].made.clone()
    }

    #[inline]
    pub fn consumed(&self, record: u32) -> &[u32] {
        part(&self.consumed, &self.records[record as usize].consumed)
    }

    #[inline]
    pub fn usage(&self, record: u32) -> Usage<'_> {
        Usage {
            consumed: self.consumed(record),
            made: self.made(record),
            placed: part(&self.placed, &self.records[record as usize].placed),
        }
    }

    #[inline]
    pub fn rule(&self, record: u32) -> &'a Rule {
        &self.library.rules()[self.records[record as usize].rule.0 as usize]
    }

    /// Lets a record stand on other gates, which are like its own.
    pub fn recast(&mut self, record: u32, gates: &[u32]) {
        let start = self.records[record as usize].consumed.start as usize;
        self.consumed[start..start + gates.len()].copy_from_slice(gates);
    }

    /// The wires that a record touches.
    pub fn wires_of(&self, record: u32) -> ArrayVec<u16, MAX_WIRES> {
        let mut wires = ArrayVec::new();
        for &wire in self
            .consumed(record)
            .iter()
            .flat_map(|&gate| self.gate(gate).wires())
        {
            if !wires.contains(&wire) {
                wires.push(wire);
            }
        }
        wires
    }

    /// The records that are not erased.
    pub fn standing(&self) -> Vec<u32> {
        (0..)
            .zip(&self.records)
            .filter(|(_, record)| !record.erased)
            .map(|(at, _)| at)
            .collect()
    }

    /// Some records as steps, with gates numbered as if there were no others.
    pub fn steps(&self, records: &[u32]) -> Vec<Step> {
        let mut numbers = vec![NONE; self.gates.len()];
        let made = records.iter().flat_map(|&record| self.made(record));
        for (new, old) in (0..).zip((0..self.originals).chain(made)) {
            numbers[old as usize] = new;
        }
        let step = |&record: &u32| Step {
            rule: self.records[record as usize].rule,
            anchor: numbers[self.consumed(record)[0] as usize],
        };
        records.iter().map(step).collect()
    }
}

fn append<T>(all: &mut Vec<T>, items: impl Iterator<Item = T>) -> Range<u32> {
    let start = all.len() as u32;
    all.extend(items);
    start..all.len() as u32
}

#[inline]
fn part<'a, T>(all: &'a [T], range: &Range<u32>) -> &'a [T] {
    &all[range.start as usize..range.end as usize]
}
