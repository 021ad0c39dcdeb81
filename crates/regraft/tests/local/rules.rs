//! `regraft rules`, and the libraries it makes at work in `optimize` and `verify`.

use regraft_rules::sample::HEADER as GATES;

use crate::harness::{Desk, HEADER, stderr};

/// The two `cx` cancel once the rotation has passed one of them.
fn assert_removes_both_cx(desk: &Desk, rules: &str) {
    desk.write(
        "a.qasm",
        &format!("{HEADER}cx q[0],q[1]; rz(0.3) q[0]; cx q[0],q[1];"),
    );
    desk.succeed(&format!(
        "optimize a.qasm --out out --tries 10000 --rules {rules}"
    ));
    desk.succeed(&format!(
        "verify a.qasm out/a.qasm out/a.proof --rules {rules}"
    ));
    assert!(!desk.read("out/a.qasm").contains("cx"));
}

#[test]
fn a_generated_library_is_sound_and_usable() {
    let desk = Desk::new();
    desk.write(
        "recipe",
        &format!("{GATES}enumerate 2 wires 3 gates of h, cx, rz(a)\n"),
    );
    desk.succeed("rules generate recipe --out made");
    desk.succeed("rules check made");
    assert_removes_both_cx(&desk, "made");
}

#[test]
fn an_imported_library_is_usable_and_its_gaps_are_told() {
    let desk = Desk::new();
    let h = r#"["h", ["Q0"], ["Q0"]]"#;
    let unknown = r#"["u3", ["Q0"], ["Q0", "P0", "P0", "P0"]]"#;
    desk.write(
        "ecc.json",
        &format!(r#"[[], {{"0_3": [[[], []], [[], [{h}, {h}]], [[], [{unknown}]]]}}]"#),
    );
    let output = desk.run("rules import ecc.json --out imported");
    assert!(output.status.success());
    assert!(stderr(&output).contains("left out 1 circuits in which gate `u3` is not supported"));
    assert_removes_both_cx(&desk, "imported");
}

#[test]
fn a_false_rule_is_named_before_any_search() {
    let desk = Desk::new();
    desk.write(
        "false",
        &format!("{GATES}h 0; h 0 -> nothing\nrz(pi/2^40) 0 -> nothing\n"),
    );
    desk.write("a.qasm", &format!("{HEADER}h q[0];"));
    for (line, code) in [
        ("rules check false", 1),
        ("optimize a.qasm --out out --rules false", 2),
    ] {
        let output = desk.run(line);
        assert_eq!(output.status.code(), Some(code), "{line}");
        assert!(
            stderr(&output).contains("false: line 7: rule 1 `rz(pi/2^40) 0 -> nothing` is false")
        );
    }
    assert!(!desk.path("out/a.qasm").exists());
    assert_eq!(desk.run("rules check absent").status.code(), Some(2));
}

#[test]
fn no_file_is_replaced() {
    let desk = Desk::new();
    desk.write("recipe", GATES);
    assert_eq!(
        desk.run("rules generate recipe --out recipe").status.code(),
        Some(2)
    );
    assert_eq!(desk.read("recipe"), GATES);
}

/// The first release wrote these files with its built-in library. They never change.
#[test]
fn files_of_an_earlier_edition_of_the_built_in_library_need_no_option() {
    let desk = Desk::new();
    let released = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/local/released");
    for name in ["input.qasm", "output.qasm", "output.proof", "rewrites"] {
        std::fs::copy(released.join(name), desk.path(name)).unwrap();
    }
    desk.succeed("verify input.qasm output.qasm output.proof");
    desk.succeed("explain input.qasm output.proof");
    let forged = desk.run("verify input.qasm input.qasm output.proof");
    assert_eq!(forged.status.code(), Some(1));
    let warm = desk.run("optimize input.qasm --out out --tries 1000 --rewrites rewrites");
    assert!(warm.status.success() && !stderr(&warm).contains("another rule library"));
}

/// Release bfebd4b7 wrote these. Its lemmas were others, and were numbered otherwise.
#[test]
fn the_proof_and_the_rewrites_of_a_release_with_other_lemmas_still_hold() {
    let desk = Desk::new();
    let released = std::path::Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/local/released");
    for name in ["input.qasm", "output.qasm", "output.proof", "rewrites"] {
        std::fs::copy(released.join("rz-rx-cz").join(name), desk.path(name)).unwrap();
    }
    desk.succeed("verify input.qasm output.qasm output.proof");
    let warm = desk.run("optimize input.qasm --out out --tries 1000 --rewrites rewrites");
    assert!(warm.status.success() && !desk.path("rewrites.replaced-1").exists());
    let report = &desk.report("out")["circuits"][0];
    assert_eq!(report["library"], "rz-rx-cz");
    assert!(report["after"]["two_qubit"].as_i64() <= Some(8), "{report}");
}

/// Gates that only the phase folding of the first pass, or a long walk, takes down to two `cx`.
const GADGETS: &str = "cx q[0],q[1]; rz(0.1) q[1]; cx q[0],q[1]; cx q[1],q[2]; rz(0.2) q[2]; \
    cx q[1],q[2]; cx q[1],q[0]; rz(-0.1) q[0]; cx q[1],q[0];";

#[test]
fn what_a_library_lacks_is_named_and_completing_it_turns_every_stage_on() {
    let desk = Desk::new();
    desk.write("few", &format!("{GATES}h 0; h 0 -> nothing\n"));
    desk.write("a.qasm", &format!("{HEADER}{GADGETS}"));
    let lacked = "cx 0 1; cx 0 1 -> nothing";
    let check = String::from_utf8(desk.run("rules check few").stdout).unwrap();
    let optimize = stderr(&desk.run("optimize a.qasm --out few.out --tries 1000 --rules few"));
    assert!(optimize.lines().nth(1).unwrap().contains("rules complete"));
    assert!(optimize.len() < check.len(), "{optimize}");
    for text in [check, optimize, desk.read("few.out/report.html")] {
        assert!(text.contains("(phase_folding)") && text.contains("cx 0 1; cx 0 1 -"));
    }
    let stage = &desk.report("few.out")["stages_off"][0];
    assert!(stage["lacks"].as_array().unwrap().contains(&lacked.into()));

    desk.succeed("rules complete few --out whole");
    assert!(desk.read("whole").starts_with(&desk.read("few")));
    // The header, the library's one rule, and the 38 others that the stages need.
    assert_eq!(desk.read("whole").lines().count(), 44);
    desk.succeed("optimize a.qasm --out out --tries 1000 --rules whole --coupling all");
    assert_eq!(desk.report("out")["stages_off"], serde_json::json!([]));
    assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 2);
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules whole");
    desk.succeed("verify a.qasm few.out/a.qasm few.out/a.proof --rules whole");
    let other = desk.run("verify a.qasm out/a.qasm out/a.proof --rules few");
    assert_eq!(other.status.code(), Some(1));
}

