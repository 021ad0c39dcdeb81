//! Work that outlasts a lease is done with `--tries` too.

use fastrand::Rng;
use serde_json::Value;

use crate::harness::Desk;

/// The report of a verified run.
fn optimised(qubits: usize, gates: &str, tries: &str) -> Value {
    let (desk, head) = (Desk::new(), "OPENQASM 2.0;\ninclude \"qelib1.inc\";");
    desk.write("a.qasm", &format!("{head}\nqreg q[{qubits}];\n{gates}"));
    desk.succeed(&format!(
        "optimize a.qasm --out out --coupling all --tries {tries}"
    ));
    desk.succeed("verify a.qasm out/a.qasm out/a.proof");
    desk.report("out")["circuits"][0].clone()
}

#[test]
fn rounds_of_qaoa_are_searched_as_periods() {
    let edges = (0..11).flat_map(|a| [1, 3].map(|span| (a, (a + span) % 11)));
    let round = String::from_iter(
        edges.map(|(a, b)| format!("cx q[{a}],q[{b}]; rz(0.3) q[{b}]; cx q[{a}],q[{b}];\n")),
    );
    let report = optimised(11, &(round + "h q; rz(0.4) q; h q;\n").repeat(18), "1M");
    assert!(
        report["stages"]["periods"]["gain"].as_i64() > Some(18),
        "{report}"
    );
}

#[test]
fn a_wide_clifford_circuit_is_rebuilt_though_its_first_instalments_lose() {
    let mut rng = Rng::with_seed(1);
    let gates = String::from_iter((0..1400).map(|_| {
        let a = rng.usize(..50);
        let (b, local) = ((a + rng.usize(1..50)) % 50, ["h", "s"][rng.usize(..2)]);
        format!("cx q[{a}],q[{b}]; {local} q[{b}];\n")
    }));
    let report = optimised(50, &gates, "11M");
    assert!(
        report["after"]["two_qubit"].as_i64() < Some(1100),
        "{report}"
    );
}
