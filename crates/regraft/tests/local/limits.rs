//! A process that runs into a limit of the system either does its work or says that it did not.

use std::process::Command;

use crate::harness::{Desk, HEADER, stderr};

#[test]
fn a_run_with_no_time_to_search_says_so() {
    let desk = Desk::new();
    desk.write("a.qasm", &format!("{HEADER}cx q[0],q[1];\n"));
    for (limit, is_warned) in [("--time 0s", true), ("--time 1m", false)] {
        let output = desk.run(&format!("optimize a.qasm --out out {limit}"));
        let said = stderr(&output);
        assert!(output.status.success(), "{said}");
        assert_eq!(said.contains("time ran out before any search"), is_warned);
    }
}

#[test]
#[cfg(target_os = "linux")]
fn threads_that_cannot_start_never_look_like_success() {
    // Large stacks make threads, and nothing else, run out of address space: early or late.
    for stack_mib in [128, 512, 1024] {
        let desk = Desk::new();
        for number in 0..100 {
            let text = format!("{HEADER}cx q[0],q[1];\ncx q[0],q[1];\n");
            desk.write(&format!("in/{number}.qasm"), &text);
        }
        let mut command = Command::new("sh");
        command
            .args(["-c", "ulimit -v 8388608 && exec \"$@\"", "sh"])
            .arg(env!("CARGO_BIN_EXE_regraft"))
            .args("optimize in --threads 2".split(' '))
            .env("RUST_MIN_STACK", (stack_mib << 20).to_string());
        let output = desk.run_fed(&command, 5);
        let said = stderr(&output);
        match output.status.code() {
            Some(0) => assert_eq!(desk.report("out")["totals"]["two_qubit_after"], 0, "{said}"),
            Some(1) => {
                for circuit in desk.report("out")["circuits"].as_array().unwrap() {
                    let named = format!("error: {}", circuit["name"].as_str().unwrap());
                    let is_searched = circuit["after"]["two_qubit"] == 0;
                    assert!(is_searched || said.contains(&named), "{circuit}");
                }
                assert!(said.contains("thread"), "{said}");
            }
            _ => assert!(said.contains("thread") || said.contains("memory"), "{said}"),
        }
    }
}