#[test]
fn explain_expands_a_lemma_down_to_listed_rules() {
    let desk = Desk::new();
    desk.write("none", GATES);
    desk.write("a.qasm", &format!("{HEADER}{GADGETS}"));
    desk.succeed("rules complete none --out basis");
    desk.succeed("optimize a.qasm --out out --tries 1000 --rules basis --coupling all");
    let (mut waiting, mut expanded) = (vec!["--diff 0".to_owned()], 0);
    while let Some(part) = waiting.pop() {
        let output = desk.run(&format!("explain a.qasm out/a.proof --rules basis {part}"));
        let text = String::from_utf8(output.stdout).unwrap();
        assert!(output.status.success() && text.contains("takes"), "{text}");
        let premise = text
            .split(" lemma ")
            .nth(1)
            .and_then(|rest| rest.split_once(':'));
        waiting.extend(premise.map(|(number, _)| format!("--lemma {number}")));
        expanded += waiting.len();
    }
    assert!(expanded > 0);
    let listed = desk.run("explain a.qasm out/a.proof --rules basis --lemma 0");
    assert_eq!(listed.status.code(), Some(2));
}

#[test]
fn a_result_is_spelt_in_the_declared_gates() {
    let body = format!("h q[0]; x q[1]; {GADGETS} measure q[2] -> c[0]; sx q[2]; cz q[2],q[3];");
    for (rules, pair) in [("rz-sx-x-cz", "cz"), ("rz-sx-x-ecr", "ecr")] {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{HEADER}{body}"));
        desk.succeed(&format!(
            "optimize a.qasm --out out --tries 1000 --rules {rules}"
        ));
        let text = desk.read("out/a.qasm");
        let gates = text.split_once("creg c[2];\n").unwrap().1.lines();
        let names = Vec::from_iter(gates.filter_map(|line| line.split([' ', '(']).next()));
        assert!(
            names
                .iter()
                .all(|name| ["rz", "sx", "x", "measure", pair].contains(name))
        );
        assert_eq!(names.iter().filter(|&&name| name == pair).count(), 3);
        let verify = format!("verify a.qasm out/a.qasm out/a.proof --rules {rules}");
        desk.succeed(&verify);
        desk.succeed(&format!("explain a.qasm out/a.proof --rules {rules}"));
        desk.write("out/a.qasm", &text.replacen("\nsx q", "\nx q", 1));
        assert_eq!(desk.run(&verify).status.code(), Some(1));
    }
}

