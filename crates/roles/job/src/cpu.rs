//! Processor time, which tells a machine that is busy from one that is starved.

use regraft_runtime::cpu::{ThreadClock, process_seconds, thread_seconds};
use regraft_runtime::sync::Mutex;

/// Does `work`, and returns the processor time that it took as well.
pub fn timed<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let began = thread_seconds();
    (work(), thread_seconds() - began)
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
        process_seconds() - search_s - ended_s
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
