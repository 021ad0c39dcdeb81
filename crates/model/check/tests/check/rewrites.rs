//! Rewrites whose steps do not prove them.

use std::sync::Arc;

use regraft_check::{Checker, Difference, Invalid, Mismatch};
use regraft_circuit::{Angle, Circuit, Gate, Kind, Op};
use regraft_diff::{Rewrite, Step};
use regraft_qasm::read_angle;
use regraft_rules::{RuleIx, sample};

use crate::setting::*;

fn fault(wires: u32, before: &str, after: &str, steps: &[Step]) -> Invalid {
    CHECKER
        .check(rewrite(wires, before, after, steps))
        .unwrap_err()
}

fn at_step(step: usize, cause: Mismatch) -> Invalid {
    Invalid::Step { step, cause }
}

#[test]
fn a_step_may_use_the_gates_of_earlier_steps() {
    CHECKER
        .check(rewrite(
            1,
            "rz 0 1; rz 0 2; rz 0 3",
            "rz 0 6",
            &[step(MERGE, 0), step(MERGE, 3)],
        ))
        .unwrap();
}

#[test]
fn a_step_must_match_in_kind_angle_port_and_wire() {
    assert_eq!(
        fault(1, "h 0; x 0", "", &[step(CANCEL_H, 0)]),
        at_step(0, Mismatch::Op)
    );
    assert_eq!(
        fault(1, "rz 0 1", "", &[step("rz(0) 0 -> nothing", 0)]),
        at_step(0, Mismatch::Op)
    );
    assert_eq!(
        fault(2, "cx 0 1; cx 1 0", "", &[step(CANCEL_CX, 0)]),
        at_step(0, Mismatch::Wiring)
    );
    assert_eq!(
        fault(3, "cx 0 1; cx 0 2", "", &[step(CANCEL_CX, 0)]),
        at_step(0, Mismatch::Wiring)
    );
    assert_eq!(
        fault(2, "cx 0 1; h 1; cx 0 1", "h 1", &[step(CANCEL_CX, 0)]),
        at_step(0, Mismatch::Wiring)
    );
    assert_eq!(
        fault(1, "h 0; h 0", "", &[step(CANCEL_CX, 0)]),
        at_step(0, Mismatch::Wiring)
    );
}

#[test]
fn a_match_does_not_wrap_around_the_end_of_a_wire() {
    assert_eq!(
        fault(1, "h 0; x 0; h 0", "x 0", &[step(CANCEL_H, 2)]),
        at_step(0, Mismatch::Wiring)
    );
}

#[test]
fn an_anchor_must_be_a_live_gate_and_a_rule_must_be_listed() {
    let before = "h 0; h 0; h 0; h 0";
    assert_eq!(
        fault(1, before, "", &[step(CANCEL_H, 4)]),
        at_step(0, Mismatch::NoSuchGate)
    );
    assert_eq!(
        fault(1, before, "", &[step(CANCEL_H, 0), step(CANCEL_H, 1)]),
        at_step(1, Mismatch::Consumed)
    );
    let rule = CHECKER.library().rules().len() as u32;
    assert_eq!(
        fault(
            1,
            before,
            "",
            &[Step {
                rule: RuleIx(rule),
                anchor: 0
            }]
        ),
        Invalid::UnlistedRule { step: 0, rule }
    );
}

#[test]
fn the_result_must_be_the_replayed_one() {
    let steps = [step(MERGE, 0)];
    let result = |after| fault(2, "rz 0 1; rz 0 2; cx 0 1", after, &steps);
    assert_eq!(
        result("rz 0 4; cx 0 1"),
        Invalid::Result(Difference::Gate(0))
    );
    assert_eq!(
        result("rz 1 3; cx 1 0"),
        Invalid::Result(Difference::Gate(0))
    );
    assert_eq!(
        result("rz 0 3; cx 1 0"),
        Invalid::Result(Difference::Gate(1))
    );
    assert_eq!(
        result("rz 0 3; cx 0 1; h 0"),
        Invalid::Result(Difference::Gate(2))
    );
    assert_eq!(result("rz 0 3"), Invalid::Result(Difference::Missing));
}

#[test]
fn the_smallest_angle_counts() {
    let rz = |turns| {
        Gate::one(
            Op::new(gate_set().kind("rz").unwrap(), Angle::from_turns(turns)),
            0,
        )
    };
    let before = Circuit {
        wires: 1,
        gates: vec![rz(1)],
    };
    let claim = Rewrite::new(before, Circuit::new(1), vec![step("rz(0) 0 -> nothing", 0)]).unwrap();
    assert_eq!(
        CHECKER.check(Arc::new(claim)).unwrap_err(),
        at_step(0, Mismatch::Op)
    );
}

