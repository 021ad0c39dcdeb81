//! OpenQASM 2 files of the kinds that break optimisers.

mod common;

use common::{HEADER_2, lowered_in, read, written};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_circuit::{Circuit, Cost, Coupling, Kind};
use regraft_qasm::{Basis, Program, WrittenCounts, read_qasm, write_qasm};

fn program(body: &str) -> Program {
    read(&format!("{HEADER_2}{body}")).unwrap()
}

fn lowered(body: &str) -> String {
    lowered_in(HEADER_2, body, &Basis::nam())
}

fn equal(a: &str, b: &str) -> bool {
    equal_up_to_phase(&Basis::nam(), &program(a).circuit, &program(b).circuit)
}

#[track_caller]
fn assert_refused(body: &str, cause: &str) {
    let error = read(&format!("{HEADER_2}h q[0];\n{body}\nh q[0];")).unwrap_err();
    assert!(error.cause.contains(cause), "{error}");
    assert_eq!(error.line, 6, "{error}");
}

#[test]
fn tiny_and_irrational_rotations_survive() {
    assert_eq!(
        lowered("cu1(pi/2^24) q[0],q[1]; rz(1e-13) q[2]; rz(pi/2^80) q[3];"),
        "rz(pi/33554432) q[0]; cx q[0],q[1]; rz(-pi/33554432) q[1]; cx q[0],q[1]; \
         rz(pi/33554432) q[1]; rz(1.0e-13) q[2]; rz(pi/1208925819614629174706176.0) q[3];"
    );
    assert_eq!(
        lowered("rz(2^0.5) q[0]; rz(1/pi) q[0]; rz(2^0.25) q[0];"),
        "rz(sqrt(2.0)) q[0]; rz(((1.0)/(3.141592653589793))) q[0]; rz(exp(ln(2.0)/4)) q[0];"
    );
}

#[test]
fn decimals_keep_every_digit() {
    assert_eq!(
        lowered("rz(0.12345678901234566) q[0]; t q[1]; s q[1];"),
        "rz(0.12345678901234566) q[0]; rz(pi/4) q[1]; rz(pi/2) q[1];"
    );
}

#[test]
fn operators_bind_as_usual() {
    assert_eq!(
        lowered("rz(-2^2) q[0]; rz(2^-2) q[0]; rz(2^3^2) q[0]; rz(1-2-3) q[0]; rz(1/2/4*-3) q[0];"),
        "rz(-4.0) q[0]; rz(0.25) q[0]; rz(512.0) q[0]; rz(-4.0) q[0]; rz(-0.375) q[0];"
    );
}

#[test]
fn angles_are_halved_before_they_are_reduced() {
    assert!(equal("crz(pi) q[0],q[1]; crz(pi) q[0],q[1];", "z q[0];"));
    assert!(equal("crz(2*pi) q[0],q[1];", "z q[0];"));
    assert!(equal(
        "gate half(a) b { rz(a/2) b; } half(2*pi) q[0];",
        "z q[0];"
    ));
    assert!(!equal("crz(2*pi) q[0],q[1];", ""));
}

#[test]
fn conditions_and_measurements_are_ordered_by_their_bits() {
    let body = "if(c==1) x q[0]; measure q[1] -> c[0]; if(c==1) x q[0];";
    assert_eq!(lowered(body), body);
    let circuit = program(body).circuit;
    assert_eq!(circuit.wires, 6);
    assert!(circuit.gates.iter().all(|gate| gate.op.kind == Kind::FENCE));
    assert!(!equal(
        body,
        "measure q[1] -> c[0]; if(c==1) x q[0]; if(c==1) x q[0];"
    ));
}

#[test]
fn nothing_crosses_a_reset_or_a_barrier() {
    assert!(!equal("h q[0]; reset q[0]; h q[0];", "reset q[0];"));
    assert!(!equal(
        "cx q[0],q[1]; barrier q; cx q[0],q[1];",
        "barrier q;"
    ));
    assert_eq!(
        program("h q[0]; barrier q; h q[3]; barrier q[3],q; h q[1];")
            .circuit
            .depth(),
        3
    );
}

