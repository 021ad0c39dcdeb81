//! Tasks, which in a simulation belong to the process that starts them, and the work that would block one.

use std::panic::resume_unwind;
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::sync::oneshot;
pub use tokio::task::{AbortHandle, JoinError, JoinHandle};

use crate::simulator::{self, BoxFuture};
use crate::thread;

/// A future that is polled only when the simulator gives it a turn.
struct Task<T>(BoxFuture<'static, T>);

impl<T> Task<T> {
    fn boxed(future: impl Future<Output = T> + Send + 'static) -> Self {
        Self(Box::pin(future))
    }
}

impl<T> Future for Task<T> {
    type Output = T;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<T> {
        if let Some(simulator) = simulator::current() {
            ready!(simulator.poll_turn(context));
        }
        self.0.as_mut().poll(context)
    }
}

/// Starts a task. Must be called within a runtime.
pub fn spawn<T: Send + 'static>(future: impl Future<Output = T> + Send + 'static) -> JoinHandle<T> {
    match simulator::current() {
        Some(_) => tokio::task::spawn_local(Task::boxed(future)),
        None => tokio::spawn(future),
    }
}

/// Does `work` on a thread that may block. Must be called within a runtime.
pub fn spawn_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> JoinHandle<T> {
    let Some(simulator) = simulator::current() else {
        return tokio::task::spawn_blocking(work);
    };
    let (done, outcome) = oneshot::channel();
    simulator.spawn_thread(Box::new(|| _ = done.send(thread::catch_panic(work))));
    spawn(async {
        let outcome = outcome.await.expect("a thread is killed with all tasks");
        outcome.unwrap_or_else(|panic| resume_unwind(panic))
    })
}

/// Does `work` within a task, while another thread takes on the other tasks.
pub fn block_in_place<T>(work: impl FnOnce() -> T) -> T {
    match simulator::current() {
        Some(_) => work(),
        None => tokio::task::block_in_place(work),
    }
}

/// The way to a runtime from a thread that is not one of its own.
#[derive(Clone, Debug)]
pub struct Handle(tokio::runtime::Handle);

impl Handle {
    /// Must be called within a runtime.
    pub fn current() -> Self {
        Self(tokio::runtime::Handle::current())
    }

    /// `None` outside a runtime.
    pub fn try_current() -> Option<Self> {
        tokio::runtime::Handle::try_current().ok().map(Self)
    }

    /// Starts a task.
    pub fn spawn<T: Send + 'static>(
        &self,
        future: impl Future<Output = T> + Send + 'static,
    ) -> JoinHandle<T> {
        match simulator::current() {
            Some(_) => spawn(future),
            None => self.0.spawn(future),
        }
    }

    /// Blocks until `future` is done. Must not be called from a task.
    pub fn block_on<T>(&self, future: impl Future<Output = T>) -> T {
        match simulator::current() {
            Some(simulator) => simulator::wait_for(simulator, future),
            None => self.0.block_on(future),
        }
    }
}

/// Tasks that end when this is dropped.
#[derive(Debug)]
pub struct JoinSet<T>(tokio::task::JoinSet<T>);

impl<T> Default for JoinSet<T> {
    fn default() -> Self {
        Self(tokio::task::JoinSet::new())
    }
}

impl<T: Send + 'static> JoinSet<T> {
    /// An empty set.
    pub fn new() -> Self {
        Self::default()
    }

    /// Starts a task. Must be called within a runtime.
    pub fn spawn(&mut self, future: impl Future<Output = T> + Send + 'static) -> AbortHandle {
        match simulator::current() {
            Some(_) => self.0.spawn_local(Task::boxed(future)),
            None => self.0.spawn(future),
        }
    }

    /// How many tasks have not been joined.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Whether all have been.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Waits for a task to end, unless there is none.
    pub async fn join_next(&mut self) -> Option<Result<T, JoinError>> {
        self.0.join_next().await
    }

    /// Joins a task that has ended, if any has.
    pub fn try_join_next(&mut self) -> Option<Result<T, JoinError>> {
        self.0.try_join_next()
    }

    /// The outputs of all, in the order in which they end. It passes on a panic.
    pub async fn join_all(self) -> Vec<T> {
        self.0.join_all().await
    }

    /// Ends all, which must still be joined.
    pub fn abort_all(&mut self) {
        self.0.abort_all();
    }
}

impl<T: Send + 'static, F: Future<Output = T> + Send + 'static> FromIterator<F> for JoinSet<T> {
    fn from_iter<I: IntoIterator<Item = F>>(futures: I) -> Self {
        let mut set = Self::new();
        futures.into_iter().for_each(|it| drop(set.spawn(it)));
        set
    }
}
