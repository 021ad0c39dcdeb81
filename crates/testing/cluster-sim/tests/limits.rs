//! The simulation keeps within the limits of its process.

use std::process::Command;

#[test]
fn seeds_pass_under_a_low_limit_on_open_files() {
    let mut command = Command::new("prlimit");
    command.args(["--nofile=250", env!("CARGO_BIN_EXE_simulate_cluster")]);
    let output = command.args(["--first", "100", "--seeds", "8"]).output();
    assert!(output.as_ref().unwrap().status.success(), "{output:?}");
}
