//! The audit of a moved file refuses what a faulty renaming would write.

use regraft_qasm::{Audit, Basis, read_qasm};

/// Whether `new` passes for `old`, with each qubit of `s` on the next.
fn passes(old: &str, new: &str) -> bool {
    let [old, new] = [old, new].map(|body| {
        let text = format!("OPENQASM 3.0; include \"stdgates.inc\"; qubit[3] s; bit[2] c; {body}");
        read_qasm(text.as_bytes(), &Basis::nam()).unwrap()
    });
    let mut audit = Audit::new(&old.frame, 3);
    for gate in &old.circuit.gates {
        audit.note(gate, &[1, 2, 0]).unwrap();
    }
    audit.confirm(&new).is_ok()
}

#[test]
fn only_the_same_statements_on_the_right_sites_pass() {
    for (old, right, wrong) in [
        (
            "box {\n@a /*\nx s[0];\n@b */\nt s[2]; }",
            "box {\n@a /*\nx s[1];\n@b */\nt s[0]; }",
            "box {\n@a /*\nx s[0];\n@b */\nt s[0]; }",
        ),
        (
            "delay[1s] s[0];",
            "delay[1s] s[1];",
            "delay[1s[1],s[2],s[0]] s[1];",
        ),
        (
            "if (c[0]) cx s[0],s[1];",
            "if (c[0]) cx s[1],s[2];",
            "if (c[0]) cx s[2],s[1];",
        ),
        (
            "c[0] = measure s[0];",
            "c[0] = measure s[1];",
            "c[1] = measure s[1];",
        ),
        (
            "box { c = measure s[0:1]; }",
            "box { c = measure s[{1,2}]; }",
            "box { c = measure s[{2,1}]; }",
        ),
        ("barrier;", "barrier;", "barrier s[0];"),
        ("reset s[0];", "reset s[1];", "reset s[1]; reset s[1];"),
        ("reset s[0];", "reset s[1];", ""),
    ] {
        assert!(passes(old, right), "{right}");
        assert!(!passes(old, wrong), "{wrong}");
    }
}
