//! Runs with a deadline, on a machine that may have no processor time to spare.

use std::process::{Command, Output};

use crate::harness::{Desk, assert_success};

impl Desk {
    /// Runs the `optimize` of `command` into `out` for so many `seconds`, ahead of the other tests
    /// in the queue for cores. For a user who may not ask for that, `nice` only says so.
    pub fn run_fed(&self, command: &Command, seconds: u64) -> Output {
        let variables = command
            .get_envs()
            .filter_map(|(name, value)| Some((name, value?)));
        Command::new("nice")
            .args(["-n", "-20"])
            .arg(command.get_program())
            .args(command.get_args())
            .args(["--out=out", &format!("--time={seconds}s")])
            .envs(variables)
            .current_dir(self.path(""))
            .output()
            .unwrap()
    }

    /// Likewise, for a `line` that must succeed.
    #[track_caller]
    pub fn succeed_fed(&self, line: &str, seconds: u64) {
        assert_success(line, &self.run_fed(&self.command(line), seconds));
    }
}
