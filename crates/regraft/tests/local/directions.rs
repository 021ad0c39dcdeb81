//! A result runs on the device whose map and one-way gates its input keeps to.

mod written;

use std::fs;
use std::path::Path;

use regraft_circuit::Gate;
use regraft_qasm::{Basis, read_qasm};
use serde_json::Value;

use crate::harness::{Desk, stderr};

/// It is one gate on qubits 0 and 2, which it does not use together.
const BRIDGE: &str = "OPENQASM 2.0; qreg q[3]; cx q[0],q[1]; cx q[1],q[2]; \
                      cx q[0],q[1]; cx q[1],q[2];";

fn two_qubit_gates(desk: &Desk, out: &str) -> Vec<String> {
    let text = desk.read(&format!("{out}/a.qasm"));
    let gates = text.lines().filter(|line| line.contains("],q["));
    gates.map(str::to_owned).collect()
}

#[test]
fn a_pair_that_only_the_map_has_keeps_the_maps_direction() {
    let desk = Desk::new();
    desk.write("a.qasm", BRIDGE);
    desk.write("map", "0 1\n1 2\n2 0\n");
    for (rules, gate) in [("h-x-rz-cx", "cx"), ("rz-sx-x-ecr", "ecr")] {
        let options = format!("--coupling map --rules {rules}");
        desk.succeed(&format!(
            "optimize a.qasm --out {gate} --tries 100k {options}"
        ));
        assert_eq!(two_qubit_gates(&desk, gate), [format!("{gate} q[2],q[0];")]);
        desk.succeed(&format!(
            "verify a.qasm {gate}/a.qasm {gate}/a.proof {options}"
        ));
    }
}

#[test]
fn a_result_against_the_map_is_invalid_and_is_not_kept() {
    let desk = Desk::new();
    desk.write("a.qasm", BRIDGE);
    desk.write("one-way", "0 1\n1 2\n2 0\n");
    desk.write("two-way", "0 1\n1 2\n2 0\n0 2\n");
    desk.succeed("optimize a.qasm --out out --tries 100k --coupling two-way");
    assert_eq!(two_qubit_gates(&desk, "out"), ["cx q[0],q[2];"]);
    let verify = "verify a.qasm out/a.qasm out/a.proof --coupling";
    desk.succeed(&format!("{verify} two-way"));
    let refused = desk.run(&format!("{verify} one-way"));
    assert_eq!(refused.status.code(), Some(1));
    assert!(stderr(&refused).contains("the map lists only `2 0`"));
    desk.succeed("optimize a.qasm --out out --tries 100k --coupling one-way");
    assert_eq!(two_qubit_gates(&desk, "out"), ["cx q[2],q[0];"]);
}

#[test]
fn an_input_against_the_listed_order_shows_that_the_map_has_no_directions() {
    let desk = Desk::new();
    desk.write("a.qasm", BRIDGE);
    desk.write("map", "1 0\n1 2\n2 0\n");
    desk.succeed("optimize a.qasm --out out --tries 100k --coupling map");
    assert_eq!(two_qubit_gates(&desk, "out"), ["cx q[0],q[2];"]);
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --coupling map");
}

#[test]
fn a_maps_directions_are_not_dropped_in_silence() {
    for (gate, map, layout, is_dropped) in [
        ("cx", "0 1", "keep", true),
        ("cx", "0 1", "free", false),
        ("cx", "1 0", "keep", false),
        ("cx", "0 1\n1 0", "keep", false),
        ("swap", "0 1", "keep", false),
    ] {
        let desk = Desk::new();
        desk.write(
            "a.qasm",
            &format!("OPENQASM 2.0; qreg q[2]; {gate} q[1],q[0];"),
        );
        desk.write("map", map);
        let terms = format!("--coupling map --layout {layout}");
        let done = desk.run(&format!("optimize a.qasm --out out --tries 100 {terms}"));
        let (said, case) = (stderr(&done), format!("{gate}, {map}, {layout}"));
        assert!(done.status.success(), "{case}: {said}");
        assert_eq!(
            said.contains("no directions for a.qasm"),
            is_dropped,
            "{case}"
        );
    }
}

