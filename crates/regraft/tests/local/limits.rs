//! A process that runs into a limit of the system either does its work or says that it did not.

use std::process::Command;

use crate::harness::{Desk, HEADER, stderr};

#[test]
fn a_run_with_no_time_to_search_says_so() {
    let desk = Desk::new();
    desk.write("a.qasm", &format!("{HEADER}cx q[0],q[1];\n"));
    for (limit, is_warned) in [("--time 0s", true), ("--time 1m", false)] {
        let output = desk.run(&format!("optimize a.qasm --out out {limit}"));
        let said = stderr(&output);
        assert!(output.status.success(), "{said}");
        assert_eq!(said.contains("time ran out before any search"), is_warned);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn threads_that_cannot_start_never_look_like_success() {
    // Large stacks make threads, and nothing else, run out of address space: early or late.
    for stack_mib in [128, 512, 1024] {
        let desk = Desk::new();
        for number in 0..100 {
            let text = format!("{HEADER}cx q[0],q[1];\ncx q[0],q[1];\n");
            desk.write(&format!("in/{number}.qasm"), &text);
        }
        let mut command = Command::new("sh");
        command
            .args(["-c", "ulimit -v 8388608 && exec \"$@\"", "sh"])
            .arg(env!("CARGO_BIN_EXE_regraft"))
            .args("optimize in --threads 2".split(' '))
            .env("RUST_MIN_STACK", (stack_mib << 20).to_string());
        let output = desk.run_fed(&command, 5);
        let said = stderr(&output);
        match output.status.code() {
            Some(0) => assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 0, "{said}"),
            Some(1) => {
                for circuit in desk.report("out")["circuits"].as_array().unwrap() {
                    let named = format!("error: {}", circuit["name"].as_str().unwrap());
                    let is_searched = circuit["after"]["two_qubit"] == 0;
                    assert!(is_searched || said.contains(&named), "{circuit}");
                }
                assert!(said.contains("thread"), "{said}");
            }
            _ => assert!(said.contains("thread") || said.contains("memory"), "{said}"),
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_run_never_panics_whichever_thread_is_the_first_that_cannot_start() {
    for nth in 1..12 {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{HEADER}cx q[0],q[1];\n"));
        let refusal = format!("-o trace -e inject=/^clone:error=EAGAIN:when={nth}+");
        let mut command = Command::new("strace");
        command.current_dir(desk.path("")).args(refusal.split(' '));
        command.arg(env!("CARGO_BIN_EXE_regraft"));
        command.args("optimize a.qasm --out out --threads 1 --time 5s".split(' '));
        let output = command.output().expect("this test needs strace");
        let said = stderr(&output);
        assert!(matches!(output.status.code(), Some(0..=2)), "{nth}: {said}");
        assert!(!said.contains("panicked"), "{nth}: {said}");
    }
}
