//! Edits of a result that leave its gates equal to the input's, and change what its readers make of it.

use std::fs;

use crate::harness::{Desk, stderr};

const VERIFY: &str = "verify a.qasm out/a.qasm out/a.proof";
const QUANTINUUM: &str = "OPENQASM 2.0; include \"hqslib1.inc\";";
const STANDARD: &str = "OPENQASM 3.0; include \"stdgates.inc\";";

fn optimised(input: &str) -> Desk {
    let desk = Desk::new();
    desk.write("a.qasm", input);
    desk.succeed("optimize a.qasm --out out --tries 1000");
    desk.succeed(VERIFY);
    desk
}

fn make_the_proof_early(desk: &Desk) {
    let mut proof = fs::read(desk.path("out/a.proof")).unwrap();
    proof[b"regraft proof\n".len()] = 3;
    fs::write(desk.path("out/a.proof"), proof).unwrap();
}

/// Why the result of `input` is invalid after these `edits`, if it is.
fn refusal(input: &str, edits: &[[&str; 2]]) -> Option<String> {
    let desk = optimised(input);
    for [old, new] in edits {
        let result = desk.read("out/a.qasm");
        assert!(result.contains(old), "{result}");
        desk.write("out/a.qasm", &result.replacen(old, new, 1));
    }
    let verdict = desk.run(VERIFY);
    assert!(matches!(verdict.status.code(), Some(0 | 1)), "{verdict:?}");
    (!verdict.status.success()).then(|| stderr(&verdict))
}

#[test]
fn a_braket_result_acts_on_just_the_qubits_of_its_input() {
    let input = "OPENQASM 3.0; qubit[4] q; x q[1]; x q[1]; cnot q[0],q[2];";
    let (lose, add) = (["i q[1];", ""], ["i q[1];", "i q[1]; i q[3];"]);
    assert!(refusal(input, &[lose]).unwrap().contains("qubit 1"));
    assert!(refusal(input, &[add]).unwrap().contains("qubit 3"));
    let kept = format!("{input} box {{ h q[1]; h q[3]; }}");
    assert_eq!(refusal(&kept, &[add, lose]), None);
}

#[test]
fn a_quantinuum_result_defines_cp_if_its_input_does() {
    let definition = "gate cp(t) a,b { cu1(t) a,b; }";
    let body = "qreg q[2]; creg c[1]; if(c==0) cp(0.7) q[0],q[1];";
    let lost = refusal(
        &format!("{QUANTINUUM} {definition} {body}"),
        &[["gate cp", "// "]],
    );
    assert!(lost.unwrap().contains("`cp`"));
    let added = refusal(
        &format!("{QUANTINUUM} {body}"),
        &[["qreg", &format!("{definition} qreg")]],
    );
    assert!(added.unwrap().contains("`cp`"));
    let inner = "gate g a,b { cp(0.7) a,b; h a; } qreg q[2]; creg c[1]; if(c==0) g q[0],q[1];";
    let input = format!("{QUANTINUUM} {definition} {inner}");
    assert_eq!(refusal(&input, &[["gate cp", "// "]]), None);
}

#[test]
fn an_early_result_may_call_its_librarys_cp_for_quantinuum() {
    let (desk, start) = (
        Desk::new(),
        format!("{QUANTINUUM} qreg q[2]; cp(0.7) q[0],q[1];"),
    );
    desk.write("a.qasm", &format!("{start} cx q[0],q[1]; cx q[0],q[1];"));
    desk.write("b.qasm", &start);
    desk.write("cp.rules", include_str!("early-cp/cp.rules"));
    fs::write(
        desk.path("a.proof"),
        include_bytes!("early-cp/e74ece1.proof"),
    )
    .unwrap();
    desk.succeed("verify a.qasm b.qasm a.proof --rules cp.rules");
}

#[test]
fn the_edition_counts_where_the_phase_of_u_shows() {
    for (body, shows) in [
        ("ctrl @ U(1.0,0,0) q[0],q[1];", true),
        (
            "gate g a { U(1.0,0,0) a; } box { negctrl @ inv @ g q[0],q[1]; }",
            true,
        ),
        ("box { U(1.0,0,0) q[0]; ctrl @ x q[0],q[1]; }", false),
    ] {
        let input = format!("{STANDARD} qubit[2] q; {body}");
        let refusal = refusal(&input, &[["OPENQASM 3.0", "OPENQASM 3.1"]]);
        assert_eq!(refusal.is_some(), shows, "{body}");
    }
}

