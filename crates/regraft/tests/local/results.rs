//! What is in the output folder after a rerun, a kill or a crash.

use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::process::{Command, Output, Stdio};
use std::time::{Duration, Instant};

use crate::harness::{Desk, HEADER, stderr};

const VERIFY: &str = "verify in/a.qasm out/a.qasm out/a.proof";
const LONG: &str = "optimize in --out out --tries 200000 --coupling all";
const UNSEARCHED: &str = "optimize in --out out --tries 0 --coupling all";
/// Too short to find anything.
const SHORT: &str = "optimize in --out out --time 0s --coupling all";

fn desk() -> Desk {
    let desk = Desk::new();
    let body = "cx q[0],q[1];\ncx q[1],q[2];\ncx q[0],q[1];\ncx q[1],q[2];\n";
    desk.write("in/a.qasm", &format!("{HEADER}{body}"));
    desk
}

/// A desk with a result that can be bettered. With a deadline, a stall of the machine could fail this run.
fn desk_with_a_dear_result() -> Desk {
    let desk = desk();
    desk.succeed(UNSEARCHED);
    assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 4);
    desk
}

fn pair(desk: &Desk) -> [Vec<u8>; 2] {
    ["out/a.qasm", "out/a.proof"].map(|name| fs::read(desk.path(name)).unwrap())
}

/// Runs `line` under `strace` with `options`. Returns whether it ran to its end.
fn traced(desk: &Desk, options: &str, line: &str) -> bool {
    let mut command = Command::new("strace");
    command.current_dir(desk.path("")).args(options.split(' '));
    command.arg(env!("CARGO_BIN_EXE_regraft"));
    let output = command.args(line.split(' ')).output();
    let output = output.expect("these tests need strace");
    println!("{options} {line}: {}\n{}", output.status, stderr(&output));
    output.status.success()
}

#[test]
fn no_result_is_named_without_its_lock() {
    let desk = desk();
    assert!(traced(&desk, "-f -o trace -y -e trace=flock", UNSEARCHED));
    assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 4);
    let (before, trace) = (pair(&desk), fs::read_to_string(desk.path("trace")).unwrap());
    let mut words = trace.split(['<', '>']);
    let lock = words.find(|it| it.contains(".regraft-lock-")).unwrap();
    // First no lock works, and then all but the result's own.
    for only in [String::new(), format!(" -P {lock}")] {
        for error in ["EBADF", "ENOLCK", "ENOSYS"] {
            let options = format!("-f -o trace -e inject=flock:error={error}{only}");
            assert!(!traced(&desk, &options, LONG), "{options}");
            assert!(pair(&desk) == before, "{options}");
        }
    }
}

#[test]
fn a_kill_before_any_rename_leaves_a_pair_that_verifies_again_and_again() {
    let desk = desk_with_a_dear_result();
    // Each run starts from what the kill before it left.
    for nth in [1, 2, 2, 3, 2] {
        let kill = format!("-f -o trace -e inject=/^rename:signal=KILL:when={nth}");
        assert!(!traced(&desk, &kill, &format!("{LONG} --threads 1")));
        desk.succeed(VERIFY);
    }
    desk.succeed("explain in/a.qasm out/a.proof");
    desk.write("wrong.qasm", &format!("{HEADER}cx q[0],q[1];\n"));
    let wrong = desk.run("verify in/a.qasm wrong.qasm out/a.proof");
    assert_eq!(wrong.status.code(), Some(1));
    desk.succeed(LONG);
    assert!(pair(&desk)[1].starts_with(b"regraft proof\n"));
}

#[test]
fn each_file_is_synced_before_it_is_named_and_each_name_before_the_next() {
    let desk = desk_with_a_dear_result();
    assert!(traced(&desk, "-f -y -o trace -e /^rename,fsync", LONG));
    let (mut synced, mut is_settled, mut renames) = (String::new(), true, 0);
    for line in desk.read("trace").lines() {
        if line.contains(" rename") {
            let part = line.split('"').nth(1).unwrap().rsplit('/').next().unwrap();
            assert!(is_settled && synced.contains(part), "{line}");
            (is_settled, renames) = (false, renames + 1);
        } else if line.contains(" fsync") {
            is_settled |= line.contains("/out>");
            synced += line;
        }
    }
    assert!(is_settled && renames == 5);
}

