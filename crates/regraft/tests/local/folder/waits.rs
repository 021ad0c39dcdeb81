use std::fs::File;
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Output, Stdio};
use std::time::{Duration, Instant};

use nix::sys::signal::{SIGHUP, SigHandler, kill, signal};
use nix::unistd::Pid;

use super::{desk, names};
use crate::harness::{Desk, HEADER, stderr};

pub fn start(desk: &Desk, line: &str) -> Child {
    let mut command = desk.command(line);
    let command = command.stdout(Stdio::null()).stderr(Stdio::piped());
    command.spawn().unwrap()
}

/// Fails if `run` hangs.
pub fn end_of(mut run: Child) -> Output {
    let patience = Instant::now() + Duration::from_secs(60);
    while run.try_wait().unwrap().is_none() {
        if Instant::now() > patience {
            run.kill().unwrap();
            panic!("it hangs: {}", stderr(&run.wait_with_output().unwrap()));
        }
        std::thread::sleep(Duration::from_millis(20));
    }
    run.wait_with_output().unwrap()
}

/// Makes a file that nobody writes.
pub fn stall(desk: &Desk, name: &str) {
    let made = Command::new("mkfifo").arg(desk.path(name)).status();
    assert!(made.unwrap().success());
}

/// Terminates `run` once it is reading the pipe `name`.
pub fn terminate_at(desk: &Desk, name: &str, run: Child) -> Output {
    let _silent = File::options().write(true).open(desk.path(name)).unwrap();
    terminate(run)
}

pub fn terminate(run: Child) -> Output {
    let sent = Command::new("kill").arg(run.id().to_string()).status();
    assert!(sent.unwrap().success());
    end_of(run)
}

#[test]
fn a_lock_on_the_output_folder_holds_nothing_up() {
    let desk = desk();
    std::fs::create_dir(desk.path("out")).unwrap();
    let folder = File::open(desk.path("out")).unwrap();
    folder.lock().unwrap();
    let run = start(&desk, "optimize in --out out --tries 1");
    assert!(end_of(run).status.success());
}

#[test]
fn a_stalled_library_or_map_ends_with_the_time_or_a_signal() {
    for option in ["--rules", "--coupling"] {
        let (desk, line) = (desk(), format!("optimize in --out out {option} pipe"));
        stall(&desk, "pipe");
        let late = end_of(start(&desk, &format!("{line} --time 1s")));
        assert!(late.status.code() == Some(2) && stderr(&late).contains("--time ran out"));
        let stopped = terminate_at(&desk, "pipe", start(&desk, &line));
        assert_eq!(stopped.status.code(), Some(130));
    }
}

#[test]
fn a_signal_ends_the_wait_for_a_stalled_input_and_the_others_are_written() {
    for limit in ["--tries 1", "--time 1h"] {
        let desk = desk();
        stall(&desk, "in/b.qasm");
        let run = start(&desk, &format!("optimize in --out out --threads 2 {limit}"));
        let stopped = terminate_at(&desk, "in/b.qasm", run);
        assert_eq!(stopped.status.code(), Some(130));
        assert!(stderr(&stopped).contains("b.qasm: the job was interrupted before it was read"));
        desk.succeed("verify in/a.qasm out/a.qasm out/a.proof");
        assert_eq!(names(&desk, "out").len(), 4);
    }
}

#[test]
fn a_stalled_input_fails_when_the_time_is_up_and_the_others_are_written() {
    let desk = desk();
    stall(&desk, "in/b.qasm");
    let late = end_of(start(&desk, "optimize in --out out --threads 2 --time 5s"));
    assert_eq!(late.status.code(), Some(1));
    let error = &desk.report("out")["failures"][0]["error"];
    assert_eq!(error, "b.qasm: --time ran out before it was read");
    desk.succeed("verify in/a.qasm out/a.qasm out/a.proof");
}

