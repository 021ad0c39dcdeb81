//! What is handed out when a result goes against its input's directions.

use std::sync::Arc;

use regraft_check::{Checker, Draft, Spliced, verify_circuits};
use regraft_circuit::{Circuit, Directions};
use regraft_diff::root_id;
use regraft_qasm::read_qasm;
use regraft_rules::Library;

fn read(library: &Library, gates: &str) -> Circuit {
    let source = format!("OPENQASM 2.0; qreg q[2]; {gates}");
    let program = read_qasm(source.as_bytes(), library.gate_set());
    program.unwrap().circuit
}

/// Spells what was `found` for a device that has the gates of `along`. The proof has no diffs.
fn spell(checker: &Checker, [input, found, along]: [&Circuit; 3]) -> (Circuit, Vec<u8>) {
    let (library, mut proof) = (checker.library(), Vec::new());
    let mut draft = Draft::new(library.clone(), root_id(input, library.id()));
    let spelt = draft.spell(
        checker,
        || found.clone(),
        &Directions::of_circuit(along),
        &mut proof,
    );
    let spliced = Spliced::new(input, library.gate_set());
    draft.end(spliced, &mut proof).unwrap();
    (spelt.unwrap().unwrap(), proof)
}

#[test]
fn a_gate_that_cannot_be_turned_round_is_left_for_the_caller_to_see() {
    let text = "regraft-rules 1\ngate rz cost 0\ngate cx cost 1\n\
        cx 0 1; rz(a) 1; cx 0 1 -> cx 1 0; rz(a) 0; cx 1 0\n";
    let library = Arc::new(Library::parse(text).unwrap());
    let [input, found] = [(0, 1), (1, 0)].map(|(a, b)| {
        let cx = format!("cx q[{a}],q[{b}];");
        read(&library, &format!("{cx} rz(0.3) q[{b}]; {cx}"))
    });
    let (spelt, _) = spell(&Checker::new(library), [&input, &found, &input]);
    assert_eq!(
        Directions::of_circuit(&input).first_against(&spelt),
        Some([1, 0])
    );
}

/// The jobs of b029919 have such libraries.
#[test]
fn a_gate_that_a_library_without_lemmas_has_turned_round_verifies() {
    let text = "regraft-rules 1\ngate h cost 0\ngate cx cost 1\n\
        cx 0 1 -> h 0; h 1; cx 1 0; h 0; h 1\n";
    let library = Arc::new(Library::parse(text).unwrap());
    let [input, along] = ["cx q[0],q[1];", "cx q[1],q[0];"].map(|it| read(&library, it));
    let checker = Checker::new(library);
    let (spelt, proof) = spell(&checker, [&input, &input, &along]);
    assert_eq!(spelt.gates.len(), 5);
    verify_circuits(&checker, &input, &spelt, &proof, None).unwrap();
}
