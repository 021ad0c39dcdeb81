//! What a nightly pipeline relies on: errors, files, repeatability and interruption.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::Stdio;

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::harness::{Desk, HEADER, stderr};

#[test]
fn a_bad_input_is_named_and_the_others_finish() {
    let desk = Desk::new();
    let bad = [
        ("mystery", "h q[0];\nmystery q[0];", "mystery"),
        ("twice", "\ncx q[0],q[0];", "twice"),
        ("range", "\nh q[9];", "9"),
    ];
    for (name, body, _) in bad {
        desk.write(&format!("in/{name}.qasm"), &format!("{HEADER}{body}"));
    }
    desk.write("in/good.qasm", &format!("{HEADER}h q[0]; h q[0];"));
    let output = desk.run("optimize in --out out --time 20s --threads 2");
    assert_eq!(output.status.code(), Some(1));
    for (name, _, cause) in bad {
        let errors = stderr(&output);
        let line = errors
            .lines()
            .find(|line| line.contains(&format!("{name}.qasm: line 6")))
            .expect(&errors);
        assert!(
            line.split_once("line 6").unwrap().1.contains(cause),
            "{line}"
        );
        assert!(!desk.path(&format!("out/{name}.qasm")).exists());
    }
    desk.succeed("verify in/good.qasm out/good.qasm out/good.proof");
    assert_eq!(desk.report("out")["failures"].as_array().unwrap().len(), 3);
}

#[test]
fn a_missing_file_stops_the_job_before_it_starts() {
    let desk = Desk::new();
    desk.write("in/a.qasm", HEADER);
    for line in [
        "optimize in --out out --rules absent",
        "optimize in absent --out out",
        "optimize in --out out --coupling absent",
    ] {
        let output = desk.run(line);
        assert_eq!(output.status.code(), Some(2), "{line}");
        assert!(
            stderr(&output).contains("absent") && !desk.path("out").exists(),
            "{line}"
        );
    }
}

#[test]
fn no_input_is_ever_written_over() {
    let desk = Desk::new();
    let text = format!("{HEADER}h q[0]; h q[0];");
    desk.write("one/a.qasm", &text);
    desk.write("two/a.qasm", &text);
    fs::create_dir(desk.path("links")).unwrap();
    std::os::unix::fs::symlink(desk.path("one/a.qasm"), desk.path("links/a.qasm")).unwrap();
    std::os::unix::fs::symlink(desk.path("one"), desk.path("alias")).unwrap();
    for line in [
        "one two --out out",
        "one --out one",
        "one/a.qasm --out two/../one",
        "one --out one/new/..",
        "links --out one",
        "one --out alias",
        "two --out out --rewrites one/a.qasm",
    ] {
        let output = desk.run(&format!("optimize {line} --tries 100"));
        assert_eq!(output.status.code(), Some(2), "{line}");
        assert_eq!(desk.read("one/a.qasm"), text, "{line}");
    }
}

#[test]
fn a_seed_and_a_budget_of_tries_give_identical_bytes() {
    let desk = Desk::new();
    desk.succeed("generate --circuits 4 --gates 6000 --out in");
    desk.succeed("optimize in --out first --tries 400000 --seed 7 --threads 1");
    desk.succeed("optimize in --out second --tries 400000 --seed 7 --threads 4");
    let files: Vec<_> = fs::read_dir(desk.path("first"))
        .unwrap()
        .map(|entry| entry.unwrap())
        .collect();
    assert!(files.len() >= 9);
    for file in files {
        let again = fs::read(desk.path("second").join(file.file_name())).unwrap();
        assert!(
            fs::read(file.path()).unwrap() == again,
            "{:?}",
            file.file_name()
        );
    }
    let totals = &desk.report("first")["totals"];
    assert!(totals["two_qubit_after"].as_i64() < totals["two_qubit_before"].as_i64());
}

#[test]
fn a_routed_circuit_stays_routed() {
    let desk = Desk::new();
    desk.succeed("generate --family routed --gates 3000 --qubits 24 --out in/a.qasm");
    desk.succeed("optimize in --out free --tries 2000000 --coupling all");
    desk.succeed("optimize in --out routed --tries 2000000");
    let (free, routed) = (desk.report("free"), desk.report("routed"));
    assert!(free["circuits"][0]["new_qubit_pairs"].as_u64() > Some(0));
    assert_eq!(routed["circuits"][0]["new_qubit_pairs"], 0);
    assert!(
        routed["totals"]["two_qubit_after"].as_i64()
            < routed["totals"]["two_qubit_before"].as_i64()
    );
    desk.succeed("verify in/a.qasm routed/a.qasm routed/a.proof --coupling input");
    assert_eq!(
        desk.run("verify in/a.qasm free/a.qasm free/a.proof --coupling input")
            .status
            .code(),
        Some(1)
    );
}

#[test]
fn the_next_night_starts_from_the_last() {
    let desk = Desk::new();
    desk.succeed("generate --family arithmetic --gates 4000 --out in/a.qasm");
    desk.succeed("generate --family fourier --gates 4000 --out in/b.qasm");
    desk.succeed("generate --family lookup --gates 4000 --out in/c.qasm");
    desk.succeed("optimize in --out night --tries 8000000 --rewrites kept");
    desk.succeed("optimize in --out cold --tries 500000");
    desk.succeed("optimize in --out warm --tries 500000 --rewrites kept");
    let left = |out| {
        desk.report(out)["totals"]["two_qubit_after"]
            .as_i64()
            .unwrap()
    };
    assert!(
        left("warm") < left("cold"),
        "{} against {}",
        left("warm"),
        left("cold")
    );

    let mut damaged = fs::read(desk.path("kept")).unwrap();
    damaged
        .iter_mut()
        .skip(64)
        .step_by(97)
        .for_each(|byte| *byte ^= 1);
    fs::write(desk.path("kept"), damaged).unwrap();
    desk.succeed("optimize in --out damaged --tries 500000 --rewrites kept");
    desk.succeed("verify in/a.qasm damaged/a.qasm damaged/a.proof");
}

#[test]
fn ctrl_c_writes_the_checked_best() {
    let desk = Desk::new();
    desk.succeed("generate --gates 20000 --out in/a.qasm");
    let mut child = desk
        .command("optimize in --out out --time 20m --threads 2")
        .stderr(Stdio::piped())
        .spawn()
        .unwrap();
    let mut lines = BufReader::new(child.stderr.take().unwrap()).lines();
    let first = lines.next();
    kill(Pid::from_raw(child.id() as i32), Signal::SIGINT).unwrap();
    assert_eq!(child.wait().unwrap().code(), Some(130));
    assert!(first.unwrap().unwrap().contains("workers"));
    desk.succeed("verify in/a.qasm out/a.qasm out/a.proof");
    let circuit = &desk.report("out")["circuits"][0];
    assert_eq!(circuit["stopped"], "interrupted");
    assert!(circuit["after"]["two_qubit"].as_i64() < circuit["before"]["two_qubit"].as_i64());
}

#[test]
fn a_batch_without_two_qubit_gates_has_a_cut_of_plain_zero() {
    let desk = Desk::new();
    desk.optimize("h q[0];");
    let mean = &desk.report("out")["totals"]["mean_cut_percent"];
    assert_eq!(mean.to_string(), "0.0");
}
