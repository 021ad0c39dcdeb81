use std::fs;
use std::path::PathBuf;
use std::process::{Command, Output};

use serde_json::Value;
use tempfile::TempDir;

pub const HEADER: &str = "OPENQASM 2.0;\ninclude \"qelib1.inc\";\nqreg q[4];\ncreg c[2];\n";

/// A scratch folder in which the program runs.
pub struct Desk(TempDir);

pub fn stderr(output: &Output) -> String {
    String::from_utf8_lossy(&output.stderr).into_owned()
}

#[track_caller]
pub fn assert_success(line: &str, output: &Output) {
    let said = stderr(output);
    assert!(
        output.status.success() && !said.contains("panicked"),
        "{line}: {said}"
    );
}

impl Desk {
    pub fn new() -> Self {
        Self(TempDir::new().unwrap())
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn write(&self, name: &str, text: &str) {
        fs::create_dir_all(self.path(name).parent().unwrap()).unwrap();
        fs::write(self.path(name), text).unwrap();
    }

    pub fn read(&self, name: &str) -> String {
        fs::read_to_string(self.path(name)).unwrap()
    }

    pub fn command(&self, line: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_regraft"));
        command
            .current_dir(self.0.path())
            .args(line.split_whitespace());
        command
    }

    pub fn run(&self, line: &str) -> Output {
        self.command(line).output().unwrap()
    }

    #[track_caller]
    pub fn succeed(&self, line: &str) {
        assert_success(line, &self.run(line));
    }

    pub fn report(&self, out: &str) -> Value {
        serde_json::from_str(&self.read(&format!("{out}/report.json"))).unwrap()
    }

    /// Optimises and verifies one circuit. Returns the statements after the header, and its report.
    #[track_caller]
    pub fn optimize(&self, body: &str) -> (Vec<String>, Value) {
        self.write("in/a.qasm", &format!("{HEADER}{body}\n"));
        self.succeed("optimize in/a.qasm --out out --tries 200000");
        self.succeed("verify in/a.qasm out/a.qasm out/a.proof");
        let text = self.read("out/a.qasm");
        let statements = text
            .split_once("creg c[2];\n")
            .unwrap()
            .1
            .lines()
            .map(str::to_owned);
        (
            statements.collect(),
            self.report("out")["circuits"][0].clone(),
        )
    }
}
