//! Inputs whose lowered gates go where their written gates do not. The device runs only from 0 to 1.

use std::path::Path;

use regraft_qasm::{Basis, read_qasm};

use crate::harness::{Desk, assert_success, stderr};

const OWN_CX: &str = "gate cx a,b { h a; h b; CX b,a; h a; h b; }";
const OWN_ECR: &str = "gate ecr a,b { s a; sx b; h a; h b; CX b,a; h a; h b; x a; }";
const RULES: [&str; 2] = ["h-x-rz-cx", "rz-sx-x-ecr"];

fn desk_with(text: &str) -> Desk {
    let desk = Desk::new();
    desk.write("a.qasm", text);
    desk.write("map", "0 1\n2 0\n2 1\n");
    desk
}

/// The result in `out`, which must verify on the map.
fn result(desk: &Desk, rules: &str, coupling: &str) -> String {
    let case = format!("{rules}, {coupling}: {}", desk.read("a.qasm"));
    for command in [
        format!("optimize a.qasm --out out --force --tries 1k --coupling {coupling}"),
        "verify a.qasm out/a.qasm out/a.proof --coupling map".into(),
    ] {
        assert_success(&case, &desk.run(&format!("{command} --rules {rules}")));
    }
    desk.read("out/a.qasm")
}

/// Whether a result has a gate from 1 to 0 if its conditions hold.
fn goes_backwards(result: &str) -> bool {
    let text = result.replace("if(m==0) ", "");
    let run = read_qasm(text.as_bytes(), &Basis::nam()).unwrap().circuit;
    let has = |wires| (run.gates.iter()).any(|it| it.op.kind.is_gate() && it.wires == wires);
    assert!(has([0, 1]) || has([1, 0]), "{result}");
    has([1, 0])
}

fn expect_forwards(text: &str) {
    let desk = desk_with(text);
    for rules in RULES {
        for coupling in ["input", "map"] {
            let result = result(&desk, rules, coupling);
            assert!(!goes_backwards(&result), "{coupling}: {text}\n{result}");
        }
    }
}

#[test]
fn a_swap_or_its_like_does_not_make_a_pair_two_way() {
    for call in [
        "swap q[0],q[1];",
        "iswap q[1],q[0];",
        "dcx q[1],q[0];",
        "inv @ iswap q[0],q[1];",
        "pow(3) @ swap q[1],q[0];",
        "inv @ layer q[0],q[1];",
        "cswap q[2],q[0],q[1];",
        "ctrl @ swap q[2],q[1],q[0];",
        "ctrl @ inv @ iswap q[2],q[0],q[1];",
    ] {
        let head = "include \"stdgates.inc\"; gate layer a,b { h a; swap a,b; } qubit[3] q;";
        expect_forwards(&format!(
            "OPENQASM 3.0; {head} cx q[0],q[1]; barrier q; {call}"
        ));
    }
}

#[test]
fn a_symmetric_gate_does_not_make_a_pair_two_way() {
    for gate in ["cz", "rzz(0.3)", "inv @ cp(0.3)", "ctrl @ z"] {
        let body = format!("qubit[2] q; cx q[0],q[1]; barrier q; {gate} q[1],q[0];");
        expect_forwards(&format!("OPENQASM 3.0; include \"stdgates.inc\"; {body}"));
    }
}

#[test]
fn a_swap_follows_a_conditioned_gate() {
    expect_forwards("OPENQASM 2.0; qreg q[2]; creg m[1]; if(m==0) cx q[0],q[1]; swap q[0],q[1];");
}

#[test]
fn an_own_spelling_of_a_library_gate_keeps_its_direction() {
    for (own, gate) in [
        (OWN_CX.to_owned(), "cx"),
        (OWN_CX.to_owned(), "inv @ cx"),
        (OWN_ECR.to_owned(), "ecr"),
        (OWN_ECR.to_owned(), "pow(-1) @ ecr"),
        (format!("{OWN_CX} gate g a,b {{ t a; cx a,b; }}"), "g"),
        (
            format!("{OWN_CX} gate cy a,b {{ sdg b; cx a,b; s b; }}"),
            "cy",
        ),
        (
            "gate cx a,b { h a; h b; ctrl @ x b,a; h a; h b; }".into(),
            "cx",
        ),
    ] {
        expect_forwards(&format!(
            "OPENQASM 3.0; {own} qubit[2] q; {gate} q[1],q[0];"
        ));
    }
}

