//! Kept statements follow their qubits. `test_moved_statements.py` also runs such results in Qiskit.

use super::{FREE, desk_in_version_3, optimize, sites};

/// Places a file, and expects a `statement` in which `<n>` is the site on which qubit n ends.
#[track_caller]
fn assert_becomes(body: &str, statement: &str) {
    let desk = desk_in_version_3(body);
    let ends = sites(&optimize(&desk, "--tries 5k", FREE), "final");
    let expected = (ends.iter().enumerate()).fold(statement.to_owned(), |text, (qubit, site)| {
        text.replace(&format!("<{qubit}>"), &site.to_string())
    });
    let result = desk.read("out/a.qasm");
    assert!(result.contains(&expected), "{expected} is not in {result}");
}

#[test]
fn annotations_are_copied_and_hide_no_operand() {
    assert_becomes(
        "qubit[3] q; cx q[0],q[2]; box {\n@a data/*.json for q[2]\nx q[2];\n@b runs/*/\nt q[0]; }",
        "box {\n@a data/*.json for q[2]\nx q[<2>];\n@b runs/*/\nt q[<0>]; }",
    );
}

#[test]
fn units_constants_and_gates_are_not_taken_for_registers() {
    assert_becomes(
        "qubit[3] s; cx s[0],s[2]; delay[0.0001s] s[2];",
        "delay[0.0001s] s[<2>];",
    );
    assert_becomes(
        "qubit[2] a; qubit s; cx a[0],s; box [1 s] { duration d = 2 s; s s; delay[d + 1s] s,a; }",
        "box [1 s] { duration d = 2 s; s q[<2>]; delay[d + 1s] q[<2>],q[<0>],q[<1>]; }",
    );
}

#[test]
fn a_variable_is_not_taken_for_the_register_that_it_hides_and_captures_no_qubit() {
    assert_becomes(
        "qubit q; qubit[2] r; bit c; cx q,r[1]; swap q,r[0];\
         while (c) { int q = 1; rz(q) r[0]; c = measure r[1]; }",
        "while (c) { int q = 1; rz(q) q_[<1>]; c = measure q_[<2>]; }",
    );
}

#[test]
fn operands_are_found_in_every_kind_of_block() {
    assert_becomes(
        "qubit[3] q; input int n; cx q[0],q[2]; switch (n) { case 0, 1 { pow(n) @ x q[-1]; } \
         default { delay[durationof({x q[0];})] q[1]; } }",
        "switch (n) { case 0, 1 { pow(n) @ x q[<2>]; } \
         default { delay[durationof({x q[<0>];})] q[<1>]; } }",
    );
}

#[test]
fn a_whole_register_is_measured_into_an_output() {
    assert_becomes(
        "qubit[3] q; output bit[3] c; h q[0]; cx q[0],q[2]; t q[2]; c = measure q;",
        "c = measure q[{<0>,<1>,<2>}];",
    );
    assert_becomes(
        "qubit[2] a; qubit b; output bit[2] c; h b; swap a[1],b; h b; c = measure a;",
        "c = measure q[{<0>,<1>}];",
    );
}

#[test]
fn no_gates_cancel_across_a_bare_pause_in_a_block() {
    for block in ["box { x q[0]; barrier; }", "if (c) { x q[0]; delay[4dt]; }"] {
        let body = format!("qubit[3] q; bit c; cx q[1],q[2]; {block} cx q[1],q[2];");
        for terms in ["--layout free", FREE] {
            let report = optimize(&desk_in_version_3(&body), "--tries 5k", terms);
            assert_eq!(report["after"]["two_qubit"], 2, "{block} {terms}");
        }
    }
}
