//! What the text around the gates asks of a result. `python/tests/test_statements.py` has seeded programs.

use std::fs;
use std::path::Path;

use crate::harness::{Desk, stderr};

const HEADER: &str = "OPENQASM 3.0;\ninclude \"stdgates.inc\";\nqubit[8] q;\n";
const LINE: &str = "0 1\n1 2\n2 3\n";
const FREE: &str = "--coupling line.map --layout free";

/// The result of `body`, which must verify.
fn optimized(desk: &Desk, body: &str, options: &str) -> String {
    desk.write("a.qasm", &format!("{HEADER}{body}"));
    desk.write("line.map", LINE);
    desk.succeed(&format!(
        "optimize a.qasm --out out --force --tries 5k {options}"
    ));
    let verdict = desk.run(&format!("verify a.qasm out/a.qasm out/a.proof {options}"));
    assert_eq!((verdict.status.code(), &*stderr(&verdict)), (Some(0), ""));
    desk.read("out/a.qasm")
}

/// Puts the input `name`, and the result that 0.4.0 gave it, on a new desk.
fn released(name: &str) -> Desk {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/local/released/statements");
    let desk = Desk::new();
    desk.write("line.map", LINE);
    for (from, to) in [
        (format!("in/{name}.qasm"), "a.qasm"),
        (format!("out/{name}.qasm"), "out/a.qasm"),
        (format!("out/{name}.proof"), "out/a.proof"),
    ] {
        desk.write(to, "");
        fs::copy(folder.join(from), desk.path(to)).unwrap();
    }
    desk
}

#[test]
fn a_wrong_result_of_0_4_0_is_refused_and_neither_kept_nor_carried() {
    for (name, options) in [
        ("call_in_a_barrier", "--zero all"),
        ("idle_outside_a_branch", ""),
        ("idle_in_a_branch", ""),
        ("idle_in_a_subroutine", ""),
        ("idle_under_two_conditions", ""),
        ("idle_without_an_else", ""),
        ("large_angle_in_a_sum", ""),
        ("large_angle_in_a_sum_of_u3", ""),
        ("large_angles_merged", ""),
        ("large_angles_nearly_cancelled", ""),
        ("comment_after_verbatim", ""),
        ("call_in_a_verbatim_box", ""),
        ("swap_in_a_subroutine", "--coupling line.map"),
    ] {
        let desk = released(name);
        let verify = |out| format!("verify a.qasm {out}/a.qasm {out}/a.proof {options}");
        let verdict = desk.run(&verify("out"));
        assert_eq!(
            verdict.status.code(),
            Some(1),
            "{name}: {}",
            stderr(&verdict)
        );
        for (out, from) in [("next", "--from out"), ("out", "")] {
            desk.succeed(&format!(
                "optimize a.qasm --out {out} {from} --tries 5k {options}"
            ));
            desk.succeed(&verify(out));
        }
    }
}

#[test]
fn a_right_result_of_0_4_0_still_verifies() {
    for (name, options) in [
        ("formula_in_a_barrier", "--zero all"),
        ("never_idle", ""),
        ("busy_by_a_call", ""),
        ("busy_in_both_branches", ""),
        ("classical_call_in_a_barrier", "--zero all"),
        ("large_angle_alone", ""),
        ("large_angle_placed", FREE),
        ("large_angle_in_u3", ""),
        ("large_angles_cancelled", ""),
        ("large_angle_in_an_unchanged_u3", ""),
        ("large_angle_in_u3_in_a_loop", ""),
        ("unchanged_in_a_timed_box", ""),
    ] {
        released(name).succeed(&format!("verify a.qasm out/a.qasm out/a.proof {options}"));
    }
}

#[test]
fn a_sum_with_a_huge_angle_is_refused_if_0_4_0_made_it_while_placing() {
    let desk = released("large_angle_in_a_placed_sum");
    let verdict = desk.run(&format!("verify a.qasm out/a.qasm out/a.proof {FREE}"));
    assert_eq!(verdict.status.code(), Some(1));
    assert!(stderr(&verdict).contains("readers round the sum"));
}

#[test]
#[should_panic(expected = "only one of the two files acts on qubit")]
fn known_issue_a_released_result_whose_qubit_is_busy_only_by_its_conditions_is_refused() {
    let desk = released("busy_under_opposite_conditions");
    let verdict = desk.run("verify a.qasm out/a.qasm out/a.proof");
    let said = String::from_utf8_lossy(&verdict.stdout);
    assert!(verdict.status.success(), "{said}{}", stderr(&verdict));
}

