//! The threads that all replicas of a node share, and their alarms.
//!
//! Threads start as they are needed and end when they are not. If the system refuses one, the work
//! waits for those that there are.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Duration;

use regraft_runtime::lag::Lag;
use regraft_runtime::sync::{Condvar, Mutex, MutexGuard};
use regraft_runtime::time::Instant;
use regraft_runtime::{cpu, thread};

use super::turns::{Turn, Turns};

/// A pool may have so many threads, or one for each core. Most of a replica's time goes in waiting for syncs.
const SURE_THREADS: usize = 32;
/// How many threads may be busy with work that can wait.
const MAX_BACKGROUND: usize = 4;
/// Once no work has needed all threads for so long, one with nothing to do ends, unless it is the last.
const IDLE: Duration = Duration::from_secs(5);

type Work = Box<dyn FnOnce() + Send>;

/// Its threads end when it is dropped.
pub(super) struct Pool {
    shared: Arc<Shared>,
    max_threads: usize,
    turns: Turns,
    lag: Lag,
}

#[derive(Default)]
struct Shared {
    queue: Mutex<Queue>,
    queued: Condvar,
    idle: Condvar,
    alarms: Mutex<Alarms>,
    alarm_set: Condvar,
}

#[derive(Default)]
struct Queue {
    urgent: VecDeque<Work>,
    background: VecDeque<Work>,
    threads: usize,
    busy: usize,
    busy_in_background: usize,
    /// When all threads were last busy. They take turns, so none is idle for long under a trickle of work.
    all_needed: Option<Instant>,
    is_closed: bool,
}

#[derive(Default)]
struct Alarms {
    due: BTreeMap<Alarm, Work>,
    serial: u64,
    is_closed: bool,
}

/// Names work that is due later.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Alarm(Instant, u64);

impl Pool {
    pub fn new() -> Self {
        let (cores, lag) = (cpu::cores(), Lag::default());
        Self {
            shared: Arc::default(),
            max_threads: SURE_THREADS.max(cores),
            // Two, so that one core has work while a replica waits for a lock.
            turns: Turns::new(cores.max(2), lag.clone()),
            lag,
        }
    }

    /// That of the whole node.
    pub fn lag(&self) -> &Lag {
        &self.lag
    }

    /// Blocks until the calling thread may compute. It must hold no lock meanwhile.
    pub fn turn(&self) -> Turn<'_> {
        self.turns.take()
    }

    /// Starts the two threads without which nothing would run.
    pub fn start(&self) -> io::Result<()> {
        let shared = self.shared.clone();
        thread::spawn("alarms", move || shared.ring())?;
        self.add_thread(&mut self.shared.queue.lock())
    }

    /// Runs `work` soon.
    pub fn run(&self, work: impl FnOnce() + Send + 'static) {
        let (wait, mut queue) = (self.lag.wait(), self.shared.queue.lock());
        queue.urgent.push_back(Box::new(|| {
            drop(wait);
            work();
        }));
        self.find_a_thread(&mut queue);
    }

    /// Runs `work` on one of a few threads.
    pub fn run_in_background(&self, work: impl FnOnce() + Send + 'static) {
        let mut queue = self.shared.queue.lock();
        queue.background.push_back(Box::new(work));
        self.find_a_thread(&mut queue);
    }

    /// Does `work`, which must be brief, at `due`.
    pub fn set_alarm(&self, due: Instant, work: impl FnOnce() + Send + 'static) -> Alarm {
        let mut alarms = self.shared.alarms.lock();
        alarms.serial += 1;
        let alarm = Alarm(due, alarms.serial);
        if alarms.due.keys().next().is_none_or(|first| alarm < *first) {
            self.shared.alarm_set.notify_one();
        }
        alarms.due.insert(alarm, Box::new(work));
        alarm
    }

    pub fn cancel(&self, alarm: Alarm) {
        let _dropped_unlocked = self.shared.alarms.lock().due.remove(&alarm);
    }

    /// Drops all work that has not begun.
    pub fn clear(&self) {
        let _alarms = std::mem::take(&mut self.shared.alarms.lock().due);
        let _urgent = std::mem::take(&mut self.shared.queue.lock().urgent);
        let _background = std::mem::take(&mut self.shared.queue.lock().background);
    }

    /// Blocks until no work runs or waits for a thread.
    pub fn wait_until_idle(&self) {
        let mut queue = self.shared.queue.lock();
        while !queue.is_idle() {
            self.shared.idle.wait(&mut queue);
        }
    }

    /// Whether a thread may wait for a moment, with no other work held up by that.
    pub fn has_room(&self) -> bool {
        let queue = self.shared.queue.lock();
        queue.urgent.is_empty() && queue.busy <= self.max_threads / 4
    }

    /// Whether work waits for a thread.
    pub fn has_waiting(&self) -> bool {
        let queue = self.shared.queue.lock();
        queue.busy + queue.urgent.len() > queue.threads
    }

    /// Each of them holds what they share.
    #[cfg(test)]
    pub fn live_threads(&self) -> usize {
        Arc::strong_count(&self.shared) - 1
    }

    fn find_a_thread(&self, queue: &mut Queue) {
        let wanted = queue.busy + queue.urgent.len() + queue.background_ready();
        if !self.shared.queued.notify_one()
            && queue.threads < wanted.min(self.max_threads)
            && let Err(cause) = self.add_thread(queue)
        {
            tracing::debug!(%cause, "replicas go on with the threads that they have");
        }
    }

    fn add_thread(&self, queue: &mut Queue) -> io::Result<()> {
        let shared = self.shared.clone();
        thread::spawn("replica", move || shared.serve())?;
        queue.threads += 1;
        queue.all_needed = Some(Instant::now());
        Ok(())
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.shared.queue.lock().is_closed = true;
        self.shared.alarms.lock().is_closed = true;
        while self.shared.queued.notify_one() || self.shared.alarm_set.notify_one() {}
    }
}