/// Spelling this input takes a lemma that spelling its result does not.
#[test]
fn the_report_and_verify_count_a_spelt_input_alike() {
    let body =
        "h q[1]; s q[1]; x q[0]; s q[1]; h q[1]; x q[0]; cx q[0],q[1]; h q[0]; cx q[0],q[1];";
    for rules in ["rz-sx-x-cz", "rz-sx-x-ecr"] {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{HEADER}{body}"));
        desk.succeed(&format!(
            "optimize a.qasm --out out --tries 1000 --rules {rules}"
        ));
        let verify = format!("verify a.qasm out/a.qasm out/a.proof --json --rules {rules}");
        let verdict: serde_json::Value = serde_json::from_slice(&desk.run(&verify).stdout).unwrap();
        let report = &desk.report("out")["circuits"][0];
        for side in ["before", "after"] {
            assert_eq!(report[side]["gates"], verdict[side]["gates"], "{rules}");
        }
    }
}

#[test]
fn spelling_a_result_makes_no_t_gate() {
    let desk = Desk::new();
    let body = "rz(pi/8) q[0]; h q[0]; h q[0]; rz(pi/8) q[0]; cx q[0],q[1];";
    desk.write("a.qasm", &format!("{HEADER}{body}"));
    desk.succeed("optimize a.qasm --out out --tries 1000 --rules rz-sx-x-cz");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules rz-sx-x-cz");
    let report = &desk.report("out")["circuits"][0];
    assert!(report["before"]["t"] == 0 && report["after"]["t"] == 0);
}

#[test]
fn the_t_gates_of_a_definition_count_before_as_well_as_after() {
    let desk = Desk::new();
    let rules = "regraft-rules 1\ngate h cost 0\ngate x cost 0\ngate rz cost 0\ngate ch cost 1\n\
        define cx = rz(-pi/4) 1; h 1; rz(-pi/2) 1; ch 0 1; rz(pi/2) 1; h 1; rz(pi/4) 1\n\
        rz(a) 0; rz(b) 0 -> rz(a+b) 0\n";
    desk.write("bare.rules", rules);
    desk.succeed("rules complete bare.rules --out own.rules");
    let body = "cx q[0],q[1]; cx q[1],q[0]; t q[0]; h q[0]; rz(0.3) q[0];";
    desk.write("a.qasm", &format!("{HEADER}{body}"));
    desk.succeed("optimize a.qasm --out out --tries 100 --rules own.rules");
    let report = &desk.report("out")["circuits"][0];
    assert_eq!(report["before"]["t"], 9);
    assert_eq!(report["before"]["other_rotations"], 1);
    assert!(report["after"]["t"].as_u64() <= Some(9));
}

