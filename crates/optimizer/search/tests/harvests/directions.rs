//! A gate that no rule turns round is made only in the device's direction.

use std::sync::Arc;

use regraft_circuit::Coupling;
use regraft_qasm::read_qasm;
use regraft_rules::Library;
use regraft_search::{Memory, Searcher};

use crate::judge::{Judge, tries};

const LIBRARY: &str = "regraft-rules 1\ngate h cost 0\ngate x cost 0\ngate rz cost 0\n\
    gate cx cost 1\ngate rzz cost 1\ncx 0 1; rz(a) 1; cx 0 1 -> rzz(a) 0 1\n\
    cx 0 1 -> h 0; h 1; cx 1 0; h 0; h 1\n";

#[test]
fn a_reversed_gate_in_a_tile_gives_no_direction_to_one_that_cannot_be_turned() {
    let library = Arc::new(Library::parse(LIBRARY).unwrap());
    // The wires of the second are numbered anew for the search.
    for (a, b) in [(1, 0), (9000, 7)] {
        let body = format!("cx q[{a}],q[{b}]; rz(0.3) q[{b}]; cx q[{a}],q[{b}];");
        let text = format!("OPENQASM 2.0; qreg q[{}]; {body}", a + 1);
        let tile = read_qasm(text.as_bytes(), library.gate_set())
            .unwrap()
            .circuit;
        for (map, left) in [(format!("{a} {b}"), 1), (format!("{b} {a}"), 2)] {
            let coupling = Coupling::parse(&map).ok();
            let mut judge = Judge::with(library.clone(), tile.clone(), coupling);
            let memory = Arc::new(Memory::new(library.clone()));
            judge.lease(&mut Searcher::new(memory, 0), tries(20_000));
            assert_eq!(judge.cost().two_qubit, left, "on the map {map}");
        }
    }
}
