//! OpenQASM 3.

mod common;

use std::collections::BTreeSet;

use common::{HEADER_3, assert_same_matrix, lowered_in, read, written};
use regraft_qasm::{Basis, read_angle, read_qasm_with_phase};

fn lowered(body: &str) -> String {
    lowered_in(HEADER_3, body, &Basis::nam())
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
         c[0] = measure q[0]; c[1] = measure q[1]; barrier; delay[160dt] q[2]; \
         if (c[0]) { x q[1]; if (!c[1] && (c == 2)) reset q[2]; } else { rzz(1.0) q[0],q[3]; }"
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
    let again = read(&written(&program, &Basis::nam())).unwrap();
    assert_eq!(again.circuit, program.circuit);
    assert!(again.frame.matches(&program.frame));
}

#[test]
fn global_phases_are_counted() {
    let source = format!(
        "{HEADER_3}input float a; gate g r {{ gphase(pi/8); }} gphase(0.5); g q; rz(a) q[0];"
    );
    let (_, phase) = read_qasm_with_phase(source.as_bytes(), &Basis::nam()).unwrap();
    assert_eq!(phase, read_angle("0.5+pi/2-a/2").unwrap());
    let own_sx = format!("{HEADER_3}gate sx r {{ rx(pi/2) r; }} sx q[0];");
    assert_same_matrix(
        &own_sx,
        &format!("{HEADER_3}rx(pi/2) q[0];"),
        &common::device_gates(),
    );
}

#[test]
fn numbers_indices_and_commas_may_be_spelt_in_any_way() {
    for (fancy, plain) in [
        ("rz(1_000.0_5e-0_1) q[0x1];", "rz(100.005) q[1];"),
        ("rz(0x10+0b11+0o7) q[-1];", "rz(26) q[3];"),
        (
            "cx q[0], q[ 1 + 1 ],; u2(1,2,) q[0];",
            "cx q[0],q[2]; u2(1,2) q[0];",
        ),
        ("gate g(a,) b, { rz(a) b,; } g(1) q[0];", "rz(1) q[0];"),
        ("h q[1:2]; x q[{3,0}];", "h q[1]; h q[2]; x q[3]; x q[0];"),
        ("cx q[:1], q[3:-1:2];", "cx q[0],q[3]; cx q[1],q[2];"),
        (
            "c[0:1] = measure q[0:2:3];",
            "c[0] = measure q[0]; c[1] = measure q[2];",
        ),
        ("h q[1:3][1]; x q[1:3][{2,0}];", "h q[2]; x q[3]; x q[1];"),
        ("bit b = measure q[0];", "bit b; b = measure q[0];"),
        ("gate g(a) { } g(0.2) ; gphase(1) q[0];", ""),
    ] {
        assert_eq!(lowered(fancy), lowered(plain), "{fancy}");
    }
    let unstated = read(HEADER_3.trim_start_matches("OPENQASM 3.0;")).unwrap();
    assert_eq!(unstated, read(HEADER_3).unwrap());
}

#[test]
fn constants_and_aliases_are_resolved() {
    assert_eq!(
        lowered(
            "const int n = 2; const float a = pi/n; qubit[n] r; let w = r ++ q[0:1]; \
             gate g b { rz(a) b; } g w[n]; cx w[0], q[n+1];"
        ),
        "const int n = 2; const float a = pi/n; qubit[2] r; let w = r ++ q[0:1]; \
         rz(pi/2) q[0]; cx r[0],q[3];"
    );
}

/// The wires of the fences of `body`. The variables are wire 6.
fn fenced(body: &str) -> Vec<u32> {
    let gates = read(&format!("{HEADER_3}{body}")).unwrap().circuit.gates;
    let fences = gates.iter().filter(|gate| !gate.op.kind.is_gate());
    let wires: BTreeSet<u32> = fences.flat_map(|gate| gate.wires().to_vec()).collect();
    wires.into_iter().collect()
}

