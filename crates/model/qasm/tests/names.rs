//! What names stand for, and that a result can have them.

mod common;

use common::{HEADER_2, HEADER_3, lowered_in, read, read_in, written};
use regraft_qasm::{Basis, QasmError, read_input};

const BARE: &str = "OPENQASM 3.0;\n";
const INCLUDING: &str = "OPENQASM 3.0;\ninclude \"stdgates.inc\";\n";

fn lowered(body: &str) -> String {
    lowered_in(HEADER_3, body, &Basis::nam())
}

fn refusal(source: &str) -> QasmError {
    read_input(source.as_bytes(), &Basis::nam()).expect_err(source)
}

#[test]
fn a_subroutine_is_read_alike_whatever_it_is_called() {
    let program = |head: &str, name: &str| {
        let source = format!(
            "{head}def {name}(float a) -> float {{ rx(a) $0; return a; }} float th = 1.0;
             h $0; {name}(th); h $0; {name}(0.5); box {{ {name}(th); }} rz({name}(2.0)) $1;"
        );
        let program = read(&source).unwrap();
        let text = written(&program, &Basis::nam());
        let wires = program.circuit.gates.iter().map(|gate| gate.wires);
        (Vec::from_iter(wires), text.lines().count())
    };
    for (head, names) in [(INCLUDING, "r u rzz ecr abs ln"), (BARE, "ms xy r v")] {
        for name in names.split(' ') {
            assert_eq!(program(head, name), program(head, "drive"), "{name}");
        }
    }
}

#[test]
fn a_subroutine_hides_what_was_called_before_it() {
    let text = lowered("rz(ln(1)) q[0]; def ln(int a) -> float { return 2.0; } rz(ln(1)) q[0];");
    assert!(text.ends_with("rz(ln(1)) q[0];"), "{text}");
}

#[test]
fn a_built_in_constant_cannot_be_declared_again() {
    for name in ["pi", "π", "tau", "τ", "euler", "ℇ"] {
        for declaration in [
            "float # = 0.5;",
            "const float # = 0.5;",
            "const float[32] # = 0.5;",
            "input float #;",
            "input angle #;",
            "output float #;",
            "let # = q[0];",
            "extern #() -> float;",
        ] {
            let source = format!("{HEADER_3}\n{}", declaration.replace('#', name));
            let error = read(&source).expect_err(&source);
            assert!(
                error.line == 6 && error.cause.contains("built-in"),
                "{error}"
            );
        }
    }
}

#[test]
fn a_blocks_names_hide_others_until_it_ends() {
    let body = "for float tau in {0.5} { rx(tau) q[0]; }";
    assert_eq!(
        lowered(&format!("{body} rz(tau/4) q[1];")),
        format!("{body} rz(pi/2) q[1];")
    );
    let body = "const int n = 1; def f(int n) { n += 1; } box { int n = 0; n = 2; }";
    assert_eq!(
        lowered(&format!("{body} h q[n];")),
        format!("{body} h q[1];")
    );
}

#[test]
fn a_global_name_is_declared_once() {
    let declarations = [
        "float a;",
        "const int a = 1;",
        "input float a;",
        "qubit a;",
        "bit a;",
        "let a = q;",
        "def a() { }",
    ];
    let pairs = declarations
        .iter()
        .flat_map(|&it| declarations.map(|other| (it, other)));
    let with_gates = [
        ("gate a w { }", "def a() { }"),
        ("def a() { }", "gate a w { }"),
    ];
    for (first, second) in pairs.chain(with_gates) {
        let error = read(&format!("{HEADER_3}{first}\n{second}")).expect_err(second);
        assert!(
            error.line == 6 && error.cause.contains("twice"),
            "{first} {second}: {error}"
        );
    }
}

#[test]
fn names_that_no_result_can_have_are_refused_with_their_line() {
    for (head, body) in [
        (INCLUDING, "def h(qubit a) { }"),
        (INCLUDING, "qubit[2] output;"),
        (INCLUDING, "input float sqrt; qubit q; rz(2**0.5) q;"),
        (INCLUDING, "qubit q; rz(ln(2)) q; bit log;"),
        (INCLUDING, "def sin() { }"),
        (INCLUDING, "bit tau;"),
        (INCLUDING, "gate reset a { x a; }"),
        (
            INCLUDING,
            "def h_custom() { } gate h a { x a; } qubit q; box { h q; }",
        ),
        (BARE, "qubit h; bit h_custom; U(1,2,3) h;"),
        (
            BARE,
            "const float a = 0.2; box { float a = 1.5; } ry(a) $0;",
        ),
        (BARE, "gate g w { h w; } gate h w { ry(0.2) w; } g $0;"),
        (BARE, "def cnot() { } qubit q; h q;"),
        (BARE, "gate g(tau) a { rx(tau) a; } qubit q; g(1) q;"),
        ("OPENQASM 2.0;\n", "opaque cz a,b; qreg q[2]; cz q[0],q[1];"),
    ] {
        let error = refusal(&format!("{head}\n{body}"));
        assert_eq!(error.line, head.lines().count() + 2, "{body}: {error}");
    }
}

