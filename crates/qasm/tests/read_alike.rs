//! A result has what the readers of its input need, and reads as the same graph.

mod common;

use common::{device_gates, read, read_in, written};
use regraft_circuit::Coupling;
use regraft_circuit::codec::Reader;
use regraft_qasm::{
    Basis, Frame, Program, Version, read_as_written, read_input, read_qasm, read_qasm_with_phase,
};

const BARE: &str = "OPENQASM 3.0; qubit[2] q;";
const QUANTINUUM: &str = "OPENQASM 2.0; include \"hqslib1.inc\";";

fn text_of(program: &Program) -> String {
    let mut stored = Vec::new();
    program.frame.encode(&mut stored);
    let frame = Frame::decode(&mut Reader::new(&stored)).unwrap();
    assert_eq!(frame, program.frame);
    let text = written(program, &Basis::nam());
    text.trim_end().replace('\n', " ")
}

fn result(source: &str) -> String {
    read_input(source.as_bytes(), &Basis::nam()).unwrap();
    text_of(&read(source).unwrap())
}

/// The result of `source` with its gates in this `order`.
fn reordered(source: &str, order: &[usize]) -> String {
    let mut program = read(source).unwrap();
    let gates = order.iter().map(|&at| program.circuit.gates[at].clone());
    program.circuit.gates = gates.collect();
    text_of(&program)
}

#[test]
fn statements_stay_whole_in_a_file_with_no_include() {
    for body in [
        "bit[2] c; cx q[0],q[1]; c = measure q; h q[0]; c = measure q;",
        "bit[2] c; cx q[0],q[1]; c[0] = measure q[0]; c[1] = measure q[1];",
        "bit a; cx q[0],q[1]; int n = 2; bit[2] s = \"01\"; bit b; s = \"01\"; bit t = s[0];",
        "cx q[0],q[1]; bit[2] c = measure q;",
    ] {
        let source = format!("{BARE} {body}");
        assert_eq!(result(&source), source);
    }
}

#[test]
fn gates_between_the_parts_of_a_measurement_go_before_it_or_after_it() {
    let source = format!("{BARE} bit[2] c; cx q[0],q[1]; h q[1]; c = measure q; x q[0];");
    assert_eq!(reordered(&source, &[0, 2, 4, 1, 3]), source);
}

#[test]
fn resets_and_measurements_are_joined_though_their_parts_alternate() {
    let head = format!("{BARE} qubit[2] r; bit[2] c; cx q[0],r[1];");
    let source = format!("{head} reset r; reset q; c = measure q; reset q;");
    assert_eq!(reordered(&source, &[0, 3, 1, 5, 7, 2, 4, 6, 8]), source);
}

#[test]
fn a_measurement_stays_split_if_one_part_waits_for_another() {
    let head = format!("{BARE} qubit a; bit[2] c;");
    let source = format!("{head} cx q[1],a; c = measure q; cx q[0],a;");
    assert_eq!(
        reordered(&source, &[1, 3, 0, 2]),
        format!("{head} c[0] = measure q[0]; cx q[0],a; cx q[1],a; c[1] = measure q[1];")
    );
}

#[test]
fn bits_are_declared_in_their_order_before_any_is_used() {
    let source = format!("{BARE} cx q[0],q[1]; bit s = 1; bit c; c = measure q[0];");
    assert_eq!(
        reordered(&source, &[0, 2, 1]),
        format!("{BARE} bit s; bit c; cx q[0],q[1]; c = measure q[0]; s = 1;")
    );
}

#[test]
fn a_frame_that_was_stored_without_its_split_statements_opens() {
    let program = read(&format!("{BARE} bit[2] c; cx q[0],q[1]; c = measure q;")).unwrap();
    let stored = b"\x05\x01\x02\x01q\x00\x00\x02\x01c\x01\x00\x02\x00\x02\
        \x14c[0] = measure q[0];\x14c[1] = measure q[1];\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x00\x01\x00";
    let frame = Frame::decode(&mut Reader::new(stored)).unwrap();
    assert!(program.frame.matches(&frame));
    let text = text_of(&Program { frame, ..program });
    assert!(text.ends_with("c[0] = measure q[0]; c[1] = measure q[1];"));
}

#[test]
fn a_barrier_that_only_a_gate_has_stays_in_a_gate_for_braket() {
    let source = format!("{BARE} gate f a,b {{ x a; barrier a,b; }} f q[0],q[1];");
    assert_eq!(
        result(&source),
        "OPENQASM 3.0; gate barrier_on_2 qubit_0,qubit_1 { barrier qubit_0,qubit_1; } \
         qubit[2] q; x q[0]; barrier_on_2 q[0],q[1];"
    );
    assert!(!result(&format!("{source} barrier q[0],q[1];")).contains("gate"));
}

