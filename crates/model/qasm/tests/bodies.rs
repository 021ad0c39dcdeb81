//! The gates in loops, conditions, switches, boxes and subroutines.

mod common;

use common::{HEADER_3, lowered_in, read, written};
use regraft_circuit::{Circuit, Gates};
use regraft_qasm::{
    Basis, Era, Program, read_qasm, read_qasm_as_in, read_sliced, with_blocks_kept,
};

/// Two gates that make a block a body.
const PAIR: &str = "cx q[0],q[1]; cx q[0],q[1];";
const SUBROUTINE: &str = "def f(qubit a, qubit b) { cx a,b; cx a,b; }";

fn program(text: &str) -> Program {
    read(&format!("{HEADER_3}{}", text.replace("PAIR", PAIR))).unwrap()
}

fn gates(program: &Program) -> usize {
    let gates = program.circuit.gates.iter();
    gates.filter(|it| it.op.kind.is_gate()).count()
}

/// What is written if all gates go.
fn emptied(mut program: Program) -> String {
    program.circuit.gates.retain(|it| !it.op.kind.is_gate());
    let text = written(&program, &Basis::nam());
    let again = read_qasm(text.as_bytes(), &Basis::nam()).unwrap();
    assert!(program.frame.matches(&again.frame), "{text}");
    assert_eq!(again.circuit, program.circuit, "{text}");
    text
}

#[test]
fn each_kind_of_block_is_a_body_and_reads_back_once_its_gates_have_gone() {
    for (text, count) in [
        ("for int i in [0:9] { PAIR }", 2),
        ("while (c[0]) { PAIR c[0] = measure q[2]; }", 2),
        ("if (c[0]) { PAIR } else { h q[3]; }", 2),
        ("if (c[0]) x q[2]; else if (c[1]) { PAIR } else { PAIR }", 4),
        (
            "switch (c) { case 0, 1 { PAIR } default { PAIR h q[2]; } }",
            5,
        ),
        ("box { PAIR }", 2),
        ("{ PAIR }", 2),
        (
            "for int y in {1, 2} for int j in [0:y] { x q[3]; if (c[0]) { PAIR } }",
            3,
        ),
        (
            "gate g a,b { cx a,b; cx b,a; } for int i in [0:9] { g q[0],q[1]; }",
            2,
        ),
        (
            "const int k = 1; input float w; box { PAIR rz(w) q[k]; }",
            3,
        ),
        (
            "def f(qubit a, qubit[2] q, float t) { cx a,q; rz(t) a; box { cx a,q[0]; cx a,q[1]; } }",
            4,
        ),
    ] {
        let program = program(text);
        assert!(program.frame.has_bodies(), "{text}");
        assert_eq!(gates(&program), count, "{text}");
        emptied(program);
    }
}

#[test]
fn a_result_lists_the_qubits_of_each_body() {
    let body = format!("for int i in [0:9] {{ {PAIR} t q[3]; rz(i) q[3]; }}");
    assert_eq!(
        lowered_in(HEADER_3, &body, &Basis::nam()),
        format!("for int i in [0:9] {{ // regraft_body 0-1,3 {PAIR} rz(pi/4) q[3]; rz(i) q[3]; }}")
    );
}

#[test]
fn what_is_timed_annotated_or_too_small_to_gain_stays_as_written() {
    for text in [
        "box[100ns] { PAIR }",
        "box { PAIR delay[10ns] q[0]; }",
        "box[100ns] { for int i in [0:1] { PAIR } }",
        "#pragma braket verbatim\nbox { PAIR }",
        "@twirl\nbox { PAIR }",
        "duration d = durationof({ PAIR });",
        "if (c[0]) { h q[0]; cz q[0],q[1]; h q[0]; }",
        "for int i in [0:2] { cx q[i],q[3]; cx q[i],q[3]; }",
        "def f() { PAIR }",
    ] {
        assert!(!program(text).frame.has_bodies(), "{text}");
    }
}

/// The wires of the fence of the statement that begins with `word`.
fn width_of(text: &str, word: &str) -> usize {
    let mut whole = program(text);
    let before = whole.circuit.gates.len();
    whole = program(&text.replace(word, ""));
    (before - whole.circuit.gates.len() + 3) / 2
}

#[test]
fn nothing_that_depends_on_a_variable_is_taken_for_a_known_gate() {
    for (head, call) in [
        ("for int i in [0:1]", "rz(i) q[0];"),
        ("for int i in [0:0]", "h q[i];"),
        ("const int k = 2; for int k in [2:3]", "h q[k];"),
        ("const float k = 2; box", "float k = 3; rz(k) q[0];"),
        ("float t = 1; box", "rz(t) q[0];"),
        ("for int i in [1:2]", "pow(i) @ x q[0];"),
        ("box", "let r = q[2:3]; h r[0];"),
    ] {
        let program = program(&format!("{head} {{ {call} PAIR }}"));
        assert_eq!(gates(&program), 2, "{call}");
        assert!(
            emptied(program).contains(&call.replace("; ", ";\n")),
            "{call}"
        );
    }
    // It holds the whole register, and the variables.
    assert_eq!(
        width_of("for int i in [0:0] { PAIR h q[2:3]; y q[i]; }", "y q[i];"),
        5
    );
}