#[test]
fn a_kept_gate_may_not_hide_one_that_has_no_other_spelling() {
    let without_cx = Basis::new(&["h", "x", "rz", "cz"].map(|name| (name, 1)), "").unwrap();
    for (own, call) in [
        ("gate gphase(t) a { rz(t) a; }", "gphase(1) q[0];"),
        ("gate cnot a,b { cz a,b; }", "cnot q[0],q[1];"),
    ] {
        let with = |body: &str| {
            let source = format!("{BARE}{own}\nqubit[2] q; {body}");
            read_input(source.as_bytes(), &without_cx)
        };
        with(call).unwrap();
        let error = with(&format!("box {{ {call} }}")).expect_err(own);
        assert!(
            error.line == 2 && error.cause.contains("a gate that the result needs"),
            "{error}"
        );
    }
}

#[test]
fn a_value_may_have_the_name_of_a_gate() {
    for source in [
        format!("{BARE}qubit[2] h; bit[2] x; y h[0]; x[0] = measure h[0]; x h[1]; x = measure h;"),
        format!("{INCLUDING}input float t; qubit s; bit rz; rx(t) s; rz = measure s; t s;"),
        format!("{BARE}qubit h; U(1,2,3) h;"),
        format!("{HEADER_2}qreg sx[2]; if(c==1) sx sx[1];"),
    ] {
        read(&source).unwrap();
        read_input(source.as_bytes(), &Basis::nam()).unwrap();
    }
}

#[test]
fn declarations_stay_below_what_they_need() {
    for body in [
        "array[float[64],3] a = {0.1,0.2,0.3}; const uint n = sizeof(a); const uint m = n;",
        "const duration d = durationof({x q[0];}); delay[d] q[0];",
    ] {
        assert_eq!(lowered(body), body);
    }
    for body in [
        "for int k in [0:1] { int n = k; n += 1; } const int n = 3;",
        "for int r in [0:1] { rx(r) q[0]; } qubit[2] r;",
        "box { array[int,9] r; r[8] = 1; } qubit[2] r;",
    ] {
        read(&format!("{HEADER_3}{body}")).unwrap();
    }
}

#[test]
fn a_braket_file_with_gates_of_its_own_stays_brakets() {
    for body in [
        "gate sx a { v a; } sx q[0]; cnot q[0],q[1];",
        "gate sx a { v a; } if (b) sx q[0];",
        "gate u(a) c { rx(a) c; } box { u(1) q[0]; }",
        "gate v a { h a; } v q[0];",
        "gate rzz(a) c,d { zz(a) c,d; } if (b) rzz(1) q[0],q[1];",
    ] {
        let program = read(&format!("{BARE}qubit[2] q; bit b; {body}")).unwrap();
        let text = written(&program, &Basis::nam());
        assert!(!text.contains("include") && !text.contains("cx"), "{text}");
        assert_eq!(
            text.contains("gate "),
            body.contains("if") || body.contains("box"),
            "{text}"
        );
    }
}

#[test]
fn brakets_results_read_back_under_any_library() {
    let gates = |names: &[&str]| {
        Basis::new(&Vec::from_iter(names.iter().map(|&name| (name, 1))), "").unwrap()
    };
    let head = format!("{BARE}qubit[2] q;");
    let without_cx = gates(&["h", "x", "rz", "cz"]);
    let program = read_in(
        &format!("{head} pow(0.5) @ v q[0]; cnot q[0],q[1];"),
        &without_cx,
    );
    assert!(written(&program.unwrap(), &without_cx).ends_with("cnot q[0],q[1];\n"));
    read_in(
        &format!("{head} t q[0];"),
        &gates(&["h", "x", "cx", "p", "u1"]),
    )
    .unwrap();

    let with_cp = gates(&["h", "x", "rz", "cx", "cp"]);
    let mut program = read_in(&format!("{head} cphaseshift(1) q[0],q[1];"), &with_cp).unwrap();
    program.circuit.gates[0].op.angle = regraft_circuit::Angle::ZERO;
    let again = read_in(&written(&program, &with_cp), &with_cp).unwrap();
    assert!(again.circuit == program.circuit && program.frame.is_written_like(&again.frame));
}

