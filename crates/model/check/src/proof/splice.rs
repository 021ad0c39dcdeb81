//! One proof for a circuit that was cut into regions, perhaps many times over.
//!
//! Regions are consecutive slices of one order of the gates. Each holds one stretch of every wire,
//! so a match in a region is a match in the whole, and only the gates' numbers differ.
//!
//! A region knows the cut that made it. So when its diffs are placed, the cuts that lead to it go into the
//! proof first, and the diffs become a part.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use regraft_circuit::{Circuit, Cut, Gate, GateSet};

use super::changes::{by_wire, pack_cut, pack_part};
use super::format::{MAX_REGIONS, Placement, pack_diffs};
use super::summary::Summary;
use crate::chosen::Chosen;
use crate::error::Difference;
use crate::ledger::{DiffIx, GateIx, Ledger};
use crate::shelf::Shelf;

const NONE: u32 = u32::MAX;

/// The diffs of a proof so far, in its numbers. A copy can go another way from here.
#[derive(Clone)]
pub struct Spliced {
    /// All of them, as diffs of the whole input.
    pub(super) diffs: Vec<Placement>,
    /// The same as cuts and parts. There is no such form once regions that are no neighbours are cut together.
    row: Option<Row>,
    /// For every gate that has a number, the run of the input that it stems from.
    pub(super) runs: Vec<u8>,
    pub(super) summary: Summary,
}

/// Which region of which cut, or `None` for the whole input.
#[derive(Clone)]
struct Origin(Option<(Arc<Recut>, usize)>);

struct Recut {
    old: Vec<Origin>,
    cut: Cut,
}

impl PartialEq for Origin {
    fn eq(&self, other: &Self) -> bool {
        let [a, b] = [self, other].map(|it| it.0.as_ref().map(|(cut, at)| (Arc::as_ptr(cut), at)));
        a == b
    }
}

#[derive(Clone)]
enum Pending {
    Cut(Range<usize>, Arc<Recut>),
    Part(usize, Arc<[Placement]>),
}

/// The regions that some changes have led to.
#[derive(Clone)]
struct Row {
    /// How many diffs came before the first cut.
    uncut_diffs: usize,
    changes: Vec<Pending>,
    regions: Vec<Origin>,
}

impl Row {
    /// The place of `region`, after any cuts that are needed to make it.
    fn reach(&mut self, region: &Origin) -> Option<usize> {
        let place = |row: &Self, region| row.regions.iter().position(|it| it == region);
        if let Some(place) = place(self, region) {
            return Some(place);
        }
        let (recut, at) = region.0.as_ref()?;
        (recut.old.iter()).try_for_each(|old| self.reach(old).map(drop))?;
        let first = place(self, recut.old.first()?)?;
        let old = first..first + recut.old.len();
        (self.regions.get(old.clone())? == recut.old).then_some(())?;
        let new = (0..=recut.cut.regions.len()).map(|at| Origin(Some((recut.clone(), at))));
        self.regions.splice(old.clone(), new);
        self.changes.push(Pending::Cut(old, recut.clone()));
        (self.regions.len() <= MAX_REGIONS).then_some(first + at)
    }
}

/// Gives `diffs`, which number the gates of `region` as they are listed, the numbers of a part.
pub(super) fn renumber_by_wire(region: &Circuit, diffs: &mut [Placement]) {
    let mut numbers = vec![0; region.gates.len()];
    (by_wire(region).into_iter().zip(0..)).for_each(|(at, number)| numbers[at as usize] = number);
    for Placement { anchor, .. } in diffs {
        *anchor = numbers.get(*anchor as usize).copied().unwrap_or(*anchor);
    }
}

impl Spliced {
    /// Notes that the latest diffs are these `own` ones of `region`, which number its gates as they are listed.
    pub(super) fn add_part(&mut self, region: &Numbered, mut own: Vec<Placement>) {
        if own.is_empty() {
            return;
        }
        self.row = self.row.take().and_then(|mut row| {
            let place = row.reach(&region.origin)?;
            if row.changes.is_empty() {
                row.uncut_diffs = self.diffs.len();
            } else {
                renumber_by_wire(&region.circuit, &mut own);
                row.changes.push(Pending::Part(place, own.into()));
            }
            Some(row)
        });
    }

    /// The blocks of all the diffs, as cuts and parts if the proof `may_be_cut`.
    pub(super) fn blocks(&self, may_be_cut: bool) -> io::Result<Vec<Vec<u8>>> {
        let Some(row) = self.row.as_ref().filter(|_| may_be_cut) else {
            return Ok(vec![pack_diffs(&self.diffs)?]);
        };
        let changes = row.changes.par_iter().map(|change| match change {
            Pending::Cut(old, recut) => pack_cut(old.clone(), &recut.cut),
            Pending::Part(place, diffs) => Ok(pack_part(*place, &pack_diffs(diffs)?)),
        });
        let uncut = pack_diffs(&self.diffs[..row.uncut_diffs]);
        [uncut]
            .into_iter()
            .chain(changes.collect::<Vec<_>>())
            .collect()
    }

