//! Files for the readers of Braket, Quantinuum, PennyLane and PyZX.

mod common;

use common::{assert_same_matrix, device_gates, read, read_in, written};
use regraft_circuit::Angle;
use regraft_circuit::codec::Reader;
use regraft_qasm::{Basis, Frame, read_input};

fn result(source: &str, gate_set: &Basis) -> String {
    let program = read_in(source, gate_set).unwrap();
    let mut stored = Vec::new();
    program.frame.encode(&mut stored);
    assert_eq!(
        Frame::decode(&mut Reader::new(&stored)),
        Ok(program.frame.clone())
    );
    written(&program, gate_set).trim_end().replace('\n', " ")
}

#[test]
fn brakets_files_come_back_in_brakets_names() {
    let source =
        "OPENQASM 3.0; qubit[2] q; bit b; cnot q[0], q[1]; v q[0]; if (b) { zz(1) q[0], q[1]; }";
    let (head, tail) = (
        "OPENQASM 3.0; qubit[2] q; bit b;",
        "if (b) { zz(1.0) q[0],q[1]; }",
    );
    assert_eq!(
        result(source, &Basis::nam()),
        format!("{head} cnot q[0],q[1]; h q[0]; rz(pi/2) q[0]; h q[0]; {tail}")
    );
    assert!(result(source, &device_gates()).ends_with(&format!("v q[0]; {tail}")));
}

#[test]
fn a_qubit_that_had_a_gate_keeps_one_for_braket() {
    let text = result("OPENQASM 3.0; qubit[3] q; i q[0]; h q[2];", &Basis::nam());
    assert_eq!(text, "OPENQASM 3.0; qubit[3] q; i q[0]; h q[2];");
}

#[test]
fn a_qubit_that_an_own_gate_leaves_idle_gets_no_gate_for_braket() {
    let head = "OPENQASM 3.0; qubit[4] q;";
    let own = "gate f a,b,c,d { cnot a,c; i d; } gate g b,a,c,d { inv @ f a,b,c,d; }";
    for call in ["f q[0],q[1],q[2],q[3];", "g q[1],q[0],q[2],q[3];"] {
        let text = result(&format!("{head} {own} {}", call.repeat(3)), &Basis::nam());
        assert_eq!(
            text,
            format!("{head} i q[3];{}", " cnot q[0],q[2];".repeat(3))
        );
    }
    let phased = "gate f a { gphase(1); x a; } gate g a,b { f b; } g q[0],q[1];";
    let text = result(&format!("{head} {phased}"), &Basis::nam());
    assert!(text.ends_with("{ gphase(0.0); } qubit[4] q; no_phase q[0]; x q[1];"));
    for body in [
        "pow(0.5) @ x a;",
        "ctrl @ gphase(1) a; x a;",
        "barrier a; x a;",
    ] {
        let source = format!("{head} gate f a,b {{ {body} }} f q[0],q[1];");
        assert!(!result(&source, &Basis::nam()).contains("q[1]"), "{body}");
    }
    assert_eq!(
        result(
            "OPENQASM 3; gate f a,b,c { x b; } f $0,$1,$5;",
            &Basis::nam()
        ),
        "OPENQASM 3.0; gate no_gate qubit_0 {  } no_gate $5; x $1;"
    );
}

#[test]
fn a_control_that_braket_would_not_put_on_a_phase_is_refused() {
    let own = "qubit[2] q; gate f a { gphase(1); x a; } gate g a { f a; }";
    for (include, body, is_refused) in [
        ("", "ctrl @ f q[0],q[1];", true),
        (
            "",
            "gate k a,b { negctrl @ inv @ g a,b; } k q[0],q[1];",
            true,
        ),
        ("", "ctrl @ gphase(1) q[0]; inv @ g q[1];", false),
        ("include \"stdgates.inc\";", "ctrl @ f q[0],q[1];", false),
    ] {
        let source = format!("OPENQASM 3; {include} {own} {body}");
        let input = read_input(source.as_bytes(), &Basis::nam());
        assert_eq!(input.is_err(), is_refused, "{body}");
        // An earlier result of it can still be verified.
        read(&source).unwrap();
    }
}

#[test]
fn a_bare_barrier_names_no_idle_qubit_unless_another_barrier_does() {
    let source = "OPENQASM 3.0; qubit[2] q; x q[0]; barrier;";
    assert_eq!(result(source, &Basis::nam()), source);
    let both = result(&format!("{source} barrier q[0],q[1];"), &Basis::nam());
    assert!(both.ends_with("barrier q[0],q[1];"), "{both}");
}