#[test]
fn a_jump_holds_every_wire_of_its_statement() {
    for jump in ["break;", "if (c[0]) continue;"] {
        let text = format!("while (c[0]) {{ PAIR h q[2]; {jump} }}");
        assert_eq!(width_of(&text, jump), 5, "{jump}");
    }
    let text = "def f(qubit a, qubit[2] b) { cx a,b[0]; return; cx a,b[0]; }";
    assert_eq!(width_of(text, "return;"), 4);
    // Its own qubits may be any of the file's.
    let text = "def f(qubit a, qubit[2] b) { cx a,b[0]; h q[0]; cx a,b[0]; }";
    assert_eq!(width_of(text, "h q[0];"), 4);
}

#[test]
fn a_file_in_which_a_block_hides_what_gates_name_has_no_bodies() {
    for text in [
        "box { PAIR int q = 1; }",
        "for int pi in [0:1] { PAIR t q[0]; }",
        "input float w; box { PAIR rz(w) q[0]; float w = 1; }",
        "for int w in [0:1] { PAIR } input float w;",
        "box { PAIR int r; } qubit r;",
        "for int x in [0:1] { PAIR y q[0]; }",
        "box { PAIR bool sx; }",
        "def f(qubit h, qubit b) { cz h,b; cz h,b; }",
        "def f(qubit a, qubit b, float pi) { cz a,b; cz a,b; }",
        "gate g a { pow(0.3) @ s a; } for int s in [0:1] { PAIR g q[0]; }",
        "def f(qubit a, qubit b) { cx a,b; cx a,b; } gate sxdg a { x a; }",
    ] {
        assert!(!program(text).frame.has_bodies(), "{text}");
    }
}

#[test]
fn a_subroutine_that_may_get_one_qubit_twice_stays_as_written() {
    for (call, is_body) in [
        ("f(q[0], q[1]);", true),
        ("for int i in [0:2] { f(q[i], q[i+1]); }", true),
        ("f(q[0], q[0]);", false),
        ("for int i in [0:2] { f(q[i], q[2-i]); }", false),
        ("int i = 0; f(q[i], q[1]);", false),
        ("def g(qubit a) { f(a, q[0]); }", false),
    ] {
        let program = program(&format!("{SUBROUTINE} box {{ PAIR }} {call}"));
        assert_eq!(gates(&program), 2 + 2 * usize::from(is_body), "{call}");
    }
}

#[test]
fn a_marked_file_and_its_result_are_read_as_earlier_releases_read_them() {
    let text = format!("{HEADER_3}if (c[0]) {{ {PAIR} }} {SUBROUTINE}");
    let (earlier, _) = read_qasm_as_in(text.as_bytes(), &Basis::nam(), Era::Third).unwrap();
    let marked = read(str::from_utf8(&with_blocks_kept(text.as_bytes())).unwrap()).unwrap();
    assert_eq!((gates(&marked), &marked.circuit), (0, &earlier.circuit));
    assert!(marked.frame.matches(&earlier.frame));
}

#[test]
fn a_mistake_in_a_body_is_refused_with_its_line() {
    for (mistake, cause) in [
        ("cx q[0],q[9];", "out of range"),
        ("cx q[0];", "takes 2 qubit"),
        ("nosuch q[0];", "unknown gate"),
        ("rz(y) q[0];", "unknown name"),
        ("g(0) q[0];", "division by zero"),
    ] {
        let head = format!("{HEADER_3}gate g(t) a {{ rz(1/t) a; }}\nbox {{\n{PAIR}\n");
        let error = read(&format!("{head}{mistake}\n}}")).unwrap_err();
        assert!(error.line == 8 && error.cause.contains(cause), "{error}");
    }
}

#[test]
fn gates_of_other_qubits_are_written_outside_a_body_in_any_order_of_the_graph() {
    let mut whole =
        program("h q[3]; c[1] = measure q[3]; if (c[0]) { PAIR c[0] = measure q[0]; } h q[2];");
    let Circuit { gates, .. } = &mut whole.circuit;
    let first_cx = gates
        .iter()
        .position(|it| it.op.kind.is_gate() && it.arity() == 2);
    // All that is outside now stands between the two `cx`.
    let outside = [gates.pop(), Some(gates.remove(1)), Some(gates.remove(0))];
    (outside.into_iter().flatten()).for_each(|it| gates.insert(first_cx.unwrap() - 1, it));
    let text = written(&whole, &Basis::nam()).replace('\n', " ");
    let expected = format!(
        "h q[3]; c[1] = measure q[3]; h q[2]; if (c[0]) {{ // regraft_body 0-1 {PAIR} c[0] = measure q[0]; }} "
    );
    assert!(text.ends_with(&expected), "{text}");
}

