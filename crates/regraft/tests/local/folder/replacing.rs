//! Nothing is replaced that may be the user's or may be cheaper, and nothing is kept that will not do.

use crate::harness::{Desk, HEADER};

fn line_map(qubits: u32) -> String {
    (1..qubits)
        .map(|b| format!("{a} {b}\n{b} {a}\n", a = b - 1))
        .collect()
}

#[test]
fn a_circuit_that_was_edited_by_hand_is_copied_whatever_its_proof_is_refused_for() {
    let body = "cx q[0],q[1];\nry(0.1) q[1];\ncx q[1],q[2];\nry(0.2) q[2];\ncx q[2],q[0];\n";
    for (first, edit) in [
        ("--layout free --coupling map", "rz(0.123) q[0];\n"),
        ("--coupling all", "// checked on the device\n"),
    ] {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{HEADER}{}", body.repeat(3)));
        desk.write("map", &line_map(4));
        desk.succeed(&format!(
            "optimize a.qasm --out out --tries 10k --rules h-x-rz-cx {first}"
        ));
        let edited = desk.read("out/a.qasm") + edit;
        desk.write("out/a.qasm", &edited);
        desk.succeed("optimize a.qasm --out out --tries 10k --rules h-x-rz-cx --coupling all");
        assert_eq!(desk.read("out/a.qasm.unproved-1"), edited, "{first}");
    }
}

#[test]
fn a_result_that_is_cheaper_in_its_own_librarys_gates_is_copied() {
    let desk = Desk::new();
    let gates = "gate h cost 0\ngate rz cost 0\ngate x cost 0\ngate cx cost 1\ngate rzz cost 1";
    desk.write(
        "base",
        &format!("regraft-rules 1\n{gates}\ncx 0 1; rz(a) 1; cx 0 1 <-> rzz(a) 0 1\n"),
    );
    desk.succeed("rules complete base --out own");
    let layer = "cx q[0],q[1];\nrz(0.3) q[1];\ncx q[0],q[1];\nbarrier q;\n";
    desk.write("a.qasm", &format!("{HEADER}{}", layer.repeat(3)));
    desk.succeed("optimize a.qasm --out out --tries 100k --rules own");
    assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 3);
    desk.succeed("optimize a.qasm --out out --tries 100k");
    desk.succeed("verify a.qasm out/a.qasm.unproved-1 out/a.proof.unproved-1 --rules own");
}

#[test]
fn a_cheaper_result_with_held_gates_is_kept_though_it_is_placed_otherwise() {
    let desk = Desk::new();
    let round = "reset q[6];\ncx q[0],q[6];\ncx q[1],q[6];\nmeasure q[6] -> c[0];\n".repeat(2);
    let gate = |it: usize| {
        let (a, b) = [(2, 3), (4, 3), (4, 5), (3, 2), (3, 4), (5, 4)][it * it / 7 % 6];
        format!(
            "cx q[{a}],q[{b}];\n{} q[{b}];\n",
            ["s", "h", "s"][it * it / 5 % 3]
        )
    };
    let rest = String::from_iter((0..150).map(gate));
    desk.write(
        "a.qasm",
        &format!("{}{round}{rest}", HEADER.replace("q[4]", "q[7]")),
    );
    desk.write("map", &line_map(12));
    let line = "optimize a.qasm --out out --coupling map --layout free";
    desk.succeed(&format!("{line} --tries 1M --seed 1"));
    let best = desk.read("out/a.qasm");
    for seed in 2..6 {
        desk.succeed(&format!("{line} --tries 100 --seed {seed}"));
        assert!(desk.read("out/a.qasm") == best, "{seed}");
    }
}

