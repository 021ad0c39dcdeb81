//! A numbering of a circuit's wires under which a table by wire follows the gates.

use std::borrow::Cow;

use crate::{Circuit, Gates};

/// Numbers the wires that carry gates from zero, in their order, so that ten gates on a register of
/// millions need no table of millions. A circuit with no more than two wires for each gate keeps its
/// own numbers, idle wires and all.
#[derive(Clone, Debug, Default)]
pub struct DenseWires {
    declared: u32,
    /// The circuit's number for each dense one, unless they are the same.
    used: Option<Box<[u32]>>,
}

impl DenseWires {
    /// The numbering for `circuit`.
    #[inline]
    pub fn of(circuit: &impl Gates) -> Self {
        let used = (circuit.width() as usize > 2 * circuit.size()).then(|| {
            let mut used = Vec::new();
            circuit.each_gate(|gate| used.extend_from_slice(gate.wires()));
            used.sort_unstable();
            used.dedup();
            used.into()
        });
        let declared = circuit.width();
        Self { declared, used }
    }

    /// How many wires the circuit has.
    pub fn declared(&self) -> u32 {
        self.declared
    }

    /// How many dense numbers there are.
    #[inline]
    pub fn count(&self) -> u32 {
        (self.used.as_ref()).map_or(self.declared, |used| used.len() as u32)
    }

    /// The dense number of one of the circuit's wires. An idle one may have none.
    #[inline]
    pub fn dense(&self, wire: u32) -> Option<u32> {
        match &self.used {
            None => (wire < self.declared).then_some(wire),
            Some(used) => used.binary_search(&wire).ok().map(|at| at as u32),
        }
    }

    /// The circuit's own number for a dense one.
    #[inline]
    pub fn original(&self, dense: u32) -> u32 {
        (self.used.as_ref()).map_or(dense, |used| used[dense as usize])
    }

    /// The circuit that this numbering is of, on the dense numbers.
    #[inline]
    pub fn narrow<'a>(&self, circuit: &'a Circuit) -> Cow<'a, Circuit> {
        if self.used.is_none() {
            return Cow::Borrowed(circuit);
        }
        let dense = |wire| self.dense(wire).expect("a wire with a gate has a number");
        Cow::Owned(Circuit {
            wires: self.count(),
            gates: (circuit.gates.iter().map(|gate| gate.map_wires(dense))).collect(),
        })
    }

    /// A circuit on the dense numbers, put back on the original ones.
    pub fn widen(&self, mut circuit: Circuit) -> Circuit {
        if self.used.is_some() {
            for gate in &mut circuit.gates {
                *gate = gate.map_wires(|wire| self.original(wire));
            }
        }
        circuit.wires = self.declared;
        circuit
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Coupling, Gate, Kind, Op};

    #[test]
    fn a_sparse_circuit_is_narrowed_in_order_and_comes_back_the_same() {
        let gate = |a, b| Gate::two(Op::plain(Kind(0)), a, b);
        let wide = Circuit {
            wires: Circuit::MAX_WIRES,
            gates: vec![gate(4_000_000, 7), Gate::placeholder(90), gate(7, 90)],
        };
        let wires = DenseWires::of(&wide);
        let narrow = wires.narrow(&wide).into_owned();
        let expected = [gate(2, 0), Gate::placeholder(1), gate(0, 1)];
        assert_eq!(narrow, Circuit::from_iter(expected));
        assert_eq!(wires.widen(narrow), wide);
        let coupling = Coupling::from_iter([(7, 8), (90, 4_000_000)]);
        assert_eq!(wires.narrow_coupling(&coupling).unwrap().pairs(), [(1, 2)]);
    }
}
