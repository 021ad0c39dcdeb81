//! How often a device's gates and measurements fail.

use std::collections::BTreeMap;

use crate::codec::{DecodeError, Reader, put_varint};
use crate::{Circuit, Effects, Gate, Gates};

/// An operation that always fails counts as this likely to work, so that circuits with one can still be compared.
const LEAST_SUCCESS: f64 = 1e-9;

/// The errors of pairs, and of the readout of qubits. A *loss* is minus the logarithm of a chance of success,
/// so the losses of a circuit's operations add up.
#[derive(Debug, Clone, PartialEq)]
pub struct ErrorRates {
    /// By their qubits, the lower first. A qubit twice stands for its readout.
    errors: BTreeMap<[u32; 2], f64>,
    /// That of a pair which has none listed: the median.
    usual: f64,
}

fn loss(error: f64) -> f64 {
    -(1.0 - error).max(LEAST_SUCCESS).ln()
}

impl ErrorRates {
    /// From errors between 0 and 1, if there are any. A pair that has several gets the lowest, since a device
    /// turns a gate round at little cost.
    pub fn of(listed: impl IntoIterator<Item = ([u32; 2], f64)>) -> Option<Self> {
        let mut errors = BTreeMap::new();
        for ([a, b], error) in listed {
            let known = errors.entry([a.min(b), a.max(b)]).or_insert(error);
            *known = error.min(*known);
        }
        let of_pairs = errors.iter().filter(|([a, b], _)| a != b);
        let mut sorted = Vec::from_iter(of_pairs.map(|it| *it.1));
        sorted.sort_by(f64::total_cmp);
        let usual = sorted.get(sorted.len() / 2).copied().unwrap_or(0.0);
        (!errors.is_empty()).then_some(Self { errors, usual })
    }

    /// The loss of one gate on `a` and `b`.
    pub fn of_gate(&self, a: u32, b: u32) -> f64 {
        loss(
            *self
                .errors
                .get(&[a.min(b), a.max(b)])
                .unwrap_or(&self.usual),
        )
    }

    /// The loss of one measurement of `qubit`.
    pub fn of_readout(&self, qubit: u32) -> f64 {
        self.errors.get(&[qubit; 2]).map_or(0.0, |&it| loss(it))
    }

    /// The losses of all two-qubit gates of `circuit`, and of all measurements of its first so many `qubits`.
    pub fn of_circuit(&self, circuit: &impl Gates, effects: &Effects, qubits: u32) -> [f64; 2] {
        let (mut gates, mut readout) = (0.0, 0.0);
        circuit.each_gate(|gate| {
            let losses = self.of_step(gate, effects, qubits);
            (gates, readout) = (gates + losses[0], readout + losses[1]);
        });
        [gates, readout]
    }

    /// The same for one `gate` or fence.
    #[inline]
    pub fn of_step(&self, gate: &Gate, effects: &Effects, qubits: u32) -> [f64; 2] {
        if gate.op.kind.is_gate() && gate.arity() == 2 {
            [self.of_gate(gate.wires[0], gate.wires[1]), 0.0]
        } else if effects.at(&gate.op).is_some_and(|it| it.measures) {
            let measured = gate.wires().iter().filter(|&&it| it < qubits);
            [0.0, measured.map(|&it| self.of_readout(it)).sum()]
        } else {
            [0.0; 2]
        }
    }

    /// Appends its one encoding.
    pub fn encode(&self, out: &mut Vec<u8>) {
        put_varint(out, self.errors.len() as u64);
        for (qubits, error) in &self.errors {
            qubits.iter().for_each(|&it| put_varint(out, it.into()));
            out.extend(error.to_le_bytes());
        }
    }

    /// Reads what [`ErrorRates::encode`] wrote.
    pub fn decode(reader: &mut Reader) -> Result<Self, DecodeError> {
        const INVALID: DecodeError = DecodeError::Invalid("error rates");

        let mut listed = Vec::new();
        for _ in 0..reader.count(Circuit::MAX_GATES)? {
            let qubits = [reader.u32()?, reader.u32()?];
            let error = Some(f64::from_le_bytes(reader.array()?)).filter(|&it| is_error(it));
            listed.push((qubits, error.ok_or(INVALID)?));
        }
        Self::of(listed).ok_or(INVALID)
    }
}

/// Whether `number` is a probability.
pub(crate) fn is_error(number: f64) -> bool {
    (0.0..=1.0).contains(&number)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Coupling;

    #[test]
    fn a_third_column_gives_errors_and_leaves_the_map_as_it_is() {
        let plain = Coupling::parse("0 1\n1 0\n1 2\n2 3\n3 4").unwrap();
        assert!(plain.error_rates().is_none());
        for text in [
            "0 1 0.5\n1 0 0.1\n1 2 2e-1\n2 3 1\n3 4\n9 9 0.75",
            "\u{feff}0,1,0.5\r\n1.0e0,0.0e0,0.1\r\n1;2;0.2 # ok\r\n2\t3\t1.0\r\n3,4,\r\n9,9,0.75\r\n",
            "[[0, 1, 0.5], [1, 0, 0.1], [1, 2, 0.2], [2, 3, 1], [3, 4], [9, 9, 0.75]]",
        ] {
            let map = Coupling::parse(text).unwrap();
            assert_eq!(map, plain);
            let mut bytes = Vec::new();
            map.undirected().error_rates().unwrap().encode(&mut bytes);
            let rates = ErrorRates::decode(&mut Reader::new(&bytes)).unwrap();
            let losses = [(0, 1), (2, 1), (2, 3), (3, 4)].map(|(a, b)| rates.of_gate(a, b));
            assert_eq!(losses, [0.1, 0.2, 1.0, 0.2].map(loss));
            assert_eq!([9, 0].map(|it| rates.of_readout(it)), [loss(0.75), 0.0]);
        }
    }

    #[test]
    fn an_error_that_is_no_probability_is_refused_with_its_line() {
        for bad in [
            "1 2 1.5",
            "1 2 -0.1",
            "1 2 nan",
            "1 2 3%",
            "1 2 0.1 0.2",
            "1 1",
        ] {
            assert_eq!(Coupling::parse(&format!("0 1\n{bad}")).unwrap_err().line, 2);
        }
    }
}
