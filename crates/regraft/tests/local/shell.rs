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

#[test]
fn a_command_that_dies_in_its_write_leaves_no_part_of_a_library_or_circuit() {
    let desk = Desk::new();
    desk.write("old", "mine");
    for line in [
        "rules complete h-x-rz-cx --out made",
        "generate --gates 5000 --out made",
        "generate --gates 5000 --out old --force",
    ] {
        let mut command = Command::new("prlimit");
        command.args(["--fsize=4096", "--core=0", env!("CARGO_BIN_EXE_regraft")]);
        command.args(line.split(' ')).current_dir(desk.path(""));
        assert_eq!(command.output().unwrap().status.code(), None, "{line}");
        assert!(
            !desk.path("made").exists() && desk.read("old") == "mine",
            "{line}"
        );
    }
    desk.succeed("generate --gates 50 --out made");
    assert_eq!(
        desk.path("").read_dir().unwrap().count(),
        2,
        "hidden files are left"
    );
}

#[test]
fn generate_writes_through_a_link_and_into_a_pipe() {
    let desk = Desk::new();
    desk.write("old", "mine");
    std::os::unix::fs::symlink("old", desk.path("link")).unwrap();
    desk.succeed("generate --gates 500 --out link --force");
    let piped = desk.run("generate --gates 500 --out /proc/self/fd/1 --force");
    assert!(piped.stdout.starts_with(desk.read("old").as_bytes()));
}

#[test]
fn generate_writes_into_the_file_that_its_caller_has_open() {
    let desk = Desk::new();
    let named = tempfile::NamedTempFile::new_in(desk.path("")).unwrap();
    let unnamed = tempfile::tempfile_in(desk.path("")).unwrap();
    for file in [named.as_file(), &unnamed] {
        let mut command = desk.command("generate --gates 500 --out /proc/self/fd/0 --force");
        let run = command.stdin(file.try_clone().unwrap()).output().unwrap();
        assert!(run.status.success());
        assert!(
            std::io::read_to_string(file)
                .unwrap()
                .starts_with("OPENQASM")
        );
        assert_eq!(desk.path("").read_dir().unwrap().count(), 1);
    }
}
