//! The other side of the seams: what a simulation must answer.

use std::cell::Cell;
use std::fs::File;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::pin::{Pin, pin};
use std::sync::atomic::AtomicBool;
use std::task::{Context, Poll};
use std::time::{Duration, SystemTime};

use tokio::io::{AsyncRead, AsyncWrite};

/// A future on the heap.
pub type BoxFuture<'a, T> = Pin<Box<dyn Future<Output = T> + Send + 'a>>;

/// One end of a simulated connection.
pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send + Sync {}

impl<T: AsyncRead + AsyncWrite + Unpin + Send + Sync> Stream for T {}

/// A simulated port.
pub trait Listener: Send + Sync {
    /// The next connection, and where it is from.
    fn accept(&self) -> BoxFuture<'_, io::Result<(Box<dyn Stream>, SocketAddr)>>;
}

/// What a simulated thread unwinds with when its process is killed.
pub struct Killed;

/// Many processes on one real thread. Each method is about the process that is running now.
///
/// Their threads take turns, and one gives way only within a method of this trait.
pub trait Simulator: Sync {
    /// The next number that the seed gives.
    fn random(&self) -> u64;
    /// What orders all hash maps of this run.
    fn hash_seed(&self) -> u64;
    /// The time of day on this machine.
    fn wall_clock(&self) -> SystemTime;

    /// Whether a task may be polled now. If not, it is woken again.
    fn poll_turn(&self, context: &mut Context<'_>) -> Poll<()>;
    /// Starts a thread.
    fn spawn_thread(&self, work: Box<dyn FnOnce() + Send>);
    /// Suspends the calling thread until `future` is done.
    fn block_on(&self, future: Pin<&mut dyn Future<Output = ()>>);
    /// Lets other threads run for as long as a mutex `is_locked`.
    fn await_unlock(&self, is_locked: &dyn Fn() -> bool);

    /// How many cores the machine has.
    fn cores(&self) -> usize;
    /// A number for the calling thread.
    fn thread_id(&self) -> i32;
    /// The processor time of a `thread` that has not ended, or else of the process.
    fn cpu_time(&self, thread: Option<i32>) -> Option<Duration>;
    /// How many tries of a search a core makes in `time`.
    fn tries_in(&self, time: Duration) -> u64;
    /// Keeps the calling thread busy for as long as `tries` take, or until `stop` is set.
    fn spend(&self, tries: u64, stop: &AtomicBool);
    /// How long a core takes over so many `bytes` of any work but search.
    fn time_for(&self, bytes: u64) -> Duration;
    /// Ends once it has had a core for `time`. It shares the machine's cores with all others of its kind.
    fn occupy(&self, time: Duration) -> BoxFuture<'static, ()>;
    /// The memory that the process has resident.
    fn resident_bytes(&self) -> u64;
    /// The memory that it may have resident.
    fn limit_bytes(&self) -> u64;

    /// Opens a connection.
    fn connect(&self, host: String, port: u16) -> BoxFuture<'static, io::Result<Box<dyn Stream>>>;
    /// Opens a port.
    fn bind(&self, port: u16) -> io::Result<Box<dyn Listener>>;

    /// Makes a file's contents, or a folder's names, survive a loss of power.
    fn sync(&self, file: &File) -> io::Result<()>;
    /// When a file was last written.
    fn modified(&self, path: &Path) -> io::Result<SystemTime>;
    /// A folder that outlasts the process, but not a loss of power.
    fn memory_folder(&self) -> Option<PathBuf>;
}

thread_local! {
    static CURRENT: Cell<Option<&'static dyn Simulator>> = const { Cell::new(None) };
}

/// Has `simulator`, or else the operating system, answer for all that runs on this thread.
pub fn install(simulator: Option<&'static dyn Simulator>) {
    CURRENT.set(simulator);
}

#[inline]
pub(crate) fn current() -> Option<&'static dyn Simulator> {
    CURRENT.get()
}

/// What `read` finds out about the real machine or process. A simulated one does not tell, so that its run
/// depends on no limit or load of the real one.
pub fn unless_simulated<T>(read: impl FnOnce() -> Option<T>) -> Option<T> {
    current().map_or_else(read, |_| None)
}

/// [`Simulator::block_on`], for a future with an output.
pub(crate) fn wait_for<T>(simulator: &dyn Simulator, future: impl Future<Output = T>) -> T {
    let mut output = None;
    simulator.block_on(pin!(async { output = Some(future.await) }));
    output.expect("the future is done")
}
