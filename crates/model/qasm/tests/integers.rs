//! That an argument stays an integer, or a float, wherever a reader tells the two apart.

mod common;

use common::{read, written};
use regraft_qasm::Basis;

const BRAKET: &str = "OPENQASM 3.0;\nconst int N = 3; const float F = 2;\n";
const STANDARD: &str = "OPENQASM 3.0;\ninclude \"stdgates.inc\"; const int N = 3;\n";
const COPIED: &str = "gate inner(n) a { rx(pi*(n%2)) a; ry(n/2) a; }";
const LOOP: &str = "for int i in [1:3] { g(i) $0; }";

/// The result, which is checked to be written like a result of itself.
fn result(source: &str) -> String {
    let input = read(source).unwrap();
    let text = written(&input, &Basis::nam());
    assert!(input.frame.is_written_like(&read(&text).unwrap().frame));
    text
}

/// A gate as earlier releases wrote it.
fn released(body: &str) -> String {
    format!(
        "gate g(angle_0) qubit_0 {{ {} qubit_0; }}",
        body.replace('#', "angle_0")
    )
}

#[test]
fn a_copied_gate_gets_the_integers_that_it_got() {
    for head in [BRAKET, STANDARD] {
        for call in [
            "inner(3) $0;",
            "inner(N+1) $0;",
            "inv @ inner(3) $0;",
            "if (b) inner(3) $0;",
            "outer(1) $0;",
            "fixed $0;",
        ] {
            let gates = "gate outer(t) a { h a; inner(3*t) a; } gate fixed a { inner(5) a; }";
            let text = result(&format!("{head}{COPIED} {gates} bit b; {call}"));
            assert!(text.contains(&format!("\n{call}\n")), "{text}");
        }
    }
}

#[test]
fn a_kept_definition_passes_on_the_types_that_it_did() {
    for head in [BRAKET, STANDARD] {
        for argument in ["3.0*t", "3*t", "t+1", "N*t", "t/2", "4", "4.0", "t-t"] {
            let gates = format!("gate mid(t) a {{ inner({argument}) a; }}");
            let outer = format!("gate g(t) a {{ mid({argument}) a; }}");
            let text = result(&format!("{head}{COPIED} {gates} {outer} {LOOP}"));
            let argument = argument.replace('t', "angle_0");
            for name in ["inner", "mid"] {
                assert!(text.contains(&format!("{name}({argument}) ")), "{text}");
            }
        }
    }
}

#[test]
fn a_kept_definition_divides_in_braket_as_it_did() {
    for argument in ["0.5*t", "t/2", "1.0*t/N", "t/F", "(t/2)*2", "1+ +t"] {
        let text = result(&format!(
            "{BRAKET}gate g(t) a {{ rx({argument}) a; }} {LOOP}"
        ));
        let call = format!("rx({})", argument.replace('t', "angle_0"));
        assert!(text.contains(&call), "{text}");
    }
}

#[test]
fn a_call_is_kept_only_if_braket_would_round_in_it() {
    for (head, rest, is_kept) in [
        (BRAKET, "g(3) $0;", true),
        (BRAKET, "g(-N) $0;", true),
        (BRAKET, "g(4) $0; g(0) $0; g(3.0) $0; g(F+1) $0;", false),
        (STANDARD, "g(3) $0;", false),
        // Braket has no `cx`.
        (BRAKET, "g(3) $0; cx $0,$1;", false),
    ] {
        let text = result(&format!("{head}gate g(t) a {{ rz(t/2) a; }} {rest}"));
        assert_eq!(text.contains("gate g"), is_kept, "{text}");
    }
}

#[test]
fn an_own_gate_with_a_standard_name_gets_the_integers_that_it_got() {
    let gates = "gate crz(t) a,b { rz(t/2) b; cnot a,b; rz(-t/2) b; cnot a,b; }
        gate p(t) a { phaseshift(t/2) a; phaseshift(t/2) a; }
        gate u1(t) a { rz(t/2) a; rz(t/2) a; }";
    for call in ["crz(#) a,b", "p(#) a", "u1(#) b", "inv @ crz(#) b,a"] {
        for rest in ["g $0,$1;", "box { g $0,$1; }", "ctrl @ g $0,$1,$2;"] {
            let source = |number| {
                let call = call.replace('#', number);
                format!("{BRAKET}{gates} gate g a,b {{ {call}; }} {rest}")
            };
            let frame = |text: &str| read(text).unwrap().frame;
            let text = result(&source("N"));
            assert!(text.contains("(N) qubit_"), "{text}");
            let earlier = text.replace("(N) qubit_", "(3.0) qubit_");
            assert!(!frame(&source("N")).matches(&frame(&earlier)), "{earlier}");
            let earlier = result(&source("4")).replace("(4) qubit_", "(4.0) qubit_");
            assert!(frame(&source("4")).matches(&frame(&earlier)), "{earlier}");
        }
    }
}

