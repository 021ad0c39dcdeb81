//! What is handed out when a result goes against its input's directions.

use std::sync::Arc;

use regraft_check::{Checker, Draft};
use regraft_circuit::{Directions, read_qasm};
use regraft_diff::root_id;
use regraft_rules::{Library, Turning};

#[test]
fn the_input_is_handed_out_if_a_gate_cannot_be_turned_round() {
    let text = "regraft-rules 1\ngate rz cost 0\ngate cx cost 1\n\
        cx 0 1; rz(a) 1; cx 0 1 -> cx 1 0; rz(a) 0; cx 1 0\n";
    let library = Arc::new(Library::parse(text).unwrap());
    let [input, found] = [(0, 1), (1, 0)].map(|(a, b)| {
        let cx = format!("cx q[{a}],q[{b}];");
        let source = format!("OPENQASM 2.0; qreg q[2]; {cx} rz(0.3) q[{b}]; {cx}");
        read_qasm(source.as_bytes(), library.gate_set())
            .unwrap()
            .circuit
    });
    let mut draft = Draft::new(library.clone(), root_id(&input, library.id()));
    let bare = (
        || Arc::new(input.clone()),
        library.gate_set().cost_of(&input),
    );
    let (checker, directions) = (Checker::new(library), Directions::of_circuit(&input));
    let spelt = draft.spell(
        &checker,
        || found,
        bare,
        (&directions, Turning::Any),
        Vec::new(),
    );
    let spelt = spelt.unwrap().unwrap();
    assert!(spelt.is_input && spelt.circuit == input);
}