#[test]
fn a_kept_statement_keeps_an_own_spelling_of_a_library_gate() {
    for (own, gate) in [
        (OWN_CX.to_owned(), "cx"),
        (OWN_ECR.to_owned(), "ecr"),
        (format!("{OWN_CX} gate g a,b {{ t a; cx a,b; }}"), "g"),
    ] {
        let body = format!("qreg q[2]; creg m[1]; {gate} q[1],q[0]; if(m==0) {gate} q[1],q[0];");
        expect_forwards(&format!("OPENQASM 2.0; {own} {body}"));
    }
}

#[test]
fn an_own_spelling_keeps_its_direction_with_the_default_options() {
    for body in [
        "cx q[1],q[0];",
        "cx q[1],q[0]; cx q[1],q[0]; cx q[1],q[0];",
        "sx q[0]; cx q[1],q[0];",
    ] {
        for (own, body) in [
            (OWN_CX, body.to_owned()),
            (OWN_ECR, body.replace("cx", "ecr")),
        ] {
            let desk = desk_with(&format!("OPENQASM 2.0; {own} qreg q[2]; {body}"));
            for coupling in ["auto", "map"] {
                let result = result(&desk, "auto", coupling);
                // Under another name, a definition is not taken for the standard gate.
                let opened = result.replace("_custom", "_own");
                assert!(!goes_backwards(&opened), "{body}\n{result}");
            }
        }
    }
}

#[test]
fn a_kept_statement_keeps_it_under_a_modifier() {
    for kept in [
        "if (m) inv @ cx q[1],q[0];",
        "if (m) pow(3) @ inv @ cx q[1],q[0];",
        "box { inv @ cx q[1],q[0]; }",
        "gate g a,b { inv @ cx a,b; } if (m) g q[1],q[0];",
    ] {
        let head = format!("OPENQASM 3.0; include \"stdgates.inc\"; {OWN_CX}");
        let desk = desk_with(&format!("{head} qubit[2] q; bit m; cx q[1],q[0]; {kept}"));
        let result = result(&desk, RULES[0], "map");
        assert!(
            result.contains("@ cx_custom ") && result.contains("gate cx_custom "),
            "{result}"
        );
    }
}

#[test]
fn without_a_map_verify_holds_only_a_new_result_to_the_inputs_directions() {
    // Release 0.2.0 wrote the pair.
    let case = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/local/directions/two-way-swap");
    let desk = desk_with(&std::fs::read_to_string(case.join("a.qasm")).unwrap());
    desk.succeed("optimize a.qasm --out result --tries 0 --coupling all --rules h-x-rz-cx");
    for coupling in ["input", "auto"] {
        let verify = format!("verify a.qasm result/a.qasm result/a.proof --coupling {coupling}");
        assert_eq!(desk.run(&verify).status.code(), Some(1));
        let released = desk.command(&verify).current_dir(&case).output().unwrap();
        assert_success(&verify, &released);
    }
}

#[test]
fn verify_refuses_the_standard_gate_for_an_own_one_only_on_the_map() {
    for condition in ["", "if(m==0) "] {
        let body = format!("qreg q[2]; creg m[1]; {condition}cx q[1],q[0];");
        let desk = desk_with(&format!("OPENQASM 2.0; {OWN_CX} {body}"));
        desk.succeed("optimize a.qasm --out out --tries 0 --coupling all");
        desk.write("out/a.qasm", &format!("OPENQASM 2.0; {body}"));
        desk.succeed("verify a.qasm out/a.qasm out/a.proof");
        let refused = desk.run("verify a.qasm out/a.qasm out/a.proof --coupling map");
        assert_eq!(refused.status.code(), Some(1), "{body}");
        assert!(stderr(&refused).contains("the map lists only `0 1`"));
    }
}
