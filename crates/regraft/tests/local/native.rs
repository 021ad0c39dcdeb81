//! Devices that run `rzz` or `rxx` by any angle of a range, or `rx` beside `cz`.

use std::f64::consts::FRAC_PI_2;

use fastrand::Rng;
use regraft_circuit::simulate::equal_up_to_phase;
use regraft_qasm::{Basis, read_qasm};
use serde_json::Value;

use crate::harness::Desk;
use crate::no_worse::{BRAKET, QUANTINUUM, THREE, TWO, calls, chain, optimise};

const WITH_RZZ: [&str; 4] = [
    "rz-sx-x-cz-rzz",
    "rz-sx-x-rx-cz-rzz",
    "rz-rx-rzz",
    "rz-rx-rxx",
];

fn two_qubit(report: &Value) -> [i64; 2] {
    ["before", "after"].map(|when| report[when]["two_qubit"].as_i64().unwrap())
}

/// The value of a sum such as `7.0-3*pi/2`, with no turn taken off.
fn value(sum: &str) -> f64 {
    let number = |it: &str| {
        it.replace("pi", "3.141592653589793")
            .parse::<f64>()
            .unwrap()
    };
    let term = |term: &str| {
        let (product, divisor) = term.split_once('/').unwrap_or((term, "1"));
        product.split('*').map(number).product::<f64>() / number(divisor)
    };
    let sum = sum.replace('-', "+-");
    sum.split('+').filter(|it| !it.is_empty()).map(term).sum()
}

#[track_caller]
fn assert_runs_on(library: &str, result: &str) {
    let is_native = |call: &&str| library.split('-').any(|it| it == *call);
    assert!(calls(result).iter().all(is_native), "{library}: {result}");
    for line in result.lines() {
        if let Some(("rzz" | "rxx", rest)) = line.split_once('(') {
            let angle = value(rest.split_once(')').unwrap().0);
            assert!(0.0 < angle && angle <= FRAC_PI_2, "{library}: {line}");
        }
    }
}

#[track_caller]
fn assert_equal(input: &str, result: &str) {
    let gates = Basis::nam();
    let [a, b] = [input, result].map(|it| read_qasm(it.as_bytes(), &gates).unwrap().circuit);
    assert!(equal_up_to_phase(&gates, &a, &b), "{input}\n{result}");
}

#[test]
fn a_devices_gates_choose_its_library_and_two_rotations_become_one() {
    for (pair, turn, more, library) in [
        ("rzz", "sx", "", "rz-sx-x-cz-rzz"),
        (
            "rzz",
            "rx(0.7)",
            "cz q[2],q[3]; sx q[3];",
            "rz-sx-x-rx-cz-rzz",
        ),
        ("rzz", "rx(0.7)", "cz q[2],q[3];", "rz-rx-rzz"),
        ("rzz", "rx(0.7)", "", "rz-rx-rzz"),
        ("rzz", "h", "ryy(0.1) q[2],q[3];", "rz-rx-rzz"),
        ("rxx", "r(0.7,0.2)", "", "rz-rx-rxx"),
    ] {
        let twice = format!("{pair}(1.2) q[0],q[1]; {pair}(0.1) q[1],q[2]; {pair}(1.1) q[1],q[0];");
        let text = format!("{TWO}{}{twice}{more}", chain(&format!("{pair}(0.3)"), turn));
        let (result, report, _) = optimise(&Desk::new(), &text, "");
        assert_eq!(report["library"], library);
        let written = 12 + i64::from(!more.is_empty());
        let [before, after] = two_qubit(&report);
        assert!(before == written && after < written, "{text}");
        assert_runs_on(library, &result);
        assert_equal(&text, &result);
    }
}

#[test]
fn every_dialect_gets_a_result_in_its_own_names() {
    let qiskits = format!("{THREE}gate rzz(a) c,t {{ cx c,t; rz(a) t; cx c,t; }}");
    let shared = format!("{BRAKET}gate rzz(a) c,t {{ h t; cz c,t; rx(a) t; cz c,t; h t; }}");
    for (head, pair, turn, name) in [
        (&qiskits[..], "rzz(0.3)", "rx(0.7)", "rzz"),
        (&shared, "rzz(0.3)", "rx(0.7)", "rzz"),
        (THREE, "inv @ rxx(0.3)", "ry(0.7)", "rxx"),
        (BRAKET, "ms(0.1,0.2,0.9)", "gpi2(0.7)", "xx"),
        (BRAKET, "zz(0.9)", "gpi2(0.7)", "zz"),
        (QUANTINUUM, "RZZ(0.3)", "U1q(0.7,0.1)", "RZZ"),
    ] {
        let text = head.to_owned() + &chain(pair, turn) + &format!("{pair} q[0],q[1];").repeat(2);
        let (result, report, _) = optimise(&Desk::new(), &text, "");
        assert!(two_qubit(&report)[1] <= 10, "{text}");
        assert!(calls(&result).contains(&name), "{result}");
    }
    for library in WITH_RZZ {
        for body in [
            "U(0.1,0.2,0.3) q[0]; ctrl @ ctrl @ gphase(0.4) q[0],q[1];",
            "cz q[0],q[1]; rx(0.4) q[1]; cz q[0],q[1];",
        ] {
            let rules = format!("--rules {library}");
            let (_, report, _) = optimise(&Desk::new(), &format!("{BRAKET}{body}"), &rules);
            assert_eq!(two_qubit(&report), [2, 1], "{library}: {body}");
        }
    }
}

