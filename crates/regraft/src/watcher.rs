//! A small second process, which writes the report of a run that dies for lack of memory.
//!
//! No handler sees the kernel's kill, and one that sees an abort has no memory to write with. The run stays the
//! process that the user started, so signals, limits and exit codes are its own. After any other kill, nothing
//! more is written.
//!
//! ```text
//! the run                                 the watcher
//! each outcome, as it comes      ───▶     keeps it
//! is killed, or shuts its side   ───▶     sends WAITING, which fails if it was killed
//! exits with 1                   ◀───     writes the report, and sends REPORTED
//! ```

use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::os::unix::process::parent_id;
use std::sync::OnceLock;
use std::time::{Duration, Instant};

use nix::libc;
use nix::sys::signal::{SIGHUP, SIGINT, SIGKILL, SIGTERM, SigSet, kill};
use nix::sys::wait::waitpid;
use nix::unistd::{ForkResult, Pid, fork};
use regraft_client::Salvage;

use crate::{display, exhaustion, outlet};

const WAITING: u8 = 0;
const REPORTED: u8 = 1;
const KILLED: &str =
    "the process was killed while memory was short; give it more, or fewer circuits or threads";

static RUN_END: OnceLock<UnixStream> = OnceLock::new();

/// Ends the watcher when it is dropped.
pub struct Watcher(Pid);

impl Watcher {
    /// Also returns where the run is to write its journal.
    ///
    /// # Safety
    ///
    /// The process must have no other thread.
    pub unsafe fn start(
        salvage: Salvage,
        out: &std::path::Path,
        json: bool,
    ) -> Option<(Self, &'static UnixStream)> {
        let ((run_end, own_end), run) = (UnixStream::pair().ok()?, std::process::id());
        let earlier_kills = kills_for_memory();
        // SAFETY: with no other thread, no lock is held in the copy.
        match unsafe { fork() }.ok()? {
            ForkResult::Parent { child } => Some((Self(child), RUN_END.get_or_init(|| run_end))),
            ForkResult::Child => {
                drop(run_end);
                let _then_it_ends_with_the_run =
                    SigSet::from_iter([SIGINT, SIGTERM, SIGHUP]).thread_block();
                if let Some((journal, cause)) = await_death(&own_end, earlier_kills) {
                    outlet::end_by(Instant::now());
                    // The kill may have had another cause, and the earlier report is still true of every file.
                    let leaves_report =
                        cause == KILLED && journal.is_empty() && salvage.has_earlier_report();
                    if !leaves_report && let Ok(report) = salvage.write_report(&journal, cause) {
                        let _the_files_say_the_same = display::summary(&report, out, json);
                        outlet::flush();
                        let _it_was_killed = (&own_end).write_all(&[REPORTED]);
                    }
                    drop(own_end);
                    while parent_id() == run || has_dying_threads(run) {
                        std::thread::sleep(Duration::from_millis(1));
                    }
                    salvage.sweep();
                }
                std::process::exit(0)
            }
        }
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        exhaustion::give_way_to_end();
        let _gone_already = kill(self.0, SIGKILL).and_then(|()| waitpid(self.0, None));
    }
}

/// Whether a `run` that has given up its child may still hold its locks. A child gets a new parent once all
/// threads have begun to exit, and the last of them frees the memory before it closes the files.
fn has_dying_threads(run: u32) -> bool {
    let threads = std::fs::read_dir(format!("/proc/{run}/task"));
    threads.into_iter().flatten().flatten().any(|thread| {
        let status = std::fs::read_to_string(thread.path().join("status"));
        status.is_ok_and(|it| !it.contains("\nState:\tZ"))
    })
}

/// How many processes the kernel has killed for lack of memory, in a control group or on the whole machine.
fn kills_for_memory() -> Option<u64> {
    let counts = std::fs::read_to_string("/proc/vmstat").ok()?;
    counts
        .lines()
        .find_map(|line| line.strip_prefix("oom_kill ")?.parse().ok())
}

/// Waits for the run to die. If that may be for lack of memory, returns its journal and the cause.
fn await_death(
    mut own_end: &UnixStream,
    earlier_kills: Option<u64>,
) -> Option<(Vec<u8>, &'static str)> {
    let mut journal = Vec::new();
    own_end.read_to_end(&mut journal).ok()?;
    let pool = rayon::ThreadPoolBuilder::new()
        .num_threads(1)
        .use_current_thread();
    pool.build_global().ok()?;
    match own_end.write_all(&[WAITING]) {
        Ok(()) => Some((journal, exhaustion::CAUSE)),
        Err(_) => (kills_for_memory() > earlier_kills).then_some((journal, KILLED)),
    }
}

/// Has the watcher write the report of a run that is out of memory, and tells whether it has, if there is one.
/// It makes only system calls, so a signal's handler may call it.
pub fn report_exhaustion() -> Option<bool> {
    let socket = RUN_END.get()?.as_raw_fd();
    let mut answer = [0u8; 2];
    // SAFETY: the socket is never closed, and no more is written than `answer` holds.
    unsafe {
        libc::shutdown(socket, libc::SHUT_WR);
        libc::recv(
            socket,
            answer.as_mut_ptr().cast(),
            answer.len(),
            libc::MSG_WAITALL,
        );
    }
    Some(answer == [WAITING, REPORTED])
}