#[test]
fn a_file_with_brakets_names_and_others_gets_the_standard_include() {
    let source = "OPENQASM 3; qubit[2] q; bit b; cx q[0], q[1]; if (b) si q[0];";
    assert!(result(source, &Basis::nam()).contains("stdgates.inc"));
    let included = "OPENQASM 3; include \"stdgates.inc\"; qubit q; v q;";
    assert!(read(included).unwrap_err().cause.contains("unknown gate"));
}

#[test]
fn a_result_with_the_standard_include_matches_an_input_without() {
    let body = "qubit[2] q; bit b; h q[0]; if (b) { ecr q[0], q[1]; }";
    let [bare, included] = ["", "include \"stdgates.inc\";"]
        .map(|include| read(&format!("OPENQASM 3; {include} {body}")).unwrap());
    assert!(bare.frame.matches(&included.frame) && bare.circuit == included.circuit);
}

#[test]
fn quantinuums_files_keep_their_include_and_their_classical_code() {
    let head = "OPENQASM 2.0; include \"hqslib1.inc\"; qreg q[2]; creg r[2]; creg s[2];";
    let kept = "s = 3; if(r>=2) RZZ(0.5) q[0],q[1]; r[0] = (r[1] ^ s[0]); if(r[1]==1) s[0] = 1; \
                if(r==1) sx q[0]; RNGseed(r); s = add(r, s); order2 q[0],q[1]; cu3(1.0,2.0,3.0) q[0],q[1];";
    assert_eq!(
        result(&format!("{head} Rz(0.5) q[0]; {kept}"), &Basis::nam()),
        format!("{head} rz(0.5) q[0]; {kept}")
    );
    let error = read(&format!("{head} mystery(0.5) q[0];")).unwrap_err();
    assert!(error.cause.contains("unknown gate"), "{error}");
}

const QUANTINUUM: &str = "OPENQASM 2.0; include \"hqslib1.inc\";";

