//! What a kept statement holds, and what a result keeps of it.

mod common;

use common::{HEADER_2, HEADER_3, lowered_in, read, read_in, written};
use regraft_circuit::codec::Reader;
use regraft_circuit::{Coupling, Extent};
use regraft_qasm::{Basis, Frame, OffMap, read_qasm, read_qasm_with_phase, written_extent};

fn lowered(body: &str) -> String {
    lowered_in(HEADER_3, body, &Basis::nam())
}

fn result(source: &str) -> String {
    written(&read(source).unwrap(), &Basis::nam()).replace('\n', " ")
}

#[test]
fn a_bare_barrier_holds_the_qubits_that_come_later() {
    for fence in ["barrier;", "delay[100ns];", "if (true) { barrier; }"] {
        let source = format!("OPENQASM 3.0; {fence} h $1; {fence} x $3;");
        assert_eq!(result(&source), format!("{source} "));
        let gates = read(&source).unwrap().circuit.gates;
        assert_eq!(
            gates
                .iter()
                .filter(|gate| gate.wires().contains(&3))
                .count(),
            3
        );
    }
    let [bare, listed] = [
        "barrier; qubit r;",
        "qubit r; barrier q[0],q[1],q[2],q[3],r;",
    ]
    .map(|body| read(&format!("{HEADER_3}{body}")).unwrap());
    assert!(bare.frame.matches(&listed.frame) && bare.circuit == listed.circuit);
}

#[test]
fn a_qubit_that_a_fence_names_needs_no_gate() {
    let source = "OPENQASM 3.0;\n#pragma braket verbatim\nbox { cnot $0,$2; }";
    assert_eq!(result(source), format!("{} ", source.replace('\n', " ")));
    assert!(result("OPENQASM 3; x $2; barrier;").contains("x $2;"));
}

#[test]
fn a_fence_keeps_the_phase_of_the_files_own_gates() {
    let own = "gate sxdg a { s a; h a; s a; }";
    let kept = "gate sxdg qubit_0 { s qubit_0; h qubit_0; s qubit_0; }";
    for fence in ["box { sxdg q[0]; }", "if (c[0]) { sxdg q[0]; }"] {
        assert_eq!(
            lowered(&format!("{own} {fence}")),
            format!("{kept} {fence}")
        );
    }
    assert!(lowered(&format!("{own} gate g a {{ sxdg a; }} box {{ g q[0]; }}")).contains(kept));
    assert_eq!(
        lowered("gate z a { rz(pi) a; } box { z q[0]; }"),
        "gate z_custom qubit_0 { rz(pi) qubit_0; } box { z_custom q[0]; }"
    );
    let text = lowered("gate u(a,b,c) w { U(a,b,c) w; } ctrl @ u(1,2,3) q[0],q[1];");
    assert!(text.contains("{ U(angle_0,"), "{text}");
}

#[test]
fn a_library_gate_in_a_fence_keeps_its_name_and_the_files_phase() {
    let gate_set = Basis::new(&[("h", 0), ("x", 0), ("rz", 0), ("ecr", 1)], "").unwrap();
    let body = "gate ecr a,b { s a; sx b; cx a,b; x a; } ecr q[0],q[1]; box { ecr q[1],q[2]; }";
    let source = format!("{HEADER_3}{body}");
    let text = written(&read_in(&source, &gate_set).unwrap(), &gate_set);
    assert!(
        !text.contains("gphase") && text.contains("box { ecr q"),
        "{text}"
    );
    let [input, output] =
        [source, text].map(|it| read_qasm_with_phase(it.as_bytes(), &gate_set).unwrap());
    assert!(input.0.frame.has_phases_of(&output.0.frame) && input.1 == output.1);
}

#[test]
fn a_statement_on_no_wire_stays() {
    for body in ["pow(0.5) @ gphase(1.0);", "if (true) { gphase(pi/3); }"] {
        assert_eq!(lowered(&format!("{body} {body}")), format!("{body} {body}"));
    }
}

