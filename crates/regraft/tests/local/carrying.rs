//! `--from` and `compare`: a job goes on from an earlier one.

use std::fs;

use serde_json::{Value, json};

use crate::harness::{Desk, HEADER, assert_success, stderr};

/// Optimises `name`.qasm into `out` and verifies it. Returns its report and the warnings.
#[track_caller]
fn night(desk: &Desk, name: &str, out: &str, options: &str) -> (Value, String) {
    let line = format!("optimize {name}.qasm --out {out} --threads 2 {options}");
    let run = desk.run(&line);
    assert_success(&line, &run);
    desk.succeed(&format!(
        "verify {name}.qasm {out}/{name}.qasm {out}/{name}.proof"
    ));
    (desk.report(out)["circuits"][0].clone(), stderr(&run))
}

fn gain(report: &Value) -> i64 {
    let count = |side: &str| report[side]["two_qubit"].as_i64().unwrap();
    count("before") - count("after")
}

/// Leaves the results of two circuits in `old`, and deletes the inputs. Returns one's text and gain.
fn last_night(desk: &Desk, family: &str) -> (String, i64) {
    fs::create_dir(desk.path("in")).unwrap();
    for (name, seed) in [("a", 1), ("b", 2)] {
        let shape = format!("--family {family} --gates 3000 --qubits 12 --seed {seed}");
        desk.succeed(&format!("generate --out in/{name}.qasm {shape}"));
    }
    desk.succeed("optimize in --out old --tries 2M");
    let text = desk.read("in/a.qasm");
    fs::remove_dir_all(desk.path("in")).unwrap();
    (text, gain(&desk.report("old")["circuits"][0]))
}

/// What is carried to `text`, under the name of last night's other circuit.
#[track_caller]
fn carried(desk: &Desk, text: &str) -> i64 {
    desk.write("b.qasm", text);
    let (report, said) = night(desk, "b", "new", "--from old --tries 1 --force");
    assert!(!said.contains("nothing is carried"), "{said}");
    report["carried"].as_i64().unwrap()
}

/// The same circuit on other qubits, with each gate as early as it can be.
fn shuffled(text: &str) -> String {
    let (mut lines, mut depths) = (Vec::new(), [0; 12]);
    for line in text.lines().skip(3) {
        let (gate, operands) = line.rsplit_once(' ').unwrap();
        let numbers = operands.split(['[', ']']).flat_map(str::parse::<usize>);
        let qubits = Vec::from_iter(numbers.map(|qubit| (5 * qubit + 3) % 12));
        let depth = 1 + qubits.iter().map(|&it| depths[it]).max().unwrap();
        qubits.iter().for_each(|&it| depths[it] = depth);
        let operands = Vec::from_iter(qubits.iter().map(|it| format!("q[{it}]"))).join(",");
        lines.push((depth, format!("{gate} {operands};\n")));
    }
    lines.sort();
    let header = text.split_inclusive('\n').take(3);
    header.chain(lines.iter().map(|it| &*it.1)).collect()
}

#[test]
fn all_the_gain_is_carried_to_a_circuit_that_is_renamed_renumbered_or_reordered() {
    for family in ["mixed", "routed"] {
        let desk = Desk::new();
        let (text, gain) = last_night(&desk, family);
        assert!(gain > 100);
        assert_eq!(carried(&desk, &text), gain, "{family}");
        assert_eq!(carried(&desk, &shuffled(&text)), gain, "{family}");
    }
}

#[test]
fn all_the_gain_is_carried_to_new_angles() {
    let desk = Desk::new();
    let (text, gain) = last_night(&desk, "pauli");
    let turned = text.replace("(0.", "(1.7").replace("(-0.", "(-1.7");
    assert!(gain > 100 && turned != text);
    assert_eq!(carried(&desk, &turned), gain);
    assert_eq!(carried(&desk, &shuffled(&turned)), gain);
}

