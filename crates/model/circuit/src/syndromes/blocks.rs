//! Follows qubits through *blocks*: the gates in a row on one pair, taken for what they come to.
//!
//! A device may need two `iswap` for one `cx`, and a router merges a swap with the gates and rotations
//! around it. One by one, such gates couple an ancilla by every axis, or seem to rotate it.

use super::axes::{Interaction, coupled_axes};
use super::fused::Fused;
use super::qubit::{Qubit, couple, couple_by};
use super::routed::RoutedCode;
use super::signs::ancillas;
use super::steps::{Step, each_step};
use crate::simulate::matrix;
use crate::{Effect, Effects, Gate, GateSet, Gates, NonClifford};

/// A compiler spells any block in so many two-qubit gates. A longer one with a rotation inside is not
/// fused: the powers of phase estimation may add up to a Clifford gate.
const MAX_SYNTHESISED_GATES: usize = 3;
/// A block ends at so many gates of any kind.
const MAX_GATES: usize = 256;

#[derive(Default)]
struct Wire {
    /// The qubit that is on it, before its open block.
    qubit: u32,
    /// The other wire of that block.
    partner: Option<u32>,
    /// Its gates with their positions, if this is the lower of the two wires.
    block: Vec<(u32, Gate)>,
}

/// The positions of a qubit's two-qubit gates, with those of its swaps.
#[derive(Clone, Default)]
struct Positions {
    in_stretch: Vec<u32>,
    /// As in [`Qubit::measured`].
    measured: Vec<u32>,
}

/// How many stretches the qubits have.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Stretches {
    /// Some qubit is reset or reused.
    Many,
    /// So many are `left` that have two-qubit gates and no rotation yet. Most circuits soon have none.
    OneEach { left: usize },
}

struct Blocks<'a> {
    gates: &'a GateSet,
    stretches: Stretches,
    follows_swaps: bool,
    swaps: Vec<[u32; 2]>,
    wires: Vec<Wire>,
    qubits: Vec<Qubit>,
    /// By qubit.
    positions: Vec<Positions>,
}

/// The positions of the gates of the ancillas that the blocks of `circuit` show, in no order. Also the
/// wires of each swap, if it `follows_swaps` and those ancillas show the `sign` of a code.
///
/// A reset is no sign here: in a routed circuit that resets every qubit first, it would hold many swaps.
pub(super) fn extraction_by_blocks(
    circuit: &impl Gates,
    gates: &GateSet,
    (effects, sign): (&Effects, RoutedCode),
    stretches: Stretches,
    follows_swaps: bool,
) -> (Vec<u32>, Vec<[u32; 2]>) {
    let wire = |qubit| Wire {
        qubit,
        ..Wire::default()
    };
    let mut blocks = Blocks {
        gates,
        stretches,
        follows_swaps,
        swaps: Vec::new(),
        wires: (0..circuit.width()).map(wire).collect(),
        qubits: vec![Qubit::default(); circuit.width() as usize],
        positions: vec![Positions::default(); circuit.width() as usize],
    };
    each_step(circuit, effects, |step| match step {
        _ if blocks.stretches == (Stretches::OneEach { left: 0 }) => {}
        Step::Gate(position, rest) => blocks.add(position, &rest[0]),
        Step::Statement(wire, effect) => blocks.undergo(wire, effect),
    });
    (0..circuit.width()).for_each(|wire| blocks.close(wire));
    let are_ancillas = ancillas(&blocks.qubits);
    if follows_swaps && !sign.shows_in(&blocks.qubits, &are_ancillas) {
        blocks.swaps.clear();
    }
    let all = blocks.positions.into_iter().zip(are_ancillas);
    let found = all.filter(|it| it.1).flat_map(|it| it.0.measured);
    (found.collect(), blocks.swaps)
}

