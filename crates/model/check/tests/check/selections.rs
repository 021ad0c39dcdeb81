//! Selections: ancestry, overlap, cost, cycles and forks.

use regraft_check::{CheckError, Chosen, Invalid, Ledger};
use regraft_circuit::Cost;
use regraft_diff::{Placed, Selection};

use crate::setting::*;

/// Applies a selection that must be refused, and checks that nothing changed.
fn fault(
    ledger: &Ledger,
    chosen: &mut Chosen,
    selection: impl FnOnce(&Chosen) -> Selection,
) -> Invalid {
    let state = |chosen: &Chosen| {
        (
            chosen.head(),
            chosen.cost(),
            chosen.diffs().collect::<Vec<_>>(),
            chosen.snapshot(ledger).unwrap().ids,
        )
    };
    let earlier = state(chosen);
    let invalid = refusal(chosen.apply(ledger, &selection(chosen)));
    assert_eq!(state(chosen), earlier);
    invalid
}

/// Two diffs that overlap, and a child of the first.
fn family() -> (Ledger, [Placed; 3]) {
    let mut ledger = ledger(circuit(1, "h 0; h 0; h 0; h 0"));
    let [parent, rival] = [[1, 2], [2, 3]].map(|pair| on_root(&ledger, CANCEL_H, &pair));
    let child = Placed::new(
        instance(CANCEL_H),
        gates(ledger.root_id(), &[0, 3]),
        parent.made().collect(),
    );
    let diffs = [parent, rival, child];
    for diff in &diffs {
        ledger.add_placed(diff).unwrap();
    }
    (ledger, diffs)
}

#[test]
fn disjoint_diffs_that_close_a_cycle_are_never_both_chosen() {
    let mut ledger = ledger(circuit(4, CYCLE_TRAP));
    let swaps = [[0, 5], [1, 4]].map(|pair| on_root(&ledger, SHARED_CONTROL, &pair));
    for swap in &swaps {
        ledger.add_placed(swap).unwrap();
    }
    let chosen = &mut Chosen::new(&ledger);
    assert_eq!(
        fault(&ledger, chosen, |now| selection(
            now,
            &[],
            &[&swaps[0], &swaps[1]]
        )),
        Invalid::Cycle
    );
    chosen
        .apply(&ledger, &selection(chosen, &[], &[&swaps[0]]))
        .unwrap();
    assert_eq!(
        fault(&ledger, chosen, |now| selection(now, &[], &[&swaps[1]])),
        Invalid::Cycle
    );
    chosen
        .apply(&ledger, &selection(chosen, &[&swaps[0]], &[&swaps[1]]))
        .unwrap();
}

#[test]
fn a_set_holds_its_ancestors_and_consumes_no_gate_twice() {
    let (ledger, [parent, rival, child]) = &family();
    let chosen = &mut Chosen::new(ledger);
    assert_eq!(
        fault(ledger, chosen, |now| selection(now, &[], &[parent, rival])),
        Invalid::Overlap(rival.id)
    );
    assert_eq!(
        fault(ledger, chosen, |now| selection(now, &[], &[parent, parent])),
        Invalid::Overlap(parent.id)
    );
    assert_eq!(
        fault(ledger, chosen, |now| selection(now, &[], &[child])),
        Invalid::Overlap(child.id)
    );
    assert_eq!(
        fault(ledger, chosen, |now| selection(now, &[parent], &[])),
        Invalid::NotRemovable(parent.id)
    );
    chosen
        .apply(ledger, &selection(chosen, &[], &[parent, child]))
        .unwrap();
    assert!(chosen.circuit(ledger).gates.is_empty());
    assert_eq!(
        fault(ledger, chosen, |now| selection(now, &[parent], &[])),
        Invalid::NotRemovable(parent.id)
    );
    chosen
        .apply(ledger, &selection(chosen, &[child, parent], &[rival]))
        .unwrap();
    assert_eq!(chosen.circuit(ledger), circuit(1, "h 0; h 0"));
}