#[test]
fn the_sides_hold_only_library_gates_and_the_first_is_connected() {
    assert!(matches!(
        fault(2, "h 0; h 1", "h 0; h 1", &[]),
        Invalid::Sides(_)
    ));
    let h = gate_set().kind("h").unwrap();
    let strangers = [
        Gate::two(Op::plain(h), 0, 1),
        Gate::one(Op::plain(gate_set().kind("cx").unwrap()), 0),
        Gate::one(Op::new(h, Angle::from_turns(1)), 0),
        Gate::one(Op::plain(Kind(17)), 0),
    ];
    for stranger in strangers {
        let mut side = circuit(2, "cx 0 1");
        side.gates.push(stranger);
        let claim = Rewrite::new(side.clone(), side, Vec::new()).unwrap();
        assert!(matches!(
            CHECKER.check(Arc::new(claim)),
            Err(Invalid::Sides(_))
        ));
    }
}

#[test]
fn a_check_holds_for_one_library_only() {
    let other = sample::library(&format!("{RULES}x 1; cx 0 1 -> cx 0 1; x 1\n"));
    let checked = Checker::new(other).check(instance(CANCEL_H)).unwrap();
    assert_eq!(
        refusal(ledger(circuit(1, "h 0")).add_checked(&checked)),
        Invalid::OtherLibrary
    );
}

#[test]
fn a_ledger_keeps_the_first_valid_proof() {
    let mut ledger = ledger(circuit(1, "h 0"));
    let proofs = [[0, 0], [0, 2], [1, 0]].map(|anchors| {
        rewrite(
            1,
            "h 0; h 0; h 0; h 0",
            "",
            &anchors.map(|anchor| step(CANCEL_H, anchor)),
        )
    });
    assert_eq!(
        refusal(ledger.add_rewrite(&proofs[0])),
        at_step(1, Mismatch::Consumed)
    );
    assert!(ledger.add_rewrite(&proofs[1]).unwrap().new);
    let again = ledger.add_rewrite(&proofs[2]).unwrap();
    assert!(!again.new);
    assert_eq!(ledger.rewrite(again.ix).unwrap(), proofs[1]);
}

#[test]
fn one_gate_cannot_match_two() {
    let rule = "cx 0 1; cx 2 3; cx 0 3 -> cx 0 3; cx 0 1; cx 2 3";
    assert_eq!(
        fault(2, "cx 0 1; cx 0 1", "cx 0 1", &[step(rule, 0)]),
        at_step(0, Mismatch::Wiring)
    );
}

#[test]
fn a_variable_that_stands_twice_on_the_left_must_agree_with_itself() {
    for (second, good, bad) in [("a", 1, 7), ("-a", 7, 1)] {
        let text = format!("rz(a) 0; cx 0 1; rz({second}) 0 -> rz(a) 0; rz({second}) 0; cx 0 1\n");
        let checker = Checker::new(sample::library(&text));
        let check = |angle| {
            let before = format!("rz 0 1; cx 0 1; rz 0 {angle}");
            let after = format!("rz 0 1; rz 0 {good}; cx 0 1");
            let (rule, anchor) = (RuleIx(0), 0);
            checker.check(rewrite(2, &before, &after, &[Step { rule, anchor }]))
        };
        check(good).unwrap();
        let cause = Mismatch::Op;
        assert_eq!(check(bad).unwrap_err(), Invalid::Step { step: 0, cause });
    }
}

#[test]
fn angles_that_only_round_or_hash_alike_are_not_equal() {
    let rz = |angle: &Angle| Gate::one(Op::new(gate_set().kind("rz").unwrap(), angle.clone()), 0);
    let [a, b] = ["0.3", "sqrt(2)"].map(|text| read_angle(text).unwrap());
    let sum = &a + &b;
    let check = |merged: &Angle| {
        let (before, after) = ([rz(&a), rz(&b)], [rz(merged)]);
        let steps = vec![step(MERGE, 0)];
        let rewrite = Rewrite::new(Circuit::from_iter(before), Circuit::from_iter(after), steps);
        CHECKER.check(Arc::new(rewrite.unwrap())).map(drop)
    };
    assert_eq!(check(&sum), Ok(()));
    for other in [
        Angle::from_turns(sum.shadow()),
        read_angle(&sum.radians().to_string()).unwrap(),
        &sum + &read_angle("1e-400").unwrap(),
    ] {
        assert_eq!(check(&other), Err(Invalid::Result(Difference::Gate(0))));
    }
}
