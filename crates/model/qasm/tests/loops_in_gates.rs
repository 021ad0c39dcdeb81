//! A `for` loop in a gate's body is written out.

mod common;

use common::{HEADER_3, read, written};
use regraft_qasm::Basis;

fn with_body(head: &str, body: &str) -> String {
    format!(
        "{head} const int n = 2; gate g(t) a,b {{ {body} }} g(0.5) q[0],q[1]; if (c[0]) g(1) q[1],q[2];"
    )
}

#[test]
fn a_loop_is_read_as_its_turns() {
    for (looped, flat) in [
        (
            "for int i in [0:2] { cx a,b; t b; }",
            "cx a,b; t b; ".repeat(3).as_str(),
        ),
        (
            "h a; for uint[4] i in {3,1} rz(i*t) b; x a;",
            "h a; rz(3*t) b; rz(t) b; x a;",
        ),
        (
            "for int t in [n:-1:1] { rx(t) a; } rz(t) a;",
            "rx(2) a; rx(1) a; rz(t) a;",
        ),
        (
            "for i in [1:n] for j in [i:2] { rz(i+j) a; }",
            "rz(2) a; rz(3) a; rz(4) a;",
        ),
        ("for int i in [1:0] { h a; } x b;", "x b;"),
        (
            "for int i in [1:2] { pow(i) @ s a; }",
            "pow(1) @ s a; pow(2) @ s a;",
        ),
    ] {
        let [looped, flat] = [looped, flat].map(|it| read(&with_body(HEADER_3, it)).unwrap());
        assert!(looped.circuit == flat.circuit && looped.frame.matches(&flat.frame));
    }
}

#[test]
fn a_definition_that_is_kept_for_braket_has_the_values_of_its_loops() {
    let head = "OPENQASM 3.0; qubit[3] q; bit[1] c; cnot q[0],q[1];";
    let program = read(&with_body(
        head,
        "for int i in [-1:0] { rx(i*t) a; } ry(t/2) b;",
    ))
    .unwrap();
    let text = written(&program, &Basis::nam());
    assert!(text.contains("(-1)*") && !text.contains("i*"), "{text}");
    assert!(text.contains("g(1) q[1],q[2]"), "{text}");
}

#[test]
fn a_loop_that_is_not_constant_or_is_too_long_is_refused() {
    for (body, cause) in [
        ("for int i in [0:t] h a;", "constant whole numbers"),
        ("for int[2] i in [0:7] h a;", "constant whole numbers"),
        ("for int i in [0:2000000000] { }", "over the limit"),
        (
            "for i in [0:99999] for j in [0:99999] h a;",
            "over the limit",
        ),
        ("for int a in [0:1] h a;", "not a qubit"),
        ("for int i in [1:0] { nothing a; }", "unknown gate"),
        ("for int i in [0:1] { reset a; }", "not allowed in a gate"),
    ] {
        let error = read(&with_body(HEADER_3, body)).unwrap_err().to_string();
        assert!(error.contains(cause), "{body}: {error}");
    }
}
