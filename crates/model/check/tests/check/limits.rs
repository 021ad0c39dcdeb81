//! Short proofs that would take any amount of memory or time.

use regraft_check::{Checker, Invalid};
use regraft_circuit::{Circuit, Gate, Op};
use regraft_diff::{MAX_REWRITE_STEPS, Rewrite, Step};
use regraft_qasm::read_angle;
use regraft_rules::{RuleIx, sample};

/// Checks a rewrite of one `rz(angle)` whose steps all apply `rule`, each at the last gate made.
fn apply_again_and_again(rule: &str, angle: &str, steps: usize) -> Invalid {
    let library = sample::library(rule);
    let made = library.rules()[0].right.len() as u32;
    let rz = library.gate_set().kind("rz").unwrap();
    let side = Circuit {
        wires: 1,
        gates: vec![Gate::one(Op::new(rz, read_angle(angle).unwrap()), 0)],
    };
    let step = |number| Step {
        rule: RuleIx(0),
        anchor: number * made,
    };
    let steps = (0..steps as u32).map(step).collect();
    let rewrite = Rewrite::new(side.clone(), side, steps).unwrap();
    Checker::new(library).check(rewrite.into()).unwrap_err()
}

#[test]
fn one_rewrite_cannot_make_gates_without_end() {
    let rule = format!("rz(a) 0 -> {}rz(a) 0\n", "h 0; ".repeat(30));
    let refusal = apply_again_and_again(&rule, "pi/4", MAX_REWRITE_STEPS);
    assert_eq!(refusal, Invalid::TooLarge);
    let refusal = apply_again_and_again(&rule, "pi/4", 1000);
    assert!(matches!(refusal, Invalid::Result(_)));
}

#[test]
fn one_rewrite_cannot_copy_a_long_angle_without_end() {
    let angle = Vec::from_iter((0..2000).map(|symbol| format!("s{symbol}"))).join("+");
    let rule = "rz(a) 0 -> rz(2*a) 0; rz(-a) 0\n";
    assert_eq!(
        apply_again_and_again(rule, &angle, 10_000),
        Invalid::TooLarge
    );
}

#[test]
fn lemmas_cannot_take_time_without_end() {
    let library = sample::library("h 0; h 0 -> nothing\n");
    let wire = |wire| {
        format!(
            "h {wire}; rz(pi/2^{}) {wire}; h {wire}; rz(pi/2^{}) {wire}",
            9 + wire,
            20 + wire
        )
    };
    let side =
        Vec::from_iter((0..6).map(wire)).join("; ") + "; cx 0 1; cx 1 2; cx 2 3; cx 3 4; cx 4 5";
    let lemma = format!("{side} -> {side} by |\n");
    assert!(library.with_appendix(&format!("lemmas 1\n{lemma}")).is_ok());
    let error = library.with_appendix(&format!("lemmas 1\n{}", lemma.repeat(10_000)));
    assert!(error.unwrap_err().to_string().contains("too intricate"));
}
