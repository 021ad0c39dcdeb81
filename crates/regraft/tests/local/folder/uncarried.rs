//! Gain that a run fails to carry stays where the next `--from` finds it, and no longer than that.

use std::fs;
use std::process::Command;

use super::names;
use crate::harness::{Desk, HEADER, stderr};

const PLAIN: [&str; 4] = ["a.proof", "a.qasm", "report.html", "report.json"];
const GAIN: i64 = 40;
/// It has no time to put anything in its results.
const BAD: &str = "optimize in --out out --from out --time 0s";
/// It searches too little to make up for anything.
const GOOD: &str = "optimize in --out out --from out --tries 0 --threads 1";

fn first_night() -> Desk {
    let (desk, block) = (
        Desk::new(),
        "h q[0];\ncx q[0],q[1];\ncx q[0],q[1];\nbarrier q;\n",
    );
    desk.write("in/a.qasm", &format!("{HEADER}{}", block.repeat(20)));
    desk.succeed("optimize in --out out --tries 100k");
    assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 0);
    desk
}

fn edit(desk: &Desk) {
    desk.write(
        "in/a.qasm",
        &(desk.read("in/a.qasm") + "t q[3];\nh q[3];\n"),
    );
}

#[track_caller]
fn carried(desk: &Desk, line: &str) -> i64 {
    desk.succeed(line);
    desk.report("out")["totals"]["carried"].as_i64().unwrap()
}

#[test]
fn the_gain_outlives_several_bad_nights_and_its_copy_goes_once_it_is_carried() {
    for bad in [BAD, "optimize in --out out --tries 0"] {
        let desk = first_night();
        for _ in 0..3 {
            edit(&desk);
            assert_eq!(carried(&desk, bad), 0);
            desk.succeed("verify in/a.qasm out/a.qasm out/a.proof");
        }
        assert!(!desk.path("out/a.proof.uncarried-2").exists());
        assert_eq!(carried(&desk, GOOD), GAIN, "{bad}");
        assert_eq!(names(&desk, "out"), PLAIN);
    }
}

#[test]
fn the_gain_of_a_circuit_that_is_renamed_on_a_bad_night_is_found() {
    for is_name_reused in [false, true] {
        let desk = first_night();
        edit(&desk);
        fs::rename(desk.path("in/a.qasm"), desk.path("in/b.qasm")).unwrap();
        if is_name_reused {
            desk.write("in/a.qasm", &format!("{HEADER}x q[2];\n"));
        }
        assert_eq!(carried(&desk, BAD), 0);
        assert_eq!(carried(&desk, GOOD), GAIN, "{is_name_reused}");
        assert_eq!(names(&desk, "out").len(), PLAIN.len() + 2);
    }
}

#[test]
fn the_folder_of_a_bad_night_leads_on_to_the_one_before() {
    let desk = first_night();
    fs::rename(desk.path("out"), desk.path("monday")).unwrap();
    edit(&desk);
    desk.succeed("optimize in --out tuesday --from monday --time 0s");
    desk.succeed("optimize in --out wednesday --from tuesday --time 0s");
    assert_eq!(
        carried(&desk, "optimize in --out out --from wednesday --tries 0"),
        GAIN
    );
    assert_eq!(names(&desk, "out"), PLAIN);
}

#[test]
fn a_kill_at_any_rename_of_a_bad_night_or_the_next_loses_no_gain() {
    for nth in 1..=4 {
        let desk = first_night();
        for line in [BAD, GOOD] {
            edit(&desk);
            let kill = format!("inject=/^rename:signal=KILL:when={nth}");
            let mut command = Command::new("strace");
            command.args([
                "-f",
                "-o",
                "trace",
                "-e",
                &kill,
                env!("CARGO_BIN_EXE_regraft"),
            ]);
            command
                .args(line.split(' '))
                .current_dir(desk.path(""))
                .output()
                .unwrap();
        }
        assert_eq!(carried(&desk, GOOD), GAIN, "{nth}");
    }
}

#[test]
fn good_nights_leave_no_copies_whatever_is_edited() {
    for line in [GOOD, "optimize in --out out --tries 100k"] {
        let desk = first_night();
        desk.write(
            "in/a.qasm",
            &(desk.read("in/a.qasm") + "if(c==1) x q[2];\n"),
        );
        for (old, new) in [
            ("", ""),
            ("cx q[0],q[1];\n", ""),
            ("c==1", "c==2"),
            ("cx", "// cx"),
        ] {
            let count = if old == "cx" { usize::MAX } else { 1 };
            desk.write(
                "in/a.qasm",
                &desk.read("in/a.qasm").replacen(old, new, count),
            );
            desk.succeed(line);
            assert_eq!(names(&desk, "out"), PLAIN, "{line}: {old}");
        }
    }
}

