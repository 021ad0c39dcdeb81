//! Readers of standard output and standard error that stay, and take little or nothing.

use std::fs::File;
use std::io::{PipeReader, Read, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::process::{Child, Stdio};
use std::time::{Duration, Instant};

use nix::fcntl::{OFlag, open};
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::pty;
use nix::sys::stat::Mode;

use super::desk;
use super::waits::{end_of, stall, terminate, terminate_at};
use crate::harness::Desk;

/// A pipe with no room left, and its reader.
fn full_pipe() -> (Stdio, PipeReader) {
    let (reader, mut writer) = std::io::pipe().unwrap();
    while poll(
        &mut [PollFd::new(writer.as_fd(), PollFlags::POLLOUT)],
        PollTimeout::ZERO,
    ) != Ok(0)
    {
        writer.write_all(&[b' '; 4096]).unwrap();
    }
    (writer.into(), reader)
}

#[test]
fn unread_errors_hold_up_neither_a_job_nor_its_summary() {
    let (desk, (errors, _reader)) = (desk(), full_pipe());
    desk.write("in/bad.qasm", "nonsense");
    let mut command = desk.command("optimize in --out out --time 1h --threads 2 --json");
    command.env("REGRAFT_LOG", "debug").stderr(errors);
    let ended = end_of(command.stdout(Stdio::piped()).spawn().unwrap());
    assert_eq!(ended.status.code(), Some(1));
    let printed: serde_json::Value = serde_json::from_slice(&ended.stdout).unwrap();
    assert_eq!(printed["totals"]["two_qubit_after"], 0);
}

#[test]
fn unread_errors_do_not_hold_up_a_signal() {
    let (desk, (errors, _reader)) = (desk(), full_pipe());
    stall(&desk, "in/b.qasm");
    let mut command = desk.command("optimize in --out out --time 1h --threads 2");
    let run = command
        .stderr(errors)
        .stdout(Stdio::null())
        .spawn()
        .unwrap();
    assert_eq!(
        terminate_at(&desk, "in/b.qasm", run).status.code(),
        Some(130)
    );
    desk.succeed("verify in/a.qasm out/a.qasm out/a.proof");
}

#[test]
fn an_unread_summary_ends_with_the_time_or_a_signal() {
    for (limit, codes) in [("--time 2s", &[141][..]), ("--tries 1", &[130, 141])] {
        let (desk, (output, _reader)) = (desk(), full_pipe());
        let mut command = desk.command(&format!("optimize in --out out --threads 2 {limit}"));
        let mut run = command.stdout(output).spawn().unwrap();
        while !desk.path("out/report.html").exists() && run.try_wait().unwrap().is_none() {
            std::thread::sleep(Duration::from_millis(20));
        }
        let end = if limit == "--tries 1" {
            terminate
        } else {
            end_of
        };
        assert!(codes.contains(&end(run).status.code().unwrap()), "{limit}");
        desk.succeed("verify in/a.qasm out/a.qasm out/a.proof");
    }
}

#[test]
fn a_summary_waits_for_a_late_reader_while_there_is_time() {
    let (desk, (output, mut reader)) = (desk(), full_pipe());
    let run = (desk
        .command("optimize in --out out --tries 1")
        .stdout(output))
    .spawn();
    std::thread::sleep(Duration::from_secs(4));
    let mut printed = String::new();
    reader.read_to_string(&mut printed).unwrap();
    assert!(end_of(run.unwrap()).status.success() && printed.contains("proofs are in out"));
}

#[test]
fn a_slow_reader_gets_the_whole_summary_after_the_time() {
    let (output, reader) = full_pipe();
    read_slowly(output, reader);
}

#[test]
fn a_slow_reader_on_a_socket_gets_the_whole_summary() {
    let (mut reader, mut writer) = UnixStream::pair().unwrap();
    writer.set_nonblocking(true).unwrap();
    while writer.write(b" ").is_ok() {}
    // Any room admits a whole message, so that the first reads make none for the summary.
    reader.read_exact(&mut [0]).unwrap();
    let _any_part = writer.write(&[b' '; 32 << 10]);
    writer.set_nonblocking(false).unwrap();
    read_slowly(OwnedFd::from(writer).into(), reader);
}

fn read_slowly(output: Stdio, mut reader: impl Read) {
    let desk = desk();
    let run = (desk
        .command("optimize in --out out --threads 2 --time 2s --json")
        .stdout(output))
    .spawn();
    let mut run = run.unwrap();
    // These reads make no room in the pipe.
    let mut reads_left = 100;
    for _ in 0..4000 {
        reader.read_exact(&mut [0]).unwrap();
        std::thread::sleep(Duration::from_millis(60));
        reads_left -= u32::from(desk.path("out/report.html").exists());
        if reads_left == 0 || run.try_wait().unwrap().is_some() {
            break;
        }
    }
    let printed: Result<serde_json::Value, _> = serde_json::from_reader(reader);
    assert!(printed.unwrap()["totals"].is_object());
    assert_ne!(end_of(run).status.code(), Some(141));
}

/// Starts a job with a long summary and a long log, and waits for its report.
fn run_to_the_report(desk: &Desk, output: Stdio, errors: Stdio) -> Child {
    (0..100).for_each(|n| desk.write(&format!("in/{n}.qasm"), &desk.read("in/a.qasm")));
    let mut command = desk.command("optimize in --out out --threads 2 --time 2s --json");
    command.env("REGRAFT_LOG", "debug");
    let mut run = command.stdout(output).stderr(errors).spawn().unwrap();
    while !desk.path("out/report.html").exists() && run.try_wait().unwrap().is_none() {
        std::thread::sleep(Duration::from_millis(20));
    }
    run
}

#[test]
fn a_terminal_that_is_never_read_does_not_pass_for_a_slow_reader() {
    let (desk, terminal) = (desk(), nix::pty::openpty(None, None).unwrap());
    let run = run_to_the_report(&desk, terminal.slave.into(), Stdio::null());
    let done = Instant::now();
    assert_eq!(end_of(run).status.code(), Some(141));
    assert!(done.elapsed() < Duration::from_secs(9));
}

#[test]
fn a_slow_reader_of_the_log_gets_the_errors_but_not_the_rest_after_the_time() {
    let (desk, (errors, mut reader)) = (desk(), full_pipe());
    desk.write("in/bad.qasm", "nonsense");
    let run = run_to_the_report(&desk, Stdio::null(), errors);
    let (mut said, mut piece) = (Vec::new(), [0; 16]);
    // Eight seconds of reads that make no room in the pipe.
    for _ in 0..160 {
        reader.read_exact(&mut piece).unwrap();
        std::thread::sleep(Duration::from_millis(50));
    }
    reader.read_to_end(&mut said).unwrap();
    let said = String::from_utf8_lossy(&said);
    assert!(said.contains("error: "), "{}", said.trim());
    assert!(
        said.matches("DEBUG").count() < 100,
        "the log was waited for"
    );
    assert_eq!(end_of(run).status.code(), Some(1));
}

#[test]
fn a_reader_that_takes_small_pieces_from_a_socket_gets_the_whole_summary() {
    let (desk, (mut reader, writer)) = (desk(), UnixStream::pair().unwrap());
    let run = run_to_the_report(&desk, OwnedFd::from(writer).into(), Stdio::null());
    let mut printed = vec![0; 100 * 70];
    for piece in printed.chunks_mut(70) {
        reader.read_exact(piece).unwrap();
        std::thread::sleep(Duration::from_millis(50));
    }
    reader.read_to_end(&mut printed).unwrap();
    serde_json::from_slice::<serde_json::Value>(&printed).unwrap();
    assert_ne!(end_of(run).status.code(), Some(141));
}

#[test]
fn a_terminal_that_has_hung_up_is_closed_output() {
    let desk = desk();
    for line in ["optimize in --out out --tries 1", "completions bash"] {
        let flags = OFlag::O_RDWR | OFlag::O_NOCTTY | OFlag::O_CLOEXEC;
        let near = pty::posix_openpt(flags).unwrap();
        pty::unlockpt(&near).unwrap();
        let far = open(&*pty::ptsname_r(&near).unwrap(), flags, Mode::empty());
        let mut far = File::from(far.unwrap());
        drop(near);
        // Another test's child holds a copy of the near end until it has started.
        while far.write(b" ").is_ok() {
            std::thread::sleep(Duration::from_millis(20));
        }
        let run = desk.command(line).stdout(far).spawn().unwrap();
        assert_eq!(end_of(run).status.code(), Some(141), "{line}");
    }
}

#[test]
fn a_reader_that_does_not_block_gets_all_of_the_output() {
    let desk = desk();
    (0..200).for_each(|n| desk.write(&format!("in/{n}.qasm"), &desk.read("in/a.qasm")));
    for line in [
        "optimize in --out out --tries 1 --json --force",
        "completions bash",
    ] {
        let (mut reader, writer) = UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        while (&writer).write(b" ").is_ok() {}
        let run = desk.command(line).stdout(OwnedFd::from(writer)).spawn();
        std::thread::sleep(Duration::from_secs(2));
        let mut printed = String::new();
        reader.read_to_string(&mut printed).unwrap();
        assert!(end_of(run.unwrap()).status.success(), "{line}");
        assert_eq!(printed.trim_start().as_bytes(), desk.run(line).stdout);
    }
}