#[test]
fn two_gates_never_share_a_name_in_a_result() {
    for own in [
        "gate h a { y a; } gate h_custom a { z a; }",
        "gate h_custom a { z a; } gate h a { y a; }",
    ] {
        let text = lowered(&format!("{own} if (c[0]) h q[0]; if (c[0]) h_custom q[0];"));
        assert!(text.contains("{ y ") && text.contains("{ z "), "{text}");
    }
    let call = "if(c==0) swap q[0],q[1];";
    let error = read(&format!("{HEADER_2}{call} gate swap a,b {{ y a; }} {call}")).unwrap_err();
    assert!(error.cause.contains("two different gates"), "{error}");
}

#[test]
fn a_file_that_braket_wrote_needs_none_of_its_gates_to_stay_brakets() {
    for body in [
        "bit[1] b; qubit[1] q; U(1,2,3) q[0]; b[0] = measure q[0];",
        "bit c; c = measure $0;",
        "qubit q; float p = 0.1; p = 0.2; rx(p) q;",
    ] {
        let text = written(&read(&format!("{BARE}{body}")).unwrap(), &Basis::nam());
        assert!(!text.contains("include"), "{text}");
    }
}

#[test]
fn a_later_definition_leaves_earlier_calls_alone() {
    let own = "gate sxdg a { s a; h a; s a; }";
    let (call, inner) = ("box { sxdg q[0]; }", "gate g a { sxdg a; }");
    let built_in = lowered(call);
    let built_in = built_in.split_inclusive('}').next().unwrap();
    for (body, calls_its_own) in [
        (format!("{call} {own}"), false),
        (format!("box {{ ctrl @ sxdg q[0],q[1]; }} {own}"), false),
        (format!("{inner} {own} box {{ g q[0]; }}"), false),
        (
            format!("if (c[0]) sxdg q[0]; {own} if (c[0]) sxdg q[0];"),
            true,
        ),
        (
            format!("{call} {own} box {{ sxdg q[0]; x q[0]; }} {call}"),
            true,
        ),
        (
            format!("gate sxdg a {{ sxdg a; gphase(pi/2); }} {call}"),
            true,
        ),
    ] {
        let text = lowered(&body);
        assert!(text.contains(built_in), "{body}: {text}");
        assert_eq!(text.contains("sxdg_redefined q["), calls_its_own, "{text}");
    }
}

#[test]
fn an_own_gate_may_have_brakets_name_for_a_gate_of_the_library() {
    for (own, spelt) in [
        (
            "gate cnot a,b { cz a,b; } box { cnot q[0],q[1]; }",
            "\nctrl @ x q[0],q[1];",
        ),
        (
            "gate cnot a,b { ctrl @ x a,b; } box { inv @ cnot q[0],q[1]; }",
            "\nctrl @ x q[0],q[1];",
        ),
    ] {
        let source = format!("{BARE}qubit[2] q; {own} h q[0]; ctrl @ x q[0],q[1];");
        read_input(source.as_bytes(), &Basis::nam()).unwrap();
        let text = written(&read(&source).unwrap(), &Basis::nam());
        assert!(text.contains(spelt) && !text.contains("include"), "{text}");
        let [input, result] = [&source, &text].map(|text| read(text).unwrap());
        assert!(input.circuit == result.circuit && input.frame.is_written_like(&result.frame));
        assert!(text.contains("gate cnot ") && text.contains("cnot q[0],q[1]; }"));
    }
}

#[test]
fn a_value_may_have_the_name_of_a_function_that_is_not_needed() {
    for name in ["exp", "log", "sin", "sqrt"] {
        let source = format!("{INCLUDING}input float {name}; qubit q; rz({name}/2) q;");
        read_input(source.as_bytes(), &Basis::nam()).unwrap();
        let text = written(&read(&source).unwrap(), &Basis::nam());
        assert!(text.ends_with(&format!("rz({name}/2) q;\n")), "{text}");
    }
}

