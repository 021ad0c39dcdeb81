//! Diffs, checked from their parents alone.

use std::sync::Arc;

use regraft_check::{CheckError, Invalid, Ledger, MemoryShelf, Mismatch};
use regraft_circuit::{Coupling, Gate, Kind, Op};
use regraft_diff::Placed;

use crate::setting::*;

fn fault(ledger: &mut Ledger, placed: &Placed) -> Mismatch {
    let count = ledger.diff_count();
    let Invalid::Diff(cause) = refusal(ledger.add_placed(placed)) else {
        panic!("refused for another reason")
    };
    assert_eq!(ledger.diff_count(), count);
    cause
}

#[test]
fn a_diff_is_stored_once_and_names_what_it_lacks() {
    let mut ledger = ledger(circuit(1, "x 0; h 0; h 0; x 0"));
    let inner = on_root(&ledger, CANCEL_H, &[1, 2]);
    let outer = Placed::new(
        instance(CANCEL_X),
        gates(ledger.root_id(), &[0, 3]),
        inner.made().collect(),
    );
    assert!(
        matches!(ledger.add_diff(&outer.diff), Err(CheckError::MissingRewrite(id)) if id == outer.diff.rewrite)
    );
    assert!(
        matches!(ledger.add_placed(&outer), Err(CheckError::MissingDiff(id)) if id == inner.id)
    );
    let parent = ledger.add_placed(&inner).unwrap().ix;
    let (first, second) = (
        ledger.add_placed(&outer).unwrap(),
        ledger.add_placed(&outer).unwrap(),
    );
    assert!(first.new && !second.new && first.ix == second.ix);
    assert_eq!(ledger.parents(first.ix).unwrap(), [parent]);
}

#[test]
fn the_consumed_gates_must_be_the_first_side() {
    let mut ledger = ledger(circuit(2, "h 0; h 0; x 0; h 0; h 1; cx 0 1; cx 1 0"));
    for (rule, consumed, expected) in [
        (CANCEL_H, &[0][..], Mismatch::Count),
        (CANCEL_H, &[0, 1, 3], Mismatch::Count),
        (CANCEL_H, &[0, 7], Mismatch::NoSuchGate),
        (CANCEL_H, &[1, 2], Mismatch::Op),
        (CANCEL_H, &[1, 0], Mismatch::Wiring),
        (CANCEL_H, &[0, 0], Mismatch::Wiring),
        (CANCEL_H, &[1, 3], Mismatch::Wiring),
        (CANCEL_H, &[3, 4], Mismatch::Wiring),
        (CANCEL_CX, &[5, 6], Mismatch::Wiring),
    ] {
        let placed = on_root(&ledger, rule, consumed);
        assert_eq!(
            fault(&mut ledger, &placed),
            expected,
            "{rule} on {consumed:?}"
        );
    }
}

#[test]
fn one_gate_cannot_stand_for_two() {
    // Every inner edge is there, if the first `cx` of the root plays both the first and the third.
    let mut ledger = ledger(circuit(2, "cx 0 1; cx 0 1"));
    let side = "cx 0 1; cx 2 3; cx 0 3";
    let twice = Placed::new(
        rewrite(4, side, side, &[]),
        gates(ledger.root_id(), &[0, 0, 1]),
        Vec::new(),
    );
    assert_eq!(fault(&mut ledger, &twice), Mismatch::Consumed);
}

#[test]
fn a_match_across_an_emptied_wire_consumes_exactly_its_placeholders() {
    let mut ledger = ledger(circuit(1, "x 0; h 0; h 0; h 0; h 0; x 0"));
    let inner = [[1, 2], [3, 4]].map(|pair| on_root(&ledger, CANCEL_H, &pair));
    let [first, second] = inner.map(|placed| {
        ledger
            .add_placed(&placed)
            .map(|_| placed.made().next())
            .unwrap()
            .unwrap()
    });
    let root = ledger.root_id();
    let across = |placeholders| Placed::new(instance(CANCEL_X), gates(root, &[0, 5]), placeholders);
    for wrong in [
        vec![],
        vec![first],
        vec![second, first],
        gates(root, &[1, 2, 3, 4]),
    ] {
        assert_eq!(fault(&mut ledger, &across(wrong)), Mismatch::Wiring);
    }
    assert_eq!(
        fault(&mut ledger, &across(vec![first, second, second])),
        Mismatch::Count
    );
    ledger.add_placed(&across(vec![first, second])).unwrap();
}