#[test]
fn a_zero_passes_a_barrier_unless_that_may_act_on_a_qubit() {
    let desk = Desk::new();
    let subroutines = "def mark(qubit a) -> int { x a; return 0; }
        def pass(qubit a) -> int { return mark(a); } def one() -> int { return 1; }
        def two() -> int { int n = one(); return n + 1; } def far() -> int { int n = pass(q[1]); return n; }";
    for (index, is_kept) in [
        ("mark(q[1])", true),
        ("pass(q[1])", true),
        ("far()", true),
        ("(one())", false),
        ("two()", false),
    ] {
        let body = format!("{subroutines} reset q[1]; barrier q[{index}]; cx q[1],q[2];");
        let result = optimized(&desk, &body, "--zero resets");
        assert_eq!(result.contains("cx q[1],q[2];"), is_kept, "{index}");
    }
}

#[test]
fn what_a_sealed_statement_calls_stays_as_written() {
    let desk = Desk::new();
    let fold = "{ cz a, b; cz a, b; cz a, b; }";
    let subroutines = format!(
        "def fold(qubit a, qubit b) {fold} def outer(qubit a, qubit b) {{ fold(a, b); }}
        def wait(qubit a) {{ delay[10ns] a; }} def free(qubit a, qubit b) {{ cx a, b; cx a, b; }}"
    );
    for (statement, is_sealed) in [
        ("#pragma braket verbatim\nbox { fold(q[0], q[1]); }", true),
        (
            "#pragma braket verbatim // so\nbox { outer(q[0], q[1]); }",
            true,
        ),
        ("pragma braket verbatim;\nbox { fold(q[0], q[1]); }", true),
        ("box[100ns] { outer(q[0], q[1]); }", true),
        ("box { wait(q[0]); fold(q[0], q[1]); }", true),
        ("@twirl\nfold(q[0], q[1]);", true),
        ("@twirl\ndef last(qubit a, qubit b) { outer(a, b); }", true),
        ("duration d = durationof({ fold(q[0], q[1]); });", true),
        ("box { outer(q[0], q[1]); }", false),
    ] {
        let result = optimized(&desk, &format!("{subroutines}\n{statement}"), "");
        assert_eq!(result.contains(fold), is_sealed, "{result}");
        assert!(!result.contains("cx a, b; cx a, b;"), "{result}");
    }
}

#[test]
fn a_swap_in_a_subroutine_follows_the_pair_that_it_is_called_on() {
    let body =
        "def f(qubit a, qubit b, qubit c) { swap b, c; cx b, a; cx b, a; } f(q[2], q[1], q[0]);";
    let result = optimized(&Desk::new(), body, "--coupling line.map");
    assert!(
        result.contains("cx c,b;") && !result.contains("cx b,c;"),
        "{result}"
    );
}

#[test]
fn so_does_one_that_becomes_symmetric_gates() {
    for rules in ["rz-sx-x-cz", "rz-rx-rzz"] {
        let body =
            "def f(qubit a, qubit b) { swap a, b; t a; swap a, b; swap a, b; } f(q[1], q[0]);";
        let result = optimized(
            &Desk::new(),
            body,
            &format!("--coupling line.map --rules {rules}"),
        );
        assert!(
            result.contains(" b,a;") && !result.contains(" a,b;"),
            "{result}"
        );
    }
}

#[test]
fn a_subroutine_or_a_condition_whose_own_cx_go_against_the_map_gets_a_warning() {
    let def = |gates| format!("def f(qubit a, qubit b) {{ {gates} }}");
    for (body, is_against) in [
        (def("cx a, b; cx b, a; cx a, b;") + "f(q[0], q[1]);", true),
        (def("cx a, b;") + "f(q[1], q[0]);", true),
        (def("cx a, b;") + "f(q[0], q[1]); f(q[2], q[1]);", true),
        ("bit c; if (c) cx q[1], q[0];".into(), true),
        (def("cx a, b;") + "f(q[0], q[1]); f(q[1], q[2]);", false),
        (def("swap a, b; cz b, a;") + "f(q[0], q[1]);", false),
        (def("cz b, a;") + "f(q[0], q[1]);", true),
        ("bit c; if (c) cx q[0], q[1];".into(), false),
    ] {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{HEADER}{body}"));
        desk.write("line.map", LINE);
        let said = stderr(&desk.run("optimize a.qasm --out out --tries 1k --coupling line.map"));
        assert_eq!(said.contains("against the"), is_against, "{body}: {said}");
    }
}

#[test]
fn a_gate_that_is_only_a_phase_keeps_its_qubit_busy_just_where_it_did() {
    let head = "OPENQASM 3.0; input int f; qubit[4] q; gate p a { gphase(0.3); } x q[3];";
    let pair = "cnot q[0],q[1]; cnot q[0],q[1];";
    for (rest, qubit, is_at_the_top) in [
        (format!("if (f == 1) {{ p q[2]; {pair} }}"), "q[2]", false),
        (format!("p q[0]; if (f == 1) {{ {pair} }}"), "q[0]", true),
    ] {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{head} {rest}"));
        desk.succeed("optimize a.qasm --out out --tries 1k");
        desk.succeed("verify a.qasm out/a.qasm out/a.proof");
        let result = desk.read("out/a.qasm");
        let (top, branch) = result.split_once("if (").unwrap();
        assert!(
            top.contains(qubit) == is_at_the_top && branch.contains(qubit),
            "{result}"
        );
    }
}

