//! Processor time, which tells a machine that is busy from one that is starved.

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};

fn seconds_of(clock: ClockId) -> f64 {
    let time = clock_gettime(clock);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

/// Does `work`, and returns the processor time that it took as well.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let began = seconds_of(ClockId::ThreadCPUTime);
    (work(), seconds_of(ClockId::ThreadCPUTime) - began)
}

/// One thread's processor time, for other threads to read. Only Linux has it.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct ThreadClock(Option<libc::clockid_t>);

impl ThreadClock {
    /// The calling thread's.
    pub fn of_this_thread() -> Self {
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
        let time = nix::time::ClockId::from_raw(self.0?).now().ok()?;
        Some(std::time::Duration::from(time).as_secs_f64())
    }
}

/// The clocks of a process's search threads, and the time of those that have ended.
#[derive(Default)]
pub struct SearchClocks(Mutex<(Vec<ThreadClock>, f64)>);

impl SearchClocks {
    /// Counts the calling thread as one that searches, until it calls [`SearchClocks::leave`].
    pub fn join(&self) {
        self.0.lock().0.push(ThreadClock::of_this_thread());
    }

    /// Takes the calling thread off the list, and keeps its time.
    pub fn leave(&self) {
        let (own, (clocks, ended_s)) = (ThreadClock::of_this_thread(), &mut *self.0.lock());
        clocks.retain(|clock| *clock != own);
        *ended_s += own.seconds().unwrap_or(0.0);
    }

    /// The processor time that the process has spent on all but search.
    pub fn service_seconds(&self) -> f64 {
        let (clocks, ended_s) = &*self.0.lock();
        let search_s: f64 = clocks.iter().filter_map(|it| it.seconds()).sum();
        seconds_of(ClockId::ProcessCPUTime) - search_s - ended_s
    }
}

/// The share of a core that a thread has lately had while it wanted one.
#[derive(Default)]
pub struct CoreShare {
    /// The time that it went without, and all the time, both fading.
    missed_s: f64,
    wanted_s: f64,
}

impl CoreShare {
    const MEMORY_S: f64 = 3.0;
    /// Until more is known, it is taken to have had a whole core for this long.
    const PRIOR_S: f64 = 0.2;

    /// Notes that it has had `used_s` of processor time in `passed`.
    pub fn note(&mut self, used_s: f64, passed: std::time::Duration) {
        let passed_s = passed.as_secs_f64();
        let kept = (-passed_s / Self::MEMORY_S).exp();
        self.missed_s = kept * self.missed_s + (passed_s - used_s).max(0.0);
        self.wanted_s = kept * self.wanted_s + passed_s;
    }

    /// Without the prior, once there has been that much time.
    pub fn measured(&self) -> Option<f32> {
        (self.wanted_s >= Self::PRIOR_S).then(|| (1.0 - self.missed_s / self.wanted_s) as f32)
    }

    /// The share, from 0 to 1.
    pub fn get(&self) -> f64 {
        1.0 - self.missed_s / (self.wanted_s + Self::PRIOR_S)
    }
}
