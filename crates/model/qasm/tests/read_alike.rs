//! A result has what the readers of its input need, and reads as the same graph.

mod common;

use common::{device_gates, read, read_in, written};
use regraft_circuit::codec::Reader;
use regraft_circuit::{Angle, Coupling, Gate, Op, Slice, SlicedCircuit};
use regraft_qasm::{
    Basis, Frame, Program, Version, read_as_written, read_input, read_qasm, read_qasm_with_phase,
    write_qasm,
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

const QIBO: &str = "// Generated by QIBO 0.3.6\nOPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[2];";

#[test]
fn qibos_cu3_stays_as_it_is_written_and_under_qibos_name() {
    let call = "cu3(0.7,1.4,1.6) q[0],q[1];";
    for body in [call, "gate f a,b { cu3(0.7,1.4,1.6) b,a; } f q[1],q[0];"] {
        let source = format!("{QIBO} {body}");
        let text = result(&source);
        assert!(
            text.starts_with("// Generated by QIBO") && text.ends_with(call),
            "{text}"
        );
        let (program, gates) = (read(&source).unwrap(), Basis::nam());
        assert_eq!(
            program
                .frame
                .cost_of_misread_calls(&program.circuit, &gates)
                .two_qubit,
            2
        );
        assert!(!program.frame.can_lower_misread_calls());
        let unsigned = written(&program, &gates).replace("QIBO", "another");
        assert!(!program.frame.matches(&read(&unsigned).unwrap().frame));
    }
    let unsigned = |body: &str| format!("{} {body}", QIBO.replace("QIBO", "another"));
    assert!(!result(&unsigned(call)).contains("cu3"));
    let other = "cu1(0.7) q[0],q[1];";
    assert_eq!(read(&format!("{QIBO} {other}")), read(&unsigned(other)));
}

fn with(entangler: &str) -> Basis {
    Basis::new(
        &[("h", 0), ("x", 0), ("rz", 0), ("cx", 1), (entangler, 1)],
        "",
    )
    .unwrap()
}

/// The result of `source`, with a call of the library's `entangler` on its first two qubits.
fn result_with(entangler: &str, source: &str) -> String {
    let gates = with(entangler);
    read_input(source.as_bytes(), &gates).unwrap();
    let mut program = read_in(source, &gates).unwrap();
    let kind = gates.kind(entangler).unwrap();
    let angle = Angle::from_turns(u64::from(gates.has_angle(kind)) << 60);
    program
        .circuit
        .gates
        .push(Gate::two(Op::new(kind, angle), 0, 1));
    let text = written(&program, &gates);
    let again = read_in(&text, &gates).unwrap();
    assert!(
        program.frame.matches(&again.frame) && program.circuit == again.circuit,
        "{text}"
    );
    text
}

/// PennyLane would run such a definition on new wires. It refuses an include, and `U`.
#[test]
fn pennylane_is_kept_from_the_definition_of_a_gate_that_it_lacks() {
    for entangler in ["rzz", "rxx", "ecr"] {
        for body in ["cx q[0],q[1];", "cy q[0],q[1];", "bit s; cx q[0],q[1];"] {
            let text = result_with(entangler, &format!("{BARE} {body}"));
            assert!(
                text.contains("include")
                    || (text.lines())
                        .all(|it| !it.starts_with(&format!("gate {entangler}"))
                            || it.contains("{ U(")),
                "{text}"
            );
        }
    }
}

#[test]
fn no_include_is_added_that_declares_a_name_again() {
    for source in [
        format!("{BARE} bit[2] s; cx q[0],q[1];"),
        format!("{BARE} float phase; cx q[0],q[1];"),
        format!("{BARE} bit s; cx q[0],q[1]; if (s) cnot q[0],q[1];"),
        "OPENQASM 3.0; input float t; cx $0,$1;".into(),
        "OPENQASM 2.0; qreg s[2]; cx s[0],s[1];".into(),
    ] {
        for entangler in ["cz", "ecr", "rzz"] {
            let text = result_with(entangler, &source);
            assert!(!text.contains("include"), "{text}");
        }
    }
}

#[test]
fn a_packed_circuit_is_joined_as_a_list_is() {
    let gates = "cx q[0],q[1]; h q[1];".repeat(40_000);
    let source = format!(
        "{BARE} reset q; {gates} bit[2] a = \"01\"; bit[2] c; c = measure q; {gates} a = measure q;"
    );
    let program = read(&source).unwrap();
    let expected = written(&program, &Basis::nam());
    assert!(
        ["reset q;", "a = \"01\";", "c = measure q;"]
            .iter()
            .all(|it| expected.contains(it))
    );
    // The parts of the reset lie in two slices.
    let (first, rest) = program.circuit.gates.split_at(1);
    let slices = [Slice::pack(first), Slice::pack(rest)].concat();
    let (packed, mut text) = (SlicedCircuit::of(program.circuit.wires, slices), Vec::new());
    write_qasm(&program.frame, &packed, &Basis::nam(), &mut text).unwrap();
    assert!(text == expected.as_bytes());
}

#[test]
fn qibos_own_gates_are_known_in_its_files() {
    for (own, standard) in [
        ("gpi(0.2) q[0];", "rz(-0.2) q[0]; x q[0]; rz(0.2) q[0];"),
        ("gpi2(0.2) q[0];", "r(pi/2,0.2) q[0];"),
        ("prx(0.1,0.2) q[0];", "r(0.1,0.2) q[0];"),
        ("ms(0.0,0.0,0.5) q[0],q[1];", "rxx(0.5) q[0],q[1];"),
        ("fswap q[0],q[1];", "swap q[0],q[1]; cz q[0],q[1];"),
        ("csxdg q[0],q[1];", "csx q[0],q[1]; cx q[0],q[1];"),
    ] {
        let [source, other] = [own, standard].map(|it| format!("{QIBO} {it}"));
        common::assert_same_matrix(&source, &other, &Basis::nam());
        assert!(read(&source.replace("QIBO", "another")).is_err());
        for rest in ["", "cu3(0.7,1.4,1.6) q[0],q[1];"] {
            let name = own.split(['(', ' ']).next().unwrap();
            let kept = result(&format!("{QIBO} creg c[1]; if(c==1) {own} {rest}"));
            assert!(kept.contains(&format!("gate {name}")), "{kept}");
        }
    }
}

/// tequila takes a number or a multiple of π for an angle, and nothing shows that a file is its own.
#[test]
#[should_panic(expected = "tequila takes no sum")]
fn known_issue_tequila_cannot_read_an_angle_that_is_a_sum() {
    let source = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[1]; rz(0.4) q[0]; rz(pi/2) q[0];";
    let mut program = read(source).unwrap();
    let second = program.circuit.gates.pop().unwrap();
    let first = &mut program.circuit.gates[0].op.angle;
    *first = &*first + &second.op.angle;
    assert!(!text_of(&program).contains('+'), "tequila takes no sum");
}