#[test]
fn a_result_whose_kept_statement_is_off_the_map_is_not_kept() {
    let desk = Desk::new();
    let gates = "cx q[0],q[1];\n".repeat(3) + "t q[1];\ncx q[1],q[2];\nry(0.2) q[1];\n";
    let rest = "measure q[1] -> c[0];\nif(c==1) cx q[0],q[2];\n";
    desk.write(
        "a.qasm",
        &format!("{}{gates}{rest}", HEADER.replace("q[4]", "q[3]")),
    );
    desk.write("map", &line_map(3));
    desk.succeed("optimize a.qasm --out out --tries 100k");
    desk.succeed("optimize a.qasm --out out --tries 100k --coupling map --layout free");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --coupling map --layout free");
}

#[test]
fn a_result_that_was_placed_on_a_map_is_not_kept_without_one() {
    let desk = Desk::new();
    let rest = "cx a[0],b[0];\nh b[0];\n".to_owned()
        + &"cx a[1],b[0];\ncx b[0],a[1];\nh a[1];\n".repeat(9);
    desk.write(
        "a.qasm",
        &format!("OPENQASM 2.0;\nqreg a[2];\nqreg b[1];\n{rest}"),
    );
    desk.write("map", &line_map(3));
    desk.succeed("optimize a.qasm --out out --tries 200k --coupling map --layout free");
    assert!(!desk.read("out/a.qasm").contains("qreg b[1]"));
    desk.succeed("optimize a.qasm --out out --tries 0 --coupling all --layout free");
    assert!(desk.read("out/a.qasm").contains("qreg b[1]"));
}

#[test]
fn a_result_that_has_lost_its_seal_is_copied_only_if_it_has_been_edited() {
    for edit in ["", "// calibrated by hand\n"] {
        let desk = Desk::new();
        desk.succeed("generate --gates 300 --out a.qasm");
        desk.succeed("optimize a.qasm --out first --tries 300");
        let text = desk.read("first/a.qasm") + edit;
        desk.write("out/a.qasm", &text);
        let proof = std::fs::read(desk.path("first/a.proof")).unwrap();
        std::fs::write(desk.path("out/a.proof"), proof).unwrap();
        desk.succeed("optimize a.qasm --out out --tries 100k");
        assert!(desk.read("out/a.qasm") != desk.read("first/a.qasm"));
        let copy = std::fs::read_to_string(desk.path("out/a.qasm.unproved-1"));
        assert_eq!(copy.ok(), (!edit.is_empty()).then_some(text));
    }
}

#[test]
fn a_cheaper_route_of_rzz_is_kept_and_a_dearer_one_is_replaced_with_no_copy() {
    let (desk, mut rng) = (Desk::new(), fastrand::Rng::with_seed(1));
    let gates = String::from_iter((0..30).map(|_| {
        let a = rng.usize(..12);
        let b = (a + rng.usize(1..12)) % 12;
        format!("rzz(0.3) q[{a}],q[{b}]; rx(0.2) q[{a}]; rx(0.4) q[{b}];\n").repeat(8)
    }));
    desk.write("a.qasm", &(HEADER.replace("q[4]", "q[12]") + &gates));
    desk.write("map", &line_map(12));
    let (free, mut counts) = ("--layout free --coupling map", Vec::new());
    for seed in 0..5 {
        let [alone, rerun] = [format!("alone{seed}"), "out".into()].map(|out| {
            desk.succeed(&format!(
                "optimize a.qasm --out {out} --tries 20 --seed {seed} {free}"
            ));
            desk.report(&out)["totals"]["two_qubit_after"]
                .as_u64()
                .unwrap()
        });
        counts.push(alone);
        let written = desk.read("out/a.qasm");
        let calls = written.lines().filter(|it| it.contains("],q[")).count();
        assert_eq!(
            [rerun, calls as u64],
            [*counts.iter().min().unwrap(); 2],
            "{counts:?}"
        );
        assert!(written.contains("rzz(") && !desk.path("out/a.qasm.unproved-1").exists());
        desk.succeed(&format!("verify a.qasm out/a.qasm out/a.proof {free}"));
    }
    assert!(
        !counts.is_sorted_by(|a, b| a >= b),
        "no rerun was dearer: {counts:?}"
    );
}
