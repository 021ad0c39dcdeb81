//! Nothing but its seed decides a run.
//!
//! This test has a process to itself. A child that is being started holds all of its parent's files for a moment,
//! and with them the locks of any simulated node that is killed just then.

use std::process::Command;

use regraft_cluster_sim::{Scenario, simulate, simulate_many};
use regraft_runtime::sync::Mutex;

/// The traces that the program prints for these `arguments`, in a shell that has run `setup`.
fn traces_elsewhere(setup: &str, arguments: &str) -> Vec<String> {
    let script = format!("{setup} && exec \"$0\" {arguments}");
    let mut shell = Command::new("sh");
    shell.args(["-c", &script, env!("CARGO_BIN_EXE_simulate_cluster")]);
    let printed = String::from_utf8(shell.output().unwrap().stdout).unwrap();
    let traces = printed.lines().filter(|it| it.contains("has the trace"));
    sorted(traces.map(String::from).collect())
}

fn sorted(mut lines: Vec<String>) -> Vec<String> {
    lines.sort();
    lines
}

#[test]
fn a_seed_replays_exactly_here_and_in_processes_that_log_it_or_have_low_limits() {
    let traces = Mutex::new(Vec::new());
    simulate_many(12..15, |seed| {
        let run = || simulate(&Scenario::of(seed)).unwrap();
        let (first, second) = (run(), run());
        let hint = "is `--cfg tokio_unstable` among the flags?";
        assert_eq!(first.trace_hash, second.trace_hash, "seed {seed}: {hint}");
        assert_eq!(first.tally, second.tally);
        let line = format!("seed {seed} has the trace {:016x}", first.trace_hash);
        traces.lock().push(line);
    });
    let traces = sorted(traces.into_inner());

    simulate_many(12..15, |seed| {
        let arguments = format!("--replay {seed} --log debug");
        let logged = traces_elsewhere("export RUST_BACKTRACE=1", &arguments);
        assert_eq!(logged, [&*traces[seed as usize - 12]]);
    });
    let cramped = "ulimit -n 1999 && export RUST_BACKTRACE=0 RAYON_NUM_THREADS=1";
    let together = traces_elsewhere(cramped, "--first 12 --seeds 3 --hashes");
    assert_eq!(together, traces);
}
