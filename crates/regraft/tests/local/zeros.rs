//! `--zero`: qubits that are declared to start in 0.

use serde_json::{Value, json};

use crate::harness::{Desk, stderr};
use crate::syndromes::{pairs, steane};

const HEADER: &str = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[3];\nqreg anc[2];\n";
/// With both ancillas in 0, four of its 14 `cx` are left. Two go on any state.
const BODY: &str =
    "x anc[0]; ccx anc[0],q[0],q[1]; h q[1]; ccx q[1],q[2],anc[1]; cx q[0],q[2]; cx q[0],q[2];\n";

fn with_circuit() -> Desk {
    let desk = Desk::new();
    desk.write("a.qasm", &[HEADER, BODY].concat());
    desk
}

/// Optimises the circuit into `out`, and returns its report.
#[track_caller]
fn optimize(desk: &Desk, out: &str, options: &str) -> Value {
    desk.succeed(&format!("optimize a.qasm --out {out} {options}"));
    desk.report(out)["circuits"][0].clone()
}

fn verdict(desk: &Desk, out: &str, options: &str) -> Option<i32> {
    let line = format!("verify a.qasm {out}/a.qasm {out}/a.proof {options}");
    desk.run(&line).status.code()
}

#[test]
fn a_proof_names_its_zeros_and_holds_only_if_verify_is_given_at_least_those() {
    let desk = with_circuit();
    let run = desk.run("optimize a.qasm --out out --tries 20k --zero anc");
    let summary = String::from_utf8(run.stdout).unwrap();
    assert!(summary.contains("start in 0"), "{summary}");
    let report = &desk.report("out")["circuits"][0];
    assert_eq!(report["zeros"], json!({"assumed": "3-4", "two_qubit": 6}));
    assert_eq!(
        [
            &report["before"]["two_qubit"],
            &report["after"]["two_qubit"]
        ],
        [14, 4]
    );
    for enough in ["anc", "3-4", "4,3,resets", "all"] {
        assert_eq!(verdict(&desk, "out", &format!("--zero {enough}")), Some(0));
    }
    for too_little in ["", "--zero 3", "--zero q,4,resets", "--layout free"] {
        assert_eq!(verdict(&desk, "out", too_little), Some(1));
    }
    let refusal = stderr(&desk.run("verify a.qasm out/a.qasm out/a.proof"));
    assert!(refusal.contains("only with --zero 3-4"), "{refusal}");
    let run = desk.run("verify a.qasm out/a.qasm out/a.proof --zero all --json");
    let verified: Value = serde_json::from_slice(&run.stdout).unwrap();
    assert_eq!(verified["zeros"], report["zeros"]);
    assert_eq!(verified["before"]["two_qubit"], 14);
    desk.succeed("explain a.qasm out/a.proof");
}

#[test]
fn a_result_that_uses_no_zero_assumes_none() {
    let desk = with_circuit();
    for options in ["", "--zero resets"] {
        let report = optimize(&desk, "out", &format!("--tries 20k --force {options}"));
        assert!(report["zeros"].is_null() && report["after"]["two_qubit"].as_i64() > Some(9));
        assert_eq!(verdict(&desk, "out", ""), Some(0));
    }
}

#[test]
fn no_byte_of_a_proof_can_change_what_it_assumes_and_no_gate_of_its_files() {
    let desk = with_circuit();
    optimize(&desk, "out", "--tries 20k --zero anc,resets");
    let (proof, result) = (
        std::fs::read(desk.path("out/a.proof")).unwrap(),
        desk.read("out/a.qasm"),
    );
    let assumed = proof
        .windows(5)
        .rposition(|it| it == [1, 1, 3, 5, 11])
        .unwrap();
    for (at, byte) in [(2, 4), (3, 4), (2, 2), (0, 2)] {
        let mut forged = proof.clone();
        forged[assumed + at] = byte;
        std::fs::write(desk.path("out/a.proof"), forged).unwrap();
        assert_eq!(verdict(&desk, "out", "--zero anc,resets"), Some(1));
    }
    std::fs::write(desk.path("out/a.proof"), proof).unwrap();
    desk.write("out/a.qasm", &result.replacen("x anc[0];", "", 1));
    assert_eq!(verdict(&desk, "out", "--zero anc,resets"), Some(1));
    desk.write("out/a.qasm", &result);
    assert_eq!(verdict(&desk, "out", "--zero anc,resets"), Some(0));
    desk.write("a.qasm", &[HEADER, "h anc[1];", BODY].concat());
    assert_eq!(verdict(&desk, "out", "--zero anc,resets"), Some(1));
}

#[test]
fn neither_a_rerun_nor_from_keeps_gain_whose_assumption_is_withdrawn() {
    let desk = with_circuit();
    optimize(&desk, "first", "--tries 20k --zero anc");
    let again = optimize(&desk, "again", "--tries 1 --zero anc --from first");
    assert_eq!([&again["after"]["two_qubit"], &again["carried"]], [4, 2]);
    for less in ["--zero 3", ""] {
        for (out, from) in [("next", "--from first --force"), ("again", "")] {
            let report = optimize(&desk, out, &format!("--time 20s {less} {from}"));
            assert!(report["after"]["two_qubit"].as_i64() > Some(4) && report["kept"] == false);
            assert_eq!(verdict(&desk, out, less), Some(0));
        }
    }
    // The cheaper results are the user's to remove.
    assert_eq!(
        desk.read("again/a.qasm.unproved-1"),
        desk.read("first/a.qasm")
    );
}