#[test]
fn independent_fences_may_come_in_any_order() {
    let first = program("if(c==1) sx q[0]; reset q[1]; opaque a r; opaque b r; a q[2]; b q[3];");
    let second = program("opaque b r; b q[3]; opaque a s; a q[2]; reset q[1]; if(c==1) sx q[0];");
    assert!(first.frame.matches(&second.frame));
    assert!(equal_up_to_phase(
        &Basis::nam(),
        &first.circuit,
        &second.circuit
    ));
}

#[test]
fn frames_differ_when_a_fence_or_a_register_does() {
    let frame = |body| program(body).frame;
    let original = frame("gate g a { x a; } if(c==1) g q[0];");
    for changed in [
        "gate g a { x a; } if(c==2) g q[0];",
        "gate g a { x a; } if(c==1) g q[1];",
        "gate g a { h a; } if(c==1) g q[0];",
        "gate g a { x a; } if(c==1) g q[0]; qreg r[1];",
    ] {
        assert!(!original.matches(&frame(changed)), "{changed}");
    }
}

#[test]
fn a_conditioned_gate_outside_the_include_file_is_defined() {
    assert_eq!(
        lowered("if(c==1) sx q[0];"),
        "gate sx qubit_0 { h qubit_0; s qubit_0; h qubit_0; } if(c==1) sx q[0];"
    );
    assert_eq!(
        lowered("gate unused a { x a; } gate g(t) a { p(t/2) a; } if(c==0) g(1e-7) q;"),
        "gate p(angle_0) qubit_0 { u1(angle_0) qubit_0; } \
         gate g(angle_0) qubit_0 { p(angle_0/2) qubit_0; } if(c==0) g(1.0e-7) q;"
    );
}

#[test]
fn whole_registers_and_users_gates_work() {
    assert_eq!(
        lowered("qreg r[2]; gate g(t) a,b { cx a,b; rz(-t) b; } g(1) q[3],r; measure r -> c;"),
        "qreg r[2]; cx q[3],r[0]; rz(-1.0) r[0]; cx q[3],r[1]; rz(-1.0) r[1]; \
         measure r[0] -> c[0]; measure r[1] -> c[1];"
    );
    let mixed = program("h q; swap q[0],q[1]; ccx q[0],q[1],q[2]; if(c==0) x q[0];");
    assert_eq!(
        mixed.frame.written(),
        WrittenCounts {
            gates: 6,
            two_qubit: 1,
            wider: 1
        }
    );
    assert_eq!(Basis::nam().cost_of(&mixed.circuit), Cost::new(9, 22));
}

#[test]
fn opaque_gates_and_barriers_inside_definitions_stay_in_place() {
    assert_eq!(
        lowered(
            "opaque o(t) a; gate g(t) a,b { rz(0) a; h a; o(2*t) b; barrier a,b; x b; } g(pi) q[2],q[1];"
        ),
        "opaque o(angle_0) qubit_0; h q[2]; o(2*pi) q[1]; barrier q[2],q[1]; x q[1];"
    );
}

#[test]
fn a_users_gate_wins_over_the_standard_one_of_its_name() {
    assert_eq!(
        lowered("s q[0]; gate s a { x a; } s q[0];"),
        "rz(pi/2) q[0]; x q[0];"
    );
    assert_eq!(
        lowered("gate h a { x a; } h q[0]; if(c==0) h q[1];"),
        "gate h_custom qubit_0 { x qubit_0; } x q[0]; if(c==0) h_custom q[1];"
    );
    assert_eq!(lowered("gate h a { U(pi/2,0,pi) a; } h q[0];"), "h q[0];");
    assert_eq!(
        lowered("gate x a { x a; rz(1e-13) a; } x q[0];"),
        "x q[0]; rz(1.0e-13) q[0];"
    );
}

#[test]
fn parameters_written_by_pytket_stay_exact() {
    assert_eq!(
        lowered("gate g(a) b { rz((a/pi)*pi) b; } g(0.25*pi) q[0]; g(0.3) q[0];"),
        "rz(pi/4) q[0]; rz(0.3) q[0];"
    );
}