#[test]
fn most_of_the_gain_is_carried_past_an_edit() {
    let desk = Desk::new();
    let (text, gain) = last_night(&desk, "arithmetic");
    let mut lines = Vec::from_iter(text.split_inclusive('\n'));
    lines.splice(1500..1505, ["h q[3];\n", "cx q[3],q[9];\n"]);
    for edited in [lines.concat(), shuffled(&lines.concat())] {
        let carried = carried(&desk, &edited);
        assert!(4 * carried > 3 * gain, "{carried} of {gain}");
    }
}

#[test]
fn a_rewrite_that_needed_equal_angles_is_not_carried_when_they_differ() {
    let desk = Desk::new();
    let text = |a: &str, b: &str| {
        let rest = "cx q[2],q[3];\n".repeat(8);
        let pair = |angle: &str| format!("cx q[0],q[1];\nrz({angle}) q[1];\ncx q[0],q[1];\n");
        format!("{HEADER}{}{}{rest}", pair(a), pair(b))
    };
    desk.write("a.qasm", &text("0.3", "-0.3"));
    assert_eq!(gain(&night(&desk, "a", "old", "--tries 100k").0), 12);
    assert_eq!(carried(&desk, &text("0.4", "-0.4")), 12);
    assert!((8..=10).contains(&carried(&desk, &text("0.3", "-0.4"))));
}

#[test]
fn a_damaged_foreign_or_missing_source_gives_a_message_and_a_cold_start() {
    let desk = Desk::new();
    desk.succeed("generate --out a.qasm --gates 500");
    night(&desk, "a", "cold", "--tries 100k");
    night(&desk, "a", "foreign", "--tries 100k --rules rz-sx-x-cz");
    let proof = fs::read(desk.path("cold/a.proof")).unwrap();
    let mut zeroed = proof.clone();
    zeroed[proof.len() / 2..][..64].fill(0);
    let cut = &proof[..proof.len() - 9];
    for (folder, bytes) in [("cut", cut), ("zeroed", &zeroed), ("text", b"hello")] {
        fs::create_dir(desk.path(folder)).unwrap();
        fs::write(desk.path(folder).join("a.proof"), bytes).unwrap();
    }
    fs::create_dir(desk.path("empty")).unwrap();
    for source in [
        "cut", "zeroed", "text", "foreign", "empty", "missing", "a.qasm",
    ] {
        let (_, said) = night(
            &desk,
            "a",
            "new",
            &format!("--tries 100k --force --from {source}"),
        );
        assert!(
            said.contains(&format!("nothing is carried from {source}")),
            "{source}: {said}"
        );
        assert!(
            fs::read(desk.path("new/a.proof")).unwrap() == proof,
            "{source}"
        );
    }
}

#[test]
fn a_proof_with_the_copy_of_another_input_does_not_verify() {
    const HEADER_BYTES: usize = 47;
    let desk = Desk::new();
    let [(own, own_end), (other, other_end)] = [("a", "h"), ("b", "x")].map(|(name, gate)| {
        desk.write(
            &format!("{name}.qasm"),
            &format!("{HEADER}{gate} q[0]; {gate} q[0];"),
        );
        night(&desk, name, name, "--tries 10k");
        let proof = fs::read(desk.path(&format!("{name}/{name}.proof"))).unwrap();
        // The first block's tag, count and length.
        assert_eq!(proof[HEADER_BYTES], 6);
        let end = HEADER_BYTES + 3 + usize::from(proof[HEADER_BYTES + 2]);
        (proof, end)
    });
    let forged = [
        &own[..HEADER_BYTES],
        &other[HEADER_BYTES..other_end],
        &own[own_end..],
    ];
    fs::write(desk.path("forged"), forged.concat()).unwrap();
    let run = desk.run("verify a.qasm a/a.qasm forged");
    assert_eq!(run.status.code(), Some(1));
    assert!(stderr(&run).contains("copy of the input"));
}

