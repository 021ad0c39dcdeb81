//! Runs with a deadline, on a machine that may have no processor time to spare.

use std::collections::HashMap;
use std::fs;
use std::io::{Read, Seek};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use serde_json::Value;

use crate::harness::{Desk, assert_success};

/// Runs `command`, and tells whether other programs kept it from half a core that it wanted.
fn run_watched(command: &mut Command) -> (Output, bool) {
    let mut files = [(); 2].map(|()| tempfile::tempfile().unwrap());
    let [stdout, stderr] = files.each_ref().map(|file| file.try_clone().unwrap());
    let mut child = command.stdout(stdout).stderr(stderr).spawn().unwrap();
    // The nanoseconds that each thread has run, and has waited for a core.
    let (began, mut threads) = (Instant::now(), HashMap::new());
    let status = loop {
        let tasks = fs::read_dir(format!("/proc/{}/task", child.id()));
        for task in tasks.into_iter().flatten().flatten() {
            let text = fs::read_to_string(task.path().join("schedstat")).unwrap_or_default();
            let mut times = text.split(' ').filter_map(|time| time.parse::<u128>().ok());
            threads.extend(times.next().zip(times.next()).map(|it| (task.path(), it)));
        }
        match child.try_wait().unwrap() {
            Some(status) => break status,
            None => std::thread::sleep(Duration::from_millis(100)),
        }
    };
    let (ran, waited): (Vec<_>, Vec<_>) = threads.into_values().unzip();
    let half = began.elapsed().as_nanos() / 2;
    let is_starved = ran.iter().sum::<u128>() < half && waited.iter().sum::<u128>() > half;
    let [stdout, stderr] = files.each_mut().map(|file| {
        let mut bytes = Vec::new();
        file.rewind()
            .and_then(|()| file.read_to_end(&mut bytes))
            .unwrap();
        bytes
    });
    (
        Output {
            status,
            stdout,
            stderr,
        },
        is_starved,
    )
}

impl Desk {
    /// Runs the `optimize` of `command` into `out` for so many `seconds`. Only if the kernel shows
    /// that it was starved, and it `is_short` of what it should have done, is it given longer.
    pub fn run_fed(
        &self,
        command: impl Fn() -> Command,
        seconds: u64,
        is_short: impl Fn(&Output) -> bool,
    ) -> Output {
        let mut times = [1, 4, 16].map(|it| it * seconds).into_iter();
        loop {
            let time = format!("--time={}s", times.next().unwrap());
            let (output, is_starved) = run_watched(command().args(["--out=out", &time]));
            if !(is_starved && output.status.success() && is_short(&output)) || times.len() == 0 {
                return output;
            }
            fs::remove_dir_all(self.path("out")).unwrap();
        }
    }

    /// Likewise, for a `line` that must succeed and leave a report that `is_complete`.
    #[track_caller]
    pub fn succeed_fed(&self, line: &str, seconds: u64, is_complete: fn(&Value) -> bool) {
        let is_short = |_: &Output| !is_complete(&self.report("out"));
        let output = self.run_fed(|| self.command(line), seconds, is_short);
        assert_success(line, &output);
    }
}

/// Whether the counts of a circuit's report show a gain.
pub fn has_gained(circuit: &Value) -> bool {
    circuit["after"]["two_qubit"].as_i64() < circuit["before"]["two_qubit"].as_i64()
}
