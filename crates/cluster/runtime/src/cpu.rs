//! Cores and processor time.
//!
//! Simulated time stands still while code computes. So a search cannot run until a moment there. It
//! runs for [`tries_in`] its time, and then [spends](spend) the time that those stand for. Other work is
//! [charged](charge) by its size.

use std::num::NonZero;
use std::sync::atomic::AtomicBool;
use std::time::Duration;

use nix::time::ClockId;

use crate::simulator;

/// How many cores this process may use.
pub fn cores() -> usize {
    match simulator::current() {
        Some(simulator) => simulator.cores(),
        None => std::thread::available_parallelism().map_or(1, NonZero::get),
    }
}

/// How many tries stand for `time`. `None` on a real machine, whose clock can end a search.
pub fn tries_in(time: Duration) -> Option<u64> {
    simulator::current().map(|it| it.tries_in(time))
}

/// Lets the time pass that `tries` take, or less once `stop` is set. On a real machine it has passed.
pub fn spend(tries: u64, stop: &AtomicBool) {
    if let Some(simulator) = simulator::current() {
        simulator.spend(tries, stop);
    }
}

/// Lets the time pass that checking or weighing so many `bytes` takes. On a real machine that passes by itself.
pub async fn charge(bytes: u64) {
    let cost = simulator::current().map(|it| (it, it.time_for(bytes)));
    if let Some((simulator, time)) = cost.filter(|it| !it.1.is_zero()) {
        simulator.occupy(time).await;
    }
}

/// The same on a thread, which must hold no lock.
pub fn charge_thread(bytes: u64) {
    if let Some(simulator) = simulator::current() {
        simulator::wait_for(simulator, charge(bytes));
    }
}

/// Keeps the calling thread busy until it has had a core for `time`.
pub fn occupy(time: Duration) {
    if let Some(simulator) = simulator::current() {
        return simulator::wait_for(simulator, simulator.occupy(time));
    }
    let used = || read(ClockId::CLOCK_THREAD_CPUTIME_ID);
    let end = used().map(|it| it + time);
    while used() < end {}
}

/// The processor time of all of this process's threads.
pub fn process_seconds() -> f64 {
    let time = match simulator::current() {
        Some(simulator) => simulator.cpu_time(None),
        None => read(ClockId::CLOCK_PROCESS_CPUTIME_ID),
    };
    time.unwrap_or_default().as_secs_f64()
}

/// The processor time of the calling thread.
pub fn thread_seconds() -> f64 {
    let time = match simulator::current() {
        Some(simulator) => simulator.cpu_time(Some(simulator.thread_id())),
        None => read(ClockId::CLOCK_THREAD_CPUTIME_ID),
    };
    time.unwrap_or_default().as_secs_f64()
}

fn read(clock: ClockId) -> Option<Duration> {
    clock.now().ok().map(Duration::from)
}

/// One thread's processor time, for other threads to read. Only Linux has it.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct ThreadClock(Option<i32>);

impl ThreadClock {
    /// That of the calling thread.
    pub fn of_this_thread() -> Self {
        if let Some(simulator) = simulator::current() {
            return Self(Some(simulator.thread_id()));
        }
        #[cfg(target_os = "linux")]
        {
            let mut clock = 0;
            // SAFETY: the thread is alive, since it is the caller, and `clock` can be written.
            let status = unsafe { libc::pthread_getcpuclockid(libc::pthread_self(), &mut clock) };
            Self((status == 0).then_some(clock))
        }
        #[cfg(not(target_os = "linux"))]
        Self(None)
    }

    /// `None` once the thread has ended.
    pub fn seconds(self) -> Option<f64> {
        let time = match simulator::current() {
            Some(simulator) => simulator.cpu_time(Some(self.0?)),
            None => read(ClockId::from_raw(self.0? as libc::clockid_t)),
        };
        Some(time?.as_secs_f64())
    }
}