#[test]
fn nothing_is_carried_off_the_coupling_or_through_held_gates() {
    let rest = "cx q[0],q[3];\n".repeat(8) + "barrier q;\n";
    let bridge = "cx q[0],q[1];\ncx q[1],q[2];\n".repeat(2);
    let round = "reset q[2];\ncx q[0],q[2];\ncx q[1],q[2];\ncx q[0],q[2];\nmeasure q[2] -> c[0];\n";
    for (body, loose, strict) in [
        (bridge, "--coupling all", "--coupling input"),
        (round.repeat(2), "--syndromes free", "--syndromes keep"),
    ] {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{HEADER}{rest}{body}"));
        assert!(gain(&night(&desk, "a", "old", &format!("--tries 200k {loose}")).0) > 8);
        let (report, _) = night(&desk, "a", "new", &format!("--tries 1 --from old {strict}"));
        assert_eq!(
            (&report["carried"], gain(&report)),
            (&json!(8), 8),
            "{strict}"
        );
    }
}

#[test]
fn a_carried_result_keeps_to_new_directions() {
    let desk = Desk::new();
    let body = "cx q[0],q[1];\nh q[0];\nh q[1];\n".repeat(2) + &"cx q[0],q[1];\n".repeat(4);
    desk.write("a.qasm", &format!("{HEADER}{body}"));
    desk.write("map", "0 1\n");
    night(&desk, "a", "old", "--tries 200k --coupling all");
    assert!(desk.read("old/a.qasm").contains("cx q[1],q[0]"));
    let (report, _) = night(&desk, "a", "new", "--tries 1 --from old --coupling map");
    assert_eq!(report["carried"], 4);
    desk.succeed("verify a.qasm new/a.qasm new/a.proof --coupling map");
}

#[test]
fn a_timed_job_goes_on_from_its_own_folder_unless_it_is_forced() {
    let desk = Desk::new();
    let (text, mut earlier) = last_night(&desk, "mixed");
    desk.write("a.qasm", &text);
    for options in ["--time 2s", "--time 3s --regions 3", "--time 2s --from old"] {
        let (report, _) = night(&desk, "a", "old", options);
        assert_eq!(report["carried"], earlier, "{options}");
        earlier = gain(&report);
    }
    for options in ["--tries 1", "--time 1s --force"] {
        assert_eq!(
            night(&desk, "a", "old", options).0["carried"],
            0,
            "{options}"
        );
    }
    desk.write("a.qasm", &shuffled(&text));
    assert_eq!(night(&desk, "a", "old", "--time 1s").0["carried"], 0);
}

#[test]
fn compare_lists_the_changes_and_fails_if_any_circuit_is_worse_or_missing() {
    let desk = Desk::new();
    let pair = |count| format!("{HEADER}{}", "cx q[0],q[1];\n".repeat(count));
    for (out, circuits) in [
        ("old", &[("a", 3), ("b", 2), ("c", 1), ("d", 1)][..]),
        ("new", &[("a", 2), ("b", 3), ("c", 1), ("e", 1)]),
        ("part", &[("c", 1)]),
    ] {
        for &(name, count) in circuits {
            desk.write(&format!("{out}-in/{name}.qasm"), &pair(count));
        }
        desk.succeed(&format!("optimize {out}-in --out {out} --tries 10k"));
    }
    let lists: Value = serde_json::from_slice(&desk.run("compare old new --json").stdout).unwrap();
    for (list, name) in [
        ("better", "a"),
        ("worse", "b"),
        ("same", "c"),
        ("missing", "d"),
        ("new", "e"),
    ] {
        assert_eq!(lists[list].as_array().unwrap().len(), 1);
        assert_eq!(lists[list][0]["name"], format!("{name}.qasm"));
    }
    assert_eq!(lists["worse"][0]["new"], json!({"before": 3, "after": 1}));
    let text = String::from_utf8(desk.run("compare old new").stdout).unwrap();
    assert!(
        text.contains("worse    b.qasm: 0 -> 1 (its input: 2 -> 3)"),
        "{text}"
    );
    desk.write("other/report.json", "{}");
    for (folders, code) in [
        ("old new", 1),
        ("old part", 1),
        ("part old", 0),
        ("old old", 0),
        ("old nowhere", 2),
        ("other old", 2),
    ] {
        assert_eq!(
            desk.run(&format!("compare {folders}")).status.code(),
            Some(code),
            "{folders}"
        );
    }
}