#[test]
fn angles_are_folded_into_range_though_no_gate_can_go() {
    let angles = "-0.3 2.5 -2.5 3.5 7.0 -100.25 3*pi/4 -pi/2 -pi/3 1.5707963267949";
    for library in WITH_RZZ {
        let pair = library.rsplit('-').next().unwrap();
        let turn = if library.contains("sx") {
            "sx q[0]; rz(0.3) q[0]; sx q[1]; rz(0.4) q[1]; sx"
        } else {
            "ry(0.7)"
        };
        let line = |it| {
            format!("{pair}({it}) q[0],q[1]; {turn} q[0]; rz(0.2) q[0]; {turn} q[1]; rz(0.1) q[1];")
        };
        let text = TWO.to_owned() + &String::from_iter(angles.split(' ').map(line));
        let (result, report, _) = optimise(&Desk::new(), &text, &format!("--rules {library}"));
        assert_runs_on(library, &result);
        assert_eq!(
            (two_qubit(&report), &report["unchanged"]),
            ([10; 2], &Value::Null)
        );
        let (result, report, _) = optimise(&Desk::new(), &text, "");
        assert_runs_on(report["library"].as_str().unwrap(), &result);
        assert_equal(&text, &result);
    }
}

#[test]
fn no_stage_trades_an_rzz_for_more_than_one_gate() {
    let head = TWO.replace("q[4]", "q[16]");
    let row = |a: u32| {
        let phases = (a + 1..16).map(move |b| format!("cp(pi/{}) q[{b}],q[{a}];", 1 << (b - a)));
        format!("h q[{a}];{}", String::from_iter(phases))
    };
    let fourier = head + &String::from_iter((0..16).map(row));
    for library in WITH_RZZ {
        let (result, report, _) = optimise(&Desk::new(), &fourier, &format!("--rules {library}"));
        assert_eq!(two_qubit(&report), [240, 120], "{library}");
        assert_runs_on(library, &result);
    }
}

#[test]
fn stages_see_toffolis_that_end_in_an_rzz() {
    let toffoli = |[a, b, c]: [u32; 3]| {
        let cx = |from| {
            format!("h q[{c}]; rzz(pi/2) q[{from}],q[{c}]; sdg q[{from}]; sdg q[{c}]; h q[{c}];")
        };
        let half = format!("{} tdg q[{c}]; {} t q[{c}];", cx(b), cx(a));
        format!("h q[{c}]; {half} {half} h q[{c}]; t q[{a}]; t q[{b}]; rzz(-pi/4) q[{a}],q[{b}];")
    };
    let terms = (0..36).map(|it| [it / 6, 6 + it % 6, 12 + it / 6 + it % 6]);
    let desk = Desk::new();
    desk.write(
        "a.qasm",
        &(TWO.replace("q[4]", "q[23]") + &String::from_iter(terms.map(toffoli))),
    );
    desk.succeed("optimize a.qasm --out out --tries 500k");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof");
    // Walks alone leave more than four for each Toffoli.
    let [before, after] = two_qubit(&desk.report("out")["circuits"][0]);
    assert!(before == 5 * 36 && after < 4 * 36, "{before} {after}");
}

