//! The ways in which one thread waits for another.
//!
//! Simulated threads share one real thread. One that blocked it would keep the thread that it waits for
//! from ever running, so these give way instead.

use std::collections::VecDeque;
use std::time::Duration;

pub use parking_lot::MutexGuard;
use tokio::sync::oneshot;
use tokio::time::timeout_at;

use crate::simulator::{self, Simulator};
use crate::time::Instant;

/// A mutex for a `static`, which simulations on several real threads share. Its holder must wait for nothing.
pub type SharedMutex<T> = parking_lot::Mutex<T>;

/// A lock that no panic poisons.
#[derive(Debug, Default)]
pub struct Mutex<T>(parking_lot::Mutex<T>);

impl<T> Mutex<T> {
    /// An unlocked one.
    pub const fn new(value: T) -> Self {
        Self(parking_lot::Mutex::new(value))
    }

    /// Blocks until it has the lock.
    #[inline]
    pub fn lock(&self) -> MutexGuard<'_, T> {
        if let Some(simulator) = simulator::current() {
            simulator.await_unlock(&|| self.0.is_locked());
        }
        self.0.lock()
    }

    /// Takes the lock if it is free.
    pub fn try_lock(&self) -> Option<MutexGuard<'_, T>> {
        self.0.try_lock()
    }

    /// Whether anyone has the lock.
    pub fn is_locked(&self) -> bool {
        self.0.is_locked()
    }

    /// The value, which nobody else can reach.
    pub fn get_mut(&mut self) -> &mut T {
        self.0.get_mut()
    }

    /// The value.
    pub fn into_inner(self) -> T {
        self.0.into_inner()
    }
}

impl<T> From<T> for Mutex<T> {
    fn from(value: T) -> Self {
        Self::new(value)
    }
}

/// A condition variable that wakes no thread without a cause.
#[derive(Debug, Default)]
pub struct Condvar {
    real: parking_lot::Condvar,
    simulated: parking_lot::Mutex<VecDeque<oneshot::Sender<()>>>,
}

impl Condvar {
    /// Wakes the thread that has waited longest, and tells whether there was one.
    pub fn notify_one(&self) -> bool {
        if simulator::current().is_none() {
            return self.real.notify_one();
        }
        let mut waiting = self.simulated.lock();
        std::iter::from_fn(|| waiting.pop_front()).any(|thread| thread.send(()).is_ok())
    }

    /// Gives up the lock until it is notified.
    pub fn wait<T>(&self, guard: &mut MutexGuard<'_, T>) {
        match simulator::current() {
            Some(simulator) => _ = self.give_way(simulator, guard, None),
            None => self.real.wait(guard),
        }
    }

    /// The same, until `deadline` at most. Tells whether it was notified.
    pub fn wait_until<T>(&self, guard: &mut MutexGuard<'_, T>, deadline: Instant) -> bool {
        match simulator::current() {
            Some(simulator) => self.give_way(simulator, guard, Some(deadline)),
            None => !self.real.wait_until(guard, deadline.into()).timed_out(),
        }
    }

    /// The same, for `time` at most.
    pub fn wait_for<T>(&self, guard: &mut MutexGuard<'_, T>, time: Duration) -> bool {
        self.wait_until(guard, Instant::now() + time)
    }

    /// Waits for as long as `condition` holds, until `deadline` at most.
    pub fn wait_while_until<T>(
        &self,
        guard: &mut MutexGuard<'_, T>,
        mut condition: impl FnMut(&mut T) -> bool,
        deadline: Instant,
    ) {
        while condition(guard) && self.wait_until(guard, deadline) {}
    }

    fn give_way<T>(
        &self,
        simulator: &dyn Simulator,
        guard: &mut MutexGuard<'_, T>,
        deadline: Option<Instant>,
    ) -> bool {
        let ((thread, notified), mutex) = (oneshot::channel(), MutexGuard::mutex(guard));
        let mut waiting = self.simulated.lock();
        waiting.retain(|thread| !thread.is_closed());
        waiting.push_back(thread);
        drop(waiting);
        let notified = async {
            match deadline {
                Some(deadline) if deadline <= Instant::now() => false,
                Some(deadline) => timeout_at(deadline, notified).await.is_ok(),
                None => notified.await.is_ok(),
            }
        };
        MutexGuard::unlocked(guard, || {
            let _before_locking = AwaitUnlock(simulator, mutex);
            simulator::wait_for(simulator, notified)
        })
    }
}

/// Gives way until a mutex is free, when dropped. A thread that is killed takes its lock again too.
struct AwaitUnlock<'a, T>(&'a dyn Simulator, &'a parking_lot::Mutex<T>);

impl<T> Drop for AwaitUnlock<'_, T> {
    fn drop(&mut self) {
        self.0.await_unlock(&|| self.1.is_locked());
    }
}

/// What is handed to a thread, in order and without a bound.
#[derive(Debug)]
pub struct Queue<T> {
    items: Mutex<VecDeque<T>>,
    filled: Condvar,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        let (items, filled) = Default::default();
        Self { items, filled }
    }
}

impl<T> Queue<T> {
    /// Adds `item` at the end.
    pub fn push(&self, item: T) {
        self.items.lock().push_back(item);
        self.filled.notify_one();
    }

    /// Takes the first item, and waits for one for `time` at most.
    pub fn pop_within(&self, time: Duration) -> Option<T> {
        let (mut items, deadline) = (self.items.lock(), Instant::now() + time);
        (self.filled).wait_while_until(&mut items, |items| items.is_empty(), deadline);
        items.pop_front()
    }
}