#[test]
fn a_proof_is_carried_even_if_another_result_has_taken_its_name() {
    let desk = Desk::new();
    fs::create_dir(desk.path("in")).unwrap();
    let rotated = |by: usize, options: &str| {
        for seed in 0..6 {
            let name = (seed + by) % 6;
            desk.succeed(&format!(
                "generate --out in/{name}.qasm --gates 300 --seed {seed} --force"
            ));
        }
        desk.succeed(&format!("optimize in --out out --threads 1 {options}"));
        desk.report("out")["circuits"].clone()
    };
    let (old, new) = (
        rotated(0, "--tries 20k"),
        rotated(3, "--tries 1k --from out"),
    );
    for seed in 0..6 {
        assert!(gain(&old[seed]) > 0);
        assert_eq!(new[(seed + 3) % 6]["carried"], gain(&old[seed]), "{seed}");
    }
}

#[test]
fn each_circuit_that_starts_cold_is_named_in_one_warning() {
    let rest = "h q[3];\ncx q[0],q[3];\nt q[3];\nbarrier q;\n";
    let bridges = ("cx q[0],q[1];\ncx q[1],q[2];\n".repeat(2) + "barrier q;\n").repeat(3);
    for (pairs, cause) in [(0, "no gain"), (1, "only 2 of")] {
        let desk = Desk::new();
        let pairs = "cx q[0],q[3];\n".repeat(2 * pairs);
        desk.write("a.qasm", &format!("{HEADER}{rest}{bridges}{pairs}"));
        night(&desk, "a", "old", "--tries 200k --coupling all");
        let (report, said) = night(&desk, "a", "new", "--tries 1 --from old --coupling input");
        assert_eq!(report["carried"], 0);
        assert_eq!(said.matches("nothing is carried").count(), 1, "{said}");
        assert!(said.contains("a.qasm") && said.contains(cause), "{said}");
    }
}

#[test]
fn an_input_that_is_placed_anew_is_not_said_to_be_missing() {
    let desk = Desk::new();
    desk.succeed("generate --out a.qasm --family routed --gates 600 --qubits 12");
    night(&desk, "a", "old", "--tries 1k");
    let run =
        desk.run("optimize a.qasm --out new --tries 1k --from old --layout free --coupling all");
    let said = stderr(&run);
    assert!(
        said.contains("a.qasm as --layout free has now placed it"),
        "{said}"
    );
}

/// A night with a free layout on the pairs of `coupling`. Returns the report and the warnings.
#[track_caller]
fn free_night(desk: &Desk, out: &str, coupling: &str, options: &str) -> (Value, String) {
    let terms = format!("--layout free --coupling {coupling}");
    let line = format!("optimize a.qasm --out {out} --force {terms} {options}");
    let run = desk.run(&line);
    assert_success(&line, &run);
    desk.succeed(&format!("verify a.qasm {out}/a.qasm {out}/a.proof {terms}"));
    (desk.report(out)["circuits"][0].clone(), stderr(&run))
}

/// A line of twelve sites whose numbers are so far apart.
fn line_map(stride: usize) -> String {
    let pair = |at| {
        format!(
            "{0} {1}\n{1} {0}\n",
            at * stride % 12,
            (at + 1) * stride % 12
        )
    };
    (0..11).map(pair).collect()
}

