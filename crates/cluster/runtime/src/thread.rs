//! Threads.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::time::Duration;

use crate::simulator::{self, Killed};

/// Starts a thread that nobody joins.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> io::Result<()> {
    match simulator::current() {
        Some(simulator) => simulator.spawn_thread(Box::new(work)),
        None => drop(std::thread::Builder::new().name(name.into()).spawn(work)?),
    }
    Ok(())
}

/// The same with a stack of `stack_bytes`, since all of that counts against a limit on address space.
pub fn spawn_with_stack(
    name: &str,
    stack_bytes: usize,
    work: impl FnOnce() + Send + 'static,
) -> io::Result<()> {
    let builder = std::thread::Builder::new().stack_size(stack_bytes);
    match simulator::current() {
        Some(_) => spawn(name, work),
        None => builder.name(name.into()).spawn(work).map(drop),
    }
}

/// Blocks for `time`.
pub fn sleep(time: Duration) {
    match simulator::current() {
        Some(simulator) => simulator::wait_for(simulator, tokio::time::sleep(time)),
        None => std::thread::sleep(time),
    }
}

/// Does `work`, or returns its panic. The kill of a simulated process is not one, and passes through.
pub fn catch_panic<T>(work: impl FnOnce() -> T) -> std::thread::Result<T> {
    match catch_unwind(AssertUnwindSafe(work)) {
        Err(kill) if kill.is::<Killed>() => resume_unwind(kill),
        outcome => outcome,
    }
}

/// Lowers the calling thread's priority. Only on Linux, since other systems would lower the whole process.
pub fn lower_priority(niceness: i32) -> io::Result<()> {
    if cfg!(target_os = "linux") && simulator::current().is_none() {
        rustix::process::nice(niceness)?;
    }
    Ok(())
}

/// Threads for work that computes. In a simulation each piece of work has a thread of its own.
pub struct Pool(Option<rayon::ThreadPool>);

impl Pool {
    /// The process's own, with a thread for each core.
    pub const fn shared() -> Self {
        Self(None)
    }

    /// Starts so many `threads`.
    pub fn new(name: &'static str, threads: usize) -> io::Result<Self> {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(threads);
        let build = || builder.thread_name(|_| name.into()).build();
        let pool = simulator::current().is_none().then(build);
        pool.transpose().map(Self).map_err(io::Error::other)
    }

    /// How much work it can do at once.
    pub fn threads(&self) -> usize {
        match (simulator::current(), &self.0) {
            (Some(simulator), _) => simulator.cores(),
            (None, Some(pool)) => pool.current_num_threads(),
            (None, None) => rayon::current_num_threads(),
        }
    }

    /// Queues `work`.
    pub fn spawn(&self, work: impl FnOnce() + Send + 'static) {
        match (simulator::current(), &self.0) {
            (Some(simulator), _) => simulator.spawn_thread(Box::new(work)),
            (None, Some(pool)) => pool.spawn_fifo(work),
            (None, None) => rayon::spawn_fifo(work),
        }
    }

    /// Has each thread do `chore`, once it is free.
    pub fn on_each_thread(&self, chore: fn()) {
        match (simulator::current(), &self.0) {
            (Some(simulator), _) => simulator.spawn_thread(Box::new(chore)),
            (None, Some(pool)) => pool.spawn_broadcast(move |_| chore()),
            (None, None) => rayon::spawn_broadcast(move |_| chore()),
        }
    }
}
