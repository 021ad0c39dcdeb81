//! A result means what its input meant, and runs where it ran.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;

use serde_json::Value;

use crate::harness::{Desk, assert_success, stderr};

const HEADER_3: &str = "OPENQASM 3.0;\ninclude \"stdgates.inc\";\n";

/// The verdicts on the inputs, results and proofs in one folder, which release e74ece1 wrote and accepted.
fn verdicts_on_released(kind: &str) -> Vec<(PathBuf, Output)> {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/local/reading");
    let cases = fs::read_dir(folder.join(kind)).unwrap();
    let verdicts = Vec::from_iter(cases.map(|case| {
        let (case, desk) = (case.unwrap().path(), Desk::new());
        let mut verify = desk.command("verify input.qasm output.qasm output.proof --json");
        let verdict = verify.current_dir(&case).output().unwrap();
        (case, verdict)
    }));
    assert!(!verdicts.is_empty());
    verdicts
}

fn phase(verdict: &Output) -> Value {
    serde_json::from_slice::<Value>(&verdict.stdout).unwrap()["global_phase"].clone()
}

#[test]
fn released_proofs_of_unequal_circuits_are_refused() {
    for (case, verdict) in verdicts_on_released("unequal") {
        assert!(matches!(verdict.status.code(), Some(1 | 2)), "{case:?}");
    }
}

#[test]
fn released_proofs_of_equal_circuits_verify() {
    for (case, verdict) in verdicts_on_released("equal") {
        assert_success(&case.to_string_lossy(), &verdict);
        assert!(phase(&verdict).is_string(), "{case:?}");
    }
}

#[test]
fn released_results_that_lost_the_phase_of_a_fence_verify_with_no_phase() {
    for (case, verdict) in verdicts_on_released("other-phase") {
        assert_success(&case.to_string_lossy(), &verdict);
        assert_eq!(phase(&verdict), Value::Null, "{case:?}");
    }
}

#[test]
fn gates_in_fences_count_against_the_map() {
    let desk = Desk::new();
    desk.write("line.map", "0 1\n1 2\n2 3\n");
    for (fence, cause) in [
        ("if (c) { cx q[0],q[3]; }", Some("qubits 0 and 3")),
        (
            "for int i in [0:1] { cx q[i],q[i+2]; }",
            Some("qubits 0 and 2"),
        ),
        ("int i = c; box { cx q[i],q[1]; }", Some("not known")),
        ("for int i in [0:2] { cx q[i],q[i+1]; }", None),
    ] {
        let body = format!("qubit[4] q; bit c; cx q[0],q[1]; {fence}");
        desk.write("a.qasm", &format!("{HEADER_3}{body}"));
        let optimize = "optimize a.qasm --out out --force --tries 1000 --coupling";
        let verify = "verify a.qasm out/a.qasm out/a.proof --coupling";
        desk.succeed(&format!("{optimize} input"));
        desk.succeed(&format!("{verify} input"));
        for command in [verify, optimize] {
            let outcome = desk.run(&format!("{command} line.map"));
            assert_eq!(
                outcome.status.code(),
                Some(cause.is_some().into()),
                "{fence}"
            );
            assert!(stderr(&outcome).contains(cause.unwrap_or("")), "{fence}");
        }
    }
}