#[test]
fn a_free_layout_is_carried_with_all_its_gain_to_new_angles_and_renumbered_qubits() {
    for coupling in ["map", "all", "input"] {
        let desk = Desk::new();
        desk.succeed("generate --out a.qasm --family pauli --gates 600 --qubits 12");
        // It lies on the line, and is moved only for a gain, such as these swaps give.
        let swap = |a: u32| {
            format!(
                "cx q[{a}],q[{b}];\ncx q[{b}],q[{a}];\ncx q[{a}],q[{b}];\n",
                b = a + 1
            )
        };
        let text = desk.read("a.qasm") + &String::from_iter((0..11).map(swap));
        desk.write("a.qasm", &text);
        desk.write("map", &line_map(1));
        let (old, _) = free_night(&desk, "old", coupling, "--tries 100k --seed 1");
        assert!(old["layout"].is_object(), "{coupling}");
        let turned = text.replace("(0.", "(0.0").replace("(-0.", "(-0.0");
        assert_ne!(turned, text);
        for text in [shuffled(&turned), turned, text] {
            desk.write("a.qasm", &text);
            let (new, said) = free_night(&desk, "new", coupling, "--tries 1 --seed 2 --from old");
            assert!(!said.contains("nothing is carried"), "{coupling}: {said}");
            assert_eq!(new["layout"]["two_qubit"], old["layout"]["two_qubit"]);
            assert_eq!(gain(&new), gain(&old), "{coupling}");
            assert_eq!(new["carried"], gain(&old).max(0), "{coupling}");
        }
        assert_eq!(desk.report("new")["circuits"][0]["layout"], old["layout"]);
    }
}

#[test]
fn an_earlier_layout_stays_against_an_equal_search_and_goes_if_the_pairs_or_the_gates_are_others() {
    let desk = Desk::new();
    desk.succeed("generate --out a.qasm --gates 300 --qubits 12");
    let text = desk.read("a.qasm") + "creg c[12];\nbarrier q;\nmeasure q -> c;\n";
    desk.write("a.qasm", &text);
    desk.write("map", &line_map(1));
    desk.write("other", &line_map(5));
    let (old, _) = free_night(&desk, "old", "map", "--tries 100k --seed 1");
    let again = |coupling| free_night(&desk, "new", coupling, "--tries 100k --seed 2 --from old");
    let (new, _) = again("map");
    assert_eq!(new["layout"], old["layout"]);
    assert!(gain(&new) >= gain(&old));
    for coupling in ["other", "all"] {
        let (new, said) = again(coupling);
        assert_ne!(new["layout"], old["layout"]);
        assert!(said.contains("a.qasm starts cold"), "{coupling}: {said}");
    }
    desk.write("a.qasm", &text.replace("creg", "cx q[0],q[7];\ncreg"));
    again("map");
}

#[test]
fn the_gates_that_a_lost_step_would_only_have_passed_keep_their_gain() {
    let desk = Desk::new();
    let (text, gain) = last_night(&desk, "fourier");
    let mut lines = Vec::from_iter(text.split_inclusive('\n'));
    lines.insert(1500, "h q[3];\n");
    let carried = carried(&desk, &lines.concat());
    assert!(4 * carried > 3 * gain, "{carried} of {gain}");
}

#[test]
fn a_carried_circuit_is_scouted_sooner_than_a_cold_one() {
    let desk = Desk::new();
    desk.succeed("generate --out a.qasm --family arithmetic --gates 12000 --qubits 30");
    night(&desk, "a", "old", "--tries 1M");
    let scouts = |from, seed| {
        let options = format!("--tries 480k {from} --force --seed {seed}");
        let (report, _) = night(&desk, "a", "new", &options);
        let stages = report["stages"].as_object().unwrap();
        stages.keys().any(|it| it.contains("scout"))
    };
    assert!((1..=4).any(|seed| scouts("--from old", seed)));
    assert!(!(1..=4).any(|seed| scouts("", seed)));
}

#[test]
#[should_panic(expected = "one more gate loses most of the gain")]
fn known_issue_an_edit_inside_a_large_rewrite_loses_most_of_the_carried_gain() {
    let desk = Desk::new();
    desk.succeed("generate --out a.qasm --family routed --gates 1000 --qubits 12 --seed 1");
    let gain = gain(&night(&desk, "a", "old", "--tries 2M").0);
    let text = desk.read("a.qasm");
    assert_eq!(carried(&desk, &text), gain);
    let mut lines = Vec::from_iter(text.split_inclusive('\n'));
    lines.insert(500, "h q[3];\n");
    desk.write("a.qasm", &lines.concat());
    let (report, _) = night(&desk, "a", "new", "--tries 1 --from old");
    let carried = report["carried"].as_i64().unwrap();
    assert!(
        2 * carried > gain,
        "one more gate loses most of the gain: {carried} of {gain} is carried"
    );
}

