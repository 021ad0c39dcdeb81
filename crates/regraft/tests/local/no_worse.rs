//! With default options, a circuit comes back in its device's gates, and never worse than it was written.

use std::collections::BTreeSet;

use serde_json::Value;

use crate::harness::{Desk, assert_success, stderr};

pub const TWO: &str = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[4];\n";
pub const THREE: &str = "OPENQASM 3.0;\ninclude \"stdgates.inc\";\nqubit[4] q;\n";
pub const BRAKET: &str = "OPENQASM 3.0;\nqubit[4] q;\n";
pub const QUANTINUUM: &str = "OPENQASM 2.0;\ninclude \"hqslib1.inc\";\nqreg q[4];\n";

/// The name of each call on `q`, in order.
pub fn calls(text: &str) -> Vec<&str> {
    let statements = text.split([';', '}']).filter(|it| it.contains(" q["));
    let names = statements.filter_map(|it| it.trim().split([' ', '(']).next());
    names.filter(|&name| name != "qreg").collect()
}

/// Three steps of a chain, with `pair` on its neighbours and `turn` on each qubit.
pub fn chain(pair: &str, turn: &str) -> String {
    let pairs = [0, 2, 1].map(|it| format!("{pair} q[{it}],q[{}];\n", it + 1));
    let turns = [0, 1, 2, 3].map(|it| format!("{turn} q[{it}];\n"));
    (pairs.concat() + &turns.concat()).repeat(3)
}

/// A circuit in a device's gates, from which two of them can go.
fn for_device(pair: &str) -> String {
    let twice = format!("{pair} q[0],q[1];").repeat(2);
    format!("{TWO}{} rz(0.4) q[0]; x q[1]; {twice}", chain(pair, "sx"))
}

/// Optimises and verifies `text`. Returns the result, its report and the summary.
#[track_caller]
pub fn optimise(desk: &Desk, text: &str, options: &str) -> (String, Value, String) {
    desk.write("a.qasm", text);
    let line = format!("optimize a.qasm --out out --tries 30k {options}");
    let output = desk.run(&line);
    assert_success(&line, &output);
    let verdict = desk.run("verify a.qasm out/a.qasm out/a.proof --json --coupling auto");
    let verdict: Value = serde_json::from_slice(&verdict.stdout).unwrap();
    let report = desk.report("out")["circuits"][0].clone();
    for (when, count) in [
        ("before", "gates"),
        ("after", "gates"),
        ("after", "two_qubit"),
    ] {
        assert_eq!(verdict[when][count], report[when][count], "{verdict}");
    }
    let summary = String::from_utf8(output.stdout).unwrap();
    (desk.read("out/a.qasm"), report, summary)
}

#[test]
fn each_circuit_of_a_batch_comes_back_in_its_devices_gates() {
    let desk = Desk::new();
    let devices = ["cz", "ecr", "cx"];
    (devices.iter()).for_each(|it| desk.write(&format!("in/{it}.qasm"), &for_device(it)));
    let toffolis = "ccx q[0],q[1],q[2]; cz q[2],q[3]; ccx q[0],q[1],q[2];";
    desk.write("in/h.qasm", &format!("{TWO}{toffolis}"));
    for limit in ["--tries 30k", "--time 20s"] {
        desk.succeed(&format!("optimize in --out out --force {limit}"));
        for circuit in desk.report("out")["circuits"].as_array().unwrap() {
            let name = circuit["name"].as_str().unwrap().trim_end_matches(".qasm");
            let gates = match name {
                "h" => ["h", "x", "rz", "cx"],
                pair => ["rz", "sx", "x", pair],
            };
            assert_eq!(circuit["library"], gates.join("-"));
            let result = desk.read(&format!("out/{name}.qasm"));
            assert!(
                calls(&result).iter().all(|it| gates.contains(it)),
                "{result}"
            );
            let count = |when: &str| circuit[when]["two_qubit"].as_i64();
            assert!(count("after") < count("before"), "{circuit}");
            desk.succeed(&format!(
                "verify in/{name}.qasm out/{name}.qasm out/{name}.proof"
            ));
            desk.succeed(&format!("explain in/{name}.qasm out/{name}.proof"));
        }
    }
    let named = desk.run("verify in/cz.qasm out/cz.qasm out/cz.proof --rules h-x-rz-cx");
    assert_eq!(named.status.code(), Some(1));
}