#[test]
fn a_swap_shows_nothing_about_a_maps_directions() {
    for swap in ["swap q[2],q[1];", "iswap q[1],q[2];"] {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{BRIDGE} barrier q; {swap}"));
        desk.write("map", "0 1\n1 2\n2 0\n");
        desk.succeed("optimize a.qasm --out out --tries 100k --coupling map");
        let gates = two_qubit_gates(&desk, "out");
        let is_listed = |it: &String| ["cx q[2],q[0];", "cx q[1],q[2];"].contains(&&**it);
        let mut cx = gates.iter().filter(|it| it.starts_with("cx"));
        assert!(gates.len() > 2 && cx.all(is_listed), "{gates:?}");
        desk.succeed("verify a.qasm out/a.qasm out/a.proof --coupling map");
        desk.succeed("optimize a.qasm --out free --tries 100k --coupling all");
        let refused = desk.run("verify a.qasm free/a.qasm free/a.proof --coupling map");
        assert!(stderr(&refused).contains("the map lists only"));
    }
}

#[test]
fn an_inverted_swap_or_its_like_shows_nothing_about_a_maps_directions() {
    for gate in [
        "inv @ swap",
        "inv @ iswap",
        "inv @ layer",
        "pswap(0.3)",
        "dcx",
    ] {
        let desk = Desk::new();
        let head = "OPENQASM 3.0; gate layer a,b { h a; swap a,b; } qubit[2] q;";
        desk.write("a.qasm", &format!("{head} {gate} q[1],q[0];"));
        desk.write("map", "0 1\n");
        desk.succeed("optimize a.qasm --out out --tries 1k --coupling map");
        desk.succeed("verify a.qasm out/a.qasm out/a.proof --coupling map");
        desk.succeed(
            "optimize a.qasm --out out --force --tries 1k --coupling map --rules h-x-rz-cx",
        );
        let gates = two_qubit_gates(&desk, "out");
        let is_listed = |it: &String| it.ends_with(" q[0],q[1];");
        assert!(
            !gates.is_empty() && gates.iter().all(is_listed),
            "{gate}: {gates:?}"
        );
        desk.succeed("verify a.qasm out/a.qasm out/a.proof --coupling map");
        desk.succeed("optimize a.qasm --out free --tries 0 --coupling all --rules h-x-rz-cx");
        let refused = desk.run("verify a.qasm free/a.qasm free/a.proof --coupling map");
        assert!(stderr(&refused).contains("the map lists only"), "{gate}");
    }
}

#[test]
fn a_standard_gate_that_a_file_spells_for_its_device_stays_on_it() {
    let ccz = "gate ccz a,b,c { t a; t b; t c; cx a,b; tdg b; cx b,c; t c; cx a,b; cx b,c; tdg c; \
               cx a,b; cx b,c; tdg c; cx a,b; cx b,c; }";
    let swap = "gate swap a,b { cx a,b; h a; h b; cx a,b; h a; h b; cx a,b; }";
    let rzx = "gate rzx(t) a,b { h b; cx b,a; rz(t) a; cx b,a; h b; }";
    for (own, call) in [
        (ccz, "ccz q[0],q[1],q[2];"),
        (swap, "swap q[0],q[1];"),
        (rzx, "rzx(0.3) q[1],q[0];"),
    ] {
        for coupling in ["auto", "map"] {
            let desk = Desk::new();
            let body = format!("qreg q[3]; creg m[1]; {call} if(m==0) {call}");
            desk.write("a.qasm", &format!("OPENQASM 2.0; {own} {body}"));
            desk.write("map", "0 1\n1 2\n");
            desk.succeed(&format!(
                "optimize a.qasm --out out --tries 1k --coupling {coupling}"
            ));
            desk.succeed("verify a.qasm out/a.qasm out/a.proof --coupling map");
            let text = desk.read("out/a.qasm").replace("if(m==0) ", "");
            let run = read_qasm(text.as_bytes(), &Basis::nam()).unwrap().circuit;
            let is_on_it = |it: &Gate| matches!(it.wires(), [_] | [0, 1] | [1, 2]);
            assert!(
                !text.contains("if") && run.gates.iter().all(is_on_it),
                "{text}"
            );
        }
    }
}