#[test]
fn random_circuits_stay_equal_native_and_on_their_map_with_every_feature() {
    let mut rng = Rng::with_seed(1);
    let features = [
        "",
        "--coupling map",
        "--coupling map --layout free",
        "--regions 2",
    ];
    for (library, options) in WITH_RZZ.iter().flat_map(|it| features.map(|all| (it, all))) {
        let (mut text, mut written) = (TWO.replace("q[4]", "q[5]"), 0);
        for _ in 0..160 {
            let angle = rng
                .choice(["0.3", "-0.3", "2.9", "pi/2", "-pi/2", "pi/4", "pi"])
                .unwrap();
            let gate = rng.choice(
                "h x rz(#) rx(#) cx cz rzz(#) rzz(#) rxx(#)"
                    .split(' ')
                    .collect::<Vec<_>>(),
            );
            let (gate, a) = (gate.unwrap(), rng.u32(..4));
            let b = if options == "--coupling map" {
                a + 1
            } else {
                rng.u32(a + 1..5)
            };
            let is_wide = gate.starts_with('c') || gate.len() == 6;
            let second = if is_wide {
                format!(",q[{b}]")
            } else {
                String::new()
            };
            text += &format!("{} q[{a}]{second};\n", gate.replace('#', angle));
            written += i64::from(is_wide);
        }
        let desk = Desk::new();
        desk.write("a.qasm", &text);
        desk.write("map", "0 1\n1 2\n2 3\n3 4\n");
        let limit = if options.contains("regions") {
            "--time 2s"
        } else {
            "--tries 200k"
        };
        for (out, from) in [("out", ""), ("next", "--from out")] {
            desk.succeed(&format!(
                "optimize a.qasm --out {out} {limit} --rules {library} {options} {from}"
            ));
            let checks = options.replace("--regions 2", "");
            desk.succeed(&format!(
                "verify a.qasm {out}/a.qasm {out}/a.proof {checks}"
            ));
            let result = desk.read(&format!("{out}/a.qasm"));
            assert_runs_on(library, &result);
            if !options.contains("free") {
                assert!(two_qubit(&desk.report(out)["circuits"][0])[1] <= written);
                assert_equal(&text, &result);
            }
        }
    }
}

#[test]
fn a_device_with_rx_and_cz_gets_rx_by_quarter_turns_only() {
    let body = chain("cz", "rx(pi/2)") + "rz(0.3) q[0]; rx(-pi/2) q[0]; rx(pi) q[1];";
    let text = format!("{TWO}{body}{}", "cz q[0],q[1];".repeat(3));
    let (result, report, _) = optimise(&Desk::new(), &text, "");
    assert!(two_qubit(&report)[1] <= 10);
    assert_runs_on("rz-rx-cz", &result);
    let mut turns = result.lines().filter_map(|it| it.strip_prefix("rx("));
    assert!(
        turns.all(|it| it.starts_with("pi/2)") || it.starts_with("pi)")),
        "{result}"
    );
}

#[test]
fn a_users_library_with_rzz_is_told_what_it_lacks_and_can_be_completed() {
    let desk = Desk::new();
    let gates =
        "gate h cost 0\ngate x cost 0\ngate rz cost 0\ngate cx cost 1\ngate rzz cost 1 within pi/2";
    desk.write(
        "bare.rules",
        &format!("regraft-rules 1\n{gates}\nh 0; h 0 -> nothing\n"),
    );
    let check = |file| {
        let output = desk.run(&format!("rules check {file}"));
        String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
    };
    assert!(check("bare.rules").contains("(rzz_range)"));
    desk.succeed("rules complete bare.rules --out whole.rules");
    assert!(!check("whole.rules").contains("off:"));
    let text = format!("{TWO}cx q[0],q[1]; rz(-0.3) q[1]; cx q[0],q[1];");
    desk.write("a.qasm", &text);
    desk.succeed("optimize a.qasm --out out --tries 10k --rules whole.rules");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules whole.rules");
    assert_eq!(two_qubit(&desk.report("out")["circuits"][0]), [2, 1]);
    assert_runs_on("h-x-rz-cx-rzz", &desk.read("out/a.qasm"));
    desk.write("wide.rules", "regraft-rules 1\ngate rzz cost 1 within pi\n");
    assert!(check("wide.rules").contains("line 2: the only range is"));
}

#[test]
fn a_free_layout_opens_only_the_rzz_that_merge_with_a_swap_even_with_no_search() {
    let path =
        "rzz(0.3) q[0],q[2]; rx(0.2) q[2]; rzz(0.4) q[2],q[1]; rx(0.5) q[1]; rzz(0.6) q[1],q[3];"
            .repeat(3);
    for (more, most) in [("", 9), ("rx(0.1) q; rzz(0.7) q[0],q[1];", 13)] {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{TWO}{path}{more}"));
        desk.write("map", "0 1\n1 2\n2 3\n");
        desk.succeed("optimize a.qasm --out out --tries 0 --layout free --coupling map");
        desk.succeed("verify a.qasm out/a.qasm out/a.proof --layout free --coupling map");
        let report = &desk.report("out")["circuits"][0];
        assert_eq!(report["library"], "rz-rx-rzz");
        assert_eq!(report["layout"]["two_qubit"], report["after"]["two_qubit"]);
        assert!(two_qubit(report)[1] <= most, "{report}");
    }
}