#[test]
fn a_definition_that_divides_integers_or_rounds_is_a_fence() {
    let body = "gate root(b) a { pow(1/2) @ x a; rz(1/2*b) a; } root(1.0) q[0];";
    assert_eq!(lowered(body), body);
    let body = "const angle[4] b = 0.3; gate turn a { rz(b) a; } turn q[0];";
    assert_eq!(lowered(body), body);
}

#[test]
fn a_modified_wide_gate_reads_back() {
    for name in ["c3x", "rc3x", "c3sqrtx"] {
        let call = format!("ctrl(2) @ {name} q[0],q[1],q[2],q[3],r[0],r[1];");
        assert!(lowered(&format!("qubit[2] r; {call}")).ends_with(&call));
    }
}

#[test]
fn limits_hold_after_lowering_whether_or_not_the_phase_is_asked_for() {
    for (body, is_read) in [
        ("gate g(a) w { rz(a*1000) w; } g(1e299) q[0];", false),
        (
            "opaque o(a) w; gate g(a) w { o(a*1000) w; } g(1e299) q[0];",
            false,
        ),
        ("gate g(a) w { gphase(1/a); } g(0) q[0];", false),
        ("u1(2^(-32767)) q[0];", true),
        ("u2(pi/3^20674,pi/3^20674) q[0];", true),
    ] {
        let (source, nam) = (format!("{HEADER_2}{body}"), Basis::nam());
        assert_eq!(
            read_qasm(source.as_bytes(), &nam).is_ok(),
            is_read,
            "{body}"
        );
        assert_eq!(
            read_qasm_with_phase(source.as_bytes(), &nam).is_ok(),
            is_read,
            "{body}"
        );
    }
}

#[test]
fn a_result_keeps_the_version_and_the_constants_that_its_reader_knows() {
    let text = result("OPENQASM 3.1; qubit q; rz(euler) q;");
    assert_eq!(text, "OPENQASM 3.1; qubit q; rz(ℇ) q; ");
}

#[test]
fn errors_have_their_line_with_any_line_ends() {
    for end in ["\n", "\r\n", "\r"] {
        let source = format!("{HEADER_2}foo q[1];\n").replace('\n', end);
        assert_eq!(read(&source).unwrap_err().line, 5);
    }
}

#[test]
fn a_result_has_its_inputs_annotations_and_dialect() {
    let frame = |text: &str| read(&format!("OPENQASM 3;\n{text}")).unwrap().frame;
    assert!(!frame("@bind $4\nqubit a;").matches(&frame("@bind $9\nqubit a;")));
    assert!(!frame("@bind $4\nqubit a;").matches(&frame("qubit a;")));
    let [braket, standard] =
        ["", "include \"stdgates.inc\";"].map(|it| frame(&format!("{it} qubit a; h a;")));
    assert!(!standard.matches(&braket));
    assert!(braket.matches(&standard) && !braket.is_written_like(&standard));
}