#[test]
fn a_diff_whose_ancestors_conflict_is_stored_but_never_chosen() {
    // Both parents consume the first `cx`. Each has an `h` at one end of the edge that the child spans.
    let mut ledger = ledger(circuit(2, "cx 0 1; h 0; h 0; cx 0 1"));
    let copy = |wires, side, indices: &[u32]| {
        Placed::new(
            rewrite(wires, side, side, &[]),
            gates(ledger.root_id(), indices),
            Vec::new(),
        )
    };
    let (left, right) = (
        copy(2, "cx 0 1; h 0", &[0, 1]),
        copy(3, "cx 0 1; h 2; cx 2 1", &[0, 2, 3]),
    );
    let child = Placed::new(
        instance(CANCEL_H),
        [gates(left.id, &[1]), gates(right.id, &[1])].concat(),
        Vec::new(),
    );
    for diff in [&left, &right, &child] {
        ledger.add_placed(diff).unwrap();
    }
    let chosen = &mut Chosen::new(&ledger);
    assert_eq!(
        fault(&ledger, chosen, |now| selection(
            now,
            &[],
            &[&left, &right, &child]
        )),
        Invalid::Overlap(right.id)
    );
    assert_eq!(
        fault(&ledger, chosen, |now| selection(
            now,
            &[],
            &[&right, &child]
        )),
        Invalid::Overlap(child.id)
    );
}

#[test]
fn a_selection_states_its_true_cost_parent_and_number() {
    let (ledger, [parent, _, child]) = &family();
    let chosen = &mut Chosen::new(ledger);
    let right = selection(chosen, &[], &[parent]);
    let cheap = fault(ledger, chosen, |_| Selection {
        cost: Cost::ZERO,
        ..right.clone()
    });
    assert_eq!(
        cheap,
        Invalid::Cost {
            claimed: Cost::ZERO,
            actual: Cost::new(0, 2)
        }
    );
    assert_eq!(
        fault(ledger, chosen, |_| Selection {
            number: 2,
            ..right.clone()
        }),
        Invalid::WrongParent
    );
    chosen.apply(ledger, &right).unwrap();
    assert_eq!(
        fault(ledger, chosen, |now| Selection {
            parent: None,
            ..selection(now, &[], &[child])
        }),
        Invalid::WrongParent
    );
}

#[test]
fn a_selection_of_an_unknown_diff_names_it() {
    let (ledger, [parent, ..]) = &family();
    let (mut chosen, unknown) = (Chosen::new(ledger), on_root(ledger, CANCEL_H, &[0, 1]));
    let outcome = chosen.apply(ledger, &selection(&chosen, &[], &[parent, &unknown]));
    assert!(matches!(outcome, Err(CheckError::MissingDiff(id)) if id == unknown.id));
    assert_eq!(chosen.circuit(ledger), **ledger.root());
}

#[test]
fn a_fork_is_crossed_whole_or_not_at_all() {
    let (ledger, [parent, rival, child]) = &family();
    let mut chosen = Chosen::new(ledger);
    let [ours, theirs, orphan] =
        [parent, rival, child].map(|diff| selection(&chosen, &[], &[diff]));
    chosen.apply(ledger, &ours).unwrap();
    assert_eq!(refusal(chosen.undo(ledger, &theirs)), Invalid::WrongParent);
    assert_eq!(
        refusal(chosen.switch(ledger, [&ours], [&orphan])),
        Invalid::Overlap(child.id)
    );
    assert_eq!(chosen.head(), Some((ours.id(), 1)));
    chosen.switch(ledger, [&ours], [&theirs]).unwrap();
    assert_eq!(
        chosen
            .diffs()
            .map(|ix| ledger.id(ix).unwrap())
            .collect::<Vec<_>>(),
        [rival.id]
    );
}
