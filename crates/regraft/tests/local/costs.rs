//! A library's own costs decide, and no result is dearer by them than its input.

use crate::harness::{Desk, assert_success};

const TOFFOLI: &str = "h q[2]; cx q[1],q[2]; tdg q[2]; cx q[0],q[2]; t q[2]; cx q[1],q[2]; \
    tdg q[2]; cx q[0],q[2]; t q[1]; t q[2]; h q[2]; cx q[0],q[1]; t q[0]; tdg q[1]; cx q[0],q[1];";
const H_BY_SX: &str = "define h = rz(pi/2) 0; sx 0; rz(pi/2) 0\n";

/// A desk with the completed library `own.rules`, and `body` in `a.qasm`.
fn desk_with(costs: &[(&str, i64)], definitions: &str, body: &str) -> Desk {
    let desk = Desk::new();
    let gates = String::from_iter(
        costs
            .iter()
            .map(|(gate, cost)| format!("gate {gate} cost {cost}\n")),
    );
    desk.write(
        "bare.rules",
        &format!("regraft-rules 1\n{gates}{definitions}cx 0 1; cx 0 1 -> nothing\n"),
    );
    desk.succeed("rules complete bare.rules --out own.rules");
    desk.write(
        "a.qasm",
        &format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[7]; {body}"),
    );
    desk
}

/// Optimises and verifies `body`, and returns what the two files cost by `costs`, and the summary.
fn optimise(costs: &[(&str, i64)], definitions: &str, body: &str) -> ([i64; 2], String) {
    let desk = desk_with(costs, definitions, body);
    let line = "optimize a.qasm --out out --rules own.rules --tries 20k --coupling all";
    let output = desk.run(line);
    assert_success(line, &output);
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules own.rules");
    let cost = |file| {
        let text = desk.read(file);
        let calls = text.split(';').filter(|it| it.contains(" q["));
        let names = calls.filter_map(|it| it.trim().split([' ', '(']).next());
        let cost = |name| Some(costs.iter().find(|it| it.0 == name)?.1);
        names.filter_map(cost).sum()
    };
    let (both, circuit) = (
        ["a.qasm", "out/a.qasm"].map(cost),
        &desk.report("out")["circuits"][0],
    );
    assert_eq!(
        ["before", "after"].map(|when| &circuit[when]["two_qubit"]),
        both.each_ref()
    );
    (both, String::from_utf8(output.stdout).unwrap())
}

#[test]
fn an_input_that_lowering_makes_dearer_comes_back_no_dearer() {
    let costs = [("rz", 0), ("sx", 1), ("x", 1), ("cx", 10), ("cz", 10)];
    let body = "cz q[0],q[1]; sx q[1]; cz q[1],q[2];";
    let (both, summary) = optimise(&costs, H_BY_SX, body);
    assert_eq!(both, [21, 21]);
    assert!(
        summary.contains("21 -> 21 in the library's costs"),
        "{summary}"
    );
    let with_a_pair = format!("{body} cz q[0],q[2]; cz q[0],q[2];");
    let ([before, after], _) = optimise(&costs, H_BY_SX, &with_a_pair);
    assert!(after < before - 10, "{before} to {after}");
}

#[test]
fn gates_that_are_cheaper_than_a_rotation_are_searched_as_they_are() {
    let costs = [
        ("h", 0),
        ("z", 0),
        ("t", 1),
        ("tdg", 1),
        ("rz", 30),
        ("cx", 1),
    ];
    let body = format!("{TOFFOLI} cx q[1],q[2]; cx q[1],q[2];");
    let (both, _) = optimise(&costs, "define x = h 0; z 0; h 0\n", &body);
    assert_eq!(both, [15, 13]);
}

#[test]
fn no_saved_gain_is_spent_on_turning_gates_round() {
    let costs = [("rz", 0), ("sx", 1), ("x", 1), ("cx", 10)];
    let [a, b, c] = ["q[0],q[1],q[4]", "q[2],q[4],q[5]", "q[3],q[5],q[6]"];
    let body = String::from_iter([a, b, c, b, a, b, c, b].map(|it| format!("ccx {it};")));
    let desk = desk_with(&costs, H_BY_SX, &body);
    desk.succeed(
        "optimize a.qasm --out out --rules own.rules --tries 20k --threads 1 --coupling input",
    );
    let circuit = &desk.report("out")["circuits"][0];
    let count = |part: &str, field: &str| circuit[part][field].as_i64().unwrap();
    let chosen = count("gain", "saved") - count("gain", "redone") - count("gain", "undone");
    let removed = count("before", "two_qubit") - count("after", "two_qubit");
    assert!(chosen > 0 && removed >= chosen, "{circuit}");
}

#[test]
fn the_cost_of_turning_an_inputs_swaps_does_not_outweigh_its_gain() {
    let costs = [("rz", 0), ("sx", 1), ("x", 1), ("cx", 10)];
    let swaps = "swap q[1],q[2]; barrier q;".repeat(6);
    let desk = desk_with(
        &costs,
        H_BY_SX,
        &format!("cx q[0],q[1]; cx q[0],q[1]; {swaps}"),
    );
    desk.write("map", "0 1\n1 2\n");
    desk.succeed("optimize a.qasm --out out --rules own.rules --tries 20k --coupling map");
    let totals = &desk.report("out")["totals"];
    let [before, after] =
        ["two_qubit_before", "two_qubit_after"].map(|it| totals[it].as_i64().unwrap());
    assert!(after <= before - 20, "{totals}");
}
