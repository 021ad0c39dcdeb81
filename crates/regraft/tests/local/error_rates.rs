//! Maps that have a third column.

use serde_json::Value;

use crate::harness::Desk;

const BAD_READOUT: u32 = 12;

/// A grid of four by four, on which the pairs in the middle of its first two rows are bad.
fn error(a: u32, b: u32) -> f64 {
    if a < 8 && a % 4 == 1 && b == a + 1 || (a, b) == (5, 9) {
        0.2
    } else {
        0.002
    }
}

fn map(has_errors: bool) -> String {
    let pairs = (0..16).flat_map(|a| [(a, a + 1), (a, a + 4)]);
    let pairs = pairs.filter(|&(a, b)| b < 16 && (b == a + 4 || b % 4 > 0));
    let column = |error: f64| {
        if has_errors {
            error.to_string()
        } else {
            String::new()
        }
    };
    let lines = pairs.map(|(a, b)| format!("{a} {b} {0}\n{b} {a} {0}\n", column(error(a, b))));
    let readout = has_errors.then(|| format!("{BAD_READOUT} {BAD_READOUT} 0.4\n"));
    lines.chain(readout).collect()
}

/// Ten qubits that need swaps.
fn circuit() -> String {
    let gates = (0..30).map(|it| {
        let (a, b) = (it % 10, (it + 1 + it / 10 * 2) % 10);
        format!("cx q[{a}],q[{b}];\nrz(0.{it}1) q[{b}];\nh q[{a}];\n")
    });
    let gates = String::from_iter(gates);
    format!(
        "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[10];\ncreg c[10];\n{gates}measure q -> c;\n"
    )
}

/// By the text of a result.
fn success(result: &str) -> f64 {
    let of_line = |line: &str| {
        let numbers = Vec::from_iter(
            line.split(['[', ']'])
                .filter_map(|it| it.parse::<u32>().ok()),
        );
        match (line.split(' ').next(), &numbers[..]) {
            (Some("cx"), &[a, b]) => 1.0 - error(a.min(b), a.max(b)),
            (Some("measure"), [BAD_READOUT, _]) => 0.6,
            _ => 1.0,
        }
    };
    result.lines().map(of_line).product()
}

/// The report's estimate, once it is seen to be that of the verified file.
fn estimate(desk: &Desk, input: &str, out: &str, options: &str) -> f64 {
    let terms = format!("--coupling noisy {options}");
    desk.succeed(&format!(
        "optimize {input} --out {out} --tries 300k {terms}"
    ));
    desk.succeed(&format!(
        "verify {input} {out}/a.qasm {out}/a.proof {terms}"
    ));
    let said = desk.report(out)["circuits"][0]["estimated_success"].as_f64();
    let (said, real) = (said.unwrap(), success(&desk.read(&format!("{out}/a.qasm"))));
    assert!((said / real - 1.0).abs() < 1e-9, "{said} for {real}");
    said
}

#[test]
fn a_free_layout_keeps_off_bad_pairs_and_qubits_and_the_report_has_its_chance() {
    let desk = Desk::new();
    desk.write("a.qasm", &circuit());
    desk.write("plain", &map(false));
    desk.write("noisy", &map(true));
    desk.succeed("optimize a.qasm --out blind --tries 300k --coupling plain --layout free");
    assert_eq!(
        desk.report("blind")["circuits"][0]["estimated_success"],
        Value::Null
    );
    assert!(estimate(&desk, "blind/a.qasm", "kept", "") < 0.5);

    // The second time, the result is in place already.
    for input in ["a.qasm", "a.qasm", "blind/a.qasm"] {
        let out = format!("from-{}", input.len());
        assert!(
            estimate(&desk, input, &out, "--layout free") > 0.85,
            "{input}"
        );
    }
}