#[test]
fn a_gate_that_is_defined_with_rotations_does_not_raise_their_count() {
    let bridge = "cx q[0],q[1]; cx q[1],q[2]; ".repeat(2);
    let toffolis = "x q[0]; ccx q[0],q[1],q[2]; cx q[1],q[0]; ccx q[0],q[1],q[2]; cz q[0],q[2];";
    for gates in [
        "gate ry cost 0\ngate x cost 0\ndefine h = ry(-pi/4) 0; rz(pi) 0; ry(pi/4) 0",
        "gate ry cost 0\ngate x cost 0\ndefine h = ry(-pi/8) 0; rz(pi) 0; ry(3*pi/8) 0",
        "gate h cost 0\ngate t cost 0\ndefine x = h 0; t 0; t 0; t 0; t 0; h 0",
    ] {
        let desk = Desk::new();
        let rules = format!("regraft-rules 1\ngate rz cost 0\ngate cx cost 1\n{gates}\n");
        desk.write("bare.rules", &rules);
        desk.succeed("rules complete bare.rules --out own.rules");
        for (name, body) in [("a", &bridge[..]), ("b", toffolis)] {
            let text = format!("OPENQASM 2.0; qreg q[3]; {body}");
            desk.write(&format!("in/{name}.qasm"), &text);
        }
        desk.write("map", "0 1\n1 2\n2 0\n");
        for coupling in ["map", "all"] {
            desk.succeed(&format!(
                "optimize in --out out --force --tries 100k --rules own.rules --coupling {coupling}"
            ));
            for report in desk.report("out")["circuits"].as_array().unwrap() {
                let count = |side: &str, what: &str| report[side][what].as_u64().unwrap();
                for what in ["t", "other_rotations"] {
                    assert!(count("after", what) <= count("before", what), "{report}");
                }
            }
        }
        let cut = &desk.report("out")["totals"];
        assert!(cut["two_qubit_after"].as_u64() < cut["two_qubit_before"].as_u64());
    }
}

/// Optimises and verifies circuits in which gates that `library` may only define could arise.
fn assert_results_verify(library: &str) {
    let desk = Desk::new();
    desk.write("own.rules", library);
    let bodies = [
        "x q[0];",
        "sx q[0]; sx q[0]; y q[1]; cz q[0],q[1]; sx q[1]; sx q[1];",
        "h q[0]; s q[0]; h q[0]; x q[1]; ccx q[0],q[1],q[2]; x q[1]; ccx q[0],q[1],q[3];",
    ];
    for (name, body) in bodies.iter().enumerate() {
        desk.write(&format!("in/{name}.qasm"), &format!("{HEADER}{body}\n"));
    }
    desk.succeed("optimize in --out out --tries 20000 --rules own.rules");
    for name in 0..bodies.len() {
        desk.succeed(&format!(
            "verify in/{name}.qasm out/{name}.qasm out/{name}.proof --rules own.rules"
        ));
    }
}

fn library_of_the_manual() -> &'static str {
    let mut blocks = include_str!("../../../../docs/rules.md").split("```text\n");
    let block = blocks.find(|block| block.starts_with("regraft-rules 1"));
    block.unwrap().split_once("```").unwrap().0
}

#[test]
fn the_library_of_the_manual_gives_results_that_verify() {
    assert_results_verify(library_of_the_manual());
}

#[test]
fn listed_rules_that_make_a_defined_gate_leave_none_in_a_result() {
    let rules = "sx 0; sx 0 <-> x 0\nrz(pi/2) 0; sx 0; rz(pi/2) 0 <-> h 0\nx 0; x 0 -> nothing\n";
    assert_results_verify(&format!("{}{rules}", library_of_the_manual()));
}