#[test]
fn blocks_and_classical_code_stay_and_fence_all_that_they_can_touch() {
    let everything = &[0, 1, 2, 3, 4, 5, 6][..];
    for (body, wires) in [
        ("for int _ in [0:2] { cx q[0], q[1]; }", &[0, 1, 6][..]),
        ("for uint[2] i in {0, 1} h q[i];", &[0, 1, 2, 3, 6]),
        (
            "while (c[1]) { bool b; c[1] = measure q[2]; break; }",
            &[2, 5, 6],
        ),
        (
            "int s; s = c; switch (s) { case 0, 1 { s q[0]; } default { } }",
            &[0, 4, 5, 6],
        ),
        (
            "stretch d; box[100dt] { x q[3]; } delay[d * 2] q[1];",
            &[1, 3, 6],
        ),
        ("float u = 0.5; u *= 2; rz(u) q[1];", &[1, 6]),
        (
            "input uint[4] w; if (w < uint[8](c)) x q[0]; else { }",
            &[0, 4, 5, 6],
        ),
        ("rz(1/2) q[0]; rz(3 % 2) q[1];", &[0, 1, 6]),
        ("measure q[2];", &[2, 6]),
        ("c[0] ^= c[1];", &[4, 5, 6]),
        ("let r = q[2:3]; box { h r[0]; }", &[2, 3, 6]),
        ("duration d = durationof({x q[1];});", &[1, 6]),
        ("box { barrier; }", everything),
        ("if (c[0]) { end; }", everything),
        (
            "def f(qubit q, int n) -> bit { h q; return measure q; } c[0] = f(q[1], 1);",
            everything,
        ),
        ("#pragma fast", everything),
        ("cal { play(frame, [1.0]); }", everything),
    ] {
        assert_eq!(lowered(body), body);
        assert_eq!(fenced(body), wires, "{body}");
    }
}

#[test]
fn a_pragma_fences_qubits_that_are_declared_after_it() {
    assert_eq!(fenced("pragma x\nqubit r;"), [0, 1, 2, 3, 4, 5, 6, 7]);
    let program = read("OPENQASM 3;\n#pragma braket noise bit_flip(0.1) $0\nx $2;").unwrap();
    assert_eq!(program.circuit.gates.len(), 6);
}

#[test]
fn annotations_stay_with_what_they_annotate() {
    let body = "@bind a\ninput float a;\n@far\nqubit r;\n@slow 1\n@x\nh q[0];\n\
                @on.gate\ngate g w { s w; }\nbox { g r; }";
    let text = written(&read(&format!("{HEADER_3}{body}")).unwrap(), &Basis::nam());
    for part in [
        "@bind a\ninput float a;",
        "@far\nqubit r;",
        "@on.gate\ngate g ",
        "@slow 1\n@x\nh q[0];",
    ] {
        assert!(text.contains(part), "{text}");
    }
}

#[test]
fn gates_in_a_block_are_defined_in_the_result() {
    assert_eq!(
        lowered("gate h a { x a; } box { h q[0]; }"),
        "gate h_custom qubit_0 { x qubit_0; } box { h_custom q[0]; }"
    );
}

#[test]
fn modified_gates_are_lowered_with_their_exact_phase() {
    let own = "gate g(t) a,b { gphase(t); sx a; rzz(t) a,b; }";
    for (modified, plain) in [
        ("ctrl @ x q[0],q[1];", "cx q[0],q[1];"),
        (
            "ctrl(2) @ ctrl @ x q[0],q[1],q[2],q[3];",
            "c3x q[0],q[1],q[2],q[3];",
        ),
        (
            "negctrl @ rz(1) q[0],q[1];",
            "x q[0]; crz(1) q[0],q[1]; x q[0];",
        ),
        ("ctrl @ gphase(1) q[2];", "p(1) q[2];"),
        ("inv @ u3(1,2,3) q[0];", "u3(-1,-3,-2) q[0];"),
        ("pow(-3) @ ctrl @ t q[0],q[1];", "cp(-3*pi/4) q[0],q[1];"),
        ("pow(0) @ h q[0]; inv @ inv @ sx q[1];", "sx q[1];"),
        (
            "ctrl @ inv @ g(1) q[0],q[1],q[2];",
            "cx q[1],q[2]; crz(-1) q[0],q[2]; cx q[1],q[2]; h q[1]; csdg q[0],q[1]; h q[1]; p(-1) q[0];",
        ),
        (
            "gate z a { rz(pi) a; } ctrl @ z q[0],q[1];",
            "crz(pi) q[0],q[1];",
        ),
    ] {
        let [a, b] = [modified, plain].map(|body| format!("{HEADER_3}{own}{body}"));
        assert_eq!(fenced(&format!("{own}{modified}")), [], "{modified}");
        assert_same_matrix(&a, &b, &Basis::nam());
        assert_same_matrix(&a, &b, &common::device_gates());
    }
}

