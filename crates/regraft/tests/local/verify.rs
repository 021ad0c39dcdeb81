//! `regraft verify` and `regraft explain` on files.

mod directions;
mod readers;

use std::fs;
use std::sync::Arc;

use regraft_check::{Checker, Chosen, Ledger, MemoryShelf, write_proof};
use regraft_circuit::{Cut, SlicedCircuit, sliced_in_written_order};
use regraft_diff::{GateId, Placed, Selection, Step, fold_steps};
use regraft_qasm::{read_qasm, read_sliced_input, write_qasm};
use regraft_rules::{RuleIx, sample};
use serde_json::{Value, json};

use crate::harness::Desk;

const RULES: &str = "\
cx 0 1; cx 0 1 -> nothing
x 0; rz(a) 0 -> rz(-a) 0; x 0
";

const INPUT: &str = r#"OPENQASM 2.0;
include "qelib1.inc";
qreg q[3];
creg c[2];
cx q[0],q[1];
cx q[0],q[1];
x q[2];
u1(sqrt(2)) q[2];
cx q[1],q[2];
barrier q[0],q[1];
measure q[0] -> c[0];
if(c==1) x q[1];
h q[0];
"#;

/// A folder with `in.qasm`, `rules`, and the `out.qasm` and `proof` of one step of each rule.
struct Files(Desk);

impl Files {
    fn new() -> Self {
        let library = sample::library(RULES);
        let program = read_qasm(INPUT.as_bytes(), library.gate_set()).unwrap();
        let steps = [(0, 0), (1, 2)].map(|(rule, anchor)| Step {
            rule: RuleIx(rule),
            anchor,
        });
        let wins = fold_steps(&library, &program.circuit, &steps).unwrap();
        let checker = Arc::new(Checker::new(library.clone()));
        let mut ledger = Ledger::new(
            checker,
            Arc::new(program.circuit),
            None,
            MemoryShelf::default(),
        );
        let mut chosen = Chosen::new(&ledger);
        let mut selection = Selection::adding(None, Vec::new(), chosen.cost());
        for win in wins {
            let consumed = win.consumed.iter().map(|&index| GateId {
                diff: ledger.root_id(),
                index,
            });
            selection.cost -= win.rewrite.gain(library.gate_set());
            let placed = Placed::new(Arc::new(win.rewrite), consumed.collect(), Vec::new());
            ledger.add_placed(&placed).unwrap();
            selection.added.push(placed.id);
        }
        chosen.apply(&ledger, &selection).unwrap();

        let files = Self(Desk::new());
        let create = |name| fs::File::create(files.0.path(name)).unwrap();
        write_proof(&ledger, &chosen, create("proof")).unwrap();
        write_qasm(
            &program.frame,
            &chosen.circuit(&ledger),
            library.gate_set(),
            &mut create("out.qasm"),
        )
        .unwrap();
        files.0.write("in.qasm", INPUT);
        files.0.write("rules", library.text());
        files
    }

    fn edit(self, name: &str, from: &str, to: &str) -> Self {
        let text = self.0.read(name);
        assert!(text.contains(from), "no {from} in {text}");
        self.0.write(name, &text.replace(from, to));
        self
    }

    /// The exit code, and everything printed.
    fn run(&self, line: &str) -> (i32, String) {
        let output = self.0.run(line);
        (
            output.status.code().unwrap(),
            String::from_utf8([output.stdout, output.stderr].concat()).unwrap(),
        )
    }

    fn verify(&self, flags: &str) -> (i32, String) {
        self.run(&format!(
            "verify in.qasm out.qasm proof --rules rules {flags}"
        ))
    }
}

#[track_caller]
fn assert_ends((code, text): (i32, String), expected: i32, words: &str) {
    assert!(
        code == expected && text.contains(words),
        "exit code {code}: {text}"
    );
}