#[test]
fn executed_gates_count_known_trips_calls_and_conditions() {
    for (text, executed) in [
        ("for int i in [0:99] { PAIR } cx q[2],q[3];", 201),
        (
            "for int i in [1:3] { PAIR for int j in [1:i] { PAIR } cx q[0],q[1]; }",
            6 + 12 + 3,
        ),
        ("for int i in [0:2] { cx q[i],q[3]; }", 3),
        ("for int i in [1:0] { PAIR }", 0),
        (
            "while (c[0]) { PAIR } if (c[1]) { PAIR } else { ctrl @ x q[0],q[1]; }",
            5,
        ),
        (
            "if (c[0]) ccx q[0],q[1],q[2]; if (c[0]) rzz(1) q[0],q[1];",
            7,
        ),
        (
            "for int i in [0:4] { PAIR if (c[0]) cz q[0],q[1]; box[1ns] { cx q[0:1],q[2:3]; } }",
            25,
        ),
        (SUBROUTINE, 0),
        (
            "def f(qubit a, qubit b) { cx a,b; } for int i in [1:3] f(q[0], q[i]);",
            3,
        ),
        (
            "SUB def g(qubit[2] r) { f(r[0], r[1]); f(r[1], r[0]); } for int i in [1:5] g(q[0:1]);",
            20,
        ),
    ] {
        let Program { circuit, frame } = program(&text.replace("SUB", SUBROUTINE));
        assert_eq!(
            frame.two_qubit_executed(&circuit, &Basis::nam(), Basis::nam().cost_of(&circuit)),
            executed,
            "{text}"
        );
    }
}

#[test]
fn syndrome_extraction_is_found_across_turns_and_calls() {
    let check = "cx q[0],q[3]; cx q[0],q[3]; cx q[1],q[3];";
    let own = "def f(qubit[4] q) { CHECK }";
    for (text, held) in [
        (
            "for int i in [0:4] { CHECK c[0] = measure q[3]; reset q[3]; }",
            3,
        ),
        // Only the next turn shows that the qubit is reused.
        ("for int i in [0:4] { CHECK c[0] = measure q[3]; }", 3),
        ("box { CHECK c[0] = measure q[3]; }", 0),
        ("reset q[3]; box { CHECK } c[0] = measure q[3];", 3),
        ("OWN for int i in [0:4] { f(q); c[0] = measure q[3]; }", 3),
        ("OWN f(q); c[0] = measure q[3];", 0),
        (
            "def m(qubit a, qubit b) -> bit { cx a,b; cx a,b; return measure a; }
          for int i in [0:4] { CHECK c[0] = m(q[3], q[2]); }",
            2 + 3,
        ),
    ] {
        let program = program(&text.replace("OWN", own).replace("CHECK", check));
        assert_eq!(
            program.syndrome_extraction(&Basis::nam()).len(),
            held,
            "{text}"
        );
    }
}

#[test]
fn a_file_that_is_read_in_slices_has_the_same_bodies() {
    let calls = "cx a,b; t b;".repeat(40);
    let text = format!("{HEADER_3}def f(qubit a, qubit b) {{ {calls} }} box {{ {PAIR} }}");
    let sliced = read_sliced(text.as_bytes(), &Basis::nam(), 16)
        .unwrap()
        .program;
    assert!(sliced.circuit.is_packed());
    assert_eq!(*sliced.circuit.whole(), read(&text).unwrap().circuit);
}

#[test]
fn a_file_whose_bodies_would_have_too_many_wide_fences_has_none() {
    let has_bodies = |count| {
        let calls = "h r[i];".repeat(count);
        let text = format!("{HEADER_3}qubit[50000] r; for int i in [0:9] {{ {PAIR} {calls} }}");
        (read_qasm(text.as_bytes(), &Basis::nam()).unwrap().frame).has_bodies()
    };
    assert!(has_bodies(2) && !has_bodies(5000));
}

#[test]
fn a_call_is_as_deep_as_its_gates_are_on_its_qubits() {
    let more = "qubit[4] r; qubit[2] s; def g(int n, qubit[2] c, qubit d) { cx c[0],c[1]; cx c[1],c[0]; f(c[0], d); }";
    for (calls, depth) in [
        ("", 0),
        ("f(r[0], r[1]); f(r[2], r[3]);", 2),
        ("f(r[0], r[1]); f(r[2], r[1]); cx r[2],r[3];", 5),
        ("g(1, s, r[0]);", 4),
        ("f(r[0], r[1]); g(1, s, r[0]); cx s[1],r[3];", 4),
        (
            "for int i in [0:9] { f(r[0], r[1]); cx r[2],r[3]; cx r[2],r[3]; }",
            20,
        ),
        ("for int i in [0:1] { f(r[i], s[0]); }", 4),
    ] {
        let Program { circuit, frame } = program(&format!("{SUBROUTINE} {more} {calls}"));
        assert_eq!(frame.two_qubit_depth_executed(&circuit), depth, "{calls}");
    }
}