#[test]
fn any_rotations_beside_a_devices_two_qubit_gate_keep_that_gate() {
    for (pair, turn) in [("cz", "ry(0.3)"), ("ecr", "u3(0.1,0.2,0.3)")] {
        let (_, report, _) = optimise(&Desk::new(), &for_device(pair).replace("sx", turn), "");
        assert_eq!(report["library"], format!("rz-sx-x-{pair}"));
    }
}

#[test]
fn one_file_of_rewrites_serves_every_library_of_a_batch() {
    let desk = Desk::new();
    desk.write("in/ecr.qasm", &for_device("ecr"));
    desk.write("in/h.qasm", &for_device("cx").replace("sx", "h"));
    let run = |inputs: &str| {
        let line = format!("optimize {inputs} --out out --force --tries 30k --rewrites known");
        let output = desk.run(&line);
        assert_success(&line, &output);
        assert!(!stderr(&output).contains("known"), "{}", stderr(&output));
        std::fs::metadata(desk.path("known")).unwrap().len()
    };
    let (one, both) = (run("in/ecr.qasm"), run("in/h.qasm"));
    assert!(both > one && run("in/ecr.qasm") >= both && run("in") >= both);
}

#[test]
fn gates_that_a_device_runs_as_one_never_become_more() {
    let own = "gate step(a) c,t { rzz(a) c,t; rx(a) t; rzz(a) c,t; }";
    let qiskits = "gate rzz(a) c,t { cx c,t; rz(a) t; cx c,t; }";
    for text in [
        format!("{TWO}{}", chain("rzz(0.3)", "rx(0.7)")),
        format!("{TWO}{} swap q[0],q[1];", chain("ryy(0.3)", "rx(0.7)")),
        format!("{TWO}{} cz q[0],q[1];", chain("rzz(0.3)", "rx(0.7)")),
        format!(
            "{TWO}{} cx q[2],q[3];",
            "rzz(0.1) q[0],q[1];".repeat(2) + &"x q[2];".repeat(8)
        ),
        format!("{TWO}{own}{}", chain("step(0.3)", "rx(0.7)")),
        format!("{THREE}{qiskits}{}", chain("rzz(0.3)", "rx(0.7)")),
        format!("{THREE}{}", chain("inv @ rxx(0.3)", "ry(0.7)")),
        format!("{BRAKET}{}", chain("ms(0.1,0.2,0.9)", "gpi2(0.7)")),
        format!("{QUANTINUUM}{}", chain("RZZ(0.3)", "U1q(0.7,0.1)")),
    ] {
        let (result, report, summary) = optimise(&Desk::new(), &text, "");
        let [mut kept, mut written] = [calls(&result), calls(&text)];
        if report["unchanged"].is_null() {
            // Its own gates were searched, and may stand in another order.
            kept.sort_unstable();
            written.sort_unstable();
        }
        assert_eq!(kept, written);
        assert_eq!(report["after"], report["before"]);
        if report["library"] == "h-x-rz-cx" {
            assert_eq!(report["unchanged"], "more_two_qubit_gates", "{text}");
            assert!(summary.contains("no fewer two-qubit gates"), "{summary}");
        }
    }
}

#[test]
fn algorithms_are_lowered_and_real_gains_are_kept() {
    let fourier = "h q[0]; cp(pi/2) q[1],q[0]; cp(pi/4) q[2],q[0]; cp(pi/8) q[3],q[0]; h q[1]; \
        cp(pi/2) q[2],q[1]; cp(pi/4) q[3],q[1]; h q[2]; cp(pi/2) q[3],q[2]; swap q[2],q[3];";
    let toffolis = "ccx q[0],q[1],q[2]; rzz(0.3) q[2],q[3]; ccx q[0],q[1],q[2];";
    let merging = "ryy(0.1) q[0],q[1];".repeat(3);
    let fewer_t = "t q[0]; t q[0]; u3(0.1,0.2,0.3) q[1];";
    let smaller = "s q[0]; s q[0]; cx q[0],q[1];";
    for body in [fourier, toffolis, &merging, fewer_t, smaller] {
        let (result, report, _) = optimise(&Desk::new(), &format!("{TWO}{body}"), "");
        let gates = BTreeSet::from_iter(calls(&result));
        assert!(gates.is_subset(&["h", "x", "rz", "cx"].into()), "{result}");
        assert_eq!(report["unchanged"], Value::Null);
    }
}