#[test]
fn a_valid_proof_gives_the_counts_and_the_exact_phase() {
    let files = Files::new();
    assert_ends(files.verify(""), 0, "valid: two-qubit gates 3 -> 1");
    let mut verdict: Value = serde_json::from_str(&files.verify("--json").1).unwrap();
    // The step gives exp(ia), and the output spells u1(-a) as rz(-a), which takes back half.
    let radians = verdict["global_phase_radians"].take().as_f64().unwrap();
    assert!((radians - 2_f64.sqrt() / 2.0).abs() < 1e-12, "{radians}");
    assert!(
        verdict["global_phase"]
            .take()
            .as_str()
            .unwrap()
            .contains("sqrt(2")
    );
    let expected = json!({
        "valid": true, "before": {"two_qubit": 3, "gates": 6}, "after": {"two_qubit": 1, "gates": 4},
        "diffs": 2, "rewrites": 2, "steps": 2, "new_qubit_pairs": 0, "layout": null, "zeros": null,
        "global_phase": null, "global_phase_radians": null,
    });
    assert_eq!(verdict, expected);
}

#[test]
fn any_change_to_the_output_is_invalid() {
    for (from, to) in [
        ("h q[0]", "x q[0]"),
        ("h q[0];", ""),
        ("h q[0];", "h q[0]; h q[2];"),
        ("cx q[1],q[2]", "cx q[2],q[1]"),
        ("rz(", "rz(1e-30+"),
        ("c[0]", "c[1]"),
        ("c==1", "c==2"),
        ("barrier q[0],q[1];", ""),
        (
            "barrier q[0],q[1];",
            "barrier q[0],q[1]; barrier q[0],q[1];",
        ),
        ("qreg q[3];", "qreg q[4];"),
    ] {
        assert_ends(
            Files::new().edit("out.qasm", from, to).verify(""),
            1,
            "invalid: ",
        );
    }
    let moved =
        Files::new()
            .edit("out.qasm", "h q[0];", "")
            .edit("out.qasm", "measure", "h q[0]; measure");
    assert_ends(moved.verify("--json"), 1, r#""valid": false"#);
}

#[test]
fn another_input_library_or_proof_is_invalid() {
    assert_ends(
        Files::new().edit("in.qasm", "x q[2]", "h q[2]").verify(""),
        1,
        "another input",
    );
    assert_ends(
        Files::new()
            .edit("rules", "cx 0 1; cx 0 1", "h 0; h 0")
            .verify(""),
        1,
        "another rule library; give the --rules",
    );
    assert_ends(
        Files::new().run("verify in.qasm out.qasm in.qasm --rules rules"),
        1,
        "not a regraft proof",
    );
}

#[test]
fn a_coupling_is_checked_when_given() {
    let files = Files::new();
    assert_ends(files.verify("--coupling input"), 0, "valid");
    for (pairs, code, words) in [
        ("2 1\n", 0, "valid"),
        ("0 1\n", 1, "qubits 1 and 2"),
        ("0\n", 2, "line 1"),
        ("", 2, "map pairs lists no pair"),
        ("# none\n", 2, "map pairs lists no pair"),
        ("[]", 2, "map pairs lists no pair"),
    ] {
        files.0.write("pairs", pairs);
        assert_ends(files.verify("--coupling pairs"), code, words);
    }
}

#[test]
fn bad_usage_and_unreadable_files_exit_with_2() {
    assert_ends(Files::new().run("verify in.qasm out.qasm"), 2, "PROOF");
    assert_ends(
        Files::new().run("verify in.qasm out.qasm absent --rules rules"),
        2,
        "cannot read absent",
    );
    assert_ends(
        Files::new()
            .edit("in.qasm", "x q[2]", "mystery q[2]")
            .verify(""),
        2,
        "in.qasm: line 7",
    );
}

#[test]
fn explain_prints_a_diff_or_says_how_many_there_are() {
    let explain = |diff| {
        Files::new().run(&format!(
            "explain in.qasm proof --rules rules --diff {diff}"
        ))
    };
    assert_ends(explain(1), 0, "rule 1: x 0; rz(a) 0 -> rz(-a) 0; x 0");
    assert_ends(explain(2), 2, "the proof has 2 diffs");
}

#[test]
fn a_phase_that_depends_on_a_symbol_has_no_number() {
    let desk = Desk::new();
    let text = "OPENQASM 3.0; input float[64] a; qubit[1] q; rx(a) q[0]; p(a) q[0];";
    desk.write("a.qasm", text);
    desk.succeed("optimize a.qasm --out out --tries 1000 --rules h-x-rz-cx");
    let verdict = desk.run("verify a.qasm out/a.qasm out/a.proof --json");
    let verdict: Value = serde_json::from_slice(&verdict.stdout).unwrap();
    assert_eq!(verdict["global_phase"], "a/2");
    assert_eq!(verdict["global_phase_radians"], Value::Null);
}

#[test]
fn a_batch_names_each_result_that_is_invalid_missing_or_unreadable() {
    let desk = Desk::new();
    for name in ["a.qasm", "b.v2.qasm", "c.QASM3", "d.qasm", "e.qasm"] {
        desk.write(&format!("in/{name}"), INPUT);
    }
    desk.succeed("optimize in --out out --tries 20000");
    let run = |line: &str| {
        let output = desk.run(line);
        let verdict = serde_json::from_slice(&output.stdout).unwrap_or(Value::Null);
        (
            output.status.code().unwrap(),
            crate::harness::stderr(&output),
            verdict,
        )
    };
    let (code, _, verdict) = run("verify in out --json --threads 2");
    assert_eq!((code, &verdict["valid"]), (0, &json!(true)));
    let totals = &desk.report("out")["totals"];
    assert_eq!(verdict["after"]["two_qubit"], totals["two_qubit_after"]);
    let (code, said, _) = run("verify in/a.qasm out");
    assert!(
        code == 0 && said.contains("d.proof is not checked"),
        "{said}"
    );

    desk.write("out/e.qasm", "no circuit");
    assert_eq!(run("verify in out").0, 2);
    fs::remove_file(desk.path("out/c.proof")).unwrap();
    assert_eq!(run("verify in out").0, 1);
    fs::remove_file(desk.path("out/d.qasm")).unwrap();
    desk.write("out/b.v2.qasm", &(desk.read("out/b.v2.qasm") + "x q[0];"));
    let (code, said, _) = run("verify in out --threads 1");
    let lines = [
        "b.v2.qasm: invalid",
        "c.qasm: missing",
        "d.qasm: missing",
        "e.qasm: unreadable",
    ];
    assert!(
        code == 1 && lines.iter().all(|it| said.contains(it)),
        "{said}"
    );
    assert!(!said.contains("a.qasm"), "{said}");
    let (_, _, verdict) = run("verify in out --json");
    let circuits = verdict["circuits"].as_array().unwrap().iter();
    let failures = circuits.map(|it| it["failure"].as_str().unwrap_or("none"));
    assert!(failures.eq(["none", "invalid", "missing", "missing", "unreadable"]));
    for line in [
        "verify in/a.qasm out/a.qasm",
        "verify in nowhere",
        "verify nowhere out",
    ] {
        assert_eq!(run(line).0, 2, "{line}");
    }
}

#[test]
fn a_circuit_that_is_too_large_to_list_is_verified_with_its_fences_and_pairs() {
    let round = "h a; cx a,b; rz(0.1) b;".repeat(250) + "barrier a; measure b -> c;";
    let text = format!(
        "OPENQASM 2.0; qreg a[1000]; qreg b[1000]; creg c[1000]; {}",
        round.repeat(3)
    );
    let (desk, library) = (Desk::new(), regraft_rules::Library::resolve(None).unwrap());
    let (gates, most) = (library.gate_set(), SlicedCircuit::MAX_LISTED_GATES);
    let (input, _) = read_sliced_input(text.as_bytes(), gates, most).unwrap();
    assert!(input.circuit.is_packed());
    let (proof, mut output) = (fs::File::create(desk.path("proof")).unwrap(), Vec::new());
    let mut assembly = regraft_check::Assembly::new(library.clone(), &input.circuit);
    let cut = Cut::between(&Vec::from_iter(input.circuit.clone().into_runs(300_000)));
    assembly.cut(0..1, &cut, &proof).unwrap();
    assembly.end(&proof).unwrap();
    let effects = input.frame.effects();
    let result = sliced_in_written_order(input.circuit.clone(), &input.circuit, &effects, 200_000);
    write_qasm(&input.frame, &result, gates, &mut output).unwrap();
    let output = String::from_utf8(output).unwrap();
    desk.write("in.qasm", &text);
    let verify = |output: &str| {
        desk.write("out.qasm", output);
        let ended = desk.run("verify in.qasm out.qasm proof --coupling input");
        let said = String::from_utf8([ended.stdout, ended.stderr].concat());
        (ended.status.code().unwrap(), said.unwrap())
    };
    assert_ends(verify(&output), 0, "750000 -> 750000");
    let changed = output.replacen("rz(0.1) b[700]", "rz(0.2) b[700]", 1);
    assert_ends(verify(&changed), 1, "does not lead to the output");
}