#[test]
fn an_input_that_fails_every_night_keeps_no_copies_of_the_others() {
    let desk = first_night();
    desk.write("in/broken.qasm", "no circuit");
    for _ in 0..2 {
        edit(&desk);
        assert_eq!(desk.run(GOOD).status.code(), Some(1));
        assert_eq!(names(&desk, "out"), PLAIN);
    }
}

#[test]
fn rotations_that_only_later_diffs_pay_for_do_not_fail_an_input() {
    const BLOCKS: usize = 17_000;
    let desk = Desk::new();
    let block =
        |angle| format!("cx q[0],q[1];\nrz({angle}) q[0];\n").repeat(2) + "barrier q[0],q[1];\n";
    let text = |first| {
        [
            HEADER,
            &block(first),
            &block("0.3").repeat(BLOCKS - 2),
            &block("pi/4"),
        ]
        .concat()
    };
    desk.write("in/a.qasm", &text("0.3"));
    desk.succeed("optimize in --out out --tries 2M");
    desk.write("in/a.qasm", &text("pi/8"));
    assert_eq!(carried(&desk, GOOD), 2 * BLOCKS as i64);
}

#[test]
fn a_proof_that_is_too_large_for_the_memory_gives_a_cold_start() {
    let desk = Desk::new();
    let layers = "h q; t q;\n".repeat(1_500);
    desk.write(
        "in/a.qasm",
        &format!("OPENQASM 2.0;\nqreg q[1000];\ncx q[0],q[1];\ncx q[0],q[1];\n{layers}"),
    );
    desk.succeed("optimize in --out old --tries 1M");
    assert_eq!(desk.report("old")["totals"]["two_qubit_after"], 0);
    desk.write(
        "in/a.qasm",
        &format!("{HEADER}cx q[0],q[1];\ncx q[0],q[1];\n"),
    );
    let mut command = Command::new("prlimit");
    command.args(["--data=150000000", env!("CARGO_BIN_EXE_regraft")]);
    command.args("optimize in --out out --from old --tries 10k --threads 1".split(' '));
    let run = command.current_dir(desk.path("")).output().unwrap();
    assert!(
        run.status.success() && stderr(&run).contains("a.qasm starts cold"),
        "{run:?}"
    );
    assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 0);
}

#[test]
fn a_batch_that_takes_too_long_to_carry_still_has_every_result() {
    let desk = Desk::new();
    desk.succeed("generate --out a.qasm --family routed --gates 8000 --qubits 12");
    desk.succeed("optimize a.qasm --out old --tries 8M");
    (0..100).for_each(|it| desk.write(&format!("in/{it}.qasm"), &desk.read("a.qasm")));
    desk.succeed("optimize in --out out --from old --time 6s --threads 1");
}

/// The same, with `in/b.qasm` beside it, which is like no other. The results are in `monday`.
fn first_night_of_two() -> Desk {
    let (desk, block) = (
        first_night(),
        "cz q[2],q[3];\ncz q[2],q[3];\nt q[2];\nbarrier q;\n",
    );
    desk.write("in/b.qasm", &format!("{HEADER}{}", block.repeat(20)));
    desk.succeed("optimize in --out monday --tries 200k");
    assert_eq!(desk.report("monday")["totals"]["two_qubit_after"], 0);
    fs::remove_dir_all(desk.path("out")).unwrap();
    desk
}

#[track_caller]
fn assert_both_are_carried(desk: &Desk, from: &str) {
    let line = format!("optimize in --out out --from {from} --tries 0");
    assert_eq!(carried(desk, &line), 2 * GAIN);
    assert!(!desk.path("out/.regraft-uncarried").exists());
}

#[test]
fn the_gain_of_an_input_that_is_unreadable_or_missing_for_some_nights_is_found() {
    for is_missing in [false, true] {
        let desk = first_night_of_two();
        let text = desk.read("in/b.qasm");
        match is_missing {
            true => fs::remove_file(desk.path("in/b.qasm")).unwrap(),
            false => desk.write("in/b.qasm", &text[..text.len() - 4]),
        }
        desk.run("optimize in --out tuesday --from monday --tries 0");
        desk.run("optimize in --out wednesday --from tuesday --tries 0");
        // Nothing else is kept track of, however long that lasts.
        let owed = desk.path("monday/b.proof").canonicalize().unwrap();
        let mark = desk.read("wednesday/.regraft-uncarried");
        assert_eq!(mark, format!("{}\0", owed.display()));
        desk.write("in/b.qasm", &text);
        assert_both_are_carried(&desk, "wednesday");
    }
}

