//! Folders that cannot be listed, and a night that cannot start.

use std::fs::{self, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, symlink};
use std::process::{Command, Output};

use crate::harness::{Desk, HEADER, stderr};

const PROGRAM: &str = env!("CARGO_BIN_EXE_regraft");

/// Runs `line` while nobody may open `folder`, not even root.
fn run_without(desk: &Desk, folder: &str, line: &str) -> Output {
    run_with_mode(desk, (folder, 0), line)
}

fn run_with_mode(desk: &Desk, (folder, mode): (&str, u32), line: &str) -> Output {
    let set_mode = |mode| fs::set_permissions(desk.path(folder), Permissions::from_mode(mode));
    let mut command = desk.command(line);
    if desk.path(folder).metadata().unwrap().uid() == 0 {
        command = Command::new("setpriv");
        command.args(["--bounding-set", "-dac_override,-dac_read_search", PROGRAM]);
        command.args(line.split(' ')).current_dir(desk.path(""));
    }
    set_mode(mode).unwrap();
    let output = command.output().unwrap();
    set_mode(0o755).unwrap();
    output
}

#[test]
fn a_subfolder_of_inputs_that_cannot_be_listed_fails_and_holds_up_no_other() {
    let desk = Desk::new();
    for name in ["in/a.qasm", "in/team/b.qasm"] {
        desk.write(name, &format!("{HEADER}cx q[0],q[1]; cx q[0],q[1];"));
    }
    let made = run_without(&desk, "in/team", "optimize in --out out --tries 1k");
    assert_eq!(made.status.code(), Some(1), "{}", stderr(&made));
    let report = desk.report("out");
    assert_eq!(report["failures"][0]["name"], "team/*.qasm");
    assert_eq!(report["circuits"][0]["name"], "a.qasm");
    let checked = run_without(&desk, "in/team", "verify in out");
    assert_eq!(checked.status.code(), Some(2), "{}", stderr(&checked));
}

#[test]
fn so_does_one_behind_a_closed_folder() {
    for (file, closed) in [
        ("in/team/deep/b.qasm", ("in/team", 0o644)),
        ("far/team/b.qasm", ("far", 0)),
    ] {
        let desk = Desk::new();
        for name in ["in/a.qasm", file] {
            desk.write(name, &format!("{HEADER}cx q[0],q[1]; cx q[0],q[1];"));
        }
        for (target, link) in [
            ("../far/team", "team"),
            ("gone", "log.txt"),
            ("ring", "ring"),
        ] {
            let _the_folder_may_be_there = symlink(target, desk.path("in").join(link));
        }
        let made = run_with_mode(&desk, closed, "optimize in --out out --tries 1k");
        assert_eq!(made.status.code(), Some(1), "{}", stderr(&made));
        assert!(
            stderr(&made).contains("Permission denied"),
            "{}",
            stderr(&made)
        );
        let report = desk.report("out");
        assert_eq!(report["failures"].as_array().unwrap().len(), 1);
        assert_eq!(report["failures"][0]["name"], "team/*.qasm");
        assert_eq!(report["circuits"][0]["name"], "a.qasm");
        let checked = run_with_mode(&desk, closed, "verify in out");
        assert_eq!(checked.status.code(), Some(2), "{}", stderr(&checked));
    }
}

#[test]
fn so_does_a_link_to_nothing_that_may_have_been_one() {
    let desk = Desk::new();
    desk.write("in/a.qasm", &format!("{HEADER}cx q[0],q[1]; cx q[0],q[1];"));
    symlink("../unmounted/notes.txt", desk.path("in/notes.txt")).unwrap();
    let made = desk.run("optimize in --out out --tries 1k");
    assert!(made.status.success() && stderr(&made).contains("notes.txt is a link to nothing"));
    for link in ["in/team", "in/v1.2"] {
        symlink("../unmounted/team", desk.path(link)).unwrap();
    }
    let made = desk.run("optimize in --out out --tries 1k");
    assert_eq!(made.status.code(), Some(1), "{}", stderr(&made));
    let report = desk.report("out");
    assert_eq!(report["failures"][0]["name"], "team/*.qasm");
    assert_eq!(report["failures"][1]["name"], "v1.2/*.qasm");
    assert_eq!(report["circuits"][0]["name"], "a.qasm");
    assert_eq!(desk.run("verify in out").status.code(), Some(2));
}

/// A desk whose first night has gained on `in/sub/a.qasm`, with that result's two-qubit gates.
fn after_monday() -> (Desk, i64) {
    let desk = Desk::new();
    fs::create_dir_all(desk.path("in/sub")).unwrap();
    desk.succeed("generate --gates 1000 --shape non-repeating --out in/sub/a.qasm");
    desk.succeed("optimize in --out mon --tries 100k --threads 1");
    desk.succeed("optimize in --out cold --tries 1 --threads 1");
    let gates = two_qubit(&desk, "mon");
    assert!(gates < two_qubit(&desk, "cold"));
    (desk, gates)
}

fn two_qubit(desk: &Desk, night: &str) -> i64 {
    desk.report(night)["circuits"][0]["after"]["two_qubit"]
        .as_i64()
        .unwrap()
}

#[test]
fn gain_survives_a_night_on_which_its_folder_cannot_be_listed() {
    let (desk, gates) = after_monday();
    for (closed, night) in [("mon", "one"), ("mon/sub", "two")] {
        let line = format!("optimize in --out {night} --from mon --tries 1");
        assert!(run_without(&desk, closed, &line).status.success());
        desk.succeed(&format!(
            "optimize in --out after-{night} --from {night} --tries 1"
        ));
        assert!(
            two_qubit(&desk, &format!("after-{night}")) <= gates,
            "{closed}"
        );
        assert!(
            !desk
                .path(&format!("after-{night}/.regraft-uncarried"))
                .exists()
        );
    }
    // This one has only word of the gain, which cannot be read either.
    assert!(
        run_without(&desk, "one", "optimize in --out three --from one --tries 1")
            .status
            .success()
    );
    desk.succeed("optimize in --out four --from three --tries 1");
    assert!(two_qubit(&desk, "four") <= gates);
}

#[test]
fn gain_survives_a_night_that_cannot_start_its_threads() {
    let (desk, gates) = after_monday();
    let mut command = desk.command("optimize in --out tue --from mon --tries 1");
    let output = command
        .env("RUST_MIN_STACK", (1_u64 << 60).to_string())
        .output();
    assert!(!output.unwrap().status.success());
    desk.succeed("optimize in --out wed --from tue --tries 1");
    assert!(two_qubit(&desk, "wed") <= gates);
}