#[test]
fn a_stalled_disk_does_not_keep_a_circuit_from_being_searched() {
    let desk = desk();
    fs::create_dir(desk.path("out")).unwrap();
    let stall = "-f --seccomp-bpf -o trace -e fsync -e inject=fsync:delay_exit=2s:when=1..3";
    assert!(traced(&desk, stall, &SHORT.replace("0s", "6s")));
    assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 1);
}

/// Runs `line` with each sync delayed by a minute. `strace` would outlast the process.
fn with_stalled_syncs(desk: &Desk, line: &str) -> Output {
    desk.write(
        "stall.c",
        "#include <unistd.h>\nint fsync(int file) { return sleep(60); }\n",
    );
    let mut compile = Command::new("cc");
    compile.args(["-shared", "-fPIC", "-o", "stall.so", "stall.c"]);
    assert!(
        compile
            .current_dir(desk.path(""))
            .status()
            .unwrap()
            .success()
    );
    let mut command = desk.command(line);
    command
        .env("LD_PRELOAD", desk.path("stall.so"))
        .output()
        .unwrap()
}

#[test]
fn a_disk_that_stays_stalled_is_not_waited_for_and_the_old_pair_stays() {
    let desk = desk_with_a_dear_result();
    let (old, began) = (pair(&desk), Instant::now());
    let output = with_stalled_syncs(&desk, &SHORT.replace("0s", "3s"));
    assert!(began.elapsed() < Duration::from_secs(60));
    assert_eq!(output.status.code(), Some(1), "{}", stderr(&output));
    let error = desk.report("out")["failures"][0]["error"].to_string();
    assert!(error.contains("--time ran out"), "{error}");
    assert!(pair(&desk) == old && desk.path("out").read_dir().unwrap().count() == 4);
}

#[test]
fn a_cheaper_result_is_kept_only_while_it_is_one_for_this_input_and_coupling() {
    let desk = desk();
    let kept = || desk.report("out")["circuits"][0]["kept"] == true;
    let left = || desk.report("out")["totals"]["two_qubit_after"].clone();
    desk.succeed(LONG);
    let good = pair(&desk);
    assert!(stderr(&desk.run(SHORT)).contains("kept the earlier a.qasm"));
    assert!(kept() && pair(&desk) == good && left() == 1);
    for replacing in ["all --force", "input"] {
        desk.succeed(LONG);
        desk.succeed(&SHORT.replace("all", replacing));
        assert!(!kept() && left() == 4);
    }
    desk.succeed(LONG);
    desk.write("in/a.qasm", &(desk.read("in/a.qasm") + "h q[3];\n"));
    desk.succeed(SHORT);
    desk.succeed(VERIFY);
}

#[test]
fn an_edited_result_is_neither_kept_nor_lost() {
    let desk = desk();
    desk.succeed(LONG);
    desk.write("out/a.qasm", HEADER);
    desk.succeed(SHORT);
    desk.succeed(VERIFY);
    assert_eq!(desk.read("out/a.qasm.unproved-1"), HEADER);
}

#[test]
fn a_circuit_beside_the_proof_of_another_input_is_not_lost() {
    let desk = desk();
    desk.succeed(LONG);
    let own = format!("{HEADER}x q[2];\n");
    desk.write("out/a.qasm", &own);
    fs::set_permissions(desk.path("out/a.qasm"), Permissions::from_mode(0o640)).unwrap();
    desk.write("in/a.qasm", &(desk.read("in/a.qasm") + "h q[3];\n"));
    desk.succeed(SHORT);
    desk.succeed(VERIFY);
    let copy = "out/a.qasm.unproved-1";
    assert_eq!(desk.read(copy), own);
    let mode = fs::metadata(desk.path(copy)).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o640);
}

#[test]
fn the_untouched_result_of_another_input_is_replaced_without_a_copy() {
    let desk = desk();
    desk.succeed(LONG);
    desk.write("in/a.qasm", &(desk.read("in/a.qasm") + "h q[3];\n"));
    desk.succeed(SHORT);
    desk.succeed(VERIFY);
    assert!(!desk.path("out/a.qasm.unproved-1").exists());
}