fn with_phase_gates(names: &[&'static str]) -> Basis {
    let all = ["h", "x", "rz", "cx"].iter().chain(names);
    Basis::new(&Vec::from_iter(all.map(|&name| (name, 1))), "").unwrap()
}

/// pytket takes the `cp` of `hqslib1.inc` for the identity.
#[test]
fn a_quantinuum_result_does_not_rely_on_the_included_cp() {
    let source = format!("{QUANTINUUM} qreg q[2]; cs q[0],q[1];");
    assert_eq!(
        result(&source, &with_phase_gates(&["cp"])),
        format!("{QUANTINUUM} qreg q[2]; cu1(pi/2) q[0],q[1];")
    );
    let own = "gate cp(angle_0) qubit_0,qubit_1 { cu1(angle_0) qubit_0,qubit_1; }";
    assert_eq!(
        result(&source, &with_phase_gates(&["cp", "cu1"])),
        format!("{QUANTINUUM} {own} qreg q[2]; cp(pi/2) q[0],q[1];")
    );
    let gates = with_phase_gates(&["cp"]);
    let mut zero = read_in(&source, &gates).unwrap();
    zero.circuit.gates[0].op.angle = Angle::from_turns(0);
    assert!(written(&zero, &gates).contains(own));
    let kept = format!("{QUANTINUUM} qreg q[2]; cp(0.0) q[0],q[1];");
    assert_eq!(result(&kept, &gates), kept);
}

#[test]
fn a_quantinuum_file_that_defines_cp_keeps_a_definition() {
    let body = "qreg q[2]; creg c[1]; if(c==1) cp(0.5) q[0],q[1];";
    for (own, is_defined) in [("gate cp(a) c,t { cu1(a) c,t; }", true), ("", false)] {
        let text = result(&format!("{QUANTINUUM} {own} {body}"), &Basis::nam());
        assert_eq!(text.contains("gate cp("), is_defined, "{text}");
    }
}

#[test]
fn a_standard_gate_on_other_pairs_is_kept_beside_a_makers_gate_that_needs_it() {
    let own = "gate rzz(t) a,b { cx b,a; rz(t) a; cx b,a; }";
    let body = "qreg q[2]; creg c[1]; if(c==1) rzz(1) q[0],q[1]; if(c==1) RZZ(1) q[0],q[1];";
    let text = result(&format!("{QUANTINUUM} {own} {body}"), &Basis::nam());
    assert!(
        text.contains("cx qubit_1,qubit_0;") && text.contains("rzz_custom(1"),
        "{text}"
    );
}

/// Cirq reads no `gphase`.
#[test]
fn ecr_is_defined_with_its_phase_and_no_gphase() {
    let head = "OPENQASM 3.0; include \"stdgates.inc\"; qubit[2] q;";
    let source = format!("{head} ecr q[0],q[1];");
    let gates = with_phase_gates(&["ecr"]);
    let text = result(&source, &gates);
    assert!(
        text.contains("gate ecr") && !text.contains("gphase"),
        "{text}"
    );
    assert_same_matrix(&source, &text.replace("ecr", "own"), &Basis::nam());

    let earlier = "gate ecr qubit_0,qubit_1 { gphase(-pi/4); s qubit_0; sx qubit_1; \
                   cx qubit_0,qubit_1; x qubit_0; }";
    let [input, earlier] = [source, format!("{head} {earlier} ecr q[0],q[1];")]
        .map(|it| read_in(&it, &gates).unwrap());
    assert!(input.frame.matches(&earlier.frame) && input.circuit == earlier.circuit);
}

/// PennyLane refuses every `include`, and has `cx` and no `cnot`.
#[test]
fn a_file_with_no_include_gets_none_and_no_names_of_braket() {
    for gates in [Basis::nam(), device_gates()] {
        for body in [
            "cx a,b;",
            "cz a,b;",
            "cy a,b;",
            "sdg a;",
            "id a;",
            "U(1,2,3) a;",
            "ctrl @ U(1,2,3) a,b;",
            "ctrl(2) @ gphase(1) a,b;",
            "gate f(t) c { rx(t/2) c; } sdg a; f(3) b;",
        ] {
            let source = format!("OPENQASM 3.0; qubit a; qubit b; {body}");
            let text = result(&source, &gates);
            assert!(
                !text.contains("include") && !text.contains("cnot"),
                "{text}"
            );
            let [input, again] = [&source, &text].map(|it| read_in(it, &gates).unwrap().frame);
            assert!(input.is_written_like(&again), "{text}");
        }
    }
}

#[test]
fn kept_gates_that_are_made_of_u_need_no_include() {
    let head =
        "OPENQASM 3.0; gate f(t) a { U(t,0,1) a; } gate g a,b { f(2) a; ctrl @ U(pi,0,pi) a,b; }
        qubit[2] q; bit c;";
    for body in ["g q[0],q[1];", "if (c) f(1) q[0]; U(1,2,3) q[1];"] {
        result_with_no_include(&format!("{head} {body}"));
    }
}

/// The result of `source`, which has no include, whether it is lowered or written as it was.
fn result_with_no_include(source: &str) -> String {
    for gates in [
        Basis::nam(),
        device_gates(),
        with_phase_gates(&["ecr", "rzz", "t"]),
    ] {
        let unlowered = regraft_qasm::read_as_written(source.as_bytes(), &gates).unwrap();
        for text in [result(source, &gates), written(&unlowered, &gates)] {
            assert!(!text.contains("include"), "{text}");
            let [input, again] = [source, &text].map(|it| read_in(it, &gates).unwrap());
            assert!(input.frame.matches(&again.frame), "{text}");
            assert!(input.frame.is_written_like(&again.frame), "{text}");
            assert_eq!(input.circuit, again.circuit, "{text}");
        }
    }
    result(source, &Basis::nam())
}

#[test]
fn a_kept_standard_gate_that_is_defined_from_u_keeps_its_definition() {
    let head = "OPENQASM 3.0; gate s a { U(0,0,pi/2) a; } gate rz(t) a { U(0,0,t) a; }
        gate f a { s a; } qubit q; bit c;";
    for body in [
        "if (c) s q;",
        "if (c) f q;",
        "s q; if (c) rz(1) q; if (c) s q;",
    ] {
        let source = format!("{head} {body}");
        let text = result_with_no_include(&source);
        let own = "gate s qubit_0 { U(0.0,0.0,pi/2) qubit_0; }";
        assert!(text.contains(own), "{text}");
        let earlier = text
            .replace(own, "")
            .replacen(';', "; include \"stdgates.inc\";", 1);
        let [input, earlier] = [source, earlier].map(|it| read(&it).unwrap().frame);
        assert!(input.matches(&earlier) && input.has_phases_of(&earlier));
    }
}

/// Braket reads OpenQASM 2 that has only its own gates, and has no `qelib1.inc`.
#[test]
fn a_result_in_openqasm_2_has_an_include_only_if_braket_cannot_read_its_input() {
    let source = |body| format!("OPENQASM 2.0; qreg q[2]; creg c[1]; {body}");
    for body in [
        "",
        "h q[0];",
        "cy q[0],q[1];",
        "ecr q[0],q[1];",
        "U(1,2,3) q[0];",
        "CX q[0],q[1];",
        "gate sdg a { z a; s a; } if(c==1) sdg q[0];",
    ] {
        result_with_no_include(&source(body));
    }
    for body in ["cx q[0],q[1];", "opaque f a; f q[0];"] {
        assert!(result(&source(body), &Basis::nam()).contains("qelib1.inc"));
    }
}

#[test]
fn the_frame_of_openqasm_2_with_no_gate_takes_any_circuit() {
    let (head, gates) = (
        "OPENQASM 2.0; qreg q[2];",
        with_phase_gates(&["cz", "ecr", "rzz", "rxx"]),
    );
    for gate in ["cx", "cz", "ecr", "rzz(0.3)", "rxx(0.3)"] {
        let mut program = read_in(&format!("{head} {gate} q[0],q[1];"), &gates).unwrap();
        program.frame = read_in(head, &gates).unwrap().frame;
        let again = read_in(&written(&program, &gates), &gates).unwrap();
        assert!(
            again.circuit == program.circuit && program.frame.matches(&again.frame),
            "{gate}"
        );
    }
}

/// Braket ignores a barrier inside a gate, and counts the qubits of any other.
#[test]
fn a_barrier_in_a_gate_stays_in_one_for_braket() {
    let source = "OPENQASM 3.0; qubit[2] q; gate f a,b { x a; barrier a,b; } f q[0],q[1];";
    assert!(result_with_no_include(source).ends_with("x q[0]; barrier_on_2 q[0],q[1];"));
    for other in [
        format!("{source} barrier q[0],q[1];"),
        source.replace("barrier a,b", "barrier a,a"),
    ] {
        assert!(!result_with_no_include(&other).contains("barrier_on"));
    }
}

#[test]
fn the_result_of_a_modified_standard_gate_from_u_in_a_block_reads_back() {
    let head = "OPENQASM 3.0; gate h a { U(pi/2,0,pi) a; } gate sx a { U(pi/2,-pi/2,pi/2) a; }
        qubit[3] q; bit c; if (c) ctrl @ h q[0],q[1];";
    for body in [
        "h q[0];",
        "h q[0]; if (c) sx q[1]; ctrl(3) @ gphase(pi) q[0],q[1],q[2];",
    ] {
        result(&format!("{head} {body}"), &Basis::nam());
    }
}

#[test]
fn a_modified_standard_gate_from_u_in_a_block_needs_no_include() {
    let source = "OPENQASM 3.0; gate x a { U(pi,0,pi) a; } qubit[2] q; bit c;
        x q[0]; if (c) ctrl @ x q[0],q[1];";
    let text = result(source, &Basis::nam());
    assert!(!text.contains("include"), "Braket refuses the include");
}

#[test]
#[should_panic(expected = "PennyLane has no U")]
fn known_issue_pennylane_cannot_read_the_result_of_a_cp_that_is_defined_from_u() {
    let source =
        "OPENQASM 3.0; gate cp(t) a,b { ctrl @ U(0,0,t) a,b; } qubit[2] q; cp(1) q[0],q[1];";
    let text = result(source, &Basis::nam());
    assert!(text.ends_with("cp(1.0) q[0],q[1];"), "PennyLane has no U");
}

#[test]
fn a_kept_standard_gate_that_is_defined_from_u_needs_no_include() {
    let own = "gate s a { U(0,0,pi/2) a; } gate rz(t) a { U(0,0,t) a; } gate x a { U(pi,0,pi) a; }";
    for (version, registers, condition) in [
        ("3.0", "qubit[1] q; bit c;", "if (c)"),
        ("2.0", "qreg q[1]; creg c[1];", "if(c==1)"),
    ] {
        for (gates, call) in [
            (Basis::nam(), "s"),
            (Basis::nam(), "rz(1)"),
            (device_gates(), "x"),
        ] {
            let source = format!(
                "OPENQASM {version}; {own} {registers} U(1,2,3) q[0]; {call} q[0]; {condition} {call} q[0];"
            );
            let unlowered = regraft_qasm::read_as_written(source.as_bytes(), &gates).unwrap();
            for text in [result(&source, &gates), written(&unlowered, &gates)] {
                let [input, again] = [&source, &text].map(|it| read_in(it, &gates).unwrap());
                assert!(!text.contains("include"), "{text}");
                assert!(input.frame.matches(&again.frame), "{text}");
                assert!(input.frame.is_written_like(&again.frame), "{text}");
                assert_eq!(input.circuit, again.circuit, "{text}");
            }
        }
    }
}

/// Braket measures each qubit by itself, and PennyLane only whole registers.
#[test]
fn a_file_that_measures_a_whole_register_is_no_export_of_brakets() {
    let source = "OPENQASM 3.0; bit[2] b; qubit[2] q; cy q[0], q[1]; b = measure q;";
    assert!(!result(source, &Basis::nam()).contains("cnot"));
}

/// Braket's devices need `cnot` and may take no definition, so no spelling suits both.
#[test]
#[should_panic(expected = "PyZX has no cnot")]
fn known_issue_pyzx_cannot_read_the_result_of_brakets_export() {
    let source = "OPENQASM 3.0; bit[2] b; qubit[2] q; cy q[0], q[1]; b[0] = measure q[0];";
    let text = result(source, &Basis::nam());
    assert!(!text.contains("cnot"), "PyZX has no cnot");
}

/// Braket reads OpenQASM 2 that has only its own gates, and has no `qelib1.inc`.
#[test]
fn openqasm_2_in_brakets_gates_gets_no_include() {
    let source = "OPENQASM 2.0; qreg q[3]; cy q[0],q[1]; U(0,0,0) q[2];";
    let mut program = read(source).unwrap();
    program.circuit.gates.retain(|it| it.arity() == 2);
    assert_eq!(
        written(&program, &Basis::nam()).replace('\n', " "),
        "OPENQASM 2.0; gate cx qubit_0,qubit_1 { h qubit_1; cz qubit_0,qubit_1; h qubit_1; } \
         gate id qubit_0 { rz(0.0) qubit_0; } qreg q[3]; id q[2]; cx q[0],q[1]; "
    );
    assert!(result(&format!("{source} sdg q[0];"), &Basis::nam()).contains("include"));
}

/// PennyLane has no `U`. It reads the input only because it prefers its own `cx` to the file's.
#[test]
fn a_cx_that_is_defined_from_u_keeps_its_name() {
    let head = "OPENQASM 3.0; gate cx a,b { ctrl @ U(pi,0,pi) a,b; } qubit[2] q; bit c;";
    for body in ["cx q[0],q[1];", "cx q[1],q[0]; if (c) cx q[0],q[1];"] {
        let text = result_with_no_include(&format!("{head} {body}"));
        assert!(text.ends_with(body), "{text}");
    }
    let with_the_librarys = format!("{head} ctrl(2) @ gphase(1) q[0],q[1]; cx q[0],q[1];");
    assert!(result_with_no_include(&with_the_librarys).ends_with("@ U(pi,0.0,pi) q[0],q[1];"));
}

#[test]
fn results_in_the_wording_of_an_earlier_release_match_their_inputs() {
    let head = "OPENQASM 3.0; qubit[3] q; bit c;";
    for (body, now, earlier) in [
        (
            "if (c) rz(0.3+pi/2) q[0];",
            "if (c) rz(3.141592653589793/2+0.3) q[0];",
            "if (c) rz(pi/2+0.3) q[0];",
        ),
        (
            "ctrl @ ctrl @ h q[0],q[1],q[2];",
            "ctrl @ ctrl @ h q[0],q[1],q[2];",
            "ctrl(2) @ h q[0],q[1],q[2];",
        ),
        (
            "p(0.3+pi/2) q[0]; cx q[0],q[1];",
            "rz(3.141592653589793/2+0.3) q[0]; cx q[0],q[1];",
            "include \"stdgates.inc\"; rz(pi/2+0.3) q[0]; cx q[0],q[1];",
        ),
    ] {
        let text = result(&format!("{head} {body}"), &Basis::nam());
        assert_eq!(text, format!("{head} {now}"));
        let [input, earlier] = [body, earlier].map(|it| read(&format!("{head} {it}")).unwrap());
        assert!(input.frame.matches(&earlier.frame) && input.circuit == earlier.circuit);
    }
}