#[test]
fn the_cache_of_libraries_changes_no_result_whatever_it_holds() {
    let desk = Desk::new();
    let rules = format!("{GATES}h 0; h 0 -> nothing\n");
    desk.write("own", &format!("{rules}cx 0 1; cx 0 1 -> nothing\n"));
    desk.write(
        "a.qasm",
        &format!("{HEADER}cx q[0],q[1]; h q[0]; h q[0]; cx q[0],q[1];"),
    );
    let result = |cache: &str| {
        let mut command =
            desk.command("optimize a.qasm --out out --force --tries 1000 --rules own");
        assert!(
            command
                .env("REGRAFT_CACHE", cache)
                .output()
                .unwrap()
                .status
                .success()
        );
        desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules own");
        ["out/a.qasm", "out/a.proof"].map(|name| std::fs::read(desk.path(name)).unwrap())
    };
    let files = || {
        Vec::from_iter(
            desk.path("cache")
                .read_dir()
                .unwrap()
                .map(|it| it.unwrap().path()),
        )
    };
    let inode = || std::os::unix::fs::MetadataExt::ino(&files()[0].metadata().unwrap());
    let uncached = result("");
    assert_eq!(result("cache"), uncached);
    let (image, first) = (std::fs::read(&files()[0]).unwrap(), inode());
    assert_eq!((result("cache"), inode()), (uncached.clone(), first));
    let mut flipped = image.clone();
    flipped[50] ^= 1;
    for damaged in [&flipped[..], &image[..image.len() / 2], &[]] {
        std::fs::write(&files()[0], damaged).unwrap();
        assert_eq!(result("cache"), uncached);
        assert_eq!(std::fs::read(&files()[0]).unwrap(), image);
    }
    assert_eq!(result("a.qasm/no-folder"), uncached);
    desk.write("own", &rules);
    assert_ne!(result("cache"), uncached);
    assert_eq!(files().len(), 2);
}

#[test]
fn a_long_file_gets_the_library_of_all_its_gates_whatever_it_begins_with() {
    let desk = Desk::new();
    for (first, last, library) in [
        ("sx q[0];", "cz q[0],q[1];", "rz-sx-x-cz"),
        ("sx q[0];", "cx q[0],q[1];", "rz-sx-x-cx"),
        ("sx q[0];", "h q[0];", "h-x-rz-cx"),
        ("x q[0];", "cz q[0],q[1];", "rz-sx-x-cz"),
    ] {
        desk.write("a.qasm", &[HEADER, &first.repeat(10_000), last].concat());
        desk.succeed("optimize a.qasm --out out --force --tries 1000");
        desk.succeed("verify a.qasm out/a.qasm out/a.proof");
        assert_eq!(desk.report("out")["circuits"][0]["library"], library);
    }
}

#[test]
fn a_device_with_rx_and_cz_gets_those_and_only_quarter_turns_about_x() {
    let desk = Desk::new();
    let body = "rx(pi/2) q[0]; rz(0.3) q[0]; rx(pi) q[1];".to_owned() + &"cz q[0],q[1];".repeat(3);
    desk.write("a.qasm", &format!("{HEADER}{body}"));
    desk.succeed("optimize a.qasm --out out --tries 10k --rules auto");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof");
    let result = desk.read("out/a.qasm");
    let gates = result.lines().skip_while(|it| !it.starts_with("qreg"));
    let gates = Vec::from_iter(gates.filter(|it| !it.contains("reg ")));
    let count = |head| gates.iter().filter(|it| it.starts_with(head)).count();
    let native = count("rz(") + count("rx(pi/2) ") + count("rx(pi) ");
    assert_eq!((count("cz "), native), (1, gates.len() - 1), "{result}");
    assert!(gates.len() <= 6, "{result}");
}