#[test]
fn stalled_inputs_do_not_keep_a_later_one_unread() {
    for limit in ["--time 1h", "--tries 1"] {
        let desk = desk();
        let pipes = ["in/b.qasm", "in/c.qasm", "in/d.qasm"];
        pipes.iter().for_each(|name| stall(&desk, name));
        let run = start(&desk, &format!("optimize in --out out --threads 1 {limit}"));
        let paths = pipes.map(|name| desk.path(name));
        let last_first = move || {
            paths
                .iter()
                .rev()
                .try_for_each(|it| std::fs::write(it, HEADER))
        };
        std::thread::spawn(last_first);
        assert!(end_of(run).status.success());
        assert_eq!(desk.report("out")["circuits"].as_array().unwrap().len(), 4);
    }
}

#[test]
fn a_hangup_ends_the_job_as_a_signal_does_unless_it_is_ignored() {
    for (handler, code) in [(SigHandler::SigDfl, 130), (SigHandler::SigIgn, 0)] {
        let desk = desk();
        stall(&desk, "in/b.qasm");
        let mut command = desk.command("optimize in --out out --threads 2 --tries 1");
        // SAFETY: `signal` may be called between `fork` and `exec`.
        unsafe { command.pre_exec(move || Ok(signal(SIGHUP, handler).map(drop)?)) };
        let run = command.stdout(Stdio::null()).spawn().unwrap();
        let pipe = File::options().write(true).open(desk.path("in/b.qasm"));
        let mut pipe = Some(pipe.unwrap());
        kill(Pid::from_raw(run.id() as i32), SIGHUP).unwrap();
        if let Some(mut pipe) = pipe.take_if(|_| code == 0) {
            pipe.write_all(HEADER.as_bytes()).unwrap();
        }
        assert_eq!(end_of(run).status.code(), Some(code));
        desk.succeed("verify in/a.qasm out/a.qasm out/a.proof");
    }
}

#[test]
fn a_signal_ends_a_fetch_with_its_code_and_the_cause() {
    let (desk, node) = (Desk::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    desk.write("hosts", &format!("{}\n", node.local_addr().unwrap()));
    desk.succeed("cluster init --hosts hosts --dir c --allow-few-hosts");
    let line = "fetch job --cluster c/cluster.toml --out out --timeout 1h";
    let run = start(&desk, line);
    let _silent = node.accept().unwrap();
    let stopped = terminate(run);
    assert_eq!(stopped.status.code(), Some(130));
    assert!(stderr(&stopped).contains("interrupted before the job was found"));
}

#[test]
fn a_sum_of_many_parameters_is_not_built_up_term_by_term_when_it_is_spelt() {
    let (desk, gates) = (Desk::new(), 500);
    let each = |line: fn(u32) -> String| String::from_iter((0..gates).map(line));
    let inputs = each(|n| format!("input float a{n};\n"));
    let body = each(|n| format!("rz(a{n}) q[0];\ncx q[0],q[1];\n"));
    let header = HEADER.replace("2.0", "3.0").replace("qelib1", "stdgates");
    desk.write("a.qasm", &format!("{header}{inputs}{body}"));
    desk.succeed("optimize a.qasm --out out --tries 1 --rules rz-sx-x-cz");
    desk.succeed("verify a.qasm out/a.qasm out/a.proof --rules rz-sx-x-cz");
    let result = desk.read("out/a.qasm");
    let terms = result.lines().map(|line| line.matches('a').count());
    assert!((10..100).contains(&terms.max().unwrap()));
}

#[test]
fn a_starved_start_does_not_give_up_a_built_in_library() {
    use nix::sys::signal::{Signal, kill};

    let desk = Desk::new();
    desk.write("a.qasm", &format!("{HEADER}h q[0];"));
    let line = "optimize a.qasm --out out --time 0s --rules rz-sx-x-cz";
    let mut child = desk.command(line).spawn().unwrap();
    let process = nix::unistd::Pid::from_raw(child.id() as i32);
    // A fiftieth of a core, for longer than loading a file may take.
    for _ in 0..12 {
        kill(process, Signal::SIGSTOP).unwrap();
        std::thread::sleep(Duration::from_millis(250));
        kill(process, Signal::SIGCONT).unwrap();
        std::thread::sleep(Duration::from_millis(5));
    }
    assert!(child.wait().unwrap().success());
}