/// Release e74ece1 wrote the pair, with the standard `swap` for the file's one-way one.
#[test]
fn an_earlier_result_with_the_standard_gates_pairs_is_not_kept() {
    let desk = Desk::new();
    let case = "tests/local/reading/equal/own-one-way-swap";
    let case = Path::new(env!("CARGO_MANIFEST_DIR")).join(case);
    fs::create_dir(desk.path("out")).unwrap();
    for (from, to) in [
        ("input.qasm", "a.qasm"),
        ("output.qasm", "out/a.qasm"),
        ("output.proof", "out/a.proof"),
    ] {
        fs::copy(case.join(from), desk.path(to)).unwrap();
    }
    let earlier = desk.read("out/a.qasm");
    desk.succeed("optimize a.qasm --out out --tries 0 --coupling input");
    assert!(!desk.read("out/a.qasm").contains("cx qubit_1,qubit_0;"));
    assert_eq!(desk.read("out/a.qasm.unproved-1"), earlier);
}

#[test]
fn verify_counts_an_input_on_a_one_way_map_as_the_report_does() {
    let desk = Desk::new();
    let rules = "regraft-rules 1\ngate rz cost 0\ngate sx cost 1\ngate x cost 1\ngate cx cost 10\n\
        gate cz cost 10\ndefine h = rz(pi/2) 0; sx 0; rz(pi/2) 0\n";
    desk.write("bare.rules", rules);
    desk.succeed("rules complete bare.rules --out own.rules");
    let body = "cz q[0],q[1]; swap q[1],q[2]; swap q[1],q[2];";
    desk.write("a.qasm", &format!("OPENQASM 2.0; qreg q[3]; {body}"));
    desk.write("map", "0 1\n1 2\n");
    for rules in ["h-x-rz-cx", "rz-sx-x-ecr", "own.rules"] {
        for tries in ["0", "20k"] {
            let options = format!("--coupling map --rules {rules}");
            desk.succeed(&format!(
                "optimize a.qasm --out out --force --tries {tries} {options}"
            ));
            let report: Value = serde_json::from_str(&desk.read("out/report.json")).unwrap();
            let verdict = desk.run(&format!(
                "verify a.qasm out/a.qasm out/a.proof --json {options}"
            ));
            let verdict: Value = serde_json::from_slice(&verdict.stdout).unwrap();
            let cost =
                |it: &Value| ["two_qubit", "gates"].map(|key| it["before"][key].as_i64().unwrap());
            assert_eq!(cost(&verdict), cost(&report["circuits"][0]), "{rules}");
        }
    }
}

#[test]
fn a_swap_that_a_library_lowers_one_way_follows_the_map() {
    let desk = Desk::new();
    let rules = "regraft-rules 1\ngate h cost 0\ngate x cost 0\ngate rz cost 0\ngate cx cost 1\n\
        define swap = cx 0 1; h 0; h 1; cx 0 1; h 0; h 1; cx 0 1\ncx 0 1 -> h 0; h 1; cx 1 0; h 0; h 1\n";
    desk.write("own.rules", rules);
    desk.write("a.qasm", "OPENQASM 2.0; qreg q[2]; swap q[1],q[0];");
    desk.write("map", "0 1\n");
    desk.succeed("optimize a.qasm --out out --tries 0 --rules own.rules --coupling map");
    assert_eq!(two_qubit_gates(&desk, "out"), ["cx q[0],q[1];"; 3]);
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules own.rules --coupling map");
}

