//! Small files within the limits whose memory or time could run away.
#![cfg(target_os = "linux")]

use std::process::{Command, Output};

use crate::harness::{Desk, assert_success, stderr};

/// Runs the program with 2 GiB of address space and a minute of processor time, however busy the machine.
fn run_confined(desk: &Desk, line: &str) -> Output {
    let mut command = Command::new("sh");
    let limits = "ulimit -v 2097152 && ulimit -t 60 && exec \"$@\"";
    command
        .args(["-c", limits, "sh", env!("CARGO_BIN_EXE_regraft")])
        .args(line.split(' '))
        .args(["--threads", "2"])
        .envs([("RAYON_NUM_THREADS", "2"), ("TOKIO_WORKER_THREADS", "2")])
        .current_dir(desk.path(""));
    command.output().unwrap()
}

fn succeed_confined(desk: &Desk, line: &str) {
    assert_success(line, &run_confined(desk, line));
}

/// Optimises and verifies a file of OpenQASM 3, and returns the two-qubit gates that are left.
fn two_qubit_left(body: &str, options: &str) -> u64 {
    let desk = Desk::new();
    desk.write("a.qasm", &format!("include \"stdgates.inc\";\n{body}"));
    succeed_confined(&desk, &format!("optimize a.qasm --out out {options}"));
    succeed_confined(&desk, "verify a.qasm out/a.qasm out/a.proof");
    let left = desk.report("out")["totals"]["two_qubit_after"].as_u64();
    left.unwrap()
}

#[test]
fn a_batch_of_few_gates_on_the_widest_registers_fits_in_little_memory() {
    let desk = Desk::new();
    for at in 0..40 {
        let far = 2_000_000 + at;
        let body = format!("ccx q[1],r[{far}],q[9]; ccx q[1],r[{far}],q[9]; cx r[{far}],q[5];");
        let head = "OPENQASM 2.0; include \"qelib1.inc\"; qreg q[2097152]; qreg r[2097152];";
        desk.write(&format!("in/{at}.qasm"), &format!("{head} {body}"));
    }
    for (out, rules) in [("a", "h-x-rz-cx"), ("b", "rz-sx-x-cz")] {
        let line = format!("optimize in --out {out} --rules {rules} --tries 1M");
        succeed_confined(&desk, &line);
        assert_eq!(desk.report(out)["totals"]["two_qubit_after"], 40);
        let line = format!("verify in/3.qasm {out}/3.qasm {out}/3.proof --rules {rules}");
        succeed_confined(&desk, &line);
    }
    assert!(desk.read("a/3.qasm").contains("cx r[2000003],q[5];"));
}

#[test]
fn one_way_pairs_among_many_idle_qubits_keep_their_directions() {
    let body = "cx $3999999,$3; t $3; cx $3999999,$3; h $3999999;\n".repeat(9);
    assert_eq!(two_qubit_left(&body, "--tries 300k"), 2);
}

#[test]
fn regions_of_a_circuit_on_a_wide_register_fit_in_little_memory() {
    let gate = |at: usize| format!("cx q[{}],q[3999999];\n", at / 2 % 9 * 400_000);
    let body = format!(
        "qubit[4000000] q;\n{}",
        String::from_iter((0..4000).map(gate))
    );
    two_qubit_left(&body, "--regions 64 --time 10s");
}

#[test]
fn a_short_file_of_very_long_angles_fails_alone() {
    let symbols = String::from_iter((0..2000).map(|at| format!("input float a{at};\n")));
    let sum = Vec::from_iter((0..2000).map(|at| format!("a{at}"))).join("+");
    let nested = (1..=6).map(|level| {
        let calls = (0..10).map(|at| format!("g{}(10*t+{at}) p; h p;", level - 1));
        format!("gate g{level}(t) p {{ {} }}\n", String::from_iter(calls))
    });
    let nested = format!("gate g0(t) p {{ rz(t) p; }}\n{}", String::from_iter(nested));
    let files = [
        (
            "broadcast",
            format!("{symbols}qubit[4000000] q; rz({sum}) q;"),
        ),
        ("nested", format!("{symbols}{nested}qubit q; g6({sum}) q;")),
        (
            "tiny",
            format!("qubit q;\n{}", "rz(1e-9000) q;\n".repeat(400_000)),
        ),
        ("plain", "qubit[2] q; cx q[0],q[1]; cx q[0],q[1];".into()),
    ];
    let desk = Desk::new();
    for (name, body) in &files {
        let text = format!("OPENQASM 3; include \"stdgates.inc\";\n{body}");
        desk.write(&format!("in/{name}.qasm"), &text);
    }
    let output = run_confined(&desk, "optimize in --out out --tries 1M");
    let said = stderr(&output);
    assert_eq!(output.status.code(), Some(1), "{said}");
    for (name, _) in &files[..3] {
        let is_told = |line: &str| line.contains(name) && line.contains("long angles");
        assert!(said.lines().any(is_told), "{name}: {said}");
    }
    succeed_confined(&desk, "verify in/plain.qasm out/plain.qasm out/plain.proof");
}

#[test]
fn rotations_by_many_symbols_merge_in_little_memory() {
    let symbols = String::from_iter((0..20_000).map(|at| format!("input float a{at};\n")));
    let gadget = |at: usize| {
        let (a, b) = (at % 3, at % 3 + 1);
        format!("cx q[{a}],q[{b}]; rz(a{at}) q[{b}]; cx q[{a}],q[{b}];\n")
    };
    let gadgets = String::from_iter((0..20_000).map(gadget));
    let body = format!("{symbols}qubit[4] q;\n{gadgets}");
    assert_eq!(two_qubit_left(&body, "--tries 3M"), 6);
}

#[test]
fn long_sums_and_many_fractions_are_read_in_time_that_follows_their_length() {
    let symbols = String::from_iter((0..9000).map(|at| format!("input float a{at};\n")));
    let sum = Vec::from_iter((0..9000).map(|at| format!("a{at}"))).join("+");
    let sums = format!("rz({sum}) q; h q;\n").repeat(50);
    two_qubit_left(&format!("{symbols}qubit q;\n{sums}"), "--tries 0");
    let fraction = |at| format!("rz(pi/{}) q; h q;\n", 1_000_000_007_u64 + at);
    let fractions = String::from_iter((0..40_000).map(fraction));
    two_qubit_left(&format!("qubit q;\n{fractions}"), "--tries 0");
}

#[test]
fn a_long_run_of_cancellations_on_one_wire_takes_linear_time() {
    let body = format!("qubit[2] q;\n{}", "cx q[0],q[1];\n".repeat(300_000));
    assert_eq!(two_qubit_left(&body, "--tries 3M"), 0);
}

#[test]
fn a_large_mirror_that_removes_little_is_not_proved_again_and_again() {
    let desk = Desk::new();
    desk.succeed("generate --family lookup --gates 20000 --out a.qasm");
    desk.succeed("optimize a.qasm --out out --tries 300k --threads 1 --coupling all");
    let mirrors = &desk.report("out")["circuits"][0]["stages"]["mirrors"];
    // Such proofs would take five sixths of the run's tries, and gain half as much.
    assert!(mirrors["tries"].as_u64() < Some(200_000), "{mirrors}");
    assert!(mirrors["gain"].as_u64() > Some(120), "{mirrors}");
}