impl Blocks<'_> {
    fn add(&mut self, position: u32, gate: &Gate) {
        if let &[a, b] = gate.wires()
            && self.wires[a as usize].partner != Some(b)
        {
            for (wire, other) in [(a, b), (b, a)] {
                self.close(wire);
                self.wires[wire as usize].partner = Some(other);
            }
        }
        let wire = gate.wires[0];
        let Some(partner) = self.wires[wire as usize].partner else {
            return self.run(position, gate);
        };
        let block = &mut self.wires[wire.min(partner) as usize].block;
        block.push((position, gate.clone()));
        if block.len() == MAX_GATES {
            self.close(wire);
        }
    }

    fn undergo(&mut self, wire: u32, effect: Effect) {
        self.close(wire);
        let number = self.wires[wire as usize].qubit as usize;
        let (qubit, positions) = (&mut self.qubits[number], &mut self.positions[number]);
        let measured = qubit.measured.len();
        qubit.undergo(effect);
        if qubit.measured.len() > measured {
            positions.measured.append(&mut positions.in_stretch);
        } else if effect.measures || effect.resets {
            positions.in_stretch.clear();
        }
    }

    /// Runs the open block of `wire`, if it has one.
    fn close(&mut self, wire: u32) {
        let Some(partner) = self.wires[wire as usize].partner.take() else {
            return;
        };
        self.wires[partner as usize].partner = None;
        let ends = [wire.min(partner), wire.max(partner)];
        let mut block = std::mem::take(&mut self.wires[ends[0] as usize].block);
        for qubit in self.qubits_on(ends).map(|it| it as usize) {
            if self.qubits[qubit].is_clifford() {
                let pairs = block.iter().filter(|(_, gate)| gate.arity() == 2);
                self.positions[qubit]
                    .in_stretch
                    .extend(pairs.map(|it| it.0));
            }
        }
        let candidates = self.candidates(ends);
        match self.fuse(&block, ends) {
            Some(fused) => self.run_fused(block[0].0, &fused, ends),
            None => block
                .iter()
                .for_each(|(position, gate)| self.run(*position, gate)),
        }
        let rotated = candidates - self.candidates(ends);
        if let Stretches::OneEach { left } = &mut self.stretches {
            *left = left.saturating_sub(rotated);
        }
        block.clear();
        self.wires[ends[0] as usize].block = block;
    }

    fn qubits_on(&self, ends: [u32; 2]) -> [u32; 2] {
        ends.map(|it| self.wires[it as usize].qubit)
    }

    /// How many of the qubits on `ends` have had no rotation in this stretch.
    fn candidates(&self, ends: [u32; 2]) -> usize {
        let is_clifford = |it: &u32| self.qubits[*it as usize].is_clifford();
        self.qubits_on(ends).into_iter().filter(is_clifford).count()
    }

    fn fuse(&self, block: &[(u32, Gate)], ends: [u32; 2]) -> Option<Fused> {
        let all = || block.iter().map(|(_, gate)| gate);
        let is_clifford =
            |it: &Gate| NonClifford::of_op(&it.op, self.gates) == NonClifford::default();
        let pairs = || all().filter(|it| it.arity() == 2);
        let may_fuse = match pairs().count() {
            ..=1 => false,
            2..=MAX_SYNTHESISED_GATES => pairs().all(is_clifford),
            _ => all()
                .rev()
                .skip_while(|it| it.arity() == 1)
                .all(is_clifford),
        };
        let follows_swaps = self.follows_swaps;
        let matters = follows_swaps || self.candidates(ends) > 0;
        (may_fuse && matters).then_some(())?;
        Fused::of(all(), ends[0], self.gates).filter(|it| follows_swaps || !it.swaps)
    }

    fn run_fused(&mut self, position: u32, fused: &Fused, ends: [u32; 2]) {
        let (pair, positions, axes) = (self.qubits_on(ends), [position; 2], fused.axes);
        self.swaps.extend(fused.swaps.then_some(ends));
        if axes.is_some() {
            couple(&mut self.qubits, pair, Interaction { positions, axes });
        }
        for (port, qubit) in pair.into_iter().enumerate() {
            self.qubits[qubit as usize].turn(&fused.turns[port]);
            self.wires[ends[port ^ usize::from(fused.swaps)] as usize].qubit = qubit;
        }
    }

    fn run(&mut self, position: u32, gate @ Gate { op, wires }: &Gate) {
        if gate.arity() == 1 {
            let qubit = self.wires[wires[0] as usize].qubit as usize;
            return self.qubits[qubit].turn(&matrix(self.gates, op.kind, op.angle.radians()));
        }
        let (pair, positions) = (self.qubits_on(*wires), [position; 2]);
        let axes = coupled_axes(self.gates.name(op.kind));
        couple_by(
            &mut self.qubits,
            pair,
            (op, Interaction { positions, axes }),
            self.gates,
        );
    }
}
