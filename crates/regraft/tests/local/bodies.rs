//! Loops, conditions and subroutines. `python/tests/test_bodies.py` runs such results in another simulator.

use serde_json::Value;

use crate::harness::{Desk, stderr};

const HEADER: &str = "OPENQASM 3.0;\ninclude \"stdgates.inc\";\nqubit[4] q;\nbit[2] c;\n";

/// Optimises and verifies `body` with these `options`, and returns its report.
fn optimized(desk: &Desk, body: &str, options: &str) -> Value {
    desk.write("a.qasm", &format!("{HEADER}{body}"));
    desk.succeed(&format!(
        "optimize a.qasm --out out --force --tries 20k {options}"
    ));
    desk.succeed(&format!("verify a.qasm out/a.qasm out/a.proof {options}"));
    desk.report("out")["circuits"][0].clone()
}

fn change(circuit: &Value, count: &str) -> [u64; 2] {
    ["before", "after"].map(|it| circuit[it][count].as_u64().unwrap())
}

#[test]
fn a_loop_loses_its_gates_and_is_counted_by_its_trips() {
    let desk = Desk::new();
    let body =
        "for int i in [0:99] { cx q[0],q[1]; cx q[0],q[1]; cx q[2],q[3]; } if (c[0]) cz q[0],q[1];";
    let circuit = optimized(&desk, body, "");
    assert_eq!(change(&circuit, "two_qubit"), [3, 1]);
    assert_eq!(change(&circuit, "two_qubit_executed"), [301, 101]);
    // A rerun takes the counts from the proof's voucher.
    let summary = desk.run("optimize a.qasm --out out --time 2s").stdout;
    assert!(String::from_utf8(summary).unwrap().contains(": 301 -> 101"));
    let verdict = desk
        .run("verify a.qasm out/a.qasm out/a.proof --json")
        .stdout;
    let verdict: Value = serde_json::from_slice(&verdict).unwrap();
    assert!(verdict["valid"] == true && verdict["global_phase"].is_null());
}

#[test]
fn no_gate_crosses_an_edge_a_jump_or_an_unknown_operand() {
    let desk = Desk::new();
    let pair = "cx q[0],q[1];";
    for body in [
        "P box { P cx q[2],q[3]; cx q[3],q[2]; }",
        "if (c[0]) { cx q[2],q[3]; P } else { P cx q[2],q[3]; }",
        "while (c[1]) { P if (c[0]) break; P }",
        "for int i in [1:2] { P h q[i]; P }",
        "def f(qubit a, qubit b) { cx a,b; if (c[0]) return; cx a,b; }",
    ] {
        let [before, after] = change(&optimized(&desk, &body.replace('P', pair), ""), "two_qubit");
        assert!(before >= 2 && after == before, "{body}");
    }
}

#[test]
fn verify_refuses_a_result_with_any_line_lost_moved_or_altered() {
    let desk = Desk::new();
    let body = "def f(qubit a, qubit b) { cx a,b; cx a,b; cx b,a; }
        h q[3]; for int i in [0:2] { cx q[0],q[1]; cx q[0],q[1]; h q[2]; } h q[2]; f(q[0], q[1]);";
    optimized(&desk, body, "");
    let result = desk.read("out/a.qasm");
    let (opener, inner) = ("{\n// regraft_body 0-2\n", "h q[2];\n}\n");
    let without_the_outer_gate = result.replacen("h q[3];\n", "", 1);
    for mutant in [
        result.replace(inner, "}\nh q[2];\n"),
        result.replace(inner, "}\n"),
        result.replace(opener, "{\n"),
        result.replace("[0:2]", "[0:3]"),
        result.replace("cx b,a;", "cx a,b;"),
        without_the_outer_gate.replace(opener, &format!("{opener}h q[3];\n")),
        without_the_outer_gate.replace(opener, "{\n// regraft_body 0-3\nh q[3];\n"),
        result.replace("3.0;", "3.0;\n// regraft_keep_blocks"),
    ] {
        assert_ne!(mutant, result);
        desk.write("b.qasm", &mutant);
        let run = desk.run("verify a.qasm b.qasm out/a.proof");
        assert_eq!(run.status.code(), Some(1), "{mutant}{}", stderr(&run));
    }
}

#[test]
fn a_subroutine_keeps_its_pairs_on_a_map_that_has_qubits_past_the_files() {
    let desk = Desk::new();
    let all_but_one = (0..12).flat_map(|a| (0..12).map(move |b| (a, b)));
    let pairs = all_but_one.filter(|&(a, b)| a != b && a + b != 2 && (a, b) != (9, 8));
    desk.write(
        "map",
        &String::from_iter(pairs.map(|(a, b)| format!("{a} {b}\n"))),
    );
    // The first four gates are one `cx a,d`.
    let body = "def f(qubit a, qubit b, qubit d) { cx a,b; cx b,d; cx a,b; cx b,d; h d; cx a,b; cx a,b; } f(q[0], q[1], q[2]);";
    for (options, left) in [
        ("--coupling map", 4),
        ("--coupling map --layout free", 4),
        ("--coupling input", 4),
        ("--coupling all", 1),
    ] {
        assert_eq!(
            change(&optimized(&desk, body, options), "two_qubit"),
            [6, left],
            "{options}"
        );
    }
}

#[test]
fn a_file_that_must_be_placed_keeps_its_blocks_and_says_so() {
    let desk = Desk::new();
    desk.write("map", "0 1\n1 0\n1 2\n2 1\n2 3\n3 2\n");
    let options = "--coupling map --layout free";
    let block = |pair| format!("cx q[1],q[2]; if (c[0]) {{ cx {pair}; cx {pair}; }}");
    let circuit = optimized(&desk, &block("q[0],q[1]"), options);
    assert_eq!(change(&circuit, "two_qubit_executed"), [3, 1]);
    let circuit = optimized(&desk, &block("q[0],q[3]"), options);
    assert!(change(&circuit, "two_qubit_executed") == [3, 3] && !circuit["layout"].is_null());
    let run = desk.run(&format!("optimize a.qasm --out out --tries 20k {options}"));
    assert!(
        stderr(&run).contains("blocks of a.qasm are not optimised"),
        "{}",
        stderr(&run)
    );
}

#[test]
fn a_result_that_kept_its_blocks_still_verifies_and_carries() {
    let desk = Desk::new();
    desk.write("a.qasm", include_str!("released/blocks/input.qasm"));
    desk.write("old/a.qasm", include_str!("released/blocks/output.qasm"));
    std::fs::write(
        desk.path("old/a.proof"),
        include_bytes!("released/blocks/output.proof"),
    )
    .unwrap();
    desk.succeed("verify a.qasm old/a.qasm old/a.proof --coupling input");
    desk.succeed("explain a.qasm old/a.proof");
    desk.succeed("optimize a.qasm --out out --tries 20k --rules rz-sx-x-cz --from old");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof");
    let circuit = &desk.report("out")["circuits"][0];
    assert!(
        circuit["carried"] == 4 && change(circuit, "two_qubit") == [9, 1],
        "{circuit}"
    );
}
