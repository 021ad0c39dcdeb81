//! Rotations whose sum is past the limits on angles.

use crate::harness::{Desk, HEADER};

fn count(statements: &[String], gate: &str) -> usize {
    let calls = statements.iter().filter(|line| line.starts_with(gate));
    calls.count()
}

#[test]
fn rotations_stay_apart_if_their_sum_could_not_be_read_back() {
    // A huge one is a fence, which no gate passes.
    for ([a, b], around) in [(["pi/3^12000", "pi/5^8000"], 0), (["9e299", "8e299"], 2)] {
        for (body, cx) in [
            (
                format!("rz({a}) q[0]; rz({b}) q[0]; cx q[0],q[1]; cx q[0],q[1];"),
                0,
            ),
            (
                format!("rz({a}) q[0]; cx q[0],q[1]; rz({b}) q[0]; cx q[0],q[1];"),
                around,
            ),
        ] {
            let (statements, _) = Desk::new().optimize(&body);
            assert_eq!(
                [count(&statements, "rz"), count(&statements, "cx")],
                [2, cx]
            );
        }
    }
}

#[test]
fn nothing_is_added_to_an_angle_so_large_that_a_float_would_lose_it() {
    let big = (1_u64 << 54).to_string();
    for gates in [
        "rz(BIG) q[0]; t q[0];",
        "rz(0.3) q[0]; x q[0]; rz(BIG) q[0];",
        "u3(0.5,BIG,0.25) q[0];",
        "cu3(0.5,0.3,BIG) q[0],q[3];",
        "s q[0]; rx(BIG) q[0]; ry(BIG) q[0]; rz(0.1) q[0];",
    ] {
        for rules in ["h-x-rz-cx", "rz-sx-x-cz"] {
            let (desk, body) = (Desk::new(), gates.replace("BIG", &big));
            desk.write(
                "a.qasm",
                &format!("{HEADER}{body} cx q[1],q[2]; cx q[1],q[2];"),
            );
            desk.succeed(&format!(
                "optimize a.qasm --out out --tries 5k --rules {rules}"
            ));
            desk.succeed("verify a.qasm out/a.qasm out/a.proof");
            let result = desk.read("out/a.qasm");
            let numbers = result
                .split(['(', ',', ')'])
                .map(|it| it.trim_start_matches('-'));
            let mut long = numbers.filter(|it| it.contains(&big[..8])).peekable();
            assert!(
                long.peek().is_some() && long.all(|it| it.trim_end_matches(".0") == big),
                "{result}"
            );
            assert!(!result.contains("q[1],q[2]"), "{result}");
        }
    }
}

#[test]
fn a_thousand_controlled_rotations_merge_as_far_as_the_limit_allows() {
    let desk = Desk::new();
    let rotations = (0..1000).map(|k| format!("crz(pi/{}) q[0],q[1];\n", (1_u64 << 44) + k));
    let body: String = rotations.collect();
    desk.write(
        "a.qasm",
        &format!("{HEADER}{body}cx q[2],q[3]; cx q[2],q[3];"),
    );
    desk.succeed("optimize a.qasm --out out --tries 200000");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof");
    let statements: Vec<_> = desk.read("out/a.qasm").lines().map(String::from).collect();
    assert_eq!(count(&statements, "cx q[2]"), 0);
    assert!(count(&statements, "cx") <= 8);
    assert!(count(&statements, "rz") > 2);
}
