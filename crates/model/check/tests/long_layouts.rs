//! The checker takes every block of layout that is packed for it, however tightly that would pack.

use regraft_check::{Checker, Move, Proved, Routing, pack_layout, place};
use regraft_qasm::read_qasm;
use regraft_rules::Library;

/// Places one `cx` after so many `swaps`, with this `proof` of its first circuit.
fn placed(swaps: usize, proof: Vec<u8>) -> Result<usize, regraft_check::ProofError> {
    let library = Library::named(Library::builtin_names().next().unwrap()).unwrap();
    let text = b"OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2]; cx q[0],q[1];";
    let input = read_qasm(text, library.gate_set()).unwrap();
    let circuits = [proof, Vec::new()].map(|proof| Proved {
        proof,
        circuit: input.circuit.clone(),
    });
    let routing = Routing {
        moves: vec![(0, Move::Swap([0, 1])); swaps],
        ..Routing::none(2, false)
    };
    let block = pack_layout(circuits, &[0, 1], &routing).unwrap();
    place(&Checker::new(library), &input, &block).map(|it| it.program.circuit.gates.len())
}

#[test]
fn a_route_of_over_a_million_like_swaps_is_followed() {
    assert_eq!(placed(1_100_000, Vec::new()), Ok(1_100_003));
}

#[test]
fn a_column_of_over_64_mib_is_packed_and_unpacked() {
    let unpacked_and_read = Err(regraft_check::ProofError::NotAProof);
    assert_eq!(placed(0, vec![0; 65 << 20]), unpacked_and_read);
}
