//! `--layout free`. The Python tests also run such results in Qiskit's simulator.

mod devices;
mod libraries;
mod statements;

use std::fs;

use regraft_circuit::codec::{Reader, put_bytes, put_varint};
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_circuit::{Circuit, Gate, Op};
use regraft_qasm::{Basis, read_qasm};
use serde_json::Value;

use crate::harness::{Desk, stderr};

const HEADER: &str = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg a[3];\nqreg b[2];\ncreg c[5];\n";
const TANGLE: &str = "h a; ccx a[0],a[1],b[0]; ccx b[0],a[2],b[1]; rzz(0.3) a[0],b[1]; \
                      rzz(0.4) a[1],b[1]; rzz(0.5) a[0],a[2]; cx a[1],a[2]; swap a[0],b[0];";
/// One-way pairs in a line, which leave out qubit 2.
const MAP: &str = "0 1\n3 1\n3 4\n4 5\n6 5\n";
const FREE: &str = "--layout free --coupling map";
const VERIFY: &str = "verify a.qasm out/a.qasm out/a.proof";

fn desk_with(body: &str) -> Desk {
    let desk = Desk::new();
    desk.write("a.qasm", &format!("{HEADER}{body}"));
    desk.write("map", MAP);
    desk
}

fn desk_in_version_3(body: &str) -> Desk {
    let desk = desk_with("");
    let header = "OPENQASM 3.0;\ninclude \"stdgates.inc\";\n";
    desk.write("a.qasm", &format!("{header}{body}"));
    desk
}

/// Optimises and verifies with these `terms`, and returns the circuit's report.
#[track_caller]
fn optimize(desk: &Desk, search: &str, terms: &str) -> Value {
    desk.succeed(&format!("optimize a.qasm --out out {search} {terms}"));
    let verdict = desk.run(&format!("{VERIFY} --json {terms}")).stdout;
    let verdict: Value = serde_json::from_slice(&verdict).unwrap();
    let report = desk.report("out")["circuits"][0].clone();
    assert_eq!(verdict["valid"], true, "{verdict}");
    assert_eq!(verdict["layout"], report["layout"]);
    assert_eq!(
        verdict["before"]["two_qubit"],
        report["before"]["two_qubit"]
    );
    report
}

fn sites(report: &Value, end: &str) -> Vec<u32> {
    serde_json::from_value(report["layout"][end].clone()).unwrap()
}

/// Simulates the gates of both files, with each qubit of the result swapped back to where it began.
#[track_caller]
fn assert_equal_through_the_layout(desk: &Desk, report: &Value) {
    let (set, initial) = (Basis::nam(), sites(report, "initial"));
    let read = |name, site: &dyn Fn(u32) -> u32| {
        let all = read_qasm(desk.read(name).as_bytes(), &set)
            .unwrap()
            .circuit
            .gates;
        let gates = all.iter().filter(|it| it.op.kind.is_gate());
        Circuit {
            wires: initial.len() as u32,
            gates: gates.map(|it| it.map_wires(site)).collect(),
        }
    };
    let (mut result, mut ends) = (read("out/a.qasm", &|it| it), sites(report, "final"));
    for (qubit, &home) in initial.iter().enumerate() {
        let (at, other) = (ends[qubit], ends.iter().position(|&it| it == home).unwrap());
        let cx = |[a, b]: [u32; 2]| Gate::two(Op::plain(set.kind("cx").unwrap()), a, b);
        if at != home {
            result
                .gates
                .extend([[at, home], [home, at], [at, home]].map(cx));
        }
        ends.swap(qubit, other);
    }
    let input = read("a.qasm", &|it| initial[it as usize]);
    assert!(equal_up_to_phase(&set, &input, &result));
}

#[test]
fn an_unrouted_circuit_is_routed_only_with_a_free_layout() {
    let desk = desk_with(TANGLE);
    let refused = desk.run("optimize a.qasm --out out --tries 1k --coupling map");
    assert!(stderr(&refused).contains("--layout free"));
    for (search, rules) in [
        ("--tries 300k", "auto"),
        ("--tries 1", "rz-sx-x-cz"),
        ("--time 8s --regions 2", "rz-sx-x-ecr"),
    ] {
        let terms = format!("{FREE} --rules {rules}");
        let report = optimize(&desk, &format!("--force {search}"), &terms);
        assert_equal_through_the_layout(&desk, &report);
        assert!(!desk.read("out/a.qasm").contains("q[2]"));
        let refused = desk.run(VERIFY);
        assert_eq!(refused.status.code(), Some(1));
        assert!(stderr(&refused).contains("give --layout free"));
    }
}

#[test]
fn tries_give_the_same_bytes_on_any_number_of_cores() {
    let desk = desk_with(&TANGLE.repeat(3));
    let [one, three] = [1, 3].map(|threads| {
        optimize(
            &desk,
            &format!("--force --tries 500k --threads {threads}"),
            FREE,
        );
        fs::read(desk.path("out/a.proof")).unwrap()
    });
    assert!(one == three);
}