#[test]
fn a_swap_in_symmetric_gates_needs_no_rule_to_turn_them() {
    let desk = Desk::new();
    let rules = "regraft-rules 1\ngate h cost 0\ngate cz cost 1\n\
        define cx = h 1; cz 0 1; h 1\ncz 0 1; cz 0 1 -> nothing\n";
    desk.write("own.rules", rules);
    desk.write("a.qasm", "OPENQASM 2.0; qreg q[2]; swap q[0],q[1];");
    desk.write("map", "0 1\n");
    desk.succeed("optimize a.qasm --out out --tries 0 --rules own.rules --coupling map");
    assert_eq!(two_qubit_gates(&desk, "out").len(), 3);
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules own.rules --coupling map");
}

#[test]
fn a_swap_in_symmetric_gates_does_not_free_the_librarys_other_gates() {
    let desk = Desk::new();
    let rules = "regraft-rules 1\ngate h cost 0\ngate cz cost 1\ngate cx cost 1\n\
        define swap = h 1; cz 0 1; h 1; h 0; cz 1 0; h 0; h 1; cz 0 1; h 1\n\
        h 1; cz 0 1; h 1 -> cx 0 1\nh 0; h 0 -> nothing\n";
    desk.write("own.rules", rules);
    desk.write("a.qasm", "OPENQASM 2.0; qreg q[2]; swap q[0],q[1];");
    desk.write("map", "0 1\n");
    let optimize = "optimize a.qasm --tries 20k --rules own.rules";
    desk.succeed(&format!("{optimize} --out free --coupling all"));
    assert!(two_qubit_gates(&desk, "free").contains(&"cx q[1],q[0];".to_owned()));
    let refused =
        desk.run("verify a.qasm free/a.qasm free/a.proof --rules own.rules --coupling map");
    assert!(stderr(&refused).contains("the map lists only `0 1`"));
    let failed = desk.run(&format!("{optimize} --out out --coupling map"));
    assert_eq!(failed.status.code(), Some(1));
    assert!(stderr(&failed).contains("no rule that turns it round"));
}

#[test]
fn a_library_whose_definition_reverses_a_gate_keeps_the_inputs_directions() {
    let desk = Desk::new();
    let turn = "rz(pi/2) 0; sx 0; rz(pi/2) 0; rz(pi/2) 1; sx 1; rz(pi/2) 1";
    let rules = format!(
        "regraft-rules 1\ngate rz cost 0\ngate sx cost 0\ngate x cost 0\ngate ecr cost 1\n\
         define h = rz(pi/2) 0; sx 0; rz(pi/2) 0\n\
         define cx = {turn}; rz(-pi/2) 1; rz(pi) 0; sx 0; rz(pi) 0; ecr 1 0; x 1; {turn}\n"
    );
    desk.write("bare.rules", &rules);
    desk.succeed("rules complete bare.rules --out own.rules");
    let body = "ecr q[0],q[1]; ecr q[1],q[2]; ecr q[1],q[2];";
    desk.write("a.qasm", &format!("OPENQASM 2.0; qreg q[3]; {body}"));
    desk.succeed("optimize a.qasm --out out --tries 20k --rules own.rules");
    assert_eq!(two_qubit_gates(&desk, "out"), ["ecr q[0],q[1];"]);
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules own.rules");
}