#[test]
fn a_modified_gate_with_no_exact_lowering_stays() {
    assert_eq!(
        lowered(
            "pow(0.5) @ z q[0]; inv @ ctrl @ U(1,2,3) q[1],q[0]; ctrl(3) @ ry(1) q[0],q[1],q[2],q[3];"
        ),
        "pow(0.5) @ z q[0]; ctrl(1) @ inv @ U(1.0,2.0,3.0) q[1],q[0]; ctrl(3) @ ry(1.0) q[0],q[1],q[2],q[3];"
    );
}

#[test]
fn a_redefined_gate_keeps_its_phase_under_a_modifier() {
    for call in [
        "pow(0.5) @ z q[0];",
        "gate g(t) a,b { h a; pow(t) @ ctrl @ z a,b; } g(2) q[0],q[1];",
        "gate g a,b { rz(1/2) a; negctrl @ z a,b; } g q[0],q[1];",
    ] {
        let program = read(&format!("{HEADER_3}gate z a {{ rz(pi) a; }} {call}")).unwrap();
        let text = written(&program, &Basis::nam());
        assert!(text.contains("@ z_custom "), "{text}");
        let plain = read(&text.replace("@ z_custom ", "@ z ")).unwrap();
        assert!(!program.frame.matches(&plain.frame), "{text}");
        for other in ["z", "p(pi)", "rz(-pi)", "gphase(1); rz(pi)"] {
            let changed = text.replace("{ rz(pi)", &format!("{{ {other}"));
            assert!(
                !program.frame.matches(&read(&changed).unwrap().frame),
                "{changed}"
            );
        }
    }
}

#[test]
fn a_kept_modifier_reads_back_although_the_result_defines_its_gate() {
    for call in [
        "pow(0.5) @ ecr q[0],q[1];",
        "ctrl(2) @ rzz(1.0) q[0],q[1],q[2],q[3];",
        "ctrl(1) @ u(1.0,2.0,3.0) q[0],q[1];",
    ] {
        for body in [call.to_owned(), format!("box {{ {call} }}")] {
            let text = lowered(&body);
            assert!(text.starts_with("gate ") && text.ends_with(&body), "{text}");
        }
    }
}

#[test]
fn mistakes_and_limits_are_named() {
    for (body, cause) in [
        ("for int i in [0:3] { h r[i]; }", "unknown name `r`"),
        ("box { mystery q[0]; }", "unknown gate `mystery`"),
        ("mystery q[0];", "unknown gate `mystery`"),
        ("box { h q[9]; }", "out of range"),
        ("h q[-5];", "out of range"),
        ("box { cx q[0], q[0]; }", "one qubit twice"),
        ("while (c[0]) { h q[0];", "the end of the file"),
        ("rz(a) q[0];", "unknown name `a`"),
        ("gate g a { rz(b) a; }", "unknown parameter"),
        ("input float a; a = 2 * a;", "assigning to `a`"),
        ("defcal x $0 { }", "`defcal` is not supported"),
        ("pow(100000000000) @ x q[0];", "limit"),
        ("def f(qubit a) { cx a,$0; cx a,$1; }", "cannot be mixed"),
        ("h $0;", "cannot be mixed"),
    ] {
        let error = read(&format!("{HEADER_3}{body}")).unwrap_err();
        assert!(
            error.line == 5 && error.cause.contains(cause),
            "{body}: {error}"
        );
    }
    for opening in ["if (c[0]) ", "box { ", "inv @ "] {
        let error = read(&format!("{HEADER_3}{}x q[0];", opening.repeat(20_000))).unwrap_err();
        assert!(error.cause.contains("limit of 100 levels"), "{error}");
    }
}

#[test]
fn under_a_control_a_gate_that_is_spelt_for_a_device_is_the_standard_one() {
    let gates = |own| {
        let source = format!("OPENQASM 3.0; {own} qubit[3] q; ctrl @ swap q[0],q[1],q[2];");
        read(&source).unwrap().circuit.gates
    };
    let own = "gate swap a,b { cx a,b; h a; h b; cx a,b; h a; h b; cx a,b; }";
    assert_eq!(gates(own), gates(""));
}