#[test]
fn measurements_follow_their_qubits_in_their_order_and_no_gate_follows_them() {
    let desk = desk_with(&format!(
        "{TANGLE} barrier a; measure a[1] -> c[4]; cx a[0],b[1]; cx b[0],a[2]; cx a[2],a[0]; \
         measure b[1] -> c[0]; measure a[0] -> c[2];"
    ));
    let report = optimize(&desk, "--tries 300k", FREE);
    assert_equal_through_the_layout(&desk, &report);
    let ends = sites(&report, "final");
    let line = |(qubit, bit): (usize, u8)| format!("measure q[{}] -> c[{bit}];\n", ends[qubit]);
    let result = desk.read("out/a.qasm");
    assert!(
        result.ends_with(&[(1, 4), (4, 0), (0, 2)].map(line).concat()),
        "{result}"
    );
    desk.write("out/a.qasm", &result.replace(&line((0, 2)), &line((2, 2))));
    assert_eq!(desk.run(&format!("{VERIFY} {FREE}")).status.code(), Some(1));
}

#[test]
fn a_whole_reset_follows_its_qubits_in_any_order_and_stays_whole() {
    let star = "h q[0]; cx q[0],q[1]; cx q[0],q[2]; cx q[1],q[2]; cx q[0],q[3]; rx(0.3) q[1]; cx q[3],q[1];";
    for (before, after) in [("", "c = measure q;"), ("reset q;", "x q[2];")] {
        // Only a file with no include has its resets joined.
        let text = format!("OPENQASM 3.0; qubit[4] q; bit[4] c; {before} {star} reset q; {after}");
        let desk = desk_with("");
        desk.write("a.qasm", &text);
        desk.write("map", "0 1\n1 2\n2 3\n");
        let report = optimize(&desk, "--tries 20k --syndromes free", FREE);
        assert_equal_through_the_layout(&desk, &report);
        assert!(!desk.read("out/a.qasm").contains("reset q["));
    }
}

#[test]
fn without_a_map_a_result_ends_in_a_permutation_of_its_own_registers() {
    let desk = desk_with("h a[0]; swap a[0],b[1]; t b[1]; swap b[1],a[2]; measure a[2] -> c[0];");
    let report = optimize(&desk, "--tries 100k", "--layout free --coupling all");
    assert_eq!(report["after"]["two_qubit"], 0);
    assert_eq!(sites(&report, "initial"), [0, 1, 2, 3, 4]);
    assert_equal_through_the_layout(&desk, &report);
    assert!(desk.read("out/a.qasm").ends_with("measure a[0] -> c[0];\n"));
}

#[test]
fn a_routed_circuit_moves_only_if_that_gains_or_suits_the_map_better() {
    for (body, moves, gates) in [
        ("cx a[0],a[1]; h a[1]; cx b[0],a[1];", false, 2),
        ("cx a[0],a[1]; h a[1]; cx a[1],b[0];", true, 2),
        ("cx a[0],a[1]; h a[2];", true, 1),
        ("swap a[0],a[1]; cx b[0],a[1];", true, 1),
    ] {
        let report = optimize(&desk_with(body), "--tries 100k", FREE);
        assert_eq!(report["layout"].is_object(), moves, "{body}");
        assert_eq!(report["after"]["two_qubit"], gates, "{body}");
    }
}

#[test]
fn conditioned_gates_come_to_lie_along_one_way_pairs() {
    let pairs = [
        "a[0],b[1]",
        "b[1],a[1]",
        "a[2],a[0]",
        "b[0],a[2]",
        "a[1],b[0]",
    ];
    let gates = String::from_iter(pairs.map(|it| format!("if(c==1) cx {it};")));
    let desk = desk_with(&format!(
        "{TANGLE} measure a[0] -> c[0]; {}",
        gates.repeat(3)
    ));
    optimize(&desk, "--tries 200k", FREE);
}

#[test]
fn a_cheaper_result_in_another_layout_stays_with_its_own() {
    let desk = desk_with(&TANGLE.repeat(2));
    let first = optimize(&desk, "--tries 1M", FREE);
    let second = optimize(&desk, "--tries 1 --seed 7", FREE);
    assert_eq!(second["kept"], true);
    assert_eq!(first["layout"], second["layout"]);
}

#[test]
fn syndrome_extraction_moves_as_it_is_or_is_refused() {
    let round = |data: &[&str]| {
        let gates = String::from_iter(data.iter().map(|it| format!("cx {it},b[1];")));
        format!("reset b[1]; {gates} measure b[1] -> c[0];").repeat(3)
    };
    let report = optimize(&desk_with(&round(&["a[0]", "a[2]"])), "--tries 200k", FREE);
    assert_eq!(report["syndrome_gates"], 6);
    assert_eq!(report["after"]["two_qubit"], 6);
    let desk = desk_with(&round(&["a[0]", "a[1]", "a[2]"]));
    let refused = desk.run(&format!("optimize a.qasm --out out --tries 1k {FREE}"));
    assert!(stderr(&refused).contains("--syndromes free"));
    optimize(&desk, "--tries 100k --syndromes free", FREE);
}

