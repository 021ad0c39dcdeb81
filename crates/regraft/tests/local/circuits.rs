//! Inputs that have broken other optimisers, from the file to the verified result.

use regraft_circuit::Cost;
use regraft_qasm::{Basis, read_qasm};

use crate::harness::{Desk, HEADER};

fn sorted(mut statements: Vec<String>) -> Vec<String> {
    statements.sort();
    statements
}

#[test]
fn swaps_that_would_close_a_cycle_leave_a_circuit() {
    let (_, report) = Desk::new()
        .optimize("cx q[0],q[1]; cx q[2],q[3]; h q[1]; h q[3]; cx q[2],q[1]; cx q[0],q[3];");
    assert_eq!(report["after"]["two_qubit"], 4);
}

#[test]
fn no_swap_is_hidden_in_the_order_of_the_outputs() {
    let (_, report) = Desk::new().optimize("h q[0]; cx q[0],q[1]; cx q[1],q[0];");
    assert_eq!(report["after"]["two_qubit"], 2);
}

#[test]
fn every_tiny_or_irrational_rotation_survives() {
    let desk = Desk::new();
    desk.optimize("cu1(pi/2^24) q[0],q[1]; rz(1e-13) q[2]; rz(pi/2^80) q[3];");
    let gates = Basis::nam();
    let result = read_qasm(desk.read("out/a.qasm").as_bytes(), &gates).unwrap();
    assert_eq!(gates.cost_of(&result.circuit), Cost::new(2, 7));
    let (statements, _) = desk.optimize("rz(sqrt(2)) q[0]; rz(1/pi) q[1];");
    assert_eq!(statements.len(), 2);
}

#[test]
fn angles_come_back_exactly() {
    let (statements, _) = Desk::new().optimize("rz(0.12345678901234566) q[0]; t q[1]; s q[1];");
    assert_eq!(
        sorted(statements),
        ["rz(0.12345678901234566) q[0];", "rz(3*pi/4) q[1];"]
    );
}

#[test]
fn two_controlled_half_turns_are_a_z_on_the_control() {
    let (statements, _) = Desk::new().optimize("crz(pi) q[0],q[1]; crz(pi) q[0],q[1];");
    assert_eq!(statements, ["rz(pi) q[0];"]);
}

#[test]
fn conditions_and_measurements_keep_their_order() {
    let (statements, _) =
        Desk::new().optimize("if(c==1) x q[0]; measure q[1]->c[0]; if(c==1) x q[0];");
    let starts: Vec<_> = statements.iter().map(|statement| &statement[..2]).collect();
    assert_eq!(starts, ["if", "me", "if"]);
}

#[test]
fn nothing_cancels_across_a_fence() {
    let desk = Desk::new();
    for body in [
        "h q[0]; reset q[0]; h q[0];",
        "cx q[0],q[1]; barrier q; cx q[0],q[1];",
    ] {
        let (statements, _) = desk.optimize(body);
        assert!(
            statements.len() == 3 && statements[0] == statements[2],
            "{statements:?}"
        );
    }
}

#[test]
fn gates_cancel_on_either_side_of_a_fence() {
    let (statements, report) =
        Desk::new().optimize("swap q[0],q[1]; swap q[1],q[0]; barrier q; h q[2]; h q[2];");
    assert_eq!(statements.len(), 1);
    assert_eq!(
        (
            &report["written"]["two_qubit"],
            &report["before"]["two_qubit"]
        ),
        (&2.into(), &6.into())
    );
}

#[test]
fn a_trivial_circuit_does_not_wait_for_its_deadline() {
    let desk = Desk::new();
    desk.write("in/none.qasm", HEADER);
    desk.write("in/one.qasm", &format!("{HEADER}h q[0];"));
    desk.write(
        "in/pair.qasm",
        &format!("{HEADER}cx q[0],q[1]; cx q[0],q[1];"),
    );
    desk.succeed("optimize in --out out --time 20m --threads 2");
    let report = desk.report("out");
    let circuits = report["circuits"].as_array().unwrap();
    assert!(
        circuits.len() == 3
            && circuits
                .iter()
                .all(|circuit| circuit["stopped"] == "exhausted")
    );
    assert_eq!(report["totals"]["two_qubit_after"], 0);
}

#[test]
fn a_parameter_may_have_the_name_of_a_gate() {
    let desk = Desk::new();
    desk.write(
        "a.qasm",
        "OPENQASM 3.0; include \"stdgates.inc\"; qubit[5] q; bit c; \
         gate mix(bar) a { pow(bar) @ x a; } gate bar a { s a; h a; } cx q[3],q[2]; \
         for int i in [0:1] { mix(0.3) q[0]; } pow(0.5) @ bar q[2]; if (c) { inv @ bar q[1]; }",
    );
    let run = desk.run("optimize a.qasm --out out --tries 100");
    assert!(run.status.success(), "{}", crate::harness::stderr(&run));
}