#[test]
fn a_file_that_is_no_result_is_replaced_only_by_force() {
    let names = ["a.qasm", "a.proof", "report.json", "report.html"];
    for (name, code) in names.into_iter().zip([1, 1, 2, 2]) {
        let (desk, name) = (desk(), format!("out/{name}"));
        desk.write(&name, HEADER);
        let output = desk.run(LONG);
        assert_eq!(output.status.code(), Some(code));
        assert!(stderr(&output).contains(&format!("{name} is not a result")));
        assert_eq!(desk.read(&name), HEADER);
        desk.succeed(&format!("{LONG} --force"));
        desk.succeed(VERIFY);
    }
}

#[test]
fn modes_are_kept() {
    let desk = desk_with_a_dear_result();
    let names = ["out/a.qasm", "out/a.proof", "out/report.json"].map(|name| desk.path(name));
    let modes = [0o600, 0o440, 0o666];
    for (name, mode) in names.iter().zip(modes) {
        fs::set_permissions(name, Permissions::from_mode(mode)).unwrap();
    }
    desk.succeed(LONG);
    let mode = |name| fs::metadata(name).unwrap().permissions().mode() & 0o777;
    assert_eq!(names.map(mode), modes);
}

#[test]
fn a_killed_run_leaves_its_best_so_far() {
    for limit in ["--time 5m", "--tries 1000000M"] {
        let desk = Desk::new();
        fs::create_dir(desk.path("in")).unwrap();
        desk.succeed("generate --gates 5000 --qubits 20 --out in/a.qasm");
        let mut command = desk.command(&format!("optimize in --out out --threads 1 {limit}"));
        let mut run = command.stderr(Stdio::null()).spawn().unwrap();
        let patience = Instant::now() + Duration::from_secs(60);
        while !desk.path("out/a.qasm").exists() && Instant::now() < patience {
            std::thread::sleep(Duration::from_millis(20));
        }
        let was_running = run.try_wait().unwrap().is_none();
        run.kill().and_then(|()| run.wait()).unwrap();
        let verdict = desk.run(&format!("{VERIFY} --json")).stdout;
        let verdict: serde_json::Value = serde_json::from_slice(&verdict).unwrap();
        let cost = |side: &str| verdict[side]["two_qubit"].as_i64().unwrap();
        assert!(was_running && cost("after") < cost("before"));
    }
}

#[test]
fn many_results_are_written_with_few_open_files() {
    let desk = desk();
    (0..100).for_each(|n| desk.write(&format!("in/{n}.qasm"), &desk.read("in/a.qasm")));
    for _then_over_the_first in 0..2 {
        let mut command = Command::new("prlimit");
        command.args(["--nofile=28", env!("CARGO_BIN_EXE_regraft")]);
        command.args("optimize in --out out --time 2s --threads 4".split(' '));
        let output = command.current_dir(desk.path("")).output().unwrap();
        assert!(output.status.success(), "{}", stderr(&output));
    }
}

/// Release b029919 wrote the pair, and merged two rotations into a T gate.
#[test]
fn a_cheaper_result_with_more_t_gates_than_its_input_is_set_aside() {
    let desk = Desk::new();
    let earlier = include_str!("merged/output.qasm");
    desk.write("in/a.qasm", include_str!("merged/input.qasm"));
    desk.write("out/a.qasm", earlier);
    fs::write(
        desk.path("out/a.proof"),
        include_bytes!("merged/output.proof"),
    )
    .unwrap();
    desk.succeed(VERIFY);
    let run = desk.run("optimize in --out out --tries 1k --json --rules h-x-rz-cx");
    let report: serde_json::Value = serde_json::from_slice(&run.stdout).unwrap();
    assert_eq!(report["circuits"][0]["after"]["t"], 0);
    assert!(run.status.success() && stderr(&run).contains("more T gates"));
    assert_eq!(desk.read("out/a.qasm.unproved-1"), earlier);
    desk.succeed(VERIFY);
}