#[test]
fn a_rerun_of_one_circuit_of_a_bad_night_leaves_the_way_to_the_others() {
    for from in ["monday", "tuesday", "other"] {
        let desk = first_night_of_two();
        desk.succeed("optimize in/a.qasm --out other --tries 100k");
        desk.succeed("optimize in --out tuesday --from monday --time 0s");
        desk.succeed(&format!(
            "optimize in/a.qasm --out tuesday --from {from} --tries 0"
        ));
        assert_both_are_carried(&desk, "tuesday");
    }
}

#[test]
fn a_night_that_lacks_a_named_file_leads_on_to_the_one_before() {
    for lacking in [
        "gone.qasm",
        "--rules gone",
        "--coupling gone",
        "--cluster gone",
    ] {
        let desk = first_night();
        fs::rename(desk.path("out"), desk.path("first")).unwrap();
        let failed = desk.run(&format!("optimize in {lacking} --out second --from first"));
        assert_eq!(failed.status.code(), Some(2));
        assert_eq!(
            carried(&desk, "optimize in --out out --from second --tries 0"),
            GAIN,
            "{lacking}"
        );
    }
}

#[test]
fn a_night_that_fails_before_it_reads_any_input_leads_on_to_the_one_before() {
    let desk = first_night_of_two();
    let run = desk.run("optimize in --out tuesday --from monday --tries 0 --rewrites in");
    assert!(!run.status.success());
    assert_both_are_carried(&desk, "tuesday");
}

#[test]
fn the_gain_of_a_subfolder_outlives_a_bad_night_in_the_same_folder_or_a_new_one() {
    for bad in ["out", "bad"] {
        let desk = first_night();
        fs::remove_dir_all(desk.path("out")).unwrap();
        desk.write("batch/sub/a.qasm", &desk.read("in/a.qasm"));
        desk.write("batch/a.qasm", &format!("{HEADER}x q[2];\n"));
        desk.succeed("optimize batch --out out --tries 100k");
        desk.write("batch/sub/a.qasm", &(desk.read("in/a.qasm") + "t q[3];\n"));
        desk.succeed(&format!("optimize batch --out {bad} --from out --time 0s"));
        assert_eq!(
            desk.path("out/sub/a.proof.uncarried-1").exists(),
            bad == "out"
        );
        desk.succeed(&format!(
            "optimize batch --out {bad} --from {bad} --tries 0"
        ));
        assert_eq!(desk.report(bad)["totals"]["carried"], GAIN, "{bad}");
        assert_eq!(names(&desk, &format!("{bad}/sub")), PLAIN[..2]);
        assert!(!desk.path(bad).join(".regraft-uncarried").exists());
    }
}

#[test]
fn a_huge_circuit_leaves_no_copies_of_its_own_or_of_the_others() {
    let desk = first_night();
    desk.succeed("generate --gates 3000 --out in/huge.qasm");
    for _ in 0..3 {
        edit(&desk);
        desk.write("in/huge.qasm", &(desk.read("in/huge.qasm") + "t q[0];\n"));
        let line = "optimize in --out out --from out --tries 10k --max-whole 1000";
        assert_eq!(carried(&desk, line), GAIN);
        assert_eq!(names(&desk, "out").len(), PLAIN.len() + 2);
    }
}

#[test]
fn a_layout_that_a_night_has_no_time_for_is_found_by_the_next() {
    let (desk, free) = (Desk::new(), "--layout free --coupling map");
    desk.succeed("generate --out in/a.qasm --gates 300 --qubits 12");
    let line = (0..11).map(|it| format!("{it} {0}\n{0} {it}\n", it + 1));
    desk.write("map", &String::from_iter(line));
    desk.succeed(&format!("optimize in --out out --tries 300k {free}"));
    let best = desk.report("out")["totals"]["two_qubit_after"].as_i64();
    // New angles make it another input, whose layout must be proved again.
    let text = desk.read("in/a.qasm");
    assert!(text.contains("pi/256"));
    desk.write("in/a.qasm", &text.replace("pi/256", "0.01"));
    desk.succeed(&format!("{BAD} {free}"));
    assert!(desk.report("out")["totals"]["two_qubit_after"].as_i64() > best);
    desk.succeed(&format!("{GOOD} {free}"));
    assert!(desk.report("out")["totals"]["two_qubit_after"].as_i64() <= best);
    assert!(
        !names(&desk, "out")
            .iter()
            .any(|it| it.contains("uncarried"))
    );
}