#[test]
fn a_fence_is_neither_consumed_nor_crossed() {
    let mut root = circuit(1, "h 0; h 0");
    root.gates.insert(1, Gate::one(Op::plain(Kind::FENCE), 0));
    let mut ledger = ledger(root);
    let root = ledger.root_id();
    for (consumed, placeholders) in [([0, 1], &[][..]), ([0, 2], &[]), ([0, 2], &[1])] {
        fault(
            &mut ledger,
            &Placed::new(
                instance(CANCEL_H),
                gates(root, &consumed),
                gates(root, placeholders),
            ),
        );
    }
}

#[test]
fn neighbours_share_the_edge_between_them() {
    let mut ledger = ledger(circuit(2, "h 1; h 1; x 1; x 1"));
    let [left, right] = [(CANCEL_H, [0, 1]), (CANCEL_X, [2, 3])].map(|(rule, consumed)| {
        let ix = ledger
            .add_placed(&on_root(&ledger, rule, &consumed))
            .unwrap()
            .ix;
        ledger.boundary(ix).unwrap()[0]
    });
    assert_eq!((left.output, left.wire), (right.input, 1));
    assert_ne!(left.input, right.input);
}

#[test]
fn a_diff_keeps_to_the_coupling() {
    let root = Arc::new(circuit(4, "cx 3 2; cx 2 1; cx 2 3"));
    let coupling = Arc::new(Coupling::of_circuit(&root));
    let mut ledger = Ledger::new(
        CHECKER.clone(),
        root,
        Some(coupling),
        MemoryShelf::default(),
    );
    ledger
        .add_placed(&on_root(&ledger, SHARED_CONTROL, &[1, 2]))
        .unwrap();
    assert_eq!(
        refusal(ledger.add_placed(&on_root(&ledger, CHAIN, &[0, 1]))),
        Invalid::Coupling(3, 1)
    );
}

#[test]
fn a_root_gate_with_a_wire_too_many_is_never_consumed() {
    let mut root = circuit(2, "h 0; h 0");
    root.gates[1].wires[1] = 1;
    let mut ledger = ledger(root);
    let placed = on_root(&ledger, CANCEL_H, &[0, 1]);
    assert_eq!(fault(&mut ledger, &placed), Mismatch::Op);
}

#[test]
fn a_diff_with_many_parents_finds_each_gate_in_its_own() {
    const PARENTS: u32 = 40;
    let (pair, swapped) = ("cx 0 1; cx 0 2;", "cx 0 2; cx 0 1;");
    let mut ledger = ledger(circuit(3, &pair.repeat(PARENTS as usize)));
    let mut consumed = Vec::new();
    for first in (0..2 * PARENTS).step_by(2) {
        let parent = on_root(&ledger, SHARED_CONTROL, &[first, first + 1]);
        ledger.add_placed(&parent).unwrap();
        consumed.extend(parent.made());
    }
    let side = swapped.repeat(PARENTS as usize);
    let place = |consumed| Placed::new(rewrite(3, &side, &side, &[]), consumed, Vec::new());
    let child = ledger.add_placed(&place(consumed.clone())).unwrap().ix;
    assert_eq!(ledger.parents(child).unwrap().len(), PARENTS as usize);
    consumed.swap(61, 71);
    let refused = refusal(ledger.add_placed(&place(consumed)));
    assert_eq!(refused, Invalid::Diff(Mismatch::Wiring));
}