#[test]
fn a_rerun_that_assumes_more_keeps_a_cheaper_result_and_reports_what_that_assumes() {
    let desk = with_circuit();
    optimize(&desk, "out", "--tries 20k --zero anc");
    let report = optimize(&desk, "out", "--tries 0 --zero anc,resets");
    assert_eq!(
        (&report["kept"], &report["zeros"]["assumed"]),
        (&json!(true), &json!("3-4"))
    );
}

#[test]
fn syndrome_extraction_keeps_its_gates_though_all_its_checks_are_constant() {
    let desk = Desk::new();
    let round = "cx d[0],a[0]; cx d[1],a[0]; cx d[1],a[1]; cx d[2],a[1]; measure a -> c; reset a; ";
    let header = "OPENQASM 2.0; include \"qelib1.inc\"; qreg d[3]; qreg a[2]; creg c[2]; ";
    let repetition = [header, &round.repeat(10)].concat().replace("; ", ";\n");
    for code in [repetition, steane("")] {
        desk.write("a.qasm", &format!("{code}qreg e[2];\ncx e[0],e[1];\n"));
        let options = "--force --zero all,resets";
        for more in ["--tries 20k", "--tries 20k --max-whole 100"] {
            let report = optimize(&desk, "out", &format!("{options} {more}"));
            assert_eq!(pairs(&desk.read("out/a.qasm"), "cx"), pairs(&code, "cx"));
            assert_eq!(report["syndrome_gates"], report["after"]["two_qubit"]);
            assert_eq!(verdict(&desk, "out", "--zero all,resets"), Some(0));
        }
    }
}

#[test]
fn zeros_are_used_around_a_body_whether_or_not_its_qubits_move() {
    let desk = Desk::new();
    let head = "OPENQASM 3.0; include \"stdgates.inc\"; qubit[3] q; qubit[2] anc; bit[1] c;";
    let body = "c[0] = measure q[0]; if (c[0]) { cx q[0],q[1]; t q[1]; cx q[0],q[1]; }";
    desk.write("a.qasm", &[head, BODY, body].concat());
    desk.write("map", "0 1\n1 2\n2 3\n3 4\n");
    for terms in ["", "--layout free --coupling map"] {
        optimize(
            &desk,
            "out",
            &format!("--force --tries 20k --zero anc {terms}"),
        );
        assert_eq!(
            verdict(&desk, "out", &format!("--zero anc {terms}")),
            Some(0)
        );
        let refusal = stderr(&desk.run(&format!("verify a.qasm out/a.qasm out/a.proof {terms}")));
        assert!(refusal.contains("only with --zero 3-4"), "{refusal}");
    }
}

#[test]
fn a_manifest_gives_each_circuit_its_zeros_for_optimize_and_for_verify() {
    let desk = Desk::new();
    let mut manifest = String::new();
    for (name, zero) in [("a", "\"anc\""), ("b", "[3, \"resets\"]"), ("c", "[]")] {
        manifest += &format!("[[input]]\npath = \"{name}.qasm\"\nzero = {zero}\n");
    }
    (["a", "b", "c", "d"].iter())
        .for_each(|it| desk.write(&format!("in/{it}.qasm"), &[HEADER, BODY].concat()));
    desk.write("in/regraft.toml", &manifest);
    desk.succeed("optimize in --out out --tries 20k --zero 4");
    let report = desk.report("out");
    let assumed = (0..4).map(|it| report["circuits"][it]["zeros"]["assumed"].as_str());
    assert!(
        assumed.eq([Some("3-4"), Some("3,resets"), None, Some("4")]),
        "{report}"
    );
    desk.succeed("verify in out --zero 4");
    assert_eq!(desk.run("verify in out").status.code(), Some(1));
    desk.write("in/regraft.toml", &manifest.replace("anc", "4-3"));
    let run = desk.run("optimize in --out out --tries 20k");
    assert!(run.status.code() == Some(2) && stderr(&run).contains("line 3: expected a qubit"));
}

#[test]
fn a_list_that_does_not_fit_its_circuit_gets_an_error_and_loses_no_result() {
    let desk = with_circuit();
    optimize(&desk, "out", "--tries 20k --zero anc");
    let result = desk.read("out/a.qasm");
    for (list, cause) in [
        (
            "3-5",
            "a.qasm: --zero names qubit 5, and the circuit has 5 qubits",
        ),
        ("ancilla", "a.qasm: --zero names `ancilla`"),
        ("3,,4", "expected a qubit's number"),
    ] {
        for command in [
            "optimize a.qasm --out out --tries 20k",
            "verify a.qasm out/a.qasm out/a.proof",
        ] {
            let run = desk.run(&format!("{command} --zero {list}"));
            assert!(
                !run.status.success() && stderr(&run).contains(cause),
                "{run:?}"
            );
        }
    }
    assert_eq!(desk.read("out/a.qasm"), result);
}