#[test]
fn mistakes_are_named_with_their_line() {
    for (body, cause) in [
        ("mystery q[0];", "unknown gate `mystery`"),
        ("cx q[0],q[0];", "one qubit twice"),
        ("cx q,q[0];", "one qubit twice"),
        ("if(c==1) cx q[0],q[0];", "one qubit twice"),
        ("h q[9];", "out of range"),
        ("h q[99999999999999999999999];", "out of range"),
        ("h r[0];", "unknown register `r`"),
        ("h c[0];", "expected a qubit"),
        ("h q[0]", "expected `;`"),
        ("h;", "takes 1 qubit(s), not 0"),
        ("rz q[0];", "takes 1 angle(s), not 0"),
        ("rz(theta) q[0];", "unknown parameter or function `theta`"),
        ("rz(1/0) q[0];", "division by zero"),
        ("gate g(a) b { rz(1/a) b; } g(0) q[0];", "division by zero"),
        ("rz(sqrt(-1)) q[0];", "no finite real value"),
        ("measure q -> c;", "differ"),
        ("qreg r[3]; cx q,r;", "differ in size"),
        ("creg q[1];", "declared twice"),
        ("gate g a { g a; }", "unknown gate `g`"),
        ("gate g a { } gate g a { }", "defined twice"),
        ("gate g a { h b; }", "not a qubit of this definition"),
        ("include \"mine.inc\";", "\"mine.inc\" is not supported"),
        ("h q[0]; # comment", "found `#`"),
    ] {
        assert_refused(body, cause);
    }
    assert!(read("").unwrap_err().cause.contains("OPENQASM"));
    assert!(read("OPENQASM 4.0;").unwrap_err().cause.contains("version"));
    let error = read_qasm(b"OPENQASM 2.0;\n// caf\xe9\n", &Basis::nam()).unwrap_err();
    assert_eq!(error.to_string(), "line 2: the file is not UTF-8 text");
}

#[test]
fn limits_are_named() {
    let chain = |first: &str, next: &dyn Fn(usize) -> String, length: usize| {
        let rest =
            (1..=length).map(|level| format!("gate g{level}(t) a {{ {} }} ", next(level - 1)));
        format!(
            "gate g0(t) a {{ {first} }} {} g{length}(1.1) q[0];",
            rest.collect::<String>()
        )
    };
    let twice = |inner| format!("g{inner}(t) a; g{inner}(t) a;");
    let brackets = format!("rz({}1{}) q[0];", "(".repeat(20_000), ")".repeat(20_000));
    for (body, cause) in [
        (chain("x a;", &twice, 40), "limit of 10000000 gate calls"),
        (chain("", &twice, 80), "limit of 10000000 gate calls"),
        (
            chain("x a;", &|inner| format!("g{inner}(t) a;"), 200),
            "limit of 100 nested definitions",
        ),
        (
            chain("rz(t) a;", &|inner| format!("g{inner}(t*t) a;"), 40),
            "limit of 32768 bits",
        ),
        (
            chain(
                "rz(t) a;",
                &|inner| format!("g{inner}(sin(t)+cos(t)) a;"),
                40,
            ),
            "1000 terms",
        ),
        (brackets, "limit of 100 levels"),
        (
            format!("rz({}1) q[0];", "1^".repeat(20_000)),
            "limit of 100 levels",
        ),
        (
            "qreg r[4000000000];".to_owned(),
            "limit of 4194304 qubits and bits",
        ),
        (
            "qreg r[4000000]; c4x r,q[0],q[1],q[2],q[3];".to_owned(),
            "limit of 50000000 gates",
        ),
        ("rz(2^2^2^2^2^2) q[0];".to_owned(), "limit of 32768 bits"),
        ("rz(1e-999999999) q[0];".to_owned(), "limit of 32768 bits"),
        ("rz(1e400) q[0];".to_owned(), "limit of 1e300"),
    ] {
        assert_refused(&body, cause);
    }
}

