//! The bound on depth. An extractor reads no proof, so these rewrites have none.

use std::sync::Arc;

use regraft_circuit::{Circuit, Gates};
use regraft_diff::{DepthBound, Placed, Rewrite, Snapshot, root_id};
use regraft_extract::Extractor;
use regraft_qasm::read_qasm;

use crate::world::library;

/// `cx` gates on `pairs` such as `01 23`.
fn gates(wires: u32, pairs: &str) -> Circuit {
    let gate = |pair: &str| format!("cx q[{}],q[{}];", &pair[..1], &pair[1..]);
    let body = String::from_iter(pairs.split(' ').map(gate));
    let text = format!("OPENQASM 2.0; qreg q[{wires}]; {body}");
    read_qasm(text.as_bytes(), library().gate_set())
        .unwrap()
        .circuit
}

#[test]
fn diffs_that_are_too_deep_alone_are_chosen_together_and_until_then_tiles_have_the_bound() {
    const HALF: &str = "12 01 01 23 23";
    let circuit = gates(4, "12 01 01 23 23 01 01 23 23 12");
    let root = Snapshot::of_root(circuit.clone(), root_id(&circuit, library().id()));
    let mut extractor =
        Extractor::new(library().clone(), root.clone(), None, 0).within(Some(DepthBound::new(6)));
    let mut offer = |first: usize, before, after| {
        let rewrite = Rewrite::new(gates(4, before), gates(4, after), Vec::new()).unwrap();
        extractor.offer(Placed::new(
            Arc::new(rewrite),
            root.ids[first..][..5].into(),
            Vec::new(),
        ));
        while extractor.select().is_some() {}
        let tile = extractor.lease(100).1;
        assert_eq!(
            tile.gates.circuit.depths()[1],
            if tile.depth.is_some() { 6 } else { 5 }
        );
        extractor.cost().two_qubit
    };
    // The first makes the upper path longer and the lower one shorter, and the second does the reverse.
    assert_eq!(offer(0, HALF, "12 01 01 01"), 10);
    assert_eq!(offer(5, "01 01 23 23 12", "23 23 23 12"), 8);
}

#[test]
fn diffs_that_wait_for_their_depth_are_given_up_with_the_backlog_until_the_next_diff() {
    let circuit = gates(6, "12 01 01 23 23 01 01 23 23 12 45 45");
    let root = Snapshot::of_root(circuit.clone(), root_id(&circuit, library().id()));
    let mut extractor =
        Extractor::new(library().clone(), root.clone(), None, 0).within(Some(DepthBound::new(6)));
    let diff = |places: std::ops::Range<usize>, before, after| {
        let rewrite = Rewrite::new(before, after, Vec::new()).unwrap();
        Placed::new(Arc::new(rewrite), root.ids[places].into(), Vec::new())
    };
    extractor.offer(diff(
        0..5,
        gates(4, "12 01 01 23 23"),
        gates(4, "12 01 01 01"),
    ));
    extractor.offer(diff(
        5..10,
        gates(4, "01 01 23 23 12"),
        gates(4, "23 23 23 12"),
    ));
    extractor.drop_backlog();
    assert!(extractor.select().is_none() && extractor.lease(100).1.depth.is_some());
    extractor.offer(diff(10..12, gates(2, "01 01"), Circuit::new(2)));
    while extractor.select().is_some() {}
    assert_eq!(extractor.cost().two_qubit, 8);
}