#[test]
fn a_gate_with_the_name_of_a_renamed_one_is_kept_under_a_modifier() {
    for (name, body, other) in [
        ("rz_custom", "p(t) a;", "rz(t) a;"),
        ("rz_custom", "p(t) a;", "p(t) a; gphase(1);"),
        ("rxx_redefined", "rxx(t) a,b; gphase(t);", "rxx(t) a,b;"),
        ("rzz", "cx a,b; p(t) b; cx a,b;", "cx a,b; rz(t) b; cx a,b;"),
        (
            "rzz",
            "cx a,b; p(t) b; cx a,b;",
            "cx a,b; p(t) b; cx a,b; gphase(1);",
        ),
    ] {
        let (own, on) = match name {
            "rz_custom" => ("a", "q[1]"),
            _ => ("a,b", "q[1],q[2]"),
        };
        for call in [
            format!("if (c[0]) {{ ctrl @ {name}(0.3) q[0],{on}; }}"),
            format!("ctrl @ pow(0.5) @ {name}(0.3) q[0],{on};"),
            format!("gate g(t) {own} {{ {name}(t) {own}; }} box {{ ctrl @ g(1) q[0],{on}; }}"),
            format!("gate g(t) w,{own} {{ ctrl @ pow(t) @ {name}(t) w,{own}; }} g(1) q[0],{on};"),
        ] {
            let file = |body| format!("gate {name}(t) {own} {{ {body} }} {call}");
            assert!(lowered(&file(body)).contains(&format!("gate {name}(")));
            let frame = |body| read(&format!("{HEADER_3}{}", file(body))).unwrap().frame;
            assert!(!frame(body).matches(&frame(other)), "{call}");
            assert!(!frame(other).matches(&frame(body)), "{call}");
        }
    }
}

#[test]
fn the_names_of_a_kept_gates_parameters_sort_in_their_order() {
    for count in [10, 11, 101] {
        let file = |name: fn(usize) -> String| {
            let names = Vec::from_iter((0..count).map(name));
            let body = String::from_iter(names.iter().map(|it| format!("rx({it}) w; ")));
            let (names, values) = (names.join(","), vec!["1"; count].join(","));
            format!("gate g({names}) w {{ {body}}} box {{ g({values}) q[0]; }}")
        };
        let text = lowered(&file(|n| format!("p{n}")));
        let names = text.split(['(', ')']).nth(1).unwrap().split(',');
        assert!(
            names.clone().count() == count && names.is_sorted(),
            "{text}"
        );
        // As an earlier release wrote it.
        assert_eq!(lowered(&file(|n| format!("angle_{n}"))), text);
    }
}

#[test]
fn a_blocks_alias_hides_a_register() {
    for body in [
        "for int i in [0:1] { let c = q[i]; h c; }",
        "qubit[2] r; if (c[0]) { let r = q[0:3]; h r[3]; }",
    ] {
        assert!(lowered(body).ends_with(body.split_once('{').unwrap().1));
    }
}

#[test]
fn a_kept_definition_has_no_name_that_its_file_has() {
    for (head, rest) in [
        (
            BARE,
            "qubit qubit_0; qubit qubit_1; box { g(1) qubit_1,qubit_0; }",
        ),
        (
            BARE,
            "qubit[2] angle_0; bit qubit__1; box { g(1) angle_0[0],angle_0[1]; }",
        ),
        (BARE, "for int angle_0 in [0:1] { g(angle_0) $0,$1; }"),
        (
            INCLUDING,
            "input float angle_0; box { g(angle_0) $0,$1; rzz(1) $0,$1; }",
        ),
    ] {
        let program = read(&format!("{head}gate g(t) a,b {{ rx(t) a; y b; }} {rest}")).unwrap();
        let text = written(&program, &Basis::nam());
        for definition in text.lines().filter(|line| line.starts_with("gate ")) {
            let words = definition.split([' ', ',', ';', '(', ')']);
            let mut formals = words.filter(|word| word.contains('_'));
            assert!(formals.all(|name| !rest.contains(name)), "{text}");
        }
        assert!(program.frame.is_written_like(&read(&text).unwrap().frame));
    }
}

#[test]
fn fences_with_two_kinds_of_renamed_gate_sort_alike() {
    let body = "box { rz(pi/2) $0; } gate rz(w) a { p(w) a; } box { rz(1.1) $0; } \
                gate h_custom a { ry(pi/2) a; rx(pi) a; } pow(0.5) @ h_custom $1;";
    let read = |text: &str| read_input(text.as_bytes(), &Basis::nam()).unwrap();
    let input = read(&format!("{INCLUDING}{body}"));
    let result = read(&written(&input, &Basis::nam()));
    let is_alike = input.circuit == result.circuit && input.frame.matches(&result.frame);
    assert!(is_alike, "the result does not read back");
}

#[test]
fn a_released_result_is_refused_only_if_braket_would_capture_a_register() {
    let file = |head: &str, formal: &str, name: &str| {
        let gate = format!("gate g {formal} {{ h {formal}; }}");
        let text = format!("{head}{gate} qubit {name}; box {{ g {name}; }}");
        read(&text).unwrap().frame
    };
    for (head, name, is_equal) in [
        (BARE, "qubit_0", false),
        (BARE, "qubit_7", true),
        (BARE, "angle_1", true),
        (INCLUDING, "qubit_0", true),
    ] {
        let (input, released) = (file(BARE, "a", name), file(head, "qubit_0", name));
        assert_eq!(input.matches(&released), is_equal, "{head}{name}");
    }
}
