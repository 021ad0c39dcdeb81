//! Circuits that are cut into regions, in one process.

use crate::harness::Desk;

#[test]
fn regions_keep_fences_and_couplings_and_have_one_proof_through_their_rounds() {
    let desk = Desk::new();
    desk.write("in/empty.qasm", "OPENQASM 2.0;\nqreg q[1];\n");
    desk.succeed("generate --gates 6000 --family routed --out in/routed.qasm");
    desk.succeed("generate --gates 6000 --qubits 12 --out in/fenced.qasm");
    let text = desk
        .read("in/fenced.qasm")
        .replacen("qreg", "creg c[1];\nqreg", 1);
    let fences = [
        "barrier q;\n",
        "measure q[3] -> c[0];\n",
        "if(c==1) x q[5];\n",
    ];
    let fence = |line: usize| {
        if line % 40 == 39 {
            fences[line % 3]
        } else {
            ""
        }
    };
    let lines = text.lines().enumerate();
    let fenced: String = lines
        .map(|(at, line)| format!("{line}\n{}", fence(at)))
        .collect();
    desk.write("in/fenced.qasm", &fenced);

    let line = "optimize in --threads 4 --regions 5 --rewrites learnt";
    desk.succeed_fed(line, 8);
    let report = desk.report("out");
    desk.succeed("verify in/empty.qasm out/empty.qasm out/empty.proof");
    for (name, coupling, circuit) in [("fenced", "all", 1), ("routed", "input", 2)] {
        desk.succeed(&format!(
            "verify in/{name}.qasm out/{name}.qasm out/{name}.proof --coupling {coupling}"
        ));
        let circuit = &report["circuits"][circuit];
        assert!(
            circuit["rounds"] == 2 && circuit["regions"] == 5,
            "{circuit}"
        );
        assert!(circuit["after"]["two_qubit"].as_i64() < circuit["before"]["two_qubit"].as_i64());
    }
    let timeline = report["timeline"].as_array().unwrap().iter();
    let counts: Vec<_> = timeline
        .map(|sample| sample["two_qubit"].as_i64())
        .collect();
    assert!(counts.is_sorted_by(|earlier, later| earlier >= later));
    assert_eq!(
        counts.last(),
        Some(&report["totals"]["two_qubit_after"].as_i64())
    );
}

#[test]
fn a_circuit_with_fewer_gates_than_regions_stays_whole_and_ends_early() {
    let desk = Desk::new();
    desk.write("in/a.qasm", "OPENQASM 2.0; qreg q[2]; cx q[0],q[1];");
    desk.succeed("optimize in --out out --threads 2 --regions 2 --time 1m");
    let circuit = &desk.report("out")["circuits"][0];
    assert!(
        circuit["stopped"] == "exhausted" && circuit["rounds"] == 0,
        "{circuit}"
    );
}

#[test]
fn a_crowd_is_no_reason_to_cut_a_routed_circuit_into_regions() {
    let desk = Desk::new();
    desk.succeed("generate --gates 100k --family routed --out routed.qasm");
    desk.succeed_fed("optimize routed.qasm --threads 64", 10);
    let circuit = &desk.report("out")["circuits"][0];
    assert!(circuit["rounds"] == 0, "{circuit}");
    assert!(circuit["after"]["two_qubit"].as_i64() < circuit["before"]["two_qubit"].as_i64());
}
