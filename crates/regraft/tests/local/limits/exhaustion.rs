//! A run that dies leaves its finished results and a report.

#![cfg(target_os = "linux")]

use std::process::{Command, Stdio};
use std::time::Duration;

use crate::harness::{Desk, HEADER, stderr};

fn has_parts(desk: &Desk) -> bool {
    let mut files = std::fs::read_dir(desk.path("out")).unwrap();
    files.any(|it| it.unwrap().path().extension().unwrap() == "part")
}

#[test]
fn a_client_that_runs_out_of_memory_all_the_same_leaves_a_report() {
    let desk = Desk::new();
    desk.succeed("generate --gates 300k --out a.qasm");
    // At any one limit, threads race for the last of the memory.
    for limit in ["--data=70000000", "--data=60000000", "--data=45000000"] {
        let _first_run = std::fs::remove_dir_all(desk.path("out"));
        let mut command = Command::new("prlimit");
        command.args([limit, "--core=0", env!("CARGO_BIN_EXE_regraft")]);
        command.args("optimize a.qasm --out out --threads 1 --time 1m".split(' '));
        command.env("RUST_BACKTRACE", "0");
        let output = command.current_dir(desk.path("")).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{}", stderr(&output));
        let report = desk.report("out").to_string();
        assert!(
            report.contains("a.qasm") && report.contains("memory"),
            "{report}"
        );
        assert!(!has_parts(&desk));
    }
}

/// Kills a run of `inputs` and a pipe that stalls, once `is_ready`, as the kernel would.
fn kill_run(desk: &Desk, inputs: &str, is_ready: impl Fn(&str) -> bool) {
    let mut command = desk.command(&format!(
        "optimize {inputs} pipe.qasm --out out --threads 2"
    ));
    command.env("REGRAFT_LOG", "regraft_client=debug");
    command.stderr(std::fs::File::create(desk.path("log")).unwrap());
    let mut run = command.stdout(Stdio::piped()).spawn().unwrap();
    let _writer = std::fs::File::create(desk.path("pipe.qasm")).unwrap();
    while !is_ready(&desk.read("log")) {
        assert!(run.try_wait().unwrap().is_none(), "{}", desk.read("log"));
        std::thread::sleep(Duration::from_millis(20));
    }
    run.kill().unwrap();
    run.wait_with_output().unwrap();
}

#[test]
fn a_killed_run_reports_what_it_has_finished_and_else_leaves_the_earlier_report() {
    for limit in ["--time 10m", "--tries 1000"] {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{HEADER}cx q[0],q[1];\ncx q[0],q[1];\n"));
        nix::unistd::mkfifo(&desk.path("pipe.qasm"), nix::sys::stat::Mode::S_IRWXU).unwrap();
        kill_run(&desk, &format!("{limit} a.qasm"), |log| {
            log.contains("it has finished")
        });
        let report = desk.report("out");
        assert_eq!(report["circuits"][0]["after"]["two_qubit"], 0, "{report}");
        assert_eq!(report["failures"][0]["name"], "pipe.qasm");
        assert!(
            report["failures"][0]["error"]
                .to_string()
                .contains("killed")
        );
        desk.succeed("verify a.qasm out/a.qasm out/a.proof");

        kill_run(&desk, limit, |_| true);
        assert_eq!(desk.report("out"), report);
        assert!(!has_parts(&desk));
    }
}