/// The gain of the circuit `old` with these `options`, and what is then carried to `new` with those.
fn gain_and_carried(desk: &Desk, [old, new]: [&str; 2], options: [&str; 2]) -> (i64, i64) {
    desk.write("a.qasm", &format!("{HEADER}{old}"));
    desk.succeed(&format!(
        "optimize a.qasm --out old --tries 300k {}",
        options[0]
    ));
    desk.write("a.qasm", &format!("{HEADER}{new}"));
    desk.succeed(&format!(
        "optimize a.qasm --out new --tries 1 --from old {}",
        options[1]
    ));
    let gain = gain(&desk.report("old")["circuits"][0]);
    assert!(gain > 0);
    (
        gain,
        desk.report("new")["totals"]["carried"].as_i64().unwrap(),
    )
}

#[test]
fn the_proof_of_its_own_name_is_tried_though_new_angles_make_it_look_unlike() {
    let old = "cx q[0],q[1];\nrz(0.3) q[0];\ncx q[0],q[1];\nh q[0];\nbarrier q;\n".repeat(9);
    let (gain, carried) =
        gain_and_carried(&Desk::new(), [&old, &old.replace("0.3", "pi/4")], [""; 2]);
    assert_eq!(carried, gain);
}

#[test]
fn renumbered_blocks_of_one_shape_keep_their_gain() {
    let block = |(a, b), angles: [f64; 2]| {
        let term = |it| {
            format!("cx q[{a}],q[{b}];\nrz({it}) q[{b}];\ncx q[{a}],q[{b}];\nrz(0.1) q[{a}];\n")
        };
        angles.map(term).concat()
    };
    let text = |one, other| {
        (block(one, [0.3, -0.3]) + &block(other, [0.3, 0.4]) + "barrier q;\n").repeat(10)
    };
    // It differs from the first only in its angles, and is a renumbering all the same.
    let reordered =
        (block((0, 1), [0.3, 0.4]) + &block((2, 3), [0.3, -0.3]) + "barrier q;\n").repeat(10);
    for later in [text((2, 3), (0, 1)), reordered] {
        let texts = [&*text((0, 1), (2, 3)), &later];
        let (gain, carried) = gain_and_carried(&Desk::new(), texts, [""; 2]);
        assert_eq!(carried, gain, "renumbering loses gain");
    }
}

#[test]
#[should_panic(expected = "the edition carries nothing")]
fn known_issue_an_edition_that_lowers_its_input_otherwise_carries_nothing() {
    let desk = Desk::new();
    let gates = "gate h cost 0\ngate x cost 0\ngate rz cost 0\ngate cz cost 1\ndefine cx = h 1; cz 0 1; h 1";
    desk.write(
        "base",
        &format!("regraft-rules 1\n{gates}\ncz 0 1; cz 0 1 -> nothing\n"),
    );
    desk.succeed("rules complete base --out later");
    let text = "cz q[0],q[1];\ncz q[0],q[1];\nh q[1];\n".repeat(9);
    let (gain, carried) = gain_and_carried(&desk, [&text; 2], ["--rules base", "--rules later"]);
    assert_eq!(carried, gain, "the edition carries nothing");
}

