//! Tells a circuit that a router has filled with swaps from one that merely keeps to its pairs.

use regraft_circuit::{Circuit, DenseWires, GateSet, NonClifford};

const SWAP_GATES: usize = 3;
/// Swaps must make up one part in this many of the two-qubit gates.
const LEAST_PART: usize = 10;

/// Whether much of `circuit` looks like swaps: three gates in a row on one pair, with only Clifford gates between.
/// That holds in any device's gates.
pub(super) fn has_many_swaps(circuit: &Circuit, gate_set: &GateSet) -> bool {
    let circuit = DenseWires::of(circuit).narrow(circuit);
    // For each wire, the other wire of the row that it is in, and that row's length.
    let mut rows = vec![None; circuit.wires as usize];
    let (mut two_qubit, mut swaps) = (0, 0);
    for gate in &circuit.gates {
        let is_clifford = gate.op.kind.is_gate()
            && NonClifford::of_op(&gate.op, gate_set) == NonClifford::default();
        two_qubit += usize::from(gate.op.kind.is_gate() && gate.arity() == 2);
        match *gate.wires() {
            [_] if is_clifford => {}
            [a, b] if is_clifford => {
                let length = match (rows[a as usize], rows[b as usize]) {
                    (Some((to, length)), Some((from, _))) if [from, to] == [a, b] => length + 1,
                    _ => 1,
                };
                swaps += usize::from(length % SWAP_GATES == 0);
                (rows[a as usize], rows[b as usize]) = (Some((b, length)), Some((a, length)));
            }
            _ => (gate.wires().iter()).for_each(|&wire| rows[wire as usize] = None),
        }
    }
    LEAST_PART * SWAP_GATES * swaps > two_qubit
}

#[cfg(test)]
mod tests {
    use regraft_qasm::read_qasm;
    use regraft_rules::Library;

    use super::*;

    fn has_many(body: &str) -> bool {
        let text = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[3]; {body}");
        let library = Library::builtin();
        let program = read_qasm(text.as_bytes(), library.gate_set()).unwrap();
        has_many_swaps(&program.circuit, library.gate_set())
    }

    #[test]
    fn swaps_count_however_they_are_spelt() {
        assert!(has_many("swap q[0],q[1]; cx q[1],q[2];"));
        assert!(has_many(&"sx q[0]; sx q[1]; cz q[0],q[1];".repeat(3)));
    }

    #[test]
    fn a_chain_of_spins_has_none_and_a_few_are_not_many() {
        let bond = "cx q[0],q[1]; rz(0.3) q[1]; cx q[1],q[0]; rz(0.2) q[0]; cx q[0],q[1];";
        let ladder = "cx q[0],q[1]; cx q[1],q[2];".repeat(20);
        assert!(!has_many(bond) && !has_many(&ladder) && !has_many(""));
        assert!(!has_many(&format!("{ladder} swap q[0],q[1];")));
    }
}