#[test]
fn the_pairs_of_fences_are_found_or_said_to_be_unknown() {
    let line: Coupling = [(0, 1), (1, 2), (2, 3)].into_iter().collect();
    let (off, unknown) = (Err(OffMap::Pair(0, 2)), Err(OffMap::Unknown));
    for (body, verdict) in [
        (
            "if (c[0]) cx q[1],q[2]; barrier q; delay[1dt] q; box { h q; }",
            Ok(()),
        ),
        ("if (c[0]) { h q[0]; } else { cz q[2],q[0]; }", off),
        ("if (c[0]) ccx q[0],q[1],q[2];", off),
        (
            "gate g a,b,d { cx a,b; cx b,d; } if (c[0]) g q[0],q[1],q[2];",
            Ok(()),
        ),
        (
            "gate g a,b,d { cx a,b; cx b,d; } while (c[0]) g q[1],q[0],q[2];",
            off,
        ),
        ("pow(0.5) @ cx q[0],q[2];", off),
        ("float a; crz(a) q[0],q[2];", off),
        ("float a; pow(a) @ ctrl @ x q[0],q[2];", off),
        ("@note\ncx q[0],q[2];", off),
        ("let w = q[0:1]; box { cx w, q[2:3]; }", off),
        ("const int n = 2; box { cx q[0],q[n]; }", off),
        (
            "for int i in [0:2] { for uint j in {0,1} { cx q[i],q[i+1]; h q[j]; } }",
            Ok(()),
        ),
        ("for int i in [2:-1:1] cx q[0],q[i];", off),
        ("const int n = 1; for int n in [1:2] cx q[0],q[n];", off),
        ("for int i in [0:0] { i = 2; cx q[i],q[1]; }", unknown),
        ("for int i in [0:0] { int i = 3; cx q[i],q[1]; }", unknown),
        (
            "for uint[2] i in [1:1] { measure q[0] -> i[1]; cx q[0],q[i]; }",
            unknown,
        ),
        (
            "for uint[2] i in [1:1] { let w = i; w[1] = 1; cx q[0],q[i]; }",
            unknown,
        ),
        (
            "for int i in [0:1] { measure q[i] -> c[i]; let w = q[i]; cx q[i],q[i+1]; }",
            Ok(()),
        ),
        ("for i in [0:2] cx q[i],q[i+1];", Ok(())),
        ("for int i in [0:6] cx q[i%3],q[2 - 1%2 + i%3];", Ok(())),
        ("for int i in [0:2] cx q[i],q[(i+1)%3];", off),
        ("for int i in [0:5] cx q[i/2],q[i/2+1];", Ok(())),
        ("for int i in [1:1] cx q[-i%4],q[2];", unknown),
        ("for int i in [0:0] cx q[(i-1)%4],q[2];", unknown),
        (
            "for int i in [0:3] for int j in [i:2] cx q[j],q[j+1];",
            Ok(()),
        ),
        (
            "for int i in [0:1] for int j in [i+1:2] for int k in {0,1} cx q[j],q[i];",
            off,
        ),
        (
            "for int i in [0:2] for int j in {i+1} for int k in [j:j] cx q[k],q[i];",
            Ok(()),
        ),
        ("input int i; cx q[i],q[1];", unknown),
        ("box { let q = q[{0,2}]; cx q[0],q[1]; }", unknown),
        ("def f(qubit[2] q) { cx q[0],q[1]; } f(q[{0,2}]);", off),
        (
            "def f(float x, qubit a, qubit b) { crz(x) a,b; } for int i in [1:3] f(sin(1), q[i], q[i-1]);",
            Ok(()),
        ),
        (
            "def f(qubit a, qubit b) { cx a,b; } def g(qubit[3] r) { f(r[2], r[0]); } g(q[0:2]);",
            off,
        ),
        (
            "def f(qubit a, qubit b) -> bit { cx a,b; return measure a; } c[0] = f(q[0], q[2]);",
            off,
        ),
        (
            "def f(qubit[4] r, int i) { cx r[i],r[1]; } f(q, 0);",
            unknown,
        ),
        (
            "def f(qubit a, qubit b) { cx a,b; } input int i; f(q[i], q[1]);",
            unknown,
        ),
        (
            "def f(qubit a, qubit b, qubit d) { cx a,b; f(d,a,b); } f(q[0],q[1],q[2]);",
            unknown,
        ),
        ("def f(qubit a) { h a; } f(q[0]);", Ok(())),
        ("for int[8] i in [0:2] cx q[i],q[i+1];", Ok(())),
        ("pow(0.5) @ ccx q[0],q[1],q[2];", unknown),
        ("cal { play(frame, [1.0]); }", unknown),
    ] {
        let frame = read(&format!("{HEADER_3}{body}")).unwrap().frame;
        assert_eq!(frame.check_fences(&line), verdict, "{body}");
        let mut stored = Vec::new();
        frame.encode(&mut stored);
        assert_eq!(Frame::decode(&mut Reader::new(&stored)), Ok(frame));
    }
    for source in [
        format!("{HEADER_2}opaque link a,b; link q[0],q[2];"),
        "OPENQASM 3; def f() { cnot $0,$2; } f();".into(),
    ] {
        assert_eq!(
            read(&source).unwrap().frame.check_fences(&line),
            off,
            "{source}"
        );
    }
}

