//! The simulation keeps within the limits of its process.

use std::process::Command;

/// One run alone can need 350 files, and these eight at once need 575. Under this limit they must take turns.
#[test]
fn seeds_pass_under_a_low_limit_on_open_files() {
    let mut command = Command::new("prlimit");
    command.args(["--nofile=500", env!("CARGO_BIN_EXE_simulate_cluster")]);
    let output = command.args(["--first", "100", "--seeds", "8"]).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");
}
