//! The program among other tools: completions, pipes and counts.

use std::process::Command;

use crate::harness::{Desk, HEADER, stderr};

#[test]
fn completions_know_the_options() {
    for shell in ["bash", "zsh", "fish"] {
        let output = Desk::new().run(&format!("completions {shell}"));
        let script = String::from_utf8(output.stdout).unwrap();
        assert!(
            output.status.success() && script.contains("coupling"),
            "{shell}"
        );
    }
}

#[test]
fn a_reader_that_has_gone_ends_a_command_quietly_and_costs_no_result() {
    let desk = Desk::new();
    desk.write("a.qasm", &format!("{HEADER}h q[0]; h q[0];"));
    for line in [
        "completions zsh",
        "optimize a.qasm --out out --tries 10k --json",
        "verify a.qasm out/a.qasm out/a.proof",
        "explain a.qasm out/a.proof",
    ] {
        let (reader, writer) = std::io::pipe().unwrap();
        drop(reader);
        let output = desk.command(line).stdout(writer).output().unwrap();
        assert_eq!(output.status.code(), Some(141), "{line}");
        assert!(!stderr(&output).contains("error"), "{line}");
    }
    desk.succeed("verify a.qasm out/a.qasm out/a.proof");
}

#[test]
fn a_library_or_circuit_that_cannot_be_written_whole_leaves_no_file() {
    for line in ["rules complete h-x-rz-cx", "generate --gates 5000"] {
        let (desk, line) = (Desk::new(), format!("{line} --out made"));
        let output = Command::new("sh")
            .args(["-c", "trap '' XFSZ && ulimit -f 4 && exec \"$@\"", "sh"])
            .arg(env!("CARGO_BIN_EXE_regraft"))
            .args(line.split(' '))
            .current_dir(desk.path(""))
            .output()
            .unwrap();
        assert_eq!(output.status.code(), Some(2), "{line}");
        assert!(stderr(&output).contains("cannot write made"), "{line}");
        assert!(!desk.path("made").exists(), "{line}");
        desk.succeed(&line);
    }
}
