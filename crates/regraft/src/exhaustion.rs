//! The end of a client that has run out of memory. Rust aborts then, which would say nothing of what to do.

use std::ptr::null_mut;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use nix::libc;
use nix::sys::signal::{SIGABRT, SaFlags, SigAction, SigHandler, SigSet, sigaction};

/// What the user is told.
pub const CAUSE: &str =
    "this process ran out of memory; give it more, or fewer circuits or threads";
/// A process that cannot map so much has hardly the memory for a new thread.
const PROBE_BYTES: usize = 4 << 20;

static WAS_REFUSED: AtomicBool = AtomicBool::new(false);
static IS_ENDING: AtomicBool = AtomicBool::new(false);

/// Notes that the system has refused a block.
pub fn note_refusal() {
    WAS_REFUSED.store(true, Relaxed);
}

/// From now on an abort for lack of memory is an error. Any other goes its way.
pub fn exit_in_place_of_aborting() {
    let handler = SigHandler::Handler(on_abort);
    let action = SigAction::new(handler, SaFlags::empty(), SigSet::all());
    // SAFETY: the handler makes only system calls, and takes no lock.
    let _then_it_aborts = unsafe { sigaction(SIGABRT, &action) };
}

/// Ends the process as an abort for lack of memory would, if it has none left. An error such as a refused
/// thread does not say that this is its cause.
pub fn end_if_spent() {
    let access = libc::PROT_READ | libc::PROT_WRITE;
    let flags = libc::MAP_PRIVATE | libc::MAP_ANONYMOUS;
    // SAFETY: the mapping is new, and never touched.
    if unsafe { libc::mmap(null_mut(), PROBE_BYTES, access, flags, -1, 0) } == libc::MAP_FAILED {
        end()
    }
}

/// Never returns if another thread is ending the process.
pub fn give_way_to_end() {
    while IS_ENDING.load(Relaxed) {
        nix::unistd::pause();
    }
}

fn end() -> ! {
    if IS_ENDING.swap(true, Relaxed) {
        give_way_to_end();
    }
    let is_reported = crate::watcher::report_exhaustion();
    // SAFETY: they touch no memory but the message.
    unsafe {
        if is_reported != Some(true) {
            for part in ["error: ", CAUSE, "\n"] {
                libc::write(libc::STDERR_FILENO, part.as_ptr().cast(), part.len());
            }
        }
        libc::_exit(is_reported.map_or(crate::EXIT_ERROR.into(), |_| libc::EXIT_FAILURE))
    }
}

extern "C" fn on_abort(signal: libc::c_int) {
    if WAS_REFUSED.load(Relaxed) {
        end()
    }
    end_if_spent();
    // SAFETY: they touch no memory, and the process ends.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
    }
}