#[test]
fn a_file_with_no_version_has_that_of_its_include() {
    for (head, version) in [
        ("include \"stdgates.inc\";", Version::Three),
        (
            "include \"qelib1.inc\"; // or \"stdgates.inc\"\n",
            Version::Two,
        ),
        ("include \"stdgates.inc\"; opaque far a;", Version::Two),
    ] {
        let program = read(&format!("{head} qreg q[1]; h q[0];")).unwrap();
        assert_eq!(program.frame.version(), version, "{head}");
    }
}

#[test]
fn a_file_in_u_and_cx_gets_no_include() {
    let source = |name: &str| {
        format!("OPENQASM 2.0; qreg {name}[2]; U(pi/2,0,pi) {name}[0]; CX {name}[0],{name}[1];")
    };
    let text = result(&source("t"));
    assert!(!text.contains("include") && text.contains("{ CX qubit_0,qubit_1; }"));
    // The result's own gates give way to these names.
    for name in ["t", "h", "rz", "cx", "cz", "id"] {
        for gates in [Basis::nam(), device_gates()] {
            let text = written(
                &read_input(source(name).as_bytes(), &gates).unwrap(),
                &gates,
            );
            let defined = text.lines().filter_map(|it| it.strip_prefix("gate "));
            let mut names = defined.map(|it| it.split([' ', '(']).next().unwrap());
            assert!(
                !text.contains("include") && names.all(|it| it != name),
                "{text}"
            );
        }
    }
}

/// Stim exports a reset in the X basis so.
#[test]
fn a_subroutine_may_have_the_name_of_an_included_gate_that_no_result_calls() {
    let source = "OPENQASM 3.0; include \"stdgates.inc\"; qubit q; \
        def rx(qubit a) { reset a; h a; } rx(q);";
    assert_eq!(result(source), source);
}

#[test]
fn calls_that_pytket_misreads_stay_in_a_quantinuum_result() {
    let head = format!("{QUANTINUUM} qreg q[4];");
    let calls = "cp(0.7) q[0],q[1]; cu(0.7,0.2,0.3,0.4) q[0],q[1]; rccx q[0],q[1],q[2]; \
        rc3x q[0],q[1],q[2],q[3];";
    let source = format!("{head} {calls}");
    assert_eq!(result(&source), source);
    let inside = format!("{head} gate g a,b {{ h a; cp(0.7) a,b; }} g q[1],q[0];");
    assert_eq!(
        result(&inside),
        format!("{head} h q[1]; cp(0.7) q[1],q[0];")
    );
    let with_cp = Basis::new(&[("h", 0), ("x", 0), ("rz", 0), ("cx", 1), ("cp", 1)], "").unwrap();
    let both = read_in(&format!("{source} cu1(0.3) q[0],q[1];"), &with_cp).unwrap();
    let text = written(&both, &with_cp).replace('\n', " ");
    assert_eq!(text, format!("{source} cu1(0.3) q[0],q[1]; "));
    // A definition says what is meant.
    let defined = "gate cp(t) a,b { cu1(t) a,b; } cp(0.7) q[0],q[1]; cs q[0],q[1];";
    assert!(!result(&format!("{head} {defined}")).contains("cp"));
}

#[test]
fn brakets_matrix_gate_is_held_to_the_map() {
    let line = Coupling::parse("0 1\n1 2").unwrap();
    for (head, qubits, fits) in [
        ("qubit[3] q;", "q[0], q[2]", false),
        ("qubit[3] q;", "q[2], q[1]", true),
        ("qubit[3] q;", "q[2]", true),
        ("qubit[3] q;", "q[0], q[1], q[2]", false),
        ("h $2;", "$0, $2", false),
        ("h $2;", "$0, $1", true),
        ("h $1;", "$0, $2", false),
    ] {
        let text = format!("OPENQASM 3.0; {head}\n#pragma braket unitary([[0, 1]]) {qubits}\n");
        let program = read_qasm(text.as_bytes(), &Basis::nam()).unwrap();
        assert_eq!(program.frame.check_fences(&line).is_ok(), fits, "{text}");
    }
}

/// Qiskit's `from_qasm_file` prefers its own gates to these definitions, and other readers do not.
#[test]
fn standard_gates_are_defined_with_their_phases_in_openqasm_2() {
    let gates = Basis::nam();
    for call in [
        "p(1) q[0]",
        "cp(1) q[0],q[1]",
        "cu(1,2,3,4) q[0],q[1]",
        "ecr q[0],q[1]",
        "c3x q[0],q[1],q[2],q[3]",
    ] {
        let source = format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[4]; {call};");
        let text = written(&read_as_written(source.as_bytes(), &gates).unwrap(), &gates);
        let phase = |text: &str| read_qasm_with_phase(text.as_bytes(), &gates).unwrap().1;
        assert!(text.contains("gate ") && !text.contains("sx"), "{text}");
        assert_eq!(phase(&text), phase(&source), "{text}");
    }
}