#[test]
fn a_condition_gains_no_braces_but_matches_one_that_has() {
    let [bare, braced] = ["if (c == 1) x q[1];", "if (c == 1) { x q[1]; }"];
    assert_eq!(lowered(bare), bare);
    let [bare, braced] = [bare, braced].map(|it| read(&format!("{HEADER_3}{it}")).unwrap());
    assert!(bare.frame.matches(&braced.frame) && bare.circuit == braced.circuit);
}

#[test]
fn a_barrier_of_pytkets_may_hold_bits() {
    let program = read(&format!("{HEADER_2}barrier q[1],c[0];")).unwrap();
    assert_eq!(program.circuit.gates[0].wires, [1, 4]);
}

#[test]
fn the_order_of_independent_fences_does_not_change_the_frame() {
    let frame = |body: &str, fences: [&str; 2]| {
        let gates = format!("gate mix a {{ h a; t a; }} gate bar a {{ {body} }}");
        let fences = fences.join(" ");
        let source = format!("{HEADER_3}{gates} for int i in [0:1] {{ mix q[0]; }} {fences}");
        read(&source).unwrap().frame
    };
    let [root, inverse] = ["pow(0.5) @ bar q[2];", "if (c == 1) { inv @ bar q[1]; }"];
    let input = frame("s a; h a;", [root, inverse]);
    let result = frame("s a; h a;", [inverse, root]);
    assert!(input.matches(&result) && input.is_written_like(&result));
    assert!(!input.matches(&frame("t a; h a;", [inverse, root])));
}

#[test]
fn a_verbatim_box_opens_and_closes_on_lines_of_its_own() {
    let boxed = "#pragma braket verbatim\nbox{\nrx(1.5) $0; cz $0, $1;\n}\n";
    let with_pragma = "#pragma braket verbatim\nbox{\n#pragma own { a }\nx $0;\n}\n";
    for (before, boxed, after) in [
        ("", boxed, "cnot $0, $1;"),
        ("", with_pragma, ""),
        ("for int i in {1,2} {\n", boxed, "h $0; }"),
    ] {
        let input = read(&format!("OPENQASM 3.0;\n{before}{boxed}{after}")).unwrap();
        let text = written(&input, &Basis::nam());
        assert!(text.contains(boxed), "{text}");
        assert!(input.frame.is_written_like(&read(&text).unwrap().frame));
    }
}

/// Qiskit and pytket give these a depth of 3 and of 4.
#[test]
fn a_circuit_is_deeper_if_more_gates_wait_for_a_measurement() {
    let [input, result] = [
        "cz q[2],q[3]; measure q[1]; cx q[3],q[1]; h q[3];",
        "measure q[1]; cx q[3],q[1]; h q[3]; cx q[2],q[3];",
    ];
    let written = |body: &str| {
        let text = format!("{HEADER_3}{body}");
        written_extent(text.as_bytes(), &Basis::nam()).unwrap()
    };
    assert!(written(result).exceeds(&written(input)));
    let body = format!("{result} reset q[2]; c[0] = measure q[2];");
    let circuit = read(&format!("{HEADER_3}{body}")).unwrap().circuit;
    assert_eq!(Extent::of(&circuit), written(&body));
}

/// Qiskit counts measurements and no barriers, and gives these a depth of 2 and of 3.
#[test]
fn barriers_do_not_hide_that_more_gates_wait_for_a_measurement() {
    let [input, result] = ["h q[1]; x q[1]; h q[0];", "h q[1]; x q[0]; h q[0];"].map(|gates| {
        let text = format!("{HEADER_3}measure q[0]; barrier q[1]; {gates}");
        let extent = written_extent(text.as_bytes(), &Basis::nam()).unwrap();
        let program = read(&text).unwrap();
        let effects = program.frame.effects();
        assert_eq!(Extent::with_effects(&program.circuit, &effects), extent);
        extent
    });
    assert!(result.exceeds(&input));
}