#[test]
fn an_early_result_may_have_lost_its_edition() {
    let desk =
        optimised("OPENQASM 3.1; include \"stdgates.inc\"; qubit q; pow(0.5) @ U(1.0,0,0) q;");
    desk.write("out/a.qasm", &desk.read("out/a.qasm").replace("3.1", "3.0"));
    assert_eq!(desk.run(VERIFY).status.code(), Some(1));
    make_the_proof_early(&desk);
    desk.succeed(VERIFY);
}

#[test]
fn an_earlier_reading_does_not_vouch_for_a_misread_call() {
    for rest in ["", "cp(0.2) q[0],q[1];"] {
        let input = format!("{QUANTINUUM} qreg q[2]; h q[0]; cu1(0.7) q[0],q[1]; {rest}");
        assert!(refusal(&input, &[["cu1(0.7)", "cp(0.7)"]]).is_some());
    }
}

#[test]
fn an_earlier_reading_does_not_vouch_for_a_result_with_no_version() {
    let input = "include \"stdgates.inc\"; qreg q[1]; h q[0]; rz(0.5) q[0];";
    let (unstated, of_either) = (["OPENQASM 3.0;", ""], ["qubit[1] q;", "qreg q[1];"]);
    assert!(refusal(input, &[unstated, of_either, ["0.5", "1/2"]]).is_some());
    assert_eq!(refusal(input, &[unstated, of_either]), None);
}

#[test]
fn a_result_that_lost_its_include_is_invalid() {
    for (header, include) in [
        ("OPENQASM 3.0;", "include \"stdgates.inc\";"),
        ("OPENQASM 2.0;", "include \"qelib1.inc\";"),
    ] {
        let input = format!("{header} {include} qreg q[2]; cx q[0],q[1];");
        assert!(refusal(&input, &[[include, ""]]).unwrap().contains("`cx`"));
    }
}

#[test]
fn a_result_that_lost_the_definition_of_a_standard_gate_is_invalid() {
    let kept = "qreg q[2]; creg c[1]; if(c==0) rzz(0.3) q[0],q[1];";
    let rzz = "gate rzz(t) a,b { cx a,b; rz(t) b; cx a,b; }";
    for (input, name) in [
        // The library's gate, which no include has.
        (
            format!(
                "{STANDARD} gate ecr a,b {{ s a; sx b; cx a,b; x a; }} qubit[2] q; ecr q[0],q[1];"
            ),
            "ecr",
        ),
        (format!("{STANDARD} {rzz} {kept}"), "rzz"),
        // The input has no other gates than the language's, or than Braket's.
        ("OPENQASM 2.0; qreg q[2]; CX q[0],q[1];".into(), "cx"),
        (
            "OPENQASM 3.0; qubit[2] q; h q[0]; cz q[0],q[1]; h q[1];".into(),
            "cx",
        ),
    ] {
        let refusal = refusal(&input, &[[&format!("gate {name}"), "// "]]);
        assert!(
            refusal.is_some_and(|it| it.contains(&format!("`{name}`"))),
            "{input}"
        );
    }
    // This input's readers know it.
    assert_eq!(
        refusal(&format!("{STANDARD} {kept}"), &[["gate rzz", "// "]]),
        None
    );
}

#[test]
fn a_rerun_writes_a_result_anew_that_lost_a_definition() {
    let rzz = "gate rzz(t) a,b { cx a,b; rz(t) b; cx a,b; }";
    let body = "qreg q[2]; creg c[1]; h q[0]; h q[0]; if(c==0) rzz(0.3) q[0],q[1];";
    let desk = optimised(&format!("{STANDARD} {rzz} {body}"));
    desk.write(
        "out/a.qasm",
        &desk.read("out/a.qasm").replace("gate rzz", "// "),
    );
    assert_eq!(desk.run(VERIFY).status.code(), Some(1));
    desk.succeed("optimize a.qasm --out out --tries 0");
    desk.succeed(VERIFY);
}

#[test]
fn the_verdict_on_an_early_proof_tells_of_reordered_measurements() {
    let desk = optimised(&format!(
        "{STANDARD} qubit[2] q; bit[2] c; h q[0]; c = measure q;"
    ));
    let ordered = desk.read("out/a.qasm");
    let mut lines = Vec::from_iter(ordered.lines());
    lines.last_chunk_mut::<2>().unwrap().reverse();
    desk.write("out/a.qasm", &lines.join("\n"));
    assert_eq!(desk.run(VERIFY).status.code(), Some(1));
    make_the_proof_early(&desk);
    for (result, is_reordered) in [(&lines.join("\n"), true), (&ordered, false)] {
        desk.write("out/a.qasm", result);
        let verdict = desk.run(VERIFY);
        assert!(verdict.status.success(), "{verdict:?}");
        assert_eq!(
            stderr(&verdict).contains("not in the input's order"),
            is_reordered
        );
    }
}
