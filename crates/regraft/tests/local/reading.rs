//! A result means what its input meant, and runs where it ran.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};
use std::process::Output;

use regraft_qasm::{Basis, read_qasm};
use serde_json::Value;

use crate::harness::{Desk, assert_success, stderr};

const HEADER_3: &str = "OPENQASM 3.0;\ninclude \"stdgates.inc\";\n";

/// A folder of inputs with the results and proofs that a release wrote and accepted, as a rule e74ece1.
fn released(kind: &str) -> PathBuf {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/local/reading");
    folder.join(kind)
}

fn verdicts_on_released(kind: &str) -> Vec<(PathBuf, Output)> {
    let cases = fs::read_dir(released(kind)).unwrap();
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

/// Release 0.3.0 wrote these. Their proofs hold.
#[test]
fn released_results_that_qibo_or_qdk_would_run_otherwise_are_refused() {
    for (case, verdict) in verdicts_on_released("misread") {
        let said = String::from_utf8_lossy(&verdict.stdout);
        assert_eq!(verdict.status.code(), Some(1), "{case:?}");
        assert!(said.contains("optimise it again"), "{case:?}: {said}");
    }
}

/// Release a729cc34 wrote these, and bfebd4b7 the one with an `output`.
#[test]
fn released_results_of_quantinuum_files_and_of_those_with_no_version_verify() {
    for (case, verdict) in verdicts_on_released("second-era") {
        assert_success(&case.to_string_lossy(), &verdict);
    }
    let desk = Desk::new();
    let mut explain = desk.command("explain input.qasm output.proof");
    let explained = explain.current_dir(released("second-era/quantinuum-cp"));
    assert_success("explain", &explained.output().unwrap());
}

#[test]
fn a_result_that_has_lowered_the_calls_which_this_run_keeps_is_copied() {
    let quantinuum = "OPENQASM 2.0; include \"hqslib1.inc\";";
    for (header, lowered, kept) in [
        (quantinuum, "cu1(0.1)", "cp(0.1)"),
        (HEADER_3, "cp(0.5)", "cp(1/2)"),
    ] {
        // The first file is read as release a729cc34 may have read the second.
        let desk = Desk::new();
        let [earlier, ..] = [lowered, kept, kept].map(|call| {
            let calls = format!("{call} q[0],q[1]; t q[0];").repeat(10);
            desk.write("a.qasm", &format!("{header} qreg q[2]; {calls}"));
            desk.succeed("optimize a.qasm --out out --tries 2000");
            desk.read("out/a.qasm")
        });
        assert_eq!(desk.read("out/a.qasm.unproved-1"), earlier);
        assert!(!desk.path("out/a.qasm.unproved-2").exists());
    }
}

#[test]
#[should_panic(expected = "an equal result is refused")]
fn known_issue_a_released_result_that_divides_in_other_terms_is_refused() {
    for (_, verdict) in verdicts_on_released("refused-division") {
        assert!(verdict.status.success(), "an equal result is refused");
    }
}

#[test]
#[should_panic(expected = "an equal result gets no verdict")]
fn known_issue_a_released_braket_result_with_a_hidden_name_gets_no_verdict() {
    for (_, verdict) in verdicts_on_released("refused-name") {
        assert!(verdict.status.success(), "an equal result gets no verdict");
    }
}

#[test]
#[should_panic(expected = "an equal result is refused")]
fn known_issue_a_released_result_that_merged_two_equal_gates_is_refused() {
    for (_, verdict) in verdicts_on_released("refused-namesake") {
        assert!(verdict.status.success(), "an equal result is refused");
    }
}

#[test]
fn a_kept_gate_beside_its_custom_namesake_gets_a_result() {
    let bodies = ["z a;", "rx(pi) a;", "rx(-pi) a;"];
    for (plain, custom) in bodies.iter().flat_map(|a| bodies.map(|b| (a, b))) {
        let plain = format!("gate x a {{ {plain} }}");
        let custom = format!("gate x_custom a {{ {custom} }}");
        for gates in [format!("{plain} {custom}"), format!("{custom} {plain}")] {
            let desk = Desk::new();
            let body = "qubit[2] q; box { x_custom q[0]; } box { x q[1]; } x q[0]; cnot q[0],q[1];";
            desk.write("a.qasm", &format!("OPENQASM 3.0; {gates} {body}"));
            assert_success(&gates, &desk.run("optimize a.qasm --out out --tries 100"));
            let verdict = desk.run("verify a.qasm out/a.qasm out/a.proof --json");
            assert!(phase(&verdict).is_string(), "{gates}");
        }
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

/// The control and the target of each two-qubit gate.
fn directions(text: &str) -> BTreeSet<[u32; 2]> {
    let gates = read_qasm(text.as_bytes(), &Basis::nam())
        .unwrap()
        .circuit
        .gates;
    let two_qubit = gates.iter().filter(|gate| gate.arity() == 2);
    two_qubit.map(|gate| gate.wires).collect()
}

/// Gates on a strip of triangles, each from a lower qubit to a higher one, with swaps among them.
fn routed_one_way() -> String {
    let step = |step: u32| {
        let low = step * step / 3 % 5;
        let [a, b] = [low, low + 1 + step / 2 % 2].map(|qubit| format!("q[{qubit}]"));
        let (forth, turn) = (format!("cx {a},{b};"), format!("h {a}; h {b};"));
        match step * 5 / 4 % 3 {
            0 => format!("{forth} {turn} {forth} {turn} {forth}\n"),
            1 => format!("{turn} {forth} {turn} rz(0.3) {a};\n"),
            _ => format!("{forth} rz(pi/4) {b};\n"),
        }
    };
    format!(
        "{HEADER_3}qubit[7] q;\n{}",
        String::from_iter((0..40).map(step))
    )
}

#[test]
fn a_routed_circuit_keeps_to_its_pairs_and_their_directions() {
    let (desk, input) = (Desk::new(), routed_one_way());
    desk.write("a.qasm", &input);
    for rules in ["h-x-rz-cx", "rz-sx-x-ecr", "rz-sx-x-cz"] {
        desk.succeed(&format!(
            "optimize a.qasm --out {rules} --tries 100k --rules {rules}"
        ));
        desk.succeed(&format!(
            "verify a.qasm {rules}/a.qasm {rules}/a.proof --rules {rules}"
        ));
        let result = directions(&desk.read(&format!("{rules}/a.qasm")));
        assert!(result.is_subset(&directions(&input)), "{rules}: {result:?}");
        let circuit = &desk.report(rules)["circuits"][0];
        let count = |when: &str| circuit[when]["two_qubit"].as_u64().unwrap();
        assert!(count("after") < count("before"), "{rules}");
    }
}

#[test]
fn an_earlier_result_against_the_inputs_directions_is_not_kept() {
    let desk = Desk::new();
    let input = format!("{HEADER_3}qubit[2] q; h q; cx q[0],q[1]; h q;");
    desk.write("a.qasm", &input);
    desk.succeed("optimize a.qasm --out out --tries 10k --coupling all");
    assert_eq!(directions(&desk.read("out/a.qasm")), [[1, 0]].into());
    desk.succeed("optimize a.qasm --out out --tries 10k");
    assert_eq!(directions(&desk.read("out/a.qasm")), [[0, 1]].into());
}

#[test]
fn turning_gates_round_never_makes_a_result_dearer_than_its_input() {
    let desk = Desk::new();
    let body = "qubit[2] q; x q[0]; crz(-0.3) q[0],q[1]; x q[0];";
    desk.write("a.qasm", &format!("{HEADER_3}{body}"));
    for rules in ["h-x-rz-cx", "rz-sx-x-ecr"] {
        desk.succeed(&format!(
            "optimize a.qasm --out {rules} --tries 300 --rules {rules}"
        ));
        desk.succeed(&format!(
            "verify a.qasm {rules}/a.qasm {rules}/a.proof --rules {rules}"
        ));
        let circuit = &desk.report(rules)["circuits"][0];
        let gates = |when: &str| circuit[when]["gates"].as_u64().unwrap();
        assert!(gates("after") <= gates("before"), "{rules}: {circuit}");
    }
}

#[test]
fn a_library_that_cannot_turn_a_gate_round_still_gives_a_cheaper_result() {
    let desk = Desk::new();
    let recipe = "regraft-rules 1\ngate sx cost 0\ngate x cost 0\ngate rz cost 0\ngate cx cost 1\n\
        define h = rz(pi/2) 0; sx 0; rz(pi/2) 0\nenumerate all 2 wires 4 gates of sx, x, cx, rz(a)\n";
    desk.write("own.recipe", recipe);
    desk.succeed("rules generate own.recipe --out own.rules");
    let zz = |a: u32, b: u32| format!("cx q[{a}],q[{b}]; rz(0.3) q[{b}]; cx q[{a}],q[{b}];");
    let body = [
        "cx q[2],q[3]; cx q[2],q[3];".into(),
        zz(0, 1),
        zz(1, 2),
        zz(0, 1),
    ]
    .join(" ");
    let input = format!("{HEADER_3}qubit[4] q; {body}");
    desk.write("a.qasm", &input);
    desk.succeed("optimize a.qasm --out out --tries 20k --threads 1 --rules own.rules");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules own.rules");
    assert!(directions(&desk.read("out/a.qasm")).is_subset(&directions(&input)));
    let circuit = &desk.report("out")["circuits"][0];
    let count = |when: &str| circuit[when]["two_qubit"].as_u64().unwrap();
    assert!(count("after") < count("before"), "{circuit}");
}

#[test]
fn a_cheaper_earlier_result_in_other_words_stays_in_the_inputs() {
    let desk = Desk::new();
    let (bare, braced) = ("if (c) x q[1];", "if (c) { x q[1]; }");
    let body = "qubit[2] q; bit c; cx q[0],q[1]; t q[0]; cx q[0],q[1];";
    desk.write("a.qasm", &format!("{HEADER_3}{body} {braced}"));
    desk.succeed("optimize a.qasm --out out --tries 10k");
    let earlier = desk.read("out/a.qasm");
    assert!(earlier.contains(braced) && !earlier.contains("cx"));
    desk.write("a.qasm", &format!("{HEADER_3}{body} {bare}"));
    desk.succeed("optimize a.qasm --out out --tries 0");
    assert_eq!(desk.read("out/a.qasm"), earlier.replace(braced, bare));
    assert_eq!(desk.report("out")["circuits"][0]["kept"], true);
    desk.succeed("verify a.qasm out/a.qasm out/a.proof");
}
