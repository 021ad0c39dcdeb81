//! Syndrome extraction keeps its two-qubit gates in their order, unless `--syndromes free` is given.

use crate::harness::{Desk, HEADER};

/// Three rounds of the Steane code's checks, on the ancilla `a[0]` with the flag `a[1]`.
pub fn steane(between_rounds: &str) -> String {
    let mut round = String::from(between_rounds);
    for (is_x, turned) in [(false, "h a[1];\n"), (true, "h a[0];\n")] {
        for support in [[0, 2, 4, 6], [1, 2, 5, 6], [3, 4, 5, 6]] {
            let [i, j, k, l] = support.map(|it| format!("d[{it}]"));
            round += turned;
            for other in [&i, "a[1]", &j, &k, "a[1]", &l] {
                round += &match is_x {
                    true => format!("cx a[0],{other};\n"),
                    false => format!("cx {other},a[0];\n"),
                };
            }
            round += &format!("{turned}measure a -> c;\nreset a;\n");
        }
    }
    "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg d[7];\nqreg a[2];\ncreg c[2];\n".to_owned()
        + &round.repeat(3)
}

/// The qubits of each two-qubit gate called `name`, the lesser first.
pub fn pairs<'a>(text: &'a str, name: &str) -> Vec<(&'a str, &'a str)> {
    let pair = |line: &'a str| {
        line.strip_prefix(name)?
            .trim_matches([' ', ';'])
            .split_once(',')
    };
    Vec::from_iter(
        text.lines()
            .filter_map(pair)
            .map(|(a, b)| (a.min(b), a.max(b))),
    )
}

#[test]
fn ancillas_and_flags_keep_their_gates_while_the_others_go() {
    let desk = Desk::new();
    desk.write("a.qasm", &steane("t d;\ncx d[0],d[1];\ncx d[0],d[1];\n"));
    for (options, rules, gate) in [
        ("--tries 300k", "", "cx"),
        ("--tries 300k --coupling input", "--rules rz-sx-x-cz", "cz"),
        (
            "--time 20s --regions 2 --coupling all",
            "--rules rz-sx-x-ecr",
            "ecr",
        ),
    ] {
        let run = desk.run(&format!(
            "optimize a.qasm --out out --force {options} {rules}"
        ));
        let summary = String::from_utf8(run.stdout).unwrap();
        assert!(summary.contains("(see --syndromes): a.qasm"), "{summary}");
        desk.succeed(&format!("verify a.qasm out/a.qasm out/a.proof {rules}"));
        assert_eq!(
            pairs(&desk.read("out/a.qasm"), gate),
            pairs(&steane(""), "cx")
        );
        let report = &desk.report("out")["circuits"][0];
        let [before, after] = ["before", "after"].map(|it| &report[it]["two_qubit"]);
        assert_eq!([before, after, &report["syndrome_gates"]], [114, 108, 108]);
    }
}

#[test]
fn circuits_of_many_tiles_are_searched_around_their_held_gates_until_nothing_is_left() {
    let desk = Desk::new();
    let round = "cx q[0],q[2];\ncx q[1],q[2];\nmeasure q[2] -> c[0];\nreset q[2];\n";
    for (name, more) in [
        ("bare", ""),
        ("turned", "h q[0];"),
        ("padded", "cx q[0],q[1]; cx q[0],q[1];"),
    ] {
        let rounds = format!("{more}{round}").repeat(5000);
        desk.write(&format!("in/{name}.qasm"), &format!("{HEADER}{rounds}"));
    }
    desk.succeed("optimize in --out out --time 5m --threads 4");
    for circuit in desk.report("out")["circuits"].as_array().unwrap() {
        assert_eq!(circuit["stopped"], "exhausted", "{circuit}");
        assert_eq!(circuit["after"]["two_qubit"], 10_000);
    }
}

#[test]
fn a_freed_result_is_cheaper_and_does_not_stay_in_place_of_a_default_one() {
    let (desk, input) = (Desk::new(), steane(""));
    desk.write("a.qasm", &input);
    desk.succeed("optimize a.qasm --out out --tries 300k --syndromes free");
    let freed = desk.read("out/a.qasm");
    assert!(pairs(&freed, "cx").len() <= 72);
    assert_eq!(desk.report("out")["circuits"][0]["syndrome_gates"], 0);
    desk.succeed("optimize a.qasm --out out --tries 300k");
    assert_eq!(pairs(&desk.read("out/a.qasm"), "cx"), pairs(&input, "cx"));
    assert_eq!(desk.read("out/a.qasm.unproved-1"), freed);
}
