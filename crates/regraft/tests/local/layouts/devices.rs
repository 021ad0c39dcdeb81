//! A result with a free layout runs on its device: in its directions, and on its live qubits.

use super::{
    FREE, TANGLE, VERIFY, assert_equal_through_the_layout, desk_in_version_3, desk_with, optimize,
};
use crate::harness::stderr;

#[test]
fn a_circuit_that_keeps_its_layout_is_turned_to_the_maps_directions() {
    // The loop cannot be moved, so no placement is a rival.
    let desk = desk_in_version_3("qubit[2] q; cx q[1],q[0]; for int i in [0:1] { h q[i]; }");
    assert!(optimize(&desk, "--tries 5k", FREE)["layout"].is_null());
    assert!(desk.read("out/a.qasm").contains("cx q[0],q[1];"));
}

#[test]
fn a_conditioned_gate_against_the_map_calls_for_a_layout() {
    let desk = desk_with("cx a[0],a[1]; measure a[0] -> c[0]; if(c==1) cx a[1],a[0];");
    assert!(optimize(&desk, "--tries 5k", FREE)["layout"].is_object());
}

#[test]
fn verify_holds_a_kept_layout_to_the_map_too() {
    for (body, reason) in [
        ("cx a[1],a[0];", "from qubit 1 to 0"),
        ("cx a[0],a[1]; h a[2];", "in no pair of the map"),
    ] {
        let desk = desk_with(body);
        optimize(&desk, "--tries 1k", "--coupling map");
        let refusal = stderr(&desk.run(&format!("{VERIFY} {FREE}")));
        assert!(refusal.contains(reason), "{body} {refusal}");
    }
}

#[test]
fn verify_goes_by_the_body_of_a_gate_that_the_output_defines() {
    let desk = desk_with("h a[0]; cx a[0],a[1];");
    optimize(&desk, "--tries 1k", "--coupling map");
    let reversed = "gate cx u,v { h u; h v; CX v,u; h u; h v; }\nqreg a";
    desk.write(
        "out/a.qasm",
        &desk.read("out/a.qasm").replace("qreg a", reversed),
    );
    desk.succeed(VERIFY);
    let refusal = stderr(&desk.run(&format!("{VERIFY} --coupling map")));
    assert!(refusal.contains("from qubit 1 to 0"), "{refusal}");
}

#[test]
fn without_a_map_no_qubit_moves_to_one_that_the_input_leaves_alone() {
    let desk = desk_in_version_3(
        "bit[3] c; rx(0.2) $10; rx(0.3) $11; cx $10,$11; cx $11,$10; cx $10,$11; cx $11,$12;\
         c[0] = measure $10; c[1] = measure $11; c[2] = measure $12;",
    );
    assert!(optimize(&desk, "--tries 5k", "--layout free")["layout"].is_object());
    for rest in desk.read("out/a.qasm").split('$').skip(1) {
        assert!(["10", "11", "12"].contains(&&rest[..2]), "${rest}");
    }
}

#[test]
fn a_result_is_as_wide_as_the_map_and_not_as_its_input() {
    let desk = desk_in_version_3("bit c; h $40; cx $40,$41; c = measure $41;");
    optimize(&desk, "--tries 5k", FREE);
    assert!(!desk.read("out/a.qasm").contains("$41"));

    let delays = String::from_iter((0..12).map(|it| format!("delay[8dt] q[{it}];")));
    let desk = desk_in_version_3(&format!(
        "qubit[12] q; bit c; h q[9]; barrier q; cx q[9],q[11]; {delays}\
         box {{ barrier q[10], q[8], q[9], q[7]; }} c = measure q[11];"
    ));
    optimize(&desk, "--tries 5k", FREE);
    let result = desk.read("out/a.qasm");
    assert!(result.contains("qubit[7] q;"), "{result}");
    assert_eq!(result.matches("delay").count(), 7);
    assert_eq!(result.matches("barrier q[").count(), 2);
}

#[test]
fn a_qubit_whose_gates_cancel_gets_its_identity_on_a_live_site() {
    let desk = desk_with("");
    let gates = "cnot q[0],q[2]; cnot q[0],q[2]; cnot q[0],q[1];";
    desk.write(
        "a.qasm",
        &format!("OPENQASM 3.0; bit[2] b; qubit[3] q; {gates}"),
    );
    optimize(&desk, "--tries 5k", FREE);
    let result = desk.read("out/a.qasm");
    assert!(
        result.contains("i q[") && !result.contains("q[2]"),
        "{result}"
    );
}

#[test]
fn gates_that_cancel_beside_syndrome_extraction_are_no_swap() {
    let round = "reset b[1]; cx a[0],b[1]; cx a[1],b[1]; measure b[1] -> c[0];";
    let desk = desk_with(&format!("{round}{round} cx a[2],b[0]; cx a[2],b[0];"));
    let report = optimize(&desk, "--tries 5k", FREE);
    assert_eq!(report["syndrome_gates"], 4);
    assert_eq!(report["after"]["two_qubit"], 4);
}

