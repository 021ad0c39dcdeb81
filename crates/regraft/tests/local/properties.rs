//! Results against a state-vector simulator, which shares nothing with the proofs.

use std::fs;

use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, index};
use rand::{RngExt, SeedableRng};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_qasm::{Basis, read_qasm};

use crate::harness::Desk;

const ANGLES: [&str; 8] = [
    "pi/4", "-pi/4", "pi/2", "pi", "pi/3", "0.3", "-0.3", "sqrt(2)",
];
const GATES: [(&str, usize, bool); 14] = [
    ("h", 1, false),
    ("x", 1, false),
    ("t", 1, false),
    ("sdg", 1, false),
    ("rz", 1, true),
    ("rx", 1, true),
    ("ry", 1, true),
    ("cx", 2, false),
    ("cx", 2, false),
    ("cz", 2, false),
    ("swap", 2, false),
    ("crz", 2, true),
    ("rzz", 2, true),
    ("ccx", 3, false),
];

fn random_circuit(seed: u64) -> String {
    let mut rng = SmallRng::seed_from_u64(seed);
    let qubits = rng.random_range(3..=7);
    let mut text = format!("OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[{qubits}];\n");
    for _ in 0..rng.random_range(1..120) {
        let &(name, arity, has_angle) = GATES.choose(&mut rng).unwrap();
        let angle = if has_angle {
            format!("({})", ANGLES.choose(&mut rng).unwrap())
        } else {
            String::new()
        };
        let operands: Vec<_> = index::sample(&mut rng, qubits, arity)
            .iter()
            .map(|qubit| format!("q[{qubit}]"))
            .collect();
        text += &format!("{name}{angle} {};\n", operands.join(","));
    }
    text
}

/// Every result in `out` is verified, is no worse than its input, and acts on states as that does.
fn assert_equal_and_cheaper(desk: &Desk, rules: &str) {
    let report = desk.report("out");
    assert_eq!(
        report["circuits"].as_array().unwrap().len(),
        fs::read_dir(desk.path("in")).unwrap().count()
    );
    for circuit in report["circuits"].as_array().unwrap() {
        let (name, gates) = (circuit["name"].as_str().unwrap(), Basis::nam());
        let [before, after] = ["in", "out"].map(|side| {
            read_qasm(desk.read(&format!("{side}/{name}")).as_bytes(), &gates).unwrap()
        });
        assert!(
            equal_up_to_phase(&gates, &before.circuit, &after.circuit),
            "{name}"
        );
        assert!(circuit["after"]["two_qubit"].as_i64() <= circuit["before"]["two_qubit"].as_i64());
        desk.succeed(&format!(
            "verify in/{name} out/{name} out/{} {rules}",
            name.replace(".qasm", ".proof")
        ));
    }
    assert!(
        report["totals"]["two_qubit_after"].as_i64()
            < report["totals"]["two_qubit_before"].as_i64()
    );
}

#[test]
fn random_circuits_keep_their_meaning_under_each_library() {
    for rules in ["", "--rules rz-sx-x-cz", "--rules rz-sx-x-ecr"] {
        let desk = Desk::new();
        (0..24).for_each(|seed| desk.write(&format!("in/{seed}.qasm"), &random_circuit(seed)));
        desk.succeed(&format!("optimize in --out out --tries 200000 {rules}"));
        assert_equal_and_cheaper(&desk, rules);
    }
}

#[test]
fn many_workers_on_many_tiles_keep_a_circuit_s_meaning() {
    let desk = Desk::new();
    for (name, options) in [
        ("tiled", "--gates 12000 --shape non-repeating"),
        ("shared", "--gates 600"),
    ] {
        desk.succeed(&format!(
            "generate {options} --qubits 10 --out in/{name}.qasm"
        ));
    }
    desk.succeed_fed("optimize in --threads 8", 8);
    assert_equal_and_cheaper(&desk, "");
}

#[test]
fn a_circuit_that_repeats_keeps_its_meaning_through_its_opening() {
    let desk = Desk::new();
    let pair = |a| format!("rzz(0.3) q[{a}],q[{0}];\nrxx(0.2) q[{a}],q[{0}];\n", a + 1);
    let steps = (0..4).map(pair).collect::<String>().repeat(300);
    let header = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[5];\n";
    desk.write("in/steps.qasm", &format!("{header}{steps}"));
    desk.succeed_fed("optimize in --threads 4", 8);
    assert_equal_and_cheaper(&desk, "");
    desk.succeed("optimize in --out out --force --tries 4M");
    assert_equal_and_cheaper(&desk, "");
    desk.succeed("optimize in --out again --tries 4M");
    assert_eq!(desk.read("out/steps.qasm"), desk.read("again/steps.qasm"));
}