#[test]
fn what_cannot_be_placed_is_refused_with_its_reason() {
    let desk = desk_with("");
    for (body, reason) in [
        ("qubit[3] q; bit c; if (c) end;", "cannot follow"),
        ("qubit[3] q; let r = q[0:1];", "cannot follow"),
        ("qubit[7] q; h q;", "the map's pairs have only 6"),
        (
            "qubit[3] q; input int n; x q[n];",
            "`x q[n];` cannot follow",
        ),
        (
            "qubit[3] q; bit c; if (c) ccx q[0],q[1],q[2];",
            "more than two qubits",
        ),
    ] {
        let text = format!("OPENQASM 3.0; include \"stdgates.inc\"; {body} cx q[0],q[2];");
        desk.write("a.qasm", &text);
        let refused = desk.run(&format!("optimize a.qasm --out out --tries 1k {FREE}"));
        assert!(stderr(&refused).contains(reason), "{}", stderr(&refused));
        assert!(!refused.status.success() && !desk.path("out/a.qasm").exists());
    }
}

/// The `proof` with a `change` to the column that has its layout and its route.
fn forged(proof: &[u8], change: impl Fn(&mut Vec<u8>)) -> Vec<u8> {
    let (header, blocks) = proof.split_at("regraft proof\n".len() + 33);
    let (mut out, mut reader) = (header.to_vec(), Reader::new(blocks));
    while let Ok(tag @ 1..) = reader.byte() {
        out.push(tag);
        put_varint(&mut out, reader.varint().unwrap());
        for column in 0..[4, 2, 2, 2, 5, 1][usize::from(tag) - 1] {
            let mut bytes = zstd::decode_all(reader.bytes().unwrap()).unwrap();
            if column == 4 {
                change(&mut bytes);
            }
            put_bytes(&mut out, &zstd::bulk::compress(&bytes, 1).unwrap());
        }
    }
    [out, vec![0]].concat()
}

#[test]
fn a_changed_layout_or_route_is_refused() {
    let desk = desk_with(TANGLE);
    optimize(&desk, "--tries 100k", FREE);
    let proof = fs::read(desk.path("out/a.proof")).unwrap();
    let code = |change: &dyn Fn(&mut Vec<u8>)| {
        fs::write(desk.path("out/a.proof"), forged(&proof, change)).unwrap();
        desk.run(&format!("{VERIFY} --layout free")).status.code()
    };
    assert_eq!(code(&|_| {}), Some(0));
    // A flag, the count of 7, the initial sites, the final ones, and the moves.
    for at in 0..20 {
        assert_eq!(code(&|bytes| bytes[at] ^= 64), Some(1), "{at}");
    }
    for first in [2, 9] {
        for other in 1..7 {
            assert_eq!(code(&|bytes| bytes.swap(first, first + other)), Some(1));
        }
    }
}

#[test]
fn no_result_measures_a_qubit_that_the_map_has_lost() {
    let desk =
        desk_with("ccx a[0],a[1],a[2]; ccx a[0],a[1],a[2]; cx a[0],a[2]; measure b[0] -> c[0];");
    let map_without = |dead| {
        let live = || (0..8).filter(move |&it| it != dead);
        let pairs = live().flat_map(|a| live().filter(move |&b| a != b).map(move |b| (a, b)));
        // The input lies on no such map.
        let lines = pairs
            .filter(|(a, b)| a + b != 1)
            .map(|(a, b)| format!("{a} {b}\n"));
        desk.write("map", &String::from_iter(lines));
    };
    map_without(8);
    let dead = sites(&optimize(&desk, "--tries 100k", FREE), "final")[3];
    map_without(dead);
    assert!(stderr(&desk.run(&format!("{VERIFY} {FREE}"))).contains("in no pair of the map"));
    let report = optimize(&desk, "--tries 1", FREE);
    assert_ne!(sites(&report, "final")[3], dead);
    optimize(&desk, "--tries 1", "--layout free --coupling all");
    assert!(desk.read("out/a.qasm").contains("qreg b[2];"));

    let desk = desk_with("cx a[0],a[1]; measure a[2] -> c[0];");
    assert_ne!(sites(&optimize(&desk, "--tries 1k", FREE), "final")[2], 2);
}

#[test]
fn a_placed_result_with_a_proof_of_version_4_still_verifies() {
    let desk = desk_with("");
    desk.write("a.qasm", include_str!("released/placed/input.qasm"));
    desk.write("b.qasm", include_str!("released/placed/output.qasm"));
    let proof = include_bytes!("released/placed/output.proof");
    fs::write(desk.path("b.proof"), proof).unwrap();
    desk.succeed(&format!("verify a.qasm b.qasm b.proof {FREE}"));
}