#[test]
fn a_result_that_removes_nothing_is_no_larger_and_no_deeper() {
    let graph_state = "h q[0]; h q[1]; h q[2]; h q[3]; cz q[0],q[1]; cz q[2],q[3]; cz q[1],q[2];";
    for body in [
        chain("cx", "u3(0.1,0.2,0.3)"),
        graph_state.into(),
        "u3(0.1,pi/4,0.3) q[0]; u3(0.2,0.4,pi/4) q[0];".into(),
        "ccx q[0],q[1],q[2];".into(),
    ] {
        let text = format!("{TWO}{body}");
        let (result, report, summary) = optimise(&Desk::new(), &text, "");
        assert_eq!(calls(&result), calls(&text));
        assert_eq!(report["unchanged"], "larger_or_deeper");
        assert!(summary.contains("larger or deeper"), "{summary}");
        let untidy = format!("\u{feff}// saved\r\n{}", text.replace('\n', " \r\n"));
        assert_eq!(optimise(&Desk::new(), &untidy, "").0, result);
    }
}

#[test]
fn a_named_library_is_compared_in_its_own_gates() {
    let ising = format!("{TWO}{}", chain("rzz(0.3)", "rx(0.7)"));
    let (result, ..) = optimise(&Desk::new(), &ising, "--rules h-x-rz-cx");
    assert!(!calls(&result).contains(&"rzz"), "{result}");
    let text = format!("{TWO}ecr q[0],q[1]; sx q[0]; ecr q[1],q[2]; sx q[1]; ecr q[2],q[3];");
    for options in ["", "--rules rz-sx-x-ecr"] {
        let (result, report, _) = optimise(&Desk::new(), &text, options);
        assert!(calls(&result).len() <= 5, "{result}");
        assert_eq!(report["before"]["gates"], 5);
    }
}

#[test]
fn an_earlier_result_that_is_worse_than_its_input_is_not_kept() {
    let desk = Desk::new();
    // The last two merge, so the lowered result has a gain to lose. No built-in library has `ryy`.
    let text = TWO.to_owned() + &chain("ryy(0.3)", "rx(0.7)") + &"ryy(0.2) q[0],q[1];".repeat(2);
    let (lowered, report, _) = optimise(&desk, &text, "--rules h-x-rz-cx");
    assert!((12..22).contains(&report["after"]["two_qubit"].as_i64().unwrap()));
    for _ in 0..2 {
        assert_eq!(calls(&optimise(&desk, &text, "").0), calls(&text));
    }
    assert_eq!(desk.read("out/a.qasm.unproved-1"), lowered);
    assert!(!desk.path("out/a.qasm.unproved-2").exists());
}

/// Writing it anew would read it three more times, after the search, for which no time is kept back.
#[test]
fn a_large_input_that_gains_nothing_is_copied() {
    let layer = |at| {
        format!("cx q[0],q[1]; u3(0.{at}1,0.{at}3,0.{at}7) q[0]; u3(0.{at}7,0.{at}1,0.{at}3) q[1];")
    };
    for (layers, is_copied) in [(10, false), (6_000, true)] {
        let text = format!(
            "{TWO}// Mine.\n{}",
            String::from_iter((0..layers).map(layer))
        );
        let (result, report, _) = optimise(&Desk::new(), &text, "");
        assert_eq!(report["unchanged"], "larger_or_deeper");
        assert_eq!(report["after"]["depth"], 2 * layers);
        assert_eq!(result == text, is_copied);
    }
}
