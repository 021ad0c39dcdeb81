//! Which way round a file runs its two-qubit gates, going by its [outline](crate::outline).

use regraft_circuit::{Directions, Gates, Kind};
use rustc_hash::FxHashSet;

use crate::basis::Basis;
use crate::era::Era;
use crate::error::Result;
use crate::frame::{Frame, Program};
use crate::outline::{DIRECTED, LIKE_A_SWAP};
use crate::read::slices::read_outline;

/// The pairs on which a file runs gates, each in the order in which it is written. A swap that is
/// lowered is only in the last.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct WrittenDirections {
    directed: FxHashSet<[u32; 2]>,
    /// Also those of gates such as `cz`, whose qubits may change places.
    in_gates: FxHashSet<[u32; 2]>,
    /// Also those in fences.
    anywhere: FxHashSet<[u32; 2]>,
    /// Those of the swaps and their like.
    in_swaps: FxHashSet<[u32; 2]>,
}

impl WrittenDirections {
    /// Those of a file that is to be lowered into `gate_set`, with the bodies of this `era`.
    pub fn read(source: &[u8], gate_set: &Basis, era: Era) -> Result<Self> {
        let mut marks = gate_set.clone();
        marks.gives_outline = true;
        Ok(Self::of(&read_outline(source, &marks, era)?, |it| it))
    }

    /// Takes each gate of a `lowered` file to be written so.
    pub fn of_lowered(lowered: &Program<impl Gates>) -> Self {
        Self::of(lowered, |_| DIRECTED)
    }

    fn of(program: &Program<impl Gates>, mark: impl Fn(Kind) -> Kind) -> Self {
        let mut in_swaps = FxHashSet::default();
        let (mut directed, mut in_gates) = (FxHashSet::default(), FxHashSet::default());
        program.circuit.each_gate(|gate| {
            if gate.op.kind.is_gate() && gate.arity() == 2 {
                match mark(gate.op.kind) {
                    DIRECTED => directed.insert(gate.wires),
                    LIKE_A_SWAP => in_swaps.insert(gate.wires),
                    _ => in_gates.insert(gate.wires),
                };
            }
        });
        in_gates.extend(&directed);
        let in_fences = program.frame.pairs_in_fences().known.iter();
        let mut anywhere = in_gates.clone();
        anywhere.extend(in_fences.map(|&(a, b)| [a, b]));
        Self {
            directed,
            in_gates,
            anywhere,
            in_swaps,
        }
    }

    /// Whether a gate outside the fences is written against `directions`.
    pub fn has_gate_against(&self, directions: &Directions) -> bool {
        self.in_gates.iter().any(|&pair| directions.lacks(pair))
    }

    /// The same, with swaps and their like counted too.
    pub fn has_any_against(&self, directions: &Directions) -> bool {
        (self.in_gates.union(&self.in_swaps)).any(|&pair| directions.lacks(pair))
    }

    /// The same among the gates that are not symmetric.
    pub fn has_directed_gate_against(&self, directions: &Directions) -> bool {
        self.first_directed_gate_against(directions).is_some()
    }

    /// The lowest qubits of such a gate.
    pub fn first_directed_gate_against(&self, directions: &Directions) -> Option<[u32; 2]> {
        let pairs = self.directed.iter().copied();
        pairs.filter(|&pair| directions.lacks(pair)).min()
    }

    /// The qubits of a gate against `directions` that the `lowered` file has as a fence, and that is only part of a swap.
    pub fn first_kept_against(&self, directions: &Directions, lowered: &Frame) -> Option<[u32; 2]> {
        let mut kept = (lowered.pairs_in_fences().known.iter()).map(|&(a, b)| [a, b]);
        kept.find(|&pair| directions.lacks(pair) && !self.anywhere.contains(&pair))
    }

    /// Whether a gate outside the fences is written on these qubits in either order, and whether one that is not
    /// symmetric is. Swaps and their like do not count.
    pub fn gates_on(&self, [a, b]: [u32; 2]) -> [bool; 2] {
        [&self.in_gates, &self.directed].map(|it| it.contains(&[a, b]) || it.contains(&[b, a]))
    }

    /// What the gates that are not symmetric show.
    pub fn of_directed_gates(&self) -> Directions {
        Directions::of_pairs(&self.directed)
    }

    /// Those of the pairs that have only swaps and their like: each goes the way of its first `lowered` gate.
    pub fn of_swaps(&self, lowered: &Program<impl Gates>) -> Directions {
        Directions::of_first_gates(&lowered.circuit, |it| !self.anywhere.contains(&it))
    }

    /// What all the gates show, or else those in fences.
    pub fn of_all_gates(&self) -> Directions {
        Directions::of_pairs(&self.in_gates).and(&Directions::of_pairs(&self.anywhere))
    }
}
