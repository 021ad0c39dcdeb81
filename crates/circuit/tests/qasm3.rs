//! Flat OpenQASM 3.

mod common;

use common::{HEADER_3, assert_same_matrix, lowered_in, read, written};
use regraft_circuit::{Angle, GateSet, read_qasm_with_phase};

fn lowered(body: &str) -> String {
    lowered_in(HEADER_3, body, &GateSet::nam())
}

#[test]
fn inputs_are_symbols() {
    assert_eq!(
        lowered(
            "input float[64] _θ_0_; input float b; crz(2*_θ_0_ + b**2) q[0], q[1]; rz(log(b)) q[2];"
        ),
        "input float[64] _θ_0_; input float b; rz(_θ_0_+((b)*(b))/2) q[1]; cx q[0],q[1]; \
         rz(-_θ_0_-((b)*(b))/2) q[1]; cx q[0],q[1]; rz(log(b)) q[2];"
    );
}

#[test]
fn measurements_delays_and_branches_are_kept() {
    let body = "c[0] = measure q[0];\nmeasure q[1] -> c[1];\nbarrier;\ndelay[160dt] q[2];\n\
                if (c[0]) {\n  x q[1];\n  if (!c[1] && (c == 2)) reset q[2];\n} else {\n  rzz(1) q[0], q[3];\n}";
    assert_eq!(
        lowered(body),
        "gate rzz(angle_0) qubit_0,qubit_1 { cx qubit_0,qubit_1; rz(angle_0) qubit_1; cx qubit_0,qubit_1; } \
         c[0] = measure q[0]; c[1] = measure q[1]; barrier q[0],q[1],q[2],q[3]; delay[160dt] q[2]; \
         if (c[0]) { x q[1]; if (!c[1] && (c == 2)) { reset q[2]; } } else { rzz(1.0) q[0],q[3]; }"
    );
}

#[test]
fn a_branch_fences_every_wire_that_it_mentions() {
    let circuit = read(&format!(
        "{HEADER_3}if (c[1]) {{ x q[0]; }} else {{ c[0] = measure q[2]; }}"
    ))
    .unwrap()
    .circuit;
    let mut wires: Vec<u32> = circuit
        .gates
        .iter()
        .flat_map(|gate| gate.wires().to_vec())
        .collect();
    wires.sort_unstable();
    wires.dedup();
    assert_eq!(wires, [0, 2, 4, 5]);
}

#[test]
fn single_qubits_and_bits_have_no_index() {
    assert_eq!(
        lowered("qubit a; bit b; cx a, q[0]; b = measure a;"),
        "qubit a; bit b; cx a,q[0]; b = measure a;"
    );
}

#[test]
fn hardware_qubits_keep_their_numbers_and_their_count() {
    let mut program = read("OPENQASM 3; bit[1] c; c[0] = measure $2; cx $5, $1;").unwrap();
    assert_eq!((program.frame.qubits(), program.circuit.wires), (6, 7));
    program.circuit.gates.pop();
    let again = read(&written(&program, &GateSet::nam())).unwrap();
    assert_eq!(again.circuit, program.circuit);
    assert!(again.frame.matches(&program.frame));
}

#[test]
fn global_phases_are_counted() {
    let source = format!(
        "{HEADER_3}input float a; gate g r {{ gphase(pi/8); }} gphase(0.5); g q; rz(a) q[0];"
    );
    let (_, phase) = read_qasm_with_phase(source.as_bytes(), &GateSet::nam()).unwrap();
    assert_eq!(phase, "0.5+pi/2-a/2".parse::<Angle>().unwrap());
    let own_sx = format!("{HEADER_3}gate sx r {{ rx(pi/2) r; }} sx q[0];");
    assert_same_matrix(
        &own_sx,
        &format!("{HEADER_3}rx(pi/2) q[0];"),
        &common::device_gates(),
    );
}

#[test]
fn unsupported_constructs_are_named() {
    for (body, cause) in [
        (
            "ctrl @ x q[0], q[1];",
            "gate modifier `ctrl` is not supported",
        ),
        (
            "gate g a { inv @ s a; }",
            "gate modifier `inv` is not supported",
        ),
        (
            "for int i in [0:3] { h q[i]; }",
            "control flow `for` is not supported",
        ),
        (
            "if (c[0]) { while (c[1]) { h q[0]; } }",
            "control flow `while` is not supported",
        ),
        ("let r = q[0:1];", "alias keyword `let` is not supported"),
        ("def f() { }", "subroutine keyword `def` is not supported"),
        ("box { h q[0]; }", "`box` is not supported"),
        (
            "int[8] n = 1;",
            "classical declaration `int` is not supported",
        ),
        ("input angle a;", "`input` of type `angle` is not supported"),
        ("c[0] = c[1];", "classical assignment is not supported"),
        ("h q[0:2];", "slices"),
        ("rz(1/2) q[0];", "integer division"),
        ("h $0;", "cannot be mixed"),
        ("delay[d] q[0];", "a fixed length of time"),
        ("#pragma fast", "found `#`"),
    ] {
        let error = read(&format!("{HEADER_3}{body}")).unwrap_err();
        assert!(
            error.line == 5 && error.cause.contains(cause),
            "{body}: {error}"
        );
    }
    let error = read(&format!("{HEADER_3}{}x q[0];", "if (c[0]) ".repeat(20_000))).unwrap_err();
    assert!(error.cause.contains("limit of 100 levels"), "{error}");
}