/// Runs `line` with its `nth` thread and all later ones refused. It may fail, but not panic.
#[cfg(target_os = "linux")]
fn run_short_of_threads(desk: &Desk, nth: usize, line: &str) {
    let refusal = format!("-o trace -e inject=/^clone:error=EAGAIN:when={nth}+");
    let mut command = Command::new("strace");
    command.current_dir(desk.path("")).args(refusal.split(' '));
    command.arg(env!("CARGO_BIN_EXE_regraft"));
    let output = command.args(line.split(' ')).output();
    let output = output.expect("this test needs strace");
    let said = format!("{line}, at {nth}: {}", stderr(&output));
    assert!(matches!(output.status.code(), Some(0..=2)), "{said}");
    assert!(!said.contains("panicked"), "{said}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_run_never_panics_whichever_thread_is_the_first_that_cannot_start() {
    for nth in 1..12 {
        let desk = Desk::new();
        desk.write("a.qasm", &format!("{HEADER}cx q[0],q[1];\n"));
        run_short_of_threads(
            &desk,
            nth,
            "optimize a.qasm --out out --threads 1 --time 5s",
        );
    }
}

#[test]
#[cfg(target_os = "linux")]
fn no_other_command_panics_if_no_thread_can_start() {
    let desk = Desk::new();
    desk.write("a.qasm", &format!("{HEADER}cx q[0],q[1]; cx q[0],q[1];\n"));
    desk.succeed("optimize a.qasm --out out --tries 1000");
    for line in [
        "verify a.qasm out/a.qasm out/a.proof",
        "explain a.qasm out/a.proof",
        "generate --gates 1000 --out b.qasm",
        "rules check",
        "store gates a.qasm",
    ] {
        run_short_of_threads(&desk, 1, line);
    }
}

/// Adds `count` circuits of `thousands` thousand gates to the folder `in`, and optimises it.
#[cfg(target_os = "linux")]
fn run_short_of_memory(
    desk: &Desk,
    count: usize,
    thousands: usize,
    gigabytes: u8,
    threads: u8,
) -> std::process::Output {
    let large = format!("OPENQASM 2.0; qreg q[1000]; {}", "h q;".repeat(thousands));
    (0..count).for_each(|number| desk.write(&format!("in/{number}.qasm"), &large));
    let mut command = Command::new("prlimit");
    command.arg(format!("--data={gigabytes}000000000"));
    command.args(["--core=0", env!("CARGO_BIN_EXE_regraft")]);
    command.args(format!("optimize in --out out --time 1h --threads {threads}").split(' '));
    command.current_dir(desk.path("")).output().unwrap()
}

#[test]
#[cfg(target_os = "linux")]
fn circuits_that_would_not_fit_in_memory_fail_and_the_rest_are_written() {
    let desk = Desk::new();
    desk.write(
        "in/small.qasm",
        &format!("{HEADER}cx q[0],q[1]; cx q[0],q[1];\n"),
    );
    let output = run_short_of_memory(&desk, 12, 3000, 2, 2);
    let said = stderr(&output);
    assert_eq!(output.status.code(), Some(1), "{said}");
    assert_eq!(
        said.matches("would not fit in memory").count(),
        12,
        "{said}"
    );
    desk.succeed("verify in/small.qasm out/small.qasm out/small.proof");
}

#[test]
#[cfg(target_os = "linux")]
fn a_batch_that_fits_in_memory_is_taken_whole_on_as_many_threads_as_fit() {
    let output = run_short_of_memory(&Desk::new(), 2, 1000, 3, 32);
    let said = stderr(&output);
    assert!(output.status.success(), "{said}");
    assert!(said.contains("only 4 of 32 threads"), "{said}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_batch_that_is_larger_than_memory_takes_turns() {
    // These files do not show their size.
    let desk = Desk::new();
    let output = run_short_of_memory(&desk, 10, 700, 2, 2);
    assert!(output.status.success(), "{}", stderr(&output));
    let report = desk.report("out");
    assert!((0..10).all(|it| report["circuits"][it]["after"]["gates"] == 0));
}

#[test]
#[cfg(target_os = "linux")]
fn each_turn_of_a_batch_gets_a_share_of_the_time() {
    let desk = Desk::new();
    desk.succeed("generate --gates 1500k --circuits 150 --out in");
    let mut command = Command::new("prlimit");
    command.args([
        "--data=1000000000",
        "--core=0",
        env!("CARGO_BIN_EXE_regraft"),
    ]);
    command.args("optimize in --out out --threads 1 --time 40s".split(' '));
    let output = command.current_dir(desk.path("")).output().unwrap();
    assert!(output.status.success(), "{}", stderr(&output));
    let report = desk.report("out");
    // Circuits are named by size, and there are three turns.
    for mut turn in [0..15, 30..70, 100..150] {
        assert!(turn.any(|it| report["circuits"][it]["diffs"]["chosen"].as_u64() > Some(0)));
    }
    assert!((36.0..=40.0).contains(&report["seconds"].as_f64().unwrap()));
}

#[test]
#[cfg(target_os = "linux")]
fn a_search_that_outgrows_its_memory_ends_early_with_a_result_and_a_report() {
    let desk = Desk::new();
    desk.succeed("generate --gates 300k --out a.qasm");
    for (megabytes, limit) in [
        (260, "--tries 1000M"),
        (320, "--time 1h"),
        (400, "--time 1h"),
    ] {
        let mut command = Command::new("prlimit");
        command.arg(format!("--data={megabytes}000000"));
        command.args(["--core=0", env!("CARGO_BIN_EXE_regraft")]);
        command.args(format!("optimize a.qasm --out out --force --threads 2 {limit}").split(' '));
        let output = command.current_dir(desk.path("")).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{}", stderr(&output));
        let fault = desk.report("out")["circuits"][0]["fault"].to_string();
        assert!(fault.contains("ran short of memory"), "{fault}");
        desk.succeed("verify a.qasm out/a.qasm out/a.proof");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn inputs_that_are_too_large_to_be_read_fail_and_the_rest_are_written() {
    let desk = Desk::new();
    let head = "OPENQASM 2.0; qreg q[1000];";
    let nested = (1..=21).map(|it| format!("gate g{it} a {{ g{0} a; g{0} a; }}", it - 1));
    let nested = String::from_iter(nested);
    for (name, body) in [
        ("broadcast", "h q;".repeat(45_000)),
        ("kept", "reset q;".repeat(20_000)),
        (
            "calls",
            format!("gate g0 a {{ h a; }} {nested} {}", "g21 q[0];".repeat(20)),
        ),
    ] {
        desk.write(&format!("in/{name}.qasm"), &format!("{head} {body}"));
    }
    let sparse = std::fs::File::create(desk.path("in/long.qasm")).unwrap();
    sparse.set_len(2 << 30).unwrap();
    let small = format!("{HEADER}cx q[0],q[1]; cx q[0],q[1];\n");
    desk.write("in/small.qasm", &small);
    for limit in ["--time 1h", "--tries 1000"] {
        let mut command = Command::new("prlimit");
        command.args([
            "--data=800000000",
            "--core=0",
            env!("CARGO_BIN_EXE_regraft"),
        ]);
        command.args(format!("optimize in --out out --force --threads 2 {limit}").split(' '));
        let output = command.current_dir(desk.path("")).output().unwrap();
        let said = stderr(&output);
        assert_eq!(output.status.code(), Some(1), "{said}");
        assert_eq!(said.matches("would not fit in memory").count(), 4, "{said}");
        desk.succeed("verify in/small.qasm out/small.qasm out/small.proof");
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_lone_input_that_is_far_too_large_for_its_memory_gets_a_result_or_an_error() {
    let desk = Desk::new();
    desk.succeed("generate --gates 300k --out a.qasm");
    let run = |(megabytes, limit): (u32, &str), out: usize| {
        let mut command = Command::new("prlimit");
        command.arg(format!("--data={megabytes}000000"));
        command.args(["--core=0", env!("CARGO_BIN_EXE_regraft")]);
        command.args(format!("optimize a.qasm --out {out} --threads 1 {limit}").split(' '));
        command.env("RUST_BACKTRACE", "0");
        let output = command.current_dir(desk.path("")).output().unwrap();
        let said = stderr(&output);
        assert!(matches!(output.status.code(), Some(1 | 2)), "{said}");
        if megabytes >= 230 {
            assert!(said.contains("ran short of memory"), "{said}");
            desk.succeed(&format!("verify a.qasm {out}/a.qasm {out}/a.proof"));
        } else {
            let says_why = said.contains(" memory") || said.contains("cannot start");
            assert!(says_why, "{said}");
        }
    };
    let timed = [80, 120, 150, 180, 230, 240].map(|it| (it, "--time 1m"));
    let cases = timed.into_iter().chain([(150, "--tries 1000M")]);
    std::thread::scope(|scope| {
        for (out, case) in cases.enumerate() {
            scope.spawn(move || run(case, out));
        }
    });
}

#[test]
#[cfg(target_os = "linux")]
fn a_batch_on_tries_outlives_an_input_that_can_be_read_and_not_searched() {
    let desk = Desk::new();
    let small = format!("{HEADER}cx q[0],q[1]; cx q[0],q[1];\n");
    desk.write("in/small.qasm", &small);
    desk.succeed("generate --gates 2M --out in/large.qasm");
    let mut command = Command::new("prlimit");
    command.arg("--data=400000000");
    command.args(["--core=0", env!("CARGO_BIN_EXE_regraft")]);
    command.args("optimize in --out out --threads 1 --tries 1000".split(' '));
    let output = command.current_dir(desk.path("")).output().unwrap();
    assert_eq!(output.status.code(), Some(1), "{}", stderr(&output));
    let report = desk.report("out");
    let small = report["circuits"].as_array().unwrap().last().unwrap();
    assert_eq!(small["after"]["two_qubit"], 0, "{report}");
    desk.succeed("verify in/small.qasm out/small.qasm out/small.proof");
}

#[test]
#[cfg(target_os = "linux")]
fn a_file_that_nearly_fills_the_memory_does_not_end_the_search_of_its_batch() {
    let desk = Desk::new();
    desk.succeed("generate --gates 150k --circuits 6 --out in");
    desk.write("in/large.qasm", &format!("{HEADER}//"));
    let large = std::fs::File::options()
        .write(true)
        .open(desk.path("in/large.qasm"));
    large.unwrap().set_len(620_000_000).unwrap();
    let mut command = Command::new("prlimit");
    command.args([
        "--data=900000000",
        "--core=0",
        env!("CARGO_BIN_EXE_regraft"),
    ]);
    command.args("optimize in --out out --threads 1 --time 20s".split(' '));
    let said = stderr(&command.current_dir(desk.path("")).output().unwrap());
    assert!(!said.contains("ran short of memory"), "{said}");
    assert!(desk.report("out")["circuits"].as_array().unwrap().len() >= 6);
}

#[test]
#[cfg(target_os = "linux")]
fn large_inputs_are_read_in_turns_on_a_budget_of_tries() {
    let desk = Desk::new();
    let pairs = |count: usize| HEADER.to_owned() + &"cx q[0],q[1];      \n".repeat(2 * count);
    desk.write("large", &pairs(5_000_000));
    desk.write("in/small.qasm", &pairs(1));
    for number in 0..8 {
        std::fs::hard_link(desk.path("large"), desk.path(&format!("in/{number}.qasm"))).unwrap();
    }
    let mut command = Command::new("prlimit");
    command.args([
        "--data=800000000",
        "--core=0",
        env!("CARGO_BIN_EXE_regraft"),
    ]);
    command.args("optimize in --out out --threads 8 --tries 1000".split(' '));
    let output = command.current_dir(desk.path("")).output().unwrap();
    let said = stderr(&output);
    assert_eq!(output.status.code(), Some(1), "{said}");
    assert_eq!(said.matches("would not fit in memory").count(), 8, "{said}");
    assert!(!said.contains("ran short of memory"), "{said}");
    desk.succeed("verify in/small.qasm out/small.qasm out/small.proof");
}

#[test]
#[cfg(target_os = "linux")]
fn a_line_with_no_header_is_read_again_if_it_outgrows_one_threads_part() {
    let desk = Desk::new();
    let line = format!(
        "include \"stdgates.inc\"; qubit[1000] q; {}",
        "h q; ".repeat(500)
    );
    desk.write("in/a.qasm", &line);
    desk.write("in/b.qasm", &format!("{HEADER}cx q[0],q[1];\n"));
    let mut command = Command::new("prlimit");
    command.args([
        "--data=800000000",
        "--core=0",
        env!("CARGO_BIN_EXE_regraft"),
    ]);
    command.args("optimize in --out out --threads 32 --tries 0".split(' '));
    let output = command.current_dir(desk.path("")).output().unwrap();
    assert!(output.status.success(), "{}", stderr(&output));
}

#[test]
#[cfg(target_os = "linux")]
fn short_files_of_many_gates_wait_unread_for_their_turns_on_a_budget_of_tries() {
    let desk = Desk::new();
    let layers = "h q; cx q,r; t r; cx r,q;\n".repeat(250);
    let text =
        format!("OPENQASM 2.0; include \"qelib1.inc\"; qreg q[1000]; qreg r[1000];\n{layers}");
    for number in 0..8 {
        desk.write(&format!("in/{number}.qasm"), &text);
    }
    let mut command = Command::new("prlimit");
    command.args([
        "--data=900000000",
        "--core=0",
        env!("CARGO_BIN_EXE_regraft"),
    ]);
    command.args("optimize in --out out --threads 8 --tries 1000".split(' '));
    let output = command.current_dir(desk.path("")).output().unwrap();
    assert!(output.status.success(), "{}", stderr(&output));
}

/// `optimize` of the folder `in`, with so many megabytes for its data.
#[cfg(target_os = "linux")]
fn optimize_within(desk: &Desk, megabytes: u32, options: &str) -> std::process::Output {
    let mut command = Command::new("prlimit");
    command.args([&format!("--data={megabytes}000000"), "--core=0"]);
    command.args([env!("CARGO_BIN_EXE_regraft"), "optimize", "in", "--out=out"]);
    command.args(options.split(' '));
    command.current_dir(desk.path("")).output().unwrap()
}

#[test]
#[cfg(target_os = "linux")]
fn pipes_are_not_all_read_at_once_on_a_budget_of_tries() {
    let desk = Desk::new();
    std::fs::create_dir(desk.path("in")).unwrap();
    let layers = "h q; cx q,r; t r; cx r,q;\n".repeat(275);
    let text = format!("OPENQASM 2.0; qreg q[1000]; qreg r[1000];\n{layers}");
    for number in 0..16 {
        let (pipe, text) = (desk.path(&format!("in/{number}.qasm")), text.clone());
        assert!(
            Command::new("mkfifo")
                .arg(&pipe)
                .status()
                .unwrap()
                .success()
        );
        std::thread::spawn(move || std::fs::write(pipe, text));
    }
    let output = optimize_within(&desk, 900, "--threads 2 --tries 1000");
    assert!(output.status.success(), "{}", stderr(&output));
}

/// A circuit of so many gates, each with a comment of 1,000 bytes.
#[cfg(target_os = "linux")]
fn commented(gates: usize) -> String {
    HEADER.to_owned() + &format!("cx q[0],q[1]; // {:01000}\n", 0).repeat(gates)
}

#[test]
#[cfg(target_os = "linux")]
fn a_long_file_of_few_gates_is_read_in_a_batch() {
    let desk = Desk::new();
    desk.write("in/long.qasm", &commented(480_000));
    desk.write("in/short.qasm", &commented(1));
    let output = optimize_within(&desk, 900, "--threads 4 --tries 0");
    assert!(output.status.success(), "{}", stderr(&output));
}

#[test]
#[cfg(target_os = "linux")]
fn a_large_file_that_cannot_be_opened_yet_keeps_no_memory_from_the_others() {
    use nix::libc;
    use std::os::fd::AsRawFd;

    let desk = Desk::new();
    desk.write("in/free.qasm", &commented(2_000));
    // Another test's fork could keep open a file that this process has written, and so forbid a lease.
    let mut make = Command::new("truncate");
    make.arg("--size=30M").arg(desk.path("in/leased.qasm"));
    assert!(make.status().unwrap().success());
    let file = std::fs::File::open(desk.path("in/leased.qasm")).unwrap();
    // SAFETY: the file is open, and neither call touches memory. With no owner, no signal is sent.
    unsafe {
        assert_eq!(
            libc::fcntl(file.as_raw_fd(), libc::F_SETLEASE, libc::F_WRLCK),
            0
        );
        assert_eq!(libc::fcntl(file.as_raw_fd(), libc::F_SETOWN, 0), 0);
    }
    let said = stderr(&optimize_within(&desk, 750, "--threads 1 --time 10s"));
    assert!(said.contains("before it was read"), "{said}");
    assert!(desk.path("out/free.proof").exists(), "{said}");
}
