//! `--max-depth`.

use serde_json::Value;

use crate::harness::{Desk, stderr};

/// Rounds of a dense layer of phases on an even number of `qubits`, each in its shallowest order. Parity networks
/// halve their gates and make them far deeper. After each round comes a pair of gates that cancels.
fn dense_layers(qubits: usize, rounds: usize) -> String {
    let (mut text, last) = (
        format!("OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[{qubits}];\n"),
        qubits - 1,
    );
    for round in 1..=rounds {
        for (turn, seat) in (0..last).flat_map(|turn| (0..qubits / 2).map(move |seat| (turn, seat)))
        {
            let a = (turn + seat) % last;
            let b = if seat == 0 {
                last
            } else {
                (turn + last - seat) % last
            };
            text += &format!("cx q[{a}],q[{b}]; rz(0.{round}{a}{b}) q[{b}]; cx q[{a}],q[{b}];\n");
        }
        text += "rx(0.7) q; cx q[0],q[1]; cx q[0],q[1]; ry(0.3) q;\n";
    }
    text
}

fn desk_with(text: &str) -> Desk {
    let desk = Desk::new();
    desk.write("a.qasm", text);
    desk
}

/// Optimises into `out` and verifies. Returns the circuit's report and all that was said.
#[track_caller]
fn optimize(desk: &Desk, out: &str, options: &str) -> (Value, String) {
    let run = desk.run(&format!("optimize a.qasm --out {out} {options}"));
    assert!(run.status.success(), "{}", stderr(&run));
    desk.succeed(&format!(
        "verify a.qasm {out}/a.qasm {out}/a.proof --layout free"
    ));
    let said = String::from_utf8_lossy(&run.stdout).into_owned() + &stderr(&run);
    (desk.report(out)["circuits"][0].clone(), said)
}

fn both(report: &Value, field: &str) -> [u64; 2] {
    ["before", "after"].map(|end| report[end][field].as_u64().unwrap())
}

/// The gain of a result that must have been bounded by so many `tenths` of its input's depth.
#[track_caller]
fn gain_within(report: &Value, tenths: u64) -> u64 {
    let [before, after] = both(report, "two_qubit_depth");
    assert_eq!(report["max_two_qubit_depth"], before * tenths / 10);
    assert!(after <= before * tenths / 10, "{before} -> {after}");
    assert_eq!(report["unchanged"], Value::Null);
    let [before, after] = both(report, "two_qubit");
    before - after
}

#[test]
fn a_bound_chooses_among_gains_also_those_of_an_earlier_result() {
    let desk = desk_with(&dense_layers(24, 6));
    let (free, said) = optimize(&desk, "free", "--tries 1M");
    let [before, after] = both(&free, "two_qubit_depth");
    assert!(10 * after > 13 * before && free["max_two_qubit_depth"].is_null());
    let remark = format!("(see --max-depth): a.qasm ({before} -> {after})");
    assert!(said.contains(&remark), "{said}");

    let (tight, said) = optimize(&desk, "tight", "--tries 1M --max-depth 1");
    assert!(!said.contains("--max-depth"), "{said}");
    let (loose, _) = optimize(&desk, "loose", "--tries 1M --max-depth 2");
    assert!(gain_within(&tight, 10) >= 16);
    assert!(gain_within(&loose, 20) >= gain_within(&tight, 10) + 50);

    let [all, left] = both(&free, "two_qubit");
    let (carried, _) = optimize(&desk, "carried", "--tries 0 --from free --max-depth 2.9");
    assert!(2 * gain_within(&carried, 29) > all - left);

    let (again, said) = optimize(&desk, "free", "--tries 100k --max-depth 1.1");
    assert!(gain_within(&again, 11) > 0 && again["kept"] == false);
    assert!(
        said.contains("deeper than --max-depth allows; it is kept as"),
        "{said}"
    );
}

#[test]
fn a_factor_is_of_the_first_route_unless_the_input_is_routed() {
    let desk = desk_with(&dense_layers(12, 1));
    let line = (0..11).map(|it| format!("{it} {0}\n{0} {it}\n", it + 1));
    desk.write("map", &String::from_iter(line));
    let options = "--tries 300k --coupling map --layout free";
    let (routed, _) = optimize(&desk, "routed", options);
    let [before, after] = both(&routed, "two_qubit_depth");
    assert!(10 * after > 11 * before);
    assert!(after <= routed["max_two_qubit_depth"].as_u64().unwrap());

    desk.write("a.qasm", &(desk.read("routed/a.qasm") + "swap q[0],q[1];"));
    let (again, _) = optimize(&desk, "again", &format!("{options} --max-depth 1.1"));
    assert!(gain_within(&again, 11) > 0);
    let (unbounded, _) = optimize(&desk, "none", "--tries 0 --coupling map --max-depth none");
    assert!(unbounded["max_two_qubit_depth"].is_null());
}