#[test]
fn spelling_does_not_change_the_result() {
    let body = "h q[0];\nrz(pi/4) q[1];\nrz(pi/4) q[2];\nh q[3];\nmeasure q[0] -> c[1];\n";
    let clean = format!("{HEADER_2}{body}");
    for variant in [
        clean.replace('\n', "\r\n"),
        clean.replace('\n', " "),
        clean.replace('\n', " // 注释 (комментарий); x q[0];\n"),
        clean.replace('\n', " // old line ends\r"),
        clean.replace(' ', "\t /* ) * */ "),
        clean.replace("pi/4", "pi // )\n /4"),
        clean
            .replace('[', " [ ")
            .replace('(', " ( ")
            .replace("h ", "h() "),
        clean.replace("pi/4", "0.7853981633974483"),
        format!("\u{feff}// first\n{clean}"),
    ] {
        assert_eq!(read(&variant).unwrap(), read(&clean).unwrap(), "{variant}");
    }
    // Only a file that Braket cannot read gets its include back.
    let bare = |text: &str| read(&text.replace("include \"qelib1.inc\";", "")).unwrap();
    assert_eq!(bare(&clean).circuit, read(&clean).unwrap().circuit);
    let not_brakets = format!("{clean}sdg q[3];");
    assert_eq!(bare(&not_brakets), read(&not_brakets).unwrap());
    // With no `cx`, the file might be for a reader that refuses the include.
    let bare = read(&clean.replace("include \"qelib1.inc\";", "")).unwrap();
    assert_eq!(bare.circuit, read(&clean).unwrap().circuit);
    let clean = clean + "cx q[0],q[1];";
    assert_eq!(
        read(&clean.replace("include \"qelib1.inc\";", "")).unwrap(),
        read(&clean).unwrap()
    );
}

#[test]
fn qubits_are_numbered_before_bits() {
    let frame = program("qreg r[1];").frame;
    let names = [3, 4, 5, 7].map(|wire| frame.wire_name(wire).unwrap_or_default());
    assert_eq!(names, ["q[3]", "r[0]", "c[0]", ""]);
}

#[test]
fn a_file_may_have_no_gates() {
    assert_eq!(written(&program(""), &Basis::nam()), HEADER_2);
    assert_eq!(read("OPENQASM 2.0;").unwrap().circuit, Circuit::new(0));
}

#[test]
fn a_circuit_that_does_not_fit_the_frame_is_not_written() {
    let frame = program("").frame;
    for other in ["reset q[0];", "qreg r[3]; h r[2];"] {
        assert!(
            write_qasm(
                &frame,
                &program(other).circuit,
                &Basis::nam(),
                &mut Vec::new()
            )
            .is_err()
        );
    }
}

#[test]
fn a_gate_that_is_standard_only_at_some_angles_keeps_its_own_meaning() {
    let vanishing = "a*(8*a-1)*(a-pi)*(169*a*a-47*47)*(169*a*a-141*141)";
    for extra in [vanishing, "a*(a-pi)*1e-20", "(a-pi)*1e-20", "sin(a)*0.5^60"] {
        let own = format!("gate rz(a) q {{ U(0,0,a + {extra}) q; }} rz(1) q[0];");
        let renamed = own.replace("rz", "mine");
        assert_eq!(lowered(&own), lowered(&renamed), "{extra}");
        assert_ne!(lowered(&own), lowered("rz(1) q[0];"), "{extra}");
    }
}

