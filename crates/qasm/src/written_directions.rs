//! Which way round a file runs its two-qubit gates, going by its [outline](crate::outline).

use regraft_circuit::{Directions, Gates, Kind};
use rustc_hash::FxHashSet;

use crate::basis::Basis;
use crate::error::Result;
use crate::frame::Program;
use crate::outline::DIRECTED;
use crate::read::slices::read_outline;

/// The pairs on which a file runs gates, each in the order in which it is written. A swap that is
/// lowered is in none of them.
#[derive(Debug, Clone)]
pub struct WrittenDirections {
    directed: FxHashSet<[u32; 2]>,
    /// Also those of gates such as `cz`, whose qubits may change places.
    in_gates: FxHashSet<[u32; 2]>,
    /// Also those in fences.
    anywhere: FxHashSet<[u32; 2]>,
}

impl WrittenDirections {
    /// Those of a file that is to be lowered into `gate_set`.
    pub fn read(source: &[u8], gate_set: &Basis) -> Result<Self> {
        let mut marks = gate_set.clone();
        marks.gives_outline = true;
        Ok(Self::of(&read_outline(source, &marks)?, |it| {
            it == DIRECTED
        }))
    }

    /// Takes each gate of a `lowered` file to be written so.
    pub fn of_lowered(lowered: &Program<impl Gates>) -> Self {
        Self::of(lowered, |_| true)
    }

    fn of(program: &Program<impl Gates>, is_directed: impl Fn(Kind) -> bool) -> Self {
        let (mut directed, mut in_gates) = (FxHashSet::default(), FxHashSet::default());
        program.circuit.each_gate(|gate| {
            if gate.op.kind.is_gate() && gate.arity() == 2 {
                match is_directed(gate.op.kind) {
                    true => directed.insert(gate.wires),
                    false => in_gates.insert(gate.wires),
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
        }
    }

    /// Whether a gate outside the fences is written against `directions`.
    pub fn has_gate_against(&self, directions: &Directions) -> bool {
        self.in_gates.iter().any(|&pair| directions.lacks(pair))
    }

    /// The same among the gates that are not symmetric.
    pub fn has_directed_gate_against(&self, directions: &Directions) -> bool {
        self.directed.iter().any(|&pair| directions.lacks(pair))
    }

    /// What the gates that are not symmetric show.
    pub fn of_directed_gates(&self) -> Directions {
        Directions::of_pairs(&self.directed)
    }

    /// What all the gates show, or else those in fences.
    pub fn of_all_gates(&self) -> Directions {
        Directions::of_pairs(&self.in_gates).and(&Directions::of_pairs(&self.anywhere))
    }
}