#[test]
fn a_swap_that_calls_put_on_a_one_way_pair_in_both_orders_stays_a_swap() {
    let body = "def f(qubit a, qubit b) { swap a, b; t a; swap a, b; swap a, b; }
        f(q[0], q[1]); f(q[2], q[1]); cx q[2], q[3]; cx q[2], q[3];";
    let result = optimized(&Desk::new(), body, "--coupling line.map");
    assert!(
        result.contains("swap a, b;") && !result.contains("cx"),
        "{result}"
    );
}

#[test]
fn such_a_file_verifies_if_it_comes_back_unchanged() {
    let body = "def f(qubit a, qubit b) { swap a, b; t a; cz a, b; cz a, b; }
        cx q[0], q[1]; swap q[1], q[2]; h q[0]; f(q[0], q[1]); f(q[2], q[1]);";
    optimized(&Desk::new(), body, "--coupling line.map");
}

#[test]
fn the_result_that_0_4_0_gave_such_a_file_gets_a_verdict() {
    let line = "verify a.qasm out/a.qasm out/a.proof --coupling line.map";
    let verdict = released("swap_called_both_ways").run(line);
    assert!(matches!(verdict.status.code(), Some(0 | 1)));
}

#[test]
fn no_swap_runs_against_a_map_where_the_library_cannot_express_cx() {
    for two_qubit in ["gate cz cost 1\n", ""] {
        let desk = Desk::new();
        let rules = format!(
            "regraft-rules 1\ngate rz cost 0\ngate x cost 0\n{two_qubit}x 0; x 0 -> nothing\n"
        );
        desk.write("own.rules", &rules);
        desk.write("one.map", "0 1\n");
        desk.write("both.map", "0 1\n1 0\n");
        desk.write(
            "a.qasm",
            &format!("{HEADER}x q[0]; x q[0]; swap q[0],q[1];"),
        );
        let run = |line, map| desk.run(&format!("{line} --rules own.rules --coupling {map}.map"));
        let (optimize, verify) = (
            "optimize a.qasm --out out --tries 1k",
            "verify a.qasm out/a.qasm out/a.proof",
        );
        let refused = run(optimize, "one");
        assert!(!refused.status.success() && stderr(&refused).contains("cannot express `cx`"));
        assert!(run(optimize, "both").status.success() && run(verify, "both").status.success());
        assert_eq!(run(verify, "one").status.code(), Some(1));
    }
}

/// The two-qubit depth of a `text` with one loop of so many `turns`, and one statement to a line.
fn executed_depth(text: &str, turns: usize) -> u32 {
    let (before, rest) = text.split_once("for int").unwrap();
    let (body, after) = rest.split_once('}').unwrap();
    let mut depths = [0; 8];
    let unrolled = [before, &body.repeat(turns), after].concat();
    for gate in unrolled.lines().filter_map(|it| it.strip_prefix("cx ")) {
        let ends = Vec::from_iter(gate.chars().filter_map(|it| it.to_digit(10)));
        let depth = 1 + depths[ends[0] as usize].max(depths[ends[1] as usize]);
        ends.iter().for_each(|&it| depths[it as usize] = depth);
    }
    depths.into_iter().max().unwrap()
}

#[test]
fn a_loop_spends_the_slack_in_depth_once_for_each_turn() {
    let mut text = String::from(HEADER);
    for step in 0..200 {
        let (a, b) = (step % 8, (step + 1) % 8);
        text += &format!("cx q[{a}],q[{b}];\nry(0.{step}1) q[{b}];\n");
    }
    text += "cx q[0],q[4];\ncx q[0],q[4];\nfor int i in [0:99] {\n";
    for (round, pair) in (0..28).map(|it| (it / 4, it % 4)) {
        let (a, b) = (
            (round + pair) % 7,
            if pair == 0 { 7 } else { (round + 7 - pair) % 7 },
        );
        text += &format!("cx q[{a}],q[{b}];\nrz(0.{round}{pair}1) q[{b}];\ncx q[{a}],q[{b}];\n");
    }
    text += "rx(0.3) q;\n}\n";
    let desk = Desk::new();
    desk.write("a.qasm", &text);
    desk.succeed("optimize a.qasm --out out --tries 100k --max-depth 1.1 --coupling all");
    let result = desk.read("out/a.qasm");
    let [before, after] = [&text, &result].map(|it| executed_depth(it, 100));
    assert!(10 * after <= 11 * before, "{before} became {after}");
    assert!(result.matches("cx").count() < text.matches("cx").count());
}