#[test]
fn a_free_layout_routes_teleportation_that_needs_swaps() {
    let desk = desk_with(
        "h a[1]; cx a[1],a[2]; cx a[0],a[1]; h a[0]; measure a[0] -> c[0]; measure a[1] -> c[1];\
         reset a[0]; reset a[1]; h a[1]; cx a[1],b[0]; cx a[2],a[1]; h a[2];\
         measure a[2] -> c[2]; measure a[1] -> c[3]; if(c==1) z b[0];",
    );
    assert_eq!(optimize(&desk, "--tries 5k", FREE)["syndrome_gates"], 0);
}

/// Release a729cc34 added an include, and put the qubits elsewhere.
#[test]
fn a_cheaper_placed_result_of_a_release_is_kept_and_written_anew() {
    let desk = desk_with("");
    desk.write("map", "0 1\n1 0\n1 2\n2 1\n");
    desk.write("a.qasm", include_str!("released/input.qasm"));
    desk.write("out/a.qasm", include_str!("released/output.qasm"));
    std::fs::write(
        desk.path("out/a.proof"),
        include_bytes!("released/output.proof"),
    )
    .unwrap();
    let report = optimize(&desk, "--tries 1", FREE);
    assert_eq!(report["after"]["two_qubit"], 2);
    assert!(!desk.read("out/a.qasm").contains("include"));
}

#[test]
fn without_a_map_a_pair_with_only_swaps_goes_the_way_of_the_first() {
    for (swap, against) in [("a[1],a[2]", "cx a[2],a[1]"), ("a[2],a[1]", "cx a[1],a[2]")] {
        let desk = desk_with(&format!(
            "cx a[0],a[1]; h a[0]; cx a[0],a[1]; cx a[0],a[1]; swap {swap};"
        ));
        let report = optimize(&desk, "--tries 20k", "--coupling input");
        assert_eq!(report["after"]["two_qubit"], 4);
        assert!(!desk.read("out/a.qasm").contains(against));
    }
}

#[test]
fn no_swap_follows_the_final_measurements_if_one_layout_serves_the_conditions_among_them() {
    for pairs in [
        ["a[0],b[1]", "a[1],b[1]"],
        ["b[0],a[1]", "a[1],a[2]"],
        ["a[2],a[0]", "b[1],b[0]"],
    ] {
        let [first, second] = pairs.map(|it| format!("if(c==1) cx {it};"));
        let desk = desk_with(&format!(
            "{TANGLE} measure a[0] -> c[0]; {first} measure a[1] -> c[1]; {second} measure a[2] -> c[2];"
        ));
        let report = optimize(&desk, "--tries 5k", FREE);
        assert_equal_through_the_layout(&desk, &report);
        let result = desk.read("out/a.qasm");
        let ending = result.lines().skip_while(|it| !it.starts_with("measure"));
        assert_eq!(ending.count(), 5, "{result}");
    }
}

#[test]
fn a_symmetric_gate_against_the_map_does_not_come_back_as_it_is_written() {
    for gate in ["cz", "rzz(0.3)", "swap", "iswap"] {
        let desk = desk_with(&format!(
            "h a[0]; {gate} a[1],a[0]; barrier a[1]; {gate} a[1],a[2];"
        ));
        desk.write("map", "0 1\n1 2\n");
        optimize(&desk, "--tries 5k", FREE);
        let result = desk.read("out/a.qasm").replace("q[", "a[");
        assert!(
            !result.contains("a[1],a[0]") && !result.contains("a[2],a[1]"),
            "{result}"
        );
    }
}

#[test]
fn held_gates_with_a_swap_among_them_move_as_they_are() {
    let round = "reset a[1]; cx a[2],a[1]; cx a[0],a[1]; swap a[1],a[0]; measure a[0] -> c[0]; swap a[1],a[0];";
    let desk = desk_with(&round.repeat(2));
    let kept = optimize(&desk, "--tries 5k", "--coupling input");
    let moved = optimize(&desk, "--tries 5k --force", FREE);
    assert!(kept["syndrome_gates"].as_u64() > Some(4));
    assert_eq!(moved["syndrome_gates"], kept["syndrome_gates"]);
}

#[test]
fn verify_counts_an_input_that_is_turned_to_the_map_as_the_report_does() {
    for last in ["cx a[1],a[0];", "cx a[1],a[0]; swap a[0],a[1];"] {
        let desk = desk_with(&format!(
            "cx a[0],a[1]; rx(0.3) a[0]; t a[1]; ry(0.2) a[1]; {last}"
        ));
        let report = optimize(&desk, "--tries 5k", FREE);
        let verdict = desk.run(&format!("{VERIFY} --json {FREE}")).stdout;
        let verdict: serde_json::Value = serde_json::from_slice(&verdict).unwrap();
        assert_eq!(verdict["before"]["gates"], report["before"]["gates"]);
    }
}

#[test]
fn verify_sees_a_cx_against_the_map_under_a_symmetric_library() {
    let desk = desk_with("gate g u,v { cx v,u; } g a[0],a[1];");
    desk.write("my.rules", super::libraries::DEFINING_CX);
    optimize(&desk, "--tries 0", "--coupling all --rules my.rules");
    desk.write("out/a.qasm", &desk.read("a.qasm"));
    desk.succeed(&format!("{VERIFY} --rules my.rules"));
    let refusal = stderr(&desk.run(&format!("{VERIFY} {FREE} --rules my.rules")));
    assert!(refusal.contains("from qubit 1 to 0"), "{refusal}");
}
