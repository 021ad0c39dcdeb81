//! What a router must know of a circuit: its two-qubit interactions, and which of them commute.

use std::ops::Range;

use regraft_circuit::Circuit;

use crate::{Kinds, Qubit, Site, successors};

/// Longer runs are cut, which bounds the work for each move and the steps that reorder a run.
const MAX_RUN: usize = 64;

/// A CNOT, or a phase gadget: two equal CNOTs with only an Rz on their target between them.
#[derive(Clone, Debug)]
pub struct Interaction {
    /// The control and the target.
    pub qubits: [Qubit; 2],
    /// The place in the circuit of its first CNOT.
    pub gate: u32,
    /// For a gadget, the places of its Rz and its second CNOT.
    pub gadget: Option<[u32; 2]>,
    /// Whether it is a gadget that [counts as one](Kinds::has_rzz).
    pub is_rzz: bool,
    /// On each of its qubits, the *run* that it is in, as places among that qubit's interactions.
    /// All the gates of a run keep one axis of the qubit, so they commute there.
    pub(crate) runs: [Range<u32>; 2],
}

/// Interactions to route, from each qubit on the site of its own number to each on its goal.
#[derive(Clone, Debug)]
pub struct Task {
    /// In time order.
    pub interactions: Vec<Interaction>,
    /// The site on which each qubit must end.
    pub goals: Vec<Site>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Axis {
    Z,
    X,
}

/// A qubit as far as it has been read.
#[derive(Clone, Default)]
struct Lane {
    /// The axis that the open run keeps, as the H gates since have left it.
    axis: Option<Axis>,
    /// The interactions of that run, each with its side.
    run: Vec<(usize, usize)>,
    closed: u32,
}

impl Lane {
    fn close(&mut self, interactions: &mut [Interaction]) {
        let places = self.closed..self.closed + self.run.len() as u32;
        for (at, side) in self.run.drain(..) {
            interactions[at].runs[side] = places.clone();
        }
        (self.closed, self.axis) = (places.end, None);
    }

    /// Takes a gate that keeps `axis`.
    fn keep(&mut self, axis: Axis, interactions: &mut [Interaction]) {
        if self.axis != Some(axis) || self.run.len() == MAX_RUN {
            self.close(interactions);
        }
        self.axis = Some(axis);
    }
}

impl Task {
    /// Reads a circuit whose only two-qubit gate is the CNOT, and which has fewer than 65,536 on any qubit.
    pub fn new(circuit: &Circuit, kinds: Kinds, goals: Vec<Site>) -> Self {
        let (gates, next) = (&circuit.gates, successors(circuit));
        let gadget = |at: usize| {
            let [close, rz] = next[at];
            (gates.get(rz as usize)?.op.kind == kinds.rz).then_some(())?;
            let is_closed =
                next[rz as usize][0] == close && *gates.get(close as usize)? == gates[at];
            is_closed.then_some([rz, close])
        };
        let mut lanes = vec![Lane::default(); circuit.wires as usize];
        let (mut interactions, mut is_taken) = (Vec::new(), vec![false; gates.len()]);
        for (at, gate) in gates.iter().enumerate() {
            let (lane, kind) = (&mut lanes[gate.wires[0] as usize], gate.op.kind);
            if is_taken[at] {
                continue;
            } else if kind == kinds.cnot {
                let gadget = gadget(at);
                (gadget.iter().flatten()).for_each(|&at| is_taken[at as usize] = true);
                let axes = [Axis::Z, gadget.map_or(Axis::X, |_| Axis::Z)];
                for side in 0..2 {
                    let lane = &mut lanes[gate.wires[side] as usize];
                    lane.keep(axes[side], &mut interactions);
                    lane.run.push((interactions.len(), side));
                }
                interactions.push(Interaction {
                    qubits: gate.wires.map(|wire| wire as Qubit),
                    gate: at as u32,
                    gadget,
                    is_rzz: kinds.has_rzz && gadget.is_some(),
                    runs: Default::default(),
                });
            } else if kind == kinds.hadamard {
                lane.axis = lane.axis.map(|axis| match axis {
                    Axis::Z => Axis::X,
                    Axis::X => Axis::Z,
                });
            } else if kind == kinds.rz {
                lane.keep(Axis::Z, &mut interactions);
            } else if kind == kinds.flip {
                lane.keep(Axis::X, &mut interactions);
            } else {
                lane.close(&mut interactions);
            }
        }
        (lanes.iter_mut()).for_each(|lane| lane.close(&mut interactions));
        Self {
            interactions,
            goals,
        }
    }

    /// The same from its end to its start. Each qubit has the number of its goal.
    pub fn reversed(&self) -> Self {
        let (mut goals, mut counts) = (self.goals.clone(), vec![0; self.goals.len()]);
        (0..)
            .zip(&self.goals)
            .for_each(|(start, &goal)| goals[usize::from(goal)] = start);
        (self.interactions.iter().flat_map(|it| it.qubits))
            .for_each(|qubit| counts[usize::from(qubit)] += 1);
        let reversed = |it: &Interaction| Interaction {
            qubits: it.qubits.map(|qubit| self.goals[usize::from(qubit)]),
            runs: [0, 1].map(|side| {
                let count = counts[usize::from(it.qubits[side])];
                count - it.runs[side].end..count - it.runs[side].start
            }),
            ..*it
        };
        Self {
            interactions: self.interactions.iter().rev().map(reversed).collect(),
            goals,
        }
    }

    /// The CNOTs of the circuit, before any routing.
    pub fn cnots(&self) -> u32 {
        let cnots = |it: &Interaction| 1 + u32::from(it.gadget.is_some() && !it.is_rzz);
        self.interactions.iter().map(cnots).sum()
    }
}