    /// No diffs yet.
    pub fn new(input: &Circuit, gate_set: &GateSet) -> Self {
        let (mut runs, mut summary) = (Vec::new(), Summary::default());
        let length = input.gates.len().div_ceil(Summary::BINS).max(1);
        for (gates, run) in input.gates.chunks(length).zip(0..) {
            let cost = |gate: &Gate| gate_set.cost(gate.op.kind).two_qubit;
            summary.cost_by_position.push(gates.iter().map(cost).sum());
            summary.gain_by_position.push(0);
            runs.resize(runs.len() + gates.len(), run);
        }
        let row = Row {
            uncut_diffs: 0,
            changes: Vec::new(),
            regions: vec![Origin(None)],
        };
        Self {
            diffs: Vec::new(),
            row: Some(row),
            runs,
            summary,
        }
    }
}

/// A part of a circuit, with the number that the proof gives each of its gates.
#[derive(Clone)]
pub struct Numbered {
    circuit: Arc<Circuit>,
    /// `None` for the input itself.
    numbers: Option<Arc<[u32]>>,
    origin: Origin,
}

impl Numbered {
    /// The whole input.
    pub fn input(circuit: Arc<Circuit>) -> Self {
        Self {
            circuit,
            numbers: None,
            origin: Origin(None),
        }
    }

    /// The gates.
    pub fn circuit(&self) -> &Arc<Circuit> {
        &self.circuit
    }

    /// That of the gate at this `position`. It keeps it through every cut.
    pub fn number(&self, position: u32) -> u32 {
        (self.numbers.as_ref()).map_or(position, |numbers| numbers[position as usize])
    }

    /// Checks that the circuits `new`, one after another, are the same graph as the parts `old`,
    /// and gives their gates the same numbers. Every gate's wires must be in range.
    pub fn recut(old: &[Self], new: Vec<Arc<Circuit>>) -> Result<Vec<Self>, Difference> {
        let mut widths = old.iter().map(Self::circuit).chain(&new).map(|it| it.wires);
        let wires = widths.next().unwrap_or(0);
        if widths.any(|other| other != wires) {
            return Err(Difference::Wires);
        }
        let gates: Vec<&Gate> = old.iter().flat_map(|part| &part.circuit.gates).collect();
        let numbers: Vec<u32> = (old.iter())
            .flat_map(|part| (0..part.circuit.gates.len() as u32).map(|at| part.number(at)))
            .collect();
        // The next gate on each wire, and the one after each gate at each of its ports.
        let (mut ahead, mut next) = (vec![NONE; wires as usize], vec![[NONE; 2]; gates.len()]);
        for (at, gate) in gates.iter().enumerate().rev() {
            for (next, &wire) in next[at].iter_mut().zip(gate.wires()) {
                *next = std::mem::replace(&mut ahead[wire as usize], at as u32);
            }
        }
        let mut matched = 0;
        let mut number = |gate: &Gate| {
            let at = ahead[gate.wires[0] as usize];
            let is_next = gate.wires().iter().all(|&wire| ahead[wire as usize] == at);
            if !is_next || gates.get(at as usize) != Some(&gate) {
                return Err(Difference::Gate(matched));
            }
            for (&next, &wire) in next[at as usize].iter().zip(gate.wires()) {
                ahead[wire as usize] = next;
            }
            matched += 1;
            Ok(numbers[at as usize])
        };
        let recut = Arc::new(Recut {
            old: old.iter().map(|part| part.origin.clone()).collect(),
            cut: Cut::between(&new),
        });
        let origin = |at| match (old, &recut.cut.regions[..]) {
            ([only], []) => only.origin.clone(),
            _ => Origin(Some((recut.clone(), at))),
        };
        let parts = new.into_iter().enumerate().map(|(at, circuit)| {
            let numbers = circuit.gates.iter().map(&mut number);
            let numbers = Some(numbers.collect::<Result<_, _>>()?);
            Ok(Self {
                circuit,
                numbers,
                origin: origin(at),
            })
        });
        let parts = parts.collect::<Result<_, _>>()?;
        match matched == gates.len() {
            true => Ok(parts),
            false => Err(Difference::Missing),
        }
    }
}

/// The numbers that the gates of one region have, once its diffs are in a proof.
pub struct Numbering<'a> {
    pub(super) root: &'a Numbered,
    /// That of the first gate of each chosen diff.
    pub(super) firsts: Vec<u32>,
}

impl Numbering<'_> {
    pub(super) fn number(&self, GateIx { diff, index }: GateIx) -> u32 {
        match diff {
            DiffIx::ROOT => self.root.number(index),
            _ => self.firsts[diff.0 as usize] + index,
        }
    }

    /// That of the first gate which a chosen `diff` makes. The others follow it.
    pub fn first_of(&self, diff: DiffIx) -> u32 {
        self.firsts[diff.0 as usize]
    }

    /// What the region has become. The arguments must be those that were placed.
    pub fn result<S: Shelf>(&self, ledger: &Ledger<S>, chosen: &Chosen) -> Numbered {
        let (circuit, gates) = chosen.traced(ledger);
        Numbered {
            circuit: Arc::new(circuit),
            numbers: Some(gates.into_iter().map(|gate| self.number(gate)).collect()),
            origin: self.root.origin.clone(),
        }
    }
}