#[test]
fn only_a_circuit_for_a_device_has_a_bound_by_default() {
    let plain = "qubit[2] q; h q; cx q[0],q[1];";
    for (body, options, is_bounded) in [
        (plain, "", false),
        (plain, "--coupling input", true),
        ("h $0; cx $0,$1;", "", true),
        ("qubit[2] q; sx q; cz q[0],q[1];", "", true),
        ("qubit[2] q; sx q; cz q[0],q[1];", "--coupling all", false),
    ] {
        let desk = desk_with(&format!("OPENQASM 3.0; include \"stdgates.inc\"; {body}"));
        let (report, _) = optimize(&desk, "out", &format!("--tries 0 {options}"));
        assert_eq!(
            report["max_two_qubit_depth"] == 1,
            is_bounded,
            "{body} {options}"
        );
    }
}

#[test]
fn commuting_gates_come_back_in_a_shallow_order() {
    let forms = [
        ("sx", "cz A,B;", 2),
        ("sx", "rzz(0.3) B,A;", 2),
        ("h", "cx A,B; rz(0.3) B; cx A,B;", 4),
    ];
    for (first, form, depth) in forms {
        let name = |qubit: u32| format!("q[{qubit}]");
        let link = |it| form.replace('A', &name(it)).replace('B', &name(it + 1));
        let chain = String::from_iter((0..9).map(link));
        let desk = desk_with(&format!(
            "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[10]; {first} q; {chain}"
        ));
        let (report, _) = optimize(&desk, "out", "--tries 0");
        assert_eq!(both(&report, "two_qubit_depth"), [9 * depth / 2, depth]);
        assert_eq!(report["before"]["gates"], report["after"]["gates"]);
    }
}

#[test]
fn a_factor_below_one_is_refused() {
    for factor in ["0.9", "nan", "-2", "deep"] {
        let run = desk_with("").run(&format!("optimize a.qasm --out out --max-depth={factor}"));
        assert_eq!(run.status.code(), Some(2));
        assert!(stderr(&run).contains("a factor of 1 or more"));
    }
}

/// Its T gates merge if its `cz` are put in a row.
const DEEPER_FOR_FEWER_T: &str = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[11];
    cz q[9],q[7]; cz q[8],q[10]; cz q[4],q[6]; cz q[3],q[1]; h q[1]; h q[3]; cz q[0],q[8]; cz q[10],q[4];
    cz q[9],q[5]; h q[10]; h q[4]; t q[8]; tdg q[1]; t q[0]; t q[5]; h q[10]; tdg q[7]; tdg q[9]; h q[2];
    t q[2]; t q[9]; h q[9]; cz q[6],q[9]; cz q[2],q[0]; cz q[5],q[8]; cz q[10],q[3]; cz q[1],q[4]; t q[2];
    tdg q[6]; tdg q[4]; t q[3]; t q[0]; h q[8]; t q[9]; tdg q[6]; tdg q[3]; h q[4]; h q[5]; h q[7]; h q[7]; h q[3];";

#[test]
fn a_result_that_removes_no_two_qubit_gate_is_deeper_only_if_that_was_allowed() {
    let desk = desk_with(DEEPER_FOR_FEWER_T);
    let (free, _) = optimize(&desk, "out", "--tries 200k --max-depth none");
    let [before, after] = both(&free, "two_qubit_depth");
    assert!(
        both(&free, "two_qubit") == [12, 12] && after > before,
        "{free}"
    );

    for out in ["new", "out"] {
        let (report, said) = optimize(&desk, out, "--tries 200k");
        assert_eq!(both(&report, "two_qubit_depth"), [before; 2]);
        assert!(
            report["unchanged"] == "too_deep" && said.contains("--max-depth"),
            "{said}"
        );
    }

    let (bounded, _) = optimize(&desk, "bounded", "--tries 200k --max-depth 1");
    assert!(both(&bounded, "two_qubit_depth")[1] <= before);
}