impl Queue {
    fn is_idle(&self) -> bool {
        self.busy + self.urgent.len() + self.background.len() == 0
    }

    fn background_ready(&self) -> usize {
        (MAX_BACKGROUND - self.busy_in_background).min(self.background.len())
    }
}

impl Shared {
    fn serve(&self) {
        let mut queue = self.queue.lock();
        while !queue.is_closed {
            let in_background =
                usize::from(queue.background_ready() > 0 && queue.urgent.is_empty());
            let work = match in_background {
                0 => queue.urgent.pop_front(),
                _ => queue.background.pop_front(),
            };
            if let Some(work) = work {
                queue.busy += 1;
                queue.busy_in_background += in_background;
                MutexGuard::unlocked(&mut queue, work);
                if queue.busy == queue.threads {
                    queue.all_needed = Some(Instant::now());
                }
                queue.busy -= 1;
                queue.busy_in_background -= in_background;
                while queue.is_idle() && self.idle.notify_one() {}
            } else if queue.threads == 1 {
                self.queued.wait(&mut queue);
            } else if queue.all_needed.is_none_or(|at| at.elapsed() >= IDLE) {
                queue.threads -= 1;
                return;
            } else {
                self.queued.wait_for(&mut queue, IDLE);
            }
        }
    }

    fn ring(&self) {
        let mut alarms = self.alarms.lock();
        while !alarms.is_closed {
            match alarms.due.first_entry() {
                None => self.alarm_set.wait(&mut alarms),
                Some(first) if first.key().0 <= Instant::now() => {
                    let work = first.remove();
                    MutexGuard::unlocked(&mut alarms, work);
                }
                Some(first) => {
                    let due = first.key().0;
                    self.alarm_set.wait_until(&mut alarms, due);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{Barrier, mpsc};

    use super::*;

    #[test]
    fn a_trickle_of_work_does_not_keep_the_threads_of_a_burst() {
        let (pool, burst) = (Pool::new(), Arc::new(Barrier::new(SURE_THREADS + 1)));
        pool.start().unwrap();
        let (sender, begun) = mpsc::channel();
        for _ in 0..SURE_THREADS {
            let (burst, sender) = (burst.clone(), sender.clone());
            pool.run(move || {
                sender.send(()).unwrap();
                burst.wait();
            });
            begun.recv().unwrap();
        }
        burst.wait();
        let began = Instant::now();
        while pool.live_threads() > SURE_THREADS / 2 {
            assert!(began.elapsed() < 6 * IDLE);
            let sender = sender.clone();
            pool.run(move || sender.send(()).unwrap());
            begun.recv().unwrap();
            thread::sleep(Duration::from_millis(2));
        }
    }
}
