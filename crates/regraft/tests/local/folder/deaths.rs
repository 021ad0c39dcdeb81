//! The report of a run that runs out of memory, or is killed for that.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use super::desk;
use super::waits::stall;
use crate::harness::{Desk, stderr};

fn has_parts(desk: &Desk) -> bool {
    let mut files = fs::read_dir(desk.path("out")).unwrap();
    files.any(|it| it.unwrap().path().extension() == Some("part".as_ref()))
}

/// Checks the end of a run of this `time` in so many `megabytes`, and returns how long it took.
#[cfg(target_os = "linux")]
fn run_out_of_memory(megabytes: u32, time: &str) -> Duration {
    let desk = Desk::new();
    desk.succeed("generate --gates 300k --out a.qasm");
    let mut command = Command::new("prlimit");
    let limit = format!("--data={megabytes}000000");
    command.args([&limit, "--core=0", env!("CARGO_BIN_EXE_regraft")]);
    command
        .args("optimize a.qasm --out out --threads 1 --time".split(' '))
        .arg(time);
    command.env("RUST_BACKTRACE", "0");
    let began = Instant::now();
    let output = command.current_dir(desk.path("")).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", stderr(&output));
    let report = desk.report("out").to_string();
    assert!(
        report.contains("a.qasm") && report.contains("memory"),
        "{report}"
    );
    assert!(!has_parts(&desk));
    began.elapsed()
}

#[test]
#[cfg(target_os = "linux")]
fn a_client_that_runs_out_of_memory_all_the_same_leaves_a_report() {
    // At any one limit, threads race for the last of the memory.
    std::thread::scope(|scope| {
        for megabytes in [70, 60, 45] {
            scope.spawn(move || run_out_of_memory(megabytes, "1m"));
        }
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_client_does_not_wait_for_memory_long_after_its_time() {
    std::thread::scope(|scope| {
        for megabytes in [56, 48, 45, 43] {
            scope.spawn(move || {
                let took = run_out_of_memory(megabytes, "2s");
                assert!(took < Duration::from_secs(18), "{took:?}");
            });
        }
    });
}

/// Kills a run of these `arguments` once it `is_due`. A file stands for the kernel's count of `kills_for_memory`.
fn kill_run(desk: &Desk, arguments: &str, kills_for_memory: u32, is_due: impl FnOnce(&mut Child)) {
    desk.write("vmstat", "oom_kill 0\n");
    let script = format!(
        "mount --bind vmstat /proc/vmstat; exec \"$0\" optimize --out out --threads 2 {arguments}"
    );
    let mut command = Command::new("unshare");
    command.args(["-Urm", "sh", "-ec", &script, env!("CARGO_BIN_EXE_regraft")]);
    command.env("REGRAFT_LOG", "regraft_client::journal=debug");
    command.stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut run = command.current_dir(desk.path("")).spawn().unwrap();
    is_due(&mut run);
    desk.write("vmstat", &format!("oom_kill {kills_for_memory}\n"));
    run.kill().unwrap();
    run.wait_with_output().unwrap();
}

/// Kills a run with this `limit` once one input has finished and the other stalls.
fn killed_run(desk: Desk, limit: &str, kills_for_memory: u32) -> Desk {
    stall(&desk, "in/b.qasm");
    kill_run(&desk, &format!("in {limit}"), kills_for_memory, |run| {
        let mut log = BufReader::new(run.stderr.as_mut().unwrap()).lines();
        assert!(log.any(|line| line.unwrap().contains("it has finished")));
    });
    desk
}

#[test]
#[cfg(target_os = "linux")]
fn a_run_that_is_killed_for_memory_reports_what_it_has_finished() {
    for limit in ["--time 10m", "--tries 1000"] {
        let desk = killed_run(desk(), limit, 1);
        let report = desk.report("out");
        assert_eq!(report["circuits"][0]["after"]["two_qubit"], 0, "{report}");
        let failure = &report["failures"][0];
        assert!(failure["name"] == "b.qasm" && failure["error"].to_string().contains("killed"));
        desk.succeed("verify in/a.qasm out/a.qasm out/a.proof");
        assert!(!has_parts(&desk));

        // One that has finished nothing leaves the earlier report.
        let mut silent = None;
        kill_run(&desk, &format!("in/b.qasm {limit}"), 1, |_| {
            silent = Some(fs::File::options().write(true).open(desk.path("in/b.qasm")));
        });
        assert!(silent.unwrap().is_ok());
        assert_eq!(desk.report("out"), report);
        assert!(!has_parts(&desk));
    }
}

#[test]
#[cfg(target_os = "linux")]
fn nothing_is_written_after_any_other_kill() {
    let first = killed_run(desk(), "--time 10m", 0);
    assert!(!first.path("out/report.json").exists());

    let desk = desk();
    desk.succeed("optimize in --out out --tries 1000");
    let earlier = desk.report("out");
    let desk = killed_run(desk, "--time 10m", 0);
    assert_eq!(desk.report("out"), earlier);
    assert!(!has_parts(&desk));
}