#[test]
fn a_library_gate_does_not_run_an_own_body_that_braket_rounds_in() {
    let turn = "gate turn(t) a { phaseshift(pi*(t/2)) a; }";
    for (number, more, is_renamed) in [
        ("1", "", true),
        ("1.0", "", false),
        ("1", "cx $0,$1;", false),
    ] {
        let own = format!("gate x a {{ h a; turn({number}) a; turn({number}) a; h a; }}");
        let text = result(&format!(
            "{BRAKET}{turn} {own} box {{ x $0; }} y $0; {more}"
        ));
        assert!(text.contains("\nx $0;"), "{text}");
        assert_eq!(text.contains("box { x_custom $0; }"), is_renamed, "{text}");
    }
}

#[test]
fn an_earlier_result_matches_only_if_braket_computes_the_same() {
    for (own, earlier, rest, is_equal) in [
        ("rx(0.5*t)", "rx(#/2)", LOOP, false),
        ("rx(t/F)", "rx(#/2)", LOOP, false),
        ("rx(t/2)", "rx(1.0*#/2)", LOOP, false),
        ("rx(2*(t/2))", "rx(#)", LOOP, false),
        ("inner(3.0*t)", "inner(3*#)", LOOP, false),
        ("inner(3)", "inner(3.0)", LOOP, false),
        (
            "rx(0.5*t)",
            "rx(#/2)",
            "for float x in {1,3} { g(x) $0; }",
            false,
        ),
        (
            "rx(0.5*t)",
            "rx(#/2)",
            "for float x in {0.5,pi} { g(x) $0; }",
            true,
        ),
        (
            "rx(0.5*t)",
            "rx(#/2)",
            "float x = 1; g(x) $0; box { g(4) $0; }",
            true,
        ),
        ("rx(0.5*t)", "rx(1.0*#/2)", LOOP, true),
        ("rx((t*2)/N)", "rx(2*#/3)", LOOP, true),
        ("rx(t*pi/2)", "rx(((#)*(pi))/2)", LOOP, true),
        ("inner(t*3)", "inner(3*#)", LOOP, true),
    ] {
        let frame = |gate: &str| {
            read(&format!("{BRAKET}{COPIED} {gate} {rest}"))
                .unwrap()
                .frame
        };
        let input = frame(&format!("gate g(t) a {{ {own} a; }}"));
        assert_eq!(
            input.matches(&frame(&released(earlier))),
            is_equal,
            "{own} {rest}"
        );
    }
}

#[test]
fn any_copied_text_and_any_number_of_values_is_followed_in_bounds() {
    let deep = format!("{}t{}", "(".repeat(50_000), ")".repeat(50_000));
    for argument in [&deep, "t[", ",", "~", "t t", "f(", "t**", "(,)"] {
        let gate = format!("gate g(t,f) a {{ rx(t%2) a; rx({argument}) a; }}");
        let _ = read(&format!("{BRAKET}{gate} g(3,1) $0;"));
    }
    let mut source = format!("{BRAKET}gate g0(t) a {{ pow(t) @ x a; }}");
    for (last, next) in (0..50).zip(1..) {
        source += &format!("gate g{next}(t) a {{ g{last}(2*t) a; g{last}(2*t+1) a; }}");
    }
    assert!(result(&(source + "g50(1) $0;")).ends_with("g50(1) $0;\n"));
}

#[test]
fn an_own_gate_with_brakets_name_for_a_library_gate_is_renamed() {
    let own = "gate turn(t) a { phaseshift(pi*(t/2)) a; } gate i a { turn(1) a; }";
    for (rest, kept) in [
        ("i $0;", "\ni_custom $0;"),
        ("box { i $0; }", "box { i_custom $0; }"),
        (
            "for int i in [1:2] { i $0; rx(i) $0; }",
            "for int i in [1:2] { i_custom $0; rx(i) $0; }",
        ),
    ] {
        let source = format!("{BRAKET}{own} {rest} h $1;");
        regraft_qasm::read_input(source.as_bytes(), &Basis::nam()).unwrap();
        let text = result(&source);
        assert!(text.contains(kept) && !text.contains("gate i "), "{text}");
    }
    let text = result(&format!("{BRAKET}gate i a {{ sdg a; }} box {{ i $0; }}"));
    assert!(text.contains("box { i $0; }"), "{text}");
}