#[test]
fn symmetric_gates_keep_their_directions_whether_or_not_a_rule_turns_them() {
    // This rule gains a gate, and leaves one in the other direction.
    let rules = "regraft-rules 1\ngate x cost 0\ngate rzz cost 1\n\
                 rzz(a) 0 1; rzz(b) 0 1 -> rzz(a+b) 1 0\n";
    for (turn, gates) in [("rzz(a) 0 1 -> rzz(a) 1 0\n", 1), ("", 2)] {
        let desk = Desk::new();
        desk.write("own.rules", &format!("{rules}{turn}"));
        desk.write(
            "a.qasm",
            "OPENQASM 2.0; qreg q[2]; rzz(0.1) q[0],q[1]; rzz(0.2) q[0],q[1];",
        );
        desk.succeed("optimize a.qasm --out out --tries 20k --rules own.rules");
        let result = two_qubit_gates(&desk, "out");
        assert!(
            result.iter().all(|it| it.ends_with("q[0],q[1];")),
            "{result:?}"
        );
        assert_eq!(result.len(), gates);
        desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules own.rules");
    }
}

#[test]
fn a_pair_that_only_a_fence_uses_keeps_its_direction() {
    for fence in [
        "if(c==1) cx q[2],q[0];",
        "gate g a,b { cx b,a; } if(c==1) g q[0],q[2];",
    ] {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{BRIDGE} creg c[1]; {fence}"));
        desk.write("map", "0 1\n1 0\n1 2\n2 1\n2 0\n0 2\n");
        desk.succeed("optimize a.qasm --out out --tries 100k --coupling map");
        assert_eq!(two_qubit_gates(&desk, "out")[0], "cx q[2],q[0];");
        desk.succeed("verify a.qasm out/a.qasm out/a.proof --coupling map");
    }
}

#[test]
fn a_small_library_that_defines_cx_in_reverse_keeps_the_directions_or_refuses() {
    let rules = "regraft-rules 1\ngate h cost 0\ngate x cost 0\ngate rz cost 0\ngate ecr cost 1\n\
         define cx = h 0; h 1; rz(-pi/2) 1; h 0; rz(-pi/2) 0; h 0; ecr 1 0; x 1; h 0; h 1\n\
         ecr 0 1; ecr 0 1 -> nothing\n";
    let turn = "ecr 0 1 -> h 0; h 1; ecr 1 0; h 0; x 0; x 1; h 1\n";
    let desk = Desk::new();
    desk.write(
        "a.qasm",
        "OPENQASM 2.0; qreg q[3]; cx q[0],q[1]; ecr q[1],q[2];",
    );
    desk.write("map", "0 1\n1 2\n");
    desk.write("bare", rules);
    desk.write("turning", &format!("{rules}{turn}"));
    for coupling in ["map", "input", "auto"] {
        let out = format!("out-{coupling}");
        let optimize = format!("optimize a.qasm --out {out} --tries 100 --coupling {coupling}");
        let refused = desk.run(&format!("{optimize} --rules bare"));
        assert!(stderr(&refused).contains("no rule that turns it round"));
        desk.succeed(&format!("{optimize} --rules turning"));
        assert_eq!(
            two_qubit_gates(&desk, &out),
            ["ecr q[0],q[1];", "ecr q[1],q[2];"]
        );
        desk.succeed(&format!(
            "verify a.qasm {out}/a.qasm {out}/a.proof --coupling map --rules turning"
        ));
    }
    desk.succeed("optimize a.qasm --out free --tries 100 --coupling all --rules bare");
    let refused = desk.run("verify a.qasm free/a.qasm free/a.proof --coupling map --rules bare");
    assert!(stderr(&refused).contains("the map lists only `0 1`"));
}

#[test]
fn verify_does_not_drop_a_maps_directions_in_silence() {
    let desk = Desk::new();
    desk.write("a.qasm", "OPENQASM 2.0; qreg q[2]; cx q[1],q[0];");
    desk.write("map", "0 1");
    desk.succeed("optimize a.qasm --out out --tries 100 --coupling map");
    let done = desk.run("verify a.qasm out/a.qasm out/a.proof --coupling map");
    assert!(
        !done.status.success() || stderr(&done).contains("directions"),
        "valid, with no word of the directions"
    );
}
