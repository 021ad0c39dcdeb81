//! Circuits that are searched in pieces. `--max-whole` makes small ones take that way.

use serde_json::Value;

use crate::harness::{Desk, HEADER, stderr};
use crate::syndromes::{pairs, steane};

/// Optimises and verifies `a.qasm`, both with these `options` and the first within `bounds`, and returns its report.
fn in_pieces(desk: &Desk, bounds: &str, options: &str) -> Value {
    desk.succeed(&format!(
        "optimize a.qasm --out out --force --tries 200k {bounds} {options}"
    ));
    desk.succeed(&format!("verify a.qasm out/a.qasm out/a.proof {options}"));
    assert_eq!(desk.path("out").read_dir().unwrap().count(), 4);
    let circuit = desk.report("out")["circuits"][0].clone();
    assert!(circuit["regions"].as_u64() > Some(4), "{circuit}");
    circuit
}

fn gain(circuit: &Value) -> i64 {
    let [before, after] = ["before", "after"].map(|it| circuit[it]["two_qubit"].as_i64().unwrap());
    before - after
}

#[test]
fn pieces_keep_syndrome_extraction_and_the_order_of_measurements() {
    let desk = Desk::new();
    desk.write("a.qasm", &steane("t d;\ncx d[0],d[1];\ncx d[0],d[1];\n"));
    for (options, gate) in [("", "cx"), ("--rules rz-sx-x-cz --coupling input", "cz")] {
        let circuit = in_pieces(&desk, "--max-whole 200", options);
        assert!(
            gain(&circuit) > 0 && circuit["syndrome_gates"] == 108,
            "{circuit}"
        );
        let result = desk.read("out/a.qasm");
        let mut kept = pairs(&result, gate);
        kept.retain(|it| it.0.starts_with('a'));
        assert_eq!(kept, pairs(&steane(""), "cx"));
    }
}

#[test]
fn pieces_of_a_routed_circuit_keep_to_its_pairs_and_share_its_depth() {
    let desk = Desk::new();
    desk.succeed("generate --family routed --gates 6k --out a.qasm");
    let circuit = in_pieces(&desk, "--max-whole 5k --max-depth 1", "--coupling input");
    assert!(gain(&circuit) > 0 && circuit["new_qubit_pairs"] == 0);
    assert!(
        circuit["after"]["two_qubit_depth"].as_u64() <= circuit["max_two_qubit_depth"].as_u64()
    );
}

#[test]
fn an_input_that_its_pieces_cannot_beat_comes_back_as_it_was() {
    let desk = Desk::new();
    let gate = |it| {
        format!(
            "cry(0.{it}1) q[{}],q[{}];\nrx(0.{it}3) q[{0}];\n",
            it % 4,
            (it + 1) % 4
        )
    };
    let text = HEADER.to_owned() + &String::from_iter((0..60).map(gate));
    desk.write("a.qasm", &text);
    assert_eq!(
        in_pieces(&desk, "--max-whole 200", "")["unchanged"],
        "larger_or_deeper"
    );
    assert_eq!(desk.read("out/a.qasm"), desk.read("a.qasm"));
}

#[test]
fn a_timed_batch_has_time_for_a_huge_circuit_and_for_the_others() {
    let desk = Desk::new();
    let pairs = |count| HEADER.to_owned() + &"cx q[0],q[1];\ncx q[0],q[1];\n".repeat(count);
    desk.write("a.qasm", &pairs(500));
    desk.write("b.qasm", &pairs(5));
    desk.succeed("optimize a.qasm b.qasm --out out --time 10m --max-whole 800");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof");
    let report = desk.report("out");
    assert_eq!(report["totals"]["two_qubit_after"], 0);
    assert_eq!([0, 1].map(|it| &report["circuits"][it]["regions"]), [5, 1]);
}

#[test]
fn a_manifest_holds_for_a_circuit_in_pieces() {
    let desk = Desk::new();
    std::fs::create_dir(desk.path("in")).unwrap();
    desk.succeed("generate --family routed --gates 2k --out in/a.qasm");
    desk.write(
        "in/regraft.toml",
        "[[input]]\npath = 'a.qasm'\nrules = 'rz-sx-x-cz'\ncoupling = 'input'\n",
    );
    desk.succeed("optimize in --out out --tries 100k --max-whole 1k --coupling all");
    desk.succeed("verify in out");
    let circuit = &desk.report("out")["circuits"][0];
    assert!(circuit["library"] == "rz-sx-x-cz" && circuit["coupling"] == "input");
    assert!(circuit["regions"].as_u64() > Some(4), "{circuit}");
}

#[test]
fn options_that_do_not_apply_to_pieces_are_named() {
    let desk = Desk::new();
    desk.write(
        "a.qasm",
        &(HEADER.to_owned() + &"cx q[0],q[1];\n".repeat(1_000)),
    );
    let run = desk
        .run("optimize a.qasm --out out --time 10m --max-whole 800 --regions 2 --rewrites known");
    let said = stderr(&run);
    assert!(run.status.success(), "{said}");
    for option in ["--regions", "--rewrites"] {
        assert!(said.contains(&format!("{option} does not apply")), "{said}");
    }
}
