//! The replicas' turns at the cores.
//!
//! Replicas have many threads, since most of their time goes in waiting for syncs. If all of those computed at once,
//! they would take the cores from control, stewards and owners, and their queue would be the system's, where nobody
//! sees it. So only about as many compute as there are cores, in the order in which they came.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use regraft_runtime::cpu::thread_seconds;
use regraft_runtime::lag::Lag;
use regraft_runtime::sync::{Condvar, Mutex};
use regraft_runtime::time::Instant;

/// A turn that lasts longer, as for a large input or a read from a slow disk, lets the next begin beside it.
const SLICE: Duration = Duration::from_millis(100);
/// So many may do that at a time.
const LONG_TURNS: usize = 6;

pub(super) struct Turns {
    cores: usize,
    lag: Lag,
    line: Mutex<Line>,
}

#[derive(Default)]
struct Line {
    /// When each turn that is under way began, the oldest first.
    begun: Vec<Instant>,
    waiting: VecDeque<Arc<Condvar>>,
}

/// Lasts until it is dropped.
pub(super) struct Turn<'a> {
    turns: &'a Turns,
    began: Instant,
    /// Its thread's processor time then.
    began_s: f64,
}

impl Turns {
    pub fn new(cores: usize, lag: Lag) -> Self {
        let line = Mutex::default();
        Self { cores, lag, line }
    }

    /// Blocks until it is the caller's turn.
    pub fn take(&self) -> Turn<'_> {
        let mut line = self.line.lock();
        let is_free = |line: &Line| self.free_from(line).is_some_and(|at| at <= Instant::now());
        if !line.waiting.is_empty() || !is_free(&line) {
            let (_wait, bell) = (self.lag.wait(), Arc::new(Condvar::default()));
            line.waiting.push_back(bell.clone());
            loop {
                let is_first = Arc::ptr_eq(&line.waiting[0], &bell);
                match self.free_from(&line).filter(|_| is_first) {
                    Some(at) if at <= Instant::now() => break,
                    Some(at) => _ = bell.wait_until(&mut line, at),
                    None => bell.wait(&mut line),
                }
            }
            line.waiting.pop_front();
            line.call_next();
        }
        let now = Instant::now();
        line.begun.push(now);
        drop(line);
        Turn {
            turns: self,
            began: now,
            began_s: thread_seconds(),
        }
    }

    /// When a turn may begin, if none ends before.
    fn free_from(&self, line: &Line) -> Option<Instant> {
        match line.begun.len().checked_sub(self.cores) {
            None => Some(Instant::now()),
            Some(long) => (long < LONG_TURNS).then(|| line.begun[long] + SLICE),
        }
    }
}

impl Line {
    fn call_next(&self) {
        self.waiting.front().map(|it| it.notify_one());
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        // Turns that run side by side, or beside other programs, wait for the cores in the system's queue.
        let used = Duration::from_secs_f64((thread_seconds() - self.began_s).max(0.0));
        drop(self.turns.lag.wait_from(self.began + used));
        let mut line = self.turns.line.lock();
        let place = line.begun.partition_point(|&it| it < self.began);
        line.begun.remove(place);
        line.call_next();
    }
}

#[cfg(test)]
mod tests {
    use regraft_runtime::sync::Queue;
    use regraft_runtime::thread;

    use super::*;

    #[test]
    fn long_turns_let_a_few_others_begin_and_the_rest_wait_as_lag() {
        let lag = Lag::default();
        let (turns, begun) = (
            Arc::new(Turns::new(2, lag.clone())),
            Arc::new(Queue::default()),
        );
        let began = Instant::now();
        let mut held = Vec::from_iter((0..2 + LONG_TURNS).map(|_| turns.take()));
        assert!(began.elapsed() >= SLICE * LONG_TURNS as u32 / 2);

        let (others, news) = (turns.clone(), begun.clone());
        thread::spawn("late", move || news.push(others.take().began)).unwrap();
        while lag.get() < 5 * SLICE || turns.line.lock().waiting.is_empty() {
            thread::sleep(SLICE);
        }
        assert_eq!(begun.pop_within(SLICE), None);
        held.pop();
        assert!(begun.pop_within(Duration::from_secs(60)).is_some());
    }
}