#[test]
fn a_proof_under_an_old_name_does_not_hide_a_later_one() {
    // The old name sorts first or last, and its proof is of the very input or of one with one more gate.
    for (old_name, edit, other_takes_its_name) in
        [("z", "", false), ("0", "", true), ("z", "x q[0];\n", true)]
    {
        let desk = Desk::new();
        desk.succeed("generate --gates 3000 --qubits 12 --out x.qasm");
        let text = desk.read("x.qasm");
        let tonight = |files: &[(&str, &str)], tries: &str| {
            let _first_night = fs::remove_dir_all(desk.path("in"));
            (files.iter()).for_each(|(name, text)| desk.write(&format!("in/{name}.qasm"), text));
            desk.succeed(&format!("optimize in --out out --from out --tries {tries}"));
            desk.report("out")["circuits"][files.len() - 1].clone()
        };
        let first = gain(&tonight(&[(old_name, &text)], "30k"));
        let second = gain(&tonight(&[("a", &(text.clone() + edit))], "2M"));
        assert!(0 < first && first < second, "{first}, {second}");
        let files = [("a", HEADER), ("b", &text)];
        let third = tonight(&files[usize::from(!other_takes_its_name)..], "1");
        assert_eq!(third["carried"], second, "{old_name}, {edit:?}");
    }
}

#[test]
fn a_later_short_run_does_not_hide_a_better_proof() {
    let desk = Desk::new();
    desk.succeed("generate --gates 3000 --qubits 12 --out a.qasm");
    for name in ["trial.qasm", "b.qasm"] {
        desk.write(name, &desk.read("a.qasm"));
    }
    let [best, trial] = ["a.qasm --tries 1M", "trial.qasm --tries 30k"].map(|words| {
        desk.succeed(&format!("optimize {words} --out out"));
        gain(&desk.report("out")["circuits"][0])
    });
    assert!(0 < trial && trial < best);
    desk.succeed("optimize b.qasm --out next --from out --tries 1");
    assert_eq!(desk.report("next")["circuits"][0]["carried"], best);
}

/// 0.3.0 made the proofs in `released/rzz` from the inputs beside them. It had no library with `rzz` or `rxx`.
const RZZ_NIGHT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/local/released/rzz");

#[test]
fn a_night_of_0_3_0_in_rzz_or_rxx_is_carried_in_its_own_library() {
    for (name, library, gain) in [
        ("rzz", "h-x-rz-cx", 26),
        ("rxx", "h-x-rz-cx", 26),
        ("cz-rzz", "rz-sx-x-cz", 33),
        ("rx-cz-rzz", "rz-rx-cz", 31),
    ] {
        let desk = Desk::new();
        std::os::unix::fs::symlink(RZZ_NIGHT, desk.path("old")).unwrap();
        let text = desk.read(&format!("old/{name}.qasm"));
        let nights = [
            ("old", "new", text.clone()),
            ("new", "next", text.replace("0.11", "0.12")),
        ];
        for (from, out, text) in nights {
            desk.write("renamed.qasm", &text);
            let (report, said) = night(&desk, "renamed", out, &format!("--from {from} --tries 1"));
            assert!(!said.contains("nothing is carried"), "{name}: {said}");
            assert_eq!(
                (&report["library"], &report["carried"]),
                (&json!(library), &json!(gain))
            );
        }
    }
}

#[test]
fn a_circuit_in_rzz_gets_its_usual_library_unless_its_gain_is_in_the_other() {
    let desk = Desk::new();
    std::os::unix::fs::symlink(RZZ_NIGHT, desk.path("old")).unwrap();
    let library = |name, out, options: &str| {
        night(&desk, name, out, &format!("--tries 20k {options}")).0["library"].take()
    };
    let layer = "rzz(0.1) q[0],q[1]; ry(0.2) q[1]; rzz(0.3) q[1],q[0]; ry(0.9) q[0];";
    desk.write("unlike.qasm", &format!("{HEADER}{}", layer.repeat(20)));
    assert_eq!(library("unlike", "a", "--from old"), "rz-rx-rzz");
    desk.write("rzz.qasm", &desk.read("old/rzz.qasm"));
    assert_eq!(
        library("rzz", "b", "--from old --rules rz-rx-rzz"),
        "rz-rx-rzz"
    );
    fs::copy(desk.path("old/rzz.proof"), desk.path("b/earlier.proof")).unwrap();
    assert_eq!(library("rzz", "c", "--from b"), "rz-rx-rzz");
}