#[test]
fn a_definition_that_equals_the_standard_gate_is_read_as_it() {
    for (definition, call) in [
        ("gate sx a { sdg a; h a; sdg a; }", "sx q[0];"),
        ("gate h a { U(pi/2,0,pi) a; }", "h q[0];"),
        ("gate rz(t) a { u1(t/2) a; u1(t/2) a; }", "rz(0.3) q[0];"),
        (
            "gate swap a,b { cx b,a; cx a,b; cx b,a; }",
            "swap q[0],q[1];",
        ),
        (
            "gate rxx(t) a,b { h a; h b; cx a,b; rz(t) b; cx a,b; h b; h a; }",
            "rxx(0.3) q[0],q[1];",
        ),
        (
            "gate cu3(t,p,l) c,a { u1((l+p)/2) c; u1((l-p)/2) a; cx c,a;
               u3(-t/2,0,-(p+l)/2) a; cx c,a; u3(t/2,p,0) a; }",
            "cu3(1,2,3) q[0],q[1];",
        ),
    ] {
        assert_eq!(lowered(&format!("{definition} {call}")), lowered(call));
    }
}

#[test]
fn a_comment_that_readers_end_in_different_places_is_refused() {
    assert_refused("// note\rrz(1.0) q[0];", "carriage return");
    assert_eq!(lowered("// note\r\r\nx q[0]; // a\r// b\n"), "x q[0];");
    let returns_only = format!("{HEADER_2}// note\nx q[0];\n").replace('\n', "\r");
    assert_eq!(read(&returns_only).unwrap(), program("x q[0];"));
}

#[test]
fn a_coupling_map_may_be_lines_or_a_list() {
    for text in [
        "0 1\n2 1\n",
        "0,1\r\n2;1,\r\n",
        "[[0, 1], [1, 0], [2, 1]]",
        "\u{feff}[\n  [\n    0,\n    1\n  ],\n  [1, 2]\n]\n",
        "(0, 1)\n(1, 2)",
        "0.000000000000000000e+00 1.000000000000000000e+00\n1.000000000000000000e+00 2.000000000000000000e+00",
        "[[0., 1.], [1.0, 2.0]]",
    ] {
        assert_eq!(Coupling::parse(text).unwrap().pairs(), [(0, 1), (1, 2)]);
    }
    for bad in [
        "0,1\n2",
        "[[0,1],\n[1,2,3]]",
        "[[0,1],\n2]",
        "[[0,1],\n[1,2]",
        "0,1\n1.5,2",
        "0,1\n-1.0,2",
        "0,1\nnan,2",
        "0,1\n1e10,2",
    ] {
        assert_eq!(Coupling::parse(bad).unwrap_err().line, 2, "{bad}");
    }
}

#[test]
fn plain_operands_read_as_they_do_with_spaces_among_them() {
    let mut rng = fastrand::Rng::with_seed(1);
    let names = ["q", "q", "q", "qq", "qq", "c", "one", "both", ""];
    let indices = [
        "0",
        "1",
        "2",
        "02",
        "11",
        "12",
        "3",
        "",
        "-1",
        "1_0",
        "4294967296",
    ];
    let (gates, mut valid) = (Basis::nam(), 0);
    for _ in 0..20_000 {
        let (gate, qubits) = rng
            .choice([("h", 1), ("cx", 2), ("cx", 1), ("ccx", 3), ("gphase(1)", 1)])
            .unwrap();
        let first = rng
            .choice(["h q[0];", "h qq[0];", "c[0] = measure q[0];", "h one;", ""])
            .unwrap();
        let operand = |_| {
            format!(
                "{}[{}]",
                rng.choice(names).unwrap(),
                rng.choice(indices).unwrap()
            )
        };
        let operands =
            Vec::from_iter((0..qubits).map(operand)).join(rng.choice([",", ", ", ""]).unwrap());
        let call = format!(
            "{gate} {operands}{}",
            rng.choice([";", ";\nx q[1];", ",;", ""]).unwrap()
        );
        let [plain, spaced] = [call.clone(), call.replace('[', " [")].map(|call| {
            let head = "OPENQASM 3; include \"stdgates.inc\"; qubit[3] qq; qubit[12] q; qubit one; bit[2] c;";
            let text = format!("{head} let both = q ++ qq; {first}\n{call}");
            regraft_qasm::read_qasm(text.as_bytes(), &gates).map(|it| it.circuit)
        });
        assert_eq!(plain, spaced, "{first} {call}");
        valid += usize::from(plain.is_ok());
    }
    assert!(valid > 1_000, "{valid}");
}
